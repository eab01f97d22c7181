//! The nodes that share a group with this process, or have done so.
//!
//! **Sessions.** Each process has a random session number, and a packet is accepted only if it has the current numbers
//! of both ends. A node learns a peer's number only from the reply to its own greeting, and has one greeting
//! outstanding at a time, so it never returns to an earlier process of that peer.
//!
//! **Old disks.** Each packet carries the sender's durable log position. The receiver keeps the highest one, writes it
//! to its own log within a tick, and returns it in the reply to a greeting. A process sends no packet to a peer before
//! that reply, so a position above the one that it recovered proves that its disk has lost writes.
//!
//! This detects a rollback to a point before the last packet that a reachable peer remembers, and the node then treats
//! its disk as empty. A group waits for the first greeting of both its peers to succeed or fail. Any other rollback is
//! made harmless by the group's `verification`.
//!
//! **Liveness.** Each peer receives a packet in every tick, or in every third one while this node is *quiet*, which
//! means that its log has not grown for a second. A peer that misses its packet is greeted.

use std::collections::VecDeque;
use std::mem;

use crate::lateness::PacketTiming;
use crate::message::{Body, Message, Packet};

/// A packet exceeds this many bytes of entries only if it holds a single message.
const MAX_PACKET_ENTRY_BYTES: usize = 8 << 20;

/// A node is quiet after this many ticks without a log record.
const QUIET_TICKS: usize = 10;
/// The interval between the heartbeats of a quiet node, which is half of a leader's lease.
pub const QUIET_HEARTBEAT_TICKS: usize = 3;
/// A silent peer is greeted in this many ticks, after which election timeouts take over.
const SUSPECT_TICKS: usize = 5;
/// A peer is unreachable after this long without a message, which is four leases.
pub const UNREACHABLE_TICKS: usize = 24;
/// A peer that refuses connections is *absent* after this long without a message.
const REFUSED_ABSENT_TICKS: usize = 10;
/// The same for any other peer. It may only be paused, and then continues without a restart.
const SILENT_ABSENT_TICKS: usize = 100;

#[derive(Default)]
struct Peer {
    node_index: u16,
    session: Option<u64>,
    needs_greeting: bool,
    is_greeting: bool,
    was_consulted: bool,
    /// The ticks since the last message of the current session.
    silent_ticks: usize,
    /// Whether a greeting could not be sent since that message.
    has_refused: bool,
    is_quiet: bool,
    outbox: Vec<Message>,
    /// Whether the next turn sends a packet even without an urgent message.
    is_packet_due: bool,
    /// Messages with the log positions that must be durable before they are sent.
    held_messages: VecDeque<(u64, Message)>,
}

impl Peer {
    /// The ticks since the peer has certainly missed a packet.
    fn count_overdue_ticks(&self) -> Option<usize> {
        self.silent_ticks.checked_sub(if self.is_quiet { QUIET_HEARTBEAT_TICKS + 2 } else { 2 })
    }

    /// Of consecutive acknowledgements in one group and term, only the highest is sent.
    fn push_message(&mut self, message: Message) {
        if let Body::AppendAccepted { index } = message.body
            && let Some(previous) = self.outbox.iter_mut().rfind(|previous| previous.shard == message.shard)
            && let Body::AppendAccepted { index: previous_index } = &mut previous.body
            && previous.term == message.term
        {
            *previous_index = index.max(*previous_index);
        } else {
            self.outbox.push(message);
        }
    }

    fn clear_messages(&mut self) {
        self.outbox.clear();
        self.held_messages.clear();
    }
}

/// How the reply to a greeting relates to the previous one.
#[derive(PartialEq, Eq)]
pub enum SessionChange {
    First,
    Replaced,
    Unchanged,
}

pub struct Peers {
    pub own_session: u64,
    peers: Vec<Peer>,
    /// This node's log position at the last tick, and the ticks for which it has had that value.
    last_position: u64,
    unchanged_ticks: usize,
}

impl Peers {
    pub fn new(own_session: u64) -> Self {
        Self { own_session, peers: Vec::new(), last_position: 0, unchanged_ticks: 0 }
    }

    pub fn add_peer(&mut self, node_index: u16) {
        if self.find_peer(node_index).is_none() {
            self.peers.push(Peer { node_index, needs_greeting: true, ..Peer::default() });
        }
    }

    /// A peer may be dropped only if it is never added again, because a second first greeting would report an old disk.
    pub fn retain_peers(&mut self, is_member: impl Fn(u16) -> bool) {
        self.peers.retain(|peer| is_member(peer.node_index));
    }

    fn find_peer(&mut self, node_index: u16) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.node_index == node_index)
    }

    /// Whether a greeting to the peer has succeeded or failed.
    pub fn was_consulted(&self, node_index: u16) -> bool {
        self.peers.iter().any(|peer| peer.node_index == node_index && peer.was_consulted)
    }

    /// Makes the peers treat this process as a new one.
    pub fn replace_own_session(&mut self) {
        self.own_session = self.own_session.wrapping_add(1);
        self.peers.iter_mut().for_each(Peer::clear_messages);
    }

    /// Returns whether `session` is the peer's current one, and schedules a greeting if it is not.
    pub fn verify_session(&mut self, node_index: u16, session: u64) -> bool {
        let Some(peer) = self.find_peer(node_index) else { return false };
        if peer.session == Some(session) {
            (peer.silent_ticks, peer.has_refused) = (0, false);
        } else {
            peer.needs_greeting = true;
        }
        peer.session == Some(session)
    }

    pub fn observe_packet(&mut self, node_index: u16, is_quiet: bool) {
        if let Some(peer) = self.find_peer(node_index) {
            peer.is_quiet = is_quiet;
        }
    }

    /// A peer that has just become silent is greeted too, which reveals whether its process has ended.
    pub fn handle_tick(&mut self, position: u64) {
        let has_grown = mem::replace(&mut self.last_position, position) != position;
        self.unchanged_ticks = if has_grown { 0 } else { self.unchanged_ticks + 1 };
        let is_heartbeat_due =
            self.unchanged_ticks < QUIET_TICKS || self.unchanged_ticks.is_multiple_of(QUIET_HEARTBEAT_TICKS);
        for peer in &mut self.peers {
            peer.is_packet_due = is_heartbeat_due
                || peer.outbox.iter().any(|message| matches!(message.body, Body::HeartbeatReply { .. }));
            peer.silent_ticks += 1;
            peer.needs_greeting |=
                peer.session.is_none() || peer.count_overdue_ticks().is_some_and(|count| count < SUSPECT_TICKS);
        }
    }

    pub fn is_silent(&self, node_index: u16) -> bool {
        self.peers.iter().any(|peer| peer.node_index == node_index && peer.count_overdue_ticks().is_some())
    }

    /// Unlike [`Self::is_silent`], this ignores a few late packets.
    pub fn is_unreachable(&self, node_index: u16) -> bool {
        self.peers.iter().any(|peer| peer.node_index == node_index && peer.silent_ticks > UNREACHABLE_TICKS)
    }

    pub fn record_refusal(&mut self, node_index: u16) {
        if let Some(peer) = self.find_peer(node_index) {
            peer.has_refused = true;
        }
    }

    /// Whether the process of the peer has probably ended. Safety must not depend on this.
    pub fn is_absent(&self, node_index: u16) -> bool {
        let get_limit = |peer: &Peer| if peer.has_refused { REFUSED_ABSENT_TICKS } else { SILENT_ABSENT_TICKS };
        self.peers.iter().any(|peer| peer.node_index == node_index && peer.silent_ticks > get_limit(peer))
    }

    /// A peer to greet now. The caller passes the outcome to [`Self::complete_greeting`].
    pub fn start_greeting(&mut self) -> Option<u16> {
        let peer = self.peers.iter_mut().find(|peer| peer.needs_greeting && !peer.is_greeting)?;
        (peer.needs_greeting, peer.is_greeting) = (false, true);
        Some(peer.node_index)
    }

    pub fn complete_greeting(&mut self, node_index: u16, session: Option<u64>) -> SessionChange {
        let Some(peer) = self.find_peer(node_index) else { return SessionChange::Unchanged };
        (peer.is_greeting, peer.was_consulted) = (false, true);
        if session.is_none() || session == peer.session {
            return SessionChange::Unchanged;
        }
        peer.clear_messages();
        if mem::replace(&mut peer.session, session).is_none() { SessionChange::First } else { SessionChange::Replaced }
    }

    /// Queues `message` for the first packet after `required_position` is durable. Without a session it is dropped.
    pub fn queue_message(&mut self, node_index: u16, message: Message, required_position: u64, durable_position: u64) {
        match self.find_peer(node_index).filter(|peer| peer.session.is_some()) {
            Some(peer) if required_position > durable_position => {
                peer.held_messages.push_back((required_position, message))
            }
            Some(peer) => peer.push_message(message),
            None => {}
        }
    }

    pub fn release_messages(&mut self, durable_position: u64) {
        for peer in &mut self.peers {
            for _ in 0..peer.held_messages.len() {
                match peer.held_messages.pop_front() {
                    Some((position, message)) if position <= durable_position => peer.push_message(message),
                    held => peer.held_messages.extend(held),
                }
            }
        }
    }

    /// Passes the queued messages to `send`. With `include_idle`, every peer receives a packet.
    pub fn send_packets(
        &mut self,
        position: u64,
        map_version: u64,
        include_idle: bool,
        create_timing: impl Fn(u16) -> PacketTiming,
        mut send: impl FnMut(u16, &Packet),
    ) {
        for peer in &mut self.peers {
            let is_due =
                mem::take(&mut peer.is_packet_due) || include_idle || peer.outbox.iter().any(Message::is_urgent);
            let Some(receiver_session) = peer.session.filter(|_| is_due) else { continue };
            let mut packet = Packet {
                sender_session: self.own_session,
                receiver_session,
                position,
                map_version,
                is_quiet: self.unchanged_ticks + 1 >= QUIET_TICKS,
                timing: create_timing(peer.node_index),
                messages: Vec::new(),
            };
            let mut entry_bytes = 0;
            for message in peer.outbox.drain(..) {
                entry_bytes += message.get_entry_bytes();
                if entry_bytes > MAX_PACKET_ENTRY_BYTES && !packet.messages.is_empty() {
                    send(peer.node_index, &packet);
                    packet.messages.clear();
                    entry_bytes = message.get_entry_bytes();
                }
                packet.messages.push(message);
            }
            send(peer.node_index, &packet);
        }
    }
}
