//! One merge of adjacent runs of a family, of its history family, or of both.

use std::io;
use std::ops::Range;
use std::slice;
use std::sync::Arc;

use pandofs_types::ShardId;

use crate::history::filter::HistoryFilter;
use crate::lsm::block::StoredRow;
use crate::lsm::cursor::MergeCursor;
use crate::lsm::directory::{Directory, RunId};
use crate::lsm::family::Family;
use crate::lsm::family_writer::{FamilyRuns, FamilyWriter, RowSource};
use crate::lsm::policy::{Candidates, Selection, select_inputs};
use crate::lsm::run::Run;
use crate::lsm::run_writer::RunOptions;
use crate::lsm::tables::Tables;
use crate::{DeltaCombiner, KeyRange, Retention};

struct Inputs {
    family: Family,
    /// Adjacent, and newest first.
    runs: Vec<Arc<Run>>,
    options: RunOptions,
}

pub(crate) struct Merge {
    rows: Inputs,
    history: Option<(Inputs, HistoryFilter)>,
    /// The keys that are not discarded.
    ranges: Vec<KeyRange>,
    pub output_bytes: u64,
}

impl Merge {
    /// The merge that is due in `family`. `history` is present if its history family has history rows.
    pub fn select(
        tables: &Tables,
        family: Family,
        history: Option<(Family, Retention, DeltaCombiner)>,
        is_busy: impl Fn(Family, RunId) -> bool,
    ) -> Option<Self> {
        let list_candidates = |family| {
            let runs = tables.get_runs(family);
            Candidates { runs, busy_flags: runs.iter().map(|run| is_busy(family, run.id)).collect() }
        };
        let discarded = tables.get_discarded_ranges(family.shard);
        let history_candidates = history.as_ref().map(|(family, retention, _)| (list_candidates(*family), retention));
        let Selection { rows, history: history_indexes, output_bytes, is_compressed } =
            select_inputs(family.keys, &list_candidates(family), history_candidates, &discarded)?;
        let create_inputs = |family, indexes: Range<usize>| {
            let runs = tables.get_runs(family);
            let options = RunOptions::new(family, indexes.end == runs.len(), is_compressed);
            Inputs { family, runs: runs[indexes].to_vec(), options }
        };
        let history = history.filter(|_| !history_indexes.is_empty()).map(|(family, retention, combiner)| {
            let runs = tables.get_runs(family);
            let [newer, older] = [&runs[..history_indexes.start], &runs[history_indexes.end..]]
                .map(|runs| Vec::from_iter(runs.iter().flat_map(|run| &run.summary.history)));
            (create_inputs(family, history_indexes), HistoryFilter::new(retention, combiner, &newer, &older))
        });
        let ranges = discarded.list_remaining_parts(&KeyRange::all());
        Some(Self { rows: create_inputs(family, rows), history, ranges, output_bytes })
    }

    fn iter_inputs(&self) -> impl Iterator<Item = &Inputs> {
        [&self.rows].into_iter().chain(self.history.as_ref().map(|(inputs, _)| inputs))
    }

    pub fn iter_input_ids(&self) -> impl Iterator<Item = (Family, RunId)> {
        self.iter_inputs().flat_map(|inputs| inputs.runs.iter().map(|run| (inputs.family, run.id)))
    }

    pub fn create_writer<'a>(&'a self, directory: &'a Directory) -> io::Result<FamilyWriter<'a, RunSource<'a>>> {
        let open_source = |Inputs { family, runs, .. }: &'a Inputs| {
            let mut source =
                RunSource { directory, shard: family.shard, runs, ranges: self.ranges.iter(), cursor: None };
            source.advance().map(|()| source)
        };
        let history = match &self.history {
            Some((inputs, filter)) => Some((open_source(inputs)?, inputs.options, filter.clone())),
            None => None,
        };
        Ok(FamilyWriter::new(directory, (open_source(&self.rows)?, self.rows.options), history))
    }

    pub fn replace_inputs(&self, tables: &mut Tables, FamilyRuns { rows, history }: FamilyRuns) {
        for (inputs, outputs) in self.iter_inputs().zip([rows, history]).filter(|(inputs, _)| !inputs.runs.is_empty()) {
            // The inputs are gone if a checkpoint has cleared the table.
            let runs = tables.runs.entry(inputs.family).or_default();
            if let Some(start) = runs.iter().position(|run| run.id == inputs.runs[0].id) {
                runs.splice(start..start + inputs.runs.len(), outputs);
            }
        }
    }
}

/// The net changes of some runs in some ranges.
pub(crate) struct RunSource<'a> {
    directory: &'a Directory,
    shard: ShardId,
    runs: &'a [Arc<Run>],
    /// Those that follow the cursor's.
    ranges: slice::Iter<'a, KeyRange>,
    cursor: Option<MergeCursor<'a>>,
}

impl RunSource<'_> {
    #[inline]
    fn find_next_row(&mut self) -> io::Result<()> {
        self.cursor.as_mut().map_or(Ok(()), MergeCursor::advance)?;
        while self.get_row().is_none()
            && let Some(range) = self.ranges.next()
        {
            self.cursor = Some(MergeCursor::open(self.runs.iter().map(Arc::as_ref), range)?);
        }
        Ok(())
    }
}

impl RowSource for RunSource<'_> {
    #[inline]
    fn get_row(&self) -> Option<StoredRow<'_>> {
        self.cursor.as_ref()?.get_row()
    }

    #[inline]
    fn advance(&mut self) -> io::Result<()> {
        self.find_next_row().map_err(|error| self.directory.handle_read_error(self.shard, error))
    }
}
