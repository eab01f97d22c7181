//! The attributes of split directories, whose times are combined from all partitions.
//!
//! The kernel asks for them on each path walk through the directory, and after each change in it. The client combines them
//! itself while it has a lease on each partition. Otherwise a node does.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;
use pandofs_protocol::cache::get_inode_key;
use pandofs_protocol::{Call, DirectoryTimes};
use pandofs_transport::ShardId;

use super::Cache;
use crate::{Attributes, Client, Error, Inode};

pub(super) const BACKOFF_GENERATION_SIZE: usize = 1024;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);

/// Nodes refuse the keys of a directory that other clients keep changing, so attempts to lease them become rarer.
#[derive(Clone, Copy, Default)]
pub(super) struct Backoff {
    delay: Duration,
    retry_time: Duration,
}

impl Cache {
    /// Returns the attributes, and the shortest time for which a further cache may keep them.
    pub(super) fn find_split_attributes(&self, directory: Inode) -> Option<(Attributes, Duration)> {
        let (attributes, mut times) = (self.find_attributes(directory)?, DirectoryTimes::default());
        let shards = self.shard_map.list_partition_shards(directory, true);
        shards.clone().try_for_each(|shard| self.read_times(shard, directory, |other| times.merge(other)))?;
        Some((times.complete_attributes(attributes), shards.map(|shard| self.get_sublease(shard)).min()?))
    }

    fn read_times(&self, shard: ShardId, directory: Inode, read: impl FnOnce(&DirectoryTimes)) -> Option<()> {
        self.read_value(shard, get_inode_key(directory), |value| value.get_inode_value()?.times.as_deref().map(read))
    }
}

impl Client {
    /// Like [`Self::fetch_attributes`] with `combine_partitions`, for a `directory` that is split.
    pub(crate) async fn fetch_split_attributes(
        &self,
        cache: &Rc<Cache>,
        directory: Inode,
    ) -> Result<Attributes, Error> {
        let (shards, now) = (cache.shard_map.list_partition_shards(directory, true), cache.get_time());
        let backoff = cache.partition_backoffs.borrow_mut().get(directory).unwrap_or_default();
        let may_lease =
            now >= backoff.retry_time && shards.clone().filter(|&shard| !cache.record_reads(shard, 1)).count() == 0;
        if let Some((attributes, _)) = cache.find_split_attributes(directory) {
            return Ok(attributes);
        }
        if may_lease && shards.clone().all(|shard| !cache.get_lease(shard).is_zero()) {
            let set_backoff = |backoff| cache.partition_backoffs.borrow_mut().insert(directory, backoff);
            let delay = (2 * backoff.delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            set_backoff(Backoff { delay, retry_time: now + delay });
            let missing = shards.filter(|&shard| cache.read_times(shard, directory, |_| {}).is_none());
            try_join_all(missing.map(|shard| self.send_call(Call::LeasePartition { directory, shard }))).await?;
            if let Some((attributes, _)) = cache.find_split_attributes(directory) {
                set_backoff(Backoff::default());
                return Ok(attributes);
            }
        }
        self.fetch_attributes(directory, true).await
    }
}
