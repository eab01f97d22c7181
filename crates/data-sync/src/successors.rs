//! Rule R2 for a successor at another path, as in `rm step1; write step2`. Only the job knows which file that is, so it can be any
//! that the discarding user creates within W.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use pandofs_runtime::HashMap;
use serde::{Deserialize, Serialize};

use crate::VersionKey;

/// What the origin states about an operation that unlinks or empties a file with chunks. This is a streamed format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardContext {
    /// That of the caller.
    pub uid: u32,
    /// Hashes of the client with the directory and the length of the name, and of the client with the name. A file that is emptied
    /// counts as having an empty name.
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

    /// The result passes [`Self::has_user`] for each of `uids`, even without a creation.
    pub(crate) fn select_users(&self, uids: &BTreeSet<u32>) -> Self {
        Self { ranges: uids.iter().map(|&uid| (uid, self.ranges.get(&uid).cloned().unwrap_or_default())).collect() }
    }

    pub(crate) fn has_user(&self, uid: u32) -> bool {
        self.ranges.contains_key(&uid)
    }

    fn has_position_in(&self, uid: u32, positions: &Range<u64>) -> bool {
        self.ranges
            .get(&uid)
            .into_iter()
            .flatten()
            .any(|&(first, last)| first < positions.end && positions.start < last)
    }
}

/// The state of a discarded version whose successor can have another path.
pub(crate) struct Succession {
    pub uid: u32,
    /// From the discard until its successor is whole. The points at these positions need the version, if it `has_successor`.
    pub positions: Range<u64>,
    pub byte_count: u64,
    pub has_successor: bool,
}

impl Succession {
    pub fn find_successor(&mut self, creations: &Creations) {
        self.has_successor = self.has_successor || creations.has_position_in(self.uid, &self.positions);
    }

    /// Whether a point at `position`, which is W later than the operations up to `aged`, can precede the whole successor.
    pub fn is_open_at(&self, position: u64, aged: u64) -> bool {
        self.positions.contains(&position) && aged < self.positions.start
    }
}

/// The discards of the last W that no later file has replaced, oldest first, by *series*: files with one uid and one name class whose
/// sizes have the same binary logarithm. Without this, a point would need every temporary file of the last W.
#[derive(Default)]
pub(crate) struct OpenSeries {
    /// By uid, name class and logarithm. A discard is in one queue for each of its name classes.
    queues: HashMap<(u32, u64, u32), VecDeque<Rc<OpenDiscard>>>,
}

struct OpenDiscard {
    version: VersionKey,
    /// From the discard until W later.
    positions: Range<u64>,
    is_replaced: Cell<bool>,
}

impl OpenSeries {
    /// Returns the version that `version` replaces: the oldest of its series that was discarded before it was written.
    pub fn add_discard(
        &mut self,
        version: VersionKey,
        context: DiscardContext,
        new: &Succession,
    ) -> Option<VersionKey> {
        let discard = Rc::new(OpenDiscard { version, positions: new.positions.clone(), is_replaced: Cell::new(false) });
        let is_closed =
            |each: &mut Rc<OpenDiscard>| each.is_replaced.get() || each.positions.end <= new.positions.start;
        let mut replaced = None;
        for name_class in context.name_classes {
            let queue = self.queues.entry((context.uid, name_class, new.byte_count.max(1).ilog2())).or_default();
            while queue.pop_front_if(is_closed).is_some() {}
            replaced = replaced.or_else(|| queue.pop_front_if(|each| each.positions.start < version.position));
            queue.push_back(discard.clone());
        }
        replaced.inspect(|each| each.is_replaced.set(true)).map(|each| each.version)
    }

    /// Forgets the series that have no discard in the W before `position`.
    pub fn remove_expired(&mut self, position: u64) {
        self.queues.retain(|_, queue| queue.back().is_some_and(|each| each.positions.end > position));
    }
}
