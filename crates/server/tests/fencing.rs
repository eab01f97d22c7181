//! Writers and nodes with outdated maps, and clients that claim a collection epoch.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_chunks::{ChunkClient, ChunkOptions};
use pandofs_client::{Client, Credentials, Inode, OpenOptions};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster, get_node_status};
use pandofs_transport::{Layout, NodeId, NodeState, SiteId};

const SITE: SiteId = SiteId(0);
const SECOND: Duration = Duration::from_secs(1);
const CHUNKED_LENGTH: usize = 6000;

fn get_node(index: u16) -> NodeId {
    NodeId { site: SITE, index }
}

fn create_client(cluster: &SimulatedCluster) -> Client {
    Client::new(cluster.create_client_router(SITE, true), SITE, Credentials::ROOT)
}

async fn start_cluster(simulation: &Simulation, node_count: u16) -> Rc<SimulatedCluster> {
    let mut options = NodeOptions::default();
    options.balancer.dead_node_timeout = 8 * SECOND;
    SimulatedCluster::start(simulation, Layout::create_uniform(&["austin"], node_count, 1), options).await
}

async fn add_nodes(cluster: &SimulatedCluster, count: usize) {
    for _ in 0..count {
        let index = usize::from(cluster.add_node(SITE).await.unwrap().index);
        cluster.wait_for_map(SITE, |map| map.nodes[index].state == NodeState::Active).await;
    }
}

async fn remove_nodes(cluster: &SimulatedCluster, indexes: &[u16]) {
    for &index in indexes {
        cluster.drain_node(get_node(index)).await.unwrap();
        cluster.wait_for_map(SITE, |map| map.is_vacant(index)).await;
        cluster.remove_node(get_node(index)).await.unwrap();
    }
}

async fn get_stored_bytes(cluster: &SimulatedCluster, index: u16) -> u64 {
    get_node_status(&cluster.administrator, get_node(index), SECOND).await.unwrap().chunks.unwrap().stored_bytes
}

#[test]
fn removed_nodes_refuse_a_writer_with_an_old_map() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 3).await;
        let file = create_client(&cluster).create_and_open(Inode::ROOT, b"file", 0o644, OpenOptions::WRITE).await;
        simulation.set_client_maps_frozen(SITE, true);
        add_nodes(&cluster, 3).await;
        remove_nodes(&cluster, &[0, 1, 2]).await;

        let (file, content) = (file.unwrap(), [1; CHUNKED_LENGTH]);
        file.append(&content).await.unwrap();
        let destroy_nodes = async {
            simulation.sleep(SECOND / 20).await;
            assert_eq!(join_all([0, 1, 2].map(|index| get_stored_bytes(&cluster, index))).await, [0; 3]);
            (0..3).for_each(|index| cluster.kill_node(get_node(index)));
            simulation.set_client_maps_frozen(SITE, false);
        };
        join(file.close(), destroy_nodes).await.0.unwrap();
        assert!(create_client(&cluster).read_file(b"file").await.unwrap() == content[..]);
    });
}

/// The writer's old map leaves it only node 2 and the drained node, and node 2 then loses its disk.
#[test]
fn a_drained_node_does_not_count_toward_a_quorum() {
    Simulation::run(2, async |simulation| {
        let cluster = start_cluster(simulation, 3).await;
        let chunks = create_chunk_client(&cluster);
        simulation.set_client_maps_frozen(SITE, true);
        add_nodes(&cluster, 1).await;
        cluster.drain_node(get_node(0)).await.unwrap();
        cluster.wait_for_map(SITE, |map| map.is_vacant(0)).await;

        cluster.kill_node(get_node(1));
        let manifest = chunks.write_content(&[2; CHUNKED_LENGTH]).await.unwrap();
        cluster.kill_node(get_node(0));
        cluster.wipe_and_restart_node(get_node(2));
        cluster.restart_node(get_node(1));
        let content = create_chunk_client(&cluster).read_range(&manifest, 0, usize::MAX).await;
        assert!(content.unwrap() == [2; CHUNKED_LENGTH][..]);
    });
}

#[test]
fn a_draining_node_is_needed_while_a_new_holder_of_its_chunks_is_dead() {
    Simulation::run(7, async |simulation| {
        let cluster = start_cluster(simulation, 3).await;
        let client = create_client(&cluster);
        for index in 0..20 {
            client.write_file(&[b'a' + index], &[index; CHUNKED_LENGTH]).await.unwrap();
        }
        add_nodes(&cluster, 1).await;
        cluster.kill_node(get_node(3));
        cluster.drain_node(get_node(0)).await.unwrap();
        simulation.sleep(40 * SECOND).await;
        assert!(cluster.get_map(SITE).chunk_nodes.previous.iter().any(|nodes| nodes.contains(&0)));
        cluster.restart_node(get_node(3));
        cluster.wait_for_map(SITE, |map| map.is_vacant(0)).await;
        assert_eq!(get_stored_bytes(&cluster, 0).await, 0);
    });
}

/// Nodes 0 and 3 share no shard. They hear only clients, so they never learn of their removal.
#[test]
fn a_commit_is_refused_if_its_quorum_consists_of_nodes_that_missed_their_removal() {
    Simulation::run(3, async |simulation| {
        let cluster = start_cluster(simulation, 6).await;
        let names = Vec::from_iter((b'a'..=b'z').map(|name| [name]));
        let open_file = async |name: &[u8; 1]| {
            // One client would save its files one after the other.
            let file =
                create_client(&cluster).create_and_open(Inode::ROOT, name, 0o644, OpenOptions::WRITE).await.unwrap();
            file.sync().await.map(|()| file).unwrap()
        };
        let files = join_all(names.iter().map(open_file)).await;
        simulation.set_client_maps_frozen(SITE, true);
        let (removed, remaining) = ([0, 3], [1, 2, 4, 5].map(get_node));
        for index in removed {
            remaining.into_iter().for_each(|node| simulation.cut_link(get_node(index), node));
        }
        cluster.wait_for_map(SITE, |map| removed.iter().all(|&index| map.is_vacant(index))).await;
        remove_nodes(&cluster, &removed).await;

        // Any other node would give the client its map before the quorum is complete.
        remaining.into_iter().for_each(|node| cluster.get_process(node).pause());
        let saves = join_all(files.into_iter().zip(&names).map(async |(file, name)| {
            file.append(&name.repeat(CHUNKED_LENGTH)).await.unwrap();
            file.close().await.is_ok()
        }));
        let destroy_nodes = async {
            simulation.sleep(SECOND / 10).await;
            removed.into_iter().for_each(|index| cluster.kill_node(get_node(index)));
            remaining.into_iter().for_each(|node| cluster.get_process(node).resume());
            simulation.set_client_maps_frozen(SITE, false);
        };
        let (are_saved, reader) = (join(saves, destroy_nodes).await.0, create_client(&cluster));
        for (name, is_saved) in names.iter().zip(&are_saved) {
            let expected = name.repeat(if *is_saved { CHUNKED_LENGTH } else { 0 });
            assert!(reader.read_file(name).await.unwrap() == expected);
        }
        assert!(are_saved.contains(&true) && are_saved.contains(&false), "{are_saved:?}");
    });
}

fn create_chunk_client(cluster: &SimulatedCluster) -> Rc<ChunkClient> {
    let router = cluster.create_client_router(SITE, true);
    ChunkClient::new(
        router.runtime.clone(),
        router.network.clone(),
        router.layout.clone(),
        SITE,
        ChunkOptions::default(),
    )
}

#[test]
fn a_client_cannot_stop_collection_with_an_epoch_from_the_future() {
    Simulation::run(4, async |simulation| {
        let (cluster, content) = (start_cluster(simulation, 3).await, [4; CHUNKED_LENGTH]);
        let manifest = create_chunk_client(&cluster).write_content(&content).await.unwrap();
        for epoch in [1000, u64::MAX] {
            let chunks = create_chunk_client(&cluster);
            chunks.raise_epoch(epoch);
            assert!(chunks.write_content(&content).await.is_err());
            assert!(chunks.retain_content(&manifest).await.is_err());
        }
        create_chunk_client(&cluster).write_content(&[5; CHUNKED_LENGTH]).await.unwrap();
        simulation.sleep(60 * SECOND).await;
        assert_eq!(join_all([0, 1, 2].map(|index| get_stored_bytes(&cluster, index))).await, [0; 3]);
    });
}

#[test]
fn a_node_that_has_lost_the_collection_epoch_accepts_it_from_a_client() {
    Simulation::run(5, async |simulation| {
        let cluster = start_cluster(simulation, 3).await;
        let client = create_client(&cluster);
        client.write_file(b"file", &[6; CHUNKED_LENGTH]).await.unwrap();
        simulation.sleep(60 * SECOND).await;
        client.write_file(b"file", &[7; CHUNKED_LENGTH]).await.unwrap();
        // Without chunks, no round starts that would announce another epoch.
        (0..3).for_each(|index| cluster.wipe_chunks_and_restart_node(get_node(index)));
        cluster.wait_for_leaders().await;
        client.write_file(b"other", &[8; CHUNKED_LENGTH]).await.unwrap();
    });
}

#[test]
fn an_idle_client_follows_its_site_through_the_replacement_of_all_nodes() {
    for is_paused in [false, true] {
        Simulation::run(6, async |simulation| {
            // A paused client has only the nodes of the other site to ask.
            let layout = Layout::create_uniform(&["austin", "munich"][..1 + usize::from(is_paused)], 3, 1);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            let client = create_client(&cluster);
            client.write_file(b"file", &[9; CHUNKED_LENGTH]).await.unwrap();
            simulation.set_client_maps_frozen(SITE, is_paused);
            add_nodes(&cluster, 3).await;
            remove_nodes(&cluster, &[0, 1, 2]).await;
            (0..3).for_each(|index| cluster.kill_node(get_node(index)));
            simulation.set_client_maps_frozen(SITE, false);
            assert!(client.read_file(b"file").await.unwrap() == [9; CHUNKED_LENGTH][..]);
        });
    }
}
