//! Invalidation in timestamp order. No writer waits for a mount.
//!
//! Each shard sends a mount the invalidations of its keys after their commit, with a watermark. Two rules keep the promises.
//!
//! - Causal order: before a mount shows a value, the watermark of each shard that it caches from must have reached the
//!   value's commit timestamp. Otherwise the mount first asks the shards that lag.
//! - Close-to-open: an open or a change first asks all shards of its path, in parallel. A `stat` does not.

use std::collections::{HashMap, HashSet};

use crate::site::{COMMIT_TIME, Key, POLL_TIME, Protocol, READ_TIME, ROUND_TRIP_TIME, Site};
use crate::traffic::{Call, CallKind, Random};

pub struct Timestamps {
    pub random: Random,
    pub commit_times: HashMap<Key, u64>,
    /// By mount and shard, as of the last request. A poll also renews it every `POLL_TIME`.
    pub watermarks: HashMap<(usize, u64), u64>,
    /// When each mount receives the last invalidation of a key.
    pub delivery_times: HashMap<(usize, Key), u64>,
}

impl Timestamps {
    fn commit_change(&mut self, site: &mut Site, key: Key, writer: Option<usize>, now: u64) {
        self.commit_times.insert(key, now);
        for mount in site.invalidate_key(key, writer) {
            self.delivery_times.insert((mount, key), now + crate::generate_mount_delay(&mut self.random));
        }
    }

    /// Returns the time for one parallel round of requests to `shards`.
    fn query_shards(&mut self, site: &mut Site, mount: usize, shards: &HashSet<u64>, now: u64, round_time: u64) -> u64 {
        site.request_count += shards.len() as u64;
        self.watermarks.extend(shards.iter().map(|&shard| ((mount, shard), now)));
        if shards.is_empty() { 0 } else { round_time }
    }

    fn fetch_key(&mut self, site: &mut Site, mount: usize, key: Key, now: u64) -> u64 {
        let latency = self.query_shards(site, mount, &HashSet::from([site.get_shard(key)]), now, READ_TIME);
        site.cache_key(mount, key);
        let timestamp = self.commit_times.get(&key).copied().unwrap_or(0);
        let get_watermark =
            |shard| self.watermarks.get(&(mount, shard)).map_or(0, |time| now - (now - time) % POLL_TIME);
        let lagging = site.list_polled_shards(mount, now).into_iter().filter(|&shard| get_watermark(shard) < timestamp);
        latency + self.query_shards(site, mount, &lagging.collect(), now, ROUND_TRIP_TIME)
    }
}

impl Protocol for Timestamps {
    fn run_call(&mut self, site: &mut Site, mount: usize, call: &Call, now: u64) -> u64 {
        let (mut latency, mut unverified_shards) = (0, HashSet::new());
        for &key in &call.path {
            if site.is_cached(mount, key, now) {
                unverified_shards.insert(site.get_shard(key));
            } else if call.kind == CallKind::Stat
                && self.delivery_times.get(&(mount, key)).is_some_and(|time| *time > now)
            {
                site.stale_stat_count += 1;
            } else {
                latency += self.fetch_key(site, mount, key, now);
            }
        }
        if call.kind != CallKind::Stat {
            latency += self.query_shards(site, mount, &unverified_shards, now, READ_TIME);
        }
        if call.kind == CallKind::Write {
            (latency, site.request_count) = (latency + COMMIT_TIME, site.request_count + 1);
            self.commit_change(site, call.path[call.path.len() - 1], Some(mount), now);
        }
        latency
    }

    fn merge_change(&mut self, site: &mut Site, key: Key, now: u64) -> u64 {
        self.commit_change(site, key, None, now);
        0
    }
}
