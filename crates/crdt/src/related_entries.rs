//! The part of a name group on which some names depend, so that the rest of a large group need not be assigned again.
//!
//! Two claims compete only if they have one literal name, if their suffixes have one inode, or if the literal name of one is a
//! name that the other can be given.

use pandofs_runtime::HashSet;

use crate::names::list_suffix_inodes;
use crate::{Claim, Entry, Inode, Name, is_plain_name};

/// After this many passes over a group, all of it counts as related.
const MAX_PASS_COUNT: usize = 6;

#[derive(Default)]
pub(crate) struct RelatedEntries {
    literal_names: HashSet<Name>,
    /// Those in the suffixes that the related claims would get.
    claim_inodes: HashSet<Inode>,
    /// Those that can be in the suffixes of `literal_names`.
    named_inodes: HashSet<Inode>,
}

impl RelatedEntries {
    pub fn from_name(name: &Name) -> Self {
        let mut related = Self::default();
        related.add_name(name);
        related
    }

    pub fn from_claims<'a>(claims: impl IntoIterator<Item = &'a Claim>) -> Self {
        let mut related = Self::default();
        claims.into_iter().for_each(|claim| related.add_claim(claim));
        related
    }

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

    /// Those of `entries`, a whole name group, that are related directly or through others.
    pub fn select_entries(mut self, mut entries: Vec<Entry>) -> Vec<Entry> {
        let mut selected = Vec::new();
        for _ in 0..MAX_PASS_COUNT {
            let start = selected.len();
            selected.extend(entries.extract_if(.., |entry| self.is_related(&entry.claim)));
            if selected.len() == start {
                return selected;
            }
            selected[start..].iter().for_each(|entry| self.add_claim(&entry.claim));
        }
        selected.append(&mut entries);
        selected
    }
}
