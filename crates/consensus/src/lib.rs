//! Many Raft groups on one shared write-ahead log.
#![allow(unused)]
mod api;
pub use api::*;
use std::{rc::Rc, sync::Arc};
use bytes::Bytes;
use pandofs_engine::Database;
use pandofs_runtime::disk::Disk;
use pandofs_transport::{NodeId, ShardId, ShardRouter};

pub struct Consensus;

impl Consensus {
    /// Recovers the log in `disk`, which must hold no other files named `log-*`. Blocks on the disk.
    pub fn open(router: Rc<ShardRouter>, node: NodeId, disk: Arc<dyn Disk>, database: Rc<Database>, options: ConsensusOptions) -> Result<Rc<Self>, ConsensusError> { todo!() }
    /// Calls `load_shard` for each local shard, then joins the groups.
    pub fn start(self: &Rc<Self>, state_machine: Rc<dyn StateMachine>) { todo!() }
    pub fn propose(&self, shard: ShardId, command: Bytes) -> Result<(), NotLeader> { todo!() }
    pub async fn confirm_leadership(&self, shard: ShardId) -> Result<(), NotLeader> { todo!() }
    pub async fn wait_for_capacity(&self) { todo!() }
    /// Resolves when a disk error has stopped this node; the process should exit.
    pub async fn wait_for_failure(&self) -> String { todo!() }
    pub fn get_leader_index(&self, shard: ShardId) -> Option<u16> { todo!() }
    pub fn get_status(&self) -> ConsensusStatus { todo!() }
}
