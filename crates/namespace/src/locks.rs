//! The locks that protect rows.
//!
//! | Lock | Protects | Shared | Exclusive |
//! |---|---|---|---|
//! | file | the record of an inode, the rows of its links, versions and copies, and its file locks | | every change |
//! | group | the `Entry`, `Conflict`, `Collision` and `VacatedName` rows of a name group | | every change |
//! | header | a partition's header and `Union` row | changes of its entries and times | changes of state, ownership and union, splits |
//! | directory | a directory's record, placement and visibility | a change of another depends on them | they can change |
//! | token | whether a directory has a keep token | it gains or loses a subdirectory | it can gain its first or lose its last |
//! | creation | which directories `mkdir` has given one name in one parent | | `mkdir`, a change of access class, and merges that place one there |
//! | path | an `Unlinked` row, which readers access under the group lock | | every change |
//! | path change | the `PathChange` and `SearchAccess` rows of a directory | merges that search there | a change of who can search it, or a local move to another parent that cannot [pass](crate::passing_moves) |
//! | barrier change | nothing: no move passes its holder below the directory | a merge that can change who reaches the directory | |
//! | departure | which directories have left which parent | a local move to another parent | a merge that checks all departures |
//! | policy | the `Policy` rows of a fileset on one shard | a call in the fileset, on its coordinator | every change |
//! | usage | nothing: its holders read the `Usage` rows of a fileset one after another | | a call that takes much of the room of a quota, on all data shards |
//! | move log | the `LoggedMove` and `LoggedMoveCount` rows | | merges that log a move, and commits of a conflict copy |
//!
//! Clients cache rows under leases on the file, group and header locks, so no change of those rows may skip its lock.
//! A client can refer to any member of a union, so a change of one takes the group and header locks of all.

use pandofs_crdt::{Inode, hash_name};
use pandofs_protocol::NameHash;
pub(crate) use pandofs_protocol::cache::{get_file_lock, get_group_lock, get_header_lock};
use pandofs_store::LockId;

use crate::rewrites::PathHash;

/// Never held: `Counts` changes only by deltas, and its readers accept a value that lags.
pub(crate) const COUNTS_LOCK: LockId = compose_lock(0, Inode::ROOT, 0);
/// Held by the transaction that completes the `Counts` of an earlier format.
pub(crate) const RECOUNT_LOCK: LockId = compose_lock(0, Inode::ROOT, 29);

pub(crate) const MOVE_LOG_LOCK: LockId = compose_lock(6, Inode::ROOT, 0);

/// Held by the transaction that creates the `TokenSecret` row.
pub(crate) const TOKEN_SECRET_LOCK: LockId = compose_lock(6, Inode::ROOT, 1);

pub(crate) const DEPARTURE_LOCK: LockId = compose_lock(6, Inode::ROOT, 30);

pub(crate) const DIRECTORY_LOCK_KIND: u8 = 2;

pub(crate) fn get_directory_lock(inode: Inode) -> LockId {
    compose_lock(DIRECTORY_LOCK_KIND, inode, 0)
}

pub(crate) fn get_path_change_lock(inode: Inode) -> LockId {
    compose_lock(30, inode, 0)
}

pub(crate) fn get_barrier_change_lock(inode: Inode) -> LockId {
    compose_lock(37, inode, 0)
}

pub(crate) fn get_policy_lock(fileset: pandofs_crdt::FilesetId) -> LockId {
    compose_lock(51, fileset.0, 0)
}

pub(crate) fn get_usage_lock(fileset: pandofs_crdt::FilesetId) -> LockId {
    compose_lock(51, fileset.0, 1)
}

pub(crate) fn get_token_lock(inode: Inode) -> LockId {
    compose_lock(7, inode, 0)
}

pub(crate) fn get_creation_lock(parent: Inode, name: &[u8]) -> LockId {
    compose_lock(9, parent, hash_name(name))
}

pub(crate) fn get_path_lock(path_hash: PathHash, name_hash: NameHash) -> LockId {
    LockId::new(12, u64::from_be_bytes(path_hash.0), name_hash.0)
}

const fn compose_lock(kind: u8, inode: Inode, detail: u64) -> LockId {
    LockId::new(kind, inode.0, detail)
}
