//! Advances the horizon, and logs the site's retention on every shard.
//!
//! A shard's retention only shrinks, so a late or repeated update does no harm. The topology shard commits each retention before
//! the others hear of it, so a deposed leader expires nothing that its successor has promised to keep.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_storage::Retention;
use pandofs_transport::ShardId;

use super::SiteHistory;
use super::owners::compute_retention;
use crate::shard::command::Command;
use crate::shard::leader::Leader;
use crate::{Shards, StoreError};

/// The horizon is at least this many nanoseconds below each transaction that the topology shard has yet to apply.
/// While timestamps stand still, it is instead a timestamp from at least this long ago.
pub const HORIZON_DELAY: u64 = 2_000_000_000;
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

impl Leader {
    /// The greatest timestamp up to `limit` at or below which none of the present transactions will commit.
    pub(super) fn find_closed_timestamp(&self, limit: u64) -> u64 {
        self.transactions.borrow().participants.values().map(|participant| participant.hold).fold(limit, u64::min)
    }
}

impl Shards {
    /// The timestamps as of which this node's replica of `shard` can be read.
    pub fn get_retention(&self, shard: ShardId) -> Rc<Retention> {
        self.get_replica(shard).borrow().retention.clone()
    }

    pub fn get_history_horizon(&self, shard: ShardId) -> u64 {
        self.get_retention(shard).get_horizon()
    }

    /// Runs on the topology leader. It writes nothing once the horizon has passed the site's last commit.
    pub(crate) async fn advance_horizon(self: Rc<Self>, leader: Rc<Leader>) {
        let history = SiteHistory::new(&self.router, self.site).with_timeout(UPDATE_INTERVAL);
        let data_shards = self.router.layout.list_shards().filter(|&shard| shard != ShardId::TOPOLOGY);
        let mut acknowledged = Vec::from_iter(data_shards.map(|shard| (shard, Rc::default())));
        // After a clock was set back, timestamps stand still, so the delay also passes in monotonic time.
        let mut closed_timestamps = [0; 1 + (HORIZON_DELAY / UPDATE_INTERVAL.as_nanos() as u64) as usize];
        loop {
            leader.runtime.sleep(UPDATE_INTERVAL).await;
            let last_commit = leader.streams.directive.borrow().commits.as_ref().map_or(0, |each| each.get_maximum());
            let closed = leader.find_closed_timestamp(leader.clock.generate_timestamp());
            let limit = closed.saturating_sub(HORIZON_DELAY).max(closed_timestamps[0].min(closed));
            closed_timestamps[0] = closed;
            closed_timestamps.rotate_left(1);
            let horizon = last_commit.min(limit).max(self.get_history_horizon(leader.shard));
            if self.limit_retention(&leader, &compute_retention(&leader.table, horizon)).await.is_err() {
                continue;
            }
            let retention = self.get_retention(leader.shard);
            let update_shard = async |(shard, known): &mut (ShardId, Rc<Retention>)| {
                if *known != retention && history.limit_retention(*shard, &retention).await == Ok(true) {
                    *known = retention.clone();
                }
            };
            join_all(acknowledged.iter_mut().map(update_shard)).await;
        }
    }

    /// Expires the timestamps outside `retention` on the shard of `leader`. Returns false if a pending change has kept some.
    pub(super) async fn limit_retention(&self, leader: &Leader, retention: &Retention) -> Result<bool, StoreError> {
        let Ok(_guard) = leader.retention_lock.try_lock() else { return Ok(false) };
        leader.clock.observe_timestamp(retention.get_horizon());
        let (current, horizon) =
            (self.get_retention(leader.shard), leader.find_closed_timestamp(retention.get_horizon()));
        let limited = current.intersect(&retention.limit_horizon(horizon));
        if limited != *current {
            leader.propose_lazily(Command::LimitRetention(limited))?.await.map_err(|_| StoreError::OutcomeUnknown)?;
        }
        Ok(horizon == retention.get_horizon())
    }
}
