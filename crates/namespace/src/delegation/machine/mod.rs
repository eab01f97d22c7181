//! What the leader of one shard knows in one term about holders, waiters and watchers, as a pure state machine.
//!
//! A call that must wait gets a [`Wait`], and presents its event again afterwards. So each decision follows from the current
//! state, and a lost or repeated call needs no rule of its own. The machine learns of delegations only from applied rows.

mod file;
mod sessions;
#[cfg(test)]
mod tests;
mod watches;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pandofs_protocol::timing::{LeaderTimeouts, WRITE_LEASE};
use pandofs_protocol::{BlockingHolder, BufferId, Epoch, HolderId, Inode, Recall, Sequence};
use pandofs_store::LockId;

use self::file::FileState;
use self::sessions::Sessions;
use self::watches::Watches;
use super::{Candidate, CommitFacts, DelegationRow, RowChange};

/// What a call can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Signal {
    /// The holder has a new recall.
    Poll(HolderId),
    /// The holder has served a recall.
    Served(HolderId),
    /// The call with this ticket may be able to proceed.
    Waiter(HolderId, u64),
    /// The delegation or the readers of the file have changed.
    File(Inode),
    /// The locks of the file or their queue have changed.
    Locks(Inode),
    /// A watcher of the previous leader has finished its reports.
    Reports,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Wait {
    pub signal: Signal,
    pub deadline: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct WatchRequest {
    pub inode: Inode,
    pub holder: HolderId,
    pub buffer: BufferId,
    pub ticket: u64,
    pub has_pages: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ReadRequest {
    pub inode: Inode,
    pub holder: Option<HolderId>,
    /// Identifies the call. Only a later recall covers the stores from before it.
    pub arrival: Sequence,
    pub needs_pages: bool,
}

#[derive(Clone, Debug)]
pub(super) enum Event {
    /// Any request of the holder has arrived.
    Heard(HolderId),
    /// A poll has arrived, with the description of its holder.
    Polled(HolderId, String),
    /// A poll asks for the recalls after `received`.
    TakeRecalls {
        holder: HolderId,
        received: Sequence,
    },
    Served(HolderId, Sequence),
    /// The holder is late with an answer to the leader of some shard.
    Probe(HolderId),
    /// A grant starts or renews a watch.
    Watch(WatchRequest),
    /// The watched buffer reads through a page cache.
    ReaderFound(WatchRequest),
    /// The running change can have refreshed the other watchers already.
    WatchDuringChange(WatchRequest),
    /// A report does, so the watcher can have missed changes.
    LateWatch {
        request: WatchRequest,
        is_outdated: bool,
    },
    /// A holder has more watches to report than its poll could carry.
    WatchesPending,
    /// A poll that waits for recalls has named this session. A holder reports its watches once it knows the current one.
    SessionReported(HolderId, Option<Sequence>),
    Unwatch {
        holder: HolderId,
        buffer: BufferId,
        ticket: u64,
    },
    Cancel {
        inode: Inode,
        holder: HolderId,
        ticket: u64,
    },
    Acquire {
        inode: Inode,
        candidate: Candidate,
        epoch: Option<Epoch>,
        may_queue: bool,
    },
    Read(ReadRequest),
    /// Must follow a read that has had to wait.
    ReadEnded(ReadRequest),
    /// A response gives the content of the file to the holder.
    ContentSent(Inode, Option<HolderId>),
    /// A call needs the stored locks of the file to be complete.
    NeedLocks {
        inode: Inode,
        holder: Option<HolderId>,
        is_waiter: bool,
    },
    /// The file must have no delegation.
    Recall(Inode),
    /// A transaction is about to change the file that `lock` protects.
    Changing {
        lock: LockId,
        author: Option<HolderId>,
        changes_content: bool,
    },
    /// The reply to a commit starts to wait. `timestamp` orders the commits that were announced in an earlier term.
    Committed {
        inode: Inode,
        author: HolderId,
        timestamp: u64,
    },
    RowApplied(Inode, Option<DelegationRow>),
    /// Must follow each [`Decision::ChangeRows`], for each file.
    RowChangeEnded(Inode),
    /// Periodic.
    Sweep,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Proceed,
    Wait(Wait),
    /// Run these transactions, and present the event again.
    ChangeRows(Vec<RowChange>),
    Grant(DelegationRow),
    /// The call is cancelled or may not queue.
    Busy,
    Fenced,
    Deliver(Vec<Recall>),
}

#[derive(Debug)]
pub(super) struct Actions {
    pub decision: Decision,
    pub signals: Vec<Signal>,
}

/// What the parts of the machine share during one event.
struct Context<'a> {
    now: Duration,
    timeouts: &'a LeaderTimeouts,
    signals: Vec<Signal>,
}

pub(super) struct Machine {
    timeouts: LeaderTimeouts,
    /// Until when the watchers of the previous leader can still report.
    report_deadline: Duration,
    /// The same for each holder that has reached this leader in that time, and has yet to report.
    holder_report_deadlines: BTreeMap<HolderId, Duration>,
    sessions: Sessions,
    watches: Watches,
    files: BTreeMap<Inode, FileState>,
}

impl Machine {
    /// `rows` are those of earlier terms. The time starts at zero.
    pub fn new(term: u64, timeouts: LeaderTimeouts, rows: impl Iterator<Item = (Inode, DelegationRow)>) -> Self {
        let (mut sessions, mut files) = (Sessions::new(term), BTreeMap::new());
        for (inode, row) in rows {
            sessions.open_session(row.holder, Duration::ZERO);
            files.insert(inode, FileState::inherit_row(inode, row));
        }
        let report_deadline = if term > 1 { timeouts.watcher } else { Duration::ZERO };
        Self {
            timeouts,
            report_deadline,
            holder_report_deadlines: BTreeMap::new(),
            sessions,
            watches: Watches::default(),
            files,
        }
    }

    pub fn handle_event(&mut self, event: Event, now: Duration) -> Actions {
        let timeouts = self.timeouts;
        let mut context = Context { now, timeouts: &timeouts, signals: Vec::new() };
        let decision = self.decide_event(event, &mut context);
        Actions { decision, signals: context.signals }
    }

    fn decide_event(&mut self, event: Event, context: &mut Context) -> Decision {
        match event {
            Event::Heard(holder) => self.sessions.record_message(holder, context.now),
            Event::Polled(holder, description) => self.sessions.record_poll(holder, description, context.now),
            Event::TakeRecalls { holder, received } => return self.sessions.take_recalls(holder, received, context),
            Event::Served(holder, sequence) => {
                if let Some(recall) = self.sessions.remove_recall(holder, sequence, context) {
                    self.update_file(recall.inode, |file, _| file.record_served(sequence, context));
                }
            }
            Event::Probe(holder) => self.sessions.probe_holder(holder, context),
            Event::Watch(request) => self.watches.insert_watch(request, &mut self.sessions, context),
            Event::ReaderFound(request) => self.watches.record_reader(request.inode, (request.holder, request.buffer)),
            Event::WatchDuringChange(request) => {
                self.watches.insert_watch(request, &mut self.sessions, context);
                // The change can be a merge.
                self.refresh_watcher(request.inode, request.holder, true, context);
            }
            Event::LateWatch { request, is_outdated } => {
                self.watches.insert_watch(request, &mut self.sessions, context);
                if request.has_pages {
                    self.watches.record_reader(request.inode, (request.holder, request.buffer));
                }
                if is_outdated || self.is_mapped_by_other(request.inode, Some(request.holder)) {
                    self.watches.recall_late_watch(request, is_outdated, &mut self.sessions, context);
                }
            }
            Event::WatchesPending => {
                self.report_deadline = self.report_deadline.max(self.extend_report_deadline(context.now));
            }
            Event::SessionReported(holder, session) if session != Some(self.get_session(holder)) => {
                let deadline = self.extend_report_deadline(context.now);
                self.holder_report_deadlines.extend((context.now < deadline).then_some((holder, deadline)));
            }
            Event::SessionReported(holder, _) => {
                context.signals.extend(self.holder_report_deadlines.remove(&holder).map(|_| Signal::Reports));
            }
            Event::Unwatch { holder, buffer, ticket } => self.watches.remove_watch(holder, buffer, ticket),
            Event::Cancel { inode, holder, ticket } => {
                self.sessions.cancel_ticket(holder, ticket, context.now);
                if self.files.get(&inode).is_some_and(|file| file.has_waiting_writer(holder)) {
                    self.refresh_watcher(inode, holder, false, context);
                }
                self.update_file(inode, |file, _| file.cancel_waiter(holder, ticket, context));
                context.signals.extend([Signal::Waiter(holder, ticket), Signal::Locks(inode)]);
            }
            Event::Acquire { candidate, .. } if self.is_cancelled(candidate.holder, candidate.ticket) => {
                return Decision::Busy;
            }
            Event::Acquire { inode, candidate, epoch, may_queue } => {
                let decision = self.update_file(inode, |file, sessions| {
                    file.acquire_delegation(candidate, epoch, may_queue, sessions, context)
                });
                if candidate.may_map && matches!(decision, Decision::Grant(_)) {
                    self.watches.recall_pages(inode, Some(candidate.holder), &mut self.sessions, context);
                }
                return decision;
            }
            Event::Read(request) => {
                return self.update_file(request.inode, |file, sessions| file.admit_reader(request, sessions, context));
            }
            Event::ReadEnded(request) => self.update_file(request.inode, |file, _| file.end_read(request, context)),
            Event::ContentSent(inode, holder) => {
                self.files.get_mut(&inode).into_iter().for_each(|file| file.record_reader(holder));
            }
            Event::NeedLocks { inode, holder, is_waiter } => {
                return self
                    .update_file(inode, |file, sessions| file.recall_locks(holder, is_waiter, sessions, context));
            }
            Event::Recall(inode) => {
                return self.update_file(inode, |file, sessions| file.remove_holder(sessions, context));
            }
            Event::Changing { lock, author, changes_content } => {
                for inode in self.watches.list_inodes(lock) {
                    if changes_content {
                        self.watches.recall_pages(inode, author, &mut self.sessions, context);
                    }
                    let committer = author.filter(|_| changes_content);
                    if let Some(committer) = committer {
                        self.watches.waive_refreshes(inode, committer, &mut self.sessions, context);
                    }
                    let file = self.files.get(&inode).filter(|_| committer.is_some());
                    let is_exempt = |holder, has_reader: bool| {
                        Some(holder) == author
                            || !has_reader && file.is_some_and(|file| file.has_waiting_writer(holder))
                    };
                    let is_merge = changes_content && author.is_none();
                    self.watches.refresh_watchers(inode, is_merge, is_exempt, &mut self.sessions, context);
                    if let Some(file) = self.files.get_mut(&inode).filter(|_| changes_content) {
                        file.record_commit(author);
                    }
                }
            }
            Event::Committed { inode, author, timestamp } => {
                self.watches.record_inherited_commit(inode, author, timestamp, context);
            }
            Event::RowApplied(inode, row) => {
                let is_new_epoch = self.get_row(inode).map(|row| row.epoch) != row.map(|row| row.epoch);
                if let Some(DelegationRow { holder, buffer, may_map, .. }) = row.filter(|_| is_new_epoch) {
                    let request = WatchRequest { inode, holder, buffer, ticket: 0, has_pages: true };
                    self.watches.insert_watch(request, &mut self.sessions, context);
                    if may_map {
                        self.watches.record_reader(inode, (holder, buffer));
                    }
                }
                self.update_file(inode, |file, sessions| file.apply_row(row, sessions, context));
            }
            Event::RowChangeEnded(inode) => self.update_file(inode, |file, _| file.end_row_change(context)),
            Event::Sweep => return Decision::ChangeRows(self.sweep_state(context)),
        }
        Decision::Proceed
    }

    fn get_report_deadline(&self) -> Duration {
        self.holder_report_deadlines.values().copied().fold(self.report_deadline, Duration::max)
    }

    /// The deadline of a report that is announced at `now`. It is zero once the wait for reports has ended.
    fn extend_report_deadline(&self, now: Duration) -> Duration {
        if now < self.get_report_deadline() { WRITE_LEASE.min(now + self.timeouts.watcher) } else { Duration::ZERO }
    }

    fn refresh_watcher(&mut self, inode: Inode, holder: HolderId, is_merge: bool, context: &mut Context) {
        self.watches.refresh_watchers(inode, is_merge, |other, _| other != holder, &mut self.sessions, context);
    }

    fn update_file<T>(&mut self, inode: Inode, update: impl FnOnce(&mut FileState, &mut Sessions) -> T) -> T {
        let file = self.files.entry(inode).or_insert_with(|| FileState::new(inode));
        let output = update(file, &mut self.sessions);
        if file.is_unused() {
            self.files.remove(&inode);
        }
        output
    }

    fn sweep_state(&mut self, context: &mut Context) -> Vec<RowChange> {
        let holders = BTreeSet::from_iter(self.files.values().filter_map(|file| Some(file.get_row()?.holder)));
        for holder in self.sessions.expire_sessions(&holders, context) {
            self.watches.remove_holder(holder);
        }
        let mut changes = Vec::new();
        self.files.retain(|_, file| {
            let is_watched = file.get_row().is_some_and(|row| self.watches.has_watch(row.holder, row.buffer));
            changes.extend(file.sweep_state(is_watched, &mut self.sessions, context));
            !file.is_unused()
        });
        changes
    }

    /// It exceeds that of each earlier recall, and is below that of each later one.
    pub fn allocate_sequence(&mut self) -> Sequence {
        self.sessions.allocate_sequence()
    }

    pub fn get_session(&self, holder: HolderId) -> Sequence {
        self.sessions.get_id(holder)
    }

    pub fn get_heard_time(&self, holder: HolderId) -> Duration {
        self.sessions.get_heard_time(holder)
    }

    pub fn get_row(&self, inode: Inode) -> Option<DelegationRow> {
        self.files.get(&inode)?.get_row()
    }

    pub fn is_cancelled(&self, holder: HolderId, ticket: u64) -> bool {
        self.sessions.is_cancelled(holder, ticket)
    }

    pub fn is_mapped_by_other(&self, inode: Inode, holder: Option<HolderId>) -> bool {
        self.files.get(&inode).is_some_and(|file| file.is_mapped_by_other(holder))
    }

    /// Until when a `stat` waits in its call. A repeated call needs another flush, so it could not outlast a slow one.
    pub fn get_flush_deadline(&self, inode: Inode) -> Duration {
        let recalled_at = self.files.get(&inode).and_then(FileState::get_reader_recall_time);
        recalled_at.map_or(Duration::ZERO, |time| time + self.timeouts.flush)
    }

    /// Whether the holder of the delegation of `inode` can have unsaved edits.
    pub fn is_edited(&self, inode: Inode) -> bool {
        self.files.get(&inode).is_some_and(|file| file.is_edited())
    }

    pub fn list_delegated_inodes(&self) -> Vec<Inode> {
        self.files.iter().filter_map(|(&inode, file)| file.get_row().map(|_| inode)).collect()
    }

    pub fn has_watches(&self) -> bool {
        !self.watches.is_empty()
    }

    pub fn has_reader(&self, inode: Inode) -> bool {
        self.watches.has_reader(inode)
    }

    pub fn list_watched_inodes(&self, lock: LockId) -> Vec<Inode> {
        self.watches.list_inodes(lock)
    }

    /// The recalls of pages for which a change of `inode` by `author` waits.
    pub fn list_page_recalls(&self, inode: Inode, author: Option<HolderId>) -> Vec<(HolderId, Sequence)> {
        self.watches.list_page_recalls(inode).filter(|&(holder, _)| Some(holder) != author).collect()
    }

    /// The recalls for which the reply to that change waits.
    pub fn list_refreshes(&self, inode: Inode, author: Option<HolderId>) -> Vec<(HolderId, Sequence)> {
        self.watches.list_refreshes(inode, false).filter(|&(holder, _)| Some(holder) != author).collect()
    }

    /// The watchers of the previous leader have been silent since the start of the term. Until they count as stopped, they can
    /// still report a watch.
    pub fn find_term_start_wait(&self, now: Duration) -> Option<Wait> {
        let deadline = self.get_report_deadline();
        (now < deadline).then_some(Wait { signal: Signal::Reports, deadline })
    }

    /// The recalls for which a reply waits that shows `inode` to `reader`. A merge has no reply that could wait instead.
    pub fn list_merge_refreshes(&self, inode: Inode, reader: Option<HolderId>) -> Vec<(HolderId, Sequence)> {
        self.watches.list_refreshes(inode, true).filter(|&(holder, _)| Some(holder) != reader).collect()
    }

    /// Whether `holder` has not served a refresh of `inode`. It serves them concurrently, so the last can end before an earlier one.
    pub fn is_refreshing(&self, inode: Inode, holder: HolderId) -> bool {
        self.watches.list_holder_recalls(inode, holder).any(|sequence| self.sessions.is_pending(holder, sequence))
    }

    /// Returns `None` once each of `recalls` is served, or its watcher has stopped.
    pub fn find_watcher_wait(&self, recalls: &[(HolderId, Sequence)], now: Duration) -> Option<Wait> {
        recalls.iter().find_map(|&(holder, sequence)| {
            let deadline = self.sessions.get_service_deadline(holder, sequence, self.timeouts.watcher)?;
            (now < deadline).then_some(Wait { signal: Signal::Served(holder), deadline })
        })
    }

    /// The same for a commit by `author`. A later committer has the version, and can be waiting for a refresh of `author`.
    pub fn find_commit_wait(
        &self,
        inode: Inode,
        author: HolderId,
        recalls: &[(HolderId, Sequence)],
        now: Duration,
    ) -> Option<Wait> {
        let committers = self.watches.list_later_committers(inode, author);
        let mut awaited_recalls = recalls.iter().filter(|(holder, _)| !committers.contains(holder));
        awaited_recalls.find_map(|&recall| self.find_watcher_wait(&[recall], now))
    }

    /// When the other shards should probe `holder`, for which a call waits. A running watcher is heard more often.
    pub fn find_probe_time(&self, holder: HolderId) -> Option<Duration> {
        self.sessions.find_probe_time(holder, self.timeouts.watcher / 3)
    }

    /// Like [`Self::find_watcher_wait`], but a running watcher gets no more time than a stopped one. It is for transactions,
    /// which hold locks.
    pub fn find_proposal_wait(&self, recalls: &[(HolderId, Sequence)], now: Duration) -> Option<Wait> {
        recalls.iter().find_map(|&(holder, sequence)| {
            let deadline = self.sessions.get_wait_start(holder, sequence)? + self.timeouts.watcher;
            (now < deadline).then_some(Wait { signal: Signal::Served(holder), deadline })
        })
    }

    pub fn get_commit_facts(&self, inode: Inode, now: Duration) -> CommitFacts {
        self.files.get(&inode).map(|file| file.get_commit_facts(now)).unwrap_or_default()
    }

    pub fn list_blocking_holders(&self, now: Duration) -> Vec<BlockingHolder> {
        self.files.values().filter_map(|file| file.find_blocking_holder(&self.sessions, now)).collect()
    }
}
