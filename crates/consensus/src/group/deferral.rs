//! Thrifty replication: a busy leader sends each append and barrier at once to only one follower.
//!
//! That *primary* follower completes the quorum. The messages for the other one are deferred and joined, so it costs one
//! packet and one log write for many entries. To Raft, a deferred message is one that the network has delayed.
//!
//! | The deferred messages leave | So that |
//! |---|---|
//! | With the first new message after [`RELEASE_INTERVAL`] | A quiet shard always uses both followers |
//! | With each heartbeat, and at a limit of size | The follower lags by at most a tick |
//! | When one of them has had no quorum for the *hedge delay* | A slow or failed primary costs only that delay |
//!
//! The follower that is the first to acknowledge a release becomes the primary. See `journal/message-budget.md`.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use pandofs_runtime::{count, probe};
use raft::ProgressState;

use super::{Group, MAX_INFLIGHT_APPEND_COUNT};
use crate::message::{Body, Message};

const RELEASE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_DEFERRED_BYTES: usize = 128 << 10;
/// Raft creates no further appends for a follower whose window is full.
const MAX_DEFERRED_APPEND_COUNT: usize = MAX_INFLIGHT_APPEND_COUNT / 2;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1);
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(4);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// With these factors for a late and for a timely commit, the delay settles at the 90th percentile of the commit latency.
const HEDGE_GROWTH: f32 = 1.09;
const HEDGE_DECAY: f32 = 0.99;

pub struct Deferral {
    /// The Raft id of the follower that is not the primary.
    secondary_id: Option<u64>,
    appends: Vec<Message>,
    append_count: usize,
    byte_count: usize,
    /// For each deferred append that is not committed: when it was created, and its last index.
    uncommitted: VecDeque<(Duration, u64)>,
    /// The request of an unconfirmed round, and when it was created.
    barrier: Option<(Duration, Message)>,
    next_release_time: Duration,
    /// The last index of the last release, until a follower has acknowledged it.
    race_index: Option<u64>,
    hedge_delay: Duration,
}

impl Default for Deferral {
    fn default() -> Self {
        Self {
            secondary_id: None,
            appends: Vec::new(),
            append_count: 0,
            byte_count: 0,
            uncommitted: VecDeque::new(),
            barrier: None,
            next_release_time: Duration::ZERO,
            race_index: None,
            hedge_delay: FIRST_HEDGE_DELAY,
        }
    }
}

impl Deferral {
    fn push_message(&mut self, now: Duration, mut message: Message) {
        self.byte_count += message.get_entry_bytes();
        let Body::Append { previous, commit_index, entries } = &mut message.body else {
            self.barrier = Some((now, message));
            return;
        };
        if !entries.is_empty() {
            self.append_count += 1;
            self.uncommitted.push_back((now, previous.index + entries.len() as u64));
        }
        if let Some(last) = self.appends.last_mut().filter(|last| last.term == message.term)
            && let Body::Append { previous: start, commit_index: joined_commit_index, entries: joined } = &mut last.body
            && start.index + joined.len() as u64 == previous.index
        {
            *joined_commit_index = *commit_index;
            joined.append(entries);
        } else {
            self.appends.push(message);
        }
    }

    fn scale_hedge_delay(&mut self, factor: f32) {
        self.hedge_delay = self.hedge_delay.mul_f32(factor).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
    }

    /// When the deferred messages must leave, unless the primary answers before.
    pub fn find_hedge_time(&self) -> Option<Duration> {
        let append_time = self.uncommitted.front().map(|&(time, _)| time);
        let oldest = append_time.into_iter().chain(self.barrier.as_ref().map(|&(time, _)| time)).min()?;
        Some(oldest + self.hedge_delay)
    }
}

impl Group {
    /// Moves the appends and barriers for the secondary follower from `outbox` to the deferred messages, and back when due.
    pub(super) fn defer_messages(&mut self, now: Duration) {
        let Some(secondary_id) = self.select_secondary() else { return self.release_deferred_messages() };
        self.discard_completed_requests();
        let is_deferrable = |(to, message): &mut (u64, Message)| {
            *to == secondary_id && matches!(message.body, Body::Append { .. } | Body::BarrierRequest { .. })
        };
        let mut has_new_message = false;
        for (_, message) in self.outbox.extract_if(.., is_deferrable) {
            has_new_message |= message.get_entry_bytes() > 0 || matches!(message.body, Body::BarrierRequest { .. });
            self.deferral.push_message(now, message);
        }
        let primary_index = self.get_matched_index(self.get_third_id(secondary_id));
        let deferral = &mut self.deferral;
        if has_new_message && now >= deferral.next_release_time {
            deferral.next_release_time = now + RELEASE_INTERVAL;
        } else if deferral.find_hedge_time().is_some_and(|time| now >= time) {
            probe!("consensus.append_hedged");
            count!("raft.hedges");
            // If only the leader's own disk is late, a longer delay would slow every commit.
            if deferral.uncommitted.front().is_some_and(|&(_, index)| primary_index < index) {
                deferral.scale_hedge_delay(HEDGE_GROWTH);
            }
        } else if deferral.byte_count < MAX_DEFERRED_BYTES
            && deferral.append_count < MAX_DEFERRED_APPEND_COUNT
            && !self.outbox.iter().any(|(to, _)| *to == secondary_id)
        {
            return;
        }
        self.deferral.race_index = Some(self.raft.raft_log.last_index());
        self.release_deferred_messages();
    }

    /// `None` unless this replica leads, and the primary can be expected to answer.
    fn select_secondary(&mut self) -> Option<u64> {
        if !self.is_accepting_proposals() {
            return None;
        }
        // The follower with the lower rank is the first to campaign, which succeeds if it has the longer log.
        let is_peer = |id: &u64| *id != self.raft.id;
        let mut secondary_id = self.deferral.secondary_id.filter(is_peer).or(self.list_peer_ids().last())?;
        let mut primary_id = self.get_third_id(secondary_id);
        let [primary_index, secondary_index] = [primary_id, secondary_id].map(|id| self.get_matched_index(id));
        let race_index = self.deferral.race_index.take_if(|index| *index <= primary_index.max(secondary_index));
        if race_index.is_some_and(|index| primary_index < index) {
            self.release_deferred_messages();
            mem::swap(&mut primary_id, &mut secondary_id);
        }
        self.deferral.secondary_id = Some(secondary_id);
        let is_replicating = |id| self.raft.prs().get(id).is_some_and(|each| each.state == ProgressState::Replicate);
        (self.is_ready_to_lead(primary_id) && is_replicating(primary_id) && is_replicating(secondary_id))
            .then_some(secondary_id)
    }

    fn discard_completed_requests(&mut self) {
        let commit_index = self.raft.raft_log.committed;
        while self.deferral.uncommitted.pop_front_if(|(_, index)| *index <= commit_index).is_some() {
            self.deferral.scale_hedge_delay(HEDGE_DECAY);
        }
        if self.find_unconfirmed_round().is_none() {
            self.deferral.barrier = None;
        }
    }

    /// Puts the deferred messages ahead of the others in `outbox`.
    pub(super) fn release_deferred_messages(&mut self) {
        let deferral = &mut self.deferral;
        let Some(secondary_id) = deferral.secondary_id else { return };
        let messages = deferral.appends.drain(..).chain(deferral.barrier.take().map(|(_, request)| request));
        self.outbox.splice(..0, messages.map(|message| (secondary_id, message)));
        (deferral.append_count, deferral.byte_count) = (0, 0);
        deferral.uncommitted.clear();
    }
}
