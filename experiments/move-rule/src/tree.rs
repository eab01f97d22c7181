//! The initial tree and the move mix of the `metadata` benchmark: eleven levels, each twice as large as the one above.

use std::ops::Range;

use pandofs_crdt::Inode;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::rule::Rule;

/// Times are as long, when encoded, as those of a real cluster.
const CREATION_TIME: u64 = 1 << 60;
pub const START_TIME: u64 = CREATION_TIME + (1 << 32);
const LEVEL_COUNT: u32 = 11;
const HOT_DIRECTORY_COUNT: u64 = 100;

/// Inodes are consecutive from the root's, level by level.
#[derive(Clone, Copy)]
pub struct Tree {
    pub directory_count: u64,
}

impl Tree {
    /// Level 0 is the root.
    fn get_level_range(self, level: u32) -> Range<u64> {
        let get_end =
            |level: u32| Inode::ROOT.0 + 1 + self.directory_count * ((1 << level) - 1) / ((1 << LEVEL_COUNT) - 1);
        level.checked_sub(1).map_or(Inode::ROOT.0, get_end)..get_end(level)
    }

    fn get_level(self, inode: Inode) -> u32 {
        (0..=LEVEL_COUNT).find(|&level| self.get_level_range(level).contains(&inode.0)).expect("the inode exists")
    }

    pub fn draw_parent(self, inode: Inode, random: &mut Pcg64Mcg) -> Inode {
        Inode(random.random_range(self.get_level_range(self.get_level(inode) - 1)))
    }

    /// Any directory below the first level.
    pub fn draw_directory(self, random: &mut Pcg64Mcg) -> Inode {
        Inode(random.random_range(self.get_level_range(2).start..self.get_level_range(LEVEL_COUNT).end))
    }

    pub fn draw_from_same_level(self, inode: Inode, random: &mut Pcg64Mcg) -> Inode {
        Inode(random.random_range(self.get_level_range(self.get_level(inode))))
    }

    pub fn draw_hot_directory(self, random: &mut Pcg64Mcg) -> Inode {
        Inode(self.get_level_range(LEVEL_COUNT).start + random.random_range(0..HOT_DIRECTORY_COUNT))
    }

    /// Adds `inode` and those of its initial ancestors that `replica` lacks.
    pub fn load_directory(self, replica: &mut impl Rule, inode: Inode) {
        if inode != Inode::ROOT && replica.get_parent(inode).is_none() {
            let parent = self.draw_parent(inode, &mut Pcg64Mcg::seed_from_u64(inode.0));
            self.load_directory(replica, parent);
            replica.add_directory(inode, parent, CREATION_TIME + inode.0);
        }
    }

    pub fn load_all<R: Rule>(self) -> R {
        let mut replica = R::default();
        (0..self.directory_count).for_each(|index| self.load_directory(&mut replica, Inode(Inode::ROOT.0 + 1 + index)));
        replica
    }
}
