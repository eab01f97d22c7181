//! The calls that wait for a reply from one destination, and the one timer that they share.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use pandofs_runtime::HashMap;
use pandofs_transport::CallError;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::frame::{CallId, Reply};

const CALL_LIMIT: usize = 1 << 16;
/// The minimum interval between two scans for expired calls, and so the precision of a timeout.
const SCAN_INTERVAL: Duration = Duration::from_millis(5);
/// Longer timeouts are reduced to this, so that a deadline cannot overflow.
const MAXIMUM_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

struct Call {
    start_time: Instant,
    deadline: Instant,
    sender: oneshot::Sender<Reply>,
}

#[derive(Default)]
pub(crate) struct PendingCalls {
    calls: RefCell<HashMap<CallId, Call>>,
    call_count: Cell<u64>,
    next_scan: Cell<Option<Instant>>,
    next_scan_changed: Notify,
}

impl PendingCalls {
    pub fn is_empty(&self) -> bool {
        self.calls.borrow().is_empty()
    }

    /// The number of calls, and the age of the oldest.
    pub fn get_backlog(&self) -> (usize, Duration) {
        let calls = self.calls.borrow();
        (calls.len(), calls.values().map(|call| call.start_time).min().map_or(Duration::ZERO, |time| time.elapsed()))
    }

    pub fn is_full(&self) -> bool {
        self.calls.borrow().len() >= CALL_LIMIT
    }

    pub fn insert_call(&self, timeout: Duration, sender: oneshot::Sender<Reply>) -> CallId {
        let call = CallId::MIN.saturating_add(self.call_count.replace(self.call_count.get() + 1));
        let start_time = Instant::now();
        let deadline = start_time + timeout.min(MAXIMUM_TIMEOUT);
        self.calls.borrow_mut().insert(call, Call { start_time, deadline, sender });
        if self.next_scan.get().is_none_or(|next_scan| deadline + SCAN_INTERVAL < next_scan) {
            self.next_scan.set(Some(deadline));
            self.next_scan_changed.notify_one();
        }
        call
    }

    /// Does nothing if `call` has expired.
    pub fn complete_call(&self, call: CallId, reply: Reply) {
        if let Some(Call { sender, .. }) = self.calls.borrow_mut().remove(&call) {
            drop(sender.send(reply));
        }
    }

    pub fn fail_calls(&self, error: CallError) {
        self.calls.take().into_values().for_each(|call| drop(call.sender.send(Err(error))));
    }

    /// Fails each call with [`CallError::NoReply`] at its deadline. Never returns.
    pub async fn expire_calls(&self) {
        loop {
            let changed = self.next_scan_changed.notified();
            match self.next_scan.get() {
                None => changed.await,
                Some(next_scan) => {
                    if timeout_at(next_scan, changed).await.is_err() {
                        self.scan_calls();
                    }
                }
            }
        }
    }

    fn scan_calls(&self) {
        let (now, mut calls) = (Instant::now(), self.calls.borrow_mut());
        for (_, Call { sender, .. }) in calls.extract_if(|_, call| call.deadline <= now) {
            drop(sender.send(Err(CallError::NoReply)));
        }
        self.next_scan.set(calls.values().map(|call| call.deadline.max(now + SCAN_INTERVAL)).min());
    }
}
