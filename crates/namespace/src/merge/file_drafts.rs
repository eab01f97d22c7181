//! File records that are merged ahead of step 0, without their locks: see [`Speculation`].
//!
//! The records of a plan are divided into *drafts*. Step 0 keeps a draft unless a transaction has changed one of its records meanwhile.

use pandofs_crdt::{ClaimChange, Inode, Operation};
use pandofs_runtime::{HashSet, count, probe};
use pandofs_store::{ReleasedLocks, Speculation};

use super::files::{Output, group_by_record, read_record};
use crate::locks::get_file_lock;
use crate::rows::RowKey;

/// A change of one record discards this fraction of the work on a plan.
const DRAFT_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Drafts(Vec<Draft>);

struct Draft {
    inodes: Vec<Inode>,
    output: Output,
    claim_changes: Vec<ClaimChange>,
}

impl Drafts {
    /// Omits the records that the running merge changes, and those that need more than their `File` row.
    pub fn create(operations: &[Operation], create_output: impl Fn() -> Output, speculation: &Speculation) -> Self {
        let records = Vec::from_iter(group_by_record(operations));
        let create_draft = |records: &[&[Operation]]| {
            let mut draft = Draft { inodes: Vec::new(), output: create_output(), claim_changes: Vec::new() };
            for operations in records.iter().take_while(|_| !speculation.should_stop()) {
                let inode = operations[0].inode;
                let read_row = || speculation.read_row(&RowKey::File(inode).encode_inline());
                if !speculation.is_locked(get_file_lock(inode))
                    && let Ok(stored) = read_record(operations, read_row)
                {
                    draft.output.apply_record(stored, operations, &mut |change| draft.claim_changes.push(change));
                    draft.inodes.push(inode);
                }
            }
            draft
        };
        let drafts = records.chunks(records.len().div_ceil(DRAFT_COUNT).max(1)).map(create_draft);
        Self(drafts.filter(|draft| !draft.inodes.is_empty()).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps the drafts that are still valid, and removes their records from `operations`.
    pub fn validate(&mut self, released: &ReleasedLocks, operations: &mut Vec<Operation>) {
        self.0.retain(|draft| {
            let is_changed = draft.inodes.iter().any(|&inode| released.contains(get_file_lock(inode)));
            probe!("namespace.file_draft_kept" if !is_changed);
            probe!("namespace.file_draft_discarded" if is_changed);
            count!("merges.discarded_draft_records", if is_changed { draft.inodes.len() } else { 0 });
            !is_changed
        });
        let inodes = HashSet::from_iter(self.0.iter().flat_map(|draft| &draft.inodes));
        count!("merges.draft_records", inodes.len());
        operations.retain(|operation| !inodes.contains(&operation.inode));
    }

    pub fn into_outputs(self, send: &mut impl FnMut(ClaimChange)) -> Vec<Output> {
        let finish = |Draft { output, claim_changes, .. }| {
            claim_changes.into_iter().for_each(&mut *send);
            output
        };
        self.0.into_iter().map(finish).collect()
    }
}
