//! Tracks which private directories of a source do not protect the existing directories of its target.
//!
//! A user who has opened a directory keeps the access to it, whatever the directories above it permit later.

use pandofs_protocol::Ownership;

use crate::snapshots::access::Guards;

/// That of the entries of one target directory.
#[derive(Clone)]
pub(super) struct Exposure {
    /// The ownerships of the source directories above the entries.
    barriers: Vec<Ownership>,
    /// The guards that have been in effect since the snapshot.
    stable_guards: Guards,
    /// Those of `barriers` that exclude a user who can have an existing entry open.
    pub bypassed_barriers: Vec<Ownership>,
}

impl Exposure {
    /// The `barriers` that `stable_guards` do not imply are bypassed.
    pub fn new(barriers: Vec<Ownership>, stable_guards: Guards) -> Self {
        let bypassed_barriers = barriers.iter().copied().filter(|&each| !stable_guards.implies_search(each)).collect();
        Self { barriers, stable_guards, bypassed_barriers }
    }

    /// For a target whose `guards` are trusted.
    pub fn from_guards(guards: Guards) -> Self {
        Self::new(Vec::new(), guards)
    }

    /// Whether the history of an existing directory can change the result, if its source has `ownership`.
    pub fn needs_history(&self, ownership: Ownership) -> bool {
        self.barriers.iter().chain([&ownership]).any(|&barrier| is_private(barrier))
    }

    /// For a directory that has been at another path, where no guard has protected it.
    pub fn to_moved(&self, no_guards: Guards) -> Self {
        Self::new(self.barriers.clone(), no_guards)
    }

    /// Whether an existing directory can have admitted a user whom `barrier` excludes. `guard` is its ownership, unless it has been
    /// wider since the snapshot.
    pub fn bypasses_barrier(&self, guard: Option<Ownership>, barrier: Ownership) -> bool {
        !guard.into_iter().fold(self.stable_guards.clone(), Guards::with_guard).implies_search(barrier)
    }

    /// That of the entries of a directory whose source has `ownership`. `was_open` tells whether it has admitted further users.
    pub fn enter_directory(mut self, ownership: Ownership, was_open: bool) -> Self {
        if is_private(ownership) && !self.barriers.contains(&ownership) {
            self.barriers.push(ownership);
        }
        if !was_open {
            self.stable_guards = self.stable_guards.with_guard(ownership);
        } else if !self.bypassed_barriers.contains(&ownership) {
            self.bypassed_barriers.push(ownership);
        }
        self
    }
}

fn is_private(ownership: Ownership) -> bool {
    !Guards::new(0).implies_search(ownership)
}
