//! Lowers a client's clock from a timestamp that all nodes have forgotten, and therefore refuse.
//!
//! Causal order needs the clock to be at least the timestamp of each commit that the client has seen. A leader's reply
//! to a read covers all earlier commits of its shard, so the greatest such timestamp of all shards is high enough.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::future::join_all;
use pandofs_protocol::{Call, Request, Response};
use pandofs_transport::{DEFAULT_CALL_TIMEOUT, Service, ShardRouter, SiteId};

use crate::Credentials;
use crate::rpc::connection::ATTEMPT_TIMEOUT;

#[derive(Default)]
pub(crate) struct ClockRecovery {
    is_running: Cell<bool>,
    is_cancelled: Cell<bool>,
}

impl ClockRecovery {
    /// Has no effect if a recovery is running, or if a shard stays unavailable.
    pub fn start_recovery(self: &Rc<Self>, router: &Rc<ShardRouter>, site: SiteId, credentials: &Credentials) {
        if self.is_running.replace(true) {
            return;
        }
        self.is_cancelled.set(false);
        let (recovery, client_router, credentials) = (self.clone(), router.clone(), credentials.clone());
        router.runtime.spawn(async move {
            let timestamp = fetch_leader_timestamp(&client_router, site, credentials).await;
            if let Some(timestamp) = timestamp.filter(|_| !recovery.is_cancelled.get()) {
                client_router.clock.reset_timestamp(timestamp);
            }
            recovery.is_running.set(false);
        });
    }

    /// Call this for each response, which can show a commit that is newer than the reads of the running recovery.
    pub fn cancel_recovery(&self) {
        self.is_cancelled.set(true);
    }
}

/// The greatest timestamp of the leaders of `site`, if all have replied.
async fn fetch_leader_timestamp(router: &ShardRouter, site: SiteId, credentials: Credentials) -> Option<u64> {
    // Its clock starts at 0, so no node refuses it.
    let reader = ShardRouter::new(router.runtime.clone(), router.network.clone(), router.layout.clone());
    let read_shard = async |shard| {
        let request = Request::new(credentials.clone(), None, Call::GetStatistics { shard });
        let reply =
            reader.call_with_retries(site, shard, Service::Namespace, &request, ATTEMPT_TIMEOUT, DEFAULT_CALL_TIMEOUT);
        matches!(reply.await, Ok(Response::Reply(_)))
    };
    let replies = join_all(router.layout.list_shards().map(read_shard)).await;
    replies.into_iter().all(|has_replied| has_replied).then(|| reader.clock.get_highest_timestamp())
}
