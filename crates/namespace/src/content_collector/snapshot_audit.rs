//! Checks that the site still has a replica of each chunk of its complete snapshots.
//!
//! It follows each [audit of the files](super::audit) that has covered other processes, and `sync` does not wait for it. One scan of the
//! history serves all snapshots. It fetches the chunks that are lost, and the snapshots that still lack some are listed as incomplete.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use pandofs_chunks::Manifest;
use pandofs_crdt::{FileRecord, Inode, Link, Version};
use pandofs_runtime::HashMap;
use pandofs_store::{SiteSnapshot, SnapshotHandle, Store};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use super::audit::{ContentAudit, FETCH_TIME};
use super::pinned::{HistoryLifetimes, HistoryWrite, list_history_ranges};
use super::scan::{RowScan, run_with_snapshots};
use super::shard_tasks::{Task, TaskResult, Worker, run_on_shards};
use super::{PAUSE_FACTOR, RoundError, is_leading_since, wait_for_leadership};
use crate::application::NodeState;
use crate::rows::{RowKey, decode_stored, list_row_manifests};

/// What the last audit has covered, if it has found all chunks.
struct Coverage {
    incarnations: Vec<u64>,
    /// The snapshots that were complete.
    pins: BTreeSet<u64>,
    /// The others. They can become complete with data that had arrived before a loss.
    omitted_pins: BTreeSet<u64>,
}

pub(super) async fn run_snapshot_audits(
    store: Rc<Store>,
    state: Rc<NodeState>,
    file_audit: Rc<ContentAudit>,
    interval: Duration,
) {
    let runtime = &store.router.runtime;
    loop {
        let (leadership_start, mut coverage) = (wait_for_leadership(&store).await, None::<Coverage>);
        while is_leading_since(&store, leadership_start) {
            let mut pause = interval;
            if let Some((incarnations, has_damaged_files)) = file_audit.find_result()
                && store.router.network.get_protocol_gate().is_open()
            {
                let omitted_pins = store.shards.list_incomplete_snapshots();
                let mut pins = state.complete_retirement_snapshots.borrow().clone();
                pins.extend(store.shards.list_snapshots().iter().map(|snapshot| snapshot.timestamp));
                pins.retain(|pin| !omitted_pins.contains(pin));
                // A later snapshot has only data that the audit of the files has checked, or that has arrived since.
                let is_covered = coverage.as_ref().is_some_and(|coverage| {
                    coverage.incarnations == incarnations
                        && coverage.omitted_pins.is_disjoint(&pins)
                        && (!has_damaged_files || pins.is_subset(&coverage.pins))
                });
                if !is_covered {
                    coverage = match audit_snapshots(&store, &pins).await {
                        Ok(result) => {
                            pause = pause.max(result.scan_time * PAUSE_FACTOR);
                            state.damaged_snapshots.replace(result.damaged_pins);
                            (!result.lacks_chunks).then_some(Coverage { incarnations, pins, omitted_pins })
                        }
                        Err(error) => {
                            tracing::warn!("cannot check the snapshots for lost chunks: {error}");
                            None
                        }
                    };
                }
            }
            runtime.sleep(pause).await;
        }
    }
}

async fn audit_snapshots(store: &Store, pins: &BTreeSet<u64>) -> Result<SnapshotAuditResult, RoundError> {
    let mut total = SnapshotAuditResult::default();
    if pins.is_empty() {
        return Ok(total);
    }
    let snapshot = SiteSnapshot::create(&store.router, store.site).await?;
    let task = Task::AuditSnapshots(SnapshotAuditTask { snapshot: snapshot.get_handle(), pins: pins.clone() });
    let results = run_with_snapshots(store, slice::from_ref(&snapshot), run_on_shards(store, &task)).await;
    snapshot.close().await;
    for result in results?? {
        let TaskResult::SnapshotsAudited(result) = result else { unreachable!("a task has a result of its kind") };
        total.lacks_chunks |= result.lacks_chunks;
        total.damaged_pins.extend(result.damaged_pins);
        total.scan_time = total.scan_time.max(result.scan_time);
    }
    Ok(total)
}

#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotAuditTask {
    snapshot: SnapshotHandle,
    /// The timestamps of the complete snapshots.
    pins: BTreeSet<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SnapshotAuditResult {
    /// Whether a chunk was not found, perhaps only because its nodes do not answer.
    lacks_chunks: bool,
    /// The snapshots of which the site certainly lacks a chunk.
    damaged_pins: BTreeSet<u64>,
    /// The duration of the task, without its fetches.
    scan_time: Duration,
}

/// The lifetimes and links of the `File` rows that have `Version` rows, which follow them in the scan.
type LinkHistory = HashMap<Inode, Vec<(Range<u64>, Vec<Link>)>>;

impl SnapshotAuditTask {
    pub async fn audit_shard(self, worker: &Worker, shard: ShardId) -> Result<SnapshotAuditResult, RoundError> {
        let (snapshot, start) = (worker.open_snapshot(&self.snapshot)?, worker.get_time());
        let mut scan = RowScan::new(&snapshot, shard, &Vec::from_iter(list_history_ranges()));
        let (mut lifetimes, mut link_history) = (HistoryLifetimes::default(), LinkHistory::default());
        let (mut result, mut fetch_budget) = (SnapshotAuditResult::default(), FETCH_TIME);
        while let Some(rows) = scan.read_page().await? {
            let (mut manifests, mut visible_ranges) = (Vec::new(), Vec::new());
            for (key, value) in &rows {
                let Some(write) = lifetimes.decode_write(key) else { continue };
                for range in self.list_visible_ranges(&write, value, &mut link_history) {
                    manifests.extend(list_row_manifests(&write.key, value).into_iter().filter(Manifest::has_chunks));
                    visible_ranges.resize(manifests.len(), range);
                }
            }
            for index in worker.chunks.restore_contents(&manifests, &mut fetch_budget).await {
                result.lacks_chunks = true;
                let pins = BTreeSet::from_iter(self.pins.range(visible_ranges[index].clone()).copied());
                if !pins.is_subset(&result.damaged_pins)
                    && worker.chunks.is_content_lost(&manifests[index], &[worker.store.site]).await == Ok(true)
                {
                    result.damaged_pins.extend(pins);
                }
            }
        }
        result.scan_time = (worker.get_time() - start).saturating_sub(FETCH_TIME - fetch_budget);
        Ok(result)
    }

    /// The ranges of timestamps in which a file shows the versions of `write`, if they contain a pin.
    fn list_visible_ranges(
        &self,
        write: &HistoryWrite,
        value: &[u8],
        link_history: &mut LinkHistory,
    ) -> Vec<Range<u64>> {
        let has_pin = |range: &Range<u64>| !range.is_empty() && self.pins.range(range.clone()).next().is_some();
        match RowKey::decode(&write.key).filter(|_| has_pin(&write.lifetime)) {
            Some(RowKey::File(inode)) => {
                let FileRecord { links, overflow, .. } = decode_stored(value);
                if overflow.has_unloaded_versions && !links.is_empty() {
                    link_history.entry(inode).or_default().push((write.lifetime.clone(), links));
                }
                vec![write.lifetime.clone()]
            }
            Some(RowKey::Version { inode, .. }) => {
                let (version, Range { start, end }): (Version, _) = (decode_stored(value), write.lifetime.clone());
                let records = link_history.get(&inode).into_iter().flatten();
                let showing_records = records.filter(|(_, links)| !version.release.is_hidden(links));
                showing_records.map(|(range, _)| range.start.max(start)..range.end.min(end)).filter(has_pin).collect()
            }
            _ => Vec::new(),
        }
    }
}
