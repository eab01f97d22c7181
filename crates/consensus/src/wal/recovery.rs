//! Reads the log after a restart.
//!
//! Only the last write can be torn, and it was never acknowledged, so the log ends before it. Writing continues in a
//! new segment. A frame that is not intact is damage if any later frame exists, and so is a missing segment. Damage
//! to the last frame alone cannot be told from a torn write here; the peers detect it as an old disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pandofs_runtime::disk::Disk;

use super::frame::{Batch, FORMAT_VERSION, FrameReader, HEADER_BYTES, Header};
use super::{FILE_PREFIX, Record, Segment, Wal, format_file_name};
use crate::{ConsensusError, ConsensusOptions};

impl Wal {
    /// Passes each record of the log, oldest first, to `replay` with its segment number.
    pub fn recover(
        disk: Arc<dyn Disk>,
        options: &ConsensusOptions,
        mut replay: impl FnMut(u64, Record),
    ) -> Result<Self, ConsensusError> {
        let parse_file_name = |name: &String| name.strip_prefix(FILE_PREFIX)?.parse::<u64>().ok();
        let file_numbers: Vec<_> = disk.list_files()?.iter().filter_map(parse_file_name).collect();
        let mut files = Vec::new();
        for &file_number in &file_numbers {
            files.push((read_segment_number(&*disk, file_number)?, file_number));
        }
        files.sort_unstable_by(|first, second| second.cmp(first));

        // The last batch defines the range of segments. A file whose first frame is not intact holds no segment.
        let mut live_files = BTreeMap::new();
        let mut last_batch: Option<Batch> = None;
        let mut spare_file_numbers = Vec::new();
        for (segment, file_number) in files {
            let first_segment = last_batch.as_ref().map_or(0, |batch| batch.first_segment);
            if segment.is_some_and(|segment| segment < first_segment) {
                spare_file_numbers.push(file_number);
                continue;
            }
            let file = disk.open_file(&format_file_name(file_number))?;
            let mut reader = FrameReader::read_segment(&*file, segment.unwrap_or(first_segment))?;
            let Some(first_batch) = reader.next() else {
                check_end(&reader, file_number)?;
                spare_file_numbers.push(file_number);
                continue;
            };
            live_files.extend(segment.map(|segment| (segment, file_number)));
            if last_batch.is_none() {
                last_batch = reader.last().or(Some(first_batch));
                // After a crash without a power loss, the last write can be readable and yet not durable.
                file.sync_data()?;
            }
        }
        disk.sync_directory()?;

        let batch = last_batch.unwrap_or_default();
        let next_segment = live_files.last_key_value().map_or(0, |(segment, _)| segment + 1);
        let mut wal = Self {
            disk,
            segment_bytes: options.segment_bytes,
            max_spare_file_count: (options.checkpoint_log_bytes / options.segment_bytes) as usize + 2,
            is_idle: false,
            segments: VecDeque::new(),
            spare_file_numbers,
            next_file_number: file_numbers.iter().max().map_or(0, |file_number| file_number + 1),
            open_file: None,
            durable_position: batch.position,
            batch: Batch { sequence: batch.sequence + 1, map: None, records: Vec::new(), ..batch },
            batch_segment: next_segment,
            states: BTreeMap::new(),
            last_entries: BTreeMap::new(),
            map: None,
            is_metadata_changed: false,
            is_writing: false,
            buffered_bytes: 0,
            written_bytes: 0,
            sync_count: 0,
            read_cache: Default::default(),
        };
        let mut next_sequence = None;
        for segment in wal.batch.first_segment..next_segment {
            let missing = || ConsensusError::Damaged(format!("segment {segment} is missing"));
            let file_number = *live_files.get(&segment).ok_or_else(missing)?;
            let mut reader = FrameReader::read_segment(&*wal.disk.open_file(&format_file_name(file_number))?, segment)?;
            for Batch { sequence, map, records, .. } in reader.by_ref() {
                if let Some(expected) = next_sequence.replace(sequence + 1).filter(|&expected| expected != sequence) {
                    return Err(ConsensusError::Damaged(format!(
                        "batch {expected}, before segment {segment}, is missing"
                    )));
                }
                wal.map = map.or(wal.map);
                for record in records {
                    wal.track_record(&record);
                    replay(segment, record);
                }
            }
            check_end(&reader, file_number)?;
            wal.segments.push_back(Segment { number: segment, file_number, byte_count: reader.offset as u64 });
        }
        wal.written_bytes = wal.get_byte_count();
        Ok(wal)
    }
}

/// The segment number in the first header of a file, if that header is intact.
fn read_segment_number(disk: &dyn Disk, file_number: u64) -> Result<Option<u64>, ConsensusError> {
    let name = format_file_name(file_number);
    let file = disk.open_file(&name)?;
    let bytes = file.read_uncached_at(HEADER_BYTES.min(file.get_length()? as usize), 0)?;
    match Header::parse(&bytes, 0) {
        Some(Header { version, .. }) if !(1..=FORMAT_VERSION).contains(&version) => {
            Err(ConsensusError::UnsupportedVersion { name, version, supported_version: FORMAT_VERSION })
        }
        header => Ok(header.map(|header| header.segment)),
    }
}

/// Fails unless `reader` has stopped at the end of its segment.
fn check_end(reader: &FrameReader, file_number: u64) -> Result<(), ConsensusError> {
    let Some(later_offset) = reader.find_later_frame() else { return Ok(()) };
    Err(ConsensusError::Damaged(format!(
        "the frame at offset {} of {} is invalid, and a later frame is at offset {later_offset}",
        reader.offset,
        format_file_name(file_number),
    )))
}
