//! The production [`Network`]: the choice of a connection for each request.

use std::cell::RefCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_cluster_config::{ClusterConfig, ClusterDirectory};
use pandofs_runtime::{HashMap, LocalBoxFuture};
use pandofs_transport::{
    CallError, Handler, LoopAddress, MAX_MESSAGE_BYTES, MapCache, Network, NodeAddresses, NodeId, Plane, ProtocolGate,
    Role, Service, SiteId,
};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::busy_polling::find_hint_hop_count;
use crate::calls::PendingCalls;
use crate::connect_limit::ConnectLimit;
use crate::dispatch::Dispatcher;
use crate::frame::{Frame, Reply};
use crate::handshake::Handshaker;
use crate::listener::{accept_connections, bind_listener, serve_connections};
use crate::loopback::{LoopQueues, Loopback};
use crate::peer::{Peer, Route};
use crate::{GatewayPreamble, HostError};

/// One TCP connection does not fill a long or lossy link, so file data between two nodes is spread over up to this many.
const MAX_STRIPE_COUNT: u8 = 16;
/// A connection whose oldest call is older than this has been slowed by loss, and gets fewer calls.
const USUAL_TRANSFER_LATENCY: Duration = Duration::from_millis(400);
const LAN_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Longer, because a new connection to another site costs three round trips of the WAN.
const WAN_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Each poll goes to a random node of the cluster, so connections that stayed open would accumulate.
const REVOCATION_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A request that the kernel retransmits after a longer outage could take effect after its sender has lost a lock.
const LAN_DELIVERY_TIMEOUT: Duration = Duration::from_secs(4);

/// Who a process is and where it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    Node(NodeId),
    Client {
        site: SiteId,
        is_root_trusted: bool,
    },
    /// Belongs to no site, and so uses no gateway.
    Administrator,
}

impl Identity {
    pub(crate) fn get_role(self) -> Role {
        match self {
            Self::Node(node) => Role::Node(node),
            Self::Client { is_root_trusted, .. } => Role::Client { is_root_trusted },
            Self::Administrator => Role::Administrator,
        }
    }

    pub(crate) fn get_site(self) -> Option<SiteId> {
        match self {
            Self::Node(NodeId { site, .. }) | Self::Client { site, .. } => Some(site),
            Self::Administrator => None,
        }
    }
}

/// Distinguishes the connections to one event loop.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Channel {
    Metadata,
    /// Keeps snapshots from delaying Raft heartbeats.
    RaftTransfer,
    WanRevocation,
    Data,
    /// Carries the calls of [`Network::call_bulk`].
    Bulk,
    /// Keeps file data from delaying the pings that tell whether its sender is alive.
    ChunkTransfer {
        stripe: u8,
    },
}

/// Must be used within [`run_on_runtime`](crate::run_on_runtime). Dropping it closes its sockets.
pub struct HostNetwork {
    cluster_path: PathBuf,
    config: ClusterConfig,
    map_cache: MapCache,
    identity: Identity,
    handshaker: Rc<Handshaker>,
    dispatcher: Rc<Dispatcher>,
    loopback: Option<Rc<Loopback>>,
    peers: RefCell<HashMap<(LoopAddress, Channel), Rc<Peer>>>,
    connect_limits: RefCell<HashMap<SiteId, Rc<ConnectLimit>>>,
    tasks: RefCell<JoinSet<()>>,
}

impl HostNetwork {
    /// A network that only sends requests.
    pub fn new(cluster: &ClusterDirectory, identity: Identity) -> Result<Rc<Self>, HostError> {
        Self::create_unbound(cluster, identity).map(Rc::new)
    }

    /// The network of `node`, which also serves `plane` with one event loop, on the address in the cluster file.
    pub async fn listen(cluster: &ClusterDirectory, node: NodeId, plane: Plane) -> Result<Rc<Self>, HostError> {
        Self::listen_on_loop(cluster, node, plane, LoopQueues::create_connected(1).remove(0)).await
    }

    /// Like [`Self::listen`], for the one of several event loops that has `queues`. The first one owns the address.
    pub async fn listen_on_loop(
        cluster: &ClusterDirectory,
        node: NodeId,
        plane: Plane,
        queues: LoopQueues,
    ) -> Result<Rc<Self>, HostError> {
        let LoopQueues { loop_index, message_senders, messages, socket_senders, sockets } = queues;
        let mut network = Self::create_unbound(cluster, Identity::Node(node))?;
        if loop_index == 0 {
            let address = cluster.get_config().find_address(node, plane).expect("node is in the cluster file");
            let listener = bind_listener(address).await;
            let listener = listener.map_err(|cause| HostError::Listen { address: address.into(), cause })?;
            network.spawn_task(accept_connections(listener, socket_senders));
        }
        network.spawn_task(serve_connections(
            sockets,
            loop_index,
            network.handshaker.clone(),
            network.dispatcher.clone(),
        ));

        let address = LoopAddress { node, loop_index };
        let loopback = Rc::new(Loopback { address, plane, senders: message_senders, calls: PendingCalls::default() });
        network.loopback = Some(loopback.clone());
        network.spawn_task(loopback.clone().serve_messages(messages, network.dispatcher.clone()));
        network.spawn_task(async move { loopback.calls.expire_calls().await });
        Ok(Rc::new(network))
    }

    fn create_unbound(cluster: &ClusterDirectory, identity: Identity) -> Result<Self, HostError> {
        let map_cache = MapCache::default();
        map_cache.set_listed_nodes(cluster.get_config().list_nodes().map(|(node, _)| node));
        Ok(Self {
            cluster_path: cluster.get_path().into(),
            config: cluster.get_config().clone(),
            map_cache,
            identity,
            handshaker: Rc::new(Handshaker::new(cluster, identity.get_role())?),
            dispatcher: Rc::default(),
            loopback: None,
            peers: RefCell::default(),
            connect_limits: RefCell::default(),
            tasks: RefCell::default(),
        })
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        self.tasks.borrow_mut().spawn_local(crate::turns::measure_turns(task));
    }

    /// This process's site, if `node` is at another one.
    fn find_wan_source(&self, node: NodeId) -> Option<SiteId> {
        self.identity.get_site().filter(|&site| site != node.site)
    }

    fn select_channel(&self, node: NodeId, service: Service) -> Channel {
        match service.get_plane() {
            Plane::Metadata if service == Service::RaftTransfer => Channel::RaftTransfer,
            Plane::Metadata if service == Service::Revocation && self.find_wan_source(node).is_some() => {
                Channel::WanRevocation
            }
            Plane::Metadata => Channel::Metadata,
            Plane::Data => Channel::Data,
        }
    }

    /// The open connection on which a call is expected to end first. If that one is busy, further ones are opened for later
    /// calls, so their number can double in the time of a handshake.
    fn select_stripe(&self, destination: LoopAddress) -> Option<Rc<Peer>> {
        let find_stripe = |stripe| self.find_peer(destination, Channel::ChunkTransfer { stripe }, Plane::Data);
        let (mut open_peers, mut closed_stripes) = (Vec::new(), Vec::new());
        for stripe in 0..MAX_STRIPE_COUNT {
            match self.peers.borrow().get(&(destination, Channel::ChunkTransfer { stripe })) {
                Some(peer) if peer.is_connected() => open_peers.push(peer.clone()),
                _ => closed_stripes.push(stripe),
            }
        }
        let get_cost = |peer: &&Rc<Peer>| {
            let (call_count, age) = peer.calls.get_backlog();
            age.max(USUAL_TRANSFER_LATENCY) * (call_count as u32 + 1)
        };
        let Some(peer) = open_peers.iter().min_by_key(get_cost) else { return find_stripe(0) };
        if !peer.calls.is_empty() {
            let new_peers = closed_stripes.into_iter().take(open_peers.len()).filter_map(find_stripe);
            new_peers.for_each(|peer| peer.request_connection());
        }
        Some(peer.clone())
    }

    fn select_peer(&self, destination: LoopAddress, service: Service, is_bulk: bool) -> Option<Rc<Peer>> {
        match service {
            Service::ChunkTransfer => self.select_stripe(destination),
            _ if is_bulk && service.get_plane() == Plane::Data => {
                self.find_peer(destination, Channel::Bulk, Plane::Data)
            }
            _ => self.find_peer(destination, self.select_channel(destination.node, service), service.get_plane()),
        }
    }

    /// `None` if the node is neither in the cluster file nor in a known map, or another has its address.
    fn find_peer(&self, destination: LoopAddress, channel: Channel, plane: Plane) -> Option<Rc<Peer>> {
        let (node, key) = (destination.node, (destination, channel));
        let known_peer = self.peers.borrow().get(&key).cloned();
        if known_peer.as_ref().is_some_and(|peer| peer.is_connected()) {
            return known_peer;
        } else if known_peer.is_none() && self.config.is_replaced(node) {
            return None;
        }
        let mapped = self.map_cache.find_addresses(node);
        let address = self.config.find_address(node, plane).or_else(|| Some(mapped.as_ref()?.get_address(plane)))?;
        // A repeated `node add` can correct an address.
        if known_peer.as_ref().is_some_and(|peer| peer.address == address) {
            return known_peer;
        }
        let gateway = self.find_wan_source(node).and_then(|site| self.config.sites[site.to_index()].gateway.as_deref());
        let preamble = gateway.map(|_| GatewayPreamble { node, plane });
        let idle_timeout = match key {
            (_, Channel::WanRevocation) => REVOCATION_IDLE_TIMEOUT,
            _ if self.find_wan_source(node).is_some() => WAN_IDLE_TIMEOUT,
            _ => LAN_IDLE_TIMEOUT,
        };
        let node_name = self.config.find_node(node).map_or_else(|| format!("{node:?}"), |entry| entry.name.clone());
        let connect_limit = match self.find_wan_source(node) {
            Some(_) => self.connect_limits.borrow_mut().entry(node.site).or_default().clone(),
            None => Rc::default(),
        };
        let route = Route {
            destination,
            node_name,
            address: gateway.unwrap_or(address).into(),
            preamble,
            is_bulk: channel == Channel::Bulk,
            idle_timeout,
            delivery_timeout: Some(LAN_DELIVERY_TIMEOUT)
                .filter(|_| self.find_wan_source(node).is_none() && channel != Channel::Bulk),
            connect_limit,
        };

        let (peer, handshaker) = (Rc::new(Peer::new(address)), self.handshaker.clone());
        let (connector, timer) = (peer.clone(), peer.clone());
        self.spawn_task(async move { connector.maintain_connection(handshaker, route).await });
        self.spawn_task(async move { timer.calls.expire_calls().await });
        self.peers.borrow_mut().insert(key, peer.clone());
        Some(peer)
    }

    /// `call` is the timeout and the destination of the reply, if one is expected.
    fn send_request(
        &self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        is_bulk: bool,
        call: Option<(Duration, oneshot::Sender<Reply>)>,
    ) -> Result<(), CallError> {
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(CallError::Rejected);
        }
        let register_call = |calls: &PendingCalls| match call {
            None => Ok(None),
            Some(_) if calls.is_full() => Err(CallError::NotSent),
            Some((timeout, sender)) => Ok(Some(calls.insert_call(timeout, sender))),
        };
        if let Some(loopback) = &self.loopback
            && (loopback.address.node, loopback.plane) == (destination.node, service.get_plane())
        {
            return loopback.send_request(destination.loop_index, service, payload, register_call);
        }
        let peer = self
            .select_peer(destination, service, is_bulk)
            .filter(|peer| peer.admit_request())
            .ok_or(CallError::NotSent)?;
        let call = register_call(&peer.calls)?;
        if let Some(hop_count) = find_hint_hop_count()
            && matches!(service, Service::Namespace | Service::Transaction | Service::Raft)
            && self.identity.get_site() == Some(destination.node.site)
            && self.get_protocol_gate().is_open()
        {
            peer.queue.push_frame(Frame::PollingHint { hop_count });
        }
        peer.queue.push_frame(Frame::Request { call, service, payload });
        Ok(())
    }

    fn start_call(
        &self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        is_bulk: bool,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Reply> {
        let (sender, receiver) = oneshot::channel();
        match self.send_request(destination, service, payload, is_bulk, Some((timeout, sender))) {
            Ok(()) => Box::pin(async { receiver.await.unwrap_or(Err(CallError::NoReply)) }),
            // Yielding keeps a caller that retries at once from starving the event loop.
            Err(error) => Box::pin(async move {
                tokio::task::yield_now().await;
                Err(error)
            }),
        }
    }
}

impl Network for HostNetwork {
    fn call(
        &self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Reply> {
        self.start_call(destination, service, payload, false, timeout)
    }

    fn call_bulk(
        &self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Reply> {
        self.start_call(destination, service, payload, true, timeout)
    }

    fn send_message(&self, destination: LoopAddress, service: Service, payload: Bytes) {
        let _ = self.send_request(destination, service, payload, false, None);
    }

    fn prepare_connection(&self, destination: LoopAddress) {
        self.find_peer(destination, Channel::Metadata, Plane::Metadata).inspect(|peer| peer.request_connection());
    }

    fn register_handler(&self, service: Service, handler: Handler) {
        self.dispatcher.register_handler(service, handler);
    }

    fn get_map_cache(&self) -> &MapCache {
        &self.map_cache
    }

    fn get_protocol_gate(&self) -> &ProtocolGate {
        &self.handshaker.protocol_gate
    }

    fn load_listed_nodes(&self) -> LocalBoxFuture<'static, Vec<(NodeId, NodeAddresses)>> {
        let (path, layout) = (self.cluster_path.clone(), self.config.to_layout());
        // A file that is missing, half copied or of another cluster adds no node.
        let load_nodes = move || {
            let cluster =
                ClusterDirectory::load(&path).ok().filter(|cluster| cluster.get_layout().is_extension_of(&layout))?;
            let nodes = layout.list_sites().flat_map(|site| cluster.get_config().list_site_nodes(site));
            Some(nodes.map(|(node, config)| (node, config.get_addresses())).collect())
        };
        Box::pin(async { tokio::task::spawn_blocking(load_nodes).await.ok().flatten().unwrap_or_default() })
    }

    fn get_certificate_expiry(&self) -> Option<u64> {
        self.handshaker.key.get_expiry()
    }
}
