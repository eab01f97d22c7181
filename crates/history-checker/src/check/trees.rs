//! Valid trees at every sample, and identical trees at the end.

use std::collections::{BTreeMap, BTreeSet};

use super::{Check, History, Report};
use crate::content::Content;
use crate::event::{Entry, Microseconds, Outcome, SECOND, Tree, Workload};
use crate::layout::{MOVED_DIRECTORY_COUNT, REPLACE_SUFFIX, parse_moved_directory_index, split_path};

const CONVERGENCE_LIMIT: Microseconds = 30 * SECOND;

pub fn check_trees(history: &History, report: &mut Report) {
    for tree in history.stable_walks.iter().chain(&history.final_trees) {
        let result = validate_tree(tree);
        report.add_case(Check::ValidWalks, result.is_ok(), || format!("{} at {}: {result:?}", tree.mount, tree.time));
    }
    for sample in &history.fsck_samples {
        for site in &sample.sites {
            // `unreachable` says that the site could not be read, which is expected without a quorum.
            let is_valid = site.violations.iter().flatten().all(|violation| violation["kind"] == "unreachable");
            if site.tree_digest.is_some() || !is_valid {
                report.add_case(Check::ValidFsck, is_valid, || format!("at {}: {site:?}", sample.start));
            }
        }
    }
    for operation in &history.operations {
        if let Outcome::Content(content) = &operation.outcome {
            let is_overwritten = operation.workload == Workload::Registers && !operation.path.ends_with(REPLACE_SUFFIX);
            let is_valid = content.get_record_ids().is_some() || is_overwritten && operation.get_part_ids().is_some();
            report.add_case(Check::AtomicContent, is_valid, || format!("{operation:?}"));
        }
    }
    check_convergence(history, report);
}

/// Checks for repeated names, lost or repeated directories, wrong link counts and corrupt contents.
fn validate_tree(tree: &Tree) -> Result<(), String> {
    if let Some(pair) = tree.entries.windows(2).find(|pair| pair[0].path == pair[1].path) {
        return Err(format!("a name is listed twice: {pair:?}"));
    }
    let paths = tree.entries.iter().map(|entry| &entry.path);
    let mut indexes: Vec<_> = paths.clone().filter_map(|path| parse_moved_directory_index(path)).collect();
    indexes.sort_unstable();
    if !indexes.into_iter().eq(0..MOVED_DIRECTORY_COUNT) {
        let moved_paths: Vec<_> = paths.filter(|path| parse_moved_directory_index(path).is_some()).collect();
        return Err(format!("expected each of {MOVED_DIRECTORY_COUNT} moved directories once: {moved_paths:?}"));
    }
    let mut name_counts: BTreeMap<u64, u64> = BTreeMap::new();
    let mut subdirectory_counts: BTreeMap<&str, u64> = BTreeMap::new();
    for entry in &tree.entries {
        *name_counts.entry(entry.inode).or_default() += 1;
        if entry.content.is_none() && !entry.path.is_empty() {
            *subdirectory_counts.entry(split_path(&entry.path).0).or_default() += 1;
        }
    }
    for entry in &tree.entries {
        let name_count = name_counts[&entry.inode];
        let expected_link_count = match &entry.content {
            Some(Content::Parts(_) | Content::Corrupt(_)) => return Err(format!("corrupt content: {entry:?}")),
            Some(Content::Records(_)) => name_count,
            None if name_count > 1 => return Err(format!("a directory has {name_count} names: {entry:?}")),
            None => 2 + subdirectory_counts.get(entry.path.as_str()).unwrap_or(&0),
        };
        if entry.link_count != expected_link_count {
            return Err(format!("expected link count {expected_link_count}: {entry:?}"));
        }
    }
    Ok(())
}

/// Every mount ends with the same tree, and shows it in all walks from one that starts within the limit.
fn check_convergence(history: &History, report: &mut Report) {
    let mutations = history.operations.iter().filter(|operation| operation.is_mutation());
    let end_times = mutations.map(|mutation| mutation.end).chain(history.faults.iter().map(|fault| fault.end));
    let quiescence_time = end_times.max().unwrap_or_default();
    for mount in history.operations.iter().map(|operation| &operation.mount).collect::<BTreeSet<_>>() {
        let read_backs: Vec<_> = history.read_backs.iter().filter(|read_back| read_back.mount == *mount).collect();
        let Some(tree) = history.final_trees.iter().find(|tree| tree.mount == *mount) else {
            report.add_violation(Check::IdenticalTrees, format!("{mount} has no final tree: {:?}", read_backs.last()));
            continue;
        };
        let reference = &history.final_trees[0];
        report.add_case(Check::IdenticalTrees, tree.entries == reference.entries, || {
            let difference = find_first_difference(&reference.entries, &tree.entries);
            format!("{} and {mount} first differ in {difference:?}", reference.mount)
        });
        let Some(last) = read_backs.last() else { continue };
        let first =
            read_backs.iter().rev().take_while(|read_back| read_back.digest == last.digest).last().unwrap_or(last);
        let duration = (first.start - quiescence_time).max(0);
        report.add_duration("convergence, start of the walk", duration);
        report.add_duration("convergence, end of the walk", (first.end - quiescence_time).max(0));
        report.add_case(Check::ConvergenceTime, duration <= CONVERGENCE_LIMIT, || {
            format!("writes and faults ended at {quiescence_time}, and the first walk of the final tree is {first:?}")
        });
    }
}

fn find_first_difference<'a>(first: &'a [Entry], second: &'a [Entry]) -> [Option<&'a Entry>; 2] {
    let index = first.iter().zip(second).take_while(|(first, second)| first == second).count();
    [first.get(index), second.get(index)]
}
