//! The free space that merges need. A merge frees its inputs only after it has written all of its output.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, Weak};

use crate::MergeSpace;
use crate::lsm::directory::{Directory, lock};
use crate::lsm::family::{Family, KeyFamily};

/// A merge leaves a quarter of the unclaimed space to the log and the checkpoints, up to this much.
const MAX_MARGIN_BYTES: u64 = 64 << 20;
/// A merge that frees less than one part in this many of its input can wait.
const MIN_GAIN_DIVISOR: u64 = 16;
/// Such a merge gets only one part in this many of the space for merges, so that it does not make new entries wait.
const OPTIONAL_MERGE_DIVISOR: u64 = 4;
/// The summary of a run is at most about one part in this many of its blocks.
const SUMMARY_DIVISOR: u64 = 16;
/// While space is short, deletions add at most about one part in this many to a family before it is merged.
const TOMBSTONE_DIVISOR: u64 = 16;

/// The estimated size of files with `block_bytes`.
pub(crate) fn add_summary_bytes(block_bytes: u64) -> u64 {
    block_bytes + block_bytes / SUMMARY_DIVISOR
}

/// Shared by the engines on one file system.
#[derive(Default)]
pub struct SpaceLedger {
    directories: Mutex<Vec<Weak<Directory>>>,
    claims: Mutex<Claims>,
}

/// The sums over the running merges.
#[derive(Clone, Copy, Default)]
struct Claims {
    written_bytes: u64,
    remaining_bytes: u64,
}

impl SpaceLedger {
    pub(crate) fn add_directory(&self, directory: &Arc<Directory>) {
        let mut directories = lock(&self.directories);
        directories.retain(|directory| directory.strong_count() > 0);
        directories.push(Arc::downgrade(directory));
    }

    pub(crate) fn get_merge_space(&self) -> MergeSpace {
        let directories = Vec::from_iter(lock(&self.directories).iter().filter_map(Weak::upgrade));
        let mut family_bytes = BTreeMap::<Family, u64>::new();
        for tables in directories.iter().map(|directory| directory.get_tables()) {
            // Log runs are discarded whole, without a merge of the others.
            for (family, runs) in tables.runs.iter().filter(|(family, _)| family.keys != KeyFamily::LOG) {
                let files = runs.iter().filter(|run| run.history_view.is_none());
                *family_bytes.entry(Family { keys: family.keys.get_row_family(), ..*family }).or_default() +=
                    files.map(|run| run.get_stored_bytes()).sum::<u64>();
            }
        }
        let largest_bytes = family_bytes.values().copied().max().unwrap_or(0);
        let required_bytes = add_summary_bytes(largest_bytes) + family_bytes.values().sum::<u64>() / TOMBSTONE_DIVISOR;
        let Claims { written_bytes, remaining_bytes } = *lock(&self.claims);
        MergeSpace { required_bytes: required_bytes.saturating_sub(written_bytes), claimed_bytes: remaining_bytes }
    }

    /// Whether garbage should be removed early, while the largest merge still fits on the disk of `directory`.
    pub(crate) fn is_space_short(&self, directory: &Directory) -> bool {
        let required_bytes = self.get_merge_space().required_bytes;
        directory.get_available_bytes() < required_bytes + required_bytes / 2
    }

    /// Claims the space for an output of at most `input_bytes`. If that is a large part of what is left, it claims only the result of
    /// `measure_output`, which can stop once that exceeds its argument. `None` if the output does not fit.
    pub(crate) fn claim_space(
        &self,
        directory: &Directory,
        input_bytes: u64,
        measure_output: impl FnOnce(u64) -> io::Result<u64>,
    ) -> io::Result<Option<SpaceClaim<'_>>> {
        let compute_limit = |available_bytes: u64, claims: &Claims| {
            let unclaimed_bytes = available_bytes.saturating_sub(claims.remaining_bytes);
            unclaimed_bytes - (unclaimed_bytes / 4).min(MAX_MARGIN_BYTES)
        };
        let limit = compute_limit(directory.get_available_bytes(), &lock(&self.claims));
        let optional_limit = limit / OPTIONAL_MERGE_DIVISOR;
        let limit = limit.min(optional_limit.max(input_bytes - input_bytes / MIN_GAIN_DIVISOR));
        let byte_count = if input_bytes <= optional_limit { input_bytes } else { measure_output(limit)? };
        let (available_bytes, mut claims) = (directory.get_available_bytes(), lock(&self.claims));
        if byte_count > limit.min(compute_limit(available_bytes, &claims)) {
            return Ok(None);
        }
        claims.remaining_bytes += byte_count;
        Ok(Some(SpaceClaim { ledger: self, byte_count, written_bytes: 0 }))
    }
}

/// The space for the output of a merge, until its inputs are deleted.
pub(crate) struct SpaceClaim<'a> {
    ledger: &'a SpaceLedger,
    byte_count: u64,
    written_bytes: u64,
}

impl SpaceClaim<'_> {
    #[inline]
    pub fn set_written_bytes(&mut self, written_bytes: u64) {
        let added_bytes = written_bytes.min(self.byte_count) - self.written_bytes;
        if added_bytes > 0 {
            let mut claims = lock(&self.ledger.claims);
            claims.written_bytes += added_bytes;
            claims.remaining_bytes -= added_bytes;
            self.written_bytes += added_bytes;
        }
    }
}

impl Drop for SpaceClaim<'_> {
    fn drop(&mut self) {
        let mut claims = lock(&self.ledger.claims);
        claims.written_bytes -= self.written_bytes;
        claims.remaining_bytes -= self.byte_count - self.written_bytes;
    }
}
