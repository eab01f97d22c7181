//! The emulator on real sockets. Elapsed times are checked only against lower bounds.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pandofs_runtime_host::GatewayPreamble;
use pandofs_transport::{NodeId, Plane, SiteId};
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::emulator::Emulator;
use super::{Request, control, send_request};
use crate::poll::poll_until;
use crate::ports::to_loopback_address;
use crate::settings::{Conditions, MAX_ADDED_NODE_COUNT, Settings};

const AUSTIN: SiteId = SiteId(0);
const MUNICH: SiteId = SiteId(1);
const BENGALURU: SiteId = SiteId(2);
const IDEAL: Conditions =
    Conditions { has_delay: false, round_trip_milliseconds: None, loss_percent: 0.0, megabits_per_second: None };
/// How long a test observes that nothing happens.
const SILENCE: Duration = Duration::from_millis(150);

/// Three sites, in which every node has the address of `server`.
struct Network {
    emulator: Arc<Emulator>,
    gateways: Vec<SocketAddr>,
    server: TcpListener,
}

impl Network {
    async fn start(conditions: Conditions) -> Self {
        let settings = Settings { site_count: 3, conditions, ..Settings::default() };
        let server = TcpListener::bind(to_loopback_address(0)).await.unwrap();
        let ports = vec![server.local_addr().unwrap().port(); settings.get_port_count()];
        let (emulator, mut gateways) = (Arc::new(Emulator::new(settings, ports)), Vec::new());
        for site in [AUSTIN, MUNICH, BENGALURU] {
            let listener = TcpListener::bind(to_loopback_address(0)).await.unwrap();
            gateways.push(listener.local_addr().unwrap());
            tokio::spawn(emulator.clone().serve_gateway(site, listener));
        }
        Self { emulator, gateways, server }
    }

    async fn dial_node(&self, source: SiteId, node: NodeId) -> TcpStream {
        let mut stream = TcpStream::connect(self.gateways[source.to_index()]).await.unwrap();
        stream.write_all(&GatewayPreamble { node, plane: Plane::Data }.encode()).await.unwrap();
        stream
    }

    async fn connect_sites(&self, source: SiteId, site: SiteId) -> (TcpStream, TcpStream) {
        (self.dial_node(source, NodeId { site, index: 0 }).await, self.server.accept().await.unwrap().0)
    }
}

/// Sends `byte_count` random bytes and a close, and checks that exactly those arrive.
async fn transfer_bytes(sender: &mut TcpStream, receiver: &mut TcpStream, byte_count: usize) {
    let (mut sent, mut received) = (vec![0; byte_count], Vec::new());
    rand_pcg::Pcg64Mcg::seed_from_u64(1).fill_bytes(&mut sent);
    let send = async { sender.write_all(&sent).await.and(sender.shutdown().await) };
    tokio::try_join!(send, receiver.read_to_end(&mut received)).unwrap();
    assert!(sent == received, "sent {byte_count} bytes, and received {} others", received.len());
}

async fn assert_silent(stream: &mut TcpStream) {
    let result = timeout(SILENCE, stream.read(&mut [0])).await;
    assert!(result.is_err(), "a read returned {result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_larger_than_the_window_arrive_intact_in_both_directions() {
    let network = Network::start(Conditions { has_delay: true, loss_percent: 0.1, ..IDEAL }).await;
    let (mut client, mut server) = network.connect_sites(AUSTIN, MUNICH).await;
    transfer_bytes(&mut client, &mut server, 100 << 20).await;
    transfer_bytes(&mut server, &mut client, 1 << 20).await;
}

#[tokio::test]
async fn an_exchange_takes_the_round_trip_time() {
    let network = Network::start(Conditions { has_delay: true, ..IDEAL }).await;
    let (mut client, mut server) = network.connect_sites(AUSTIN, BENGALURU).await;
    let start = Instant::now();
    transfer_bytes(&mut client, &mut server, 1).await;
    transfer_bytes(&mut server, &mut client, 1).await;
    assert!(start.elapsed() >= Duration::from_millis(250));
}

#[tokio::test]
async fn connections_share_the_bandwidth_of_their_link() {
    let network = Network::start(Conditions { megabits_per_second: Some(16), ..IDEAL }).await;
    let (mut first, mut second) =
        (network.connect_sites(AUSTIN, MUNICH).await, network.connect_sites(MUNICH, AUSTIN).await);
    let start = Instant::now();
    tokio::join!(
        transfer_bytes(&mut first.0, &mut first.1, 500_000),
        transfer_bytes(&mut second.1, &mut second.0, 500_000)
    );
    assert!(start.elapsed() >= Duration::from_millis(500));
}

#[tokio::test]
async fn nothing_crosses_a_cut_until_it_heals() {
    let network = Network::start(Conditions { has_delay: true, ..IDEAL }).await;
    let (mut client, mut server) = network.connect_sites(AUSTIN, MUNICH).await;
    let (mut other_client, mut other_server) = network.connect_sites(AUSTIN, BENGALURU).await;
    client.write_u8(1).await.unwrap();
    tokio::task::yield_now().await;
    network.emulator.apply_request(Request::Cut(MUNICH, AUSTIN));
    server.write_u8(2).await.unwrap();
    let _pending = network.dial_node(AUSTIN, NodeId { site: MUNICH, index: 1 }).await;

    transfer_bytes(&mut other_client, &mut other_server, 100).await;
    assert_silent(&mut server).await;
    assert_silent(&mut client).await;
    assert!(timeout(SILENCE, network.server.accept()).await.is_err());

    network.emulator.apply_request(Request::Heal);
    assert_eq!((server.read_u8().await.unwrap(), client.read_u8().await.unwrap()), (1, 2));
    network.server.accept().await.unwrap();
}

#[tokio::test]
async fn a_partition_replaces_the_previous_one() {
    let network = Network::start(IDEAL).await;
    let (mut client, mut server) = network.connect_sites(MUNICH, BENGALURU).await;
    network.emulator.apply_request(Request::Partition(vec![vec![AUSTIN, MUNICH], vec![BENGALURU]]));
    client.write_u8(1).await.unwrap();
    assert_silent(&mut server).await;

    network.emulator.apply_request(Request::Partition(vec![vec![AUSTIN]]));
    assert_eq!(server.read_u8().await.unwrap(), 1);
}

#[tokio::test]
async fn a_receiver_that_does_not_read_blocks_only_its_sender() {
    let network = Network::start(IDEAL).await;
    let (mut blocked, _idle_server) = network.connect_sites(AUSTIN, MUNICH).await;
    let (block, mut mebibyte_count) = (vec![0; 1 << 20], 0);
    while timeout(SILENCE, blocked.write_all(&block)).await.is_ok() {
        mebibyte_count += 1;
        assert!(mebibyte_count < 200, "the emulator buffers without bound");
    }
    let (mut client, mut server) = network.connect_sites(AUSTIN, MUNICH).await;
    transfer_bytes(&mut client, &mut server, 1 << 20).await;
}

#[tokio::test]
async fn a_connection_to_an_unknown_node_is_closed() {
    let network = Network::start(IDEAL).await;
    // Lower indexes have ports, which are reserved for nodes that are added later.
    let index = Settings::default().node_count + MAX_ADDED_NODE_COUNT;
    for node in [NodeId { site: SiteId(3), index: 0 }, NodeId { site: MUNICH, index }] {
        let mut stream = network.dial_node(AUSTIN, node).await;
        let byte_count = timeout(Duration::from_secs(30), stream.read(&mut [0])).await.expect("the gateway closes");
        assert_eq!(byte_count.unwrap(), 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_control_socket_works_in_a_directory_with_a_long_path() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("d".repeat(200));
    std::fs::create_dir(&directory).unwrap();
    let network = Network::start(IDEAL).await;
    let (mut client, mut server) = network.connect_sites(AUSTIN, MUNICH).await;
    let (served_directory, emulator) = (directory.clone(), network.emulator.clone());
    tokio::spawn(async move { control::serve_requests(&served_directory, emulator).await });
    assert!(poll_until(Duration::from_secs(30), || send_request(&directory, &Request::GetPorts).is_ok()));

    assert_eq!(send_request(&directory, &Request::Cut(AUSTIN, MUNICH)).unwrap(), network.emulator.ports);
    client.write_u8(1).await.unwrap();
    assert_silent(&mut server).await;
}
