//! The received and missing parts of a chunk that is crossing a link.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use pandofs_transport::NodeId;
use tokio::sync::Notify;

use super::piece::RangePart;
use crate::Priority;
use crate::chunk::{BLOCK_BYTES, ChunkId};

/// The order of a link's queue: priority, the time since which the download has had it, and a unique number.
pub type QueueKey = (Priority, Duration, u64);

pub struct Download {
    pub chunk: ChunkId,
    pub key: Cell<QueueKey>,
    /// The node that the unrequested ranges are to be read from. It is set exactly while the download is in a queue.
    pub source: Cell<Option<NodeId>>,
    /// Like `source`, but it stays set while the last ranges are in flight, until one fails.
    pub current_source: Cell<Option<NodeId>>,
    /// Notified when the download leaves its queue, and when a requested range ends.
    pub changed: Notify,
    ranges: RefCell<Ranges>,
}

#[derive(Default)]
struct Ranges {
    unrequested: Vec<Range<usize>>,
    requested_count: usize,
    /// Keyed by offset.
    received: BTreeMap<usize, RangePart>,
}

impl Download {
    pub fn new(chunk: ChunkId, key: QueueKey) -> Self {
        let ranges = RefCell::new(Ranges { unrequested: vec![chunk.get_full_range()], ..Ranges::default() });
        Self {
            chunk,
            key: Cell::new(key),
            source: Cell::new(None),
            current_source: Cell::new(None),
            changed: Notify::new(),
            ranges,
        }
    }

    pub fn get_unrequested_bytes(&self) -> usize {
        self.ranges.borrow().unrequested.iter().map(Range::len).sum()
    }

    pub fn is_active(&self) -> bool {
        self.source.get().is_some() || self.ranges.borrow().requested_count > 0
    }

    /// The next unrequested range, of at most `byte_limit` rounded up to whole blocks.
    pub fn peek_range(&self, byte_limit: usize) -> Option<Range<usize>> {
        let Range { start, end } = *self.ranges.borrow().unrequested.last()?;
        Some(start..end.min(start + byte_limit.next_multiple_of(BLOCK_BYTES)))
    }

    /// `range` is the result of [`Self::peek_range`].
    pub fn start_range(&self, range: &Range<usize>) {
        let mut ranges = self.ranges.borrow_mut();
        let rest = range.end..ranges.unrequested.pop().expect("the range is unrequested").end;
        ranges.unrequested.extend((!rest.is_empty()).then_some(rest));
        ranges.requested_count += 1;
    }

    /// What `part` lacks of `range` is unrequested again.
    pub fn finish_range(&self, range: Range<usize>, part: Option<RangePart>) {
        let mut ranges = self.ranges.borrow_mut();
        ranges.requested_count -= 1;
        let rest = range.start + part.as_ref().map_or(0, |part| part.plain_length)..range.end;
        ranges.received.extend(part.filter(|part| part.plain_length > 0).map(|part| (range.start, part)));
        ranges.unrequested.extend((!rest.is_empty()).then_some(rest));
        self.changed.notify_one();
    }

    /// If all ranges have been received, returns their unverified bytes in order, and makes them unrequested again.
    pub fn take_parts(&self) -> Option<Vec<RangePart>> {
        let mut ranges = self.ranges.borrow_mut();
        (ranges.unrequested.is_empty() && ranges.requested_count == 0).then(|| {
            ranges.unrequested.push(self.chunk.get_full_range());
            std::mem::take(&mut ranges.received).into_values().collect()
        })
    }
}
