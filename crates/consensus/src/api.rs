//! The types that the users of [`Consensus`](crate::Consensus) see.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use pandofs_transport::{RouteError, ShardId};
use serde::{Deserialize, Serialize};

use crate::{Lateness, ReplicaLoad};

/// The largest command that fits in one network message together with a full append.
pub const MAX_COMMAND_BYTES: usize = 48 << 20;

/// The replicated state of the local shards, which must be a function of each shard's table.
///
/// Between `start_leading` and `stop_leading`, the applied commands are exactly this node's accepted proposals, in
/// order. A proposal that is not applied by then may or may not be applied later. The callbacks may call any method of
/// [`Consensus`](crate::Consensus).
pub trait StateMachine {
    /// Rebuilds the in-memory state of `shard` from its table, at start, after a snapshot has replaced the table, and
    /// after the table was cleared because the shard has moved to another node.
    fn load_shard(&self, shard: ShardId);

    /// Applies one committed command. `command` shares the buffer of its whole log entry.
    fn apply_entry(&self, shard: ShardId, command: Bytes);

    /// This node leads `shard`, and has applied every command of earlier terms.
    fn start_leading(&self, shard: ShardId, term: u64);

    fn stop_leading(&self, shard: ShardId);
}

/// The request had no effect. `leader_index` is the node of this site that is believed to lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node does not lead the shard")]
pub struct NotLeader {
    pub leader_index: Option<u16>,
}

impl From<NotLeader> for RouteError {
    fn from(error: NotLeader) -> Self {
        Self::NotLeader { leader_index: error.leader_index }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConsensusError {
    #[error("log I/O failed: {0}")]
    Io(#[from] io::Error),
    #[error(
        "the log is damaged: {0}; remove this node's `log` and `metadata` directories to rebuild them from its peers"
    )]
    Damaged(String),
    #[error("{name} has format version {version}, but this program supports only version {supported_version}")]
    UnsupportedVersion { name: String, version: u32, supported_version: u32 },
}

#[derive(Clone, Debug)]
pub struct ConsensusOptions {
    /// The heartbeat interval while the log grows. A follower starts an election after 7 to 11 ticks without a message from its leader.
    pub tick_interval: Duration,
    /// The size at which the log continues in another segment file.
    pub segment_bytes: u64,
    /// A checkpoint starts at this many dirty database bytes. Back-pressure starts at three times this value.
    pub checkpoint_dirty_bytes: u64,
    /// A checkpoint starts when the log has grown by this many bytes since the previous one.
    pub checkpoint_log_bytes: u64,
    /// The log that is kept on disk for an unreachable or stalled follower, which receives a snapshot if it lags further.
    /// For a follower that is catching up, 16 times this value is kept.
    pub retained_log_bytes: u64,
    /// Memory for applied entries that a follower still needs, over all groups. Older ones are read from the disk.
    pub entry_cache_bytes: u64,
    /// Back-pressure starts at this many proposed bytes that are not yet applied, over all groups.
    pub max_uncommitted_bytes: u64,
    /// The size of one page of a snapshot transfer.
    pub snapshot_page_bytes: usize,
    /// The limit on the rate of all snapshots that this node sends.
    pub snapshot_bytes_per_second: u64,
    /// The disk counts as full below this many available bytes, or below 1/16 of its size if that is less. Large tables raise
    /// that to what their merges need.
    pub reserved_disk_bytes: u64,
}

impl Default for ConsensusOptions {
    fn default() -> Self {
        Self {
            tick_interval: Duration::from_millis(100),
            segment_bytes: 8 << 20,
            checkpoint_dirty_bytes: 64 << 20,
            checkpoint_log_bytes: 128 << 20,
            retained_log_bytes: 256 << 20,
            entry_cache_bytes: 32 << 20,
            max_uncommitted_bytes: 32 << 20,
            snapshot_page_bytes: 1 << 20,
            snapshot_bytes_per_second: 64 << 20,
            reserved_disk_bytes: 256 << 20,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsensusStatus {
    /// The groups that have a replica on this node, in shard order.
    pub groups: Vec<GroupStatus>,
    /// Log bytes that a restart would read.
    pub log_bytes: u64,
    /// Entries held in memory.
    pub entry_bytes: u64,
    /// The counters start at zero with the process.
    pub sync_count: u64,
    pub checkpoint_count: u64,
    pub installed_snapshot_count: u64,
    /// By event loop. A session identifies this process in a [`ReplicaMove`](pandofs_transport::ReplicaMove).
    pub sessions: Vec<u64>,
    /// The nodes that share a shard with this one, and have sent it nothing for 2.4 s.
    pub silent_peers: BTreeSet<u16>,
    /// The longest time for which the disk has recently delayed new entries.
    pub write_delay: Duration,
    pub lateness: Lateness,
    /// Whether the disk has less than its reserve, or has refused a write for lack of space.
    pub is_disk_full: bool,
    /// The disk error that has stopped this node from taking part in any group.
    pub failure: Option<String>,
}

impl ConsensusStatus {
    /// Adds the status of the node's next event loop.
    pub fn append_loop(&mut self, next: Self) {
        self.groups.extend(next.groups);
        self.log_bytes += next.log_bytes;
        self.entry_bytes += next.entry_bytes;
        self.sync_count += next.sync_count;
        self.checkpoint_count += next.checkpoint_count;
        self.installed_snapshot_count += next.installed_snapshot_count;
        self.sessions.extend(next.sessions);
        self.silent_peers.extend(next.silent_peers);
        self.write_delay = self.write_delay.max(next.write_delay);
        self.lateness.append_loop(next.lateness);
        self.is_disk_full |= next.is_disk_full;
        self.failure = self.failure.take().or(next.failure);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub shard: ShardId,
    pub term: u64,
    pub leader_index: Option<u16>,
    /// Whether this replica accepts proposals.
    pub is_leading: bool,
    /// False while a replica catches up after a restart, an empty disk or a snapshot, and for the extra node of a move.
    pub is_voter: bool,
    /// The nodes that this replica must hear before it can vote, because they may have writes that it lacks.
    pub awaited_nodes: Vec<u16>,
    /// On the leader, the voters that are over 2 s behind its commits.
    pub lagging_nodes: Vec<u16>,
    /// Whether this replica's answer alone can admit the successor of the last move, in place of the predecessor's.
    pub can_admit_successor: bool,
    /// The generation of this replica's placement.
    pub generation: u64,
    /// On the leader, the node index of a learner that keeps up with the log.
    pub ready_learner_index: Option<u16>,
    pub last_index: u64,
    pub commit_index: u64,
    pub applied_index: u64,
    pub load: ReplicaLoad,
}
