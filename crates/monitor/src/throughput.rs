//! The rate at which file data crosses a link, and the time that its backlog needs.

use pandofs_server::NodeStatus;
use pandofs_transport::SiteId;

/// The sum over the nodes of a receiving site, or `None` if none has answered.
pub(crate) fn sum_throughput(statuses: &[Option<NodeStatus>], origin: SiteId) -> Option<u64> {
    let links = statuses.iter().flatten().flat_map(|status| &status.links).filter(|link| link.origin == origin);
    links.map(|link| link.bytes_per_second).reduce(u64::saturating_add)
}

/// `None` if a value is unknown, or if a backlog does not move.
pub(crate) fn estimate_drain_seconds(backlog_bytes: Option<u64>, bytes_per_second: Option<u64>) -> Option<f64> {
    match backlog_bytes? {
        0 => Some(0.0),
        byte_count => bytes_per_second.filter(|&rate| rate > 0).map(|rate| byte_count as f64 / rate as f64),
    }
}
