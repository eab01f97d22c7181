//! A cache with a bound on its total weight.

use std::hash::Hash;
use std::mem;

use pandofs_runtime::HashMap;

/// Approximates LRU with two generations: a hit moves an entry to the new one, and the old one is dropped whenever the
/// new one reaches half of the capacity.
pub struct Cache<K, V> {
    capacity: usize,
    new_weight: usize,
    new_entries: HashMap<K, (V, usize)>,
    old_entries: HashMap<K, (V, usize)>,
}

impl<K: Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, new_weight: 0, new_entries: HashMap::default(), old_entries: HashMap::default() }
    }

    pub fn get(&mut self, key: &K) -> Option<V> {
        if let Some((value, _)) = self.new_entries.get(key) {
            return Some(value.clone());
        }
        let (key, (value, weight)) = self.old_entries.remove_entry(key)?;
        self.insert(key, value.clone(), weight);
        Some(value)
    }

    pub fn remove(&mut self, key: &K) {
        self.new_entries.remove(key);
        self.old_entries.remove(key);
    }

    pub fn insert(&mut self, key: K, value: V, weight: usize) {
        if self.new_weight + weight > self.capacity / 2 {
            self.old_entries = mem::take(&mut self.new_entries);
            self.new_weight = 0;
        }
        self.new_weight += weight;
        self.new_entries.insert(key, (value, weight));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn used_entries_stay_and_the_weight_is_bounded() {
        let mut cache = Cache::new(100);
        for key in 0..1000 {
            cache.insert(key, key, 10);
            assert_eq!(cache.get(&0), Some(0));
            assert!(cache.new_entries.len() + cache.old_entries.len() <= 10);
        }
        assert_eq!(cache.get(&1), None);
    }
}
