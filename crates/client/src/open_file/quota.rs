//! Refuses an edit that would exceed a quota, so that `write` reports it and the bytes before it can be saved.
//!
//! An accepted edit is always saved. If a quota refuses its commit, that only makes the later edits of the file ask first.

use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pandofs_protocol::{Call, FilesetCall, FilesetId, OpenFile};

use super::acquisition::Caller;
use super::buffer::Buffer;
use super::shared_file::SharedBuffer;
use super::{APPEND, Barrier};
use crate::Error;
use crate::error::expect_reply;

/// An edit starts before the length of its append is known. No request of the kernel is longer.
const ASSUMED_APPEND_BYTES: u64 = 1 << 20;
/// A file grows by at most this much on one answer, because other clients use the same room. A larger edit is saved at once.
pub(super) const CHECK_INTERVAL_BYTES: u64 = 64 << 20;
/// All files of a client together use at most this fraction of the room on one answer.
const ROOM_DIVISOR: u64 = 8;
const ALLOWANCE_LIFETIME: Duration = Duration::from_millis(500);

/// The growth that a file under a quota accepts without a request. The default permits none.
#[derive(Clone, Copy, Default)]
pub(super) struct Allowance {
    /// The growth of all files of the client counts against it, so their allowances never add up.
    shared_bytes: u64,
    /// [`EditCounter::quota_growth`](super::shared_file::EditCounter::quota_growth) at the grant.
    initial_growth: u64,
    /// The growth of this file since the grant.
    used_bytes: u64,
    expires_at: Duration,
}

impl SharedBuffer {
    /// Makes the next growth ask for the size limit.
    pub fn revoke_allowance(&self) {
        *self.allowance.lock() = Some(Allowance::default());
    }

    fn has_quota(&self) -> bool {
        self.allowance.lock().is_some()
    }

    /// Whether writing `length` bytes at `offset`, or at the end, must ask for the size limit first.
    pub fn needs_size_limit(&self, offset: Option<u64>, length: u64, now: Duration) -> bool {
        let Some(allowance) = *self.allowance.lock() else { return false };
        let size = self.get_attributes().size;
        let growth = offset.unwrap_or(size).saturating_add(length).saturating_sub(size);
        let shared_growth = self.counter.quota_growth.load(Ordering::Relaxed).wrapping_sub(allowance.initial_growth);
        growth > 0
            && (now >= allowance.expires_at
                || growth > allowance.shared_bytes.saturating_sub(shared_growth)
                || growth > CHECK_INTERVAL_BYTES.saturating_sub(allowance.used_bytes))
    }

    /// Counts an accepted edit that ends at `end`, in a file that had `old_size` bytes.
    pub fn record_growth(&self, old_size: u64, end: u64) {
        if let Some(allowance) = self.allowance.lock().as_mut().filter(|_| end > old_size) {
            allowance.used_bytes = allowance.used_bytes.saturating_add(end - old_size);
            self.counter.quota_growth.fetch_add(end - old_size, Ordering::Relaxed);
        }
    }
}

/// The offset and the length for an edit that [replaces](File::start_edit) `range`.
pub(super) fn describe_growth(range: &Range<u64>) -> (Option<u64>, u64) {
    match range.end {
        _ if *range == APPEND => (None, ASSUMED_APPEND_BYTES),
        u64::MAX => (Some(range.start), 0),
        end => (Some(end), 0),
    }
}

impl Buffer {
    /// Takes the allowance in [`OpenFile::unchecked_size`], which does not consider the bytes that only this client knows.
    pub fn accept_allowance(&self, file: &OpenFile) {
        if let Some(unchecked_size) = file.unchecked_size {
            let unlinked_sizes = self.list_other_unlinked_files().into_iter().map(|other| other.editor.get_size());
            let used_size = unlinked_sizes.chain([self.sum_other_growth(), file.attributes.size]);
            self.set_allowance(unchecked_size.saturating_sub(used_size.fold(0, u64::saturating_add)));
        }
    }

    fn set_allowance(&self, shared_bytes: u64) {
        *self.shared.allowance.lock() = Some(Allowance {
            shared_bytes,
            initial_growth: self.shared.counter.quota_growth.load(Ordering::Relaxed),
            used_bytes: 0,
            expires_at: self.get_time() + ALLOWANCE_LIFETIME,
        });
    }

    /// The largest size that the quotas now allow, for a write of `length` bytes at `offset` or at the end. Fails if this site is
    /// not the writer of the fileset.
    pub async fn fetch_size_limit(&self, caller: &Caller, offset: Option<u64>, length: u64) -> Result<u64, Error> {
        self.register_unlinked_writer();
        let mut limit = self.request_size_limit(caller).await?;
        // The node counts only saved bytes, and only the node knows which files share a quota.
        let (other_growth, end) = (self.sum_other_growth(), offset.unwrap_or(self.editor.get_size()));
        if other_growth > 0 && end.saturating_add(length).saturating_add(other_growth) > limit {
            caller.client.wait_for_barrier(Barrier::for_change(None).with_stores(false)).await?;
            limit = self.request_size_limit(caller).await?;
        }
        if limit == u64::MAX {
            *self.shared.allowance.lock() = None;
        } else {
            let room = limit.saturating_sub(self.editor.get_size()).saturating_sub(self.sum_other_growth());
            self.set_allowance(room / ROOM_DIVISOR);
        }
        Ok(limit)
    }

    async fn request_size_limit(&self, caller: &Caller) -> Result<u64, Error> {
        let call = Call::Fileset(FilesetCall::GetSizeLimit { inode: self.get_inode() });
        loop {
            // The node reads the stored size and then the usage, so a commit between those would count twice.
            let (was_committing, change_count) = (self.is_committing.get(), self.base_change_count.get());
            let mut limit = expect_reply!(caller.client.send_call(call.clone()).await?, SizeLimit)?;
            if !self.list_other_unlinked_files().is_empty() {
                limit = limit.min(self.measure_limit_beside_unlinked_files(caller).await?);
            }
            if self.base_change_count.get() == change_count && was_committing == self.is_committing.get() {
                return Ok(limit);
            }
        }
    }

    /// The usage of a fileset omits the files without a name, so each client adds those that it has open for writing.
    async fn measure_limit_beside_unlinked_files(&self, caller: &Caller) -> Result<u64, Error> {
        let (fileset, mut others) = (self.fetch_fileset(caller).await?, Vec::new());
        for other in self.list_other_unlinked_files() {
            others.extend((other.fetch_fileset(caller).await? == fileset).then_some(other));
        }
        let Some(fileset) = fileset.filter(|_| !others.is_empty()) else { return Ok(u64::MAX) };
        let policy = caller.client.get_policy(fileset.0).await?;
        let usage = caller.client.get_usage(Some(fileset)).await?.filesets.remove(&fileset).unwrap_or_default();
        let base = self.lock_state().get_base();
        let counted_size = if self.is_unlinked_writer() { 0 } else { base.size };
        let compute_limit = |uid: Option<u32>| {
            let files = others.iter().map(|other| other.shared.get_attributes());
            let sizes = files.filter(|file| uid.is_none_or(|uid| uid == file.uid)).map(|file| file.size);
            let used_bytes = sizes.fold(usage.get_usage(uid).to_unsigned().0, u64::saturating_add);
            Some(counted_size.saturating_add(policy.get_quota(uid).bytes?.saturating_sub(used_bytes)))
        };
        Ok([None, Some(base.uid)].into_iter().filter_map(compute_limit).min().unwrap_or(u64::MAX))
    }

    /// `None` if the record of the file was purged before the first call.
    async fn fetch_fileset(&self, caller: &Caller) -> Result<Option<FilesetId>, Error> {
        if self.fileset.get().is_none() {
            match caller.client.get_policy(self.get_inode()).await {
                Err(error) if error.is_not_found() => {}
                result => self.fileset.set(Some(result?.fileset)),
            }
        }
        Ok(self.fileset.get())
    }

    /// Whether the file is under a quota, has no name, and has a writable handle. Unsaved edits can outlast that handle.
    pub fn is_unlinked_writer(&self) -> bool {
        self.shared.has_quota()
            && self.shared.get_attributes().link_count == 0
            && self.lock_state().handles.count_writers() > 0
    }

    /// Call when the buffer can have learnt that another client has removed its file.
    pub fn register_unlinked_writer(&self) {
        if self.is_unlinked_writer() {
            self.get_table().unlinked_ids.borrow_mut().insert(self.id);
        }
    }

    fn list_other_unlinked_files(&self) -> Vec<Rc<Self>> {
        let table = self.get_table();
        let mut others = table.list_members(&table.unlinked_ids, |buffer| buffer.is_unlinked_writer());
        others.retain(|other| other.id != self.id);
        others
    }

    /// The unsaved bytes that this client has added to its other files under a quota.
    fn sum_other_growth(&self) -> u64 {
        let table = self.get_table();
        let mut others = table.list_members(&table.dirty_ids, |buffer| buffer.lock_state().is_dirty());
        others.retain(|other| other.id != self.id && other.is_savable() && other.shared.has_quota());
        let sizes = others.iter().map(|other| (other.editor.get_size(), other.lock_state().get_base().size));
        sizes.map(|(size, saved_size)| size.saturating_sub(saved_size)).fold(0, u64::saturating_add)
    }
}
