//! Checkpoints of a group's table, and the entries that it keeps on disk and in memory.
//!
//! The row with the key `FF FF` holds a version byte and a [`TableState`]. It is written just before each checkpoint, so
//! applying an entry costs no write of its own.

use pandofs_runtime::codec::{decode, encode};
use pandofs_storage::{KeyRange, Table};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use super::Group;
use super::lag::{MAX_LAG_TICKS, STALL_TICKS};
use crate::ConsensusError;
use crate::message::EntryId;
use crate::wal::{Record, Wal};

const STATE_KEY: &[u8] = &[0xFF, 0xFF];
const STATE_VERSION: u8 = 1;

/// The keys of the state machine and of the site map.
pub fn get_replicated_keys() -> KeyRange {
    KeyRange::new(&[][..], STATE_KEY)
}

#[derive(Serialize, Deserialize)]
pub enum TableState {
    /// The table reflects the entries up to this one.
    Applied(EntryId),
    /// The table holds a part of a snapshot.
    Partial,
}

impl TableState {
    pub fn store(&self, table: &Table) {
        table.put(STATE_KEY, encode(&(STATE_VERSION, self)));
    }
}

/// The last entry that `table` reflects after a restart. A partial snapshot is removed.
pub fn load_applied_entry(shard: ShardId, table: &Table) -> Result<EntryId, ConsensusError> {
    let Some(value) = table.get(STATE_KEY) else { return Ok(EntryId::default()) };
    if let Some(&version) = value.first().filter(|&&version| version != STATE_VERSION) {
        let (name, supported_version) = (format!("the table of {shard}"), STATE_VERSION.into());
        return Err(ConsensusError::UnsupportedVersion { name, version: version.into(), supported_version });
    }
    match decode::<(u8, TableState)>(&value) {
        Ok((_, TableState::Applied(applied))) => Ok(applied),
        Ok((_, TableState::Partial)) => {
            table.clear();
            Ok(EntryId::default())
        }
        Err(error) => Err(ConsensusError::Damaged(format!("the applied index of {shard} is invalid: {error}"))),
    }
}

impl Group {
    /// Prepares the table for a checkpoint that starts before the next entry is applied. Unapplied entries from before
    /// `stale_segment` are written again, so that a group without a quorum does not prevent trimming.
    pub fn prepare_checkpoint(&mut self, stale_segment: u64, wal: &mut Wal) {
        if self.install.is_some() {
            self.checkpointing_index = self.get_finishing_entry().map(|applied| applied.index);
            return;
        }
        if self.applied.index != self.checkpointed_index {
            TableState::Applied(self.applied).store(&self.table);
            self.checkpointing_index = Some(self.applied.index);
        }
        let first_index = self.applied.index + 1;
        if self.get_log().get_segment(first_index).is_some_and(|segment| segment < stale_segment) {
            let entries = (first_index..).map_while(|index| self.get_log().get_entry(index)).collect();
            self.write_entries(first_index, entries, wal);
        }
    }

    /// Returns whether the checkpoint has completed the installation of a snapshot.
    pub fn complete_checkpoint(&mut self) -> bool {
        let Some(index) = self.checkpointing_index.take() else { return false };
        self.checkpointed_index = index;
        self.complete_install()
    }

    /// Removes the checkpointed entries that no follower needs, and returns the first segment that the group still
    /// needs. No entries before `first_segment` are kept for an unreachable follower, and none before
    /// `first_catch_up_segment` for a reachable one.
    pub fn trim_log(&mut self, first_segment: u64, first_catch_up_segment: u64) -> Option<u64> {
        if let Some(log) = self.get_kept_log() {
            return Some(log.first_segment);
        }
        let (log, fetched_index) = (self.get_log(), self.get_reachable_replicated_index());
        let catch_up_index = self.find_failover_index().map_or(fetched_index, |index| index.min(fetched_index));
        let last_index = (self.checkpointed_index.min(self.raft.raft_log.persisted))
            .min(self.get_replicated_index().max(log.find_last_index_before(first_segment)))
            .min(catch_up_index.max(log.find_last_index_before(first_catch_up_segment)));
        let is_predecessor = self.is_predecessor();
        let log = self.raft.get_log_mut();
        log.trim_entries(last_index);
        if !is_predecessor {
            log.release_fetched_entries(fetched_index);
        }
        log.get_segment(log.get_base_index() + 1)
    }

    /// The last index that the other follower has, if it keeps up. After a failover it gets the rest from this replica.
    fn find_failover_index(&self) -> Option<u64> {
        let has_leader = self.is_leading() || self.list_peer_ids().any(|id| id == self.raft.leader_id);
        let max_ticks = if has_leader { MAX_LAG_TICKS } else { STALL_TICKS };
        (self.unreplicated_ticks <= max_ticks).then_some(self.replicated_index)
    }

    /// Drops the data of applied entries that no follower needs, and of others beyond `byte_count`.
    pub fn evict_entries(&mut self, byte_count: u64) {
        let evictable_index = self.applied.index.min(self.raft.raft_log.persisted);
        let replicated_index = self.get_replicated_index();
        self.raft.get_log_mut().evict_entries(evictable_index.min(replicated_index), 0);
        self.raft.get_log_mut().evict_entries(evictable_index, byte_count);
    }

    pub fn complete_fetch(&mut self, first_index: u64, records: Vec<Record>) {
        self.is_fetching = false;
        if self.is_raft_leader() || self.is_predecessor() {
            self.raft.get_log_mut().store_fetched_records(first_index, records);
        }
        if self.is_raft_leader() {
            self.raft.broadcast_append();
        }
    }
}
