//! Removing a lost site.
//!
//! Each survivor first stops merging the site, and reports how far it got. The greatest of these timestamps is the final
//! cut: some survivor has merged it, so it is causally closed and that survivor can relay it, and no survivor is beyond
//! it. Each step is durable and can be repeated, and a repetition arrives at the same cut.
//!
//! If all sites that had merged a final cut are lost before they have relayed it, the next retirement revokes that cut.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{pending, select, try_join_all};
use futures_util::stream::FuturesUnordered;
use pandofs_transport::{Service, ShardId, ShardRouter, SiteId};
use serde::{Deserialize, Serialize};

use crate::{SyncError, get_site_position};

/// A timeout for [`list_active_sites`] that is long enough to pass over one paused replica.
pub const SITE_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredRetirement", into = "StoredRetirement")]
pub struct Retirement {
    pub site: SiteId,
    /// No later operation of `site` is merged.
    pub cut: u64,
    /// Whether all survivors have agreed on `cut`.
    pub is_final: bool,
    /// The cut is final, but what the site has displaced may still have to be saved.
    pub awaits_recovery: bool,
}

#[derive(Serialize, Deserialize)]
struct StoredRetirement(SiteId, u64, StoredPhase);

/// The first two variants are the encoding of a `bool`, which data directories up to version 2 store.
#[derive(PartialEq, Serialize, Deserialize)]
enum StoredPhase {
    Frozen,
    Recovered,
    AwaitingRecovery,
}

impl From<StoredRetirement> for Retirement {
    fn from(StoredRetirement(site, cut, phase): StoredRetirement) -> Self {
        Self {
            site,
            cut,
            is_final: phase != StoredPhase::Frozen,
            awaits_recovery: phase == StoredPhase::AwaitingRecovery,
        }
    }
}

impl From<Retirement> for StoredRetirement {
    fn from(Retirement { site, cut, is_final, awaits_recovery }: Retirement) -> Self {
        match (is_final, awaits_recovery) {
            (false, _) => Self(site, cut, StoredPhase::Frozen),
            (true, false) => Self(site, cut, StoredPhase::Recovered),
            (true, true) => Self(site, cut, StoredPhase::AwaitingRecovery),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirements(Vec<Retirement>);

impl Retirements {
    pub fn get(&self, site: SiteId) -> Option<Retirement> {
        self.0.iter().copied().find(|retirement| retirement.site == site)
    }

    pub fn iterate(&self) -> impl Iterator<Item = Retirement> {
        self.0.iter().copied()
    }

    pub fn get_final_cut(&self, site: SiteId) -> Option<u64> {
        self.get(site).filter(|retirement| retirement.is_final).map(|retirement| retirement.cut)
    }

    /// Lowers a timestamp of `origin` to what may be merged.
    pub fn limit(&self, origin: SiteId, timestamp: u64) -> u64 {
        self.get(origin).map_or(timestamp, |retirement| retirement.cut.min(timestamp))
    }

    /// Whether a site that has merged `origin` up to `merged` will never merge more of it.
    pub fn is_finished(&self, origin: SiteId, merged: u64) -> bool {
        self.get_final_cut(origin).is_some_and(|cut| merged >= cut)
    }

    /// Whether the retirement of `origin` has ended at a site that holds its data up to `complete`.
    pub fn is_recovered(&self, origin: SiteId, complete: u64) -> bool {
        self.is_finished(origin, complete) && self.get(origin).is_some_and(|retirement| !retirement.awaits_recovery)
    }

    /// `merged` is how far this site has merged the site of `request`.
    pub fn apply_request(&mut self, request: RetireRequest, merged: u64) {
        let RetireRequest { site, final_cut, revoked_cut, is_recovered } = request;
        match (self.0.iter_mut().find(|retirement| retirement.site == site), final_cut) {
            (None, _) => self.0.push(Retirement { site, cut: merged, is_final: false, awaits_recovery: false }),
            (Some(frozen), Some(cut)) if !frozen.is_final && cut >= frozen.cut => {
                *frozen = Retirement { site, cut, is_final: true, awaits_recovery: true };
            }
            (Some(stored), None) if stored.is_final && revoked_cut == Some(stored.cut) && merged < stored.cut => {
                *stored = Retirement { site, cut: merged, is_final: false, awaits_recovery: false };
            }
            (Some(stored), Some(cut)) if is_recovered && stored.cut == cut => stored.awaits_recovery = false,
            _ => {}
        }
    }
}

/// The topology leader applies the request between two merges. The reply is `None` until then, and then the stored retirement.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RetireRequest {
    pub site: SiteId,
    final_cut: Option<u64>,
    /// A final cut that no survivor has merged.
    revoked_cut: Option<u64>,
    is_recovered: bool,
}

/// The sites that no site that answers within `timeout` has retired. It does not wait for those that are retired.
pub async fn list_active_sites(router: &Rc<ShardRouter>, timeout: Duration) -> Vec<SiteId> {
    let query_site = async |site| {
        // A new process searches the cluster file slowly, and most of its nodes can have been removed.
        let refresh_map = async {
            router.runtime.sleep(timeout / 4).await;
            router.membership.refresh_map(site).await;
            pending().await
        };
        (site, select(pin!(get_site_position(router, site, timeout)), pin!(refresh_map)).await.factor_first().0)
    };
    let mut queries: FuturesUnordered<_> = router.layout.list_sites().map(query_site).collect();
    let (mut active_sites, mut finished_sites) = (Vec::from_iter(router.layout.list_sites()), Vec::new());
    while active_sites.iter().any(|site| !finished_sites.contains(site))
        && let Some((site, position)) = queries.next().await
    {
        finished_sites.push(site);
        let retirements = position.map(|position| position.retirements).unwrap_or_default();
        active_sites.retain(|&site| retirements.get_final_cut(site).is_none());
    }
    active_sites
}

/// Retires `lost_sites` at all other active sites, which must all be reachable. Needs an administrator's certificate.
/// Sites that were lost together must be retired together. The result includes the earlier retirements that are unfinished.
pub async fn retire_sites(
    router: &Rc<ShardRouter>,
    lost_sites: &[SiteId],
    timeout: Duration,
) -> Result<Vec<Retirement>, SyncError> {
    let mut survivors = list_active_sites(router, SITE_QUERY_TIMEOUT).await;
    survivors.retain(|site| !lost_sites.contains(site));
    // A site that stops merging also stops merging the survivors that are ahead of it, so check them all first.
    let positions =
        try_join_all(survivors.iter().map(|&survivor| get_site_position(router, survivor, timeout))).await?;
    let mut sites = lost_sites.to_vec();
    for (&survivor, position) in survivors.iter().zip(&positions) {
        position.check_layout(survivor, &router.layout)?;
        if let Some(&added_site) = lost_sites.iter().find(|site| site.to_index() >= usize::from(position.site_count)) {
            return Err(SyncError::UnknownSite { site: survivor, added_site });
        }
        for Retirement { site, is_final, .. } in position.retirements.iterate() {
            if is_final && !sites.contains(&site) && positions.iter().any(|each| each.awaits_retirement(site)) {
                sites.push(site);
            }
        }
    }
    let run_phase = async |site, final_cut: Option<u64>| {
        let merged = positions.iter().map(|position| position.merged.get(site)).max().unwrap_or(0);
        let replies = try_join_all(survivors.iter().zip(&positions).map(|(&survivor, position)| {
            let revoked_cut =
                position.retirements.get_final_cut(site).filter(|&cut| final_cut.is_none() && cut > merged);
            send_request(router, survivor, RetireRequest { site, final_cut, revoked_cut, is_recovered: false }, timeout)
        }));
        Ok::<_, SyncError>(replies.await?.iter().map(|retirement| retirement.cut).max().unwrap_or(0))
    };
    let mut retirements = Vec::new();
    for site in sites {
        retirements.push(Retirement { site, cut: run_phase(site, None).await?, is_final: true, awaits_recovery: true });
    }
    for retirement in &retirements {
        run_phase(retirement.site, Some(retirement.cut)).await?;
    }
    Ok(retirements)
}

/// Lets `survivors` free what the sites of `retirements` have displaced.
pub async fn confirm_recovery(
    router: &Rc<ShardRouter>,
    survivors: &[SiteId],
    retirements: &[Retirement],
    timeout: Duration,
) -> Result<(), SyncError> {
    for &Retirement { site, cut, .. } in retirements {
        let request = RetireRequest { site, final_cut: Some(cut), revoked_cut: None, is_recovered: true };
        try_join_all(survivors.iter().map(|&survivor| send_request(router, survivor, request, timeout))).await?;
    }
    Ok(())
}

async fn send_request(
    router: &Rc<ShardRouter>,
    site: SiteId,
    request: RetireRequest,
    timeout: Duration,
) -> Result<Retirement, SyncError> {
    let (shard, deadline) = (ShardId::TOPOLOGY, router.runtime.get_monotonic_time().saturating_add(timeout));
    while router.runtime.get_monotonic_time() < deadline {
        match router.call_leader(site, shard, Service::Retirement, &request, ATTEMPT_TIMEOUT).await {
            Ok(Some::<Retirement>(stored)) if stored.is_final || request.final_cut.is_none() => return Ok(stored),
            _ => router.runtime.sleep(POLL_INTERVAL).await,
        }
    }
    Err(SyncError::Unavailable { site, shard })
}
