//! The order of the [waiters](LockWait) for the locks of each file. It is lost with the leader, and decides only fairness.

use std::time::Duration;

use pandofs_protocol::{FileLock, HolderId, Inode, LockWait};
use pandofs_runtime::HashMap;

struct LockWaiter {
    holder: HolderId,
    wait: LockWait,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct LockQueues(HashMap<Inode, Vec<LockWaiter>>);

impl LockQueues {
    /// A waiter that has not expired keeps its position.
    pub fn enqueue_waiter(
        &mut self,
        inode: Inode,
        holder: HolderId,
        wait: LockWait,
        now: Duration,
        lifetime: Duration,
    ) {
        let (queue, waiter) =
            (self.0.entry(inode).or_default(), LockWaiter { holder, wait, expires_at: now + lifetime });
        queue.retain(|other| now < other.expires_at);
        match queue.iter_mut().find(|other| (other.holder, other.wait.ticket) == (holder, wait.ticket)) {
            Some(other) => *other = waiter,
            None => queue.push(waiter),
        }
    }

    /// Returns the tickets of the removed waiters.
    pub fn remove_waiters(
        &mut self,
        inode: Inode,
        holder: HolderId,
        is_removed: impl Fn(&LockWait) -> bool,
    ) -> Vec<u64> {
        let Some(queue) = self.0.get_mut(&inode) else { return Vec::new() };
        let removed = queue.extract_if(.., |waiter| waiter.holder == holder && is_removed(&waiter.wait));
        removed.map(|waiter| waiter.wait.ticket).collect()
    }

    pub fn remove_expired_queues(&mut self, now: Duration) {
        self.0.retain(|_, queue| queue.iter().any(|waiter| now < waiter.expires_at));
    }

    /// The waiters whose turn it is, in order. `is_blocked` tells whether a stored lock conflicts.
    pub fn list_turns(
        &self,
        inode: Inode,
        now: Duration,
        is_blocked: impl Fn(&LockWait) -> bool,
    ) -> impl Iterator<Item = (HolderId, LockWait)> {
        let mut reserved = Vec::<FileLock>::new();
        self.0.get(&inode).into_iter().flatten().filter_map(move |&LockWaiter { holder, wait, expires_at }| {
            let has_turn =
                now < expires_at && !reserved.iter().any(|lock| lock.excludes(&wait.lock)) && !is_blocked(&wait);
            reserved.extend(has_turn.then_some(wait.lock));
            has_turn.then_some((holder, wait))
        })
    }
}
