//! Counts the pending calls of this thread that can progress concurrently. With many, its event loop batches its input and output.
//!
//! A *blocked* call waits for another call or for a lock's holder, and does not count. Such calls proceed one at a time, so
//! batching would delay each of them and save nothing. See `journal/event-loop-cycles.md`.

use std::cell::Cell;
use std::future::{Future, poll_fn};

use futures_util::FutureExt;

thread_local! {
    static CALL_COUNT: Cell<usize> = const { Cell::new(0) };
    /// Whether the current poll of a call has reached a pending [`mark_blocked`].
    static IS_BLOCKED: Cell<bool> = const { Cell::new(false) };
}

pub fn get_unblocked_call_count() -> usize {
    CALL_COUNT.get()
}

struct Registration;

impl Registration {
    fn new() -> Self {
        CALL_COUNT.set(CALL_COUNT.get() + 1);
        Self
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        CALL_COUNT.set(CALL_COUNT.get() - 1);
    }
}

/// Counts `call` from now until it completes or is dropped, except while it is blocked. The result must stay on this thread.
pub fn track_call<F: Future + Unpin>(mut call: F) -> impl Future<Output = F::Output> + Unpin {
    let mut registration = Some(Registration::new());
    poll_fn(move |context| {
        registration.get_or_insert_with(Registration::new);
        IS_BLOCKED.set(false);
        let result = call.poll_unpin(context);
        registration.take_if(|_| result.is_ready() || IS_BLOCKED.get());
        result
    })
}

/// The call that awaits the result is blocked while `wait` is pending. It has no effect outside of [`track_call`].
pub fn mark_blocked<F: Future + Unpin>(mut wait: F) -> impl Future<Output = F::Output> + Unpin {
    poll_fn(move |context| {
        let result = wait.poll_unpin(context);
        IS_BLOCKED.set(IS_BLOCKED.get() || result.is_pending());
        result
    })
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn a_call_counts_except_while_it_is_blocked() {
        let (sender, receiver) = oneshot::channel();
        let mut call = track_call(Box::pin(async {
            mark_blocked(receiver).await.unwrap();
            pending::<()>().await;
        }));
        assert_eq!(get_unblocked_call_count(), 1);
        assert_eq!(((&mut call).now_or_never(), get_unblocked_call_count()), (None, 0));
        sender.send(()).unwrap();
        assert_eq!(((&mut call).now_or_never(), get_unblocked_call_count()), (None, 1));

        // A long poll is not tracked.
        assert_eq!(mark_blocked(pending::<()>()).now_or_never(), None);
        assert_eq!(((&mut call).now_or_never(), get_unblocked_call_count()), (None, 1));
        drop(call);
        assert_eq!(get_unblocked_call_count(), 0);
    }
}
