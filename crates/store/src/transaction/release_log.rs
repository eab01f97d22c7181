//! The locks that a shard's leader has released since a [speculation](crate::merge::speculation) started.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use pandofs_runtime::HashSet;

use super::lock::LockList;
use crate::{LockId, LockMode, LockSet};

#[derive(Default)]
pub struct ReleasedLocks {
    /// Those that were held exclusively, and not as part of a set.
    locks: HashSet<LockId>,
    sets: Vec<Arc<LockSet>>,
}

impl ReleasedLocks {
    /// Whether a transaction has held `lock` exclusively, and so can have changed its rows.
    pub fn contains(&self, lock: LockId) -> bool {
        self.locks.contains(&lock) || self.sets.iter().any(|set| set.get_mode(lock) == Some(LockMode::Exclusive))
    }
}

pub(crate) struct ReleaseLog {
    /// The timestamp of the speculation.
    pub started_at: u64,
    pub locks: RefCell<ReleasedLocks>,
}

/// A log ends when its owner drops it.
#[derive(Default)]
pub(crate) struct ReleaseLogs(Vec<Weak<ReleaseLog>>);

impl ReleaseLogs {
    pub fn add_log(&mut self, log: &Rc<ReleaseLog>) {
        self.0.push(Rc::downgrade(log));
    }

    pub fn record_release(&mut self, locks: &LockList, sets: &[Arc<LockSet>]) {
        self.0.retain(|log| {
            let Some(log) = log.upgrade() else { return false };
            let released = &mut *log.locks.borrow_mut();
            released
                .locks
                .extend(locks.iterate().filter(|&(_, mode)| mode == LockMode::Exclusive).map(|(lock, _)| lock));
            released.sets.extend_from_slice(sets);
            true
        });
    }

    /// The least `started_at`.
    pub fn find_first_start(&self) -> Option<u64> {
        self.0.iter().filter_map(Weak::upgrade).map(|log| log.started_at).min()
    }
}
