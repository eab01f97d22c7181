//! Reads into the page cache.

use std::time::Duration;

use bytes::Bytes;
use pandofs_client::open_file::File;

use super::{Node, find_saved_version, run_until};
use crate::state::NodeState;
use crate::state::pages::{Activity, MIN_FULL_FILL_BYTES, PageEvent};
use crate::state::readers::ReaderEvent;
use crate::state::running_reads::ReadEvent;
use crate::state::turns::TurnEvent;
use crate::{Error, HandleId};

/// The kernel repeats a page fault that has failed, and then holds the lock of its process's address space. So for this
/// long, further fills of that page fail at once.
const FAULT_RETRY_TIME: Duration = Duration::from_millis(100);
/// The kernel ignores all sizes during a truncation, and a cached write that extends the file. Both can wait for this fill's page.
const SHORT_FILL_TIMEOUT: Duration = Duration::from_secs(2);
/// If this many size updates in a row have had no effect after a truncation, that is waiting for a fill's page.
const IGNORED_UPDATE_COUNT: u64 = 12;
/// A fill that takes longer is probably waiting for another site or mount.
const STALL_TIME: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct FailedFill {
    offset: u64,
    error: Error,
    time: Duration,
}

impl Node {
    /// An editor that has read directly relies on the version like one that has pages. The client moves no node with such
    /// pages back to the version of an outdated handle.
    pub fn record_editor_read(&self) {
        self.apply_page_event(PageEvent::ReadDirectly);
    }

    pub fn has_stalled_fill(&self) -> bool {
        self.get_state().pages.find_oldest_fill_time().is_some_and(|time| time + STALL_TIME <= self.get_time())
    }

    pub async fn fill_pages(&self, file: &File, thread: u32, offset: u64, length: usize) -> Result<Bytes, Error> {
        let (range, start_time) = (offset..offset.saturating_add(length as u64), self.get_time());
        if let Some(failed) = self.failed_fill.get()
            && range.contains(&failed.offset)
            && start_time < failed.time + FAULT_RETRY_TIME
        {
            return Err(failed.error);
        }
        // A fill without the level must not delay a recall, because its grant can be waiting for the same commit.
        let has_level = file.get_level() >= file.get_page_level();
        let _read = (self.start_cached_read(thread), has_level.then(|| self.continue_read(thread)));
        let is_read_ahead =
            length as u64 > self.mount.features.page_bytes || self.get_state().pages.is_continuation(thread, offset);
        let _fill = self.start_activity(Activity::Fill {
            pages: self.align_range(range.clone()),
            thread,
            start_time,
            is_read_ahead,
        });
        let refusal_count = self.get_state().pages.get_refusal_count();
        let refusal = self.wait_until(|state| is_read_ahead && state.pages.get_refusal_count() != refusal_count);
        let result = run_until(self.read_current_pages(file, offset, length, is_read_ahead), refusal).await;
        self.apply_page_event(PageEvent::FillEnded { thread, range: range.clone() });
        let data = result.ok_or(Error::RefusedReadAhead)?.inspect_err(|&error| {
            if length as u64 <= self.mount.features.page_bytes
                && error != Error::RefusedReadAhead
                && error != pandofs_client::Error::Cancelled.into()
                && !matches!(error, Error::Client(error) if file.is_fill_repeatable(error))
            {
                self.failed_fill.set(Some(FailedFill { offset, error, time: self.get_time() }));
            }
        })?;
        if data.len() < length {
            self.apply_reader_event(ReaderEvent::PagePadded);
        }
        self.apply_read_event(ReadEvent::Answered { thread });
        self.record_current_pages(&range);
        // The kernel can have a count of blocks that omits the stores.
        if !self.get_state().pages.has_filled_pages() && self.has_handle(HandleId::is_mappable) {
            self.mount.kernel.expire_attributes(self.id);
        }
        self.apply_page_event(PageEvent::Filled { thread, range });
        drop(self.start_mapping_change());
        self.apply_turn_event(TurnEvent::Filled { arrival_time: start_time, version: find_saved_version(file) });
        if data.len() as u64 >= MIN_FULL_FILL_BYTES {
            self.apply_turn_event(TurnEvent::Scanned);
        }
        Ok(data)
    }

    /// Repeats the read until the kernel may have its result at once.
    async fn read_current_pages(
        &self,
        file: &File,
        offset: u64,
        length: usize,
        is_read_ahead: bool,
    ) -> Result<Bytes, Error> {
        let (mut has_waited_for_zeroing, mut has_waited_for_copy) = (false, false);
        // That truncation drops the page as soon as it has data. The access overlaps it, as it can on a local disk.
        let update_count = self.get_state().size.get_started_update_count();
        let allows_short_fill = |state: &NodeState| {
            state.size.allows_short_fill()
                || state.size.may_truncation_continue()
                    && state.size.count_ignored_updates_since(update_count) >= IGNORED_UPDATE_COUNT
        };
        loop {
            let data = file.read_pages(offset, length).await?;
            let end = offset + data.len() as u64;
            self.check_retirement()?;
            let delay = self.get_state().readers.get_next_fill_time().saturating_sub(self.get_time());
            if self.get_state().pages.has_activity(Activity::Suspension) {
                self.wait_until(|state| !state.pages.has_activity(Activity::Suspension)).await;
            } else if data.len() < length && self.get_state().size.is_unverified() {
                return Err(Error::StaleSize);
            } else if data.len() < length && !allows_short_fill(&self.get_state()) {
                let size = self.wait_for_size(SHORT_FILL_TIMEOUT, allows_short_fill);
                match is_read_ahead {
                    true => self
                        .get_runtime()
                        .run_with_timeout(STALL_TIME, size)
                        .await
                        .or(Err(Error::RefusedReadAhead))??,
                    false => size.await?,
                }
            } else if self.has_zeroing_before(end) && !std::mem::replace(&mut has_waited_for_zeroing, true) {
                self.delay_fill(end).await;
            } else if self.needs_size_raise() && !self.has_zeroing_before(u64::MAX) {
                self.raise_kernel_size().await;
            } else if self.may_lose_stores(&(offset..end)) && !std::mem::replace(&mut has_waited_for_copy, true) {
                self.delay_partial_page_fill(&(offset..end), is_read_ahead).await?;
            } else if !delay.is_zero() {
                self.get_runtime().sleep(delay).await;
            } else {
                if self.may_lose_stores(&(offset..end)) {
                    self.report_uncertain_stores();
                }
                self.record_filled_data(&(offset..end));
                return Ok(data);
            }
        }
    }
}
