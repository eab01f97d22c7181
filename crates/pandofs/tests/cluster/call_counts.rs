//! The calls that nodes serve for a system call.

use std::fs::{File, FileTimes};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::get_node_status;
use rustix::fs::{CWD, FileType, Mode, OFlags, mknodat, open};

use crate::harness::{TIMEOUT, TestCluster, run_script};

const REPETITION_COUNT: u64 = 100;

/// A cluster of one site with a mount that has no cache, and so makes the same calls each time.
struct UncachedMount {
    cluster: TestCluster,
    path: PathBuf,
}

impl UncachedMount {
    fn start() -> Self {
        let cluster = TestCluster::start("--sites 1 --shards 1 --mounts 0");
        let script = "mkdir mnt; pandofs mount --cluster . --site austin --no-cache --log-file logs/client.log mnt";
        run_script(&cluster.get_directory(), script);
        Self { path: cluster.get_directory().join("mnt"), cluster }
    }

    /// The reads and the mutations that the nodes have served.
    fn read_totals(&self) -> [u64; 2] {
        let directory = ClusterDirectory::load(&self.cluster.get_directory()).unwrap();
        let sum_counts = run_with_router(&directory, Identity::Administrator, async |router| {
            let mut totals = [0; 2];
            for (node, _) in directory.get_config().list_nodes() {
                let latencies = get_node_status(&router, node, TIMEOUT).await.unwrap().latencies;
                totals[0] += latencies.reads.bucket_counts.iter().sum::<u64>();
                totals[1] += latencies.mutations.bucket_counts.iter().sum::<u64>();
            }
            totals
        });
        sum_counts.unwrap()
    }

    /// The reads and the mutations for one `action` on a new path, rounded down to ignore periodic calls.
    fn count_calls(&self, prefix: &str, action: impl Fn(&Path)) -> [u64; 2] {
        let before = self.read_totals();
        (0..REPETITION_COUNT).for_each(|index| action(&self.path.join(format!("{prefix}-{index}"))));
        let after = self.read_totals();
        [0, 1].map(|index| (after[index] - before[index]) / REPETITION_COUNT)
    }
}

impl Drop for UncachedMount {
    fn drop(&mut self) {
        run_script(&self.cluster.get_directory(), "fusermount3 -uz mnt");
    }
}

/// Such a call could fail, and `open` would report `EIO` for a file that it has created. `mknod` ends with its mutation.
#[test]
fn an_open_makes_no_call_after_it_has_created_its_file() {
    let mount = UncachedMount::start();
    let expected = mount.count_calls("mknod", |path| mknodat(CWD, path, FileType::RegularFile, Mode::RWXU, 0).unwrap());
    let create_file = |path: &Path, access| {
        File::from(open(path, access | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC, Mode::RWXU).unwrap())
    };
    assert_eq!(mount.count_calls("read", |path| drop(create_file(path, OFlags::RDONLY))), expected);
    // Without a write, the release of the truncation mark follows the `close` in the background, and that of the claim too.
    for (prefix, access, claim_count) in [("empty", OFlags::WRONLY, 0), ("empty-claim", OFlags::RDWR, 1)] {
        let [read_count, mutation_count] = mount.count_calls(prefix, |path| drop(create_file(path, access)));
        assert!(
            (expected[0]..=expected[0] + claim_count).contains(&read_count) && mutation_count <= expected[1] + 1,
            "{prefix}: {read_count} reads, {mutation_count} mutations"
        );
    }
    // The `close` sends exactly one commit, which also ends the truncation mark of a writable handle.
    let save_file = |path: &Path, access| create_file(path, access).write_all(b"x").unwrap();
    assert_eq!(mount.count_calls("write", |path| save_file(path, OFlags::WRONLY)), [expected[0], expected[1] + 1]);
    // The release of the claim follows in the background.
    let [read_count, mutation_count] = mount.count_calls("claim", |path| save_file(path, OFlags::RDWR));
    assert!(
        read_count <= expected[0] + 1 && mutation_count == expected[1] + 1,
        "{read_count} reads, {mutation_count} mutations"
    );
}

#[test]
fn a_copy_saves_its_bytes_and_both_times_in_one_commit() {
    let (mount, times) = (UncachedMount::start(), [1, 2].map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds)));
    let [_, mutation_count] = mount.count_calls("copy", |path| {
        let mut file = File::create(path).unwrap();
        file.write_all(b"text")
            .and(file.set_times(FileTimes::new().set_accessed(times[0]).set_modified(times[1])))
            .unwrap();
        drop(file);
        let metadata = path.metadata().unwrap();
        assert_eq!([metadata.accessed().unwrap(), metadata.modified().unwrap()], times);
    });
    assert_eq!(mutation_count, 2);
}
