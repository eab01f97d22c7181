//! Redirects the calls on a deleted member of a union to a remaining one.
//!
//! A path walk, a working directory or a descriptor holds one member. Another site's `rmdir` can delete just that member,
//! while the directory that users see remains. A `Successor` row outlasts the purge of the member, because nothing tells how
//! long a process holds it. The row goes if the member is revived, or when the shard has too many newer ones.

use std::collections::BTreeSet;

use pandofs_crdt::{Inode, Union};
use pandofs_protocol::{Call, Error, Response};
use pandofs_runtime::codec::encode_inline;
use pandofs_runtime::{HashMap, probe};
use pandofs_store::{ShardTransaction, StoreError, Write, WriteBatch};
use pandofs_transport::ShardId;

use crate::application::NodeState;
use crate::locks::get_header_lock;
use crate::rows::RowKey;

/// For each shard.
const MAX_SUCCESSOR_COUNT: usize = 100_000;
const EXPIRY_BATCH_SIZE: usize = 1024;

/// The committed `Successor` rows of one shard.
#[derive(Default)]
pub(crate) struct Successors {
    /// By deleted member.
    rows: HashMap<Inode, (Inode, u64)>,
    by_age: BTreeSet<(u64, Inode)>,
}

impl Successors {
    pub fn mirror_row(&mut self, member: Inode, row: Option<(Inode, u64)>) {
        if let Some((_, deleted_at)) = self.rows.remove(&member) {
            self.by_age.remove(&(deleted_at, member));
        }
        self.rows.extend(row.map(|row| (member, row)));
        self.by_age.extend(row.map(|(_, deleted_at)| (deleted_at, member)));
    }

    pub fn find_successor(&self, member: Inode) -> Option<Inode> {
        Some(self.rows.get(&member)?.0)
    }

    /// Each deletion of a member requests the scan that calls this, so the batch need not adapt.
    pub fn list_expired_members(&self) -> Vec<Inode> {
        let count = self.rows.len().saturating_sub(MAX_SUCCESSOR_COUNT).min(EXPIRY_BATCH_SIZE);
        self.by_age.iter().take(count).map(|&(_, member)| member).collect()
    }
}

/// For a `member` that leaves `union` at `timestamp`. Requires the exclusive lock on its header.
pub(crate) fn write_successor(
    member: Inode,
    union: &Union,
    timestamp: u64,
    is_deleted: impl Fn(Inode) -> bool,
    write: &mut impl FnMut(Write<&[u8]>),
) {
    let successor = [&union.handle].into_iter().chain(&union.members).find(|&&each| !is_deleted(each));
    if let Some(successor) = successor.filter(|_| is_deleted(member)) {
        probe!("namespace.successor_stored");
        let key = &RowKey::Successor(member).encode_inline();
        write(Write::Put { key, value: &encode_inline(&(successor, timestamp)) });
    }
}

pub(super) fn expire_successors(
    state: &NodeState,
    shard: ShardId,
    transaction: &ShardTransaction,
    writes: &mut WriteBatch,
) -> Result<(), StoreError> {
    for member in state.list_expired_successors(shard) {
        if transaction.try_lock(get_header_lock(member))? {
            writes.push(Write::Delete { key: RowKey::Successor(member).encode() });
        }
    }
    Ok(())
}

/// Replaces `response` by [`Error::MemberRemoved`] if `call` has had no effect, and names a directory with a successor.
pub(crate) fn redirect_removed_member(state: &NodeState, shard: ShardId, call: &Call, response: &mut Response) {
    let may_be_deleted = match response {
        Response::Error(Error::NotFound | Error::StaleInode)
        | Response::Leased(Err(Error::NotFound | Error::StaleInode), _) => true,
        Response::Redirect(_) => false,
        // These also succeed on a deleted directory.
        _ => matches!(
            call,
            Call::GetAttributes { .. }
                | Call::CheckAccess { .. }
                | Call::GetXattr { .. }
                | Call::ListXattrs { .. }
                | Call::ListDirectory(_)
        ),
    };
    let find_error = |member| Some(Error::MemberRemoved { member, successor: state.find_successor(shard, member)? });
    if may_be_deleted && let Some(error) = call.list_protected_inodes().into_iter().find_map(find_error) {
        *response = Response::Error(error);
    }
}

#[cfg(test)]
mod tests {
    use pandofs_runtime::codec::decode;

    use super::*;

    #[test]
    fn oldest_rows_expire_above_the_limit() {
        let mut successors = Successors::default();
        (0..MAX_SUCCESSOR_COUNT as u64 + 2)
            .for_each(|index| successors.mirror_row(Inode(index), Some((Inode(1), index))));
        successors.mirror_row(Inode(0), Some((Inode(1), u64::MAX)));
        assert_eq!(successors.list_expired_members(), [Inode(1), Inode(2)]);
        successors.mirror_row(Inode(1), None);
        assert_eq!(successors.list_expired_members(), [Inode(2)]);
    }

    #[test]
    fn row_keeps_its_encoding() {
        let (union, mut values) = (Union { members: [3, 5, 7].map(Inode).into(), handle: Inode(3) }, Vec::new());
        write_successor(Inode(3), &union, 9, |member| member.0 < 7, &mut |write| {
            let Write::Put { value, .. } = write else { panic!("expected a put") };
            values.push(value.to_vec());
        });
        assert_eq!(values, [[7, 9]]);
        assert_eq!(decode::<(Inode, u64)>(&values[0]).unwrap(), (Inode(7), 9));
    }
}
