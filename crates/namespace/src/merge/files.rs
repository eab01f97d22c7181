//! Step 0 of a merge on a data shard. Each file record is locked, read and written once, whatever its operation count.
//!
//! A file is purged only when nothing can revive it, but an open handle can still change its attributes. Such an
//! operation is ignored where the record is purged, and has no visible effect where it is not.

use pandofs_crdt::{Change, FileChange, FileRecord, Operation, PinTarget, diff_claims};
use pandofs_store::{JobAborted, JobStep, LockMode};

use super::message::Outbox;
use super::move_log::append_moves;
use crate::application::NodeState;
use crate::collection::retention::Retention;
use crate::file::{complete_record, load_record_row};
use crate::locks::get_file_lock;
use crate::rows::RowKey;
use crate::writes::{FileSummary, FileTotals, write_file};

pub(super) async fn apply_operations(
    state: &NodeState,
    step: &mut JobStep,
    operations: &[Operation],
    outbox: &mut Outbox<'_>,
) -> Result<(), JobAborted> {
    let mut changes: Vec<_> = operations
        .iter()
        .filter_map(|operation| match &operation.change {
            Change::File(change) => Some((operation.inode, operation, change)),
            _ => None,
        })
        .collect();
    // The sort is stable, so the changes of each record stay in causal order.
    changes.sort_by_key(|(inode, ..)| *inode);
    let mut discarded_moves = Vec::new();
    let records = changes.chunk_by(|left, right| left.0 == right.0);
    let mut keys = Vec::new();
    for (inode, _, first_change) in records.clone().map(|record_changes| record_changes[0]) {
        step.yield_if_due().await?;
        step.request_lock(get_file_lock(inode), LockMode::Exclusive)?;
        keys.extend((!matches!(first_change, FileChange::Create { .. })).then(|| RowKey::File(inode).encode()));
    }
    step.wait_for_locks().await?;
    let (mut totals, mut claim_changes) = (FileTotals::new(step.generate_timestamp()), Vec::new());
    let mut values = step.read_rows(keys).await?.into_iter();
    for record_changes in records {
        step.yield_if_due().await?;
        let (inode, _, first_change) = record_changes[0];
        let Ok(stored) = match first_change {
            FileChange::Create { .. } => Ok(None),
            _ => match values.next().expect("the row was read") {
                Some(value) => complete_record(inode, &value, &mut step.get_table()).map(Some),
                None => load_record_row(RowKey::Tombstone, inode, &mut step.get_table()),
            },
        };
        let creates_record =
            matches!(first_change, FileChange::Create { .. } | FileChange::Pin { target: PinTarget::Copy(_), .. });
        if stored.is_none() && !creates_record {
            continue;
        }
        let summary = stored.as_ref().map(FileSummary::new);
        let old_claims = stored.as_ref().map(|record| record.list_claims(inode)).unwrap_or_default();
        let mut record: FileRecord = stored.unwrap_or_default();
        let mut retention = Retention::new(state, outbox.shard);
        for (_, operation, change) in record_changes {
            retention.observe_operation(step, &record, operation);
            record.apply_change(operation.stamp, change);
        }
        if record_changes.iter().any(|(.., change)| matches!(change, FileChange::Link { .. })) {
            discarded_moves.extend(record.list_discarded_moves(inode));
        }
        state.prune_xattrs(outbox.shard, &mut record);
        for copy in write_file(inode, summary, &record, &mut totals, &mut |write| step.write(write)) {
            step.lock(get_file_lock(copy), LockMode::Exclusive).await?;
        }
        diff_claims(old_claims, record.list_claims(inode), &mut claim_changes);
        claim_changes.drain(..).for_each(|change| outbox.add_claim_change(change));
    }
    totals.write_rows(&mut |write| step.write(write));
    append_moves(step, discarded_moves).await
}
