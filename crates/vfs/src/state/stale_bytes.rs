//! Tells the stores in a write-back from the bytes that its pages should not have (K7).

use std::ops::Range;

/// Marks the bytes of a write-back that count as stores.
pub struct StoreFilter<'a> {
    offset: u64,
    data: &'a [u8],
    is_stale: Vec<bool>,
}

impl<'a> StoreFilter<'a> {
    pub fn new(offset: u64, data: &'a [u8]) -> Self {
        Self { offset, data, is_stale: vec![false; data.len()] }
    }

    /// The pages can have `stale` instead of `current` at `offset`. Both lie within the write-back. Returns whether that has such
    /// a byte.
    pub fn exclude_bytes(&mut self, offset: u64, stale: &[u8], current: &[u8]) -> bool {
        let mut has_stale_bytes = false;
        for (index, (stale, current)) in ((offset - self.offset) as usize..).zip(stale.iter().zip(current)) {
            if stale != current && self.data[index] == *stale {
                (self.is_stale[index], has_stale_bytes) = (true, true);
            }
        }
        has_stale_bytes
    }

    /// The kernel can have zeroed `range` of the file, which lies within the write-back.
    pub fn exclude_zeros(&mut self, range: Range<u64>) {
        for index in (range.start - self.offset) as usize..(range.end - self.offset) as usize {
            self.is_stale[index] |= self.data[index] == 0;
        }
    }

    /// The ranges of the write-back's data that may be stores.
    pub fn list_store_ranges(&self) -> Vec<Range<usize>> {
        let (mut ranges, mut start) = (Vec::new(), 0);
        for run in self.is_stale.chunk_by(PartialEq::eq) {
            ranges.extend((!run[0]).then_some(start..start + run.len()));
            start += run.len();
        }
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stores_beside_and_within_a_missed_write_are_kept() {
        let mut filter = StoreFilter::new(100, b"SooSo.");
        filter.exclude_bytes(101, b"oooo", b"nnnn");
        assert_eq!(filter.list_store_ranges(), [0..1, 3..4, 5..6]);
    }
}
