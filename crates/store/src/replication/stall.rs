//! Relays for an origin that answers, but whose streams have stopped, as when one of its shards has no quorum.

use std::time::Duration;

use pandofs_transport::SiteId;

/// One more site is asked after each such time without progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Relays expire, because nothing else shows that the origin's own streams have resumed.
const RELAY_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Stall {
    received: u64,
    /// The time of the last progress, or of the last request if that is later.
    change_time: Duration,
    request_time: Duration,
    relays: Vec<SiteId>,
}

impl Stall {
    /// Returns the sites to ask. `holders` are those that have merged more of the origin than `received`.
    pub fn select_relays(&mut self, now: Duration, received: u64, holders: &[SiteId]) -> &[SiteId] {
        self.relays.retain(|relay| holders.contains(relay));
        if received != self.received || holders.is_empty() || self.change_time.is_zero() {
            (self.received, self.change_time) = (received, now);
            self.relays.retain(|_| now < self.request_time + RELAY_DURATION);
        } else if now > self.change_time + STALL_TIMEOUT {
            self.relays.extend(holders.iter().find(|holder| !self.relays.contains(holder)));
            (self.change_time, self.request_time) = (now, now);
        }
        &self.relays
    }
}
