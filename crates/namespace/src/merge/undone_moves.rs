//! Step 1 on the topology shard: checks the directories that some site has shown at a popped placement for exposure.
//!
//! The parent of such a directory depends on all records of its cycle, so two sites with the same record can show it in different
//! parents. A merge that pops a directory therefore publishes a *report* of its parent, in its own transaction. No site gets what is
//! written there afterwards without the report.
//!
//! A *restoration* is a merge after which a directory is not in the parent of a report, or in the one in which this site has shown it
//! popped, although no call has moved it out of that parent. It is a relocation, and a departure at the time of the merge: a site that
//! has merged this one through that time has all operations that caused it.

use std::mem;

use bytes::Bytes;
use pandofs_crdt::{Change, Inode, Operation, OperationContext, PathChange, Relocation, Stamp, Timestamp};
use pandofs_runtime::{HashMap, probe};
use pandofs_store::{JobAborted, JobCommit, JobStep};
use smallvec::smallvec;

use super::exposure::OperationContexts;
use super::topology::Draft;
use crate::application::NodeState;
use crate::path_changes::{CheckState, PathChangeKey, write_path_change};
use crate::stream::{Annotations, encode_operation};
use crate::topology_worker::JobTopology;

/// The reports among `operations`, each with its parent.
pub(super) fn list_reports(operations: &[Operation], contexts: &OperationContexts) -> Vec<(PathChange, Inode)> {
    let find_report = |operation: &Operation| {
        let Change::ReportUndoneMove { parent } = operation.change else { return None };
        let context = contexts.get(&(operation.inode, operation.stamp.timestamp))?;
        Some((PathChange::list_from_operation(operation, context).next()?, parent))
    };
    operations.iter().filter_map(find_report).collect()
}

/// Adds the restorations and the reports of other sites to the races of `draft`, and makes the job publish those of this site.
pub(super) async fn check_undone_moves(
    state: &NodeState,
    step: &mut JobStep,
    draft: &mut Draft,
) -> Result<(), JobAborted> {
    let reports = mem::take(&mut draft.races.reports);
    if reports.is_empty() && draft.get_effects().parents.is_empty() {
        return Ok(());
    }
    let mut stored_departures = Vec::new();
    if !reports.is_empty() {
        let keys = Vec::from_iter(reports.iter().map(|(report, parent)| (*parent, report.directory)));
        let list_departures = move |copy: &mut JobTopology| {
            let list_timestamps =
                |(parent, directory)| Vec::from_iter(copy.path_changes.list_departure_timestamps(parent, directory));
            Vec::from_iter(keys.into_iter().map(list_timestamps))
        };
        stored_departures = state.topology_worker.run_computation(step, list_departures).await?;
    }
    state.topology.catch_up(step).await?;
    let mut departures: HashMap<(Inode, Inode), Vec<Timestamp>> = HashMap::default();
    for change in &draft.races.path_changes {
        step.yield_if_due().await?;
        change.former_parent.iter().for_each(|&parent| {
            departures.entry((parent, change.directory)).or_default().push(change.timestamp);
        });
    }
    let create_restoration = |inode, source, target, cause| Relocation {
        inode,
        sources: smallvec![source],
        target,
        causes: smallvec![cause],
    };

    // Lifting this cause also lifts the earlier reports of this site, from which another site can restrict the directory later.
    let (stamp, mut restorations) = (state.create_stamp(step.generate_timestamp()), Vec::new());
    for &(inode, target) in &draft.get_effects().parents {
        step.yield_if_due().await?;
        let topology = state.topology.borrow();
        let shown = topology.get_parent(inode).filter(|&parent| parent != target && topology.is_popped(inode));
        let source = shown.filter(|&parent| !departures.contains_key(&(parent, inode)));
        restorations.extend(source.map(|source| create_restoration(inode, source, target, stamp.timestamp)));
    }
    for (&(ref report @ PathChange { directory, timestamp, .. }, source), stored) in
        reports.iter().zip(stored_departures)
    {
        step.yield_if_due().await?;
        let topology = state.topology.borrow();
        let merged = departures.get(&(source, directory)).into_iter().flatten().copied();
        // The row of an earlier restoration has the timestamp of no placement.
        let has_departed = merged
            .chain(stored)
            .any(|departure| !has_observed(report, departure) && draft.has_placement(&topology, directory, departure));
        let target = draft.get_merged_parent(&topology, directory).filter(|&parent| parent != source && !has_departed);
        probe!("namespace.reported_move_restored" if target.is_some());
        restorations.extend(target.map(|target| create_restoration(directory, source, target, timestamp)));
    }

    let find_parent = |&inode: &Inode| Some((inode, draft.get_merged_parent(&state.topology.borrow(), inode)?));
    let popped = Vec::from_iter(draft.get_effects().popped.iter().filter_map(find_parent));
    let restored = Vec::from_iter(restorations.iter().map(|each| (each.inode, each.sources[0])));
    draft.races.restorations = restorations;
    draft.races.path_changes.extend(reports.into_iter().map(|(report, _)| report));
    step.set_commit_hook(move |commit| record_undone_moves(commit, stamp, &popped, &restored))
}

fn has_observed(report: &PathChange, other: Timestamp) -> bool {
    other < report.timestamp && report.context.as_ref().is_some_and(|each| each.has_observed(report.timestamp, other))
}

pub(crate) fn encode_report(inode: Inode, parent: Inode, stamp: Stamp, context: &OperationContext) -> Bytes {
    let operation = Operation { inode, stamp, touched_parents: [None; 2], change: Change::ReportUndoneMove { parent } };
    encode_operation(&operation, &Annotations { context: Some(context.clone()), ..Annotations::default() }, false)
}

/// `popped` has directories with their parents, and `restored` with their former parents.
fn record_undone_moves(
    commit: &mut JobCommit<'_>,
    stamp: Stamp,
    popped: &[(Inode, Inode)],
    restored: &[(Inode, Inode)],
) {
    let timestamp = Timestamp { time: commit.timestamp, ..stamp.timestamp };
    let context = OperationContext { merged: commit.merged.clone(), ..OperationContext::default() };
    for &(inode, parent) in popped {
        commit.operations.push(encode_report(inode, parent, Stamp { timestamp, ..stamp }, &context));
    }
    let narrowings = popped.iter().map(|&(directory, _)| (directory, None));
    for (directory, former_parent) in narrowings.chain(restored.iter().map(|&(inode, parent)| (inode, Some(parent)))) {
        let key = PathChangeKey { directory, former_parent, timestamp };
        // The search of this merge has compared the barriers of each popped directory.
        let check_state = if former_parent.is_some() { CheckState::Unchecked } else { CheckState::Harmless };
        write_path_change(key, check_state, &mut |write| commit.writes.push(write));
    }
}
