//! Reads and writes that bypass the page cache, which costs ten times their CPU time.
//!
//! `O_DIRECT` needs aligned offsets, lengths and memory. A read is widened to whole sectors. A write must consist of them.

use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::{Once, OnceLock};
use std::{fs, io};

use bytes::Bytes;
use nix::fcntl::OFlag;
use pandofs_runtime::disk::SECTOR_BYTES;

static FALLBACK_WARNING: Once = Once::new();

/// A second descriptor of a file, with `O_DIRECT`.
pub(crate) struct DirectFile(fs::File);

/// A [`DirectFile`] that is opened at its first use.
#[derive(Default)]
pub(crate) struct LazyDirectFile(OnceLock<Option<DirectFile>>);

impl LazyDirectFile {
    /// Returns `None` if the file system does not support `O_DIRECT`. Any other error is returned, and the next call retries.
    pub fn get_or_open(&self, file: &fs::File, flags: OFlag) -> io::Result<Option<&DirectFile>> {
        if let Some(direct_file) = self.0.get() {
            return Ok(direct_file.as_ref());
        }
        let mut options = fs::OpenOptions::new();
        options.read(true).write(true).custom_flags((OFlag::O_DIRECT | flags).bits());
        let direct_file = match options.open(format!("/proc/self/fd/{}", file.as_raw_fd())) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                FALLBACK_WARNING.call_once(|| {
                    tracing::warn!(
                        "the file system refuses O_DIRECT, so all I/O uses the page cache; \
                         after a write error, reboot the machine before the node starts again"
                    );
                });
                None
            }
            result => Some(DirectFile(result?)),
        };
        Ok(self.0.get_or_init(|| direct_file).as_ref())
    }
}

impl DirectFile {
    pub fn read_range(&self, length: usize, offset: u64) -> io::Result<Bytes> {
        let skipped_length = offset as usize % SECTOR_BYTES;
        let aligned_length = (skipped_length + length).next_multiple_of(SECTOR_BYTES);
        let mut buffer = vec![0; SECTOR_BYTES + aligned_length];
        let start = buffer.as_ptr().align_offset(SECTOR_BYTES);
        // A read is short only at the end of the file.
        let read_length = self.0.read_at(&mut buffer[start..][..aligned_length], offset - skipped_length as u64)?;
        if read_length < skipped_length + length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(Bytes::from(buffer).slice(start + skipped_length..start + skipped_length + length))
    }

    /// `offset` and the total length of `parts` must be multiples of [`SECTOR_BYTES`].
    pub fn write_sectors(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        if let [part] = parts
            && part.as_ptr().addr().is_multiple_of(SECTOR_BYTES)
        {
            return self.0.write_all_at(part, offset);
        }
        let mut buffer = Vec::<u8>::with_capacity(SECTOR_BYTES + parts.iter().map(|part| part.len()).sum::<usize>());
        let start = buffer.as_ptr().align_offset(SECTOR_BYTES);
        buffer.resize(start, 0);
        parts.iter().for_each(|part| buffer.extend_from_slice(part));
        self.0.write_all_at(&buffer[start..], offset)
    }
}

#[cfg(test)]
mod tests {
    use crate::HostDisk;

    #[test]
    fn uncached_and_cached_access_agree() {
        let directory = tempfile::tempdir().unwrap();
        let file = HostDisk::open(directory.path()).unwrap().open_file("file").unwrap();
        let mut expected = Vec::new();
        for (seed, length) in [65_536, 4096, 73_728, 8192, 1 << 20].into_iter().enumerate() {
            let (data, offset) =
                (Vec::from_iter((0..length).map(|index| (index % 251 + seed) as u8)), expected.len() as u64);
            file.write_uncached_at(&[&data[..length / 3], &data[length / 3..]], offset).unwrap();
            assert!(file.read_uncached_at(length, offset).unwrap() == data);
            assert!(file.read_uncached_at(length - 12, offset + 5).unwrap() == data[5..length - 7]);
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
