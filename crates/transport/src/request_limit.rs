//! Bounds the requests that a service has in progress.
//!
//! A request beyond the limit is refused at once and has no effect, and its sender repeats it after a delay. Nothing
//! queues for a permit, so the limit cannot deadlock. Requests that others wait for have their own limit, so that those
//! that wait cannot crowd them out: nodes are counted apart from clients, and long polls apart from other calls.

use std::cell::Cell;
use std::rc::Rc;

use crate::{MAX_MESSAGE_BYTES, Role};

/// Four clients at their own limit.
pub const MAX_CLIENT_REQUEST_COUNT: usize = 1 << 14;
/// One call of a client can cause several between nodes.
const MAX_NODE_REQUEST_COUNT: usize = 4 * MAX_CLIENT_REQUEST_COUNT;
const MAX_PAYLOAD_BYTES: usize = 4 * MAX_MESSAGE_BYTES;

#[derive(Default)]
struct Usage {
    request_count: Cell<usize>,
    payload_bytes: Cell<usize>,
}

#[derive(Default)]
pub struct RequestLimit {
    clients: Rc<Usage>,
    /// Includes administrators.
    nodes: Rc<Usage>,
}

/// Counts one request until it is dropped.
pub struct RequestPermit {
    usage: Rc<Usage>,
    payload_bytes: usize,
}

impl RequestLimit {
    pub fn try_admit_request(&self, role: Role, payload_bytes: usize) -> Option<RequestPermit> {
        let (usage, max_count) = match role {
            Role::Client { .. } => (&self.clients, MAX_CLIENT_REQUEST_COUNT),
            Role::Node(_) | Role::Administrator => (&self.nodes, MAX_NODE_REQUEST_COUNT),
        };
        if usage.request_count.get() == max_count || usage.payload_bytes.get() + payload_bytes > MAX_PAYLOAD_BYTES {
            return None;
        }
        usage.request_count.update(|count| count + 1);
        usage.payload_bytes.update(|count| count + payload_bytes);
        Some(RequestPermit { usage: usage.clone(), payload_bytes })
    }
}

impl Drop for RequestPermit {
    fn drop(&mut self) {
        self.usage.request_count.update(|count| count - 1);
        self.usage.payload_bytes.update(|count| count - self.payload_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_payloads_are_limited_by_their_bytes() {
        let limit = RequestLimit::default();
        let admit_request = || limit.try_admit_request(Role::Client { is_root_trusted: false }, MAX_MESSAGE_BYTES);
        let mut permits = Vec::from_iter(std::iter::from_fn(admit_request).take(100));
        assert_eq!(permits.len(), 4);
        permits.pop();
        assert!(admit_request().is_some());
    }
}
