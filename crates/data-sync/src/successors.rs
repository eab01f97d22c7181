//! Rule R2 for a successor at another path, as in `rm step1; write step2`. Only the job knows which file that is, so it can be any
//! that the origin creates within W. The messages group creations by user, because release 0.4.0 counts only those of the discarding one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// What the origin states about an operation that unlinks or empties a file with chunks. This is a streamed format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardContext {
    /// That of the caller.
    pub uid: u32,
    /// Unique to the file. Release 0.4.0 lets a later discard with an equal value replace this one.
    pub name_classes: [u64; 2],
}

/// The positions at which each user has created regular files. Positions that are at most W apart form one range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Creations {
    /// By uid. Those of different shards can overlap.
    ranges: BTreeMap<u32, Vec<(u64, u64)>>,
}

impl Creations {
    /// Call in the order of the log. `window` is W in nanoseconds.
    pub(crate) fn add_position(&mut self, uid: u32, position: u64, window: u64) {
        let ranges = self.ranges.entry(uid).or_default();
        match ranges.last_mut() {
            Some((_, last)) if position <= last.saturating_add(window) => *last = position,
            _ => ranges.push((position, position)),
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        for (&uid, ranges) in &other.ranges {
            self.ranges.entry(uid).or_default().extend(ranges);
        }
    }

    pub(crate) fn remove_through(&mut self, position: u64) {
        self.ranges.retain(|_, ranges| {
            ranges.retain(|&(_, last)| last > position);
            !ranges.is_empty()
        });
    }

    /// The result passes [`Self::has_user`] for each of `uids`, and gives each the last creation of any user.
    pub(crate) fn select_users(&self, uids: &BTreeSet<u32>) -> Self {
        let ranges = Vec::from_iter(self.find_last_position().map(|last| (last, last)));
        Self { ranges: uids.iter().map(|&uid| (uid, ranges.clone())).collect() }
    }

    pub(crate) fn has_user(&self, uid: u32) -> bool {
        self.ranges.contains_key(&uid)
    }

    pub(crate) fn find_last_position(&self) -> Option<u64> {
        self.ranges.values().flatten().map(|&(_, last)| last).max()
    }
}

/// Files that the origin has had open for writing. The rewrite window of their predecessors starts when they are closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenSuccessor {
    /// They can be the successors of the discards between these two positions.
    pub first_discard: u64,
    pub last_discard: u64,
    /// The position from which they are closed, or [`u64::MAX`].
    pub closed_at: u64,
}

/// The state of a discarded version whose successor can have another path.
pub(crate) struct Succession {
    pub uid: u32,
    /// That of the discard.
    pub position: u64,
    pub byte_count: u64,
    pub has_successor: bool,
    /// The position before which a possible successor is open for writing.
    pub open_until: u64,
}

impl Succession {
    /// Any later creation counts, because the difference of two positions does not measure W across an outage or a clock step.
    pub fn find_successor(&mut self, last_creation: Option<u64>) {
        self.has_successor |= last_creation > Some(self.position);
    }

    /// `successors` are sorted by their discards.
    pub fn follow_open_successors(&mut self, successors: &[OpenSuccessor]) {
        let start = successors.partition_point(|each| each.last_discard < self.position);
        let matches = successors[start..].iter().take_while(|each| each.first_discard <= self.position);
        self.open_until = matches.map(|each| each.closed_at).max().unwrap_or(0);
    }

    /// Whether a point at `position`, which is W later than the operations up to `aged`, can precede the whole successor.
    pub fn is_open_at(&self, position: u64, aged: u64) -> bool {
        self.position <= position && (aged < self.position || position < self.open_until)
    }
}
