//! An immutable file of rows in ascending key order.
//!
//! | Part | Content |
//! |---|---|
//! | Each block | rows (see `block`) in their stored form (see `compression`) |
//! | Summary | the encoded [`Summary`], its [`HistoryStatistics`] if it has them, or empty ones and its [`StampSummary`]; checksum |
//! | Footer | the offset of the summary, as a little-endian `u64` |

use std::cmp::Ordering;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use pandofs_runtime::codec::decode;
use pandofs_runtime::disk::File;
use serde::{Deserialize, Serialize};

use crate::history::statistics::HistoryStatistics;
use crate::lsm::block::{EncodedRow, StoredRow, count_shared_bytes};
use crate::lsm::checksum::{create_corruption_error, verify_checksum};
use crate::lsm::compression::unpack_block_in_place;
use crate::lsm::cursor::Cursor;
use crate::lsm::directory::RunId;
use crate::lsm::filter::Filter;
use crate::lsm::history_view::{HistoryView, StampSummary};
use crate::lsm::run_writer::BLOCK_BYTES;
use crate::{KeyHead, KeyRange};

const FOOTER_BYTES: u64 = 8;

/// The rows of a run whose keys have one first byte. Such rows have similar sizes, which are counted before
/// the compression of their blocks.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct TagStatistics {
    pub tag: u8,
    pub row_count: u64,
    pub row_bytes: u64,
    /// The rows and tombstones that can replace a row of an older run.
    pub replacement_count: u64,
    pub tombstone_bytes: u64,
}

/// The end offset and the last key of each block.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BlockIndex {
    heads: Vec<KeyHead>,
    /// The ends of the block in the file, and of its last key's tail in `tails`.
    ends: Vec<(u64, usize)>,
    /// The bytes that the heads omit.
    tails: Vec<u8>,
}

impl BlockIndex {
    pub fn add_block(&mut self, last_key: &[u8], end_offset: u64) {
        self.heads.push(KeyHead::new(last_key));
        self.tails.extend_from_slice(KeyHead::get_tail(last_key));
        self.ends.push((end_offset, self.tails.len()));
    }

    pub fn into_shared(mut self) -> Arc<Self> {
        self.heads.shrink_to_fit();
        self.ends.shrink_to_fit();
        self.tails.shrink_to_fit();
        Arc::new(self)
    }

    pub fn get_block_count(&self) -> usize {
        self.heads.len()
    }

    fn get_starts(&self, block_index: usize) -> (u64, usize) {
        block_index.checked_sub(1).map_or((0, 0), |previous| self.ends[previous])
    }

    /// `block_index` can equal the block count.
    pub fn get_offset(&self, block_index: usize) -> u64 {
        self.get_starts(block_index).0
    }

    fn get_last_key(&self, block_index: usize) -> Vec<u8> {
        self.heads[block_index].to_key(&self.tails[self.get_starts(block_index).1..self.ends[block_index].1])
    }

    /// The first key from `start` on, if it is that of a row that is much larger than a block. Unless it has history rows, a block
    /// with several rows has at most [`BLOCK_BYTES`] apart from its last key and a few bytes of framing.
    pub fn find_large_row(&self, start: &[u8]) -> Option<Vec<u8>> {
        let block_index = self.find_block(start);
        let ((start_offset, tail_start), &(end_offset, tail_end)) =
            (self.get_starts(block_index), self.ends.get(block_index)?);
        let max_bytes = 2 * BLOCK_BYTES + tail_end - tail_start;
        (end_offset - start_offset > max_bytes as u64).then(|| self.get_last_key(block_index))
    }

    /// The number of blocks whose last key satisfies `predicate`. They must precede all others.
    pub fn count_blocks_while(&self, mut predicate: impl FnMut(&[u8]) -> bool) -> usize {
        let (mut start, mut end) = (0, self.heads.len());
        while start < end {
            let middle = start.midpoint(end);
            if predicate(&self.get_last_key(middle)) {
                start = middle + 1;
            } else {
                end = middle;
            }
        }
        start
    }

    /// The first block whose last key is at least `key`, or the block count.
    pub fn find_block(&self, key: &[u8]) -> usize {
        let head = KeyHead::new(key);
        let mut start = self.heads.partition_point(|each| *each < head);
        if self.heads.get(start) != Some(&head) {
            return start;
        }
        let mut end = self.heads.partition_point(|each| *each <= head);
        while start < end {
            let middle = start.midpoint(end);
            if self.tails[self.get_starts(middle).1..self.ends[middle].1] < *KeyHead::get_tail(key) {
                start = middle + 1;
            } else {
                end = middle;
            }
        }
        start
    }
}

mod shared_index {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(index: &Arc<BlockIndex>, serializer: S) -> Result<S::Ok, S::Error> {
        BlockIndex::serialize(index, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<BlockIndex>, D::Error> {
        BlockIndex::deserialize(deserializer).map(BlockIndex::into_shared)
    }
}

/// The part of a run that stays in memory.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// Shared with a history view.
    #[serde(with = "shared_index")]
    pub index: Arc<BlockIndex>,
    pub filter: Filter,
    pub tags: Vec<TagStatistics>,
    /// Only for history rows.
    #[serde(skip)]
    pub history: Option<HistoryStatistics>,
    #[serde(skip)]
    pub stamps: Option<StampSummary>,
}

pub(crate) struct Run {
    pub id: RunId,
    pub file: Arc<dyn File>,
    pub summary: Summary,
    /// Set if this run consists of the history of the file's rows.
    pub history_view: Option<HistoryView>,
    /// An estimate of what reads have spent on this run, in tests of its filter.
    pub read_cost: AtomicU64,
    /// Batches and checkpoints read keys in ascending order, so consecutive point reads often share a block.
    last_block: Mutex<Option<(usize, Vec<u8>)>>,
}

impl Run {
    pub fn new(id: RunId, file: Arc<dyn File>, summary: Summary) -> Self {
        Self { id, file, summary, history_view: None, read_cost: AtomicU64::new(0), last_block: Mutex::default() }
    }

    pub fn load(id: RunId, file: Arc<dyn File>) -> io::Result<Self> {
        let summary = read_summary(id, &*file)?;
        Ok(Self::new(id, file, summary))
    }

    /// Reads about `byte_count` bytes from the device and verifies them, starting at the block `start`. Returns the next
    /// block, or `None` once the summary is verified too.
    pub fn verify_blocks(&self, start: usize, byte_count: u64) -> io::Result<Option<usize>> {
        let index = &self.summary.index;
        let (start_offset, block_count) =
            (index.get_offset(start.min(index.get_block_count())), index.get_block_count());
        let end = (start..block_count).find(|&end| index.get_offset(end) - start_offset >= byte_count);
        let length = index.get_offset(end.unwrap_or(block_count)) - start_offset;
        let bytes = if length > 0 { self.file.read_uncached_at(length as usize, start_offset)? } else { Bytes::new() };
        for block_index in start..end.unwrap_or(block_count) {
            let [start, end] =
                [block_index, block_index + 1].map(|each| (index.get_offset(each) - start_offset) as usize);
            verify_checksum(&bytes[start..end]).ok_or_else(|| self.create_block_error(block_index))?;
        }
        if end.is_none() {
            read_summary(self.id, &*self.file)?;
        }
        Ok(end)
    }

    pub fn get_row_count(&self) -> u64 {
        self.summary.tags.iter().map(|tag| tag.row_count).sum()
    }

    /// The size of all blocks before their compression.
    pub fn get_byte_count(&self) -> u64 {
        self.summary.tags.iter().map(|tag| tag.row_bytes + tag.tombstone_bytes).sum()
    }

    /// The size of all blocks in the file.
    pub fn get_stored_bytes(&self) -> u64 {
        self.summary.index.get_offset(self.summary.index.get_block_count())
    }

    /// Whether it can have a key that an older run has too.
    pub fn has_replacements(&self) -> bool {
        self.summary.tags.iter().any(|tag| tag.replacement_count > 0)
    }

    /// False only for a run of history rows, if it has no key with one of `timestamps`.
    pub fn may_have_timestamps(&self, timestamps: RangeInclusive<u64>) -> bool {
        let bounds = self.summary.history.as_ref().and_then(|history| history.timestamp_bounds);
        // The bounds do not cover tombstones.
        bounds.is_none_or(|(least, greatest)| least <= *timestamps.end() && *timestamps.start() <= greatest)
            || self.has_replacements()
    }

    /// The share of [`Self::get_byte_count`] that is in `range`, to within a block. It is 0 if no row is.
    pub fn estimate_range_bytes(&self, range: &KeyRange) -> u64 {
        let index = &self.summary.index;
        let (find_offset, file_end) = (|key| index.get_offset(index.find_block(key)), self.get_stored_bytes());
        let stored_bytes = range.end.as_deref().map_or(file_end, find_offset) - find_offset(&range.start);
        (stored_bytes as f64 / file_end as f64 * self.get_byte_count() as f64) as u64
    }

    /// Replaces the content of `buffer` by `blocks`, without verifying them.
    pub fn read_blocks(&self, blocks: Range<usize>, buffer: &mut Vec<u8>) -> io::Result<()> {
        let [start, end] = [blocks.start, blocks.end].map(|index| self.summary.index.get_offset(index));
        buffer.resize((end - start) as usize, 0);
        self.file.read_at(buffer, start)
    }

    /// Replaces the content of `rows`.
    fn read_rows(&self, block_index: usize, rows: &mut Vec<u8>) -> io::Result<()> {
        self.read_blocks(block_index..block_index + 1, rows)?;
        unpack_block_in_place(rows).ok_or_else(|| self.create_block_error(block_index))
    }

    pub fn create_block_error(&self, block_index: usize) -> io::Error {
        create_corruption_error(format_args!("block {block_index} of {}", self.id))
    }

    /// `None` if the answer is in an older run, and `Some(None)` if the row is deleted.
    pub fn get(&self, key: &[u8]) -> io::Result<Option<Option<Bytes>>> {
        if self.history_view.is_some() {
            let cursor = Cursor::open(self, 0, &KeyRange { start: Bytes::copy_from_slice(key), end: None })?;
            let row = cursor.as_ref().map(|cursor| cursor.get_row()).filter(|row| row.change.key == key);
            return row.map(StoredRow::copy_value).transpose();
        }
        let block_index = self.summary.index.find_block(key);
        if block_index == self.summary.index.get_block_count() {
            return Ok(None);
        }
        // The event loop must not wait for the read of another thread.
        let (mut guard, mut uncached) = (self.last_block.try_lock(), None);
        let rows = match guard.as_deref_mut().unwrap_or(&mut uncached) {
            Some((index, rows)) if *index == block_index => rows,
            block => {
                let mut rows = block.take().unwrap_or_default().1;
                if rows.capacity() > 2 * BLOCK_BYTES {
                    rows = Vec::new();
                }
                self.read_rows(block_index, &mut rows)?;
                &block.insert((block_index, rows)).1
            }
        };
        let Some(row) = search_block(rows, key).ok_or_else(|| self.create_block_error(block_index))? else {
            return Ok(None);
        };
        row.to_stored_row(key, rows).copy_value().map(Some)
    }
}

fn read_summary(id: RunId, file: &dyn File) -> io::Result<Summary> {
    let corrupt = || create_corruption_error(format_args!("the summary of {id}"));
    let end = file.get_length()?.checked_sub(FOOTER_BYTES).ok_or_else(corrupt)?;
    let mut footer = [0; FOOTER_BYTES as usize];
    file.read_at(&mut footer, end)?;
    let start = u64::from_le_bytes(footer);
    let mut bytes = vec![0; end.checked_sub(start).ok_or_else(corrupt)? as usize];
    file.read_at(&mut bytes, start)?;
    let bytes = verify_checksum(&bytes).ok_or_else(corrupt)?;
    let add_statistics = |(summary, history)| Summary { history: Some(history), ..summary };
    let add_stamps = |(summary, _, stamps): (_, HistoryStatistics, _)| Summary { stamps: Some(stamps), ..summary };
    let summary = decode(bytes).map(add_stamps).or_else(|_| decode(bytes).map(add_statistics));
    summary.or_else(|_| decode(bytes)).map_err(|_| corrupt())
}

/// The row with `key`, if any. It restores no key. `None` if the block is malformed or ends below `key`.
fn search_block(block: &[u8], key: &[u8]) -> Option<Option<EncodedRow>> {
    // The previous row is below `key`, and has `matched_length` bytes in common with it.
    let (mut offset, mut matched_length) = (0, 0);
    loop {
        let row = EncodedRow::parse(block, offset)?;
        offset = row.end;
        if row.shared_length > matched_length {
            continue;
        }
        let (suffix, remainder) = (&block[row.suffix.clone()], &key[row.shared_length..]);
        let shared_length = count_shared_bytes(suffix, remainder);
        matched_length = row.shared_length + shared_length;
        match suffix.get(shared_length).cmp(&remainder.get(shared_length)) {
            Ordering::Less => {}
            Ordering::Equal => return Some(Some(row)),
            Ordering::Greater => return Some(None),
        }
    }
}
