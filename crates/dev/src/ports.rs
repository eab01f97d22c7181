//! Loopback ports that stay reserved while a cluster is up, even for a node that is stopped.
//!
//! Ports lie outside the kernel's ephemeral range, so no outgoing connection takes one. Among local clusters, a port
//! belongs to the process that holds the abstract Unix socket named after it, which the kernel releases on exit.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

use anyhow::{Context, Result};

const CANDIDATE_PORTS: RangeInclusive<u16> = 12000..=u16::MAX;

pub struct PortReservation {
    pub port: u16,
    _lock: UnixDatagram,
}

pub fn to_loopback_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// Reserves `port_count` ports. Each keeps its value in `preferred_ports` if that port is free.
pub fn reserve_ports(port_count: usize, preferred_ports: &[u16]) -> Result<Vec<PortReservation>> {
    let ephemeral_ports = read_ephemeral_ports().context("cannot read net.ipv4.ip_local_port_range")?;
    let kept: Vec<_> =
        (0..port_count).map(|index| preferred_ports.get(index).copied().and_then(reserve_port)).collect();
    let mut free = CANDIDATE_PORTS.filter(|port| !ephemeral_ports.contains(port)).filter_map(reserve_port);
    let reservations: Option<Vec<_>> =
        kept.into_iter().map(|reservation| reservation.or_else(|| free.next())).collect();
    reservations.with_context(|| {
        format!("cannot reserve {port_count} loopback ports outside the ephemeral range {ephemeral_ports:?}")
    })
}

fn reserve_port(port: u16) -> Option<PortReservation> {
    let lock_name = net::SocketAddr::from_abstract_name(format!("pandofs-port-{port}")).ok()?;
    let lock = UnixDatagram::bind_addr(&lock_name).ok()?;
    TcpListener::bind(to_loopback_address(port)).ok()?;
    Some(PortReservation { port, _lock: lock })
}

fn read_ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = text.split_whitespace().map(|bound| bound.parse().ok());
    Some(bounds.next()??..=bounds.next()??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preferred_ports_are_kept_unless_they_are_reserved_or_in_use() {
        let reserved = reserve_ports(1, &[]).unwrap();
        let listener = TcpListener::bind(to_loopback_address(0)).unwrap();
        let free_port = TcpListener::bind(to_loopback_address(0)).unwrap().local_addr().unwrap().port();
        let preferred = [reserved[0].port, listener.local_addr().unwrap().port(), free_port];

        let ports: Vec<u16> =
            reserve_ports(4, &preferred).unwrap().iter().map(|reservation| reservation.port).collect();

        assert_eq!(ports[2], free_port);
        for port in [ports[0], ports[1], ports[3]] {
            assert!(!preferred.contains(&port) && !read_ephemeral_ports().unwrap().contains(&port), "port {port}");
        }
    }
}
