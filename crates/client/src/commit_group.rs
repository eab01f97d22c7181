//! Commits the edits that a call [depends on](crate::dependencies).
//!
//! If a program writes two files in turn, neither can be committed first: each has edits that depend on the other's. So
//! the files are flushed at one instant, and committed in one transaction.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::future::{join_all, try_join_all};
use pandofs_protocol::limits::MAX_GROUP_COMMIT_COUNT;
use pandofs_protocol::{Call, CommitOutcome, GroupOutcome, Reply};
use pandofs_runtime::probe;
use tokio::sync::Mutex;

use crate::commit::{CommitCall, PendingCommit};
use crate::connection::{CALL_TIMEOUT, Connection, PendingCall};
use crate::dependencies::{Barrier, Trigger, is_transient};
use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::{Client, Error};

/// The maximum delay before a stale commit is repeated grows by this much with each attempt.
const REBASE_DELAY_STEP: Duration = Duration::from_micros(500);
/// A file that waits longer for data from another site delays only the calls that evidently depend on it.
pub(crate) const STALL_TIME: Duration = Duration::from_millis(500);
/// After this many attempts, a group no longer grows by the files that were edited while it waited for its locks.
const MAX_REGROUP_COUNT: u32 = 8;
/// After this many write-backs, edits are committed without waiting for further stores.
const MAX_WRITE_BACK_COUNT: u32 = 8;
/// A call waits this often for the first writes of truncated files, before it commits them as empty ones.
const MAX_FIRST_WRITE_WAIT_COUNT: u32 = 500;
const FIRST_WRITE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A [`Call::CommitGroup`], and its result once that is known. Any of its files can be the first to ask for it.
pub(crate) struct GroupCall(Mutex<(PendingCall, Option<Result<GroupOutcome, Error>>)>);

impl GroupCall {
    pub async fn inspect_call<T>(&self, inspect: impl FnOnce(&PendingCall) -> T) -> T {
        inspect(&self.0.lock().await.0)
    }

    /// The result of the commit at `index`, as if it had been sent alone. `None` if another one was refused.
    pub async fn get_result(&self, connection: &Connection, index: usize) -> Option<Result<Reply, Error>> {
        let (call, result) = &mut *self.0.lock().await;
        if result.is_none() {
            match connection.send_call(call).await {
                Err(error @ Error::OutcomeUnknown { .. }) => return Some(Err(error)),
                reply => *result = Some(reply.and_then(|reply| expect_reply!(reply, CommitGroup))),
            }
        }
        let outcome = match result.as_ref()? {
            Ok(GroupOutcome::Committed(files)) => {
                files.get(index).map(|attributes| CommitOutcome::Committed(*attributes)).ok_or(Error::UnexpectedReply)
            }
            Ok(GroupOutcome::Refused(refusals)) => {
                refusals.iter().find(|(refused, _)| *refused == index)?.1.clone().map_err(Error::from)
            }
            Err(error) => Err(*error),
        };
        Some(outcome.map(Reply::Commit))
    }
}

enum Attempt {
    Saved,
    /// A node has refused a commit, which is now rebased, or an append is incomplete.
    Refused,
    /// The group is not the one to commit any more.
    Outdated,
    /// A file of the group has just been truncated.
    AwaitsFirstWrite,
    /// An edit of the group can have followed stores that the client lacks.
    AwaitsStores,
}

/// The [write-backs](crate::mapped_stores) of one barrier.
#[derive(Default)]
struct WriteBacks {
    count: u32,
    pauses: Vec<Rc<()>>,
}

impl Client {
    /// Saves all edits of `state` that were made before the call, with their dependencies. After an error they are kept,
    /// and a later call can save them.
    pub(crate) async fn commit_edits(&self, state: &Rc<FileState>, trigger: Trigger) -> Result<(), Error> {
        if !state.is_dirty() {
            return Ok(());
        }
        if state.is_private.get() {
            // A merge can have given the file a name again.
            self.check_location(&Rc::downgrade(state)).await?;
        }
        self.wait_for_dependencies(trigger, Some(state)).await?;
        state.check_not_fenced()?;
        if state.is_private.get() && state.editor.needs_commit() {
            // No version is needed, but the edits must not accumulate in memory.
            let mut unresolved = state.version_lock.lock().await;
            self.send_commit(state, &mut unresolved).await?;
            state.editor.mark_committed(state.editor.flush().await?);
            state.has_edits_in_base.set(true);
        }
        Ok(())
    }

    /// Saves the edits on which a rename by this thread would depend.
    pub async fn sync_earlier_edits(&self) -> Result<(), Error> {
        self.commit_earlier_edits(Trigger::Call).await
    }

    /// Saves the edits on which a change depends that this thread is about to make.
    pub(crate) async fn commit_earlier_edits(&self, trigger: Trigger) -> Result<(), Error> {
        self.wait_for_dependencies(trigger, None).await.map_err(|error| match error {
            // The change itself has not been sent.
            Error::OutcomeUnknown { shard } => Error::Unavailable { shard },
            error => error,
        })
    }

    async fn wait_for_dependencies(&self, trigger: Trigger, target: Option<&Rc<FileState>>) -> Result<(), Error> {
        if let Some(model) = self.shared.process_model.get().filter(|_| trigger != Trigger::Edit) {
            model.write_back_mappings(self.thread, target.map(|state| state.id)).await;
        }
        let deferred_ids = &RefCell::default();
        let barrier = Barrier { trigger, target, last_number: self.shared.files.get_last_number(), deferred_ids };
        let (runtime, mut deadline, mut attempt_count, mut regroup_count) = (self.get_runtime(), None, 0, 0);
        let (mut wait_count, mut write_backs) = (0, WriteBacks::default());
        loop {
            let group = self.select_group(barrier);
            if group.is_empty() {
                return Ok(());
            }
            let (may_grow, may_wait) = (regroup_count < MAX_REGROUP_COUNT, wait_count < MAX_FIRST_WRITE_WAIT_COUNT);
            match Box::pin(self.commit_group(barrier, &group, may_grow, may_wait, &mut write_backs)).await {
                Ok(Attempt::AwaitsStores) => {
                    write_backs.pauses = Box::pin(self.write_back_earlier_stores(barrier, &group)).await;
                    write_backs.count += 1;
                }
                Ok(Attempt::AwaitsFirstWrite) => {
                    runtime.sleep(FIRST_WRITE_POLL_INTERVAL).await;
                    wait_count += 1;
                }
                Ok(Attempt::Saved) => write_backs.count = 0,
                Ok(Attempt::Outdated) => regroup_count += 1,
                Ok(Attempt::Refused) => {
                    let now = runtime.get_monotonic_time();
                    if now >= *deadline.get_or_insert(now + CALL_TIMEOUT) {
                        return Err(Error::Contended);
                    }
                    if attempt_count > 0 {
                        runtime.sleep_with_jitter(REBASE_DELAY_STEP * attempt_count).await;
                    }
                    attempt_count += 1;
                }
                Err(error) if is_transient(error) || self.needs_all_files(barrier, &group) => return Err(error),
                Err(_) => {}
            }
        }
    }

    /// The next files to commit, in the order of their locks.
    fn select_group(&self, barrier: Barrier) -> Vec<Rc<FileState>> {
        let mut dependencies = self.list_dependencies(barrier);
        dependencies.sort_by_key(|state| (barrier.is_target(state), state.origins.first_number.get()));
        let mut group: Vec<Rc<FileState>> = Vec::new();
        for state in dependencies {
            let is_same_file = |other: &Rc<FileState>| other.get_inode() == state.get_inode();
            if group.len() == MAX_GROUP_COMMIT_COUNT || group.iter().any(is_same_file) {
                break;
            }
            group.push(state);
        }
        group.sort_by_key(|state| state.id);
        group
    }

    fn needs_all_files(&self, barrier: Barrier, group: &[Rc<FileState>]) -> bool {
        let dependencies = self.list_dependencies(barrier);
        group.iter().all(|state| contains_state(&dependencies, state))
    }

    /// If `step` is slow and there are `remote_files`, whose data it may be waiting for, this marks those as stalled, drops
    /// `step` and returns `None`.
    async fn run_step<T>(&self, remote_files: Vec<&Rc<FileState>>, step: impl Future<Output = T>) -> Option<T> {
        if remote_files.is_empty() {
            return Some(step.await);
        }
        let output = self.get_runtime().run_with_timeout(STALL_TIME, step).await.ok();
        for state in remote_files.iter().filter(|state| output.is_none() && state.editor.may_lack_chunks()) {
            state.origins.is_stalled.set(true);
        }
        output
    }

    async fn commit_group(
        &self,
        barrier: Barrier<'_>,
        group: &[Rc<FileState>],
        may_grow: bool,
        may_wait: bool,
        write_backs: &mut WriteBacks,
    ) -> Result<Attempt, Error> {
        // No other file stays locked while one waits for another site.
        for state in group.iter().filter(|state| group.len() > 1 && state.origins.is_stalled.get()) {
            let mut unresolved = state.version_lock.lock().await;
            self.send_member_commit(state, &mut unresolved).await?;
            if state.is_savable() {
                state
                    .editor
                    .flush()
                    .await
                    .map_err(Error::from)
                    .inspect_err(|&error| state.origins.record_failure(error))?;
            }
        }
        let may_stall = |state: &&Rc<FileState>| {
            let is_sole_target = group.len() == 1 && barrier.is_target(state);
            !is_sole_target && !state.origins.is_stalled.get() && state.editor.may_lack_chunks()
        };
        let lock_files = async {
            let mut members = Vec::new();
            for state in group {
                members.push((state, state.version_lock.lock().await));
            }
            members
        };
        let Some(mut members) = self.run_step(group.iter().filter(may_stall).collect(), lock_files).await else {
            return Ok(Attempt::Outdated);
        };
        for (state, unresolved) in &mut members {
            self.send_member_commit(state, unresolved).await?;
        }
        if let Some(state) = self.wait_for_appends(barrier.trigger, group).await {
            state.origins.is_stalled.set(true);
            return Ok(Attempt::Refused);
        }

        // There is no suspension from here to the first poll of each flush.
        let current = self.select_group(barrier);
        members.retain(|(state, _)| contains_state(&current, state));
        if members.is_empty() || may_grow && members.len() < current.len() {
            return Ok(Attempt::Outdated);
        }
        let needs_write_back = members.iter().any(|(state, _)| state.earlier_stores.needs_write_back());
        if needs_write_back && write_backs.count < MAX_WRITE_BACK_COUNT {
            return Ok(Attempt::AwaitsStores);
        }
        write_backs.pauses.clear();
        if may_wait && members.iter().any(|(state, _)| self.awaits_first_write(barrier, state)) {
            return Ok(Attempt::AwaitsFirstWrite);
        }
        let flush_files = try_join_all(
            members
                .iter()
                .map(|(state, _)| self.flush_edits(state).inspect_err(|&error| state.origins.record_failure(error))),
        );
        let Some(flushes) = self.run_step(current.iter().filter(may_stall).collect(), flush_files).await else {
            return Ok(Attempt::Outdated);
        };
        let (commits, flushes): (Vec<_>, Vec<_>) = flushes?.into_iter().unzip();

        let mut commits = Vec::from_iter(members.iter().map(|(state, _)| state.writer.borrow().clone()).zip(commits));
        let calls = if commits.len() == 1 {
            let (credentials, commit) = commits.remove(0);
            vec![CommitCall::Single(self.create_call(credentials, Call::Commit(commit)))]
        } else {
            probe!("client.files_committed_together");
            // All the groups of each writer can exceed the size of a message.
            for ((credentials, _), (state, _)) in commits.iter_mut().zip(&members) {
                let file_gid = state.get_attributes().gid;
                credentials.groups.retain(|&gid| gid == file_gid);
            }
            let call = self.create_call(self.credentials.clone(), Call::CommitGroup(commits));
            let call = Rc::new(GroupCall(Mutex::new((call, None))));
            (0..members.len()).map(|index| CommitCall::Member(call.clone(), index)).collect()
        };
        for (((_, unresolved), call), flush) in members.iter_mut().zip(calls).zip(flushes) {
            **unresolved = Some(PendingCommit { call, flush });
        }
        // Only the first member waits for the call, so that an unknown outcome costs one timeout.
        let ((state, unresolved), others) = members.split_first_mut().expect("the group is not empty");
        let first = self.send_member_commit(state, unresolved).await;
        if let Err(error @ Error::OutcomeUnknown { .. }) = first {
            return Err(error);
        }
        let others =
            join_all(others.iter_mut().map(|(state, unresolved)| self.send_member_commit(state, unresolved))).await;
        let is_saved = others.into_iter().try_fold(first?, |is_saved, result| result.map(|other| is_saved && other))?;
        Ok(if is_saved { Attempt::Saved } else { Attempt::Refused })
    }

    async fn send_member_commit(
        &self,
        state: &Rc<FileState>,
        unresolved: &mut Option<PendingCommit>,
    ) -> Result<bool, Error> {
        self.send_commit(state, unresolved).await.inspect_err(|&error| state.origins.record_failure(error))
    }
}

fn contains_state(states: &[Rc<FileState>], state: &Rc<FileState>) -> bool {
    states.iter().any(|other| Rc::ptr_eq(other, state))
}
