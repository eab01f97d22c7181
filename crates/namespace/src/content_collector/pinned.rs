//! The manifests that history refers to: those of the versions that are visible at a pin, or after the horizon, where a pin can
//! still be placed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pandofs_chunks::{PeerLeases, ReferenceBatch, References, SnapshotSpan, SnapshotUsage, Subtree};
use pandofs_protocol::SnapshotKind;
use pandofs_storage::{HistoryKey, KeyRange, RETENTION_KEY, Retention, WriteKind, get_history_range};
use pandofs_store::{
    RetentionOwner, Row, SiteSnapshot, SnapshotError, Store, decode_retention_row, get_retention_range,
};
use pandofs_transport::ShardId;

use super::scan::RowScan;
use crate::rows::{HISTORY_TAGS, list_manifest_ranges, list_row_manifests};

/// Adds those manifests to the references `live`.
pub(super) struct PinnedReferences<'a, R> {
    store: &'a Store,
    snapshot: &'a SiteSnapshot,
    live: &'a mut R,
    scan: RowScan<'a>,
    /// The timestamps whose versions keep their chunks, other than those of named snapshots.
    pins: Retention,
    /// The timestamps of the named snapshots, each with whether it is evictable.
    snapshot_pins: BTreeMap<u64, bool>,
    pub snapshot_usage: Option<SnapshotUsage>,
    /// The row key and the timestamp of the previous history row.
    previous: Option<(Bytes, u64)>,
    /// Whether a version has ended after the horizon, which advances without a transaction.
    pub has_recent_versions: bool,
}

impl<'a, R> PinnedReferences<'a, R> {
    /// With `has_full_disk`, recovery points keep no chunks through their pins.
    pub async fn load(
        store: &'a Store,
        snapshot: &'a SiteSnapshot,
        has_full_disk: bool,
        live: &'a mut R,
    ) -> Result<Self, SnapshotError> {
        let (mut range, mut pins, mut snapshot_pins) = (get_retention_range(), Vec::new(), BTreeMap::new());
        let definitions = store.shards.list_snapshots().into_iter().map(|each| each.definition);
        let scheduled_ids =
            BTreeSet::from_iter(definitions.filter(|each| each.kind == SnapshotKind::Scheduled).map(|each| each.id));
        while let rows @ [.., (last_key, _)] = &snapshot.scan_page(ShardId::TOPOLOGY, range.clone()).await?[..] {
            range = range.start_after(last_key);
            for (owner, retained) in rows.iter().map(decode_retention_row) {
                match owner {
                    RetentionOwner::Snapshot(id) => {
                        snapshot_pins.extend(retained.pins.into_iter().map(|pin| (pin, scheduled_ids.contains(&id))))
                    }
                    RetentionOwner::Recovery(_) | RetentionOwner::Retirement(_) if has_full_disk => {}
                    _ => pins.extend(retained.pins.into_iter().map(|pin| pin..=pin)),
                }
            }
        }
        let rows = snapshot.scan_page(ShardId::TOPOLOGY, KeyRange::with_prefix(RETENTION_KEY)).await?;
        let horizon = Retention::decode_row(rows.first().map(|(_, value)| &value[..])).get_horizon();
        let (scan, pins) = (RowScan::new(store, snapshot, &[]), Retention::new(horizon, pins));
        Ok(Self {
            store,
            snapshot,
            live,
            scan,
            pins,
            snapshot_pins,
            snapshot_usage: None,
            previous: None,
            has_recent_versions: false,
        })
    }

    /// Must be called for each row of the scan, in order.
    fn add_manifests(&mut self, (key, value): &Row, batch: &mut ReferenceBatch) {
        let Some(write) = HistoryKey::decode(key) else { return };
        let key = write.to_row_key();
        let next_write = self.previous.replace((key.clone(), write.timestamp)).filter(|(previous, _)| *previous == key);
        // The newest write counts too: the history of a snapshot is as of its opening, and its live rows can be newer.
        let end = next_write.map(|(_, timestamp)| timestamp);
        let lifetime = write.timestamp..end.unwrap_or(u64::MAX).max(write.timestamp);
        if write.kind == WriteKind::Delete {
            return;
        }
        if lifetime.end > self.pins.get_horizon() && !lifetime.is_empty() {
            let manifests = list_row_manifests(&key, value);
            self.has_recent_versions |= !manifests.is_empty() && end.is_some();
            return batch.manifests.extend(manifests);
        }
        let recovery_span = self.pins.overlaps(lifetime.start, lifetime.end).then_some(SnapshotSpan::RECOVERY);
        let spans = self.snapshot_pins.range(lifetime).map(|(&pin, &is_evictable)| SnapshotSpan {
            newest: pin,
            oldest: pin,
            is_evictable,
        });
        if let Some(span) = spans.chain(recovery_span).reduce(SnapshotSpan::combine) {
            batch.snapshot_manifests.entry(span).or_default().extend(list_row_manifests(&key, value));
        }
    }
}

impl<R: References<Error: From<SnapshotError>>> References for PinnedReferences<'_, R> {
    type Error = R::Error;

    fn restart_scan(&mut self) {
        let ranges = list_manifest_ranges().into_iter().filter(|range| HISTORY_TAGS.contains_key(&range.start));
        let ranges = Vec::from_iter(ranges.map(|range| get_history_range(&range)));
        (self.scan, self.previous) = (RowScan::new(self.store, self.snapshot, &ranges), None);
        self.live.restart_scan();
    }

    async fn scan_manifests(&mut self) -> Result<Option<ReferenceBatch>, R::Error> {
        let Some(rows) = self.scan.read_page().await? else { return self.live.scan_manifests().await };
        let mut batch = ReferenceBatch::default();
        rows.iter().for_each(|row| self.add_manifests(row, &mut batch));
        Ok(Some(batch))
    }

    fn record_snapshot_usage(&mut self, usage: SnapshotUsage) {
        self.snapshot_usage = Some(usage);
    }

    async fn update_peer_leases(&mut self, listed: &PeerLeases) -> Result<Vec<Subtree>, R::Error> {
        self.live.update_peer_leases(listed).await
    }
}
