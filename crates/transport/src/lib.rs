//! The network interface, cluster layout, site maps and routing to shard leaders.

mod failover;
mod forwarding;
mod layout;
mod map_polling;
mod membership;
mod network;
mod node_set;
mod outage;
mod protocol_gate;
mod request_limit;
mod router;
mod site_map;

pub use layout::{Layout, LoopAddress, REPLICA_COUNT, SiteLayout};
pub use membership::{ChangeError, MapCache, MapChange, Membership};
pub use network::{
    CallError, Caller, Handler, MAX_MESSAGE_BYTES, Network, Plane, Request, Responder, Role, Service, SharedNetwork,
};
pub use node_set::NodeSet;
pub use outage::{DEFAULT_CALL_TIMEOUT, HARD_CALL_TIMEOUT, OutageDetector, Target};
pub use pandofs_types::{NodeId, ShardId, SiteId};
pub use protocol_gate::{NEWEST_PROTOCOL_VERSION, ProtocolGate, query_protocol_gate};
pub use request_limit::{MAX_CLIENT_REQUEST_COUNT, RequestLimit};
pub use router::{
    Envelope, RouteError, ShardRequest, ShardRouter, register_shard_service, register_shard_service_with_polls,
};
pub use site_map::{
    ChunkNodes, MAX_NODE_COUNT, NodeAddresses, NodeRecord, NodeState, Placement, Replica, ReplicaMove, SiteMap,
};
