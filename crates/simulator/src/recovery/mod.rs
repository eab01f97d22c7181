//! Runs in which jobs replace files faster than the links ship them, until their site is lost. They check promise P2.
//!
//! The checks know the *lineage* of each version: the logical file of the job that wrote it. The product does not.
//!
//! In a *race run*, all sites also change shared files and take snapshots, a site can be added, and the ledgers hold few versions.

mod checks;
mod jobs;
mod races;
mod states;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all, join3, select};
use pandofs_admin::recover_lost_files;
use pandofs_client::{Client, Credentials};
use pandofs_progress::retire_sites;
use pandofs_runtime::probe;
use pandofs_runtime_sim::{LinkConditions, Simulation};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, ShardId, SiteId};

use self::jobs::Lineage;
use crate::Outcome;
use crate::random::Random;
use crate::recorder::Recorder;

const ORIGIN: SiteId = SiteId(0);
const SITE_NAMES: [&str; 3] = ["austin", "munich", "sydney"];
const REWRITE_WINDOW: Duration = Duration::from_secs(8);
const TIME_LIMIT: Duration = Duration::from_secs(600);
const TIMEOUT: Duration = Duration::from_secs(200);

/// Like [`crate::PROBES`].
pub const RECOVERY_PROBES: &[(&str, u64)] = &[
    ("data_sync.marker_confirmed", 50),
    ("data_sync.predecessor_needed", 50),
    ("data_sync.settling_delayed", 50),
    ("data_sync.target_replaced", 1000),
    ("namespace.retained_version_evicted", 1000),
    ("namespace.touch_kept_for_rewrite", 50),
    ("simulator.recovery.earlier_version_restored", 50),
    ("simulator.recovery.held_version_checked", 50),
    ("simulator.recovery.lag_drained", 50),
    ("simulator.recovery.leader_killed", 50),
    ("simulator.recovery.sync_inexact", 50),
    ("store.point_version_unobtainable", 1000),
];

/// Like [`crate::PROBES`].
pub const RACE_PROBES: &[(&str, u64)] = &[
    ("simulator.races.conflict_copy_used", 10),
    ("simulator.races.point_checked", 10),
    ("simulator.races.retirement_snapshot_checked", 50),
    ("simulator.races.site_imported", 50),
    ("simulator.races.snapshot_checked", 10),
];

struct Run {
    cluster: Rc<SimulatedCluster>,
    /// Whether the disks of the survivors have room for only a few versions.
    has_small_disks: bool,
    /// No save, call of `sync` or fault starts after it.
    end_time: Duration,
    lineages: RefCell<Vec<Rc<Lineage>>>,
    /// When leaders of the origin were killed.
    origin_fault_times: RefCell<Vec<Duration>>,
    /// What was saved by then has been reported as outside the lag.
    settled_time: Cell<Duration>,
    /// The start of the last `sync` that has succeeded.
    synced_time: Cell<Duration>,
}

/// Like [`crate::run_seed`], for a run of this module.
pub fn run_recovery_seed(seed: u64) -> Outcome {
    run_simulation(seed, false)
}

/// Like [`crate::run_seed`], for a race run.
pub fn run_race_seed(seed: u64) -> Outcome {
    run_simulation(seed, true)
}

fn run_simulation(seed: u64, has_races: bool) -> Outcome {
    Simulation::run(seed, async |simulation| {
        simulation.set_time_limit(TIME_LIMIT);
        let recorder = Recorder::install(std::iter::empty());
        let run = Run::start(simulation, has_races).await;
        let (job_count, sync_count, waits_for_idle) = match run.has_small_disks {
            true => (1, 0, false),
            false => {
                (simulation.choose(&[1, 1, 2, 4]), simulation.choose(&[0, 0, 2, 6, 30]), simulation.generate_bool(15))
            }
        };
        let load = async {
            let jobs = join_all((0..job_count).map(|_| run.run_jobs()));
            let calls = pin!(join3(jobs, join_all((0..sync_count).map(|_| run.run_sync())), run.inject_faults()));
            if waits_for_idle {
                let lift_limit = async {
                    run.sleep_until(run.end_time).await;
                    simulation.set_wan_bandwidth(None);
                    pending::<()>().await
                };
                select(calls, pin!(lift_limit)).await;
                run.check_liveness().await;
            } else {
                select(calls, pin!(run.sleep_until(run.end_time))).await;
            }
        };
        if has_races {
            let calls = async {
                load.await;
                simulation.heal_network();
            };
            let checks = join(run.sample_positions(), run.sample_states());
            select(Box::pin(join(calls, run.run_races())), Box::pin(checks)).await;
        } else {
            select(Box::pin(load), Box::pin(run.sample_positions())).await;
        }
        run.retire_origin().await;
        run.check_successors().await;
        if has_races {
            simulation.sleep(3 * REWRITE_WINDOW).await;
            for site in run.list_survivors() {
                run.check_complete_snapshots(site, &mut BTreeSet::new()).await.expect("the survivor is healthy");
            }
        }
        Outcome {
            seed,
            trace_digest: simulation.get_trace_digest(),
            simulated_time: simulation.get_time(),
            convergence_time: Duration::ZERO,
            checked_state_count: 0,
            probe_counts: recorder.finish().1,
        }
    })
}

impl Run {
    async fn start(simulation: &Simulation, has_races: bool) -> Self {
        let site_names = &SITE_NAMES[..simulation.choose(&[2, 2, 3])];
        let mut layout = Layout::create_uniform(site_names, 3, simulation.choose(&[1, 2, 4]));
        let mut options = NodeOptions::default();
        options.consensus.segment_bytes = 32 << 10;
        options.store.rewrite_window = REWRITE_WINDOW;
        options.store.cut_bytes = simulation.choose(&[(256, 1024), options.store.cut_bytes]);
        options.namespace.split_threshold = simulation.choose(&[1, options.namespace.split_threshold]);
        options.namespace.content_collection_interval = Duration::from_millis(500);
        let has_added_site = has_races && simulation.generate_bool(30);
        layout.sites[site_names.len() - 1].is_added = has_added_site;
        if has_races {
            options.store.max_ledger_version_count = simulation.choose(&[1, 4, options.store.max_ledger_version_count]);
        }
        let wan_delay = Duration::from_millis(simulation.choose(&[5, 40, 125]));
        simulation.set_wan_conditions(LinkConditions::with_delay(wan_delay, wan_delay / 4));
        let cluster = SimulatedCluster::start(simulation, layout, options).await;
        match has_added_site {
            true => cluster.wait_for_voters().await,
            false => cluster.wait_for_replication().await,
        }
        simulation.set_wan_bandwidth(Some(simulation.choose(&[1, 2, 5])));
        let run = Self {
            cluster,
            has_small_disks: !has_races && simulation.generate_bool(10),
            end_time: simulation.get_time() + REWRITE_WINDOW + simulation.generate_duration(7 * REWRITE_WINDOW),
            lineages: RefCell::default(),
            origin_fault_times: RefCell::default(),
            settled_time: Cell::default(),
            synced_time: Cell::default(),
        };
        if run.has_small_disks {
            run.set_survivor_capacity(simulation.choose(&[3 << 20, 4 << 20, 6 << 20]));
        }
        run
    }

    fn set_survivor_capacity(&self, byte_count: u64) {
        for node in self.list_survivors().into_iter().flat_map(|site| self.cluster.layout.list_nodes(site)) {
            self.cluster.get_storage(node).chunks.disk.set_capacity(byte_count);
        }
    }

    fn get_time(&self) -> Duration {
        self.cluster.simulation.get_time()
    }

    async fn sleep_until(&self, time: Duration) {
        self.cluster.simulation.sleep(time.saturating_sub(self.get_time())).await;
    }

    async fn sleep_up_to(&self, limit: Duration) {
        self.cluster.simulation.sleep(self.cluster.simulation.generate_duration(limit)).await;
    }

    fn list_survivors(&self) -> Vec<SiteId> {
        self.cluster.layout.list_sites().filter(|&site| site != ORIGIN).collect()
    }

    fn create_client(&self, site: SiteId) -> Client {
        Client::new(self.cluster.create_client_router(site, true), site, Credentials::ROOT)
    }

    /// One fault at a time: a failover, a partition or a broken link.
    async fn inject_faults(&self) {
        let (cluster, simulation) = (&self.cluster, &self.cluster.simulation);
        let (sites, shards) =
            (Vec::from_iter(cluster.layout.list_sites()), Vec::from_iter(cluster.layout.list_shards()));
        let interval = simulation.choose(&[1, 3, 20]) * REWRITE_WINDOW;
        loop {
            self.sleep_until(self.end_time.min(self.get_time() + simulation.generate_duration(interval))).await;
            if self.get_time() >= self.end_time {
                return;
            }
            let (site, shard) =
                (simulation.choose(&sites), simulation.choose(&[ShardId::TOPOLOGY, simulation.choose(&shards)]));
            tracing::info!("{:?}: a fault of {site:?}", self.get_time());
            if simulation.generate_bool(30) {
                let peers = sites.iter().filter(|&&peer| peer != site && simulation.generate_bool(75));
                peers.for_each(|&peer| simulation.cut_link(site, peer));
                self.sleep_up_to(2 * REWRITE_WINDOW).await;
                simulation.heal_network();
            } else if let Some(node) = cluster.find_leader(site, shard).await {
                probe!("simulator.recovery.leader_killed");
                self.origin_fault_times.borrow_mut().extend((site == ORIGIN).then(|| self.get_time()));
                cluster.kill_node_with_power_loss(node);
                cluster.restart_node(node);
                cluster.wait_for_voters().await;
            }
        }
    }

    async fn retire_origin(&self) {
        let (cluster, simulation) = (&self.cluster, &self.cluster.simulation);
        cluster.layout.list_nodes(ORIGIN).for_each(|node| cluster.kill_node(node));
        self.lineages.borrow().iter().for_each(|lineage| lineage.end_rewrite(self.get_time()));
        simulation.heal_network();
        simulation.set_wan_bandwidth(None);
        // Two rounds of the chunk collector free what the survivors do not retain.
        simulation.sleep(simulation.choose(&[Duration::ZERO, Duration::from_secs(20)])).await;
        self.check_retained_versions().await;
        if self.has_small_disks {
            self.set_survivor_capacity(1 << 30);
        }
        let retirements = retire_sites(&cluster.administrator, &[ORIGIN], TIMEOUT).await.expect("the survivors agree");
        let report_file = |file| tracing::info!("{file:?}");
        recover_lost_files(&cluster.administrator, &retirements, TIMEOUT, report_file)
            .await
            .expect("the survivors recover");
    }
}
