//! The visible directories that can be members of a union, by parent and name.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use pandofs_runtime::hash::mix_bits;

use crate::{Inode, Placement, hash_name};

/// Equal for the placements that can unite, if their parents do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PlacementKey(u32);

impl PlacementKey {
    /// The placement has no creation, and is not indexed.
    pub const NONE: Self = Self(0);
    pub const JOIN: Self = Self(1);
    pub const NAMES: RangeInclusive<Self> = Self(2)..=Self(u32::MAX);

    pub fn new(placement: &Placement) -> Self {
        match placement.creation {
            _ if placement.is_join() => Self::JOIN,
            Some(_) => Self(hash_name(&placement.location.name) as u32).max(*Self::NAMES.start()),
            None => Self::NONE,
        }
    }
}

/// It holds hashes of parents and names, which takes 16 bytes for each directory. Callers compare the real values.
#[derive(Default)]
pub(super) struct ChildIndex(BTreeSet<(u32, PlacementKey, Inode)>);

fn hash_parent(parent: Inode) -> u32 {
    mix_bits(parent.0) as u32
}

impl ChildIndex {
    pub fn update(&mut self, parent: Inode, key: PlacementKey, child: Inode, is_present: bool) {
        if key != PlacementKey::NONE {
            let element = (hash_parent(parent), key, child);
            _ = if is_present { self.0.insert(element) } else { self.0.remove(&element) };
        }
    }

    /// A superset of the children of `parent` whose key is in `keys`.
    pub fn list_candidates(&self, parent: Inode, keys: RangeInclusive<PlacementKey>) -> impl Iterator<Item = Inode> {
        let hash = hash_parent(parent);
        let elements = self.0.range((hash, *keys.start(), Inode(0))..);
        elements.take_while(move |&&(other, key, _)| other == hash && key <= *keys.end()).map(|&(_, _, child)| child)
    }
}
