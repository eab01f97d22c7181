//! Reads that take no locks: linearizable point reads, snapshots, and the leases under which clients cache rows.

pub(crate) mod lease;
pub(crate) mod snapshot;
pub(crate) mod view;

use std::rc::Rc;

use crate::Shards;

pub struct Reads {
    pub(crate) shards: Rc<Shards>,
}

impl Reads {
    pub(crate) fn new(shards: Rc<Shards>) -> Rc<Self> {
        Rc::new(Self { shards })
    }
}
