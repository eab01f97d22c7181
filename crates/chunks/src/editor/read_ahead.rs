//! Detection of sequential reads, and prefetching into the client's cache.

use std::ops::Range;
use std::rc::Rc;

use futures_util::{StreamExt, TryStreamExt, stream};

use crate::client::READ_CONCURRENCY;
use crate::protocol::Purpose;
use crate::tree::find_extents;
use crate::{ChunkClient, ChunkError, Manifest};

/// Prefetching starts after this many sequential bytes, so reading a file's header does not trigger it.
const MIN_SEQUENTIAL_BYTES: u64 = 64 << 10;
const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// The window is this multiple of the bytes that have been read sequentially.
const WINDOW_FACTOR: u64 = 4;
/// The kernel's concurrent reads can arrive out of order, so a read within this many lengths still is sequential.
const REORDERING_FACTOR: u64 = 4;

#[derive(Clone, Default)]
pub struct ReadAhead {
    next_offset: u64,
    sequential_bytes: u64,
    prefetched_end: u64,
}

impl ReadAhead {
    /// Records a read, and returns the range to prefetch.
    pub fn record_read(&mut self, range: &Range<u64>) -> Option<Range<u64>> {
        let length = range.end - range.start;
        if range.start.abs_diff(self.next_offset) > length.saturating_mul(REORDERING_FACTOR) {
            *self = Self { next_offset: range.end, ..Self::default() };
            return None;
        }
        self.next_offset = self.next_offset.max(range.end);
        self.sequential_bytes = (self.sequential_bytes + length).min(MAX_WINDOW_BYTES / WINDOW_FACTOR);
        let window = self.sequential_bytes * WINDOW_FACTOR;
        let missing = self.prefetched_end.max(range.end)..range.end + window;
        if self.sequential_bytes < MIN_SEQUENTIAL_BYTES || missing.end < missing.start + window / 8 {
            return None;
        }
        self.prefetched_end = missing.end;
        Some(missing)
    }
}

/// Loads the extents that overlap `range` into the cache.
pub async fn prefetch_range(client: Rc<ChunkClient>, manifest: Manifest, range: Range<u64>) -> Result<(), ChunkError> {
    let extents = find_extents(&client, manifest.get_root(), &range).await?;
    let reads = stream::iter(extents)
        .map(|extent| client.read_chunk(extent.chunk, extent.get_chunk_range(), Purpose::Prefetch));
    reads.buffer_unordered(READ_CONCURRENCY).map_ok(drop).try_collect().await
}
