//! Writes a run of a family together with one of its history family.
//!
//! A history row that has the value of its row becomes a stamp of that row: see `history_view`. Any pairing of the two inputs is
//! correct. It saves most if both cover the same checkpoints.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::history::filter::{Destination, HistoryFilter};
use crate::history::{encode_prefix, get_stamp};
use crate::lsm::block::StoredRow;
use crate::lsm::directory::{Directory, NewRuns};
use crate::lsm::history_view::StampSummary;
use crate::lsm::run::Run;
use crate::lsm::run_writer::{RunOptions, RunWriter};
use crate::{Change, HistoryKey};

/// Rows in ascending key order.
pub(crate) trait RowSource {
    /// `None` at the end.
    fn get_row(&self) -> Option<StoredRow<'_>>;

    fn advance(&mut self) -> io::Result<()>;

    /// The number of stored versions of the current row whose stamps this source supplies, so that the source of the history
    /// need not read their files again.
    fn get_version_count(&self) -> usize {
        0
    }

    /// If the version at `index` has a stamp, stores that in `stamp`, and returns its history row with the key of the row.
    fn get_stamped_row(&self, _index: usize, _stamp: &mut Vec<u8>) -> Option<StoredRow<'_>> {
        None
    }
}

/// Newest first.
#[derive(Default)]
pub(crate) struct FamilyRuns {
    pub rows: Vec<Arc<Run>>,
    pub history: Vec<Arc<Run>>,
}

struct Pipe<'a, S> {
    source: S,
    writer: RunWriter<'a>,
}

impl<S: RowSource> Pipe<'_, S> {
    /// Copies the next row, and returns whether there was one.
    #[inline]
    fn copy_row(&mut self) -> io::Result<bool> {
        let Some(row) = self.source.get_row() else { return Ok(false) };
        self.writer.add_row(row)?;
        self.source.advance().map(|()| true)
    }
}

struct HistoryPipe<'a, S> {
    pipe: Pipe<'a, S>,
    filter: HistoryFilter,
    /// The key of the row whose history is next in `pipe`, or empty at its end.
    row_key: Vec<u8>,
    /// Buffers for a stamp of the source of rows, and for its history key.
    stamp: Vec<u8>,
    history_key: Vec<u8>,
}

impl<S: RowSource> HistoryPipe<'_, S> {
    #[inline]
    fn update_row_key(&mut self) {
        match self.pipe.source.get_row() {
            Some(first) => HistoryKey::decode_stored(first.change.key).write_row_key(&mut self.row_key),
            None => self.row_key.clear(),
        }
    }

    /// Writes the lowest key of either source, with its history.
    #[inline]
    fn write_next(&mut self, rows: &mut Pipe<S>) -> io::Result<bool> {
        let row = rows.source.get_row();
        let order = match row {
            None if self.row_key.is_empty() => return Ok(false),
            None => Ordering::Greater,
            Some(_) if self.row_key.is_empty() => Ordering::Less,
            Some(row) => row.change.key.cmp(&self.row_key),
        };
        let row = row.filter(|_| order.is_le());
        let version_count = if row.is_some() { rows.source.get_version_count() } else { 0 };
        if let Some(row) = row.filter(|_| order.is_lt() && version_count <= 1) {
            match (version_count == 1).then(|| rows.source.get_stamped_row(0, &mut self.stamp)).flatten() {
                None => return rows.copy_row(),
                Some(_) if row.can_have_stamp() && self.filter.keep_stamp(&self.stamp) => {
                    rows.writer.store_row(row, &self.stamp)?;
                    return rows.source.advance().map(|()| true);
                }
                Some(_) => {}
            }
        }
        if order.is_ge() {
            if self.pipe.source.get_row().is_some_and(|first| first.change.value.is_none()) {
                // Only a table without a retention has deleted history rows.
                self.pipe.copy_row()?;
                self.update_row_key();
                return Ok(true);
            }
            while self.pipe.source.get_row().is_some_and(|row| self.filter.add_row(row)) {
                self.pipe.source.advance()?;
            }
            self.update_row_key();
        }
        self.add_stamped_rows(&rows.source, version_count);
        let (mut unwritten_row, writer) = (row, &mut self.pipe.writer);
        self.filter.flush_row(|history_row| {
            let key = history_row.change.key;
            match unwritten_row.take_if(|row| writer.can_replace_by_stamp(history_row, *row)) {
                Some(row) => rows.writer.store_row(row, get_stamp(key)).map(|()| Destination::Stamp),
                None => writer.add_row(history_row).map(|()| Destination::File),
            }
        })?;
        unwritten_row.map_or(Ok(()), |row| rows.writer.add_row(row))?;
        if order.is_le() { rows.source.advance().map(|()| true) } else { Ok(true) }
    }

    #[inline]
    fn add_stamped_rows(&mut self, source: &S, version_count: usize) {
        for index in 0..version_count {
            if let Some(row) = source.get_stamped_row(index, &mut self.stamp) {
                encode_prefix(row.change.key, &mut self.history_key);
                self.history_key.extend_from_slice(&self.stamp);
                let change = Change { key: &self.history_key, ..row.change };
                let is_added = self.filter.add_row(StoredRow { change, ..row });
                assert!(is_added, "the history of the row {:02x?} has two prefixes", row.change.key);
            }
        }
        if version_count > 0 {
            self.filter.sort_rows();
        }
    }
}

pub(crate) struct FamilyWriter<'a, S> {
    rows: Pipe<'a, S>,
    /// `None` if the family has no history to write.
    history: Option<HistoryPipe<'a, S>>,
}

impl<'a, S: RowSource> FamilyWriter<'a, S> {
    /// Without a `directory`, it can only measure its output.
    pub fn new(
        directory: Option<&'a Directory>,
        (source, options): (S, RunOptions),
        history: Option<(S, RunOptions, HistoryFilter)>,
    ) -> Self {
        let create_pipe = |source, options| Pipe { source, writer: RunWriter::new(directory, options) };
        let history = history.map(|(source, options, filter)| {
            let [row_key, stamp, history_key] = Default::default();
            let mut history = HistoryPipe { pipe: create_pipe(source, options), filter, row_key, stamp, history_key };
            history.update_row_key();
            history
        });
        Self { rows: create_pipe(source, options), history }
    }

    /// Writes one row with its history. Returns false at the end of the input.
    #[inline]
    pub fn write_next(&mut self) -> io::Result<bool> {
        match &mut self.history {
            Some(history) => history.write_next(&mut self.rows),
            None => self.rows.copy_row(),
        }
    }

    fn iter_writers(&self) -> impl Iterator<Item = &RunWriter<'a>> {
        [&self.rows.writer].into_iter().chain(self.history.as_ref().map(|history| &history.pipe.writer))
    }

    /// The time that it has waited for the disk.
    pub fn get_sync_time(&self) -> Duration {
        self.iter_writers().map(|writer| writer.sync_time).sum()
    }

    #[inline]
    pub fn get_written_bytes(&self) -> u64 {
        self.iter_writers().map(RunWriter::get_written_bytes).sum()
    }

    /// See [`RunWriter::discard_buffer`].
    pub fn discard_buffers(&mut self) {
        self.rows.writer.discard_buffer();
        self.history.iter_mut().for_each(|history| history.pipe.writer.discard_buffer());
    }

    pub fn finish(self, files: &mut NewRuns) -> io::Result<FamilyRuns> {
        let Self { rows: Pipe { writer: mut row_writer, .. }, history, .. } = self;
        let mut history_run = None;
        if let Some(HistoryPipe { pipe: Pipe { writer, .. }, filter, .. }) = history {
            let [stamp_statistics, statistics] = filter.into_statistics();
            if let Some(stamps) = &mut row_writer.stamps {
                stamps.history = stamp_statistics;
            }
            history_run = writer.finish(Some(statistics))?.map(|run| files.add_run(run));
        }
        let run = row_writer.finish(None)?.map(|run| files.add_run(run));
        let view = run.as_deref().and_then(StampSummary::create_view).map(Arc::new);
        Ok(FamilyRuns { rows: Vec::from_iter(run), history: view.into_iter().chain(history_run).collect() })
    }
}
