//! The commits that this client has seen, and that its next mutation records on another shard.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pandofs_transport::ShardId;
use pandofs_types::CommitReceipt;

/// The terms of one shard whose receipts a client keeps while it sends no mutation.
const MAX_TERM_COUNT: usize = 4;

struct Entry {
    receipt: CommitReceipt,
    is_recorded: bool,
}

#[derive(Default)]
pub(crate) struct ReceiptTable(RefCell<BTreeMap<(ShardId, u64), Entry>>);

impl ReceiptTable {
    pub fn add_receipt(&self, receipt: CommitReceipt) {
        let mut entries = self.0.borrow_mut();
        if entries.get(&receipt.get_key()).is_none_or(|entry| entry.receipt.timestamp < receipt.timestamp) {
            entries.insert(receipt.get_key(), Entry { receipt, is_recorded: false });
            let terms = entries.range((receipt.shard, 0)..=(receipt.shard, u64::MAX));
            if let Some(oldest) = terms.map(|(&key, _)| key).nth_back(MAX_TERM_COUNT) {
                entries.remove(&oldest);
            }
        }
    }

    pub fn list_unrecorded(&self) -> Vec<CommitReceipt> {
        self.0.borrow().values().filter(|entry| !entry.is_recorded).map(|entry| entry.receipt).collect()
    }

    /// Call when a mutation with `receipts` has succeeded. Its leader has issued `latest`, and ignores those of its own term.
    pub fn mark_recorded(&self, receipts: &[CommitReceipt], latest: CommitReceipt) {
        let mut entries = self.0.borrow_mut();
        for receipt in receipts.iter().filter(|receipt| receipt.get_key() != latest.get_key()) {
            entries.entry(receipt.get_key()).and_modify(|entry| entry.is_recorded |= entry.receipt == *receipt);
        }
    }
}
