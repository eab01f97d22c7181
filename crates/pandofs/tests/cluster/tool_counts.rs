//! The requests of the kernel and the calls to nodes that common tools need for each file.
//!
//! The kernel's timeouts elapse more often on a busy machine, so the requests that renew them are not counted.

use std::collections::BTreeMap;
use std::fs;

use crate::harness::{TestCluster, run_script};

const FILE_COUNT: usize = 200;
/// The calls that wait for a log write. `Grant` stands for an `Acquire` of a delegation that the mount does not have.
const DURABLE_CALLS: [&str; 7] = ["Create", "CommitFiles", "SetAttributes", "Rename", "Link", "Unlink", "Grant"];
const RENEWING_REQUESTS: [&str; 2] = ["lookup", "getattr"];

/// A mount at `mnt` that logs each request and call, beside a directory `tree` of small files.
pub struct TracedMount(pub TestCluster);

/// By the name of a request, in lower case, or of a call.
#[derive(Debug)]
pub struct Counts(BTreeMap<String, usize>);

impl TracedMount {
    fn start() -> Self {
        Self::start_with_options("--shards 1 --mounts 0")
    }

    /// `options` are those of `dev up`.
    pub fn start_with_options(options: &str) -> Self {
        let cluster = TestCluster::start(&format!("--sites 1 {options}"));
        let script = format!(
            "mkdir mnt tree; for index in $(seq {FILE_COUNT}); do echo $index >tree/$index; done; tar -cf tree.tar tree
            PANDOFS_LOG=pandofs_fuse=trace,pandofs_client=trace pandofs mount --cluster . --site austin --log-file trace.log mnt"
        );
        run_script(&cluster.get_directory(), &script);
        Self(cluster)
    }

    pub fn count_messages(&self, script: &str) -> Counts {
        let read_log = || fs::read_to_string(self.0.get_directory().join("trace.log")).unwrap();
        let (earlier_length, mut counts) = (read_log().len(), BTreeMap::new());
        run_script(&self.0.get_directory(), script);
        for line in read_log()[earlier_length..].lines() {
            let Some((_, fields)) = line.split_once("serving a request operation=").or(line.split_once(" call="))
            else {
                continue;
            };
            let is_grant =
                fields.starts_with("Acquire") && fields.contains("level: Write") && fields.contains("epoch: None");
            let name = if is_grant { "Grant" } else { fields.split([' ', '(']).next().unwrap() };
            *counts.entry(name.to_owned()).or_default() += 1;
        }
        Counts(counts)
    }
}

impl Drop for TracedMount {
    fn drop(&mut self) {
        run_script(&self.0.get_directory(), "fusermount3 -uz mnt");
    }
}

impl Counts {
    #[track_caller]
    pub fn assert_sum_below(&self, names: &[&str], limit: usize) {
        let sum: usize = names.iter().filter_map(|&name| self.0.get(name)).sum();
        assert!(sum < limit, "the sum of {names:?} is {sum}, expected less than {limit}: {self:?}");
    }

    /// The count for one file, rounded to ignore the directory and periodic calls.
    fn sum_per_file(&self, is_counted: impl Fn(&str) -> bool) -> usize {
        let total: usize = self.0.iter().filter(|(name, _)| is_counted(name)).map(|(_, count)| count).sum();
        (total + FILE_COUNT / 2) / FILE_COUNT
    }

    /// `expected` has the requests, the durable calls and the other calls.
    #[track_caller]
    fn assert_per_file(&self, expected: [usize; 3]) {
        let is_request = |name: &str| name.starts_with(char::is_lowercase);
        let is_durable = |name: &str| DURABLE_CALLS.contains(&name);
        let actual = [
            self.sum_per_file(|name| is_request(name) && !RENEWING_REQUESTS.contains(&name)),
            self.sum_per_file(is_durable),
            self.sum_per_file(|name| !is_request(name) && !is_durable(name)),
        ];
        assert_eq!(actual, expected, "{self:?}");
    }
}

#[test]
fn tools_send_only_the_changes_that_they_make() {
    let mount = TracedMount::start();
    // A create, and a commit with the times.
    mount.count_messages("tar -C mnt --no-same-owner --no-same-permissions -xf tree.tar").assert_per_file([5, 2, 0]);
    // The same, and a `chmod`.
    mount.count_messages("cp -a mnt/tree mnt/copy").assert_per_file([14, 3, 0]);
    mount.count_messages("rm -r mnt/copy").assert_per_file([2, 1, 0]);
    // A create, a commit, a link and an unlink.
    run_script(
        &mount.0.get_directory(),
        "git -C mnt/tree init --quiet; mkdir -p $(printf 'mnt/tree/.git/objects/%02x ' $(seq 0 255))",
    );
    mount.count_messages("git -C mnt/tree add --all").assert_per_file([10, 4, 0]);
}

#[test]
fn a_loop_of_appends_keeps_its_delegation() {
    let counts = TracedMount::start()
        .count_messages(&format!("for index in $(seq {FILE_COUNT}); do echo $index >>mnt/log; done"));
    // The open checks the permissions and confirms the delegation at the same time.
    counts.assert_per_file([5, 1, 2]);
}
