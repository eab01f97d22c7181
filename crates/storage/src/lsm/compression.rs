//! The stored forms of blocks and of large values.
//!
//! A stored block is its rows, either plain or as their length (a little-endian `u32`) and an LZ4 block, then a byte that
//! tells which, and a checksum. LZ4 keeps point reads cheap. A value that is larger than a block is instead one zstd frame,
//! which is smaller, and which later merges copy without decompressing it.

use std::io;

use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};

use crate::lsm::checksum::{CHECKSUM_BYTES, append_checksum, verify_checksum};

const PLAIN: u8 = 0;
const LZ4: u8 = 1;
const ZSTD_LEVEL: i32 = 1;
const LENGTH_BYTES: usize = 4;

pub(crate) fn append_block(buffer: &mut Vec<u8>, rows: &[u8], may_compress: bool) {
    let start = buffer.len();
    if !(may_compress && append_compressed_rows(buffer, rows)) {
        buffer.truncate(start);
        buffer.extend_from_slice(rows);
        buffer.push(PLAIN);
    }
    append_checksum(buffer, start);
}

/// Returns whether the result is smaller than `rows`.
fn append_compressed_rows(buffer: &mut Vec<u8>, rows: &[u8]) -> bool {
    buffer.extend_from_slice(&(rows.len() as u32).to_le_bytes());
    let start = buffer.len();
    buffer.resize(start + get_maximum_output_size(rows.len()), 0);
    let length = compress_into(rows, &mut buffer[start..]).expect("the buffer has the maximum size");
    buffer.truncate(start + length);
    buffer.push(LZ4);
    LENGTH_BYTES + length < rows.len()
}

/// Replaces the content of `rows` by the rows of a stored block. `None` if it is corrupt.
pub(crate) fn unpack_block(block: &[u8], rows: &mut Vec<u8>) -> Option<()> {
    match verify_checksum(block)?.split_last()? {
        (&PLAIN, plain) => {
            rows.clear();
            rows.extend_from_slice(plain);
            Some(())
        }
        (&LZ4, stored) => {
            let (length, compressed) = stored.split_first_chunk::<LENGTH_BYTES>()?;
            rows.resize(u32::from_le_bytes(*length) as usize, 0);
            (decompress_into(compressed, rows).ok()? == rows.len()).then_some(())
        }
        _ => None,
    }
}

/// Like [`unpack_block`], but it does not copy plain rows.
pub(crate) fn unpack_block_in_place(block: &mut Vec<u8>) -> Option<()> {
    let length = block.len().checked_sub(1 + CHECKSUM_BYTES)?;
    if block[length] != PLAIN {
        return unpack_block(&std::mem::take(block), block);
    }
    verify_checksum(block)?;
    block.truncate(length);
    Some(())
}

pub(crate) fn compress_value(value: &[u8]) -> io::Result<Vec<u8>> {
    zstd::bulk::compress(value, ZSTD_LEVEL)
}

pub(crate) fn decompress_value(frame: &[u8]) -> io::Result<Vec<u8>> {
    let length = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().unwrap_or(0);
    zstd::bulk::decompress(frame, length as usize)
}
