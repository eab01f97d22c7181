//! A cluster directory of two sites on loopback ports.

use std::rc::Rc;

use pandofs_cluster_config::{ClusterConfig, ClusterDirectory, NodeConfig, SiteConfig};
use pandofs_runtime_host::HostNetwork;
use pandofs_transport::{Network, NodeId, Request, Service};
use tempfile::TempDir;
use tokio::net::TcpSocket;

pub struct TestCluster {
    pub directory: ClusterDirectory,
    _root: TempDir,
    /// Bound sockets that do not listen. They keep other programs off the ports, but not a node.
    _reservations: Vec<TcpSocket>,
}

impl TestCluster {
    pub fn create() -> Self {
        let mut reservations = Vec::new();
        let mut reserve_address = || {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            reservations.push_mut(socket).local_addr().unwrap().to_string()
        };
        let sites = ["austin", "munich"].map(|site| {
            let nodes = (0..3).map(|index| NodeConfig {
                name: format!("{site}-{index}"),
                address: reserve_address(),
                data_address: reserve_address(),
                data_directory: None,
                chunk_directories: Vec::new(),
                rack: None,
                reuses_addresses: false,
            });
            SiteConfig { name: site.into(), gateway: None, is_added: false, nodes: nodes.collect() }
        });
        let root = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::initialize(root.path(), &ClusterConfig::new(sites.into())).unwrap();
        Self { directory, _root: root, _reservations: reservations }
    }

    /// Serves the plane of `service`, and answers each request for `service` with its payload.
    pub async fn start_echo_node(&self, node: NodeId, service: Service) -> Rc<HostNetwork> {
        let network = HostNetwork::listen(&self.directory, node, service.get_plane()).await.unwrap();
        network.register_handler(service, Rc::new(|request: Request| (request.responder)(Ok(request.payload))));
        network
    }
}
