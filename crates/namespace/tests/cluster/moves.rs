//! Directories that are moved again and again.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{LocalBoxFuture, join, join_all};
use futures_util::{FutureExt, TryFutureExt};
use pandofs_crdt::DirectoryRecord;
use pandofs_crdt::testing::SITE_NAMES;
use pandofs_namespace::rows::RowKey;
use pandofs_protocol::{Call, Error, Inode, Reply};
use pandofs_runtime::codec::decode;
use pandofs_runtime::probe::{ARE_PROBES_ENABLED, set_observer};
use pandofs_runtime_sim::{LinkConditions, Simulation};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_storage::KeyRange;
use pandofs_store::SiteSnapshot;
use pandofs_transport::{Layout, ShardId, SiteId};

use crate::exposure_search::count_probe;
use crate::session::{Session, to_text};
use crate::tree::read_common_tree;
use crate::{DATA_SHARD_COUNT, isolate_sites, merge_sites, start_cluster};

/// Inside a site, where a test counts round trips.
const ROUND_TRIP: Duration = Duration::from_millis(20);

async fn move_directory(session: &Session, directory: Inode, target_parent: Inode) -> Result<(), Error> {
    let Reply::Path(path) = session.call(Call::GetPath { directory }).await? else { panic!("expected a path") };
    let (parent, name) =
        (path.iter().nth_back(1).map_or(Inode::ROOT, |each| each.inode), to_text(&path.last().unwrap().name));
    session.rename((parent, &name), (target_parent, &name)).await
}

#[test]
fn opposed_moves_converge_and_stable_placements_are_pruned() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 3, 4000).await;
        let sessions = [0, 1, 2].map(|site_index| Session::open(&cluster, site_index));
        let mut inodes = vec![Inode::ROOT];
        for name in ["a", "b", "c", "d"] {
            inodes.push(sessions[0].make_directory(Inode::ROOT, name).await.unwrap());
        }
        merge_sites(&cluster).await;
        let choose = |inodes: &[Inode]| inodes[simulation.generate_random_below(inodes.len() as u64) as usize];
        let run_moves = async |session| {
            for _ in 0..400 {
                let result = move_directory(session, choose(&inodes[1..]), choose(&inodes)).await;
                assert!(matches!(result, Ok(()) | Err(Error::MoveIntoDescendant | Error::NotFound)), "{result:?}");
                simulation.sleep(Duration::from_millis(50)).await;
            }
        };
        join_all(sessions.iter().map(run_moves)).await;
        merge_sites(&cluster).await;
        assert_eq!(read_common_tree(&cluster).await.len(), inodes.len());

        for site in cluster.layout.list_sites() {
            let snapshot = SiteSnapshot::create(&cluster.administrator, site).await.unwrap();
            for &inode in &inodes[1..] {
                let range = KeyRange::with_prefix(RowKey::Directory(inode).encode());
                let rows = snapshot.scan_page(ShardId::TOPOLOGY, range).await.unwrap();
                let placement_count = decode::<DirectoryRecord>(&rows[0].1).unwrap().placements.len();
                assert!(placement_count < 40, "{site:?} keeps {placement_count} placements of inode {inode}");
            }
        }
    });
}

#[test]
fn ring_of_concurrent_moves_at_one_site_loses_exactly_one() {
    for seed in 0..20 {
        Simulation::run(seed, async |simulation| {
            let cluster = start_cluster(simulation, 1, 4000).await;
            let sessions = Vec::from_iter((0..2 + seed % 3).map(|_| Session::open(&cluster, 0)));
            let mut children = Vec::new();
            for (index, session) in sessions.iter().enumerate() {
                let directory = session.make_directory(Inode::ROOT, &index.to_string()).await.unwrap();
                children.push(session.make_directory(directory, "child").await.unwrap());
            }
            children.rotate_left(1);
            let moves = sessions.iter().zip(&children).enumerate().map(async |(index, (session, &target))| {
                session.rename((Inode::ROOT, &index.to_string()), (target, "moved")).await
            });
            let errors = Vec::from_iter(join_all(moves).await.into_iter().filter_map(Result::err));
            assert_eq!(errors, [Error::MoveIntoDescendant]);
            assert_eq!(read_common_tree(&cluster).await.len(), 1 + 2 * sessions.len());
        });
    }
}

/// One each for the client's request, the locks, the `Prepare` and its replication.
#[test]
fn directory_calls_take_four_round_trips() {
    check_round_trip_count(4000);
}

#[test]
fn directory_calls_in_split_directories_take_four_round_trips() {
    check_round_trip_count(1);
}

fn check_round_trip_count(split_threshold: u64) {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 2, split_threshold).await;
        // This blocks collection, whose jobs would lock the directories and share their logs.
        isolate_sites(simulation);
        let (session, mut parents) = (Session::open(&cluster, 0), Vec::new());
        for index in 0..12 {
            parents.push(session.make_directory(Inode::ROOT, &index.to_string()).await.unwrap());
            for name in ["first", "second"] {
                session.make_directory(parents[index], name).await.unwrap();
            }
        }
        simulation.sleep(Duration::from_secs(5)).await;
        for &parent in &parents {
            assert_eq!(session.get_attributes(parent).await.unwrap().is_split, split_threshold == 1);
            // The session learns of the split through a redirect.
            assert_eq!(session.look_up(parent, "d").await, Err(Error::NotFound));
        }
        simulation.set_lan_conditions(LinkConditions::with_delay(ROUND_TRIP / 2, Duration::ZERO));
        let measure_latency = async |call: LocalBoxFuture<'_, Result<(), Error>>| {
            simulation.sleep(5 * ROUND_TRIP).await;
            let start = simulation.get_time();
            call.await.unwrap();
            simulation.get_time() - start
        };
        let mut latencies = Vec::new();
        for pair in parents.windows(2) {
            latencies.push(measure_latency(session.make_directory(pair[0], "d").map_ok(drop).boxed_local()).await);
            latencies.push(measure_latency(session.rename((pair[0], "d"), (pair[1], "d")).boxed_local()).await);
            latencies.push(measure_latency(session.remove(pair[1], "d", true).boxed_local()).await);
        }
        // A call can also queue behind a periodic log entry.
        latencies.sort();
        assert!(latencies[latencies.len() * 9 / 10] < ROUND_TRIP * 9 / 2, "{latencies:?}");
    });
}

#[test]
fn move_does_not_wait_for_a_merge_of_moves_below_it() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        simulation.set_lan_conditions(LinkConditions::with_delay(ROUND_TRIP / 2, Duration::ZERO));
        let mut latencies = Vec::new();
        for index in 0..60 {
            // Each is moved only once, because the pruning of its placements would lock it too.
            let top = local.make_directory(Inode::ROOT, "top").await.unwrap();
            let target = local.make_directory(top, "target").await.unwrap();
            local.make_directory(top, "d").await.unwrap();
            cluster.wait_for_replication().await;
            remote.rename((top, "d"), (target, "d")).await.unwrap();
            simulation.sleep(ROUND_TRIP / 2 * index).await;
            let start = simulation.get_time();
            local.rename((Inode::ROOT, "top"), (Inode::ROOT, &index.to_string())).await.unwrap();
            latencies.push(simulation.get_time() - start);
        }
        assert!(latencies.iter().all(|&latency| latency < ROUND_TRIP * 11 / 2), "{latencies:?}");
    });
}

#[test]
fn calls_race_with_every_step_of_an_opposed_merge() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let other = Session::open(&cluster, 0);
        simulation.set_lan_conditions(LinkConditions::with_delay(ROUND_TRIP / 2, Duration::ZERO));
        for index in 0..60 {
            let top = local.make_directory(Inode::ROOT, &index.to_string()).await.unwrap();
            let make_directory = async |name| local.make_directory(top, name).await.unwrap();
            let (a, b, removed) = (make_directory("a").await, make_directory("b").await, make_directory("c").await);
            cluster.wait_for_replication().await;
            remote.remove(top, "c", true).await.unwrap();
            remote.rename((top, "a"), (b, "a")).await.unwrap();
            simulation.sleep(ROUND_TRIP / 2 * index).await;
            let (moved, created) = join(local.rename((top, "b"), (a, "b")), other.make_directory(removed, "d")).await;
            assert!(matches!(moved, Ok(()) | Err(Error::MoveIntoDescendant)), "{moved:?}");
            assert!(matches!(created, Ok(_) | Err(Error::NotFound)), "{created:?}");
        }
        cluster.wait_for_replication().await;
        simulation.set_lan_conditions(LinkConditions::LAN);
        read_common_tree(&cluster).await;
    });
}

/// Its replicas apply one deferred directory row after each `pause`, or load eight.
async fn start_slow_cluster(simulation: &Simulation, site_count: usize, pause: Duration) -> Rc<SimulatedCluster> {
    let mut options = NodeOptions::default();
    (options.namespace.topology_slice_row_count, options.namespace.topology_slice_pause) = (1, pause);
    // After a restart, most rows are then in the table instead of the log.
    options.consensus.checkpoint_log_bytes = 4 << 10;
    let layout = Layout::create_uniform(&SITE_NAMES[..site_count], 3, DATA_SHARD_COUNT);
    SimulatedCluster::start(simulation, layout, options).await
}

async fn create_chain(session: &Session, name: &str, depth: usize) -> Vec<Inode> {
    let mut chain = vec![session.make_directory(Inode::ROOT, name).await.unwrap()];
    for index in 1..depth {
        chain.push(session.make_directory(chain[index - 1], name).await.unwrap());
    }
    chain
}

#[test]
fn directory_calls_succeed_after_a_restart_before_the_topology_is_loaded() {
    Simulation::run(1, async |simulation| {
        let cluster = start_slow_cluster(simulation, 1, Duration::from_secs(1)).await;
        let session = Session::open(&cluster, 0);
        let [first, second] = [create_chain(&session, "a", 20).await, create_chain(&session, "b", 20).await];
        for index in 0..200 {
            session.make_directory(first[0], &index.to_string()).await.unwrap();
        }
        cluster.list_nodes().into_iter().for_each(|node| cluster.kill_node(node));
        cluster.list_nodes().into_iter().for_each(|node| cluster.restart_node(node));
        cluster.wait_for_leaders().await;

        let start = simulation.get_time();
        session.make_directory(second[19], "new").await.unwrap();
        session.remove(first[0], "199", true).await.unwrap();
        assert_eq!(session.remove(first[17], "a", true).await, Err(Error::NotEmpty));
        session.rename((Inode::ROOT, "a"), (second[19], "a")).await.unwrap();
        assert!(simulation.get_time() - start < Duration::from_secs(2));
        // Only the topology leader can refuse this, once it has all records.
        assert_eq!(session.rename((Inode::ROOT, "b"), (first[19], "b")).await, Err(Error::MoveIntoDescendant));
        assert!(simulation.get_time() - start > Duration::from_secs(10));
        assert_eq!(read_common_tree(&cluster).await.len(), 1 + 40 + 200);
    });
}

#[test]
fn calls_see_the_merged_rows_that_are_deferred() {
    Simulation::run(1, async |simulation| {
        let cluster = start_slow_cluster(simulation, 2, Duration::from_secs(60)).await;
        let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let [first, second] = [create_chain(&remote, "a", 3).await, create_chain(&remote, "b", 3).await];
        cluster.wait_for_replication().await;
        isolate_sites(simulation);
        remote.rename((Inode::ROOT, "a"), (second[2], "a")).await.unwrap();
        let child = remote.make_directory(first[2], "child").await.unwrap();
        cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;

        assert_eq!(local.remove(first[1], "a", true).await, Err(Error::NotEmpty));
        assert_eq!(local.rename((Inode::ROOT, "b"), (child, "b")).await, Err(Error::MoveIntoDescendant));
        merge_sites(&cluster).await;
        assert_eq!(read_common_tree(&cluster).await.len(), 1 + 6 + 1);
    });
}

#[test]
fn write_makes_a_revived_directory_live_on_any_shard() {
    crate::unions::run_test(1, 4000, async |cluster, [p, q, _]| {
        let mut pairs = Vec::new();
        for index in 0..8 {
            let file = p.create_file(Inode::ROOT, &format!("f{index}"), "").await.unwrap();
            pairs.push((p.make_directory(Inode::ROOT, &format!("d{index}")).await.unwrap(), file));
        }
        cluster.pull_operations(SiteId(1), &[SiteId(0)]).await;
        for (index, &(directory, _)) in pairs.iter().enumerate() {
            p.rename((Inode::ROOT, &format!("f{index}")), (directory, "f")).await.unwrap();
            q.remove(Inode::ROOT, &format!("d{index}"), true).await.unwrap();
        }
        merge_sites(cluster).await;
        assert_eq!(p.list_conflicts().await.len(), pairs.len());
        for (_, file) in pairs {
            p.write_file(file, "edit").await.unwrap();
        }
        assert_eq!(p.list_conflicts().await, []);
    });
}

/// The second merge evaluates its records again in step 2, because site 0 has put a file into a directory that it removes.
#[test]
fn preloaded_rows_are_kept_only_for_their_commit() {
    Simulation::run(1, async |simulation| {
        let cluster = start_slow_cluster(simulation, 2, Duration::ZERO).await;
        let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        simulation.sleep(Duration::from_secs(1)).await;
        isolate_sites(simulation);
        let [first, second] = [create_chain(&remote, "a", 3).await, create_chain(&remote, "b", 3).await];
        let kept_count = count_probe("namespace.preloaded_rows_kept");
        cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;
        local.create_file(first[2], "file", "").await.unwrap();
        assert!(!ARE_PROBES_ENABLED || kept_count.get() > 0);

        remote.remove(first[1], "a", true).await.unwrap();
        remote.rename((Inode::ROOT, "a"), (second[2], "a")).await.unwrap();
        // The rows are then loaded before the other shards have ended step 1.
        simulation.set_lan_conditions(LinkConditions::with_delay(ROUND_TRIP / 2, Duration::ZERO));
        let undone_count = count_probe("namespace.preloaded_rows_undone");
        cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;
        set_observer(None);
        assert!(!ARE_PROBES_ENABLED || undone_count.get() > 0);
        merge_sites(&cluster).await;
        assert!(read_common_tree(&cluster).await.contains_key("b/b/b/a/a/a/file"));
    });
}
