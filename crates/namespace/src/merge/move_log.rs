//! A ring of the latest discarded moves on each shard. It keeps them reportable after collection has removed them from
//! their records. It holds what this site's merges saw, so it can differ between sites, and can hold a move twice.
//!
//! The conflict copy of an evicted client is an ordinary file, so it is logged too: as a move to the name of its file.
//! Other sites know it by its name, because only a node can create a file whose name has its own inode.

use bytes::Bytes;
use pandofs_crdt::{
    Change, DiscardedMove, FileChange, Inode, Location, Operation, Timestamp, remove_own_conflict_suffix,
};
use pandofs_protocol::is_directory_inode;
use pandofs_runtime::codec::encode;
use pandofs_store::{Interrupt, JobAborted, JobStep, LockMode, Transaction, Write};
use pandofs_transport::ShardId;

use crate::locks::MOVE_LOG_LOCK;
use crate::rows::{LoggedMove, RowKey, decode_stored};

const RETENTION_NANOSECONDS: u64 = 7 * 24 * 3600 * 1_000_000_000;
/// The `expires_at` of a conflict copy, which tells it from a move.
pub(crate) const COPY_EXPIRY: u64 = u64::MAX;

/// The location of the file whose conflict copy `inode` at `location` is.
fn find_copied_location(inode: Inode, location: &Location) -> Option<Location> {
    remove_own_conflict_suffix(&location.name, inode)
        .map(|name| Location::new(location.parent, Bytes::copy_from_slice(name)))
}

/// `None` unless `operation` creates a conflict copy.
pub(super) fn describe_conflict_copy(operation: &Operation) -> Option<DiscardedMove> {
    let Change::File(FileChange::Create { location, .. }) = &operation.change else { return None };
    let (inode, timestamp) = (operation.inode, operation.stamp.timestamp);
    let destination = find_copied_location(inode, location)?;
    Some(DiscardedMove { inode, timestamp, destination, outcome: location.clone(), is_popped: false })
}

/// A merge calls this at most once on a shard, because it does not read its own writes.
pub(super) async fn append_moves(step: &mut JobStep, moves: Vec<DiscardedMove>) -> Result<(), JobAborted> {
    if moves.is_empty() {
        return Ok(());
    }
    step.lock(MOVE_LOG_LOCK, LockMode::Exclusive).await?;
    let count_key = RowKey::LoggedMoveCount.encode();
    let mut move_count: u64 = step.get_table().get(&count_key).map_or(0, |value| decode_stored(&value));
    let move_expiry = step.generate_timestamp().saturating_add(RETENTION_NANOSECONDS);
    for discarded in moves {
        let is_copy = !is_directory_inode(discarded.inode)
            && find_copied_location(discarded.inode, &discarded.outcome).as_ref() == Some(&discarded.destination);
        let expires_at = if is_copy { COPY_EXPIRY } else { move_expiry };
        let key = RowKey::LoggedMove { slot: move_count % LoggedMove::SLOT_COUNT }.encode();
        step.write(Write::Put { key, value: encode(&LoggedMove { expires_at, discarded }) });
        move_count += 1;
    }
    step.write(Write::Put { key: count_key, value: encode(&move_count) });
    Ok(())
}

/// The new file `inode` at `outcome` has the edits that could not become a version of the file at `destination`.
pub(crate) fn append_conflict_copy(
    transaction: &mut Transaction,
    shard: ShardId,
    (inode, timestamp): (Inode, Timestamp),
    [destination, outcome]: [Location; 2],
) -> Result<(), Interrupt> {
    let count_key = RowKey::LoggedMoveCount.encode();
    let count_value = transaction.get(shard, MOVE_LOG_LOCK, LockMode::Exclusive, &count_key)?;
    let move_count: u64 = count_value.map_or(0, |value| decode_stored(&value));
    let discarded = DiscardedMove { inode, timestamp, destination, outcome, is_popped: false };
    let key = RowKey::LoggedMove { slot: move_count % LoggedMove::SLOT_COUNT }.encode();
    transaction.write(shard, Write::Put { key, value: encode(&LoggedMove { expires_at: COPY_EXPIRY, discarded }) });
    transaction.write(shard, Write::Put { key: count_key, value: encode(&(move_count + 1)) });
    Ok(())
}
