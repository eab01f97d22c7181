//! Cycle popping and the revival of directories.

use pandofs_crdt::{DirectoryRecord, DirectoryState, FileKind, Inode, LinkId, Placement};
use pandofs_runtime::{HashMap, HashSet};

use super::Claim;
use crate::report::{Violations, report};

/// The placements of each directory that have not been popped, oldest first.
type Stacks<'a> = HashMap<Inode, Vec<&'a Placement>>;

/// Adds a claim for each directory that has a token or a visible child. Returns the states of those and of the root.
pub fn resolve_directories(
    records: &HashMap<Inode, DirectoryRecord>,
    claims: &mut Vec<Claim>,
    violations: &mut Violations,
) -> HashMap<Inode, DirectoryState> {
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
        let Some(Placement { timestamp, location }) = stacks[&inode].last() else {
            report!(violations, Cycle, "every placement of directory {inode} is on a cycle");
            continue;
        };
        let is_revived = record.tokens.is_empty();
        states.insert(inode, if is_revived { DirectoryState::Revived } else { DirectoryState::Live });
        let identity = (inode, LinkId::Initial);
        claims.push(Claim::new(identity, FileKind::Directory, location, timestamp.base, is_revived, None));
        pending.push(location.parent);
    }
    states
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
