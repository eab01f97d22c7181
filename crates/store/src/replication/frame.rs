//! The compressed rows of an inbox, and the summaries with which a poll sizes a cut without decoding them.
//!
//! A *frame row* keeps a large batch as the zstd frame in which it has arrived. It consists of the timestamp of its last item
//! (8 bytes), the kind 3 (1), its length-prefixed (4) [`Summary`], and the frame. All other rows are *plain*: their ninth byte
//! is the kind of their first item.

use std::cell::RefCell;

use bytes::{Buf, BufMut, Bytes};
use pandofs_runtime::codec::encode;
use pandofs_transport::MAX_MESSAGE_BYTES;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use super::log::{Item, put_field, take_field};
use crate::shard::rows::decode_stored;

const FRAME_KIND: u8 = 3;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    /// Creating a context costs more than processing a small batch.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the compression level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Consecutive items that include all those with their timestamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub first_item: u64,
    pub last_item: u64,
    /// The timestamps of the first and the last item that is no merge record.
    pub operations: Option<(u64, u64)>,
    /// The sum of [`Item::get_byte_count`].
    pub byte_count: usize,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub spans: Vec<Span>,
    /// Encoded items.
    pub merge_records: Vec<u8>,
}

impl Summary {
    /// A span ends at the first timestamp boundary after `span_bytes`.
    fn add_item(&mut self, item: &Item, span_bytes: usize) {
        if self.spans.last().is_none_or(|span| span.byte_count >= span_bytes && span.last_item < item.timestamp) {
            self.spans.push(Span { first_item: item.timestamp, ..Span::default() });
        }
        let span = self.spans.last_mut().expect("the summary has a span");
        (span.last_item, span.byte_count) = (item.timestamp, span.byte_count + item.get_byte_count());
        if item.is_merge_record {
            item.encode(&mut self.merge_records);
        } else {
            span.operations = Some((span.operations.map_or(item.timestamp, |(first, _)| first), item.timestamp));
        }
    }
}

/// The value of a row of a log.
#[derive(Clone)]
pub(crate) enum LogRow {
    Plain(Bytes),
    Frame { last_item: u64, summary: Bytes, frame: Bytes },
}

impl LogRow {
    pub fn parse(mut value: Bytes) -> Self {
        if value.get(size_of::<u64>()) != Some(&FRAME_KIND) {
            return Self::Plain(value);
        }
        let (last_item, _) = (value.get_u64(), value.get_u8());
        let summary = take_field(&mut value).expect("a frame row has a summary");
        Self::Frame { last_item, summary, frame: value }
    }

    pub fn is_frame(&self) -> bool {
        matches!(self, Self::Frame { .. })
    }

    /// The size of the encoded items.
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Plain(items) => items.len(),
            Self::Frame { frame, .. } => get_uncompressed_size(frame).expect("a stored frame was validated"),
        }
    }

    pub fn find_last_item(&self) -> Option<u64> {
        match self {
            Self::Plain(_) => self.clone().into_items().last().map(|item| item.timestamp),
            Self::Frame { last_item, .. } => Some(*last_item),
        }
    }

    /// `span_bytes` applies only to a plain row.
    pub fn into_summary(self, span_bytes: usize) -> Summary {
        if let Self::Frame { summary, .. } = self {
            return decode_stored(&summary);
        }
        let mut summary = Summary::default();
        self.into_items().for_each(|item| summary.add_item(&item, span_bytes));
        summary
    }

    pub fn into_items(self) -> impl Iterator<Item = Item> {
        let mut items = match self {
            Self::Plain(items) => items,
            Self::Frame { frame, .. } => decompress_frame(&frame).expect("a stored frame was validated"),
        };
        std::iter::from_fn(move || Item::take(&mut items))
    }
}

/// The items of a batch from another site, whose timestamps are in order.
#[derive(Default)]
pub(crate) struct ValidatedItems {
    items: Bytes,
    /// Set if the batch has items and is stored as a frame row.
    frame_row: Option<Bytes>,
    pub last_item: Option<u64>,
}

impl ValidatedItems {
    /// `None` if `frame` is malformed, or has an item after `through`. With `span_bytes`, the batch becomes a frame row.
    pub fn validate_frame(frame: &[u8], through: u64, span_bytes: Option<usize>) -> Option<Self> {
        if frame.is_empty() {
            return Some(Self::default());
        }
        let items = decompress_frame(frame)?;
        let (mut rest, mut last_item, mut summary) = (items.clone(), None, Summary::default());
        while !rest.is_empty() {
            let item = Item::take(&mut rest)?;
            last_item = Some((last_item.unwrap_or(0)..=through).contains(&item.timestamp).then_some(item.timestamp)?);
            span_bytes.inspect(|&span_bytes| summary.add_item(&item, span_bytes));
        }
        let frame_row = span_bytes.and(last_item).map(|last_item| {
            let mut row = Vec::new();
            row.put_u64(last_item);
            row.put_u8(FRAME_KIND);
            put_field(&mut row, &encode(&summary));
            [&row, frame].concat().into()
        });
        Some(Self { items, frame_row, last_item })
    }

    /// The timestamp of the last item up to `position`.
    pub fn find_repeated_item(&self, position: u64) -> Option<u64> {
        let timestamps = LogRow::Plain(self.items.clone()).into_items().map(|item| item.timestamp);
        timestamps.take_while(|&timestamp| timestamp <= position).last()
    }

    /// The value of a row with the items after `position`. It is empty if there are none.
    pub fn into_row(self, position: u64) -> Bytes {
        let (mut rest, mut new_items) = (self.items.clone(), None);
        while Item::take(&mut rest).is_some_and(|item| item.timestamp <= position) {
            pandofs_runtime::probe!("store.repeated_item_skipped");
            new_items = Some(rest.clone());
        }
        new_items.or(self.frame_row).unwrap_or(self.items)
    }
}

/// Empty if `items` is.
pub(crate) fn compress_items(items: impl Iterator<Item = Item>) -> Bytes {
    let mut buffer = Vec::new();
    items.for_each(|item| item.encode(&mut buffer));
    if buffer.is_empty() {
        return Bytes::new();
    }
    COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(&buffer)).expect("the output buffer has the maximum size").into()
}

pub(crate) fn get_uncompressed_size(frame: &[u8]) -> Option<usize> {
    usize::try_from(zstd::zstd_safe::get_frame_content_size(frame).ok()??).ok()
}

fn decompress_frame(frame: &[u8]) -> Option<Bytes> {
    let size = get_uncompressed_size(frame)?.min(MAX_MESSAGE_BYTES);
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(frame, size)).ok().map(Bytes::from)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Each has 113 bytes. Those with a timestamp that is a multiple of 10 are merge records.
    pub fn create_items(timestamps: impl IntoIterator<Item = u64>) -> impl Iterator<Item = Item> {
        timestamps.into_iter().map(|timestamp| Item {
            timestamp,
            is_merge_record: timestamp % 10 == 0,
            payload: vec![timestamp as u8; 100].into(),
            attachment: None,
        })
    }

    fn create_row(timestamps: &[u64], span_bytes: Option<usize>, position: u64) -> LogRow {
        let frame = compress_items(create_items(timestamps.to_vec()));
        LogRow::parse(ValidatedItems::validate_frame(&frame, 99, span_bytes).unwrap().into_row(position))
    }

    #[test]
    fn frame_row_and_plain_row_have_equal_items_and_summaries() {
        let timestamps = [7, 8, 8, 10, 11, 20];
        let spans = [(7, 8, Some((7, 8)), 339), (10, 11, Some((11, 11)), 226), (20, 20, None, 113)];
        let spans = spans.map(|(first_item, last_item, operations, byte_count)| Span {
            first_item,
            last_item,
            operations,
            byte_count,
        });
        for span_bytes in [None, Some(200)] {
            let row = create_row(&timestamps, span_bytes, 6);
            assert_eq!(row.is_frame(), span_bytes.is_some());
            assert_eq!((row.find_last_item(), row.get_byte_count()), (Some(20), 678));
            assert!(row.clone().into_items().eq(create_items(timestamps)));
            let summary = row.into_summary(200);
            assert_eq!(summary.spans, spans);
            assert!(LogRow::Plain(summary.merge_records.into()).into_items().eq(create_items([10, 20])));
        }
    }

    #[test]
    fn repeated_items_are_not_stored_again() {
        assert!(create_row(&[7, 8, 8, 11], Some(200), 8).into_items().eq(create_items([11])));
        assert_eq!(create_row(&[7, 8], Some(200), 8).find_last_item(), None);
    }

    #[test]
    fn malformed_batches_are_refused() {
        let valid = compress_items(create_items([1, 2]));
        let partial_item = zstd::bulk::compress(&[0; 12], 1).unwrap();
        let (unordered, late) = (compress_items(create_items([2, 1])), compress_items(create_items([1, 3])));
        assert!(ValidatedItems::validate_frame(&valid, 2, Some(1)).is_some());
        for frame in [&valid[..valid.len() - 1], &partial_item, &unordered, &late] {
            assert!(ValidatedItems::validate_frame(frame, 2, Some(1)).is_none());
        }
    }
}
