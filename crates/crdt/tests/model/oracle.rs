//! Resolves an unordered set of operations from scratch. It shares only data types with the crate, applies no
//! operation, and never prunes.

use std::collections::{BTreeMap, BTreeSet};

use pandofs_crdt::*;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub inode: Inode,
    pub literal_location: Location,
    pub timestamp: Timestamp,
    /// `None` for a directory.
    pub content: Option<Content>,
    pub is_revived: bool,
    pub copy_of: Option<Inode>,
    /// For a directory: those that it consists of, oldest first.
    pub members: Vec<Inode>,
}

pub fn resolve_tree(operations: &[&Operation], site_names: &[String]) -> BTreeMap<Location, Item> {
    let mut files: BTreeMap<Inode, Vec<(Timestamp, &FileChange)>> = BTreeMap::new();
    let mut directories: BTreeMap<Inode, Vec<(Timestamp, &DirectoryChange)>> = BTreeMap::new();
    for Operation { inode, stamp, change, .. } in operations {
        match change {
            Change::File(change) => files.entry(*inode).or_default().push((stamp.timestamp, change)),
            Change::Directory(change) => directories.entry(*inode).or_default().push((stamp.timestamp, change)),
            Change::DirectoryAttributes(_)
            | Change::UnionAccess(_)
            | Change::RestrictDirectory(_)
            | Change::ReportUndoneMove { .. }
            | Change::SetPolicy(..) => {}
        }
    }
    let mut items: Vec<Item> = files.into_iter().flat_map(|(inode, changes)| resolve_file(inode, changes)).collect();
    let (mut stacks, mut live) = (BTreeMap::new(), BTreeSet::new());
    for (&inode, changes) in &directories {
        let is_retained =
            |placement: &Placement| changes.iter().all(|(_, change)| change.retracted != Some(placement.timestamp));
        stacks.insert(
            inode,
            changes.iter().filter_map(|(_, change)| change.placement.clone()).filter(is_retained).collect(),
        );
        let is_observed = |token| changes.iter().any(|(_, change)| change.observed_tokens.contains(token));
        if changes.iter().any(|(token, change)| change.adds_token && !is_observed(token)) {
            live.insert(inode);
        }
    }
    let placements = resolve_placements(stacks);
    let roots = items.iter().map(|item| item.literal_location.parent).chain(live.iter().copied());
    let visible = list_visible_directories(&placements, roots.collect());
    let get_creation_time = |inode: &Inode| directories[inode].iter().map(|(timestamp, _)| *timestamp).min();
    let mut unions: BTreeMap<_, Vec<Inode>> = BTreeMap::new();
    visible
        .iter()
        .for_each(|&inode| unions.entry(get_union_key(inode, &placements, &visible)).or_default().push(inode));
    let mut representatives = BTreeMap::from([(Inode::ROOT, Inode::ROOT)]);
    for mut members in unions.into_values() {
        members.sort_by_key(get_creation_time);
        representatives.extend(members.iter().map(|&member| (member, members[0])));
        let Placement { timestamp, location, claimed_at, .. } = placements[&members[0]].clone();
        items.push(Item {
            inode: members[0],
            literal_location: location,
            timestamp: claimed_at.unwrap_or(timestamp.base),
            content: None,
            is_revived: !members.iter().any(|member| live.contains(member)),
            copy_of: None,
            members,
        });
    }
    items.iter_mut().for_each(|item| item.literal_location.parent = representatives[&item.literal_location.parent]);
    name_items(items, site_names)
}

/// The nearest directory from `inode` up that unites with no other by its name, and the names and classes below it.
fn get_union_key(
    inode: Inode,
    placements: &BTreeMap<Inode, Placement>,
    visible: &BTreeSet<Inode>,
) -> (Inode, Vec<(Name, AccessClass)>) {
    let get_parent_key = |location: &Location| get_union_key(location.parent, placements, visible);
    let get_depth = |location: &Location| {
        let path = std::iter::successors(Some(location), |each| Some(&placements.get(&each.parent)?.location));
        path.filter(|each| !each.name.is_empty()).count()
    };
    match placements.get(&inode) {
        Some(Placement { location, .. }) if location.name.is_empty() => get_parent_key(location),
        Some(Placement { location, creation: Some(creation), .. }) => {
            let mut key = get_parent_key(location);
            let is_dissenting = |other: &Placement| {
                other
                    .creation
                    .is_some_and(|each| each.class == creation.class && each.changed_class != creation.changed_class)
                    && !other.creation.is_some_and(|each| each.is_separated())
                    && other.location.name == location.name
                    && get_depth(&other.location) == get_depth(location)
                    && get_parent_key(&other.location) == key
            };
            let changed_class = creation
                .changed_class
                .filter(|_| creation.is_separated() || !visible.iter().any(|other| is_dissenting(&placements[other])));
            key.1.push((location.name.clone(), changed_class.unwrap_or(creation.class).remove_mark()));
            key
        }
        _ => (inode, Vec::new()),
    }
}

/// While any directory is on a cycle, pops the newest placement of that cycle.
pub fn resolve_placements(mut stacks: BTreeMap<Inode, Vec<Placement>>) -> BTreeMap<Inode, Placement> {
    stacks.values_mut().for_each(|stack| stack.sort_by_key(|placement| placement.timestamp));
    loop {
        let get_top = |inode: &Inode| stacks.get(inode).map(|stack| stack.last().expect("a mkdir was popped"));
        let find_cycle = |start: &Inode| {
            let parents = std::iter::successors(Some(*start), |inode| Some(get_top(inode)?.location.parent));
            let path: Vec<_> = parents.skip(1).take(stacks.len()).collect();
            path.contains(start).then_some(path)
        };
        let Some(cycle) = stacks.keys().find_map(find_cycle) else { break };
        let newest = cycle.into_iter().max_by_key(|inode| (get_top(inode).unwrap().timestamp, *inode)).unwrap();
        stacks.get_mut(&newest).unwrap().pop();
    }
    stacks.into_iter().map(|(inode, mut stack)| (inode, stack.pop().unwrap())).collect()
}

/// `pending` and all their ancestors, without the root.
pub fn list_visible_directories(placements: &BTreeMap<Inode, Placement>, mut pending: Vec<Inode>) -> BTreeSet<Inode> {
    let mut visible = BTreeSet::new();
    while let Some(inode) = pending.pop() {
        if inode != Inode::ROOT && visible.insert(inode) {
            pending.push(placements[&inode].location.parent);
        }
    }
    visible
}

struct AddedVersion<'a> {
    content: &'a Content,
    copy_inode: Option<Inode>,
    observed_unlinks: &'a [Timestamp],
}

fn resolve_file(inode: Inode, mut changes: Vec<(Timestamp, &FileChange)>) -> Vec<Item> {
    changes.sort_by_key(|(timestamp, _)| *timestamp);
    let (mut placements, mut versions, mut tombstones) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let (mut removed_placements, mut removed_versions, mut released) = (Vec::new(), Vec::new(), Vec::new());
    let (mut hidden, mut preferred_links) = (Vec::new(), BTreeMap::new());
    let is_replacement = |each: &Tombstone| each.link.pinned_at == Some(each.removed_at);
    let is_unlink = |each: &Tombstone| !is_replacement(each) || each.link.timestamp == each.removed_at;
    let create_first_version = |content| AddedVersion { content, copy_inode: None, observed_unlinks: &[] };
    for (timestamp, change) in changes {
        match change {
            FileChange::Create { location, content, .. } => {
                placements.insert(timestamp, (LinkId::Initial, location));
                versions.insert(timestamp, create_first_version(content));
            }
            FileChange::Link { observed, link_id, location } => {
                removed_placements.extend(observed);
                placements.insert(timestamp, (*link_id, location));
            }
            FileChange::Unlink { observed, tombstone, release } => {
                removed_placements.extend(observed);
                released.extend((*release != Release::None).then_some(tombstone));
                tombstones.insert((timestamp.origin, is_replacement(tombstone), is_unlink(tombstone)), tombstone);
            }
            FileChange::Write { observed, observed_unlinks, content, copy_inode, .. } => {
                removed_versions.extend(observed);
                versions.insert(timestamp, AddedVersion { content, copy_inode: Some(*copy_inode), observed_unlinks });
            }
            FileChange::DetachVersions { observed } | FileChange::DetachCopy { observed, .. } => {
                removed_versions.extend(observed)
            }
            FileChange::HideVersions { .. } | FileChange::RecordLiveLinks { .. } => {
                unreachable!("no call emits {change:?}")
            }
            FileChange::HideBehindPlacement { observed, placement } => {
                hidden.extend(observed.iter().map(|version| (version, placement)))
            }
            FileChange::Pin { placement, link_id, location, target } => {
                placements.insert(*placement, (*link_id, location));
                if let PinTarget::Copy(source) = target {
                    versions.insert(source.version.timestamp, create_first_version(&source.version.content));
                }
            }
            FileChange::PreferLink(link_id) => drop(preferred_links.insert(timestamp.origin, link_id)),
            FileChange::SetAttributes { .. }
            | FileChange::InheritAccess(_)
            | FileChange::Restrict(_)
            | FileChange::Track => {}
        }
    }
    let is_unpinned_replacement = |each: &&Tombstone| {
        each.link.link_id == LinkId::Derived { timestamp: each.removed_at, inode }
            && !placements.contains_key(&each.removed_at)
    };
    let replacements = Vec::from_iter(tombstones.values().copied().filter(is_unpinned_replacement));
    placements.retain(|timestamp, _| !removed_placements.contains(&timestamp));
    versions.retain(|timestamp, _| !removed_versions.contains(&timestamp));
    let has_observed = |tombstone: &Tombstone, version: &Timestamp| {
        tombstone.observed_versions.iter().any(|newest| newest.origin == version.origin && newest >= version)
    };
    let is_released = |version: &Timestamp| released.iter().any(|tombstone| has_observed(tombstone, version));
    let has_unreleased_version = !versions.keys().all(is_released);
    let is_hidden =
        |version: &Timestamp| is_released(version) && placements.keys().all(|each| hidden.contains(&(version, each)));
    let are_all_hidden = versions.keys().all(is_hidden);
    versions.retain(|timestamp, _| are_all_hidden || !is_hidden(timestamp));

    let mut links: BTreeMap<_, _> =
        placements.iter().map(|(timestamp, (id, location))| (*id, (*timestamp, *location))).collect();
    let is_observed = |each: &Tombstone, version: &AddedVersion| {
        let rename = each.link.timestamp;
        version.observed_unlinks.iter().any(|&observed| {
            observed == each.removed_at
                || is_replacement(each) && observed.origin == rename.origin && observed >= rename
        })
    };
    let has_raced = |tombstone: &&Tombstone| {
        let mut unobserved = versions.iter().filter(|(timestamp, _)| !has_observed(tombstone, timestamp));
        unobserved.any(|(_, version)| !is_observed(tombstone, version))
    };
    let is_revived = links.is_empty()
        && has_unreleased_version
        && tombstones.values().filter(|each| !is_replacement(each) || replacements.contains(each)).any(has_raced);
    if is_revived {
        let (_, version) = versions.last_key_value().unwrap();
        let observed = version.observed_unlinks;
        let Tombstone { link, .. } = tombstones
            .values()
            .max_by_key(|each| (is_unlink(each), !observed.contains(&each.removed_at), each.removed_at))
            .unwrap();
        links.insert(link.link_id, (link.timestamp, &link.location));
    }
    let create_item = |(timestamp, location): (Timestamp, &Location)| {
        let content = Some(versions.values().last().expect("a file has no version").content.clone());
        Item {
            inode,
            literal_location: location.clone(),
            timestamp,
            content,
            is_revived,
            copy_of: None,
            members: Vec::new(),
        }
    };
    let mut items = BTreeMap::from_iter(links.iter().map(|(&link_id, &link)| (link_id, create_item(link))));
    for tombstone @ Tombstone { link, .. } in replacements {
        let (head, version) = versions.last_key_value().unwrap();
        let is_ordered = has_observed(tombstone, head) || is_observed(tombstone, version);
        if !is_ordered && !is_released(head) && !links.contains_key(&link.link_id) {
            let backup = links.values().copied().next().filter(|(_, backup)| backup.parent != link.location.parent);
            let backup = backup.filter(|_| !tombstone.observed_versions.contains(&Tombstone::FIXED_LOCATION_MARK));
            let timestamp = Timestamp { sequence: u32::MAX, ..link.timestamp };
            let location = backup.map_or(&link.location, |(_, location)| location);
            items.insert(link.link_id, Item { is_revived: true, ..create_item((timestamp, location)) });
        }
    }
    let mut items = Vec::from_iter(items.into_values());
    for (&timestamp, version) in versions.iter().rev() {
        if !items.is_empty() && items.iter().all(|item| item.content.as_ref() != Some(version.content)) {
            let preferred = preferred_links.get(&timestamp.origin).and_then(|link_id| links.get(link_id));
            items.push(Item {
                inode: version.copy_inode.expect("a first version lost"),
                literal_location: preferred.or(links.values().next()).unwrap().1.clone(),
                timestamp,
                content: Some(version.content.clone()),
                is_revived: false,
                copy_of: Some(inode),
                members: Vec::new(),
            });
        }
    }
    items
}

/// Assigns names over whole directories, without name groups.
fn name_items(mut items: Vec<Item>, site_names: &[String]) -> BTreeMap<Location, Item> {
    items.sort_by_key(|item| {
        let (time, sequence) = (item.timestamp.time as i64, i64::from(item.timestamp.sequence));
        match item.content {
            None => (i32::from(item.is_revived), time, item.timestamp.origin, sequence, item.inode),
            Some(_) => (2 + i32::from(item.copy_of.is_some()), -time, item.timestamp.origin, -sequence, item.inode),
        }
    });
    let (mut tree, mut losers) = (BTreeMap::new(), Vec::new());
    for item in items {
        if item.copy_of.is_some() || item.timestamp.sequence == u32::MAX || tree.contains_key(&item.literal_location) {
            losers.push(item);
        } else {
            tree.insert(item.literal_location.clone(), item);
        }
    }
    for item in losers {
        let (mut number, mut id) = (item.copy_of.unwrap_or(item.inode).0, String::new());
        while number > 0 {
            id.insert(0, char::from_digit((number % 36) as u32, 36).unwrap());
            number /= 36;
        }
        let create_location = |ordinal: u32| {
            let ordinal = if ordinal == 1 { String::new() } else { format!("-{ordinal}") };
            let suffix = format!(".conflict-{}-{id}{ordinal}", site_names[item.timestamp.origin.to_index()]);
            let mut name = String::from_utf8(item.literal_location.name.to_vec()).unwrap();
            while name.len() + suffix.len() > 255 {
                name.pop();
            }
            Location::new(item.literal_location.parent, name + &suffix)
        };
        tree.insert((1..).map(create_location).find(|location| !tree.contains_key(location)).unwrap(), item);
    }
    tree
}
