//! The holder of one file, and the calls that wait for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use pandofs_protocol::timing::{MAP_LEASE, WRITE_LEASE};
use pandofs_protocol::{BlockingHolder, Epoch, HolderId, Inode, RecallKind, Sequence};
use pandofs_runtime::probe;

use super::sessions::Sessions;
use super::{Context, Decision, ReadRequest, Signal, Wait};
use crate::delegation::{Candidate, CommitFacts, DelegationRow, RowChange};

struct Holding {
    row: DelegationRow,
    /// Whether the holder can be at the level `Map`.
    is_mapped: bool,
    /// The highest ticket of an acquisition that has been answered with this delegation.
    granted_ticket: u64,
    /// Whether another holder can have read the content since the grant or the last commit.
    has_other_reader: bool,
    /// With the time at which it was sent.
    return_recall: Option<(Sequence, Duration)>,
    downgrade_recall: Option<Sequence>,
    /// The unserved flushes and downgrades, each with the time at which it was sent.
    reader_recalls: BTreeMap<Sequence, Duration>,
    /// The stores from before this sequence are committed.
    flushed_through: Sequence,
}

impl Holding {
    fn new(row: DelegationRow) -> Self {
        Self {
            row,
            is_mapped: row.may_map,
            granted_ticket: 0,
            has_other_reader: false,
            return_recall: None,
            downgrade_recall: None,
            reader_recalls: BTreeMap::new(),
            flushed_through: Sequence::default(),
        }
    }

    fn is_idle(&self) -> bool {
        self.row.idle_ticket > self.granted_ticket
    }

    fn send_recall(&self, inode: Inode, kind: RecallKind, sessions: &mut Sessions, context: &mut Context) -> Sequence {
        sessions.send_recall((self.row.holder, self.row.buffer), inode, kind, context)
    }

    /// Returns the time from which the holder may be evicted, unless it is heard again.
    fn recall_delegation(&mut self, inode: Inode, sessions: &mut Sessions, context: &mut Context) -> Duration {
        let kind = RecallKind::Return(self.row.epoch);
        let recall =
            self.return_recall.unwrap_or_else(|| (self.send_recall(inode, kind, sessions, context), context.now));
        self.return_recall = Some(recall);
        self.get_eviction_time(recall, sessions, context)
    }

    /// An idle holder that has acknowledged the recall is running, and can need time to return the delegation.
    fn get_eviction_time(
        &self,
        (sequence, recalled_at): (Sequence, Duration),
        sessions: &Sessions,
        context: &Context,
    ) -> Duration {
        let heard_at = sessions.get_heard_time(self.row.holder);
        let lease_end = heard_at + if self.row.may_map { MAP_LEASE } else { WRITE_LEASE };
        if self.is_idle() && !sessions.is_acknowledged(self.row.holder, sequence) {
            lease_end.min(heard_at.max(recalled_at) + context.timeouts.idle_eviction)
        } else {
            lease_end
        }
    }
}

struct Waiter {
    candidate: Candidate,
    expires_at: Duration,
}

pub(super) struct FileState {
    inode: Inode,
    holding: Option<Holding>,
    /// A waiter stays first until its call is answered with the grant.
    queue: VecDeque<Waiter>,
    /// The arrivals of the reads that have had to wait. They end before anyone gets the level `Map` again.
    readers: BTreeSet<Sequence>,
    /// Until its time, a call of each client can be waiting for locks, so that no other new holder may grant them itself.
    lock_demands: Vec<(Option<HolderId>, Duration)>,
    is_changing_row: bool,
}

impl FileState {
    pub fn new(inode: Inode) -> Self {
        let (queue, readers) = Default::default();
        Self { inode, holding: None, queue, readers, lock_demands: Vec::new(), is_changing_row: false }
    }

    /// Assumes the most that an earlier leader can have granted.
    pub fn inherit_row(inode: Inode, row: DelegationRow) -> Self {
        let holding = Holding { granted_ticket: row.idle_ticket, has_other_reader: true, ..Holding::new(row) };
        Self { holding: Some(holding), ..Self::new(inode) }
    }

    pub fn is_edited(&self) -> bool {
        self.holding.as_ref().is_some_and(|holding| !holding.is_idle())
    }

    pub fn is_unused(&self) -> bool {
        let has_calls = !self.queue.is_empty() || !self.readers.is_empty() || !self.lock_demands.is_empty();
        self.holding.is_none() && !has_calls && !self.is_changing_row
    }

    pub fn get_row(&self) -> Option<DelegationRow> {
        self.holding.as_ref().map(|holding| holding.row)
    }

    /// Whether `holder` waits for the delegation only to write. Its grant then follows each change, which spares it a refresh.
    pub fn has_waiting_writer(&self, holder: HolderId) -> bool {
        let mut candidates = self.queue.iter().map(|waiter| waiter.candidate);
        candidates.any(|candidate| candidate.holder == holder && !candidate.may_map && !candidate.has_reader)
    }

    pub fn is_mapped_by_other(&self, holder: Option<HolderId>) -> bool {
        self.holding.as_ref().is_some_and(|holding| holding.is_mapped && Some(holding.row.holder) != holder)
    }

    pub fn acquire_delegation(
        &mut self,
        candidate: Candidate,
        epoch: Option<Epoch>,
        may_queue: bool,
        sessions: &mut Sessions,
        context: &mut Context,
    ) -> Decision {
        let now = context.now;
        self.remove_waiters(context, |waiter| waiter.expires_at <= now);
        match self.get_row().filter(|row| candidate.is_holder(row)) {
            Some(row) if epoch.is_none_or(|epoch| epoch == row.epoch) => return self.grant_level(candidate, context),
            _ if epoch.is_some() => return Decision::Fenced,
            _ => {}
        }
        let is_first = self.enqueue_waiter(candidate, context) == 0;
        let signal = Signal::Waiter(candidate.holder, candidate.ticket);
        if !may_queue && (!is_first || self.holding.is_some()) {
            self.cancel_waiter(candidate.holder, candidate.ticket, context);
            Decision::Busy
        } else if is_first {
            self.replace_holder(Some(candidate), signal, sessions, context)
        } else {
            Decision::Wait(Wait { signal, deadline: self.queue[0].expires_at })
        }
    }

    /// Returns the index of `candidate` in the queue.
    fn enqueue_waiter(&mut self, candidate: Candidate, context: &Context) -> usize {
        let waiter = Waiter { candidate, expires_at: context.now + context.timeouts.get_waiter_lifetime() };
        let get_call = |candidate: Candidate| (candidate.holder, candidate.ticket);
        let index = self.queue.iter().position(|other| get_call(other.candidate) == get_call(candidate));
        match index {
            Some(index) => self.queue[index] = waiter,
            None => self.queue.push_back(waiter),
        }
        index.unwrap_or(self.queue.len() - 1)
    }

    /// `candidate` has the row.
    fn grant_level(&mut self, candidate: Candidate, context: &mut Context) -> Decision {
        let holding = self.holding.as_mut().expect("the candidate has the row");
        let has_earlier_readers = holding.downgrade_recall.is_some() || !holding.is_mapped && !self.readers.is_empty();
        if self.is_changing_row || candidate.may_map && has_earlier_readers {
            return Decision::Wait(Wait { signal: Signal::File(self.inode), deadline: Duration::MAX });
        } else if candidate.may_map && !holding.row.may_map {
            return Decision::ChangeRows(vec![self.start_row_change(Some(candidate), context.now)]);
        }
        holding.is_mapped |= candidate.may_map;
        holding.granted_ticket = holding.granted_ticket.max(candidate.ticket);
        let row = holding.row;
        self.remove_waiters(context, |waiter| waiter.candidate.is_holder(&row));
        Decision::Grant(row)
    }

    fn replace_holder(
        &mut self,
        candidate: Option<Candidate>,
        signal: Signal,
        sessions: &mut Sessions,
        context: &mut Context,
    ) -> Decision {
        if self.is_changing_row {
            return Decision::Wait(Wait { signal, deadline: Duration::MAX });
        }
        if let Some(holding) = &mut self.holding {
            let deadline = holding.recall_delegation(self.inode, sessions, context);
            if context.now < deadline {
                return Decision::Wait(Wait { signal, deadline });
            }
            probe!("namespace.delegation_evicted");
        }
        Decision::ChangeRows(vec![self.start_row_change(candidate, context.now)])
    }

    fn start_row_change(&mut self, candidate: Option<Candidate>, now: Duration) -> RowChange {
        self.is_changing_row = true;
        let candidate = candidate.map(|candidate| self.restrict_locks(candidate, now));
        RowChange { inode: self.inode, expected: self.get_row().map(|row| row.epoch), candidate }
    }

    pub fn end_row_change(&mut self, context: &mut Context) {
        self.is_changing_row = false;
        self.signal_calls(context);
    }

    fn has_other_lock_demand(&self, holder: HolderId, now: Duration) -> bool {
        self.lock_demands.iter().any(|&(other, end)| other != Some(holder) && now < end)
    }

    fn restrict_locks(&self, candidate: Candidate, now: Duration) -> Candidate {
        Candidate {
            may_grant_locks: candidate.may_grant_locks && !self.has_other_lock_demand(candidate.holder, now),
            ..candidate
        }
    }

    pub fn cancel_waiter(&mut self, holder: HolderId, ticket: u64, context: &mut Context) {
        self.remove_waiters(context, |waiter| (waiter.candidate.holder, waiter.candidate.ticket) == (holder, ticket));
    }

    fn remove_waiters(&mut self, context: &mut Context, is_removed: impl Fn(&Waiter) -> bool) {
        let is_first_removed = self.queue.front().is_some_and(&is_removed);
        self.queue.retain(|waiter| !is_removed(waiter));
        if is_first_removed {
            self.signal_calls(context);
        }
    }

    fn signal_calls(&self, context: &mut Context) {
        let first = self.queue.front().map(|waiter| Signal::Waiter(waiter.candidate.holder, waiter.candidate.ticket));
        context.signals.extend([Signal::File(self.inode)].into_iter().chain(first));
    }

    pub fn admit_reader(&mut self, request: ReadRequest, sessions: &mut Sessions, context: &mut Context) -> Decision {
        let is_mapped = self.is_mapped_by_other(request.holder);
        let Some(holding) = self.holding.as_mut().filter(|_| is_mapped) else { return Decision::Proceed };
        if !request.needs_pages && holding.flushed_through > request.arrival {
            return Decision::Proceed;
        }
        let holder = holding.row.holder;
        let last_recall = holding.reader_recalls.keys().copied().next_back();
        let has_flush = last_recall.is_some_and(|last| last > request.arrival || sessions.is_undelivered(holder, last));
        if holding.downgrade_recall.is_none() && (request.needs_pages || !has_flush) {
            let kind = if request.needs_pages { RecallKind::Downgrade } else { RecallKind::Flush };
            let sequence = holding.send_recall(self.inode, kind, sessions, context);
            holding.reader_recalls.insert(sequence, context.now);
            holding.downgrade_recall = request.needs_pages.then_some(sequence);
        }
        let (&sequence, &recalled_at) =
            holding.reader_recalls.first_key_value().expect("a recall was sent or is pending");
        let deadline = if self.is_changing_row {
            Duration::MAX
        } else {
            holding.get_eviction_time((sequence, recalled_at), sessions, context)
        };
        self.readers.insert(request.arrival);
        if context.now < deadline {
            return Decision::Wait(Wait { signal: Signal::File(self.inode), deadline });
        }
        probe!("namespace.delegation_evicted");
        Decision::ChangeRows(vec![self.start_row_change(None, context.now)])
    }

    /// When the oldest flush or downgrade was sent that the holder has not served.
    pub fn get_reader_recall_time(&self) -> Option<Duration> {
        self.holding.as_ref()?.reader_recalls.values().copied().next()
    }

    pub fn end_read(&mut self, request: ReadRequest, context: &mut Context) {
        if self.readers.remove(&request.arrival) && self.readers.is_empty() {
            context.signals.push(Signal::File(self.inode));
        }
    }

    pub fn record_served(&mut self, sequence: Sequence, context: &mut Context) {
        let Some(holding) = &mut self.holding else { return };
        if holding.reader_recalls.remove(&sequence).is_some() {
            holding.flushed_through = holding.flushed_through.max(sequence);
            holding.is_mapped &= holding.downgrade_recall.take_if(|downgrade| *downgrade == sequence).is_none();
            context.signals.push(Signal::File(self.inode));
        }
    }

    pub fn record_reader(&mut self, reader: Option<HolderId>) {
        if let Some(holding) = &mut self.holding {
            holding.has_other_reader |= reader != Some(holding.row.holder);
        }
    }

    /// A commit recalls all leases, so the leader sees each later reader.
    pub fn record_commit(&mut self, author: Option<HolderId>) {
        if let Some(holding) = &mut self.holding {
            holding.has_other_reader &= author != Some(holding.row.holder);
        }
    }

    pub fn recall_locks(
        &mut self,
        holder: Option<HolderId>,
        is_waiter: bool,
        sessions: &mut Sessions,
        context: &mut Context,
    ) -> Decision {
        let is_delegated = self.get_row().is_some_and(|row| row.excludes_locks(holder));
        if is_delegated || is_waiter {
            self.lock_demands.retain(|&(other, _)| other != holder);
            self.lock_demands.push((holder, context.now + context.timeouts.get_waiter_lifetime()));
        }
        if is_delegated { self.remove_holder(sessions, context) } else { Decision::Proceed }
    }

    pub fn remove_holder(&mut self, sessions: &mut Sessions, context: &mut Context) -> Decision {
        match self.holding {
            Some(_) => self.replace_holder(None, Signal::File(self.inode), sessions, context),
            None => Decision::Proceed,
        }
    }

    pub fn apply_row(&mut self, row: Option<DelegationRow>, sessions: &mut Sessions, context: &mut Context) {
        if let Some(ended) = self.holding.take_if(|holding| Some(holding.row.epoch) != row.map(|row| row.epoch)) {
            for sequence in ended.reader_recalls.into_keys().chain(ended.return_recall.map(|(sequence, _)| sequence)) {
                sessions.remove_recall(ended.row.holder, sequence, context);
            }
        }
        if let Some(row) = row {
            let is_unanswered =
                |waiter: &Waiter| waiter.candidate.is_holder(&row) && waiter.candidate.ticket == row.idle_ticket;
            let is_mapped = row.may_map && !self.queue.iter().any(is_unanswered);
            self.holding.get_or_insert_with(|| Holding { is_mapped, ..Holding::new(row) }).row = row;
        }
        self.signal_calls(context);
    }

    /// Recalls a delegation that its holder may not know of, and evicts an abandoned one.
    pub fn sweep_state(
        &mut self,
        is_watched: bool,
        sessions: &mut Sessions,
        context: &mut Context,
    ) -> Option<RowChange> {
        let now = context.now;
        self.remove_waiters(context, |waiter| waiter.expires_at <= now);
        self.lock_demands.retain(|&(_, end)| now < end);
        let holding = self.holding.as_mut().filter(|holding| holding.is_idle() || !is_watched)?;
        let lease_end = holding.recall_delegation(self.inode, sessions, context);
        let abandoned_at = sessions.get_heard_time(holding.row.holder) + context.timeouts.abandoned_delegation;
        (now >= abandoned_at.max(lease_end) && !self.is_changing_row).then(|| self.start_row_change(None, now))
    }

    pub fn get_commit_facts(&self, now: Duration) -> CommitFacts {
        let first = self.queue.iter().find(|waiter| now < waiter.expires_at);
        CommitFacts {
            has_other_reader: self.holding.as_ref().is_some_and(|holding| holding.has_other_reader),
            successor: first.map(|waiter| self.restrict_locks(waiter.candidate, now)),
        }
    }

    pub fn find_blocking_holder(&self, sessions: &Sessions, now: Duration) -> Option<BlockingHolder> {
        let Holding { row: DelegationRow { holder, .. }, return_recall, .. } = *self.holding.as_ref()?;
        let writer_count = self.queue.iter().filter(|waiter| now < waiter.expires_at).count() as u32;
        let waiter_count =
            Some(writer_count + u32::from(self.has_other_lock_demand(holder, now))).filter(|&count| count > 0)?;
        let (description, blocked_time) = (sessions.get_description(holder), now - return_recall?.1);
        Some(BlockingHolder { inode: self.inode, holder, description, blocked_time, waiter_count })
    }
}
