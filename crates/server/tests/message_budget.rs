//! The messages and log writes of each call, in virtual time, on sites whose network and machines are slow.
//!
//! `RATE=30000 cargo test -p pandofs-server --test message_budget -- --ignored --nocapture` prints those of a large site.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_client::{Client, Credentials, Inode, Rename};
use pandofs_runtime::SharedRuntime;
use pandofs_runtime_sim::{LinkConditions, Process, Simulation};
use pandofs_server::{NodeOptions, SimulatedCluster, get_node_status};
use pandofs_transport::{Layout, Service, SiteId};

const SITE_NAMES: [&str; 5] = ["austin", "munich", "bengaluru", "hsinchu", "sydney"];
const MILLISECOND: Duration = Duration::from_millis(1);
const WARM_UP_TIME: Duration = Duration::from_millis(500);
const DIRECTORIES_PER_SHARD: u16 = 8;

struct Load {
    site_count: usize,
    node_count: u16,
    /// Per site.
    calls_per_second: u32,
    duration: Duration,
}

#[derive(Debug)]
struct Costs {
    messages_per_call: BTreeMap<Service, f32>,
    log_writes_per_call: f32,
    /// p50, p90 and p99.
    latencies: [Duration; 3],
}

/// The calls of one site: 45% creates, 37% unlinks and 18% moves to another directory.
struct Workload {
    client: Client,
    directories: Vec<Inode>,
    idle_files: RefCell<Vec<(Inode, String)>>,
}

impl Workload {
    async fn make_call(&self) {
        let generate_below = |limit: usize| self.client.get_runtime().generate_random() as usize % limit;
        let (parent, percent) = (self.directories[generate_below(self.directories.len())], generate_below(100));
        let file_count = self.idle_files.borrow().len();
        if percent < 45 || file_count == 0 {
            let name = generate_below(usize::MAX).to_string();
            self.client.create_file(parent, name.as_bytes(), 0o644, b"").await.unwrap();
            return self.idle_files.borrow_mut().push((parent, name));
        }
        let (source_parent, name) = self.idle_files.borrow_mut().swap_remove(generate_below(file_count));
        if percent < 82 {
            return self.client.remove_file(source_parent, name.as_bytes()).await.unwrap();
        }
        let rename = Rename::new((source_parent, name.as_bytes()), (parent, name.as_bytes()));
        self.client.rename_entry(rename).await.unwrap();
        self.idle_files.borrow_mut().push((parent, name));
    }
}

/// Like a hypervisor that withholds the CPU for up to 12 ms at a time.
async fn stall_repeatedly(runtime: SharedRuntime, process: Process) {
    loop {
        runtime.sleep_with_jitter(300 * MILLISECOND).await;
        process.pause();
        runtime.sleep_with_jitter(12 * MILLISECOND).await;
        process.resume();
    }
}

async fn count_log_writes(cluster: &SimulatedCluster) -> u64 {
    let query_node = |node| get_node_status(&cluster.administrator, node, 1000 * MILLISECOND);
    let statuses = join_all(cluster.list_nodes().into_iter().map(query_node)).await;
    statuses.into_iter().map(|status| status.unwrap().consensus.sync_count).sum()
}

async fn measure_costs(simulation: &Simulation, load: Load) -> Costs {
    let (runtime, shard_count) = (simulation.get_runtime(), load.node_count - 3);
    let layout = Layout::create_uniform(&SITE_NAMES[..load.site_count], load.node_count, shard_count);
    let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
    let latencies = Rc::new(RefCell::new(Vec::new()));
    let create_workload = async |site: SiteId| {
        let client = Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT);
        let create_directory =
            async |index| client.create_directories(format!("{}-{index}", site.0).as_bytes(), 0o755).await.unwrap();
        let directories = join_all((0..DIRECTORIES_PER_SHARD * shard_count).map(create_directory)).await;
        Rc::new(Workload { client, directories, idle_files: RefCell::default() })
    };
    for workload in join_all(cluster.layout.list_sites().map(create_workload)).await {
        let (runtime, latencies) = (runtime.clone(), latencies.clone());
        simulation.get_runtime().spawn(async move {
            loop {
                runtime.sleep_with_jitter(2000 * MILLISECOND / load.calls_per_second).await;
                let (clock, workload, latencies) = (runtime.clone(), workload.clone(), latencies.clone());
                runtime.spawn(async move {
                    let start = clock.get_monotonic_time();
                    workload.make_call().await;
                    latencies.borrow_mut().push(clock.get_monotonic_time() - start);
                });
            }
        });
    }
    simulation.set_lan_conditions(LinkConditions::with_delay(MILLISECOND / 2, MILLISECOND));
    for node in cluster.list_nodes() {
        runtime.spawn(stall_repeatedly(runtime.clone(), cluster.get_process(node)));
    }
    simulation.sleep(WARM_UP_TIME).await;
    let first_write_count = count_log_writes(&cluster).await;
    drop((simulation.take_message_counts(), latencies.take()));
    simulation.sleep(load.duration).await;
    let (message_counts, mut latencies) = (simulation.take_message_counts(), latencies.take());
    let write_count = count_log_writes(&cluster).await - first_write_count;
    latencies.sort();
    let divide = |count| count as f32 / latencies.len() as f32;
    Costs {
        messages_per_call: message_counts.into_iter().map(|(service, count)| (service, divide(count))).collect(),
        log_writes_per_call: divide(write_count),
        latencies: [50, 90, 99].map(|percent| latencies[latencies.len() * percent / 100]),
    }
}

/// A shard has the rate that it has in a site of 40 nodes at 30,000 calls a second.
#[test]
fn a_busy_site_stays_within_its_budget() {
    let load = Load { site_count: 1, node_count: 9, calls_per_second: 4800, duration: 500 * MILLISECOND };
    let costs = Simulation::run(0, async |simulation| measure_costs(simulation, load).await);
    assert!(costs.messages_per_call[&Service::Raft] < 1.5 && costs.log_writes_per_call < 1.2, "{costs:.2?}");
    assert!(costs.latencies[2] < 30 * MILLISECOND, "{costs:.2?}");
}

/// Probes of the other replicas would add to an overload.
#[test]
fn late_replies_cause_no_search_for_another_leader() {
    Simulation::run(0, async |simulation| {
        let cluster =
            SimulatedCluster::start(simulation, Layout::create_uniform(&["austin"], 3, 1), NodeOptions::default())
                .await;
        let client = Client::new(cluster.create_client_router(SiteId(0), true), SiteId(0), Credentials::ROOT);
        simulation.set_lan_conditions(LinkConditions::with_delay(60 * MILLISECOND, Duration::ZERO));
        let make_call = async |index: u32| {
            simulation.sleep(20 * index * MILLISECOND).await;
            if index == 100 {
                simulation.take_message_counts();
            }
            client.create_file(Inode::ROOT, index.to_string().as_bytes(), 0o644, b"").await.unwrap();
        };
        join_all((0..200).map(make_call)).await;
        assert_eq!(simulation.take_message_counts().get(&Service::Leadership), None);
    });
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn print_costs_of_a_large_site() {
    let read_variable = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let load = Load {
        site_count: read_variable("SITES", 5) as usize,
        node_count: read_variable("NODES", 40) as u16,
        calls_per_second: read_variable("RATE", 2000),
        duration: 1000 * MILLISECOND,
    };
    println!("{:.2?}", Simulation::run(0, async |simulation| measure_costs(simulation, load).await));
}
