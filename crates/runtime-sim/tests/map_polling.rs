//! The search for a node that serves the map of a large site.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime_sim::Simulation;
use pandofs_transport::{CallError, Layout, Request, Service, SiteId};

/// The distinct nodes, of 200, that a client asks in 15 polls. All of them refuse, or else are silent.
fn count_asked_nodes(is_refused: bool) -> usize {
    Simulation::run(1, async |simulation| {
        let (layout, site) = (Rc::new(Layout::create_uniform(&["a"], 200, 1)), SiteId(0));
        let pending_requests = Rc::new(RefCell::new(BTreeMap::<_, Vec<_>>::new()));
        for node in layout.list_nodes(site) {
            let pending_requests = pending_requests.clone();
            let handler = move |request: Request| match pending_requests.borrow_mut().entry(node).or_default() {
                _ if is_refused => (request.responder)(Err(CallError::Rejected)),
                requests => requests.push(request),
            };
            simulation.start_node(node).get_network().register_handler(Service::SiteMap, Rc::new(handler));
        }
        let router = simulation.start_client(site, false).create_router(layout);
        router.membership.get_map(site);
        simulation.sleep(Duration::from_secs(73)).await;
        pending_requests.take().len()
    })
}

#[test]
fn a_search_backs_off_only_from_silent_nodes() {
    assert_eq!(count_asked_nodes(true), 45);
    assert_eq!(count_asked_nodes(false), 12);
}
