//! Commits the edits of several buffers at once.
//!
//! A transaction runs as a task until its outcome is known, and leaves that in the states of its buffers.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;

use futures_util::FutureExt;
use futures_util::future::join_all;
use pandofs_chunks::Manifest;
use pandofs_protocol::{
    Call, CommitFiles, CommitResult, CommitTarget, Disposition, Epoch, FileCommit, FileReference, NewContent,
    NewVersion, Refusal, Reply,
};
use pandofs_runtime::probe;

use super::LockGuard;
use super::buffer::{Activity, Buffer};
use super::state::{AccessEvent, EditBatch, Failure, FileState, Level, Linkage};
use crate::error::expect_reply;
use crate::rpc::connection::PendingCall;
use crate::{Attributes, Client, Error, NamespaceError, TimeUpdate};

/// A buffer whose chunks are durable, and its part of the call.
pub(super) struct Member {
    pub buffer: Rc<Buffer>,
    pub commit: FileCommit,
    /// `None` if the commit saves no edits.
    pub manifest: Option<Manifest>,
}

/// Keeps further transactions from starting, until it is emptied.
pub(super) type Slot = RefCell<Option<Rc<()>>>;

impl Client {
    /// Takes the edits of `buffers` before it returns. Each must have a delegation, and no running commit.
    pub(super) fn start_transaction(&self, buffers: Vec<Rc<Buffer>>, slot: Option<Rc<()>>) {
        if buffers.iter().any(|buffer| buffer.reject_unguarded_edits()) {
            return;
        }
        probe!("client.files_committed_together" if buffers.len() > 1);
        let (client, slot) = (self.clone(), RefCell::new(slot));
        let mut task = Box::pin(async move {
            buffers.iter().for_each(|buffer| buffer.is_committing.set(true));
            if let Some(members) = client.flush_buffers(&buffers, &slot).await {
                client.commit_members(members, &slot).await;
            }
            slot.take();
            buffers.iter().for_each(|buffer| buffer.end_commit());
        });
        if task.as_mut().now_or_never().is_none() {
            self.get_runtime().spawn_boxed(task);
        }
    }

    /// Returns `None` if a buffer is now stalled, or has been fenced or discarded.
    async fn flush_buffers(&self, buffers: &[Rc<Buffer>], slot: &Slot) -> Option<Vec<Member>> {
        let uploading = RefCell::new(buffers.to_vec());
        let start_flush = |buffer| {
            let (buffer, uploading): (&Rc<Buffer>, _) = (buffer, &uploading);
            let batch = buffer.start_commit();
            let flush = batch.map(|batch| (batch, buffer.editor.flush()));
            async move {
                let result = match flush {
                    Some((batch, flush)) => flush.await.map(|manifest| Some((batch, manifest))),
                    None => Ok(None),
                };
                uploading.borrow_mut().retain(|other| other.id != buffer.id);
                result.inspect_err(|&error| buffer.record_failure(error.into())).ok()
            }
        };
        let mut flushes = pin!(join_all(buffers.iter().map(start_flush)));
        let results = match self.get_runtime().run_with_timeout(self.get_timeouts().stall, &mut flushes).await {
            Ok(results) => results,
            // Giving up again would starve a file whose uploads are always slow.
            Err(_) if buffers.len() == 1 || uploading.borrow().iter().all(|buffer| buffer.has_passed_probe.get()) => {
                self.mark_stalled(buffers, slot);
                flushes.await
            }
            Err(_) => {
                self.mark_stalled(uploading.borrow().iter(), slot);
                return None;
            }
        };
        let results = results.into_iter().collect::<Option<Vec<_>>>()?;
        let get_epoch = |(buffer, result): (&Rc<Buffer>, &Option<_>)| {
            buffer.get_epoch().filter(|_| result.is_none() || buffer.is_savable())
        };
        let epochs = buffers.iter().zip(&results).map(get_epoch).collect::<Option<Vec<_>>>()?;
        Some(
            buffers
                .iter()
                .zip(epochs)
                .zip(results)
                .map(|((buffer, epoch), result)| buffer.create_member(epoch, result))
                .collect(),
        )
    }

    pub(super) fn mark_stalled<'a>(&self, buffers: impl IntoIterator<Item = &'a Rc<Buffer>>, slot: &Slot) {
        probe!("client.file_stalled");
        buffers.into_iter().for_each(|buffer| buffer.lock_state().set_stalled(true));
        slot.take();
        self.shared.open_files.commits_changed.notify_waiters();
    }

    /// Returns whether all `members` are committed.
    pub(super) async fn commit_members(&self, mut members: Vec<Member>, slot: &Slot) -> bool {
        let result = {
            let mut call = pin!(self.resolve_commit(&members));
            match self.get_runtime().run_with_timeout(self.get_timeouts().stall, &mut call).await {
                Ok(result) => result,
                Err(_) => {
                    self.mark_stalled(members.iter().map(|member| &member.buffer), slot);
                    call.await
                }
            }
        };
        match result {
            Ok(CommitResult::Committed(files)) => {
                members.into_iter().zip(files).for_each(|(member, file)| member.apply_commit(file));
                true
            }
            Ok(CommitResult::Refused(refusals)) => {
                let (mut has_revival, mut has_other_refusal) = (false, false);
                for (index, member) in members.iter_mut().enumerate() {
                    let refusal = refusals.iter().find(|(refused_index, _)| *refused_index == index);
                    let is_revival = member.handle_refusal(refusal.map(|(_, refusal)| refusal)).await;
                    has_revival |= is_revival;
                    has_other_refusal |= !is_revival && refusal.is_some();
                }
                has_revival && !has_other_refusal && Box::pin(self.commit_with_revivals(members, slot)).await
            }
            Err(error) => {
                members.iter().for_each(|member| member.handle_error(error));
                false
            }
        }
    }

    /// Repeats the call, with its request id, until its outcome is known or no longer recorded.
    async fn resolve_commit(&self, members: &[Member]) -> Result<CommitResult, Error> {
        let mut call = self.create_commit_call(members.iter().map(|member| member.commit.clone()).collect());
        let guard = LockGuard::for_commit(self, members.iter().map(|member| member.buffer.clone()).collect());
        loop {
            let result = match guard.check_not_lost() {
                Ok(()) => guard.send_call(&mut call).await,
                Err(_) if call.may_have_executed() => Box::pin(self.find_commit_outcome(&mut call, members)).await,
                Err(_) => return Ok(CommitResult::Refused(Vec::new())),
            };
            match result {
                Err(Error::Namespace(NamespaceError::LocksLost))
                    if !call.may_have_executed() && guard.check_not_lost().is_err() => {}
                // Repeating the edits could duplicate appends, and omitting them could leave a gap.
                Err(error @ Error::OutcomeUnknown { .. }) if call.has_expired => {
                    members.iter().for_each(|member| member.buffer.fence_handles(Error::Fenced));
                    return Err(error);
                }
                Err(error @ Error::OutcomeUnknown { .. }) => {
                    members.iter().for_each(|member| member.buffer.record_failure(error))
                }
                result => {
                    let result = expect_reply!(result?, Commits)?;
                    if members.len() > 1 && matches!(result, CommitResult::Committed(_)) {
                        Box::pin(self.wait_for_other_shards(members.iter().map(|member| member.commit.file.inode)))
                            .await;
                    }
                    return Ok(result);
                }
            }
            self.get_runtime().sleep(self.get_timeouts().retry_delay).await;
        }
    }

    /// Repeats the request id of `call` with a commit that has no effect. So the reply is that of an earlier attempt, or a refusal.
    async fn find_commit_outcome(&self, call: &mut PendingCall, members: &[Member]) -> Result<Reply, Error> {
        let create_commit = |member: &Member| FileCommit {
            file: member.commit.file,
            epoch: Epoch(0),
            version: None,
            disposition: Disposition::Keep,
            locks: None,
        };
        let files = members.iter().map(create_commit).collect();
        call.replace_call(Call::CommitFiles(CommitFiles { ticket: self.shared.open_files.allocate_ticket(), files }));
        Ok(match expect_reply!(self.shared.connection.send_call(call).await?, Commits)? {
            CommitResult::Committed(files) if files.iter().any(Option::is_some) => {
                Reply::Commits(CommitResult::Committed(files))
            }
            _ => Reply::Commits(CommitResult::Refused(Vec::new())),
        })
    }
}

impl Member {
    /// The whole call has failed. A truncation to zero frees space, and so is repeated with the reserve of a full disk.
    fn handle_error(&self, error: Error) {
        let is_empty = self.manifest.as_ref().is_some_and(|manifest| manifest.get_size() == 0);
        if error != NamespaceError::MetadataDiskFull.into() || !is_empty || self.buffer.is_below_reserve.replace(true) {
            self.buffer.record_failure(error);
        }
    }

    fn apply_commit(self, attributes: Option<Attributes>) {
        let Self { buffer, commit, manifest } = self;
        if let Some(attributes) = attributes {
            probe!("client.open_file_revived" if commit.version.as_ref().is_some_and(|version| version.target != CommitTarget::File));
            buffer.follow_inode(attributes);
            buffer.origin.is_delegation_unverified.set(false);
        }
        if let Some(attributes) = attributes.filter(|_| manifest.is_none()) {
            // The base has been revived. The edits stay, and apply to its new version.
            let mut state = buffer.lock_state();
            state.abort_commit();
            state.finish_commit(attributes, true);
            drop(state);
            buffer.record_base_change();
        } else if let Some((attributes, manifest)) = attributes.zip(manifest) {
            buffer.is_below_reserve.update(|is_below| is_below && attributes.size == 0);
            buffer.may_exceed_quota.set(false);
            let shown = buffer.shared.get_attributes();
            let mut state = buffer.lock_state();
            state.finish_commit(attributes, manifest == buffer.editor.get_base());
            buffer.editor.mark_committed(manifest);
            drop(state);
            buffer.has_edits_in_base.set(false);
            buffer.has_passed_probe.set(false);
            buffer.record_base_change();
            if let Some(version) = attributes.version.filter(|_| buffer.has_activity(|each| each == Activity::Close)) {
                buffer.get_table().closed_versions.borrow_mut().insert(attributes.inode, (version, buffer.get_time()));
            }
            if (Attributes { version: shown.version, ..buffer.shared.get_attributes() }) != shown {
                buffer.expire_attributes();
            }
        }
        if let Some((holder, _)) = commit.locks {
            buffer.register_locks(buffer.get_inode(), holder);
        }
        buffer.handle_access_event(AccessEvent::CommitResolved { is_applied: true });
    }

    /// `refusal` is `None` if the call was refused for no reason of this file. Returns whether the commit is now a revival,
    /// which must be sent alone.
    async fn handle_refusal(&mut self, refusal: Option<&Refusal>) -> bool {
        let buffer = &self.buffer;
        let (target, lock_holder) = self
            .commit
            .version
            .as_ref()
            .map_or((&CommitTarget::File, None), |version| (&version.target, version.lock_holder));
        let is_unlinked = buffer.lock_state().get_linkage() != Linkage::Linked;
        let next_target = match (refusal, target) {
            // The node has recreated an ancestor.
            (None, CommitTarget::Revival(_)) => Some(target.clone()),
            (Some(Refusal::Deleted(location)), CommitTarget::File) if !location.is_local_unlink => {
                Some(CommitTarget::Revival(None))
            }
            (Some(Refusal::Failed(NamespaceError::StaleInode)), CommitTarget::File | CommitTarget::Revival(None))
                if !is_unlinked =>
            {
                Some(CommitTarget::Revival(Some(buffer.describe_purged_file(true))))
            }
            (
                Some(Refusal::Failed(
                    NamespaceError::NotFound | NamespaceError::StaleInode | NamespaceError::AccessDenied,
                )),
                CommitTarget::Revival(Some(purged)),
            ) if purged.location.is_some() => Some(CommitTarget::Revival(Some(buffer.describe_purged_file(false)))),
            _ => None,
        };
        if let Some((version, target)) = self.commit.version.as_mut().zip(next_target) {
            version.target = target;
            version.credentials = buffer.get_writer().credentials;
            return buffer.is_savable();
        }
        match refusal {
            // The parent for a revival has just been deleted.
            None | Some(Refusal::Failed(NamespaceError::NotFound)) => {}
            Some(Refusal::Fenced) => buffer.lose_delegation(),
            Some(Refusal::Deleted(copy)) if !copy.is_deleted => buffer.continue_in_copy(copy),
            Some(Refusal::Deleted(location)) if !location.is_local_unlink => {}
            Some(Refusal::Deleted(_)) => buffer.lock_state().set_linkage(Linkage::Private),
            Some(Refusal::Failed(NamespaceError::StaleInode)) if is_unlinked => {
                buffer.lock_state().set_linkage(Linkage::Private)
            }
            Some(&Refusal::Failed(NamespaceError::OutdatedChunks { required })) => {
                probe!("client.commit_outdated");
                buffer.editor.require_epochs(required);
            }
            Some(Refusal::Failed(NamespaceError::QuotaExceeded)) => {
                buffer.shared.revoke_allowance();
                buffer.may_exceed_quota.set(true);
            }
            Some(Refusal::Failed(NamespaceError::AlreadyRevived)) => {
                buffer.check_location(&buffer.get_writer()).await.unwrap_or_else(|error| buffer.record_failure(error))
            }
            // A release has overtaken the call.
            Some(Refusal::Failed(NamespaceError::LocksLost))
                if lock_holder != buffer.get_locks().get_registration() => {}
            Some(&Refusal::Failed(error)) => {
                buffer.observe_error(error.into());
                buffer.record_failure(error.into());
            }
        }
        false
    }
}

impl Buffer {
    fn create_member(self: &Rc<Self>, epoch: Epoch, flush: Option<(EditBatch, Manifest)>) -> Member {
        let disposition = self.choose_disposition();
        let version = flush.as_ref().map(|(batch, manifest)| self.describe_version(batch, manifest));
        let stores_locks =
            disposition == Disposition::Return || self.has_activity(|each| each == Activity::LockStorage);
        let locks = stores_locks.then(|| self.describe_granted_locks()).flatten();
        let base = Some(self.lock_state().get_base_version());
        let commit =
            FileCommit { file: FileReference { base, ..self.get_reference() }, epoch, version, disposition, locks };
        self.handle_access_event(AccessEvent::CommitSent(disposition));
        Member { buffer: self.clone(), commit, manifest: flush.map(|(_, manifest)| manifest) }
    }

    fn choose_disposition(&self) -> Disposition {
        let has_activity = |expected| self.has_activity(|activity| activity == expected);
        let has_waiter = has_activity(Activity::Waiter(Level::Write)) || has_activity(Activity::Waiter(Level::Map));
        let (has_locks, may_have_stores, state) = (self.has_granted_locks(), self.may_have_stores(), self.lock_state());
        let can_have_pages = self.has_cache() && state.handles.has_reader();
        let is_closed = state.handles.count_writers() <= usize::from(has_activity(Activity::Close));
        if state.check_not_fenced().is_err() {
            Disposition::Return
        } else if state.has_new_edits() || has_activity(Activity::Edit) {
            Disposition::Keep
        } else if has_activity(Activity::Return) {
            Disposition::Return
        } else if !is_closed || has_waiter {
            Disposition::Keep
        } else if !can_have_pages && !(has_activity(Activity::Close) && (self.expects_edit(&state) || has_locks)) {
            Disposition::Return
        } else if has_locks || may_have_stores {
            // The handle can have further descriptors or a mapping, and these use the delegation without a call.
            Disposition::Keep
        } else {
            Disposition::Idle
        }
    }

    /// Whether a mount will probably edit the file again after this `close`: to continue an append, or because it has just
    /// done so without another writer in between, as a loop of `echo >>` does. A new delegation would cost a log write.
    fn expects_edit(&self, state: &FileState) -> bool {
        let last_close = self.get_table().closed_versions.borrow_mut().get(state.get_base().inode);
        let is_repetition = last_close.is_some_and(|(version, time)| {
            version == state.get_base_version() && self.get_time() < time + self.client.get_timeouts().idle_return
        });
        self.has_cache() && (is_repetition || state.get_last_batch().is_some_and(|batch| batch.may_continue_append))
    }

    /// `manifest` is the result of the editor's last flush.
    pub fn describe_version(&self, batch: &EditBatch, manifest: &Manifest) -> Box<NewVersion> {
        // All the groups of each writer can exceed the size of a message.
        let (mut credentials, file_gid) = (batch.writer.clone(), self.lock_state().get_base().gid);
        credentials.groups.retain(|&gid| gid == file_gid);
        Box::new(NewVersion {
            credentials,
            content: NewContent {
                manifest: manifest.to_bytes(),
                mtime: TimeUpdate::At(batch.mtime),
                epochs: self.editor.get_flushed_epochs(),
            },
            target: CommitTarget::File,
            keeps_base: batch.keeps_base,
            is_rewrite: batch.is_rewrite,
            has_only_stores: !batch.shows_times,
            may_use_reserve: self.is_below_reserve.get(),
            may_exceed_quota: self.may_exceed_quota.get(),
            lock_holder: self.get_locks().get_registration(),
            atime: batch.atime,
            ctime: TimeUpdate::At(batch.ctime),
            is_mtime_explicit: batch.is_mtime_explicit,
        })
    }

    pub fn start_commit(&self) -> Option<EditBatch> {
        self.lock_state().start_commit(self.shared.counter.allocate_number())
    }

    pub fn record_failure(&self, error: Error) {
        let table = self.get_table();
        self.lock_state().record_failure(Failure { error, number: table.counter.allocate_number() });
        table.commits_changed.notify_waiters();
    }

    /// Edits that the commit has not saved stay in the buffer.
    pub fn end_commit(self: &Rc<Self>) {
        self.lock_state().abort_commit();
        self.is_committing.set(false);
        self.handle_access_event(AccessEvent::CommitResolved { is_applied: false });
        self.get_table().commits_changed.notify_waiters();
        self.reject_unguarded_edits();
        self.schedule_idle_return();
    }
}
