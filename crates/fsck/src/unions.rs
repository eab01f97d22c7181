//! Checks the rows through which calls find the members of a union and their name clashes.

use std::collections::BTreeSet;

use pandofs_crdt::{AssignmentKind, Collision, Inode, Location, Ownership, Union};
use pandofs_namespace::rows::RowKey;
use pandofs_protocol::ShardMap;
use pandofs_runtime::HashSet;
use pandofs_transport::ShardId;

use crate::report::{Violations, report};
use crate::tables::{Entry, Tables};

/// `unions` has the members of each, as resolved from the records.
pub fn check_unions(tables: &Tables, unions: &[Vec<Inode>], shards: ShardMap, violations: &mut Violations) {
    let list_shards = |member| shards.list_partition_shards(member, tables.split_markers.contains_key(&member));
    let (mut collisions, mut access_races) = (BTreeSet::new(), BTreeSet::new());
    for members in unions {
        let handle = tables.get_union(members[0]).map(|union| union.handle).filter(|handle| members.contains(handle));
        let expected = Union { members: members.clone(), handle: handle.unwrap_or(members[0]) };
        for &member in members {
            if !list_shards(member).eq(list_shards(members[0])) {
                report!(violations, MisplacedRow, "directory {member} has other partitions than its union {members:?}");
            }
            let rows = tables.unions.get(&member).map_or(&[][..], Vec::as_slice);
            let is_stored = |shard| rows.iter().any(|(other, union)| *other == shard && *union == expected);
            if !list_shards(member).chain([ShardId::TOPOLOGY]).all(is_stored)
                || rows.len() != list_shards(member).count() + 1
            {
                report!(
                    violations,
                    WrongDerivedState,
                    "directory {member} is in {expected:?}, but has the rows {rows:?}"
                );
            }
        }
        collisions.extend(list_collisions(tables, members));
        access_races.extend(has_access_race(tables, members).then(|| (shards.get_home_shard(members[0]), members[0])));
    }
    for race @ (shard, directory) in access_races.symmetric_difference(&tables.union_access_races) {
        if !tables.union_scans.contains(race) {
            report!(
                violations,
                WrongDerivedState,
                "{shard} lacks the access race of union {directory}, or should not have it"
            );
        }
    }
    let members = HashSet::from_iter(unions.iter().flatten());
    for directory in tables.unions.keys().filter(|directory| !members.contains(directory)) {
        report!(violations, WrongDerivedState, "directory {directory} has a union row, but is in no union");
    }
    for (shard, collision) in collisions.symmetric_difference(&tables.collisions) {
        let members = tables.list_members(collision.location.parent);
        if !members.first().is_some_and(|&first| tables.union_scans.contains(&(*shard, first))) {
            let key = RowKey::Collision(collision.clone());
            report!(violations, WrongDerivedState, "{shard} lacks the row {key:?}, or should not have it");
        }
    }
}

fn list_collisions(tables: &Tables, members: &[Inode]) -> Vec<(ShardId, Collision)> {
    let mut entries = Vec::from_iter(members.iter().flat_map(|&member| tables.get_children(member)));
    entries.sort_by_key(|entry| &entry.name);
    let describe_entry = |entry: &&Entry| {
        let location = Location::new(entry.parent, entry.name.to_vec());
        (entry.shard, Collision { is_directory: entry.is_directory(), location })
    };
    let groups = entries.chunk_by(|left, right| left.name == right.name);
    groups.filter(|group| group.len() > 1).flatten().map(describe_entry).collect()
}

/// Whether the members differ in group or mode, or in an owner who has other permissions than the group or comes from `chown`.
fn has_access_race(tables: &Tables, members: &[Inode]) -> bool {
    let headers = members.iter().flat_map(|&member| tables.get_headers(member));
    let assignments = headers.flat_map(|(_, header)| header.attributes.common.ownership.list_current_assignments());
    let assignments = Vec::from_iter(assignments);
    let has_chown = assignments.iter().any(|(.., kind, _)| *kind == AssignmentKind::ChosenOwner);
    let get_access = |(_, Ownership { uid, gid, mode }, _, _)| {
        (gid, mode, (has_chown || (mode ^ mode >> 3) & 0o070 != 0).then_some(uid))
    };
    HashSet::from_iter(assignments.into_iter().map(get_access)).len() > 1
}
