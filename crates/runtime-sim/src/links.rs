//! Delay, loss, bandwidth and partitions between locations.

use std::collections::BTreeMap;
use std::time::Duration;

use pandofs_transport::{NodeId, Plane, Service, SiteId};

/// The headers of the frame, TLS, TCP and IP.
const MESSAGE_OVERHEAD_BYTES: u64 = 90;

/// What happens to each message on a link. Loss, duplication and reordering are off by default.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkConditions {
    /// The minimum one-way delay.
    pub delay: Duration,
    /// The maximum of a uniformly distributed additional delay, which does not reorder messages.
    pub jitter: Duration,
    pub loss_probability: f64,
    /// The probability that a request is executed a second time. The second reply is discarded.
    pub duplication_probability: f64,
    /// The probability that later messages can overtake a message.
    pub reordering_probability: f64,
}

impl LinkConditions {
    /// The default within a site.
    pub const LAN: Self = Self::with_delay(Duration::from_micros(100), Duration::from_micros(200));
    /// The default between sites.
    pub const WAN: Self = Self::with_delay(Duration::from_millis(60), Duration::from_millis(10));

    pub const fn with_delay(delay: Duration, jitter: Duration) -> Self {
        Self { delay, jitter, loss_probability: 0.0, duplication_probability: 0.0, reordering_probability: 0.0 }
    }
}

/// A set of processes at one end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// Every process, including administrators.
    Any,
    /// The nodes and clients of a site.
    Site(SiteId),
    Clients(SiteId),
    Node(NodeId),
}

impl From<SiteId> for Endpoint {
    fn from(site: SiteId) -> Self {
        Self::Site(site)
    }
}

impl From<NodeId> for Endpoint {
    fn from(node: NodeId) -> Self {
        Self::Node(node)
    }
}

impl Endpoint {
    fn get_site(self) -> Option<SiteId> {
        match self {
            Self::Any => None,
            Self::Site(site) | Self::Clients(site) | Self::Node(NodeId { site, .. }) => Some(site),
        }
    }

    fn contains(self, other: Self) -> bool {
        match self {
            Self::Any => true,
            Self::Site(site) => other.get_site() == Some(site),
            Self::Clients(_) | Self::Node(_) => self == other,
        }
    }
}

/// The traffic from one site to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WanTraffic {
    pub byte_count: u64,
    /// The longest time that a message has waited for those before it.
    pub max_queueing_delay: Duration,
}

/// One direction between two sites: a first-in, first-out queue that all their nodes share.
#[derive(Default)]
pub(crate) struct WanQueue {
    idle_time: Duration,
    pub traffic: WanTraffic,
}

/// The state of all links. A process is identified by the smallest [`Endpoint`] that contains it.
pub(crate) struct Links {
    pub lan: LinkConditions,
    pub wan: LinkConditions,
    /// Pairs of source and destination.
    pub blocked: Vec<(Endpoint, Endpoint)>,
    /// Like `blocked`, but replies pass.
    pub blocked_requests: Vec<(Endpoint, Endpoint)>,
    pub drops_wan_file_data: bool,
    pub wan_megabits_per_second: Option<u32>,
    /// Keyed by source and destination.
    pub wan_queues: BTreeMap<(SiteId, SiteId), WanQueue>,
    pub message_counts: BTreeMap<Service, u64>,
}

impl Default for Links {
    fn default() -> Self {
        Self {
            lan: LinkConditions::LAN,
            wan: LinkConditions::WAN,
            blocked: Vec::new(),
            blocked_requests: Vec::new(),
            drops_wan_file_data: false,
            wan_megabits_per_second: None,
            wan_queues: BTreeMap::new(),
            message_counts: BTreeMap::new(),
        }
    }
}

impl Links {
    pub fn get_conditions(&self, source: Endpoint, destination: Endpoint) -> LinkConditions {
        match source.get_site().zip(destination.get_site()) {
            _ if is_loopback(source, destination) => {
                LinkConditions::with_delay(Duration::from_micros(1), Duration::ZERO)
            }
            Some((source, destination)) if source != destination => self.wan,
            _ => self.lan,
        }
    }

    /// Queues a message with `payload_bytes` at `now`, and returns when its last byte leaves `source`.
    pub fn schedule_departure(
        &mut self,
        source: Endpoint,
        destination: Endpoint,
        payload_bytes: usize,
        now: Duration,
    ) -> Duration {
        let Some(sites) = source.get_site().zip(destination.get_site()).filter(|(first, second)| first != second)
        else {
            return now;
        };
        let (queue, byte_count) =
            (self.wan_queues.entry(sites).or_default(), payload_bytes as u64 + MESSAGE_OVERHEAD_BYTES);
        let transmission_nanoseconds =
            self.wan_megabits_per_second.map_or(0, |rate| byte_count * 8000 / u64::from(rate));
        queue.traffic.byte_count += byte_count;
        queue.traffic.max_queueing_delay = queue.traffic.max_queueing_delay.max(queue.idle_time.saturating_sub(now));
        queue.idle_time = queue.idle_time.max(now) + Duration::from_nanos(transmission_nanoseconds);
        queue.idle_time
    }

    pub fn count_message(&mut self, source: Endpoint, destination: Endpoint, service: Service) {
        *self.message_counts.entry(service).or_default() += u64::from(!is_loopback(source, destination));
    }

    pub fn is_dropped(&self, source: Endpoint, destination: Endpoint, plane: Plane) -> bool {
        let sites = source.get_site().zip(destination.get_site());
        self.drops_wan_file_data && plane == Plane::Data && sites.is_some_and(|(first, second)| first != second)
    }

    pub fn is_request_blocked(&self, source: Endpoint, destination: Endpoint) -> bool {
        !is_loopback(source, destination)
            && self.blocked_requests.iter().any(|blocked| blocked.0.contains(source) && blocked.1.contains(destination))
    }

    pub fn is_blocked(&self, source: Endpoint, destination: Endpoint) -> bool {
        !is_loopback(source, destination)
            && self.blocked.iter().any(|blocked| blocked.0.contains(source) && blocked.1.contains(destination))
    }
}

fn is_loopback(source: Endpoint, destination: Endpoint) -> bool {
    matches!(source, Endpoint::Node(_)) && source == destination
}
