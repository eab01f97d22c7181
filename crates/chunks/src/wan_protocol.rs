//! The messages that move chunks between sites. The `server::wan` module describes their use.

use std::ops::Range;
use std::time::Duration;

use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use crate::Priority;
use crate::chunk::ChunkId;
use crate::protocol::{MAX_BATCH_BYTES, MAX_BATCH_LENGTH};

/// The longest that a reply waits for its time.
pub const MAX_REQUEST_MARGIN: Duration = Duration::from_millis(400);

/// A chunk and an aligned range of it.
pub type ChunkRange = (ChunkId, Range<usize>);

#[derive(Debug, Serialize, Deserialize)]
pub enum WanRequest {
    /// Reads `ranges` from any replica at the receiver's site, and replies no earlier than at `reply_time` of the
    /// receiver's monotonic clock. The reply is cut off at about `byte_limit` bytes.
    ReadPiece { ranges: Vec<ChunkRange>, byte_limit: u32, reply_time: Option<Duration> },
    /// Asks whether the receiver's site holds `chunk`.
    Locate { chunk: ChunkId },
    /// Asks whether the receiver can read `chunk` through its relay at `site`.
    LocateAt { site: SiteId, chunk: ChunkId },
    /// Sent to the scheduler of a link. The reply is [`WanReply::Grant`].
    Report(Report),
    /// Sent by the scheduler of the link from `origin`, without a reply.
    Grant { origin: SiteId, grant: Grant },
}

impl WanRequest {
    pub fn is_valid(&self, site_count: usize) -> bool {
        match self {
            Self::ReadPiece { ranges, .. } => {
                ranges.len() <= MAX_BATCH_LENGTH
                    && ranges.iter().all(|(chunk, range)| chunk.is_valid() && chunk.is_aligned_range(range))
                    && ranges.iter().map(|(_, range)| range.len()).sum::<usize>() <= MAX_BATCH_BYTES
            }
            Self::Locate { chunk } => chunk.is_valid(),
            Self::LocateAt { site, chunk } => site.to_index() < site_count && chunk.is_valid(),
            Self::Report(Report { origin, .. }) | Self::Grant { origin, .. } => origin.to_index() < site_count,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum WanReply {
    /// A replica holds the chunk, so the node that replies can read it.
    Held,
    /// No replica has said that it holds the chunk. The nodes with `candidate_indexes` hold it, or did not answer.
    NotHeld {
        candidate_indexes: Vec<u16>,
    },
    /// The body is the concatenation of a part of each range that is present, without proofs.
    Piece {
        are_present: Vec<bool>,
        /// For each part, how many bytes from the start of its range it has, and its length in the body, where it can be compressed.
        /// Empty if all parts are whole and plain.
        part_lengths: Vec<(u32, u32)>,
        /// When the request arrived, by the sender's monotonic clock.
        arrival_time: Duration,
        /// How long the finished reply has waited for its time.
        hold_duration: Duration,
    },
    Grant(Grant),
}

/// The state of one node on one link. The byte counts are totals of the session, so a report that is lost, repeated or
/// sent to a new scheduler loses no credit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub origin: SiteId,
    pub node_index: u16,
    /// Drawn at random when the node starts.
    pub session: u64,
    pub sequence: u64,
    /// The credit that the node has used or discarded.
    pub spent_bytes: u64,
    /// The part of `spent_bytes` that is no longer in flight.
    pub released_bytes: u64,
    /// The front of the node's queue.
    pub demands: Vec<Demand>,
    /// The pieces that have arrived since the last report.
    pub samples: Vec<Sample>,
    /// From the last grant. A new scheduler starts with it.
    pub estimate: Option<LinkEstimate>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Demand {
    pub priority: Priority,
    pub age: Duration,
    pub byte_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub byte_count: u64,
    /// What the whole site had in flight when the piece was requested, including the piece.
    pub in_flight_bytes: u64,
    pub latency: Duration,
    /// The parts of `latency` that the request has spent in queues, and the reply in waiting for its time.
    pub request_delay: Duration,
    pub hold_duration: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub session: u64,
    /// The total credit of the session.
    pub granted_bytes: u64,
    /// What the whole site has in flight once the credit is spent.
    pub in_flight_bytes: u64,
    pub estimate: Option<LinkEstimate>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LinkEstimate {
    pub bytes_per_second: u64,
    /// The longest time that a recent piece took.
    pub max_latency: Duration,
    /// The time that a request may spend in queues without delaying its reply.
    pub request_margin: Duration,
}
