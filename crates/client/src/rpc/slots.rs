//! Request ids. Each slot has one mutation in flight at a time, so nodes need to keep only its last reply.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use pandofs_protocol::RequestId;
use pandofs_runtime::HashMap;
use pandofs_transport::ShardId;

/// A shard stores a row for each slot that was ever used on it. A slot therefore stays with one shard, and the most
/// recently released one is reused first: the rows follow the peak of concurrent mutations, and few of them are in use.
pub(crate) struct SlotPool {
    client: u64,
    slot_count: Cell<u32>,
    last_sequence: Cell<u64>,
    free_slots: RefCell<HashMap<ShardId, Vec<u32>>>,
}

/// Releases its slot when dropped.
pub(crate) struct Slot {
    pool: Rc<SlotPool>,
    pub request_id: RequestId,
}

impl SlotPool {
    pub fn new(client: u64) -> Rc<Self> {
        Rc::new(Self { client, slot_count: Cell::new(0), last_sequence: Cell::new(0), free_slots: RefCell::default() })
    }

    /// `shard` is the destination of the first attempt.
    pub fn acquire_slot(self: &Rc<Self>, shard: ShardId, started_at: u64) -> Slot {
        let free_slot = self.free_slots.borrow_mut().get_mut(&shard).and_then(Vec::pop);
        let slot = free_slot.unwrap_or_else(|| self.slot_count.replace(self.slot_count.get() + 1));
        self.last_sequence.set(self.last_sequence.get() + 1);
        let request_id = RequestId { client: self.client, slot, sequence: self.last_sequence.get(), shard, started_at };
        Slot { pool: self.clone(), request_id }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.pool.free_slots.borrow_mut().entry(self.request_id.shard).or_default().push(self.request_id.slot);
    }
}
