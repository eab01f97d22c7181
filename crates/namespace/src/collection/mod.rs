//! Garbage collection of metadata. It never changes the tree, now or after any later merge.
//!
//! Each site collects on its own, by the generations of [`pandofs_store::StableTimestamps`]. Whatever can be collected is
//! indexed by the time at which it becomes due, so the cost follows what is freed, and is nil while a site is cut off.

mod cycles;
pub(crate) mod directories;
pub(crate) mod directory_index;
pub(crate) mod files;
pub(crate) mod leases;
mod purge_log;
pub(crate) mod retirements;
pub(crate) mod vacated_names;

/// An operation that is concurrent with a file's last change arrives within one generation after it.
pub(crate) const FILE_GRACE_GENERATIONS: usize = 2;
/// An unlink that is concurrent with the `rmdir`, a second unlink that is concurrent with the first, and an edit that is
/// concurrent with the second can each arrive one generation later, and the edit revives the directory.
const DIRECTORY_GRACE_GENERATIONS: usize = 6;
