//! Segment files. All functions here block on the disk.
//!
//! A segment `NUMBER.segment` (16 hexadecimal digits) is the magic `PANDOSEG`, a big-endian `u32` format version, and a
//! sequence of records:
//!
//! | Bytes | Field |
//! |---|---|
//! | 36 | the chunk's BLAKE3 hash and big-endian length |
//! | 4 | the big-endian CRC-32 of those 36 bytes |
//! | 32 per block, or 0 for one block | the proof |
//! | length | the chunk |
//!
//! Records verify themselves and do not depend on their position, so the index can be rebuilt from the segments, and a
//! compactor can copy records between them. A process never appends to a segment that an earlier one created, so it
//! never has to decide where a torn tail starts.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use pandofs_runtime::disk::{Disk, File};
use serde::{Deserialize, Serialize};

use crate::cache::Cache;
use crate::chunk::{BLOCK_BYTES, ChunkId, MAX_CHUNK_BYTES};

const MAGIC: &[u8; 8] = b"PANDOSEG";
const FORMAT_VERSION: u32 = 1;
const FILE_HEADER_BYTES: usize = MAGIC.len() + 4;
const RECORD_HEADER_BYTES: usize = ChunkId::ENCODED_BYTES + 4;
const NAME_SUFFIX: &str = ".segment";
const MAX_OPEN_FILE_COUNT: usize = 128;
/// A chunk from this size on is written from its own buffer. Smaller ones are copied, to share a system call.
const DIRECT_WRITE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub segment: u64,
    pub offset: u64,
}

impl Position {
    /// Big-endian, so that the bytes sort like the positions.
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.segment) << 64 | u128::from(self.offset)).to_be_bytes()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let value = u128::from_be_bytes(bytes.try_into().ok()?);
        Some(Self { segment: (value >> 64) as u64, offset: value as u64 })
    }

    /// The position after the record of `chunk` that starts here.
    pub fn skip_record(self, chunk: &ChunkId) -> Self {
        Self { offset: self.offset + get_record_bytes(chunk), ..self }
    }
}

pub fn get_record_bytes(chunk: &ChunkId) -> u64 {
    (RECORD_HEADER_BYTES + chunk.get_proof_length() + chunk.get_length()) as u64
}

/// The bytes that `chunk` counts as in limits on memory and rates.
pub fn get_io_cost(chunk: &ChunkId) -> u64 {
    chunk.get_length().max(BLOCK_BYTES) as u64
}

fn format_segment_name(segment: u64) -> String {
    format!("{segment:016x}{NAME_SUFFIX}")
}

/// A verified chunk.
#[derive(Clone)]
pub struct Record {
    pub chunk: ChunkId,
    pub proof: Bytes,
    pub data: Bytes,
}

fn encode_record_header(chunk: &ChunkId) -> Vec<u8> {
    let id = chunk.to_bytes();
    [&id[..], &crc32fast::hash(&id).to_be_bytes()].concat()
}

fn decode_record_header(header: &[u8]) -> Option<ChunkId> {
    ChunkId::from_bytes(&header[..ChunkId::ENCODED_BYTES]).filter(|chunk| encode_record_header(chunk) == header)
}

/// The segments of one node.
pub struct Segments {
    pub disk: Arc<dyn Disk>,
    open_files: Mutex<Cache<u64, Arc<dyn File>>>,
}

impl Segments {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, open_files: Mutex::new(Cache::new(MAX_OPEN_FILE_COUNT)) }
    }

    /// The segment numbers, in ascending order.
    pub fn list_segments(&self) -> io::Result<Vec<u64>> {
        let parse_name = |name: &String| u64::from_str_radix(name.strip_suffix(NAME_SUFFIX)?, 16).ok();
        Ok(self.disk.list_files()?.iter().filter_map(parse_name).collect())
    }

    fn open_segment(&self, segment: u64) -> io::Result<Arc<dyn File>> {
        let mut open_files = self.open_files.lock().expect("no thread panicked while holding the open files");
        if let Some(file) = open_files.get(&segment) {
            return Ok(file);
        }
        let file = self.disk.open_file(&format_segment_name(segment))?;
        open_files.insert(segment, file.clone(), 1);
        Ok(file)
    }

    pub fn remove_segment(&self, segment: u64) -> io::Result<()> {
        self.open_files.lock().expect("no thread panicked while holding the open files").remove(&segment);
        match self.disk.remove_file(&format_segment_name(segment)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.disk.sync_directory(),
        }
    }

    /// Writes `records` durably at `start`, where offset 0 creates the segment, and returns their positions.
    pub fn append_records(&self, start: Position, records: &[Record]) -> io::Result<Vec<(ChunkId, Position)>> {
        let file = self.open_segment(start.segment)?;
        let (mut buffer, mut offset, mut positions) = (Vec::new(), start.offset, Vec::new());
        if start.offset == 0 {
            self.disk.sync_directory()?;
            buffer = [&MAGIC[..], &FORMAT_VERSION.to_be_bytes()].concat();
        }
        for Record { chunk, proof, data } in records {
            positions.push((*chunk, Position { offset: offset + buffer.len() as u64, ..start }));
            buffer.extend(encode_record_header(chunk));
            buffer.extend_from_slice(proof);
            if data.len() < DIRECT_WRITE_BYTES && buffer.len() < MAX_CHUNK_BYTES {
                buffer.extend_from_slice(data);
                continue;
            }
            for part in [&buffer[..], data] {
                file.write_at(part, offset)?;
                offset += part.len() as u64;
            }
            buffer.clear();
        }
        if !buffer.is_empty() {
            file.write_at(&buffer, offset)?;
        }
        file.sync_data()?;
        Ok(positions)
    }

    /// The proof and the aligned `range` of the record at `position`. Fails with `InvalidData` if they are corrupt.
    pub fn read_record(&self, position: Position, chunk: &ChunkId, range: &Range<usize>) -> io::Result<Vec<u8>> {
        let file = self.open_segment(position.segment)?;
        let (proof_offset, proof_length) = (position.offset + RECORD_HEADER_BYTES as u64, chunk.get_proof_length());
        let mut body = vec![0; proof_length + range.len()];
        if range.start == 0 {
            file.read_at(&mut body, proof_offset)?;
        } else {
            let (proof, data) = body.split_at_mut(proof_length);
            file.read_at(proof, proof_offset)?;
            file.read_at(data, proof_offset + (proof_length + range.start) as u64)?;
        }
        if !chunk.verify_range(range, &body) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the record does not match its hash"));
        }
        Ok(body)
    }

    /// The intact records of one segment from `start` up to the first invalid record header.
    pub fn recover_records(&self, start: Position) -> io::Result<Vec<(ChunkId, Position)>> {
        let file = self.open_segment(start.segment)?;
        // After a process crash the records may be only in the page cache, and they are about to count as durable.
        file.sync_data()?;
        let length = file.get_length()?;
        if length >= FILE_HEADER_BYTES as u64 {
            check_format_version(&*file, start.segment)?;
        }
        let mut position = Position { offset: start.offset.max(FILE_HEADER_BYTES as u64), ..start };
        let (mut records, mut header) = (Vec::new(), [0; RECORD_HEADER_BYTES]);
        while position.offset + header.len() as u64 <= length {
            file.read_at(&mut header, position.offset)?;
            let Some(chunk) = decode_record_header(&header) else { break };
            match self.read_record(position, &chunk, &chunk.get_full_range()) {
                Ok(_) => records.push((chunk, position)),
                Err(error) if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) => {}
                Err(error) => return Err(error),
            }
            position = position.skip_record(&chunk);
        }
        Ok(records)
    }
}

/// Accepts a torn header, which has zeros in place of some bytes.
fn check_format_version(file: &dyn File, segment: u64) -> io::Result<()> {
    let mut header = [0; FILE_HEADER_BYTES];
    file.read_at(&mut header, 0)?;
    match header.strip_prefix(MAGIC).and_then(|version| version.try_into().ok()).map(u32::from_be_bytes) {
        Some(version) if version > FORMAT_VERSION => Err(io::Error::other(format!(
            "segment {segment:016x} has format version {version}, but this build supports only {FORMAT_VERSION}"
        ))),
        _ => Ok(()),
    }
}
