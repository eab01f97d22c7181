//! A merge undoes no `chmod`, and changes the mtime of each directory whose listing it changes.

use super::{Check, History, Report};
use crate::event::{Call, Outcome, Workload};
use crate::layout::PRIVATE_MODE;

pub fn check_attributes(history: &History, report: &mut Report) {
    for operations in history.group_operations(Workload::Attributes, |operation| &operation.mount).into_values() {
        // Every `chmod` sets the same mode. The other calls keep the mode that they find.
        for chmod in
            operations.iter().filter(|operation| operation.call == Call::ChangeMode && operation.is_acknowledged())
        {
            let Some(entries) = history.find_final_entries(&chmod.path) else { continue };
            let is_kept = entries.first().is_some_and(|entry| entry.mode & 0o777 & !PRIVATE_MODE == 0);
            report.add_case(Check::RestrictionKept, is_kept, || format!("{entries:?} after {chmod:?}"));
        }
        let listings = Vec::from_iter(operations.iter().filter(|each| matches!(each.outcome, Outcome::Listing { .. })));
        for pair in listings.windows(2) {
            if let Outcome::Listing { mtime_before, digest, .. } = pair[0].outcome
                && let Outcome::Listing { mtime_after, digest: next_digest, .. } = pair[1].outcome
                && digest != next_digest
            {
                report.add_case(Check::ListingChangesMtime, mtime_before != mtime_after, || format!("{pair:?}"));
            }
        }
    }
}
