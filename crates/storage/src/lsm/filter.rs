//! A split-block Bloom filter of key prefixes, as in Apache Parquet: a test reads 32 adjacent bytes.
//!
//! It holds [`crate::KeyHead::get_prefix`] and not whole keys, so that it also answers scans of a name group.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

const BLOCK_BYTES: usize = 32;
/// For about 0.5% of false positives.
const BITS_PER_PREFIX: usize = 12;
const SALTS: [u32; 8] =
    [0x47B6_137B, 0x4497_4D91, 0x8824_AD5B, 0xA2B7_289D, 0x7054_95C7, 0x2DF1_424B, 0x9EFC_4947, 0x5C6B_FB31];

/// Part of the stored format.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PrefixHash(u64);

impl PrefixHash {
    #[inline]
    pub fn new(prefix: u128) -> Self {
        let mix = |value: u64| {
            let product = u128::from(value) * 0x9E37_79B9_7F4A_7C15;
            product as u64 ^ (product >> 64) as u64
        };
        Self(mix(mix(mix((prefix >> 64) as u64) ^ prefix as u64)))
    }

    /// True for about one prefix in `interval`.
    #[inline]
    pub fn is_sampled(self, interval: u64) -> bool {
        self.0.is_multiple_of(interval)
    }

    fn get_block_index(self, block_count: usize) -> usize {
        (((self.0 >> 32) * block_count as u64) >> 32) as usize
    }

    /// One bit in each 32-bit word of a block.
    fn get_masks(self) -> [u32; 8] {
        SALTS.map(|salt| 1 << ((self.0 as u32).wrapping_mul(salt) >> 27))
    }
}

/// What all filters are tested for in one read. The fewer instructions a test takes, the more of their cache misses overlap.
#[derive(Clone, Copy)]
pub(crate) struct FilterProbe {
    hash: PrefixHash,
    masks: [u64; 4],
}

impl FilterProbe {
    #[inline]
    pub fn new(hash: PrefixHash) -> Self {
        let masks = hash.get_masks();
        Self {
            hash,
            masks: std::array::from_fn(|index| u64::from(masks[2 * index]) | u64::from(masks[2 * index + 1]) << 32),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Filter(Bytes);

impl Filter {
    pub fn build(hashes: &[PrefixHash]) -> Self {
        let mut blocks = vec![[0; BLOCK_BYTES]; (hashes.len() * BITS_PER_PREFIX).div_ceil(8 * BLOCK_BYTES)];
        for hash in hashes {
            let index = hash.get_block_index(blocks.len());
            for (word, mask) in blocks[index].as_chunks_mut().0.iter_mut().zip(hash.get_masks()) {
                *word = (u32::from_le_bytes(*word) | mask).to_le_bytes();
            }
        }
        Self(blocks.into_flattened().into())
    }

    #[inline]
    pub fn may_contain(&self, probe: &FilterProbe) -> bool {
        let blocks = self.0.as_chunks::<BLOCK_BYTES>().0;
        blocks.get(probe.hash.get_block_index(blocks.len())).is_some_and(|block| {
            let words = block.as_chunks().0.iter().zip(probe.masks);
            words.fold(0, |missing, (word, mask)| missing | mask & !u64::from_le_bytes(*word)) == 0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        for shift in [0, 16, 48, 64, 96] {
            let hash = |index: u128| PrefixHash::new(index << shift);
            let filter = Filter::build(&Vec::from_iter((0..20_000).map(|index| hash(2 * index))));
            assert!((0..20_000).all(|index| filter.may_contain(&FilterProbe::new(hash(2 * index)))));
            assert!(
                (0..20_000).filter(|index| filter.may_contain(&FilterProbe::new(hash(2 * index + 1)))).count() < 200
            );
        }
    }
}
