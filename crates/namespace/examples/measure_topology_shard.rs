//! Measures the time that the replicas of the topology shard spend on each directory operation. The cluster is simulated,
//! so every run does the same work, without sockets and disks. Four sites write during a partition, and the fifth then merges
//! all of that. See `journal/topology-shard.md`.
//!
//! Usage: `cargo run --release -p pandofs-namespace --example measure_topology_shard [DIRECTORY_COUNT [CALL_COUNT [TRAFFIC]]]`
//!
//! | `TRAFFIC` | Directories |
//! |---|---|
//! | `open` | All have mode 755, and each is moved by one site |
//! | `project` | They are below one of mode 770 |
//! | `umask` | All have mode 750 |
//! | `mixed` | One in a hundred has mode 700, so that moves keep entering and leaving private ones |
//! | `shared` | All sites move the same ones, and create the same names, also inside new ones |

#[expect(dead_code, reason = "the tests use the other calls")]
#[path = "../tests/cluster/session.rs"]
mod session;

use std::cell::{Cell, RefCell};
use std::slice;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_protocol::Inode;
use pandofs_runtime::counters::read_counters;
use pandofs_runtime::hash::mix_bits;
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, ShardId, SiteId};

use self::session::Session;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const READER: SiteId = SiteId(0);
const WRITERS: [SiteId; 4] = [SiteId(1), SiteId(2), SiteId(3), SiteId(4)];
const SESSION_COUNT: usize = 64;
/// Each level has twice as many directories as the one above, as in the `metadata` benchmark.
const LEVEL_COUNT: u32 = 11;
const SETTLING_TIME: Duration = Duration::from_secs(10);

#[derive(Clone)]
struct Directory {
    parent: Inode,
    name: String,
    level: usize,
}

struct Workload<'a> {
    cluster: &'a SimulatedCluster,
    traffic: &'a str,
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
        let (number, parents) = (self.name_count.replace(self.name_count.get() + 1), &self.levels[level - 1]);
        let (parent, name) = (parents[mix_bits(number) as usize % parents.len()], format!("d{number:010x}"));
        let mode = match self.traffic {
            "umask" => 0o750,
            "mixed" if self.draw_index(100) == 0 => 0o700,
            _ => 0o755,
        };
        let inode = session.make_directory_with_mode(parent, &name, mode).await.expect("mkdir succeeds");
        (inode, Directory { parent, name, level })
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

    /// The workload of the writer with `index`.
    fn fork_workload(&self, index: usize) -> Self {
        let (is_shared, directories) = (self.traffic == "shared", self.movable_directories.borrow());
        let (start, step) = if is_shared { (0, 1) } else { (index, WRITERS.len()) };
        Self {
            sessions: open_sessions(self.cluster, WRITERS[index]),
            levels: self.levels.clone(),
            movable_directories: RefCell::new(directories.iter().skip(start).step_by(step).cloned().collect()),
            empty_directories: RefCell::default(),
            name_count: Cell::new(self.name_count.get() + ((start as u64) << 32)),
            ..*self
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
            50..80 if self.traffic == "shared" => {
                let (mut parent, _) = self.make_directory(session, self.levels.len()).await;
                for _ in 0..self.draw_index(3) {
                    parent = session.make_directory(parent, "inner").await.expect("mkdir succeeds");
                }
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

fn open_sessions(cluster: &SimulatedCluster, site: SiteId) -> Vec<Session> {
    Vec::from_iter((0..SESSION_COUNT).map(|_| Session::open(cluster, site.0)))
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
    let traffic = std::env::args().nth(3).unwrap_or("open".into());
    assert!(["open", "project", "umask", "mixed", "shared"].contains(&&traffic[..]), "unknown traffic {traffic}");
    Simulation::run(1, async |simulation| {
        // With this many nodes, those of the topology shard hold no other shard.
        let layout = Layout::create_uniform(&["sydney", "austin", "munich", "bengaluru", "hsinchu"], 12, 3);
        let cluster = &*SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        let (sessions, top_mode) = (open_sessions(cluster, READER), if traffic == "project" { 0o770 } else { 0o755 });
        let top = sessions[0].make_directory_with_mode(Inode::ROOT, "top", top_mode).await.expect("mkdir succeeds");
        let (movable_directories, empty_directories, name_count) = Default::default();
        let (traffic, levels) = (&traffic[..], vec![vec![top]]);
        let mut workload =
            Workload { cluster, traffic, sessions, levels, movable_directories, empty_directories, name_count };
        workload.create_tree(directory_count).await;
        simulation.sleep(SETTLING_TIME).await;
        simulation.partition_sites(&Vec::from_iter([READER].iter().chain(&WRITERS).map(slice::from_ref)));

        println!("{:20}{:>14}{:>12}{:>16}", "µs per operation", "event loop", "workers", "longest run");
        let run_writer = async |index| {
            let workload = workload.fork_workload(index);
            workload.run_calls(call_count / WRITERS.len(), async |session| workload.make_call(session).await).await;
        };
        let calls = join_all((0..WRITERS.len()).map(run_writer));
        measure_phase(cluster, WRITERS[0], "local", call_count / WRITERS.len(), calls).await;
        let counters = read_counters();
        measure_phase(cluster, READER, "merged", call_count, cluster.pull_operations(READER, &WRITERS)).await;
        for (name, total) in read_counters().into_iter().filter(|(name, _)| name.starts_with("merges")) {
            let count = total - counters.get(&name).unwrap_or(&0);
            if count > 0 && !name.ends_with("_us") {
                println!("{name:<44}{count:>12}");
            }
        }
    });
}
