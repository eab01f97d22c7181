//! The delay of calls, in virtual time, when one node fails while two sites write to the same directories.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, Credentials, Inode, Rename};
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster, get_node_status};
use pandofs_transport::{Layout, NodeId, SiteId};

/// A call that waits for the locks of a failed coordinator to expire takes at least this long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const FAILOVER_LIMIT: Duration = Duration::from_secs(2);
const CLIENT_COUNT: usize = 8;
const DIRECTORY_COUNT: u64 = 4;

/// Returns the duration of the slowest call at either site.
fn measure_slowest_call(seed: u64, fail_node: fn(&SimulatedCluster, NodeId)) -> Duration {
    Simulation::run(seed, async |simulation| {
        let layout = Layout::create_uniform(&["austin", "munich"], 3, 4);
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        // Slow links keep locks held for most of the time.
        simulation.set_lan_conditions(LinkConditions::with_delay(Duration::from_millis(2), Duration::ZERO));
        let create_client = |index: usize| {
            let site = SiteId(index as u16 % 2);
            Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)
        };
        let mut directories = Vec::new();
        for index in 0..DIRECTORY_COUNT {
            directories.push(create_client(0).create_directories(index.to_string().as_bytes(), 0o755).await.unwrap());
        }
        cluster.wait_for_replication().await;
        let choose_directory = || -> Inode { directories[simulation.generate_random_below(DIRECTORY_COUNT) as usize] };
        let (is_stopped, slowest) = (Cell::new(false), Cell::new(Duration::ZERO));
        let run_client = async |client_index| {
            let (client, mut parent) = (create_client(client_index), Inode::ROOT);
            for step in (0..).take_while(|_| !is_stopped.get()) {
                let (name, start) = (format!("{client_index}-{}", step / 2), simulation.get_time());
                let source_parent = std::mem::replace(&mut parent, choose_directory());
                match step % 4 {
                    0 => drop(client.create_file(parent, name.as_bytes(), 0o644, b"").await.unwrap()),
                    2 => drop(client.create_directory(parent, name.as_bytes(), 0o755).await.unwrap()),
                    _ => client
                        .rename_entry(Rename {
                            source_parent,
                            source_name: name.clone().into(),
                            target_parent: parent,
                            target_name: name.into(),
                            no_replace: false,
                            expected_target: None,
                            unchanged_target: None,
                        })
                        .await
                        .unwrap(),
                }
                slowest.set(slowest.get().max(simulation.get_time() - start));
                simulation.get_runtime().sleep_with_jitter(Duration::from_millis(30)).await;
            }
        };
        let inject_fault = async {
            simulation.get_runtime().sleep_with_jitter(Duration::from_millis(1500)).await;
            fail_node(&cluster, NodeId { site: SiteId(0), index: (seed % 3) as u16 });
            simulation.sleep(Duration::from_millis(2500)).await;
            is_stopped.set(true);
        };
        join(join_all((0..CLIENT_COUNT).map(run_client)), inject_fault).await;
        slowest.get()
    })
}

#[test]
fn calls_do_not_wait_for_the_locks_of_a_node_that_has_exited() {
    for seed in select_seeds(0..15) {
        let duration = measure_slowest_call(seed, SimulatedCluster::kill_node);
        assert!(duration < LOCK_TIMEOUT, "a call took {duration:?}");
    }
}

#[test]
fn calls_resume_after_a_node_becomes_silent() {
    for seed in select_seeds(0..3) {
        let duration = measure_slowest_call(seed, |cluster, node| cluster.get_process(node).pause());
        assert!(duration < FAILOVER_LIMIT, "a call took {duration:?}");
    }
}

#[test]
fn a_node_is_a_voter_only_after_it_has_repeated_a_refused_checkpoint() {
    Simulation::run(1, async |simulation| {
        let mut options = NodeOptions::default();
        options.consensus.checkpoint_dirty_bytes = 16 << 10;
        let cluster = SimulatedCluster::start(simulation, Layout::create_uniform(&["austin"], 3, 3), options).await;
        let node = NodeId { site: SiteId(0), index: 2 };
        let client = Client::new(cluster.create_client_router(node.site, true), node.site, Credentials::ROOT);
        let is_disk_full = async || {
            get_node_status(&cluster.administrator, node, FAILOVER_LIMIT).await.unwrap().consensus.is_disk_full
        };
        let disk = cluster.get_storage(node).metadata.remove(0).engine_disk;
        disk.set_capacity(0);
        let mut file_count = 0;
        while !is_disk_full().await {
            assert!(file_count < 1000, "no checkpoint was refused after {file_count} files");
            client.create_file(Inode::ROOT, file_count.to_string().as_bytes(), 0o644, b"").await.unwrap();
            file_count += 1;
        }
        disk.set_capacity(u64::MAX);
        assert!(is_disk_full().await, "the checkpoint was repeated without a delay");
        cluster.wait_for_voters().await;
        assert!(!is_disk_full().await, "wait_for_voters returned while {node:?} drops appends");
    });
}
