//! The wire format of `Service::Chunk` and `Service::ChunkPeer`.
//!
//! A message is a version byte, the big-endian `u32` length of its header, the header (a [`Request`] or [`Reply`]), and
//! a body of raw bytes that the receiver uses without a copy. Every request is idempotent. Epochs are
//! described in the `collector` module, and placement epochs in the `fence` module.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime::disk::DiskUsage;
use pandofs_transport::{ChunkNodes, SiteId, SiteMap};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::chunk::{ChunkId, Fingerprint, MAX_CHUNK_BYTES};
use crate::compression::compress_if_useful;
use crate::manifest::{Entry, MAX_PAGE_ENTRY_COUNT};
use crate::wan_protocol::{WanReply, WanRequest};
use crate::{ChunkEpochs, ChunkError, ChunkStatus, LinkStatus, Priority, SnapshotSpan, SnapshotUsage};

const WIRE_VERSION: u8 = 1;

/// A server answers [`Reply::Pending`] to a request that it has not completed in this time.
pub const PENDING_TIMEOUT: Duration = Duration::from_secs(5);
/// The most chunks or subtrees in one request.
pub const MAX_BATCH_LENGTH: usize = MAX_PAGE_ENTRY_COUNT;
/// At least what precedes the body in a [`PutMessage`].
pub const PUT_HEADER_BYTES: usize = 80;
/// The most bytes of chunks in one request or reply.
pub const MAX_BATCH_BYTES: usize = MAX_CHUNK_BYTES;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Ping,
    GetUsage,
    /// Stores `chunks`, whose concatenation is the body, durably on this node, and protects them from the sweeps up to
    /// `epoch`.
    Put {
        chunks: Vec<ChunkId>,
        /// That of each chunk in the body, where it can be compressed.
        stored_lengths: Vec<u32>,
        epoch: u64,
        placement_epoch: u64,
    },
    /// Reads an aligned range of this node's replica, which may not be durable yet.
    Read {
        chunk: ChunkId,
        range: Range<usize>,
    },
    /// Asks which chunks are durable on this node, and protects those from the sweeps up to `retain_epoch`.
    Probe {
        chunks: Vec<ChunkId>,
        retain_epoch: Option<u64>,
        /// Set if the answer counts as a replica.
        placement_epoch: Option<u64>,
    },
    /// Makes this node's site hold `subtrees` durably, protected from the sweeps up to `epoch`. The node places them by
    /// `placement_epoch` or a later one.
    Ensure {
        subtrees: Vec<Subtree>,
        purpose: Purpose,
        epoch: u64,
        placement_epoch: u64,
    },
    /// Replaces the subtrees that `client` uses.
    RenewLease {
        client: u64,
        subtrees: Vec<Subtree>,
    },
    GetStatus,
    GetState,
    ListLeases {
        /// If false, the reply omits the data chunks that the node's site holds.
        includes_stored_chunks: bool,
    },
    /// Asks the node to list the leases of another site, which the sender does not reach.
    ListSiteLeases {
        site: SiteId,
    },
    /// Ends the round of its epoch on the node. Like the other requests of a round, it is refused unless the node still has
    /// `incarnation`, and has started no later round.
    Sweep {
        incarnation: u64,
        order: SweepOrder,
    },
    /// Asks the node to send the other nodes the chunks that they lack. The nodes with `relay_indexes` pass it on.
    Balance {
        relay_indexes: Vec<u16>,
    },
    /// Raises the node's epoch durably.
    StoreEpoch {
        epoch: u64,
    },
    Wan(WanRequest),
    ListLinks,
    /// Like [`Self::Put`], but the node reads the chunk from the node of its site with `source_index`, if it lacks it.
    Copy {
        chunk: ChunkId,
        source_index: u16,
        epoch: u64,
        placement_epoch: u64,
    },
    /// Clears [`NodeState::has_lost_data`], if the node still has `incarnation`.
    ConfirmAudit {
        incarnation: u64,
    },
    /// Fails with [`ChunkError::NoQuorum`] if all other replicas of `chunk` are overdue at this node.
    CheckPeers {
        chunk: ChunkId,
    },
    /// Follows a failed search. Fails with [`ChunkError::Unavailable`] if only retired or long silent sites can have `chunk`.
    CheckSources {
        chunk: ChunkId,
    },
    /// Starts a round on the node, which lists its chunks as unmarked. A repetition keeps the marks.
    StartMarking {
        incarnation: u64,
        epoch: u64,
    },
    Mark {
        incarnation: u64,
        epoch: u64,
        batch: MarkBatch,
    },
    MeasureSnapshots {
        incarnation: u64,
        epoch: u64,
    },
    /// Like [`Self::GetState`], but fails with [`ChunkError::Unavailable`] if `chunk` can be on a disk that the node lacks. From
    /// protocol version 5 on.
    CheckMissing {
        chunk: ChunkId,
    },
    /// Precedes [`Self::ConfirmAudit`] if a quorum of nodes has lost data at once. From protocol version 5 on.
    RecordSharedLoss {
        incarnation: u64,
    },
    /// Fails with [`ChunkError::Unavailable`] if the node runs without a configured disk, and `chunk` can be on it. From protocol
    /// version 5 on.
    CheckAbsentDisk {
        chunk: ChunkId,
    },
    /// Like [`Self::ListSiteLeases`], and the node passes it on to the sites that are not in `visited`. From protocol version 5 on.
    RelaySiteLeases {
        site: SiteId,
        visited: Vec<SiteId>,
    },
}

impl Request {
    /// The collection epoch to which the request raises the node.
    pub fn get_epoch(&self) -> Option<u64> {
        match *self {
            Self::Put { epoch, .. } | Self::Copy { epoch, .. } => Some(epoch),
            Self::Ensure { epoch, .. } | Self::StoreEpoch { epoch } => Some(epoch),
            Self::Probe { retain_epoch, .. } => retain_epoch,
            _ => None,
        }
    }

    /// The process to which a request of a round is addressed.
    pub fn get_incarnation(&self) -> Option<u64> {
        match *self {
            Self::StartMarking { incarnation, .. } | Self::Mark { incarnation, .. } => Some(incarnation),
            Self::MeasureSnapshots { incarnation, .. } | Self::Sweep { incarnation, .. } => Some(incarnation),
            _ => None,
        }
    }

    /// The sender's placement epoch, if it takes the reply as proof of a replica.
    pub fn get_fence(&self) -> Option<u64> {
        match *self {
            Self::Put { placement_epoch, .. } | Self::Copy { placement_epoch, .. } => Some(placement_epoch),
            Self::Ensure { placement_epoch, .. } => Some(placement_epoch),
            Self::Probe { placement_epoch, .. } => placement_epoch,
            _ => None,
        }
    }

    pub fn is_allowed_for_clients(&self) -> bool {
        !matches!(
            self,
            Self::GetState
                | Self::CheckMissing { .. }
                | Self::RecordSharedLoss { .. }
                | Self::ConfirmAudit { .. }
                | Self::ListLeases { .. }
                | Self::ListSiteLeases { .. }
                | Self::RelaySiteLeases { .. }
                | Self::StartMarking { .. }
                | Self::Mark { .. }
                | Self::MeasureSnapshots { .. }
                | Self::Sweep { .. }
                | Self::Balance { .. }
                | Self::StoreEpoch { .. }
                | Self::Copy { .. }
                | Self::Wan(_)
        )
    }
}

/// What the collector needs to know about a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeState {
    /// Drawn at random when the process starts.
    pub incarnation: u64,
    /// Counts new records and changes of leases.
    pub change_count: u64,
    pub has_chunks: bool,
    /// It has started without any segment, or without some that it had.
    pub has_lost_data: bool,
    pub is_full: bool,
    /// At the recent rate of writes, the disk is full within a few rounds.
    pub is_filling: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MarkBatch {
    /// Everything below a referenced page is referenced too.
    pub referenced: Vec<Fingerprint>,
    pub leased: Vec<Fingerprint>,
    /// Like `referenced`, and the node measures these chunks if nothing else refers to them. Each has its length.
    pub snapshots: BTreeMap<SnapshotSpan, Vec<(Fingerprint, u32)>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SweepOrder {
    pub epoch: u64,
    /// The node has all marks of the chunks for which it is a candidate among these.
    pub chunk_nodes: ChunkNodes,
    /// Whether the round has found chunks that the site frees, by deleting snapshots, if a disk is full.
    pub has_evictable_chunks: bool,
    /// Whether some of its references end by themselves.
    pub has_temporary_references: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Failed(ChunkError),
    /// The request is in progress, or the server is overloaded. The caller repeats it.
    Pending,
    Usage(DiskUsage),
    /// The body is the chunk's proof and the requested range.
    Data,
    /// One flag for each probed chunk.
    Present(Vec<bool>),
    Wan(WanReply),
    Links(Vec<LinkStatus>),
    Status(ChunkStatus),
    State(NodeState),
    Leases(Vec<Subtree>),
    Swept {
        /// An unmarked chunk was kept, because it was used in the sweep's epoch.
        has_deferred: bool,
    },
    /// The request's placement epoch is earlier than that of this map.
    NewerMap(Box<SiteMap>),
    SnapshotUsage(SnapshotUsage),
}

/// A chunk and, if it is a page (`height` > 0), everything that it refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subtree {
    pub chunk: ChunkId,
    pub height: u8,
}

impl Subtree {
    pub fn is_small_chunk(&self) -> bool {
        self.height == 0 && self.chunk.is_small()
    }
}

/// The distinct subtrees that `entries` refer to.
pub fn list_subtrees(entries: &[Entry]) -> Vec<Subtree> {
    let mut subtrees: Vec<_> =
        entries.iter().map(|entry| Subtree { chunk: entry.chunk, height: entry.get_height() }).collect();
    subtrees.sort_unstable();
    subtrees.dedup();
    subtrees
}

/// Why a site needs chunks. Each purpose has its own queues, so that none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// A version from `origin` has arrived.
    Shipping { origin: SiteId, priority: Priority },
    /// A local write keeps chunks of its base.
    Commit,
    /// A reader has found no intact replica.
    Read,
    /// Read-ahead has found no intact replica.
    Prefetch,
}

impl Purpose {
    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::Prefetch)
    }

    pub fn get_origin(self) -> Option<SiteId> {
        if let Self::Shipping { origin, .. } = self { Some(origin) } else { None }
    }

    pub fn get_priority(self, chunk: &ChunkId) -> Priority {
        match self {
            Self::Shipping { priority, .. } => priority,
            Self::Read => Priority::for_read(chunk),
            Self::Commit | Self::Prefetch => Priority::Prefetch,
        }
    }
}

/// The body is the concatenation of `parts`.
pub fn encode_message(header: &impl Serialize, parts: &[&[u8]]) -> Bytes {
    let header = encode(header);
    let prefix = [&[WIRE_VERSION][..], &(header.len() as u32).to_be_bytes(), &header];
    let mut message = Vec::with_capacity(prefix.iter().chain(parts).map(|part| part.len()).sum());
    prefix.iter().chain(parts).for_each(|part| message.extend_from_slice(part));
    message.into()
}

/// Whether `chunks` fit one request or reply with their bytes.
pub fn is_valid_batch(chunks: &[ChunkId]) -> bool {
    chunks.len() <= MAX_BATCH_LENGTH
        && chunks.iter().all(ChunkId::is_valid)
        && chunks.iter().map(ChunkId::get_length).sum::<usize>() <= MAX_BATCH_BYTES
}

/// Removes `length` bytes from the front of `body`.
pub fn take_bytes(body: &mut Bytes, length: u32) -> Option<Bytes> {
    (body.len() >= length as usize).then(|| body.split_to(length as usize))
}

/// The header and the body, or `None` if `payload` is malformed or of another version.
pub fn decode_message<T: DeserializeOwned>(payload: &Bytes) -> Option<(T, Bytes)> {
    let (&version, rest) = payload.split_first()?;
    if version != WIRE_VERSION {
        tracing::warn!("chunk message has wire version {version}, but this build supports only {WIRE_VERSION}");
        return None;
    }
    let (header_length, rest) = rest.split_first_chunk()?;
    let (header, body) = rest.split_at_checked(u32::from_be_bytes(*header_length) as usize)?;
    Some((decode(header).ok()?, payload.slice_ref(body)))
}

/// An encoded [`Request::Put`] of one chunk. All replicas and retries share its buffer.
#[derive(Clone)]
pub struct PutMessage {
    pub chunk: ChunkId,
    pub epoch: u64,
    pub placement_epoch: u64,
    pub payload: Bytes,
    stored_length: usize,
}

impl PutMessage {
    /// `stored` is either form of the chunk.
    pub fn new(chunk: ChunkId, stored: &[u8], epoch: u64, placement_epoch: u64) -> Self {
        let payload = encode_message(&create_put_request(chunk, stored.len(), epoch, placement_epoch), &[stored]);
        Self { chunk, epoch, placement_epoch, payload, stored_length: stored.len() }
    }

    /// Like [`Self::new`] without a copy. The chunk is what follows the first [`PUT_HEADER_BYTES`] of `buffer`.
    pub fn from_buffer(mut buffer: Vec<u8>, epoch: u64, placement_epoch: u64) -> Self {
        let chunk = ChunkId::compute(&buffer[PUT_HEADER_BYTES..]);
        let header = encode_message(&create_put_request(chunk, chunk.get_length(), epoch, placement_epoch), &[]);
        let start = PUT_HEADER_BYTES - header.len();
        buffer[start..PUT_HEADER_BYTES].copy_from_slice(&header);
        let payload = Bytes::from(buffer).slice(start..);
        Self { chunk, epoch, placement_epoch, payload, stored_length: chunk.get_length() }
    }

    /// The same request with a compressed body, if that is useful. The body of `self` must be plain.
    pub async fn compress_body(&self, runtime: &SharedRuntime) -> Option<Self> {
        let compressed = compress_if_useful(runtime, &self.get_data()).await?;
        Some(Self::new(self.chunk, &compressed, self.epoch, self.placement_epoch))
    }

    /// The payload for `placement_epoch`. It is a copy only if the message has another epoch.
    pub fn get_payload(&self, placement_epoch: u64) -> Bytes {
        match placement_epoch == self.placement_epoch {
            true => self.payload.clone(),
            false => Self::new(self.chunk, &self.get_data(), self.epoch, placement_epoch).payload,
        }
    }

    pub fn get_epochs(&self) -> ChunkEpochs {
        ChunkEpochs::new(self.epoch, self.placement_epoch)
    }

    /// The body.
    pub fn get_data(&self) -> Bytes {
        self.payload.slice(self.payload.len() - self.stored_length..)
    }
}

fn create_put_request(chunk: ChunkId, stored_length: usize, epoch: u64, placement_epoch: u64) -> Request {
    Request::Put { chunks: vec![chunk], stored_lengths: vec![stored_length as u32], epoch, placement_epoch }
}
