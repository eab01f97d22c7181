use std::sync::Arc;

use pandofs_engine::{Database, MemoryEngine};
use pandofs_sim::Simulation;

use super::*;
use crate::ConsensusOptions;
use crate::message::{SnapshotRequest, SnapshotStep, VoteKind};

const SHARD: ShardId = ShardId(1);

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
    match simulation.generate_random_below(14) {
        0..3 => {
            let entry = Entry { term: generate_number(simulation, term), data: Bytes::from_static(b"invalid") };
            let entries = vec![entry; simulation.generate_random_below(3) as usize];
            Body::Append { previous: if generate_bool() { id } else { last }, commit_index: index, entries }
        }
        3 => Body::AppendAccepted { index },
        4 => Body::AppendRejected { index, hint: id },
        5 => Body::Heartbeat { commit_index: index, replicated_index: id.index },
        6 => Body::HeartbeatReply { can_lead: generate_bool() },
        7 => {
            let kinds = [VoteKind::PreVote, VoteKind::Election, VoteKind::Transfer];
            Body::VoteRequest { kind: kinds[simulation.generate_random_below(3) as usize], last: id }
        }
        8 | 9 => Body::VoteReply { is_pre_vote: generate_bool(), is_granted: generate_bool() },
        10 => Body::TimeoutNow,
        11 => Body::BarrierRequest { round: index },
        12 => Body::BarrierReply { round: index },
        _ => Body::LastEntryReply { last: id },
    }
}

#[test]
fn messages_that_violate_the_protocol_cause_no_panic() {
    let mut leadership_count = 0;
    for seed in 0..500 {
        let simulation = &Simulation::new(seed);
        let table = Database::new(simulation.get_runtime(), Arc::new(MemoryEngine::new())).get_table(SHARD);
        let mut wal =
            Wal::recover(simulation.create_disk().to_shared(), &ConsensusOptions::default(), |_, _| {}).unwrap();
        let recovered = (table, EntryId::default(), GroupLog::default());
        let mut group = Group::recover(SHARD, [0, 1, 2], 0, recovered, &mut wal).unwrap();
        group.is_started = true;
        for _ in 0..1000 {
            let node_index = simulation.generate_random_below(4) as u16;
            let (term, last) = (generate_number(simulation, group.raft.term), group.get_last_entry());
            match simulation.generate_random_below(40) {
                0 => group.handle_tick(false),
                1 => _ = group.propose(Bytes::new()),
                2 => {
                    let applied = generate_entry_id(simulation, last);
                    let step =
                        if seed % 2 == 0 { SnapshotStep::Begin { applied } } else { SnapshotStep::Finish { applied } };
                    let request = SnapshotRequest { shard: SHARD, term, transfer_id: 0, step };
                    group.handle_snapshot_request(node_index, request, true, &mut wal);
                }
                3..12 => {
                    group.flush_output(&mut wal, &mut Peers::new(0, []), &mut Vec::new());
                    while let Some(event) = group.take_event(true) {
                        leadership_count += u32::from(matches!(event, Event::StartLeading(_)));
                    }
                    group.evict_entries(0);
                    group.handle_durable_position(generate_number(simulation, group.recorded_position));
                }
                _ => group.handle_message(
                    node_index,
                    Message { shard: SHARD, term, body: generate_body(simulation, term, last) },
                ),
            }
        }
    }
    assert!(leadership_count > 0);
}
