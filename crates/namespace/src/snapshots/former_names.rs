//! The `FormerName` rows, which record what has become of the [tracked](FileRecord::is_tracked) files that have lost a name.
//!
//! The history cannot tell that: a merge writes only the result of its cut, and compaction drops the files that no snapshot has. A row
//! is written for each operation, on the home shard of its file. Its deltas commute, so it needs no lock.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_crdt::{FileRecord, Location, Ownership, Timestamp};
use pandofs_runtime::codec::{encode, encode_inline};
use pandofs_storage::ScanLimit;
use pandofs_store::{Store, StoreError, Write, WriteBatch};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::rows::{RowKey, decode_stored, ranges};

/// The newest renames that a row keeps.
const MAX_RENAME_COUNT: usize = 32;
const PASS_INTERVAL: Duration = Duration::from_secs(10);
const BATCH_LIMIT: ScanLimit = ScanLimit { row_count: 64, byte_count: 64 << 10 };

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NameOutcome {
    /// The file was deleted with this ownership, which does not let everybody read it.
    Deleted(Ownership),
    Renamed(Location),
}

/// A `FormerName` row has a list of these, newest first, with each outcome once for each origin.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameLoss {
    timestamp: Timestamp,
    outcome: NameOutcome,
}

#[derive(Serialize, Deserialize)]
enum NameLossDelta {
    Add(NameLoss),
    Remove(Vec<NameLoss>),
}

fn decode_losses(value: Option<&[u8]>) -> Vec<NameLoss> {
    value.map(decode_stored).unwrap_or_default()
}

pub(crate) fn combine_name_losses(value: Option<&[u8]>, deltas: &[&[u8]]) -> Option<Bytes> {
    let mut losses = decode_losses(value);
    for delta in deltas {
        match decode_stored(delta) {
            NameLossDelta::Add(new) => add_loss(&mut losses, new),
            NameLossDelta::Remove(removed) => losses.retain(|loss| !removed.contains(loss)),
        }
    }
    (!losses.is_empty()).then(|| encode(&losses))
}

fn add_loss(losses: &mut Vec<NameLoss>, new: NameLoss) {
    let is_same = |loss: &&mut NameLoss| loss.timestamp.origin == new.timestamp.origin && loss.outcome == new.outcome;
    match losses.iter_mut().find(is_same) {
        Some(loss) => loss.timestamp = loss.timestamp.max(new.timestamp),
        None => losses.push(new),
    }
    losses.sort_by_cached_key(|loss| Reverse(loss.clone()));
    let mut rename_count = 0;
    losses.retain(|loss| {
        let is_rename = matches!(loss.outcome, NameOutcome::Renamed(_));
        rename_count += usize::from(is_rename);
        !is_rename || rename_count <= MAX_RENAME_COUNT
    });
}

/// The outcomes that a row has gained between its values `earlier` and `live`. The timestamp of an operation does not tell whether
/// its merge has preceded a snapshot.
pub(super) fn list_later_outcomes(earlier: Option<&[u8]>, live: &[u8]) -> impl Iterator<Item = NameOutcome> + use<> {
    let earlier = decode_losses(earlier);
    decode_losses(Some(live)).into_iter().filter(move |loss| !earlier.contains(loss)).map(|loss| loss.outcome)
}

/// What a change of a record is compared with. It is empty for an untracked file.
#[derive(Default)]
pub(crate) struct TrackedState {
    locations: Vec<Location>,
    /// That of a file without links.
    last_ownership: Option<Ownership>,
}

impl TrackedState {
    pub fn new(record: &FileRecord) -> Self {
        if !record.is_tracked() {
            return Self::default();
        }
        Self {
            locations: record.links.iter().map(|link| link.location.clone()).collect(),
            last_ownership: record.links.is_empty().then(|| record.attributes.ownership.get_value()),
        }
    }

    /// Writes the rows for the operation at `timestamp`, which has changed this state to `record`.
    pub fn write_losses(self, record: &FileRecord, timestamp: Timestamp, write: &mut impl FnMut(Write<&[u8]>)) {
        let after = Self::new(record);
        let (outcome, locations) = match (after.locations.last(), after.last_ownership) {
            (Some(newest), _) => (NameOutcome::Renamed(newest.clone()), self.locations),
            (None, Some(ownership)) if self.last_ownership != Some(ownership) && !ownership.is_readable_by_all() => {
                // A `chmod` can race the deletion, or follow it through a descriptor.
                let last_link = record.find_first_link().filter(|_| self.locations.is_empty());
                let locations = self.locations.into_iter().chain(last_link.map(|link| link.location.clone()));
                (NameOutcome::Deleted(ownership), locations.collect())
            }
            _ => return,
        };
        let delta = NameLossDelta::Add(NameLoss { timestamp, outcome });
        for location in locations.into_iter().filter(|location| !after.locations.contains(location)) {
            write(Write::Delta { key: &RowKey::FormerName(location).encode_inline(), delta: &encode_inline(&delta) });
        }
    }
}

/// Removes the losses that precede all snapshots, while this node leads `shard`.
pub(crate) async fn purge_former_names(state: Rc<NodeState>, store: Rc<Store>, shard: ShardId) {
    let mut purged_through = 0;
    loop {
        store.router.runtime.sleep(PASS_INTERVAL).await;
        let earliest = store.shards.get_retention(shard).get_earliest();
        if earliest > purged_through && purge_losses(&state, &store, shard).await.is_ok() {
            purged_through = earliest;
        }
    }
}

async fn purge_losses(state: &NodeState, store: &Store, shard: ShardId) -> Result<(), StoreError> {
    let (table, mut range) = (state.get_table(shard), ranges::get_former_name_range());
    while let rows = table.scan(&range, BATCH_LIMIT)
        && let Some((last_key, _)) = rows.last()
    {
        range = range.start_after(last_key);
        let (earliest, mut writes) = (store.shards.get_retention(shard).get_earliest(), Vec::new());
        for (key, value) in rows {
            let mut losses = decode_losses(Some(&value));
            losses.retain(|loss| loss.timestamp.time <= earliest);
            if !losses.is_empty() {
                let expired = decode_losses(table.get_as_of(&key, earliest).as_deref());
                losses.retain(|loss| expired.contains(loss));
            }
            writes.extend(
                (!losses.is_empty()).then(|| Write::Delta { key, delta: encode(&NameLossDelta::Remove(losses)) }),
            );
        }
        if !writes.is_empty() {
            store.transactions.begin_shard_transaction(shard).await?.commit(WriteBatch::from_iter(writes)).await?;
        }
        store.router.runtime.yield_now().await;
    }
    Ok(())
}
