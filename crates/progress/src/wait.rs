//! Waits until sites hold what others have written.

use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select, try_join_all};
use pandofs_transport::ShardRouter;
use pandofs_types::{ShardId, SiteId, VersionVector};

use crate::position::{ATTEMPT_TIMEOUT, get_reported_position, send_request};
use crate::{AuditState, ProgressRequest, SitePosition, SyncError, get_site_position};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// The merge of a derived operation can derive another. The limit ends the wait beside writers that keep causing new ones.
const MAX_DERIVATION_ROUND_COUNT: usize = 8;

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
) -> Result<(), SyncError> {
    wait_for_positions(router, origins, targets, timeout, Requirement::Complete).await
}

/// Like [`wait_for_replication`], for `active_sites` and the sites that they have retired. Fails if they know another site.
pub async fn wait_for_all_origins(
    router: &Rc<ShardRouter>,
    active_sites: &[SiteId],
    targets: &[SiteId],
    timeout: Duration,
) -> Result<(), SyncError> {
    wait_for_positions(router, active_sites, targets, timeout, Requirement::CompleteForAllOrigins).await
}

/// Like [`wait_for_replication`], but ignores the data that `sites` have lost after they held it.
pub async fn wait_for_fetches(router: &Rc<ShardRouter>, sites: &[SiteId], timeout: Duration) -> Result<(), SyncError> {
    wait_for_positions(router, sites, sites, timeout, Requirement::Fetched).await
}

/// Like [`wait_for_replication`], but does not wait for file data.
pub async fn wait_for_merges(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    target: SiteId,
    timeout: Duration,
) -> Result<(), SyncError> {
    wait_for_positions(router, origins, &[target], timeout, Requirement::Merged).await
}

async fn wait_for_positions(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    targets: &[SiteId],
    timeout: Duration,
    requirement: Requirement,
) -> Result<(), SyncError> {
    let deadline = router.runtime.get_monotonic_time().saturating_add(timeout);
    // The positions of a restored site, and those of its peers, refer to the history that it has lost.
    let check_history = |position: &SitePosition| match position
        .restored_sites
        .iter()
        .find(|site| origins.contains(site) || targets.contains(site))
    {
        Some(&site) => Err(SyncError::Restored { site }),
        None => Ok(()),
    };
    let request = &ProgressRequest::GetBacklog(Vec::new());
    let get_required_vector = |origin| async move {
        let (position, mut required) = (get_site_position(router, origin, timeout).await?, VersionVector::default());
        check_history(&position)?;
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
    let polls = poll_targets(router, origins, targets, &required, requirement, deadline);
    let announcements = async {
        let origins = origins.iter().filter(|_| requirement != Requirement::Merged);
        join_all(origins.map(|&origin| announce_position(router, origin, targets, required.get(origin)))).await;
        pending().await
    };
    select(pin!(polls), pin!(announcements)).await.factor_first().0?;
    if origins.len() < 2 || requirement == Requirement::Merged {
        return Ok(());
    }
    wait_for_derived_operations(router, origins, targets, required.clone(), deadline).await
}

/// Returns when each of `targets` has reached `required`.
async fn poll_targets(
    router: &Rc<ShardRouter>,
    origins: &[SiteId],
    targets: &[SiteId],
    required: &VersionVector,
    requirement: Requirement,
    deadline: Duration,
) -> Result<(), SyncError> {
    let get_remaining_time = || deadline.saturating_sub(router.runtime.get_monotonic_time());
    let get_reporter = |site: SiteId| {
        origins.first().copied().filter(|_| site.to_index() >= router.layout.sites.len()).unwrap_or(site)
    };
    for &site in targets {
        let reporter = get_reporter(site);
        loop {
            let position =
                get_reported_position(router, reporter, site, get_remaining_time().max(ATTEMPT_TIMEOUT)).await?;
            // The position of a retired origin also passes the data that was lost with it.
            if let Some(&site) = origins.iter().find(|&&origin| position.retirements.get(origin).is_some()) {
                return Err(SyncError::Retired { site });
            }
            let reached = if requirement == Requirement::Merged { position.merged } else { position.complete };
            match required.iterate().find(|&(origin, timestamp)| origin != site && reached.get(origin) < timestamp) {
                None if position.damaged_file_count == 0 && position.audit_state == AuditState::Current
                    || matches!(requirement, Requirement::Merged | Requirement::Fetched) =>
                {
                    break;
                }
                None if get_remaining_time().is_zero() => return Err(SyncError::Damaged { site }),
                Some((origin, _)) if get_remaining_time().is_zero() => {
                    return Err(SyncError::Behind { site, origin });
                }
                _ => router.runtime.sleep(POLL_INTERVAL).await,
            }
        }
    }
    Ok(())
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
        poll_targets(router, origins, targets, &merged, Requirement::Merged, deadline).await?;
    }
    Ok(())
}

/// Lets `targets` fetch the versions that were current at `position` of `origin`, rather than wait for later ones.
async fn announce_position(router: &Rc<ShardRouter>, origin: SiteId, targets: &[SiteId], position: u64) {
    let request = ProgressRequest::AwaitPosition(targets.to_vec(), position);
    loop {
        let _ = send_request(router, origin, ShardId::TOPOLOGY, &request, ANNOUNCEMENT_TIMEOUT).await;
        router.runtime.sleep(ANNOUNCEMENT_INTERVAL).await;
    }
}
