//! Turns the changes of one table into runs.
//!
//! Adjacent layers become one run in each family that they change. Most of their rows are short-lived, so only history files are
//! compressed. The files of installed runs are copied as they are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{io, mem};

use crate::history::filter::HistoryFilter;
use crate::history::statistics::HistoryStatistics;
use crate::layer::{LayerView, merge_layers};
use crate::lsm::block::StoredRow;
use crate::lsm::directory::{Directory, NewRuns};
use crate::lsm::family::{Family, KeyFamily};
use crate::lsm::family_writer::{FamilyRuns, FamilyWriter, RowSource};
use crate::lsm::installed::InstalledFile;
use crate::lsm::run::Run;
use crate::lsm::run_writer::{RunOptions, copy_run};
use crate::lsm::tables::Tables;
use crate::sealed::SealedChanges;
use crate::{Change, DeltaCombiner, RETENTION_KEY, Retention, TableChanges};

struct LayerSource<'a, I> {
    change: Option<Change<'a>>,
    later_changes: I,
}

impl<'a, I: Iterator<Item = Change<'a>>> RowSource for LayerSource<'a, I> {
    #[inline]
    fn get_row(&self) -> Option<StoredRow<'_>> {
        self.change.map(|change| StoredRow { change, is_compressed: false })
    }

    #[inline]
    fn advance(&mut self) -> io::Result<()> {
        self.change = self.later_changes.next();
        Ok(())
    }
}

/// The families that have an installed run in `table`.
pub(crate) fn list_installed_families(table: &TableChanges) -> Vec<Family> {
    let files = table.parts.iter().flat_map(|part| match part {
        SealedChanges::Layer(_) => &[][..],
        SealedChanges::Run(run) => &run.files,
    });
    files.map(|file| Family { shard: table.get_shard(), keys: file.family }).collect()
}

pub(crate) struct CheckpointWriter<'a> {
    pub directory: &'a Directory,
    pub history_combiner: Option<DeltaCombiner>,
    pub tables: Arc<Tables>,
    pub files: NewRuns,
    /// Newest first.
    pub runs: BTreeMap<Family, Vec<Arc<Run>>>,
}

impl CheckpointWriter<'_> {
    pub fn write_table(&mut self, table: &TableChanges) -> io::Result<()> {
        let has_history = self.history_combiner.is_some();
        for keys in KeyFamily::iter_all().filter(|keys| !has_history || !keys.has_history_tags()) {
            let (family, mut layers) = (Family { shard: table.get_shard(), keys }, Vec::new());
            for part in &table.parts {
                match part {
                    SealedChanges::Layer(layer) => layers.push(layer),
                    SealedChanges::Run(run) => {
                        if let Some(file) = run.files.iter().find(|file| file.family == keys) {
                            self.write_layers(table, family, &mem::take(&mut layers), false)?;
                            self.copy_file(family, file)?;
                        }
                    }
                }
            }
            self.write_layers(table, family, &layers, true)?;
        }
        Ok(())
    }

    fn add_runs(&mut self, family: Family, FamilyRuns { rows, history }: FamilyRuns) {
        self.runs.entry(family).or_default().splice(..0, rows);
        if let Some(family) = family.get_history_family() {
            self.runs.entry(family).or_default().splice(..0, history);
        }
    }

    fn copy_file(&mut self, family: Family, file: &InstalledFile) -> io::Result<()> {
        let run = self.files.add_run(copy_run(self.directory, &file.bytes, file.rows.summary.clone())?);
        let view =
            file.history.as_ref().and_then(|view| view.history_view.as_ref()?.get_installation()?.create_view(&run));
        self.add_runs(family, FamilyRuns { rows: vec![run], history: Vec::from_iter(view.map(Arc::new)) });
        Ok(())
    }

    /// `layers` are oldest first. `is_last` tells that no further changes of `family` follow in this checkpoint.
    fn write_layers(
        &mut self,
        table: &TableChanges,
        family: Family,
        layers: &[&LayerView],
        is_last: bool,
    ) -> io::Result<()> {
        let open_source = |family: Family| {
            let ranges = family.keys.list_ranges().into_iter();
            let ranges = ranges.flat_map(|range| table.get_discarded_ranges().list_remaining_parts(&range));
            let mut later_changes = ranges.flat_map(|range| merge_layers(layers, &range));
            let stored_runs = if table.is_cleared() { &[] } else { self.tables.get_runs(family) };
            let older_runs = [self.runs.get(&family).map_or(&[][..], Vec::as_slice), stored_runs].concat();
            let options = RunOptions::new(family, older_runs.is_empty(), false);
            (LayerSource { change: later_changes.next(), later_changes }, options, older_runs)
        };
        let mut history = None;
        if let Some((combiner, history_family)) = self.history_combiner.zip(family.get_history_family())
            && let (source, options, older_runs) = open_source(history_family)
            && source.change.is_some()
        {
            let retention = match table.get(RETENTION_KEY)? {
                Some(value) => Retention::decode_row(value.as_deref()),
                None => self.directory.load_retention(&self.tables, family.shard)?,
            };
            // The later changes can have any timestamp.
            let mut later = HistoryStatistics::default();
            later.add_row(0);
            let newer = Vec::from_iter((!is_last).then_some(&later));
            let older = Vec::from_iter(older_runs.iter().flat_map(|run| &run.summary.history));
            history = Some((
                source,
                RunOptions::new_for_history(options.is_oldest),
                HistoryFilter::new(retention, combiner, &newer, &older),
            ));
        }
        let (source, options, _) = open_source(family);
        let mut writer = FamilyWriter::new(Some(self.directory), (source, options), history);
        while writer.write_next()? {}
        let runs = writer.finish(&mut self.files)?;
        self.add_runs(family, runs);
        Ok(())
    }
}
