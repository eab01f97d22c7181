//! Selects the versions in `Touched` rows that a site with full disks gives up: rule R6 of [`pandofs_data_sync`].

use std::collections::{BTreeMap, BTreeSet};

use pandofs_chunks::{ChunkClient, Manifest};
use pandofs_crdt::Timestamp;
use pandofs_data_sync::{EvictionCandidate, RecoveryPoints, select_evictions};
use pandofs_runtime::probe;
use pandofs_store::{Row, SiteSnapshot, SnapshotError, Store};
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use crate::open_writers::list_open_writers;
use crate::touches::{RetainedVersion, TouchRow, decode_touches, list_retained_versions, load_touch_rows};
use crate::unfinished_rewrites::{RewriteChains, WriteActivities};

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
                let rows = load_touch_rows(&store.router.layout, snapshot, origin).await?;
                let kept = list_kept_versions(store, origin, &rows, points.get_window().complete.position).await;
                evicted.select_versions(chunks, &points, &list_retained_versions(&rows), kept.as_ref()).await;
            }
        }
        Ok(evicted)
    }

    /// `kept` is the result of [`list_kept_versions`].
    async fn select_versions(
        &mut self,
        chunks: &ChunkClient,
        points: &RecoveryPoints,
        versions: &BTreeMap<Timestamp, RetainedVersion>,
        kept: Option<&BTreeSet<Timestamp>>,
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
        let (mut timestamps, mut candidates) = (Vec::new(), Vec::new());
        for (end, timestamp, version) in ended.into_iter().rev() {
            let usage = chunks.measure_content(&version.manifest, &mut counted_chunks).await;
            let is_pending = points.list_pending_positions().any(|position| (timestamp.time..end).contains(&position));
            if usage.missing_bytes > 0 && !is_pending {
                // The rest of a skipped version will not arrive.
                self.timestamps.insert(timestamp);
            } else if end <= complete {
                let is_kept = kept.is_none_or(|kept| kept.contains(&timestamp));
                timestamps.push(timestamp);
                candidates.push(EvictionCandidate { byte_count: usage.held_bytes, is_kept });
            }
        }
        timestamps.reverse();
        candidates.reverse();
        let evicted = select_evictions(&candidates, next_bytes, stored_bytes);
        probe!("namespace.retained_version_evicted" if !evicted.is_empty());
        self.timestamps.extend(evicted.into_iter().map(|index| timestamps[index]));
    }

    /// `None` unless `row` holds touches.
    pub fn list_kept_manifests(&self, (key, value): &Row) -> Option<Vec<Manifest>> {
        let versions = decode_touches(key, value)?.1.into_iter().map(|touch| touch.version);
        let kept = versions.filter(|version| !self.timestamps.contains(&version.timestamp));
        Some(kept.filter_map(|version| Manifest::decode(version.manifest).ok()).collect())
    }
}

/// The versions that would stay for unfinished rewrites if the window started at the position `complete`. `None` if `origin` does
/// not name its open files. An activity that has only later touches and no open file keeps nothing here, or a site could never evict.
async fn list_kept_versions(
    store: &Store,
    origin: SiteId,
    rows: &[TouchRow],
    complete: u64,
) -> Option<BTreeSet<Timestamp>> {
    let rewrite_window = store.attachments.get_rewrite_window();
    let opened = list_open_writers(store, ShardId::TOPOLOGY, origin, 0).await.ok()?.openings.into_iter();
    let openings = opened.map(|time| (time, time.saturating_sub(rewrite_window.as_nanos() as u64))).collect();
    let (expired, recent) = rows.iter().partition::<Vec<_>, _>(|row| row.get_last_time() <= complete);
    let mut chains = RewriteChains::default();
    expired.iter().for_each(|row| chains.add_path_hashes(row));
    expired.iter().for_each(|row| chains.add_expired_row(row));
    recent.iter().for_each(|row| chains.add_recent_row(row, |_, _| {}));
    let kept =
        chains.select_versions(WriteActivities { rewrite_window, openings, chain_starts: Default::default() }, true);
    Some(rows.iter().flat_map(|row| kept.list_versions(row)).collect())
}
