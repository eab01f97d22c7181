//! The named snapshots of a site, each of which pins one commit timestamp.
//!
//! The creation or deletion of a manual snapshot travels as an *event* in a merge record of the topology stream. A cut that has a
//! creation ends at its timestamp for all origins, and the merge pins its own commit. So another site's copy has everything that
//! the creator had, and no remote operation that followed the creation.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_runtime::codec::{Extensions, decode, encode};
use pandofs_runtime::probe;
use pandofs_transport::{Service, ShardId, SiteId};
use pandofs_types::{Snapshot, SnapshotDefinition, SnapshotKind};
use serde::{Deserialize, Serialize};

use super::{RetainedHistory, RetentionOwner, create_retention_write};
use crate::replication::log::Item;
use crate::shard::rows::{SNAPSHOT_PREFIX, decode_stored};
use crate::transaction::body::scan_prefix;
use crate::{LockId, Shards, Store, StoreError, VersionVector, Write, WriteBatch};

/// Follows the vector of a merge record, and precedes its event.
const EVENT_SUFFIX: u8 = 1;
const CLOCK_QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// This is a streamed format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotEvent {
    Create(SnapshotDefinition),
    Delete(SnapshotDefinition),
}

impl SnapshotEvent {
    pub(crate) fn from_item(item: &Item) -> Option<Self> {
        let (_, suffix, event): (VersionVector, u8, _) = decode(item.is_merge_record.then_some(&item.payload)?).ok()?;
        (suffix == EVENT_SUFFIX).then_some(event)
    }

    /// Adds the effect of the event to the `writes` of a transaction with `timestamp`, after which the site has `merged`.
    pub(crate) fn append_writes(&self, timestamp: u64, merged: &VersionVector, writes: &mut WriteBatch) {
        let (Self::Create(definition) | Self::Delete(definition)) = self;
        let key = Bytes::from([SNAPSHOT_PREFIX, &definition.id.to_be_bytes()].concat());
        let mut retained = RetainedHistory::default();
        if matches!(self, Self::Create(_)) {
            let snapshot = Snapshot { definition: definition.clone(), timestamp };
            writes.push(Write::Put {
                key,
                value: encode(&SnapshotRow { snapshot, merged: merged.clone(), extensions: Extensions::default() }),
            });
            retained.pins.push(timestamp);
        } else {
            writes.push(Write::Delete { key });
        }
        writes.push(create_retention_write(RetentionOwner::Snapshot(definition.id), &retained));
    }
}

#[derive(Serialize, Deserialize)]
struct SnapshotRow {
    snapshot: Snapshot,
    merged: VersionVector,
    extensions: Extensions,
}

/// Ends the cut from `after` to `through` at its first creation, and returns the events that remain in it. `events` have their
/// origins and timestamps. The cut stays causally closed, because a timestamp exceeds those that it depends on.
pub(crate) fn end_cut_at_snapshot<'a>(
    events: impl Iterator<Item = (SiteId, u64, &'a SnapshotEvent)>,
    after: &VersionVector,
    through: &mut VersionVector,
) -> Vec<SnapshotEvent> {
    let mut events = Vec::from_iter(events.filter(|&(origin, timestamp, _)| timestamp <= through.get(origin)));
    events.sort_by_key(|&(_, timestamp, _)| timestamp);
    if let Some(&(_, end, _)) = events.iter().find(|(_, _, event)| matches!(event, SnapshotEvent::Create(_))) {
        probe!("store.cut_ended_at_snapshot");
        *through = through.iterate().map(|(origin, limit)| (origin, limit.min(end).max(after.get(origin)))).collect();
        events.retain(|&(_, timestamp, _)| timestamp <= end);
    }
    events.into_iter().map(|(_, _, event)| event.clone()).collect()
}

impl Shards {
    fn load_snapshot_rows(&self) -> impl Iterator<Item = SnapshotRow> + use<> {
        let rows = scan_prefix(&self.get_replica(ShardId::TOPOLOGY).borrow().table, SNAPSHOT_PREFIX);
        rows.into_iter().map(|(_, value)| decode_stored(&value))
    }

    /// Oldest first, in an order that all sites share. The node must hold a replica of the topology shard.
    pub fn list_snapshots(&self) -> Vec<Snapshot> {
        let mut snapshots = Vec::from_iter(self.load_snapshot_rows().map(|row| row.snapshot));
        snapshots.sort_by_key(|Snapshot { definition, .. }| (definition.created_at, definition.id));
        snapshots
    }
}

impl Store {
    /// Commits the event, if any, that `choose_event` derives from the site's snapshots. This node must lead the topology shard. A
    /// new snapshot has every transaction that was acknowledged before the call.
    pub async fn change_snapshots(
        &self,
        choose_event: impl FnOnce(Vec<Snapshot>) -> Option<SnapshotEvent>,
    ) -> Result<(), StoreError> {
        // The replies raise the clock above all commit timestamps.
        let query_clock =
            |shard| self.router.call_leader::<_, ()>(self.site, shard, Service::Leadership, &(), CLOCK_QUERY_TIMEOUT);
        try_join_all(self.router.layout.list_shards().map(query_clock)).await.map_err(|_| StoreError::Aborted)?;
        let transaction = self.transactions.begin_shard_transaction(ShardId::TOPOLOGY).await?;
        transaction.leader.confirm_leadership().await?;
        // No merge commits meanwhile, so the merged vector is that of the snapshot.
        transaction.wait_for_lock(LockId::JOB).await?;
        let Some(event) = choose_event(self.shards.list_snapshots()) else { return Ok(()) };
        let (SnapshotEvent::Create(definition) | SnapshotEvent::Delete(definition)) = &event;
        let (merged, timestamp) = (self.shards.load_merge_state().merged, self.router.clock.generate_timestamp());
        let (mut writes, mut items) = (WriteBatch::default(), Vec::new());
        event.append_writes(timestamp, &merged, &mut writes);
        if definition.kind == SnapshotKind::Manual {
            if transaction.leader.streams.directive.borrow().is_refused {
                return Err(StoreError::SiteRefused);
            }
            let payload = encode(&(&merged, EVENT_SUFFIX, &event));
            Item { timestamp, is_merge_record: true, payload, attachment: None }.encode(&mut items);
        }
        transaction.commit_with_items(timestamp, writes, items.into()).await
    }
}
