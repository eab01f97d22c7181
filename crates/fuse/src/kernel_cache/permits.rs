//! Bounds the blocking threads that notifications occupy.

use tokio::sync::{Semaphore, SemaphorePermit};

/// A notification can wait for a read that needs a blocking thread too, so notifications get only about half of those threads.
/// That read can wait for another site, and must not delay the notifications of other files.
const MAX_PAGE_NOTIFICATIONS: usize = 2048;
const MAX_DENTRY_NOTIFICATIONS: usize = 4;

/// Each kind has its own threads: a dentry's notification waits for the lock of its directory, whose holder can be waiting
/// for a notification on pages.
#[derive(Clone, Copy, Debug)]
pub(crate) enum NotificationKind {
    Pages,
    Dentry,
}

pub(super) struct NotificationPermits {
    pages: Semaphore,
    dentries: Semaphore,
}

impl NotificationPermits {
    pub fn new() -> Self {
        Self { pages: Semaphore::new(MAX_PAGE_NOTIFICATIONS), dentries: Semaphore::new(MAX_DENTRY_NOTIFICATIONS) }
    }

    pub async fn acquire_permit(&self, kind: NotificationKind) -> SemaphorePermit<'_> {
        let semaphore = match kind {
            NotificationKind::Pages => &self.pages,
            NotificationKind::Dentry => &self.dentries,
        };
        semaphore.acquire().await.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use futures_util::FutureExt;

    use super::NotificationKind::{Dentry, Pages};
    use super::NotificationPermits;

    #[test]
    fn blocked_notifications_leave_permits_for_the_other_kind() {
        for (blocked_kind, other_kind) in [(Dentry, Pages), (Pages, Dentry)] {
            let permits = NotificationPermits::new();
            let held_permits: Vec<_> = from_fn(|| permits.acquire_permit(blocked_kind).now_or_never()).collect();
            assert!(
                permits.acquire_permit(other_kind).now_or_never().is_some(),
                "kind={other_kind:?} waits for {} notifications of kind={blocked_kind:?}",
                held_permits.len()
            );
        }
    }
}
