//! The receiver of a snapshot, which writes it into the live table, so that checkpoints bound its memory.
//!
//! The receiver lacks the snapshot's last entry, which is committed, so both other replicas have that entry and all
//! before it. The receiver's log is therefore needed by no election, and it keeps its term, vote and right to vote.
//!
//! | Phase | Table | After a crash |
//! |---|---|---|
//! | Damaged: the table is unreadable, and no leader has offered its rows yet | Unchanged | The same, with the log |
//! | Emptying: the removal of that log is being written, because a leader sends its own from the start | Unchanged | The same, with or without the log |
//! | Discarding: the removal of the log is being written | Unchanged | The old table, with or without the log |
//! | Receiving | Cleared, then filled, and marked as partial | The old table or an empty one, without a log |
//! | Finishing: waits for a checkpoint | Complete | The same, or the new table |
//!
//! Throughout, Raft sees an empty log, and so acknowledges nothing.

use pandofs_runtime::probe;

use super::damage::KeptLog;
use super::retention::TableState;
use super::{EXTRA_ID, Group, GroupLog, RaftCore, get_replicated_keys};
use crate::message::{EntryId, SnapshotReply, SnapshotRequest, SnapshotStep};
use crate::wal::{HardState, LogChange, Wal};

pub struct Install {
    transfer_id: u64,
    applied: EntryId,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Damaged(KeptLog),
    Emptying { position: Option<u64> },
    Discarding { position: u64 },
    Receiving { page_count: u64 },
    Finishing,
}

impl Install {
    /// For a damaged table.
    pub(super) fn await_leader(log: KeptLog) -> Self {
        Self { transfer_id: 0, applied: EntryId::default(), phase: Phase::Damaged(log) }
    }
}

impl Group {
    pub(super) fn get_kept_log(&self) -> Option<KeptLog> {
        if let Phase::Damaged(log) = self.install.as_ref()?.phase { Some(log) } else { None }
    }

    pub(super) fn discard_kept_log_if_due(&mut self, wal: &mut Wal) {
        if let Some(install) = self.install.take_if(|install| install.phase == Phase::Emptying { position: None }) {
            self.write_record(LogChange::Discard, wal);
            self.install =
                Some(Install { phase: Phase::Emptying { position: Some(self.recorded_position) }, ..install });
        }
    }

    /// Every step is idempotent. Without `has_capacity`, rows are not accepted.
    pub fn handle_snapshot_request(
        &mut self,
        node_index: u16,
        SnapshotRequest { term, transfer_id, step, .. }: SnapshotRequest,
        has_capacity: bool,
        wal: &mut Wal,
    ) -> SnapshotReply {
        let from = self.find_peer_id(node_index);
        let is_from_leader = term == self.raft.term && from == Some(self.raft.leader_id);
        let is_from_predecessor =
            term <= self.raft.term && from == Some(EXTRA_ID) && self.is_successor(self.raft.id) && self.needs_answers();
        if !(is_from_leader || is_from_predecessor) || !self.is_participating() {
            return SnapshotReply::Refused;
        }
        if let SnapshotStep::Begin { applied } | SnapshotStep::Finish { applied } = step {
            let log = &self.raft.raft_log;
            if !applied.is_valid() || applied.term > term || is_from_predecessor && applied < self.get_last_entry() {
                return SnapshotReply::Refused;
            } else if applied.index <= log.committed || log.match_term(applied.index, applied.term) {
                return SnapshotReply::Complete;
            }
        }
        let is_finishing = self.get_finishing_entry().is_some();
        let Some(install) = self.install.as_mut().filter(|install| install.transfer_id == transfer_id) else {
            let SnapshotStep::Begin { applied } = step else { return SnapshotReply::Refused };
            if !is_finishing {
                self.begin_install(transfer_id, applied, wal);
            }
            return SnapshotReply::Busy;
        };
        let Phase::Receiving { page_count } = &mut install.phase else { return SnapshotReply::Busy };
        match step {
            SnapshotStep::Begin { .. } => SnapshotReply::Accepted,
            SnapshotStep::Page { page_index, .. } if page_index < *page_count => SnapshotReply::Accepted,
            SnapshotStep::Page { .. } if !has_capacity => SnapshotReply::Busy,
            SnapshotStep::Page { page_index, rows } => {
                let keys = get_replicated_keys();
                if page_index > *page_count || !rows.iter().all(|(key, _)| keys.contains(key)) {
                    return SnapshotReply::Refused;
                }
                rows.iter().for_each(|(key, value)| self.table.put(key, value));
                *page_count += 1;
                SnapshotReply::Accepted
            }
            SnapshotStep::Finish { .. } => {
                install.phase = Phase::Finishing;
                TableState::Applied(install.applied).store(&self.table);
                SnapshotReply::Busy
            }
        }
    }

    fn begin_install(&mut self, transfer_id: u64, applied: EntryId, wal: &mut Wal) {
        tracing::info!("receiving a snapshot of {} at index {}", self.shard, applied.index);
        probe!("consensus.snapshot_restarted" if self.install.is_some());
        if self.install.take().is_none() {
            TableState::Applied(self.applied).store(&self.table);
        }
        self.is_rebuilding = true;
        self.reset_log(EntryId::default());
        self.write_record(LogChange::Discard, wal);
        let phase = Phase::Discarding { position: self.recorded_position };
        self.install = Some(Install { transfer_id, applied, phase });
    }

    /// Replaces the log by an empty one that follows `applied`.
    fn reset_log(&mut self, applied: EntryId) {
        let state = HardState { commit_index: applied.index, ..self.get_hard_state() };
        let mut raft = RaftCore::new(self.raft.id, GroupLog::new(applied), state, applied.index);
        raft.replace_leader_id(self.raft.leader_id);
        self.raft = raft;
        self.applied = applied;
        self.needs_load = false;
        self.unsynced_appends.clear();
        (self.checkpointed_index, self.checkpointing_index) = (applied.index, None);
    }

    pub(super) fn continue_install(&mut self, durable_position: u64) {
        if let Some(Install { phase, .. }) = &mut self.install
            && matches!(*phase, Phase::Emptying { position: Some(position) } if position <= durable_position)
        {
            *phase = Phase::Finishing;
            self.table.clear();
        }
        if let Some(Install { phase, .. }) = &mut self.install
            && matches!(*phase, Phase::Discarding { position } if position <= durable_position)
        {
            *phase = Phase::Receiving { page_count: 0 };
            self.table.clear();
            TableState::Partial.store(&self.table);
        }
    }

    /// The last entry of a completely received snapshot that is not yet durable.
    pub fn get_finishing_entry(&self) -> Option<EntryId> {
        self.install.as_ref().filter(|install| install.phase == Phase::Finishing).map(|install| install.applied)
    }

    /// Returns whether a snapshot was waiting for the checkpoint that has completed.
    pub(super) fn complete_install(&mut self) -> bool {
        let Some(applied) = self.get_finishing_entry() else { return false };
        self.reset_log(applied);
        probe!("consensus.snapshot_installed");
        (self.install, self.needs_load) = (None, true);
        true
    }

    /// Prepares for a leader that sends its log from the start. Returns false if that is not possible yet: the cleared
    /// table must be durable first, like an empty snapshot, or a crash would discard the new log with the old table.
    pub(super) fn abort_install(&mut self) -> bool {
        let Some(install) = &mut self.install else { return true };
        match install.phase {
            Phase::Damaged(_) => install.phase = Phase::Emptying { position: None },
            Phase::Receiving { .. } => {
                *install = Install { transfer_id: 0, applied: EntryId::default(), phase: Phase::Finishing };
                self.table.clear();
            }
            _ => {}
        }
        false
    }
}
