//! Finds the transactions that a shard has lost before the polls have spread their timestamps.
//!
//! Until then, the other shards of such a transaction keep its decision. So a new leader moves no watermark until each shard has
//! compared those decisions with it.

use futures_util::future::try_join_all;
use pandofs_storage::ScanLimit;
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use super::command::TransactionId;
use super::leader::Leader;
use super::rows::{Series, decode_stored};
use crate::transaction::participant::ParticipantReply;
use crate::{Shards, StoreError};

const DECISION_PAGE: ScanLimit = ScanLimit::with_row_count(4096);

/// Names one term of `shard`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Audit {
    shard: ShardId,
    first_timestamp: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Audits {
    /// A shard answers the poll only when it has done its part of these.
    pub requested: Vec<Audit>,
    pub finished: Vec<Audit>,
}

impl Audits {
    /// Call when all shards have answered a poll. `pending` are the audits of the leaders that still wait for one.
    pub fn advance(&mut self, pending: impl Iterator<Item = Audit>) {
        (self.finished, self.requested) = pending.partition(|audit| self.requested.contains(audit));
    }

    pub fn is_empty(&self) -> bool {
        self.requested.is_empty() && self.finished.is_empty()
    }
}

pub(crate) type Decision = (TransactionId, u64);

impl Leader {
    pub fn get_audit(&self) -> Audit {
        Audit { shard: self.shard, first_timestamp: self.rollback_check.first_timestamp.get() }
    }

    /// Passes this shard's decisions to `send_decisions` for each audited shard that has taken part in them. A later call continues
    /// an unfinished one.
    pub async fn run_audits(
        &self,
        audits: &[Audit],
        send_decisions: impl AsyncFn(ShardId, Vec<Decision>) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.audit_ranges.borrow_mut().retain(|audit, _| audits.contains(audit));
        let run_audit = async |audit: &Audit| loop {
            let full_range = || Series::Decisions.get_range(0, self.clock.generate_timestamp());
            let range = self.audit_ranges.borrow_mut().entry(*audit).or_insert_with(full_range).clone();
            self.check_active()?;
            let rows = self.table.scan(&range, DECISION_PAGE);
            let Some((last_key, _)) = rows.last() else { return Ok(()) };
            let is_shared =
                |value: &[u8]| !value.is_empty() && decode_stored::<Vec<ShardId>>(value).contains(&audit.shard);
            let keys = rows.iter().filter(|(_, value)| is_shared(value)).map(|(key, _)| key);
            let decisions = Vec::from_iter(
                keys.map(|key| (Series::decode_transaction_id(key), Series::Decisions.decode_timestamp(key))),
            );
            if decisions.is_empty() {
                self.runtime.yield_now().await;
            } else {
                send_decisions(audit.shard, decisions).await?;
            }
            // After the timeout of a poll, two calls overlap. Only one continues.
            if self.audit_ranges.borrow().get(audit) != Some(&range) {
                return Err(StoreError::Aborted);
            }
            self.audit_ranges.borrow_mut().insert(*audit, range.start_after(last_key));
        };
        try_join_all(audits.iter().filter(|audit| audit.shard != self.shard).map(run_audit)).await.map(drop)
    }
}

impl Shards {
    /// Marks the shard of `leader` as rolled back if it lacks one of the transactions that another has committed.
    pub(crate) async fn check_decisions(&self, leader: &Leader, decisions: &[Decision]) -> Result<(), StoreError> {
        self.record_rollback_if(leader, |replica| {
            decisions.iter().any(|&(id, timestamp)| replica.get_outcome(id, timestamp) == ParticipantReply::Absent)
        })
        .await
    }
}
