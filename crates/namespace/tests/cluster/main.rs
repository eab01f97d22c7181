//! The namespace on a simulated cluster with the real store and consensus, driven through the wire protocol.

mod access_races;
mod backup_saves;
mod blocked_calls;
mod calls;
mod collection;
mod conflict_copies;
mod deep_trees;
mod delegations;
mod directory_times;
mod exposure;
mod exposure_histories;
mod exposure_search;
mod histories;
mod large_records;
mod large_unions;
mod moves;
mod overlapped_merges;
mod predecessors;
mod scenarios;
mod session;
mod splits;
mod tree;
mod unions;
mod versions;

use std::rc::Rc;

use pandofs_crdt::testing::SITE_NAMES;
use pandofs_namespace::NamespaceOptions;
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, SiteId};

const DATA_SHARD_COUNT: u16 = 4;

async fn start_cluster(simulation: &Simulation, site_count: usize, split_threshold: u64) -> Rc<SimulatedCluster> {
    let layout = Layout::create_uniform(&SITE_NAMES[..site_count], 3, DATA_SHARD_COUNT);
    let options = NodeOptions {
        namespace: NamespaceOptions { split_threshold, ..NamespaceOptions::default() },
        ..NodeOptions::default()
    };
    SimulatedCluster::start(simulation, layout, options).await
}

fn isolate_sites(simulation: &Simulation) {
    simulation.partition_sites(&[&[SiteId(0)], &[SiteId(1)], &[SiteId(2)]]);
}

async fn merge_sites(cluster: &SimulatedCluster) {
    cluster.simulation.heal_network();
    cluster.wait_for_replication().await;
}
