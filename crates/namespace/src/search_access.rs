//! The `SearchAccess` rows of the topology shard, which cache who can search each directory.
//!
//! `mkdir` and its merge write the row. Any later change of that access deletes it, and a merge that needs a missing row gets it from
//! the directory's header. So a row is never stale, and the directories of formats 1 to 3 need no migration. The writer of a row holds
//! the exclusive lock of the directory, or its path change lock. A local change holds that lock and the shared lock of the directory.

use std::array;

use pandofs_crdt::{Inode, SearchAccess};
use pandofs_runtime::HashMap;
use pandofs_runtime::codec::encode_inline;
use pandofs_store::Write;

use crate::rows::RowKey;

/// A hash table blocks its thread while it grows. With this many tables, each pause is that many times shorter.
const TABLE_COUNT: usize = 251;

pub(crate) fn write_search_access(
    directory: Inode,
    access: Option<SearchAccess>,
    write: &mut impl FnMut(Write<&[u8]>),
) {
    let key = &RowKey::SearchAccess(directory).encode_inline()[..];
    match access {
        Some(access) => write(Write::Put { key, value: &encode_inline(&access) }),
        None => write(Write::Delete { key }),
    }
}

pub(crate) struct SearchAccessIndex(Box<[HashMap<Inode, SearchAccess>; TABLE_COUNT]>);

impl Default for SearchAccessIndex {
    fn default() -> Self {
        Self(Box::new(array::from_fn(|_| HashMap::default())))
    }
}

impl SearchAccessIndex {
    pub fn get_access(&self, directory: Inode) -> Option<SearchAccess> {
        self.0[get_table_index(directory)].get(&directory).copied()
    }

    pub fn set_access(&mut self, directory: Inode, access: Option<SearchAccess>) {
        let table = &mut self.0[get_table_index(directory)];
        match access {
            Some(access) => table.insert(directory, access),
            None => table.remove(&directory),
        };
    }
}

fn get_table_index(directory: Inode) -> usize {
    (directory.0 % TABLE_COUNT as u64) as usize
}
