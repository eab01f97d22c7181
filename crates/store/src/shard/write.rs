//! Row writes, and the flat buffer in which they travel from a transaction through the log to each table.
//!
//! A batch is a concatenation of writes. A write is its kind (1 byte), the lengths of its key and its value as LEB128
//! integers, the key and the value.

use std::fmt;

use bytes::Bytes;
use pandofs_storage::{WriteKind, WriteList};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const INSERT: u8 = 0;
const PUT: u8 = 1;
const DELETE: u8 = 2;
const DELTA: u8 = 3;

/// Enough for most transactions.
const INITIAL_CAPACITY: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write<B = Bytes> {
    /// Like `Put`, for a key that is known to be absent. If the row is deleted soon, it never reaches the disk.
    Insert {
        key: B,
        value: B,
    },
    Put {
        key: B,
        value: B,
    },
    Delete {
        key: B,
    },
    /// Combined with the current value by the function from [`crate::Application::get_delta_combiner`].
    Delta {
        key: B,
        delta: B,
    },
}

impl<B> Write<B> {
    pub fn get_key(&self) -> &B {
        match self {
            Self::Insert { key, .. } | Self::Put { key, .. } | Self::Delete { key } | Self::Delta { key, .. } => key,
        }
    }

    pub fn map<T>(self, convert: impl Fn(B) -> T) -> Write<T> {
        match self {
            Self::Insert { key, value } => Write::Insert { key: convert(key), value: convert(value) },
            Self::Put { key, value } => Write::Put { key: convert(key), value: convert(value) },
            Self::Delete { key } => Write::Delete { key: convert(key) },
            Self::Delta { key, delta } => Write::Delta { key: convert(key), delta: convert(delta) },
        }
    }
}

impl<'a> Write<&'a [u8]> {
    /// The key, the kind, and the value or delta.
    pub(crate) fn to_parts(self) -> (&'a [u8], WriteKind, &'a [u8]) {
        match self {
            Self::Insert { key, value } => (key, WriteKind::Insert, value),
            Self::Put { key, value } => (key, WriteKind::Put, value),
            Self::Delete { key } => (key, WriteKind::Delete, &[]),
            Self::Delta { key, delta } => (key, WriteKind::Delta, delta),
        }
    }
}

/// A sequence of writes. It is always well-formed, because deserialization validates it.
#[derive(Clone, Default)]
pub struct WriteBatch(Vec<u8>);

impl WriteBatch {
    pub fn push(&mut self, write: Write<impl AsRef<[u8]>>) {
        let (kind, key, value) = match &write {
            Write::Insert { key, value } => (INSERT, key.as_ref(), value.as_ref()),
            Write::Put { key, value } => (PUT, key.as_ref(), value.as_ref()),
            Write::Delete { key } => (DELETE, key.as_ref(), &[][..]),
            Write::Delta { key, delta } => (DELTA, key.as_ref(), delta.as_ref()),
        };
        if self.0.capacity() == 0 {
            self.0.reserve(INITIAL_CAPACITY);
        }
        self.0.push(kind);
        for mut length in [key.len(), value.len()] {
            while length >= 0x80 {
                self.0.push(length as u8 | 0x80);
                length >>= 7;
            }
            self.0.push(length as u8);
        }
        self.0.extend_from_slice(key);
        self.0.extend_from_slice(value);
    }

    pub fn append(&mut self, later: Self) {
        if self.is_empty() {
            *self = later;
        } else {
            self.0.extend_from_slice(&later.0);
        }
    }

    /// Consecutive batches, each of which ends with the write that reaches `part_bytes`.
    pub(crate) fn split_into_parts(&self, part_bytes: usize) -> impl Iterator<Item = Self> {
        let mut remainder = self.0.as_slice();
        std::iter::from_fn(move || {
            let start = remainder;
            while take_write(&mut remainder).is_some() && start.len() - remainder.len() < part_bytes {}
            (!start.is_empty()).then(|| Self(start[..start.len() - remainder.len()].to_vec()))
        })
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Write<&[u8]>> + Clone {
        let mut remainder = self.0.as_slice();
        std::iter::from_fn(move || take_write(&mut remainder))
    }
}

impl WriteList for WriteBatch {
    fn iter_writes(&self) -> impl Iterator<Item = (&[u8], WriteKind, &[u8])> {
        self.iter().map(Write::to_parts)
    }
}

#[inline]
fn take_length(buffer: &mut &[u8]) -> Option<usize> {
    let mut length = 0;
    for shift in (0..u32::BITS).step_by(7) {
        let byte = *buffer.split_off_first()?;
        length |= usize::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Some(length);
        }
    }
    None
}

/// Removes one write from the front of `buffer`. `None` if it is empty or malformed.
#[inline]
fn take_write<'a>(buffer: &mut &'a [u8]) -> Option<Write<&'a [u8]>> {
    let (kind, key_length, value_length) = (*buffer.split_off_first()?, take_length(buffer)?, take_length(buffer)?);
    let (key, value) = (buffer.split_off(..key_length)?, buffer.split_off(..value_length)?);
    match kind {
        INSERT => Some(Write::Insert { key, value }),
        PUT => Some(Write::Put { key, value }),
        DELETE => Some(Write::Delete { key }),
        DELTA => Some(Write::Delta { key, delta: value }),
        _ => None,
    }
}

impl<B: AsRef<[u8]>> FromIterator<Write<B>> for WriteBatch {
    fn from_iter<I: IntoIterator<Item = Write<B>>>(writes: I) -> Self {
        let mut batch = Self::default();
        writes.into_iter().for_each(|write| batch.push(write));
        batch
    }
}

impl fmt::Debug for WriteBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for WriteBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for WriteBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let mut remainder = bytes;
        while !remainder.is_empty() {
            take_write(&mut remainder).ok_or_else(|| D::Error::custom("the write batch is malformed"))?;
        }
        Ok(Self(bytes.to_vec()))
    }
}

#[cfg(test)]
mod tests {
    use pandofs_runtime::codec::{decode, encode};

    use super::*;

    #[test]
    fn batch_decodes_to_its_writes_and_only_at_their_boundaries() {
        let (short, long) = (&[1][..], &[2; 300][..]);
        let writes = [
            Write::Insert { key: short, value: long },
            Write::Put { key: long, value: &[] },
            Write::Delete { key: &[] },
            Write::Delta { key: short, delta: short },
        ];
        let batch = WriteBatch::from_iter(writes);
        let prefixes = (0..=batch.0.len()).map(|length| encode(&Bytes::copy_from_slice(&batch.0[..length])));
        let decoded: Vec<WriteBatch> = prefixes.filter_map(|bytes| decode(&bytes).ok()).collect();
        assert_eq!(decoded.len(), writes.len() + 1);
        for (count, batch) in decoded.iter().enumerate() {
            assert_eq!(Vec::from_iter(batch.iter()), writes[..count]);
        }
    }
}
