//! Finds the working directories and open FIFOs on the mount in `/proc`. The kernel does not report them.

use std::collections::BTreeSet;
use std::ffi::CString;
use std::path::PathBuf;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use pandofs_runtime::HashMap;

use crate::nodes::NodeId;

/// `FILEID_INO64_GEN`, the type of the handles of FUSE.
const FUSE_HANDLE_TYPE: libc::c_int = 0x81;

/// A `file_handle` of [`FUSE_HANDLE_TYPE`].
#[derive(Default)]
#[repr(C)]
struct NodeHandle {
    byte_count: libc::c_uint,
    handle_type: libc::c_int,
    /// The high and the low half of the node id, and the generation.
    words: [u32; 3],
}

/// One process for each node below `mount_points` that is a working directory, and the processor time of the scan.
pub(super) fn scan_processes(mount_points: &[PathBuf]) -> (HashMap<NodeId, u32>, Duration) {
    measure_run_time(|| {
        list_numbers("/proc").filter_map(|id| Some((read_working_node(id, mount_points)?, id))).collect()
    })
}

/// The link in `/proc` of one descriptor for each of `nodes` that is open, and the processor time of the scan.
pub(super) fn scan_descriptors(
    nodes: &BTreeSet<NodeId>,
    mount_points: &[PathBuf],
) -> (HashMap<NodeId, String>, Duration) {
    let list_links = |id| list_numbers(&format!("/proc/{id}/fd")).map(move |number| format!("/proc/{id}/fd/{number}"));
    let find_node =
        |link: String| Some((read_mounted_node(&link, mount_points).filter(|node| nodes.contains(node))?, link));
    measure_run_time(|| list_numbers("/proc").flat_map(list_links).filter_map(find_node).collect())
}

fn measure_run_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let get_run_time = || clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map(Duration::from).unwrap_or_default();
    let start_time = get_run_time();
    (work(), get_run_time().saturating_sub(start_time))
}

/// The processes, threads or descriptors in a `directory` of `/proc`.
pub(crate) fn list_numbers(directory: &str) -> impl Iterator<Item = u32> + use<> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

pub(super) fn read_working_node(process_id: u32, mount_points: &[PathBuf]) -> Option<NodeId> {
    read_mounted_node(&format!("/proc/{process_id}/cwd"), mount_points)
}

/// It sends no request to the mount.
pub(super) fn read_mounted_node(link: &str, mount_points: &[PathBuf]) -> Option<NodeId> {
    let target = std::fs::read_link(link).ok()?;
    // Following the link into another network file system could block.
    mount_points.iter().find(|mount_point| target.starts_with(mount_point))?;
    read_linked_node(link.to_owned())
}

/// The node to which `link`, which is in `/proc`, leads on a FUSE mount.
pub(crate) fn read_linked_node(link: String) -> Option<NodeId> {
    let path = CString::new(link).ok()?;
    let (mut handle, mut mount_id) = (NodeHandle::default(), 0);
    handle.byte_count = size_of_val(&handle.words) as libc::c_uint;
    // SAFETY: `handle` has the layout of `file_handle`, followed by the `byte_count` bytes that the call may write.
    #[allow(unsafe_code)]
    let status = unsafe {
        let (handle, flags) = ((&raw mut handle).cast(), libc::AT_SYMLINK_FOLLOW);
        libc::name_to_handle_at(libc::AT_FDCWD, path.as_ptr(), handle, &raw mut mount_id, flags)
    };
    let [high, low, _] = handle.words.map(u64::from);
    (status == 0 && handle.handle_type == FUSE_HANDLE_TYPE).then_some(high << 32 | low)
}
