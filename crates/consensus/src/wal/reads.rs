//! Reads the log for followers that lag behind the entries in memory.
//!
//! A node that has been absent needs the same segments for each of its shards, so those share one read of each.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use pandofs_runtime::count;
use pandofs_runtime::disk::Disk;
use pandofs_transport::ShardId;

use super::frame::FrameReader;
use super::{Record, Segment, Wal, format_file_name, get_entry_bytes};

/// A read yields about one full append, unless it has passed [`MAX_SCANNED_BYTES`] of the log before.
const READ_ENTRY_BYTES: u64 = 1 << 20;
const MAX_SCANNED_BYTES: u64 = 32 << 20;
const MAX_CACHED_SEGMENT_COUNT: usize = 12;
/// After this many ticks without a read, each further one frees a segment.
const MAX_IDLE_TICKS: usize = 10;

/// One read of a segment, which the first job that needs it performs.
struct SegmentRead {
    number: u64,
    file_number: u64,
    /// The length of the segment when the read was created.
    byte_count: u64,
    /// The records, and the length of their frames.
    result: OnceLock<io::Result<(Vec<Record>, u64)>>,
}

impl SegmentRead {
    fn load_records(&self, disk: &dyn Disk) -> Result<&[Record], &io::Error> {
        let result = self.result.get_or_init(|| {
            count!("log.segment_reads");
            let file = disk.open_file(&format_file_name(self.file_number))?;
            let mut reader = FrameReader::read_segment(&*file, self.number)?;
            Ok((reader.by_ref().flat_map(|batch| batch.records).collect(), reader.offset as u64))
        });
        result.as_ref().map(|(records, _)| records.as_slice())
    }

    /// Whether it has, or can still get, all that `segment` holds now.
    fn is_current(&self, segment: &Segment) -> bool {
        let is_complete = |result: &io::Result<_>| result.as_ref().is_ok_and(|&(_, length)| length >= self.byte_count);
        self.byte_count == segment.byte_count && self.result.get().is_none_or(is_complete)
    }
}

#[derive(Default)]
pub struct ReadCache {
    /// The least recently used is first.
    reads: VecDeque<Arc<SegmentRead>>,
    idle_ticks: usize,
}

impl ReadCache {
    pub fn handle_tick(&mut self) {
        self.idle_ticks += 1;
        if self.idle_ticks > MAX_IDLE_TICKS {
            self.reads.pop_front();
        }
    }

    fn share_read(&mut self, segment: &Segment) -> Arc<SegmentRead> {
        let &Segment { number, file_number, byte_count } = segment;
        let index = self.reads.iter().position(|read| read.number == number);
        let cached = index.and_then(|index| self.reads.remove(index)).filter(|read| read.is_current(segment));
        let read = cached
            .unwrap_or_else(|| Arc::new(SegmentRead { number, file_number, byte_count, result: OnceLock::new() }));
        if self.reads.len() == MAX_CACHED_SEGMENT_COUNT {
            self.reads.pop_front();
        }
        self.reads.push_back(read.clone());
        self.idle_ticks = 0;
        read
    }
}

impl Wal {
    /// A blocking job that reads the records of `shard` in the first of `segments`, and in further ones until it has
    /// [`READ_ENTRY_BYTES`]. It returns fewer records if a segment is damaged, or is trimmed in the meantime.
    pub fn prepare_read(
        &mut self,
        segments: RangeInclusive<u64>,
        shard: ShardId,
    ) -> impl FnOnce() -> Vec<Record> + use<> {
        let (disk, mut scanned_bytes) = (self.disk.clone(), 0);
        let live_segments = self.segments.iter().filter(|live| segments.contains(&live.number));
        let is_within_limit = |live: &&Segment| {
            let has_room = scanned_bytes < MAX_SCANNED_BYTES;
            scanned_bytes += live.byte_count;
            has_room
        };
        let reads =
            Vec::from_iter(live_segments.take_while(is_within_limit).map(|live| self.read_cache.share_read(live)));
        move || {
            let (mut records, mut entry_bytes) = (Vec::new(), 0);
            for read in reads {
                let result = read.load_records(&*disk);
                let Ok(stored) =
                    result.inspect_err(|error| tracing::warn!("cannot read log segment {}: {error}", read.number))
                else {
                    break;
                };
                let found = stored.iter().filter(|record| record.shard == shard);
                records.extend(found.inspect(|record| entry_bytes += get_entry_bytes(record)).cloned());
                if entry_bytes >= READ_ENTRY_BYTES {
                    break;
                }
            }
            records
        }
    }
}
