//! Counts the changes of file versions that this client has made or adopted.
//!
//! A reply can be overtaken by a commit to the same file, and even by the close of its last handle. So a reader notes the
//! count before its request, and repeats the request if the file has changed since.

use std::cell::Cell;
use std::hash::BuildHasher;

use pandofs_runtime::HashMap;

use crate::Inode;

const BUCKET_COUNT: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChangeCount(u64);

pub(crate) struct VersionChanges {
    count: Cell<ChangeCount>,
    /// The last change of any inode with this hash. A collision costs one repeated request.
    last_changes: Box<[Cell<ChangeCount>]>,
}

impl Default for VersionChanges {
    fn default() -> Self {
        Self { count: Cell::default(), last_changes: vec![Cell::default(); BUCKET_COUNT].into() }
    }
}

impl VersionChanges {
    pub fn get_count(&self) -> ChangeCount {
        self.count.get()
    }

    pub fn record_change(&self, inode: Inode) {
        self.count.set(ChangeCount(self.count.get().0 + 1));
        self.get_last_change(inode).set(self.count.get());
    }

    pub fn has_changed_since(&self, inode: Inode, count: ChangeCount) -> bool {
        self.get_last_change(inode).get() > count
    }

    fn get_last_change(&self, inode: Inode) -> &Cell<ChangeCount> {
        &self.last_changes[HashMap::<Inode, ()>::default().hasher().hash_one(inode) as usize % BUCKET_COUNT]
    }
}
