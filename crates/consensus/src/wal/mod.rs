//! The write-ahead log that all groups of a node share.
//!
//! Records accumulate in memory while at most one batch is being written. The *position* of the log counts its
//! records. The log is a range of consecutively numbered segments, each in a file `log-N` whose name carries no
//! meaning: a trimmed segment's file is overwritten by a later segment, because `fdatasync` is faster when it need not
//! allocate blocks. A file is reused or removed only after a batch that excludes its segment is durable.

mod frame;
mod reads;
mod recovery;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem;
use std::sync::Arc;

use frame::{ALIGNMENT, Batch, encode_frame};
pub use frame::{HardState, LogChange, Record};
use pandofs_runtime::count;
use pandofs_runtime::disk::{Disk, File};
use pandofs_transport::{ShardId, SiteMap};

use crate::message::EntryId;

const FILE_PREFIX: &str = "log-";
const EXTENSIONS_PER_SEGMENT: u64 = 32;
const MAX_RETAINED_BUFFER_BYTES: usize = 8 << 20;

thread_local! {
    /// A new buffer for each write would often consist of pages that the kernel must first clear.
    static FRAME_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

fn format_file_name(file_number: u64) -> String {
    format!("{FILE_PREFIX}{file_number}")
}

struct Segment {
    number: u64,
    file_number: u64,
    byte_count: u64,
}

#[derive(Clone)]
struct SegmentFile {
    file: Arc<dyn File>,
    length: u64,
}

impl SegmentFile {
    fn open(disk: &dyn Disk, file_number: u64) -> io::Result<Self> {
        let file = disk.open_file(&format_file_name(file_number))?;
        Ok(Self { length: file.get_length()?, file })
    }

    /// Writes the frame of `batch` durably, and returns its length. A frame that extends the file is followed by zeros up to a
    /// multiple of `extension_bytes`, so that the next frames overwrite allocated blocks.
    fn write_frame(
        &mut self,
        buffer: &mut Vec<u8>,
        (segment, offset): (u64, u64),
        batch: &Batch,
        extension_bytes: u64,
    ) -> io::Result<u64> {
        // The disk need not copy a frame that starts at an aligned address.
        let start = buffer.as_ptr().align_offset(ALIGNMENT);
        buffer.resize(start, 0);
        encode_frame(segment, offset, batch, buffer);
        let frame_length = (buffer.len() - start) as u64;
        if offset + frame_length > self.length {
            self.length = (offset + frame_length).next_multiple_of(extension_bytes.max(1));
            buffer.resize(start + (self.length - offset) as usize, 0);
        }
        self.file.write_durably(&buffer[start..], offset)?;
        Ok(frame_length)
    }
}

pub struct Wal {
    disk: Arc<dyn Disk>,
    segment_bytes: u64,
    max_spare_file_count: usize,
    is_idle: bool,
    /// Oldest first, up to the one that is being written.
    segments: VecDeque<Segment>,
    spare_file_numbers: Vec<u64>,
    next_file_number: u64,
    /// The file of the last segment, once it has a frame.
    open_file: Option<SegmentFile>,
    /// The next batch to write, and its segment.
    batch: Batch,
    batch_segment: u64,
    /// The latest state of each group, for the first batch of a segment.
    states: BTreeMap<ShardId, HardState>,
    last_entries: BTreeMap<ShardId, EntryId>,
    /// The latest site map.
    pub map: Option<SiteMap>,
    is_metadata_changed: bool,
    pub is_writing: bool,
    pub durable_position: u64,
    /// The entry data of the next batch.
    pub buffered_bytes: u64,
    /// All frames that were recovered or written by this process.
    pub written_bytes: u64,
    pub sync_count: u64,
    pub read_cache: reads::ReadCache,
}

impl Wal {
    /// Returns the position that must be durable for `record` to be durable.
    pub fn append_record(&mut self, record: Record) -> u64 {
        self.buffered_bytes += get_entry_bytes(&record);
        self.track_record(&record);
        self.batch.records.push(record);
        self.batch.position += 1;
        self.batch.position
    }

    fn track_record(&mut self, Record { shard, state, change }: &Record) {
        self.states.insert(*shard, *state);
        match *change {
            LogChange::None => {}
            LogChange::Append { first_index, ref entries } => {
                let last = entries
                    .last()
                    .map(|last| EntryId { term: last.term, index: first_index + entries.len() as u64 - 1 });
                self.last_entries.extend(last.map(|last| (*shard, last)));
            }
            LogChange::Discard => drop(self.last_entries.remove(shard)),
            LogChange::LastEntry(last) => drop(self.last_entries.insert(*shard, last)),
        }
    }

    /// The last entry that was appended since the log of `shard` was discarded, even if it is trimmed.
    pub fn find_last_entry(&self, shard: ShardId) -> Option<EntryId> {
        self.last_entries.get(&shard).copied()
    }

    /// Stores `map` atomically with the records of the next batch.
    pub fn store_map(&mut self, map: &SiteMap) {
        (self.map, self.batch.map) = (Some(map.clone()), Some(map.clone()));
        self.is_metadata_changed = true;
    }

    /// The segment that receives the records that are appended now.
    pub fn get_current_segment(&self) -> u64 {
        self.batch_segment
    }

    pub fn get_first_segment(&self) -> u64 {
        self.batch.first_segment
    }

    pub fn get_state(&self, shard: ShardId) -> HardState {
        self.states.get(&shard).copied().unwrap_or_default()
    }

    /// The position after the last record, which may not be durable yet.
    pub fn get_position(&self) -> u64 {
        self.batch.position
    }

    /// Continues to count records from `position`, if that is ahead.
    pub fn advance_position(&mut self, position: u64) {
        self.is_metadata_changed |= position > self.batch.position;
        self.batch.position = self.batch.position.max(position);
    }

    pub fn get_peer_position(&self, node_index: u16) -> u64 {
        self.batch.peer_positions.get(&node_index).copied().unwrap_or(0)
    }

    pub fn observe_peer_position(&mut self, node_index: u16, position: u64) {
        if position > self.get_peer_position(node_index) {
            self.batch.peer_positions.insert(node_index, position);
            self.is_metadata_changed = true;
        }
    }

    /// Excludes the segments before `first_segment` from the log, atomically with the next batch.
    pub fn trim_segments(&mut self, first_segment: u64) {
        self.is_metadata_changed |= first_segment > self.batch.first_segment;
        self.batch.first_segment = self.batch.first_segment.max(first_segment);
    }

    /// While `is_idle` is set, the next batch removes all spare files.
    pub fn set_idle(&mut self, is_idle: bool) {
        self.is_idle = is_idle;
        self.is_metadata_changed |= is_idle && !self.spare_file_numbers.is_empty();
    }

    pub fn get_byte_count(&self) -> u64 {
        self.segments.iter().map(|segment| segment.byte_count).sum()
    }

    /// The first segment of the longest suffix of the log that has at most `byte_count` bytes.
    pub fn find_suffix_start(&self, byte_count: u64) -> u64 {
        let mut total = 0;
        let excluded = self.segments.iter().rev().find(|segment| {
            total += segment.byte_count;
            total > byte_count
        });
        excluded.map_or(0, |segment| segment.number + 1)
    }

    /// The next write, if none is in progress and there are records. With `include_metadata`, changed positions or
    /// trimming also cause a write. The caller passes its result to [`Self::complete_write`]. It can be repeated after
    /// an error, because it writes every byte again before it synchronizes.
    pub fn start_write(&mut self, include_metadata: bool) -> Option<impl Fn() -> io::Result<Written> + use<>> {
        if self.is_writing || (self.batch.records.is_empty() && !(include_metadata && self.is_metadata_changed)) {
            return None;
        }
        let mut is_new_file = false;
        if self.segments.back().is_none_or(|segment| segment.number != self.batch_segment) {
            is_new_file = self.start_segment();
        }
        let retained_count = if self.is_idle { 0 } else { self.max_spare_file_count };
        let excess_count = self.spare_file_numbers.len().saturating_sub(retained_count);
        let excess_file_numbers: Vec<_> = self.spare_file_numbers.drain(..excess_count).collect();
        let &Segment { number: segment, file_number, byte_count: offset } = self.segments.back()?;
        let entry_bytes = mem::take(&mut self.buffered_bytes);
        if offset + entry_bytes >= self.segment_bytes {
            self.batch_segment += 1;
        }
        let (map, records) = (self.batch.map.take(), mem::take(&mut self.batch.records));
        let batch = Batch { map, records, ..self.batch.clone() };
        self.batch.sequence += 1;
        (self.is_writing, self.is_metadata_changed) = (true, false);

        let (disk, open_file) = (self.disk.clone(), self.open_file.take());
        let extension_bytes = (self.segment_bytes / EXTENSIONS_PER_SEGMENT).next_multiple_of(ALIGNMENT as u64);
        Some(move || {
            let mut file = open_file.clone().map_or_else(|| SegmentFile::open(&*disk, file_number), Ok)?;
            let mut buffer = FRAME_BUFFER.take();
            buffer.clear();
            buffer.reserve((entry_bytes + extension_bytes) as usize + 3 * ALIGNMENT);
            let byte_count = file.write_frame(&mut buffer, (segment, offset), &batch, extension_bytes)?;
            if buffer.capacity() <= MAX_RETAINED_BUFFER_BYTES {
                FRAME_BUFFER.set(buffer);
            }
            if is_new_file {
                disk.sync_directory()?;
            }
            for &file_number in &excess_file_numbers {
                disk.remove_file(&format_file_name(file_number))?;
            }
            let Batch { position, first_segment, .. } = batch;
            Ok(Written { file, byte_count, position, first_segment })
        })
    }

    /// Returns whether the segment's file has yet to be created.
    fn start_segment(&mut self) -> bool {
        let spare_file_number = self.spare_file_numbers.pop();
        let file_number = spare_file_number.unwrap_or(self.next_file_number);
        self.next_file_number = self.next_file_number.max(file_number + 1);
        self.segments.push_back(Segment { number: self.batch_segment, file_number, byte_count: 0 });
        self.open_file = None;
        let get_change = |shard| self.last_entries.get(&shard).copied().map_or(LogChange::None, LogChange::LastEntry);
        let records = self.states.iter().map(|(&shard, &state)| Record { shard, state, change: get_change(shard) });
        self.batch.records.extend(records);
        self.batch.map = self.map.clone();
        spare_file_number.is_none()
    }

    pub fn complete_write(&mut self, written: Written) {
        self.segments.back_mut().expect("a write has a segment").byte_count += written.byte_count;
        while let Some(trimmed) = self.segments.pop_front_if(|segment| segment.number < written.first_segment) {
            self.spare_file_numbers.push(trimmed.file_number);
        }
        self.open_file = Some(written.file);
        self.durable_position = written.position;
        self.written_bytes += written.byte_count;
        self.sync_count += 1;
        count!("log.writes");
        count!("log.bytes", written.byte_count);
        self.is_writing = false;
    }
}

fn get_entry_bytes(record: &Record) -> u64 {
    let LogChange::Append { entries, .. } = &record.change else { return 0 };
    entries.iter().map(|entry| entry.data.len() as u64).sum()
}

/// The result of a durable write.
pub struct Written {
    file: SegmentFile,
    byte_count: u64,
    position: u64,
    first_segment: u64,
}
