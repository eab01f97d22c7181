//! The manifests that history refers to: those of the versions that are visible at a pin, or after the horizon, where a pin can
//! still be placed.

use bytes::Bytes;
use pandofs_chunks::{Manifest, PeerLeases, ReferenceBatch, References, Subtree};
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
    /// The timestamps whose versions keep their chunks.
    pins: Retention,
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
        let (mut range, mut pins) = (get_retention_range(), Vec::new());
        while let rows @ [.., (last_key, _)] = &snapshot.scan_page(ShardId::TOPOLOGY, range.clone()).await?[..] {
            range = range.start_after(last_key);
            let owners = rows.iter().map(decode_retention_row);
            let owners = owners.filter(|(owner, _)| {
                !(has_full_disk && matches!(owner, RetentionOwner::Recovery(_) | RetentionOwner::Retirement(_)))
            });
            pins.extend(owners.flat_map(|(_, retained)| retained.pins).map(|pin| pin..=pin));
        }
        let rows = snapshot.scan_page(ShardId::TOPOLOGY, KeyRange::with_prefix(RETENTION_KEY)).await?;
        let horizon = Retention::decode_row(rows.first().map(|(_, value)| &value[..])).get_horizon();
        let (scan, pins) = (RowScan::new(store, snapshot, &[]), Retention::new(horizon, pins));
        Ok(Self { store, snapshot, live, scan, pins, previous: None, has_recent_versions: false })
    }

    /// Must be called for each row of the scan, in order.
    fn list_manifests(&mut self, (key, value): &Row) -> Vec<Manifest> {
        let Some(write) = HistoryKey::decode(key) else { return Vec::new() };
        let key = write.to_row_key();
        let next_write = self.previous.replace((key.clone(), write.timestamp)).filter(|(previous, _)| *previous == key);
        // The newest write counts too: the history of a snapshot is as of its opening, and its live rows can be newer.
        let end = next_write.map(|(_, timestamp)| timestamp);
        if write.kind == WriteKind::Delete || !self.pins.overlaps(write.timestamp, end.unwrap_or(u64::MAX)) {
            return Vec::new();
        }
        let manifests = list_row_manifests(&key, value);
        self.has_recent_versions |= !manifests.is_empty() && end > Some(self.pins.get_horizon());
        manifests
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
        let manifests = rows.iter().flat_map(|row| self.list_manifests(row)).collect();
        Ok(Some(ReferenceBatch { manifests, ..ReferenceBatch::default() }))
    }

    async fn update_peer_leases(&mut self, listed: &PeerLeases) -> Result<Vec<Subtree>, R::Error> {
        self.live.update_peer_leases(listed).await
    }
}
