//! What users see of a draft's changes to the members of unions.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::View;
use super::reader::Reader;
use crate::related_entries::read_related_entries;
use crate::{
    CollisionChange, Entry, EntryChange, EntrySource, Location, Name, NameGroup, Union, combine_entries, is_plain_name,
};

pub(super) struct VisibleChanges<'a> {
    /// With [normalized](Reader::normalize_location) locations.
    pub entries: Cow<'a, [EntryChange]>,
    pub collisions: Vec<CollisionChange>,
}

impl<V: View> Reader<'_, V> {
    pub fn overlay_changes<'a>(&mut self, changes: &'a [EntryChange]) -> Result<VisibleChanges<'a>, V::Error> {
        let mut groups: BTreeMap<NameGroup, (Arc<Union>, Vec<&EntryChange>)> = BTreeMap::new();
        for change in changes {
            if let Some(union) = self.view.read_parent_union(&change.location)? {
                let group = NameGroup { parent: union.get_representative(), ..change.location.get_group() };
                groups.entry(group).or_insert((union, Vec::new())).1.push(change);
            }
        }
        let mut visible = VisibleChanges { entries: Cow::Borrowed(changes), collisions: Vec::new() };
        for (union, changes) in groups.values() {
            visible.entries.to_mut().retain(|change| !changes.contains(&change));
            visible.collisions.extend(union.update_collisions(changes.iter().copied(), |each| self.read_entry(each))?);
        }
        for (union, changes) in groups.values() {
            let is_independent = matches!(changes[..], [change] if is_plain_name(&change.location.name));
            let overlaid = match is_independent && visible.collisions.is_empty() {
                true => vec![(changes[0].location.name.clone(), changes[0].before.clone(), changes[0].after.clone())],
                false => self.overlay_group(union, changes)?,
            };
            let locate = |name| Location::new(union.get_representative(), name);
            let overlaid = overlaid.into_iter().filter(|(_, before, after)| before != after);
            let overlaid = overlaid.map(|(name, before, after)| EntryChange { location: locate(name), before, after });
            visible.entries.to_mut().extend(overlaid);
        }
        Ok(visible)
    }

    /// Each name that `union` shows in the group of `changes`, with its entries before and after them.
    fn overlay_group(&mut self, union: &Union, changes: &[&EntryChange]) -> Result<Vec<Transition>, V::Error> {
        let changed = changes.iter().flat_map(|change| change.before.iter().chain(&change.after));
        let claims = Vec::from_iter(changed.map(|entry| &entry.claim));
        let before = read_related_entries(self, &union.members, &changes[0].location.name, &claims, self.site_names)?;
        let is_kept = |entry: &&Entry| changes.iter().all(|change| change.before.as_ref() != Some(entry));
        let added = changes.iter().filter_map(|change| change.after.as_ref());
        let after = before.iter().filter(is_kept).chain(added).cloned().collect();
        let mut transitions: BTreeMap<Name, [Option<Entry>; 2]> = BTreeMap::new();
        for (index, entries) in [before, after].into_iter().enumerate() {
            for entry in combine_entries(entries, self.site_names) {
                let transition = transitions.entry(entry.name.clone()).or_default();
                transition[index] = Some(entry);
            }
        }
        Ok(transitions.into_iter().map(|(name, [before, after])| (name, before, after)).collect())
    }
}

type Transition = (Name, Option<Entry>, Option<Entry>);
