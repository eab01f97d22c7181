//! Resolves a path argument once, by descriptors, so that a later rename or symbolic link cannot redirect a command.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use pandofs_dev::UsageError;
use rustix::fs::{CWD, FileType, Mode, OFlags, fstat, openat, readlinkat};

/// As in Linux.
const MAX_LINK_COUNT: usize = 40;

/// A symbolic link that a resolution has followed.
pub struct FollowedLink {
    /// Absolute, and without a further link.
    pub path: PathBuf,
    pub content: PathBuf,
    /// Whether it belongs to another user than root and the owner of what it leads to.
    is_foreign: bool,
}

/// A path that need not exist.
pub struct ResolvedPath {
    /// The last directory on the path that exists and is reachable. It is absolute, and has no symbolic link.
    pub directory_path: PathBuf,
    /// An `O_PATH` descriptor of that directory.
    pub directory: OwnedFd,
    /// The names below it. The first is no directory, or does not exist.
    pub remainder: PathBuf,
    pub links: Vec<FollowedLink>,
}

enum Step {
    Name(OsString),
    /// The content of the link with this index and owner has been resolved.
    LinkEnd(usize, u32),
}

/// Opens `name` as an `O_PATH` descriptor, also if it is a symbolic link.
pub fn open_entry(directory: impl AsFd, name: impl AsRef<Path>) -> io::Result<OwnedFd> {
    Ok(openat(directory, name.as_ref(), OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
}

/// A path that leads to the file of `descriptor`, for the calls that take no descriptor.
pub fn format_descriptor_path(descriptor: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", descriptor.as_raw_fd()).into()
}

/// In reverse order. A trailing slash becomes `.`.
fn list_steps(path: &Path) -> impl Iterator<Item = Step> {
    let names = path.as_os_str().as_encoded_bytes().rsplit(|&byte| byte == b'/');
    names.map(|name| Step::Name(OsString::from_vec(if name.is_empty() { b"." } else { name }.to_vec())))
}

impl ResolvedPath {
    /// Follows a link in the last component only if `argument` ends with `/` or `/.`, or if `follows_last_link` is set.
    pub fn resolve(argument: &Path, follows_last_link: bool) -> Result<Self> {
        if argument.as_os_str().is_empty() {
            bail!(UsageError("PATH is empty".into()));
        }
        let absolute = if argument.is_absolute() { argument.into() } else { std::env::current_dir()?.join(argument) };
        let (directory_path, remainder) = ("/".into(), PathBuf::new());
        let mut resolved = Self { directory_path, directory: open_entry(CWD, "/")?, remainder, links: Vec::new() };
        let (mut steps, mut last_uid) = (Vec::from_iter(list_steps(&absolute)), None);
        while let Some(step) = steps.pop() {
            match step {
                Step::LinkEnd(index, uid) => {
                    let target_uid = if let Some(uid) = last_uid { uid } else { fstat(&resolved.directory)?.st_uid };
                    resolved.links[index].is_foreign = uid != 0 && uid != target_uid;
                }
                Step::Name(name) if name == "." => {}
                Step::Name(name) if resolved.remainder.as_os_str().is_empty() => {
                    let follows_link = follows_last_link || !steps.is_empty();
                    let result = resolved.enter_name(name, follows_link, &mut steps);
                    last_uid = result.with_context(|| format!("cannot access {argument:?}"))?;
                }
                Step::Name(name) if name == ".." => {
                    bail!(UsageError(format!("PATH {argument:?} has `..` after a directory that does not exist")))
                }
                Step::Name(name) => resolved.remainder.push(name),
            }
        }
        Ok(resolved)
    }

    /// Like [`Self::resolve`], for a command that changes or copies what it finds. Root follows no foreign link, since any user
    /// could point one at the files of another.
    pub fn resolve_for_change(argument: &Path, follows_last_link: bool) -> Result<Self> {
        let resolved = Self::resolve(argument, follows_last_link)?;
        if let Some(link) = resolved.links.iter().find(|link| link.is_foreign && nix::unistd::geteuid().is_root()) {
            bail!(UsageError(format!(
                "{argument:?} leads through the symbolic link {:?}, whose owner does not own its target; if you mean {:?}, give that path",
                link.path,
                resolved.get_path()
            )));
        }
        Ok(resolved)
    }

    /// Absolute. Only its last component can be a symbolic link.
    pub fn get_path(&self) -> PathBuf {
        self.directory_path.iter().chain(&self.remainder).collect()
    }

    /// Returns the owner of `name` if that exists, and ends the directories of the path.
    fn enter_name(&mut self, name: OsString, follows_link: bool, steps: &mut Vec<Step>) -> io::Result<Option<u32>> {
        let entry = match open_entry(&self.directory, &name) {
            Err(error) if name != ".." && matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
                self.remainder.push(name);
                return Ok(None);
            }
            result => result?,
        };
        let status = fstat(&entry)?;
        match FileType::from_raw_mode(status.st_mode) {
            FileType::Directory if name == ".." => (self.directory, _) = (entry, self.directory_path.pop()),
            FileType::Directory => (self.directory, ()) = (entry, self.directory_path.push(name)),
            FileType::Symlink if follows_link && self.links.len() == MAX_LINK_COUNT => {
                return Err(nix::Error::ELOOP.into());
            }
            FileType::Symlink if follows_link => {
                let content = PathBuf::from(OsString::from_vec(readlinkat(&entry, "", Vec::new())?.into_bytes()));
                steps.push(Step::LinkEnd(self.links.len(), status.st_uid));
                steps.extend(list_steps(&content));
                let path = self.directory_path.join(name);
                if content.is_absolute() {
                    (self.directory_path, self.directory) = ("/".into(), open_entry(CWD, "/")?);
                }
                self.links.push(FollowedLink { path, content, is_foreign: false });
            }
            _ => {
                self.remainder.push(name);
                return Ok(Some(status.st_uid));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn links_are_followed_as_by_the_kernel() {
        let directory = tempfile::tempdir().unwrap();
        let top = directory.path().canonicalize().unwrap();
        fs::create_dir_all(top.join("a/b")).unwrap();
        for (name, content) in [("relative", "a/b".into()), ("absolute", top.join("relative")), ("loop", "loop".into())]
        {
            symlink::<PathBuf, _>(content, top.join(name)).unwrap();
        }
        let cases = [
            ("relative", "relative", 0),
            ("relative/", "a/b", 1),
            ("relative/.", "a/b", 1),
            ("absolute/../absent/f", "a/absent/f", 2),
        ];
        for (argument, expected_path, expected_count) in cases {
            let resolved = ResolvedPath::resolve_for_change(&top.join(argument), false).unwrap();
            assert_eq!((resolved.get_path(), resolved.links.len()), (top.join(expected_path), expected_count));
        }
        assert!(
            ["loop/", "absent/.."].iter().all(|argument| ResolvedPath::resolve(&top.join(argument), false).is_err())
        );
    }
}
