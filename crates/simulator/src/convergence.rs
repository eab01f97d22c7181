//! What must follow once the faults are repaired.

use std::time::Duration;

use pandofs_check::check_cluster;
use pandofs_server::SimulatedCluster;
use pandofs_store::progress::wait_for_replication;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the digest of all sites. They must have the same one as soon as `sync` succeeds, and within
/// [`CONVERGENCE_TIMEOUT`] of `heal_time`.
pub async fn wait_for_convergence(cluster: &SimulatedCluster, heal_time: Duration) -> String {
    let (router, sites) = (&cluster.administrator, Vec::from_iter(cluster.layout.list_sites()));
    let get_remaining_time = || (heal_time + CONVERGENCE_TIMEOUT).saturating_sub(cluster.simulation.get_time());
    if let Err(error) = wait_for_replication(router, &sites, &sites, get_remaining_time()).await {
        panic!("no convergence within {CONVERGENCE_TIMEOUT:?} of the last repair: {error}");
    }
    let mut report = check_cluster(router).await;
    assert!(report.is_clean(), "after the last repair, fsck reports {:?}", Vec::from_iter(report.list_problems()));
    assert!(report.are_digests_equal(), "the digests differ after `sync` has succeeded");
    assert!(!get_remaining_time().is_zero(), "convergence took more than {CONVERGENCE_TIMEOUT:?}");
    report.sites.remove(0).tree_digest.expect("a site that was checked has a digest")
}
