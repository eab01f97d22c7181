//! Selects the versions in `Touched` rows that a site with full disks gives up: rule R6 of [`pandofs_data_sync`].

use std::collections::{BTreeMap, BTreeSet};

use pandofs_chunks::{ChunkClient, Manifest};
use pandofs_crdt::Timestamp;
use pandofs_data_sync::{RecoveryPoints, select_evictions};
use pandofs_runtime::probe;
use pandofs_store::{Row, SiteSnapshot, SnapshotError, Store};
use serde::{Deserialize, Serialize};

use crate::touches::{RetainedVersion, decode_touches, load_retained_versions};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EvictedVersions {
    timestamps: BTreeSet<Timestamp>,
}

impl EvictedVersions {
    pub async fn load(store: &Store, chunks: &ChunkClient, snapshot: &SiteSnapshot) -> Result<Self, SnapshotError> {
        let mut evicted = Self::default();
        // The window of a retired site can have the only copy of anything, so only an administrator gives it up.
        for origin in store.attachments.list_active_peers() {
            if let Some(points) = snapshot.load_recovery_points(origin).await? {
                let versions = load_retained_versions(&store.router.layout, snapshot, origin).await?;
                evicted.select_versions(chunks, &points, &versions).await;
            }
        }
        Ok(evicted)
    }

    async fn select_versions(
        &mut self,
        chunks: &ChunkClient,
        points: &RecoveryPoints,
        versions: &BTreeMap<Timestamp, RetainedVersion>,
    ) {
        let (complete, next) = (points.get_window().complete.position, points.find_next_position());
        // A chunk counts for the newest version that has it, because evicting an older one does not free it.
        let (mut counted_chunks, mut next_bytes, mut stored_bytes) = (BTreeSet::new(), 0, 0);
        for (timestamp, version) in versions.iter().filter(|(timestamp, _)| timestamp.time <= next) {
            if version.ended_at.is_none_or(|end| end > next) {
                let usage = chunks.measure_content(&version.manifest, &mut counted_chunks).await;
                if timestamp.time > complete && usage.missing_bytes + usage.underreplicated_bytes > 0 {
                    next_bytes += usage.held_bytes + usage.missing_bytes;
                    stored_bytes += usage.held_bytes - usage.underreplicated_bytes;
                }
            }
        }
        let mut ended = Vec::from_iter(versions.iter().filter_map(|(id, each)| Some((each.ended_at?, *id, each))));
        ended.sort_unstable_by_key(|&(end, timestamp, _)| (end, timestamp));
        let (mut candidates, mut candidate_bytes) = (Vec::new(), Vec::new());
        for (end, timestamp, version) in ended.into_iter().rev() {
            let usage = chunks.measure_content(&version.manifest, &mut counted_chunks).await;
            let is_pending = points.list_pending_positions().any(|position| (timestamp.time..end).contains(&position));
            if usage.missing_bytes > 0 && !is_pending {
                // The rest of a skipped version will not arrive.
                self.timestamps.insert(timestamp);
            } else if end <= complete {
                candidates.push(timestamp);
                candidate_bytes.push(usage.held_bytes);
            }
        }
        candidate_bytes.reverse();
        let evicted_count = select_evictions(&candidate_bytes, next_bytes, stored_bytes);
        probe!("namespace.retained_version_evicted" if evicted_count > 0);
        self.timestamps.extend(candidates.into_iter().rev().take(evicted_count));
    }

    /// `None` unless `row` holds touches.
    pub fn list_kept_manifests(&self, (key, value): &Row) -> Option<Vec<Manifest>> {
        let versions = decode_touches(key, value)?.1.into_iter().map(|touch| touch.version);
        let kept = versions.filter(|version| !self.timestamps.contains(&version.timestamp));
        Some(kept.filter_map(|version| Manifest::decode(version.manifest).ok()).collect())
    }
}
