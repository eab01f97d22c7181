//! Self-verifying file contents.
//!
//! A file is a sequence of records. A record is an 8-byte id, a 4-byte body length, and a pseudo-random body that is a
//! function of both. So a reader detects zeros, truncation and a blend of two versions without knowing the history.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use serde::{Deserialize, Serialize};

const HEADER_LENGTH: usize = 12;
pub const MINIMUM_BODY_LENGTH: usize = 16;

#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    Records(Vec<u64>),
    /// A description of the first invalid record.
    Corrupt(String),
}

impl Content {
    pub fn get_record_ids(&self) -> Option<&[u64]> {
        match self {
            Self::Records(record_ids) => Some(record_ids),
            Self::Corrupt(_) => None,
        }
    }
}

pub fn encode_record(record_id: u64, body_length: usize) -> Vec<u8> {
    let mut bytes = [&record_id.to_le_bytes()[..], &(body_length as u32).to_le_bytes()].concat();
    bytes.resize(HEADER_LENGTH + body_length, 0);
    Pcg64::seed_from_u64(record_id ^ (body_length as u64).rotate_right(20)).fill_bytes(&mut bytes[HEADER_LENGTH..]);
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
            Err(cause) => return Content::Corrupt(format!("at offset {offset} of {} bytes: {cause}", bytes.len())),
        }
    }
    Content::Records(record_ids)
}

/// Returns the id and the total length of the first record.
fn decode_record(bytes: &[u8]) -> Result<(u64, usize), String> {
    let (id_bytes, rest) = bytes.split_first_chunk().ok_or("truncated header")?;
    let (length_bytes, rest) = rest.split_first_chunk().ok_or("truncated header")?;
    let (record_id, body_length) = (u64::from_le_bytes(*id_bytes), u32::from_le_bytes(*length_bytes) as usize);
    if !(MINIMUM_BODY_LENGTH..=rest.len()).contains(&body_length) {
        return Err(format!("record {record_id} has body length {body_length}, and {} bytes follow", rest.len()));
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
    fn detects_zeros_truncation_and_blends() {
        let (first, second) = (encode_record(1, 100), encode_record(2, 100));
        let zero_padded = [&first[..], &[0; 36]].concat();
        let blend = [&first[..50], &second[50..]].concat();
        for bytes in [&[0; 48], &zero_padded[..], &first[..111], &first[..5], &blend] {
            assert!(matches!(decode_content(bytes), Content::Corrupt(_)), "{bytes:?}");
        }
    }
}
