//! Chunk identity, and verification of parts of a chunk.
//!
//! BLAKE3 is a Merkle tree. A chunk is stored and sent with its *proof*: the chaining value of each 16 KiB block. The
//! proof hashes to the chunk's id, so a reader verifies any run of blocks without the rest of the chunk. A chunk of one
//! block has an empty proof.

use std::fmt;
use std::ops::Range;

use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use blake3::{Hasher, OUT_LEN};
use serde::{Deserialize, Serialize};

pub const MAX_CHUNK_BYTES: usize = 1 << 20;
/// Chunks up to this size cost more in requests than in bytes, so they are shipped in batches and kept in the page cache.
pub const SMALL_CHUNK_BYTES: usize = 64 << 10;
pub const BLOCK_BYTES: usize = 16 << 10;

/// The first 8 bytes of a hash, big-endian.
pub type Fingerprint = u64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    /// The BLAKE3 hash of the bytes.
    pub hash: [u8; OUT_LEN],
    pub length: u32,
}

impl ChunkId {
    pub const ENCODED_BYTES: usize = OUT_LEN + 4;

    pub fn compute(data: &[u8]) -> Self {
        Self { hash: blake3::hash(data).into(), length: data.len() as u32 }
    }

    /// The hash, then the big-endian length.
    pub fn to_bytes(self) -> [u8; Self::ENCODED_BYTES] {
        let mut bytes = [0; Self::ENCODED_BYTES];
        bytes[..OUT_LEN].copy_from_slice(&self.hash);
        bytes[OUT_LEN..].copy_from_slice(&self.length.to_be_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (hash, length) = bytes.split_first_chunk()?;
        Some(Self { hash: *hash, length: u32::from_be_bytes(length.try_into().ok()?) }).filter(Self::is_valid)
    }

    pub fn get_fingerprint(&self) -> Fingerprint {
        Fingerprint::from_be_bytes(self.hash.as_chunks().0[0])
    }

    pub fn is_valid(&self) -> bool {
        (1..=MAX_CHUNK_BYTES).contains(&self.get_length())
    }

    pub fn is_small(&self) -> bool {
        self.get_length() <= SMALL_CHUNK_BYTES
    }

    pub fn get_length(&self) -> usize {
        self.length as usize
    }

    pub fn get_full_range(&self) -> Range<usize> {
        0..self.get_length()
    }

    pub fn get_proof_length(&self) -> usize {
        if self.get_length() > BLOCK_BYTES { self.get_length().div_ceil(BLOCK_BYTES) * OUT_LEN } else { 0 }
    }

    /// The smallest run of whole blocks that contains `range`.
    pub fn align_range(&self, range: &Range<usize>) -> Range<usize> {
        range.start / BLOCK_BYTES * BLOCK_BYTES..range.end.next_multiple_of(BLOCK_BYTES).min(self.get_length())
    }

    /// Whether `range` is a non-empty run of whole blocks.
    pub fn is_aligned_range(&self, range: &Range<usize>) -> bool {
        !range.is_empty() && range.end <= self.get_length() && self.align_range(range) == *range
    }

    /// The proof of `data`, or `None` if `data` is not this chunk.
    pub fn create_proof(&self, data: &[u8]) -> Option<Vec<u8>> {
        if data.len() != self.get_length() {
            return None;
        }
        if data.len() <= BLOCK_BYTES {
            return (Self::compute(data) == *self).then(Vec::new);
        }
        let values: Vec<_> = hash_blocks(0, data).collect();
        (hash_root(&values) == self.hash).then(|| values.into_flattened())
    }

    /// Whether `proof` is this chunk's, and `data` is its aligned `range`.
    pub fn verify_range(&self, range: &Range<usize>, proof: &[u8], data: &[u8]) -> bool {
        if (proof.len(), data.len()) != (self.get_proof_length(), range.len()) {
            return false;
        }
        match proof.as_chunks().0 {
            [] => Self::compute(data) == *self,
            values => {
                let expected = &values[range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)];
                hash_root(values) == self.hash && hash_blocks(range.start, data).eq(expected.iter().copied())
            }
        }
    }
}

impl fmt::Debug for ChunkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}+{}", blake3::Hash::from(self.hash), self.length)
    }
}

fn hash_blocks(offset: usize, data: &[u8]) -> impl Iterator<Item = ChainingValue> {
    data.chunks(BLOCK_BYTES).enumerate().map(move |(index, block)| {
        Hasher::new().set_input_offset((offset + index * BLOCK_BYTES) as u64).update(block).finalize_non_root()
    })
}

fn hash_root(values: &[ChainingValue]) -> [u8; OUT_LEN] {
    let (left, right) = hash_children(values);
    merge_subtrees_root(&left, &right, Mode::Hash).into()
}

/// The two children of the tree over `values`, of which there are at least two.
fn hash_children(values: &[ChainingValue]) -> (ChainingValue, ChainingValue) {
    let hash_subtree = |values: &[ChainingValue]| match values {
        [value] => *value,
        _ => {
            let (left, right) = hash_children(values);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let (left, right) = values.split_at(values.len().next_power_of_two() / 2);
    (hash_subtree(left), hash_subtree(right))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_block_verifies_against_the_plain_hash_and_any_changed_byte_fails() {
        for length in [1, BLOCK_BYTES, BLOCK_BYTES + 1, 3 * BLOCK_BYTES, 5 * BLOCK_BYTES + 7, MAX_CHUNK_BYTES] {
            let data: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let chunk = ChunkId::compute(&data);
            let proof = chunk.create_proof(&data).unwrap();
            assert_eq!(chunk.create_proof(&vec![255; length]), None);
            for start in (0..length).step_by(BLOCK_BYTES) {
                let range = chunk.align_range(&(start..start + 1));
                let body = [&proof, &data[range.clone()]].concat();
                let verify_body = |body: &[u8]| chunk.verify_range(&range, &body[..proof.len()], &body[proof.len()..]);
                assert!(verify_body(&body));
                assert!(!verify_body(&body[1..]));
                for index in [0, body.len() - 1] {
                    let mut changed = body.clone();
                    changed[index] ^= 1;
                    assert!(!verify_body(&changed));
                }
            }
        }
    }
}
