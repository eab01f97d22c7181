//! Files that another site deleted while the mounts of one site had them open. Those mounts continue in one file.

use std::collections::BTreeSet;

use super::appends::check_appended_file;
use super::history::get_entry_ids;
use super::races::is_valid_suffix;
use super::{Check, History, Report};
use crate::event::{Call, Entry, Operation, Workload};
use crate::layout::{CONFLICT_MARKER, parse_revival_site, split_path};

pub fn check_revivals(history: &History, report: &mut Report) {
    for (path, mut operations) in history.group_operations(Workload::Revivals, |operation| &operation.path) {
        let is_unlink = |operation: &&Operation| operation.call == Call::Unlink && operation.is_effect_possible();
        let unlink = operations.iter().copied().find(is_unlink);
        operations.retain(|operation| matches!(operation.call, Call::Write(_) | Call::Read));
        let writes = operations.iter().copied().filter(|operation| operation.is_effect_possible());
        let is_local = |write: &Operation| Some(write.get_site()) == parse_revival_site(path);
        let has_one_writing_site = writes.clone().all(is_local);
        let (mut kept_writes, deletable_writes): (Vec<_>, Vec<_>) = writes.partition(|write| {
            unlink.is_none_or(|unlink| unlink.is_acknowledged() && history.is_before(unlink.end, write.start))
        });
        kept_writes.retain(|write| write.is_acknowledged());
        if kept_writes.is_empty() {
            continue;
        }
        // The first write created the file. If the unlink saw no other, all handles had the version that it deleted.
        let has_one_version = has_one_writing_site && deletable_writes.len() <= 1;
        if has_one_version {
            check_appended_file(history, path, &operations, report);
        }
        let (Some(unlink), Some(entries)) = (unlink, history.find_final_entries(split_path(path).0)) else { continue };
        let describe_evidence = || format!("{entries:?} after {unlink:?} and {operations:?}");
        for record_id in kept_writes.iter().filter_map(|write| write.get_written_id()) {
            let is_kept = entries.iter().any(|entry| get_entry_ids(entry).contains(&record_id));
            report.add_case(Check::EditSurvivesDelete, is_kept, describe_evidence);
        }
        let is_one_file = match entries {
            _ if !has_one_writing_site => {
                let local_ids: Vec<_> = kept_writes
                    .iter()
                    .filter(|write| is_local(write))
                    .filter_map(|write| write.get_written_id())
                    .collect();
                let versions =
                    entries.iter().filter(|entry| get_entry_ids(entry).iter().any(|id| local_ids.contains(id)));
                versions.map(get_file_inode).collect::<BTreeSet<_>>().len() <= 1
            }
            [_directory, file, copies @ ..] if file.path == *path => copies.iter().all(|copy| {
                !has_one_version
                    && copy.path.starts_with(path)
                    && is_valid_suffix(path, copy, &entries[1..], &operations)
            }),
            _ => false,
        };
        report.add_case(Check::OneRevivedFile, is_one_file && entries.iter().all(has_unique_ids), describe_evidence);
    }
}

/// Returns the inode number of the file of which `entry` is a version. The last suffix of a name holds it.
fn get_file_inode(entry: &Entry) -> u64 {
    let suffix = split_path(&entry.path).1.rsplit_once(CONFLICT_MARKER);
    suffix.and_then(|(_, suffix)| u64::from_str_radix(suffix.split('-').nth(1)?, 36).ok()).unwrap_or(entry.inode)
}

fn has_unique_ids(entry: &Entry) -> bool {
    let record_ids = get_entry_ids(entry);
    record_ids.iter().collect::<BTreeSet<_>>().len() == record_ids.len()
}
