//! The file data that only snapshots hold, and the deletion of scheduled snapshots at a site whose disks are full.

use std::cell::RefCell;

use pandofs_chunks::SnapshotUsage;
use pandofs_progress::RetainedBytes;
use pandofs_protocol::{Snapshot, SnapshotKind, SnapshotSpace};
use pandofs_store::{SnapshotEvent, Store, StoreError};

/// The result of the last round of collection on this node, with the timestamp of the state that it has measured.
#[derive(Default)]
pub(crate) struct SpaceMeasurement(RefCell<Option<(SnapshotUsage, u64)>>);

impl SpaceMeasurement {
    pub fn record_usage(&self, store: &Store, usage: SnapshotUsage, timestamp: u64) {
        let (snapshot_bytes, recovery_bytes) = (usage.get_snapshot_bytes(), usage.get_recovery_bytes());
        store.attachments.set_retained_bytes(Some(RetainedBytes { snapshot_bytes, recovery_bytes }));
        self.0.replace(Some((usage, timestamp)));
    }

    /// For a round that has found no change.
    pub fn renew_usage(&self, timestamp: u64) {
        self.0.borrow_mut().iter_mut().for_each(|(_, measured_at)| *measured_at = timestamp);
    }

    pub fn clear_usage(&self, store: &Store) {
        store.attachments.set_retained_bytes(None);
        self.0.take();
    }

    pub fn get_space(&self, snapshot: &Snapshot) -> Option<SnapshotSpace> {
        let measurement = self.0.borrow();
        let (usage, measured_at) =
            measurement.as_ref().filter(|(_, measured_at)| *measured_at >= snapshot.timestamp)?;
        Some(SnapshotSpace {
            exclusive_bytes: usage.get_exclusive_bytes(snapshot.timestamp),
            measured_at: *measured_at,
        })
    }

    /// Deletes the oldest scheduled snapshots, as far as that frees half of the data that only scheduled ones hold.
    pub async fn evict_snapshots(&self, store: &Store) -> Result<(), StoreError> {
        let Some(limit) = self.0.borrow().as_ref().and_then(|(usage, _)| usage.find_eviction_limit()) else {
            return Ok(());
        };
        for Snapshot { definition, timestamp } in store.shards.list_snapshots() {
            if definition.kind == SnapshotKind::Scheduled && timestamp <= limit {
                tracing::warn!("deleting the scheduled snapshot {}, because a disk is full", definition.name);
                store.change_snapshots(|_| Ok::<_, StoreError>(Some(SnapshotEvent::Expire(definition)))).await??;
            }
        }
        Ok(())
    }
}
