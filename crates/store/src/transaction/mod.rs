//! Strictly serializable transactions within a site: locks, parallel commit, and exactly-once retries.

pub(crate) mod body;
mod commit;
pub(crate) mod execution;
pub(crate) mod lock;
pub(crate) mod lock_set;
mod orphans;
pub(crate) mod participant;
pub(crate) mod pending;
mod priority;
pub(crate) mod release_log;
mod repetitions;
pub(crate) mod session;
pub(crate) mod shard_transaction;
pub(crate) mod table;
mod unrecorded_commits;

use std::cell::Cell;
use std::rc::Rc;

use self::repetitions::RunningRequests;
use crate::Shards;
use crate::flow_control::start_queue::StartQueue;
use crate::shard::command::TransactionId;

/// Coordinates transactions, and takes part in those of other nodes.
pub struct TransactionManager {
    shards: Rc<Shards>,
    last_id: Cell<TransactionId>,
    running_requests: RunningRequests,
    start_queue: Rc<StartQueue>,
}

impl TransactionManager {
    pub(crate) fn new(shards: Rc<Shards>) -> Rc<Self> {
        let last_id = Cell::new(TransactionId { process: shards.router.runtime.generate_random(), sequence: 0 });
        let start_queue = StartQueue::new(shards.router.runtime.clone());
        Rc::new(Self { shards, last_id, running_requests: RunningRequests::default(), start_queue })
    }

    pub(crate) fn generate_id(&self) -> TransactionId {
        let last_id = self.last_id.get();
        self.last_id.set(TransactionId { sequence: last_id.sequence + 1, ..last_id });
        self.last_id.get()
    }
}
