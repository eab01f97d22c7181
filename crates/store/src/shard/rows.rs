//! The rows that the store keeps in each shard's table. Integers in keys are big-endian.
//!
//! | Key | Value |
//! |---|---|
//! | `F0` | [`ShardState`] |
//! | `F1` | [`Marks`] |
//! | `F2` origin, timestamp of the last item, transaction | stream items (see `log`) |
//! | `F3` transaction | the encoded `Command::Prepare`; stored only if a checkpoint or snapshot precedes the `Resolve` |
//! | `F4` timestamp, transaction | the shards of a committed transaction; empty in format 1 and 2 |
//! | `F5` timestamp / 2^30 | [`Volume`] |
//! | `F6` client, slot | the last request's sequence and reply |
//! | `F7`, on the topology shard | [`MergeState`] |
//! | `F8` part index | the encoded `Command::Stage` or `Command::StageLocks`; stored only if a checkpoint or snapshot precedes the commit |
//! | `F9` | the commit timestamps of all shards (see `rollback`) |
//! | `FA` | the session bound (see `session`) |
//! | `FB` | the gaps between the commits of different terms (see `rollback`) |
//! | `FB` `00` | the secret of the shard's receipts (see `receipts`) |
//! | `FB` `01` shard, start of its term | a receipt of that shard |
//! | `FB` `02` | [`pandofs_storage::Retention`] |
//! | `FB` `04` owner, on the topology shard | [`crate::RetainedHistory`] |
//! | `FB` `03` origin, on the topology shard | [`pandofs_data_sync::RecoveryPoints`] |
//! | `FB` `05` id, on the topology shard | a snapshot (see `catalog`) |
//! | `FB` `06`, on the topology shard | how far each origin had merged each other site at its merged position (see `cut_origins`) |
//! | `FB` `07`, on the topology shard | the ids of the last deleted manual snapshots (see `catalog`) |
//! | `FC`, on the topology shard | [`crate::Damage`] |
//! | `FD` | the attachment epoch |
//! | `FE` and any suffix | a site-local row of the application |

use std::ops::Deref;

use pandofs_runtime::codec::decode;
use pandofs_storage::{KeyRange, LOG_TAG, Table};
use pandofs_transport::{ShardId, SiteId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::VersionVector;
use crate::replication::import::ImportState;
use crate::shard::command::TransactionId;
use pandofs_progress::Retirements;

/// Keys that start with this byte or a higher one belong to the store and to consensus, except under [`SITE_LOCAL_TAG`].
pub const FIRST_RESERVED_TAG: u8 = 0xF0;

pub(crate) const STATE_KEY: &[u8] = &[0xF0];
pub(crate) const MARKS_KEY: &[u8] = &[0xF1];
pub(crate) const INTENT_PREFIX: &[u8] = &[0xF3];
const DECISION_TAG: u8 = 0xF4;
const VOLUME_TAG: u8 = 0xF5;
const SESSION_TAG: u8 = 0xF6;
pub(crate) const MERGE_STATE_KEY: &[u8] = &[0xF7];
pub(crate) const STAGED_PREFIX: &[u8] = &[0xF8];
pub(crate) const COMMIT_RECORD_KEY: &[u8] = &[0xF9];
pub(crate) const SESSION_BOUND_KEY: &[u8] = &[0xFA];
pub(crate) const GAPS_KEY: &[u8] = &[0xFB];
pub(crate) const RECEIPT_SECRET_KEY: &[u8] = &[0xFB, 0];
pub(crate) const RECEIPT_PREFIX: &[u8] = &[0xFB, 1];
pub(crate) const RETENTION_OWNER_PREFIX: &[u8] = &[0xFB, 4];
const RECOVERY_PREFIX: &[u8] = &[0xFB, 3];
pub(crate) const SNAPSHOT_PREFIX: &[u8] = &[0xFB, 5];
pub(crate) const OBSERVED_TIMES_KEY: &[u8] = &[0xFB, 6];
pub(crate) const DELETED_SNAPSHOTS_KEY: &[u8] = &[0xFB, 7];
pub(crate) const DAMAGE_KEY: &[u8] = &[0xFC];
pub(crate) const ATTACHMENT_EPOCH_KEY: &[u8] = &[0xFD];

/// The first byte of the application's rows that describe only this site. An added site does not import them.
pub const SITE_LOCAL_TAG: u8 = 0xFE;

/// Clears the bits of a timestamp within one volume interval, which lasts about a second.
const VOLUME_INTERVAL_MASK: u64 = !((1 << 30) - 1);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShardState {
    pub ceiling: u64,
    pub counter_limit: u64,
    /// The log holds every item of each origin up to this timestamp, unless it was trimmed.
    pub received: VersionVector,
    /// The last item of each origin that was received, and the last that was trimmed.
    pub last_items: VersionVector,
    pub last_trimmed_items: VersionVector,
    /// No log row below these timestamps remains.
    pub trimmed_logs: VersionVector,
    pub trimmed_decisions: u64,
    pub import: ImportState,
    /// The vector of the imported snapshot. The payload of a log item below it is the key of a copied row.
    pub imported: VersionVector,
    /// No lease ends at a greater timestamp. 0 if all leases have ended.
    pub lease_ceiling: u64,
}

/// What a shard published in one interval of timestamps.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Volume {
    pub byte_count: u64,
    /// The most that a timestamp was ahead of the wall clock.
    pub clock_lead: u64,
}

impl Volume {
    pub fn add(self, other: Self) -> Self {
        Self {
            byte_count: self.byte_count.saturating_add(other.byte_count),
            clock_lead: self.clock_lead.max(other.clock_lead),
        }
    }
}

/// The greatest timestamps among the shard's transactions.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub committed: u64,
    pub published: u64,
    /// Like `published`, without merge records.
    pub operation: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MergeState {
    pub merged: VersionVector,
    /// At most `merged`. The site holds all attachments up to these timestamps.
    pub complete: VersionVector,
    pub retirements: Retirements,
    /// The number of sites that this one has known, or 0 at first.
    pub site_count: u16,
    /// For each site that was added later, a timestamp below all its operations.
    pub added_at: VersionVector,
    /// If this site was added: the peer that it was copied from, and the timestamp of the snapshot.
    pub import_source: Option<(SiteId, u64)>,
}

impl MergeState {
    /// The origins of which more can still be merged.
    pub fn list_open_origins(&self, peers: impl Iterator<Item = SiteId>) -> impl Iterator<Item = SiteId> {
        peers.filter(|&origin| !self.retirements.is_finished(origin, self.merged.get(origin)))
    }
}

/// The key of one of these rows. It needs no allocation.
#[derive(Clone, Copy, Default)]
pub(crate) struct StoreKey {
    bytes: [u8; 31],
    length: u8,
}

impl StoreKey {
    #[inline]
    fn append(mut self, field: impl AsRef<[u8]>) -> Self {
        let field = field.as_ref();
        self.bytes[usize::from(self.length)..][..field.len()].copy_from_slice(field);
        self.length += field.len() as u8;
        self
    }

    fn append_id(self, id: TransactionId) -> Self {
        self.append(id.process.to_be_bytes()).append(id.sequence.to_be_bytes())
    }
}

impl Deref for StoreKey {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }
}

impl AsRef<[u8]> for StoreKey {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

/// Rows whose keys are a prefix, a timestamp and an optional transaction id.
#[derive(Clone, Copy)]
pub(crate) enum Series {
    Log(SiteId),
    Decisions,
    Volumes,
}

impl Series {
    pub fn encode_key(self, timestamp: u64, id: Option<TransactionId>) -> StoreKey {
        let key = match self {
            Self::Log(origin) => StoreKey::default().append([LOG_TAG]).append(origin.0.to_be_bytes()),
            Self::Decisions => StoreKey::default().append([DECISION_TAG]),
            Self::Volumes => StoreKey::default().append([VOLUME_TAG]),
        };
        id.into_iter().fold(key.append(timestamp.to_be_bytes()), StoreKey::append_id)
    }

    pub fn decode_timestamp(self, key: &[u8]) -> u64 {
        let start = if matches!(self, Self::Log(_)) { 3 } else { 1 };
        u64::from_be_bytes(key[start..start + 8].try_into().expect("the slice has 8 bytes"))
    }

    pub fn decode_transaction_id(key: &[u8]) -> TransactionId {
        let id = u128::from_be_bytes(*key.last_chunk().expect("the key ends with a transaction id"));
        TransactionId { process: (id >> 64) as u64, sequence: id as u64 }
    }

    pub fn decode_log_origin(key: &[u8]) -> SiteId {
        SiteId(u16::from_be_bytes([key[1], key[2]]))
    }

    pub fn get_all_logs_range() -> KeyRange {
        KeyRange::with_prefix([LOG_TAG])
    }

    /// The keys with a timestamp in `start..end`.
    pub fn get_range(self, start: u64, end: u64) -> KeyRange {
        KeyRange::new(self.encode_key(start, None).to_vec(), self.encode_key(end.max(start), None).to_vec())
    }
}

pub(crate) fn get_volume_interval(timestamp: u64) -> u64 {
    timestamp & VOLUME_INTERVAL_MASK
}

pub(crate) fn encode_receipt_key((shard, term_start): (ShardId, u64)) -> StoreKey {
    StoreKey::default().append(RECEIPT_PREFIX).append(shard.0.to_be_bytes()).append(term_start.to_be_bytes())
}

pub(crate) fn encode_recovery_key(origin: SiteId) -> StoreKey {
    StoreKey::default().append(RECOVERY_PREFIX).append(origin.0.to_be_bytes())
}

pub(crate) fn encode_intent_key(id: TransactionId) -> StoreKey {
    StoreKey::default().append(INTENT_PREFIX).append_id(id)
}

pub(crate) fn encode_staged_key(part_index: u32) -> StoreKey {
    StoreKey::default().append(STAGED_PREFIX).append(part_index.to_be_bytes())
}

pub(crate) fn encode_session_key(client: u64, slot: u32) -> StoreKey {
    StoreKey::default().append([SESSION_TAG]).append(client.to_be_bytes()).append(slot.to_be_bytes())
}

pub(crate) fn get_session_range() -> KeyRange {
    KeyRange::with_prefix([SESSION_TAG])
}

/// Decodes bytes that the store wrote itself. The log and the engine verify their checksums.
pub(crate) fn decode_stored<T: DeserializeOwned>(bytes: &[u8]) -> T {
    decode(bytes).unwrap_or_else(|error| panic!("stored data is corrupt: {error}"))
}

pub(crate) fn load_or_default<T: DeserializeOwned + Default>(table: &Table, key: &[u8]) -> T {
    table.get(key).map(|value| decode_stored(&value)).unwrap_or_default()
}
