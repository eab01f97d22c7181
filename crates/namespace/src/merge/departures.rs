//! Step 1 on the topology shard: finds the races between the [`PathChange`]s of a cut and those of other directories.
//!
//! A departure of the cut can race a change above its former parent, and a change of the cut can race a committed departure below
//! its directory. The merge takes the shared path change lock of each directory that it visits. So a local change there either precedes the
//! search, which finds its row, or follows the merge, and acts on the merged tree.

use std::{iter, mem};

use pandofs_crdt::{DepartureGraph, Inode, PathChange, Relocation, Timestamp, list_newest_timestamps};
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode, VersionVector};
use pandofs_transport::ShardId;

use super::topology::Draft;
use crate::application::NodeState;
use crate::locks::{DEPARTURE_LOCK, get_path_change_lock};
use crate::path_changes::write_path_change;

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
    load_indexes(state, step).await?;
    let mut departures = list_departures_below(state, step, draft, &changes).await?;
    departures.extend(changes.iter().filter(|change| change.former_parent.is_some()).cloned());
    let graph = build_graph(state, step, draft, departures, &changes).await?;
    changes.extend(list_race_departures(state, step, draft, &graph.changes).await?);
    for change in &changes {
        step.yield_if_due().await?;
        write_path_change(change, &mut |write| step.write(write));
    }
    step.run_computation(move || graph.list_relocations()).await
}

/// Applies the stored rows that the topology and the index of path changes lack.
pub(super) async fn load_indexes(state: &NodeState, step: &mut JobStep) -> Result<(), JobAborted> {
    let table = state.get_table(ShardId::TOPOLOGY);
    while state.path_changes.borrow_mut().load_next_rows(&table) {
        step.yield_if_slice_ended().await?;
    }
    state.topology.catch_up(step).await
}

/// The committed departures that can have raced one of `changes`.
async fn list_departures_below(
    state: &NodeState,
    step: &mut JobStep,
    draft: &Draft,
    changes: &[PathChange],
) -> Result<Vec<PathChange>, JobAborted> {
    let observed = compute_common_observations(state, changes);
    let is_unobserved = |departure: &PathChange| departure.timestamp.time > observed.get(departure.timestamp.origin);
    let mut visited = HashSet::default();
    let mut level = Vec::from_iter(changes.iter().map(|change| change.directory));
    level.extend(draft.list_relocations().map(|relocation| relocation.inode));
    level.retain(|&directory| visited.insert(directory));
    let departure_count = state.path_changes.borrow().get_departure_count();
    let visit_limit = state.get_max_inline_regrouping_count() + level.len() + departure_count;
    let mut departures = Vec::new();
    while !level.is_empty() {
        let mut next_level = Vec::new();
        for &directory in &level {
            step.yield_if_due().await?;
            let (topology, index) = (state.topology.borrow(), state.topology.borrow_index());
            let children = topology.list_visible_children(directory).chain(index.list_deleted_children(directory));
            let related = children.chain(topology.get_members(&directory).iter().copied());
            let remaining_count = visit_limit.saturating_sub(visited.len());
            next_level.extend(related.filter(|&each| visited.insert(each)).take(remaining_count));
        }
        if visited.len() >= visit_limit {
            probe!("namespace.all_departures_checked");
            step.lock(DEPARTURE_LOCK, LockMode::Exclusive).await?;
            return Ok(state.path_changes.borrow().list_departures(None).filter(is_unobserved).collect());
        }
        // A child that has left before its lock is granted has a row by then.
        lock_directories(step, &next_level).await?;
        for directory in mem::replace(&mut level, next_level) {
            step.yield_if_due().await?;
            for departure in state.path_changes.borrow().list_departures(Some(directory)).filter(is_unobserved) {
                level.extend(visited.insert(departure.directory).then_some(departure.directory));
                departures.push(departure);
            }
        }
    }
    Ok(departures)
}

/// For each site, the time through which all `changes` have observed its operations.
fn compute_common_observations(state: &NodeState, changes: &[PathChange]) -> VersionVector {
    let compute_time = |site| {
        let remote = changes.iter().filter(|change| change.timestamp.origin != site);
        remote.filter_map(|change| Some(change.context.as_ref()?.merged.get(site))).min().unwrap_or(u64::MAX)
    };
    state.list_sites().map(|site| (site, compute_time(site))).collect()
}

/// `new_changes` are those of the cut.
async fn build_graph(
    state: &NodeState,
    step: &mut JobStep,
    draft: &Draft,
    departures: Vec<PathChange>,
    new_changes: &[PathChange],
) -> Result<DepartureGraph, JobAborted> {
    let mut former_parents: HashMap<Inode, Vec<Inode>> = HashMap::default();
    for relocation in draft.list_relocations() {
        former_parents.entry(relocation.inode).or_default().extend(&relocation.sources);
    }
    let (mut graph, mut visited) = (DepartureGraph::default(), HashSet::from_iter([Inode::ROOT]));
    let mut level = Vec::from_iter(departures.iter().filter_map(|departure| departure.former_parent));
    level.extend(former_parents.values().flatten());
    while !level.is_empty() {
        level.retain(|&directory| visited.insert(directory));
        lock_directories(step, &level).await?;
        for directory in mem::take(&mut level) {
            step.yield_if_due().await?;
            let topology = state.topology.borrow();
            let members = topology.get_members(&directory).iter().filter(|&&member| member != directory);
            let others = members.chain(former_parents.get(&directory).into_iter().flatten()).copied();
            for above in others.chain(draft.get_merged_parent(&topology, directory)) {
                graph.dependents.entry(above).or_default().push(directory);
                level.push(above);
            }
            graph.changes.extend(state.path_changes.borrow().list_changes(directory));
        }
    }
    visited.remove(&Inode::ROOT);
    graph.changes.extend(new_changes.iter().filter(|change| visited.contains(&change.directory)).cloned());
    for departure in departures {
        step.yield_if_due().await?;
        let target = draft.get_merged_parent(&state.topology.borrow(), departure.directory);
        graph.departures.extend(target.map(|target| (departure, target)));
    }
    Ok(graph)
}

/// A site shows a directory in the parent of a lost move until it has the winning one, and in that of an undone move until it
/// has the other moves of the cycle. A later change of that parent can race those. `changes` include all above such parents.
async fn list_race_departures(
    state: &NodeState,
    step: &mut JobStep,
    draft: &Draft,
    changes: &[PathChange],
) -> Result<Vec<PathChange>, JobAborted> {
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
        step.yield_if_due().await?;
        let topology = state.topology.borrow();
        let ancestors = iter::successors(Some(relocation.sources[0]), |&each| draft.get_merged_parent(&topology, each));
        let members = ancestors.take_while(|&ancestor| ancestor != relocation.inode);
        let newest = list_newest_timestamps(members.filter_map(|member| timestamps.get(&member)).flatten().copied());
        departures.extend(newest.into_iter().map(|timestamp| create_departure(relocation, timestamp)));
    }
    Ok(departures)
}

async fn lock_directories(step: &mut JobStep, directories: &[Inode]) -> Result<(), JobAborted> {
    step.lock_all(directories.iter().map(|&directory| (get_path_change_lock(directory), LockMode::Shared))).await
}
