//! The calls on a handle that any thread can make.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use pandofs_chunks::SharedEditor;
use parking_lot::Mutex;

use super::quota::Allowance;
use super::state::{Contact, EditKind, EditStamp, FileState, HandleId, Level, Linkage};
use crate::Attributes;
use crate::file_clock::FileClock;

/// Stamps the edits of all files of a client.
pub(super) struct EditCounter {
    last_number: AtomicU64,
    clock: Arc<FileClock>,
    pause_count: AtomicU64,
    /// The wrapping sum of the bytes that edits have added to files under a quota.
    pub quota_growth: AtomicU64,
}

impl EditCounter {
    pub fn new(clock: Arc<FileClock>) -> Self {
        Self { last_number: AtomicU64::new(0), clock, pause_count: AtomicU64::new(0), quota_growth: AtomicU64::new(0) }
    }

    pub fn allocate_number(&self) -> u64 {
        self.last_number.fetch_add(1, Ordering::SeqCst) + 1
    }

    /// Makes each [`SharedFile::try_write`] fail until [`Self::resume_other_threads`].
    pub fn pause_other_threads(&self) {
        self.pause_count.fetch_add(1, Ordering::SeqCst);
    }

    pub fn resume_other_threads(&self) {
        self.pause_count.fetch_sub(1, Ordering::SeqCst);
    }

    pub fn create_stamp(&self, now: Duration) -> EditStamp {
        EditStamp { number: self.allocate_number(), time: self.clock.generate_time(now) }
    }
}

/// The part of a buffer that is `Send + Sync`.
pub(super) struct SharedBuffer {
    /// Locked before the mutex of `content`, and during each change of the content.
    pub state: Mutex<FileState>,
    pub content: SharedEditor,
    pub counter: Arc<EditCounter>,
    /// The monotonic time until which the attributes in `state` are current.
    pub lease_end: Mutex<Duration>,
    /// That of the file's home shard.
    pub contact: Arc<Mutex<Contact>>,
    /// `None` if no quota limits the size of the file.
    pub allowance: Mutex<Option<Allowance>>,
}

impl SharedBuffer {
    /// Whether `state` allows a call that needs `level`, under no delegation that can have ended by `now`.
    pub fn can_serve(&self, state: &FileState, level: Level, now: Duration) -> bool {
        let needs_delegation = level >= Level::Write && state.get_linkage() != Linkage::Private;
        state.can_serve(level) && (!needs_delegation || now < state.access.get_delegation_end(*self.contact.lock()))
    }

    pub fn get_attributes(&self) -> Attributes {
        self.state.lock().get_attributes(self.content.get_sizes())
    }
}

/// The calls of a [`File`](super::File) that need no I/O. Each returns `None`, without effect, if the call would have to
/// wait. Their parameter `now` is the monotonic time of the client's runtime.
#[derive(Clone)]
pub struct SharedFile {
    pub(super) buffer: Arc<SharedBuffer>,
    pub(super) handle: HandleId,
    pub(super) is_readable: bool,
}

impl SharedFile {
    /// The current attributes, and for how long they stay so unless they are recalled or this client changes them.
    pub fn try_get_attributes(&self, now: Duration) -> Option<(Attributes, Duration)> {
        let lease = self.buffer.lease_end.lock().saturating_sub(now);
        let state = self.buffer.state.lock();
        (!lease.is_zero() && state.can_serve(Level::None))
            .then(|| (state.get_attributes(self.buffer.content.get_sizes()), lease))
    }

    pub fn try_read(&self, offset: u64, length: usize, fills_pages: bool, now: Duration) -> Option<Bytes> {
        let state = self.buffer.state.lock();
        let level = if fills_pages { state.get_page_level() } else { Level::None };
        let is_ready =
            self.is_readable && self.buffer.can_serve(&state, level, now) && !state.handles.is_outdated(self.handle);
        is_ready.then(|| self.buffer.content.try_read(offset, length))?
    }

    /// Without an `offset`, it appends. Returns the offset of `data`.
    pub fn try_write(&self, offset: Option<u64>, data: &[u8], level: Level, now: Duration) -> Option<u64> {
        if self.buffer.needs_size_limit(offset, data.len() as u64, now) {
            return None;
        }
        let mut state = self.buffer.state.lock();
        let is_paused = self.buffer.counter.pause_count.load(Ordering::SeqCst) > 0;
        let user = state
            .find_continued_writer(self.handle)
            .filter(|_| !is_paused && self.buffer.can_serve(&state, level.max(Level::Write), now))?;
        let old_size = state.get_attributes(self.buffer.content.get_sizes()).size;
        let (kind, offset) = (EditKind::for_write(offset, data), self.buffer.content.try_write(offset, data)?);
        state.record_edit(Some(self.handle), &user, kind, false, self.buffer.counter.create_stamp(now));
        self.buffer.record_growth(old_size, offset + data.len() as u64);
        Some(offset)
    }
}

const _: () = {
    const fn assert_thread_safe<T: Send + Sync>() {}
    assert_thread_safe::<SharedFile>();
};
