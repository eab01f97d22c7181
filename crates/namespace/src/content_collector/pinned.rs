//! The manifests that history refers to: those of the versions that are visible at a pin, or after the horizon, where a pin can
//! still be placed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use pandofs_chunks::{ReferenceBatch, SnapshotSpan};
use pandofs_protocol::SnapshotKind;
use pandofs_storage::{HistoryKey, KeyRange, RETENTION_KEY, Retention, WriteKind, get_history_range};
use pandofs_store::{
    RetentionOwner, Row, SiteSnapshot, SnapshotError, Store, decode_retention_row, get_retention_range,
};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::rows::{HISTORY_TAGS, list_manifest_ranges, list_row_manifests};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Pins {
    /// The timestamps whose versions keep their chunks, other than those of named snapshots.
    retention: Retention,
    /// The timestamps of the named snapshots, each with whether it is evictable.
    snapshot_pins: BTreeMap<u64, bool>,
}

impl Pins {
    /// With `has_full_disk`, recovery points keep no chunks through their pins.
    pub async fn load(store: &Store, snapshot: &SiteSnapshot, has_full_disk: bool) -> Result<Self, SnapshotError> {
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
                    RetentionOwner::Recovery(_) if has_full_disk => {}
                    RetentionOwner::Retirement(_) if has_full_disk => {
                        pins.extend(retained.find_closed_pin().map(|pin| pin..=pin))
                    }
                    _ => pins.extend(retained.pins.into_iter().map(|pin| pin..=pin)),
                }
            }
        }
        let rows = snapshot.scan_page(ShardId::TOPOLOGY, KeyRange::with_prefix(RETENTION_KEY)).await?;
        let horizon = Retention::decode_row(rows.first().map(|(_, value)| &value[..])).get_horizon();
        Ok(Self { retention: Retention::new(horizon, pins), snapshot_pins })
    }
}

pub(super) fn list_history_ranges() -> impl Iterator<Item = KeyRange> {
    let ranges = list_manifest_ranges().into_iter().filter(|range| HISTORY_TAGS.contains_key(&range.start));
    ranges.map(|range| get_history_range(&range))
}

pub(super) struct HistoryWrite {
    pub key: Bytes,
    /// The timestamps as of which the row has this value. It is empty for a deletion.
    pub lifetime: Range<u64>,
}

/// Derives the lifetimes in a scan of those ranges on one shard.
#[derive(Default)]
pub(super) struct HistoryLifetimes {
    /// The row key and the timestamp of the previous history row.
    previous: Option<(Bytes, u64)>,
}

impl HistoryLifetimes {
    /// Must be called for each row of the scan, in order. `None` unless `history_key` belongs to a history row.
    pub fn decode_write(&mut self, history_key: &[u8]) -> Option<HistoryWrite> {
        let write = HistoryKey::decode(history_key)?;
        let key = write.to_row_key();
        let next_write = self.previous.replace((key.clone(), write.timestamp)).filter(|(previous, _)| *previous == key);
        // The newest write counts too: the history of a snapshot is as of its opening, and its live rows can be newer.
        let end =
            if write.kind == WriteKind::Delete { 0 } else { next_write.map_or(u64::MAX, |(_, timestamp)| timestamp) };
        Some(HistoryWrite { key, lifetime: write.timestamp..end.max(write.timestamp) })
    }
}

/// The state of such a scan that marks the references.
pub(super) struct HistoryReferences<'a> {
    pins: &'a Pins,
    lifetimes: HistoryLifetimes,
    /// Whether a version has ended after the horizon.
    pub has_recent_versions: bool,
}

impl<'a> HistoryReferences<'a> {
    pub fn new(pins: &'a Pins) -> Self {
        Self { pins, lifetimes: HistoryLifetimes::default(), has_recent_versions: false }
    }

    /// Must be called for each row of the scan, in order. Returns whether it is a history row.
    pub fn add_manifests(&mut self, (key, value): &Row, batch: &mut ReferenceBatch) -> bool {
        let Some(HistoryWrite { key, lifetime }) = self.lifetimes.decode_write(key) else { return false };
        let Pins { retention, snapshot_pins } = self.pins;
        if lifetime.is_empty() {
            return true;
        }
        if lifetime.end > retention.get_horizon() {
            let manifests = list_row_manifests(&key, value);
            self.has_recent_versions |= !manifests.is_empty() && lifetime.end < u64::MAX;
            batch.manifests.extend(manifests);
            return true;
        }
        let recovery_span = retention.overlaps(lifetime.start, lifetime.end).then_some(SnapshotSpan::RECOVERY);
        let spans = snapshot_pins.range(lifetime).map(|(&pin, &is_evictable)| SnapshotSpan {
            newest: pin,
            oldest: pin,
            is_evictable,
        });
        if let Some(span) = spans.chain(recovery_span).reduce(SnapshotSpan::combine) {
            batch.snapshot_manifests.entry(span).or_default().extend(list_row_manifests(&key, value));
        }
        true
    }
}
