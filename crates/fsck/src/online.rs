//! Reads snapshots from a running cluster.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all, try_join_all};
use pandofs_progress::{SITE_QUERY_TIMEOUT, list_active_sites};
use pandofs_storage::KeyRange;
use pandofs_store::import::list_unimported_sites;
use pandofs_store::{FIRST_RESERVED_TAG, Row, SiteSnapshot, SnapshotError, StoreError};
use pandofs_transport::{ShardId, ShardRouter, SiteId};

use crate::report::{Violations, report};
use crate::{ClusterReport, SiteChecker, SiteReport};

/// A change of any shard's leader ends a snapshot.
const MAX_ATTEMPT_COUNT: usize = 8;
/// Counts the failures that have already waited for a leader, and so not `StoreError::SnapshotExpired`.
const MAX_CREATION_FAILURE_COUNT: usize = 2;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A site with more rows is checked alone, because a check keeps about 200 bytes of each row in memory.
const MAX_CONCURRENT_ROW_COUNT: usize = 2_000_000;

/// Checks all sites that are neither retired nor awaiting their import: small ones in parallel, and then large ones in
/// turn. Their snapshots are not taken at one instant.
pub async fn check_cluster(router: &Rc<ShardRouter>) -> ClusterReport {
    check_cluster_with_limit(router, MAX_CONCURRENT_ROW_COUNT).await
}

/// [`check_cluster`], which checks a site alone if it has over `max_concurrent_row_count` rows.
pub async fn check_cluster_with_limit(router: &Rc<ShardRouter>, max_concurrent_row_count: usize) -> ClusterReport {
    tracing::info!(target: "progress", "taking a snapshot of each site");
    let sites = list_active_sites(router, SITE_QUERY_TIMEOUT).await;
    let unimported_sites = list_unimported_sites(router, &sites, SITE_QUERY_TIMEOUT).await;
    let sites = Vec::from_iter(sites.into_iter().filter(|site| !unimported_sites.contains(site)));
    let attempts = join_all(sites.iter().map(|&site| try_check_site(router, site, max_concurrent_row_count))).await;
    let mut reports = Vec::new();
    for (site, report) in sites.into_iter().zip(attempts) {
        reports.push(match report {
            Some(report) => report,
            None => check_site(router, site).await,
        });
    }
    ClusterReport {
        sites: reports,
        unimported_sites: unimported_sites.iter().map(|&site| router.layout.get_site_name(site).into()).collect(),
    }
}

/// A site of which no whole snapshot can be read gets an `Unreachable` violation.
pub async fn check_site(router: &Rc<ShardRouter>, site: SiteId) -> SiteReport {
    try_check_site(router, site, usize::MAX).await.expect("no site has that many rows")
}

/// Returns `None` if the site has over `max_row_count` rows.
async fn try_check_site(router: &Rc<ShardRouter>, site: SiteId, max_row_count: usize) -> Option<SiteReport> {
    let (mut attempt_count, mut creation_failure_count) = (0, 0);
    loop {
        let error = match SiteSnapshot::create(router, site).await {
            Ok(snapshot) => {
                let result = read_snapshot(router, site, &snapshot, max_row_count).await;
                snapshot.close().await;
                match result {
                    Ok(checker) => return router.runtime.run_blocking(move || Some(checker?.finish(site))).await,
                    Err(error) => error,
                }
            }
            Err(error) => {
                creation_failure_count += usize::from(error.cause != StoreError::SnapshotExpired);
                error
            }
        };
        attempt_count += 1;
        if attempt_count == MAX_ATTEMPT_COUNT || creation_failure_count == MAX_CREATION_FAILURE_COUNT {
            let mut violations = Violations::default();
            report!(violations, Unreachable, "not checked after {attempt_count} attempts: {error}");
            return Some(violations.into_report(router.layout.get_site_name(site)));
        }
        router.runtime.sleep(RETRY_DELAY).await;
    }
}

/// Fetches a page from every shard while another thread decodes the previous pages. Returns `None` after `max_row_count` rows.
async fn read_snapshot(
    router: &ShardRouter,
    site: SiteId,
    snapshot: &SiteSnapshot,
    max_row_count: usize,
) -> Result<Option<SiteChecker>, SnapshotError> {
    let range = KeyRange::new(Vec::new(), vec![FIRST_RESERVED_TAG]);
    let fetch_page = async |shard, range| Ok((shard, snapshot.scan_page(shard, range).await?));
    let mut checker = SiteChecker::new(&router.layout);
    let mut pages: Vec<(ShardId, Vec<Row>)> =
        try_join_all(router.layout.list_shards().map(|shard| fetch_page(shard, range.clone()))).await?;
    let (site_name, mut row_count) = (router.layout.get_site_name(site), 0);
    while !pages.is_empty() {
        row_count += pages.iter().map(|(_, rows)| rows.len()).sum::<usize>();
        if row_count > max_row_count {
            return Ok(None);
        }
        tracing::info!(target: "progress", "checking {site_name}: {row_count} rows read");
        let cursors = pages.iter().filter_map(|(shard, rows)| Some((*shard, range.start_after(&rows.last()?.0))));
        let fetch = try_join_all(Vec::from_iter(cursors).into_iter().map(|(shard, range)| fetch_page(shard, range)));
        let decode = router.runtime.run_blocking(move || {
            for (shard, rows) in pages {
                rows.iter().for_each(|(key, value)| checker.add_row(shard, key, value));
            }
            checker
        });
        let next_pages;
        (checker, next_pages) = join(decode, fetch).await;
        pages = next_pages?;
    }
    Ok(Some(checker))
}
