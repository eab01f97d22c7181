//! Bounds the calls in flight. The others wait in order, for as long as nodes respond.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use pandofs_runtime::SharedRuntime;
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) struct CallPermits {
    semaphore: Semaphore,
    last_response_time: Cell<Duration>,
}

impl CallPermits {
    pub fn new(permit_count: usize) -> Self {
        Self { semaphore: Semaphore::new(permit_count), last_response_time: Cell::default() }
    }

    pub fn record_response(&self, runtime: &SharedRuntime) {
        self.last_response_time.set(runtime.get_monotonic_time());
    }

    /// Also returns the time from which the timeout of the call counts. `None` if that has elapsed.
    pub async fn acquire_permit(
        &self,
        runtime: &SharedRuntime,
        call_timeout: Duration,
    ) -> Option<(SemaphorePermit<'_>, Duration)> {
        let (mut start_time, mut acquisition) = (runtime.get_monotonic_time(), pin!(self.semaphore.acquire()));
        loop {
            let timeout = (start_time + call_timeout).saturating_sub(runtime.get_monotonic_time());
            if timeout.is_zero() {
                return None;
            }
            let result = runtime.run_with_timeout(timeout, &mut acquisition).await;
            start_time = start_time.max(self.last_response_time.get());
            if let Ok(permit) = result {
                return Some((permit.ok()?, start_time));
            }
        }
    }
}
