//! The commits that this client has seen, and that its next mutation records on another shard.
//!
//! A client whose last mutation is followed by none sends them to the topology shard, so that its site notices the loss of that one too.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use pandofs_protocol::{Call, Credentials, Inode, Request, Response};
use pandofs_transport::{Service, ShardId, ShardRouter, SiteId};
use pandofs_types::CommitReceipt;

/// The terms of one shard whose receipts a client keeps while it sends no mutation.
const MAX_TERM_COUNT: usize = 4;
/// Limits how often a client sends receipts without a mutation, and is the timeout of each such call.
const FORWARDING_INTERVAL: Duration = Duration::from_secs(1);

struct Entry {
    receipt: CommitReceipt,
    is_recorded: bool,
}

#[derive(Default)]
pub(crate) struct ReceiptTable {
    entries: RefCell<BTreeMap<(ShardId, u64), Entry>>,
    /// The mutations that have ended since [`forward_receipts`] started. 0 while that is not running.
    mutation_count: Cell<u64>,
}

impl ReceiptTable {
    pub fn add_receipt(&self, receipt: CommitReceipt) {
        let mut entries = self.entries.borrow_mut();
        if entries.get(&receipt.get_key()).is_none_or(|entry| entry.receipt.timestamp < receipt.timestamp) {
            entries.insert(receipt.get_key(), Entry { receipt, is_recorded: false });
            let terms = entries.range((receipt.shard, 0)..=(receipt.shard, u64::MAX));
            if let Some(oldest) = terms.map(|(&key, _)| key).nth_back(MAX_TERM_COUNT) {
                entries.remove(&oldest);
            }
        }
    }

    pub fn list_unrecorded(&self) -> Vec<CommitReceipt> {
        self.entries.borrow().values().filter(|entry| !entry.is_recorded).map(|entry| entry.receipt).collect()
    }

    /// Call when a mutation with `receipts` has succeeded. Its leader has issued `latest`, and ignores those of its own term.
    pub fn record_mutation(
        self: &Rc<Self>,
        (router, site): (&Rc<ShardRouter>, SiteId),
        receipts: &[CommitReceipt],
        latest: CommitReceipt,
    ) {
        self.mark_recorded(receipts.iter().filter(|receipt| receipt.get_key() != latest.get_key()));
        // The only site of a cluster sends nothing, and its refusal would leave no site writable.
        if router.layout.sites.len() > 1 && self.mutation_count.replace(self.mutation_count.get() + 1) == 0 {
            router.runtime.spawn(forward_receipts(Rc::downgrade(self), router.clone(), site));
        }
    }

    fn mark_recorded<'a>(&self, receipts: impl Iterator<Item = &'a CommitReceipt>) {
        let mut entries = self.entries.borrow_mut();
        for receipt in receipts {
            entries.entry(receipt.get_key()).and_modify(|entry| entry.is_recorded |= entry.receipt == *receipt);
        }
    }
}

/// Ends once the topology leader has the receipt of the client's last mutation, or the client is dropped.
async fn forward_receipts(table: Weak<ReceiptTable>, router: Rc<ShardRouter>, site: SiteId) {
    let get_mutation_count = || table.upgrade().map(|table| table.mutation_count.get());
    while let Some(mutation_count) = get_mutation_count() {
        router.runtime.sleep(FORWARDING_INTERVAL).await;
        let Some(table) = table.upgrade().filter(|table| table.mutation_count.get() == mutation_count) else {
            continue;
        };
        let (receipts, call) = (table.list_unrecorded(), Call::GetParent { directory: Inode::ROOT });
        let request = Request { receipts: Some(receipts.clone()), ..Request::new(Credentials::ROOT, None, call) };
        let response: Result<Response, _> =
            router.call_leader(site, ShardId::TOPOLOGY, Service::Namespace, &request, FORWARDING_INTERVAL).await;
        if response.is_ok() && table.mutation_count.get() == mutation_count {
            table.mark_recorded(receipts.iter().filter(|receipt| receipt.shard != ShardId::TOPOLOGY));
            return table.mutation_count.set(0);
        }
    }
}
