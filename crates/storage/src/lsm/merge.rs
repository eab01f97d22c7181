//! One merge of adjacent runs of a family, of runs of its history family, or of both.

use std::collections::BTreeMap;
use std::io;
use std::slice;
use std::sync::Arc;

use pandofs_types::ShardId;

use crate::history::filter::HistoryFilter;
use crate::lsm::block::StoredRow;
use crate::lsm::cursor::MergeCursor;
use crate::lsm::directory::{Directory, RunId};
use crate::lsm::family::Family;
use crate::lsm::family_writer::{FamilyRuns, FamilyWriter, RowSource};
use crate::lsm::history_view::HistoryView;
use crate::lsm::policy::{Candidates, Selection, is_paid_by_reads, select_inputs};
use crate::lsm::run::Run;
use crate::lsm::run_writer::RunOptions;
use crate::lsm::tables::Tables;
use crate::{DeltaCombiner, KeyRange, Retention, get_history_range};

struct Inputs {
    family: Family,
    /// Newest first.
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
        is_space_short: bool,
        is_busy: impl Fn(Family, RunId) -> bool,
    ) -> Option<Self> {
        let list_candidates = |family| {
            let runs = tables.get_runs(family);
            Candidates { runs, busy_flags: runs.iter().map(|run| is_busy(family, run.id)).collect() }
        };
        let discarded = tables.get_discarded_ranges(family.shard);
        let history_candidates = history.as_ref().map(|(family, retention, _)| (list_candidates(*family), retention));
        let Selection { rows, history: history_indexes, output_bytes, is_compressed } =
            select_inputs(family.keys, &list_candidates(family), history_candidates, &discarded, is_space_short)?;
        let history = history.zip(history_indexes.last()).map(|((family, retention, combiner), &last_index)| {
            let runs = tables.get_runs(family);
            let [newer, older] = [0..last_index, last_index..runs.len()].map(|indexes| {
                let others = indexes.filter(|index| history_indexes.binary_search(index).is_err());
                Vec::from_iter(others.flat_map(|index| &runs[index].summary.history))
            });
            let options = RunOptions::new_for_history(last_index + 1 == runs.len());
            let runs = history_indexes.iter().map(|&index| runs[index].clone()).collect();
            (Inputs { family, runs, options }, HistoryFilter::new(retention, combiner, &newer, &older))
        });
        let options = RunOptions::new(family, rows.end == tables.get_runs(family).len(), is_compressed);
        let rows = Inputs { family, runs: tables.get_runs(family)[rows].to_vec(), options };
        let ranges = discarded.list_remaining_parts(&KeyRange::all());
        Some(Self { rows, history, ranges, output_bytes })
    }

    fn iter_inputs(&self) -> impl Iterator<Item = &Inputs> {
        [&self.rows].into_iter().chain(self.history.as_ref().map(|(inputs, _)| inputs))
    }

    pub fn iter_input_ids(&self) -> impl Iterator<Item = (Family, RunId)> {
        self.iter_inputs().flat_map(|inputs| inputs.runs.iter().map(|run| (inputs.family, run.id)))
    }

    /// The oldest input of each family.
    pub fn iter_oldest_input_ids(&self) -> impl Iterator<Item = (Family, RunId)> {
        self.iter_inputs().filter_map(|inputs| Some((inputs.family, inputs.runs.last()?.id)))
    }

    /// The size of the blocks of the input files. A view shares those of its run.
    pub fn sum_stored_bytes(&self) -> u64 {
        let runs = self.iter_inputs().flat_map(|inputs| &inputs.runs);
        BTreeMap::from_iter(runs.map(|run| (run.id, run.get_stored_bytes()))).values().sum()
    }

    pub fn is_paid_by_reads(&self) -> bool {
        is_paid_by_reads(self.iter_inputs().flat_map(|inputs| &inputs.runs))
    }

    /// With `is_dry_run`, the writer creates no file.
    pub fn create_writer<'a>(
        &'a self,
        directory: &'a Directory,
        is_dry_run: bool,
    ) -> io::Result<FamilyWriter<'a, RunSource<'a>>> {
        let open_source = |runs, views| {
            let (shard, ranges) = (self.rows.family.shard, self.ranges.iter());
            let mut source = RunSource { directory, shard, runs, views, ranges, cursor: None };
            source.advance().map(|()| source)
        };
        let (rows, mut views, mut history) = (Vec::from_iter(self.rows.runs.iter().map(Arc::as_ref)), Vec::new(), None);
        if let Some((inputs, filter)) = &self.history {
            let mut runs = Vec::from_iter(inputs.runs.iter().map(Arc::as_ref));
            if self.can_take_stamps_from_rows(inputs) {
                let take_view =
                    |run: &&Run| runs.remove(runs.iter().position(|view| view.id == run.id)?).history_view.as_ref();
                views = rows.iter().map(take_view).collect();
            }
            history = Some((open_source(runs, Vec::new())?, inputs.options, filter.clone()));
        }
        Ok(FamilyWriter::new(
            (!is_dry_run).then_some(directory),
            (open_source(rows, views)?, self.rows.options),
            history,
        ))
    }

    /// False if a run of `history` can delete the history row of a stamp, or if a row or its history can be discarded alone.
    fn can_take_stamps_from_rows(&self, history: &Inputs) -> bool {
        let history_end = get_history_range(&KeyRange::all()).end.unwrap_or_default();
        !history.runs.iter().any(|run| run.has_replacements())
            && self.ranges.first().is_some_and(|range| range.start.is_empty() && range.ends_after(&history_end))
    }

    /// The outputs take the position of the oldest input.
    pub fn replace_inputs(&self, tables: &mut Tables, FamilyRuns { rows, history }: FamilyRuns) {
        for (inputs, outputs) in self.iter_inputs().zip([rows, history]) {
            let is_input = |run: &Arc<Run>| inputs.runs.iter().any(|input| input.id == run.id);
            // The inputs are gone if a checkpoint has cleared the table.
            let runs = tables.runs.entry(inputs.family).or_default();
            if let Some(index) = runs.iter().rposition(is_input) {
                runs.splice(index..index, outputs);
                runs.retain(|run| !is_input(run));
            }
        }
    }
}

/// The net changes of some runs in some ranges.
pub(crate) struct RunSource<'a> {
    directory: &'a Directory,
    shard: ShardId,
    runs: Vec<&'a Run>,
    /// For each of `runs`, the view whose stamps this source supplies. It can be empty.
    views: Vec<Option<&'a HistoryView>>,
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
            self.cursor = Some(MergeCursor::open(self.runs.iter().copied(), range)?);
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

    #[inline]
    fn get_version_count(&self) -> usize {
        self.cursor.as_ref().filter(|_| !self.views.is_empty()).map_or(0, MergeCursor::get_version_count)
    }

    #[inline]
    fn get_stamped_row(&self, index: usize, stamp: &mut Vec<u8>) -> Option<StoredRow<'_>> {
        self.cursor.as_ref()?.get_stamped_row(index, &self.views, stamp)
    }
}
