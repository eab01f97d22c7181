//! The network contract, on loopback sockets.

mod support;

use std::cell::{Cell, RefCell};
use std::fs;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, select};
use pandofs_cluster_config::{CLUSTER_FILE_NAME, ClusterConfig, ClusterDirectory, NodeConfig};
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime_host::{GatewayPreamble, HostNetwork, Identity, LoopQueues, create_router, run_on_runtime};
use pandofs_transport::{
    CallError, LoopAddress, MAX_MESSAGE_BYTES, Membership, Network, NodeId, NodeRecord, Plane, Request, Role, Service,
    SiteId, SiteMap,
};
use support::TestCluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(600);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const LOCAL: NodeId = NodeId { site: SiteId(0), index: 0 };
const NEIGHBOR: NodeId = NodeId { site: SiteId(0), index: 1 };
const REMOTE: NodeId = NodeId { site: SiteId(1), index: 2 };
const CLIENT: Identity = Identity::Client { site: SiteId(0), is_root_trusted: false };

fn run_test(test: impl AsyncFnOnce(TestCluster)) {
    run_on_runtime(async |_| timeout(TEST_TIMEOUT, test(TestCluster::create())).await.expect("the test timed out"));
}

async fn call_node(network: &HostNetwork, node: NodeId, service: Service) -> Result<Bytes, CallError> {
    network.call(node.into(), service, "request".into(), TIMEOUT).await
}

async fn wait_for_reply(network: &HostNetwork, node: NodeId, service: Service) {
    while call_node(network, node, service).await.is_err() {
        sleep(Duration::from_millis(5)).await;
    }
}

#[derive(Default)]
struct Gateway {
    preambles: RefCell<Vec<GatewayPreamble>>,
    /// Makes the current connections stop relaying without closing them.
    stall: Notify,
}

async fn start_gateway(cluster: &mut TestCluster) -> Rc<Gateway> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = cluster.directory.get_config().clone();
    config.sites[0].gateway = Some(listener.local_addr().unwrap().to_string());
    cluster.directory.replace_config(&config).unwrap();
    let gateway = Rc::new(Gateway::default());
    let shared = gateway.clone();
    spawn_local(async move {
        loop {
            let (mut source, _) = listener.accept().await.unwrap();
            let mut bytes = [0; GatewayPreamble::LENGTH];
            source.read_exact(&mut bytes).await.unwrap();
            let preamble = GatewayPreamble::decode(&bytes).unwrap();
            shared.preambles.borrow_mut().push(preamble);
            let mut target =
                TcpStream::connect(config.find_address(preamble.node, preamble.plane).unwrap()).await.unwrap();
            let shared = shared.clone();
            spawn_local(async move {
                select(Box::pin(copy_bidirectional(&mut source, &mut target)), Box::pin(shared.stall.notified())).await;
                std::future::pending::<()>().await;
            });
        }
    });
    gateway
}

#[test]
fn payloads_of_all_sizes_are_multiplexed() {
    run_test(async |cluster| {
        let _server = cluster.start_echo_node(LOCAL, Service::Chunk).await;
        let client = HostNetwork::new(&cluster.directory, CLIENT).unwrap();
        let create_payload = |length: usize| Bytes::from_iter((0..length).map(|index| (index % 251 + length) as u8));
        let payloads = Vec::from_iter((0..23).flat_map(|power| [(1 << power) - 1, 1 << power, 3]).map(create_payload));
        let replies = join_all(
            payloads.iter().map(|payload| client.call(LOCAL.into(), Service::Chunk, payload.clone(), TIMEOUT)),
        );
        assert!(replies.await.into_iter().eq(payloads.into_iter().map(Ok)));

        let largest = Bytes::from(vec![1; MAX_MESSAGE_BYTES]);
        assert!(client.call(LOCAL.into(), Service::Chunk, largest.clone(), TIMEOUT).await == Ok(largest));
        let too_large = vec![0; MAX_MESSAGE_BYTES + 1].into();
        assert_eq!(client.call(LOCAL.into(), Service::Chunk, too_large, TIMEOUT).await, Err(CallError::Rejected));
    });
}

#[test]
fn bulk_calls_use_a_connection_of_their_own_that_is_replaced_when_it_stalls() {
    run_test(async |mut cluster| {
        let gateway = start_gateway(&mut cluster).await;
        let _server = cluster.start_echo_node(REMOTE, Service::Chunk).await;
        let client = HostNetwork::new(&cluster.directory, CLIENT).unwrap();
        let call_bulk = |payload: &Bytes| client.call_bulk(REMOTE.into(), Service::Chunk, payload.clone(), TIMEOUT);
        let create_payload = |length: usize| Bytes::from_iter((0..length).map(|index| (index % 251 + length) as u8));
        let payloads = Vec::from_iter((0..23).flat_map(|power| [(1 << power) - 1, 1 << power, 3]).map(create_payload));
        assert!(join_all(payloads.iter().map(call_bulk)).await.into_iter().eq(payloads.iter().cloned().map(Ok)));
        let largest = create_payload(MAX_MESSAGE_BYTES);
        let first = call_bulk(&largest);
        sleep(Duration::from_millis(1)).await;
        assert!(join_all([first, call_bulk(&largest)]).await == [Ok(largest.clone()), Ok(largest)]);

        gateway.stall.notify_waiters();
        let stalled_call = call_bulk(&payloads[0]);
        call_node(&client, REMOTE, Service::Chunk).await.unwrap();
        assert_eq!(stalled_call.await, Err(CallError::NoReply));
        while call_bulk(&payloads[0]).await.is_err() {
            sleep(Duration::from_millis(5)).await;
        }
        assert_eq!(gateway.preambles.borrow().len(), 3);
    });
}

#[test]
fn raft_packets_do_not_reach_a_node_that_accepts_no_connections() {
    run_test(async |cluster| {
        // This node does not listen, so no other connection can reach it.
        let lower = HostNetwork::new(&cluster.directory, Identity::Node(LOCAL)).unwrap();
        let higher = cluster.start_echo_node(NEIGHBOR, Service::Merge).await;
        let (responder, caller_role) = (Rc::downgrade(&higher), Rc::new(RefCell::new(None)));
        let send_back = move |request: Request| {
            responder.upgrade().unwrap().send_message(LOCAL.into(), Service::Raft, request.payload);
            (request.responder)(Ok(Bytes::new()));
        };
        higher.register_handler(Service::Raft, Rc::new(send_back));
        let recorded_role = caller_role.clone();
        lower.register_handler(
            Service::Raft,
            Rc::new(move |request| _ = recorded_role.replace(Some(request.caller.role))),
        );
        // On the same connection, the packet would arrive before the reply.
        call_node(&lower, NEIGHBOR, Service::Raft).await.unwrap();
        assert_eq!(caller_role.take(), None);
    });
}

#[test]
fn messages_arrive_in_order_and_never_synchronously() {
    run_test(async |cluster| {
        let server = cluster.start_echo_node(LOCAL, Service::Merge).await;
        let received = Rc::new(RefCell::new(Vec::<u32>::new()));
        let log = received.clone();
        server.register_handler(
            Service::Raft,
            Rc::new(move |request| log.borrow_mut().push(decode(&request.payload).unwrap())),
        );
        for sender in [server.clone(), HostNetwork::new(&cluster.directory, Identity::Node(NEIGHBOR)).unwrap()] {
            (0..1000u32).for_each(|index| sender.send_message(LOCAL.into(), Service::Raft, encode(&index)));
            assert!(received.borrow().is_empty());
            call_node(&sender, LOCAL, Service::Merge).await.unwrap();
            assert_eq!(received.take(), Vec::from_iter(0..1000));
        }
    });
}

#[test]
fn a_call_reaches_the_event_loop_of_its_address() {
    run_test(async |cluster| {
        let mut callers = vec![HostNetwork::new(&cluster.directory, CLIENT).unwrap()];
        for queues in LoopQueues::create_connected(3) {
            let reply = encode(&queues.loop_index);
            let network =
                HostNetwork::listen_on_loop(&cluster.directory, LOCAL, Plane::Metadata, queues).await.unwrap();
            network
                .register_handler(Service::Namespace, Rc::new(move |request| (request.responder)(Ok(reply.clone()))));
            callers.push(network);
        }
        for caller in &callers {
            for loop_index in 0..4 {
                let reply =
                    caller.call(LoopAddress { node: LOCAL, loop_index }, Service::Namespace, Bytes::new(), TIMEOUT);
                let expected = if loop_index < 3 { Ok(encode(&loop_index)) } else { Err(CallError::NotSent) };
                assert_eq!(reply.await, expected);
            }
        }
    });
}

#[test]
fn certificate_decides_role_and_rights() {
    run_test(async |cluster| {
        let server = cluster.start_echo_node(LOCAL, Service::Raft).await;
        let report_role = |request: Request| (request.responder)(Ok(encode(&request.caller.role)));
        server.register_handler(Service::Namespace, Rc::new(report_role));
        for (identity, role) in [
            (CLIENT, Role::Client { is_root_trusted: false }),
            (Identity::Client { site: SiteId(0), is_root_trusted: true }, Role::Client { is_root_trusted: true }),
            (Identity::Administrator, Role::Administrator),
            (Identity::Node(REMOTE), Role::Node(REMOTE)),
        ] {
            let network = HostNetwork::new(&cluster.directory, identity).unwrap();
            assert_eq!(call_node(&network, LOCAL, Service::Namespace).await, Ok(encode(&role)));
            let expected = (role != Role::Node(REMOTE)).then_some(CallError::Rejected);
            assert_eq!(call_node(&network, LOCAL, Service::Raft).await.err(), expected);
        }
    });
}

#[test]
fn handshake_refuses_wrong_certificates_layouts_and_nodes() {
    run_test(async |mut cluster| {
        let _server = cluster.start_echo_node(LOCAL, Service::Namespace).await;
        let other_cluster = TestCluster::create();
        let [own, foreign] =
            [&cluster, &other_cluster].map(|cluster| cluster.directory.get_path().join("certificates"));
        for (source, stem) in [(&own, "client"), (&foreign, "administrator")] {
            for extension in ["pem", "key"] {
                fs::copy(
                    source.join(stem).with_extension(extension),
                    own.join("administrator").with_extension(extension),
                )
                .unwrap();
            }
            let network = HostNetwork::new(&cluster.directory, Identity::Administrator).unwrap();
            assert_eq!(call_node(&network, LOCAL, Service::Namespace).await, Err(CallError::NotSent));
        }

        let mut config = cluster.directory.get_config().clone();
        let path = cluster.directory.get_path();
        fs::write(path.join(CLUSTER_FILE_NAME), ClusterConfig { data_shard_count: 1, ..config.clone() }.to_toml())
            .unwrap();
        let network = HostNetwork::new(&ClusterDirectory::load(path).unwrap(), CLIENT).unwrap();
        assert_eq!(call_node(&network, LOCAL, Service::Namespace).await, Err(CallError::NotSent));

        let [first, second] = config.sites[0].nodes.get_disjoint_mut([0, 1]).unwrap();
        std::mem::swap(&mut first.address, &mut second.address);
        cluster.directory.replace_config(&config).unwrap();
        let network = HostNetwork::new(&cluster.directory, CLIENT).unwrap();
        assert_eq!(call_node(&network, NEIGHBOR, Service::Namespace).await, Err(CallError::NotSent));
    });
}

#[test]
fn unauthenticated_bytes_end_only_their_connection() {
    run_test(async |cluster| {
        let _server = cluster.start_echo_node(LOCAL, Service::Namespace).await;
        let address = cluster.directory.get_config().find_address(LOCAL, Plane::Metadata).unwrap();
        let _idle_socket = TcpStream::connect(address).await.unwrap();
        for seed in 0..300u16 {
            let mut bytes = vec![0; usize::from(seed) + 4];
            blake3::Hasher::new().update(&seed.to_be_bytes()).finalize_xof().fill(&mut bytes);
            // The headers of a TLS handshake record and of a ClientHello, so that the random body is parsed.
            let headers = [&[22, 3, 1][..], &(seed + 8).to_be_bytes(), &[1, 0], &(seed + 4).to_be_bytes()].concat();
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_u8(0).await.unwrap();
            socket.write_all(&[&headers[..usize::from(seed % 2) * headers.len()], &bytes].concat()).await.unwrap();
            // The node may already have reset the connection.
            let _ = socket.shutdown().await;
            let _ = socket.read_to_end(&mut Vec::new()).await;
        }
        let network = HostNetwork::new(&cluster.directory, CLIENT).unwrap();
        assert_eq!(call_node(&network, LOCAL, Service::Namespace).await, Ok("request".into()));
    });
}

#[test]
fn errors_tell_whether_a_request_can_have_been_executed() {
    run_test(async |cluster| {
        let client = HostNetwork::new(&cluster.directory, CLIENT).unwrap();
        assert_eq!(call_node(&client, LOCAL, Service::Namespace).await, Err(CallError::NotSent));
        let server = cluster.start_echo_node(LOCAL, Service::Namespace).await;
        wait_for_reply(&client, LOCAL, Service::Namespace).await;
        assert_eq!(call_node(&client, LOCAL, Service::Progress).await, Err(CallError::NotSent));
        server.register_handler(Service::Progress, Rc::new(drop));
        assert_eq!(call_node(&client, LOCAL, Service::Progress).await, Err(CallError::NoReply));

        let unanswered = RefCell::new(Vec::new());
        server.register_handler(Service::Progress, Rc::new(move |request| unanswered.borrow_mut().push(request)));
        let long_call = client.call(LOCAL.into(), Service::Progress, Bytes::new(), TIMEOUT);
        for caller in [&client, &server] {
            let short_call = caller.call(LOCAL.into(), Service::Progress, Bytes::new(), Duration::from_millis(20));
            assert_eq!(short_call.await, Err(CallError::NoReply));
        }
        drop(server);
        assert_eq!(long_call.await, Err(CallError::NoReply));

        let _server = cluster.start_echo_node(LOCAL, Service::Namespace).await;
        wait_for_reply(&client, LOCAL, Service::Namespace).await;
    });
}

#[test]
fn slow_handler_is_not_a_dead_connection() {
    run_test(async |cluster| {
        let server = HostNetwork::listen(&cluster.directory, LOCAL, Plane::Metadata).await.unwrap();
        let reply_late = |request: Request| {
            spawn_local(async {
                sleep(Duration::from_secs(6)).await;
                (request.responder)(Ok(request.payload));
            });
        };
        server.register_handler(Service::Namespace, Rc::new(reply_late));
        call_node(&HostNetwork::new(&cluster.directory, CLIENT).unwrap(), LOCAL, Service::Namespace).await.unwrap();
    });
}

#[test]
fn only_connections_between_sites_use_the_gateway() {
    run_test(async |mut cluster| {
        let gateway = start_gateway(&mut cluster).await;
        let _servers = join_all([LOCAL, REMOTE].map(|node| cluster.start_echo_node(node, Service::Chunk))).await;
        let [client, administrator] =
            [CLIENT, Identity::Administrator].map(|identity| HostNetwork::new(&cluster.directory, identity).unwrap());
        call_node(&client, LOCAL, Service::Chunk).await.unwrap();
        call_node(&administrator, REMOTE, Service::Chunk).await.unwrap();
        assert!(gateway.preambles.borrow().is_empty());
        for _ in 0..10 {
            call_node(&client, REMOTE, Service::Chunk).await.unwrap();
        }
        assert_eq!(gateway.preambles.take(), [GatewayPreamble { node: REMOTE, plane: Plane::Data }]);
    });
}

#[test]
fn chunk_transfers_open_further_connections_only_while_all_are_busy() {
    run_test(async |mut cluster| {
        let gateway = start_gateway(&mut cluster).await;
        let server = cluster.start_echo_node(REMOTE, Service::ChunkTransfer).await;
        let node = HostNetwork::new(&cluster.directory, Identity::Node(LOCAL)).unwrap();
        for _ in 0..10 {
            call_node(&node, REMOTE, Service::ChunkTransfer).await.unwrap();
        }
        assert_eq!(gateway.preambles.borrow().len(), 1);

        let requests = RefCell::new(Vec::new());
        server.register_handler(Service::ChunkTransfer, Rc::new(move |request| requests.borrow_mut().push(request)));
        let mut calls = Vec::new();
        while gateway.preambles.borrow().len() < 16 || calls.len() < 100 {
            assert!(calls.len() < 5000, "{} connections are open", gateway.preambles.borrow().len());
            calls.push(node.call(REMOTE.into(), Service::ChunkTransfer, "piece".into(), Duration::MAX));
            sleep(Duration::from_millis(5)).await;
        }
        assert_eq!(gateway.preambles.borrow().len(), 16);
    });
}

#[test]
fn only_the_connection_of_a_revocation_poll_to_another_site_closes_soon() {
    run_test(async |mut cluster| {
        let gateway = start_gateway(&mut cluster).await;
        let server = cluster.start_echo_node(REMOTE, Service::Namespace).await;
        server.register_handler(Service::Revocation, Rc::new(|request| (request.responder)(Ok(request.payload))));
        let client = HostNetwork::new(&cluster.directory, CLIENT).unwrap();
        for (delay_seconds, expected_new_connection_count) in [(0, 2), (4, 1)] {
            sleep(Duration::from_secs(delay_seconds)).await;
            for service in [Service::Namespace, Service::Revocation] {
                call_node(&client, REMOTE, service).await.unwrap();
            }
            assert_eq!(gateway.preambles.take().len(), expected_new_connection_count);
        }
    });
}

#[test]
fn stalled_connection_is_replaced() {
    run_test(async |mut cluster| {
        let gateway = start_gateway(&mut cluster).await;
        let server = cluster.start_echo_node(REMOTE, Service::Namespace).await;
        let has_received = Rc::new(Cell::new(false));
        let flag = has_received.clone();
        server.register_handler(Service::Progress, Rc::new(move |_| flag.set(true)));
        let client = HostNetwork::new(&cluster.directory, CLIENT).unwrap();
        call_node(&client, REMOTE, Service::Namespace).await.unwrap();

        gateway.stall.notify_waiters();
        assert_eq!(call_node(&client, REMOTE, Service::Namespace).await, Err(CallError::NoReply));
        wait_for_reply(&client, REMOTE, Service::Namespace).await;

        gateway.stall.notify_waiters();
        while !has_received.get() {
            client.send_message(REMOTE.into(), Service::Progress, Bytes::new());
            sleep(Duration::from_millis(50)).await;
        }
        assert_eq!(gateway.preambles.borrow().len(), 3);
    });
}

#[test]
fn full_send_queue_refuses_requests_of_its_own_connection_only() {
    run_test(async |cluster| {
        let server = cluster.start_echo_node(LOCAL, Service::Raft).await;
        server.register_handler(Service::RaftTransfer, Rc::new(|request| (request.responder)(Ok(Bytes::new()))));
        let sender = HostNetwork::new(&cluster.directory, Identity::Node(NEIGHBOR)).unwrap();
        let transfer = sender.call(LOCAL.into(), Service::RaftTransfer, vec![0; MAX_MESSAGE_BYTES].into(), TIMEOUT);
        let replies = [Service::RaftTransfer, Service::Raft]
            .map(|service| sender.call(LOCAL.into(), service, "x".into(), TIMEOUT));
        assert_eq!(join_all(replies).await, [Err(CallError::NotSent), Ok("x".into())]);
        transfer.await.unwrap();
        call_node(&sender, LOCAL, Service::RaftTransfer).await.unwrap();
    });
}

#[test]
fn a_process_whose_nodes_are_all_gone_finds_a_new_one_in_the_cluster_file() {
    run_on_runtime(async |runtime| {
        let (mut cluster, site) = (TestCluster::create(), LOCAL.site);
        let client = create_router(runtime.clone(), &cluster.directory, CLIENT).unwrap();
        let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, data_address] = listeners.map(|listener| listener.local_addr().unwrap().to_string());
        let config = NodeConfig {
            name: "austin-3".into(),
            address,
            data_address,
            data_directory: None,
            chunk_directories: Vec::new(),
            rack: None,
            reuses_addresses: false,
        };
        let node = cluster.directory.append_node(site, &config).unwrap();
        let network = HostNetwork::listen(&cluster.directory, node, Plane::Metadata).await.unwrap();
        let server = Membership::new(runtime, network, client.layout.clone());
        server.publish_map(site, Rc::new(SiteMap { version: 1, ..SiteMap::create_initial(&client.layout, site) }));
        server.serve_map(site);
        timeout(TEST_TIMEOUT, client.membership.wait_for_newer_map(site, 0)).await.unwrap();
    });
}

#[test]
fn a_node_finds_an_added_node_through_another_site_but_adopts_only_the_map_of_its_own() {
    run_on_runtime(async |runtime| {
        let (mut cluster, site) = (TestCluster::create(), LOCAL.site);
        let router = create_router(runtime.clone(), &cluster.directory, Identity::Node(LOCAL)).unwrap();
        let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, data_address] = listeners.map(|listener| listener.local_addr().unwrap().to_string());
        let config = NodeConfig {
            name: "austin-3".into(),
            address,
            data_address,
            data_directory: None,
            chunk_directories: Vec::new(),
            rack: None,
            reuses_addresses: false,
        };
        let path = cluster.directory.get_path().join(CLUSTER_FILE_NAME);
        let first_file = fs::read(&path).unwrap();
        let added_node = cluster.directory.append_node(site, &config).unwrap();
        let mut map = SiteMap::create_initial(&router.layout, site);
        map.nodes.push(NodeRecord { addresses: Some(config.get_addresses()), ..map.nodes[0].clone() });
        let mut servers = Vec::new();
        for (node, version) in [(added_node, 1), (REMOTE, 2)] {
            let network = HostNetwork::listen(&cluster.directory, node, Plane::Metadata).await.unwrap();
            let server = Membership::new(runtime.clone(), network, router.layout.clone());
            server.publish_map(site, Rc::new(SiteMap { version, ..map.clone() }));
            server.serve_map(node.site);
            servers.push(server);
        }
        fs::write(&path, first_file).unwrap();
        router.membership.serve_map(site);
        assert_eq!(timeout(TEST_TIMEOUT, router.membership.wait_for_newer_map(site, 0)).await.unwrap().version, 1);
    });
}
