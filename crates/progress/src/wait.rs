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
    let get_remaining_time = || deadline.saturating_sub(router.runtime.get_monotonic_time());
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
    let get_reporter = |site: SiteId| {
        origins.first().copied().filter(|_| site.to_index() >= router.layout.sites.len()).unwrap_or(site)
    };
    let poll_targets = async {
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
                match required.iterate().find(|&(origin, timestamp)| origin != site && reached.get(origin) < timestamp)
                {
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
    };
    let announcements = async {
        let origins = origins.iter().filter(|_| requirement != Requirement::Merged);
        join_all(origins.map(|&origin| announce_position(router, origin, targets, required.get(origin)))).await;
        pending().await
    };
    select(pin!(poll_targets), pin!(announcements)).await.factor_first().0
}

/// Lets `targets` fetch the versions that were current at `position` of `origin`, rather than wait for later ones.
async fn announce_position(router: &Rc<ShardRouter>, origin: SiteId, targets: &[SiteId], position: u64) {
    let request = ProgressRequest::AwaitPosition(targets.to_vec(), position);
    loop {
        let _ = send_request(router, origin, ShardId::TOPOLOGY, &request, ANNOUNCEMENT_TIMEOUT).await;
        router.runtime.sleep(ANNOUNCEMENT_INTERVAL).await;
    }
}
