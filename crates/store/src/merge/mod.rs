//! Site-wide jobs: the merge of a causally closed cut of remote operations, and maintenance.

mod coordinator;
pub(crate) mod cut;
pub(crate) mod cut_origins;
pub(crate) mod delivery;
pub(crate) mod job;
pub(crate) mod plan;
pub(crate) mod poll;
pub(crate) mod run_threshold;
mod runs;
pub(crate) mod speculation;
mod staging;
pub(crate) mod unmerged;

use std::rc::Rc;

use crate::flow_control::time_slice::TimeSlice;
use crate::replication::Replication;
use crate::{Shards, TransactionManager};

pub(crate) struct Merges {
    shards: Rc<Shards>,
    transactions: Rc<TransactionManager>,
    replication: Rc<Replication>,
    job_slice: Rc<TimeSlice>,
}

impl Merges {
    pub fn new(shards: Rc<Shards>, transactions: Rc<TransactionManager>, replication: Rc<Replication>) -> Rc<Self> {
        Rc::new(Self { shards, transactions, replication, job_slice: Rc::default() })
    }
}
