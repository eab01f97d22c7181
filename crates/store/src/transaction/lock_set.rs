//! Many locks of a job, which a worker thread collects and the lock table takes and releases as a whole.

use std::num::NonZeroU64;

use pandofs_runtime::HashMap;
use pandofs_types::{LockId, LockMode};

use super::lock::LockList;

/// Has the strongest requested mode of each lock. Creating it takes time in proportion to its size.
#[derive(Default)]
pub struct LockSet {
    modes: HashMap<LockId, LockMode>,
    /// The same locks, for the log.
    list: LockList,
    /// A [bit](get_kind_bit) for each kind in `modes`, which saves most lookups a cache miss.
    kind_mask: u64,
    pending_values: HashMap<LockId, NonZeroU64>,
}

fn get_kind_bit(lock: LockId) -> u64 {
    1u64.rotate_left(lock.get_kind().into())
}

impl LockSet {
    pub fn get_count(&self) -> usize {
        self.modes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.modes.is_empty() && self.pending_values.is_empty()
    }

    /// Publishing the set also states these [pending values](crate::PendingValues), which replace those of earlier sets. The job must
    /// hold their locks exclusively by then.
    pub fn with_pending_values(self, values: impl IntoIterator<Item = (LockId, NonZeroU64)>) -> Self {
        Self { pending_values: values.into_iter().collect(), ..self }
    }

    pub fn has_pending_values(&self) -> bool {
        !self.pending_values.is_empty()
    }

    pub(crate) fn get_pending_value(&self, lock: LockId) -> Option<NonZeroU64> {
        self.pending_values.get(&lock).copied()
    }

    pub(crate) fn get_mode(&self, lock: LockId) -> Option<LockMode> {
        (self.kind_mask & get_kind_bit(lock) != 0).then(|| self.modes.get(&lock).copied())?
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
            set.kind_mask |= get_kind_bit(lock);
        }
        set.modes.iter().for_each(|(&lock, &mode)| set.list.push(lock, mode));
        set
    }
}
