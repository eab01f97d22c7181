//! Step 1 on the topology shard: finds the races between the [`PathChange`]s of a cut and those of other directories.
//!
//! A race matters only for a departure that is *exposing*: in the merged tree, its former parent can exclude a user whom its parent
//! admits. The [search accesses](crate::search_access) tell that, so races are searched only above these *candidates*:
//!
//! - the exposing departures of the cut, and the stored ones whose [`CheckState`] says so and that are below a change of the cut;
//! - all departures below a directory that has gained a barrier since the previous search, or that this merge can restrict.
//!
//! The merge takes the shared path change lock of each directory above a departure of the cut, and of those that it walks down to. The
//! search continues from those that a local call has changed meanwhile, until it needs no further lock. So a local change there either
//! precedes the end of the search, which has its row, or follows the merge, and acts on the merged tree. A local departure elsewhere
//! removes only barriers that its call could see, and one that gains no barrier can [pass the merge](crate::passing_moves).

use std::collections::hash_map::Entry;
use std::ops::ControlFlow;
use std::{mem, slice};

use pandofs_crdt::{
    DepartureGraph, Inode, PREFETCH_COUNT, PathChange, Relocation, SearchAccess, Timestamp, UnionChange,
    list_newest_timestamps,
};
use pandofs_runtime::{HashMap, HashSet, count, probe};
use pandofs_store::{CutOrigin, JobAborted, JobStep, LockId, LockMode, LockSet, VersionVector, WriteBatch};
use pandofs_transport::SiteId;

use super::merged_tree::{MergedTree, MergedUnions};
use super::openings::{OpeningInput, list_concurrent_ranges};
use super::topology::Draft;
use crate::application::NodeState;
use crate::locks::{DEPARTURE_LOCK, get_barrier_change_lock, get_path_change_lock};
use crate::passing_moves::lock_paths;
use crate::path_changes::{CheckState, PathChangeKey, has_unobserved_changes, write_path_change};
use crate::search_access::write_search_access;
use crate::topology_worker::JobTopology;

/// The unit of [`crate::NamespaceOptions::max_inline_regrouping_count`].
const CHANGES_PER_VISIT_LIMIT: usize = 1024;

#[derive(Default)]
pub(super) struct Findings {
    /// Those that can need a restriction.
    pub relocations: Vec<Relocation>,
    /// The directories whose `SearchAccess` row the search has lacked.
    pub missing_accesses: Vec<Inode>,
    /// If a part of the cut has not observed an opening of this site.
    pub opening_input: Option<OpeningInput>,
    compared_count: usize,
}

/// What step 0 has found on any shard, beside the [`Draft`].
#[derive(Default)]
pub(super) struct ShardFindings {
    pub narrowings: Vec<PathChange>,
    /// Each is that of the cut's operations alone.
    pub accesses: Vec<(Inode, SearchAccess)>,
    pub file_relocations: Vec<Relocation>,
}

/// Stores the changes of the cut.
pub(super) async fn find_relocations(
    state: &NodeState,
    step: &mut JobStep,
    draft: &mut Draft,
    ShardFindings { narrowings, accesses, file_relocations }: ShardFindings,
) -> Result<Findings, JobAborted> {
    let mut changes = mem::take(&mut draft.races.path_changes);
    changes.extend(narrowings);
    let has_relocations = draft.list_relocations().chain(&file_relocations).next().is_some();
    let store = state.store.upgrade().ok_or(JobAborted)?;
    let origins = step.list_cut_origins()?;
    let has_unobserved = store.router.network.get_protocol_gate().is_open() && has_unobserved_changes(state, &origins);
    if changes.is_empty() && accesses.is_empty() && draft.is_empty() && !has_relocations && !has_unobserved {
        return Ok(Findings::default());
    }
    let origins = has_unobserved.then_some((store.site, origins));
    let search = Search { draft: mem::take(draft), changes, file_relocations, origins, ..Search::default() };
    let findings;
    (*draft, findings) = run_search(state, step, search, accesses).await?;
    Ok(findings)
}

/// Whether a maintenance job should [check the local changes](check_local_changes). The first merge after a partition would otherwise
/// check all those of the partition.
pub(crate) fn has_many_unchecked_changes(state: &NodeState) -> bool {
    let count = state.topology_worker.try_access_copy(|copy| copy.path_changes.get_unchecked_count());
    count.is_some_and(|count| count > state.get_max_inline_regrouping_count())
}

/// The search of an empty cut. It finds no race, because the stored changes have been compared with each other.
pub(crate) async fn check_local_changes(state: &NodeState, step: &mut JobStep) -> Result<(), JobAborted> {
    probe!("namespace.local_changes_checked_without_merge");
    run_search(state, step, Search::default(), Vec::new()).await.map(drop)
}

async fn run_search(
    state: &NodeState,
    step: &mut JobStep,
    mut search: Search,
    accesses: Vec<(Inode, SearchAccess)>,
) -> Result<(Draft, Findings), JobAborted> {
    search.max_inline_count = state.get_max_inline_regrouping_count();
    let (mut cut, mut start_count) = (Some((Vec::from_iter(state.list_sites()), accesses)), 0);
    let (draft, findings, writes) = loop {
        let cut = cut.take();
        let continue_search = move |copy: &mut JobTopology| {
            cut.into_iter().for_each(|(sites, accesses)| search.add_cut(sites, accesses));
            let locks = search.visit_directories(copy);
            // The directories above a candidate can be any number.
            let needs_thread =
                !search.is_started || !search.candidates.is_empty() || !search.downward.pending.is_empty();
            let needs_thread = needs_thread && search.max_inline_count < usize::MAX;
            match needs_thread || !locks.is_empty() {
                true => ControlFlow::Continue((search, locks, needs_thread)),
                false => ControlFlow::Break(search.finish(copy)),
            }
        };
        let (locks, needs_thread);
        (search, locks, needs_thread) = match state.topology_worker.run_computation(step, continue_search).await? {
            ControlFlow::Continue(output) => output,
            ControlFlow::Break(output) => break output,
        };
        if needs_thread {
            step.offload_computations()?;
            search.max_inline_count = usize::MAX;
        }
        lock_paths(state, step, locks).await?;
        if mem::replace(&mut start_count, search.starts.len()) < start_count {
            probe!("namespace.subtrees_searched");
            count!("merges.subtree_searches");
        }
    };
    probe!("namespace.departures_compared" if findings.compared_count > 0);
    count!("merges.compared_departures", findings.compared_count);
    step.write_all(writes);
    Ok((draft, findings))
}

#[derive(Default)]
struct Search {
    draft: Draft,
    tree: MergedTree,
    /// Those of the cut, sorted by directory.
    changes: Vec<PathChange>,
    file_relocations: Vec<Relocation>,
    /// This site and the origins of the cut, if those can have raced an opening.
    origins: Option<(SiteId, Vec<CutOrigin>)>,
    /// By directory. Only the downward walk needs them.
    descendants: Option<HashMap<Inode, Descendants>>,
    /// For each site, the time through which all `changes` have observed its operations.
    observed: VersionVector,
    /// For each site, the time of the newest stored departure that the search has found to be exposing.
    last_exposing_times: VersionVector,
    is_started: bool,
    candidates: HashSet<Candidate>,
    /// The stored rows that were [`CheckState::Unchecked`].
    checked: HashSet<PathChangeKey>,
    downward: Walk,
    /// The downward walk is replaced by a check of all departures once it has visited this many more directories than there are.
    extra_visit_count: usize,
    has_all_departures: bool,
    starts: HashSet<Inode>,
    /// The directories that are locked together with their ancestors, each with the computation that has asked for that. A move of one
    /// that commits after the next computation has passed the merge, and has locked its new ancestors itself.
    upward: HashMap<Inode, usize>,
    computation_count: usize,
    locked: HashSet<Inode>,
    locked_targets: HashSet<Inode>,
    new_locks: Vec<(LockId, LockMode)>,
    writes: WriteBatch,
    /// A computation stops after this many visits, because it can be running on the event loop.
    max_inline_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Candidate {
    /// An index into [`Search::changes`].
    Merged(usize),
    Stored(PathChangeKey),
}

/// What the cut adds below a directory.
#[derive(Default)]
struct Descendants {
    children: Vec<Inode>,
    /// Indexes into [`Search::changes`].
    departures: Vec<usize>,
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
    fn add_cut(&mut self, sites: Vec<SiteId>, accesses: Vec<(Inode, SearchAccess)>) {
        let compute_time = |site| {
            let remote = self.changes.iter().filter(|change| change.timestamp.origin != site);
            remote.filter_map(|change| Some(change.context.as_ref()?.merged.get(site))).min().unwrap_or(u64::MAX)
        };
        self.observed = sites.into_iter().map(|site| (site, compute_time(site))).collect();
        self.changes.sort_by_key(|change| change.directory);
        self.tree = MergedTree::new(&self.draft);
        for (directory, access) in accesses {
            let access = self.draft.is_new(directory).then_some(access);
            self.tree.set_access(directory, access);
            write_search_access(directory, access, &mut |write| self.writes.push(write));
            if access.is_none() {
                self.lock_directory(directory);
                self.add_start(directory);
            }
        }
        self.extra_visit_count = self.max_inline_count + self.changes.len();
        self.max_inline_count *= 1 + self.changes.len() / CHANGES_PER_VISIT_LIMIT;
    }

    /// Returns the locks that the job needs and has not been given before.
    fn visit_directories(&mut self, copy: &JobTopology) -> LockSet {
        self.computation_count += 1;
        if self.is_started {
            self.add_local_changes(copy);
        } else if copy.path_changes.get_marked_count() <= self.max_inline_count {
            self.add_starts(copy);
        } else {
            return LockSet::default();
        }
        let mut remaining_count = self.max_inline_count;
        let visit_limit = self.extra_visit_count + copy.path_changes.get_departure_count();
        while !self.downward.pending.is_empty() && remaining_count > 0 {
            let level = self.downward.take_level(remaining_count);
            remaining_count -= level.len();
            for directories in level.chunks(PREFETCH_COUNT) {
                copy.topology.prefetch_children(directories);
                directories.iter().for_each(|&directory| self.visit_children(copy, directory, visit_limit));
            }
        }
        self.lock_targets(copy);
        for directory in Vec::from_iter(self.tree.list_missing_accesses()) {
            self.lock_directory(directory);
        }
        mem::take(&mut self.new_locks).into_iter().collect()
    }

    fn add_starts(&mut self, copy: &JobTopology) {
        self.is_started = true;
        let draft = mem::take(&mut self.draft);
        let changes_access = |change: &&UnionChange| {
            let members = change.after.as_ref().map_or(slice::from_ref(&change.inode), |union| &union.members);
            let before = self.tree.combine_members(copy, copy.topology.get_members(&change.inode));
            before == SearchAccess::Unknown || before != self.tree.combine_members(copy, members)
        };
        for change in Vec::from_iter(draft.get_effects().unions.iter().filter(changes_access)) {
            self.tree.set_access(change.inode, Some(SearchAccess::Unknown));
            self.add_start(change.inode);
        }
        for (directory, parent) in draft.list_merged_parents() {
            let previous = copy.topology.get_parent(directory).filter(|&previous| previous != parent);
            let differs = |previous| {
                self.tree.can_exclude_more(copy, parent, previous) || self.tree.can_exclude_more(copy, previous, parent)
            };
            if previous.is_some_and(differs) {
                self.add_start(directory);
            }
        }
        for relocation in draft.list_relocations() {
            relocation.sources.iter().for_each(|&source| self.lock_ancestors(copy, source));
            if self.is_relocation_exposing(copy, relocation) {
                self.add_start(relocation.inode);
            }
        }
        self.draft = draft;
        for relocation in self.file_relocations.clone() {
            relocation.sources.iter().for_each(|&source| self.lock_ancestors(copy, source));
            // This finds the missing accesses while the job can still lock them.
            self.is_leaving_barrier(copy, &relocation);
        }
        for index in 0..self.changes.len() {
            let key = PathChangeKey::new(&self.changes[index]);
            key.former_parent.into_iter().for_each(|parent| self.lock_ancestors(copy, parent));
            if self.is_exposing(copy, key) {
                self.add_candidate(Candidate::Merged(index));
            }
        }
        let mut newly_exposing = Vec::new();
        for key in copy.path_changes.list_unchecked() {
            self.check_stored_change(copy, key);
            newly_exposing.extend((self.is_unobserved(key) && self.is_exposing(copy, key)).then_some(key));
        }
        let observed = self.observed.clone();
        let list_exposing = || copy.path_changes.list_exposing(&observed).chain(newly_exposing.iter().copied());
        let departures = self.find_departures_below_cut(copy, list_exposing().map(drop));
        for key in departures.unwrap_or_else(|| list_exposing().collect()) {
            if self.is_unobserved(key) && self.is_exposing(copy, key) {
                self.add_candidate(Candidate::Stored(key));
            }
        }
    }

    /// The stored departures that a change of the cut can reach, also by way of others. A stored one races no other change.
    /// `None` if that takes more visits than `budget` has elements.
    fn find_departures_below_cut(
        &self,
        copy: &JobTopology,
        mut budget: impl Iterator<Item = ()>,
    ) -> Option<Vec<PathChangeKey>> {
        let JobTopology { topology, index, path_changes, .. } = copy;
        let (mut walk, mut departures) = (Walk::default(), Vec::new());
        budget.next()?;
        let moved = self
            .draft
            .list_merged_parents()
            .filter(|&(directory, parent)| topology.get_parent(directory).is_some_and(|previous| previous != parent));
        let changed = self.changes.iter().map(|change| change.directory).chain(moved.map(|(directory, _)| directory));
        changed.chain(self.draft.list_relocations().map(|each| each.inode)).for_each(|each| walk.add_directory(each));
        while let Some(directory) = walk.pending.pop() {
            let children = topology.list_visible_children(directory).chain(index.list_deleted_children(directory));
            let members = topology.get_members(&directory).iter().copied().filter(|&member| member != directory);
            let departed = path_changes.list_departures(Some(directory)).inspect(|&key| departures.push(key));
            for related in children.chain(members).chain(departed.map(|key| key.directory)) {
                budget.next()?;
                walk.add_directory(related);
            }
        }
        Some(departures)
    }

    /// Checks the rows that have committed since the last computation, if they concern a directory that the search has passed.
    fn add_local_changes(&mut self, copy: &JobTopology) {
        for key in copy.path_changes.list_unchecked() {
            if self.checked.contains(&key) {
                continue;
            }
            let is_reached = |parent| self.has_all_departures || self.downward.reached.contains(&parent);
            let has_left_walk = key.former_parent.is_some_and(is_reached);
            let is_above = self.upward.get(&key.directory).is_some_and(|&count| count + 1 >= self.computation_count);
            if has_left_walk {
                self.add_candidate(Candidate::Stored(key));
            }
            if is_above && let Some(parent) = self.tree.get_parent(copy, key.directory) {
                self.lock_ancestors(copy, parent);
            }
            if has_left_walk || is_above {
                let has_gained = self.check_stored_change(copy, key);
                if self.is_exposing(copy, key) {
                    self.add_candidate(Candidate::Stored(key));
                }
                if has_gained {
                    self.tree.clear_cache();
                }
            }
        }
    }

    /// Returns whether the directory can have gained a barrier.
    fn check_stored_change(&mut self, copy: &JobTopology, key: PathChangeKey) -> bool {
        self.checked.insert(key);
        let has_gained = self.tree.get_parent(copy, key.directory).is_some_and(|parent| {
            key.former_parent.is_none_or(|former_parent| self.tree.can_exclude_more(copy, parent, former_parent))
        });
        if has_gained {
            self.add_start(key.directory);
        }
        has_gained
    }

    fn is_exposing(&mut self, copy: &JobTopology, key: PathChangeKey) -> bool {
        let parents = key.former_parent.and_then(|source| Some((source, self.tree.get_parent(copy, key.directory)?)));
        parents.is_some_and(|(source, target)| self.tree.can_exclude_more(copy, source, target))
    }

    fn is_relocation_exposing(&mut self, copy: &JobTopology, relocation: &Relocation) -> bool {
        relocation.sources.iter().all(|&source| self.tree.can_exclude_more(copy, source, relocation.target))
    }

    /// Whether some target would make `relocation` exposing. The access of the directories above its actual target is not locked until step 2.
    fn is_leaving_barrier(&mut self, copy: &JobTopology, relocation: &Relocation) -> bool {
        relocation.sources.iter().all(|&source| self.tree.can_exclude_more(copy, source, Inode::ROOT))
    }

    /// Whether the stored departure can have raced a change of the cut.
    fn is_unobserved(&self, key: PathChangeKey) -> bool {
        key.timestamp.time > self.observed.get(key.timestamp.origin)
    }

    fn get_key(&self, candidate: Candidate) -> PathChangeKey {
        match candidate {
            Candidate::Merged(index) => PathChangeKey::new(&self.changes[index]),
            Candidate::Stored(key) => key,
        }
    }

    fn can_race(&self, candidate: Candidate) -> bool {
        !matches!(candidate, Candidate::Stored(key) if !self.is_unobserved(key))
    }

    /// A race passes on to the departures below its directory, and can make that a barrier.
    fn add_candidate(&mut self, candidate: Candidate) {
        if self.candidates.insert(candidate) && self.can_race(candidate) && !self.has_all_departures {
            self.add_start(self.get_key(candidate).directory);
        }
    }

    /// For a directory whose barriers can have changed.
    fn add_start(&mut self, directory: Inode) {
        self.downward.add_directory(directory);
        if self.starts.insert(directory) {
            self.new_locks.push((get_barrier_change_lock(directory), LockMode::Shared));
        }
    }

    fn lock_directory(&mut self, directory: Inode) {
        self.new_locks
            .extend(self.locked.insert(directory).then(|| (get_path_change_lock(directory), LockMode::Shared)));
    }

    /// A relocation out of a private directory is harmless only while its target keeps its barriers. So no move that can remove one passes the merge.
    fn lock_targets(&mut self, copy: &JobTopology) {
        let (draft, file_relocations) = (mem::take(&mut self.draft), mem::take(&mut self.file_relocations));
        let mut visited = HashSet::default();
        for relocation in draft.list_relocations().chain(&file_relocations) {
            let mut directory = relocation.target;
            while self.is_leaving_barrier(copy, relocation)
                && visited.insert(directory)
                && let Some(parent) = self.tree.get_parent(copy, directory)
                && self.tree.can_exclude_more(copy, parent, Inode::ROOT)
            {
                self.lock_directory(directory);
                if self.locked_targets.insert(directory) {
                    self.new_locks.push((get_barrier_change_lock(directory), LockMode::Shared));
                }
                directory = parent;
            }
        }
        (self.draft, self.file_relocations) = (draft, file_relocations);
    }

    /// Includes `start`, and the other members of each union.
    fn lock_ancestors(&mut self, copy: &JobTopology, start: Inode) {
        let (mut next, mut members) = (Some(start), Vec::new());
        while let Some(directory) = next.or_else(|| members.pop()) {
            next = None;
            if directory != Inode::ROOT
                && let Entry::Vacant(entry) = self.upward.entry(directory)
            {
                entry.insert(self.computation_count);
                self.lock_directory(directory);
                members.extend(copy.topology.get_members(&directory).iter().filter(|&&member| member != directory));
                next = self.tree.get_parent(copy, directory);
            }
        }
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
                return self.add_all_departures(copy);
            }
        }
        path_changes.list_departures(Some(directory)).for_each(|key| self.add_candidate(Candidate::Stored(key)));
        let descendants = self.descendants.get_or_insert_with(|| index_descendants(&self.draft, &self.changes));
        let Descendants { children, departures } = descendants.remove(&directory).unwrap_or_default();
        for child in children {
            self.downward.add_directory(child);
            self.lock_directory(child);
        }
        departures.into_iter().for_each(|index| self.add_candidate(Candidate::Merged(index)));
    }

    fn add_all_departures(&mut self, copy: &JobTopology) {
        probe!("namespace.all_departures_checked");
        self.has_all_departures = true;
        self.downward.pending.clear();
        self.new_locks.push((DEPARTURE_LOCK, LockMode::Exclusive));
        let merged = (0..self.changes.len()).filter(|&index| self.changes[index].former_parent.is_some());
        self.candidates.extend(merged.map(Candidate::Merged));
        self.candidates.extend(copy.path_changes.list_departures(None).map(Candidate::Stored));
    }

    fn finish(mut self, copy: &JobTopology) -> (Draft, Findings, WriteBatch) {
        let mut relocations = Vec::from_iter(self.draft.list_relocations().cloned());
        let racing = Vec::from_iter(self.candidates.iter().copied().filter(|&candidate| self.can_race(candidate)));
        let is_relevant = racing.iter().any(|&candidate| self.is_exposing(copy, self.get_key(candidate)))
            || relocations.iter().any(|relocation| self.is_relocation_exposing(copy, relocation));
        let graph = self.create_graph(copy, if is_relevant { &racing } else { &[] });
        relocations.extend(graph.list_relocations());
        let mut relocations = self.select_exposing(copy, relocations);
        let file_relocations = mem::take(&mut self.file_relocations).into_iter();
        relocations.extend(file_relocations.filter(|relocation| self.is_leaving_barrier(copy, relocation)));
        self.write_changes(copy);
        let missing = self.tree.list_missing_accesses().filter(|directory| self.locked.contains(directory));
        let missing_accesses = missing.collect();
        let ranges = self.origins.take().map(|(site, origins)| {
            let time = self.last_exposing_times.get(site).max(copy.path_changes.get_last_opening_time(site));
            list_concurrent_ranges(&origins, site, time)
        });
        let opening_input = ranges.filter(|ranges| !ranges.is_empty()).map(|ranges| OpeningInput {
            tree: self.tree,
            unions: MergedUnions::new(&self.draft),
            ranges,
            changes: self.changes.iter().map(PathChangeKey::new).collect(),
        });
        let findings =
            Findings { relocations, missing_accesses, opening_input, compared_count: graph.departures.len() };
        (self.draft, findings, self.writes)
    }

    /// The directories above `candidates`, also by way of the former parents of those, and their changes.
    fn create_graph(&self, copy: &JobTopology, candidates: &[Candidate]) -> DepartureGraph {
        let (mut graph, mut walk, mut added) = (DepartureGraph::default(), Walk::default(), HashSet::default());
        let mut add_departure = |candidate, graph: &mut DepartureGraph, walk: &mut Walk| {
            let key = self.get_key(candidate);
            if let Some(source) = key.former_parent.filter(|_| self.can_race(candidate) && added.insert(candidate)) {
                walk.add_directory(source);
                let target = self.tree.get_parent(copy, key.directory);
                graph.departures.extend(target.map(|target| (self.get_change(candidate), target)));
            }
        };
        walk.reached.insert(Inode::ROOT);
        candidates.iter().for_each(|&candidate| add_departure(candidate, &mut graph, &mut walk));
        let mut sources: HashMap<Inode, Vec<Inode>> = HashMap::default();
        for relocation in self.draft.list_relocations().take_while(|_| !candidates.is_empty()) {
            sources.entry(relocation.inode).or_default().extend(&relocation.sources);
        }
        while let Some(directory) = walk.pending.pop() {
            let members = copy.topology.get_members(&directory).iter().filter(|&&member| member != directory);
            let others = members.chain(sources.get(&directory).into_iter().flatten()).copied();
            for above in others.chain(self.tree.get_parent(copy, directory)) {
                graph.dependents.entry(above).or_default().push(directory);
                walk.add_directory(above);
            }
            for candidate in self.list_changes(copy, directory) {
                graph.changes.push(self.get_change(candidate));
                add_departure(candidate, &mut graph, &mut walk);
            }
        }
        graph
    }

    fn get_change(&self, candidate: Candidate) -> PathChange {
        match candidate {
            Candidate::Merged(index) => self.changes[index].clone(),
            Candidate::Stored(key) => key.into(),
        }
    }

    fn list_changes(&self, copy: &JobTopology, directory: Inode) -> impl Iterator<Item = Candidate> {
        let start = self.changes.partition_point(|change| change.directory < directory);
        let indexes = (start..self.changes.len()).take_while(move |&index| self.changes[index].directory == directory);
        indexes.map(Candidate::Merged).chain(copy.path_changes.list_changes(directory).map(Candidate::Stored))
    }

    /// A directory that the merge can restrict counts as a barrier for the other `relocations`.
    fn select_exposing(&mut self, copy: &JobTopology, mut relocations: Vec<Relocation>) -> Vec<Relocation> {
        let mut selected = Vec::new();
        loop {
            let (start, mut has_changed) = (selected.len(), false);
            selected.extend(relocations.extract_if(.., |relocation| self.is_relocation_exposing(copy, relocation)));
            for relocation in &selected[start..] {
                has_changed |= self.tree.set_access(relocation.inode, Some(SearchAccess::Unknown));
            }
            if !has_changed {
                return selected;
            }
            self.tree.clear_cache();
        }
    }

    /// Writes the rows of the cut's changes, and those stored ones whose state has changed.
    fn write_changes(&mut self, copy: &JobTopology) {
        for index in 0..self.changes.len() {
            let key = PathChangeKey::new(&self.changes[index]);
            let is_exposing = self.candidates.contains(&Candidate::Merged(index)) && self.is_exposing(copy, key);
            write_path_change(key, CheckState::from_result(is_exposing), &mut |write| self.writes.push(write));
        }
        for key in self.list_race_departures(copy) {
            let check_state = CheckState::from_result(self.is_exposing(copy, key));
            write_path_change(key, check_state, &mut |write| self.writes.push(write));
        }
        let stored = self.candidates.iter().filter_map(|&candidate| match candidate {
            Candidate::Stored(key) => Some(key).filter(|key| !self.checked.contains(key)),
            Candidate::Merged(_) => None,
        });
        for key in Vec::from_iter(stored.chain(self.checked.iter().copied())) {
            let (previous, check_state) =
                (copy.path_changes.get_check_state(key), CheckState::from_result(self.is_exposing(copy, key)));
            if check_state == CheckState::Exposing {
                self.last_exposing_times.raise(key.timestamp.origin, key.timestamp.time);
            }
            // Only `check_stored_change` looks below the directory.
            if previous != check_state && (previous != CheckState::Unchecked || self.checked.contains(&key)) {
                write_path_change(key, check_state, &mut |write| self.writes.push(write));
            }
        }
    }

    /// A site shows a directory in the parent of a lost move until it has the winning one, and in that of an undone move until it
    /// has the other moves of the cycle. A later change of that parent can race those.
    fn list_race_departures(&self, copy: &JobTopology) -> Vec<PathChangeKey> {
        let create_departure = |relocation: &Relocation, timestamp: Timestamp| PathChangeKey {
            directory: relocation.inode,
            former_parent: Some(relocation.sources[0]),
            timestamp,
        };
        let mut departures =
            Vec::from_iter(self.draft.races.lost_moves.iter().map(|lost| create_departure(lost, lost.causes[1])));
        for relocation in self.draft.get_cycle_relocations() {
            let ancestors = self.tree.list_ancestors(copy, relocation.sources[0]);
            let members = ancestors.take_while(|&ancestor| ancestor != relocation.inode);
            let changes = members.flat_map(|member| self.list_changes(copy, member));
            let newest = list_newest_timestamps(changes.map(|change| self.get_key(change).timestamp));
            departures.extend(newest.into_iter().map(|timestamp| create_departure(relocation, timestamp)));
        }
        departures
    }
}

fn index_descendants(draft: &Draft, changes: &[PathChange]) -> HashMap<Inode, Descendants> {
    let mut descendants = HashMap::<_, Descendants>::default();
    draft.list_merged_parents().for_each(|(child, parent)| descendants.entry(parent).or_default().children.push(child));
    for (index, change) in changes.iter().enumerate() {
        change.former_parent.iter().for_each(|&parent| descendants.entry(parent).or_default().departures.push(index));
    }
    descendants
}
