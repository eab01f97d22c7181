//! Tells a reader whether its chunk can only be at sites that have long been out of reach, so that it need not wait for them again.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::Shared;
use pandofs_runtime::LocalBoxFuture;
use pandofs_transport::SiteId;

use crate::chunk::ChunkId;
use crate::placement::place_chunk;
use crate::replicas::Replicas;

/// All checks in this time share one query.
const QUERY_INTERVAL: Duration = Duration::from_millis(250);

/// Lists the sites that are retired, or that have been out of reach for the timeout of a read.
pub type AbsentSiteSource = Box<dyn Fn() -> LocalBoxFuture<'static, Vec<SiteId>>>;
type Query = Shared<LocalBoxFuture<'static, Vec<SiteId>>>;

#[derive(Default)]
pub struct AbsentSites {
    pub source: OnceCell<AbsentSiteSource>,
    /// With the time of its start.
    last_query: RefCell<Option<(Query, Duration)>>,
}

impl AbsentSites {
    /// Call after a search of this node has not found `chunk`. The search has then asked each replica that is not overdue.
    pub async fn are_only_sources(&self, replicas: &Rc<Replicas>, chunk: &ChunkId) -> bool {
        let has_silent_replica = |&site: &SiteId| {
            place_chunk(&replicas.membership, site, chunk).into_iter().any(|node| replicas.rpc.check_overdue(node))
        };
        let unasked_sites = Vec::from_iter(replicas.layout.list_sites().filter(has_silent_replica));
        let Some(source) = self.source.get().filter(|_| !unasked_sites.is_empty()) else { return false };
        let now = replicas.runtime.get_monotonic_time();
        let recent = self.last_query.take().filter(|(_, started_at)| now < *started_at + QUERY_INTERVAL);
        let (query, started_at) = recent.unwrap_or_else(|| (source().shared(), now));
        self.last_query.replace(Some((query.clone(), started_at)));
        let absent_sites = query.await;
        unasked_sites.iter().all(|site| absent_sites.contains(site))
    }
}
