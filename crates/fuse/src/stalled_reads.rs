//! The reads into the page cache that wait for data, as from another site.
//!
//! The kernel keeps their pages locked, so an invalidation, or a reply with another size or mtime, waits for them too.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::SharedRuntime;
use tokio::sync::watch;

use crate::interrupt::run_until;

/// A read counts as stalled after this time.
pub(crate) const STALL_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct StalledReads {
    /// Each stalled read holds a clone.
    guard: Rc<()>,
    restarts: watch::Sender<()>,
}

impl StalledReads {
    pub fn is_empty(&self) -> bool {
        Rc::strong_count(&self.guard) == 1
    }

    /// Makes the running reads start again if they stall, because their content has been replaced.
    pub fn restart_reads(&self) {
        self.restarts.send_replace(());
    }

    /// Returns `None`, and drops `fetch`, if the read must start again.
    pub async fn run_fetch<T>(&self, runtime: &SharedRuntime, fetch: impl Future<Output = T>) -> Option<T> {
        let (mut restarts, mut fetch) = (self.restarts.subscribe(), pin!(fetch));
        if let Ok(output) = runtime.run_with_timeout(STALL_TIME, fetch.as_mut()).await {
            return Some(output);
        }
        let _guard = self.guard.clone();
        run_until(fetch, restarts.changed()).await
    }
}
