//! The slowest call, in virtual time, while any one node of a larger site fails and returns. Clients hold leases, and two
//! sites write to the same directories.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, Credentials, Inode, LeasePolicy, Rename};
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, ShardId, SiteId};

const FAILOVER_LIMIT: Duration = Duration::from_secs(2);
const MILLISECOND: Duration = Duration::from_millis(1);
const SITE: SiteId = SiteId(0);
const DATA_SHARD_COUNT: u16 = 6;
const CLIENT_COUNT: usize = 12;

async fn make_call(client: &Client, step: usize, name: String, [source_parent, parent]: [Inode; 2]) {
    match step % 4 {
        0 => drop(client.create_file(parent, name.as_bytes(), 0o644, b"").await.unwrap()),
        2 => drop(client.create_directory(parent, name.as_bytes(), 0o755).await.unwrap()),
        _ => {
            client.rename_entry(Rename::new((source_parent, name.as_bytes()), (parent, name.as_bytes()))).await.unwrap()
        }
    }
}

/// The seed selects the leader that fails: that of the topology shard, or of a data shard.
fn measure_slowest_call(seed: u64, is_paused: bool) -> Duration {
    Simulation::run(seed, async |simulation| {
        let (runtime, layout) =
            (simulation.get_runtime(), Layout::create_uniform(&["austin", "munich"], 9, DATA_SHARD_COUNT));
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        simulation.set_lan_conditions(LinkConditions::with_delay(MILLISECOND, 2 * MILLISECOND));
        let create_client = |index: usize| {
            let site = SiteId(index as u16 % 2);
            let client = Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT);
            client.enable_cache(LeasePolicy::Always, Box::new(|_| None));
            client
        };
        let mut directories = Vec::new();
        for index in 0..2 * DATA_SHARD_COUNT {
            directories.push(create_client(0).create_directories(index.to_string().as_bytes(), 0o755).await.unwrap());
        }
        cluster.wait_for_replication().await;
        let choose_directory = || directories[runtime.generate_random() as usize % directories.len()];
        let (is_stopped, slowest) = (Cell::new(false), Cell::new(Duration::ZERO));
        let run_client = async |client_index| {
            let (client, mut parents) = (create_client(client_index), [Inode::ROOT; 2]);
            for step in (0..).take_while(|_| !is_stopped.get()) {
                parents = [parents[1], choose_directory()];
                client.lookup(choose_directory(), b"absent").await.unwrap_err();
                let start = simulation.get_time();
                make_call(&client, step, format!("{client_index}-{}", step / 2), parents).await;
                slowest.set(slowest.get().max(simulation.get_time() - start));
                runtime.sleep_with_jitter(30 * MILLISECOND).await;
            }
        };
        let inject_fault = async {
            simulation.sleep(1000 * MILLISECOND).await;
            runtime.sleep_with_jitter(500 * MILLISECOND).await;
            let shard = ShardId((seed % 2 * (1 + seed / 2 % u64::from(DATA_SHARD_COUNT))) as u16);
            let node: NodeId = cluster.find_leader(SITE, shard).await.unwrap();
            if is_paused {
                cluster.get_process(node).pause()
            } else {
                cluster.kill_node(node)
            }
            simulation.sleep(2500 * MILLISECOND).await;
            if is_paused {
                cluster.get_process(node).resume()
            } else {
                cluster.restart_node(node)
            }
            simulation.sleep(2500 * MILLISECOND).await;
            is_stopped.set(true);
        };
        join(join_all((0..CLIENT_COUNT).map(run_client)), inject_fault).await;
        slowest.get()
    })
}

#[test]
fn no_call_fails_or_waits_long_while_a_leader_is_killed_and_restarted() {
    for seed in select_seeds(0..2) {
        let duration = measure_slowest_call(seed, false);
        assert!(duration < FAILOVER_LIMIT / 2, "a call took {duration:?}");
    }
}

#[test]
fn no_call_fails_or_waits_long_while_a_leader_is_paused_and_resumed() {
    for seed in select_seeds(0..2) {
        let duration = measure_slowest_call(seed, true);
        assert!(duration < FAILOVER_LIMIT, "a call took {duration:?}");
    }
}
