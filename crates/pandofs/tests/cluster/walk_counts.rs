//! The requests of the kernel and the calls to nodes that path walks and traversals need, in trees of another mount.
//!
//! Leases and timeouts elapse more often on a busy machine. So each limit is at most half of the count without the feature.

use crate::harness::run_script;
use crate::tool_counts::TracedMount;

/// `setup` runs in the other mount, which is at `mounts/austin-0`.
fn start_mounts(shard_count: usize, setup: &str) -> TracedMount {
    let mount = TracedMount::start_with_options(&format!("--shards {shard_count} --mounts 1"));
    run_script(&mount.0.get_directory().join("mounts/austin-0"), setup);
    mount
}

#[test]
fn walks_through_a_directory_that_another_mount_changes_do_not_read_its_attributes() {
    if std::fs::read("/proc/self/stack").is_err() {
        return eprintln!("skipped: this process cannot read kernel stacks");
    }
    let mount = start_mounts(1, "mkdir -p top/changing; echo text >top/changing/file");
    let script =
        "for index in $(seq 400); do : >mounts/austin-0/top/changing/$index; test -f mnt/top/changing/file; done";
    mount.count_messages(script).assert_sum_below(&["GetAttributes", "Lookup"], 200);
}

#[test]
fn the_kernel_caches_the_name_of_a_directory_in_which_nothing_is_looked_up() {
    let mount = start_mounts(1, "mkdir leaf");
    mount.count_messages("for index in $(seq 4000); do test -d mnt/leaf; done").assert_sum_below(&["lookup"], 2000);
}

#[test]
fn the_kernel_caches_the_absent_names_of_a_search_path() {
    let mount = start_mounts(1, "mkdir include; touch include/other.h");
    let script =
        "for index in $(seq 500); do for name in a b c d e f g h; do test ! -e mnt/include/$name.h; done; done";
    mount.count_messages(script).assert_sum_below(&["lookup"], 2000);
}

#[test]
fn a_traversal_finds_its_directories_and_files_in_the_cache() {
    const SETUP: &str = "for path in $(seq 8); do for name in $(seq 8); do
        mkdir -p tree/$path/$name; for file in $(seq 8); do echo marker >tree/$path/$name/$file; done
    done; done";
    let counts = start_mounts(4, SETUP).count_messages("test $(grep -r marker mnt/tree | wc -l) = 512");
    // Without read-ahead, each file costs one of these, and each directory on another shard than its parent too.
    counts.assert_sum_below(&["Acquire", "Open", "Lookup", "GetAttributes", "CheckAccess"], 256);
    // Each of the 73 directories costs a listing and a call for its entries, or two if the reader overtakes them.
    counts.assert_sum_below(&["ListDirectory", "LeaseNames"], 4 * 73);
}

#[test]
fn a_traversal_leases_the_names_of_a_large_directory_in_batches() {
    let counts = start_mounts(1, "mkdir large; cd large; seq 1500 | xargs touch")
        .count_messages("test $(find mnt/large -type f -size 0 | wc -l) = 1500");
    counts.assert_sum_below(&["Lookup", "LeaseNames", "GetAttributes"], 300);
}
