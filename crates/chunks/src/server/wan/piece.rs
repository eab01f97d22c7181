//! The compression of the pieces that cross a link.
//!
//! Credit counts bytes on the wire, but a request names plain ranges. So the requester predicts their compressed size from its recent
//! pieces, and the relay cuts off a reply that exceeds the prediction by much. Incompressible data that follows compressible data
//! therefore does not fill the link's queue.

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_runtime::SharedRuntime;

use crate::chunk::BLOCK_BYTES;
use crate::compression::compress_if_useful;

const SCALE: usize = 1024;
/// The least predicted share of the plain bytes is one in this many.
const MAX_RATIO: usize = 32;
/// A piece moves the prediction by one part in this many of its error.
const SMOOTHING_DIVISOR: usize = 4;

/// The start of a requested range, in either form.
pub struct RangePart {
    pub plain_length: usize,
    pub stored: Bytes,
}

/// The predicted bytes on the wire for [`SCALE`] plain ones.
#[derive(Clone, Copy)]
pub struct WireShare(usize);

impl Default for WireShare {
    fn default() -> Self {
        Self(SCALE)
    }
}

impl WireShare {
    pub fn to_wire_bytes(self, plain_bytes: usize) -> usize {
        (plain_bytes * self.0).div_ceil(SCALE)
    }

    pub fn to_plain_bytes(self, wire_bytes: usize) -> usize {
        wire_bytes * SCALE / self.0
    }

    /// `plain_bytes` is not 0.
    pub fn record_piece(&mut self, plain_bytes: usize, wire_bytes: usize) {
        let share = (wire_bytes * SCALE).div_ceil(plain_bytes).clamp(SCALE / MAX_RATIO, SCALE);
        self.0 = (self.0 * (SMOOTHING_DIVISOR - 1) + share).div_ceil(SMOOTHING_DIVISOR);
    }
}

/// One part for each of `ranges`. They have about `byte_limit` bytes at most, and the first has at least one block.
pub async fn encode_parts(runtime: &SharedRuntime, ranges: Vec<Bytes>, byte_limit: usize) -> Vec<RangePart> {
    let encode_part = async |data: Bytes| RangePart {
        plain_length: data.len(),
        stored: compress_if_useful(runtime, &data).await.unwrap_or(data),
    };
    let (mut parts, mut free_bytes) = (join_all(ranges.iter().cloned().map(&encode_part)).await, byte_limit.max(1));
    for (index, (part, data)) in parts.iter_mut().zip(ranges).enumerate() {
        if part.stored.len() > free_bytes {
            let block_count = data.len() * free_bytes / part.stored.len() / BLOCK_BYTES;
            let length = block_count.max(usize::from(index == 0)) * BLOCK_BYTES;
            *part = encode_part(data.slice(..length.min(data.len()))).await;
            free_bytes = 0;
        }
        free_bytes = free_bytes.saturating_sub(part.stored.len());
    }
    parts
}
