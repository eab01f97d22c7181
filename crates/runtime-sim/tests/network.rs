//! Processes and the network contract.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime_sim::{LinkConditions, Process, Simulation};
use pandofs_transport::{CallError, NodeId, Request, Service, SiteId};

const SECOND: Duration = Duration::from_secs(1);
const LOCAL: NodeId = NodeId { site: SiteId(0), index: 0 };
const NEIGHBOR: NodeId = NodeId { site: SiteId(0), index: 1 };
const REMOTE: NodeId = NodeId { site: SiteId(1), index: 0 };

/// Starts a node that echoes requests, and returns it with the first byte of each request that it received.
fn start_echo_node(simulation: &Simulation, node: NodeId) -> (Process, Rc<RefCell<Vec<u8>>>) {
    let (process, received) = (simulation.start_node(node), Rc::new(RefCell::new(Vec::new())));
    let log = received.clone();
    let handler = move |request: Request| {
        log.borrow_mut().push(request.payload[0]);
        (request.responder)(Ok(request.payload));
    };
    process.get_network().register_handler(Service::Raft, Rc::new(handler));
    (process, received)
}

async fn call_node(caller: &Process, node: NodeId) -> Result<Bytes, CallError> {
    caller.get_network().call(node.into(), Service::Raft, "x".into(), SECOND).await
}

/// Returns the trace digest and the order in which 200 messages arrived.
fn send_sequence(seed: u64, conditions: LinkConditions) -> (u64, Vec<u8>) {
    Simulation::run(seed, async |simulation| {
        simulation.set_wan_conditions(conditions);
        let (sender, (_, received)) = (simulation.start_node(LOCAL), start_echo_node(simulation, REMOTE));
        for index in 0..200 {
            sender.get_network().send_message(REMOTE.into(), Service::Raft, vec![index].into());
            sender.get_runtime().run_blocking(|| ()).await;
        }
        simulation.sleep(SECOND).await;
        (simulation.get_trace_digest(), received.take())
    })
}

#[test]
fn seed_replays() {
    let conditions = LinkConditions {
        loss_probability: 0.1,
        duplication_probability: 0.1,
        reordering_probability: 0.1,
        ..LinkConditions::WAN
    };
    let (digest, received) = send_sequence(1, conditions);
    assert_eq!(send_sequence(1, conditions), (digest, received.clone()));
    assert_ne!(send_sequence(2, conditions).0, digest);

    let count_copies = |index| received.iter().filter(|&&other| other == index).count();
    assert!((0..200).any(|index| count_copies(index) == 0) && (0..200).any(|index| count_copies(index) == 2));
    assert!(!received.is_sorted());
}

#[test]
fn jitter_keeps_order() {
    assert_eq!(send_sequence(3, LinkConditions::WAN).1, Vec::from_iter(0..200));
}

#[test]
fn errors_tell_whether_a_request_can_have_been_executed() {
    Simulation::run(4, async |simulation| {
        let caller = simulation.start_node(LOCAL);
        assert_eq!(call_node(&caller, REMOTE).await, Err(CallError::NotSent));
        let callee = simulation.start_node(REMOTE);
        assert_eq!(call_node(&caller, REMOTE).await, Err(CallError::NotSent));
        callee.get_network().register_handler(Service::Raft, Rc::new(drop));
        assert_eq!(call_node(&caller, REMOTE).await, Err(CallError::NoReply));
        assert_eq!(call_node(&simulation.start_client(SiteId(1), true), REMOTE).await, Err(CallError::Rejected));

        let reply = caller.get_network().call(REMOTE.into(), Service::Raft, "x".into(), SECOND);
        let (_, received) = start_echo_node(simulation, REMOTE);
        assert_eq!(reply.await, Err(CallError::NoReply));
        assert!(received.borrow().is_empty());
    });
}

#[test]
fn partitions_can_be_one_way_and_partial() {
    Simulation::run(5, async |simulation| {
        let [(local, _), (neighbor, _), (remote, received)] =
            [LOCAL, NEIGHBOR, REMOTE].map(|node| start_echo_node(simulation, node));
        simulation.block_link(REMOTE, LOCAL);
        assert_eq!(call_node(&local, REMOTE).await, Err(CallError::NoReply));
        assert_eq!(received.borrow().len(), 1);
        assert!(call_node(&neighbor, REMOTE).await.is_ok());

        simulation.partition_sites(&[&[SiteId(0)], &[SiteId(1)]]);
        assert!(call_node(&remote, NEIGHBOR).await.is_err());
        assert!(call_node(&local, NEIGHBOR).await.is_ok());

        simulation.heal_network();
        simulation.isolate_node(LOCAL);
        assert!(call_node(&neighbor, LOCAL).await.is_err());
        assert!(call_node(&local, LOCAL).await.is_ok());
        assert!(call_node(&remote, NEIGHBOR).await.is_ok());
    });
}

#[test]
fn pause_defers_and_kill_drops_work() {
    Simulation::run(6, async |simulation| {
        let ((process, received), caller) = (start_echo_node(simulation, LOCAL), simulation.start_node(NEIGHBOR));
        let (runtime, tick_count) = (process.get_runtime(), Rc::new(Cell::new(0)));
        let counter = tick_count.clone();
        process.get_runtime().spawn(async move {
            loop {
                counter.set(counter.get() + 1);
                runtime.sleep(SECOND).await;
            }
        });
        process.pause();
        assert_eq!(call_node(&caller, LOCAL).await, Err(CallError::NoReply));
        assert_eq!((tick_count.get(), received.borrow().len()), (0, 0));
        process.resume();
        simulation.sleep(SECOND * 5 / 2).await;
        assert_eq!((tick_count.get(), received.borrow().len()), (3, 1));

        process.get_runtime().spawn_blocking(Box::new(|| panic!("the job of a killed process ran")));
        process.kill();
        assert_eq!((Rc::strong_count(&tick_count), Rc::strong_count(&received)), (1, 1));
        simulation.sleep(SECOND).await;
    });
}

#[test]
fn clock_offset_affects_only_wall_time() {
    let simulation = Simulation::new(7);
    let (skewed, exact) = (simulation.start_node(LOCAL), simulation.get_runtime());
    skewed.set_clock_offset(-5);
    assert_eq!(skewed.get_runtime().get_wall_time() + 5, exact.get_wall_time());
    assert_eq!(skewed.get_runtime().get_monotonic_time(), exact.get_monotonic_time());
}

#[test]
#[should_panic(expected = "deadlock with seed 8")]
fn deadlock_is_reported() {
    Simulation::new(8).block_on(std::future::pending::<()>());
}
