//! The links between all sites, and the gateways that route connections onto them.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pandofs_runtime_host::GatewayPreamble;
use pandofs_transport::SiteId;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::Request;
use super::link::Link;
use super::relay::{POOL_BYTES, relay_connection};
use crate::ports::to_loopback_address;
use crate::settings::Settings;

const PREAMBLE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct Emulator {
    pub ports: Vec<u16>,
    settings: Settings,
    /// Keyed by source and destination.
    links: BTreeMap<(SiteId, SiteId), Link>,
    faults: Mutex<Faults>,
    pool: Semaphore,
}

#[derive(Default)]
struct Faults {
    groups: Vec<Vec<SiteId>>,
    cuts: Vec<(SiteId, SiteId)>,
}

impl Faults {
    fn is_cut(&self, source: SiteId, destination: SiteId) -> bool {
        let find_group = |site| self.groups.iter().position(|group| group.contains(&site));
        find_group(source) != find_group(destination)
            || self.cuts.iter().any(|&cut| cut == (source, destination) || cut == (destination, source))
    }
}

impl Emulator {
    pub fn new(settings: Settings, ports: Vec<u16>) -> Self {
        let (sites, conditions) = (settings.to_layout().list_sites(), &settings.conditions);
        let pairs = sites.clone().flat_map(|source| sites.clone().map(move |destination| (source, destination)));
        let create_link = |((source, destination), seed)| {
            ((source, destination), Link::new(conditions.get_round_trip_time(source, destination), conditions, seed))
        };
        let links = pairs.zip(0..).map(create_link).collect();
        Self { ports, settings, links, faults: Mutex::default(), pool: Semaphore::new(POOL_BYTES) }
    }

    pub fn apply_request(&self, request: Request) {
        tracing::info!(?request, "control request");
        let mut faults = self.faults.lock().expect("no holder of the lock panics");
        match request {
            Request::GetPorts => {}
            Request::Partition(groups) => faults.groups = groups,
            Request::Cut(first, second) if faults.cuts.contains(&(first, second)) => {}
            Request::Cut(first, second) => faults.cuts.push((first, second)),
            Request::Heal => *faults = Faults::default(),
        }
        // Links are cut before others are restored, so that no site is connected to both sides in between.
        for is_cut in [true, false] {
            let links = self.links.iter().filter(|&(&(from, to), _)| faults.is_cut(from, to) == is_cut);
            links.for_each(|(_, link)| link.is_cut.send_modify(|value| *value = is_cut));
        }
    }

    /// Relays the connections that `site` opens to other sites. Never returns.
    pub async fn serve_gateway(self: Arc<Self>, site: SiteId, listener: TcpListener) {
        loop {
            let (stream, emulator) = (retry_accept(|| listener.accept()).await, self.clone());
            tokio::spawn(async move {
                if let Err(error) = emulator.route_connection(site, stream).await {
                    tracing::debug!(?site, %error, "connection closed");
                }
            });
        }
    }

    async fn route_connection(&self, source: SiteId, mut stream: TcpStream) -> io::Result<()> {
        let mut bytes = [0; GatewayPreamble::LENGTH];
        timeout(PREAMBLE_TIMEOUT, stream.read_exact(&mut bytes)).await??;
        let find_route =
            |GatewayPreamble { node, plane }| Some((node.site, self.settings.find_port_index(node, plane)?));
        let (destination, port_index) = GatewayPreamble::decode(&bytes)
            .and_then(find_route)
            .ok_or_else(|| io::Error::other(format!("preamble {bytes:02x?} names no node of this cluster")))?;
        let (forward_link, backward_link) = (&self.links[&(source, destination)], &self.links[&(destination, source)]);
        let address = to_loopback_address(self.ports[port_index]);
        relay_connection(stream, address, forward_link, backward_link, &self.pool).await
    }
}

/// `accept` fails while the process is out of file descriptors, and recovers when connections close.
pub async fn retry_accept<S, A, F: Future<Output = io::Result<(S, A)>>>(accept: impl Fn() -> F) -> S {
    loop {
        match accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}
