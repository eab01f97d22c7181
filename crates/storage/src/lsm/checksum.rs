//! Every stored unit ends with the little-endian CRC-32 of its other bytes.

use std::io;

pub(crate) const CHECKSUM_BYTES: usize = 4;

/// Appends the checksum of `buffer[start..]`.
pub(crate) fn append_checksum(buffer: &mut Vec<u8>, start: usize) {
    let checksum = crc32fast::hash(&buffer[start..]);
    buffer.extend_from_slice(&checksum.to_le_bytes());
}

/// The bytes of `unit` before its checksum, unless they do not match it.
pub(crate) fn verify_checksum(unit: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = unit.split_last_chunk::<CHECKSUM_BYTES>()?;
    (crc32fast::hash(content) == u32::from_le_bytes(*checksum)).then_some(content)
}

pub(crate) fn create_corruption_error(subject: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{subject} is corrupt"))
}

/// Whether `error`, from a read, means that the stored bytes are wrong or can be lost.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) || is_device_error(error)
}

/// Whether `error` can come from a bad sector, and also from a device that fails all reads for a while.
pub(crate) fn is_device_error(error: &io::Error) -> bool {
    // File systems report a bad sector as `EIO`, and a failed checksum of their own as `EBADMSG` or `EUCLEAN`.
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN))
}
