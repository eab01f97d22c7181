//! Self-verifying file contents.
//!
//! A file is a sequence of records. A record is an 8-byte id, a 4-byte body length, and a pseudo-random body that is a
//! function of both. So a reader detects zeros, truncation and a blend of two versions without knowing the history.
//! Each further page of a long record starts with the id and the length again, so that it can be verified alone.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use serde::{Deserialize, Serialize};

pub const PAGE_LENGTH: usize = 4096;
const HEADER_LENGTH: usize = 12;
pub const MINIMUM_BODY_LENGTH: usize = 16;
const MAXIMUM_BODY_LENGTH: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    Records(Vec<u64>),
    /// The pages of these records, in ascending order of id, or the first pages of a single one. A read gets that beside an overwrite.
    Parts(Vec<u64>),
    /// A description of the first invalid record.
    Corrupt(String),
}

impl Content {
    pub fn get_record_ids(&self) -> Option<&[u64]> {
        match self {
            Self::Records(record_ids) => Some(record_ids),
            Self::Parts(_) | Self::Corrupt(_) => None,
        }
    }
}

pub fn encode_record(record_id: u64, body_length: usize) -> Vec<u8> {
    let mut bytes = [&record_id.to_le_bytes()[..], &(body_length as u32).to_le_bytes()].concat();
    bytes.resize(HEADER_LENGTH + body_length, 0);
    Pcg64::seed_from_u64(record_id ^ (body_length as u64).rotate_right(20)).fill_bytes(&mut bytes[HEADER_LENGTH..]);
    for offset in (PAGE_LENGTH..bytes.len()).step_by(PAGE_LENGTH) {
        let length = HEADER_LENGTH.min(bytes.len() - offset);
        bytes.copy_within(..length, offset);
    }
    bytes
}

pub fn decode_content(bytes: &[u8]) -> Content {
    let mut record_ids = Vec::new();
    let mut offset = 0;
    while offset < bytes.len() {
        match decode_record(&bytes[offset..]) {
            Ok((record_id, length)) => {
                record_ids.push(record_id);
                offset += length;
            }
            Err(cause) => {
                let cause = format!("at offset {offset} of {} bytes: {cause}", bytes.len());
                return decode_pages(bytes).map_or(Content::Corrupt(cause), Content::Parts);
            }
        }
    }
    Content::Records(record_ids)
}

/// Returns the records that have the pages of `bytes` at the same offsets, or `None` if a page is that of no record, or if
/// a single record is cut within a page.
fn decode_pages(bytes: &[u8]) -> Option<Vec<u64>> {
    let (mut record_ids, mut record) = (BTreeSet::new(), Vec::new());
    for (page, offset) in bytes.chunks(PAGE_LENGTH).zip((0..).step_by(PAGE_LENGTH)) {
        if let Ok((record_id, body_length)) = decode_header(page) {
            if !record.starts_with(&page[..HEADER_LENGTH]) {
                record = encode_record(record_id, body_length);
            }
            record_ids.insert(record_id);
        } else if offset > 0 && page.len() < HEADER_LENGTH {
            // Too little of the header is left to identify the record.
            continue;
        }
        record.get(offset..).filter(|rest| rest.starts_with(page))?;
    }
    (record_ids.len() > 1 || bytes.len().is_multiple_of(PAGE_LENGTH)).then(|| record_ids.into_iter().collect())
}

/// Returns the id and the body length.
fn decode_header(bytes: &[u8]) -> Result<(u64, usize), String> {
    let (id_bytes, rest) = bytes.split_first_chunk().ok_or("truncated header")?;
    let length_bytes = rest.first_chunk().ok_or("truncated header")?;
    let (record_id, body_length) = (u64::from_le_bytes(*id_bytes), u32::from_le_bytes(*length_bytes) as usize);
    if !(MINIMUM_BODY_LENGTH..=MAXIMUM_BODY_LENGTH).contains(&body_length) {
        return Err(format!("record {record_id} has body length {body_length}"));
    }
    Ok((record_id, body_length))
}

/// Returns the id and the total length of the first record.
fn decode_record(bytes: &[u8]) -> Result<(u64, usize), String> {
    let ((record_id, body_length), rest_length) = (decode_header(bytes)?, bytes.len() - HEADER_LENGTH);
    if body_length > rest_length {
        return Err(format!("record {record_id} has body length {body_length}, and {rest_length} bytes follow"));
    }
    let expected = encode_record(record_id, body_length);
    match expected.iter().zip(bytes).position(|(expected, actual)| expected != actual) {
        Some(index) => Err(format!("record {record_id} with body length {body_length} differs at byte {index}")),
        None => Ok((record_id, expected.len())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_concatenated_records() {
        let bytes = [encode_record(7, 16), encode_record(0, 5000)].concat();
        assert_eq!(decode_content(&bytes), Content::Records(vec![7, 0]));
    }

    #[test]
    fn detects_zeros_truncation_and_blends_within_a_page() {
        let (first, second) = (encode_record(1, 100), encode_record(2, 100));
        let zero_padded = [&first[..], &[0; 36]].concat();
        let blend = [&first[..50], &second[50..]].concat();
        for bytes in [&[0; 48], &zero_padded[..], &first[..111], &first[..5], &blend] {
            assert!(matches!(decode_content(bytes), Content::Corrupt(_)), "{bytes:?}");
        }
    }

    #[test]
    fn identifies_the_pages_of_a_mixed_or_truncated_read() {
        let (first, second) = (encode_record(1, 9001), encode_record(2, 13_001));
        let mixed = [&first[..PAGE_LENGTH], &second[PAGE_LENGTH..first.len()]].concat();
        assert_eq!(decode_content(&mixed), Content::Parts(vec![1, 2]));
        assert_eq!(decode_content(&second[..PAGE_LENGTH]), Content::Parts(vec![2]));
        let zero_page = [&first[..PAGE_LENGTH], &[0; PAGE_LENGTH], &first[2 * PAGE_LENGTH..]].concat();
        let moved_page = [&first[..PAGE_LENGTH], &first[..PAGE_LENGTH]].concat();
        for bytes in [zero_page, moved_page, [&first[..], &[0; 36]].concat()] {
            assert!(matches!(decode_content(&bytes), Content::Corrupt(_)));
        }
    }
}
