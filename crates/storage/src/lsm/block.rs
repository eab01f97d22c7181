//! The encoding of the rows in a block.
//!
//! A row is three LEB128 integers, a key suffix and a value. The integers are the number of key bytes shared with the
//! previous row of the block, the length of the suffix, and eight times the length of the value plus the flags.
//! A value can end with a stamp (see `history_view`). Its flags are then those of a compressed deletion.

use std::borrow::Cow;
use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::Change;
use crate::history::get_stamp_length;
use crate::lsm::compression::decompress_value;
use crate::lsm::run_writer::BLOCK_BYTES;

const DELETION_FLAG: usize = 1;
const NEW_FLAG: usize = 2;
const COMPRESSED_FLAG: usize = 4;
const STAMP_FLAGS: usize = DELETION_FLAG | COMPRESSED_FLAG;
const FLAG_BITS: u32 = 3;

#[derive(Clone, Copy)]
pub(crate) struct StoredRow<'a> {
    pub change: Change<'a>,
    /// Whether the value of `change` is compressed.
    pub is_compressed: bool,
}

impl<'a> StoredRow<'a> {
    #[inline]
    pub fn can_have_stamp(self) -> bool {
        !self.is_compressed && self.change.value.is_some_and(|value| value.len() <= BLOCK_BYTES)
    }

    #[inline]
    pub fn unpack_value(self) -> io::Result<Option<Cow<'a, [u8]>>> {
        match self.change.value {
            Some(frame) if self.is_compressed => Ok(Some(Cow::Owned(decompress_value(frame)?))),
            value => Ok(value.map(Cow::Borrowed)),
        }
    }

    #[inline]
    pub fn copy_value(self) -> io::Result<Option<Bytes>> {
        Ok(self.unpack_value()?.map(|value| value.into_owned().into()))
    }
}

#[inline]
fn append_integer(buffer: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        buffer.push(value as u8 | 0x80);
        value >>= 7;
    }
    buffer.push(value as u8);
}

#[inline]
fn read_integer(buffer: &[u8], offset: &mut usize) -> Option<usize> {
    let mut value = 0;
    for shift in (0..usize::BITS).step_by(7) {
        let byte = *buffer.get(*offset)?;
        *offset += 1;
        value |= usize::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline]
pub(crate) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let mut count = 0;
    for (left, right) in left.as_chunks().0.iter().zip(right.as_chunks().0) {
        let difference = u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right);
        if difference != 0 {
            return count + difference.trailing_zeros() as usize / 8;
        }
        count += 8;
    }
    count + left[count..].iter().zip(&right[count..]).take_while(|(left, right)| left == right).count()
}

/// `stamp` is empty unless `row` has a value that is not compressed.
#[inline]
pub(crate) fn append_row(buffer: &mut Vec<u8>, previous_key: &[u8], row: StoredRow, stamp: &[u8]) {
    let StoredRow { change: Change { key, value, is_new }, is_compressed } = row;
    let shared_length = count_shared_bytes(previous_key, key);
    let flags = usize::from(value.is_none()) * DELETION_FLAG
        + usize::from(is_new) * NEW_FLAG
        + usize::from(is_compressed) * COMPRESSED_FLAG
        + usize::from(!stamp.is_empty()) * STAMP_FLAGS;
    let value = value.unwrap_or_default();
    append_integer(buffer, shared_length);
    append_integer(buffer, key.len() - shared_length);
    append_integer(buffer, (value.len() + stamp.len()) << FLAG_BITS | flags);
    buffer.extend_from_slice(&key[shared_length..]);
    buffer.extend_from_slice(value);
    if !stamp.is_empty() {
        buffer.extend_from_slice(stamp);
    }
}

/// The location of a row in a buffer.
#[derive(Default)]
pub(crate) struct EncodedRow {
    pub shared_length: usize,
    pub suffix: Range<usize>,
    value_end: usize,
    /// The next row starts here.
    pub end: usize,
    flags: usize,
}

impl EncodedRow {
    /// `None` unless a whole row starts at `offset`.
    #[inline]
    pub fn parse(buffer: &[u8], mut offset: usize) -> Option<Self> {
        let shared_length = read_integer(buffer, &mut offset)?;
        let suffix_length = read_integer(buffer, &mut offset)?;
        let mut flags = read_integer(buffer, &mut offset)?;
        let suffix = offset..offset.checked_add(suffix_length)?;
        let end = suffix.end.checked_add(flags >> FLAG_BITS).filter(|&end| end <= buffer.len())?;
        let mut value_end = end;
        if flags & STAMP_FLAGS == STAMP_FLAGS {
            value_end = end.checked_sub(get_stamp_length(buffer[end - 1])).filter(|&end| end >= suffix.end)?;
            flags -= STAMP_FLAGS;
        }
        Some(Self { shared_length, suffix, value_end, end, flags })
    }

    /// It is empty if the row has none.
    #[inline]
    pub fn get_stamp<'a>(&self, buffer: &'a [u8]) -> &'a [u8] {
        &buffer[self.value_end..self.end]
    }

    /// Turns `key`, which is that of the previous row of `buffer`, into that of this row.
    #[inline]
    pub fn restore_key(&self, buffer: &[u8], key: &mut Vec<u8>) {
        key.truncate(self.shared_length);
        key.extend_from_slice(&buffer[self.suffix.clone()]);
    }

    #[inline]
    pub fn to_stored_row<'a>(&self, key: &'a [u8], buffer: &'a [u8]) -> StoredRow<'a> {
        let value = (self.flags & DELETION_FLAG == 0).then(|| &buffer[self.suffix.end..self.value_end]);
        let change = Change { key, value, is_new: self.flags & NEW_FLAG != 0 };
        StoredRow { change, is_compressed: self.flags & COMPRESSED_FLAG != 0 }
    }
}
