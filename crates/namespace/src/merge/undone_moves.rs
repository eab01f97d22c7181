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
use super::topology::{Draft, Races};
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
    if draft.races.reports.is_empty() && draft.get_effects().parents.is_empty() {
        return Ok(());
    }
    let (stamp, mut moved_draft) = (state.create_stamp(step.generate_timestamp()), mem::take(draft));
    let computation = state.topology_worker.run_computation(step, move |copy| {
        moved_draft.races.restorations = list_restorations(copy, &moved_draft, stamp.timestamp);
        let find_parent = |&inode: &Inode| Some((inode, moved_draft.get_merged_parent(copy.topology, inode)?));
        (Vec::from_iter(moved_draft.get_effects().popped.iter().filter_map(find_parent)), moved_draft)
    });
    let popped;
    (popped, *draft) = computation.await?;
    let Races { restorations, path_changes, reports, .. } = &mut draft.races;
    let restored = Vec::from_iter(restorations.iter().map(|each| (each.inode, each.sources[0])));
    path_changes.extend(reports.drain(..).map(|(report, _)| report));
    step.set_commit_hook(move |commit| record_undone_moves(commit, stamp, &popped, &restored))
}

/// `merge_timestamp` is the cause of those that have no report. Lifting it also lifts the earlier reports of this site, from which
/// another site can restrict the directory later.
fn list_restorations(copy: &JobTopology, draft: &Draft, merge_timestamp: Timestamp) -> Vec<Relocation> {
    let (topology, Races { path_changes, reports, .. }) = (copy.topology, &draft.races);
    let find_shown_parent = |&(inode, target): &(Inode, Inode)| {
        let shown = topology.get_parent(inode).filter(|&parent| parent != target && topology.is_popped(inode))?;
        Some((inode, shown, target))
    };
    let moved = Vec::from_iter(draft.get_effects().parents.iter().filter_map(find_shown_parent));
    // The departures of the cut, by former parent and directory.
    let keys = moved.iter().map(|&(inode, shown, _)| (shown, inode));
    let keys = keys.chain(reports.iter().map(|(report, parent)| (*parent, report.directory)));
    let mut departures = HashMap::from_iter(keys.map(|key| (key, Vec::new())));
    for change in path_changes {
        let timestamps = change.former_parent.and_then(|parent| departures.get_mut(&(parent, change.directory)));
        timestamps.into_iter().for_each(|timestamps| timestamps.push(change.timestamp));
    }
    let create_restoration = |inode, source, target, cause| Relocation {
        inode,
        sources: smallvec![source],
        target,
        causes: smallvec![cause],
    };

    let restored = moved.into_iter().filter(|&(inode, shown, _)| departures[&(shown, inode)].is_empty());
    let mut restorations = Vec::from_iter(
        restored.map(|(inode, shown, target)| create_restoration(inode, shown, target, merge_timestamp)),
    );
    for &(ref report @ PathChange { directory, timestamp, .. }, source) in reports {
        let merged = departures[&(source, directory)].iter().copied();
        // The row of an earlier restoration has the timestamp of no placement.
        let has_departed = merged
            .chain(copy.path_changes.list_departure_timestamps(source, directory))
            .any(|departure| !has_observed(report, departure) && draft.has_placement(topology, directory, departure));
        let target = draft.get_merged_parent(topology, directory).filter(|&parent| parent != source && !has_departed);
        probe!("namespace.reported_move_restored" if target.is_some());
        restorations.extend(target.map(|target| create_restoration(directory, source, target, timestamp)));
    }
    restorations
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
