//! The state of one buffer. It does no I/O, reads no clock, and is `Send + Sync`.

mod access;
mod edits;
mod handles;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use pandofs_protocol::mode_bits::{SET_GID, SET_UID};

pub use self::access::Level;
pub(super) use self::access::{Access, AccessEvent, Contact, TRUSTED_LEASE};
pub(super) use self::edits::{EditBatch, EditStamp, Failure, keeps_set_id_bits};
pub(super) use self::handles::{EditVerdict, HandleEvent, HandleId, Handles, Job, MovedVersion, Mover};
use crate::{AccessMask, Attributes, ChangeToken, Credentials, Error, FileTime, ThreadId, TimeUpdate, VersionId};

/// The range of the bytes that an append replaces. See [`File::start_edit`](crate::File::start_edit).
pub const APPEND: Range<u64> = 0..0;

/// The kernel splits a `writev` after 256 buffers, each of which can have one byte.
const MIN_SPLIT_WRITE_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EditKind {
    Write,
    /// An append that the kernel can have cut short.
    LongAppend,
    /// The stores to a mapping.
    WriteBack,
    /// A truncation to zero, with its thread and its monotonic time.
    Rewrite(ThreadId, Duration),
    SetTimes {
        mtime: FileTime,
        atime: Option<TimeUpdate>,
    },
}

impl EditKind {
    pub fn for_write(offset: Option<u64>, data: &[u8]) -> Self {
        if offset.is_none() && data.len() >= MIN_SPLIT_WRITE_BYTES { Self::LongAppend } else { Self::Write }
    }
}

/// Whether the file has a name at this site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Linkage {
    /// Another site can have deleted it, in which case a commit revives it.
    Linked,
    Unlinked,
    /// A commit has also found that no other client can reach it. Its edits are not saved.
    Private,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    Usable,
    /// The last commit has failed or is slow, so the calls of unrelated users no longer wait for the edits.
    Stalled,
    /// The edits are discarded once no commit is running.
    Discarding,
    /// All calls fail with this error.
    Fenced(Error),
}

pub(super) struct FileState {
    pub access: Access,
    pub handles: Handles,
    /// The last known attributes, with the size, mtime and version of the base.
    base: Attributes,
    /// The visible version, as of the last reply that has also told the tip of the branch.
    visible: (ChangeToken, Option<VersionId>),
    /// A base that had no successor on its branch, and that another site had overwritten.
    overwritten_base: Option<VersionId>,
    linkage: Linkage,
    health: Health,
    failure: Option<Failure>,
    /// The edits of the running commit, and those made since its start.
    sent_edits: Option<EditBatch>,
    new_edits: Option<EditBatch>,
    /// A commit that was to keep its base had the same content. Equal versions collapse, so the next one must keep it.
    keeps_next_base: bool,
    /// The edit number at the start of the last commit. The stores of a later write-back can be that old.
    commit_number: u64,
    /// While it is positive, only write-backs are served.
    suspension_count: usize,
    generation: u64,
}

impl FileState {
    pub fn new(base: Attributes) -> Self {
        Self {
            access: Access::default(),
            handles: Handles::default(),
            base,
            visible: (base.into(), base.version),
            overwritten_base: None,
            linkage: Linkage::Linked,
            health: Health::Usable,
            failure: None,
            sent_edits: None,
            new_edits: None,
            keeps_next_base: false,
            commit_number: 0,
            suspension_count: 0,
            generation: 0,
        }
    }

    pub fn get_base(&self) -> Attributes {
        self.base
    }

    pub fn get_base_version(&self) -> VersionId {
        self.base.version.expect("a regular file has a version")
    }

    /// The base, if the buffer stays on its branch. Otherwise it follows the visible version.
    pub fn get_branch(&self) -> Option<VersionId> {
        self.has_writers().then(|| self.get_base_version())
    }

    pub fn has_writers(&self) -> bool {
        self.is_dirty() || self.handles.count_writers() > 0
    }

    /// Whether a running program keeps the buffer on its version.
    pub fn is_pinned(&self) -> bool {
        self.handles.has_executor() && !self.has_writers()
    }

    pub fn get_visible_token(&self) -> ChangeToken {
        self.visible.0
    }

    pub fn get_visible_version(&self) -> Option<VersionId> {
        self.visible.1
    }

    /// Whether the visible version is one that the buffer has not followed.
    pub fn is_diverged(&self) -> bool {
        self.visible.1 != self.base.version
    }

    /// Whether the content of the buffer is no longer a version of the file, not even a concurrent one.
    pub fn is_overwritten(&self) -> bool {
        let is_held = self.is_pinned() || self.has_writers() && self.overwritten_base == self.base.version;
        self.is_diverged() && is_held && !self.is_dirty() && self.base.link_count > 0
    }

    pub fn record_overwritten_base(&mut self) {
        self.overwritten_base = self.base.version;
    }

    /// Whether a new handle may share the buffer. A commit makes its version the visible one.
    pub fn can_become_visible(&self) -> bool {
        self.is_savable() || !self.is_diverged() && self.check_not_fenced().is_ok()
    }

    /// A private file has no other users, and so needs no grant.
    pub fn get_level(&self) -> Level {
        if self.linkage == Linkage::Private { Level::Map } else { self.access.get_level() }
    }

    pub fn get_page_level(&self) -> Level {
        match self.handles.has_mappable_handle() {
            true => Level::Map,
            false if self.is_pinned() => Level::None,
            false => Level::Read,
        }
    }

    /// Whether a call that needs `level` can be served now.
    pub fn can_serve(&self, level: Level) -> bool {
        self.get_level() >= level && !self.is_suspended() && self.check_not_fenced().is_ok()
    }

    pub fn is_suspended(&self) -> bool {
        self.suspension_count > 0 || self.is_discarding()
    }

    pub fn is_discarding(&self) -> bool {
        self.health == Health::Discarding
    }

    pub fn start_suspension(&mut self) {
        (self.suspension_count, self.generation) = (self.suspension_count + 1, self.generation + 1);
    }

    pub fn end_suspension(&mut self) {
        self.suspension_count -= 1;
    }

    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    /// `current` with the content of the buffer, whose size and allocated bytes are `sizes`.
    pub fn overlay_attributes(&self, current: Attributes, sizes: (u64, u64)) -> Attributes {
        let Attributes { size, allocated_bytes, mtime, version, ctime, .. } = self.base;
        let mut result =
            Attributes { size, allocated_bytes, mtime, version, ctime: ctime.max(current.ctime), ..current };
        for batch in self.iter_batches() {
            (result.size, result.allocated_bytes) = sizes;
            if batch.shows_times {
                (result.mtime, result.ctime) = (batch.mtime, batch.ctime.max(result.ctime));
            }
            // An edit has left set-id bits only if another client has just set them.
            if self.linkage == Linkage::Linked && batch.shows_times && !keeps_set_id_bits(&batch.writer) {
                result.mode = batch.writer.clear_set_id_bits(result.get_ownership()) as u16;
            }
        }
        result
    }

    pub fn get_attributes(&self, sizes: (u64, u64)) -> Attributes {
        let link_count = if self.linkage == Linkage::Linked { self.base.link_count } else { 0 };
        self.overlay_attributes(Attributes { link_count, ..self.base }, sizes)
    }

    pub fn has_set_id_bits(&self) -> bool {
        self.base.mode & (SET_UID | SET_GID) != 0
    }

    /// Adopts those of `current` that do not depend on the version, and all if it is that of the base.
    pub fn observe_attributes(&mut self, current: Attributes) {
        let Attributes { size, allocated_bytes, mtime, version, .. } = self.base;
        self.base = if current.version == version {
            current
        } else {
            Attributes { size, allocated_bytes, mtime, version, ..current }
        };
        // A concurrent rename, link or write at another site can undo an unlink.
        if current.link_count > 0 {
            self.linkage = Linkage::Linked;
        }
    }

    /// The buffer is at the tip of its branch, or pinned, while `visible` is the visible version.
    pub fn observe_visible_version(&mut self, visible: Attributes) {
        self.observe_attributes(visible);
        self.visible = (visible.into(), visible.version);
    }

    /// `current` is the reply to a change of this client. If `names_base` is set, `mtime` was for the base.
    pub fn apply_attribute_changes(&mut self, current: Attributes, mtime: Option<TimeUpdate>, names_base: bool) {
        self.observe_attributes(current);
        if current.version == self.visible.1 && current.link_count > 0 {
            self.visible.0 = current.into();
        }
        let Some(update) = mtime.filter(|_| names_base || current.version == self.base.version) else { return };
        let mtime = match update {
            TimeUpdate::At(time) => time,
            TimeUpdate::Now if names_base => current.ctime,
            TimeUpdate::Now => current.mtime,
        };
        self.base.mtime = mtime;
        self.new_edits.iter_mut().for_each(|batch| (batch.mtime, batch.is_mtime_explicit) = (mtime, true));
    }

    pub fn replace_base(&mut self, base: Attributes) {
        (self.base, self.generation, self.keeps_next_base) = (base, self.generation + 1, false);
    }

    pub fn get_linkage(&self) -> Linkage {
        self.linkage
    }

    pub fn set_linkage(&mut self, linkage: Linkage) {
        self.linkage = if linkage == Linkage::Linked { linkage } else { linkage.max(self.linkage) };
    }

    pub fn insert_handle(&mut self, id: HandleId, access: AccessMask, uid: u32) {
        self.handles.insert_handle(id, access, uid);
        self.sent_edits.iter_mut().chain(&mut self.new_edits).for_each(|batch| batch.uids.extend([uid]));
    }

    /// The batches of unsaved edits, from the oldest.
    pub fn iter_batches(&self) -> impl DoubleEndedIterator<Item = &EditBatch> {
        self.sent_edits.iter().chain(&self.new_edits)
    }

    /// The edits of the running commit.
    pub fn get_sent_batch(&self) -> Option<&EditBatch> {
        self.sent_edits.as_ref()
    }

    /// `job` has used the handle `id`.
    pub fn add_job(&mut self, id: HandleId, job: Job) {
        self.handles.add_job(id, job);
        self.new_edits
            .iter_mut()
            .filter(|batch| batch.uninformed_handles.contains(&id))
            .for_each(|batch| batch.jobs.extend([job]));
    }

    /// `job` can have made the unsaved stores.
    pub fn add_storing_job(&mut self, job: Job) {
        let batches = self.sent_edits.iter_mut().chain(&mut self.new_edits);
        batches.filter(|batch| batch.has_stores).for_each(|batch| batch.jobs.extend([job]));
    }

    /// `jobs` have lost a lock.
    pub fn mark_unguarded_edits(&mut self, jobs: &BTreeSet<Job>) {
        for batch in self.sent_edits.iter_mut().chain(&mut self.new_edits) {
            if !batch.jobs.is_disjoint(jobs) {
                batch.is_unguarded = true;
                batch.jobs.extend(jobs.iter().filter(|job| batch.has_stores && job.is_caller()));
            }
        }
    }

    pub fn get_last_batch(&self) -> Option<&EditBatch> {
        self.iter_batches().next_back()
    }

    pub fn is_dirty(&self) -> bool {
        self.get_last_batch().is_some()
    }

    /// Whether the buffer has edits that a commit would make visible to others.
    pub fn is_savable(&self) -> bool {
        self.is_dirty() && self.linkage != Linkage::Private && matches!(self.health, Health::Usable | Health::Stalled)
    }

    /// Whether there are savable edits that no running commit includes.
    pub fn has_new_edits(&self) -> bool {
        self.new_edits.is_some() && self.is_savable()
    }

    pub fn record_edit(
        &mut self,
        handle: Option<HandleId>,
        user: &Credentials,
        kind: EditKind,
        keeps_base: bool,
        stamp: EditStamp,
    ) {
        // The ctime advances even if the last one came from a clock that is ahead.
        let last_ctime = self.get_last_batch().map_or(self.base.ctime, |batch| batch.ctime.max(self.base.ctime));
        let batch = self
            .new_edits
            .get_or_insert_with(|| EditBatch::new(stamp, user.clone(), self.handles.iter_uids().collect()));
        batch.add_writer(user, kind == EditKind::WriteBack);
        if let Some(id) = handle.filter(|&id| batch.uninformed_handles.insert(id)) {
            batch.editing_handles.insert(id);
            batch.jobs.extend(self.handles.list_jobs(id));
        }
        // A write-back names any mapped handle.
        if kind == EditKind::WriteBack {
            batch.jobs.extend(self.handles.list_mapping_jobs());
        }
        (batch.last_number, batch.ctime) = (stamp.number, stamp.time.max(last_ctime.add_nanoseconds(1)));
        batch.last_truncation = None;
        batch.keeps_base |= keeps_base || self.keeps_next_base;
        if kind != EditKind::WriteBack || !batch.shows_times {
            (batch.mtime, batch.is_mtime_explicit) = (stamp.time, false);
        }
        batch.may_continue_append = kind == EditKind::LongAppend;
        batch.shows_times |= kind != EditKind::WriteBack;
        match kind {
            EditKind::Write | EditKind::LongAppend => {}
            EditKind::WriteBack => (batch.has_stores, batch.first_number) = (true, self.commit_number),
            EditKind::Rewrite(thread, now) => (batch.is_rewrite, batch.last_truncation) = (true, Some((thread, now))),
            EditKind::SetTimes { mtime, atime } => {
                (batch.mtime, batch.is_mtime_explicit, batch.atime) = (mtime, true, atime.or(batch.atime))
            }
        }
        self.generation += 1;
    }

    /// The user of the last edit, if a write through `handle` only continues the batch that no commit has taken yet.
    pub fn find_continued_writer(&self, handle: HandleId) -> Option<Credentials> {
        let batch = self.new_edits.as_ref().filter(|batch| batch.shows_times && batch.last_truncation.is_none())?;
        (self.handles.is_plain_writer(handle) && !self.has_set_id_bits()).then(|| batch.writer.clone())
    }

    /// Returns the edits that the commit saves. Only one commit may run at a time. `number` is a new edit number.
    pub fn start_commit(&mut self, number: u64) -> Option<EditBatch> {
        debug_assert!(self.sent_edits.is_none(), "a commit is running");
        let is_savable = self.is_savable();
        self.commit_number = number;
        self.sent_edits = self.new_edits.take_if(|_| is_savable);
        self.sent_edits.clone()
    }

    /// The running commit has made `attributes` the visible version.
    pub fn finish_commit(&mut self, attributes: Attributes, is_content_unchanged: bool) {
        if self.sent_edits.take().is_some_and(|batch| batch.keeps_base) {
            self.keeps_next_base = is_content_unchanged;
            self.new_edits.iter_mut().for_each(|batch| batch.keeps_base = is_content_unchanged);
            if !is_content_unchanged {
                self.handles.record_kept_base();
            }
        }
        (self.base, self.failure) = (attributes, None);
        self.observe_visible_version(attributes);
        self.set_stalled(false);
    }

    /// The running commit has had no effect.
    pub fn abort_commit(&mut self) {
        self.new_edits =
            self.sent_edits.take().into_iter().chain(self.new_edits.take()).reduce(EditBatch::append_batch);
    }

    /// Edits without a delegation are stalled until it is acquired again.
    pub fn is_stalled(&self) -> bool {
        self.health == Health::Stalled || self.access.get_epoch().is_none()
    }

    pub fn set_stalled(&mut self, is_stalled: bool) {
        if matches!(self.health, Health::Usable | Health::Stalled) {
            self.health = if is_stalled && self.is_dirty() { Health::Stalled } else { Health::Usable };
        }
    }

    pub fn record_failure(&mut self, failure: Failure) {
        self.failure = Some(failure);
        self.set_stalled(true);
    }

    /// The error of an attempt that has failed after the edit with `number`.
    pub fn find_error_since(&self, number: u64) -> Option<Error> {
        self.failure.filter(|failure| failure.number > number).map(|failure| failure.error)
    }

    /// The application has been told through `handle` that its edits are not saved, and so relies on none of them.
    pub fn record_reported_failure(&mut self, handle: HandleId) {
        for batch in self.sent_edits.iter_mut().chain(&mut self.new_edits) {
            batch.uninformed_handles.remove(&handle);
        }
    }

    /// Returns whether [`Self::finish_discard`] must follow.
    pub fn start_discard(&mut self) -> bool {
        let is_needed = self.is_savable();
        if is_needed {
            self.health = Health::Discarding;
        }
        is_needed
    }

    pub fn finish_discard(&mut self) {
        (self.new_edits, self.generation) = (None, self.generation + 1);
        if self.health == Health::Discarding {
            self.health = Health::Usable;
        }
    }

    /// Returns `false` if the buffer is fenced already.
    pub fn fence_handles(&mut self, error: Error) -> bool {
        let is_first = self.check_not_fenced().is_ok();
        if is_first {
            (self.health, self.generation) = (Health::Fenced(error), self.generation + 1);
        }
        is_first
    }

    /// Fences the handles that have made the unsaved edits, and returns those. It has no effect, and returns `None`, if no other
    /// handle exists, or if a program could miss that the edits are discarded.
    pub fn fence_editing_handles(&mut self) -> Option<EditBatch> {
        let batch = self.new_edits.as_ref().filter(|batch| !batch.has_stores)?;
        self.handles.try_fence_handles(&batch.editing_handles).then(|| batch.clone())
    }

    /// Like [`Self::check_not_fenced`], for the edits and saves of one handle.
    pub fn check_handle_not_fenced(&self, id: HandleId) -> Result<(), Error> {
        self.check_not_fenced().and(if self.handles.is_fenced(id) { Err(Error::Fenced) } else { Ok(()) })
    }

    pub fn check_not_fenced(&self) -> Result<(), Error> {
        if let Health::Fenced(error) = self.health { Err(error) } else { Ok(()) }
    }
}
