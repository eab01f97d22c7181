//! The probes that an overdue call causes.

use std::cell::RefCell;
use std::future::ready;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime_sim::Simulation;
use pandofs_transport::{Layout, RouteError, Service, ShardId, ShardRequest, SiteId, register_shard_service};

const SITE: SiteId = SiteId(0);
const TIMEOUT: Duration = Duration::from_secs(60);

/// The client has no other call, whose reply would show that the leader is running.
#[test]
fn a_slow_call_to_a_leader_that_answers_probes_disturbs_no_follower() {
    Simulation::run(1, async |simulation| {
        let layout = Rc::new(Layout::create_uniform(&["a"], 3, 1));
        let nodes = Vec::from_iter(layout.list_nodes(SITE).map(|node| simulation.start_node(node)));
        let routers = Vec::from_iter(nodes.iter().map(|node| node.create_router(layout.clone())));
        let probe_counts = Rc::new(RefCell::new([0; 3]));
        for (index, router) in routers.iter().enumerate() {
            let probe_counts = probe_counts.clone();
            register_shard_service(router, Service::Leadership, move |_: ShardRequest<()>| {
                probe_counts.borrow_mut()[index] += 1;
                ready(if index == 0 { Ok(()) } else { Err(RouteError::NotLeader { leader_index: Some(0) }) })
            });
        }
        let runtime = routers[0].runtime.clone();
        register_shard_service(&routers[0], Service::Namespace, move |request: ShardRequest<Duration>| {
            let delay = runtime.sleep(request.body);
            async {
                delay.await;
                Ok(())
            }
        });

        let client = simulation.start_client(SITE, false).create_router(layout.clone());
        for delay in [Duration::ZERO, Duration::from_secs(2)] {
            assert_eq!(client.call_once(SITE, ShardId::TOPOLOGY, Service::Namespace, &delay, TIMEOUT).await, Ok(()));
        }
        let [leader_count, follower_counts @ ..] = *probe_counts.borrow();
        assert_eq!(follower_counts, [0, 0]);
        assert!(leader_count <= 10, "{leader_count} probes");
    });
}
