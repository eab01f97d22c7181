//! What a chunk server reports about itself.

use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkStatus {
    /// The chunks that the node retains. A node that is being drained has handed over everything when this is 0.
    pub stored_bytes: u64,
    /// Freed chunks whose segments have not been compacted yet.
    pub reclaimable_bytes: u64,
    /// Whether the node has found each of its chunks on all the nodes that should hold it.
    pub is_balanced: bool,
    /// The index of a node, if what that node lacks is the only reason why `is_balanced` is false.
    pub only_incomplete_peer: Option<u16>,
    /// `is_balanced` omits the writes of up to this long ago.
    pub unchecked_milliseconds: u64,
    /// Whether the last write was refused for lack of space.
    pub is_full: bool,
    pub counters: ChunkCounters,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkCounters {
    /// The bytes that this node has appended to its segments, and has read from them for callers.
    pub written_bytes: u64,
    pub read_bytes: u64,
    pub freed_bytes: u64,
    pub scrubbed_bytes: u64,
    pub scrub_pass_count: u64,
    /// The corrupt replicas that the scrub has found.
    pub corrupt_chunk_count: u64,
    /// The replicas of this node that were replaced because they were corrupt or missing.
    pub repaired_chunk_count: u64,
    /// The replicas that were sent to nodes that lacked them.
    pub sent_chunk_count: u64,
}

/// The file data that one node has received from another site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub origin: SiteId,
    /// Since the node started.
    pub received_bytes: u64,
    /// The mean of the last 5 seconds.
    pub bytes_per_second: u64,
}
