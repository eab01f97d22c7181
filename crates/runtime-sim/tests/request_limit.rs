//! The limit on the requests that a service has in progress.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_runtime_sim::Simulation;
use pandofs_transport::{
    Layout, MAX_CLIENT_REQUEST_COUNT, Role, Service, ShardId, ShardRequest, ShardRouter, SiteId,
    register_shard_service_with_polls,
};
use tokio::sync::Semaphore;

const SITE: SiteId = SiteId(0);
const TIMEOUT: Duration = Duration::from_secs(60);
const CALL_COUNT: usize = MAX_CLIENT_REQUEST_COUNT + 500;

async fn send_request(router: &Rc<ShardRouter>, is_poll: bool) {
    let reply = router.call_with_retries(SITE, ShardId::TOPOLOGY, Service::Namespace, &is_poll, TIMEOUT, TIMEOUT);
    assert_eq!(reply.await, Ok(()));
}

/// Each call of the client waits for one poll and for one request of a node, which arrive when the service is full.
#[test]
fn a_full_service_delays_further_calls_but_not_what_its_calls_wait_for() {
    Simulation::run(1, async |simulation| {
        let layout = Rc::new(Layout::create_uniform(&["a"], 3, 1));
        let nodes = Vec::from_iter(layout.list_nodes(SITE).map(|node| simulation.start_node(node)));
        let (signals, started_count) = (Rc::new(Semaphore::new(0)), Rc::new(Cell::new(0)));
        let counter = started_count.clone();
        let handle_request = move |ShardRequest { caller, body: is_poll, .. }: ShardRequest<bool>| {
            let (signals, is_call) = (signals.clone(), !is_poll && matches!(caller.role, Role::Client { .. }));
            counter.update(|count| count + usize::from(is_call));
            async move {
                match is_call {
                    true => drop(signals.acquire_many(2).await),
                    false => signals.add_permits(1),
                }
                Ok(())
            }
        };
        let server = nodes[0].create_router(layout.clone());
        register_shard_service_with_polls(&server, Service::Namespace, |&is_poll| is_poll, handle_request);

        let client = simulation.start_client(SITE, false).create_router(layout.clone());
        let release_calls = async {
            simulation.sleep(Duration::from_millis(90)).await;
            assert_eq!(started_count.get(), MAX_CLIENT_REQUEST_COUNT);
            join(send_request(&client, true), send_request(&nodes[1].create_router(layout.clone()), false)).await;
        };
        join(join_all((0..CALL_COUNT).map(|_| send_request(&client, false))), release_calls).await;
        assert_eq!(started_count.get(), CALL_COUNT);
    });
}
