//! Many locks of a job, which a worker thread collects and the lock table takes and releases as a whole.

use pandofs_runtime::HashMap;
use pandofs_types::{LockId, LockMode};

use super::lock::LockList;

/// Has the strongest requested mode of each lock. Creating it takes time in proportion to its size.
#[derive(Default)]
pub struct LockSet {
    modes: HashMap<LockId, LockMode>,
    /// The same locks, for the log.
    list: LockList,
}

impl LockSet {
    pub fn get_count(&self) -> usize {
        self.modes.len()
    }

    pub(crate) fn get_mode(&self, lock: LockId) -> Option<LockMode> {
        self.modes.get(&lock).copied()
    }

    pub(crate) fn get_list(&self) -> &LockList {
        &self.list
    }
}

impl FromIterator<(LockId, LockMode)> for LockSet {
    fn from_iter<I: IntoIterator<Item = (LockId, LockMode)>>(locks: I) -> Self {
        let (locks, mut set) = (locks.into_iter(), Self::default());
        set.modes.reserve(locks.size_hint().0);
        for (lock, mode) in locks {
            let strongest = set.modes.entry(lock).or_insert(mode);
            *strongest = mode.max(*strongest);
        }
        set.modes.iter().for_each(|(&lock, &mode)| set.list.push(lock, mode));
        set
    }
}
