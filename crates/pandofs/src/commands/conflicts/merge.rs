//! Merges one directory into another. It deletes only empty directories, and files of which an identical one stays.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader};
use std::mem;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use pandofs_crdt::{Inode, format_conflict_name};
use pandofs_fuse::MountControl;
use rustix::fs::{lgetxattr, llistxattr};

use super::entry::{Directory, Entry};
use crate::mounted_path::to_path;
use crate::output::{escape_path, print_line};

const COMPARISON_BUFFER_BYTES: usize = 1 << 20;
/// The kernel's limit on the value of an extended attribute, and on the list of their names.
const MAX_XATTR_BYTES: usize = 1 << 16;

const FILESET_MESSAGE: &str = "they are in different filesets, between which nothing can be renamed; copy the entries with \
    `pandofs clone FIRST/. SECOND`, and then delete the first directory";

pub struct Merger<'a> {
    /// For the suffix of a differing file.
    pub site_name: &'a str,
    pub failure_count: usize,
}

/// Two directories whose entries are being merged.
struct DirectoryPair {
    source: Directory,
    target: Directory,
    progress: Progress,
}

/// The part of a [`DirectoryPair`] that needs no descriptor.
struct Progress {
    /// Those of the source and of the target.
    inodes: [u64; 2],
    remaining_names: Vec<OsString>,
    earlier_failure_count: usize,
}

impl DirectoryPair {
    /// Opens the pair that had `progress` when the merge descended to this one.
    fn reopen_parents(&self, progress: Progress) -> Result<Self> {
        let (source, target) = (self.source.open_parent()?, self.target.open_parent()?);
        ensure!(
            [source.read_metadata()?.ino(), target.read_metadata()?.ino()] == progress.inodes,
            "{:?} or {:?} was moved meanwhile",
            self.source.path,
            self.target.path
        );
        Ok(Self { source, target, progress })
    }
}

impl Merger<'_> {
    /// A failure is printed and counted, so that it does not stop the other entries.
    pub fn merge_path(&mut self, source: &Entry, target: &Entry) {
        let result =
            self.merge_entry(source, target).and_then(|pair| pair.map_or(Ok(()), |pair| self.merge_tree(source, pair)));
        self.report_failure(&source.get_path(), &target.get_path(), result);
    }

    /// Only two levels are open at a time, so the limit of descriptors does not limit the depth. `top` is the source of `pair`.
    fn merge_tree(&mut self, top: &Entry, mut pair: DirectoryPair) -> Result<()> {
        let (mut parent, mut ancestors) = (None::<DirectoryPair>, Vec::new());
        loop {
            while let Some(name) = pair.progress.remaining_names.pop() {
                let (source, target) = (pair.source.get_entry(&name), pair.target.get_entry(&name));
                match self.merge_entry(&source, &target) {
                    Ok(Some(child)) => {
                        ancestors.extend(parent.replace(mem::replace(&mut pair, child)).map(|each| each.progress))
                    }
                    Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::CrossesDevices) => {
                        pair.progress.remaining_names.clear();
                        self.report_failure(&pair.source.path, &pair.target.path, Err(anyhow!(FILESET_MESSAGE)));
                    }
                    result => self.report_failure(&source.get_path(), &target.get_path(), result.map(drop)),
                }
            }
            if self.failure_count == pair.progress.earlier_failure_count {
                let entry = parent
                    .as_ref()
                    .zip(pair.source.path.file_name())
                    .map(|(parent, name)| parent.source.get_entry(name));
                let result = remove_merged_directory(entry.as_ref().unwrap_or(top), &pair);
                self.report_failure(&pair.source.path, &pair.target.path, result);
            }
            let Some(next) = parent else { return Ok(()) };
            parent = ancestors.pop().map(|progress| next.reopen_parents(progress)).transpose()?;
            pair = next;
        }
    }

    pub fn report_failure(&mut self, source: &Path, target: &Path, result: Result<()>) {
        if let Err(error) = result {
            eprintln!("pandofs: cannot merge {source:?} into {target:?}: {error:#}");
            self.failure_count += 1;
        }
    }

    /// Two directories are only opened.
    fn merge_entry(&self, source: &Entry, target: &Entry) -> Result<Option<DirectoryPair>> {
        match source.rename_exclusively(target) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            result => return Ok(result.map(|()| None)?),
        }
        let control = MountControl(File::open(source.parent.get_stable_path())?);
        let source_token = control.get_change_token(&source.name)?;
        let (source_metadata, target_metadata) = (source.read_metadata()?, target.read_metadata()?);
        if source_metadata.is_dir() && target_metadata.is_dir() {
            return self.open_pair(source, target).map(Some);
        } else if are_identical(source, &source_metadata, target, &target_metadata)? {
            let get_state = |each: &Metadata| (each.ino(), each.size(), each.ctime(), each.ctime_nsec());
            // Both were equal at this check. A later change of `target` counts as one that follows the merge.
            ensure!(
                get_state(&target.read_metadata()?) == get_state(&target_metadata),
                "{:?} is being changed",
                target.get_path()
            );
            match control.remove_unchanged_file(&source.name, source_token) {
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                    bail!("{:?} is being changed", source.get_path())
                }
                result => result?,
            }
        } else if source.parent.path == target.parent.path {
            report_action("differs", &source.get_path(), None)?;
        } else {
            self.move_with_suffix(source, Inode(source_metadata.ino()), target)?;
        }
        Ok(None)
    }

    /// The checks apply to the opened directories, whichever names those have later.
    fn open_pair(&self, source_entry: &Entry, target_entry: &Entry) -> Result<DirectoryPair> {
        let (source, target) = (source_entry.open_directory()?, target_entry.open_directory()?);
        let (source_metadata, target_metadata) = (source.read_metadata()?, target.read_metadata()?);
        ensure!(
            !widens_access(&source_metadata, &target_metadata),
            "the second directory is open to more users; first give both the same owner, group and mode"
        );
        ensure!(
            !excludes_owner(&source_metadata, &target_metadata),
            "the second directory is closed to the owner of the first; first give both the same owner, group and mode"
        );
        let names = fs::read_dir(source.get_stable_path())?.map(|entry| Ok(entry?.file_name()));
        let (remaining_names, earlier_failure_count) = (names.collect::<Result<_>>()?, self.failure_count);
        let inodes = [source_metadata.ino(), target_metadata.ino()];
        Ok(DirectoryPair { source, target, progress: Progress { inodes, remaining_names, earlier_failure_count } })
    }

    fn move_with_suffix(&self, source: &Entry, inode: Inode, target: &Entry) -> Result<()> {
        for ordinal in 1..u32::MAX {
            let name = format_conflict_name(target.name.as_bytes(), self.site_name, inode, ordinal);
            let new_entry = target.parent.get_entry(to_path(&name));
            match source.rename_exclusively(&new_entry) {
                Ok(()) => return report_action("differs", &new_entry.get_path(), None),
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                Err(error) => return Err(error.into()),
            }
        }
        bail!("every conflict suffix is taken")
    }
}

fn remove_merged_directory(source_entry: &Entry, DirectoryPair { source, target, .. }: &DirectoryPair) -> Result<()> {
    let target_xattrs = read_xattrs(&target.get_stable_path())?;
    ensure!(
        read_xattrs(&source.get_stable_path())?.iter().all(|(name, value)| target_xattrs.get(name) == Some(value)),
        "the first directory is now empty, but has extended attributes that the second lacks"
    );
    ensure!(
        source_entry.read_metadata()?.ino() == source.read_metadata()?.ino(),
        "the first directory was renamed meanwhile"
    );
    fs::remove_dir(source_entry.get_stable_path())?;
    report_action("merged", &source.path, Some(&target.path))
}

pub fn report_action(action: &str, path: &Path, target: Option<&Path>) -> Result<()> {
    let escape = |path: &Path| escape_path(path.as_os_str().as_bytes());
    let target = target.map(|target| format!(" -> {}", escape(target))).unwrap_or_default();
    print_line(format_args!("{action:8}{}{target}", escape(path)))
}

/// Whether a user who may not list or search the directory `source`, or delete the entries of others in it, may do so in
/// `target`. Root as the owner of `target` needs only the first two.
fn widens_access(source: &Metadata, target: &Metadata) -> bool {
    let get_bits = |metadata: &Metadata, shift: u32| {
        let is_sticky = metadata.mode() & 0o1000 != 0;
        metadata.mode() >> shift & if is_sticky { 0o5 } else { 0o7 }
    };
    let (group_bits, other_bits) = (get_bits(source, 3), get_bits(source, 0));
    let (allowed_group_bits, allowed_other_bits) = match source.gid() == target.gid() {
        true => (group_bits, other_bits),
        false => (group_bits & other_bits, group_bits & other_bits),
    };
    // The owner of `target` counts as a member of its group.
    let owner_bits = if target.uid() == 0 { 0o5 } else { 0o7 };
    let adds_owner = source.uid() != target.uid() && owner_bits & !allowed_group_bits != 0;
    adds_owner || get_bits(target, 3) & !allowed_group_bits != 0 || get_bits(target, 0) & !allowed_other_bits != 0
}

/// Whether the owner of `source`, who counts as a member of its group, cannot list and search `target`.
fn excludes_owner(source: &Metadata, target: &Metadata) -> bool {
    let shift = if source.gid() == target.gid() { 3 } else { 0 };
    ![0, target.uid()].contains(&source.uid()) && target.mode() >> shift & 0o5 != 0o5
}

/// Compares the type, mode, bytes and extended attributes, but not the times. The owners can differ if each can read both.
fn are_identical(first: &Entry, first_metadata: &Metadata, second: &Entry, second_metadata: &Metadata) -> Result<bool> {
    let get_summary = |metadata: &Metadata| (metadata.mode(), metadata.size(), metadata.rdev());
    let read_bits = match (first_metadata.uid() == second_metadata.uid(), first_metadata.gid() == second_metadata.gid())
    {
        (true, true) => 0,
        (false, true) => 0o040,
        (_, false) => 0o044,
    };
    Ok(if get_summary(first_metadata) != get_summary(second_metadata) || read_bits & !first_metadata.mode() != 0 {
        false
    } else if first_metadata.is_file() {
        read_xattrs(&first.get_stable_path())? == read_xattrs(&second.get_stable_path())?
            && have_equal_bytes(first, second)?
    } else {
        !first_metadata.is_symlink()
            || first.get_stable_path().read_link()?.as_os_str() == second.get_stable_path().read_link()?.as_os_str()
    })
}

fn have_equal_bytes(first: &Entry, second: &Entry) -> io::Result<bool> {
    let open_reader =
        |entry: &Entry| entry.open_file().map(|file| BufReader::with_capacity(COMPARISON_BUFFER_BYTES, file));
    let (mut first, mut second) = (open_reader(first)?, open_reader(second)?);
    loop {
        let (first_bytes, second_bytes) = (first.fill_buf()?, second.fill_buf()?);
        let length = first_bytes.len().min(second_bytes.len());
        if length == 0 || first_bytes[..length] != second_bytes[..length] {
            return Ok(first_bytes.is_empty() && second_bytes.is_empty());
        }
        first.consume(length);
        second.consume(length);
    }
}

fn read_xattrs(path: &Path) -> io::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let (mut names, mut value) = (vec![0; MAX_XATTR_BYTES], vec![0; MAX_XATTR_BYTES]);
    let names_length = llistxattr(path, &mut names[..])?;
    let read_xattr = |name: &[u8]| {
        let length = lgetxattr(path, name, &mut value[..])?;
        Ok((name.to_vec(), value[..length].to_vec()))
    };
    names[..names_length].split(|&byte| byte == 0).filter(|name| !name.is_empty()).map(read_xattr).collect()
}
