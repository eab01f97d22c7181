//! The attachments that the logs keep from being collected.
//!
//! An operation of another site counts until it is merged. One of this site counts until its log is trimmed, which is when
//! every other site holds its data or has ceased to refer to it. Until then that site can have to fetch a version that is
//! overwritten here, or can turn it into a file of its own.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_progress::wait_for_merges;
use pandofs_runtime::HashMap;
use pandofs_storage::KeyRange;
use pandofs_transport::{ShardId, SiteId};

use super::Attachments;
use crate::replication::log::decode_items;
use crate::shard::rows::{MERGE_STATE_KEY, MergeState, Series, decode_stored};
use crate::{Attachment, Row, SiteSnapshot, SnapshotError, Store, VersionVector};

const MERGE_TIMEOUT: Duration = Duration::from_secs(10);

/// The operations in the logs of a snapshot whose attachments are needed, although its rows may not refer to them.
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

impl Attachments {
    pub fn get_retention_time(&self) -> Duration {
        self.get_store().shards.options.retention_time
    }

    /// The other sites that are not retired. This node must have a replica of the topology shard.
    pub fn list_active_peers(&self) -> Vec<SiteId> {
        let store = self.get_store();
        let retirements = store.shards.load_merge_state().retirements;
        store.shards.list_peer_sites().filter(|&site| retirements.get_final_cut(site).is_none()).collect()
    }

    /// The descriptors of the versions that this site has replaced, but that were current at a barrier or awaited position of another.
    pub async fn list_awaited_versions(&self, snapshot: &SiteSnapshot) -> Result<Vec<Bytes>, SnapshotError> {
        let (store, data, mut descriptors) = (self.get_store(), self.get_data(), Vec::new());
        let list_positions = |peer| store.replication.gossip.borrow().list_exempt_positions(store.site, peer);
        let positions = Vec::from_iter(self.list_active_peers().into_iter().flat_map(list_positions));
        let Some(&last_position) = positions.iter().max() else { return Ok(descriptors) };
        for shard in store.router.layout.list_shards() {
            let (mut range, mut current) = (Series::Log(store.site).get_range(0, u64::MAX), HashMap::default());
            while let rows = snapshot.scan_page(shard, range.clone()).await?
                && let Some((last_key, _)) = rows.last()
            {
                range = range.start_after(last_key);
                for item in rows.iter().flat_map(|row| decode_items(row.1.clone())).filter(|item| !item.is_merge_record)
                {
                    if let Some((id, _)) = data.identify_replacement(&item.payload, &|id| current.contains_key(&id))
                        && let Some((start, descriptor)) = current.remove(&id)
                        && positions.iter().any(|position| (start..item.timestamp).contains(position))
                    {
                        descriptors.push(descriptor);
                    }
                    if let Some(attachment) = item.attachment.filter(|_| item.timestamp <= last_position)
                        && let Some(subject) = data.identify_operation(&item.payload)
                    {
                        current.insert(subject.id, (item.timestamp, Bytes::copy_from_slice(&attachment.descriptor)));
                    }
                }
            }
        }
        Ok(descriptors)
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
