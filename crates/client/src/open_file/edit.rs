//! Edits of an open file.

use std::ops::Range;
use std::pin::pin;

use futures_util::future::{Either, select};

use super::acquisition::Caller;
use super::buffer::{Activity, ActivityGuard};
use super::quota::{CHECK_INTERVAL_BYTES, describe_growth};
use super::state::{EditKind, EditVerdict, HandleEvent, Linkage, keeps_set_id_bits};
use super::{APPEND, Barrier, File, Level, LockGuard, WHOLE_FILE};
use crate::{ChunkError, ChunkRun, Credentials, Error, NamespaceError};

/// Other sites fetch data only once a version refers to it, so a large file is committed while it is written.
const COMMIT_INTERVAL_BYTES: u64 = 64 << 20;

/// The right to edit a file. No recall is served while it lives, and its methods take effect at once.
pub struct Edit<'a> {
    file: &'a File,
    caller: Caller,
    user: Credentials,
    replaced: Range<u64>,
    /// Set from a restoration until the first change. Readers then see bytes that a commit must make a version again.
    needs_change: bool,
    /// What the quotas allow, if the start of the edit has asked.
    size_limit: Option<u64>,
    /// Set if the edit has taken so much of a quota that other clients must see it.
    needs_save: bool,
    activity: ActivityGuard,
}

impl Edit<'_> {
    /// Without an `offset`, it appends. Returns the offset of `data`.
    pub fn write_bytes(&mut self, offset: Option<u64>, data: &[u8]) -> Result<u64, Error> {
        let (buffer, size) = (&self.file.buffer, self.file.get_size());
        self.check_new_size(offset.unwrap_or(size).saturating_add(data.len() as u64))?;
        self.apply_change(EditKind::for_write(offset, data), || buffer.editor.stage_write(offset, data))?;
        Ok(offset.unwrap_or(size))
    }

    /// Writes the bytes of `run` at `offset`, without copying them.
    pub fn write_chunks(&mut self, offset: u64, run: &ChunkRun) -> Result<(), Error> {
        self.check_new_size(offset.saturating_add(run.get_length()))?;
        self.apply_change(EditKind::Write, || self.file.buffer.editor.stage_chunks(offset, run))
    }

    pub fn set_size(&mut self, size: u64) -> Result<(), Error> {
        self.check_new_size(size)?;
        let buffer = &self.file.buffer;
        let kind =
            if size == 0 { EditKind::Rewrite(self.caller.client.thread, buffer.get_time()) } else { EditKind::Write };
        if size < self.file.get_size() {
            self.file.record_event(HandleEvent::Truncated(buffer.get_table().allocate_ticket()));
        }
        self.apply_change(kind, || buffer.editor.set_size(size))
    }

    pub fn punch_hole(&mut self, offset: u64, length: u64) -> Result<(), Error> {
        let buffer = &self.file.buffer;
        self.apply_change(EditKind::Write, || {
            buffer.editor.punch_hole(offset, length);
            Ok(())
        })
    }

    fn check_new_size(&mut self, size: u64) -> Result<(), Error> {
        let old_size = self.file.get_size();
        if let Some(limit) = self.size_limit.filter(|&limit| limit != u64::MAX) {
            (size <= limit.max(old_size)).then_some(()).ok_or(NamespaceError::QuotaExceeded)?;
            self.needs_save |= size.saturating_sub(old_size) > CHECK_INTERVAL_BYTES;
        }
        self.file.buffer.shared.record_growth(old_size, size);
        Ok(())
    }

    fn apply_change(&mut self, kind: EditKind, change: impl FnOnce() -> Result<(), ChunkError>) -> Result<(), Error> {
        self.caller.client.check_job()?;
        self.caller.client.start_effect()?;
        let keeps_base = self.file.check_edit(&self.caller, &self.replaced) == EditVerdict::KeepBase;
        self.file.record_change(&self.user, kind, keeps_base, change)?;
        self.file.buffer.appender.set((kind == EditKind::LongAppend).then_some(self.caller.client.thread));
        self.needs_change = false;
        self.file.record_event(HandleEvent::Edited { has_lock: self.file.has_locks() });
        Ok(())
    }

    /// Call after the last edit. It suspends only if the edit clears set-id bits, which must not outlast it, if it
    /// takes much of a quota, or if the disks are known to be full.
    pub async fn finish(mut self) -> Result<(), Error> {
        if self.needs_change {
            self.set_size(self.file.get_size())?;
        }
        let Self { file, caller, user, needs_save, activity, .. } = self;
        drop(activity);
        if needs_save {
            // The edit has taken effect, so `sync` or `close` reports an error.
            let _ = Box::pin(file.save_edits(&caller, false)).await;
        }
        // A shell ignores the error of `close`, and would leave an empty file without a message.
        if file.buffer.is_below_reserve.get() && file.get_size() > 0 {
            file.save_edits(&caller, false).await.inspect_err(|&error| file.record_reported_error(&caller, error))?;
        }
        if keeps_set_id_bits(&user) || !file.has_set_id_bits() {
            return Ok(());
        }
        file.save_edits(&caller, false).await?;
        Box::pin(file.clear_set_id_bits(&caller.client.with_credentials(user))).await
    }
}

impl File {
    /// Waits for `level`, for the data that the commit will need, and for buffer space. `replaced` is the range whose bytes the
    /// edit removes: it ends at `u64::MAX` for a change of size, is [`APPEND`] for an append, and is empty at the new size for an
    /// extension.
    pub async fn start_edit(&self, replaced: Range<u64>, level: Level) -> Result<Edit<'_>, Error> {
        self.start_growing_edit(describe_growth(&replaced), replaced, level).await
    }

    /// The edit ends at most `growth_length` bytes after `growth_offset`, or after the end of the file.
    async fn start_growing_edit(
        &self,
        (growth_offset, growth_length): (Option<u64>, u64),
        replaced: Range<u64>,
        level: Level,
    ) -> Result<Edit<'_>, Error> {
        if !self.is_writable() {
            return Err(Error::WrongAccessMode);
        }
        let (buffer, caller, user) = (&self.buffer, self.get_caller(), self.editing_user.borrow().clone());
        self.check_not_fenced().inspect_err(|&error| self.record_reported_error(&caller, error))?;
        caller.client.check_job()?;
        let _activity = buffer.start_activity(Activity::EditStart);
        buffer.commit_sibling_edits(&caller.client).await?;
        self.wait_for_space(&caller, replaced.end != u64::MAX)
            .await
            .inspect_err(|&error| self.record_reported_error(&caller, error))?;
        let (mut fetched_base, mut needs_change, mut size_limit) = (None, false, None);
        loop {
            let waiter = buffer.wait_for_level(&caller, level.max(Level::Write)).await?;
            let base = Some(buffer.base_change_count.get());
            if buffer.has_activity(|activity| activity == Activity::Pause) {
                buffer.wait_until(|| !buffer.has_activity(|activity| activity == Activity::Pause)).await;
            } else if buffer.origin.is_delegation_unverified.take() {
                let confirmation = caller.client.wait_cancellably(buffer.start_confirmation()).await.flatten();
                confirmation.inspect_err(|_| buffer.origin.is_delegation_unverified.set(true))?;
            } else if let EditVerdict::RestoreVersion(version) = self.check_edit(&caller, &replaced) {
                Box::pin(buffer.restore_version(&caller, version)).await?;
                needs_change = true;
            } else if size_limit.is_none()
                && buffer.shared.needs_size_limit(growth_offset, growth_length, buffer.get_time())
            {
                drop(waiter);
                let result = Box::pin(buffer.fetch_size_limit(&caller, growth_offset, growth_length)).await;
                size_limit = Some(result.inspect_err(|&error| buffer.observe_error(error))?);
            } else if !buffer.editor.is_dirty()
                && buffer.editor.may_lack_chunks()
                && fetched_base != base
                && replaced != WHOLE_FILE
            {
                drop(waiter);
                Box::pin(self.fetch_kept_data(&caller, replaced.clone())).await?;
                fetched_base = base;
            } else if !self.has_unsaved_edits() && !LockGuard::for_change(&caller.client).is_confirmed() {
                drop(waiter);
                caller
                    .client
                    .wait_cancellably(Box::pin(LockGuard::for_change(&caller.client).confirm_locks()))
                    .await??;
            } else {
                return Ok(Edit {
                    file: self,
                    caller,
                    user,
                    replaced,
                    needs_change,
                    size_limit,
                    needs_save: false,
                    activity: buffer.start_activity(Activity::Edit),
                });
            }
        }
    }

    /// Bounds the memory of the edits, and the number of files in a transaction. A truncation adds no bytes, and must be
    /// able to free the space for which the uploads wait.
    async fn wait_for_space(&self, caller: &Caller, adds_bytes: bool) -> Result<(), Error> {
        let (buffer, client) = (&self.buffer, &caller.client);
        if buffer.editor.needs_commit() {
            self.save_edits(caller, false).await?;
            Box::pin(self.compact_private_edits()).await?;
        } else if !self.has_unsaved_edits() && client.is_transaction_full() {
            client.wait_for_barrier(Barrier::for_change(None).with_stores(false).with_all_sessions()).await?;
        }
        if adds_bytes { client.wait_for_data(buffer.editor.wait_for_capacity()).await } else { Ok(()) }
    }

    /// A private file needs no version, but its edits must not accumulate in memory.
    async fn compact_private_edits(&self) -> Result<(), Error> {
        let buffer = self.buffer.clone();
        if buffer.lock_state().get_linkage() != Linkage::Private || buffer.is_committing.replace(true) {
            return Ok(());
        }
        let compaction = self.client.run_detached(async move {
            let result = buffer.editor.flush().await.map(|manifest| buffer.editor.mark_committed(manifest));
            buffer.has_edits_in_base.update(|has_edits| has_edits || result.is_ok());
            buffer.end_commit();
            result
        });
        Ok(compaction.await?)
    }

    /// Makes this site hold the bytes of the base outside `replaced`. It returns early if the base changes.
    async fn fetch_kept_data(&self, caller: &Caller, replaced: Range<u64>) -> Result<(), Error> {
        let (buffer, change_count) = (&self.buffer, self.buffer.base_change_count.get());
        let _activity = buffer.start_activity(Activity::DataWait);
        // Another writer of the site can replace a base whose data never arrives.
        let follow_branch = async {
            while buffer.base_change_count.get() == change_count {
                let change = buffer.wait_until(|| buffer.base_change_count.get() != change_count);
                if self.client.get_runtime().run_with_timeout(self.client.get_timeouts().stall, change).await.is_err() {
                    let _ = buffer.start_refresh(caller, None).await;
                }
            }
        };
        match select(pin!(caller.client.wait_for_data(buffer.editor.retain_kept_base(replaced))), pin!(follow_branch))
            .await
        {
            Either::Left((result, _)) => result,
            Either::Right(_) => Ok(()),
        }
    }

    /// Whether an edit of these bytes waits for data of another site.
    pub fn has_edit_waiting_for_data(&self) -> bool {
        self.buffer.has_activity(|activity| activity == Activity::DataWait)
    }

    pub(super) fn record_change(
        &self,
        user: &Credentials,
        kind: EditKind,
        keeps_base: bool,
        change: impl FnOnce() -> Result<(), ChunkError>,
    ) -> Result<(), Error> {
        let buffer = &self.buffer;
        let mut state = buffer.lock_state();
        state.check_handle_not_fenced(self.id)?;
        change()?;
        state.record_edit(Some(self.id), user, kind, keeps_base, buffer.shared.counter.create_stamp(buffer.get_time()));
        drop(state);
        buffer.get_table().dirty_ids.borrow_mut().insert(buffer.id);
        buffer.start_commit_timer();
        buffer.clear_idle_mark();
        if buffer.editor.get_dirty_bytes() >= COMMIT_INTERVAL_BYTES
            && buffer.is_savable()
            && !buffer.has_activity(|activity| activity == Activity::BackgroundCommit)
        {
            let (buffer, activity) = (buffer.clone(), buffer.start_activity(Activity::BackgroundCommit));
            self.client.get_runtime().spawn(async move {
                buffer.commit_in_background().await;
                drop(activity);
            });
        }
        Ok(())
    }

    /// See [`SharedFile::try_write`](super::SharedFile::try_write).
    pub fn try_write(&self, offset: Option<u64>, data: &[u8], level: Level) -> Option<u64> {
        self.share_handle().try_write(offset, data, level, self.buffer.get_time())
    }

    /// Accepts pages with the stores to a mapping. It never extends the file, and waits for no recall. It fails only
    /// if the file is fenced.
    pub async fn write_back(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        let (buffer, user) = (&self.buffer, self.editing_user.borrow().clone());
        // The pages are the only copy of the stores, so they are accepted even while uploads fail.
        if !buffer.is_savable() || !buffer.lock_state().is_stalled() {
            let wait = self
                .client
                .get_runtime()
                .run_with_timeout(self.client.get_timeouts().stall, buffer.editor.wait_for_capacity());
            if let Ok(Err(error)) = wait.await {
                buffer.record_failure(error.into());
            }
        }
        let data = &data[..data.len().min(self.get_size().saturating_sub(offset) as usize)];
        if data.is_empty() {
            return buffer.check_not_fenced();
        }
        let keeps_base = buffer.lock_state().handles.has_outdated_mapping();
        self.record_change(&user, EditKind::WriteBack, keeps_base, || buffer.editor.stage_write(Some(offset), data))?;
        buffer.mark_unguarded_stores();
        Ok(())
    }

    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        let replaced = offset..offset.saturating_add(data.len() as u64);
        self.run_edit(replaced, |edit| edit.write_bytes(Some(offset), data).map(drop)).await
    }

    /// Writes at the end of the file. `data` stays contiguous, and overwrites no append of another client of the site.
    pub async fn append(&self, data: &[u8]) -> Result<(), Error> {
        self.run_edit(APPEND, |edit| edit.write_bytes(None, data).map(drop)).await
    }

    /// It never removes bytes that another client saves after it has returned.
    pub async fn set_size(&self, size: u64) -> Result<(), Error> {
        self.run_edit(size..u64::MAX, |edit| edit.set_size(size)).await
    }

    /// Raises the size to at least `size`. It never removes bytes.
    pub async fn extend_size(&self, size: u64) -> Result<(), Error> {
        // An edit without effect would still need the delegation and the data.
        if size == 0 || size <= self.get_attributes().await?.size && !self.is_outdated() {
            return Ok(());
        }
        self.run_edit(size..size, |edit| if size > self.get_size() { edit.set_size(size) } else { Ok(()) }).await
    }

    /// Makes a range read as zeros and frees its space. The size does not change.
    pub async fn punch_hole(&self, offset: u64, length: u64) -> Result<(), Error> {
        self.run_edit(offset..offset.saturating_add(length), |edit| edit.punch_hole(offset, length)).await
    }

    /// Truncates and writes in one step, so that no version holds one without the other.
    pub async fn replace_content(&self, data: &[u8]) -> Result<(), Error> {
        self.client.wait_for_data(self.buffer.editor.wait_for_capacity()).await?;
        // The version is complete, so other sites need not keep its predecessor as they do for a rewrite.
        let replace = || self.buffer.editor.set_size(0).and_then(|()| self.buffer.editor.stage_write(Some(0), data));
        let size = data.len() as u64;
        let mut edit = self.start_growing_edit((Some(0), size), WHOLE_FILE, Level::Write).await?;
        edit.check_new_size(size)?;
        edit.apply_change(EditKind::Write, replace)?;
        edit.finish().await
    }

    async fn run_edit(
        &self,
        replaced: Range<u64>,
        change: impl FnOnce(&mut Edit) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut edit = self.start_edit(replaced, Level::Write).await?;
        change(&mut edit)?;
        edit.finish().await
    }
}
