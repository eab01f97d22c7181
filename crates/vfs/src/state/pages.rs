//! Which pages the kernel can have of a node, and the running requests that keep pages or the inode locked.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::UNKNOWN_THREAD;

pub const ALL_PAGES: Range<u64> = 0..1 << 62;
/// The lowest limit that a kernel has for one request.
pub const MIN_FULL_FILL_BYTES: u64 = 128 << 10;
const MAX_CONTINUATION_COUNT: usize = 64;

/// Something that is in progress on a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Activity {
    /// The kernel keeps `pages` locked, and they have no data. It locks all pages of a read-ahead at once, and sends its
    /// requests one at a time, so further pages can be locked too. It reports no error of a read-ahead.
    Fill { pages: Range<u64>, start_time: Duration, is_read_ahead: bool },
    /// Each of `pages` is either locked or has data.
    CachedWrite { pages: Range<u64> },
    /// Its caller holds the inode lock.
    Edit,
    /// An edit waits for the client or for a size update.
    EditWait,
    /// A write that bypasses the page cache. Unlike during other edits, the kernel adopts attributes meanwhile.
    DirectWrite,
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
    /// The kernel has got pages without a fill.
    Populated,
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
                self.has_pages = true;
            }
            PageEvent::Populated => self.has_pages = true,
            PageEvent::FoundOutdated => (self.has_pages, self.has_outdated_pages) = (true, true),
            PageEvent::CachedWriteEnded => self.recent_fills = None,
            PageEvent::AllDropped => {
                (self.has_pages, self.has_outdated_pages, self.recent_fills) = (false, false, None)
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
        let get_time = |activity: &Activity| match activity {
            Activity::Fill { start_time, .. } => Some(*start_time),
            _ => None,
        };
        self.activities.iter().filter_map(get_time).min()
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
