//! Adds a site during the faults, or destroys one under load and retires it.

use std::time::Duration;

use pandofs_admin::recover_lost_files;
use pandofs_progress::{SitePosition, get_site_position, retire_sites};
use pandofs_runtime::probe;
use pandofs_server::SimulatedCluster;
use pandofs_store::import::import_site;

use crate::random::Random;
use crate::scenario::{Scenario, SiteChange};
use crate::workload::{Updates, Workloads};

const RETRY_DELAY: Duration = Duration::from_millis(200);
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs beside the faults, which last until `end_time`. Returns when the import has ended, if there is one.
pub async fn run_changing_site(
    cluster: &SimulatedCluster,
    scenario: &Scenario,
    workloads: &Workloads,
    end_time: Duration,
) -> Option<Duration> {
    let (simulation, site) = (&cluster.simulation, scenario.get_last_site());
    let mut import_time = None;
    if scenario.site_change? == SiteChange::Addition {
        simulation.sleep(simulation.generate_duration(scenario.fault_duration / 2)).await;
        let sources = Vec::from_iter(scenario.list_lasting_sites());
        while let Err(error) = import_site(&cluster.administrator, site, simulation.choose(&sources), &|_| {}).await {
            tracing::info!("{:?}: the import has failed: {error}", simulation.get_time());
            probe!("simulator.import_repeated");
            simulation.sleep(RETRY_DELAY).await;
        }
        probe!("simulator.site_added");
        import_time = Some(simulation.get_time());
    }
    workloads.run_at_changing_site(cluster, site, end_time).await;
    import_time
}

pub fn destroy_last_site(cluster: &SimulatedCluster, scenario: &Scenario) {
    cluster.layout.list_nodes(scenario.get_last_site()).for_each(|node| cluster.kill_node(node));
}

pub async fn retire_last_site(cluster: &SimulatedCluster, scenario: &Scenario, workloads: &Workloads) {
    let (router, lost_sites) = (&cluster.administrator, [scenario.get_last_site()]);
    let retirements = retire_sites(router, &lost_sites, RETIREMENT_TIMEOUT).await.expect("the survivors agree");
    for site in scenario.list_lasting_sites() {
        let deadline = cluster.simulation.get_time() + RETIREMENT_TIMEOUT;
        let is_behind = |position: SitePosition| position.merged.get(lost_sites[0]) < retirements[0].cut;
        while get_site_position(router, site, RETIREMENT_TIMEOUT).await.map_or(true, is_behind) {
            assert!(cluster.simulation.get_time() < deadline, "{site:?} has not merged the final cut");
            cluster.simulation.sleep(RETRY_DELAY).await;
        }
    }
    workloads.run_before_recovery().await;
    let report_file = |file| {
        tracing::info!("{file:?}");
        Updates::check_lost_file(&file);
        probe!("simulator.lost_file_restored");
    };
    recover_lost_files(router, &retirements, RETIREMENT_TIMEOUT, report_file).await.expect("the survivors recover");
    probe!("simulator.site_retired");
}
