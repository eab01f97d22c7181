//! Lets the application read the operations that a shard's logs still hold, because some site may not have merged them.

use std::time::Duration;

use pandofs_transport::{ShardId, SiteId};

use super::log::read_segment;
use crate::{RemoteOperations, Shards, StoreError, VersionVector};

const PAGE_BYTES: usize = 64 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Shards {
    /// The last trimmed item of each origin. Every site has merged the operations of `shard` up to these timestamps.
    pub fn get_trimmed_vector(&self, shard: ShardId) -> VersionVector {
        self.get_replica(shard).borrow().state.last_trimmed_items.clone()
    }

    /// The next operations of `origin` in the log of `shard`, and the `after` of the following page. `None` at the end.
    pub fn read_log_page(&self, shard: ShardId, origin: SiteId, after: u64) -> Option<(Vec<RemoteOperations>, u64)> {
        let replica = self.get_replica(shard).borrow();
        let after = after.max(replica.state.last_trimmed_items.get(origin));
        let through = if origin == self.site { replica.marks.published } else { replica.state.received.get(origin) };
        let segment = (after < through).then(|| read_segment(&replica.table, origin, after, through, PAGE_BYTES))?;
        let items = segment.items.into_iter().filter(|item| !item.is_merge_record);
        let operations =
            items.map(|item| RemoteOperations { origin, timestamp: item.timestamp, payload: item.payload });
        Some((operations.collect(), segment.through))
    }

    /// Returns when this node's leader of `shard` knows how far the site has merged, and has resolved the transactions that it has inherited.
    pub async fn wait_for_first_poll(&self, shard: ShardId) -> Result<(), StoreError> {
        let leader = self.get_leader(shard)?;
        while leader.streams.directive.borrow().poll_number == 0 {
            leader.check_active()?;
            leader.runtime.sleep(POLL_INTERVAL).await;
        }
        leader.wait_for_transactions(leader.list_prepared()).await
    }
}
