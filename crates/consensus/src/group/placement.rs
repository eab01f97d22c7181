//! The replacement of a replica.
//!
//! A group always has three ranks, and the site map says which node holds each. To the protocol, a new holder is a
//! replica that has lost its disk (see `admission`). Each replacement starts a *generation*, and a message is accepted
//! only within the sender's generation, so a node that adopts a map fences all former holders.
//!
//! | Phase of the map | Incoming node | Outgoing node |
//! |---|---|---|
//! | Learning | Receives the snapshot and the log, and is part of no quorum | Votes |
//! | Promoting, in a new generation | Holds the rank, and votes once it is admitted | Only answers its successor |
//! | No move | Votes | Drops its log, then its table |
//!
//! A node stores a map in the same log write as the changes that follow from it. The map is itself replicated, as the
//! entries of the topology shard that start with [`MAP_MARKER`], and as the row [`MAP_KEY`] of its table.

use std::mem;

use bytes::Bytes;
use pandofs_runtime::codec::{decode, encode};
use pandofs_transport::{Placement, Replica, ReplicaMove, SiteMap};
use raft::INVALID_ID;

use super::retention::TableState;
use super::{EXTRA_ID, Group, get_id, get_rank};
use crate::wal::{HardState, LogChange, Record, Wal};

/// No packed command has this length.
const MAP_MARKER: &[u8] = &[0xFF; 4];
const MAP_KEY: &[u8] = &[0xFF, 0];

pub fn encode_map_entry(map: &SiteMap) -> Bytes {
    [MAP_MARKER, &encode(map)].concat().into()
}

/// The rank that the node holds, or is handing over. Its right to vote lasts only as long as this value.
fn find_held_rank(placement: &Placement, node_index: u16) -> Option<Replica> {
    let predecessor = match placement.replica_move {
        Some(ReplicaMove::Promoting { predecessor, .. }) => Some(predecessor),
        _ => None,
    };
    placement.replicas.into_iter().chain(predecessor).find(|replica| replica.node_index == node_index)
}

impl Group {
    pub(super) fn find_node_index(&self, id: u64) -> Option<u16> {
        self.placement.list_nodes().nth(get_rank(id))
    }

    pub(super) fn get_preferred_id(&self) -> u64 {
        get_id(self.placement.leader_rank.into())
    }

    pub(super) fn has_learner(&self) -> bool {
        matches!(self.placement.replica_move, Some(ReplicaMove::Learning { .. }))
    }

    pub(super) fn is_learner(&self) -> bool {
        self.raft.id == EXTRA_ID && self.has_learner()
    }

    pub(super) fn is_predecessor(&self) -> bool {
        self.raft.id == EXTRA_ID && !self.has_learner()
    }

    /// Adopts a later placement, in which this node has `rank`.
    pub fn update_placement(&mut self, placement: Placement, rank: usize, wal: &mut Wal) {
        let own_index = self.find_node_index(self.raft.id).expect("a group has a rank in its placement");
        let previous = mem::replace(&mut self.placement, placement);
        if (previous.replicas, previous.replica_move) == (placement.replicas, placement.replica_move) {
            return;
        }
        let is_replaced = |id| match id {
            EXTRA_ID => previous.replica_move != placement.replica_move,
            _ => previous.replicas[get_rank(id)] != placement.replicas[get_rank(id)],
        };
        self.raft.get_messages_mut().retain(|message| !is_replaced(message.to));
        self.release_deferred_messages();
        self.outbox.retain(|(to, _)| !is_replaced(*to));
        if self.raft.id != get_id(rank) {
            self.change_id(get_id(rank));
        }
        if self.raft.leader_id != INVALID_ID && is_replaced(self.raft.leader_id) {
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
        if find_held_rank(&previous, own_index) != find_held_rank(&placement, own_index) {
            self.restart_admission();
        }
        if previous.get_generation() != placement.get_generation() {
            self.is_started = false;
            self.restart_queries();
            self.forget_promotion();
            self.forget_predecessor_answer();
            self.witness.forget_evidence();
        }
        for id in (1..=EXTRA_ID).filter(|&id| id != get_id(rank) && is_replaced(id)) {
            self.reset_follower(id);
        }
        self.write_record(LogChange::None, wal);
    }

    fn change_id(&mut self, id: u64) {
        self.raft.change_id(id, self.get_hard_state());
        self.outbox.clear();
    }

    /// Discards the log, and returns the position that must be durable before the table is cleared.
    pub fn discard_replica(self, wal: &mut Wal) -> u64 {
        tracing::info!("dropping the replica of {}", self.shard);
        if self.install.is_none() {
            TableState::Applied(self.applied).store(&self.table);
        }
        wal.append_record(Record { shard: self.shard, state: HardState::default(), change: LogChange::Discard })
    }

    /// The last map in the table.
    pub fn load_map(&self) -> Option<SiteMap> {
        decode(&self.table.get(MAP_KEY)?).ok()
    }

    /// Returns the map in `data`, if that is a map entry and the first one with its version.
    pub(super) fn apply_map_entry(&self, data: &[u8]) -> Option<SiteMap> {
        let encoded = data.strip_prefix(MAP_MARKER)?;
        let map: SiteMap = decode(encoded).ok()?;
        self.load_map().is_none_or(|stored| stored.version < map.version).then(|| {
            self.table.put(MAP_KEY, encoded);
            map
        })
    }
}
