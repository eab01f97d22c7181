//! Calls that span shards complete while two nodes of a site, which both lead shards, cannot reach each other.

use std::time::Duration;

use pandofs_client::{Client, Credentials, Inode};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, SiteId};

const SITE: SiteId = SiteId(0);
/// In virtual time, for all calls together.
const TIME_LIMIT: Duration = Duration::from_secs(4);
const DIRECTORY_COUNT: usize = 30;

fn check_broken_link(seed: u64, node_count: u16, [first, second]: [NodeId; 2], is_one_way: bool) {
    Simulation::run(seed, async |simulation| {
        let layout = Layout {
            event_loop_count: [1, 3][seed as usize % 2],
            ..Layout::create_uniform(&["austin"], node_count, 6)
        };
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        let client = Client::new(cluster.create_client_router(SITE, true), SITE, Credentials::ROOT);
        if is_one_way {
            simulation.block_link(first, second);
        } else {
            simulation.cut_link(first, second);
        }
        let (start, mut parent) = (simulation.get_time(), Inode::ROOT);
        for _ in 0..DIRECTORY_COUNT {
            parent = client.create_directory(parent, b"child", 0o755).await.unwrap().inode;
        }
        let duration = simulation.get_time() - start;
        assert!(duration < TIME_LIMIT, "calls took {duration:?}: seed {seed}, {first:?} to {second:?} of {node_count}");
        let path = ["child"; DIRECTORY_COUNT].join("/");
        assert_eq!(client.resolve_path(path.as_bytes()).await.unwrap(), parent);
    });
}

#[test]
fn calls_across_shards_avoid_a_broken_link() {
    for (seed, (node_count, indexes)) in (0..).zip([(3, [0, 1]), (3, [2, 0]), (3, [1, 2]), (6, [0, 3]), (6, [4, 0])]) {
        for is_one_way in [true, false] {
            check_broken_link(seed, node_count, indexes.map(|index| NodeId { site: SITE, index }), is_one_way);
        }
    }
}
