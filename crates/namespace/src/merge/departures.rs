//! Step 1 on the topology shard: finds the races between the [`PathChange`]s of a cut and those of other directories.
//!
//! A departure of the cut can race a change above its former parent, and a change of the cut can race a committed departure below
//! its directory. A computation walks both ways, and the merge then takes the shared path change lock of each visited directory. The search
//! continues from those that a local call has changed meanwhile, until it needs no further lock. So a local change there either precedes
//! the end of the search, which has its row, or follows the merge, and acts on the merged tree.

use std::{iter, mem};

use pandofs_crdt::{
    DepartureGraph, Inode, PREFETCH_COUNT, PathChange, Relocation, Timestamp, Topology, list_newest_timestamps,
};
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockId, LockMode, LockSet, VersionVector, Write, WriteBatch};
use pandofs_transport::SiteId;

use super::topology::Draft;
use crate::application::NodeState;
use crate::locks::{DEPARTURE_LOCK, get_path_change_lock};
use crate::path_changes::write_path_change;
use crate::rows::RowKey;
use crate::topology_worker::JobTopology;

/// The unit of [`crate::NamespaceOptions::max_inline_regrouping_count`].
const CHANGES_PER_VISIT_LIMIT: usize = 1024;

/// Stores the changes of the cut, and returns the relocations by their races. `narrowings` are those of the data shards.
pub(super) async fn find_relocations(
    state: &NodeState,
    step: &mut JobStep,
    draft: &mut Draft,
    narrowings: Vec<PathChange>,
) -> Result<Vec<Relocation>, JobAborted> {
    let mut changes = mem::take(&mut draft.races.path_changes);
    changes.extend(narrowings);
    if changes.is_empty() && draft.list_relocations().next().is_none() {
        return Ok(Vec::new());
    }
    let (sites, max_inline_count) = (state.list_sites(), state.get_max_inline_regrouping_count());
    let mut search = Search { draft: mem::take(draft), changes, max_inline_count, ..Search::default() };
    search = step.run_computation(move || search.add_starts(sites)).await?;
    let commits = state.topology_worker.record_commits();
    loop {
        let transactions = commits.take_transactions();
        if !search.has_pending_directories() && transactions.is_empty() {
            break;
        }
        let continue_search = move |copy: &mut JobTopology| {
            transactions.iter().for_each(|writes| search.add_local_changes(writes));
            (search.visit_directories(copy), search)
        };
        let locks;
        (locks, search) = state.topology_worker.run_computation(step, continue_search).await?;
        if search.has_pending_directories() {
            step.offload_computations()?;
            search.max_inline_count = usize::MAX;
        } else if locks.get_count() == 0 {
            break;
        }
        step.lock_set(locks).await?;
    }
    let (relocations, writes);
    (*draft, relocations, writes) =
        state.topology_worker.run_computation(step, |copy| search.finish(&copy.topology)).await?;
    step.write_all(writes);
    Ok(relocations)
}

#[derive(Default)]
struct Search {
    draft: Draft,
    /// Those of the cut.
    changes: Vec<PathChange>,
    /// For each site, the time through which all `changes` have observed its operations.
    observed: VersionVector,
    /// The sources of the relocations of each directory.
    former_parents: HashMap<Inode, Vec<Inode>>,
    /// Those of the cut, and the committed ones that can have raced one of `changes`.
    departures: Vec<PathChange>,
    graph: DepartureGraph,
    downward: Walk,
    upward: Walk,
    /// The downward walk is replaced by a check of all departures once it has visited this many more directories than there are.
    extra_visit_count: usize,
    has_all_departures: bool,
    locked: HashSet<Inode>,
    new_locks: Vec<(LockId, LockMode)>,
    /// A computation stops after this many visits, because it can be running on the event loop.
    max_inline_count: usize,
}

#[derive(Default)]
struct Walk {
    reached: HashSet<Inode>,
    pending: Vec<Inode>,
}

impl Walk {
    fn add_directory(&mut self, directory: Inode) {
        self.pending.extend(self.reached.insert(directory).then_some(directory));
    }

    /// The indexes are ordered by inode, so sorted lookups mostly hit the cache.
    fn take_level(&mut self, limit: usize) -> Vec<Inode> {
        let mut level = self.pending.split_off(self.pending.len().saturating_sub(limit));
        level.sort_unstable();
        level
    }
}

impl Search {
    fn add_starts(mut self, sites: impl Iterator<Item = SiteId>) -> Self {
        let compute_time = |site| {
            let remote = self.changes.iter().filter(|change| change.timestamp.origin != site);
            remote.filter_map(|change| Some(change.context.as_ref()?.merged.get(site))).min().unwrap_or(u64::MAX)
        };
        self.observed = sites.map(|site| (site, compute_time(site))).collect();
        self.upward.reached.insert(Inode::ROOT);
        for change in &self.changes {
            self.downward.add_directory(change.directory);
            change.former_parent.into_iter().for_each(|parent| self.upward.add_directory(parent));
        }
        for Relocation { inode, sources, .. } in self.draft.list_relocations() {
            self.downward.add_directory(*inode);
            sources.iter().for_each(|&source| self.upward.add_directory(source));
            self.former_parents.entry(*inode).or_default().extend(sources);
        }
        self.departures = self.changes.iter().filter(|change| change.former_parent.is_some()).cloned().collect();
        self.extra_visit_count = self.max_inline_count + self.downward.pending.len();
        self.max_inline_count *= 1 + self.changes.len() / CHANGES_PER_VISIT_LIMIT;
        self
    }

    fn has_pending_directories(&self) -> bool {
        !self.downward.pending.is_empty() || !self.upward.pending.is_empty()
    }

    /// `writes` are those of a transaction that the search can have missed.
    fn add_local_changes(&mut self, writes: &WriteBatch) {
        for write in writes.iter() {
            if let Write::Put { key, .. } = write
                && let Some(RowKey::PathChange { timestamp, directory, former_parent }) = RowKey::decode(key)
            {
                if former_parent
                    .is_some_and(|parent| self.has_all_departures || self.downward.reached.contains(&parent))
                {
                    self.add_departure(PathChange { directory, former_parent, timestamp, context: None });
                }
                self.upward.pending.extend(self.upward.reached.get(&directory));
            }
        }
    }

    /// Ignores a committed `departure` that all changes of the cut have observed.
    fn add_departure(&mut self, departure: PathChange) {
        if departure.timestamp.time > self.observed.get(departure.timestamp.origin) {
            if !self.has_all_departures {
                self.downward.add_directory(departure.directory);
            }
            departure.former_parent.into_iter().for_each(|parent| self.upward.add_directory(parent));
            self.departures.push(departure);
        }
    }

    fn lock_directory(&mut self, directory: Inode) {
        self.new_locks
            .extend(self.locked.insert(directory).then(|| (get_path_change_lock(directory), LockMode::Shared)));
    }

    /// Returns the locks that the job needs and has not been given before.
    fn visit_directories(&mut self, copy: &JobTopology) -> LockSet {
        let mut remaining_count = self.max_inline_count;
        let visit_limit = self.extra_visit_count + copy.path_changes.get_departure_count();
        while self.has_pending_directories() && remaining_count > 0 {
            let is_downward = !self.downward.pending.is_empty();
            let level = if is_downward { &mut self.downward } else { &mut self.upward }.take_level(remaining_count);
            remaining_count -= level.len();
            for directories in level.chunks(PREFETCH_COUNT) {
                copy.topology.prefetch_children(directories);
                for &directory in directories {
                    if is_downward {
                        self.visit_children(copy, directory, visit_limit)
                    } else {
                        self.visit_parents(copy, directory)
                    }
                }
            }
        }
        mem::take(&mut self.new_locks).into_iter().collect()
    }

    fn visit_children(&mut self, copy: &JobTopology, directory: Inode, visit_limit: usize) {
        let JobTopology { topology, index, path_changes, .. } = copy;
        if self.has_all_departures {
            return;
        }
        let children = topology.list_visible_children(directory).chain(index.list_deleted_children(directory));
        let members = topology.get_members(&directory).iter().copied().filter(|&member| member != directory);
        for related in children.chain(members) {
            self.downward.add_directory(related);
            self.lock_directory(related);
            if self.downward.reached.len() >= visit_limit {
                probe!("namespace.all_departures_checked");
                self.has_all_departures = true;
                self.downward.pending.clear();
                self.new_locks.push((DEPARTURE_LOCK, LockMode::Exclusive));
                return path_changes.list_departures(None).for_each(|departure| self.add_departure(departure));
            }
        }
        path_changes.list_departures(Some(directory)).for_each(|departure| self.add_departure(departure));
    }

    fn visit_parents(&mut self, JobTopology { topology, path_changes, .. }: &JobTopology, directory: Inode) {
        self.lock_directory(directory);
        let members = topology.get_members(&directory).iter().filter(|&&member| member != directory);
        let others = members.chain(self.former_parents.get(&directory).into_iter().flatten()).copied();
        for above in others.chain(self.draft.get_merged_parent(topology, directory)) {
            self.graph.dependents.entry(above).or_default().push(directory);
            self.upward.add_directory(above);
        }
        self.graph.changes.extend(path_changes.list_changes(directory));
    }

    /// Returns the draft, the relocations, and the rows of the changes.
    fn finish(self, topology: &Topology) -> (Draft, Vec<Relocation>, WriteBatch) {
        let Self { draft, changes, departures, mut graph, upward, .. } = self;
        graph.changes.extend(changes.iter().filter(|change| upward.reached.contains(&change.directory)).cloned());
        for departure in departures {
            let target = draft.get_merged_parent(topology, departure.directory);
            graph.departures.extend(target.map(|target| (departure, target)));
        }
        let mut writes = WriteBatch::default();
        for change in changes.iter().chain(&list_race_departures(topology, &draft, &graph.changes)) {
            write_path_change(change, &mut |write| writes.push(write));
        }
        (draft, graph.list_relocations(), writes)
    }
}

/// A site shows a directory in the parent of a lost move until it has the winning one, and in that of an undone move until it
/// has the other moves of the cycle. A later change of that parent can race those. `changes` include all above such parents.
fn list_race_departures(topology: &Topology, draft: &Draft, changes: &[PathChange]) -> Vec<PathChange> {
    let create_departure = |relocation: &Relocation, timestamp| PathChange {
        directory: relocation.inode,
        former_parent: Some(relocation.sources[0]),
        timestamp,
        context: None,
    };
    let mut departures =
        Vec::from_iter(draft.races.lost_moves.iter().map(|lost| create_departure(lost, lost.causes[1])));
    let mut timestamps: HashMap<Inode, Vec<Timestamp>> = HashMap::default();
    for change in changes.iter().take_while(|_| !draft.get_cycle_relocations().is_empty()) {
        timestamps.entry(change.directory).or_default().push(change.timestamp);
    }
    for relocation in draft.get_cycle_relocations() {
        let ancestors = iter::successors(Some(relocation.sources[0]), |&each| draft.get_merged_parent(topology, each));
        let members = ancestors.take_while(|&ancestor| ancestor != relocation.inode);
        let newest = list_newest_timestamps(members.filter_map(|member| timestamps.get(&member)).flatten().copied());
        departures.extend(newest.into_iter().map(|timestamp| create_departure(relocation, timestamp)));
    }
    departures
}
