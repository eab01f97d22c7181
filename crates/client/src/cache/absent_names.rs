//! When to list a directory in order to answer lookups of absent names.
//!
//! The kernel looks a name up before it creates it, and a compiler probes its include paths. Each such name costs a round
//! trip, unless the cache has the listing of its directory.

use std::time::Duration;

use bytes::Bytes;
use pandofs_protocol::cache::{get_access_key, get_inode_key};
use pandofs_transport::ShardId;

use super::Cache;
use super::values::Value;
use crate::{Client, Inode, NameHash};

pub(super) const ABSENT_COUNT_GENERATION_SIZE: usize = 1024;
const FIRST_LISTING_COUNT: u32 = 4;

impl Cache {
    /// Whether the cached listing of `parent` lacks `name`.
    pub(super) fn is_unlisted(&self, shard: ShardId, parent: Inode, name: &Bytes) -> bool {
        let has_name = |value: &Value| {
            Some(value.get_inode_value()?.entries.as_ref()?.contains_key(&(NameHash::compute(name), name.clone())))
        };
        self.read_value(shard, get_inode_key(parent), has_name) == Some(false)
    }

    /// Whether `parent` is leased and not split, but the cache cannot tell whether it has `name`.
    pub fn lacks_name(&self, parent: Inode, name: &Bytes) -> bool {
        let shard = self.shard_map.get_home_shard(parent);
        let is_whole = |value: &Value| Some(matches!(value, Value::Access { is_split: false, .. }));
        self.read_value(shard, get_access_key(parent), is_whole) == Some(true)
            && self.find_name(shard, parent, name).is_none()
    }

    /// Counts a name of `parent` that a node has reported absent, and returns whether to list `parent` now. The intervals
    /// double, because the listing of a directory that other clients change is soon recalled.
    pub fn record_absent_name(&self, parent: Inode) -> bool {
        let mut counts = self.absent_counts.borrow_mut();
        let count = counts.get(parent).unwrap_or(0).wrapping_add(1);
        counts.insert(parent, count);
        count >= FIRST_LISTING_COUNT && count.is_power_of_two()
    }
}

impl Client {
    /// For how long `parent` has no entry `name`, unless the inode key of `parent` is recalled or this client creates it. It is
    /// zero unless [`Self::can_share_names`] holds.
    pub fn get_absence_lease(&self, parent: Inode, name: &Bytes) -> Duration {
        let Some(cache) = self.shared.connection.cache.get() else { return Duration::ZERO };
        let shard = cache.shard_map.get_home_shard(parent);
        let is_shared = cache.find_access(shard, parent, name).is_some_and(|ownership| self.can_share_names(ownership));
        if is_shared && cache.is_unlisted(shard, parent, name) { cache.get_sublease(shard) } else { Duration::ZERO }
    }
}
