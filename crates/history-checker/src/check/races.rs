//! Races between sites: edit against edit, create against create, and edit against delete.
//!
//! Every edit appends a record, so a version holds the records of all edits that it supersedes. A record that is in no
//! version at the end was lost, unless a delete can have seen it.

use std::collections::BTreeSet;

use super::history::get_entry_ids;
use super::{Check, History, Report};
use crate::event::{Call, Entry, Operation, Workload};
use crate::layout::{CLASH_SUFFIX, CONFLICT_MARKER, DELETE_SUFFIX};

pub fn check_races(history: &History, report: &mut Report) {
    for (path, operations) in history.group_operations(Workload::Races, |operation| &operation.path) {
        let Some(entries) = history.find_final_entries(path) else { return };
        let final_ids: BTreeSet<u64> = entries.iter().flat_map(get_entry_ids).copied().collect();
        let unlink =
            operations.iter().find(|operation| operation.call == Call::Unlink && operation.is_effect_possible());
        for write in &operations {
            let Some(record_id) = write.get_written_id() else { continue };
            let is_kept = final_ids.contains(&record_id);
            let describe_evidence = || format!("{write:?} with unlink {unlink:?} ends as {entries:?}");
            if !write.is_effect_possible() {
                report.add_case(Check::RefusalHasNoEffect, !is_kept, describe_evidence);
            } else if write.is_acknowledged()
                && let Some(check) = select_survival_check(history, write, unlink.copied(), &operations)
            {
                report.add_case(check, is_kept, describe_evidence);
            }
        }
        let has_edit = operations.iter().any(|write| write.get_written_id().is_some() && write.is_effect_possible());
        if unlink.is_some_and(|unlink| unlink.is_acknowledged()) && !has_edit {
            report.add_case(Check::DurableNames, entries.is_empty(), || format!("{entries:?} survived {unlink:?}"));
        }
        for entry in entries.iter().filter(|entry| entry.path != *path) {
            // A write to a revived file makes its suffixed name a literal one, after which its conflict copies are named.
            let suffixed_name = entry.path.rsplit_once(CONFLICT_MARKER).filter(|_| path.ends_with(DELETE_SUFFIX));
            let path = suffixed_name.map_or(path.as_str(), |(name, _)| name);
            let entries = history.find_final_entries(path).unwrap_or(entries);
            let has_winner = entries[0].path == path || path.ends_with(DELETE_SUFFIX);
            let is_valid = has_winner && is_valid_suffix(path, entry, entries, &operations);
            report.add_case(Check::ConflictSuffixes, is_valid, || format!("{} among {entries:?}", entry.path));
        }
    }
}

/// Returns the check that requires the acknowledged `write` to survive, or `None` if `unlink` can have deleted it.
fn select_survival_check(
    history: &History,
    write: &Operation,
    unlink: Option<&Operation>,
    operations: &[&Operation],
) -> Option<Check> {
    if let Some(unlink) = unlink {
        let is_concurrent = unlink.is_acknowledged() && history.is_before(unlink.end, write.start);
        return is_concurrent.then_some(Check::EditSurvivesDelete);
    }
    let mut other_writes =
        operations.iter().filter(|other| other.get_written_id().is_some() && other.is_acknowledged());
    let has_remote_writer = other_writes.any(|other| other.get_site() != write.get_site());
    Some(if has_remote_writer { Check::ConcurrentVersionsKept } else { Check::DurableData })
}

/// The name must be `PATH.conflict-SITE-ID`, where SITE wrote the entry's last record, and ID is an inode number in base
/// 36: the entry's own if it lost a name clash, and its file's if it is a conflict copy. An ordinal may follow only if
/// the name without it is taken. `entries` holds `path` and all of its suffixed names.
pub fn is_valid_suffix(path: &str, entry: &Entry, entries: &[Entry], operations: &[&Operation]) -> bool {
    let Some(suffix) = entry.path[path.len()..].strip_prefix(CONFLICT_MARKER) else { return false };
    let is_taken = |site, id| entries.iter().any(|other| other.path == format!("{path}{CONFLICT_MARKER}{site}-{id}"));
    let (site, id) = match suffix.split('-').collect::<Vec<_>>()[..] {
        [site, id] => (site, id),
        [site, id, ordinal] if is_taken(site, id) && ordinal.parse::<u32>().is_ok() => (site, id),
        _ => return false,
    };
    let is_inode_of = |file: &Entry| id == id.to_lowercase() && u64::from_str_radix(id, 36) == Ok(file.inode);
    let last_id = get_entry_ids(entry).last().copied();
    let mut site_operations = operations.iter().filter(|operation| operation.get_site() == site);
    if path.ends_with(DELETE_SUFFIX) {
        // A writer can have recreated the file as a new inode, so both kinds of conflict occur together.
        return entries.iter().any(is_inode_of) && site_operations.next().is_some();
    }
    is_inode_of(if path.ends_with(CLASH_SUFFIX) { entry } else { &entries[0] })
        && site_operations.any(|operation| last_id.is_none() || operation.get_written_id() == last_id)
}
