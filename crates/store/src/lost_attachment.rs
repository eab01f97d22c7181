//! Ends the wait for data that no site holds, which would otherwise keep all later writes of its origin in the lag.
//!
//! Absence alone proves nothing, because a site frees data once an operation has replaced it, and that operation may
//! not have arrived here. So the site first finds the data absent, then merges everything that any site had written by
//! then. Data that is still needed after that was never freed: it never existed, or all its replicas were destroyed.

use std::time::Duration;

use bytes::Bytes;
use pandofs_transport::SiteId;

use crate::Store;
use crate::leader::Leader;
use crate::progress::wait_for_merges;

const MERGE_TIMEOUT: Duration = Duration::from_secs(10);

impl Store {
    /// Whether each descriptor that `list_needed` returns is either fetched now or lost. Needs all sites to answer.
    pub(crate) async fn confirm_attachment_loss(
        &self,
        leader: &Leader,
        origin: SiteId,
        list_needed: impl Fn() -> Option<Vec<Bytes>>,
    ) -> bool {
        let Some(needed) = list_needed() else { return false };
        let is_active = |site: &SiteId| leader.streams.directive.borrow().retirements.get(*site).is_none();
        let sites: Vec<_> = self.router.layout.list_sites().filter(is_active).collect();
        // The retirement of `origin` handles its losses.
        if !sites.contains(&origin) {
            return false;
        }
        for descriptor in &needed {
            if self.get_application().fetch_attachment(origin, descriptor.clone()).await.is_err()
                && !self.get_application().is_attachment_lost(descriptor.clone(), sites.clone()).await
            {
                return false;
            }
        }
        wait_for_merges(&self.router, &sites, self.site, MERGE_TIMEOUT).await.is_ok() && list_needed() == Some(needed)
    }
}
