//! Step 0 of a merge on a data shard. Each file record is locked, read and written once, whatever its operation count.

use pandofs_crdt::{Change, FileChange, FileRecord, Operation, diff_claims};
use pandofs_store::{JobAborted, JobStep, LockMode};

use super::message::Outbox;
use crate::file::load_record;
use crate::locks::get_file_lock;
use crate::rows::Counts;
use crate::writes::{FileSummary, write_counts, write_file};

pub(super) async fn apply_operations(
    step: &mut JobStep,
    operations: &[Operation],
    outbox: &mut Outbox<'_>,
) -> Result<(), JobAborted> {
    let mut changes: Vec<_> = operations
        .iter()
        .filter_map(|operation| match &operation.change {
            Change::File(change) => Some((operation.inode, &operation.stamp, change)),
            _ => None,
        })
        .collect();
    // The sort is stable, so the changes of each record stay in causal order.
    changes.sort_by_key(|(inode, ..)| *inode);
    let (mut counts, mut claim_changes) = (Counts::default(), Vec::new());
    for record_changes in changes.chunk_by(|left, right| left.0 == right.0) {
        let (inode, _, first_change) = record_changes[0];
        step.lock(get_file_lock(inode), LockMode::Exclusive).await?;
        let stored = match first_change {
            FileChange::Create { .. } => None,
            _ => load_record(inode, |_, key| Ok::<_, JobAborted>(step.get_table().get(key)))?,
        };
        let summary = stored.as_ref().map(FileSummary::new);
        let old_claims = stored.as_ref().map(|record| record.list_claims(inode)).unwrap_or_default();
        let mut record: FileRecord = stored.unwrap_or_default();
        for (_, stamp, change) in record_changes {
            record.apply_change(**stamp, change);
        }
        for copy in write_file(inode, summary, &record, &mut counts, &mut |write| step.write(write)) {
            step.lock(get_file_lock(copy), LockMode::Exclusive).await?;
        }
        diff_claims(old_claims, record.list_claims(inode), &mut claim_changes);
        claim_changes.drain(..).for_each(|change| outbox.add_claim_change(change));
    }
    write_counts(counts, &mut |write| step.write(write));
    Ok(())
}
