//! Keeps a merge from letting more users read content than could where it was written.
//!
//! A race can leave an inode in another directory than the one in which some site has seen it, and written to it: a move loses
//! or is undone, a file is renamed, linked or revived concurrently with a write, or a directory is moved concurrently with a
//! [`PathChange`] above it. That is a [`Relocation`].
//!
//! 1. A merge finds the relocations from each record and the [`OperationContext`]s of its operations, and from a [`DepartureGraph`].
//! 2. [`compute_restrictions`] compares who can search the two directories and their ancestors, in the merged tree.
//! 3. The merge applies the resulting [`Restrictions`](crate::Restrictions), and its site then sends them to all others.
//!
//! The result of step 2 depends on when a site merges the race. Sites converge nevertheless, because each gets the restrictions of all.

mod barrier_sets;
mod barriers;
mod context;
mod departures;
mod openings;
mod relocation;
mod widening;

pub use self::barrier_sets::{BarrierSetId, BarrierSets, SearchAccess};
pub use self::barriers::{Barrier, FOREIGN_WRITER_BIT, compute_restrictions, is_barrier, is_narrowing};
pub use self::context::OperationContext;
pub use self::departures::{DepartureGraph, PathChange};
pub use self::openings::{ContentChange, PathView, find_opening_restriction};
pub use self::relocation::{Parents, Relocation};
