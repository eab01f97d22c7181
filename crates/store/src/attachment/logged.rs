//! The attachments that the logs keep from being collected.
//!
//! An operation of another site counts until it is merged. One of this site counts until its log is trimmed, which is when
//! every other site has settled past it. Until then that site can have to fetch a version that is
//! overwritten here, or can turn it into a file of its own.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_data_sync::{Creations, VersionKey, VersionLedger};
use pandofs_progress::{RetainedBytes, wait_for_merges};
use pandofs_storage::KeyRange;
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use super::{Attachments, record_operation};
use crate::replication::log::{Item, decode_items};
use crate::shard::rows::{MERGE_STATE_KEY, MergeState, Series, decode_stored};
use crate::{Attachment, Row, SiteSnapshot, SnapshotError, Store, VersionVector};

const MERGE_TIMEOUT: Duration = Duration::from_secs(10);

/// The operations in the logs of a snapshot whose attachments are needed, although its rows may not refer to them.
#[derive(Clone, Serialize, Deserialize)]
pub struct UnmergedOperations {
    site: SiteId,
    /// The positions of the site in the snapshot. Its own entry is the snapshot's timestamp in both.
    pub merged: VersionVector,
    pub complete: VersionVector,
    ranges: Vec<KeyRange>,
}

impl UnmergedOperations {
    /// Only [`Attachments::exchange_operations`] allows `includes_own_log` to be false.
    pub async fn load(store: &Store, snapshot: &SiteSnapshot, includes_own_log: bool) -> Result<Self, SnapshotError> {
        let rows = snapshot.scan_page(ShardId::TOPOLOGY, KeyRange::with_prefix(MERGE_STATE_KEY)).await?;
        let MergeState { merged, complete, .. } =
            rows.first().map(|(_, value)| decode_stored(value)).unwrap_or_default();
        let mut this = Self { site: store.site, merged, complete, ranges: Vec::new() };
        this.merged.set(store.site, snapshot.get_timestamp());
        this.complete.set(store.site, snapshot.get_timestamp());
        let origins = store.shards.list_peer_sites().chain(includes_own_log.then_some(store.site));
        this.ranges = origins.map(|origin| Series::Log(origin).get_range(this.get_start(origin), u64::MAX)).collect();
        Ok(this)
    }

    /// The first timestamp of `origin` whose attachments are needed.
    fn get_start(&self, origin: SiteId) -> u64 {
        if origin == self.site { 0 } else { self.merged.get(origin).saturating_add(1) }
    }

    /// The keys to scan on each shard.
    pub fn get_ranges(&self) -> &[KeyRange] {
        &self.ranges
    }

    /// Empty for a row outside [`Self::get_ranges`].
    pub fn list_attachments(&self, (key, value): &Row) -> Vec<Attachment> {
        if !self.ranges.iter().any(|range| range.contains(key)) {
            return Vec::new();
        }
        let start = self.get_start(Series::decode_log_origin(key));
        decode_items(value.clone()).filter(|item| item.timestamp >= start).filter_map(|item| item.attachment).collect()
    }
}

async fn scan_log(
    snapshot: &SiteSnapshot,
    shard: ShardId,
    origin: SiteId,
    mut visit_item: impl FnMut(Item),
) -> Result<(), SnapshotError> {
    let mut range = Series::Log(origin).get_range(0, u64::MAX);
    while let rows = snapshot.scan_page(shard, range.clone()).await?
        && let Some((last_key, _)) = rows.last()
    {
        range = range.start_after(last_key);
        rows.iter().flat_map(|(_, value)| decode_items(value.clone())).for_each(&mut visit_item);
    }
    Ok(())
}

impl Attachments {
    pub fn get_rewrite_window(&self) -> Duration {
        self.get_store().shards.options.rewrite_window
    }

    /// Call on the topology leader. The site reports `retained_bytes` in its position.
    pub fn set_retained_bytes(&self, retained_bytes: Option<RetainedBytes>) {
        self.get_store().replication.retained_bytes.set(retained_bytes);
    }

    /// The other sites that are not retired. This node must have a replica of the topology shard.
    pub fn list_active_peers(&self) -> Vec<SiteId> {
        let store = self.get_store();
        let retirements = store.shards.load_merge_state().retirements;
        store.shards.list_peer_sites().filter(|&site| retirements.get_final_cut(site).is_none()).collect()
    }

    /// The descriptors of the versions that this site has ended, but that a recovery point of another site can need.
    pub async fn list_awaited_versions(&self, snapshot: &SiteSnapshot) -> Result<Vec<Bytes>, SnapshotError> {
        let (store, data, mut descriptors) = (self.get_store(), &**self.get_data(), Vec::new());
        let describe_needs = |peer| store.replication.gossip.borrow().describe_peer_needs(store.site, peer);
        let peer_needs = Vec::from_iter(self.list_active_peers().into_iter().map(describe_needs));
        let (mut ledgers, mut creations) = (Vec::new(), Creations::default());
        for shard in store.router.layout.list_shards() {
            let mut ledger = VersionLedger::default();
            scan_log(snapshot, shard, store.site, |item| {
                record_operation(data, store.site, &item, &mut ledger, self.get_rewrite_window(), |_| true)
            })
            .await?;
            creations.add_all(ledger.get_creations());
            ledgers.push((shard, ledger));
        }
        for (shard, mut ledger) in ledgers {
            ledger.record_creations(&creations);
            let needed = BTreeSet::from_iter(peer_needs.iter().flat_map(|needs| ledger.list_needed_versions(needs)));
            let is_needed = |position, subject| needed.contains(&VersionKey { position, subject });
            let collect_descriptors = |Item { timestamp, payload, attachment, is_merge_record }| {
                if is_merge_record {
                    return;
                }
                let predecessor = data.identify_predecessor(&payload);
                let predecessor = predecessor.filter(|each| is_needed(each.version.timestamp, each.subject_id));
                let has_needed_subject =
                    || data.identify_operation(&payload).is_some_and(|each| is_needed(timestamp, each.id));
                let written = attachment.filter(|_| has_needed_subject()).map(|attachment| attachment.descriptor);
                let discarded = data.identify_discarded_version(&payload).filter(|version| {
                    data.identify_operation(&payload).is_some_and(|each| is_needed(version.timestamp, each.id))
                });
                let named = predecessor.map(|each| each.version).into_iter().chain(discarded);
                let found = written.into_iter().chain(named.map(|version| version.descriptor));
                descriptors.extend(found.map(|descriptor| Bytes::copy_from_slice(&descriptor)));
            };
            if !needed.is_empty() {
                scan_log(snapshot, shard, store.site, collect_descriptors).await?;
            }
        }
        Ok(descriptors)
    }

    /// Call on the topology leader when the stored leases of `peer` cover all handles that were open at the monotonic `covered_time`.
    pub fn record_lease_listing(&self, peer: SiteId, covered_time: Duration) {
        let store = self.get_store();
        let now = store.router.runtime.get_monotonic_time();
        store.replication.gossip.borrow_mut().record_lease_listing(store.site, peer, covered_time, now);
    }

    /// Returns true once every other site has merged all that was written before the call, and this site has merged what
    /// they wrote before that. No site can then refer to a version of this site, unless the rows of a snapshot from before
    /// the call or those of one from after it do, or the version is newer than the first snapshot.
    pub async fn exchange_operations(&self) -> bool {
        let (store, peers) = (self.get_store(), self.list_active_peers());
        let sites = [&peers[..], &[store.site]].concat();
        let wait_for_site = |site| wait_for_merges(&store.router, &sites, site, MERGE_TIMEOUT);
        try_join_all(peers.into_iter().map(wait_for_site)).await.is_ok() && wait_for_site(store.site).await.is_ok()
    }
}
