//! Makes the leaders of all shards measure the silence of a holder at the same time, so that a stopped mount delays others once.
//!
//! No leader trusts another's measurement, because a mount can be cut off from one node only.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use pandofs_protocol::HolderId;
use pandofs_store::StoreError;
use pandofs_transport::ShardId;
use tokio::sync::Notify;

use super::machine::Event;
use crate::query::PeerRequest;
use crate::service::NamespaceService;

/// The holders that are late with an answer to a leader of this event loop.
#[derive(Default)]
pub(super) struct LateHolders {
    holders: RefCell<BTreeSet<HolderId>>,
    changed: Notify,
}

impl LateHolders {
    pub fn insert_holder(&self, holder: HolderId) {
        self.holders.borrow_mut().insert(holder);
        self.changed.notify_one();
    }
}

impl NamespaceService {
    pub async fn announce_late_holders(self: Rc<Self>) {
        let (router, late_holders) = (&self.store.router, &self.state.file_leaders.late_holders);
        loop {
            late_holders.changed.notified().await;
            let holders = Vec::from_iter(late_holders.holders.take());
            if holders.is_empty() || !router.network.get_protocol_gate().is_open() {
                continue;
            }
            for shard in router.layout.list_shards().filter(|&shard| shard != ShardId::TOPOLOGY) {
                let (service, request) = (self.clone(), PeerRequest::ProbeHolders(holders.clone()));
                // A leader that misses the request measures from its own first recall.
                router.runtime.spawn(async move { _ = service.call_peer::<()>(shard, &request).await });
            }
        }
    }

    pub fn probe_holders(&self, shard: ShardId, holders: Vec<HolderId>) -> Result<(), StoreError> {
        let leader = self.state.file_leaders.get_leader(shard)?;
        holders.into_iter().for_each(|holder| _ = leader.handle_event(Event::Probe(holder)));
        Ok(())
    }
}
