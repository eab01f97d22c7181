//! A sorted map for the few rows that a call touches. Up to `N` of them need no allocation.

use smallvec::SmallVec;

pub(super) struct SmallMap<K, T, const N: usize>(SmallVec<[(K, T); N]>);

impl<K, T, const N: usize> Default for SmallMap<K, T, N> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<K: Ord + Clone, T, const N: usize> SmallMap<K, T, N> {
    pub fn contains_key(&self, key: &K) -> bool {
        self.find_index(key).is_ok()
    }

    pub fn get_or_try_insert<E>(&mut self, key: &K, create: impl FnOnce() -> Result<T, E>) -> Result<&mut T, E> {
        let index = self.find_index(key).or_else(|index| {
            self.0.insert(index, (key.clone(), create()?));
            Ok(index)
        })?;
        Ok(&mut self.0[index].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut T> {
        self.find_index(key).ok().map(|index| &mut self.0[index].1)
    }

    pub fn as_slice(&self) -> &[(K, T)] {
        &self.0
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (K, T)> {
        self.0.drain(..)
    }

    fn find_index(&self, key: &K) -> Result<usize, usize> {
        self.0.binary_search_by(|(other, _)| other.cmp(key))
    }
}
