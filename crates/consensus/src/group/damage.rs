//! A replica whose table is unreadable, while its log is intact.
//!
//! The log is useless without the table, so the replica starts like one with an empty disk. But it still knows its term, its
//! vote and its last entry, so after the verification of any restart, it votes for a candidate that has that entry.
//! That entry is its *target*. It stays stored as the last entry when the log is discarded, until the new log has reached it. So one intact
//! and current replica restores both others, whenever they restart.
//!
//! The log stays on the disk until a leader offers the shard, because a failed read can be temporary and can hit all replicas. Until
//! then the replica acknowledges nothing, and votes as it would with that log. So a later process that reads the table continues with both.

use pandofs_runtime::probe;
use pandofs_storage::Table;
use pandofs_transport::{Placement, REPLICA_COUNT, ShardId};

use super::admission::Admission;
use super::install::Install;
use super::verification::Verification;
use super::{Group, GroupLog};
use crate::message::EntryId;
use crate::wal::{HardState, LogChange, Wal};

/// The stored log of a replica without a table, which Raft does not see.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct KeptLog {
    pub first_segment: u64,
    pub last_index: u64,
    commit_index: u64,
}

impl Group {
    pub fn recover_without_table(
        shard: ShardId,
        placement: Placement,
        rank: usize,
        table: Table,
        wal: &mut Wal,
    ) -> Self {
        tracing::warn!("the table of {shard} is damaged, so this replica is rebuilt from its peers");
        probe!("consensus.damaged_table_rebuilt");
        let (previous, last_entry) = (wal.get_state(shard), wal.find_last_entry(shard));
        let state = HardState { term: previous.term, vote: previous.vote, ..HardState::default() };
        let mut group = Self::new(shard, placement, rank, (table, EntryId::default(), GroupLog::default()), state);
        group.install = Some(Install::await_leader(KeptLog {
            first_segment: wal.get_first_segment(),
            last_index: last_entry.map_or(0, |last| last.index),
            commit_index: previous.commit_index,
        }));
        group.resume_rebuild(last_entry.filter(|_| previous.is_voter), rank);
        group.write_record(LogChange::None, wal);
        group
    }

    /// `target` is not before any entry that this replica has acknowledged. Without one, the replica has to query its peers.
    pub(super) fn resume_rebuild(&mut self, target: Option<EntryId>, rank: usize) {
        self.stored_target = target.filter(|_| rank < REPLICA_COUNT);
        if let Some(target) = self.stored_target {
            self.admission = Admission::CatchingUp { target, is_incomplete: Default::default() };
            self.verification = Some(Verification::default());
        }
    }

    /// The state that describes the stored log.
    pub(super) fn get_stored_state(&self) -> HardState {
        let state = self.get_hard_state();
        let state = HardState { is_voter: state.is_voter || self.stored_target.is_some(), ..state };
        self.get_kept_log().map_or(state, |log| HardState { commit_index: log.commit_index, ..state })
    }
}
