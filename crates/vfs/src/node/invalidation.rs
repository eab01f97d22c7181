//! Drops pages (K2), waits for write-backs (K3), and collects stores (K4).

use std::ops::Range;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::OwnedMutexGuard;

use super::{Node, run_until};
use crate::HandleId;
use crate::state::pages::{ALL_PAGES, Activity, MAX_INHERITED_BYTES, PageEvent};
use crate::state::readers::ReaderEvent;
use crate::state::turns::TurnEvent;

/// A probe that has found a write-back waits for the inode lock, which a waiting request can hold. A later one finds none.
const FIRST_PROBE_INTERVAL: Duration = Duration::from_millis(2);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// From Linux 6.16, a probe takes a dirty page for a write-back. So while a program keeps storing and a waiting request
/// holds the inode lock, no probe ends. After this time the pages are dropped, which suspends the stores.
const DIRTY_PAGE_TIMEOUT: Duration = Duration::from_millis(30);
/// A call on the pages of a waiting cached write that takes longer has reached the page that the write keeps locked.
const WRITTEN_PAGE_TIMEOUT: Duration = Duration::from_millis(250);
/// A call that takes longer beside a read-ahead can have reached one of its further pages.
const READ_AHEAD_TIMEOUT: Duration = Duration::from_millis(10);

impl Node {
    pub(super) fn align_range(&self, range: Range<u64>) -> Range<u64> {
        let page_bytes = self.mount.features.page_bytes;
        range.start / page_bytes * page_bytes..range.end.min(ALL_PAGES.end).next_multiple_of(page_bytes)
    }

    pub fn may_have_stores(&self) -> bool {
        self.get_state().pages.has_pages() && self.has_handle(HandleId::is_mappable)
    }

    /// Unlike [`Self::may_have_stores`], it does not count direct reads.
    pub fn may_have_dirty_pages(&self) -> bool {
        self.get_state().pages.has_filled_pages() && self.has_handle(HandleId::is_mappable)
    }

    /// Runs `call` on the parts of `range` that no waiting fill keeps locked. A call that meets such a fill is abandoned,
    /// and repeated on both sides of it.
    async fn run_around_locked_pages(&self, range: Range<u64>, call: impl AsyncFn(Range<u64>)) {
        let mut remaining_ranges = vec![range];
        while let Some(range) = remaining_ranges.pop() {
            let locked = self.get_state().pages.find_locked_pages(&range);
            if let Some(locked) = locked {
                remaining_ranges.extend([range.start..locked.range.start, locked.range.end..range.end]);
                if locked.may_have_data {
                    let result = self.get_runtime().run_with_timeout(WRITTEN_PAGE_TIMEOUT, call(locked.range.clone()));
                    if result.await.is_err()
                        && self.get_state().pages.find_locked_pages(&range).as_ref() != Some(&locked)
                    {
                        remaining_ranges.push(locked.range);
                    }
                }
            } else if !range.is_empty() {
                let lock = self.wait_until(|state| state.pages.find_locked_pages(&range).is_some());
                let interruption = run_until(lock, self.refuse_read_ahead(range.end));
                if run_until(call(range.clone()), interruption).await.is_none() {
                    remaining_ranges.push(range);
                }
            }
        }
    }

    /// Fails the fills behind which pages before `end` can be locked, so that the kernel sends the requests for those. It
    /// reports no error of a read-ahead, and asks again for each page that it needs. Never completes.
    async fn refuse_read_ahead(&self, end: u64) {
        loop {
            self.wait_until(|state| state.pages.may_have_unsent_fill(end)).await;
            self.get_runtime().sleep(READ_AHEAD_TIMEOUT).await;
            self.apply_page_event(PageEvent::ReadAheadRefused);
        }
    }

    /// K15. A call that is abandoned at a locked page no longer counts.
    pub(super) async fn exclude_page_calls(&self) -> Option<OwnedMutexGuard<()>> {
        if self.has_handle(HandleId::is_mappable) {
            Some(self.page_call_mutex.clone().lock_owned().await)
        } else {
            None
        }
    }

    pub(super) async fn invalidate_range(&self, range: Range<u64>) {
        let change = self.start_mapping_change();
        if change.is_some() {
            self.state.borrow_mut().foreign_pins.record_drop();
        }
        let invalidate = async |range| {
            let _guard = self.exclude_page_calls().await;
            self.mount.kernel.invalidate_pages(self.id, range).await;
        };
        self.run_around_locked_pages(range.clone(), invalidate).await;
        if self.has_handle(HandleId::is_mappable) {
            self.wait_for_write_backs(range).await;
        }
    }

    /// At the last poll, no page in `range` has data, and the size of the file may change.
    pub(super) async fn drop_range(&self, range: Range<u64>) {
        let _suspension = self.start_activity(Activity::Suspension);
        let range = self.align_range(range);
        if self.get_state().pages.has_pages() {
            self.invalidate_range(range.clone()).await;
            if range == ALL_PAGES {
                self.apply_page_event(PageEvent::AllDropped);
                self.apply_turn_event(TurnEvent::AllDropped);
            }
        }
        if self.find_file_size().is_some_and(|size| range.contains(&size)) {
            self.wait_for_padding_holders().await;
        }
        if self.find_file_size().is_some_and(|size| size < range.end) {
            self.wait_for_running_reads().await;
        }
    }

    pub async fn drop_all_pages(&self) {
        self.drop_range(ALL_PAGES).await;
    }

    pub async fn drop_outdated_pages(&self) {
        let has_too_many_windows = self.get_state().pages.has_inherited_pages()
            && self.has_handle(HandleId::is_mappable)
            && self.find_file_size() > Some(MAX_INHERITED_BYTES);
        if self.get_state().pages.has_outdated_pages() || has_too_many_windows {
            self.drop_all_pages().await;
        }
    }

    async fn wait_for_running_reads(&self) {
        let Some(deadline) = self.get_state().readers.find_grace_deadline() else { return };
        let (start_time, reads) = (self.get_time(), self.wait_until(|state| !state.readers.has_running_read()));
        if start_time < deadline {
            let _ = self.get_runtime().run_with_timeout(deadline - start_time, reads).await;
        }
        self.apply_reader_event(ReaderEvent::GracePeriodEnded { start_time });
    }

    async fn wait_for_write_backs(&self, range: Range<u64>) {
        let end = range.end.min(self.align_range(0..self.find_file_size().unwrap_or(0)).end);
        let filled_ranges = self.get_state().pages.list_filled_ranges(&(range.start..end));
        for range in filled_ranges {
            self.run_around_locked_pages(range, async |range| self.probe_write_backs(range).await).await;
        }
    }

    async fn probe_write_backs(&self, range: Range<u64>) {
        let (mut probes, mut interval) = (FuturesUnordered::new(), FIRST_PROBE_INTERVAL);
        while self.has_handle(HandleId::is_mappable) {
            probes.push(self.mount.kernel.probe_write_backs(self.id, range.clone()));
            if self.get_runtime().run_with_timeout(interval, probes.next()).await.is_ok() {
                return;
            }
            interval = MAX_PROBE_INTERVAL.min(interval * 2);
        }
    }

    /// Like [`Self::collect_mapped_stores`], but it outlasts the truncations of the node.
    pub async fn collect_blocked_stores(&self) {
        if self.collect_mapped_stores().await {
            return;
        }
        let attempts = async {
            while !self.collect_mapped_stores().await {
                self.wait_until(|_| !self.has_truncation()).await;
            }
        };
        // It keeps further truncations out. The attempts do not wait for it, because its owner can be waiting for them.
        let exclusion = async {
            let _inode_lock = self.mount.kernel.lock_inode(self.id).await;
            std::future::pending::<()>().await;
        };
        run_until(attempts, exclusion).await;
    }

    /// Call after the commit of a truncation, which can have published edits that followed the stores which it blocks.
    pub fn commit_skipped_stores(&self) {
        if self.may_have_dirty_pages() {
            let client = self.mount.client.clone();
            // The edits are kept after an error, and their own commit reports it.
            self.get_runtime().spawn(async move { client.sync_earlier_edits().await.unwrap_or_default() });
        }
    }

    /// Returns `false` for a node with a running truncation, which blocks the write-backs and can be waiting for the caller.
    pub async fn collect_mapped_stores(&self) -> bool {
        if !self.may_have_dirty_pages() {
            return true;
        } else if self.has_truncation() {
            return false;
        }
        let collection = async {
            let Some(guard) = self.exclude_page_calls().await else { return };
            let result = self.mount.kernel.start_write_back(self.id).await;
            drop(guard);
            let write_backs = self.wait_for_write_backs(ALL_PAGES);
            if result.is_err() {
                self.invalidate_range(ALL_PAGES).await;
            } else if result == Ok(false)
                && self.get_runtime().run_with_timeout(DIRTY_PAGE_TIMEOUT, write_backs).await.is_err()
            {
                self.drop_all_pages().await;
            }
        };
        run_until(collection, self.wait_until(|_| self.has_truncation())).await.is_some()
    }
}
