//! Commits the unsaved edits of all files before, or together with, a change that others can see.
//!
//! If a program writes two files in turn, each has edits that depend on the other's. So they are committed in one transaction.
//! A client has one such transaction in flight, which its callers share. With a [limited order](super::order_scope), each
//! group of sessions has one.
//!
//! A file is *stalled* if its commit has failed or is slow. It then delays only the changes of the users who have had it open
//! since its edits, or who belong to its job and may read it. It also *blocks* their later edits of other files. A *probe* tests
//! whether it can be saved again.

use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use pandofs_protocol::limits::MAX_GROUP_COMMIT_COUNT;
use pandofs_protocol::{BufferId, Disposition};

use super::buffer::{Activity, ActivityGuard, Buffer};
use super::kept_edits::NamedInode;
use super::state::Level;
use crate::{Client, Error, ThreadId};

/// The maximum delay before a refused commit is repeated grows by this much with each attempt.
const RETRY_DELAY_STEP: Duration = Duration::from_micros(500);

/// The upload of a file with more unsaved bytes can take longer than a commit.
const MAX_SHARED_COMMIT_BYTES: u64 = 256 << 10;

/// Each takes a thread of a mount.
const MAX_CONCURRENT_COLLECTIONS: usize = 64;

/// What one call waits for.
pub(crate) struct Barrier {
    goal: Goal,
    /// Not set for an edit, for which the kernel can have locked pages.
    collects_stores: bool,
    covers_all_sessions: bool,
    /// Whether the kernel can have locked files for the change, as for a rename.
    may_lock_files: bool,
    /// What the change renames or links.
    named_inode: Option<NamedInode>,
}

enum Goal {
    /// A change by this user follows. Without one, it waits for no stalled file.
    Change(Option<u32>),
    /// A removal by this user follows. It can free space, and so waits for a stalled file only after an outage.
    Removal(u32),
    AllFiles,
    Save(Rc<Buffer>),
    /// A recall, which no other stalled file delays.
    Recall(Rc<Buffer>, Disposition),
}

impl Barrier {
    fn new(goal: Goal) -> Self {
        Self { goal, collects_stores: true, covers_all_sessions: false, may_lock_files: false, named_inode: None }
    }

    pub(crate) fn for_change(uid: Option<u32>) -> Self {
        Self::new(Goal::Change(uid))
    }

    pub(crate) fn for_removal(uid: u32) -> Self {
        Self::new(Goal::Removal(uid))
    }

    pub(super) fn for_save(buffer: &Rc<Buffer>) -> Self {
        Self::new(Goal::Save(buffer.clone()))
    }

    /// With [`Disposition::Return`], the buffer must be suspended and have no pages.
    pub(super) fn for_recall(buffer: &Rc<Buffer>, disposition: Disposition) -> Self {
        Self::new(Goal::Recall(buffer.clone(), disposition))
    }

    pub(super) fn with_stores(self, collects_stores: bool) -> Self {
        Self { collects_stores, ..self }
    }

    pub(super) fn with_all_sessions(self) -> Self {
        Self { covers_all_sessions: true, ..self }
    }

    pub(crate) fn with_locked_files(self, may_lock_files: bool) -> Self {
        Self { may_lock_files, ..self }
    }

    pub(crate) fn with_named_inode(self, named_inode: Option<NamedInode>) -> Self {
        Self { named_inode, ..self }
    }

    /// Whether a change by `uid` can give a new path to the kept edits of `file`.
    fn publishes_kept_edits(&self, file: &DirtyFile, uid: u32) -> bool {
        let is_named = match self.named_inode {
            None => false,
            Some(NamedInode::File(inode)) => file.buffer.get_inode() == inode,
            Some(NamedInode::Directory) => file.delays_user(uid),
        };
        is_named && file.buffer.has_kept_edits()
    }

    fn get_target(&self) -> Option<&Rc<Buffer>> {
        match &self.goal {
            Goal::Save(buffer) | Goal::Recall(buffer, _) => Some(buffer),
            Goal::Change(_) | Goal::Removal(_) | Goal::AllFiles => None,
        }
    }

    fn is_target(&self, file: &DirtyFile) -> bool {
        self.get_target().is_some_and(|target| target.id == file.buffer.id)
    }

    /// Splits `files` into those that the next transaction commits, and those that must pass a probe before the barrier ends.
    /// `last_number` is that of the last edit before the call.
    fn plan_commit<'a>(&self, files: &'a [DirtyFile], mut last_number: u64) -> [Vec<&'a DirtyFile>; 2] {
        let stalled = Vec::from_iter(files.iter().filter(|file| file.is_stalled));
        let target = files.iter().find(|file| self.is_target(file) && file.first_number <= last_number);
        if self.get_target().is_some() && target.is_none() {
            return Default::default();
        }
        let is_recalled = |file| matches!(self.goal, Goal::Recall(..)) && self.is_target(file);
        let is_required = |file: &&DirtyFile| match self.goal {
            Goal::Change(None) => false,
            Goal::Change(Some(uid)) => {
                let is_needed_by = |other: &DirtyFile| other.buffer.id == file.buffer.id || file.blocks(other);
                file.first_number <= last_number
                    && (file.delays_change(uid)
                        || files.iter().any(|other| self.publishes_kept_edits(other, uid) && is_needed_by(other)))
            }
            Goal::Removal(uid) => {
                file.first_number <= last_number
                    && file.error.is_some_and(Error::is_transient)
                    && file.delays_change(uid)
            }
            Goal::AllFiles => file.first_number <= last_number,
            Goal::Save(_) => self.is_target(file) || target.is_some_and(|target| file.blocks(target)),
            Goal::Recall(..) => self.is_target(file),
        };
        let required = Vec::from_iter(stalled.iter().copied().filter(is_required));
        // A commit saves all edits of a file, also those after the call, and so needs what those depend on.
        let mut members = Vec::new();
        for file in files
            .iter()
            .filter(|file| !file.is_stalled && (is_recalled(file) || !stalled.iter().any(|other| other.blocks(file))))
        {
            if file.first_number <= last_number && members.len() < MAX_GROUP_COMMIT_COUNT {
                last_number = last_number.max(file.last_number);
                members.push(file);
            }
        }
        members.sort_by_key(|file| !self.is_target(file));
        [members, required]
    }
}

/// A buffer with savable edits.
struct DirtyFile {
    buffer: Rc<Buffer>,
    first_number: u64,
    last_number: u64,
    writer_uid: u32,
    is_stalled: bool,
    /// That of the last attempt to save them.
    error: Option<Error>,
    /// Whether they are kept after an error that can last for any time. They then delay only their own jobs.
    is_limited_to_jobs: bool,
    /// Whether that exempts the job of the caller.
    is_caller_exempt: bool,
    /// Whether the file is stalled, and the caller [can rely](Buffer::is_relied_on_by) on its edits.
    has_relying_caller: bool,
}

impl DirtyFile {
    fn new(buffer: Rc<Buffer>, caller: &Client) -> Option<Self> {
        let error = buffer.lock_state().find_error_since(0);
        let is_limited_to_jobs = error.is_some_and(|error| !error.is_transient()) && buffer.has_kept_edits();
        let is_caller_exempt = is_limited_to_jobs && !buffer.list_uninformed_jobs().contains(&caller.find_job());
        let is_stalled = buffer.lock_state().is_stalled();
        let has_relying_caller = is_stalled && buffer.is_relied_on_by(&[caller.find_job()].into(), &caller.credentials);
        let state = buffer.lock_state();
        let (first, last) = (state.iter_batches().next()?, state.get_last_batch()?);
        Some(Self {
            buffer: buffer.clone(),
            first_number: first.first_number,
            last_number: last.last_number,
            writer_uid: last.writer.uid,
            is_stalled,
            error,
            is_limited_to_jobs,
            is_caller_exempt,
            has_relying_caller,
        })
    }

    fn delays_user(&self, uid: u32) -> bool {
        self.buffer
            .lock_state()
            .iter_batches()
            .any(|batch| batch.uids.contains(&uid) && !batch.uninformed_handles.is_empty())
    }

    fn delays_change(&self, uid: u32) -> bool {
        !self.is_caller_exempt && self.delays_user(uid) || self.has_relying_caller
    }

    fn blocks(&self, other: &Self) -> bool {
        // A truncation to zero can free the space that the kept edits need.
        let is_exempt = || {
            other.buffer.editor.get_size() == 0
                || self.buffer.list_uninformed_jobs().is_disjoint(&other.buffer.list_uninformed_jobs())
        };
        let is_relied_on = || {
            let (jobs, writer) = (other.buffer.list_uninformed_jobs(), other.buffer.get_writer());
            other.buffer.editor.get_size() > 0 && self.buffer.is_relied_on_by(&jobs, &writer.credentials)
        };
        self.first_number < other.last_number
            && (self.delays_user(other.writer_uid) && !(self.is_limited_to_jobs && is_exempt()) || is_relied_on())
    }
}

impl Client {
    /// Collects the stores to all mappings, and commits the edits of all open files, as `syncfs` does.
    pub async fn commit_all(&self) -> Result<(), Error> {
        self.wait_for_barrier(Barrier::new(Goal::AllFiles).with_all_sessions()).await?;
        self.shared.open_files.check_copies_saved()
    }

    /// Like [`Self::commit_all`], but it skips the stalled files that this user has not had open.
    pub async fn commit_for_user(&self) -> Result<(), Error> {
        self.wait_for_barrier(Barrier::for_change(Some(self.credentials.uid)).with_all_sessions()).await
    }

    /// Saves the edits on which a rename by this user would depend.
    pub async fn sync_earlier_edits(&self) -> Result<(), Error> {
        self.wait_for_barrier(Barrier::for_change(Some(self.credentials.uid))).await
    }

    /// After an error the edits are kept, and a later call can save them.
    pub(crate) async fn wait_for_barrier(&self, barrier: Barrier) -> Result<(), Error> {
        let table = &self.shared.open_files;
        if barrier.get_target().is_none()
            && table.dirty_ids.borrow().is_empty()
            && table.mappable_ids.borrow().is_empty()
        {
            return Ok(());
        }
        Box::pin(self.run_barrier(&barrier)).await
    }

    async fn run_barrier(&self, barrier: &Barrier) -> Result<(), Error> {
        let (table, runtime) = (&self.shared.open_files, self.get_runtime());
        let returned = match &barrier.goal {
            Goal::Recall(buffer, Disposition::Return) => {
                Some((buffer, buffer.get_epoch(), buffer.start_activity(Activity::Return)))
            }
            _ => None,
        };
        let has_edits = barrier.get_target().is_none_or(|target| target.is_savable());
        if barrier.collects_stores && has_edits && matches!(barrier.goal, Goal::Change(Some(_)) | Goal::Save(_)) {
            self.wait_cancellably(self.wait_for_blocked_stores()).await?;
        }
        let mut pauses =
            if barrier.collects_stores && has_edits { Some(self.collect_all_stores().await) } else { None };
        let (last_number, start_time) = (table.counter.allocate_number(), runtime.get_monotonic_time());
        let (mut attempt_count, mut retry_deadline) = (0, None);
        let mut paused_appends = Vec::<(BufferId, ActivityGuard)>::new();
        loop {
            let files = self.list_ordered_files(barrier);
            let [mut members, required] = barrier
                .plan_commit(&files, last_number)
                .map(|files| Vec::from_iter(files.into_iter().map(|file| file.buffer.clone())));
            let is_saved = members.is_empty() && required.is_empty();
            match &returned {
                Some((buffer, epoch, _)) if is_saved && epoch.is_some() && buffer.get_epoch() == *epoch => {
                    members.push(Rc::clone(buffer))
                }
                _ if is_saved => {
                    return barrier.get_target().map_or(Ok(()), |target| target.check_edits_saved(last_number));
                }
                _ => {}
            }
            let mut awaited = required.iter().chain(barrier.get_target());
            if let Some(error) = awaited.find_map(|buffer| buffer.lock_state().find_error_since(last_number)) {
                return Err(error);
            }
            required.iter().for_each(|buffer| buffer.start_probe());
            table.last_awaited_number.update(|number| number.max(last_number));
            if members.iter().any(|buffer| barrier.get_target().is_none_or(|target| target.id != buffer.id)) {
                self.shared.chunks.shorten_upload_queue();
            }
            let is_busy =
                !is_saved && table.find_session.get().is_none() && table.transaction_slot.borrow().strong_count() > 0
                    || members.iter().any(|buffer| buffer.is_committing.get());
            if members.is_empty() || is_busy {
                let change = table.commits_changed.notified();
                (pauses, paused_appends) = (None, Vec::new());
                change.await;
                continue;
            }
            let now = runtime.get_monotonic_time();
            let is_rewritten = |buffer: &&Rc<Buffer>| {
                barrier.get_target().is_none_or(|target| target.id != buffer.id)
                    && buffer.get_first_write_delay(Some(self.thread)).is_some()
            };
            // A recall holds an inode lock and suspends its file, so an append can be waiting for it.
            let has_running_append = |buffer: &&Rc<Buffer>| {
                barrier.collects_stores
                    && !matches!(barrier.goal, Goal::Recall(..))
                    && buffer.may_have_running_append(self.thread)
                    && paused_appends.iter().all(|(id, _)| *id != buffer.id)
            };
            if let Some(buffer) =
                members.iter().find(is_rewritten).filter(|_| now < start_time + self.get_timeouts().first_write)
            {
                (pauses, paused_appends) = (None, Vec::new());
                buffer.wait_for_first_write(Some(self.thread)).await;
            } else if let Some(buffer) = members.iter().find(has_running_append) {
                pauses = None;
                let timeouts = self.get_timeouts();
                let timeout =
                    if barrier.may_lock_files { timeouts.first_write_of_other_process } else { timeouts.stall };
                paused_appends.push((buffer.id, buffer.pause_after_append(timeout).await));
            } else if barrier.collects_stores && !is_saved && pauses.is_none() {
                pauses = Some(self.collect_all_stores().await);
            } else if attempt_count > 0 && now >= *retry_deadline.get_or_insert(now + self.get_call_timeout()) {
                return Err(Error::Contended);
            } else if self.start_planned_transaction(barrier, members, (!is_saved).then_some(last_number)) {
                (pauses, paused_appends, attempt_count) = (None, Vec::new(), attempt_count + 1);
                if attempt_count > 2 {
                    runtime.sleep_with_jitter(RETRY_DELAY_STEP * attempt_count).await;
                }
            }
        }
    }

    /// Returns `false` if the write of another thread has changed the plan. Without `last_number`, there are no edits to save.
    fn start_planned_transaction(&self, barrier: &Barrier, members: Vec<Rc<Buffer>>, last_number: Option<u64>) -> bool {
        let table = &self.shared.open_files;
        table.counter.pause_other_threads();
        let files = self.list_ordered_files(barrier);
        let is_current = last_number.is_none_or(|number| barrier.plan_commit(&files, number)[0].len() == members.len());
        if is_current {
            let members =
                last_number.and_then(|number| self.plan_shared_commit(barrier, &files, number)).unwrap_or(members);
            let slot = last_number.map(|_| Rc::new(()));
            slot.iter().for_each(|slot| *table.transaction_slot.borrow_mut() = Rc::downgrade(slot));
            self.start_transaction(members, slot);
        }
        table.counter.resume_other_threads();
        is_current
    }

    /// The members of a transaction that also serves the calls that have started to wait after `last_number`. Each would
    /// otherwise need a transaction of its own, in turn. It omits those that could delay the call of `barrier`.
    fn plan_shared_commit(&self, barrier: &Barrier, files: &[DirtyFile], last_number: u64) -> Option<Vec<Rc<Buffer>>> {
        let is_delaying = |file: &DirtyFile| {
            file.buffer.is_committing.get()
                || file.buffer.get_first_write_delay(None).is_some()
                || file.buffer.may_have_running_append(self.thread)
                || file.buffer.editor.get_dirty_bytes() > MAX_SHARED_COMMIT_BYTES
        };
        let later_files = || files.iter().filter(|file| file.first_number > last_number);
        let end_number = later_files().find(|file| is_delaying(file)).map_or(u64::MAX, |file| file.first_number - 1);
        let shared_number = self.shared.open_files.last_awaited_number.get().min(end_number);
        if !barrier.collects_stores || matches!(barrier.goal, Goal::Recall(..)) || shared_number <= last_number {
            return None;
        }
        let [members, _] = barrier.plan_commit(files, shared_number);
        let is_prompt = members.iter().all(|file| file.first_number <= last_number || !is_delaying(file));
        is_prompt.then(|| members.into_iter().map(|file| file.buffer.clone()).collect())
    }

    /// The dirty files on whose edits the call of `barrier` can depend, in the order of their first edits.
    fn list_ordered_files(&self, barrier: &Barrier) -> Vec<DirtyFile> {
        let mut files = self.list_dirty_files();
        let scope = match barrier.get_target() {
            _ if barrier.covers_all_sessions => return files,
            Some(target) => target.get_order_scope(),
            None => self.shared.open_files.find_order_scope(self.thread),
        };
        scope.retain_related(&mut files, |file| &file.buffer);
        files.sort_by_key(|file| file.first_number);
        files
    }

    pub(super) fn list_savable_buffers(&self) -> Vec<Rc<Buffer>> {
        let table = &self.shared.open_files;
        let mut buffers = table.list_members(&table.dirty_ids, |buffer| buffer.lock_state().is_dirty());
        buffers.retain(|buffer| buffer.is_savable());
        buffers
    }

    /// In the order of their first edits.
    fn list_dirty_files(&self) -> Vec<DirtyFile> {
        let mut files =
            Vec::from_iter(self.list_savable_buffers().into_iter().filter_map(|buffer| DirtyFile::new(buffer, self)));
        files.sort_by_key(|file| file.first_number);
        files
    }

    /// Whether a further file with edits would not fit into one transaction with the others.
    pub(super) fn is_transaction_full(&self) -> bool {
        self.shared.open_files.dirty_ids.borrow().len() >= MAX_GROUP_COMMIT_COUNT
            && Barrier::for_change(None).plan_commit(&self.list_dirty_files(), u64::MAX)[0].len()
                == MAX_GROUP_COMMIT_COUNT
    }

    /// The buffers whose pages can become dirty.
    fn list_mapped_buffers(&self) -> Vec<Rc<Buffer>> {
        let table = &self.shared.open_files;
        let mut mapped = table.list_members(&table.mappable_ids, Buffer::is_mappable);
        // The pages of an evicted buffer are dropped in the background.
        mapped.retain(|buffer| buffer.get_level() == Level::Map || buffer.may_have_stores());
        mapped
    }

    /// A truncation that waits for data blocks the write-backs of its file, and this user can have made those stores.
    async fn wait_for_blocked_stores(&self) {
        for buffer in self.list_mapped_buffers() {
            let is_user = buffer.lock_state().handles.iter_uids().any(|uid| uid == self.credentials.uid);
            if is_user && buffer.has_activity(|activity| activity == Activity::DataWait) && buffer.may_have_stores() {
                let is_edit = |activity| matches!(activity, Activity::EditStart | Activity::Edit);
                buffer.wait_until(|| !buffer.has_activity(is_edit)).await;
            }
        }
    }

    /// A write to a file without mappings could follow a store that this call misses. So those wait until the result is dropped.
    async fn collect_all_stores(&self) -> Vec<ActivityGuard> {
        let mapped = self.list_mapped_buffers();
        if mapped.is_empty() {
            return Vec::new();
        }
        let others = self.list_dirty_files().into_iter().filter(|file| !file.buffer.is_mappable());
        let pauses = others.map(|file| file.buffer.start_activity(Activity::Pause)).collect();
        let is_in_truncation = self.shared.open_files.is_in_truncation.get();
        let collection = stream::iter(mapped)
            .for_each_concurrent(MAX_CONCURRENT_COLLECTIONS, move |buffer| async move {
                buffer.collect_earlier_stores(is_in_truncation).await
            });
        self.run_detached(collection).await;
        pauses
    }
}

impl Buffer {
    /// Fails if the buffer still has a savable edit up to `last_number`. No barrier infers success from the table alone.
    fn check_edits_saved(&self, last_number: u64) -> Result<(), Error> {
        if self.is_savable() && self.lock_state().iter_batches().any(|batch| batch.first_number <= last_number) {
            tracing::error!(inode = ?self.get_inode(), last_number, "the write order has missed the edits of a file");
            return Err(Error::Fenced);
        }
        Ok(())
    }

    /// Ends the stall if the leader confirms the delegation and the chunks can be stored. Otherwise it records a failure.
    fn start_probe(self: &Rc<Self>) {
        if self.is_committing.get() || self.has_activity(|activity| activity == Activity::Probe) {
            return;
        }
        let (buffer, activity) = (self.clone(), self.start_activity(Activity::Probe));
        self.client.get_runtime().spawn(async move {
            let mut result = buffer.start_confirmation().await;
            if result.is_ok() && buffer.is_savable() && !buffer.is_committing.replace(true) {
                result = buffer.editor.flush().await.map(drop).map_err(Error::from);
                buffer.is_committing.set(false);
            }
            buffer.has_passed_probe.set(result.is_ok());
            match result {
                Ok(()) => buffer.lock_state().set_stalled(false),
                Err(error) => buffer.record_failure(error),
            }
            // Another client can have removed the file.
            if result.is_err_and(|error| !error.is_transient()) && buffer.has_kept_edits() {
                let _ = buffer.check_location(&buffer.client).await;
                buffer.discard_unneeded_edits();
            }
            drop(activity);
            buffer.get_table().commits_changed.notify_waiters();
        });
    }

    /// Commits at intervals while there are edits, so that a slowly growing log is visible, and counts as lag.
    pub fn start_commit_timer(self: &Rc<Self>) {
        if self.has_commit_timer.replace(true) {
            return;
        }
        let (client, id) = (self.client.clone(), self.id);
        self.client.get_runtime().spawn(async move {
            loop {
                client.get_runtime().sleep(client.get_timeouts().commit_delay).await;
                let Some(buffer) = client.shared.open_files.get_buffer(id) else { return };
                if !buffer.lock_state().is_dirty() {
                    return buffer.has_commit_timer.set(false);
                }
                buffer.wait_for_first_write(None).await;
                buffer.commit_in_background().await;
            }
        });
    }

    pub async fn commit_in_background(self: &Rc<Self>) {
        if let Err(error) = self.get_writer().wait_for_barrier(Barrier::for_save(self)).await {
            tracing::warn!(inode = ?self.get_inode(), %error, "a background commit failed");
        }
    }

    /// For how long a commit for `thread` would still publish an empty file that is probably about to be written.
    pub fn get_first_write_delay(&self, thread: Option<ThreadId>) -> Option<Duration> {
        let (writer, truncated_at) = {
            let state = self.lock_state();
            state.get_last_batch()?.last_truncation.filter(|_| state.get_base().size > 0 && state.is_savable())?
        };
        let (timeouts, is_same_process) = (self.client.get_timeouts(), self.get_table().is_same_process.get());
        let is_being_written = self.has_activity(|activity| matches!(activity, Activity::Edit | Activity::EditStart));
        let timeout = match (thread, is_same_process) {
            _ if self.has_activity(|activity| activity == Activity::Close) => return None,
            _ if is_being_written => return Some(timeouts.first_write),
            (None, _) | (Some(ThreadId::UNKNOWN), Some(_)) => timeouts.first_write,
            (Some(thread), _) if thread == writer => return None,
            (Some(thread), Some(is_same_process)) if !is_same_process(thread, writer) => {
                timeouts.first_write_of_other_process
            }
            _ => timeouts.first_write,
        };
        (truncated_at + timeout).checked_sub(self.get_time()).filter(|delay| !delay.is_zero())
    }

    pub async fn wait_for_first_write(&self, thread: Option<ThreadId>) {
        if let Some(delay) = self.get_first_write_delay(thread) {
            let wait = self.wait_until(|| self.get_first_write_delay(None).is_none());
            let _ = self.client.get_runtime().run_with_timeout(delay, wait).await;
        }
    }
}
