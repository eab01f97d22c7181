//! The task of a shard's leader that updates the `Collision` and `UnionAccessRace` rows of a directory whose union has changed.
//!
//! Those rows are only an index for the list of conflicts. The tree does not depend on them, so a merge that
//! unites or separates large directories leaves them to this task. Each of its transactions reads a bounded number of rows, and
//! skips a directory whose locks are contended, so no merge waits for more than one commit.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use pandofs_crdt::{AccessRegister, Collision, CollisionChange, Inode, Union, list_collisions};
use pandofs_protocol::NameHash;
use pandofs_runtime::codec::{encode, encode_inline};
use pandofs_runtime::probe;
use pandofs_storage::{ScanLimit, Table};
use pandofs_store::{JobStep, Row, ShardTransaction, Store, StoreError, Write, WriteBatch};
use pandofs_transport::ShardId;

use super::successors::expire_successors;
use super::{MemberRows, scan_members};
use crate::application::NodeState;
use crate::locks::{get_group_lock, get_header_lock};
use crate::rows::{AccessRace, Header, RowKey, decode_entry_row, decode_stored, ranges, read_entry_hash};
use crate::writes::write_collision;

/// The directories that one transaction scans, and the pages that it reads besides the last of each.
const DIRECTORY_COUNT: usize = 128;
const PAGE_COUNT: usize = 8;
const PAGE_ROW_COUNT: usize = 256;
const TIME_SLICE: Duration = Duration::from_millis(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Runs while this node leads `shard`.
pub(crate) async fn scan_unions(state: Rc<NodeState>, store: Rc<Store>, shard: ShardId) {
    loop {
        if state.list_union_scans(shard, 1).is_empty() {
            state.get_union_checks(shard).scan_signal.notified().await;
        } else if scan_batch(&state, &store, shard).await != Ok(true) {
            store.router.runtime.sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns whether any scan has advanced.
async fn scan_batch(state: &NodeState, store: &Store, shard: ShardId) -> Result<bool, StoreError> {
    let transaction = store.transactions.begin_shard_transaction(shard).await?;
    let (runtime, mut writes, mut page_count) = (&store.router.runtime, WriteBatch::default(), 0);
    let (table, deadline) = (transaction.get_table(), runtime.get_monotonic_time() + TIME_SLICE);
    expire_successors(state, shard, &transaction, &mut writes)?;
    let has_collisions = !table.scan(&ranges::get_all_collisions_range(), ScanLimit::with_row_count(1)).is_empty();
    for directory in state.list_union_scans(shard, DIRECTORY_COUNT) {
        if !writes.is_empty() && runtime.get_monotonic_time() >= deadline {
            break;
        } else if !transaction.try_lock_shared(get_header_lock(directory))? {
            continue;
        }
        let key = &RowKey::UnionScan(directory).encode_inline()[..];
        let Some(start) = table.get(key).map(|value| decode_stored(&value)) else { continue };
        let members = state.get_union(shard, directory).map_or(vec![directory], |union| union.members.clone());
        let read_header = |&member| Header::decode(member, table.get(&RowKey::Header(member).encode()).as_deref());
        let headers = Vec::from_iter(members.iter().map(read_header));
        let filled = members.iter().zip(&headers).filter(|(_, header)| header.is_split || header.get_entry_count() > 0);
        let (filled, mut cursor) = (Vec::from_iter(filled.map(|(&member, _)| member)), start);
        while cursor < NameHash::END && page_count < PAGE_COUNT {
            let (outdated, end) =
                find_outdated_names(table, &filled, if has_collisions { &members } else { &[] }, cursor);
            if !correct_collisions(&transaction, outdated, &mut writes)? {
                break;
            }
            (cursor, page_count) = (end, page_count + usize::from(end < NameHash::END));
        }
        match cursor {
            NameHash::END => writes.push(Write::Delete { key }),
            _ if cursor == start => continue,
            _ => writes.push(Write::Put { key, value: &encode_inline(&cursor) }),
        }
        if shard == state.shards.get_home_shard(directory) {
            writes.push(create_access_race_write(&members, &headers));
        }
    }
    if writes.is_empty() { Ok(false) } else { transaction.commit(writes).await.map(|()| true) }
}

/// Requests a scan of the access alone, after a merge has changed the ownership of a member of `union`.
pub(crate) fn request_access_scan(state: &NodeState, home: ShardId, step: &mut JobStep, union: &Union) {
    let representative = union.get_representative();
    if !state.has_union_scan(home, representative) {
        step.write(Write::Put { key: RowKey::UnionScan(representative).encode(), value: encode(&NameHash::END) });
    }
}

fn create_access_race_write(members: &[Inode], headers: &[Header]) -> Write {
    let race = AccessRegister::find_overridden_member(headers.iter().map(|header| &header.attributes.common.ownership));
    let key = RowKey::UnionAccessRace(members[0]).encode();
    match race.filter(|_| members.len() > 1) {
        Some(overridden_at) => Write::Put { key, value: encode(&AccessRace { overridden_at, location: None }) },
        None => Write::Delete { key },
    }
}

/// The collisions in one page from `start` on that lack a row, the rows that lack a collision, and the end of the page. `filled`
/// are the members that can have entries, and `indexed` those that can have `Collision` rows.
fn find_outdated_names(
    table: &Table,
    filled: &[Inode],
    indexed: &[Inode],
    start: NameHash,
) -> (Vec<CollisionChange>, NameHash) {
    let scan = |_, range: &_, limit| Ok::<_, Infallible>(table.scan(range, limit));
    let Ok(MemberRows { rows, mut end }) = match filled {
        [] | [_] => Ok(MemberRows { rows: Vec::new(), end: NameHash::END }),
        _ => scan_members(filled, start, PAGE_ROW_COUNT, scan),
    };
    let mut stored_rows = Vec::new();
    for (&member, is_directory) in indexed.iter().flat_map(|member| [(member, false), (member, true)]) {
        let mut range = ranges::get_collision_range(member, is_directory, start);
        let first_rows = table.scan(&range, ScanLimit::with_row_count(PAGE_ROW_COUNT));
        let Some((last_key, _)) = first_rows.get(PAGE_ROW_COUNT - 1) else {
            stored_rows.extend(first_rows);
            continue;
        };
        end = end.min(NameHash(read_entry_hash(last_key).0 + 1));
        if end < NameHash::END {
            range.end = Some(ranges::get_collision_range(member, is_directory, end).start);
        }
        stored_rows.extend(table.scan(&range, ScanLimit::UNLIMITED));
    }
    let is_in_page = |(key, _): &&Row| read_entry_hash(key) < end;
    let decode_key = |(key, _): &Row| match RowKey::decode(key) {
        Some(RowKey::Collision(collision)) => collision,
        _ => panic!("the key {key:?} is not that of a `Collision` row"),
    };
    let stored = BTreeSet::from_iter(stored_rows.iter().filter(is_in_page).map(decode_key));
    let entries = Vec::from_iter(rows.iter().filter(is_in_page).map(decode_entry_row));
    let expected = BTreeSet::from_iter(list_collisions(&entries));
    let removals = stored.difference(&expected).cloned().map(CollisionChange::Remove);
    (removals.chain(expected.difference(&stored).cloned().map(CollisionChange::Set)).collect(), end)
}

/// Returns false, and writes nothing, if a lock of `outdated` is contended.
fn correct_collisions(
    transaction: &ShardTransaction,
    outdated: Vec<CollisionChange>,
    writes: &mut WriteBatch,
) -> Result<bool, StoreError> {
    for CollisionChange::Set(Collision { location, .. }) | CollisionChange::Remove(Collision { location, .. }) in
        &outdated
    {
        if !transaction.try_lock_shared(get_group_lock(location.parent, NameHash::compute(&location.name)))? {
            return Ok(false);
        }
    }
    for collision in outdated {
        probe!("namespace.collision_corrected");
        write_collision(collision, &mut |write| writes.push(write));
    }
    Ok(true)
}
