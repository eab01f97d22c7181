//! Decides what a write must lose if it has raced an *opening*: a call after which further users can reach a directory above it.

use super::barriers::{Barrier, Barriers};
use crate::{Ownership, RestrictionScope};

/// The barriers that an opening has removed from a path, and that no directory on that path replaces.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RemovedBarriers(Barriers);

impl RemovedBarriers {
    /// `directories` were above the content before the opening.
    pub fn new(directories: impl IntoIterator<Item = Ownership>) -> Self {
        Self(directories.into_iter().filter_map(Barrier::from_ownership).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The path now has a directory with `ownership`.
    pub fn add_directory(&mut self, ownership: Ownership) {
        if let Some(barrier) = Barrier::from_ownership(ownership) {
            self.0.retain(|removed| !barrier.implies_barrier(*removed));
        }
    }

    /// `None` if a file with `ownership` excludes those users by itself. Its mode can have [`super::FOREIGN_WRITER_BIT`].
    pub fn find_required_scope(&self, ownership: Ownership) -> Option<RestrictionScope> {
        let scope = self.0.iter().map(|barrier| barrier.get_equivalent_scope(ownership)).max()?;
        (scope.restrict_ownership(ownership) != ownership).then_some(scope)
    }
}
