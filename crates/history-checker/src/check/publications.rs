//! No effect is visible before its cause, and a site sees the stores to a mapping once that is removed.
//!
//! The record ids of one writer ascend.

use std::collections::BTreeMap;

use super::timeline::Timeline;
use super::{Check, History, Report};
use crate::event::{Operation, Workload};
use crate::layout::{CAUSE_NAME, MAPPED_NAME, split_path};

pub fn check_publications(history: &History, report: &mut Report) {
    let groups = history.group_operations(Workload::Publications, |operation| split_path(&operation.path).0);
    for operations in groups.into_values() {
        let (mapped, others): (Vec<_>, Vec<_>) =
            operations.into_iter().partition(|operation| split_path(&operation.path).1 == MAPPED_NAME);
        check_write_order(&others, report);
        check_unmap_order(history, &mapped, report);
    }
}

fn get_highest_id(read: &Operation) -> Option<u64> {
    read.get_read_ids()?.iter().max().copied()
}

fn check_write_order(operations: &[&Operation], report: &mut Report) {
    let mut latest_effects: BTreeMap<&str, (u64, &Operation)> = BTreeMap::new();
    for (record_id, read) in operations.iter().filter_map(|&read| Some((get_highest_id(read)?, read))) {
        let latest = latest_effects.get(read.mount.as_str()).copied();
        if split_path(&read.path).1 != CAUSE_NAME {
            if latest.is_none_or(|(effect_id, _)| effect_id < record_id) {
                latest_effects.insert(&read.mount, (record_id, read));
            }
        } else if let Some((effect_id, effect)) = latest {
            report.add_case(Check::WriteOrder, record_id >= effect_id, || format!("{read:?} is older than {effect:?}"));
        }
    }
}

/// `munmap` cannot report a failure, so this applies only while no node of the site is down.
fn check_unmap_order(history: &History, operations: &[&Operation], report: &mut Report) {
    let writes = operations.iter().copied().filter(|write| write.is_acknowledged());
    let timeline = Timeline::new(writes.filter_map(|write| Some((write.end, write.get_written_id()?, write))));
    for (record_id, read) in operations.iter().filter_map(|&read| Some((get_highest_id(read)?, read))) {
        let Some((required_id, write)) = timeline.get_maximum_before(history, read.start) else { continue };
        let has_fault = history.faults.iter().any(|fault| {
            fault.is_node_fault()
                && fault.affects_site(write.get_site())
                && write.start <= fault.end
                && fault.start <= read.end
        });
        if read.get_site() == write.get_site() && !has_fault {
            report.add_case(Check::UnmapOrder, record_id >= required_id, || format!("{read:?} lacks {write:?}"));
        }
    }
}
