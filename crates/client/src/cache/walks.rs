//! Path walks through directories that keep changing.
//!
//! A walk needs only what the access key of a directory protects, which no change of an entry recalls. See
//! `journal/path-walks.md`.

use std::time::Duration;

use pandofs_protocol::cache::get_access_key;
use pandofs_types::LEASE_TIME;

use super::Cache;
use super::values::Value;
use crate::{Attributes, Client, Inode};

pub(super) const CHECK_GENERATION_SIZE: usize = 4096;
/// This many permission checks cost about as much as one read of the attributes and its recall.
const MAX_CHECK_COUNT: u32 = 16;

/// The permission checks of a directory that its cached attributes would have saved.
#[derive(Clone, Copy, Default)]
pub(super) struct Checks {
    count: u32,
    /// When `count` starts again.
    end_time: Duration,
}

impl Cache {
    /// A change by this client would have ended the kernel's timeout for the attributes of `directory`.
    pub(super) fn reset_check_count(&self, directory: Inode) {
        self.checks.borrow_mut().insert(directory, Checks::default());
    }

    /// Returns whether the checks of `directory` are frequent enough to be worth a lease on its attributes.
    fn record_check(&self, directory: Inode) -> bool {
        let (mut table, now) = (self.checks.borrow_mut(), self.get_time());
        let checks = table.get(directory).filter(|checks| now < checks.end_time && checks.count < MAX_CHECK_COUNT);
        let checks = checks.unwrap_or(Checks { count: 0, end_time: now + LEASE_TIME });
        table.insert(directory, Checks { count: checks.count + 1, ..checks });
        checks.count + 1 == MAX_CHECK_COUNT
    }

    fn has_exact_attributes(&self, directory: Inode) -> bool {
        self.find_attributes(directory).is_some_and(|found| !found.is_split)
            || self.find_split_attributes(directory).is_some()
    }
}

impl Client {
    /// Whether the `earlier` attributes of a directory can differ from the current ones only in their times, size and
    /// link count. It sends no call, and is `false` if that is unknown.
    pub fn has_same_access(&self, earlier: &Attributes) -> bool {
        let Some(cache) = self.shared.connection.cache.get() else { return false };
        let shard = cache.shard_map.get_home_shard(earlier.inode);
        cache.record_reads(shard, 1);
        let compare = |value: &Value| {
            let Value::Access { ownership, representative, is_split, .. } = *value else { return None };
            let expected = (earlier.get_ownership(), earlier.representative, earlier.is_split);
            Some((ownership, representative, is_split) == expected && earlier.link_count > 0)
        };
        cache.read_value(shard, get_access_key(earlier.inode), compare) == Some(true)
    }

    /// Counts a request for the attributes of `directory`, and returns whether a permission check should do without its
    /// times. It should not if they are cached, or if a further cache would save more requests by having them.
    pub fn should_skip_times(&self, directory: Inode) -> bool {
        let cache = self.shared.connection.cache.get();
        cache.is_some_and(|cache| !cache.has_exact_attributes(directory) && !cache.record_check(directory))
    }
}
