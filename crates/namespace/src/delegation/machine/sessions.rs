//! For each holder, when it was last heard and which recalls it has not served.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use pandofs_protocol::timing::{FILE_POLL_TIME, WRITE_LEASE};
use pandofs_protocol::{BufferId, HolderId, Inode, Recall, RecallKind, Sequence};

use super::{Context, Decision, Signal, Wait};

/// A call that arrives after this many later cancellations queues again, until it expires.
const MAX_CANCELLED_TICKET_COUNT: usize = 64;
const MAX_RECALLS_PER_POLL: usize = 4096;

struct PendingRecall {
    recall: Recall,
    created_at: Duration,
    is_delivered: bool,
}

#[derive(Default)]
struct Session {
    id: Sequence,
    description: String,
    heard_at: Duration,
    /// The time of the first recall or probe after `heard_at`.
    unanswered_since: Option<Duration>,
    probed_at: Option<Duration>,
    /// A poll has acknowledged the recalls up to this one.
    received: Sequence,
    recalls: BTreeMap<Sequence, PendingRecall>,
    /// Newest first.
    cancelled_tickets: VecDeque<u64>,
}

pub(super) struct Sessions {
    last_sequence: Sequence,
    sessions: BTreeMap<HolderId, Session>,
}

impl Sessions {
    pub fn new(term: u64) -> Self {
        Self { last_sequence: Sequence { term, counter: 0 }, sessions: BTreeMap::new() }
    }

    pub fn allocate_sequence(&mut self) -> Sequence {
        self.last_sequence.counter += 1;
        self.last_sequence
    }

    /// Has no effect if `holder` has a session.
    pub fn open_session(&mut self, holder: HolderId, now: Duration) {
        self.get_or_open(holder, now);
    }

    fn get_or_open(&mut self, holder: HolderId, now: Duration) -> &mut Session {
        let id = self.allocate_sequence();
        self.sessions.entry(holder).or_insert_with(|| Session { id, heard_at: now, ..Session::default() })
    }

    pub fn record_message(&mut self, holder: HolderId, now: Duration) {
        if let Some(session) = self.sessions.get_mut(&holder) {
            (session.heard_at, session.unanswered_since) = (now, None);
        }
    }

    pub fn record_poll(&mut self, holder: HolderId, description: String, now: Duration) {
        self.get_or_open(holder, now).description = description;
        self.record_message(holder, now);
    }

    /// Ends the waiting poll of `holder`, so that its silence counts from now. A running holder repeats the poll at once.
    pub fn probe_holder(&mut self, holder: HolderId, context: &mut Context) {
        if let Some(session) = self.sessions.get_mut(&holder) {
            session.unanswered_since.get_or_insert(context.now);
            session.probed_at = Some(context.now);
            context.signals.push(Signal::Poll(holder));
        }
    }

    /// When `holder` will have left a recall unanswered for `max_silence`. It is probed at most as often as it polls.
    pub fn find_probe_time(&self, holder: HolderId, max_silence: Duration) -> Option<Duration> {
        let session = self.sessions.get(&holder)?;
        let time = session.unanswered_since.unwrap_or(session.heard_at) + max_silence;
        session.probed_at.is_none_or(|probed_at| probed_at + FILE_POLL_TIME <= time).then_some(time)
    }

    pub fn get_id(&self, holder: HolderId) -> Sequence {
        self.sessions.get(&holder).map(|session| session.id).unwrap_or_default()
    }

    pub fn get_heard_time(&self, holder: HolderId) -> Duration {
        self.sessions.get(&holder).map(|session| session.heard_at).unwrap_or_default()
    }

    pub fn get_description(&self, holder: HolderId) -> String {
        self.sessions.get(&holder).map(|session| session.description.clone()).unwrap_or_default()
    }

    pub fn cancel_ticket(&mut self, holder: HolderId, ticket: u64, now: Duration) {
        let tickets = &mut self.get_or_open(holder, now).cancelled_tickets;
        tickets.truncate(MAX_CANCELLED_TICKET_COUNT - 1);
        tickets.push_front(ticket);
    }

    pub fn is_cancelled(&self, holder: HolderId, ticket: u64) -> bool {
        self.sessions.get(&holder).is_some_and(|session| session.cancelled_tickets.contains(&ticket))
    }

    pub fn send_recall(
        &mut self,
        (holder, buffer): (HolderId, BufferId),
        inode: Inode,
        kind: RecallKind,
        context: &mut Context,
    ) -> Sequence {
        let (sequence, now) = (self.allocate_sequence(), context.now);
        let (session, recall) = (self.get_or_open(holder, now), Recall { sequence, inode, buffer, kind });
        session.recalls.insert(sequence, PendingRecall { recall, created_at: now, is_delivered: false });
        session.unanswered_since.get_or_insert(now);
        context.signals.push(Signal::Poll(holder));
        sequence
    }

    pub fn remove_recall(&mut self, holder: HolderId, sequence: Sequence, context: &mut Context) -> Option<Recall> {
        let pending = self.sessions.get_mut(&holder)?.recalls.remove(&sequence)?;
        context.signals.push(Signal::Served(holder));
        Some(pending.recall)
    }

    pub fn is_acknowledged(&self, holder: HolderId, sequence: Sequence) -> bool {
        self.sessions.get(&holder).is_some_and(|session| sequence <= session.received)
    }

    /// Whether no poll has returned the recall, so that it also covers what happens now.
    pub fn is_undelivered(&self, holder: HolderId, sequence: Sequence) -> bool {
        let pending = self.sessions.get(&holder).and_then(|session| session.recalls.get(&sequence));
        pending.is_some_and(|pending| !pending.is_delivered)
    }

    /// When the wait for an unserved recall has started. It includes earlier silence, so a stopped holder delays others once.
    pub fn get_wait_start(&self, holder: HolderId, sequence: Sequence) -> Option<Duration> {
        let session = self.sessions.get(&holder)?;
        let created_at = session.recalls.get(&sequence)?.created_at;
        Some(created_at.min(session.unanswered_since.unwrap_or(created_at)).min(session.heard_at + FILE_POLL_TIME))
    }

    /// Until when the holder of an unserved recall counts as running, unless it is heard again. After a whole lease, it has
    /// fenced its handles.
    pub fn get_service_deadline(
        &self,
        holder: HolderId,
        sequence: Sequence,
        max_silence: Duration,
    ) -> Option<Duration> {
        let (session, wait_start) = (self.sessions.get(&holder)?, self.get_wait_start(holder, sequence)?);
        Some((wait_start.max(session.heard_at) + max_silence).min(session.recalls[&sequence].created_at + WRITE_LEASE))
    }

    pub fn is_pending(&self, holder: HolderId, sequence: Sequence) -> bool {
        self.sessions.get(&holder).is_some_and(|session| session.recalls.contains_key(&sequence))
    }

    pub fn take_recalls(&mut self, holder: HolderId, received: Sequence, context: &mut Context) -> Decision {
        let session = self.get_or_open(holder, context.now);
        session.received = session.received.max(received);
        let later = session.recalls.range_mut((Bound::Excluded(received), Bound::Unbounded));
        let recalls = Vec::from_iter(later.take(MAX_RECALLS_PER_POLL).map(|(_, pending)| {
            pending.is_delivered = true;
            pending.recall
        }));
        if !recalls.is_empty() || session.probed_at.is_some() && session.probed_at == session.unanswered_since {
            return Decision::Deliver(recalls);
        }
        Decision::Wait(Wait { signal: Signal::Poll(holder), deadline: Duration::MAX })
    }

    /// Ends the silent sessions, and returns their holders. Those in `delegation_holders` continue under a new id.
    pub fn expire_sessions(&mut self, delegation_holders: &BTreeSet<HolderId>, context: &Context) -> Vec<HolderId> {
        let (id, mut expired) = (self.allocate_sequence(), Vec::new());
        self.sessions.retain(|&holder, session| {
            if context.now < session.heard_at + FILE_POLL_TIME + context.timeouts.session {
                return true;
            }
            session.id = id;
            expired.push(holder);
            delegation_holders.contains(&holder)
        });
        expired
    }
}
