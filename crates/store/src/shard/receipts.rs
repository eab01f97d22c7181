//! Detects the loss of a commit on which a client's change of another shard depends, even if no poll has spread it.
//!
//! Each reply carries a [`CommitReceipt`], which the client passes on with its next change. That shard logs it ahead of the change.
//! A client that makes none sends it to the topology shard.
//! Once the issuing term has ended, it moves its watermark only after the issuer has confirmed that it still has the commit.
//!
//! A receipt has a keyed hash, because a client must not be able to get its site refused.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use pandofs_runtime::codec::encode;
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_transport::ShardId;
use pandofs_types::CommitReceipt;

use super::command::Command;
use super::leader::Leader;
use super::rollback::record_rollback;
use super::rows::{RECEIPT_PREFIX, RECEIPT_SECRET_KEY, decode_stored, encode_receipt_key};
use crate::{Shards, StoreError};

/// A leader ignores new receipts beyond this many for each shard of the site.
const MAX_TERM_COUNT: usize = 16;

pub(crate) type Receipts = BTreeMap<(ShardId, u64), CommitReceipt>;
pub(crate) type ReceiptSecret = [u8; blake3::KEY_LEN];

pub(crate) fn load_receipts(table: &Table) -> Receipts {
    let rows = table.scan(&KeyRange::with_prefix(RECEIPT_PREFIX), ScanLimit::UNLIMITED);
    rows.iter().map(|(_, value)| decode_stored::<CommitReceipt>(value)).map(|each| (each.get_key(), each)).collect()
}

pub(crate) fn store_receipts(table: &Table, receipts: &[CommitReceipt]) {
    receipts.iter().for_each(|receipt| table.put(encode_receipt_key(receipt.get_key()), encode(receipt)));
}

impl Leader {
    /// Must precede the first transaction of this leader.
    pub fn ensure_receipt_secret(&self) {
        if self.table.get(RECEIPT_SECRET_KEY).is_none() {
            let secret = std::array::from_fn(|_| self.runtime.generate_random() as u8);
            drop(self.propose_lazily(Command::StoreReceiptSecret(secret)));
        }
    }

    fn create_receipt(&self, term_start: u64, timestamp: u64) -> Option<CommitReceipt> {
        let secret = self.receipt_secret.get().or_else(|| Some(decode_stored(&self.table.get(RECEIPT_SECRET_KEY)?)))?;
        self.receipt_secret.set(Some(secret));
        let tag = *blake3::keyed_hash(&secret, [term_start, timestamp].map(u64::to_be_bytes).as_flattened())
            .as_bytes()
            .first_chunk()?;
        Some(CommitReceipt { shard: self.shard, term_start, timestamp, tag })
    }

    /// `find_loss` asks the issuer of each receipt from before `term_starts`, which are indexed by shard.
    pub async fn check_receipts(
        &self,
        term_starts: &[u64],
        find_loss: impl AsyncFn(CommitReceipt) -> Result<bool, StoreError>,
    ) -> Result<(), StoreError> {
        let is_due =
            |each: &CommitReceipt| term_starts.get(each.shard.to_index()).is_some_and(|&start| each.term_start < start);
        let check_receipt = async |receipt: CommitReceipt| {
            if find_loss(receipt).await? {
                record_rollback(self).await?;
            }
            let mut receipts = self.receipts.borrow_mut();
            if receipts.get(&receipt.get_key()) == Some(&receipt) {
                self.propose_lazily(Command::DeleteReceipt(receipt.get_key()))?;
                receipts.remove(&receipt.get_key());
            }
            Ok::<_, StoreError>(())
        };
        // Further receipts can arrive during a round.
        loop {
            let due_receipts = Vec::from_iter(self.receipts.borrow().values().copied().filter(is_due));
            if due_receipts.is_empty() {
                return Ok(());
            }
            try_join_all(due_receipts.into_iter().map(&check_receipt)).await?;
        }
    }
}

impl Shards {
    /// For all that `shard` has applied. `None` unless this node leads it.
    pub fn issue_receipt(&self, shard: ShardId) -> Option<CommitReceipt> {
        let leader = self.get_leader(shard).ok()?;
        leader.create_receipt(
            leader.rollback_check.first_timestamp.get(),
            self.get_replica(shard).borrow().marks.committed,
        )
    }

    /// Logs `receipts` before any later transaction of `shard`.
    pub fn accept_receipts(&self, shard: ShardId, receipts: &[CommitReceipt]) -> Result<(), StoreError> {
        let (leader, shard_count) = (self.get_leader(shard)?, self.leaders.len());
        let (mut known, mut accepted) = (leader.receipts.borrow_mut(), Vec::new());
        for &receipt in receipts {
            let is_new = match known.get(&receipt.get_key()) {
                Some(earlier) => earlier.timestamp < receipt.timestamp,
                None => receipt.shard.to_index() < shard_count && known.len() < MAX_TERM_COUNT * shard_count,
            };
            let is_own = receipt.get_key() == (shard, leader.rollback_check.first_timestamp.get());
            if is_new && !is_own && receipt.timestamp <= leader.clock.get_highest_timestamp() {
                known.insert(receipt.get_key(), receipt);
                accepted.push(receipt);
            }
        }
        if accepted.is_empty() { Ok(()) } else { leader.propose_lazily(Command::StoreReceipts(accepted)).map(drop) }
    }

    /// Returns whether the shard of `leader` has issued `receipt` and has lost its commit. It is then marked as rolled back.
    pub(crate) async fn verify_receipt(&self, leader: &Leader, receipt: CommitReceipt) -> Result<bool, StoreError> {
        let is_lost = leader.create_receipt(receipt.term_start, receipt.timestamp) == Some(receipt)
            && leader.is_in_gap(receipt.timestamp);
        self.record_rollback_if(leader, |_| is_lost).await.map(|()| is_lost)
    }
}
