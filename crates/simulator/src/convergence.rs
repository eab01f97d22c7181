//! What must follow once the faults are repaired.

use std::time::Duration;

use pandofs_client::{Client, Credentials};
use pandofs_fsck::check_cluster;
use pandofs_progress::wait_for_replication;
use pandofs_server::{SimulatedCluster, get_node_status};
use pandofs_transport::SiteId;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(30);
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(60);
const COLLECTION_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the digest of `sites`. They must have the same one as soon as `sync` succeeds, and within
/// [`CONVERGENCE_TIMEOUT`] of `heal_time`.
pub async fn wait_for_convergence(cluster: &SimulatedCluster, sites: &[SiteId], heal_time: Duration) -> String {
    let router = &cluster.administrator;
    let get_remaining_time = || (heal_time + CONVERGENCE_TIMEOUT).saturating_sub(cluster.simulation.get_time());
    if let Err(error) = wait_for_replication(router, sites, sites, get_remaining_time()).await {
        for node in cluster.list_nodes() {
            let status = get_node_status(router, node, Duration::from_secs(1)).await;
            tracing::info!("{node:?} has the replicas {:?}", status.map(|status| status.consensus.groups));
        }
        panic!("no convergence within {CONVERGENCE_TIMEOUT:?} of the last repair: {error}");
    }
    let mut report = check_cluster(router).await;
    assert!(report.is_clean(), "after the last repair, fsck reports {:?}", Vec::from_iter(report.list_problems()));
    assert!(report.are_digests_equal(), "the digests differ after `sync` has succeeded");
    assert!(!get_remaining_time().is_zero(), "convergence took more than {CONVERGENCE_TIMEOUT:?}");
    report.sites.remove(0).tree_digest.expect("a site that was checked has a digest")
}

/// Returns when none of `sites` has a tombstone.
pub async fn wait_for_collection(cluster: &SimulatedCluster, sites: &[SiteId]) {
    let deadline = cluster.simulation.get_time() + COLLECTION_TIMEOUT;
    for &site in sites {
        let client = Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT);
        while let count @ 1.. = client.get_statistics().await.expect("the site is available").tombstone_count {
            let is_late = cluster.simulation.get_time() > deadline;
            assert!(!is_late, "{site:?} has {count} tombstones {COLLECTION_TIMEOUT:?} after it converged");
            cluster.simulation.sleep(COLLECTION_POLL_INTERVAL).await;
        }
    }
}
