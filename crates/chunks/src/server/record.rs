//! One chunk in a segment:
//!
//! | Bytes | Field |
//! |---|---|
//! | 36 | the chunk's BLAKE3 hash and big-endian length |
//! | 4 | the big-endian CRC-32 of those 36 bytes, inverted if the chunk is compressed |
//! | 32 per block, or 0 for one block | the proof |
//! | the *stored length* | the chunk, or its [compressed form](crate::compression) |

use std::io;
use std::ops::Range;

use bytes::Bytes;

use super::segment::Position;
use crate::chunk::ChunkId;
use crate::compression::{FrameRun, compress_frames, decode_stored_bytes, get_compressed_length, get_table_length};

pub const RECORD_HEADER_BYTES: usize = ChunkId::ENCODED_BYTES + 4;

/// A verified chunk, or an aligned range of it.
#[derive(Clone)]
pub struct Record {
    pub chunk: ChunkId,
    pub proof: Bytes,
    pub data: Bytes,
    /// Of the whole chunk.
    pub compressed: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordLocation {
    pub chunk: ChunkId,
    pub position: Position,
    pub stored_length: u32,
}

impl Record {
    /// `None` unless `stored` is either form of `chunk`.
    pub fn from_stored_bytes(chunk: ChunkId, stored: Bytes) -> Option<Self> {
        let data = decode_stored_bytes(&stored, chunk.get_length())?;
        let compressed = (stored.len() < data.len()).then_some(stored);
        Some(Self { chunk, proof: chunk.create_proof(&data)?.into(), data, compressed })
    }

    pub fn get_stored_bytes(&self) -> &Bytes {
        self.compressed.as_ref().unwrap_or(&self.data)
    }

    /// Its size in a segment.
    pub fn get_byte_count(&self) -> u64 {
        self.create_location(Position::default()).get_byte_count()
    }

    pub fn create_location(&self, position: Position) -> RecordLocation {
        RecordLocation { chunk: self.chunk, position, stored_length: self.get_stored_bytes().len() as u32 }
    }

    pub fn encode_header(&self) -> [u8; RECORD_HEADER_BYTES] {
        encode_header(&self.chunk, self.compressed.is_some())
    }

    /// The whole chunk in the form that has `stored_length`.
    pub fn convert_to_length(self, stored_length: u32) -> Option<Self> {
        let compressed = (stored_length < self.chunk.length).then(|| compress_frames(&self.data)).flatten();
        Some(Self { compressed, ..self }).filter(|record| record.get_stored_bytes().len() == stored_length as usize)
    }
}

fn encode_header(chunk: &ChunkId, is_compressed: bool) -> [u8; RECORD_HEADER_BYTES] {
    let (id, mut header) = (chunk.to_bytes(), [0; RECORD_HEADER_BYTES]);
    let checksum = crc32fast::hash(&id);
    header[..id.len()].copy_from_slice(&id);
    header[id.len()..].copy_from_slice(&if is_compressed { !checksum } else { checksum }.to_be_bytes());
    header
}

/// `read_bytes` takes a length and an offset in the segment.
impl RecordLocation {
    /// `header` is what the segment has at `position`. The rest of the record is not verified.
    pub fn from_header(
        header: &[u8],
        position: Position,
        read_bytes: impl Fn(usize, u64) -> io::Result<Bytes>,
    ) -> Option<Self> {
        let chunk = ChunkId::from_bytes(&header[..ChunkId::ENCODED_BYTES])?;
        let plain = Self { chunk, position, stored_length: chunk.length };
        if encode_header(&chunk, true) != header {
            return (encode_header(&chunk, false) == header).then_some(plain);
        }
        let table = read_bytes(get_table_length(chunk.get_length()), plain.get_body_offset()).ok()?;
        Some(Self { stored_length: get_compressed_length(&table)? as u32, ..plain }).filter(Self::is_compressed)
    }

    /// Its size in a segment.
    pub fn get_byte_count(&self) -> u64 {
        (RECORD_HEADER_BYTES + self.chunk.get_proof_length()) as u64 + u64::from(self.stored_length)
    }

    pub fn get_end(&self) -> Position {
        Position { offset: self.position.offset + self.get_byte_count(), ..self.position }
    }

    /// Reads and verifies the aligned `range`.
    pub fn load_record(
        &self,
        range: &Range<usize>,
        read_bytes: impl Fn(usize, u64) -> io::Result<Bytes>,
    ) -> io::Result<Record> {
        let (chunk, body_offset, proof_length) = (self.chunk, self.get_body_offset(), self.chunk.get_proof_length());
        // The proof, and the first `length` stored bytes.
        let read_start = |length: usize| {
            let mut body = read_bytes(proof_length + length, body_offset - proof_length as u64)?;
            io::Result::Ok((body.split_to(proof_length), body))
        };
        let read_body = |range: Range<usize>| read_bytes(range.len(), body_offset + range.start as u64);
        let (proof, data, compressed) = if !self.is_compressed() && range.start == 0 {
            read_start(range.len()).map(|(proof, data)| (proof, Some(data), None))?
        } else if !self.is_compressed() {
            (read_start(0)?.0, Some(read_body(range.clone())?), None)
        } else if *range == chunk.get_full_range() {
            let (proof, stored) = read_start(self.stored_length as usize)?;
            (proof, decode_stored_bytes(&stored, chunk.get_length()), Some(stored))
        } else {
            let (proof, table) = read_start(get_table_length(chunk.get_length()))?;
            let frames = FrameRun::find(&table, chunk.get_length(), range).ok_or_else(create_mismatch_error)?;
            (proof, frames.decompress_range(&read_body(frames.get_stored_range())?), None)
        };
        let data = data.filter(|data| chunk.verify_range(range, &proof, data)).ok_or_else(create_mismatch_error)?;
        Ok(Record { chunk, proof, data, compressed })
    }

    fn is_compressed(&self) -> bool {
        self.stored_length < self.chunk.length
    }

    fn get_body_offset(&self) -> u64 {
        self.position.offset + (RECORD_HEADER_BYTES + self.chunk.get_proof_length()) as u64
    }
}

fn create_mismatch_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the record does not match its hash")
}
