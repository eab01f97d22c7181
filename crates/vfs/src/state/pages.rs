//! Which pages the kernel can have of a node, and the running requests that keep pages or the inode locked.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::UNKNOWN_THREAD;

pub const ALL_PAGES: Range<u64> = 0..1 << 62;
/// The lowest limit that a kernel has for one request.
pub const MIN_FULL_FILL_BYTES: u64 = 128 << 10;
/// The unit in which the offsets of the pages are recorded. One probe for write-backs covers it.
pub const WINDOW_BYTES: u64 = 1 << 30;
/// The offsets of the pages from before the open are unknown. A longer file does not keep those once it can be mapped.
pub const MAX_INHERITED_BYTES: u64 = 16 * WINDOW_BYTES;
const MAX_CONTINUATION_COUNT: usize = 64;

/// Something that is in progress on a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Activity {
    /// The kernel keeps `pages` locked, and they have no data. It locks all pages of a read-ahead at once, and sends its
    /// requests one at a time, so further pages can be locked too. It reports no error of a read-ahead.
    Fill { pages: Range<u64>, thread: u32, start_time: Duration, is_read_ahead: bool },
    /// Each of `pages` is either locked or has data.
    CachedWrite { pages: Range<u64> },
    /// Its caller holds the inode lock.
    Edit,
    /// An edit waits for the client or for a size update.
    EditWait,
    /// A write that bypasses the page cache. Unlike during other edits, the kernel adopts attributes meanwhile.
    DirectWrite,
    /// A copy into the node, from its request to its reply. The kernel can ignore all attributes meanwhile.
    Copy,
    /// A copy into the node waits for its source, and its caller holds the inode lock.
    SourceWait,
    /// A recall waits for the running reads, and new ones wait for it.
    ReadWait,
    /// Fills and edits wait.
    Suspension,
}

#[derive(Clone, Debug)]
pub enum PageEvent {
    Started(Activity),
    Ended(Activity),
    Filled {
        thread: u32,
        range: Range<u64>,
    },
    /// The kernel had pages of the current version at the open.
    Populated,
    /// A cached write has given data to the pages in this range.
    Written(Range<u64>),
    /// A handle that can be mapped has read without pages.
    ReadDirectly,
    /// The kernel had pages of another version at the open.
    FoundOutdated,
    CachedWriteEnded,
    AllDropped,
    /// A fill has been served or has failed.
    FillEnded {
        thread: u32,
        range: Range<u64>,
    },
    /// The waiting fills of a read-ahead must fail.
    ReadAheadRefused,
}

#[derive(Debug, PartialEq, Eq)]
pub struct LockedPages {
    pub range: Range<u64>,
    pub may_have_data: bool,
}

#[derive(Default)]
pub struct PageState {
    has_pages: bool,
    has_outdated_pages: bool,
    has_inherited_pages: bool,
    /// The indexes of the windows that have got pages since the open, or since all were dropped.
    filled_windows: BTreeSet<u64>,
    activities: Vec<Activity>,
    /// Covers the fills since the last cached write. The thread is unknown if they were by several.
    recent_fills: Option<(u32, Range<u64>)>,
    refusal_count: u64,
    /// The thread and the end of each recent fill that can have been cut at the limit of a request.
    continuations: VecDeque<(u32, u64)>,
}

pub fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Option<Range<u64>> {
    Some(first.start.max(second.start)..first.end.min(second.end)).filter(|range| !range.is_empty())
}

impl PageState {
    pub fn handle_event(&mut self, event: PageEvent) {
        match event {
            PageEvent::Started(activity) => self.activities.push(activity),
            PageEvent::Ended(activity) => {
                let index = self.activities.iter().position(|other| *other == activity);
                self.activities.swap_remove(index.expect("the activity has started"));
            }
            PageEvent::Filled { thread, range } => {
                let (other_thread, other) = self.recent_fills.take().unwrap_or((thread, range.clone()));
                let thread = if thread == other_thread { thread } else { UNKNOWN_THREAD };
                self.recent_fills = Some((thread, other.start.min(range.start)..other.end.max(range.end)));
                self.record_pages(range);
            }
            PageEvent::Populated => (self.has_pages, self.has_inherited_pages) = (true, true),
            PageEvent::Written(range) => self.record_pages(range),
            PageEvent::ReadDirectly => self.has_pages = true,
            PageEvent::FoundOutdated => (self.has_pages, self.has_outdated_pages) = (true, true),
            PageEvent::CachedWriteEnded => self.recent_fills = None,
            PageEvent::AllDropped => {
                (self.has_pages, self.has_outdated_pages, self.recent_fills) = (false, false, None);
                self.has_inherited_pages = false;
                self.filled_windows.clear();
            }
            PageEvent::FillEnded { thread, range } => {
                self.continuations.retain(|&continuation| continuation != (thread, range.start));
                if range.end - range.start >= MIN_FULL_FILL_BYTES {
                    self.continuations.truncate(MAX_CONTINUATION_COUNT - 1);
                    self.continuations.push_front((thread, range.end));
                }
            }
            PageEvent::ReadAheadRefused => self.refusal_count += 1,
        }
    }

    fn record_pages(&mut self, range: Range<u64>) {
        self.has_pages = true;
        self.filled_windows.extend(range.start / WINDOW_BYTES..range.end.div_ceil(WINDOW_BYTES));
    }

    pub fn has_inherited_pages(&self) -> bool {
        self.has_inherited_pages
    }

    /// Unlike [`Self::has_pages`], it does not count direct reads.
    pub fn has_filled_pages(&self) -> bool {
        self.has_inherited_pages || !self.filled_windows.is_empty()
    }

    /// The parts of `range` in which pages can be dirty, each within one window.
    pub fn list_filled_ranges(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let inherited_count = if self.has_inherited_pages { MAX_INHERITED_BYTES / WINDOW_BYTES } else { 0 };
        let later_windows = self.filled_windows.range(inherited_count.max(range.start / WINDOW_BYTES)..).copied();
        let offsets = (0..inherited_count).chain(later_windows).map(|index| index * WINDOW_BYTES);
        let offsets = offsets.take_while(|&offset| offset < range.end);
        offsets.filter_map(|offset| intersect_ranges(&(offset..offset + WINDOW_BYTES), range)).collect()
    }

    /// Whether a fill at `offset` can be the rest of a read-ahead.
    pub fn is_continuation(&self, thread: u32, offset: u64) -> bool {
        self.continuations.contains(&(thread, offset))
    }

    pub fn get_refusal_count(&self) -> u64 {
        self.refusal_count
    }

    /// Whether the kernel can keep pages before `end` locked that no request has named yet.
    pub fn may_have_unsent_fill(&self, end: u64) -> bool {
        self.activities
            .iter()
            .any(|activity| matches!(activity, Activity::Fill { pages, is_read_ahead: true, .. } if pages.end < end))
    }

    pub fn has_pages(&self) -> bool {
        self.has_pages
    }

    pub fn has_outdated_pages(&self) -> bool {
        self.has_outdated_pages
    }

    pub fn has_activity(&self, activity: Activity) -> bool {
        self.activities.contains(&activity)
    }

    pub fn find_oldest_fill_time(&self) -> Option<Duration> {
        self.iter_fills().map(|(_, start_time)| start_time).min()
    }

    /// The thread and the start time of each running fill.
    pub fn iter_fills(&self) -> impl Iterator<Item = (u32, Duration)> {
        self.activities.iter().filter_map(|activity| match *activity {
            Activity::Fill { thread, start_time, .. } => Some((thread, start_time)),
            _ => None,
        })
    }

    /// A part of `range` at which a call of the kernel can wait for a request. That of a fill comes first.
    pub fn find_locked_pages(&self, range: &Range<u64>) -> Option<LockedPages> {
        let find_overlap = |activity: &Activity| {
            let (Activity::Fill { pages, .. } | Activity::CachedWrite { pages }) = activity else { return None };
            let may_have_data = matches!(activity, Activity::CachedWrite { .. });
            Some(LockedPages { range: intersect_ranges(pages, range)?, may_have_data })
        };
        self.activities.iter().filter_map(find_overlap).min_by_key(|locked| locked.may_have_data)
    }

    /// The kernel unlocks the pages of a cached write before it sends the request. Returns whether another thread than
    /// the writer's can have filled them again with the old bytes.
    pub fn may_be_refilled(&self, thread: u32, range: &Range<u64>) -> bool {
        self.recent_fills.as_ref().is_some_and(|(other_thread, filled)| {
            (thread == UNKNOWN_THREAD || thread != *other_thread) && intersect_ranges(filled, range).is_some()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_windows_with_pages_are_listed() {
        let (mut state, offset) = (PageState::default(), 1 << 61);
        state.handle_event(PageEvent::ReadDirectly);
        assert_eq!(state.list_filled_ranges(&ALL_PAGES), []);
        state.handle_event(PageEvent::Filled { thread: 7, range: offset - 4096..offset + 4096 });
        assert_eq!(state.list_filled_ranges(&(0..offset + 8)), [offset - WINDOW_BYTES..offset, offset..offset + 8]);
        state.handle_event(PageEvent::Populated);
        assert_eq!(state.list_filled_ranges(&ALL_PAGES).len(), 18);
        state.handle_event(PageEvent::AllDropped);
        assert_eq!(state.list_filled_ranges(&ALL_PAGES), []);
    }

    #[test]
    fn only_another_threads_fill_can_overtake_a_write() {
        let mut state = PageState::default();
        state.handle_event(PageEvent::Filled { thread: 7, range: 0..10 });
        assert!(!state.may_be_refilled(7, &(0..1)) && !state.may_be_refilled(8, &(10..11)));
        assert!(state.may_be_refilled(8, &(0..1)));
        state.handle_event(PageEvent::Filled { thread: 8, range: 0..10 });
        assert!(state.may_be_refilled(7, &(0..1)) && state.may_be_refilled(8, &(0..1)));
        state.handle_event(PageEvent::CachedWriteEnded);
        assert!(!state.may_be_refilled(8, &(0..1)));
    }
}
