//! The keys of history rows.
//!
//! | Field | Bytes |
//! |---|---|
//! | The key of the row, with `40` added to its first byte, the *tag* | Any |
//! | Zeros, so that the history of one row shares the 15 bytes that the engine's filters hash | At least 1 |
//! | The inverted timestamp and the inverted index of the [`WriteId`], so that the newest write is first | 8 and 4 |
//! | The writer of the [`WriteId`], if the write was a delta | 8 or 0 |
//! | 16 times the number of zeros, plus 4 if the writer is present, plus the [`WriteKind`] | 1 |
//!
//! The value is that of the write. History is in the order of the rows' keys, provided that no key starts with another key and
//! the zeros that follow that one here.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::KeyRange;
use crate::key::PREFIX_LENGTH;

pub(crate) const TAG_OFFSET: u8 = 0x40;
const KIND_MASK: u8 = 3;
const WRITER_FLAG: u8 = 4;
const PADDING_SHIFT: u32 = 4;

/// The tags of the rows that have history. All are below `0x40`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryTags(u64);

impl HistoryTags {
    pub const fn new(tags: &[u8]) -> Self {
        match tags {
            [] => Self(0),
            [tag, others @ ..] => Self(1 << *tag | Self::new(others).0),
        }
    }

    #[inline]
    pub fn contains_key(self, key: &[u8]) -> bool {
        key.first().is_some_and(|&tag| tag < TAG_OFFSET && self.0 >> tag & 1 == 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    /// A put of a row that was absent.
    Insert,
    Put,
    Delete,
    Delta,
}

/// Orders and distinguishes the writes to one row.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteId {
    pub timestamp: u64,
    /// The position of the write in its transaction.
    pub index: u32,
    /// Differs between two transactions that write deltas with the same timestamp.
    pub writer: u64,
}

/// The key of a history row.
#[derive(Clone, Copy, Debug)]
pub struct HistoryKey<'a> {
    /// Equal in the history of one row.
    pub(crate) prefix: &'a [u8],
    padding_length: usize,
    pub timestamp: u64,
    pub kind: WriteKind,
}

impl<'a> HistoryKey<'a> {
    /// `None` for the key of any other row.
    #[inline]
    pub fn decode(key: &'a [u8]) -> Option<Self> {
        let &trailer = key.last().filter(|_| Self::has_history_tag(key))?;
        let (prefix, stamp) = key.split_at(key.len().checked_sub(get_stamp_length(trailer))?);
        let padding_length = Some(usize::from(trailer >> PADDING_SHIFT)).filter(|&length| length < prefix.len())?;
        decode_stamp(stamp).map(|(timestamp, kind)| Self { prefix, padding_length, timestamp, kind })
    }

    /// The key of the row that was written.
    pub fn to_row_key(self) -> Bytes {
        let mut key = Vec::new();
        self.write_row_key(&mut key);
        key.into()
    }

    /// Replaces the content of `output` by the key of the row that was written.
    #[inline]
    pub(crate) fn write_row_key(self, output: &mut Vec<u8>) {
        output.clear();
        output.extend_from_slice(&self.prefix[..self.prefix.len() - self.padding_length]);
        output[0] -= TAG_OFFSET;
    }

    #[inline]
    pub(crate) fn decode_stored(key: &'a [u8]) -> Self {
        Self::decode(key).unwrap_or_else(|| panic!("the history key {key:02x?} is malformed"))
    }

    #[inline]
    pub(crate) fn has_history_tag(key: &[u8]) -> bool {
        key.first().is_some_and(|tag| (TAG_OFFSET..2 * TAG_OFFSET).contains(tag))
    }
}

/// The number of bytes that follow the [`HistoryKey::prefix`] in a key whose last byte is `trailer`.
#[inline]
pub(crate) fn get_stamp_length(trailer: u8) -> usize {
    if trailer & WRITER_FLAG == 0 { 13 } else { 21 }
}

/// What follows the [`HistoryKey::prefix`] in `key`.
#[inline]
pub(crate) fn get_stamp(key: &[u8]) -> &[u8] {
    &key[key.len() - get_stamp_length(key[key.len() - 1])..]
}

#[inline]
pub(crate) fn encode_prefix(row_key: &[u8], output: &mut Vec<u8>) {
    output.clear();
    output.extend_from_slice(row_key);
    output[0] += TAG_OFFSET;
    output.resize(PREFIX_LENGTH.max(row_key.len() + 1), 0);
}

/// Replaces the content of `output`.
#[inline]
pub(crate) fn encode_key(row_key: &[u8], kind: WriteKind, id: WriteId, output: &mut Vec<u8>) {
    encode_prefix(row_key, output);
    append_stamp(row_key, kind, id, output);
}

/// The timestamp and the kind in `stamp`, which is what follows the [`HistoryKey::prefix`] in a key.
#[inline]
pub(crate) fn decode_stamp(stamp: &[u8]) -> Option<(u64, WriteKind)> {
    let kinds = [WriteKind::Insert, WriteKind::Put, WriteKind::Delete, WriteKind::Delta];
    Some((!u64::from_be_bytes(*stamp.first_chunk()?), kinds[usize::from(stamp.last()? & KIND_MASK)]))
}

#[inline]
pub(crate) fn append_stamp(row_key: &[u8], kind: WriteKind, id: WriteId, output: &mut Vec<u8>) {
    let mut trailer = (PREFIX_LENGTH.saturating_sub(row_key.len()).max(1) as u8) << PADDING_SHIFT | kind as u8;
    output.extend_from_slice(&(!id.timestamp).to_be_bytes());
    output.extend_from_slice(&(!id.index).to_be_bytes());
    if kind == WriteKind::Delta {
        output.extend_from_slice(&id.writer.to_be_bytes());
        trailer |= WRITER_FLAG;
    }
    output.push(trailer);
}

/// The key keeps its position among those of other writes. A delta that becomes a put precedes its former key, which it thus
/// hides while a frozen layer still shows that one.
pub(super) fn set_kind(key: &mut [u8], kind: WriteKind) {
    let trailer = key.last_mut().expect("a history key is not empty");
    *trailer = *trailer & !KIND_MASK | kind as u8;
}

/// The history of the row `row_key` with timestamps up to `through`.
pub(super) fn get_row_range(row_key: &[u8], through: u64) -> KeyRange {
    let mut start = Vec::new();
    encode_prefix(row_key, &mut start);
    let end = KeyRange::with_prefix(&start).end;
    start.extend_from_slice(&(!through).to_be_bytes());
    KeyRange { start: start.into(), end }
}

/// A lower bound of the rows after `row_key`, whose history range excludes the history of `row_key`.
pub(super) fn get_next_key(row_key: &[u8]) -> Bytes {
    let mut key = row_key.to_vec();
    key.resize(row_key.len().max(PREFIX_LENGTH - 1), 0);
    key.push(1);
    key.into()
}

/// The keys of the rows that can have history.
pub(crate) fn get_live_range() -> KeyRange {
    KeyRange::new(&[0][..], &[TAG_OFFSET][..])
}

/// Contains the history of all rows in `range`, and can also contain that of adjacent rows.
pub fn get_history_range(range: &KeyRange) -> KeyRange {
    let range = range.intersect(&get_live_range());
    let Some(end) = range.end.as_ref().filter(|_| !range.is_empty()) else { return KeyRange::new("", "") };
    let (mut start, mut end) = (range.start.to_vec(), end.to_vec());
    // The padding of a key that is a prefix of `end` can continue like `end`.
    let shared_length = start.iter().zip(&end).take_while(|(left, right)| left == right).count();
    if let Some(index) = end[shared_length..].iter().position(|&byte| byte == 0) {
        end.splice(shared_length + index.., [1]);
    }
    start[0] += TAG_OFFSET;
    end[0] += TAG_OFFSET;
    KeyRange::new(start, end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_have_their_stored_encoding() {
        let (mut key, id) = (Vec::new(), WriteId { timestamp: 5, index: 2, writer: 9 });
        let start = [&[0x41, 7, 0][..], &[0; 12], &[0xFF; 7], &[0xFA], &[0xFF; 3], &[0xFD]].concat();
        for (kind, end) in [(WriteKind::Put, &[0xC1][..]), (WriteKind::Delta, &[0, 0, 0, 0, 0, 0, 0, 9, 0xC7])] {
            encode_key(&[1, 7, 0], kind, id, &mut key);
            assert_eq!(key, [&start, end].concat());
            let decoded = HistoryKey::decode_stored(&key);
            assert_eq!((&decoded.to_row_key()[..], decoded.timestamp, decoded.kind), (&[1, 7, 0][..], 5, kind));
        }
    }
}
