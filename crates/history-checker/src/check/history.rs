//! The events of all files of one run, indexed for the checks.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};

use super::CheckOptions;
use crate::event::*;

#[derive(Default)]
pub struct History {
    pub clock_tolerance: Microseconds,
    /// The operations of one client are in program order, except polls of flags.
    pub operations: Vec<Operation>,
    pub faults: Vec<Fault>,
    pub status_samples: Vec<Sample<SiteStatus>>,
    pub fsck_samples: Vec<Sample<SiteFsck>>,
    pub stable_walks: Vec<Tree>,
    pub read_backs: Vec<ReadBack>,
    pub final_trees: Vec<Tree>,
}

impl History {
    pub fn load(directory: &Path, options: &CheckOptions) -> Result<Self> {
        let clock_tolerance = i64::from(options.clock_tolerance_ms) * MILLISECOND;
        let mut history = Self { clock_tolerance, ..Self::default() };
        history.load_directory(directory).with_context(|| format!("cannot read {}", directory.display()))?;
        history.final_trees.sort_by(|first, second| first.mount.cmp(&second.mount));
        Ok(history)
    }

    fn load_directory(&mut self, directory: &Path) -> Result<()> {
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if path.is_dir() {
                self.load_directory(&path)?;
            } else if path.extension().is_some_and(|extension| extension == "jsonl") {
                for (index, line) in BufReader::new(File::open(&path)?).lines().enumerate() {
                    let event = serde_json::from_str(&line?);
                    self.add_event(event.with_context(|| format!("line {} of {}", index + 1, path.display()))?);
                }
            }
        }
        Ok(())
    }

    fn add_event(&mut self, event: Event) {
        match event {
            Event::Operation(operation) => self.operations.push(operation),
            Event::Fault(fault) => self.faults.push(fault),
            Event::Status(sample) => self.status_samples.push(sample),
            Event::Fsck(sample) => self.fsck_samples.push(sample),
            Event::StableWalk(tree) => self.stable_walks.push(tree),
            Event::ReadBack(read_back) => self.read_backs.push(read_back),
            Event::FinalTree(tree) => self.final_trees.push(tree),
        }
    }

    /// Returns true if `earlier` is certainly before `later`, whichever machines measured them.
    pub fn is_before(&self, earlier: Microseconds, later: Microseconds) -> bool {
        earlier.saturating_add(self.clock_tolerance) < later
    }

    /// Groups the operations of `workload` by `get_key`, and keeps their order.
    pub fn group_operations<'a, Key: Ord>(
        &'a self,
        workload: Workload,
        get_key: impl Fn(&'a Operation) -> Key,
    ) -> BTreeMap<Key, Vec<&'a Operation>> {
        let mut groups: BTreeMap<Key, Vec<_>> = BTreeMap::new();
        for operation in self.operations.iter().filter(|operation| operation.workload == workload) {
            groups.entry(get_key(operation)).or_default().push(operation);
        }
        groups
    }

    /// Returns the entries of the first final tree whose paths start with `prefix`, or `None` without a final tree.
    /// The other final trees are compared with this one.
    pub fn find_final_entries(&self, prefix: &str) -> Option<&[Entry]> {
        let entries = &self.final_trees.first()?.entries;
        let entries = &entries[entries.partition_point(|entry| entry.path.as_str() < prefix)..];
        Some(&entries[..entries.partition_point(|entry| entry.path.starts_with(prefix))])
    }

    /// Returns the records of `path` in the final tree, or `None` without one. A missing or corrupt file has no record.
    pub fn get_final_ids(&self, path: &str) -> Option<&[u64]> {
        let entry = self.find_final_entries(path)?.first().filter(|entry| entry.path == path);
        Some(entry.map_or(&[], get_entry_ids))
    }
}

pub fn get_entry_ids(entry: &Entry) -> &[u64] {
    entry.content.as_ref().and_then(|content| content.get_record_ids()).unwrap_or_default()
}
