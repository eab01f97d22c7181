//! Waits until sites hold what others have written.

use std::cell::Cell;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, join_all, select, try_join_all};
use pandofs_transport::ShardRouter;
use pandofs_types::{SiteId, VersionVector};
use serde::{Deserialize, Serialize};

use crate::markers::AwaitedPosition;
use crate::position::{ATTEMPT_TIMEOUT, get_reported_position, list_reported_positions, send_request};
use crate::{AuditState, ProgressRequest, SitePosition, SyncError, get_site_position};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The merge of a derived operation can derive another. The limit ends the wait beside writers that keep causing new ones.
const MAX_DERIVATION_ROUND_COUNT: usize = 8;

/// The result of a successful `sync` for one target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncedSite {
    pub site: SiteId,
    /// Whether it holds the versions that were current at the call's marker. Otherwise it can hold later ones instead.
    pub is_exact: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Requirement {
    Merged,
    Fetched,
    Complete,
    /// Also for the final cuts of the retired sites.
    CompleteForAllOrigins,
}

/// Waits until everything that `origins` saved before the call, data included, is durable and visible at `targets`.
/// The first of `origins` reports for a target that the layout of `router` lacks.
pub async fn wait_for_replication(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    targets: &[SiteId],
    timeout: Duration,
) -> Result<Vec<SyncedSite>, SyncError> {
    wait_for_positions(router, origins, targets, timeout, Requirement::Complete).await
}

/// Like [`wait_for_replication`], for `active_sites` and the sites that they have retired. Fails if they know another site.
pub async fn wait_for_all_origins(
    router: &Rc<ShardRouter>,
    active_sites: &[SiteId],
    targets: &[SiteId],
    timeout: Duration,
) -> Result<Vec<SyncedSite>, SyncError> {
    wait_for_positions(router, active_sites, targets, timeout, Requirement::CompleteForAllOrigins).await
}

/// Like [`wait_for_replication`], but ignores the data that `sites` have lost after they held it.
pub async fn wait_for_fetches(router: &Rc<ShardRouter>, sites: &[SiteId], timeout: Duration) -> Result<(), SyncError> {
    wait_for_positions(router, sites, sites, timeout, Requirement::Fetched).await.map(drop)
}

/// Like [`wait_for_replication`], but does not wait for file data.
pub async fn wait_for_merges(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    target: SiteId,
    timeout: Duration,
) -> Result<(), SyncError> {
    wait_for_positions(router, origins, &[target], timeout, Requirement::Merged).await.map(drop)
}

async fn wait_for_positions(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    targets: &[SiteId],
    timeout: Duration,
    requirement: Requirement,
) -> Result<Vec<SyncedSite>, SyncError> {
    let deadline = router.runtime.get_monotonic_time().saturating_add(timeout);
    let request = &ProgressRequest::GetBacklog(Vec::new());
    let get_required_vector = |origin| async move {
        let (position, mut required) = (get_site_position(router, origin, timeout).await?, VersionVector::default());
        check_history(&position, |site| origins.contains(&site) || targets.contains(&site))?;
        if requirement == Requirement::CompleteForAllOrigins {
            position.check_layout(origin, &router.layout)?;
            required = position.retirements.iterate().map(|retirement| (retirement.site, retirement.cut)).collect();
        }
        let shards = router.layout.list_shards();
        let replies = try_join_all(shards.map(|shard| send_request(router, origin, shard, request, timeout))).await?;
        required.set(origin, replies.iter().map(|reply| reply.last_operation).max().unwrap_or(0));
        Ok::<_, SyncError>(required)
    };
    let mut required = VersionVector::default();
    for vector in try_join_all(origins.iter().copied().map(get_required_vector)).await? {
        required.raise_all(&vector);
    }
    let awaited = origins
        .iter()
        .filter(|&&origin| requirement != Requirement::Merged && targets.iter().any(|&site| site != origin));
    let awaited =
        Vec::from_iter(awaited.map(|&origin| AwaitedPosition::new(router, origin, targets, required.get(origin))));
    let wait = TargetWait::new(router, origins, &required, &awaited, requirement, deadline);
    let renewals = join_all(awaited.iter().map(AwaitedPosition::renew_periodically)).then(|_| pending());
    let sites = select(pin!(wait.poll_targets(targets)), pin!(renewals)).await.factor_first().0?;
    if origins.len() > 1 && requirement != Requirement::Merged {
        wait_for_derived_operations(router, origins, targets, required.clone(), deadline).await?;
    }
    Ok(sites)
}

/// The positions of a restored site, and those of its peers, refer to the history that it has lost.
fn check_history(position: &SitePosition, is_involved: impl Fn(SiteId) -> bool) -> Result<(), SyncError> {
    let restored_site = position.restored_sites.iter().copied().find(|&site| is_involved(site));
    restored_site.map_or(Ok(()), |site| Err(SyncError::Restored { site }))
}

/// The wait until each target has reached `required`.
struct TargetWait<'a> {
    router: &'a Rc<ShardRouter>,
    origins: &'a [SiteId],
    required: &'a VersionVector,
    awaited: &'a [AwaitedPosition<'a>],
    requirement: Requirement,
    deadline: Duration,
    /// How long a target may take to answer before the first origin is asked for its position too.
    relay_delay: Cell<Duration>,
}

impl<'a> TargetWait<'a> {
    fn new(
        router: &'a Rc<ShardRouter>,
        origins: &'a [SiteId],
        required: &'a VersionVector,
        awaited: &'a [AwaitedPosition<'a>],
        requirement: Requirement,
        deadline: Duration,
    ) -> Self {
        Self { router, origins, required, awaited, requirement, deadline, relay_delay: Cell::new(ATTEMPT_TIMEOUT) }
    }

    async fn poll_targets(&self, targets: &[SiteId]) -> Result<Vec<SyncedSite>, SyncError> {
        let (runtime, mut sites) = (&self.router.runtime, Vec::new());
        while let Some(&site) = targets.get(sites.len()) {
            match self.poll_target(site).await {
                Err(SyncError::Behind { .. } | SyncError::Damaged { .. })
                    if runtime.get_monotonic_time() < self.deadline =>
                {
                    runtime.sleep(POLL_INTERVAL).await
                }
                result => sites.push(SyncedSite { site, is_exact: result? }),
            }
        }
        Ok(sites)
    }

    /// Returns [`SyncedSite::is_exact`].
    async fn poll_target(&self, site: SiteId) -> Result<bool, SyncError> {
        let position = self.get_target_position(site).await?;
        // The position of a retired origin also passes the data that was lost with it.
        if let Some(&site) = self.origins.iter().find(|&&origin| position.retirements.get(origin).is_some()) {
            return Err(SyncError::Retired { site });
        }
        check_history(&position, |restored| restored == site || self.origins.contains(&restored))?;
        let reached = match self.requirement {
            Requirement::Merged => &position.merged,
            Requirement::Fetched => &position.complete,
            Requirement::Complete | Requirement::CompleteForAllOrigins => &position.synced,
        };
        let is_behind = |&(origin, timestamp): &(SiteId, u64)| origin != site && reached.get(origin) < timestamp;
        if let Some((origin, _)) = self.required.iterate().find(is_behind) {
            return Err(SyncError::Behind { site, origin });
        } else if matches!(self.requirement, Requirement::Merged | Requirement::Fetched) {
            return Ok(false);
        }
        let mut is_exact = true;
        for awaited in self.awaited.iter().filter(|awaited| awaited.origin != site) {
            let result = awaited.check_target(site, &position, self.get_call_timeout()).await?;
            is_exact &= result.ok_or(SyncError::Behind { site, origin: awaited.origin })?;
        }
        let is_intact = position.damaged_file_count == 0 && position.audit_state == AuditState::Current;
        if is_intact { Ok(is_exact) } else { Err(SyncError::Damaged { site }) }
    }

    async fn get_target_position(&self, site: SiteId) -> Result<SitePosition, SyncError> {
        let (router, first_origin) = (self.router, self.origins.first().copied());
        let reporter = first_origin.filter(|_| site.to_index() >= router.layout.sites.len()).unwrap_or(site);
        let request = pin!(get_reported_position(router, reporter, site, self.get_call_timeout()));
        let result = match select(request, pin!(self.wait_for_heard_position(site))).await {
            Either::Left((result, _)) => result,
            Either::Right((position, _)) => return Ok(position),
        };
        if result.is_err()
            && let Some(origin) = first_origin.filter(|&origin| origin != reporter)
            && get_site_position(router, origin, ATTEMPT_TIMEOUT)
                .await
                .is_ok_and(|each| each.silent_sites.contains(&site))
        {
            return Err(SyncError::Unreachable { site, origin });
        }
        result
    }

    /// Returns once the first origin has heard from `site` after the start of this call. A mount need not reach other sites.
    async fn wait_for_heard_position(&self, site: SiteId) -> SitePosition {
        let Some(&origin) = self.origins.first().filter(|&&origin| origin != site) else { return pending().await };
        let runtime = &self.router.runtime;
        let start = runtime.get_monotonic_time();
        runtime.sleep(self.relay_delay.get()).await;
        loop {
            let elapsed = runtime.get_monotonic_time() - start;
            let positions = list_reported_positions(self.router, origin, ATTEMPT_TIMEOUT).await.unwrap_or_default();
            if positions.get(origin.to_index()).is_some_and(|own| own.has_heard_site(origin, site, elapsed))
                && let Some(position) = positions.get(site.to_index()).filter(|position| position.site_count > 0)
            {
                self.relay_delay.set(POLL_INTERVAL);
                return position.clone();
            }
            runtime.sleep(4 * POLL_INTERVAL).await;
        }
    }

    fn get_call_timeout(&self) -> Duration {
        self.deadline.saturating_sub(self.router.runtime.get_monotonic_time()).max(ATTEMPT_TIMEOUT)
    }
}

/// Waits for the operations that `origins` create in response to their merges, which can change what other sites show.
/// `targets` have already merged `merged`.
async fn wait_for_derived_operations(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    targets: &[SiteId],
    mut merged: VersionVector,
    deadline: Duration,
) -> Result<(), SyncError> {
    let get_remaining_time = || deadline.saturating_sub(router.runtime.get_monotonic_time());
    let get_last_operation = |(origin, shard)| async move {
        let (request, timeout) = (ProgressRequest::AwaitDerivedOperations, get_remaining_time().max(ATTEMPT_TIMEOUT));
        Ok::<_, SyncError>((origin, send_request(router, origin, shard, &request, timeout).await?.last_operation))
    };
    for _ in 0..MAX_DERIVATION_ROUND_COUNT {
        let shards = origins.iter().flat_map(|&origin| router.layout.list_shards().map(move |shard| (origin, shard)));
        let mut operations = try_join_all(shards.map(get_last_operation)).await?;
        operations.retain(|&(origin, timestamp)| timestamp > merged.get(origin));
        if operations.is_empty() {
            break;
        }
        operations.into_iter().for_each(|(origin, timestamp)| merged.raise(origin, timestamp));
        let wait = TargetWait::new(router, origins, &merged, &[], Requirement::Merged, deadline);
        wait.poll_targets(targets).await?;
    }
    Ok(())
}
