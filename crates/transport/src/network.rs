//! The network interface that production and simulation implement.

use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::LocalBoxFuture;
use serde::{Deserialize, Serialize};

use crate::{LoopAddress, MapCache, NodeAddresses, NodeId, ProtocolGate};

/// The largest request or reply payload.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// Each plane of a node has its own listener and event loops, so that file data never delays metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Plane {
    Metadata,
    Data,
}

/// The rights that a certificate grants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Node(NodeId),
    Client { is_root_trusted: bool },
    Administrator,
}

/// A handler's address within a node. The discriminants are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Service {
    Raft,
    RaftTransfer,
    Transaction,
    Merge,
    Stream,
    /// Replication progress and health.
    Progress,
    /// Raw rows of a snapshot, for `fsck`.
    Snapshot,
    Namespace,
    /// Chunk reads and writes by clients.
    Chunk,
    /// Chunk replication and shipping.
    ChunkPeer,
    NodeStatus,
    /// The epochs in which file data is collected.
    AttachmentEpoch,
    /// Removal of a lost site.
    Retirement,
    /// The release of the data of a recovery window. The request is its origin and its last position.
    WindowRelease,
    /// The copy of a snapshot into an added site.
    Import,
    /// Reads of a site's map, and of the [`ProtocolGate`].
    SiteMap,
    /// Changes of a site's map.
    Membership,
    /// Answered only by the leader of a shard.
    Leadership,
    /// The exchange of certificate revocation lists.
    Revocation,
    /// The totals of the work that a process has done.
    Counters,
    /// A call that the receiver passes on to another node, with the rights of the caller.
    Forward,
    /// The decision to continue without a node. The request is its index, and the reply lists the shards that continue.
    LossAcceptance,
    /// Pieces of chunks between sites. A call whose connection breaks or is silent for some seconds fails before its timeout.
    ChunkTransfer,
    /// The check that a restarted site has not lost history.
    History,
    /// A call of [`Self::Chunk`] that the receiver passes on to another node of its site, with the rights of a client.
    ChunkForward,
    /// Permits an empty replica of the topology shard to found its site.
    SiteCreation,
    /// Raw rows as of an earlier timestamp, and their retention.
    RowHistory,
    /// A shard's part of the collection or the audit of file data.
    ContentScan,
    /// The files that are open for writing, whose predecessors other sites keep. From protocol 5 on.
    OpenWriters,
}

impl Service {
    pub fn get_plane(self) -> Plane {
        match self {
            Self::Chunk | Self::ChunkPeer | Self::ChunkTransfer | Self::ChunkForward => Plane::Data,
            _ => Plane::Metadata,
        }
    }

    /// The handler of a node's forwarded call can see the forwarder as its caller, so it must treat all nodes of a site alike.
    pub(crate) fn can_be_forwarded(self) -> bool {
        self.get_plane() == Plane::Metadata
            && !matches!(self, Self::Raft | Self::RaftTransfer | Self::Membership | Self::Forward)
    }

    pub fn is_allowed_for(self, role: Role) -> bool {
        match self {
            Self::Namespace | Self::Chunk | Self::Progress | Self::SiteMap | Self::Leadership => true,
            Self::Forward | Self::ChunkForward => true,
            // A list carries the signature of the authority.
            Self::Revocation => true,
            Self::Retirement | Self::WindowRelease | Self::Import | Self::LossAcceptance | Self::SiteCreation => {
                role == Role::Administrator
            }
            Self::AttachmentEpoch | Self::ChunkTransfer | Self::ContentScan => matches!(role, Role::Node(_)),
            Self::Snapshot
            | Self::Counters
            | Self::NodeStatus
            | Self::Membership
            | Self::History
            | Self::OpenWriters
            | Self::RowHistory => !matches!(role, Role::Client { .. }),
            Self::Raft | Self::RaftTransfer | Self::Transaction | Self::Merge | Self::Stream | Self::ChunkPeer => {
                matches!(role, Role::Node(_))
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("the node is unreachable; the request was not sent")]
    NotSent,
    #[error("no reply arrived; the request may have been executed")]
    NoReply,
    #[error("the node rejected the request: it is malformed, too large, or not allowed for this certificate")]
    Rejected,
}

/// The authenticated sender of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub role: Role,
}

/// Sends the reply to one request. Dropping it without a call gives the caller [`CallError::NoReply`].
pub type Responder = Box<dyn FnOnce(Result<Bytes, CallError>)>;

pub struct Request {
    pub caller: Caller,
    pub payload: Bytes,
    /// Does nothing for a message from [`Network::send_message`].
    pub responder: Responder,
}

/// Runs on the event loop, once per request in arrival order, and must not block.
pub type Handler = Rc<dyn Fn(Request)>;

/// Authenticated, multiplexed RPC. Messages can be lost, delayed, duplicated or reordered; between failures, those
/// from one sender to one event loop arrive in order. The exceptions have their own connections:
/// [`Service::RaftTransfer`] is ordered only with itself, and [`Service::ChunkTransfer`] is unordered. A handler is never
/// invoked from within `call` or `send_message`, even if the destination is the sender.
pub trait Network {
    /// Queues the request at once, before the returned future is polled.
    fn call(
        &self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Result<Bytes, CallError>>;

    /// Like [`Self::call`], for a call of [`Plane::Data`] with a large request or reply. It is not ordered with other calls,
    /// and does not delay them.
    fn call_bulk(
        &self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Result<Bytes, CallError>> {
        self.call(destination, service, payload, timeout)
    }

    /// Queues a message that has no reply. It is dropped if the node is unreachable or the send queue is full.
    fn send_message(&self, destination: LoopAddress, service: Service, payload: Bytes);

    /// Opens the connection for the metadata services of `destination`, or keeps it open.
    fn prepare_connection(&self, _destination: LoopAddress) {}

    /// Requests for a service without a handler fail with [`CallError::NotSent`].
    fn register_handler(&self, service: Service, handler: Handler);

    /// The site maps that this network's users have learned, which also hold the addresses of added nodes.
    fn get_map_cache(&self) -> &MapCache;

    /// The default suits a network whose processes all run this build.
    fn get_protocol_gate(&self) -> &ProtocolGate {
        static OPEN_GATE: LazyLock<ProtocolGate> = LazyLock::new(ProtocolGate::create_open);
        &OPEN_GATE
    }

    /// Reads the cluster file again, which can list nodes that were added since this process started.
    fn load_listed_nodes(&self) -> LocalBoxFuture<'static, Vec<(NodeId, NodeAddresses)>> {
        Box::pin(std::future::ready(Vec::new()))
    }

    /// When the certificate that this network presents expires, in seconds since the Unix epoch.
    fn get_certificate_expiry(&self) -> Option<u64> {
        None
    }
}

pub type SharedNetwork = Rc<dyn Network>;
