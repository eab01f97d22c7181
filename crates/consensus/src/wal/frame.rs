//! The stored format of the log.
//!
//! A segment file is a sequence of frames, one per write. A frame is padded to a multiple of 4,096 bytes, so no write
//! touches a sector that holds an earlier frame. Version 1 padded to 512 bytes. The header consists of little-endian integers:
//!
//! | Bytes | Field |
//! |---|---|
//! | 4 | Magic number |
//! | 4 | Format version |
//! | 8 | Segment number, which distinguishes the frame from the remains of the file's previous use |
//! | 8 | Offset of the frame in the file, which distinguishes it from a frame inside a payload |
//! | 8 | Payload length |
//! | 4 | CRC-32 of the payload |
//! | 4 | CRC-32 of the preceding header bytes |
//!
//! The payload is a [`Batch`].

use std::collections::BTreeMap;
use std::io;

use bytes::{Buf, BufMut, Bytes};
use pandofs_runtime::codec::{decode, encode_into};
use pandofs_runtime::disk::{File, SECTOR_BYTES};
use pandofs_transport::{ShardId, SiteMap};
use serde::{Deserialize, Serialize};

use crate::message::{Entry, EntryId};

pub const FORMAT_VERSION: u32 = 2;
pub const ALIGNMENT: usize = SECTOR_BYTES;
const VERSION_1_ALIGNMENT: usize = 512;
pub const HEADER_BYTES: usize = 40;
const MAGIC: u32 = u32::from_le_bytes(*b"PFWL");

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Numbers the batches consecutively, across segments.
    pub sequence: u64,
    /// Earlier segments are no longer part of the log.
    pub first_segment: u64,
    /// The log position of this node after the batch.
    pub position: u64,
    /// The highest log position that each peer has reported, by node index.
    pub peer_positions: BTreeMap<u16, u64>,
    /// The site map, if it has changed or this is the first batch of a segment. Version 0 is not stored.
    pub map: Option<SiteMap>,
    /// The first batch of a segment has a record for every group.
    pub records: Vec<Record>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub shard: ShardId,
    pub state: HardState,
    pub change: LogChange,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    /// A Raft id, or 0.
    pub vote: u64,
    /// A lower bound: a change of the commit index alone is not written.
    pub commit_index: u64,
    /// Also set in a replica that is being rebuilt, whose [`LogChange::LastEntry`] is then after its log.
    pub is_voter: bool,
    /// Without `is_voter`: the process that was the learner, until the replica is admitted or loses writes.
    /// With it: the learner whose promotion started this generation, once this log has all entries committed before that.
    pub learner_session: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogChange {
    None,
    /// Replaces the entries from `first_index` on.
    Append {
        first_index: u64,
        entries: Vec<Entry>,
    },
    /// Removes all entries.
    Discard,
    /// Changes nothing. Each segment repeats the last entry, whose own segment can be trimmed.
    LastEntry(EntryId),
}

pub struct Header {
    pub version: u32,
    pub segment: u64,
    payload_length: u64,
    payload_checksum: u32,
}

impl Header {
    /// The intact header at `offset` of `contents`, if there is one.
    pub fn parse(contents: &[u8], offset: usize) -> Option<Self> {
        let mut fields = contents.get(offset..)?.get(..HEADER_BYTES)?;
        let checked_bytes = &fields[..HEADER_BYTES - size_of::<u32>()];
        if fields.get_u32_le() != MAGIC {
            return None;
        }
        let (version, segment, stored_offset) = (fields.get_u32_le(), fields.get_u64_le(), fields.get_u64_le());
        let header =
            Self { version, segment, payload_length: fields.get_u64_le(), payload_checksum: fields.get_u32_le() };
        (fields.get_u32_le() == crc32fast::hash(checked_bytes) && stored_offset == offset as u64).then_some(header)
    }
}

/// Appends the frame to `buffer`.
pub fn encode_frame(segment: u64, offset: u64, batch: &Batch, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.resize(start + HEADER_BYTES, 0);
    encode_into(batch, buffer);
    let (header, payload) = buffer[start..].split_at_mut(HEADER_BYTES);
    let (checked_bytes, mut checksum) = header.split_at_mut(HEADER_BYTES - size_of::<u32>());
    let mut fields = &mut *checked_bytes;
    fields.put_u32_le(MAGIC);
    fields.put_u32_le(FORMAT_VERSION);
    fields.put_u64_le(segment);
    fields.put_u64_le(offset);
    fields.put_u64_le(payload.len() as u64);
    fields.put_u32_le(crc32fast::hash(payload));
    checksum.put_u32_le(crc32fast::hash(checked_bytes));
    buffer.resize(start + (buffer.len() - start).next_multiple_of(ALIGNMENT), 0);
}

/// Yields the batches of one segment, up to the first frame that is not intact.
pub struct FrameReader {
    contents: Bytes,
    segment: u64,
    /// The offset of the next frame.
    pub offset: usize,
}

impl FrameReader {
    /// Bypasses the page cache, which can hold a frame whose synchronization has failed.
    pub fn read_segment(file: &dyn File, segment: u64) -> io::Result<Self> {
        Ok(Self { contents: file.read_uncached_at(file.get_length()? as usize, 0)?, segment, offset: 0 })
    }

    /// The offset of an intact header after the next frame that belongs to this segment or a later one. A frame is
    /// written only when its predecessor is durable, so such a header proves that the next frame was once intact.
    pub fn find_later_frame(&self) -> Option<usize> {
        let is_later = |&offset: &usize| {
            Header::parse(&self.contents, offset).is_some_and(|header| header.segment >= self.segment)
        };
        (self.offset + VERSION_1_ALIGNMENT..self.contents.len()).step_by(VERSION_1_ALIGNMENT).find(is_later)
    }
}

impl Iterator for FrameReader {
    type Item = Batch;

    fn next(&mut self) -> Option<Batch> {
        let header = Header::parse(&self.contents, self.offset).filter(|header| header.segment == self.segment)?;
        let payload = self.contents[self.offset + HEADER_BYTES..].get(..header.payload_length as usize)?;
        if crc32fast::hash(payload) != header.payload_checksum {
            return None;
        }
        let batch = decode(payload).ok()?;
        let alignment = if header.version == 1 { VERSION_1_ALIGNMENT } else { ALIGNMENT };
        self.offset += (HEADER_BYTES + payload.len()).next_multiple_of(alignment);
        Some(batch)
    }
}
