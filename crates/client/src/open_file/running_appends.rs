//! Keeps the commits for other files from saving a part of an append, which another site could continue.
//!
//! The kernel sends a long call in several requests, and only its inode lock shows that the last one has arrived.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;

use super::buffer::{Activity, ActivityGuard, Buffer};
use crate::ThreadId;

impl Buffer {
    /// Whether a call of another thread than `thread` can have further parts. A file that can be mapped cannot be paused.
    pub fn may_have_running_append(&self, thread: ThreadId) -> bool {
        let is_other = self.appender.get().is_some_and(|appender| appender != thread || thread == ThreadId::UNKNOWN);
        is_other && self.has_cache() && !self.is_mappable()
    }

    /// Waits for the end of that call, for at most `timeout`. No further one starts while the result lives.
    pub async fn pause_after_append(self: &Rc<Self>, timeout: Duration) -> ActivityGuard {
        // After either event, the inode lock can belong to a later call, which can be waiting for the caller.
        let is_obsolete = pin!(self.wait_until(|| self.appender.get().is_none() || !self.is_savable()));
        let locks = pin!(self.lock_inodes());
        let _inode_locks = self.client.get_runtime().run_with_timeout(timeout, select(is_obsolete, locks)).await;
        self.clear_appender();
        self.start_activity(Activity::Pause)
    }

    /// Ends all waits in [`Self::pause_after_append`].
    pub fn clear_appender(&self) {
        if self.appender.take().is_some() {
            self.notify_waiters();
        }
    }
}
