//! Whether the messages, log entries and operations that the newest protocol version adds may be used.
//!
//! They reach nodes indirectly, so the gate opens only when every node of every site speaks that version. It never closes.
//! An open gate is always right, and a closed one can be outdated: a receiver accepts the new forms whatever its own gate says.
//!
//! The query is a request without payload on [`Service::SiteMap`], which version 4 rejects. The reply is the state of the gate.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::codec::decode;
use tokio::sync::SetOnce;

use crate::{LoopAddress, Network, Service, SiteId};

/// A version covers the frames and the messages of all services. `docs/formats.md` has the rules for a new one.
pub const NEWEST_PROTOCOL_VERSION: u16 = 5;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Clones share their state, also between threads.
#[derive(Clone, Debug, Default)]
pub struct ProtocolGate {
    opening: Arc<SetOnce<()>>,
    retired_sites: Arc<Mutex<BTreeSet<SiteId>>>,
}

impl ProtocolGate {
    pub fn create_open() -> Self {
        Self { opening: Arc::new(SetOnce::new_with(Some(()))), ..Self::default() }
    }

    pub fn is_open(&self) -> bool {
        self.opening.initialized()
    }

    /// The caller has evidence that no node of an earlier version is part of the cluster.
    pub fn open(&self) {
        let _ = self.opening.set(());
    }

    pub async fn wait_until_open(&self) {
        self.opening.wait().await;
    }

    /// The gate opens without a retired `site`, whose nodes must still hear of their retirement in the previous version.
    pub fn add_retired_site(&self, site: SiteId) {
        self.retired_sites.lock().expect("no holder panics").insert(site);
    }

    /// Whether the nodes of `site` must speak the newest version.
    pub fn is_open_for(&self, site: SiteId) -> bool {
        self.is_open() && !self.retired_sites.lock().expect("no holder panics").contains(&site)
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
