//! What the scheduler tells about a thread. Both files are public, and reading them waits for no lock of that thread.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use pandofs_runtime::HashMap;

use crate::mount_paths::MountPaths;
use crate::nodes::NodeId;
use crate::working_directories::scan::{list_numbers, read_linked_node};

/// The runnable threads of the processes that have each node open.
pub(super) type Openers = HashMap<NodeId, Vec<u32>>;

/// It reads a file for each thread of the host.
pub(super) fn find_runnable_openers(mount_paths: &MountPaths) -> Openers {
    let mut openers = Openers::default();
    for process in list_numbers("/proc").filter(|&process| process != std::process::id()) {
        let is_runnable = |&thread: &u32| read_run_time(thread).is_some();
        let threads = Vec::from_iter(list_numbers(&format!("/proc/{process}/task")).filter(is_runnable));
        for node in threads.first().map(|&thread| list_open_nodes(thread, mount_paths)).unwrap_or_default() {
            openers.entry(node).or_default().extend(&threads);
        }
    }
    openers
}

/// It follows only the descriptors of this mount, because one of another network file system could block.
fn list_open_nodes(thread: u32, mount_paths: &MountPaths) -> BTreeSet<NodeId> {
    let read_file = |name: &str| {
        String::from_utf8_lossy(&fs::read(format!("/proc/{thread}/{name}")).unwrap_or_default()).into_owned()
    };
    let parse_mount_id = |line: &str| {
        let mut fields = line.split(' ');
        let (id, (major, minor)) = (fields.next()?, fields.nth(1)?.split_once(':')?);
        mount_paths.has_device(major.parse().ok()?, minor.parse().ok()?).then(|| format!("mnt_id:\t{id}"))
    };
    let mount_ids = Vec::from_iter(read_file("mountinfo").lines().filter_map(parse_mount_id));
    let is_on_mount = |descriptor: &u32| {
        read_file(&format!("fdinfo/{descriptor}")).lines().any(|line| mount_ids.iter().any(|id| id == line))
    };
    if mount_ids.is_empty() {
        return BTreeSet::new();
    }
    let descriptors = list_numbers(&format!("/proc/{thread}/fd")).filter(is_on_mount);
    descriptors.filter_map(|descriptor| read_linked_node(format!("/proc/{thread}/fd/{descriptor}"))).collect()
}

/// The processor time that `thread` has had. `None` unless it is runnable, and visible to this process.
pub(super) fn read_run_time(thread: u32) -> Option<Duration> {
    let status = fs::read(format!("/proc/{thread}/status")).ok()?;
    status.split(|&byte| byte == b'\n').find(|line| line.starts_with(b"State:\tR"))?;
    let statistics = fs::read_to_string(format!("/proc/{thread}/schedstat")).ok()?;
    // A kernel that collects no statistics prints zeros.
    statistics.split(' ').next()?.parse().ok().filter(|&time| time > 0).map(Duration::from_nanos)
}
