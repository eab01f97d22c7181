//! Writes a run of a family together with one of its history family.
//!
//! A history row that has the value of its row becomes a stamp of that row: see `history_view`. Any pairing of the two inputs is
//! correct. It saves most if both cover the same checkpoints.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::HistoryKey;
use crate::history::filter::HistoryFilter;
use crate::lsm::block::StoredRow;
use crate::lsm::directory::{Directory, NewRuns};
use crate::lsm::history_view::StampSummary;
use crate::lsm::run::Run;
use crate::lsm::run_writer::{RunOptions, RunWriter};

/// Rows in ascending key order.
pub(crate) trait RowSource {
    /// `None` at the end.
    fn get_row(&self) -> Option<StoredRow<'_>>;

    fn advance(&mut self) -> io::Result<()>;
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
    /// Copies the next row, if there is one and its key is below `end`.
    #[inline]
    fn copy_row(&mut self, end: Option<&[u8]>) -> io::Result<bool> {
        let row = self.source.get_row().filter(|row| end.is_none_or(|end| row.change.key < end));
        let Some(row) = row else { return Ok(false) };
        self.writer.add_row(row)?;
        self.source.advance().map(|()| true)
    }
}

pub(crate) struct FamilyWriter<'a, S> {
    rows: Pipe<'a, S>,
    /// `None` if the family has no history to write.
    history: Option<(Pipe<'a, S>, HistoryFilter)>,
    row_key: Vec<u8>,
}

impl<'a, S: RowSource> FamilyWriter<'a, S> {
    pub fn new(
        directory: &'a Directory,
        (source, options): (S, RunOptions),
        history: Option<(S, RunOptions, HistoryFilter)>,
    ) -> Self {
        let create_pipe = |source, options| Pipe { source, writer: RunWriter::new(Some(directory), options) };
        let history = history.map(|(source, options, filter)| (create_pipe(source, options), filter));
        Self { rows: create_pipe(source, options), history, row_key: Vec::new() }
    }

    /// Writes one row, or the history of one row. Returns false at the end of the input.
    #[inline]
    pub fn write_next(&mut self) -> io::Result<bool> {
        let Self { rows, history, row_key } = self;
        let Some((Pipe { source, writer }, filter)) = history else { return rows.copy_row(None) };
        let Some(first) = source.get_row() else { return rows.copy_row(None) };
        HistoryKey::decode_stored(first.change.key).write_row_key(row_key);
        if rows.copy_row(Some(row_key))? {
            return Ok(true);
        } else if first.change.value.is_none() {
            // Only a table without a retention has deleted history rows.
            writer.add_row(first)?;
            return source.advance().map(|()| true);
        }
        while source.get_row().is_some_and(|row| filter.add_row(row)) {
            source.advance()?;
        }
        filter.flush_row(&mut |history_row| match rows.source.get_row() {
            Some(row) if row.change.key == &row_key[..] && writer.can_replace_by_stamp(history_row, row) => {
                let key = history_row.change.key;
                rows.writer.store_row(row, &key[HistoryKey::decode_stored(key).prefix.len()..])?;
                rows.source.advance()
            }
            _ => writer.add_row(history_row),
        })?;
        Ok(true)
    }

    fn iter_writers(&self) -> impl Iterator<Item = &RunWriter<'a>> {
        [&self.rows.writer].into_iter().chain(self.history.as_ref().map(|(pipe, _)| &pipe.writer))
    }

    /// The time that it has waited for the disk.
    pub fn get_sync_time(&self) -> Duration {
        self.iter_writers().map(|writer| writer.sync_time).sum()
    }

    pub fn finish(self, files: &mut NewRuns) -> io::Result<FamilyRuns> {
        let Self { rows: Pipe { writer: mut row_writer, .. }, history, .. } = self;
        let mut history_run = None;
        if let Some((Pipe { writer, .. }, filter)) = history {
            // Both runs get the bounds, and one gets the garbage.
            let mut statistics = filter.into_statistics();
            if let Some(stamps) = &mut row_writer.stamps {
                stamps.history = statistics.take_retained_rows();
            }
            history_run = writer.finish(Some(statistics))?.map(|run| files.add_run(run));
        }
        let run = row_writer.finish(None)?.map(|run| files.add_run(run));
        let view = run.as_deref().and_then(StampSummary::create_view).map(Arc::new);
        Ok(FamilyRuns { rows: Vec::from_iter(run), history: view.into_iter().chain(history_run).collect() })
    }
}
