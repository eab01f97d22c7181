//! What the checks keep of a site's rows: a fixed-size summary of each file, without its content.

use pandofs_namespace::rows::PolicyRegister;
use pandofs_protocol::{FilesetId, Usage};
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::fmt;
use std::hash::BuildHasher;

use pandofs_crdt::{Collision, DirectoryRecord, FileKind, Inode, LinkId, SearchAccess, Timestamp, Union};
use pandofs_namespace::rows::{Counts, Header};
use pandofs_runtime::HashMap;
use pandofs_transport::ShardId;
use rustc_hash::FxBuildHasher;

use crate::digest::Fingerprint;

/// A shard, a key and a value.
type RawRow = (ShardId, Vec<u8>, Vec<u8>);

#[derive(Default)]
pub struct Tables {
    /// Sorted by parent and name once all rows are loaded.
    pub entries: Vec<Entry>,
    /// Visible files and conflict copies. Sorted by inode once all rows are loaded.
    pub files: Vec<File>,
    pub directories: HashMap<Inode, DirectoryRecord>,
    pub headers: HashMap<Inode, Vec<(ShardId, Header)>>,
    /// The `Union` rows of each member.
    pub unions: HashMap<Inode, Vec<(ShardId, Union)>>,
    pub collisions: BTreeSet<(ShardId, Collision)>,
    pub union_access_races: BTreeSet<(ShardId, Inode)>,
    /// The partitions whose `Collision` and `UnionAccessRace` rows can be outdated.
    pub union_scans: BTreeSet<(ShardId, Inode)>,
    /// Those with a `Successor` row.
    pub succeeded_members: Vec<Inode>,
    pub search_accesses: Vec<(Inode, SearchAccess)>,
    pub split_markers: HashMap<Inode, Vec<ShardId>>,
    /// The conflict, access race, alias and inactive rows.
    pub index_rows: Pair<BTreeSet<RawRow>>,
    pub counts: HashMap<ShardId, Pair<Counts>>,
    /// By shard, fileset and owner.
    pub usage: BTreeMap<(ShardId, FilesetId, u32), Pair<Usage>>,
    /// The values of the `Policy` rows of each shard, by fileset and register id.
    pub policies: BTreeMap<ShardId, BTreeMap<(FilesetId, u64), PolicyRegister>>,
}

/// Derived state as it is stored, and as it follows from other rows.
#[derive(Default)]
pub struct Pair<T> {
    pub stored: T,
    pub expected: T,
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub parent: Inode,
    pub name: Box<[u8]>,
    pub inode: Inode,
    pub kind: FileKind,
    /// See [`hash_claim`].
    pub claim_hash: u64,
    pub is_contested: bool,
    /// Only meaningful for a stored entry.
    pub shard: ShardId,
}

pub struct File {
    pub inode: Inode,
    pub link_count: u32,
    pub fileset: FilesetId,
    pub fingerprint: Fingerprint,
}

/// Stands for the fields of a claim that an [`Entry`] does not keep.
pub fn hash_claim(
    literal_name: &[u8],
    link_id: LinkId,
    timestamp: Timestamp,
    is_revived: bool,
    copy_of: Option<Inode>,
    handle: Option<Inode>,
) -> u64 {
    FxBuildHasher.hash_one((literal_name, link_id, timestamp, is_revived, copy_of, handle))
}

impl Entry {
    pub fn get_location(&self) -> (Inode, &[u8]) {
        (self.parent, &self.name)
    }

    pub fn is_directory(&self) -> bool {
        self.kind == FileKind::Directory
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{}\" (inode {}) in directory {}", self.name.escape_ascii(), self.inode, self.parent)
    }
}

impl Tables {
    pub fn find_file(&self, inode: Inode) -> Option<&File> {
        self.files.binary_search_by_key(&inode, |file| file.inode).ok().map(|index| &self.files[index])
    }

    pub fn get_children(&self, directory: Inode) -> &[Entry] {
        let rest = &self.entries[self.entries.partition_point(|entry| entry.parent < directory)..];
        &rest[..rest.partition_point(|entry| entry.parent == directory)]
    }

    /// According to any one of its rows.
    pub fn get_union(&self, member: Inode) -> Option<&Union> {
        self.unions.get(&member)?.first().map(|(_, union)| union)
    }

    /// The members of the stored union of `directory`, or else only `directory`.
    pub fn list_members(&self, directory: Inode) -> Vec<Inode> {
        self.get_union(directory).map_or(vec![directory], |union| union.members.clone())
    }

    pub fn get_headers(&self, directory: Inode) -> &[(ShardId, Header)] {
        self.headers.get(&directory).map_or(&[], Vec::as_slice)
    }

    /// The subdirectory count that `stat` reports. Only the home partition holds it.
    pub fn get_subdirectory_count(&self, directory: Inode) -> u64 {
        self.get_headers(directory).iter().fold(0, |sum, (_, header)| sum.saturating_add(header.subdirectory_count))
    }
}
