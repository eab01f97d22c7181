//! Write-backs, and the pages that can differ from the result of a cached write (K7).

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use pandofs_client::Snapshot;
use pandofs_client::open_file::{File, PageCache};

use super::Node;
use crate::Error;
use crate::state::pages::intersect_ranges;
use crate::state::stale_bytes::StoreFilter;

/// An invalidation that takes longer is probably waiting for a page that the cached write itself keeps locked.
const LOCKED_PAGE_TIMEOUT: Duration = Duration::from_millis(5);

/// A cached write whose pages can have the wrong bytes.
pub struct StaleRange {
    pub offset: u64,
    pub data: Vec<u8>,
    pub old_bytes: Snapshot,
    /// If so, the pages have `data` although the file does not. Otherwise they can have `old_bytes`.
    pub is_refused: bool,
    /// The pages that have been filled since. The kernel waits for the write-backs of a page before it fills it.
    pub current_pages: RefCell<Vec<Range<u64>>>,
    /// The write has been answered, so a stale byte can also be a later store.
    pub is_answered: Cell<bool>,
}

impl StaleRange {
    fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.data.len() as u64
    }
}

impl Node {
    pub(super) fn has_stale_ranges(&self) -> bool {
        !self.stale_ranges.borrow().is_empty()
    }

    /// Reads wait for the invalidation in their request for the attributes.
    pub(super) fn invalidate_stale_range(&self, stale: StaleRange) {
        let stale = Rc::new(stale);
        self.stale_ranges.borrow_mut().push(stale.clone());
        self.expire_attributes();
        self.spawn_task(async move |node| {
            node.invalidate_range(node.align_range(stale.get_range())).await;
            node.stale_ranges.borrow_mut().retain(|other| !Rc::ptr_eq(other, &stale));
            node.changed.notify_waiters();
        });
    }

    /// A store of any value counts in `pages` again.
    pub(super) fn record_current_pages(&self, pages: &Range<u64>) {
        self.stale_ranges.borrow().iter().for_each(|stale| stale.current_pages.borrow_mut().push(pages.clone()));
    }

    /// Lets mappings show a write when it returns.
    pub(super) async fn wait_for_unlocked_stale_ranges(&self) {
        let invalidation = self.wait_until(|_| self.stale_ranges.borrow().is_empty());
        let _ = self.get_runtime().run_with_timeout(LOCKED_PAGE_TIMEOUT, invalidation).await;
        self.stale_ranges.borrow().iter().for_each(|stale| stale.is_answered.set(true));
    }

    /// Fails the next `msync`, `fsync` or `close` of each handle that can be mapped.
    pub(super) fn report_uncertain_stores(&self) {
        while let Some(handle) =
            self.find_handle(|handle| handle.id.is_mappable() && !handle.has_uncertain_stores.get())
        {
            handle.has_uncertain_stores.set(true);
        }
    }

    pub async fn write_back(&self, file: &File, offset: u64, data: &[u8]) -> Result<(), Error> {
        let range = offset..offset + data.len() as u64;
        let find_overlap =
            |stale: &Rc<StaleRange>| Some((intersect_ranges(&stale.get_range(), &range)?, stale.clone()));
        let overlaps = Vec::from_iter(self.stale_ranges.borrow().iter().filter_map(find_overlap));
        let zeroed_ranges = self.list_zeroed_ranges(&range);
        if self.has_zeroed_page(&range) {
            self.report_uncertain_stores();
        }
        if overlaps.is_empty() && zeroed_ranges.is_empty() {
            return Ok(file.write_back(offset, data).await?);
        }
        let mut filter = StoreFilter::new(offset, data);
        zeroed_ranges.into_iter().for_each(|zeroed| filter.exclude_zeros(zeroed));
        for (overlap, stale) in overlaps {
            let is_answered = stale.is_answered.get();
            let mut old_bytes = stale.old_bytes.read_padded(&overlap).await.map_err(pandofs_client::Error::from)?;
            let new_bytes = &stale.data[(overlap.start - stale.offset) as usize..][..old_bytes.len()];
            for current in stale.current_pages.borrow().iter().filter_map(|pages| intersect_ranges(pages, &overlap)) {
                let indexes = (current.start - overlap.start) as usize..(current.end - overlap.start) as usize;
                old_bytes[indexes.clone()].copy_from_slice(&new_bytes[indexes]);
            }
            let has_stale_bytes = match stale.is_refused {
                true => filter.exclude_bytes(overlap.start, new_bytes, &old_bytes),
                false => filter.exclude_bytes(overlap.start, &old_bytes, new_bytes),
            };
            if has_stale_bytes && is_answered {
                self.report_uncertain_stores();
            }
        }
        for range in filter.list_store_ranges() {
            file.write_back(offset + range.start as u64, &data[range]).await?;
        }
        Ok(())
    }
}
