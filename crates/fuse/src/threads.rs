//! What the kernel tells about the threads that call the mount.

use std::fs::{read, read_dir};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use nix::unistd::{Pid, getsid};

use crate::credentials::{list_fields, read_process_file};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ThreadState {
    /// `run_time` is the processor time that the thread has used, or zero if the kernel does not count it.
    Runnable { run_time: Duration },
    /// In an uninterruptible sleep, as for a lock.
    Blocked,
    /// Also a thread that has exited, or is in another PID namespace.
    Sleeping,
}

pub(crate) fn read_thread_state(thread_id: u32) -> ThreadState {
    let thread = thread_id.to_string();
    match list_fields(&read_process_file(&thread, "status"), "State:").next() {
        Some("R") => {
            let nanoseconds =
                read_process_file(&thread, "schedstat").split(' ').next().and_then(|field| field.parse().ok());
            ThreadState::Runnable { run_time: Duration::from_nanos(nanoseconds.unwrap_or(0)) }
        }
        Some("D") => ThreadState::Blocked,
        _ => ThreadState::Sleeping,
    }
}

/// `None` if the thread has exited, or is in another PID namespace.
pub(crate) fn read_process_id(thread_id: u32) -> Option<u32> {
    list_fields(&read_process_file(&thread_id.to_string(), "status"), "Tgid:").next()?.parse().ok()
}

/// A thread gives up its memory before it closes its files. `false` for one in another PID namespace.
pub(crate) fn is_exiting(thread_id: u32) -> bool {
    let status = read_process_file(&thread_id.to_string(), "status");
    !status.is_empty() && list_fields(&status, "VmSize:").next().is_none()
}

pub(crate) fn is_own_thread(thread_id: u32) -> bool {
    Path::new(&format!("/proc/self/task/{thread_id}")).exists()
}

/// `None` if the thread has exited, or if it or the leader of its session is in another PID namespace.
pub(crate) fn find_session_id(thread_id: u32) -> Option<u32> {
    let session = getsid(Some((thread_id != 0).then(|| Pid::from_raw(thread_id as i32))?)).ok()?;
    Some(session.as_raw() as u32).filter(|&id| id != 0)
}

/// It omits that of the first process, which adopts orphans and starts unrelated services.
pub(crate) fn list_ancestor_sessions(thread_id: u32) -> Vec<u32> {
    let read_parent_id = |id: &u32| {
        let parent_id = list_fields(&read_process_file(&id.to_string(), "status"), "PPid:").next()?.parse().ok();
        parent_id.filter(|&parent_id| parent_id > 1)
    };
    std::iter::successors(read_parent_id(&thread_id), read_parent_id).filter_map(find_session_id).collect()
}

/// The present session of each child of a thread, and the one that it would get from `setsid`.
pub(crate) fn list_child_sessions(thread_id: u32) -> Vec<u32> {
    let children = read_process_file(&thread_id.to_string(), &format!("task/{thread_id}/children"));
    let child_ids = children.split_ascii_whitespace().filter_map(|id| id.parse().ok());
    child_ids.flat_map(|id| find_session_id(id).into_iter().chain([id])).collect()
}

/// The inode numbers of the shared mappings of a thread, on any file system. It waits for the lock of that address space.
pub(crate) fn list_mapped_inodes(thread_id: u32) -> Vec<u64> {
    parse_mapped_inodes(&read_process_file(&thread_id.to_string(), "maps"))
}

fn parse_mapped_inodes(maps: &str) -> Vec<u64> {
    let parse_line = |line: &str| {
        let mut fields = line.split_ascii_whitespace();
        fields.nth(1).filter(|permissions| permissions.ends_with('s'))?;
        fields.nth(2)?.parse().ok()
    };
    maps.lines().filter_map(parse_line).collect()
}

/// The inode numbers of the files that the processes of `sessions`, and their descendants, map or have open, on any file system.
/// `None` if the mount may not trace one of them.
pub(crate) fn list_session_inodes(sessions: &[u32]) -> Option<Vec<u64>> {
    let is_member = |&id: &u32| {
        find_session_id(id).into_iter().chain(list_ancestor_sessions(id)).any(|session| sessions.contains(&session))
    };
    let process_ids = read_dir("/proc").ok()?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let mut numbers = Vec::new();
    for process_id in process_ids.filter(is_member) {
        let Some(thread_id) = find_live_thread(process_id) else { continue };
        match list_process_inodes(thread_id) {
            Ok(process_numbers) => numbers.extend(process_numbers),
            Err(_) if find_live_thread(process_id).is_none() => {}
            Err(_) => return None,
        }
    }
    Some(numbers)
}

/// The first thread shows no mappings or descriptors once it has called `pthread_exit`, although the others keep them.
fn find_live_thread(process_id: u32) -> Option<u32> {
    let Ok(entries) = read_dir(format!("/proc/{process_id}/task")) else {
        return find_session_id(process_id).map(|_| process_id);
    };
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).find(|&thread_id| !is_exiting(thread_id))
}

/// Fails before Linux 5.14, whose `fdinfo` lacks the inode number. A `stat` of the descriptor would call this mount.
fn list_process_inodes(thread_id: u32) -> io::Result<Vec<u64>> {
    let mut numbers = parse_mapped_inodes(&String::from_utf8_lossy(&read(format!("/proc/{thread_id}/maps"))?));
    for entry in read_dir(format!("/proc/{thread_id}/fdinfo"))? {
        let text = match read(entry?.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            result => String::from_utf8_lossy(&result?).into_owned(),
        };
        let number = list_fields(&text, "ino:").next().and_then(|field| field.parse::<u64>().ok());
        numbers.push(number.ok_or(ErrorKind::Unsupported)?);
    }
    Ok(numbers)
}
