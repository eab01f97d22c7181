//! Which sites can exchange writes, directly or through relays.

use std::collections::BTreeSet;

use crate::SiteReport;

/// A site that does not answer or is being retired has no links and is in no group, so it neither relays nor counts as cut off.
pub(crate) struct Links<'a> {
    /// The pairs of site names of which either does not hear the other, in both orders.
    pub cut_pairs: BTreeSet<(&'a str, &'a str)>,
    /// The sets of sites that working links connect, largest first.
    pub groups: Vec<Vec<&'a str>>,
}

impl<'a> Links<'a> {
    pub fn new(sites: &'a [SiteReport]) -> Self {
        let retiring = Vec::from_iter(sites.iter().flat_map(|site| site.unfinished_retirements.iter().flatten()));
        let answering = || sites.iter().filter(|site| site.silent_sites.is_some() && !retiring.contains(&&site.name));
        let is_silent = |listener: &SiteReport, peer: &SiteReport| {
            listener.silent_sites.iter().flatten().any(|name| *name == peer.name)
        };
        let pairs = answering().flat_map(|first| answering().map(move |second| (first, second)));
        let cut_pairs = pairs.filter(|(first, second)| is_silent(first, second) || is_silent(second, first));
        let cut_pairs = BTreeSet::from_iter(cut_pairs.map(|(first, second)| (&*first.name, &*second.name)));
        let mut groups: Vec<Vec<&str>> = Vec::new();
        for name in answering().map(|site| &*site.name) {
            let linked =
                groups.extract_if(.., |group| group.iter().any(|&member| !cut_pairs.contains(&(member, name))));
            let joined = linked.flatten().chain([name]).collect();
            groups.push(joined);
        }
        groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
        Self { cut_pairs, groups }
    }

    pub fn are_connected(&self, first: &str, second: &str) -> bool {
        self.groups.iter().any(|group| group.contains(&first) && group.contains(&second))
    }
}
