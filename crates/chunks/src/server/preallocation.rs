//! Decides how many zeros follow an append to a segment.
//!
//! An `fdatasync` that lengthens a file also saves its metadata, and takes twice as long as one after an overwrite. So a run of
//! short appends, for each of which a program is probably waiting, overwrites zeros. See `journal/writing-tools.md`.

use std::ops::Range;

use pandofs_runtime::disk::SECTOR_BYTES;

/// For a longer append, writing its range twice would cost more than the metadata.
const MAX_SHORT_APPEND_BYTES: u64 = 64 << 10;
const MIN_ZERO_BYTES: u64 = 64 << 10;
pub const MAX_ZERO_BYTES: u64 = 1 << 20;
/// A disk with less space gets no zeros, so they never take the space of a chunk.
const MIN_AVAILABLE_BYTES: u64 = 256 << 20;

/// The state of one open segment.
#[derive(Clone, Copy, Default)]
pub struct Preallocation {
    /// The end of the last long append. Short ones have filled the rest.
    run_start: u64,
    /// The end of the zeros.
    end: u64,
}

impl Preallocation {
    /// Returns the range for the zeros after an append to `range`. It is at most half as long as the run of short appends, which
    /// bounds the zeros that a long one overwrites, or that stay in a sealed segment.
    pub fn record_append(&mut self, range: Range<u64>, available_bytes: u64) -> Option<Range<u64>> {
        if range.end - range.start > MAX_SHORT_APPEND_BYTES {
            self.run_start = range.end;
        }
        let length = MAX_ZERO_BYTES.min((range.end - self.run_start) / 2) / SECTOR_BYTES as u64 * SECTOR_BYTES as u64;
        (range.end > self.end && length >= MIN_ZERO_BYTES && available_bytes >= MIN_AVAILABLE_BYTES).then(|| {
            self.end = range.end + length;
            range.end..self.end
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of appends that lengthen the file, and the bytes of all zeros.
    fn run_appends(lengths: impl Iterator<Item = u64>, available_bytes: u64) -> (usize, u64) {
        let (mut preallocation, mut offset, mut file_length) = (Preallocation::default(), 0, 0);
        let (mut growth_count, mut zero_bytes) = (0, 0);
        for length in lengths {
            let zeros = preallocation.record_append(offset..offset + length, available_bytes);
            offset += length;
            growth_count += usize::from(offset > file_length);
            zero_bytes += zeros.as_ref().map_or(0, |zeros| zeros.end - zeros.start);
            file_length = file_length.max(zeros.map_or(offset, |zeros| zeros.end));
        }
        (growth_count, zero_bytes)
    }

    #[test]
    fn only_a_run_of_short_appends_on_a_disk_with_space_gets_zeros() {
        let create_run = || std::iter::repeat_n(8192, 1000);
        let (growth_count, zero_bytes) = run_appends(create_run(), u64::MAX);
        assert!(growth_count < 32 && zero_bytes < 1000 * 8192 + MAX_ZERO_BYTES, "{growth_count} {zero_bytes}");
        assert_eq!(run_appends(create_run(), MIN_AVAILABLE_BYTES - 1), (1000, 0));
        assert_eq!(run_appends([8192, 1 << 20].into_iter().cycle().take(1000), u64::MAX), (1000, 0));
    }
}
