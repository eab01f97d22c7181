//! Keeps the commits for other files from saving a part of an append, which another site could continue.
//!
//! The kernel sends a long call in several requests, and only its inode lock shows that the last one has arrived.

use std::rc::Rc;
use std::time::Duration;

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
        let _inode_locks = self.client.get_runtime().run_with_timeout(timeout, self.lock_inodes()).await;
        self.appender.take();
        self.start_activity(Activity::Pause)
    }
}
