//! Finds the directories that have left a parent while another site changed who can reach that parent.
//!
//! No record sees both calls: one changes an ancestor, and the other moves a descendant. The site that changed the ancestor has
//! still shown the descendant below it, and can have written there.

use std::cmp::{self, Reverse};
use std::collections::BTreeMap;

use pandofs_runtime::{HashMap, HashSet};
use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::{OperationContext, Relocation};
use crate::{Change, Inode, Operation, Timestamp};

/// An operation that can change who reaches the contents of `directory`: a *departure*, after which it has another parent, or a
/// *narrowing*, after which fewer users can search it. The report of an undone move counts as a narrowing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathChange {
    pub directory: Inode,
    /// `None` for a narrowing.
    pub former_parent: Option<Inode>,
    pub timestamp: Timestamp,
    /// `None` if it was committed before the current merge, so that it has observed no operation of that merge.
    pub context: Option<OperationContext>,
}

impl PathChange {
    /// `context` is that of `operation`. Of the changes of directory attributes, only a narrowing has one.
    pub fn list_from_operation(operation: &Operation, context: &OperationContext) -> impl Iterator<Item = Self> {
        let (own_change, popped_parents) = match (&operation.change, operation.touched_parents) {
            (Change::Directory(_), [Some(source), Some(_)]) => (Some(Some(source)), &context.parents[..]),
            (Change::Directory(_), _) => (None, &context.parents[..]),
            (Change::DirectoryAttributes(_) | Change::ReportUndoneMove { .. }, _) => (Some(None), &[][..]),
            _ => (None, &[][..]),
        };
        let (directory, timestamp) = (operation.inode, operation.stamp.timestamp);
        let former_parents = own_change.into_iter().chain(popped_parents.iter().copied().map(Some));
        former_parents.map(move |former_parent| Self {
            directory,
            former_parent,
            timestamp,
            context: Some(context.clone()),
        })
    }

    fn has_observed(&self, other: &Self) -> bool {
        self.context.as_ref().is_some_and(|context| context.has_observed(self.timestamp, other.timestamp))
    }

    /// Whether `self` is older than `other`, or both were committed, so that an earlier merge has compared them.
    fn is_settled_with(&self, other: &Self) -> bool {
        self.context.is_none() && other.context.is_none() || other.has_observed(self)
    }
}

/// The part of the merged tree above the former parents of `departures`.
#[derive(Default)]
pub struct DepartureGraph {
    /// Each with the parent that its directory has in the merged tree.
    pub departures: Vec<(PathChange, Inode)>,
    /// The changes of the directories in the graph.
    pub changes: Vec<PathChange>,
    /// For each directory, those whose access depends on it: its children, the other members of its union, and those that a
    /// race of this merge takes out of it.
    pub dependents: HashMap<Inode, Vec<Inode>>,
}

impl DepartureGraph {
    /// One for each departure that has raced a change of its former parent, or of a directory above that. Such a departure passes
    /// the change on, because the site of the change has shown the departed directory in its former place.
    pub fn list_relocations(&self) -> Vec<Relocation> {
        let mut departure_indexes: HashMap<Inode, Vec<usize>> = HashMap::default();
        for (index, (departure, _)) in self.departures.iter().enumerate() {
            departure.former_parent.iter().for_each(|&parent| departure_indexes.entry(parent).or_default().push(index));
        }
        let mut changes = Vec::from_iter(&self.changes);
        let get_group = |change: &PathChange| (change.timestamp.origin, change.context.is_some());
        changes.sort_by_key(|change| (get_group(change), Reverse(change.timestamp)));
        let mut relocations = BTreeMap::new();
        for changes in changes.chunk_by(|left, right| get_group(left) == get_group(right)) {
            // An older change of the same site finds nothing new where a newer one has been, unless it races a departure that the
            // newer one has observed. `observed` has the newest of those departures for each site.
            let (mut visited, mut observed) = (HashSet::default(), BTreeMap::<SiteId, &PathChange>::new());
            for change in changes {
                if !observed.values().all(|departure| change.has_observed(departure)) {
                    (visited, observed) = Default::default();
                }
                let mut pending = vec![change.directory];
                while let Some(directory) = pending.pop() {
                    if !visited.insert(directory) {
                        continue;
                    }
                    pending.extend(self.dependents.get(&directory).into_iter().flatten());
                    for &index in departure_indexes.get(&directory).into_iter().flatten() {
                        let (departure, target) = &self.departures[index];
                        if change.is_settled_with(departure) {
                            continue;
                        }
                        if change.has_observed(departure) {
                            let newest = observed.entry(departure.timestamp.origin).or_insert(departure);
                            *newest = cmp::max_by_key(*newest, departure, |each| each.timestamp);
                            continue;
                        }
                        pending.push(departure.directory);
                        let create_relocation = || Relocation {
                            inode: departure.directory,
                            sources: smallvec![directory],
                            target: *target,
                            causes: smallvec![departure.timestamp],
                        };
                        relocations.entry(index).or_insert_with(create_relocation).add_cause(change.timestamp);
                    }
                }
            }
        }
        relocations.into_values().filter(|each| !each.sources.contains(&each.target)).collect()
    }
}

#[cfg(test)]
mod tests {
    use pandofs_runtime::hash::mix_bits;

    use super::*;

    fn create_graph(seed: u64) -> DepartureGraph {
        let mut counter = seed << 32;
        let mut draw = |limit: u64| {
            counter += 1;
            mix_bits(counter) % limit
        };
        let mut graph = DepartureGraph::default();
        (2..12).for_each(|child| graph.dependents.entry(Inode(draw(child))).or_default().push(Inode(child)));
        for time in 1..20 {
            let timestamp = Timestamp { time, origin: SiteId(draw(3) as u16), sequence: 0 };
            let merged = (0..3).map(|site| (SiteId(site), draw(time))).collect();
            let context = (draw(4) > 0).then(|| OperationContext { merged, ..OperationContext::default() });
            let former_parent = (draw(4) > 0).then(|| Inode(draw(12)));
            let change = PathChange { directory: Inode(draw(12)), former_parent, timestamp, context };
            graph.departures.extend(former_parent.map(|_| (change.clone(), Inode(12))));
            graph.changes.push(change);
        }
        graph
    }

    /// The causes of each departure.
    fn list_causes(graph: &DepartureGraph) -> impl Iterator<Item = (Timestamp, Timestamp)> {
        let relocations = graph.list_relocations().into_iter();
        relocations.flat_map(|Relocation { causes, .. }| (1..causes.len()).map(move |index| (causes[0], causes[index])))
    }

    #[test]
    fn shared_walks_find_the_newest_causes_that_separate_walks_find() {
        for seed in 0..2000 {
            let mut graph = create_graph(seed);
            let get_entry = |(departure, cause): (Timestamp, Timestamp)| ((departure, cause.origin), cause);
            let (actual, mut expected) = (BTreeMap::from_iter(list_causes(&graph).map(get_entry)), BTreeMap::new());
            for change in std::mem::take(&mut graph.changes) {
                graph.changes = vec![change];
                expected.extend(list_causes(&graph).map(get_entry));
            }
            assert_eq!(actual, expected, "seed {seed}");
        }
    }
}
