//! Ends the wait for data that no site holds, which would otherwise keep all later writes of its origin in the lag.
//!
//! Absence alone proves nothing, because a site frees data once an operation has replaced it, and that operation may
//! not have arrived here. So the site first finds the data absent, then merges everything that any site had written by
//! then. Data that is still needed after that was never freed: it never existed, or all its replicas were destroyed.

use std::time::Duration;

use bytes::Bytes;
use pandofs_transport::SiteId;

use super::fetcher::Fetcher;
use pandofs_progress::wait_for_merges;

const MERGE_TIMEOUT: Duration = Duration::from_secs(10);

impl Fetcher {
    /// Whether each descriptor that `list_needed` returns is either fetched now or lost. Needs all sites to answer.
    pub async fn confirm_loss(&self, list_needed: impl Fn() -> Option<Vec<Bytes>>) -> bool {
        let Self { store, data, leader, origin } = self;
        let Some(needed) = list_needed() else { return false };
        let is_active = |site: &SiteId| leader.streams.directive.borrow().retirements.get(*site).is_none();
        let sites: Vec<_> = store.router.layout.list_sites().filter(is_active).collect();
        // The retirement of `origin` handles its losses.
        if !sites.contains(origin) {
            return false;
        }
        for descriptor in &needed {
            if data.fetch_attachment(*origin, descriptor.clone()).await.is_err()
                && !data.is_attachment_lost(descriptor.clone(), sites.clone()).await
            {
                return false;
            }
        }
        wait_for_merges(&store.router, &sites, store.site, MERGE_TIMEOUT).await.is_ok() && list_needed() == Some(needed)
    }
}
