//! Turns the changes of one table into runs.
//!
//! Adjacent layers become one run in each family that they change. Most of their rows are short-lived, so they are not compressed.
//! The files of installed runs are copied as they are.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::layer::{LayerView, merge_layers};
use crate::lsm::block::StoredRow;
use crate::lsm::compaction::Compactor;
use crate::lsm::directory::{Directory, NewRuns};
use crate::lsm::family::{Family, KeyFamily};
use crate::lsm::installed::InstalledFile;
use crate::lsm::run::Run;
use crate::lsm::run_writer::{RunOptions, RunWriter, copy_run};
use crate::lsm::tables::Tables;
use crate::sealed::SealedChanges;
use crate::{RETENTION_KEY, Retention, TableChanges};

pub(crate) struct CheckpointWriter<'a> {
    pub directory: &'a Directory,
    pub compactor: &'a Compactor,
    pub tables: Arc<Tables>,
    pub files: NewRuns,
    /// Newest first.
    pub runs: BTreeMap<Family, Vec<Arc<Run>>>,
}

impl CheckpointWriter<'_> {
    pub fn write_table(&mut self, table: &TableChanges) -> io::Result<()> {
        // In ascending order, each history family follows the files that it shares.
        for keys in KeyFamily::iter_all() {
            let (family, mut layers) = (Family { shard: table.get_shard(), keys }, Vec::new());
            for part in &table.parts {
                match part {
                    SealedChanges::Layer(layer) => layers.push(layer),
                    SealedChanges::Run(run) => {
                        if let Some(file) = run.files.iter().find(|file| file.family == keys) {
                            self.write_layers(table, family, &std::mem::take(&mut layers))?;
                            self.copy_file(family, file)?;
                        }
                    }
                }
            }
            self.write_layers(table, family, &layers)?;
        }
        Ok(())
    }

    fn add_run(&mut self, family: Family, run: Arc<Run>) {
        self.runs.entry(family).or_default().insert(0, run);
    }

    /// No earlier write has the key of one of the file's history rows, so these can lie below all layers of the checkpoint.
    fn copy_file(&mut self, family: Family, file: &InstalledFile) -> io::Result<()> {
        let run = self.files.add_run(copy_run(self.directory, &file.bytes, file.rows.summary.clone())?);
        if let Some(history) = file.history.as_ref().and_then(|history| history.history_view?.create_run(&run)) {
            self.add_run(Family { keys: family.keys.get_history_family(), ..family }, Arc::new(history));
        }
        self.add_run(family, run);
        Ok(())
    }

    /// `layers` are oldest first.
    fn write_layers(&mut self, table: &TableChanges, family: Family, layers: &[&LayerView]) -> io::Result<()> {
        let ranges = table.get_discarded_ranges().list_remaining_parts(&family.keys.get_range());
        let mut changes = ranges.iter().flat_map(|range| merge_layers(layers, range)).peekable();
        if changes.peek().is_none() {
            return Ok(());
        }
        let stored_runs = if table.is_cleared() { &[] } else { self.tables.get_runs(family) };
        let older_runs = [self.runs.get(&family).map_or(&[][..], Vec::as_slice), stored_runs].concat();
        let load_retention = || match table.get(RETENTION_KEY)? {
            Some(value) => Ok(Retention::decode_row(value.as_deref())),
            None => self.directory.load_retention(&self.tables, family.shard),
        };
        let retention = self.compactor.is_history(family).then(load_retention).transpose()?;
        let options = RunOptions { is_oldest: older_runs.is_empty(), is_compressed: false };
        let filter = self.compactor.create_filter(retention, &[], &older_runs);
        let mut writer = RunWriter::create(self.directory, options, filter)?;
        changes.try_for_each(|change| writer.add_row(StoredRow { change, is_compressed: false }))?;
        if let Some(run) = writer.finish()? {
            let run = self.files.add_run(run);
            self.add_run(family, run);
        }
        Ok(())
    }
}
