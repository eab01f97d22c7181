//! The public handle. Its methods change memory and schedule a turn.

mod disk_space;
mod follower_slice;
mod handlers;
mod resignation;
mod turn;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::disk::Disk;
use pandofs_storage::Database;
use pandofs_transport::{LoopAddress, NodeId, ShardId, ShardRouter, SiteId, SiteMap};
use tokio::sync::Notify;

use crate::load::READ_WORK;
use crate::node::Node;
use crate::{ConsensusError, ConsensusOptions, ConsensusStatus, MAX_COMMAND_BYTES, NotLeader, StateMachine};

/// A node without replicas skips this many ticks after each one.
const VACANT_TICKS: u32 = 9;

/// The replicas of one node.
pub struct Consensus {
    router: Rc<ShardRouter>,
    site: SiteId,
    loop_index: u8,
    options: ConsensusOptions,
    disk: Arc<dyn Disk>,
    node: RefCell<Node>,
    next_page_time: Cell<Duration>,
    is_turn_scheduled: Cell<bool>,
    is_tick_due: Cell<bool>,
    turn_scheduled: Notify,
    capacity_available: Notify,
    failed: Notify,
}

impl Consensus {
    /// Recovers the log from the files of `disk` that are named `log-*`. Blocks on the disk.
    pub fn open(
        router: Rc<ShardRouter>,
        address: LoopAddress,
        disk: Arc<dyn Disk>,
        database: Rc<Database>,
        options: ConsensusOptions,
    ) -> Result<Rc<Self>, ConsensusError> {
        let recovered = Node::recover(&router, address, disk.clone(), database, options.clone())?;
        router.membership.publish_map(address.node.site, recovered.map.clone());
        Ok(Rc::new(Self {
            node: RefCell::new(recovered),
            disk,
            next_page_time: Cell::default(),
            router,
            site: address.node.site,
            loop_index: address.loop_index,
            options,
            is_turn_scheduled: Cell::new(false),
            is_tick_due: Cell::new(false),
            turn_scheduled: Notify::new(),
            capacity_available: Notify::new(),
            failed: Notify::new(),
        }))
    }

    /// Calls `load_shard` for each local shard, then joins the groups.
    pub fn start(self: &Rc<Self>, state_machine: Rc<dyn StateMachine>) {
        let group_count = self.node.borrow().groups.len();
        for group_index in 0..group_count {
            self.dispatch_events(group_index, 0, &*state_machine);
        }
        self.register_handlers();
        self.router.runtime.spawn(self.clone().run_turns(state_machine));
        self.router.membership.serve_map(self.site);
        self.router.enable_forwarding(self.site);
        self.router.runtime.spawn(self.clone().run_ticks());
        self.router.runtime.spawn(self.clone().watch_map());
        self.router.runtime.spawn(self.clone().watch_disk_space());
        self.schedule_turn();
    }

    /// Appends `command` to the log of `shard`. After one refusal, every proposal for `shard` is refused until the next
    /// `start_leading`. The caller applies back-pressure with [`Self::wait_for_capacity`].
    ///
    /// # Panics
    ///
    /// If `command` is longer than [`MAX_COMMAND_BYTES`].
    pub fn propose(&self, shard: ShardId, command: Bytes) -> Result<(), NotLeader> {
        assert!(command.len() <= MAX_COMMAND_BYTES, "a command of {} bytes exceeds {MAX_COMMAND_BYTES}", command.len());
        let node = &mut *self.node.borrow_mut();
        node.unapplied_bytes += node.find_group(shard).ok_or(NotLeader { leader_index: None })?.propose(command)?;
        self.schedule_turn();
        Ok(())
    }

    /// Appends `map` to the log of the topology shard. If it is the first with its version to be committed, it becomes
    /// the site's map. It must be derived from the committed map with the preceding version.
    pub fn propose_map(&self, map: &SiteMap) -> Result<(), NotLeader> {
        let mut node = self.node.borrow_mut();
        node.find_group(ShardId::TOPOLOGY).ok_or(NotLeader { leader_index: None })?.propose_map(map)?;
        self.schedule_turn();
        Ok(())
    }

    /// Whether `shard`, which this node leads, has no quorum with free disk space. Proposals are still accepted: they
    /// use up the reserve, and then wait for space.
    pub fn is_out_of_space(&self, shard: ShardId) -> bool {
        self.node.borrow_mut().find_group(shard).is_some_and(|group| group.is_out_of_space())
    }

    /// The read barrier: after it, the table of `shard` reflects every command that was committed before it.
    pub async fn confirm_leadership(&self, shard: ShardId) -> Result<(), NotLeader> {
        let receiver = self.node.borrow_mut().find_group(shard).and_then(|group| group.enter_barrier());
        if let Some(receiver) = receiver {
            self.node.borrow_mut().load_meter.add_work(shard, READ_WORK);
            self.schedule_turn();
            if receiver.await.is_ok() {
                return Ok(());
            }
        }
        Err(NotLeader { leader_index: self.get_leader_index(shard) })
    }

    /// Waits until replication, the log and checkpoints have capacity for new work.
    pub async fn wait_for_capacity(&self) {
        while !self.has_capacity() {
            self.schedule_turn();
            self.capacity_available.notified().await;
        }
    }

    /// Whether the next checkpoint is due before the previous one has ended. Work that no client awaits should pause, so
    /// that [`Self::wait_for_capacity`] delays no call.
    pub fn is_checkpoint_overdue(&self) -> bool {
        self.node.borrow().is_checkpoint_overdue()
    }

    /// Waits until no checkpoint is overdue.
    pub async fn wait_for_checkpoint(&self) {
        while self.is_checkpoint_overdue() {
            self.capacity_available.notified().await;
        }
    }

    /// A node that has failed refuses all work at once, so nothing needs to wait for it.
    fn has_capacity(&self) -> bool {
        let node = self.node.borrow();
        node.has_capacity() || node.failure.is_some()
    }

    /// Waits for a disk error, after which this node takes part in no group until the process restarts.
    pub async fn wait_for_failure(&self) -> String {
        loop {
            if let Some(failure) = self.node.borrow().failure.clone() {
                return failure;
            }
            self.failed.notified().await;
        }
    }

    /// The node that is believed to lead `shard`. Without a replica of it, that is the preferred leader.
    pub fn get_leader_index(&self, shard: ShardId) -> Option<u16> {
        let mut node = self.node.borrow_mut();
        match node.find_group(shard) {
            Some(group) => group.get_leader_index(),
            None => Some(node.map.placements.get(shard.to_index())?.list_voters()[0]),
        }
    }

    /// Lets the replicas that wait only for `node_index` continue without it, and returns their shards. Writes that only
    /// that node has are lost.
    pub fn accept_loss(&self, node_index: u16) -> Vec<ShardId> {
        self.schedule_turn();
        let groups = &mut self.node.borrow_mut().groups;
        groups.iter_mut().filter_map(|group| group.accept_loss(node_index).then_some(group.shard)).collect()
    }

    /// While `is_blocked`, the present replicas do not start a new group, as three empty ones otherwise do.
    pub fn set_founding_blocked(&self, is_blocked: bool) {
        self.node.borrow_mut().groups.iter_mut().for_each(|group| group.is_founding_blocked = is_blocked);
        self.schedule_turn();
    }

    /// Whether this process has seen the group of `shard` start from three empty logs.
    pub fn has_founded(&self, shard: ShardId) -> bool {
        self.node.borrow().groups.iter().any(|group| group.shard == shard && group.has_founded)
    }

    /// The version of the last site map that this node's replica of the topology shard has applied.
    pub fn find_committed_map_version(&self) -> Option<u64> {
        Some(self.node.borrow_mut().find_group(ShardId::TOPOLOGY)?.load_map().map_or(0, |map| map.version))
    }

    /// A number that rises with each accepted loss of `shard`, if this node's replica has all that its rank has acknowledged.
    pub fn find_intact_epoch(&self, shard: ShardId) -> Option<u64> {
        self.node.borrow().groups.iter().find(|group| group.shard == shard)?.find_intact_epoch()
    }

    pub fn get_status(&self) -> ConsensusStatus {
        self.node.borrow().get_status()
    }

    fn get_peer_address(&self, node_index: u16) -> LoopAddress {
        LoopAddress { node: NodeId { site: self.site, index: node_index }, loop_index: self.loop_index }
    }

    fn schedule_turn(&self) {
        if !self.is_turn_scheduled.replace(true) {
            self.turn_scheduled.notify_one();
        }
    }

    fn has_failed(&self) -> bool {
        self.node.borrow().failure.is_some()
    }

    /// A stalled event loop loses ticks instead of accumulating them, so its own stall causes no election.
    async fn run_ticks(self: Rc<Self>) {
        while !self.has_failed() {
            let (is_vacant, version) = (self.node.borrow().groups.is_empty(), self.node.borrow().map.version);
            if is_vacant {
                let new_map = self.router.membership.wait_for_newer_map(self.site, version);
                let _ = self.router.runtime.run_with_timeout(self.options.tick_interval * VACANT_TICKS, new_map).await;
            }
            self.router.runtime.sleep(self.options.tick_interval).await;
            self.is_tick_due.set(true);
            self.schedule_turn();
        }
    }

    async fn watch_map(self: Rc<Self>) {
        let mut version = 0;
        loop {
            version = self.router.membership.wait_for_newer_map(self.site, version).await.version;
            self.schedule_turn();
        }
    }
}
