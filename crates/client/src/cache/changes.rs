//! Which keys have changed recently.
//!
//! A recall, or a mutation by this client, can overtake the reply that carries a value. So a request notes the stamp at
//! its start, and its values are kept only if their keys have not changed since.

use std::collections::hash_map::Entry;

use pandofs_runtime::HashMap;
use pandofs_types::LeaseKey;

const GENERATION_SIZE: usize = 16_384;

/// Counts changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stamp(u64);

#[derive(Default)]
pub(super) struct ChangeLog {
    stamp: Stamp,
    /// The last change of each key, in two generations.
    current: HashMap<LeaseKey, Stamp>,
    previous: HashMap<LeaseKey, Stamp>,
    current_start: Stamp,
    /// Changes up to this stamp are forgotten.
    previous_start: Stamp,
    /// The number of this client's unfinished mutations of each key.
    pending_counts: HashMap<LeaseKey, usize>,
}

impl ChangeLog {
    pub fn get_stamp(&self) -> Stamp {
        self.stamp
    }

    /// Returns a stamp above all earlier ones.
    pub fn advance_stamp(&mut self) -> Stamp {
        self.stamp.0 += 1;
        self.stamp
    }

    pub fn record_change(&mut self, key: LeaseKey) {
        if self.current.len() >= GENERATION_SIZE {
            self.previous = std::mem::take(&mut self.current);
            self.previous_start = std::mem::replace(&mut self.current_start, self.stamp);
        }
        let stamp = self.advance_stamp();
        self.current.insert(key, stamp);
    }

    /// Also true if `start` is too old to tell.
    pub fn has_changed_since(&self, key: LeaseKey, start: Stamp) -> bool {
        *self.current.get(&key).or_else(|| self.previous.get(&key)).unwrap_or(&self.previous_start) > start
    }

    pub fn is_pending(&self, key: LeaseKey) -> bool {
        self.pending_counts.contains_key(&key)
    }

    pub fn start_mutation(&mut self, key: LeaseKey) {
        *self.pending_counts.entry(key).or_default() += 1;
    }

    /// Returns whether nothing else has changed `key` since `start`, or is about to.
    pub fn finish_mutation(&mut self, key: LeaseKey, start: Stamp) -> bool {
        if let Entry::Occupied(mut count) = self.pending_counts.entry(key) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        let is_alone = !self.is_pending(key) && !self.has_changed_since(key, start);
        self.record_change(key);
        is_alone
    }
}

#[cfg(test)]
mod tests {
    use pandofs_protocol::cache::get_inode_key;

    use super::*;
    use crate::Inode;

    #[test]
    fn a_forgotten_change_still_counts() {
        let (mut log, key) = (ChangeLog::default(), get_inode_key(Inode(2)).lease);
        let start = log.get_stamp();
        assert!(!log.has_changed_since(key, start));
        log.record_change(key);
        (2..3 * GENERATION_SIZE as u64).for_each(|number| log.record_change(get_inode_key(Inode(2 * number)).lease));
        assert!(!log.previous.contains_key(&key) && log.has_changed_since(key, start));
        assert!(!log.has_changed_since(key, log.get_stamp()));
    }

    #[test]
    fn neither_of_two_overlapping_mutations_is_alone() {
        let (mut log, key) = (ChangeLog::default(), get_inode_key(Inode(2)).lease);
        let start = log.get_stamp();
        log.start_mutation(key);
        log.start_mutation(key);
        assert!(!log.finish_mutation(key, start) && !log.finish_mutation(key, start));
        log.start_mutation(key);
        assert!(log.finish_mutation(key, log.get_stamp()) && !log.is_pending(key));
    }
}
