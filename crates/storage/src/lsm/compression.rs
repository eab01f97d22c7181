//! The stored forms of blocks and of large values.
//!
//! A stored block is its rows, either plain or as their length (a little-endian `u32`) and an LZ4 block, then a byte that
//! tells which, and a checksum. LZ4 keeps point reads cheap. A value that is larger than a block is instead one zstd frame,
//! which is smaller, and which later merges copy without decompressing it.

use std::io;

use crate::lsm::checksum::{append_checksum, verify_checksum};

const PLAIN: u8 = 0;
const LZ4: u8 = 1;
const ZSTD_LEVEL: i32 = 1;

pub(crate) fn append_block(buffer: &mut Vec<u8>, rows: &[u8], may_compress: bool) {
    let start = buffer.len();
    let compressed = may_compress.then(|| lz4_flex::block::compress_prepend_size(rows));
    let compressed = compressed.filter(|compressed| compressed.len() < rows.len());
    buffer.extend_from_slice(compressed.as_deref().unwrap_or(rows));
    buffer.push(if compressed.is_some() { LZ4 } else { PLAIN });
    append_checksum(buffer, start);
}

/// The rows of a stored block. `None` if it is corrupt.
pub(crate) fn unpack_block(block: &[u8]) -> Option<Vec<u8>> {
    match verify_checksum(block)?.split_last()? {
        (&PLAIN, rows) => Some(rows.to_vec()),
        (&LZ4, compressed) => lz4_flex::block::decompress_size_prepended(compressed).ok(),
        _ => None,
    }
}

pub(crate) fn compress_value(value: &[u8]) -> io::Result<Vec<u8>> {
    zstd::bulk::compress(value, ZSTD_LEVEL)
}

pub(crate) fn decompress_value(frame: &[u8]) -> io::Result<Vec<u8>> {
    let length = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().unwrap_or(0);
    zstd::bulk::decompress(frame, length as usize)
}
