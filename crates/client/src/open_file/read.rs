//! Reads of an open file.

use std::ops::Range;
use std::pin::pin;

use bytes::Bytes;
use futures_util::future::{Either, OptionFuture, select};
use pandofs_runtime::LocalBoxFuture;

use super::buffer::Activity;
use super::{File, Level};
use crate::{Client, Error, Snapshot, ThreadId};

pub(super) type SpliceCheck = Box<dyn Fn(ThreadId) -> LocalBoxFuture<'static, bool>>;

impl File {
    /// See [`SharedFile`](super::SharedFile). If `fills_pages` is set, it stands for [`Self::read_pages`].
    pub fn try_read(&self, offset: u64, length: usize, fills_pages: bool) -> Option<Bytes> {
        self.share_handle().try_read(offset, length, fills_pages, self.buffer.get_time())
    }

    /// Reads `length` bytes, or fewer at the end of the file. They are from the version that the last open or the last call for
    /// the attributes has found, or from a later one.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        let thread = self.get_thread();
        self.prepare_read().await?;
        if let Some((snapshot, range)) = self.take_former_snapshot(thread, offset, length) {
            return Ok(Box::pin(snapshot.read_padded(&range)).await?.into());
        }
        self.record_read(thread)?;
        Ok(self.buffer.editor.read_range(offset, length).await?)
    }

    /// A read whose result the page cache keeps. The bytes and the [page level](Self::get_page_level) are valid at its last poll.
    pub async fn read_pages(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        let (buffer, caller) = (&self.buffer, self.get_caller());
        if self.is_writable() {
            self.record_page_use();
        }
        loop {
            let level = self.get_page_level();
            let _fill = buffer.start_activity(Activity::Fill(level));
            let _waiter = match buffer.wait_for_level(&caller, level).await {
                // A failed page fault would kill a process whose stores the holder can still save.
                Err(error) if self.is_fill_repeatable(error) => {
                    if caller.client.is_in_splice().await {
                        return Err(error);
                    }
                    self.client.get_runtime().sleep(self.client.get_timeouts().retry_delay).await;
                    continue;
                }
                result => result?,
            };
            let generation = self.get_generation();
            self.record_read(caller.client.thread)?;
            // The chunks that an abandoned read has requested still reach the chunk cache.
            let (read, change) = (
                pin!(buffer.editor.read_range(offset, length)),
                pin!(buffer.wait_until(|| self.get_generation() != generation)),
            );
            if let Either::Left((result, _)) = select(read, change).await
                && self.get_generation() == generation
                && self.get_level() >= self.get_page_level()
            {
                return Ok(result?);
            }
        }
    }

    /// Whether [`Self::read_pages`] outlasts `error`, unless its thread is [in a splice](Client::set_splice_check).
    pub fn is_fill_repeatable(&self, error: Error) -> bool {
        error.is_outage() && self.is_writable() && (self.get_page_level(), self.get_level()) == (Level::Map, Level::Map)
    }

    /// Obtains the [page level](Self::get_page_level) ahead of a read. The file can move to a later version.
    pub async fn acquire_page_level(&self) -> Result<(), Error> {
        self.buffer.wait_for_level(&self.get_caller(), self.get_page_level()).await.map(drop)
    }

    /// Changes with each edit, each change of version and each drop of the pages.
    pub fn get_generation(&self) -> u64 {
        self.buffer.lock_state().get_generation()
    }

    /// Like [`Self::take_snapshot`], for bytes that reach the application.
    pub fn read_snapshot(&self, range: &Range<u64>) -> Result<Snapshot, Error> {
        self.record_read(self.get_thread()).and_then(|()| self.take_snapshot(range))
    }

    /// The bytes that `range` has now, whatever happens to the file later. It does not count as a read through this handle.
    pub fn take_snapshot(&self, range: &Range<u64>) -> Result<Snapshot, Error> {
        self.buffer.check_not_fenced().map(|()| self.buffer.editor.take_snapshot(range))
    }

    /// `SEEK_HOLE` if `is_hole` is set, or else `SEEK_DATA`. Returns the size if there is no such offset before it.
    pub async fn find_offset(&self, offset: u64, is_hole: bool) -> Result<u64, Error> {
        self.prepare_read().await?;
        Ok(self.buffer.editor.find_offset(offset, is_hole).await?)
    }

    async fn prepare_read(&self) -> Result<(), Error> {
        if self.buffer.is_other_version_reported.get() {
            Box::pin(self.get_attributes()).await?;
        }
        self.buffer.wait_for_resumption(&self.client, Level::None).await
    }

    fn record_read(&self, thread: ThreadId) -> Result<(), Error> {
        if !self.is_readable() {
            return Err(Error::WrongAccessMode);
        }
        self.record_content_use(thread);
        Ok(())
    }
}

impl Client {
    /// Tells which threads are in a call that reads pages and can report an error, as `sendfile` can. By default none is.
    pub fn set_splice_check(&self, is_in_splice: SpliceCheck) {
        self.shared.open_files.is_in_splice.get_or_init(|| is_in_splice);
    }

    async fn is_in_splice(&self) -> bool {
        let check = self.shared.open_files.is_in_splice.get().map(|is_in_splice| is_in_splice(self.thread));
        OptionFuture::from(check).await == Some(true)
    }

    /// Whether a [`File::read_pages`] of any file waits for a grant.
    pub fn has_fill_without_grant(&self) -> bool {
        let buffers = self.shared.open_files.list_all_buffers();
        buffers.iter().any(|buffer| {
            buffer.has_activity(|activity| matches!(activity, Activity::Fill(level) if level > buffer.get_level()))
        })
    }
}
