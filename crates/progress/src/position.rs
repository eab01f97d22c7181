//! Replication progress, as `status` and `sync` report it. Any certificate may ask for it.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_data_sync::RecoveryWindow;
use pandofs_transport::{Layout, RouteError, Service, ShardRouter};
use pandofs_types::{ShardId, SiteId, VersionVector};
use serde::{Deserialize, Serialize};

use crate::Retirements;

pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);

/// One replica of the file data that the tree no longer has, as of the last round of collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetainedBytes {
    /// What only snapshots keep.
    pub snapshot_bytes: u64,
    /// What the recovery windows keep, including those of retired sites.
    pub recovery_bytes: u64,
}

/// Whether [`SitePosition::damaged_file_count`] can be too low.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditState {
    #[default]
    Current,
    /// A new leader has not polled its nodes yet.
    Unknown,
    /// As many nodes as a chunk has replicas have lost data or do not answer, and the files were not checked since.
    Due,
}

/// How far one site has merged the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SitePosition {
    /// All shards hold the operations of each origin up to these timestamps.
    pub received: VersionVector,
    /// The operations up to these timestamps are durable and visible.
    pub merged: VersionVector,
    /// At most `merged`. Those of the newest complete recovery points: the site holds the data of all files as of then.
    pub complete: VersionVector,
    /// At most `complete`. Those of the settled recovery points: what was saved by then survives the loss of its origin.
    pub settled: VersionVector,
    /// At least `settled`. Those of the newest recovery points at which a `sync` can succeed.
    pub synced: VersionVector,
    /// The origin and position of each recovery point whose data the site is fetching.
    pub pending_points: Vec<(SiteId, u64)>,
    /// Those of the markers whose calls must wait for their own points.
    pub unconfirmed_markers: Vec<(SiteId, u64)>,
    /// Those of the markers whose own points have satisfied their calls.
    pub exact_markers: Vec<(SiteId, u64)>,
    /// The position at which each origin has last discarded a version that the site needed, and could not get or store.
    pub abandoned_discards: VersionVector,
    /// The site's own timestamp at which it last skipped a version of each origin.
    pub skipped_at: VersionVector,
    /// The sites from which no message has arrived directly for some seconds.
    pub silent_sites: Vec<SiteId>,
    /// The time since the last direct message of each site, but at most the age of the topology leader's term, which is the value
    /// for the site itself. Empty in a position that another site has heard.
    pub silence_times: Vec<Duration>,
    /// The sites whose acknowledgement garbage collection has awaited for some seconds.
    pub blocking_sites: Vec<SiteId>,
    /// The sites, possibly including this one, that were found to have lost history or to hold a second one. Nothing is exchanged with them.
    pub restored_sites: Vec<SiteId>,
    /// The site has restarted, and sends no write until these sites have confirmed that it has lost no history.
    pub awaited_sites: Vec<SiteId>,
    /// Set, with the cause, if all merges or all maintenance jobs have failed for some seconds.
    pub job_failure: Option<String>,
    /// The files with data that the site has held, and of which it has lost all replicas.
    pub damaged_file_count: u64,
    pub audit_state: AuditState,
    /// `None` before the first round of collection, and in a position that another site has heard.
    pub retained_bytes: Option<RetainedBytes>,
    pub retirements: Retirements,
    /// The number of sites that this one knows, retired ones included.
    pub site_count: u16,
}

impl SitePosition {
    /// Whether the retirement of `origin` has steps left at this site, or the site lacks operations or data that it keeps.
    pub fn awaits_retirement(&self, origin: SiteId) -> bool {
        !self.retirements.is_recovered(origin, self.complete.get(origin))
    }

    /// Whether `site`, whose position this is, has received a message of `sender` in the last `duration`.
    pub(crate) fn has_heard_site(&self, site: SiteId, sender: SiteId, duration: Duration) -> bool {
        let [term_age, silence_time] = [site, sender].map(|each| self.silence_times.get(each.to_index()));
        term_age.zip(silence_time).is_some_and(|(&term_age, &silence_time)| silence_time < term_age.min(duration))
    }

    /// Fails if `site`, whose position this is, knows a site that `layout` lacks.
    pub fn check_layout(&self, site: SiteId, layout: &Layout) -> Result<(), SyncError> {
        if usize::from(self.site_count) > layout.sites.len() { Err(SyncError::OutdatedLayout { site }) } else { Ok(()) }
    }
}

/// What would be missing at `to` if the reporting site were lost now. The values are upper bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    pub to: SiteId,
    /// The age of the oldest write that `to` has not merged.
    pub metadata_age: Duration,
    /// That of the oldest write after the newest complete recovery point of `to`.
    pub complete_age: Duration,
    /// That of the oldest write after its settled recovery point.
    pub data_age: Duration,
    pub data_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct SiteProgress {
    /// `None` if the topology shard did not answer.
    pub position: Option<SitePosition>,
    /// The position of each site, as this one has last heard it.
    pub peer_positions: Vec<SitePosition>,
    /// One value per other site that is not retired, unless it lacks data of its import or the age of a write is unknown. `None` unless every shard answered, and for a restored site.
    pub lag: Option<Vec<Lag>>,
    /// The shards without a reachable leader.
    pub unavailable_shards: Vec<ShardId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SyncError {
    #[error("{shard} of site {} has no reachable leader", site.0)]
    Unavailable { site: SiteId, shard: ShardId },
    #[error("site {} cannot reach site {}", origin.0, site.0)]
    Unreachable { site: SiteId, origin: SiteId },
    #[error("site {} does not yet hold all writes of site {}", site.0, origin.0)]
    Behind { site: SiteId, origin: SiteId },
    #[error("site {} could not get or store a version that site {} has destroyed since the call started", site.0, origin.0)]
    Abandoned { site: SiteId, origin: SiteId },
    #[error("site {} has lost all replicas of some file data, or is checking for that", site.0)]
    Damaged { site: SiteId },
    #[error("site {} was restored from an old backup or has merged a site that was, so its later writes reach no other site", site.0)]
    Restored { site: SiteId },
    #[error("site {} is retired, so its last writes may have been discarded", site.0)]
    Retired { site: SiteId },
    #[error("the cluster file lacks a site that site {} knows", site.0)]
    OutdatedLayout { site: SiteId },
    #[error("the nodes of site {} have a cluster file that lacks site {}", site.0, added_site.0)]
    UnknownSite { site: SiteId, added_site: SiteId },
}

impl SyncError {
    /// Whether a longer wait could have succeeded.
    pub fn is_timeout(self) -> bool {
        matches!(self, Self::Unavailable { .. } | Self::Unreachable { .. } | Self::Behind { .. } | Self::Damaged { .. })
    }

    /// The error with the names of its sites.
    pub fn describe_cause(self, layout: &Layout) -> String {
        self.describe_with_names(&layout.list_site_names())
    }

    /// `site_names` is indexed by site.
    pub fn describe_with_names(self, site_names: &[String]) -> String {
        let get_name = |site| format_site_name(site_names, site);
        match self {
            Self::Retired { site } => {
                format!("{} is retired, so its last writes may have been discarded", get_name(site))
            }
            Self::OutdatedLayout { site } => {
                format!(
                    "the cluster file lacks a site that {} knows; use the copy to which it was added",
                    get_name(site)
                )
            }
            Self::UnknownSite { site, added_site } => format!(
                "the nodes of {} have a cluster file that lacks {}; restart them with the current one",
                get_name(site),
                get_name(added_site)
            ),
            Self::Unavailable { site, shard } => format!("{shard} of {} has no reachable leader", get_name(site)),
            Self::Unreachable { site, origin } => {
                format!("{} cannot reach {}: that site or the link to it is down", get_name(origin), get_name(site))
            }
            Self::Restored { site } => {
                format!(
                    "{} was restored from an old backup or has merged a site that was, so its later writes reach no other site",
                    get_name(site)
                )
            }
            Self::Damaged { site } => {
                format!("{} has lost all replicas of some file data, or is checking for that", get_name(site))
            }
            Self::Abandoned { site, origin } => format!(
                "{} could not get or store a version that {} has truncated or deleted since the call started; \
                 check the free space of both, and repeat the call",
                get_name(site),
                get_name(origin)
            ),
            Self::Behind { site, origin } => {
                format!("{} does not yet hold all writes of {}", get_name(site), get_name(origin))
            }
        }
    }
}

/// `site_names` is indexed by site. A site that was added since it was read gets its number.
pub fn format_site_name(site_names: &[String], site: SiteId) -> String {
    site_names.get(site.to_index()).cloned().unwrap_or_else(|| format!("site {}", site.0))
}

#[derive(Serialize, Deserialize)]
pub enum ProgressRequest {
    /// For the topology shard.
    GetPositions,
    /// For the topology shard. For some seconds, a `sync` waits until `targets` reach `position` of the shard's site.
    /// `marker` is that of an earlier reply.
    AwaitPosition { targets: Vec<SiteId>, position: u64, marker: Option<u64> },
    /// Holds the position of each site, as last heard.
    GetBacklog(Vec<SitePosition>),
    /// Waits until the shard has created the operations that follow from its merges so far. `last_operation` then covers those.
    AwaitDerivedOperations,
    /// For the topology shard.
    GetRecoveryWindow(SiteId),
}

#[derive(Default, Serialize, Deserialize)]
pub struct ProgressReply {
    pub positions: Vec<SitePosition>,
    /// Indexed like `positions`.
    pub site_names: Vec<String>,
    pub last_operation: u64,
    pub lag: Vec<Lag>,
    pub marker: Option<u64>,
    pub window: Option<RecoveryWindow>,
}

pub(crate) async fn send_request(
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
    get_reported_position(router, site, site, timeout).await
}

/// The sites that `site` has retired, or has not heard for `silence` and that no site which it hears reaches. Empty if it does not answer.
pub async fn list_absent_sites(
    router: &Rc<ShardRouter>,
    site: SiteId,
    silence: Duration,
    timeout: Duration,
) -> Vec<SiteId> {
    let positions = list_reported_positions(router, site, timeout).await.unwrap_or_default();
    let Some(own) = positions.get(site.to_index()) else { return Vec::new() };
    let is_absent = |&other: &SiteId| {
        let mut relays =
            router.layout.list_sites().zip(&positions).filter(|(relay, _)| !own.silent_sites.contains(relay));
        own.retirements.get(other).is_some()
            || own.silence_times.get(other.to_index()).is_some_and(|&time| time >= silence)
                && relays.all(|(_, position)| position.silent_sites.contains(&other))
    };
    router.layout.list_sites().filter(is_absent).collect()
}

/// The position of `site`, as `reporter` has last heard it.
pub(crate) async fn get_reported_position(
    router: &Rc<ShardRouter>,
    reporter: SiteId,
    site: SiteId,
    timeout: Duration,
) -> Result<SitePosition, SyncError> {
    Ok(list_reported_positions(router, reporter, timeout).await?.get(site.to_index()).cloned().unwrap_or_default())
}

/// The position of each site by its index, as `reporter` has last heard it.
pub async fn list_reported_positions(
    router: &Rc<ShardRouter>,
    reporter: SiteId,
    timeout: Duration,
) -> Result<Vec<SitePosition>, SyncError> {
    Ok(send_request(router, reporter, ShardId::TOPOLOGY, &ProgressRequest::GetPositions, timeout).await?.positions)
}

/// What `site` retains in case `origin` is lost. Its timestamps are retained from the first request of a retirement on.
pub async fn get_recovery_window(
    router: &Rc<ShardRouter>,
    site: SiteId,
    origin: SiteId,
    timeout: Duration,
) -> Result<RecoveryWindow, SyncError> {
    let reply =
        send_request(router, site, ShardId::TOPOLOGY, &ProgressRequest::GetRecoveryWindow(origin), timeout).await?;
    reply.window.ok_or(SyncError::UnknownSite { site, added_site: origin })
}

/// The names of the sites that `site` knows. The layout of `router` lacks those that were added since it was loaded.
pub async fn get_site_names(
    router: &Rc<ShardRouter>,
    site: SiteId,
    timeout: Duration,
) -> Result<Vec<String>, SyncError> {
    Ok(send_request(router, site, ShardId::TOPOLOGY, &ProgressRequest::GetPositions, timeout).await?.site_names)
}

/// Asks every shard of `site`. Takes at most about twice `timeout`.
pub async fn get_site_progress(router: &Rc<ShardRouter>, site: SiteId, timeout: Duration) -> SiteProgress {
    let positions = send_request(router, site, ShardId::TOPOLOGY, &ProgressRequest::GetPositions, timeout).await;
    let positions = positions.map(|reply| reply.positions).unwrap_or_default();
    let position = positions.get(site.to_index()).cloned();
    let (request, shards) = (ProgressRequest::GetBacklog(positions.clone()), router.layout.list_shards());
    let replies = join_all(shards.clone().map(|shard| send_request(router, site, shard, &request, timeout))).await;
    let unavailable_shards: Vec<_> =
        shards.zip(&replies).filter_map(|(shard, reply)| reply.is_err().then_some(shard)).collect();
    let sum_lag = |to| {
        let parts = replies.iter().flatten().flat_map(|reply| &reply.lag).filter(|part| part.to == to);
        parts.fold(Lag { to, ..Lag::default() }, |total, part| Lag {
            to,
            metadata_age: total.metadata_age.max(part.metadata_age),
            complete_age: total.complete_age.max(part.complete_age),
            data_age: total.data_age.max(part.data_age),
            data_bytes: total.data_bytes + part.data_bytes,
        })
    };
    let lag = position
        .as_ref()
        .filter(|each| unavailable_shards.is_empty() && !each.restored_sites.contains(&site))
        .map(|position| {
            let is_peer = |&to: &SiteId| to != site && position.retirements.get_final_cut(to).is_none();
            let is_known =
                |&to: &SiteId| replies.iter().flatten().all(|reply| reply.lag.iter().any(|part| part.to == to));
            router.layout.list_sites().filter(is_peer).filter(is_known).map(sum_lag).collect()
        });
    SiteProgress { position, peer_positions: positions, lag, unavailable_shards }
}
