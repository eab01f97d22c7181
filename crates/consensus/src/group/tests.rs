//! Schedules that the simulation of whole sites rarely produces.

use std::rc::Rc;
use std::sync::Arc;

use pandofs_runtime_sim::{SimulatedDisk, Simulation};
use pandofs_storage::{Database, MemoryEngine};
use pandofs_transport::{Layout, SiteId};

use super::*;
use crate::ConsensusOptions;
use crate::message::{ProcessState, VoteKind};
use crate::message::{SnapshotReply, SnapshotRequest, SnapshotStep};

const SHARD: ShardId = ShardId(1);

/// A follower of node 1, whose log and table become durable only on request.
struct Replica {
    disk: SimulatedDisk,
    engine: Arc<MemoryEngine>,
    database: Rc<Database>,
    wal: Wal,
    group: Group,
}

impl Replica {
    fn create(simulation: &Simulation) -> Self {
        Self::recover(simulation, simulation.create_disk(), Arc::new(MemoryEngine::new()))
    }

    fn recover(simulation: &Simulation, disk: SimulatedDisk, engine: Arc<MemoryEngine>) -> Self {
        let database = Database::new(simulation.get_runtime(), engine.clone());
        let (table, mut log) = (database.get_table(SHARD), GroupLog::default());
        let applied = load_applied_entry(SHARD, &table).unwrap();
        let replay = |segment, record: Record| log.replay_change(record.change, segment, applied.index);
        let mut wal = Wal::recover(disk.to_shared(), &ConsensusOptions::default(), replay).unwrap();
        let placement = SiteMap::create_initial(&Layout::create_uniform(&["site"], 3, 1), SiteId(0)).placements[0];
        let mut group = Group::recover(SHARD, placement, 0, (table, applied, log), &mut wal).unwrap();
        group.is_started = true;
        Self { disk, engine, database, wal, group }
    }

    fn restart(self, simulation: &Simulation) -> Self {
        Self::recover(simulation, self.disk, self.engine)
    }

    /// Receives and applies `entry_count` entries of `term`. Applying an entry stores a row with its index.
    fn receive_entries(&mut self, term: u64, previous: EntryId, entry_count: usize, commit_index: u64) {
        (self.group.admission, self.group.verification) = (Admission::Voter, None);
        let entries = vec![Entry { term, data: Bytes::new() }; entry_count];
        self.group.handle_message(
            1,
            &Peers::new(0),
            Message { shard: SHARD, generation: 0, term, body: Body::Append { previous, commit_index, entries } },
        );
        self.group.flush_output(Default::default(), &mut self.wal, &mut Peers::new(0), &mut Vec::new());
        while let Some(event) = self.group.take_event(true) {
            if let Event::Apply(_) = event {
                self.group.table.insert([self.group.applied.index as u8], []);
            }
        }
    }

    fn sync_log(&mut self) {
        let written = self.wal.start_write(false).unwrap()().unwrap();
        self.wal.complete_write(written);
        self.group.handle_durable_position(self.wal.durable_position);
    }

    async fn write_checkpoint(&mut self) {
        self.group.prepare_checkpoint(0, &mut self.wal);
        self.database.write_checkpoint().await.unwrap();
        self.group.complete_checkpoint();
    }
}

#[test]
fn entries_after_a_checkpoint_that_overtook_the_log_survive() {
    Simulation::run(1, async |simulation| {
        let mut replica = Replica::create(simulation);
        replica.receive_entries(1, EntryId::default(), 5, 0);
        replica.sync_log();
        replica.receive_entries(2, EntryId { term: 1, index: 1 }, 2, 3);
        replica.write_checkpoint().await;

        let mut replica = replica.restart(simulation);
        assert_eq!((replica.group.raft.term, replica.group.get_last_entry()), (2, EntryId { term: 2, index: 3 }));
        replica.receive_entries(2, EntryId { term: 2, index: 3 }, 1, 3);
        replica.sync_log();
        assert_eq!(replica.restart(simulation).group.get_last_entry(), EntryId { term: 2, index: 4 });
    });
}

#[test]
fn a_checkpoint_before_the_log_is_discarded_keeps_the_old_table() {
    Simulation::run(1, async |simulation| {
        let mut replica = Replica::create(simulation);
        replica.receive_entries(1, EntryId::default(), 3, 3);
        replica.sync_log();
        let step = SnapshotStep::Begin { applied: EntryId { term: 1, index: 9 } };
        let request = SnapshotRequest { shard: SHARD, term: 1, transfer_id: 1, step };
        assert_eq!(replica.group.handle_snapshot_request(1, request, true, &mut replica.wal), SnapshotReply::Busy);
        replica.group.handle_durable_position(replica.wal.durable_position);
        replica.write_checkpoint().await;

        let group = replica.restart(simulation).group;
        assert_eq!(group.applied, EntryId { term: 1, index: 3 });
        assert!(group.table.get(&[3]).is_some());
    });
}

/// A value that is close to `reference`, or an extreme one.
fn generate_number(simulation: &Simulation, reference: u64) -> u64 {
    match simulation.generate_random_below(20) {
        0 => 0,
        1 => u64::MAX,
        _ => reference.saturating_add(simulation.generate_random_below(4)).saturating_sub(2),
    }
}

fn generate_entry_id(simulation: &Simulation, last: EntryId) -> EntryId {
    EntryId { term: generate_number(simulation, last.term), index: generate_number(simulation, last.index) }
}

fn generate_body(simulation: &Simulation, term: u64, last: EntryId) -> Body {
    let (id, index) = (generate_entry_id(simulation, last), generate_number(simulation, last.index));
    let generate_bool = || simulation.generate_random_below(2) == 0;
    match simulation.generate_random_below(24) {
        0..3 => {
            let entry = Entry { term: generate_number(simulation, term), data: Bytes::from_static(b"invalid") };
            let entries = vec![entry; simulation.generate_random_below(3) as usize];
            Body::Append { previous: if generate_bool() { id } else { last }, commit_index: index, entries }
        }
        3 => Body::AppendAccepted { index },
        4 => Body::AppendRejected { index, hint: id },
        5 => Body::Heartbeat { commit_index: index, replicated_index: id.index, committed: Some(id) },
        6 => Body::HeartbeatReply { can_lead: generate_bool(), is_disk_full: false, write_ticks: index as usize },
        7 => {
            let kinds = [VoteKind::PreVote, VoteKind::Election, VoteKind::Transfer];
            Body::VoteRequest { kind: kinds[simulation.generate_random_below(3) as usize], last: id }
        }
        8 | 9 => Body::VoteReply { is_pre_vote: generate_bool(), is_granted: generate_bool() },
        10 => Body::TimeoutNow,
        11 => Body::BarrierRequest { round: index },
        12 => Body::BarrierReply { round: index },
        13 => Body::VotePending,
        14 => Body::WitnessRequest { last: id },
        15 => Body::WitnessReply { last: id, is_intact: generate_bool(), witnessed_entry: Some(last) },
        16 => Body::Stopped,
        17 => Body::EvidenceRequest { round: index },
        18 => Body::EvidenceReply {
            round: index,
            last: id,
            state: if generate_bool() {
                ProcessState::Running
            } else {
                ProcessState::Stopped { is_only_witness: generate_bool() }
            },
        },
        19 => Body::ExclusionRequest { round: index },
        20 => Body::ExclusionPromise { round: index, last: id },
        21 => Body::ExclusionWithdrawal { number: index },
        22 => Body::WithdrawalConfirmation { number: index },
        _ => Body::LastEntryReply { last: id, is_complete: generate_bool(), learner_session: None },
    }
}

#[test]
fn messages_that_violate_the_protocol_cause_no_panic() {
    let mut leadership_count = 0;
    for seed in 0..500 {
        let simulation = &Simulation::new(seed);
        let Replica { mut group, mut wal, .. } = Replica::create(simulation);
        let peers = Peers::new(0);
        for _ in 0..1000 {
            let node_index = simulation.generate_random_below(4) as u16;
            let (term, last) = (generate_number(simulation, group.raft.term), group.get_last_entry());
            match simulation.generate_random_below(40) {
                0 => group.handle_tick(DiskState::Healthy, 0, &peers),
                1 => _ = group.propose(Bytes::new()),
                2 => {
                    let applied = generate_entry_id(simulation, last);
                    let step =
                        if seed % 2 == 0 { SnapshotStep::Begin { applied } } else { SnapshotStep::Finish { applied } };
                    let request = SnapshotRequest { shard: SHARD, term, transfer_id: 0, step };
                    group.handle_snapshot_request(node_index, request, true, &mut wal);
                }
                3..12 => {
                    group.append_queued_proposals(false);
                    group.flush_output(Default::default(), &mut wal, &mut Peers::new(0), &mut Vec::new());
                    while let Some(event) = group.take_event(true) {
                        leadership_count += u32::from(matches!(event, Event::StartLeading(_)));
                    }
                    group.evict_entries(0);
                    group.handle_durable_position(generate_number(simulation, group.recorded_position));
                }
                _ => group.handle_message(
                    node_index,
                    &peers,
                    Message { shard: SHARD, generation: 0, term, body: generate_body(simulation, term, last) },
                ),
            }
        }
    }
    assert!(leadership_count > 0);
}
