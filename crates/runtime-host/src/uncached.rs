//! Reads and writes of any range that bypass the page cache, which costs ten times their CPU time.
//!
//! `O_DIRECT` needs aligned offsets, lengths and memory. A read is widened to whole blocks. A write sends only its whole
//! blocks that way, and its two ends through the page cache, so it never rewrites a neighbour's bytes from a stale copy.

use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::{fs, io};

use bytes::Bytes;
use nix::fcntl::OFlag;

/// Satisfies `O_DIRECT` on every device.
const BLOCK_BYTES: usize = 4096;
/// A shorter write saves less than its extra request to the device costs.
const MIN_DIRECT_WRITE_BYTES: usize = 64 << 10;

/// A second descriptor of a file, with `O_DIRECT`.
pub(crate) struct DirectFile(fs::File);

impl DirectFile {
    /// `None` if the file system does not support `O_DIRECT`.
    pub fn open(file: &fs::File, flags: OFlag) -> Option<Self> {
        let mut options = fs::OpenOptions::new();
        options.read(true).write(true).custom_flags((OFlag::O_DIRECT | flags).bits());
        options.open(format!("/proc/self/fd/{}", file.as_raw_fd())).ok().map(Self)
    }

    pub fn read_range(&self, length: usize, offset: u64) -> io::Result<Bytes> {
        let skipped_length = offset as usize % BLOCK_BYTES;
        let aligned_length = (skipped_length + length).next_multiple_of(BLOCK_BYTES);
        let mut buffer = vec![0; BLOCK_BYTES + aligned_length];
        let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
        // A read is short only at the end of the file.
        let read_length = self.0.read_at(&mut buffer[start..][..aligned_length], offset - skipped_length as u64)?;
        if read_length < skipped_length + length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(Bytes::from(buffer).slice(start + skipped_length..start + skipped_length + length))
    }

    /// `None` if the device's sectors do not align with the write.
    pub fn write_sectors(&self, data: &[u8], offset: u64) -> Option<io::Result<()>> {
        let (buffer, start) = copy_aligned(&[data], 0);
        match self.0.write_all_at(&buffer[start..], offset) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => None,
            result => Some(result),
        }
    }

    /// `cached_file` is the file's ordinary descriptor.
    pub fn write_parts(&self, cached_file: &fs::File, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        if length < MIN_DIRECT_WRITE_BYTES {
            return cached_file.write_all_at(&parts.concat(), offset);
        }
        let head_length = (offset.next_multiple_of(BLOCK_BYTES as u64) - offset) as usize;
        let (buffer, start) = copy_aligned(parts, head_length);
        let (head, rest) = buffer[start..].split_at(head_length);
        let (blocks, tail) = rest.split_at(rest.len() / BLOCK_BYTES * BLOCK_BYTES);
        cached_file.write_all_at(head, offset)?;
        self.0.write_all_at(blocks, offset + head_length as u64)?;
        cached_file.write_all_at(tail, offset + (length - tail.len()) as u64)
    }
}

/// A buffer that ends with `parts`, and the index at which they start. Their byte `aligned_index` is aligned in memory.
fn copy_aligned(parts: &[&[u8]], aligned_index: usize) -> (Vec<u8>, usize) {
    let mut buffer = Vec::<u8>::with_capacity(BLOCK_BYTES + parts.iter().map(|part| part.len()).sum::<usize>());
    let start = buffer.as_ptr().wrapping_add(aligned_index).align_offset(BLOCK_BYTES);
    buffer.resize(start, 0);
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    (buffer, start)
}

#[cfg(test)]
mod tests {
    use crate::HostDisk;

    #[test]
    fn uncached_and_cached_access_agree_at_any_alignment() {
        let directory = tempfile::tempdir().unwrap();
        let file = HostDisk::open(directory.path()).unwrap().open_file("file").unwrap();
        let mut expected = Vec::new();
        for (seed, length) in [0, 65_536, 1, 70_001, 4095, 200_000, 12, 1 << 20].into_iter().enumerate() {
            let (data, offset) =
                (Vec::from_iter((0..length).map(|index| (index % 251 + seed) as u8)), expected.len() as u64);
            file.write_uncached_at(&[&data[..length / 3], &data[length / 3..]], offset).unwrap();
            assert!(file.read_uncached_at(length, offset).unwrap() == data);
            expected.extend(data);
            let mut actual = vec![0; expected.len()];
            file.read_at(&mut actual, 0).unwrap();
            assert!(actual == expected && file.get_length().unwrap() == expected.len() as u64);
            actual.fill(0);
            assert!(file.read_cached_at(&mut actual, 0).is_err() || actual == expected);
        }
        let error = file.read_uncached_at(2, expected.len() as u64 - 1).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::UnexpectedEof);
    }
}
