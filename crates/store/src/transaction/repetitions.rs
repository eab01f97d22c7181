//! Runs one transaction at a time for a request.
//!
//! A client repeats a request that has had no reply for a second. Another transaction would compete with the first for its locks and
//! for admission, which adds load exactly when the node is overloaded. So a repetition waits for the first, and extends its timeout.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::time::Duration;

use pandofs_runtime::pending_calls::mark_blocked;
use pandofs_runtime::{HashMap, count, probe};
use pandofs_transport::ShardId;
use tokio::sync::oneshot;

use crate::RequestId;
use crate::shard::leader::Leader;

/// The coordinating shard and its term, and the client, slot and sequence of the request.
type Key = (ShardId, u64, u64, u32, u64);

#[derive(Default)]
struct Repetitions {
    last_arrival: Duration,
    /// Dropped when the transaction ends.
    waiters: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
pub(super) struct RunningRequests(RefCell<HashMap<Key, Repetitions>>);

/// Other requests with the same id wait until this is dropped.
pub(super) struct RunningRequest<'a> {
    requests: &'a RunningRequests,
    key: Key,
    /// Whether it has waited for an earlier transaction of the request.
    pub is_repetition: bool,
}

impl RunningRequests {
    /// `None` if another transaction of `request` still runs after `timeout`.
    pub async fn start_request(
        &self,
        leader: &Leader,
        request: RequestId,
        timeout: Duration,
    ) -> Option<RunningRequest<'_>> {
        let (key, mut arrival) = ((leader.shard, leader.term, request.client, request.slot, request.sequence), None);
        loop {
            let (receiver, remaining_time) = match self.0.borrow_mut().entry(key) {
                Entry::Vacant(entry) => {
                    entry.insert(Repetitions::default());
                    return Some(RunningRequest { requests: self, key, is_repetition: arrival.is_some() });
                }
                Entry::Occupied(mut entry) => {
                    probe!("store.repeated_request_waits");
                    count!("calls.repetitions", arrival.is_none());
                    let ((sender, receiver), now) = (oneshot::channel(), leader.runtime.get_monotonic_time());
                    let (repetitions, arrival) = (entry.get_mut(), *arrival.get_or_insert(now));
                    repetitions.last_arrival = repetitions.last_arrival.max(arrival);
                    repetitions.waiters.retain(|waiter| !waiter.is_closed());
                    repetitions.waiters.push(sender);
                    (receiver, (arrival + timeout).saturating_sub(now))
                }
            };
            let _ = leader.runtime.run_with_timeout(remaining_time, mark_blocked(receiver)).await.ok()?;
        }
    }
}

impl RunningRequest<'_> {
    /// When the last repetition has arrived, in monotonic time. Zero if none has.
    pub fn get_last_arrival(&self) -> Duration {
        self.requests.0.borrow()[&self.key].last_arrival
    }
}

impl Drop for RunningRequest<'_> {
    fn drop(&mut self) {
        self.requests.0.borrow_mut().remove(&self.key);
    }
}
