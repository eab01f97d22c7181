//! The maintenance job that updates the `Collision` and `UnionAccessRace` rows of a directory whose union has changed.
//!
//! Those rows are only an index for the list of conflicts. The tree does not depend on them, so a merge that
//! unites or separates large directories leaves them to this job, which takes a bounded number of rows at a time.

use std::collections::BTreeSet;
use std::convert::Infallible;

use pandofs_crdt::{AccessRegister, Collision, CollisionChange, EntrySource, Inode, Location, Union, list_collisions};
use pandofs_protocol::NameHash;
use pandofs_runtime::codec::{encode, encode_inline};
use pandofs_runtime::probe;
use pandofs_storage::{ScanLimit, Table};
use pandofs_store::{JobAborted, JobStep, LockMode, Row, Write};
use pandofs_transport::ShardId;

use super::successors::expire_successors;
use super::{MemberRows, StoredEntries, scan_members};
use crate::application::NodeState;
use crate::locks::{get_group_lock, get_header_lock};
use crate::rows::{AccessRace, Header, RowKey, decode_entry_row, decode_stored, ranges, read_entry_hash};
use crate::writes::write_collision;

/// The directories that one job scans on one shard, and the pages that it reads besides the last of each.
const DIRECTORY_COUNT: usize = 512;
const PAGE_COUNT: usize = 64;
const PAGE_ROW_COUNT: usize = 256;

pub(crate) async fn scan_unions(state: &NodeState, shard: ShardId, step: &mut JobStep) -> Result<(), JobAborted> {
    expire_successors(state, shard, step).await?;
    let (directories, mut page_count) = (state.list_union_scans(shard, DIRECTORY_COUNT), 0);
    step.lock_all(directories.iter().map(|&directory| (get_header_lock(directory), LockMode::Shared))).await?;
    for directory in directories {
        let key = &RowKey::UnionScan(directory).encode_inline()[..];
        let Some(mut cursor) = step.get_table().get(key).map(|value| decode_stored(&value)) else { continue };
        let members = state.get_union(shard, directory).map_or(vec![directory], |union| union.members.clone());
        if shard == state.shards.get_home_shard(directory) {
            write_access_race(step, &members);
        }
        while cursor < NameHash::END && page_count < PAGE_COUNT {
            let (outdated, end) = find_outdated_names(step.get_table(), &members, cursor);
            correct_collisions(step, &members, outdated).await?;
            step.yield_if_slice_ended().await?;
            (cursor, page_count) = (end, page_count + usize::from(end < NameHash::END));
        }
        match cursor {
            NameHash::END => step.write(Write::Delete { key }),
            _ => step.write(Write::Put { key, value: &encode_inline(&cursor) }),
        }
    }
    Ok(())
}

/// Requests a scan of the access alone, after a merge has changed the ownership of a member of `union`.
pub(crate) fn request_access_scan(state: &NodeState, home: ShardId, step: &mut JobStep, union: &Union) {
    let representative = union.get_representative();
    if !state.has_union_scan(home, representative) {
        step.write(Write::Put { key: RowKey::UnionScan(representative).encode(), value: encode(&NameHash::END) });
    }
}

fn write_access_race(step: &mut JobStep, members: &[Inode]) {
    let read_header =
        |&member| Header::decode(member, step.get_table().get(&RowKey::Header(member).encode()).as_deref());
    let headers = Vec::from_iter(members.iter().map(read_header));
    let race = AccessRegister::find_overridden_member(headers.iter().map(|header| &header.attributes.common.ownership));
    let key = RowKey::UnionAccessRace(members[0]).encode();
    step.write(match race.filter(|_| members.len() > 1) {
        Some(overridden_at) => Write::Put { key, value: encode(&AccessRace { overridden_at, location: None }) },
        None => Write::Delete { key },
    });
}

/// The collisions in one page from `start` on that lack a row, the rows that lack a collision, and the end of the page.
fn find_outdated_names(table: &Table, members: &[Inode], start: NameHash) -> (Vec<Collision>, NameHash) {
    let scan = |_, range: &_, limit| Ok::<_, Infallible>(table.scan(range, limit));
    let Ok(MemberRows { rows, mut end }) = match members {
        [_] => Ok(MemberRows { rows: Vec::new(), end: NameHash::END }),
        _ => scan_members(members, start, PAGE_ROW_COUNT, scan),
    };
    let mut stored_rows = Vec::new();
    for (&member, is_directory) in members.iter().flat_map(|member| [(member, false), (member, true)]) {
        let mut range = ranges::get_collision_range(member, is_directory, start);
        let first_rows = table.scan(&range, ScanLimit::with_row_count(PAGE_ROW_COUNT));
        if let Some((last_key, _)) = first_rows.get(PAGE_ROW_COUNT - 1) {
            end = end.min(NameHash(read_entry_hash(last_key).0 + 1));
        }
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
    (stored.symmetric_difference(&BTreeSet::from_iter(list_collisions(&entries))).cloned().collect(), end)
}

/// Reads the entries of `outdated` again under their locks, because a local call can have changed them since the scan.
async fn correct_collisions(step: &mut JobStep, members: &[Inode], outdated: Vec<Collision>) -> Result<(), JobAborted> {
    let get_lock = |location: &Location| get_group_lock(location.parent, NameHash::compute(&location.name));
    step.lock_all(outdated.iter().map(|each| (get_lock(&each.location), LockMode::Shared))).await?;
    for collision in outdated {
        probe!("namespace.collision_corrected");
        let (mut table, name) = (step.get_table(), &collision.location.name);
        let read_entry = |&member| StoredEntries(&mut table).read_entry(&Location::new(member, name.clone())).ok()?;
        let entries = Vec::from_iter(members.iter().filter_map(read_entry));
        let change = match list_collisions(&entries).contains(&collision) {
            true => CollisionChange::Set(collision),
            false => CollisionChange::Remove(collision),
        };
        write_collision(change, &mut |write| step.write(write));
    }
    Ok(())
}
