//! Marks the chunks that the rows of one shard refer to.

use std::time::Duration;

use pandofs_chunks::{Manifest, MarkPlan, MarkReport, ReferenceBatch, SnapshotSpan};
use pandofs_runtime::count;
use pandofs_store::{Row, SnapshotHandle, UnmergedOperations};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use super::RoundError;
use super::eviction::EvictedVersions;
use super::pinned::{HistoryReferences, Pins, list_history_ranges};
use super::scan::RowScan;
use super::shard_tasks::Worker;
use crate::rows::{RowKey, list_manifest_ranges, list_row_manifests};

/// A snapshot of the site whose rows are references.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Source {
    pub snapshot: SnapshotHandle,
    pub unmerged: UnmergedOperations,
    /// Set if a disk is full.
    pub evicted: Option<EvictedVersions>,
    /// Set if its history rows count too.
    pub pins: Option<Pins>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct MarkTask {
    pub plan: MarkPlan,
    pub sources: Vec<Source>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MarkResult {
    pub report: MarkReport,
    /// Logs are trimmed, and the horizon advances, without a transaction.
    pub has_temporary_references: bool,
    /// Spent on reading rows.
    pub scan_time: Duration,
}

impl MarkTask {
    pub async fn mark_shard(self, worker: &Worker, shard: ShardId) -> Result<MarkResult, RoundError> {
        let (mut marker, mut has_temporary_references, mut scan_time) =
            (worker.collector.create_marker(self.plan), false, Duration::ZERO);
        for source in &self.sources {
            let snapshot = worker.open_snapshot(&source.snapshot)?;
            let mut history = source.pins.as_ref().map(HistoryReferences::new);
            let mut ranges = [&list_manifest_ranges()[..], source.unmerged.get_ranges()].concat();
            ranges.extend(history.iter().flat_map(|_| list_history_ranges()));
            let mut scan = RowScan::new(&snapshot, shard, &ranges);
            while let start = worker.get_time()
                && let Some(rows) = scan.read_page().await?
            {
                count!("collection.rows", rows.len());
                let mut batch = ReferenceBatch::default();
                for row in &rows {
                    if !history.as_mut().is_some_and(|history| history.add_manifests(row, &mut batch)) {
                        has_temporary_references |= source.add_manifests(&mut scan, row, &mut batch)?;
                    }
                }
                scan_time += worker.get_time() - start;
                marker.mark_references(batch).await?;
            }
            has_temporary_references |= history.is_some_and(|history| history.has_recent_versions);
        }
        Ok(MarkResult { report: marker.finish().await, has_temporary_references, scan_time })
    }
}

impl Source {
    /// Returns whether `row` belongs to a log, and has an attachment.
    fn add_manifests(&self, scan: &mut RowScan<'_>, row: &Row, batch: &mut ReferenceBatch) -> Result<bool, RoundError> {
        let kept = self.evicted.as_ref().and_then(|evicted| evicted.list_kept_manifests(row));
        let mut manifests = kept.unwrap_or_else(|| list_row_manifests(&row.0, &row.1));
        for version in
            scan.list_live_versions(row).into_iter().filter(|version| version.is_covered_by(&self.unmerged.complete))
        {
            manifests.retain(|manifest| *manifest != version.manifest);
            batch.complete_manifests.push(version.manifest);
        }
        match RowKey::decode(&row.0) {
            Some(RowKey::Touched { .. }) => {
                batch.snapshot_manifests.entry(SnapshotSpan::RECOVERY).or_default().extend(manifests)
            }
            _ => batch.manifests.extend(manifests),
        }
        let attachments = self.unmerged.list_attachments(row);
        for attachment in &attachments {
            batch.manifests.push(Manifest::decode(attachment.descriptor.clone())?);
        }
        Ok(!attachments.is_empty())
    }
}
