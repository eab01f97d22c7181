//! The visible subdirectories of one directory. Those that can be members of a union are ordered by a hash of their name.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::names::hash_bytes;
use crate::{Creation, Inode, Placement};

/// A slice is copied at each change, so more children than this are kept in a tree.
const MAX_SLICE_LENGTH: usize = 16;

/// Equal for the placements that can unite, if their parents do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct PlacementKey(u32);

impl PlacementKey {
    /// The placement has no creation.
    pub const NONE: Self = Self(0);
    pub const JOIN: Self = Self(1);
    pub const ALL: RangeInclusive<Self> = Self::NONE..=Self(u32::MAX);
    pub const NAMES: RangeInclusive<Self> = Self(2)..=Self(u32::MAX);

    pub fn new(placement: &Placement) -> Self {
        Self::from_parts(&placement.location.name, placement.creation)
    }

    pub fn from_parts(name: &[u8], creation: Option<Creation>) -> Self {
        match creation {
            _ if name.is_empty() => Self::JOIN,
            Some(_) => Self(hash_bytes(name) as u32).max(*Self::NAMES.start()),
            None => Self::NONE,
        }
    }
}

type Child = (PlacementKey, Inode);

/// It is part of the parent's node, which an update reads anyway. One index of all directories takes more cache misses:
/// see `journal/directory-union.md`.
pub(super) enum ChildIndex {
    /// Sorted.
    Slice(Box<[Child]>),
    #[expect(clippy::box_collection, reason = "the box keeps every node 16 bytes smaller")]
    Tree(Box<BTreeSet<Child>>),
}

impl Default for ChildIndex {
    fn default() -> Self {
        Self::Slice(Box::default())
    }
}

impl ChildIndex {
    pub fn update(&mut self, child: Child, is_present: bool) {
        match self {
            Self::Tree(children) => _ = if is_present { children.insert(child) } else { children.remove(&child) },
            Self::Slice(children) => match (children.binary_search(&child), is_present) {
                (Err(_), true) if children.len() == MAX_SLICE_LENGTH => {
                    *self = Self::Tree(Box::new(children.iter().copied().chain([child]).collect()));
                }
                (Err(index), true) => *children = [&children[..index], &[child], &children[index..]].concat().into(),
                (Ok(index), false) => *children = [&children[..index], &children[index + 1..]].concat().into(),
                _ => {}
            },
        }
    }

    pub fn prefetch(&self) {
        if let Self::Slice(children) = self {
            std::hint::black_box(children.first().copied());
        }
    }

    pub fn list_children(&self, keys: RangeInclusive<PlacementKey>) -> impl Iterator<Item = Inode> {
        let range = (*keys.start(), Inode(0))..=(*keys.end(), Inode(u64::MAX));
        let (slice, tree) = match self {
            Self::Slice(children) => (&children[..], None),
            Self::Tree(children) => (&[][..], Some(children.range(range.clone()))),
        };
        slice
            .iter()
            .filter(move |child| range.contains(child))
            .chain(tree.into_iter().flatten())
            .map(|&(_, inode)| inode)
    }
}
