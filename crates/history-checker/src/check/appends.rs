//! Files to which the mounts of one site append. The final content gives the order in which the appends took effect.

use std::collections::{BTreeMap, BTreeSet};

use nix::errno::Errno;

use super::timeline::Timeline;
use super::{Check, History, Report};
use crate::event::{Call, Operation, Workload};

pub fn check_appends(history: &History, report: &mut Report) {
    for (path, operations) in history.group_operations(Workload::Appends, |operation| &operation.path) {
        check_appended_file(history, path, &operations, report);
    }
}

/// `operations` are all writes and reads of `path`.
pub fn check_appended_file(history: &History, path: &str, operations: &[&Operation], report: &mut Report) {
    let Some(final_ids) = history.get_final_ids(path) else { return };
    let written_ids: BTreeSet<_> = operations.iter().filter_map(|operation| operation.get_written_id()).collect();
    let lengths_by_id: BTreeMap<u64, usize> = final_ids.iter().copied().zip(1..).collect();
    let is_valid = lengths_by_id.len() == final_ids.len() && final_ids.iter().all(|id| written_ids.contains(id));
    report.add_case(Check::AppendOrder, is_valid, || format!("{path} has a repeated or unsent record: {final_ids:?}"));

    // The record count of the file at the moment when each operation took effect.
    let mut lengths_by_site: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for &operation in operations {
        let length = match operation.get_written_id() {
            Some(record_id) => check_append(operation, lengths_by_id.get(&record_id).copied(), report),
            None => check_read(operation, final_ids, report),
        };
        lengths_by_site.entry(operation.get_site()).or_default().extend(length.map(|length| (length, operation)));
    }
    lengths_by_site.values().for_each(|lengths| check_site_order(history, lengths, report));
}

/// `length` is the position of the appended record in the final content, counted from 1. It is returned unchanged.
fn check_append(append: &Operation, length: Option<usize>, report: &mut Report) -> Option<usize> {
    if append.is_acknowledged() {
        report.add_case(Check::DurableData, length.is_some(), || format!("the final file lacks {append:?}"));
    } else if !append.is_effect_possible() {
        report.add_case(Check::RefusalHasNoEffect, length.is_none(), || format!("the final file has {append:?}"));
    }
    length
}

/// Returns the number of records that `read` returned. A missing file counts as empty.
fn check_read(read: &Operation, final_ids: &[u64], report: &mut Report) -> Option<usize> {
    let record_ids = if read.get_errno() == Some(Errno::ENOENT) { &[] } else { read.get_read_ids()? };
    let is_prefix = final_ids.starts_with(record_ids);
    report.add_case(Check::AppendOrder, is_prefix, || format!("{read:?} is no prefix of the final {final_ids:?}"));
    Some(record_ids.len())
}

/// The order of the records agrees with the real-time order of the operations of one site.
fn check_site_order(history: &History, lengths: &[(usize, &Operation)], report: &mut Report) {
    let completed = lengths.iter().filter(|(_, operation)| operation.is_acknowledged() || !operation.is_mutation());
    let timeline = Timeline::new(completed.map(|&(length, operation)| (operation.end, length, operation)));
    for &(length, operation) in lengths {
        if let Some((earlier_length, earlier)) = timeline.get_maximum_before(history, operation.start) {
            let (check, is_ordered) = match operation.call {
                Call::Read => (Check::CloseToOpen, length >= earlier_length),
                _ => (Check::AppendOrder, length > earlier_length),
            };
            report.add_case(check, is_ordered, || format!("{operation:?} took effect before {earlier:?}"));
        }
    }
}
