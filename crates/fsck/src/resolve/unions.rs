//! The grouping of directories into unions, from the root down.

use std::collections::BTreeMap;

use pandofs_crdt::{Creation, Inode, Location, Placement};
use pandofs_runtime::HashMap;

/// Passes the members of each directory that users see to `visit`, oldest first. `placements` are the effective ones of
/// the visible directories.
pub fn group_directories(placements: &HashMap<Inode, &Placement>, mut visit: impl FnMut(&[Inode])) {
    let mut edges = Vec::from_iter(placements.iter().map(|(&inode, placement)| (placement.location.parent, inode)));
    edges.sort_unstable();
    let list_children = |parent: Inode| {
        let rest = edges[edges.partition_point(|&(other, _)| other < parent)..].iter();
        rest.take_while(move |&&(other, _)| other == parent).map(|&(_, child)| child)
    };
    // Directories with a name, each group with equal names and classes in one union.
    let mut pending = vec![vec![Inode::ROOT]];
    let orphans = edges.iter().filter(|(parent, _)| *parent != Inode::ROOT && !placements.contains_key(parent));
    pending.extend(orphans.map(|&(_, child)| vec![child]));
    while let Some(mut members) = pending.pop() {
        let (mut named, mut index) = (Vec::new(), 0);
        while let Some(&member) = members.get(index) {
            for child in list_children(member) {
                if placements[&child].location.name.is_empty() { members.push(child) } else { named.push(child) }
            }
            index += 1;
        }
        // By name and class at creation: the changed class, if all such directories that are not separated have the same one.
        let mut changed_classes = BTreeMap::new();
        for Placement { location, creation, .. } in named.iter().map(|inode| placements[inode]) {
            let Some(Creation { class, changed_class, .. }) = creation.filter(|each| !each.is_separated()) else {
                continue;
            };
            changed_classes
                .entry((&location.name, class))
                .or_insert(changed_class)
                .take_if(|other| Some(*other) != changed_class);
        }
        let get_key = |inode: &Inode| -> Result<_, Inode> {
            let Placement { location: Location { name, .. }, creation, .. } = placements[inode];
            let creation @ Creation { class, changed_class, .. } = creation.ok_or(*inode)?;
            let changed_class = if creation.is_separated() { changed_class } else { changed_classes[&(name, class)] };
            Ok((name, changed_class.unwrap_or(class).remove_mark()))
        };
        named.sort_by_cached_key(get_key);
        pending.extend(named.chunk_by(|left, right| get_key(left) == get_key(right)).map(<[Inode]>::to_vec));
        if members[0] != Inode::ROOT {
            members.sort_unstable_by_key(|inode| (placements[inode].creation.map(|each| each.timestamp), *inode));
            visit(&members);
        }
    }
}
