//! Merges, pruning, restarts, the list of conflicts and removal in a tree that is deeper than any path can name.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_crdt::testing::NODE_READ_COUNT;
use pandofs_protocol::limits::MAX_LISTED_PATH_BYTES;
use pandofs_protocol::{Call, Inode, Reply};
use pandofs_runtime_sim::Simulation;

use crate::collection::assert_collected;
use crate::session::Session;
use crate::{isolate_sites, merge_sites, start_cluster};

const ROOT: Inode = Inode::ROOT;
const CHAIN_COUNT: usize = 100;
const CHAIN_DEPTH: usize = 100;
const DEPTH: usize = CHAIN_COUNT * CHAIN_DEPTH;
/// Over all replicas of both sites. One walk from each directory to the root takes `DEPTH / 2`.
const MAX_STEPS_PER_DIRECTORY: u64 = 1000;
const NAME: &str = "directory";

#[track_caller]
fn assert_linear(phase: &str) {
    let step_count = NODE_READ_COUNT.replace(0) / DEPTH as u64;
    println!("{phase}: {step_count} steps per directory");
    assert!(step_count <= MAX_STEPS_PER_DIRECTORY, "{phase} took {step_count} steps per directory");
}

async fn create_chain(session: Session, top_name: String) -> Vec<Inode> {
    let mut chain = vec![session.make_directory(ROOT, &top_name).await.unwrap()];
    while chain.len() < CHAIN_DEPTH {
        chain.push(session.make_directory(chain[chain.len() - 1], NAME).await.unwrap());
    }
    chain
}

/// `directories` are nested, from the top down.
async fn remove_chain(session: &Session, directories: &[Inode]) {
    for &parent in directories.iter().rev().skip(1) {
        session.remove(parent, NAME, true).await.unwrap();
    }
}

#[test]
fn steps_are_linear_in_the_depth() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let [first, second] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let chains = (0..CHAIN_COUNT).map(|index| create_chain(Session::open(&cluster, 0), index.to_string()));
        let chains = join_all(chains).await;
        NODE_READ_COUNT.set(0);
        for (index, upper) in chains.iter().enumerate().rev().skip(1) {
            first.rename((ROOT, &(index + 1).to_string()), (upper[CHAIN_DEPTH - 1], NAME)).await.unwrap();
        }
        merge_sites(&cluster).await;
        simulation.sleep(Duration::from_secs(5)).await;
        assert_linear("nesting and pruning");

        let (directories, bottom) = (chains.concat(), chains[CHAIN_COUNT - 1][CHAIN_DEPTH - 1]);
        isolate_sites(simulation);
        remove_chain(&first, &directories).await;
        second.create_file(bottom, "file", "").await.unwrap();
        merge_sites(&cluster).await;
        assert_linear("removal and revival");

        for node in cluster.list_nodes() {
            cluster.kill_node_with_power_loss(node);
            cluster.restart_node(node);
        }
        merge_sites(&cluster).await;
        assert_linear("restarting");

        let conflicts = Session::open_as(&cluster, 0, 1000, true).list_conflicts().await;
        assert_eq!(conflicts.len(), DEPTH - 1);
        assert!(conflicts.iter().all(|conflict| conflict.path.len() <= MAX_LISTED_PATH_BYTES));
        assert!(
            conflicts.iter().any(|conflict| conflict.inode == bottom && conflict.path == ".../directory/directory")
        );
        assert_eq!(first.call(Call::GetParent { directory: bottom }).await, Ok(Reply::Parent(directories[DEPTH - 2])));
        assert_linear("listing conflicts");

        first.remove(bottom, "file", false).await.unwrap();
        remove_chain(&first, &directories).await;
        merge_sites(&cluster).await;
        assert_linear("removing revived directories");
        assert_eq!(second.get_statistics().await.directory_count, 1);
    });
}

#[test]
fn tombstones_of_a_deep_tree_are_collected_together() {
    Simulation::run(2, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let (session, mut chain) = (Session::open(&cluster, 0), vec![ROOT]);
        while chain.len() < 2000 {
            chain.push(session.make_directory(chain[chain.len() - 1], NAME).await.unwrap());
        }
        remove_chain(&session, &chain).await;
        assert_collected(&cluster).await;
    });
}
