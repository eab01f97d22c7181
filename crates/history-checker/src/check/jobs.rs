//! Directories that several sites create under one name are one directory, at every moment and in the end.

use std::collections::BTreeSet;

use super::{Check, History, Report};
use crate::event::{Call, Workload};
use crate::layout::{CONFLICT_MARKER, split_path};

pub fn check_jobs(history: &History, report: &mut Report) {
    let jobs = history.group_operations(Workload::Jobs, |operation| operation.path.as_str());
    for (path, operations) in jobs {
        let acknowledged = Vec::from_iter(operations.iter().filter(|operation| operation.is_acknowledged()));
        if let Some(record_id) = acknowledged.first().and_then(|write| write.get_written_id()) {
            for read in operations.iter().filter(|each| each.call == Call::Read && !each.is_unavailable()) {
                report.add_case(Check::OwnPathResolves, read.get_read_ids() == Some(&[record_id]), || {
                    format!("{read:?}")
                });
            }
            let Some(final_ids) = history.get_final_ids(path) else { continue };
            report.add_case(Check::DurableData, final_ids == [record_id], || format!("{path} ends as {final_ids:?}"));
        } else if BTreeSet::from_iter(acknowledged.iter().map(|mkdir| mkdir.get_site())).len() > 1 {
            let Some(losers) = history.find_final_entries(&format!("{path}{CONFLICT_MARKER}")) else { continue };
            report.add_case(Check::OneDirectoryPerName, losers.is_empty(), || {
                format!("{:?} has the entry {:?}", split_path(path).0, losers[0].path)
            });
        }
    }
}
