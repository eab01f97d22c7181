//! Clients against whole simulated clusters.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_client::{Client, Credentials, Error, FileKind, Inode, Rename};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, SiteId};

const AUSTIN: SiteId = SiteId(0);
const MUNICH: SiteId = SiteId(1);
const SECOND: Duration = Duration::from_secs(1);

/// The content of each file by path. The path of a directory ends with a slash.
type Tree = BTreeMap<String, Bytes>;

/// Runs `test` on two sites with a client each, and returns the trace digest.
fn run_test(seed: u64, node_count: u16, test: impl AsyncFnOnce(&SimulatedCluster, &[Client; 2])) -> u64 {
    Simulation::run(seed, async |simulation| {
        let layout = Layout::create_uniform(&["austin", "munich"], node_count, 4);
        let mut options = NodeOptions::default();
        options.consensus.checkpoint_dirty_bytes = 64 << 10;
        options.consensus.retained_log_bytes = 16 << 10;
        let cluster = SimulatedCluster::start(simulation, layout, options).await;
        let create_client = |site| Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT);
        test(&cluster, &[AUSTIN, MUNICH].map(create_client)).await;
        simulation.get_trace_digest()
    })
}

async fn read_tree(client: &Client) -> Tree {
    let (mut tree, mut directories) = (Tree::new(), vec![(String::new(), Inode::ROOT)]);
    while let Some((prefix, directory)) = directories.pop() {
        for entry in client.list_directory(directory).await.unwrap() {
            let path = format!("{prefix}{}", str::from_utf8(&entry.name).unwrap());
            if entry.kind == FileKind::Directory {
                tree.insert(format!("{path}/"), Bytes::new());
                directories.push((format!("{path}/"), entry.inode));
            } else {
                tree.insert(path.clone(), client.read_file(path.as_bytes()).await.unwrap());
            }
        }
    }
    tree
}

/// Waits for replication, and asserts that both sites have the same tree.
async fn read_converged_tree(cluster: &SimulatedCluster, [austin, munich]: &[Client; 2]) -> Tree {
    cluster.wait_for_replication().await;
    let (tree, other_tree) = join(read_tree(austin), read_tree(munich)).await;
    assert!(tree == other_tree, "the trees differ: {:?} and {:?}", tree.keys(), other_tree.keys());
    tree
}

async fn move_entry(client: &Client, source: &str, target: &str) -> Result<(), Error> {
    let (source_parent, source_name) = client.resolve_parent(source.as_bytes()).await?;
    let (target_parent, target_name) = client.resolve_parent(target.as_bytes()).await?;
    let [source_name, target_name] = [source_name, target_name].map(Bytes::copy_from_slice);
    let rename = Rename {
        source_parent,
        source_name,
        target_parent,
        target_name,
        no_replace: false,
        expected_target: None,
        unchanged_target: None,
    };
    client.rename_entry(rename).await
}

fn generate_content(simulation: &Simulation, length: usize) -> Bytes {
    (0..length).map(|_| simulation.generate_random_below(256) as u8).collect()
}

#[test]
fn files_written_at_one_site_are_readable_at_the_other() {
    run_test(1, 3, async |cluster, clients @ [austin, munich]| {
        austin.create_directories(b"a/b", 0o755).await.unwrap();
        let mut expected = Tree::from([("a/".into(), Bytes::new()), ("a/b/".into(), Bytes::new())]);
        for length in [0, 100, 20_000, 3_000_000] {
            let (path, content) = (format!("a/b/{length}"), generate_content(&cluster.simulation, length));
            austin.write_file(path.as_bytes(), &content).await.unwrap();
            expected.insert(path, content);
        }
        cluster.wait_for_replication().await;
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        assert!(read_tree(munich).await == expected);

        munich.write_file(b"a/b/100", b"replaced").await.unwrap();
        expected.insert("a/b/100".into(), "replaced".into());
        cluster.simulation.heal_network();
        assert!(read_converged_tree(cluster, clients).await == expected);
    });
}

#[test]
fn newer_of_two_crossing_moves_has_no_effect() {
    run_test(2, 3, async |cluster, clients @ [austin, munich]| {
        for directory in [b"a", b"b"] {
            austin.create_directories(directory, 0o755).await.unwrap();
        }
        austin.write_file(b"a/file", b"content").await.unwrap();
        cluster.wait_for_replication().await;

        cluster.simulation.cut_link(AUSTIN, MUNICH);
        move_entry(austin, "a", "b/a").await.unwrap();
        move_entry(munich, "b", "a/b").await.unwrap();
        cluster.simulation.heal_network();
        let tree = read_converged_tree(cluster, clients).await;
        assert_eq!(Vec::from_iter(tree.keys()), ["b/", "b/a/", "b/a/file"]);
    });
}

#[test]
fn concurrent_writes_keep_both_versions() {
    run_test(3, 3, async |cluster, clients @ [austin, munich]| {
        austin.write_file(b"file", b"base").await.unwrap();
        cluster.wait_for_replication().await;

        cluster.simulation.cut_link(AUSTIN, MUNICH);
        austin.write_file(b"file", b"older").await.unwrap();
        munich.write_file(b"file", b"newer").await.unwrap();
        cluster.simulation.heal_network();
        let tree = read_converged_tree(cluster, clients).await;
        assert_eq!(Vec::from_iter(tree.values()), ["newer", "older"]);
        assert!(tree.keys().last().unwrap().starts_with("file.conflict-austin-"), "{tree:?}");
    });
}

#[test]
fn site_without_a_majority_refuses_writes() {
    run_test(4, 3, async |cluster, clients @ [austin, munich]| {
        let nodes = [1, 2].map(|index| NodeId { site: AUSTIN, index });
        cluster.stop_node(nodes[1]).await;
        cluster.kill_node(nodes[0]);
        cluster.simulation.sleep(5 * SECOND).await;
        let result = austin.create_file(Inode::ROOT, b"refused", 0o644, b"").await;
        assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
        munich.write_file(b"accepted", b"").await.unwrap();

        cluster.restart_node(nodes[0]);
        assert_eq!(Vec::from_iter(read_converged_tree(cluster, clients).await.keys()), ["accepted"]);
    });
}

/// Creates directories and files, and moves the files, until `is_stopped`. Returns what it saved.
async fn write_files(simulation: &Simulation, client: &Client, name: String, is_stopped: &Cell<bool>) -> Tree {
    let mut tree = Tree::new();
    for index in (0..).take_while(|_| !is_stopped.get()) {
        let (source, directory) = (format!("{name}-{index}.tmp"), format!("{name}-{index}/"));
        let (target, content) = (format!("{directory}file"), generate_content(simulation, [10, 6000][index % 2]));
        client.create_directories(directory.as_bytes(), 0o755).await.unwrap();
        client.write_file(source.as_bytes(), &content).await.unwrap();
        move_entry(client, &source, &target).await.unwrap();
        tree.extend([(directory, Bytes::new()), (target, content)]);
        simulation.sleep(SECOND / 10).await;
    }
    tree
}

/// Makes one node of each site fail at a time, in each of several ways.
async fn inject_node_faults(cluster: &SimulatedCluster) {
    let simulation = &cluster.simulation;
    type Fault = fn(&SimulatedCluster, NodeId);
    let faults: [(Fault, Fault); 5] = [
        (SimulatedCluster::kill_node, SimulatedCluster::restart_node),
        (SimulatedCluster::kill_node_with_power_loss, SimulatedCluster::restart_node),
        (|cluster, node| cluster.get_process(node).pause(), |cluster, node| cluster.get_process(node).resume()),
        (|cluster, node| cluster.simulation.isolate_node(node), |cluster, _| cluster.simulation.heal_network()),
        (SimulatedCluster::kill_node, SimulatedCluster::wipe_and_restart_node),
    ];
    for (inject_fault, repair_fault) in faults {
        simulation.sleep(2 * SECOND).await;
        let nodes = [AUSTIN, MUNICH].map(|site| {
            let index = simulation.generate_random_below(cluster.layout.get_node_count(site).into()) as u16;
            NodeId { site, index }
        });
        nodes.into_iter().for_each(|node| inject_fault(cluster, node));
        simulation.sleep(3 * SECOND).await;
        nodes.into_iter().for_each(|node| repair_fault(cluster, node));
    }
    simulation.sleep(5 * SECOND).await;
}

fn run_node_faults(seed: u64, node_count: u16) -> u64 {
    run_test(seed, node_count, async |cluster, clients| {
        let is_stopped = Cell::new(false);
        let writers =
            (0..4).map(|index| write_files(&cluster.simulation, &clients[index % 2], format!("w{index}"), &is_stopped));
        let faults = async {
            inject_node_faults(cluster).await;
            is_stopped.set(true);
        };
        let expected = Tree::from_iter(join(join_all(writers), faults).await.0.into_iter().flatten());

        cluster.list_nodes().into_iter().for_each(|node| cluster.kill_node_with_power_loss(node));
        cluster.list_nodes().into_iter().for_each(|node| cluster.restart_node(node));
        assert!(read_converged_tree(cluster, clients).await == expected);
    })
}

#[test]
fn node_faults_lose_no_acknowledged_write() {
    for seed in 0..4 {
        run_node_faults(seed, [3, 5][seed as usize % 2]);
    }
}

#[test]
fn seed_replays_a_whole_cluster() {
    assert_eq!(run_node_faults(4, 3), run_node_faults(4, 3));
}
