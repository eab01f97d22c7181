//! Measures the time that the replicas of the topology shard spend on each directory operation. The cluster is simulated,
//! so every run does the same work, without sockets and disks. See `journal/topology-shard.md`.
//!
//! Usage: `cargo run --release -p pandofs-namespace --example measure_topology_shard [DIRECTORY_COUNT [CALL_COUNT]]`

#[expect(dead_code, reason = "the tests use the other calls")]
#[path = "../tests/cluster/session.rs"]
mod session;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_protocol::Inode;
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, ShardId, SiteId};

use self::session::Session;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITER: SiteId = SiteId(1);
const READER: SiteId = SiteId(0);
const SESSION_COUNT: usize = 64;
/// Each level has twice as many directories as the one above, as in the `metadata` benchmark.
const LEVEL_COUNT: u32 = 11;
const COLLECTION_TIME: Duration = Duration::from_secs(60);

struct Directory {
    parent: Inode,
    name: String,
    level: usize,
}

struct Workload<'a> {
    cluster: &'a SimulatedCluster,
    sessions: Vec<Session>,
    levels: Vec<Vec<Inode>>,
    movable_directories: RefCell<Vec<Directory>>,
    empty_directories: RefCell<Vec<Directory>>,
    name_count: Cell<u64>,
}

impl Workload<'_> {
    fn draw_index(&self, length: usize) -> usize {
        self.cluster.simulation.generate_random_below(length as u64) as usize
    }

    fn draw_parent(&self, level: usize) -> Inode {
        self.levels[level - 1][self.draw_index(self.levels[level - 1].len())]
    }

    fn take_directory(&self, pool: &RefCell<Vec<Directory>>) -> Directory {
        let index = self.draw_index(pool.borrow().len());
        pool.borrow_mut().swap_remove(index)
    }

    async fn make_directory(&self, session: &Session, level: usize) -> (Inode, Directory) {
        let name = format!("d{:010x}", self.name_count.replace(self.name_count.get() + 1));
        let parent = self.draw_parent(level);
        (session.make_directory(parent, &name).await.expect("mkdir succeeds"), Directory { parent, name, level })
    }

    async fn run_calls(&self, call_count: usize, call: impl AsyncFn(&Session)) {
        let remaining_count = Cell::new(call_count);
        let run_session = async |session| {
            while remaining_count.replace(remaining_count.get().saturating_sub(1)) > 0 {
                call(session).await;
            }
        };
        join_all(self.sessions.iter().map(run_session)).await;
    }

    async fn create_tree(&mut self, directory_count: usize) {
        for level in 1..=LEVEL_COUNT as usize {
            let inodes = RefCell::new(Vec::new());
            let create = async |session: &Session| {
                let (inode, directory) = self.make_directory(session, level).await;
                inodes.borrow_mut().push(inode);
                self.movable_directories.borrow_mut().extend((level > 1).then_some(directory));
            };
            self.run_calls((directory_count << (level - 1)).div_ceil((1 << LEVEL_COUNT) - 1), create).await;
            self.levels.push(inodes.take());
        }
    }

    /// Half of the calls are moves, 29% `mkdir` and 21% `rmdir`.
    async fn make_call(&self, session: &Session) {
        match self.draw_index(100) {
            0..50 => {
                let mut directory = self.take_directory(&self.movable_directories);
                let (name, target) = (&directory.name, self.draw_parent(directory.level));
                session.rename((directory.parent, name), (target, name)).await.expect("the move succeeds");
                directory.parent = target;
                self.movable_directories.borrow_mut().push(directory);
            }
            50..71 if !self.empty_directories.borrow().is_empty() => {
                let Directory { parent, name, .. } = self.take_directory(&self.empty_directories);
                session.remove(parent, &name, true).await.expect("rmdir succeeds");
            }
            _ => {
                let (_, directory) = self.make_directory(session, self.levels.len()).await;
                self.empty_directories.borrow_mut().push(directory);
            }
        }
    }
}

/// The leader and a follower.
async fn find_replicas(cluster: &SimulatedCluster, site: SiteId) -> [NodeId; 2] {
    let leader = cluster.find_leader(site, ShardId::TOPOLOGY).await.expect("the shard has a leader");
    let follower =
        cluster.administrator.list_replicas(site, ShardId::TOPOLOGY).into_iter().find(|&node| node != leader);
    [leader, follower.expect("the shard has three replicas")]
}

async fn measure_phase(cluster: &SimulatedCluster, site: SiteId, title: &str, count: usize, phase: impl Future) {
    let processes = find_replicas(cluster, site).await.map(|node| cluster.get_process(node));
    processes.iter().for_each(|process| _ = process.take_run_times());
    phase.await;
    let divide = |time: Duration| time.as_secs_f64() * 1e6 / count as f64;
    for (role, times) in ["leader", "follower"].into_iter().zip(processes.map(|process| process.take_run_times())) {
        let (event_loop, workers) = (divide(times.event_loop), divide(times.workers));
        println!("{title:<11}{role:<9}{event_loop:>14.2}{workers:>12.2}{:>16.1?}", times.longest_run);
    }
}

fn main() {
    let [directory_count, call_count] = [1, 2]
        .map(|index| std::env::args().nth(index).map_or(100_000, |text| text.parse().expect("a count is a number")));
    Simulation::run(1, async |simulation| {
        // With this many nodes, those of the topology shard hold no other shard.
        let layout = Layout::create_uniform(&["austin", "munich"], 12, 3);
        let cluster = &*SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        let mut workload = Workload {
            cluster,
            sessions: Vec::from_iter((0..SESSION_COUNT).map(|_| Session::open(cluster, WRITER.0))),
            levels: vec![vec![Inode::ROOT]],
            movable_directories: RefCell::default(),
            empty_directories: RefCell::default(),
            name_count: Cell::default(),
        };
        workload.create_tree(directory_count).await;
        simulation.sleep(COLLECTION_TIME).await;
        simulation.partition_sites(&[&[READER], &[WRITER]]);

        println!("{:20}{:>14}{:>12}{:>16}", "µs per operation", "event loop", "workers", "longest run");
        let calls = workload.run_calls(call_count, async |session| workload.make_call(session).await);
        measure_phase(cluster, WRITER, "local", call_count, calls).await;
        simulation.heal_network();
        measure_phase(cluster, READER, "merged", call_count, cluster.wait_for_replication()).await;
        measure_phase(cluster, READER, "collected", call_count, simulation.sleep(COLLECTION_TIME)).await;
        measure_phase(cluster, READER, "idle", call_count, simulation.sleep(COLLECTION_TIME)).await;
        let statistics = Session::open(cluster, READER.0).get_statistics().await;
        println!("{statistics:?}");
    });
}
