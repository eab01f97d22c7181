//! The `Directory` rows of a large merge, which the [copy for jobs](crate::topology_worker) loads while that merge is still running.
//!
//! Loading them after the commit would delay the next merge. The next update of the copy keeps them if it has their commit, and
//! otherwise restores the previous rows first. So no computation sees a row that is not committed.

use pandofs_crdt::{Inode, RecordSummary, Topology};
use pandofs_runtime::probe;
use pandofs_store::WriteBatch;

use crate::topology_mirror::{DirectoryRow, decode_write};

/// A record before and after a row.
pub(crate) type RecordChange = (Inode, Option<RecordSummary>, Option<RecordSummary>);

#[derive(Default)]
pub(crate) enum Preload {
    #[default]
    None,
    Requested(WriteBatch),
    Loaded {
        rows: WriteBatch,
        previous_rows: Vec<(Inode, Option<Box<[u8]>>)>,
        changes: Vec<RecordChange>,
    },
}

fn load_rows(topology: &mut Topology, rows: &[DirectoryRow], is_complete: bool, changes: &mut Vec<RecordChange>) {
    changes.reserve(rows.len());
    topology.load_rows(rows.iter().copied(), is_complete, |inode, before, after| {
        changes.push((inode, before.cloned(), after.cloned()));
    });
}

impl Preload {
    /// Has no effect if an update has followed the request.
    pub fn load_requested_rows(self, topology: &mut Topology) -> Self {
        let Self::Requested(rows) = self else { return self };
        let (directories, mut changes) = (Vec::from_iter(rows.iter().filter_map(decode_write)), Vec::new());
        let read_row = |&(inode, _): &DirectoryRow| (inode, topology.get_encoded_record(inode).map(Box::from));
        let previous_rows = directories.iter().map(read_row).collect();
        load_rows(topology, &directories, true, &mut changes);
        Self::Loaded { rows, previous_rows, changes }
    }

    /// Gives `topology` the `committed` rows and no others, and returns their changes in order.
    pub fn load_committed_rows(
        self,
        topology: &mut Topology,
        mut committed: &[DirectoryRow],
        is_complete: bool,
    ) -> Vec<RecordChange> {
        let mut all_changes = Vec::new();
        if let Self::Loaded { rows, previous_rows, changes } = self {
            let loaded = Vec::from_iter(rows.iter().filter_map(decode_write));
            match (0..committed.len()).find(|&start| committed[start..].starts_with(&loaded)) {
                Some(start) => {
                    probe!("namespace.preloaded_rows_kept");
                    // The merge has locked its records, so the earlier rows are those of other directories.
                    load_rows(topology, &committed[..start], is_complete, &mut all_changes);
                    all_changes.extend(changes);
                    committed = &committed[start + loaded.len()..];
                }
                None => {
                    probe!("namespace.preloaded_rows_undone");
                    topology.set_rows(previous_rows, false);
                }
            }
        }
        if !committed.is_empty() {
            load_rows(topology, committed, is_complete, &mut all_changes);
        }
        all_changes
    }
}
