//! The named snapshots of a site, each of which pins one commit timestamp.
//!
//! The creation or deletion of a manual snapshot travels as an *event* in a merge record of the topology stream. A cut that has a
//! creation ends at its timestamp for all origins, and the merge pins its own commit. So another site's copy has everything that
//! the creator had, and no remote operation that followed the creation.
//!
//! Every change is part of a job, because a snapshot is also a recovery point of each origin until the site holds its file data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_data_sync::RecoveryPoints;
use pandofs_runtime::codec::{Extensions, decode, encode};
use pandofs_runtime::probe;
use pandofs_transport::{Service, ShardId, SiteId};
use pandofs_types::{Snapshot, SnapshotDefinition, SnapshotKind};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::owners::list_retentions;
use super::{RetainedHistory, RetentionOwner, create_retention_write};
use crate::replication::log::Item;
use crate::shard::rows::{DELETED_SNAPSHOTS_KEY, SNAPSHOT_PREFIX, decode_stored};
use crate::transaction::body::scan_prefix;
use crate::{Shards, Store, StoreError, VersionVector, Write, WriteBatch};

/// Follows the vector of a merge record, and precedes its event.
const EVENT_SUFFIX: u8 = 1;
const CLOCK_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Ends the wait of a request whose leader has been deposed.
const JOB_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DELETED_ID_COUNT: usize = 256;

/// This is a streamed format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotEvent {
    Create(SnapshotDefinition),
    Delete(SnapshotDefinition),
    /// Deletes only this site's copy, so that one wrong clock does not delete them all.
    Expire(SnapshotDefinition),
    /// Stores a name with a conflict suffix. Of several for one snapshot, the longest wins. It needs protocol version 5.
    Rename(SnapshotDefinition),
}

impl SnapshotEvent {
    pub(crate) fn from_item(item: &Item) -> Option<Self> {
        let (_, suffix, event): (VersionVector, u8, _) = decode(item.is_merge_record.then_some(&item.payload)?).ok()?;
        (suffix == EVENT_SUFFIX).then_some(event)
    }

    /// The merge record with which a site that has `merged` publishes the event.
    pub(crate) fn encode_item(&self, timestamp: u64, merged: &VersionVector) -> Bytes {
        let (payload, mut buffer) = (encode(&(merged, EVENT_SUFFIX, self)), Vec::new());
        Item { timestamp, is_merge_record: true, payload, attachment: None }.encode(&mut buffer);
        buffer.into()
    }

    /// Whether other sites apply it too.
    pub(crate) fn is_published(&self) -> bool {
        let (Self::Create(definition) | Self::Delete(definition) | Self::Rename(definition)) = self else {
            return false;
        };
        definition.kind == SnapshotKind::Manual
    }

    pub(crate) fn get_created_kind(&self) -> Option<SnapshotKind> {
        if let Self::Create(definition) = self { Some(definition.kind) } else { None }
    }
}

#[derive(Serialize, Deserialize)]
struct SnapshotRow {
    snapshot: Snapshot,
    extensions: Extensions,
}

/// A change that waits for the topology leader's next job.
pub(crate) struct SnapshotRequest {
    /// Takes the site's snapshots.
    pub choose_event: Box<dyn FnOnce(Vec<Snapshot>) -> Option<SnapshotEvent>>,
    pub result: oneshot::Sender<Result<(), StoreError>>,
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

/// If sites have concurrently used one name, the oldest of `snapshots` keeps it, and the others get their site as a suffix.
pub fn assign_distinct_names(mut snapshots: Vec<Snapshot>, site_names: &[String]) -> Vec<Snapshot> {
    let mut names = BTreeSet::new();
    for Snapshot { definition: SnapshotDefinition { name, origin, .. }, .. } in &mut snapshots {
        while !names.insert(name.clone()) {
            *name = format!("{name}.conflict-{}", site_names.get(origin.to_index()).map_or("", String::as_str));
        }
    }
    snapshots
}

fn encode_snapshot_key(id: u64) -> Bytes {
    [SNAPSHOT_PREFIX, &id.to_be_bytes()].concat().into()
}

fn create_snapshot_write(snapshot: Snapshot) -> Write {
    let key = encode_snapshot_key(snapshot.definition.id);
    Write::Put { key, value: encode(&SnapshotRow { snapshot, extensions: Extensions::default() }) }
}

impl Shards {
    /// Oldest first, in an order that all sites share. The node must hold a replica of the topology shard.
    pub fn list_snapshots(&self) -> Vec<Snapshot> {
        let rows = scan_prefix(&self.get_replica(ShardId::TOPOLOGY).borrow().table, SNAPSHOT_PREFIX);
        let mut snapshots = Vec::from_iter(rows.iter().map(|(_, value)| decode_stored::<SnapshotRow>(value).snapshot));
        snapshots.sort_by_key(|Snapshot { definition, .. }| (definition.created_at, definition.id));
        snapshots
    }

    /// The ids of the last manual snapshots that were deleted, oldest first. A late copy of a request must not create one again.
    pub fn list_deleted_snapshot_ids(&self) -> Vec<u64> {
        let value = self.get_replica(ShardId::TOPOLOGY).borrow().table.get(DELETED_SNAPSHOTS_KEY);
        value.map(|value| decode_stored(&value)).unwrap_or_default()
    }

    fn record_deleted_ids(&self, events: &[SnapshotEvent], writes: &mut WriteBatch) {
        let new_ids = Vec::from_iter(events.iter().filter_map(|event| match event {
            SnapshotEvent::Delete(definition) if event.is_published() => Some(definition.id),
            _ => None,
        }));
        if !new_ids.is_empty() {
            let ids = [self.list_deleted_snapshot_ids(), new_ids].concat();
            let value = encode(&ids[ids.len().saturating_sub(MAX_DELETED_ID_COUNT)..].to_vec());
            writes.push(Write::Put { key: Bytes::from_static(DELETED_SNAPSHOTS_KEY), value });
        }
    }

    /// For each retired site whose window is still retained, the timestamp of its first pin.
    pub fn list_retirement_pins(&self) -> Vec<(SiteId, u64)> {
        let retentions = list_retentions(&self.get_replica(ShardId::TOPOLOGY).borrow().table);
        let find_pin = |(owner, retained): (_, RetainedHistory)| match owner {
            RetentionOwner::Retirement(site) => Some((site, *retained.pins.first()?)),
            _ => None,
        };
        retentions.into_iter().filter_map(find_pin).collect()
    }

    /// Those of [`RetainedHistory::find_closed_pin`].
    pub fn list_closed_retirement_pins(&self) -> Vec<u64> {
        let retentions = list_retentions(&self.get_replica(ShardId::TOPOLOGY).borrow().table).into_iter();
        let windows = retentions.filter(|(owner, _)| matches!(owner, RetentionOwner::Retirement(_)));
        windows.filter_map(|(_, retained)| retained.find_closed_pin()).collect()
    }

    /// The timestamps of the snapshots of which the site can lack file data.
    pub fn list_incomplete_snapshots(&self) -> BTreeSet<u64> {
        self.load_recovery_points().values().flat_map(RecoveryPoints::list_incomplete_snapshots).collect()
    }

    /// Adds the effects of `events` to the `writes` of a job with `timestamp`. If there are any, it returns the timestamps of the
    /// snapshots that exist after the job.
    pub(crate) fn apply_snapshot_events(
        &self,
        events: &[SnapshotEvent],
        timestamp: u64,
        writes: &mut WriteBatch,
    ) -> Option<BTreeSet<u64>> {
        events.first()?;
        self.record_deleted_ids(events, writes);
        let mut snapshots =
            BTreeMap::from_iter(self.list_snapshots().into_iter().map(|each| (each.definition.id, each)));
        for event in events {
            match event {
                SnapshotEvent::Create(definition) => {
                    let snapshot = Snapshot { definition: definition.clone(), timestamp };
                    let mut retained = RetainedHistory::default();
                    retained.pins.push(timestamp);
                    writes.push(create_snapshot_write(snapshot.clone()));
                    writes.push(create_retention_write(RetentionOwner::Snapshot(definition.id), &retained));
                    snapshots.insert(definition.id, snapshot);
                }
                SnapshotEvent::Delete(SnapshotDefinition { id, .. })
                | SnapshotEvent::Expire(SnapshotDefinition { id, .. }) => {
                    writes.push(Write::Delete { key: encode_snapshot_key(*id) });
                    writes.push(create_retention_write(RetentionOwner::Snapshot(*id), &RetainedHistory::default()));
                    snapshots.remove(id);
                }
                SnapshotEvent::Rename(SnapshotDefinition { id, name, .. }) => {
                    if let Some(snapshot) = snapshots.get_mut(id).filter(|each| each.definition.name.len() < name.len())
                    {
                        snapshot.definition.name.clone_from(name);
                        writes.push(create_snapshot_write(snapshot.clone()));
                    }
                }
            }
        }
        Some(snapshots.into_values().map(|snapshot| snapshot.timestamp).collect())
    }
}

impl Store {
    /// The event that must precede the deletion or expiry of `removed`, so that no other of `snapshots` loses its conflict suffix.
    /// A suffix is stored only through this published event, because a site that never holds both snapshots cannot derive it.
    pub fn find_snapshot_rename(&self, snapshots: &[Snapshot], removed: &SnapshotDefinition) -> Option<SnapshotEvent> {
        if removed.kind != SnapshotKind::Manual || !self.router.network.get_protocol_gate().is_open() {
            return None;
        }
        let site_names = self.router.layout.list_site_names();
        let is_kept = |snapshot: &Snapshot| snapshot.definition.id != removed.id;
        let kept = Vec::from_iter(snapshots.iter().filter(|each| is_kept(each)).cloned());
        let before = assign_distinct_names(snapshots.to_vec(), &site_names).into_iter().filter(is_kept);
        let changes = before.zip(assign_distinct_names(kept, &site_names));
        let mut renamed = changes.filter(|(before, after)| before != after).map(|(before, _)| before.definition);
        // A site whose clock is ahead can have reused the name after its own expiry of `removed`.
        renamed.find(|each| removed.expires_at.is_none_or(|time| each.created_at < time)).map(SnapshotEvent::Rename)
    }

    /// Commits the event, if any, that `choose_event` derives from the site's snapshots, or returns its error. This node must lead
    /// the topology shard. A new snapshot has every transaction that was acknowledged before the call.
    pub async fn change_snapshots<E: 'static>(
        &self,
        choose_event: impl FnOnce(Vec<Snapshot>) -> Result<Option<SnapshotEvent>, E> + 'static,
    ) -> Result<Result<(), E>, StoreError> {
        // The replies raise the clock above all commit timestamps.
        let query_clock =
            |shard| self.router.call_leader::<_, ()>(self.site, shard, Service::Leadership, &(), CLOCK_QUERY_TIMEOUT);
        try_join_all(self.router.layout.list_shards().map(query_clock)).await.map_err(|_| StoreError::Aborted)?;
        self.shards.get_leader(ShardId::TOPOLOGY)?;
        let ((error_sender, mut error), (result, receiver)) = (oneshot::channel(), oneshot::channel());
        let choose_event =
            Box::new(|snapshots| choose_event(snapshots).map_err(|error| error_sender.send(error)).ok().flatten());
        self.replication.snapshot_requests.borrow_mut().push(SnapshotRequest { choose_event, result });
        let Ok(Ok(result)) = self.router.runtime.run_with_timeout(JOB_TIMEOUT, receiver).await else {
            return Err(StoreError::OutcomeUnknown);
        };
        result.map(|()| error.try_recv().map_or(Ok(()), Err))
    }
}
