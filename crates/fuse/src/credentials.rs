//! The credentials of the process behind a request.
//!
//! FUSE carries only a uid and a gid. The rest is read from `/proc`, for each change because a thread can alter it at any
//! time. These files take no lock that `execve` holds while it waits for the mount, unlike `/proc/TID/syscall`.
//!
//! That costs as much as the rest of a cached lookup. The kernel has already checked the permissions of a lookup or an open
//! for reading, so those first try the primary credentials, unless the same user has needed more before.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use pandofs_client::{Capabilities, Client, Credentials, Error, MappedIds, NamespaceError};
use pandofs_runtime::HashSet;

use crate::context::Context;

const MAX_USER_COUNT: usize = 4096;
const STATUS_FILE_COUNT: usize = 32;

thread_local! {
    /// The `status` files of recent callers, with their thread ids. Opening one costs as much as reading it.
    static STATUS_FILES: RefCell<[Option<(u32, File)>; STATUS_FILE_COUNT]> = RefCell::default();
}

static OWN_UID_MAP: LazyLock<String> = LazyLock::new(|| read_process_file("self", "uid_map"));

/// The uids and gids whose primary credentials have been refused.
#[derive(Default)]
pub(crate) struct RecentCredentials(RefCell<HashSet<(u32, u32)>>);

impl Context {
    /// Makes a read that the kernel has permitted, for a request with primary credentials. `read` can run twice.
    pub async fn read_as_caller<T>(&self, read: impl AsyncFn(&Client) -> Result<T, Error>) -> Result<T, Error> {
        if let Some(credentials) = self.mount.working_directories.find_walk_credentials(self.thread_id) {
            return Box::pin(read(&self.client.with_credentials(credentials))).await;
        }
        let (primary, recent) = (self.client.get_credentials(), &self.mount.recent_credentials.0);
        let tries_primary = !recent.borrow().contains(&(primary.uid, primary.gid));
        if tries_primary {
            match read(&self.client).await {
                Err(Error::Namespace(NamespaceError::AccessDenied)) => {}
                result => return result,
            }
        }
        let credentials = read_credentials(primary.clone(), self.thread_id);
        if tries_primary && credentials == *primary {
            return Err(NamespaceError::AccessDenied.into());
        } else if recent.borrow().len() >= MAX_USER_COUNT {
            recent.take();
        }
        recent.borrow_mut().insert((primary.uid, primary.gid));
        read(&self.client.with_credentials(credentials)).await
    }
}

/// Completes the primary `credentials` of a thread. One that cannot be found in `/proc`, as in another PID namespace, has no others.
pub(crate) fn read_credentials(mut credentials: Credentials, thread_id: u32) -> Credentials {
    let thread = thread_id.to_string();
    let status = read_status(thread_id);
    credentials.groups = list_fields(&status, "Groups:").filter_map(|group| group.parse().ok()).collect();
    let bits = list_fields(&status, "CapEff:").find_map(|digits| u64::from_str_radix(digits, 16).ok()).unwrap_or(0);
    // With another file system uid, the kernel acts under credentials that `/proc` does not show, as for overlayfs.
    let is_own_uid = list_fields(&status, "Uid:").last().and_then(|uid| uid.parse().ok()) == Some(credentials.uid);
    if is_own_uid && (bits != 0 || credentials.is_root()) {
        let uid_map = read_process_file(&thread, "uid_map");
        let mapped_ids = (uid_map != *OWN_UID_MAP).then(|| MappedIds {
            uids: parse_id_map(&uid_map),
            gids: parse_id_map(&read_process_file(&thread, "gid_map")),
        });
        credentials.capabilities = Some(Box::new(Capabilities { bits, mapped_ids }));
    }
    credentials
}

/// `None` if the process has exited.
pub(crate) fn read_process_credentials(process_id: u32) -> Option<Credentials> {
    let status = read_process_file(&process_id.to_string(), "status");
    let [uid, gid] = ["Uid:", "Gid:"].map(|label| list_fields(&status, label).last()?.parse().ok());
    Some(read_credentials(Credentials::new(uid?, gid?, Vec::new()), process_id))
}

pub(crate) fn read_process_file(process: &str, name: &str) -> String {
    File::open(format!("/proc/{process}/{name}")).and_then(|file| read_text(&file)).unwrap_or_default()
}

/// An open file stays bound to its thread, so reading it fails once that has exited, even if another has got its id.
fn read_status(thread_id: u32) -> String {
    STATUS_FILES.with_borrow_mut(|files| {
        let slot = &mut files[thread_id as usize % STATUS_FILE_COUNT];
        let text = slot.as_ref().filter(|(id, _)| *id == thread_id).and_then(|(_, file)| read_text(file).ok());
        let reopen = || read_text(&slot.insert((thread_id, File::open(format!("/proc/{thread_id}/status"))?)).1);
        text.map_or_else(reopen, Ok).unwrap_or_default()
    })
}

/// `/proc` generates the text anew for each read from the start.
fn read_text(file: &File) -> io::Result<String> {
    let (mut bytes, mut buffer) = (Vec::new(), [0; 4096]);
    while let length @ 1.. = file.read_at(&mut buffer, bytes.len() as u64)? {
        bytes.extend_from_slice(&buffer[..length]);
    }
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

pub(crate) fn list_fields<'a>(status: &'a str, label: &str) -> impl Iterator<Item = &'a str> {
    status.lines().find_map(|line| line.strip_prefix(label)).unwrap_or_default().split_ascii_whitespace()
}

/// Each line has the first id in the thread's namespace, that id in the reader's namespace, and a count.
fn parse_id_map(text: &str) -> Vec<Range<u32>> {
    let parse_line = |line: &str| {
        let mut numbers = line.split_ascii_whitespace().skip(1).map(|number| number.parse::<u32>().ok());
        let (start, count) = (numbers.next()??, numbers.next()??);
        Some(start..start.saturating_add(count))
    };
    text.lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_the_groups_line() {
        let status = "Name:\tGroups: 0\nGid:\t5\t5\t5\t5\nGroups:\t4 27 1000 \nNStgid:\t9\n";
        assert_eq!(Vec::from_iter(list_fields(status, "Groups:")), ["4", "27", "1000"]);
        assert_eq!(list_fields("Name:\tsh\nGroups:\t \n", "Groups:").count(), 0);
    }

    #[test]
    fn an_open_status_file_shows_later_changes_and_the_exit() {
        let read_names = || {
            let thread_id = nix::unistd::gettid().as_raw() as u32;
            [c"first", c"second"].map(|name| {
                nix::sys::prctl::set_name(name).unwrap();
                String::from_iter(list_fields(&read_status(thread_id), "Name:"))
            })
        };
        assert_eq!(std::thread::spawn(read_names).join().unwrap(), ["first", "second"]);

        let mut child = std::process::Command::new("cat").stdin(std::process::Stdio::piped()).spawn().unwrap();
        assert_ne!(read_status(child.id()), "");
        child.wait().unwrap();
        assert_eq!(read_status(child.id()), "");
    }

    #[test]
    fn parses_an_id_map() {
        assert_eq!(parse_id_map("   0   1000   1\n   1   100000   65536\n"), [1000..1001, 100_000..165_536]);
    }
}
