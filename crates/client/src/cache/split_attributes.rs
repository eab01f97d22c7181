//! The attributes of split directories, whose times a node combines from all partitions.
//!
//! The kernel asks for them on each path walk through the directory. They are cached while this client has held the inode
//! key of the directory on all those shards since before it read them.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_protocol::Call;
use pandofs_protocol::cache::get_inode_key;
use pandofs_transport::ShardId;

use super::Cache;
use super::changes::Stamp;
use crate::{Attributes, Client, Error, Inode};

pub(super) const SPLIT_ATTRIBUTES_GENERATION_SIZE: usize = 1024;
/// Nodes refuse the keys of a directory that other clients keep changing.
const LEASE_RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(super) enum SplitAttributes {
    /// With the stamp at the start of the read.
    Leased(Attributes, Stamp),
    Unleased {
        retry_time: Duration,
    },
}

impl Cache {
    /// Returns the attributes, and the shortest time for which a further cache may keep them.
    pub(super) fn find_split_attributes(&self, directory: Inode) -> Option<(Attributes, Duration)> {
        let Some(SplitAttributes::Leased(attributes, start)) = self.split_attributes.borrow_mut().get(directory) else {
            return None;
        };
        let mut shards = self.shard_map.list_partition_shards(directory, true);
        let lease = shards.clone().map(|shard| self.get_sublease(shard)).min()?;
        let is_current = !self.changes.borrow().has_changed_since(get_inode_key(directory).lease, start)
            && shards.all(|shard| {
                self.has_partition(shard, directory) && self.get_shard(shard).borrow().session.changed_at <= start
            });
        is_current.then_some((attributes, lease))
    }

    fn has_partition(&self, shard: ShardId, directory: Inode) -> bool {
        self.read_value(shard, get_inode_key(directory), |_| Some(())).is_some()
    }
}

impl Client {
    /// Like [`Self::fetch_attributes`] with `combine_partitions`, for a `directory` that is split.
    pub(crate) async fn fetch_split_attributes(
        &self,
        cache: &Rc<Cache>,
        directory: Inode,
    ) -> Result<Attributes, Error> {
        let shards = cache.shard_map.list_partition_shards(directory, true);
        let is_busy = shards.clone().filter(|&shard| !cache.record_reads(shard, 1)).count() == 0;
        if let Some((attributes, _)) = cache.find_split_attributes(directory) {
            return Ok(attributes);
        }
        let (now, previous) = (cache.get_time(), cache.split_attributes.borrow_mut().get(directory));
        if is_busy && !matches!(previous, Some(SplitAttributes::Unleased { retry_time }) if now < retry_time) {
            let unleased = SplitAttributes::Unleased { retry_time: now + LEASE_RETRY_DELAY };
            cache.split_attributes.borrow_mut().insert(directory, unleased);
            let missing = shards.clone().filter(|&shard| !cache.has_partition(shard, directory));
            let results =
                join_all(missing.map(|shard| self.send_call(Call::LeasePartition { directory, shard }))).await;
            results.into_iter().try_for_each(|result| result.map(drop))?;
        }
        let (start, is_leased) = (cache.get_stamp(), shards.clone().all(|shard| cache.has_partition(shard, directory)));
        let attributes = self.fetch_attributes(directory, true).await?;
        if is_leased && attributes.link_count > 0 && attributes.inode == directory {
            cache.split_attributes.borrow_mut().insert(directory, SplitAttributes::Leased(attributes, start));
        }
        Ok(attributes)
    }
}
