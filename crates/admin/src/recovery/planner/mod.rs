//! The decisions of a recovery, as pure functions of the loaded [`History`] and of [`Facts`] about file data.

mod access;
mod facts;
mod fallback;
mod history;
mod leftovers;
mod paths;

pub(super) use access::apply_later_changes;
pub(super) use facts::{Facts, Planned, Question};
pub(super) use fallback::{Fallback, plan_fallback};
pub(super) use history::History;
pub(super) use leftovers::{KeptContents, Leftover, plan_leftovers};
use pandofs_chunks::Manifest;
use pandofs_protocol::{FileTime, Ownership};
pub(super) use paths::{PathIndex, PathInterval};

/// A version of which some site holds all data, with the access that it may have at its new path.
#[derive(Clone, Debug)]
pub(super) struct CompleteVersion {
    pub manifest: Manifest,
    pub mtime: FileTime,
    pub ownership: Ownership,
}
