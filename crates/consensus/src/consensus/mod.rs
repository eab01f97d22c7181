//! The public handle, the turn, and the tasks that wait for time, disk and network.

mod disk_space;
mod pacing;
mod resignation;

use std::cell::{Cell, RefCell};
use std::mem;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_engine::Database;
use pandofs_runtime::disk::Disk;
use pandofs_transport::{CallError, NodeId, Request, Role, Service, ShardId, ShardRouter, SiteId, SiteMap};
use tokio::sync::Notify;

use self::disk_space::is_out_of_space;
use self::pacing::Pacing;
use crate::commands::unpack_commands;
use crate::group::{Event, Group};
use crate::message::{Call, Packet, decode_versioned, encode_versioned};
use crate::node::Node;
use crate::transfer::Transfer;
use crate::{ConsensusError, ConsensusOptions, ConsensusStatus, MAX_COMMAND_BYTES, NotLeader, StateMachine};

/// A turn stops applying entries after this many bytes, so that a backlog does not stall the event loop.
const APPLY_BYTES_PER_TURN: usize = 1 << 20;
/// A node without replicas skips this many ticks after each one.
const VACANT_TICKS: u32 = 9;
const GREETING_TIMEOUT_TICKS: u32 = 5;

/// The replicas of one node.
pub struct Consensus {
    router: Rc<ShardRouter>,
    site: SiteId,
    options: ConsensusOptions,
    disk: Arc<dyn Disk>,
    node: RefCell<Node>,
    next_page_time: Cell<Duration>,
    pacing: Pacing,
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
        node: NodeId,
        disk: Arc<dyn Disk>,
        database: Rc<Database>,
        options: ConsensusOptions,
    ) -> Result<Rc<Self>, ConsensusError> {
        let recovered = Node::recover(&router, node, disk.clone(), database, options.clone())?;
        router.membership.publish_map(node.site, recovered.map.clone());
        Ok(Rc::new(Self {
            node: RefCell::new(recovered),
            disk,
            next_page_time: Cell::default(),
            pacing: Pacing::default(),
            router,
            site: node.site,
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
        self.register_handler(Service::Raft, Self::handle_packet);
        self.register_handler(Service::RaftTransfer, Self::handle_call);
        self.router.runtime.spawn(self.clone().run_turns(state_machine));
        self.router.membership.serve_map(self.site);
        self.router.enable_forwarding(self.site);
        self.router.runtime.spawn(self.clone().run_ticks());
        self.router.runtime.spawn(self.clone().watch_map());
        self.router.runtime.spawn(self.clone().watch_disk_space());
        self.schedule_turn();
    }

    /// Appends `command` to the log of `shard`. After one refusal, every proposal for `shard` is refused until the next
    /// `start_leading`. Back-pressure is the caller's duty: see [`Self::wait_for_capacity`].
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
            self.schedule_turn();
            if receiver.await.is_ok() {
                return Ok(());
            }
        }
        Err(NotLeader { leader_index: self.get_leader_index(shard) })
    }

    /// Waits until replication, the log and checkpoints have room for new work.
    pub async fn wait_for_capacity(&self) {
        while !self.has_capacity() {
            self.schedule_turn();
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

    pub fn get_status(&self) -> ConsensusStatus {
        self.node.borrow().get_status()
    }

    fn schedule_turn(&self) {
        if !self.is_turn_scheduled.replace(true) {
            self.turn_scheduled.notify_one();
        }
    }

    fn has_failed(&self) -> bool {
        self.node.borrow().failure.is_some()
    }

    /// `handle` receives the node index of the authenticated caller, and returns the reply.
    fn register_handler(self: &Rc<Self>, service: Service, handle: fn(&Self, u16, &Bytes) -> Option<Bytes>) {
        let consensus = Rc::downgrade(self);
        let handler = move |Request { caller, payload, responder }| {
            let Some(consensus) = consensus.upgrade().filter(|consensus| !consensus.has_failed()) else { return };
            let reply = match caller.role {
                Role::Node(sender) if sender.site == consensus.site => handle(&consensus, sender.index, &payload),
                _ => None,
            };
            responder(reply.ok_or(CallError::Rejected));
            consensus.schedule_turn();
        };
        self.router.network.register_handler(service, Rc::new(handler));
    }

    fn handle_packet(&self, node_index: u16, payload: &Bytes) -> Option<Bytes> {
        let packet: Packet = decode_versioned(payload)?;
        if packet.map_version > self.node.borrow().map.version {
            self.router.membership.request_map(NodeId { site: self.site, index: node_index });
        }
        self.node.borrow_mut().handle_packet(node_index, packet);
        Some(Bytes::new())
    }

    fn handle_call(&self, node_index: u16, payload: &Bytes) -> Option<Bytes> {
        let mut node = self.node.borrow_mut();
        Some(match decode_versioned(payload)? {
            Call::Greeting { session } => encode_versioned(&node.handle_greeting(node_index, session)),
            Call::Snapshot(request) => encode_versioned(&node.handle_snapshot_request(node_index, request)),
        })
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

    async fn run_turns(self: Rc<Self>, state_machine: Rc<dyn StateMachine>) {
        let mut is_deferring = false;
        loop {
            self.turn_scheduled.notified().await;
            self.router.runtime.yield_now().await;
            if self.has_failed() {
                break;
            }
            self.is_turn_scheduled.set(false);
            let has_sent_packet = self.flush_node(&mut self.node.borrow_mut(), self.is_tick_due.take());
            let dropped_group_events = mem::take(&mut self.node.borrow_mut().dropped_group_events);
            for (shard, event) in dropped_group_events {
                self.dispatch_event(shard, event, &*state_machine);
            }
            // Packets and replies leave only after the turn. Nothing waits for a follower's table, so it can be one turn late.
            let is_answering = has_sent_packet || self.node.borrow().groups.iter().any(Group::has_unapplied_proposals);
            is_deferring = is_answering && !is_deferring;
            self.apply_entries(is_deferring, &*state_machine);
            self.end_turn(&mut self.node.borrow_mut());
        }
        let group_count = self.node.borrow().groups.len();
        for group_index in 0..group_count {
            let stopped = Some(&mut self.node.borrow_mut().groups[group_index])
                .and_then(|group| group.stop().map(|_| group.shard));
            stopped.inspect(|&shard| state_machine.stop_leading(shard));
        }
        self.capacity_available.notify_waiters();
        self.failed.notify_waiters();
    }

    /// Returns whether it has sent a packet.
    fn flush_node(self: &Rc<Self>, node: &mut Node, is_tick: bool) -> bool {
        let map = self.router.membership.get_map(self.site);
        let is_map_new = map.version > node.map.version;
        if is_map_new {
            node.apply_map(map);
        }
        if is_tick {
            node.handle_tick();
        }
        if node.groups.iter().any(Group::has_proposals) && self.admit_batch(&self.pacing.last_append_time) {
            node.groups.iter_mut().for_each(Group::append_queued_proposals);
        }
        let mut transfers = Vec::new();
        for group in &mut node.groups {
            group.flush_output(&mut node.wal, &mut node.peers, &mut transfers);
        }
        if let Some(checkpoint) = node.start_checkpoint() {
            self.spawn_task(self.clone().await_checkpoint(checkpoint), |node, result| match result {
                Ok(()) => node.complete_checkpoint(),
                Err(error) if is_out_of_space(&error) => node.retry_checkpoint(),
                Err(error) => record_failure(node, format!("cannot write a checkpoint: {error}")),
            });
        }
        if is_tick {
            node.trim_log();
        }
        let is_urgent = is_tick || is_map_new;
        if (is_urgent || node.wal.is_write_due() && self.admit_batch(&self.pacing.last_write_time))
            && let Some(write) = node.wal.start_write(is_urgent)
        {
            self.spawn_task(self.clone().write_log(write), |node, result| match result {
                Ok(written) => node.complete_write(written),
                Err(error) => record_failure(node, format!("cannot write the log: {error}")),
            });
        }
        self.start_greetings(node);
        let mut has_sent_packet = false;
        node.peers.send_packets(node.wal.durable_position, node.map.version, is_map_new, |index, packet| {
            has_sent_packet = true;
            self.router.network.send_message(
                NodeId { site: self.site, index },
                Service::Raft,
                encode_versioned(packet),
            );
        });
        self.start_fetches(node);
        for transfer in transfers {
            self.router.runtime.spawn(self.clone().run_transfer(transfer));
        }
        has_sent_packet
    }

    fn apply_entries(&self, is_deferring: bool, state_machine: &dyn StateMachine) {
        let group_count = self.node.borrow().groups.len();
        let backlog_count = self.node.borrow().groups.iter().filter(|group| group.has_unapplied_entries()).count();
        for group_index in 0..group_count {
            if !(is_deferring && self.node.borrow().groups[group_index].can_defer_entries()) {
                self.dispatch_events(group_index, APPLY_BYTES_PER_TURN / backlog_count.max(1), state_machine);
            }
        }
    }

    /// Calls the state machine for one group, up to the entry that exhausts `byte_count`.
    fn dispatch_events(&self, group_index: usize, byte_count: usize, state_machine: &dyn StateMachine) {
        let shard = self.node.borrow().groups[group_index].shard;
        let mut applied_bytes = 0;
        loop {
            let event = self.node.borrow_mut().groups[group_index].take_event(applied_bytes < byte_count);
            let Some(event) = event else { return };
            match &event {
                Event::Apply(data) => applied_bytes += data.len(),
                Event::Load if shard == ShardId::TOPOLOGY => {
                    let map = self.node.borrow().groups[group_index].load_map();
                    map.into_iter().for_each(|map| self.router.membership.publish_map(self.site, map.into()));
                }
                _ => {}
            }
            self.dispatch_event(shard, event, state_machine);
        }
    }

    fn dispatch_event(&self, shard: ShardId, event: Event, state_machine: &dyn StateMachine) {
        match event {
            Event::CommitMap(map) => self.router.membership.publish_map(self.site, map.into()),
            Event::Load => state_machine.load_shard(shard),
            Event::StartLeading(term) => state_machine.start_leading(shard, term),
            Event::StopLeading => state_machine.stop_leading(shard),
            Event::Apply(data) => unpack_commands(data).for_each(|command| state_machine.apply_entry(shard, command)),
        }
    }

    fn end_turn(&self, node: &mut Node) {
        node.release_entries();
        if node.is_checkpoint_due()
            || node.groups.iter().any(|group| group.has_unapplied_entries() || group.is_waiting_for_flush())
        {
            self.schedule_turn();
        }
        if node.has_capacity() {
            self.capacity_available.notify_waiters();
        }
    }

    /// Passes the output of `future` to `complete`, then schedules a turn.
    fn spawn_task<T>(
        self: &Rc<Self>,
        future: impl Future<Output = T> + 'static,
        complete: impl FnOnce(&mut Node, T) + 'static,
    ) {
        let consensus = self.clone();
        self.router.runtime.spawn(async move {
            let output = future.await;
            complete(&mut consensus.node.borrow_mut(), output);
            consensus.schedule_turn();
        });
    }

    fn start_greetings(self: &Rc<Self>, node: &mut Node) {
        while let Some(index) = node.peers.start_greeting() {
            let payload = encode_versioned(&Call::Greeting { session: node.peers.own_session });
            let timeout = self.options.tick_interval * GREETING_TIMEOUT_TICKS;
            let reply =
                self.router.network.call(NodeId { site: self.site, index }, Service::RaftTransfer, payload, timeout);
            self.spawn_task(reply, move |node, reply| {
                if reply == Err(CallError::NotSent) {
                    node.handle_refused_greeting(index);
                }
                node.complete_greeting(index, reply.ok().and_then(|payload| decode_versioned(&payload)));
            });
        }
    }

    /// Reads entries from the disk for followers that lag behind the entries in memory.
    fn start_fetches(self: &Rc<Self>, node: &mut Node) {
        for group in node.groups.iter_mut().filter(|group| !group.is_fetching) {
            let Some((first_index, segment)) = group.get_log().take_missing_entry() else { continue };
            group.is_fetching = true;
            let shard = group.shard;
            let read = self.router.runtime.run_blocking(node.wal.prepare_read(segment, shard));
            self.spawn_task(read, move |node, records| {
                let records = records.inspect_err(|error| tracing::warn!("cannot read log segment {segment}: {error}"));
                if let Some(group) = node.find_group(shard) {
                    group.complete_fetch(first_index, records.unwrap_or_default());
                }
            });
        }
    }

    async fn run_transfer(self: Rc<Self>, transfer: Transfer) {
        let should_continue = || {
            self.node
                .borrow_mut()
                .find_group(transfer.shard)
                .is_some_and(|group| group.should_continue_transfer(&transfer))
        };
        let is_complete =
            transfer.send_snapshot(&self.router, self.site, &self.options, &self.next_page_time, should_continue).await;
        if let Some(group) = self.node.borrow_mut().find_group(transfer.shard) {
            group.end_transfer(&transfer, is_complete);
        }
        self.schedule_turn();
    }
}

/// A disk error other than a lack of space suggests a failing device, so the node stops instead of retrying.
fn record_failure(node: &mut Node, failure: String) {
    tracing::error!("{failure}");
    node.failure.get_or_insert(failure);
}
