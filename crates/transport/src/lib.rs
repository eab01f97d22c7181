//! The network interface, cluster layout and routing to shard leaders.

mod layout;
mod network;
mod router;

pub use layout::{Layout, NodeId, REPLICA_COUNT, ShardId, SiteId, SiteLayout};
pub use network::{
    CallError, Caller, Handler, MAX_MESSAGE_BYTES, Network, Plane, Request, Responder, Role, Service, SharedNetwork,
};
pub use router::{Envelope, RouteError, ShardRequest, ShardRouter, register_shard_service};
