//! Refuses an edit that would exceed a quota, so that `write` reports it and the bytes before it can be saved.
//!
//! An accepted edit is always saved. If a quota refuses its commit, that only makes the later edits of the file ask first.

use std::ops::Range;
use std::sync::atomic::Ordering;

use pandofs_protocol::{Call, FilesetCall};

use super::acquisition::Caller;
use super::buffer::Buffer;
use super::shared_file::SharedBuffer;
use super::{APPEND, Barrier};
use crate::Error;
use crate::error::expect_reply;

/// An edit starts before the length of its append is known. No request of the kernel is longer.
const ASSUMED_APPEND_BYTES: u64 = 1 << 20;
/// A file grows by at most this much on one answer, because other files use the same room.
const CHECK_INTERVAL_BYTES: u64 = 64 << 20;
/// It also uses at most this fraction of the room.
const ROOM_DIVISOR: u64 = 8;

impl SharedBuffer {
    /// See [`OpenFile::unchecked_size`](pandofs_protocol::OpenFile::unchecked_size).
    pub fn set_unchecked_size(&self, size: Option<u64>) {
        self.unchecked_size.store(size.unwrap_or(u64::MAX), Ordering::Relaxed);
    }

    /// Whether writing `length` bytes at `offset`, or at the end, must ask for the size limit first.
    pub fn needs_size_limit(&self, offset: Option<u64>, length: u64) -> bool {
        let unchecked_size = self.unchecked_size.load(Ordering::Relaxed);
        unchecked_size != u64::MAX && {
            let size = self.get_attributes().size;
            offset.unwrap_or(size).saturating_add(length) > unchecked_size.max(size)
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
    /// The largest size that the quotas now allow, for a write of `length` bytes at `offset` or at the end. Fails if this site is
    /// not the writer of the fileset.
    pub async fn fetch_size_limit(&self, caller: &Caller, offset: Option<u64>, length: u64) -> Result<u64, Error> {
        let mut limit = self.request_size_limit(caller).await?;
        // The node counts only saved bytes, and only the node knows which files share a quota.
        let (other_growth, end) = (self.sum_other_growth(), offset.unwrap_or(self.editor.get_size()));
        if other_growth > 0 && end.saturating_add(length).saturating_add(other_growth) > limit {
            caller.client.wait_for_barrier(Barrier::for_change(None).with_stores(false)).await?;
            limit = self.request_size_limit(caller).await?;
        }
        let size = self.editor.get_size();
        let share = limit.saturating_sub(size).saturating_sub(self.sum_other_growth()) / ROOM_DIVISOR;
        self.shared.set_unchecked_size((limit != u64::MAX).then_some(size + share.min(CHECK_INTERVAL_BYTES)));
        Ok(limit)
    }

    async fn request_size_limit(&self, caller: &Caller) -> Result<u64, Error> {
        let call = Call::Fileset(FilesetCall::GetSizeLimit { inode: self.get_inode() });
        loop {
            // The node reads the stored size and then the usage, so a commit between those would count twice.
            let (was_committing, change_count) = (self.is_committing.get(), self.base_change_count.get());
            let limit = expect_reply!(caller.client.send_call(call.clone()).await?, SizeLimit)?;
            if self.base_change_count.get() == change_count && was_committing == self.is_committing.get() {
                return Ok(limit);
            }
        }
    }

    /// The unsaved bytes that this client has added to its other files under a quota.
    fn sum_other_growth(&self) -> u64 {
        let table = self.get_table();
        let mut others = table.list_members(&table.dirty_ids, |buffer| buffer.lock_state().is_dirty());
        others.retain(|other| {
            other.id != self.id && other.is_savable() && other.shared.unchecked_size.load(Ordering::Relaxed) != u64::MAX
        });
        let sizes = others.iter().map(|other| (other.editor.get_size(), other.lock_state().get_base().size));
        sizes.map(|(size, saved_size)| size.saturating_sub(saved_size)).fold(0, u64::saturating_add)
    }
}
