//! The store under faults: transactions are atomic, serializable and executed once, and replication is causal.

mod application;
mod cluster;
mod fairness;
mod merge_steps;
mod overload;
mod partial_commits;
mod site_failures;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use application::{Counter, Request};
use cluster::Cluster;
use futures_util::future::{join, join_all, join3};
use pandofs_progress::{SyncError, get_site_progress, wait_for_replication};
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_store::RequestId;
use pandofs_transport::{NodeId, RouteError, Service, ShardRouter, SiteId};

const SITES: [SiteId; 3] = [SiteId(0), SiteId(1), SiteId(2)];
const CLIENT_COUNT: u8 = 9;
const SECOND: Duration = Duration::from_secs(1);

struct Client {
    index: u8,
    site: SiteId,
    router: Rc<ShardRouter>,
    transfer_count: Cell<u64>,
}

impl Client {
    fn new(cluster: &Cluster, index: u8) -> Self {
        Self::create_at(cluster, index, SITES[usize::from(index) % SITES.len()])
    }

    fn create_at(cluster: &Cluster, index: u8, site: SiteId) -> Self {
        let router = cluster.simulation.start_client(site, false).create_router(cluster.layout.clone());
        Self { index, site, router, transfer_count: Cell::new(0) }
    }

    async fn send_request(&self, counter: Counter, request: Request) -> Result<i64, RouteError> {
        self.router
            .call_with_retries(self.site, counter.get_shard(), Service::Namespace, &request, SECOND, 60 * SECOND)
            .await
    }

    fn create_request_id(&self) -> RequestId {
        self.transfer_count.set(self.transfer_count.get() + 1);
        RequestId {
            client: self.index.into(),
            slot: 0,
            sequence: self.transfer_count.get(),
            shard: Counter::Transfers(self.index).get_shard(),
            started_at: self.router.clock.generate_timestamp(),
        }
    }

    async fn transfer_amount(&self) -> i64 {
        self.try_transfer().await.expect("the site recovers")
    }

    async fn try_transfer(&self) -> Result<i64, RouteError> {
        let generate_below = |limit: u8| (self.router.runtime.generate_random() % u64::from(limit)) as u8;
        let (client, counter) = (self.index, Counter::Transfers(self.index));
        let request = Request::Transfer {
            id: self.create_request_id(),
            client,
            source: generate_below(16),
            target: generate_below(16),
            other_client: generate_below(CLIENT_COUNT),
        };
        self.send_request(counter, request).await
    }

    async fn read_counter(&self, counter: Counter) -> i64 {
        self.send_request(counter, Request::Read(counter)).await.expect("the site recovers")
    }
}

fn check_snapshot(site: SiteId, counters: &BTreeMap<Counter, i64>) {
    let get = |counter| counters.get(&counter).copied().unwrap_or(0);
    assert_eq!((0..16).map(|account| get(Counter::Account(account))).sum::<i64>(), 0, "a transfer is partly visible");
    let local_clients = (0..CLIENT_COUNT).filter(|&client| SITES[usize::from(client) % SITES.len()] == site);
    let local_transfers: i64 = local_clients.map(|client| get(Counter::Transfers(client))).sum();
    assert_eq!(get(Counter::Serial(site.0 as u8)), local_transfers, "an update was lost");
    for (&counter, &value) in counters {
        if let Counter::Seen(_, other) = counter {
            assert!(value <= get(Counter::Transfers(other)), "{counter:?} is visible before its cause");
        }
    }
}

async fn inject_fault(cluster: &Cluster) {
    let simulation = &cluster.simulation;
    let generate_below = |limit: u64| simulation.generate_random_below(limit);
    let site = SITES[generate_below(3) as usize];
    let node = NodeId { site, index: generate_below(cluster.layout.get_node_count(site).into()) as u16 };
    let wait = || simulation.sleep(Duration::from_millis(generate_below(4000)));
    match generate_below(7) {
        0 => {
            cluster.crash_node(node);
            wait().await;
            cluster.start_node(node);
        }
        1 => {
            cluster.layout.list_nodes(site).for_each(|node| cluster.crash_node(node));
            cluster.layout.list_nodes(site).for_each(|node| cluster.start_node(node));
        }
        2 => {
            cluster.get_process(node).pause();
            wait().await;
            cluster.get_process(node).resume();
        }
        3 => cluster.get_process(node).set_clock_offset(generate_below(20_000_000_000) as i64 - 10_000_000_000),
        kind => {
            match kind {
                4 => simulation.isolate_node(node),
                5 => simulation.block_link(node, NodeId { site, index: generate_below(3) as u16 }),
                _ => simulation.cut_link(site, SITES[generate_below(3) as usize]),
            }
            wait().await;
            simulation.heal_network();
        }
    }
    simulation.sleep(Duration::from_millis(generate_below(1000))).await;
}

/// Returns the number of snapshots that were checked.
async fn run_history(simulation: &Simulation, seed: u64) -> usize {
    let create_link = |delay: Duration, rate| LinkConditions {
        delay,
        jitter: delay,
        loss_probability: rate / 10.0,
        duplication_probability: rate,
        reordering_probability: rate,
    };
    let rate = [0.0, 0.01][seed as usize % 2];
    simulation.set_lan_conditions(create_link(Duration::from_micros(300), rate));
    simulation.set_wan_conditions(create_link(Duration::from_millis(50), rate));
    let cluster = Cluster::start(simulation, 3 + seed as u16 / 2 % 3);
    let clients: Vec<_> = (0..CLIENT_COUNT).map(|index| Client::new(&cluster, index)).collect();
    let (is_running, serials, snapshot_count) = (Cell::new(true), RefCell::new(BTreeSet::new()), Cell::new(0));
    let run_client = async |client: &Client| {
        while is_running.get() {
            let serial = client.transfer_amount().await;
            assert!(serials.borrow_mut().insert((client.site, serial)), "two transactions read the same serial");
            assert!(client.read_counter(Counter::Serial(client.site.0 as u8)).await >= serial, "a read is stale");
            client.router.runtime.sleep_with_jitter(SECOND / 10).await;
        }
    };
    let check_site = async |site| {
        while is_running.get() {
            if let Ok((counters, _)) = cluster.read_site(site).await {
                check_snapshot(site, &counters);
                snapshot_count.set(snapshot_count.get() + 1);
            }
            simulation.sleep(Duration::from_millis(simulation.generate_random_below(300))).await;
        }
    };
    let inject_faults = async {
        for _ in 0..6 {
            inject_fault(&cluster).await;
        }
        is_running.set(false);
    };
    join3(join_all(clients.iter().map(run_client)), join_all(SITES.map(check_site)), inject_faults).await;
    wait_for_replication(&cluster.administrator, &SITES, &SITES, 30 * SECOND).await.expect("the sites converge");
    for site in SITES {
        let (counters, _) = cluster.read_site(site).await.unwrap();
        check_snapshot(site, &counters);
        for client in &clients {
            assert_eq!(counters[&Counter::Transfers(client.index)], client.transfer_count.get() as i64);
        }
    }
    snapshot_count.get()
}

#[test]
fn invariants_hold_under_random_faults() {
    for seed in select_seeds(0..12) {
        println!("seed {seed}");
        assert!(Simulation::run(seed, async |simulation| run_history(simulation, seed).await) > 0);
    }
}

#[test]
fn lag_is_reported_until_a_partition_heals_and_logs_are_then_trimmed() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let (client, administrator) = (Client::new(&cluster, 0), &cluster.administrator);
        simulation.partition_sites(&[&SITES[..2], &SITES[2..]]);
        for _ in 0..200 {
            client.transfer_amount().await;
        }
        let result = wait_for_replication(administrator, &SITES, &SITES, 10 * SECOND).await;
        assert_eq!(result, Err(SyncError::Behind { site: SITES[2], origin: SITES[0] }));
        let lag = get_site_progress(administrator, SITES[0], SECOND).await.lag.unwrap();
        assert_eq!((lag[0].data_age, lag[0].data_bytes), (Duration::ZERO, 0));
        assert!(lag[1].metadata_age >= 10 * SECOND && lag[1].data_bytes >= 200 * 2000, "{lag:?}");
        assert!(cluster.read_site(SITES[0]).await.unwrap().1 > 200);

        simulation.heal_network();
        wait_for_replication(administrator, &SITES, &SITES, 30 * SECOND).await.unwrap();
        simulation.sleep(5 * SECOND).await;
        let lag = get_site_progress(administrator, SITES[0], SECOND).await.lag.unwrap();
        assert!(lag.iter().all(|lag| lag.data_age.is_zero() && lag.data_bytes == 0), "{lag:?}");
        let (_, store_row_count) = cluster.read_site(SITES[0]).await.unwrap();
        assert!(store_row_count < 40, "{store_row_count} rows remain");
    });
}

#[test]
fn operations_are_relayed_around_a_broken_link() {
    Simulation::run(2, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let (first, second) = (Client::new(&cluster, 0), Client::new(&cluster, 1));
        simulation.cut_link(SITES[0], SITES[1]);
        join(first.transfer_amount(), second.transfer_amount()).await;
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 30 * SECOND).await.unwrap();
        assert_eq!(first.read_counter(Counter::Transfers(1)).await, 1);
        assert_eq!(second.read_counter(Counter::Transfers(0)).await, 1);
    });
}

#[test]
fn a_request_whose_session_would_never_expire_is_refused() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let (client, counter) = (Client::new(&cluster, 0), Counter::Transfers(0));
        let started_at = client.router.clock.generate_timestamp() + (86_400 * SECOND).as_nanos() as u64;
        let id = RequestId { client: 0, slot: 0, sequence: 1, shard: counter.get_shard(), started_at };
        let request = Request::Transfer { id, client: 0, source: 0, target: 1, other_client: 1 };
        assert_eq!(client.send_request(counter, request).await, Err(RouteError::Rejected));
    });
}
