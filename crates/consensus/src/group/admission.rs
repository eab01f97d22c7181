//! Admission of a replica whose disk is empty or old.
//!
//! Such a replica may have forgotten votes, terms and acknowledged entries. Everything that it can have forgotten
//! involved one of its two peers, so it recovers in three states:
//!
//! 1. *Querying*: it ignores Raft, and asks **both** peers for their term and last entry. A peer answers only in a
//!    session with this process, by which time it has reset its progress for this replica and rejects the packets of
//!    earlier processes.
//! 2. *Catching up*: it adopts the higher term and treats its vote in that term as cast, so it cannot vote twice or
//!    follow a deposed leader. It acknowledges the entries that it stores, but neither votes, campaigns nor confirms a
//!    read barrier.
//! 3. *Voter*: its log is at least as up to date as both answers, so it has every entry that it helped to commit.
//!
//! Only the last state is durable. A new group needs no special case: both answers are empty logs. Therefore a new
//! group starts only when all three replicas are up, and a group in which two replicas lost their disks elects no
//! leader.

use pandofs_runtime::probe;
use pandofs_transport::REPLICA_COUNT;
use raft::INVALID_ID;

use super::{Group, get_rank};
use crate::message::{Body, EntryId};

pub enum Admission {
    /// The term and last entry that each peer has reported, by rank.
    Querying {
        replies: [Option<(u64, EntryId)>; REPLICA_COUNT],
    },
    CatchingUp {
        target: EntryId,
    },
    Voter,
}

impl Default for Admission {
    fn default() -> Self {
        Self::Querying { replies: Default::default() }
    }
}

impl Group {
    pub(super) fn is_voter(&self) -> bool {
        matches!(self.admission, Admission::Voter)
    }

    /// Starts the admission anew, because this node's disk has turned out to be old.
    pub fn revoke_admission(&mut self) {
        self.admission = Admission::default();
        self.raft.become_follower(self.raft.term, INVALID_ID);
        self.raft.msgs.clear();
        self.outbox.clear();
    }

    pub(super) fn query_peers(&mut self) {
        if let Admission::Querying { replies } = self.admission {
            for id in self.list_peer_ids().filter(|&id| replies[get_rank(id)].is_none()) {
                self.send_message(id, self.raft.term, Body::LastEntryRequest);
            }
        }
    }

    pub(super) fn answer_query(&mut self, from: u64) {
        self.send_message(from, self.raft.term, Body::LastEntryReply { last: self.get_last_entry() });
    }

    pub(super) fn handle_query_reply(&mut self, from: u64, term: u64, last: EntryId) {
        let Admission::Querying { replies } = &mut self.admission else { return };
        replies[get_rank(from)] = Some((term, last));
        let replies = replies.iter().flatten();
        if replies.clone().count() < REPLICA_COUNT - 1 {
            return;
        }
        let term = replies.clone().map(|(term, _)| *term).fold(self.raft.term, u64::max);
        self.admission = Admission::CatchingUp { target: replies.map(|(_, last)| *last).fold(last, EntryId::max) };
        self.raft.become_follower(term, INVALID_ID);
        self.raft.vote = self.raft.id;
    }

    /// The promotion is recorded together with the entries that justify it, or after them.
    pub(super) fn promote_if_caught_up(&mut self) {
        if matches!(self.admission, Admission::CatchingUp { target } if self.get_last_entry() >= target) {
            tracing::debug!("the replica of {} is a voter from index {}", self.shard, self.get_last_entry().index);
            probe!("consensus.voter_readmitted" if self.get_last_entry().index > 1);
            self.admission = Admission::Voter;
            self.campaign_at_start();
        }
    }
}
