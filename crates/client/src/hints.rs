//! A bounded map of hints about inodes.

use pandofs_runtime::HashMap;

use crate::Inode;

/// Holds at most two generations of `generation_size` entries. An entry that is not used for a whole generation is
/// evicted, which approximates least-recently-used eviction without a list.
pub(crate) struct InodeCache<T> {
    current: HashMap<Inode, T>,
    previous: HashMap<Inode, T>,
    generation_size: usize,
}

impl<T: Copy> InodeCache<T> {
    pub fn new(generation_size: usize) -> Self {
        Self { current: HashMap::default(), previous: HashMap::default(), generation_size }
    }

    pub fn get(&mut self, inode: Inode) -> Option<T> {
        if let Some(&value) = self.current.get(&inode) {
            return Some(value);
        }
        let value = self.previous.remove(&inode)?;
        self.insert(inode, value);
        Some(value)
    }

    pub fn insert(&mut self, inode: Inode, value: T) {
        if self.current.len() >= self.generation_size {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(inode, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_used_entries_and_evicts_the_others() {
        let mut cache = InodeCache::new(4);
        cache.insert(Inode(0), 0);
        for number in 1..100 {
            cache.insert(Inode(number), number);
            assert_eq!(cache.get(Inode(0)), Some(0));
            assert!(cache.current.len() + cache.previous.len() <= 8);
        }
        assert_eq!(cache.get(Inode(1)), None);
        assert_eq!(cache.get(Inode(99)), Some(99));
    }
}
