//! The product's protocol: a writer waits until each holder has acknowledged the recall, or its lease has ended.

use std::collections::HashMap;

use crate::site::{COMMIT_TIME, Key, Protocol, READ_TIME, ROUND_TRIP_TIME, Site};
use crate::traffic::{Call, CallKind, Random};

const LEASE_TIME: u64 = 250_000;
/// For this long after a recall, a key is not leased.
const CONTENTION_TIME: u64 = 1_500_000;

pub struct Leases {
    pub random: Random,
    pub recall_times: HashMap<Key, u64>,
}

impl Leases {
    fn recall_key(&mut self, site: &mut Site, key: Key, writer: Option<usize>, now: u64) -> u64 {
        let holders = site.invalidate_key(key, writer);
        if !holders.is_empty() {
            self.recall_times.insert(key, now);
        }
        let get_wait_time = |mount: usize| match site.mounts[mount].paused_at {
            Some(paused_at) => (paused_at + LEASE_TIME).saturating_sub(now),
            None => ROUND_TRIP_TIME + crate::generate_mount_delay(&mut self.random),
        };
        holders.into_iter().map(get_wait_time).max().unwrap_or(0)
    }
}

impl Protocol for Leases {
    fn run_call(&mut self, site: &mut Site, mount: usize, call: &Call, now: u64) -> u64 {
        let mut latency = 0;
        for &key in &call.path {
            if !site.is_cached(mount, key, now) {
                (latency, site.request_count) = (latency + READ_TIME, site.request_count + 1);
                if self.recall_times.get(&key).is_none_or(|time| time + CONTENTION_TIME < now) {
                    site.cache_key(mount, key);
                }
            }
        }
        if call.kind == CallKind::Write {
            site.request_count += 1;
            latency += self.recall_key(site, call.path[call.path.len() - 1], Some(mount), now) + COMMIT_TIME;
        }
        latency
    }

    fn merge_change(&mut self, site: &mut Site, key: Key, now: u64) -> u64 {
        self.recall_key(site, key, None, now)
    }
}
