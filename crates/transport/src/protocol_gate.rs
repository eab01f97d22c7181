//! Whether the messages, log entries and operations that the newest protocol version adds may be used.
//!
//! They reach nodes indirectly, so the gate opens only when every node of every site speaks that version. It never closes.
//! An open gate is always right, and a closed one can be outdated: a receiver accepts the new forms whatever its own gate says.
//!
//! The query is a request without payload on [`Service::SiteMap`], which version 4 rejects. The reply is the state of the gate.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::codec::decode;
use tokio::sync::SetOnce;

use crate::{LoopAddress, Network, Service};

/// A version covers the frames and the messages of all services. `docs/formats.md` has the rules for a new one.
pub const NEWEST_PROTOCOL_VERSION: u16 = 5;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Clones share their state, also between threads.
#[derive(Clone, Debug, Default)]
pub struct ProtocolGate(Arc<SetOnce<()>>);

impl ProtocolGate {
    pub fn create_open() -> Self {
        Self(Arc::new(SetOnce::new_with(Some(()))))
    }

    pub fn is_open(&self) -> bool {
        self.0.initialized()
    }

    /// The caller has evidence that no node of an earlier version is part of the cluster.
    pub fn open(&self) {
        let _ = self.0.set(());
    }

    pub async fn wait_until_open(&self) {
        self.0.wait().await;
    }
}

/// Returns whether `source` has answered and speaks the newest version. Opens the gate of `network` if that of `source` is open.
pub async fn query_protocol_gate(network: &dyn Network, source: LoopAddress) -> bool {
    let reply = network.call(source, Service::SiteMap, Bytes::new(), QUERY_TIMEOUT).await;
    let is_open = reply.ok().and_then(|reply| decode(&reply).ok());
    if is_open == Some(true) {
        network.get_protocol_gate().open();
    }
    is_open.is_some()
}
