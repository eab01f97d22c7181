//! Limits the simultaneous attempts to connect to another site, after one has timed out.
//!
//! During a partition, every node tries many nodes of the other site. If all those handshakes crossed a slow link together
//! when it returns, they would time out in its queue and be repeated, without end.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use tokio::time::Instant;

/// Each open connection allows one more attempt, so their number can double in the time of a handshake.
const MIN_ATTEMPT_COUNT: usize = 3;
/// How long the limit applies after a timeout.
const LIMIT_DURATION: Duration = Duration::from_secs(10);

/// The connections from one event loop to one other site.
#[derive(Default)]
pub(crate) struct ConnectLimit {
    attempt_count: Cell<usize>,
    open_count: Cell<usize>,
    timeout_time: Cell<Option<Instant>>,
}

impl ConnectLimit {
    /// Fails without polling `attempt` if too many are in progress.
    pub async fn run_attempt<T>(&self, attempt: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let is_limited = self.timeout_time.get().is_some_and(|time| time.elapsed() < LIMIT_DURATION);
        if is_limited && self.attempt_count.get() >= MIN_ATTEMPT_COUNT + self.open_count.get() {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "other connections to the site have timed out"));
        }
        run_counted(&self.attempt_count, attempt).await.inspect_err(|error| self.record_error(error))
    }

    pub async fn run_connection(&self, connection: impl Future<Output = io::Error>) -> io::Error {
        let error = run_counted(&self.open_count, connection).await;
        self.record_error(&error);
        error
    }

    fn record_error(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::TimedOut {
            self.timeout_time.set(Some(Instant::now()));
        }
    }
}

/// `counter` includes `future` until it completes or is dropped.
async fn run_counted<T>(counter: &Cell<usize>, future: impl Future<Output = T>) -> T {
    struct Decrement<'a>(&'a Cell<usize>);
    impl Drop for Decrement<'_> {
        fn drop(&mut self) {
            self.0.update(|count| count - 1);
        }
    }

    counter.update(|count| count + 1);
    let _guard = Decrement(counter);
    future.await
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures_util::FutureExt;

    use super::*;

    fn count_admitted_attempts(limit: &ConnectLimit) -> usize {
        let mut attempts = Vec::from_iter((0..100).map(|_| Box::pin(limit.run_attempt::<()>(pending()))));
        attempts.iter_mut().map(FutureExt::now_or_never).filter(Option::is_none).count()
    }

    #[test]
    fn after_a_timeout_attempts_grow_with_the_open_connections() {
        let limit = ConnectLimit::default();
        let fail_attempt = |kind: io::ErrorKind| limit.run_attempt::<()>(ready(Err(kind.into()))).now_or_never();
        fail_attempt(io::ErrorKind::ConnectionRefused);
        assert_eq!(count_admitted_attempts(&limit), 100);
        fail_attempt(io::ErrorKind::TimedOut);
        assert_eq!(count_admitted_attempts(&limit), 3);
        let mut connection = Box::pin(limit.run_connection(pending()));
        assert!((&mut connection).now_or_never().is_none());
        assert_eq!(count_admitted_attempts(&limit), 4);
        drop(connection);
        assert_eq!(count_admitted_attempts(&limit), 3);
    }
}
