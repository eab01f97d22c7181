//! Replication progress, as `status` and `sync` report it. Any certificate may ask for it.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use pandofs_transport::{Layout, RouteError, Service, ShardRouter};
use pandofs_types::{ShardId, SiteId, VersionVector};
use serde::{Deserialize, Serialize};

use crate::Retirements;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// How far one site has merged the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SitePosition {
    /// All shards hold the operations of each origin up to these timestamps.
    pub received: VersionVector,
    /// The operations up to these timestamps are durable and visible.
    pub merged: VersionVector,
    /// At most `merged`. The site also holds all file data up to these timestamps.
    pub complete: VersionVector,
    /// The sites from which no message has arrived directly for some seconds.
    pub silent_sites: Vec<SiteId>,
    /// The sites whose acknowledgement garbage collection has awaited for some seconds.
    pub blocking_sites: Vec<SiteId>,
    /// The sites, possibly including this one, that were found to have lost history. Nothing is exchanged with them.
    pub restored_sites: Vec<SiteId>,
    /// The site has restarted, and sends no write until these sites have confirmed that it has lost no history.
    pub awaited_sites: Vec<SiteId>,
    /// Set, with the cause, if all merges or all maintenance jobs have failed for some seconds.
    pub job_failure: Option<String>,
    pub retirements: Retirements,
    /// The number of sites that this one knows, retired ones included.
    pub site_count: u16,
}

/// What would be missing at `to` if the reporting site were lost now. The values are upper bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    pub to: SiteId,
    /// The age of the oldest write that `to` has not merged.
    pub metadata_age: Duration,
    /// The age of the oldest write that `to` has not merged or whose data it lacks.
    pub data_age: Duration,
    pub data_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct SiteProgress {
    /// `None` if the topology shard did not answer.
    pub position: Option<SitePosition>,
    /// One value per other site that is not retired. `None` unless every shard answered, and for a restored site.
    pub lag: Option<Vec<Lag>>,
    /// The shards without a reachable leader.
    pub unavailable_shards: Vec<ShardId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SyncError {
    #[error("{shard} of site {} has no reachable leader", site.0)]
    Unavailable { site: SiteId, shard: ShardId },
    #[error("site {} does not yet hold all writes of site {}", site.0, origin.0)]
    Behind { site: SiteId, origin: SiteId },
    #[error("site {} was restored from an old backup, so its later writes reach no other site", site.0)]
    Restored { site: SiteId },
}

impl SyncError {
    /// The error with the names of its sites.
    pub fn describe_cause(self, layout: &Layout) -> String {
        let get_name = |site| layout.get_site_name(site);
        match self {
            Self::Unavailable { site, shard } => format!("{shard} of {} has no reachable leader", get_name(site)),
            Self::Restored { site } => {
                format!("{} was restored from an old backup, so its later writes reach no other site", get_name(site))
            }
            Self::Behind { site, origin } => {
                format!("{} does not yet hold all writes of {}", get_name(site), get_name(origin))
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum ProgressRequest {
    /// For the topology shard.
    GetPositions,
    /// Holds the position of each site, as last heard.
    GetBacklog(Vec<SitePosition>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct ProgressReply {
    pub positions: Vec<SitePosition>,
    pub last_operation: u64,
    pub lag: Vec<Lag>,
}

async fn send_request(
    router: &Rc<ShardRouter>,
    site: SiteId,
    shard: ShardId,
    request: &ProgressRequest,
    timeout: Duration,
) -> Result<ProgressReply, SyncError> {
    let reply: Result<_, RouteError> =
        router.call_with_retries(site, shard, Service::Progress, request, ATTEMPT_TIMEOUT, timeout).await;
    reply.map_err(|_| SyncError::Unavailable { site, shard })
}

pub async fn get_site_position(
    router: &Rc<ShardRouter>,
    site: SiteId,
    timeout: Duration,
) -> Result<SitePosition, SyncError> {
    let reply = send_request(router, site, ShardId::TOPOLOGY, &ProgressRequest::GetPositions, timeout).await?;
    Ok(reply.positions.get(site.to_index()).cloned().unwrap_or_default())
}

/// Asks every shard of `site`. Takes at most about twice `timeout`.
pub async fn get_site_progress(router: &Rc<ShardRouter>, site: SiteId, timeout: Duration) -> SiteProgress {
    let positions = send_request(router, site, ShardId::TOPOLOGY, &ProgressRequest::GetPositions, timeout).await;
    let positions = positions.map(|reply| reply.positions).unwrap_or_default();
    let position = positions.get(site.to_index()).cloned();
    let (request, shards) = (ProgressRequest::GetBacklog(positions), router.layout.list_shards());
    let replies = join_all(shards.clone().map(|shard| send_request(router, site, shard, &request, timeout))).await;
    let unavailable_shards: Vec<_> =
        shards.zip(&replies).filter_map(|(shard, reply)| reply.is_err().then_some(shard)).collect();
    let sum_lag = |to| {
        let parts = replies.iter().flatten().flat_map(|reply| &reply.lag).filter(|part| part.to == to);
        parts.fold(Lag { to, ..Lag::default() }, |total, part| Lag {
            to,
            metadata_age: total.metadata_age.max(part.metadata_age),
            data_age: total.data_age.max(part.data_age),
            data_bytes: total.data_bytes + part.data_bytes,
        })
    };
    let lag = position
        .as_ref()
        .filter(|each| unavailable_shards.is_empty() && !each.restored_sites.contains(&site))
        .map(|position| {
            let is_peer = |&to: &SiteId| to != site && position.retirements.get_final_cut(to).is_none();
            router.layout.list_sites().filter(is_peer).map(sum_lag).collect()
        });
    SiteProgress { position, lag, unavailable_shards }
}

/// Waits until everything that `origins` saved before the call, data included, is durable and visible at `targets`.
pub async fn wait_for_replication(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    targets: &[SiteId],
    timeout: Duration,
) -> Result<(), SyncError> {
    wait_for_positions(router, origins, targets, timeout, |position| position.complete).await
}

/// Like [`wait_for_replication`], but does not wait for file data.
pub async fn wait_for_merges(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    target: SiteId,
    timeout: Duration,
) -> Result<(), SyncError> {
    wait_for_positions(router, origins, &[target], timeout, |position| position.merged).await
}

async fn wait_for_positions(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    targets: &[SiteId],
    timeout: Duration,
    select_vector: fn(SitePosition) -> VersionVector,
) -> Result<(), SyncError> {
    let deadline = router.runtime.get_monotonic_time().saturating_add(timeout);
    let get_remaining_time = || deadline.saturating_sub(router.runtime.get_monotonic_time());
    let request = &ProgressRequest::GetBacklog(Vec::new());
    let get_last_operation = |origin| async move {
        // The positions of its peers refer to the history that it has lost.
        if get_site_position(router, origin, timeout).await?.restored_sites.contains(&origin) {
            return Err(SyncError::Restored { site: origin });
        }
        let shards = router.layout.list_shards();
        let replies = try_join_all(shards.map(|shard| send_request(router, origin, shard, request, timeout))).await?;
        Ok((origin, replies.iter().map(|reply| reply.last_operation).max().unwrap_or(0)))
    };
    let required = try_join_all(origins.iter().copied().map(get_last_operation)).await?;
    for &site in targets {
        loop {
            let reached =
                select_vector(get_site_position(router, site, get_remaining_time().max(ATTEMPT_TIMEOUT)).await?);
            match required.iter().find(|&&(origin, timestamp)| origin != site && reached.get(origin) < timestamp) {
                None => break,
                Some(&(origin, _)) if get_remaining_time().is_zero() => return Err(SyncError::Behind { site, origin }),
                Some(_) => router.runtime.sleep(POLL_INTERVAL).await,
            }
        }
    }
    Ok(())
}
