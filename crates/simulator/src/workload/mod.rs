//! What the clients do during the faults. Each workload has its own directories, and a check of its own.

mod appends;
mod attributes;
mod contention;
mod filesets;
mod ledger;
mod observers;
mod races;
mod register;
mod revivals;
mod tree;
mod unions;
mod updates;

use std::time::Duration;

use futures_util::future::{OptionFuture, join, join_all, join3, join4, join5};
pub use ledger::Ledgers;
use pandofs_client::{Client, Credentials, Error, File, Inode, LeasePolicy, NamespaceError, OpenOptions};
use pandofs_progress::wait_for_replication;
use pandofs_runtime::probe;
use pandofs_runtime_sim::Simulation;
use pandofs_server::SimulatedCluster;
use pandofs_transport::{ShardId, SiteId};

use self::appends::Appends;
use self::attributes::AttributeRaces;
use self::contention::Contention;
use self::filesets::Handovers;
use self::observers::Observers;
use self::races::Races;
use self::register::Register;
use self::revivals::Revivals;
use self::unions::Unions;
pub use self::updates::Updates;
use crate::random::Random;
use crate::recorder::Recorder;
use crate::scenario::{Scenario, SiteChange};

const SETUP_TIMEOUT: Duration = Duration::from_secs(30);
const FILE_MODE: u16 = 0o644;
const LAST_WRITES_TIME: Duration = Duration::from_millis(400);
const CHUNKED_LENGTH: usize = 4200;
const CONTENT_LENGTHS: [usize; 6] = [0, 10, 10, 10, 300, CHUNKED_LENGTH];

pub struct Workloads {
    simulation: Simulation,
    clients: Vec<Client>,
    pub ledgers: Ledgers,
    contention: Contention,
    appends: Appends,
    races: Races,
    revivals: Revivals,
    attributes: AttributeRaces,
    observers: Observers,
    unions: Unions,
    handovers: Handovers,
    register: Option<Register>,
    updates: Option<Updates>,
}

impl Workloads {
    /// Creates the initial tree, and returns when all lasting sites have it.
    pub async fn create(cluster: &SimulatedCluster, scenario: &Scenario) -> Self {
        let simulation = cluster.simulation.clone();
        let sites = scenario.list_lasting_sites().flat_map(|site| vec![site; scenario.client_count_per_site]);
        let create_client = |site| Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT);
        let clients: Vec<_> = sites.map(create_client).collect();
        let cache_percent = simulation.choose(&[0, 50, 100, 100]);
        for client in clients.iter().filter(|_| simulation.generate_bool(cache_percent)) {
            // The workloads are sparse, so a client that leases only when it is busy would seldom use its cache.
            let policy = if simulation.generate_bool(80) { LeasePolicy::Always } else { LeasePolicy::WhenBusy };
            client.enable_cache(policy, Box::new(|_| None));
        }
        let (ledgers, contention, appends, races, revivals) = join5(
            Ledgers::create(&simulation, &clients),
            Contention::create(&simulation, &clients[0]),
            Appends::create(&simulation, &clients[0]),
            Races::create(&simulation, &clients),
            Revivals::create(&simulation, &clients[0]),
        )
        .await;
        let attributes = AttributeRaces::create(&simulation, &clients).await;
        let (observers, unions) =
            join(Observers::create(&simulation, &clients), Unions::create(&simulation, &clients)).await;
        let handovers = Handovers::create(&simulation, &clients[0]).await;
        let register = OptionFuture::from(scenario.register_site.map(|site| Register::create(cluster, site))).await;
        let is_site_lost = scenario.site_change == Some(SiteChange::Loss);
        let updates = OptionFuture::from(is_site_lost.then(|| Updates::create(&simulation, &clients[0]))).await;
        let sites = Vec::from_iter(scenario.list_lasting_sites());
        // A site that lacks the files of `updates` would create others with their names.
        let targets = Vec::from_iter(sites.iter().copied().chain(is_site_lost.then(|| scenario.get_last_site())));
        wait_for_replication(&cluster.administrator, &sites, &targets, SETUP_TIMEOUT)
            .await
            .expect("no fault is injected yet");
        if sites.len() >= 3 && simulation.generate_bool(20) {
            let clients = [0, 1, 2].map(|index| &clients[index * scenario.client_count_per_site]);
            let result = Unions::prepare_popped_join(cluster, clients).await;
            // A pull merges nothing if the link is too slow, or if an operation depends on a site that is not pulled.
            assert!(result.err().is_none_or(Error::is_not_found), "no fault is injected yet: {result:?}");
            simulation.heal_network();
        }
        Self {
            simulation,
            clients,
            ledgers,
            contention,
            appends,
            races,
            revivals,
            attributes,
            observers,
            unions,
            handovers,
            register,
            updates,
        }
    }

    /// Starts no step after `end_time`.
    pub async fn run(&self, recorder: &Recorder, end_time: Duration) {
        let random = &self.simulation;
        let create_schedule = |step_counts| Schedule::new(random, end_time, random.choose(step_counts));
        let ledger_schedule = create_schedule(&[4, 8, 16]);
        let contention_schedule = create_schedule(&[0, 8, 16, 24]);
        let append_schedule = create_schedule(&[0, 2, 6]);
        let union_schedule = create_schedule(&[0, 0, 3, 6, 9]);
        let handover_schedule = create_schedule(&[0, 0, 2, 5]);
        let run_client = async |(index, client)| {
            let contention = contention_schedule.run_steps(|| self.contention.run_step(client, true));
            let unions = union_schedule.run_steps(|| self.unions.run_step(client, index));
            let handovers = handover_schedule.run_steps(|| self.handovers.run_step(client));
            join4(contention, unions, handovers, append_schedule.run_steps(|| self.appends.run_step(client))).await
        };
        let run_ledger = |index| ledger_schedule.run_steps(move || self.ledgers.run_step(index, recorder));
        let ledgers = join_all((0..self.ledgers.get_count()).map(run_ledger));
        let observer_schedule = create_schedule(&[0, 1, 2]);
        let observers = observer_schedule.run_steps(|| self.observers.run_burst(&self.clients));
        let register = OptionFuture::from(self.register.as_ref().map(|register| register.run(end_time)));
        let revival_schedule = create_schedule(&[0, 1]);
        let (access_schedule, listing_schedule) = (create_schedule(&[0, 1, 2]), create_schedule(&[0, 1, 3]));
        let attributes = join(
            access_schedule.run_steps(|| self.attributes.run_access_race(&self.clients)),
            listing_schedule.run_steps(|| self.attributes.run_listing_race(&self.clients)),
        );
        join5(
            join_all(self.clients.iter().enumerate().map(run_client)),
            ledgers,
            self.races.run(end_time),
            revival_schedule.run_steps(|| self.revivals.run_race(&self.clients)),
            join3(attributes, observers, register),
        )
        .await;
    }

    /// Makes calls at a site that has been added or will be lost. No check expects them to survive.
    pub async fn run_at_changing_site(&self, cluster: &SimulatedCluster, site: SiteId, end_time: Duration) {
        let client = Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT);
        let schedule = Schedule::new(&self.simulation, end_time.max(self.simulation.get_time()), 24);
        // A site that is lost then usually has file data in transit.
        let update_files = async |updates: &Updates| {
            self.simulation.sleep(end_time.saturating_sub(self.simulation.get_time() + LAST_WRITES_TIME)).await;
            updates.run(&client, end_time).await;
        };
        let write_last_versions = async {
            self.simulation.sleep(end_time.saturating_sub(self.simulation.get_time() + LAST_WRITES_TIME)).await;
            for version in (0u8..).take_while(|_| self.simulation.get_time() < end_time) {
                let result = client.write_file(&[b'0' + version % 2], &[version; CHUNKED_LENGTH]).await;
                Effect::from_result(&result);
                self.simulation.sleep(LAST_WRITES_TIME / 8).await;
            }
        };
        let last_writes = join(write_last_versions, OptionFuture::from(self.updates.as_ref().map(update_files)));
        join(schedule.run_steps(|| self.contention.run_step(&client, false)), last_writes).await;
    }

    /// Call when the survivors have agreed on the last operation of the lost site.
    pub async fn run_before_recovery(&self) {
        OptionFuture::from(self.updates.as_ref().map(|updates| updates.move_files(&self.clients))).await;
    }

    /// Reads every file at each of `sites` through a new client, and checks the tree against what was acknowledged.
    pub async fn check_final_trees(&self, cluster: &SimulatedCluster, sites: &[SiteId]) {
        let read_site = async |site| {
            tree::read_files(&Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)).await
        };
        let trees = join_all(sites.iter().copied().map(read_site)).await;
        assert!(trees.iter().all(|tree| *tree == trees[0]), "clients read different files from sites with one digest");
        self.ledgers.check_final_files(&trees[0]);
        self.contention.check_final_files(&trees[0]);
        self.appends.check_final_files(&trees[0]);
        self.races.check_final_files(&trees[0]);
        self.unions.check_final_files(&trees[0]);
        self.revivals.check_final_files(&trees[0]);
        self.attributes.check_final_attributes(&self.clients).await;
        self.handovers.check_final_files(&trees[0], &self.clients).await;
        Updates::check_final_files(&trees[0]);
    }
}

/// The times at which the steps of one workload become due. All its clients share them, so their calls collide.
struct Schedule<'a> {
    simulation: &'a Simulation,
    times: Vec<Duration>,
    end_time: Duration,
}

impl<'a> Schedule<'a> {
    fn new(simulation: &'a Simulation, end_time: Duration, step_count: usize) -> Self {
        let generate_time = |_| end_time - simulation.generate_duration(end_time - simulation.get_time());
        let mut times: Vec<_> = (0..step_count).map(generate_time).collect();
        times.sort();
        Self { simulation, times, end_time }
    }

    async fn run_steps<F: Future<Output = ()>>(&self, run_step: impl Fn() -> F) {
        let simulation = self.simulation;
        for time in &self.times {
            let jitter = simulation.generate_duration(Duration::from_millis(simulation.choose(&[0, 10, 300])));
            simulation.sleep((*time + jitter).min(self.end_time).saturating_sub(simulation.get_time())).await;
            if simulation.get_time() < self.end_time {
                run_step().await;
            }
        }
    }
}

/// What a client knows about a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Effect {
    Applied,
    NotApplied,
    Unknown,
}

impl Effect {
    /// # Panics
    /// If `result` is an error that no fault explains.
    #[track_caller]
    fn from_result<T>(result: &Result<T, Error>) -> Self {
        probe!("simulator.call_unavailable" if matches!(result, Err(Error::Unavailable { .. })));
        probe!("simulator.outcome_unknown" if matches!(result, Err(Error::OutcomeUnknown { .. })));
        match result {
            Ok(_) => Self::Applied,
            Err(Error::Unavailable { .. } | Error::Content(_) | Error::Contended) => Self::NotApplied,
            Err(Error::Namespace(NamespaceError::MetadataDiskFull)) => Self::NotApplied,
            Err(Error::OutcomeUnknown { .. }) => Self::Unknown,
            Err(error) => panic!("a call that had to succeed has failed: {error}"),
        }
    }

    /// Whether the call may have taken effect `count` times.
    fn allows_count(self, count: usize) -> bool {
        matches!((self, count), (Self::Applied | Self::Unknown, 1) | (Self::NotApplied | Self::Unknown, 0))
    }
}

/// A line that starts with `label` and has a random length.
fn generate_line(random: &Simulation, label: impl std::fmt::Display) -> String {
    format!("{label} {}\n", ".".repeat(random.choose(&CONTENT_LENGTHS)))
}

async fn create_top_directory(client: &Client, name: &str) -> Inode {
    client.create_directory(Inode::ROOT, name.as_bytes(), 0o755).await.expect("no fault is injected yet").inode
}

/// For a workload that moves nothing out of the directory. One in two is a fileset, whose boundary and usage `fsck` then checks.
async fn create_top_directory_or_fileset(client: &Client, name: &str) -> Inode {
    if client.get_runtime().generate_random().is_multiple_of(2) {
        return create_top_directory(client, name).await;
    }
    client.create_fileset(Inode::ROOT, name.as_bytes(), 0o755).await.expect("no fault is injected yet").inode
}

/// Appends `line` to a file, or replaces its content if `truncate` is set.
async fn write_line(client: &Client, inode: Inode, line: &str, truncate: bool) -> Result<(), Error> {
    let file = client.open_file(inode, OpenOptions { truncate, ..OpenOptions::WRITE }).await?;
    let result = file.append(line.as_bytes()).await;
    close_file(file).await.and(result)
}

/// The outcome of a failed `close` is unknown, as P1 states: another call of the client can still commit the edits.
async fn close_file(file: File) -> Result<(), Error> {
    let result = file.close().await;
    match result {
        Err(error) if !error.is_not_found() && Effect::from_result(&result) == Effect::NotApplied => {
            Err(Error::OutcomeUnknown { shard: ShardId::TOPOLOGY })
        }
        _ => result,
    }
}
