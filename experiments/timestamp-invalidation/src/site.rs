//! What both protocols share: the costs, the committed state, and which mount caches what. Times are in microseconds.

use std::collections::{HashMap, HashSet};

use crate::traffic::{Call, mix_bits};

/// A read with its leadership check, a message without one, and a durable commit.
pub const READ_TIME: u64 = 300;
pub const ROUND_TRIP_TIME: u64 = 150;
pub const COMMIT_TIME: u64 = 1000;
/// Both protocols keep one long poll open at each shard that a mount has used within `IDLE_TIME`.
pub const POLL_TIME: u64 = 60_000;
const IDLE_TIME: u64 = 1_000_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    pub parent: u64,
    pub name: u64,
}

#[derive(Default)]
pub struct Mount {
    pub cached_keys: HashSet<Key>,
    /// The time of the last use of each shard.
    pub last_uses: HashMap<u64, u64>,
    pub paused_at: Option<u64>,
}

#[derive(Default)]
pub struct Site {
    pub shard_count: u64,
    pub mounts: Vec<Mount>,
    pub holders: HashMap<Key, Vec<usize>>,
    pub request_count: u64,
    pub stale_stat_count: u64,
}

pub trait Protocol {
    /// Returns the latency of `call`.
    fn run_call(&mut self, site: &mut Site, mount: usize, call: &Call, now: u64) -> u64;

    /// Returns for how long the merge that changes `key` is delayed.
    fn merge_change(&mut self, site: &mut Site, key: Key, now: u64) -> u64;
}

impl Site {
    pub fn get_shard(&self, key: Key) -> u64 {
        mix_bits(key.parent) % self.shard_count
    }

    pub fn is_cached(&mut self, mount: usize, key: Key, now: u64) -> bool {
        let shard = self.get_shard(key);
        self.mounts[mount].last_uses.insert(shard, now);
        self.mounts[mount].cached_keys.contains(&key)
    }

    pub fn cache_key(&mut self, mount: usize, key: Key) {
        if self.mounts[mount].cached_keys.insert(key) {
            self.holders.entry(key).or_default().push(mount);
        }
    }

    /// Removes `key` from the caches of all mounts but `writer`, and returns those. Each then polls again.
    pub fn invalidate_key(&mut self, key: Key, writer: Option<usize>) -> Vec<usize> {
        let holders = self.holders.entry(key).or_default();
        let others: Vec<_> = holders.extract_if(.., |mount| Some(*mount) != writer).collect();
        others.iter().for_each(|&mount| _ = self.mounts[mount].cached_keys.remove(&key));
        self.request_count += others.len() as u64;
        others
    }

    pub fn list_polled_shards(&self, mount: usize, now: u64) -> Vec<u64> {
        let Mount { last_uses, paused_at, .. } = &self.mounts[mount];
        let uses = last_uses.iter().filter(|(_, time)| paused_at.is_none() && **time + IDLE_TIME > now);
        uses.map(|(&shard, _)| shard).collect()
    }
}
