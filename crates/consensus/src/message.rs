//! The wire format: one version byte, then a [`Packet`] on `Service::Raft` or a [`Call`] or its reply on
//! `Service::RaftTransfer`.
//!
//! A message names neither its sender nor its receiver: the sender is the authenticated caller. The messages of the
//! `raft` crate that must not come from the network (proposals, read index requests, configuration changes) have no
//! encoding, and no peer's bytes reach its `protobuf` parser.

use bytes::Bytes;
use pandofs_runtime::codec::{decode_shared, encode, share_bytes};
use pandofs_transport::ShardId;
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{self, MessageType};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::lateness::PacketTiming;

const WIRE_VERSION: u8 = 1;
/// Terms, indexes and log positions from the network are below this value, so arithmetic on them cannot overflow.
pub const NUMBER_LIMIT: u64 = 1 << 62;

pub fn encode_versioned<T: Serialize>(value: &T) -> Bytes {
    encode(&(WIRE_VERSION, value))
}

pub fn decode_versioned<T: DeserializeOwned>(payload: &Bytes) -> Option<T> {
    let &version = payload.first()?;
    if version != WIRE_VERSION {
        tracing::warn!("a peer sent consensus wire version {version}, but only version {WIRE_VERSION} is supported");
        return None;
    }
    decode_shared::<(u8, T)>(payload).ok().map(|(_, body)| body)
}

/// Identifies an entry. Of two logs, the one whose last entry is greater is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

impl EntryId {
    /// Only the start of a log has index 0 or term 0.
    pub fn is_valid(self) -> bool {
        (self.index == 0) == (self.term == 0) && self.index.max(self.term) < NUMBER_LIMIT
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    #[serde(deserialize_with = "share_bytes")]
    pub data: Bytes,
}

impl Entry {
    pub fn from_raft(entry: &eraftpb::Entry) -> Self {
        Self { term: entry.term, data: entry.data.clone() }
    }

    pub fn into_raft(self, index: u64) -> eraftpb::Entry {
        eraftpb::Entry { index, term: self.term, data: self.data, ..Default::default() }
    }
}

/// The messages of one turn for one peer.
#[derive(Serialize, Deserialize)]
pub struct Packet {
    pub sender_session: u64,
    pub receiver_session: u64,
    /// The sender's durable log position.
    pub position: u64,
    /// The version of the sender's site map.
    pub map_version: u64,
    /// Whether the sender may skip ticks before its next packet.
    pub is_quiet: bool,
    pub timing: PacketTiming,
    pub messages: Vec<Message>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Message {
    pub shard: ShardId,
    /// The generation of the sender's placement.
    pub generation: u64,
    pub term: u64,
    pub body: Body,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoteKind {
    PreVote,
    Election,
    /// An election at the leader's request, which overrides the lease of that leader.
    Transfer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProcessState {
    Running,
    /// With `is_only_witness`, the receiver alone may verify the next process.
    Stopped {
        is_only_witness: bool,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    Append {
        previous: EntryId,
        commit_index: u64,
        entries: Vec<Entry>,
    },
    AppendAccepted {
        index: u64,
    },
    AppendRejected {
        index: u64,
        hint: EntryId,
    },
    Heartbeat {
        commit_index: u64,
        /// No replica needs the entries up to this index.
        replicated_index: u64,
        /// The last committed entry of the group, if the leader knows it and hears the receiver.
        committed: Option<EntryId>,
    },
    HeartbeatReply {
        can_lead: bool,
        is_disk_full: bool,
        /// The sender's longest recent log write.
        write_ticks: usize,
    },
    VoteRequest {
        kind: VoteKind,
        last: EntryId,
    },
    VoteReply {
        is_pre_vote: bool,
        is_granted: bool,
    },
    /// The sender has voted for the receiver, and will reply once that is durable.
    VotePending,
    TimeoutNow,
    BarrierRequest {
        round: u64,
    },
    /// Has the term of its request.
    BarrierReply {
        round: u64,
    },
    LastEntryRequest {
        commit_index: u64,
        last: EntryId,
    },
    LastEntryReply {
        last: EntryId,
        is_complete: bool,
        /// The process that this answer alone may admit: see [`HardState`](crate::wal::HardState).
        learner_session: Option<u64>,
    },
    /// `entries` follow `previous`, which is the last entry or the commit index of the request.
    PredecessorReply {
        last: EntryId,
        previous: EntryId,
        entries: Vec<Entry>,
    },
    WitnessRequest {
        last: EntryId,
    },
    WitnessReply {
        /// The sender's last entry that is durable or committed.
        last: EntryId,
        /// Whether the sender is known to have everything that its rank has acknowledged.
        is_intact: bool,
        /// An entry that is not before any that was committed when the requesting process started.
        witnessed_entry: Option<EntryId>,
    },
    /// From a witness. Only an intact replica answers.
    EvidenceRequest {
        round: u64,
    },
    EvidenceReply {
        round: u64,
        last: EntryId,
        state: ProcessState,
    },
    /// The sender's process takes no further part, and waits for an [`Body::EvidenceRequest`] before it exits.
    Stopped,
    /// Asks the receiver to form no quorum without the sender.
    ExclusionRequest {
        round: u64,
    },
    ExclusionPromise {
        round: u64,
        last: EntryId,
    },
    ExclusionWithdrawal {
        number: u64,
    },
    WithdrawalConfirmation {
        number: u64,
    },
}

impl Body {
    /// `message` is no heartbeat, and no reply to one.
    pub fn from_raft(message: &eraftpb::Message) -> Self {
        let &eraftpb::Message { index, log_term, commit: commit_index, reject, .. } = message;
        let entry = EntryId { term: log_term, index };
        match message.msg_type {
            MessageType::MsgAppend => {
                let entries = message.entries.iter().map(Entry::from_raft).collect();
                Self::Append { previous: entry, commit_index, entries }
            }
            MessageType::MsgAppendResponse if reject => {
                Self::AppendRejected { index, hint: EntryId { term: log_term, index: message.reject_hint } }
            }
            MessageType::MsgAppendResponse => Self::AppendAccepted { index },
            MessageType::MsgRequestPreVote => Self::VoteRequest { kind: VoteKind::PreVote, last: entry },
            MessageType::MsgRequestVote if message.context == CAMPAIGN_TRANSFER => {
                Self::VoteRequest { kind: VoteKind::Transfer, last: entry }
            }
            MessageType::MsgRequestVote => Self::VoteRequest { kind: VoteKind::Election, last: entry },
            MessageType::MsgRequestPreVoteResponse => Self::VoteReply { is_pre_vote: true, is_granted: !reject },
            MessageType::MsgRequestVoteResponse => Self::VoteReply { is_pre_vote: false, is_granted: !reject },
            MessageType::MsgTimeoutNow => Self::TimeoutNow,
            other => unreachable!("Raft emitted a message of type {other:?}"),
        }
    }
}

impl Message {
    /// Whether the message asserts that the sender's term, vote, entries or generation are durable.
    pub fn requires_durability(&self) -> bool {
        matches!(
            self.body,
            Body::AppendAccepted { .. }
                | Body::VoteRequest { kind: VoteKind::Election | VoteKind::Transfer, .. }
                | Body::VoteReply { is_pre_vote: false, .. }
                | Body::LastEntryReply { .. }
                | Body::PredecessorReply { .. }
                | Body::ExclusionPromise { .. }
        )
    }

    /// Other messages wait for the next packet, which a tick ensures.
    pub fn is_urgent(&self) -> bool {
        !matches!(self.body, Body::Heartbeat { .. } | Body::HeartbeatReply { .. })
    }

    /// Whether a learner can send the message.
    pub fn is_acknowledgement(&self) -> bool {
        matches!(self.body, Body::AppendAccepted { .. } | Body::AppendRejected { .. } | Body::HeartbeatReply { .. })
    }

    pub fn get_entry_bytes(&self) -> usize {
        match &self.body {
            Body::Append { entries, .. } => entries.iter().map(|entry| entry.data.len()).sum(),
            _ => 0,
        }
    }

    /// `None` if the message is not part of Raft, or is malformed. Raft treats term 0 as a local message.
    pub fn into_raft(self, from: u64) -> Option<eraftpb::Message> {
        let mut message = eraftpb::Message { from, term: self.term, ..Default::default() };
        message.msg_type = match self.body {
            Body::Append { previous, commit_index, entries } => {
                let terms = entries.iter().map(|entry| entry.term);
                if !previous.is_valid()
                    || !std::iter::once(previous.term.max(1)).chain(terms).chain([self.term]).is_sorted()
                {
                    return None;
                }
                (message.index, message.log_term, message.commit) = (previous.index, previous.term, commit_index);
                let indexed_entries = entries.into_iter().zip(previous.index + 1..);
                message.entries = indexed_entries.map(|(entry, index)| entry.into_raft(index)).collect();
                MessageType::MsgAppend
            }
            Body::AppendAccepted { index } => {
                message.index = index;
                MessageType::MsgAppendResponse
            }
            Body::AppendRejected { index, hint } if hint.index < NUMBER_LIMIT => {
                (message.index, message.reject) = (index, true);
                (message.reject_hint, message.log_term) = (hint.index, hint.term);
                MessageType::MsgAppendResponse
            }
            Body::Heartbeat { commit_index, .. } => {
                message.commit = commit_index;
                MessageType::MsgHeartbeat
            }
            Body::HeartbeatReply { .. } => MessageType::MsgHeartbeatResponse,
            Body::VoteRequest { kind, last } => {
                (message.index, message.log_term) = (last.index, last.term);
                if kind == VoteKind::Transfer {
                    message.context = CAMPAIGN_TRANSFER.into();
                }
                if kind == VoteKind::PreVote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            Body::VoteReply { is_pre_vote, is_granted } => {
                message.reject = !is_granted;
                if is_pre_vote { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
            }
            Body::TimeoutNow => MessageType::MsgTimeoutNow,
            _ => return None,
        };
        (self.term != 0).then_some(message)
    }
}

#[derive(Serialize, Deserialize)]
pub enum Call {
    /// The reply is a [`GreetingReply`].
    Greeting { session: u64 },
    /// The reply is a [`SnapshotReply`].
    Snapshot(SnapshotRequest),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct GreetingReply {
    pub session: u64,
    /// The highest log position that the caller is known to have made durable.
    pub caller_position: u64,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotRequest {
    pub shard: ShardId,
    /// The sender's term.
    pub term: u64,
    pub transfer_id: u64,
    pub step: SnapshotStep,
}

#[derive(Serialize, Deserialize)]
pub enum SnapshotStep {
    Begin { applied: EntryId },
    Page { page_index: u64, rows: Vec<(Bytes, Bytes)> },
    Finish { applied: EntryId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotReply {
    /// Send the next step.
    Accepted,
    /// Repeat this step later.
    Busy,
    /// The receiver has the snapshot's last entry.
    Complete,
    Refused,
}
