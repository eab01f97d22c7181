//! Cycle popping and the revival of directories.

use pandofs_crdt::{DirectoryRecord, DirectoryState, FileKind, Inode, LinkId, Placement};
use pandofs_runtime::{HashMap, HashSet};

use super::Claim;
use super::unions::group_directories;
use crate::report::{Violations, report};
use crate::tables::{Tables, hash_claim};

/// The placements of each directory that have not been popped, oldest first.
type Stacks<'a> = HashMap<Inode, Vec<&'a Placement>>;

/// Adds a claim for each directory that has a token or a visible child, or for its union. Returns the states of those
/// directories and of the root, and the members of each union.
pub fn resolve_directories(
    tables: &Tables,
    claims: &mut Vec<Claim>,
    violations: &mut Violations,
) -> (HashMap<Inode, DirectoryState>, Vec<Vec<Inode>>) {
    let (records, mut placements) = (&tables.directories, HashMap::default());
    let stacks = pop_cycles(records);
    let mut pending: Vec<_> = claims.iter().map(|claim| claim.entry.parent).collect();
    pending.extend(records.iter().filter(|(_, record)| !record.tokens.is_empty()).map(|(&inode, _)| inode));
    let (mut states, mut visited) = (HashMap::default(), HashSet::default());
    states.insert(Inode::ROOT, DirectoryState::Live);
    while let Some(inode) = pending.pop() {
        if inode == Inode::ROOT || !visited.insert(inode) {
            continue;
        }
        let Some(record) = records.get(&inode) else {
            report!(violations, Orphan, "visible records have the parent {inode}, which has no directory record");
            continue;
        };
        let Some(&placement) = stacks[&inode].last() else {
            report!(violations, Cycle, "every placement of directory {inode} is on a cycle");
            continue;
        };
        states.insert(inode, if record.tokens.is_empty() { DirectoryState::Revived } else { DirectoryState::Live });
        placements.insert(inode, placement);
        pending.push(placement.location.parent);
    }
    let mut unions = Vec::new();
    group_directories(&placements, |members| {
        let (inode, Placement { timestamp, location, claimed_at, .. }) = (members[0], placements[&members[0]]);
        let timestamp = claimed_at.unwrap_or(timestamp.base);
        let is_revived = members.iter().all(|member| states[member] == DirectoryState::Revived);
        let mut claim =
            Claim::new((inode, LinkId::Initial), FileKind::Directory, location, timestamp, is_revived, None);
        if members.len() > 1 {
            // Any member can be the handle.
            let handle = Some(tables.get_union(inode).map_or(inode, |union| union.handle));
            claim.entry.claim_hash = hash_claim(&location.name, LinkId::Initial, timestamp, is_revived, None, handle);
            unions.push(members.to_vec());
        }
        claims.push(claim);
    });
    (states, unions)
}

/// While there is a cycle, pops the newest placement on it.
fn pop_cycles(records: &HashMap<Inode, DirectoryRecord>) -> Stacks<'_> {
    let mut stacks: Stacks<'_> =
        records.iter().map(|(&inode, record)| (inode, record.placements.iter().collect())).collect();
    stacks.values_mut().for_each(|stack| stack.sort_unstable_by_key(|placement| placement.timestamp));
    let mut acyclic = HashSet::default();
    for &start in records.keys() {
        let (mut path, mut on_path, mut inode) = (Vec::new(), HashSet::default(), start);
        while !acyclic.contains(&inode)
            && let Some(placement) = stacks.get(&inode).and_then(|stack| stack.last())
        {
            if on_path.insert(inode) {
                path.push(inode);
                inode = placement.location.parent;
                continue;
            }
            let cycle_start = path.iter().rposition(|&member| member == inode).expect("the inode is on the path");
            let get_age = |&index: &usize| (stacks[&path[index]].last().map(|top| top.timestamp), path[index]);
            let newest = (cycle_start..path.len()).max_by_key(get_age).expect("a cycle has a member");
            inode = path[newest];
            stacks.entry(inode).or_default().pop();
            for member in path.drain(newest..) {
                on_path.remove(&member);
            }
        }
        acyclic.extend(path);
    }
    stacks
}
