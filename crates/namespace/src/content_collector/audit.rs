//! Checks that the site still has a replica of each chunk of the files that it counts as holding.
//!
//! Repair within a site starts from a surviving replica, so it does not notice a chunk that has none. An audit runs whenever
//! the site's running nodes have changed. It fetches such chunks from other sites, and reports the files that still lack some.
//! If a loss is possible, it starts at once, and `sync` waits for it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use futures_util::future::select;
use pandofs_chunks::{ChunkClient, Collector, NodePoll};
use pandofs_store::{Damage, SiteSnapshot, SnapshotHandle, Store, UnmergedOperations, VersionVector};
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use super::scan::{RowScan, run_with_snapshots};
use super::shard_tasks::{Task, TaskResult, Worker, run_on_shards};
use super::{PAUSE_FACTOR, RoundError, is_leading_since, wait_for_leadership};
use crate::rows::list_manifest_ranges;

/// How long an audit fetches before it first reports missing files, and how long each further one does.
const FIRST_FETCH_TIME: Duration = Duration::from_secs(5);
pub(super) const FETCH_TIME: Duration = Duration::from_secs(60);
/// Every poll of the shards carries the list.
const MAX_LISTED_FILE_COUNT: usize = 1000;
const NODE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What the last audit has covered.
#[derive(Default)]
struct Coverage {
    incarnations: Option<Vec<u64>>,
    has_damage: bool,
    /// What the site had merged when a loss was last possible.
    suspected_through: VersionVector,
    /// The complete positions of the origins with versions between those and `suspected_through`.
    limits: BTreeMap<SiteId, u64>,
}

pub(super) struct ContentAudit {
    store: Rc<Store>,
    collector: Collector,
    interval: Duration,
    coverage: RefCell<Coverage>,
}

impl ContentAudit {
    pub fn new(store: Rc<Store>, chunks: &ChunkClient, interval: Duration) -> Self {
        Self { store, collector: Collector::new(chunks), interval, coverage: RefCell::default() }
    }

    /// The processes that the last audit has covered, and whether it has left files without data.
    pub fn find_result(&self) -> Option<(Vec<u64>, bool)> {
        let coverage = self.coverage.borrow();
        Some((coverage.incarnations.clone()?, coverage.has_damage))
    }

    pub async fn run_audits(self: Rc<Self>) {
        let runtime = &self.store.router.runtime;
        self.store.attachments.update_audit_state(Duration::MAX, false, Vec::new());
        loop {
            let leadership_start = wait_for_leadership(&self.store).await;
            self.coverage.take();
            let (mut last_end, mut scan_time) = (leadership_start, Duration::ZERO);
            while is_leading_since(&self.store, leadership_start) {
                let (poll, is_awaited) = self.poll_nodes(leadership_start).await;
                // Nodes that do not answer are probably starting.
                let is_urgent = is_awaited && !poll.has_silent_replica_set();
                if (is_awaited || self.coverage.borrow().has_damage || !self.is_covered(&poll))
                    && runtime.get_monotonic_time() >= last_end + compute_pause(is_urgent, self.interval, scan_time)
                {
                    scan_time = Duration::ZERO;
                    let watch_nodes = async {
                        loop {
                            runtime.sleep(NODE_POLL_INTERVAL).await;
                            self.poll_nodes(leadership_start).await;
                        }
                    };
                    let result =
                        select(pin!(self.run_audit(&poll, &mut scan_time)), pin!(watch_nodes)).await.factor_first().0;
                    if let Err(error) = result {
                        tracing::warn!("cannot check for lost chunks: {error}");
                    }
                    last_end = runtime.get_monotonic_time();
                    self.poll_nodes(leadership_start).await;
                }
                runtime.sleep(NODE_POLL_INTERVAL).await;
            }
        }
    }

    fn is_covered(&self, poll: &NodePoll) -> bool {
        self.coverage.borrow().incarnations == Some(poll.list_incarnations())
    }

    /// Also returns whether `sync` waits for an audit.
    async fn poll_nodes(&self, leadership_start: Duration) -> (NodePoll, bool) {
        let poll = self.collector.poll_nodes(&[]).await;
        let limits = Vec::from_iter(self.coverage.borrow().limits.clone());
        let is_loss_suspected = poll.is_loss_possible() && !self.is_covered(&poll);
        (poll, self.store.attachments.update_audit_state(leadership_start, is_loss_suspected, limits))
    }

    /// Raises `scan_time` to the longest time that a shard has spent reading rows.
    async fn run_audit(&self, poll: &NodePoll, scan_time: &mut Duration) -> Result<(), RoundError> {
        let snapshot = SiteSnapshot::create(&self.store.router, self.store.site).await?;
        let audit = self.restore_files(&snapshot, poll, scan_time);
        let result = run_with_snapshots(&self.store, slice::from_ref(&snapshot), audit).await;
        snapshot.close().await;
        let (damage, coverage) = result??;
        self.store.attachments.store_damage(damage).await?;
        if coverage.limits.is_empty() {
            self.collector.confirm_audit(poll).await;
        }
        self.coverage.replace(coverage);
        Ok(())
    }

    /// Returns the files that still lack data.
    async fn restore_files(
        &self,
        snapshot: &SiteSnapshot,
        poll: &NodePoll,
        scan_time: &mut Duration,
    ) -> Result<(Damage, Coverage), RoundError> {
        let store = &self.store;
        let UnmergedOperations { merged, complete, .. } = UnmergedOperations::load(store, snapshot, true).await?;
        let fetch_budget = if self.coverage.borrow().has_damage { FETCH_TIME } else { FIRST_FETCH_TIME };
        let suspected_through = match poll.is_loss_possible() && !self.is_covered(poll) {
            true => merged,
            false => self.coverage.borrow().suspected_through.clone(),
        };
        let task = AuditTask {
            snapshot: snapshot.get_handle(),
            complete,
            suspected_through: suspected_through.clone(),
            fetch_budget,
        };
        let (mut damage, mut limits) = (Damage::default(), BTreeMap::new());
        for result in run_on_shards(store, &Task::Audit(task)).await? {
            let TaskResult::Audited(result) = result else { unreachable!("a task has a result of its kind") };
            add_damage(&mut damage, result.damage.subject_count, result.damage.subject_ids);
            limits.extend(result.limits);
            *scan_time = result.scan_time.max(*scan_time);
        }
        let (incarnations, has_damage) = (Some(poll.list_incarnations()), damage.subject_count > 0);
        Ok((damage, Coverage { incarnations, has_damage, suspected_through, limits }))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct AuditTask {
    snapshot: SnapshotHandle,
    complete: VersionVector,
    suspected_through: VersionVector,
    fetch_budget: Duration,
}

/// One shard's part of the [`Damage`] and of [`Coverage::limits`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct AuditResult {
    damage: Damage,
    limits: BTreeMap<SiteId, u64>,
    scan_time: Duration,
}

impl AuditTask {
    pub async fn audit_shard(self, worker: &Worker, shard: ShardId) -> Result<AuditResult, RoundError> {
        let Self { snapshot, complete, suspected_through, mut fetch_budget } = self;
        let (snapshot, mut result) = (worker.open_snapshot(&snapshot)?, AuditResult::default());
        let mut scan = RowScan::new(&snapshot, shard, &list_manifest_ranges());
        while let start = worker.get_time()
            && let Some(rows) = scan.read_page().await?
        {
            result.scan_time += worker.get_time() - start;
            let (versions, omitted): (Vec<_>, Vec<_>) = rows
                .iter()
                .flat_map(|row| scan.list_live_versions(row))
                .partition(|version| version.is_covered_by(&complete));
            for version in omitted.iter().filter(|version| version.is_covered_by(&suspected_through)) {
                result.limits.insert(version.timestamp.origin, complete.get(version.timestamp.origin));
            }
            let (inodes, manifests): (Vec<_>, Vec<_>) =
                versions.into_iter().map(|version| (version.inode, version.manifest)).unzip();
            let indexes = worker.chunks.restore_contents(&manifests, &mut fetch_budget).await;
            add_damage(&mut result.damage, indexes.len() as u64, indexes.into_iter().map(|index| inodes[index].0));
        }
        Ok(result)
    }
}

fn add_damage(damage: &mut Damage, file_count: u64, inodes: impl IntoIterator<Item = u64>) {
    damage.subject_count += file_count;
    damage.subject_ids.extend(inodes);
    damage.subject_ids.truncate(MAX_LISTED_FILE_COUNT);
}

/// The minimum time between two audits. `scan_time` includes waits for shard leaders, so it must not delay an urgent one.
fn compute_pause(is_urgent: bool, interval: Duration, scan_time: Duration) -> Duration {
    if is_urgent { Duration::ZERO } else { interval.max(scan_time * PAUSE_FACTOR) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_scan_does_not_delay_an_urgent_audit() {
        let (interval, scan_time) = (Duration::from_secs(10), Duration::from_secs(4));
        assert_eq!(compute_pause(true, interval, scan_time), Duration::ZERO);
        assert_eq!(compute_pause(false, interval, scan_time), Duration::from_secs(40));
    }
}
