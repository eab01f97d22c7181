//! An index of the first unmerged items of one inbox. Polls and the choice of a cut read only this.

use std::collections::VecDeque;

use pandofs_runtime::probe;
use pandofs_storage::Table;
use pandofs_transport::SiteId;

use crate::replication::frame::{LogRow, Span};
use crate::replication::log::{Item, decode_items, read_rows, read_segment};

/// The most that one poll adds to an index that lags behind its inbox, as that of a new leader does.
const MAX_LOADED_BYTES: usize = 2 << 20;
/// With this many spans and merge records, received rows are left for a later poll to load.
const MAX_ENTRY_COUNT: usize = 1 << 16;

pub(crate) struct InboxIndex {
    origin: SiteId,
    span_bytes: usize,
    /// The index covers all items in `(after, through]`.
    after: u64,
    through: u64,
    spans: VecDeque<Span>,
    merge_records: VecDeque<Item>,
}

/// What one shard can contribute to a cut from one inbox.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct CutLimit {
    pub through: u64,
    /// At most the timestamp of the first operation. `None` if there is certainly none up to `through`.
    pub first_operation: Option<u64>,
}

impl InboxIndex {
    pub fn new(origin: SiteId, span_bytes: usize) -> Self {
        Self { origin, span_bytes, after: 0, through: 0, spans: VecDeque::new(), merge_records: VecDeque::new() }
    }

    /// Call when the inbox, which was complete up to `after`, gets `row` and becomes complete up to `through`.
    pub fn record_row(&mut self, (after, through): (u64, u64), row: LogRow) {
        if self.through >= after && self.spans.len() + self.merge_records.len() < MAX_ENTRY_COUNT {
            self.add_row(row);
            self.through = self.through.max(through);
        }
    }

    /// Limits the items in `(after, through]` to about `byte_limit`, and to one transaction at least. The inbox must be complete up
    /// to `through`.
    pub fn find_limit(&mut self, table: &Table, (after, through): (u64, u64), byte_limit: usize) -> CutLimit {
        if through <= after {
            return CutLimit { through: after, first_operation: None };
        }
        self.include_start(after);
        let mut end = self.find_end(after, byte_limit);
        if end.is_none() {
            self.load_rows(table, through, MAX_LOADED_BYTES);
            end = self.find_end(after, byte_limit);
        }
        if self.iterate_spans(after).next().is_some_and(|span| span.byte_count > 2 * byte_limit) {
            probe!("store.cut_ends_within_span");
            let segment = read_segment(table, self.origin, after, through, byte_limit);
            let first_operation = segment.items.iter().find(|item| !item.is_merge_record).map(|item| item.timestamp);
            return CutLimit { through: segment.through, first_operation };
        }
        let through = end.unwrap_or(self.through).min(through);
        let operations = self.iterate_spans(after).filter_map(|span| span.operations).find(|&(_, last)| last > after);
        let first_operation = operations.map(|(first, _)| first.max(after + 1)).filter(|&first| first <= through);
        CutLimit { through, first_operation }
    }

    /// The size of the spans with items in `(after, through]`, up to `byte_limit`. It is `byte_limit` if the index lacks some of them.
    pub fn count_bytes(&self, (after, through): (u64, u64), byte_limit: usize) -> usize {
        if through <= after {
            return 0;
        }
        let mut spans = self.iterate_spans(after).take_while(|span| span.first_item <= through);
        let byte_count = spans.try_fold(0, |sum, span| Some(sum + span.byte_count).filter(|&sum| sum < byte_limit));
        byte_count.filter(|_| self.after <= after && through <= self.through).unwrap_or(byte_limit)
    }

    /// Those in `(after, through]`. The inbox must be complete up to `through`.
    pub fn list_merge_records(&mut self, table: &Table, (after, through): (u64, u64)) -> impl Iterator<Item = &Item> {
        self.include_start(after);
        self.load_rows(table, through, usize::MAX);
        let start = self.merge_records.partition_point(|item| item.timestamp <= after);
        self.merge_records.range(start..).take_while(move |item| item.timestamp <= through)
    }

    pub fn discard_items(&mut self, through: u64) {
        (self.after, self.through) = (self.after.max(through), self.through.max(through));
        self.spans.drain(..self.spans.partition_point(|span| span.last_item <= through));
        self.merge_records.drain(..self.merge_records.partition_point(|item| item.timestamp <= through));
    }

    fn include_start(&mut self, after: u64) {
        if !(self.after..=self.through).contains(&after) {
            *self = Self { after, through: after, ..Self::new(self.origin, self.span_bytes) };
        }
    }

    fn load_rows(&mut self, table: &Table, through: u64, byte_limit: usize) {
        let segment = read_rows(table, self.origin, self.through, through, byte_limit);
        probe!("store.frame_summary_loaded" if segment.has_frames());
        segment.rows.into_iter().for_each(|row| self.add_row(row));
        self.through = self.through.max(segment.through);
    }

    /// The index must cover all items before those of `row`.
    fn add_row(&mut self, row: LogRow) {
        let (summary, start) = (row.into_summary(self.span_bytes), self.through);
        self.through = summary.spans.last().map_or(start, |span| span.last_item.max(start));
        self.spans.extend(summary.spans.into_iter().filter(|span| span.last_item > start));
        self.merge_records.extend(decode_items(summary.merge_records.into()).filter(|item| item.timestamp > start));
    }

    fn iterate_spans(&self, after: u64) -> impl Iterator<Item = &Span> {
        self.spans.range(self.spans.partition_point(|span| span.last_item <= after)..)
    }

    /// The last timestamp before the span that follows once those after `after` have reached `byte_limit`.
    fn find_end(&self, after: u64, byte_limit: usize) -> Option<u64> {
        let (mut spans, mut byte_count) = (self.iterate_spans(after), 0);
        spans.find(|span| {
            byte_count += span.byte_count;
            byte_count >= byte_limit
        })?;
        spans.next().map(|next| next.first_item - 1)
    }
}

/// The greatest limit for each origin with which those that have `pending_bytes` contribute at most `total_limit`. It is at least 1.
pub(crate) fn compute_origin_limit(mut pending_bytes: Vec<usize>, total_limit: usize) -> usize {
    pending_bytes.sort_unstable();
    let (mut remainder, mut limit) = (total_limit, 1);
    for (index, &byte_count) in pending_bytes.iter().enumerate() {
        limit = limit.max(remainder / (pending_bytes.len() - index));
        remainder = remainder.saturating_sub(byte_count.min(limit));
    }
    limit
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pandofs_runtime_sim::Simulation;
    use pandofs_storage::{Database, MemoryEngine};
    use pandofs_transport::ShardId;

    use super::*;
    use crate::replication::frame::tests::create_items;
    use crate::replication::frame::{ValidatedItems, compress_items};
    use crate::shard::rows::Series;

    const ORIGIN: SiteId = SiteId(1);
    /// Four items.
    const SPAN_BYTES: usize = 452;

    /// Runs `check` on an inbox with the items 1 to 60, in frame rows and plain rows of 12: once with an index that has seen them
    /// arrive, and once with that of a new leader.
    fn check_indexes(check: impl Fn(&mut InboxIndex, &Table) + 'static) {
        Simulation::run(0, async move |simulation| {
            let database = Database::new(simulation.start_administrator().get_runtime(), Arc::new(MemoryEngine::new()));
            let (table, mut index) = (database.get_table(ShardId(1)), InboxIndex::new(ORIGIN, SPAN_BYTES));
            for after in (0..60).step_by(12) {
                let (through, span_bytes) = (after + 12, (after % 24 == 0).then_some(SPAN_BYTES));
                let frame = compress_items(create_items(after + 1..=through));
                let row = ValidatedItems::validate_frame(&frame, through, span_bytes).unwrap().into_row(after);
                table.insert(Series::Log(ORIGIN).encode_key(through, None), &row);
                index.record_row((after, through), LogRow::parse(row));
            }
            check(&mut index, &table);
            check(&mut InboxIndex::new(ORIGIN, SPAN_BYTES), &table);
        });
    }

    #[test]
    fn cut_ends_with_the_span_that_reaches_its_byte_limit() {
        check_indexes(|index, table| {
            let expected_limits = [
                ((4, 70), 3 * SPAN_BYTES, 16, Some(5)),
                ((5, 14), 3 * SPAN_BYTES, 14, Some(6)),
                ((0, 70), 100 * SPAN_BYTES, 70, Some(1)),
                ((59, 70), SPAN_BYTES, 70, None),
                ((30, 20), SPAN_BYTES, 30, None),
            ];
            for (interval, byte_limit, through, first_operation) in expected_limits {
                assert_eq!(index.find_limit(table, interval, byte_limit), CutLimit { through, first_operation });
            }
        });
    }

    #[test]
    fn origins_with_a_backlog_share_the_limit_of_a_cut() {
        let cases = [([0, 0, 900], 900), ([900, 900, 900], 300), ([900, 100, 900], 400), ([10, 30, 20], 870)];
        for (pending_bytes, expected_limit) in cases {
            assert_eq!(compute_origin_limit(pending_bytes.into(), 900), expected_limit);
        }
        assert_eq!(compute_origin_limit(vec![1, 1, 1], 1), 1);
    }

    #[test]
    fn smallest_cut_has_one_transaction() {
        check_indexes(|index, table| {
            for after in 0..59 {
                let first_operation = Some(after + 1).filter(|timestamp| timestamp % 10 != 0);
                assert_eq!(index.find_limit(table, (after, 60), 1), CutLimit { through: after + 1, first_operation });
            }
        });
    }

    #[test]
    fn merge_records_are_listed_once_also_after_they_were_discarded() {
        check_indexes(|index, table| {
            assert!(index.list_merge_records(table, (10, 25)).cloned().eq(create_items([20])));
            index.discard_items(26);
            assert!(index.list_merge_records(table, (26, 50)).cloned().eq(create_items([30, 40, 50])));
            assert!(index.list_merge_records(table, (9, 30)).cloned().eq(create_items([10, 20, 30])));
        });
    }
}
