//! Leaves evidence of a shard's commits on another shard while the polls spread none, so that an audit detects their loss.

use std::rc::Rc;
use std::time::Duration;

use pandofs_transport::ShardId;

use super::TransactionManager;
use super::participant::{LockWait, ParticipantReply, ParticipantRequest};
use crate::StoreError;
use crate::shard::command::Effects;
use crate::shard::leader::Leader;

/// Twice the time in which the polls normally spread a commit.
const CHECK_INTERVAL: Duration = Duration::from_millis(800);

impl TransactionManager {
    pub(crate) async fn record_unpolled_commits(self: Rc<Self>, leader: Rc<Leader>) {
        let get_last_operation = || self.shards.get_replica(leader.shard).borrow().marks.operation;
        let shards = self.shards.router.layout.list_shards().cycle().skip(leader.shard.to_index());
        let (mut recorded, mut due) = (0, 0);
        for partner in shards.filter(|&shard| shard != leader.shard) {
            loop {
                leader.runtime.sleep(CHECK_INTERVAL).await;
                if due > recorded.max(leader.load_recorded_commit()) {
                    let Ok(timestamp) = self.commit_empty_transaction(&leader, partner).await else { break };
                    recorded = timestamp;
                }
                due = get_last_operation();
            }
        }
    }

    /// Returns its timestamp.
    async fn commit_empty_transaction(&self, leader: &Leader, partner: ShardId) -> Result<u64, StoreError> {
        let (id, wait) = (self.generate_id(), LockWait { timeout: Duration::ZERO, may_wait_for_job: false });
        let request = ParticipantRequest::Acquire { id, token: None, coordinator: None, accesses: Vec::new(), wait };
        let ParticipantReply::Acquired { token, .. } = self.call_participant(partner, request).await? else {
            return Err(StoreError::Aborted);
        };
        let branches =
            vec![(leader.shard, leader.join(id, None)?, Effects::default()), (partner, token, Effects::default())];
        let timestamp = leader.clock.generate_timestamp();
        self.commit_branches(id, timestamp, branches).await.map(|()| timestamp)
    }
}
