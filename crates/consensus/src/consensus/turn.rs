//! The turn, and the tasks that it starts. The node is never borrowed while the state machine runs.

use std::mem;
use std::rc::Rc;

use pandofs_transport::{CallError, Service, ShardId};

use super::Consensus;
use super::disk_space::is_out_of_space;
use super::follower_slice::FollowerSlice;
use crate::StateMachine;
use crate::commands::unpack_commands;
use crate::group::{Event, Group};
use crate::message::{Call, decode_versioned, encode_versioned};
use crate::node::Node;
use crate::transfer::Transfer;

/// A turn stops applying entries after this many bytes, so that a backlog does not stall the event loop.
const APPLY_BYTES_PER_TURN: usize = 1 << 20;
/// The kernel's share of a message can be twice that of the event loop, so a machine with two cores is busy from here on.
const BUSY_UTILIZATION: f32 = 0.3;
const GREETING_TIMEOUT_TICKS: u32 = 5;

impl Consensus {
    pub(super) async fn run_turns(self: Rc<Self>, state_machine: Rc<dyn StateMachine>) {
        let (mut is_deferring, mut slice) = (false, FollowerSlice::default());
        loop {
            self.wait_for_turn().await;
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
            self.apply_entries(is_deferring, &mut slice, &*state_machine);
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

    async fn wait_for_turn(&self) {
        let hedge_time = self.node.borrow().groups.iter().filter_map(|group| group.deferral.find_hedge_time()).min();
        let Some(hedge_time) = hedge_time else { return self.turn_scheduled.notified().await };
        let timeout = hedge_time.saturating_sub(self.router.runtime.get_monotonic_time());
        let _ = self.router.runtime.run_with_timeout(timeout, self.turn_scheduled.notified()).await;
    }

    /// Returns whether it has sent a packet.
    fn flush_node(self: &Rc<Self>, node: &mut Node, is_tick: bool) -> bool {
        let (map, now) = (self.router.membership.get_map(self.site), self.router.runtime.get_monotonic_time());
        let is_map_new = map.version > node.map.version;
        if is_map_new {
            node.apply_map(map);
        }
        if is_tick {
            node.handle_tick();
            let led_shards = node.groups.iter().filter(|group| group.is_leading()).map(|group| group.shard).collect();
            node.load_meter.handle_tick(now, self.router.runtime.get_busy_time(), led_shards);
            let runtime = &self.router.runtime;
            node.lateness_meter.handle_tick(now, runtime.get_thread_time(), runtime.get_busy_time());
        }
        let is_busy = self.router.runtime.get_utilization() >= BUSY_UTILIZATION;
        node.groups.iter_mut().for_each(|group| group.append_queued_proposals(is_busy));
        let mut transfers = Vec::new();
        for group in &mut node.groups {
            group.flush_output(now, &mut node.wal, &mut node.peers, &mut transfers);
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
        if let Some(write) = node.wal.start_write(is_tick || is_map_new) {
            self.spawn_task(self.clone().write_log(write), |node, result| match result {
                Ok(written) => node.complete_write(written),
                Err(error) => record_failure(node, format!("cannot write the log: {error}")),
            });
        }
        self.start_greetings(node);
        let mut has_sent_packet = false;
        let create_timing = |index| node.lateness_meter.create_timing(index, now);
        node.peers.send_packets(
            node.wal.durable_position,
            node.map.version,
            is_map_new,
            create_timing,
            |index, packet| {
                has_sent_packet = true;
                self.router.network.send_message(self.get_peer_address(index), Service::Raft, encode_versioned(packet));
            },
        );
        self.start_fetches(node);
        for transfer in transfers {
            self.router.runtime.spawn(self.clone().run_transfer(transfer));
        }
        has_sent_packet
    }

    fn apply_entries(&self, is_deferring: bool, slice: &mut FollowerSlice, state_machine: &dyn StateMachine) {
        let group_count = self.node.borrow().groups.len();
        let backlog_count = self.node.borrow().groups.iter().filter(|group| group.has_unapplied_entries()).count();
        let byte_count = APPLY_BYTES_PER_TURN / backlog_count.max(1);
        let can_defer = |group_index: usize| self.node.borrow().groups[group_index].can_defer_entries();
        for group_index in (0..group_count).filter(|&group_index| !can_defer(group_index)) {
            self.dispatch_events(group_index, byte_count, state_machine);
        }
        if !is_deferring {
            slice.visit_groups(
                group_count,
                || self.router.runtime.get_monotonic_time(),
                can_defer,
                |group_index| self.dispatch_events(group_index, byte_count, state_machine),
            );
        }
    }

    /// Calls the state machine for one group, up to the entry that exhausts `byte_count`.
    pub(super) fn dispatch_events(&self, group_index: usize, byte_count: usize, state_machine: &dyn StateMachine) {
        let shard = self.node.borrow().groups[group_index].shard;
        let mut applied_bytes = 0;
        loop {
            let event = self.node.borrow_mut().groups[group_index].take_event(applied_bytes < byte_count);
            let Some(event) = event else { break };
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
        if applied_bytes > 0 {
            self.node.borrow_mut().load_meter.add_work(shard, applied_bytes as u64);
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
    pub(super) fn spawn_task<T>(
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
            let reply = self.router.network.call(self.get_peer_address(index), Service::RaftTransfer, payload, timeout);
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
            let Some((first_index, segments)) = group.get_log().take_missing_entry() else { continue };
            group.is_fetching = true;
            let shard = group.shard;
            let read = self.router.runtime.run_blocking(node.wal.prepare_read(segments, shard));
            self.spawn_task(read, move |node, records| {
                if let Some(group) = node.find_group(shard) {
                    group.complete_fetch(first_index, records);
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
        let record_progress = || {
            if let Some(group) = self.node.borrow_mut().find_group(transfer.shard) {
                group.record_transfer_progress(&transfer);
            }
        };
        let is_complete = transfer
            .send_snapshot(
                &self.router,
                self.site,
                &self.options,
                &self.next_page_time,
                should_continue,
                record_progress,
            )
            .await;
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
