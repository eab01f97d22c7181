//! The locks that the owners of one client hold on one file, with the POSIX rules for splitting and joining ranges.

use pandofs_protocol::BufferId;

use crate::{FileLock, LockOwner, LockRange};

/// No process has this id.
const DEFERRED_LOCK_PID: u32 = u32::MAX - 1;

/// Stands for `lock` during its [deferred release](super::deferred_releases). Each buffer has an owner for each mode, so that a
/// shared lock replaces no exclusive one.
pub(super) fn create_deferred_lock(lock: FileLock, buffer: BufferId) -> FileLock {
    let id = !(2 * buffer.0 + u64::from(lock.is_exclusive));
    let owner = if matches!(lock.owner, LockOwner::Flock(_)) { LockOwner::Flock(id) } else { LockOwner::Fcntl(id) };
    FileLock { owner, pid: DEFERRED_LOCK_PID, ..lock }
}

pub(super) fn is_deferred(lock: &FileLock) -> bool {
    lock.pid == DEFERRED_LOCK_PID
}

/// The ranges of one owner are disjoint, and adjacent ones differ in their mode.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LockSet(pub Vec<FileLock>);

impl LockSet {
    /// A lock of another owner that excludes `lock`.
    pub fn find_conflict(&self, lock: &FileLock) -> Option<FileLock> {
        self.0.iter().copied().find(|held| held.owner != lock.owner && held.excludes(lock) && !is_deferred(held))
    }

    /// What each owner holds in its range.
    pub fn clip_locks(&self, ranges: &[(LockOwner, LockRange)]) -> Vec<FileLock> {
        let mut locks = Vec::new();
        for &(owner, range) in ranges {
            for held in self.0.iter().filter(|held| held.owner == owner && held.range.overlaps(range)) {
                let (start, end) = (held.range.start.max(range.start), held.range.end.min(range.end));
                locks.push(FileLock { range: LockRange { start, end }, ..*held });
            }
        }
        locks
    }

    /// Whether `lock` would turn an exclusive range of its owner into a shared one.
    pub fn is_downgraded_by(&self, lock: &FileLock) -> bool {
        !lock.is_exclusive && self.has_exclusive_lock(&[(lock.owner, lock.range)])
    }

    /// Whether any owner holds a byte of its range exclusively.
    pub fn has_exclusive_lock(&self, ranges: &[(LockOwner, LockRange)]) -> bool {
        self.clip_locks(ranges).iter().any(|lock| lock.is_exclusive)
    }

    pub fn has_owner(&self, owner: LockOwner) -> bool {
        self.0.iter().any(|held| held.owner == owner)
    }

    pub fn remove_range(&mut self, owner: LockOwner, range: LockRange) {
        for held in std::mem::take(&mut self.0) {
            if held.owner != owner || !held.range.overlaps(range) {
                self.0.push(held);
                continue;
            }
            if held.range.start < range.start {
                self.0.push(FileLock { range: LockRange { end: range.start - 1, ..held.range }, ..held });
            }
            if held.range.end > range.end {
                self.0.push(FileLock { range: LockRange { start: range.end + 1, ..held.range }, ..held });
            }
        }
    }

    /// Replaces what the owner of `lock` holds in its range.
    pub fn insert_lock(&mut self, mut lock: FileLock) {
        self.remove_range(lock.owner, lock.range);
        self.0.retain(|held| {
            let is_adjacent = held.range.end + 1 == lock.range.start || lock.range.end + 1 == held.range.start;
            let is_joined = is_adjacent && (held.owner, held.is_exclusive) == (lock.owner, lock.is_exclusive);
            if is_joined {
                lock.range.start = lock.range.start.min(held.range.start);
                lock.range.end = lock.range.end.max(held.range.end);
            }
            !is_joined
        });
        self.0.push(lock);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTE_COUNT: usize = 6;
    const OWNER: LockOwner = LockOwner::Fcntl(1);

    /// Compares every sequence of three changes with a model that has one mode for each byte.
    #[test]
    fn ranges_match_a_bytewise_model() {
        let ranges = (0..BYTE_COUNT).flat_map(|start| (start..BYTE_COUNT).map(move |end| (start, end)));
        let changes: Vec<_> =
            ranges.flat_map(|range| [None, Some(false), Some(true)].map(|mode| (range, mode))).collect();
        for index in 0..changes.len().pow(3) {
            let (mut set, mut expected) = (LockSet::default(), [None; BYTE_COUNT]);
            for step in 0..3 {
                let ((start, end), mode) = changes[index / changes.len().pow(step) % changes.len()];
                let range = LockRange { start: start as u64, end: end as u64 };
                expected[start..=end].fill(mode);
                match mode {
                    Some(is_exclusive) => set.insert_lock(FileLock { owner: OWNER, range, is_exclusive, pid: 0 }),
                    None => set.remove_range(OWNER, range),
                }
            }
            let mut actual = [None; BYTE_COUNT];
            for lock in &set.0 {
                actual[lock.range.start as usize..=lock.range.end as usize].fill(Some(lock.is_exclusive));
            }
            assert_eq!(actual, expected);
            assert_eq!(set.0.len(), expected.chunk_by(|a, b| a == b).filter(|run| run[0].is_some()).count());
        }
    }
}
