//! Writes history rows, and reads a table as of a timestamp. Only a read as of a retained timestamp is meaningful.

use std::convert::identity;
use std::ops::{ControlFlow, Deref, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::key::{encode_key, get_history_range, get_live_range, get_next_key, get_row_range};
use super::{HistoryKey, Retention, WriteId, WriteKind};
use crate::scan::collect_rows;
use crate::{DeltaCombiner, KeyRange, ScanLimit, Table};

type Row = (Bytes, Bytes);

/// The value that a row had from `timestamp` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowState {
    pub timestamp: u64,
    /// `None` if the row was deleted.
    pub value: Option<Bytes>,
}

/// A bounded part of a scan. It can have no rows, and yet a remainder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryPage {
    pub rows: Vec<Row>,
    /// The keys that remain to be scanned, if any.
    pub remainder: Option<KeyRange>,
}

/// The value of the row `key` after `writes`, which are newest first. It consumes none after the first put or deletion.
pub(super) fn evaluate_writes<V: Deref<Target = [u8]>>(
    key: &[u8],
    writes: impl Iterator<Item = (WriteKind, V)>,
    get_combiner: impl FnOnce() -> DeltaCombiner,
    into_bytes: fn(V) -> Bytes,
) -> Option<Bytes> {
    let (mut deltas, mut base) = (Vec::new(), None);
    for (kind, value) in writes {
        if kind != WriteKind::Delta {
            base = Some(value).filter(|_| kind != WriteKind::Delete);
            break;
        }
        deltas.push(value);
    }
    let deltas = Vec::from_iter(deltas.iter().rev().map(V::deref));
    if deltas.is_empty() { base.map(into_bytes) } else { get_combiner()(key, base.as_deref(), &deltas) }
}

impl Table {
    /// Records a write to the row `key`, whose tag is below `0x40`. The ids of a row's puts and deletions must ascend, and each
    /// delta must be recorded between the two of those that its id lies between.
    #[inline]
    pub fn record_history(&self, key: &[u8], kind: WriteKind, value: &[u8], id: WriteId) {
        let history_key = &mut *self.context.key_buffer.borrow_mut();
        encode_key(key, kind, id, history_key);
        self.insert(history_key, value);
    }

    /// Deletes all history of the row `key`. The table must have no retention yet.
    pub fn delete_history(&self, key: &[u8]) {
        if get_live_range().contains(key) {
            self.scan(&get_row_range(key, u64::MAX), ScanLimit::UNLIMITED).iter().for_each(|(key, _)| self.delete(key));
        }
    }

    pub fn get_as_of(&self, key: &[u8], timestamp: u64) -> Option<Bytes> {
        self.evaluate_rows(key, self.load_latest_writes(key, timestamp).into_iter())
    }

    /// The newest value that the row `key` has had. Compaction keeps it while the row exists at a retained timestamp.
    pub fn get_last_value(&self, key: &[u8]) -> Option<Bytes> {
        self.evaluate_rows(key, self.load_writes(key, u64::MAX, true).into_iter())
    }

    /// Up to `max_count` values that the row `key` had when it was deleted after `timestamp`, newest first. Compaction drops
    /// those that are not the last before a retained timestamp. The row must have no deltas.
    pub fn list_deleted_values(&self, key: &[u8], timestamp: u64, max_count: usize) -> Vec<Bytes> {
        let (mut values, mut is_deleted) = (Vec::new(), false);
        if max_count > 0 && get_live_range().contains(key) {
            let _ = self.visit_history(&get_row_range(key, u64::MAX), u64::MAX, &mut |key, value| {
                let (write, Some(value)) = (HistoryKey::decode_stored(key), value) else {
                    return ControlFlow::Continue(());
                };
                values.extend((is_deleted && write.kind != WriteKind::Delete).then(|| Bytes::copy_from_slice(value)));
                is_deleted = write.kind == WriteKind::Delete;
                let is_done = write.timestamp <= timestamp || values.len() == max_count;
                if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
        }
        values
    }

    /// Scans the start of `range` as of `timestamp`. `limit` bounds the history rows that are read, and must not be zero.
    pub fn scan_as_of(&self, range: &KeyRange, timestamp: u64, limit: ScanLimit) -> HistoryPage {
        let history = collect_rows(limit, |visitor| self.visit_history(&get_history_range(range), timestamp, visitor));
        let mut page = HistoryPage::default();
        let is_same_row = |left: &Row, right: &Row| {
            HistoryKey::decode_stored(&left.0).prefix == HistoryKey::decode_stored(&right.0).prefix
        };
        let mut groups = history.chunk_by(is_same_row).peekable();
        while let Some(group) = groups.next() {
            let key = HistoryKey::decode_stored(&group[0].0).to_row_key();
            if !range.ends_after(&key) {
                break;
            }
            let is_truncated = groups.peek().is_none() && limit.is_reached(&history);
            if is_truncated {
                page.remainder = Some(KeyRange { start: get_next_key(&key), end: range.end.clone() });
            }
            let writes = group.iter().filter(|(key, _)| HistoryKey::decode_stored(key).timestamp <= timestamp);
            let value = match is_truncated {
                _ if key < range.start => None,
                true => self.get_as_of(&key, timestamp),
                false => self.evaluate_rows(&key, writes.cloned()),
            };
            page.rows.extend(value.map(|value| (key, value)));
        }
        page
    }

    /// The newest states of the row `key` that were current at one of `timestamps`, newest first, and up to about `limit`. The
    /// result is empty only if there is none. It can lack the states that were current at no timestamp of `retention`.
    pub fn list_row_history(
        &self,
        key: &[u8],
        timestamps: RangeInclusive<u64>,
        retention: &Retention,
        limit: ScanLimit,
    ) -> Vec<RowState> {
        let (mut states, mut byte_count, mut end) = (Vec::new(), 0, timestamps.end().saturating_add(1));
        while end > *timestamps.start()
            && !limit.is_reached_at(states.len(), byte_count)
            && let rows = self.load_latest_writes(key, end - 1)
            && !rows.is_empty()
        {
            // The indexes of the writes that start a listed state.
            let (mut writes, mut selected) = (Vec::new(), Vec::new());
            for (history_key, value) in rows {
                let HistoryKey { timestamp, kind, .. } = HistoryKey::decode_stored(&history_key);
                let is_exact =
                    if kind == WriteKind::Delta { retention.overlaps(timestamp, end) } else { timestamp < end };
                if is_exact && end > *timestamps.start() && states.len() + selected.len() < limit.row_count {
                    selected.push((writes.len(), timestamp));
                }
                writes.push((kind, value));
                end = timestamp;
            }
            let first_index = states.len();
            for (index, timestamp) in selected.into_iter().rev() {
                let value = evaluate_writes(key, writes.drain(index..), || self.get_delta_combiner(), identity);
                writes.extend(value.clone().map(|value| (WriteKind::Put, value)));
                byte_count += value.as_ref().map_or(0, Bytes::len);
                states.push(RowState { timestamp, value });
            }
            states[first_index..].reverse();
        }
        states
    }

    /// `rows` are history rows of `key`, newest first.
    fn evaluate_rows(&self, key: &[u8], rows: impl Iterator<Item = Row>) -> Option<Bytes> {
        let writes = rows.map(|(key, value)| (HistoryKey::decode_stored(&key).kind, value));
        evaluate_writes(key, writes, || self.get_delta_combiner(), identity)
    }

    /// The history rows of `key` from the timestamp `through` back to a put or deletion. They take a single scan, because a
    /// compaction between two could fold the deltas.
    fn load_latest_writes(&self, key: &[u8], through: u64) -> Vec<Row> {
        self.load_writes(key, through, false)
    }

    /// With `skips_deletions`, the result starts at the newest write that is not a deletion.
    fn load_writes(&self, key: &[u8], through: u64, skips_deletions: bool) -> Vec<Row> {
        let mut rows = Vec::new();
        if get_live_range().contains(key) {
            let _ = self.visit_history(&get_row_range(key, through), through, &mut |key, value| {
                if skips_deletions && rows.is_empty() && HistoryKey::decode_stored(key).kind == WriteKind::Delete {
                    return ControlFlow::Continue(());
                }
                rows.extend(value.map(|value| (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))));
                let is_base = value.is_some() && HistoryKey::decode_stored(key).kind != WriteKind::Delta;
                if is_base { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
        }
        rows
    }
}
