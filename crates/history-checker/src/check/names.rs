//! Namespace calls that race between the mounts of one site: `O_EXCL` creates, and the renames of a token.

use std::collections::BTreeMap;

use nix::errno::Errno;

use super::timeline::Timeline;
use super::{Check, History, Report};
use crate::event::{Operation, Workload};
use crate::layout::parse_token_path;

/// Returns true if one of `mutations` can have taken effect before `observer` ended.
fn has_possible_cause(history: &History, mutations: &[&Operation], observer: &Operation) -> bool {
    mutations.iter().any(|mutation| mutation.is_effect_possible() && !history.is_before(observer.end, mutation.start))
}

fn count_acknowledged(operations: &[&Operation]) -> usize {
    operations.iter().filter(|operation| operation.is_acknowledged()).count()
}

pub fn check_exclusive_creates(history: &History, report: &mut Report) {
    for (path, creates) in history.group_operations(Workload::Exclusive, |operation| &operation.path) {
        let losers: Vec<_> = creates.iter().filter(|create| create.get_errno() == Some(Errno::EEXIST)).collect();
        let winner_count = count_acknowledged(&creates);
        if creates.len() > 1 || !losers.is_empty() {
            let is_exclusive =
                winner_count <= 1 && losers.iter().all(|loser| has_possible_cause(history, &creates, loser));
            report.add_case(Check::ExclusiveCreate, is_exclusive, || format!("{creates:?}"));
        }
        let Some(entries) = history.find_final_entries(path) else { continue };
        let is_present = entries.iter().any(|entry| entry.path == *path);
        if winner_count > 0 || !losers.is_empty() {
            report.add_case(Check::DurableNames, is_present, || format!("the final tree lacks {creates:?}"));
        } else if !creates.iter().any(|create| create.is_effect_possible()) {
            report.add_case(Check::RefusalHasNoEffect, !is_present, || format!("the final tree has {creates:?}"));
        }
    }
}

/// A token is a counter: it has exactly one name at any time, and a rename increments the index in that name.
pub fn check_tokens(history: &History, report: &mut Report) {
    for (owner, operations) in history.group_operations(Workload::Tokens, get_token_owner) {
        let mut renames_by_index: BTreeMap<u64, Vec<&Operation>> = BTreeMap::new();
        for rename in operations.iter().filter(|operation| operation.is_mutation()) {
            renames_by_index.entry(get_token_index(rename)).or_default().push(rename);
        }
        for renames in renames_by_index.values() {
            report.add_case(Check::RenameOrder, count_acknowledged(renames) <= 1, || format!("both won: {renames:?}"));
        }
        let lower_bounds = check_token_observers(history, &operations, &renames_by_index, report);
        check_token_site_order(history, &lower_bounds, report);

        let Some(entries) = history.find_final_entries("tokens/") else { continue };
        let tokens = entries.iter().filter_map(|entry| parse_token_path(&entry.path));
        let indexes: Vec<_> = tokens.filter(|(site, _)| Some(*site) == owner).map(|(_, index)| index).collect();
        let lower_bound = lower_bounds.iter().map(|(index, _)| *index).max().unwrap_or_default();
        let is_durable = matches!(indexes[..], [index] if index >= lower_bound);
        report.add_case(Check::DurableNames, is_durable, || {
            format!("the token of {owner:?} reached index {lower_bound}, and ends at {indexes:?}")
        });
    }
}

fn get_token_owner(operation: &Operation) -> Option<&str> {
    parse_token_path(&operation.path).map(|(site, _)| site)
}

fn get_token_index(operation: &Operation) -> u64 {
    parse_token_path(&operation.path).map_or(0, |(_, index)| index)
}

/// Checks that no client sees both names of a rename, or neither. Returns, for each operation that had an answer, the
/// lowest index that the token can have had afterwards.
fn check_token_observers<'a>(
    history: &History,
    operations: &[&'a Operation],
    renames_by_index: &BTreeMap<u64, Vec<&Operation>>,
    report: &mut Report,
) -> Vec<(u64, &'a Operation)> {
    let mut lower_bounds_by_mount: BTreeMap<&str, u64> = BTreeMap::new();
    let mut lower_bounds = Vec::new();
    for &operation in operations {
        let index = get_token_index(operation);
        let lower_bound = lower_bounds_by_mount.entry(&operation.mount).or_default();
        let can_be_renamed =
            |index| renames_by_index.get(&index).is_some_and(|renames| has_possible_cause(history, renames, operation));
        match operation.get_errno() {
            None => {
                let is_possible = index >= *lower_bound && (index == 0 || can_be_renamed(index - 1));
                report.add_case(Check::AtomicRename, is_possible, || {
                    format!("{operation:?} found the token after its client knew index {lower_bound}")
                });
                *lower_bound = (*lower_bound).max(index + u64::from(operation.is_mutation()));
            }
            Some(Errno::ENOENT) if index == *lower_bound => {
                let is_renamed = can_be_renamed(index);
                report.add_case(Check::AtomicRename, is_renamed, || format!("the token has no name: {operation:?}"));
                *lower_bound += u64::from(is_renamed);
            }
            Some(_) => continue,
        }
        lower_bounds.push((*lower_bound, operation));
    }
    lower_bounds
}

/// No operation finds a name that an earlier operation of the same site has seen renamed.
fn check_token_site_order(history: &History, lower_bounds: &[(u64, &Operation)], report: &mut Report) {
    let mut timelines = BTreeMap::new();
    for &(_, operation) in lower_bounds.iter().filter(|(_, operation)| operation.get_errno().is_none()) {
        let timeline = timelines.entry(operation.get_site()).or_insert_with(|| {
            let at_site = lower_bounds.iter().filter(|(_, other)| other.get_site() == operation.get_site());
            Timeline::new(at_site.map(|&(index, other)| (other.end, index, other)))
        });
        if let Some((index, earlier)) = timeline.get_maximum_before(history, operation.start) {
            let is_current = get_token_index(operation) >= index;
            report.add_case(Check::RenameOrder, is_current, || format!("{operation:?} is stale after {earlier:?}"));
        }
    }
}
