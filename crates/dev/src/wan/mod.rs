//! The WAN emulator: one process that relays all TCP connections between sites. It needs no privileges.
//!
//! It is the gateway of every site, and holds the reservations of all ports of the cluster.

mod control;
mod emulator;
mod link;
mod relay;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
pub use control::{Request, send_request};
use pandofs_transport::SiteId;
use tokio::net::TcpSocket;

use self::emulator::Emulator;
use crate::ports::{reserve_ports, to_loopback_address};
use crate::state::State;

const LISTEN_BACKLOG: u32 = 4096;

/// Serves the local cluster in `directory` until the process is stopped.
pub fn run_emulator(directory: &Path) -> Result<()> {
    let State { settings, ports: preferred_ports, .. } = State::load(directory)?;
    let reservations = reserve_ports(settings.get_port_count(), &preferred_ports)?;
    let ports: Vec<u16> = reservations.iter().map(|reservation| reservation.port).collect();
    let gateway_ports = ports[..settings.get_total_site_count()].to_vec();
    let emulator = Arc::new(Emulator::new(settings, ports));
    // Relaying takes a few cores at most, and the nodes need the others.
    let thread_count = std::thread::available_parallelism()?.get().min(8);
    tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?.block_on(async {
        for (site, port) in (0..).map(SiteId).zip(gateway_ports) {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(to_loopback_address(port)).with_context(|| format!("cannot listen on port {port}"))?;
            tokio::spawn(emulator.clone().serve_gateway(site, socket.listen(LISTEN_BACKLOG)?));
        }
        control::serve_requests(directory, emulator).await
    })
}
