//! What the lag and `sync` promise.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_chunks::ChunkClient;
use pandofs_client::Inode;
use pandofs_progress::{get_site_position, get_site_progress, wait_for_replication};
use pandofs_protocol::is_directory_inode;
use pandofs_runtime::probe;
use pandofs_transport::SiteId;

use super::jobs::{Lineage, SaveMethod, WholeVersion};
use super::{ORIGIN, REWRITE_WINDOW, Run, TIMEOUT};
use crate::random::Random;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(300);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// A call has its marker within this time, unless the origin has a failover.
const MARKER_DELAY: Duration = Duration::from_millis(900);
const FAILOVER_TIME: Duration = Duration::from_secs(5);

impl Run {
    /// Never returns. Checks that each survivor holds the versions that were current at its complete position.
    pub(super) async fn sample_positions(&self) {
        loop {
            self.cluster.simulation.sleep(SAMPLE_INTERVAL).await;
            let start = self.get_time();
            if let Some(lags) = self.list_lags().await {
                let settled_time = start.saturating_sub(lags.into_iter().min().expect("there is a survivor"));
                self.settled_time.update(|time| time.max(settled_time));
            }
            for site in self.list_survivors() {
                let Ok(position) = get_site_position(&self.cluster.administrator, site, QUERY_TIMEOUT).await else {
                    continue;
                };
                let complete = position.complete.get(ORIGIN);
                let was_current = |version: &WholeVersion| {
                    version.stored.as_ref().is_some_and(|&(position, _)| position <= complete)
                        && version.kept_until.is_none_or(|(_, wall_time)| complete < wall_time)
                };
                self.check_held_versions(site, was_current, "its complete position").await;
            }
        }
    }

    /// Calls `sync` at a random time. Checks that an exact result covers the versions that were current at its marker.
    pub(super) async fn run_sync(&self) {
        self.sleep_up_to(self.end_time - self.get_time()).await;
        let (start, site) = (self.get_time(), self.cluster.simulation.choose(&self.list_survivors()));
        let result = wait_for_replication(&self.cluster.administrator, &[ORIGIN], &[site], TIMEOUT).await;
        let is_exact = result.expect("each `sync` ends once the jobs and faults have")[0].is_exact;
        tracing::info!("{:?}: the sync of {start:?} to {site:?} has succeeded; is_exact={is_exact}", self.get_time());
        self.synced_time.update(|time| time.max(start));
        probe!("simulator.recovery.sync_inexact" if !is_exact);
        let delays_marker = |&time: &Duration| time < start + MARKER_DELAY && start < time + FAILOVER_TIME;
        if is_exact && !self.origin_fault_times.borrow().iter().any(delays_marker) {
            let was_current = |version: &WholeVersion| {
                version.saved_at.is_some_and(|time| time <= start)
                    && version.kept_until.map_or(self.get_time(), |(time, _)| time)
                        >= self.get_time().min(start + MARKER_DELAY)
            };
            self.check_held_versions(site, was_current, "an exact `sync`").await;
        }
    }

    async fn check_held_versions(&self, site: SiteId, is_selected: impl Fn(&WholeVersion) -> bool, occasion: &str) {
        let (chunks, lineages) = (self.create_chunk_client(site), self.lineages.borrow().clone());
        for lineage in lineages.iter().filter(|lineage| lineage.method != SaveMethod::PeerCleanup) {
            let index = lineage.versions.borrow().iter().rposition(&is_selected);
            let Some(index) = index.filter(|&index| lineage.checked.borrow_mut().insert((site, index))) else {
                continue;
            };
            let Some((_, manifest)) = lineage.versions.borrow()[index].stored.clone() else { continue };
            probe!("simulator.recovery.held_version_checked");
            assert!(
                chunks.is_content_lost(&manifest, &[site]).await != Ok(true),
                "{site:?} lacks version {index} of {} ({:?}), which was current at {occasion}",
                lineage.directory,
                lineage.method
            );
        }
    }

    pub(super) fn create_chunk_client(&self, site: SiteId) -> Rc<ChunkClient> {
        let router = &self.cluster.administrator;
        let (runtime, network) = (router.runtime.clone(), router.network.clone());
        ChunkClient::new(runtime, network, router.layout.clone(), site, Default::default())
    }

    async fn list_lags(&self) -> Option<Vec<Duration>> {
        let lags = get_site_progress(&self.cluster.administrator, ORIGIN, QUERY_TIMEOUT).await.lag?;
        (lags.len() == self.list_survivors().len()).then(|| lags.iter().map(|lag| lag.data_age).collect())
    }

    /// Call when the jobs and faults have ended, and the links are fast.
    pub(super) async fn check_liveness(&self) {
        self.cluster.simulation.sleep(REWRITE_WINDOW + 2 * FAILOVER_TIME).await;
        let lags = self.list_lags().await.expect("all shards answer");
        assert!(lags.iter().all(Duration::is_zero), "the lags of an idle origin are {lags:?}");
        probe!("simulator.recovery.lag_drained");
    }

    /// The index of the last version of `lineage` that P2 protects, unless one of its exceptions applies.
    fn find_protected_index(&self, lineage: &Lineage) -> Option<usize> {
        let protected_time = match lineage.method {
            SaveMethod::Scratch => return None,
            _ if lineage.longest_rewrite.get() >= REWRITE_WINDOW => return None,
            SaveMethod::NewName => self.settled_time.get(),
            _ => self.settled_time.get().max(self.synced_time.get()),
        };
        lineage.versions.borrow().iter().rposition(|each| each.saved_at.is_some_and(|time| time <= protected_time))
    }

    fn describe_protection(&self, lineage: &Lineage, index: usize) -> String {
        format!(
            "version {index} of {} ({:?}) is protected by settled_time={:?} or synced_time={:?}",
            lineage.directory,
            lineage.method,
            self.settled_time.get(),
            self.synced_time.get()
        )
    }

    /// Call before the retirement. Checks that the survivors hold the chunks of the last protected version of each lineage, or
    /// those of a later one.
    pub(super) async fn check_retained_versions(&self) {
        let (survivors, lineages) = (self.list_survivors(), self.lineages.borrow().clone());
        let chunks = self.create_chunk_client(survivors[0]);
        for lineage in lineages {
            let Some(index) = self.find_protected_index(&lineage) else { continue };
            let stored = Vec::from_iter(lineage.versions.borrow()[index..].iter().map(|each| each.stored.clone()));
            let mut is_held = false;
            for (_, manifest) in stored.iter().flatten() {
                is_held |= chunks.is_content_lost(manifest, &survivors).await != Ok(true);
            }
            // `check_successors` covers a version whose manifest is unknown.
            let is_unknown = stored.iter().any(Option::is_none);
            assert!(is_held || is_unknown, "{}, but no survivor holds it", self.describe_protection(&lineage, index));
        }
    }

    /// Checks that the last protected version of each lineage, or a later one, is in the tree or in `lost+found`.
    pub(super) async fn check_successors(&self) {
        let files = self.read_surviving_files().await;
        for lineage in self.lineages.borrow().iter() {
            let (Some(index), versions) = (self.find_protected_index(lineage), lineage.versions.borrow()) else {
                continue;
            };
            let found_index = versions.iter().rposition(|version| files.contains(&version.content));
            probe!("simulator.recovery.earlier_version_restored" if found_index.is_some_and(|each| each + 1 < versions.len()));
            assert!(
                found_index >= Some(index),
                "{}, but the newest after the retirement is {found_index:?}",
                self.describe_protection(lineage, index)
            );
        }
    }

    async fn read_surviving_files(&self) -> BTreeSet<Bytes> {
        let client = self.create_client(self.cluster.simulation.choose(&self.list_survivors()));
        let (mut directories, mut files) = (vec![(Inode::ROOT, Vec::new())], BTreeSet::new());
        while let Some((directory, parent_path)) = directories.pop() {
            for entry in client.list_directory(directory).await.expect("the survivor is healthy") {
                let path = [&parent_path[..], b"/", &entry.name].concat();
                if is_directory_inode(entry.inode) {
                    directories.push((entry.inode, path));
                } else {
                    let content = client.read_file(&path).await;
                    files
                        .insert(content.unwrap_or_else(|error| panic!("cannot read {}: {error}", path.escape_ascii())));
                }
            }
        }
        files
    }
}
