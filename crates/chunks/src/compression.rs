//! The compressed form of a chunk, or of a range of one.
//!
//! The plain bytes are cut into *frames* of 64 KiB, so a reader decompresses only those of its range. The form is a *frame table*,
//! with the big-endian `u32` end of each compressed frame, and then one zstd frame for each. The ends count from the start of the
//! table. Bytes are compressed exactly if they are shorter than their plain length, so no flag accompanies them.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use pandofs_runtime::SharedRuntime;
use zstd::bulk::{Compressor, Decompressor};

const FRAME_BYTES: usize = 64 << 10;
const END_BYTES: usize = size_of::<u32>();
const ZSTD_LEVEL: i32 = 1;
/// Compression must save one part in this many, or it is not worth the time of each reader.
const MIN_SAVING_DIVISOR: usize = 8;
/// Shorter data is not compressed.
const MIN_PLAIN_BYTES: usize = 512;
/// Data of over twice this length is compressed only if this many bytes from its middle are compressible.
const SAMPLE_BYTES: usize = 4 << 10;
/// Compressing this many bytes takes longer than passing them to another thread.
const BLOCKING_COMPRESSION_BYTES: usize = 32 << 10;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn get_table_length(plain_length: usize) -> usize {
    plain_length.div_ceil(FRAME_BYTES) * END_BYTES
}

/// The length of the compressed form that starts with the complete frame table `table`.
pub fn get_compressed_length(table: &[u8]) -> Option<usize> {
    Some(u32::from_be_bytes(*table.last_chunk()?) as usize)
}

/// The compressed form of `data`, unless it saves too little. Large data is compressed off this thread.
pub async fn compress_if_useful(runtime: &SharedRuntime, data: &Bytes) -> Option<Bytes> {
    let sample_start = data.len() / 2;
    if data.len() < MIN_PLAIN_BYTES
        || data.len() > 2 * SAMPLE_BYTES && compress_frames(&data[sample_start..][..SAMPLE_BYTES]).is_none()
    {
        return None;
    }
    if data.len() < BLOCKING_COMPRESSION_BYTES {
        return compress_frames(data);
    }
    let data = data.clone();
    runtime.run_computation(move || compress_frames(&data)).await
}

/// Like [`compress_if_useful`], on this thread and without the sample.
pub fn compress_frames(data: &[u8]) -> Option<Bytes> {
    let mut output = Vec::with_capacity(data.len() / 4);
    output.resize(get_table_length(data.len()), 0);
    let mut frame = Vec::with_capacity(zstd::zstd_safe::compress_bound(data.len().min(FRAME_BYTES)));
    for (index, plain) in data.chunks(FRAME_BYTES).enumerate() {
        COMPRESSOR.with_borrow_mut(|compressor| compressor.compress_to_buffer(plain, &mut frame)).ok()?;
        output.extend_from_slice(&frame);
        let end = output.len() as u32;
        output[index * END_BYTES..][..END_BYTES].copy_from_slice(&end.to_be_bytes());
    }
    (output.len() < data.len() - data.len() / MIN_SAVING_DIVISOR).then(|| output.into())
}

/// The unverified plain bytes of `stored`, which is either form of `plain_length` bytes. `None` if it is malformed.
pub fn decode_stored_bytes(stored: &Bytes, plain_length: usize) -> Option<Bytes> {
    if stored.len() >= plain_length {
        return (stored.len() == plain_length).then(|| stored.clone());
    }
    let table = stored
        .get(..get_table_length(plain_length))
        .filter(|table| get_compressed_length(table) == Some(stored.len()))?;
    let frames = FrameRun::find(table, plain_length, &(0..plain_length))?;
    frames.decompress_range(stored.get(frames.get_stored_range())?)
}

/// The frames that contain a range of the plain bytes.
pub struct FrameRun {
    /// The start of the first frame in the compressed form, and then the end of each.
    bounds: Vec<usize>,
    plain_length: usize,
    /// The requested part of those `plain_length` bytes.
    range: Range<usize>,
}

impl FrameRun {
    /// `table` belongs to `plain_length` bytes, of which `range` is not empty. `None` if it is malformed.
    pub fn find(table: &[u8], plain_length: usize, range: &Range<usize>) -> Option<Self> {
        let (first, last) = (range.start / FRAME_BYTES, range.end.div_ceil(FRAME_BYTES));
        let ends = table.as_chunks::<END_BYTES>().0.iter().map(|&end| u32::from_be_bytes(end) as usize);
        let bounds = Vec::from_iter([table.len()].into_iter().chain(ends).take(last + 1).skip(first));
        let start = first * FRAME_BYTES;
        (bounds.len() == last + 1 - first && bounds.is_sorted() && bounds[last - first] < plain_length).then(|| Self {
            bounds,
            plain_length: plain_length.min(last * FRAME_BYTES) - start,
            range: range.start - start..range.end - start,
        })
    }

    pub fn get_stored_range(&self) -> Range<usize> {
        self.bounds[0]..self.bounds[self.bounds.len() - 1]
    }

    /// `stored` is the [`Self::get_stored_range`] of the compressed form. The result is not verified.
    pub fn decompress_range(&self, stored: &[u8]) -> Option<Bytes> {
        let mut output = vec![0; self.plain_length];
        for (plain, bounds) in output.chunks_mut(FRAME_BYTES).zip(self.bounds.windows(2)) {
            let frame = stored.get(bounds[0] - self.bounds[0]..bounds[1] - self.bounds[0])?;
            let length = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(frame, plain));
            length.ok().filter(|&length| length == plain.len())?;
        }
        // A slice would keep whole frames in the caches, which count only its length.
        Some(if self.range.len() == output.len() {
            output.into()
        } else {
            Bytes::copy_from_slice(&output[self.range.clone()])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_text(length: usize) -> Vec<u8> {
        (0..).flat_map(|index: u32| format!("assign net_{} = 0;\n", index % 777).into_bytes()).take(length).collect()
    }

    #[test]
    fn each_range_is_decompressed_from_its_own_frames() {
        for length in [MIN_PLAIN_BYTES, FRAME_BYTES, FRAME_BYTES + 1, 3 * FRAME_BYTES + 7] {
            let data = create_text(length);
            let stored = compress_frames(&data).unwrap();
            assert_eq!(decode_stored_bytes(&stored, length).unwrap(), data);
            for range in [0..1, length / 2..length, length - 1..length] {
                let frames = FrameRun::find(&stored[..get_table_length(length)], length, &range).unwrap();
                assert_eq!(frames.decompress_range(&stored[frames.get_stored_range()]).unwrap(), data[range]);
            }
        }
    }

    #[test]
    fn a_damaged_form_gives_no_bytes_of_another_length() {
        let length = FRAME_BYTES + 1000;
        let stored = compress_frames(&create_text(length)).unwrap();
        for index in 0..stored.len() {
            let mut damaged = stored.to_vec();
            damaged[index] ^= 0x81;
            assert!(decode_stored_bytes(&damaged.into(), length).is_none_or(|data| data.len() == length));
            assert_eq!(decode_stored_bytes(&stored.slice(..index), length), None);
        }
        assert_eq!(decode_stored_bytes(&stored, length - 1), None);
        assert_eq!(decode_stored_bytes(&stored, length + 1), None);
    }
}
