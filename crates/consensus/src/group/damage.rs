//! A replica whose table is unreadable, while its log is intact.
//!
//! The log is useless without the table, so the replica starts like one with an empty disk. But it still knows its term, its
//! vote and its last entry, so after the verification of any restart, it votes for a candidate that has that entry.
//! One intact and current replica thus restores both others. That knowledge is lost if the process restarts again first.

use pandofs_runtime::probe;
use pandofs_storage::Table;
use pandofs_transport::{Placement, REPLICA_COUNT, ShardId};

use super::admission::Admission;
use super::install::Install;
use super::verification::Verification;
use super::{Group, GroupLog};
use crate::message::EntryId;
use crate::wal::{HardState, LogChange, Record, Wal};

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
        let discard_position = wal.append_record(Record { shard, state, change: LogChange::Discard });
        let mut group = Self::recover(shard, placement, rank, (table, EntryId::default(), GroupLog::default()), wal)
            .expect("an empty log has no gap");
        group.install = Some(Install::await_leader(discard_position));
        if let Some(target) = last_entry.filter(|_| previous.is_voter && rank < REPLICA_COUNT) {
            group.admission = Admission::CatchingUp { target, is_incomplete: Default::default() };
            group.verification = Some(Verification::default());
        }
        group
    }
}
