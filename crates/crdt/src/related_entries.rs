//! The part of a name group on which some names depend, so that the rest of a large group need not be assigned again.
//!
//! Two claims compete only if they have one literal name, if their suffixes have one inode, or if the literal name of one is a
//! name that the other can be given.

use std::collections::BTreeSet;

use pandofs_runtime::{HashMap, HashSet};

use crate::entries::get_site_name;
use crate::names::list_suffix_inodes;
use crate::{Claim, Entry, EntrySource, GroupEntries, Inode, Location, Name, format_conflict_name, is_plain_name};

/// After this many passes over a group, all of it counts as related.
const MAX_PASS_COUNT: usize = 6;

/// The entries of the directories `members` that decide who gets `name`, and which names `claims` get. All are in one name group.
///
/// Independent reads start before an error is returned, so that a source can fetch them in one round trip.
pub(crate) fn read_related_entries<S: EntrySource>(
    source: &mut S,
    members: &[Inode],
    name: &Name,
    claims: &[&Claim],
    site_names: &[String],
) -> Result<Vec<Entry>, S::Error> {
    let groups = members.iter().map(|&member| source.read_name_group(Location::new(member, name.clone()).get_group()));
    let (mut entries, mut partial_members) = (Vec::new(), Vec::new());
    for (&member, group) in members.iter().zip(Vec::from_iter(groups)) {
        match group? {
            GroupEntries::All(all) => entries.extend(all),
            GroupEntries::Conflicting(conflicting) => {
                entries.extend(conflicting);
                partial_members.push(member);
            }
        }
    }
    let mut related = RelatedEntries::default();
    related.add_name(name);
    claims.iter().for_each(|claim| related.add_claim(claim));
    let (mut selected, mut known) = (related.extract_entries(&mut entries), HashSet::default());
    if partial_members.is_empty() {
        return Ok(selected);
    }
    // Each missing entry has its literal name, and matters only if a related claim can ask for that.
    known.extend(selected.iter().chain(&entries).map(Entry::get_location));
    loop {
        let all_claims = claims.iter().copied().chain(selected.iter().map(|entry| &entry.claim));
        let names = list_candidate_names(all_claims, site_names).into_iter().chain([name.clone()]);
        let locations =
            names.flat_map(|name| partial_members.iter().map(move |&each| Location::new(each, name.clone())));
        let results =
            Vec::from_iter(locations.filter(|each| known.insert(each.clone())).map(|each| source.read_entry(&each)));
        if results.is_empty() {
            return Ok(selected);
        }
        for result in results {
            entries.extend(result?);
        }
        selected.extend(related.extract_entries(&mut entries));
    }
}

/// Each name that one of `claims` can get, whichever of them compete.
fn list_candidate_names<'a>(claims: impl Iterator<Item = &'a Claim>, site_names: &[String]) -> BTreeSet<Name> {
    let (mut ordinal_counts, mut suffixes) = (HashMap::<Inode, u32>::default(), BTreeSet::new());
    for claim in claims {
        let (name, inode) = (&claim.location.name, claim.get_suffix_inode());
        suffixes.insert((name, get_site_name(claim, site_names), inode));
        let named_inodes = list_suffix_inodes(name).filter(|_| !is_plain_name(name));
        named_inodes.chain([inode]).for_each(|inode| *ordinal_counts.entry(inode).or_default() += 1);
    }
    let mut names = BTreeSet::new();
    for (name, site_name, inode) in suffixes {
        names.insert(name.clone());
        names.extend((1..=ordinal_counts[&inode]).map(|ordinal| format_conflict_name(name, site_name, inode, ordinal)));
    }
    names
}

#[derive(Default)]
struct RelatedEntries {
    literal_names: HashSet<Name>,
    /// Those in the suffixes that the related claims would get.
    claim_inodes: HashSet<Inode>,
    /// Those that can be in the suffixes of `literal_names`.
    named_inodes: HashSet<Inode>,
}

impl RelatedEntries {
    fn add_name(&mut self, name: &Name) {
        if self.literal_names.insert(name.clone()) && !is_plain_name(name) {
            self.named_inodes.extend(list_suffix_inodes(name));
        }
    }

    fn add_claim(&mut self, claim: &Claim) {
        self.add_name(&claim.location.name);
        self.claim_inodes.insert(claim.get_suffix_inode());
    }

    fn is_related(&self, claim: &Claim) -> bool {
        let (name, inode) = (&claim.location.name, claim.get_suffix_inode());
        self.claim_inodes.contains(&inode)
            || self.named_inodes.contains(&inode)
            || self.literal_names.contains(name)
            || list_suffix_inodes(name).any(|inode| self.claim_inodes.contains(&inode))
    }

    /// Takes those of `entries` that are related directly or through others.
    fn extract_entries(&mut self, entries: &mut Vec<Entry>) -> Vec<Entry> {
        let mut selected = Vec::new();
        for _ in 0..MAX_PASS_COUNT {
            let start = selected.len();
            selected.extend(entries.extract_if(.., |entry| self.is_related(&entry.claim)));
            if selected.len() == start {
                return selected;
            }
            selected[start..].iter().for_each(|entry| self.add_claim(&entry.claim));
        }
        selected.append(entries);
        selected
    }
}
