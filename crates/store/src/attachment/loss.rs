//! Ends the wait for data that no site holds, which would otherwise keep all later writes of its origin in the lag.
//!
//! Absence alone proves nothing, because a site frees data once an operation has replaced it, and that operation may
//! not have arrived here. So the site first finds the data absent, then merges everything that any site had written by
//! then. Data that is still needed after that was never freed: it never existed, or all its replicas were destroyed.

use std::slice;
use std::time::Duration;

use pandofs_transport::SiteId;

use super::fetcher::{Fetcher, SizeClass};
use super::queue::EntryKey;
use pandofs_progress::wait_for_merges;

/// Until then the site keeps the file's last complete version, for an operator who retires the origin.
const MIN_LOSS_AGE: Duration = Duration::from_secs(600);
const MERGE_TIMEOUT: Duration = Duration::from_secs(10);

impl Fetcher {
    /// The timestamp up to which each version that the entry `key` needs is either fetched now or lost. Needs all sites
    /// to answer.
    pub async fn confirm_loss(&self, class: &SizeClass, key: EntryKey) -> Option<u64> {
        let Self { store, data, leader, origin, .. } = self;
        let is_old =
            |timestamp| Duration::from_nanos(leader.runtime.get_wall_time().saturating_sub(timestamp)) >= MIN_LOSS_AGE;
        let timestamp = class.queue.borrow().get_entry(key).get_first_timestamp();
        let is_active = |site: &SiteId| leader.streams.directive.borrow().retirements.get(*site).is_none();
        let sites: Vec<_> = store.router.layout.list_sites().filter(is_active).collect();
        // The retirement of `origin` handles its losses.
        if !is_old(timestamp) || !sites.contains(origin) {
            return None;
        }
        let plan = self.create_plan(class, key).await?;
        for version in &plan.versions {
            let is_lost = async || {
                is_old(version.timestamp) && data.is_attachment_lost(version.descriptor.clone(), sites.clone()).await
            };
            if !self.fetch_versions(slice::from_ref(version)).await && !is_lost().await {
                return None;
            }
        }
        wait_for_merges(&store.router, &sites, store.site, MERGE_TIMEOUT).await.ok()?;
        self.create_plan(class, key).await.filter(|current| current.versions == plan.versions)?;
        tracing::error!("no site holds the file data that site {} wrote at timestamp {timestamp}", origin.0);
        Some(plan.through)
    }
}
