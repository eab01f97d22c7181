//! Drops the history rows that no retained timestamp needs, while a run is written.
//!
//! A write is *visible* if a retained timestamp lies between it and the next write to its row. Each visible write replaces the
//! invisible ones before it. A deletion also keeps the put that it deleted, so that the last state of a retained row stays known.
//!
//! Other runs can have more writes to the same row: deltas are recorded out of timestamp order, and a copied table arrives in
//! key order. So deltas are folded, and a deletion is dropped, only within timestamps that no other run overlaps.

use std::io;
use std::ops::{Range, RangeInclusive};

use super::key::{decode_stamp, set_kind};
use super::read::evaluate_writes;
use super::statistics::{HistoryStatistics, find_least_timestamp};
use super::{HistoryKey, Retention, WriteKind};
use crate::lsm::StoredRow;
use crate::{Change, DeltaCombiner};

/// Where a remaining history row is stored.
#[derive(Clone, Copy)]
pub(crate) enum Destination {
    Stamp,
    File,
}

#[derive(Clone)]
struct BufferedWrite {
    key: Range<usize>,
    value: Range<usize>,
    timestamp: u64,
    kind: WriteKind,
    is_new: bool,
    is_compressed: bool,
}

#[derive(Clone)]
pub(crate) struct HistoryFilter {
    retention: Retention,
    combiner: DeltaCombiner,
    /// The input has every write with one of these timestamps.
    closed_timestamps: RangeInclusive<u64>,
    /// The input has every write with a lower timestamp.
    complete_end: u64,
    /// For each [`Destination`].
    statistics: [HistoryStatistics; 2],
    /// The keys and values of the writes to one row. It starts with their common [`HistoryKey::prefix`].
    buffer: Vec<u8>,
    prefix_length: usize,
    /// Newest first.
    input: Vec<BufferedWrite>,
    /// Oldest first.
    output: Vec<BufferedWrite>,
}

impl HistoryFilter {
    /// `retention` is durable at the latest with the output. `newer_runs` and `older_runs` describe the runs that are durable by
    /// then too, and are not in the input.
    pub fn new(
        retention: Retention,
        combiner: DeltaCombiner,
        newer_runs: &[&HistoryStatistics],
        older_runs: &[&HistoryStatistics],
    ) -> Self {
        let start = older_runs.iter().filter_map(|run| Some(run.timestamp_bounds?.1 + 1)).max().unwrap_or(0);
        let newer_start = find_least_timestamp(newer_runs.iter().copied());
        // The default horizon of 0 promises nothing.
        let end = newer_start.checked_sub(1).min(Some(retention.get_horizon()).filter(|&horizon| horizon > 0));
        Self {
            retention,
            combiner,
            closed_timestamps: end.map_or(RangeInclusive::new(1, 0), |end| start..=end),
            complete_end: if older_runs.is_empty() { newer_start } else { 0 },
            statistics: Default::default(),
            buffer: Vec::new(),
            prefix_length: 0,
            input: Vec::new(),
            output: Vec::new(),
        }
    }

    /// Buffers `row`, and returns true, unless it is deleted or [`Self::flush_row`] must precede it. Keys must ascend,
    /// unless [`Self::sort_rows`] follows.
    #[inline]
    pub fn add_row(&mut self, row: StoredRow) -> bool {
        let StoredRow { change: Change { key, value: Some(value), is_new }, is_compressed } = row else { return false };
        let HistoryKey { prefix, timestamp, kind, .. } = HistoryKey::decode_stored(key);
        if !self.input.is_empty() && *prefix != self.buffer[..self.prefix_length] {
            return false;
        }
        self.prefix_length = prefix.len();
        let (key, value) = (self.append_bytes(key), self.append_bytes(value));
        self.input.push(BufferedWrite { key, value, timestamp, kind, is_new, is_compressed });
        true
    }

    /// Orders the buffered rows, if they have come from several sources.
    pub fn sort_rows(&mut self) {
        let get_stamp = |write: &BufferedWrite| &self.buffer[write.key.start + self.prefix_length..write.key.end];
        self.input.sort_by(|left, right| get_stamp(left).cmp(get_stamp(right)));
        self.input.dedup_by(|later, earlier| get_stamp(later) == get_stamp(earlier));
    }

    /// A shortcut for a row whose only write has `stamp`. If that stamp stays as it is, counts it and returns true.
    #[inline]
    pub fn keep_stamp(&mut self, stamp: &[u8]) -> bool {
        let Some((timestamp, kind)) = decode_stamp(stamp) else { return false };
        let may_be_first = self.closed_timestamps.contains(&0) && self.closed_timestamps.contains(&timestamp);
        let is_kept = kind == WriteKind::Insert || kind == WriteKind::Put && !may_be_first;
        if is_kept {
            self.count_write(Destination::Stamp, timestamp, kind);
        }
        is_kept
    }

    /// Those of the stamps, and those of the file.
    pub fn into_statistics(self) -> [HistoryStatistics; 2] {
        self.statistics
    }

    #[inline]
    fn append_bytes(&mut self, bytes: &[u8]) -> Range<usize> {
        self.buffer.extend_from_slice(bytes);
        self.buffer.len() - bytes.len()..self.buffer.len()
    }

    fn to_stored_row(&self, write: &BufferedWrite) -> StoredRow<'_> {
        let (key, value) = (&self.buffer[write.key.clone()], Some(&self.buffer[write.value.clone()]));
        StoredRow { change: Change { key, value, is_new: write.is_new }, is_compressed: write.is_compressed }
    }

    /// Filters the buffered history of one row, and passes the remaining rows to `sink` in ascending key order.
    pub fn flush_row(&mut self, mut sink: impl FnMut(StoredRow) -> io::Result<Destination>) -> io::Result<()> {
        let mut segment_start = 0;
        while let Some(write) = self.input.pop() {
            let next = self.input.last();
            let is_visible = next.is_none_or(|next| self.retention.overlaps(write.timestamp, next.timestamp));
            self.output.push(write);
            if is_visible {
                self.collapse_segment(segment_start)?;
                segment_start = self.output.len();
            }
        }
        while let Some(write) = self.output.pop() {
            set_kind(&mut self.buffer[write.key.clone()], write.kind);
            let destination = sink(self.to_stored_row(&write))?;
            self.count_write(destination, write.timestamp, write.kind);
        }
        self.buffer.clear();
        Ok(())
    }

    /// Shortens the output from the index `start` on, where only the last write is visible.
    fn collapse_segment(&mut self, start: usize) -> io::Result<()> {
        let (first, last_index) = (&self.output[start], self.output.len() - 1);
        let is_end_closed = self.closed_timestamps.contains(&self.output[last_index].timestamp);
        let is_closed_from = |timestamp| is_end_closed && self.closed_timestamps.contains(&timestamp);
        let was_absent =
            start == 0 && is_closed_from(if first.kind == WriteKind::Insert { first.timestamp } else { 0 });
        if start == last_index && !was_absent {
            return Ok(());
        }
        // The last deltas of a busy row overlap a newer run in every merge, and must not keep the earlier ones from being folded.
        let is_final =
            |write: &BufferedWrite| write.kind != WriteKind::Delta || self.closed_timestamps.contains(&write.timestamp);
        self.fold_deltas(start + self.output[start..].iter().rposition(is_final).unwrap_or(0))?;
        let mut end = start + find_base(&self.output[start..]).unwrap_or(0);
        if self.output[end].kind == WriteKind::Delete && was_absent {
            end += 1;
        } else if self.output[end].kind == WriteKind::Delete && end > start {
            self.fold_deltas(end - 1)?;
            end = start + find_base(&self.output[start..end]).unwrap_or(0);
        }
        self.output.drain(start..end);
        if let Some(BufferedWrite { kind: kind @ (WriteKind::Insert | WriteKind::Put), .. }) =
            self.output.get_mut(start)
        {
            *kind = if was_absent { WriteKind::Insert } else { WriteKind::Put };
        }
        Ok(())
    }

    /// If the write at `index` of the output is a delta, and all earlier writes that it applies to are known, replaces it by its result.
    fn fold_deltas(&mut self, index: usize) -> io::Result<()> {
        let delta = self.output[index].clone();
        if delta.kind != WriteKind::Delta || !self.closed_timestamps.contains(&delta.timestamp) {
            return Ok(());
        }
        let base_index = find_base(&self.output[..index]);
        if !self.closed_timestamps.contains(&base_index.map_or(0, |index| self.output[index].timestamp)) {
            return Ok(());
        }
        let writes = self.output[base_index.unwrap_or(0)..=index].iter().rev();
        let writes =
            writes.map(|write| Ok((write.kind, self.to_stored_row(write).unpack_value()?.unwrap_or_default())));
        let writes = writes.collect::<io::Result<Vec<_>>>()?;
        let key = HistoryKey::decode_stored(&self.buffer[delta.key.clone()]).to_row_key();
        let result = evaluate_writes(&key, writes.into_iter(), || self.combiner, |base| base.into_owned().into());
        let kind = if result.is_some() { WriteKind::Put } else { WriteKind::Delete };
        let value = self.append_bytes(&result.unwrap_or_default());
        self.output[index] = BufferedWrite { value, kind, is_compressed: false, ..delta };
        Ok(())
    }

    /// The output ends with the writes that precede this one.
    #[inline]
    fn count_write(&mut self, destination: Destination, timestamp: u64, kind: WriteKind) {
        let statistics = &mut self.statistics[destination as usize];
        statistics.add_row(timestamp);
        let Some(before) = timestamp.checked_sub(1).filter(|_| kind != WriteKind::Insert) else { return };
        let latest = self.retention.find_latest(before);
        let is_previous_visible = self.output.last().is_some_and(|previous| latest >= Some(previous.timestamp));
        // A merge of the oldest runs must count no garbage that precedes all newer runs, or it would be repeated for ever.
        let is_exact = is_previous_visible || timestamp < self.complete_end;
        if let Some(retaining) = if is_exact { latest } else { Some(before) } {
            statistics.add_retained_rows(retaining, 1 + u64::from(kind == WriteKind::Delete));
        }
    }
}

/// The index of the last put or deletion.
fn find_base(writes: &[BufferedWrite]) -> Option<usize> {
    writes.iter().rposition(|write| write.kind != WriteKind::Delta)
}
