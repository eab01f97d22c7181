//! Ends a blocked request when its caller receives a signal.
//!
//! The kernel reports every signal, but programs do not expect `EINTR` from `stat` or `mkdir`: a `SIGCHLD` during an
//! election must not fail a build. They also repeat a call after `EINTR`, although its work continues here, as after a
//! timeout. So a signal with a handler ends only requests that can wait for any time, and whose work is dropped.

use std::cell::RefCell;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use pandofs_client::{Client, DEFAULT_CALL_TIMEOUT};
use pandofs_runtime::{HashMap, SharedRuntime};
use tokio::sync::oneshot;

/// The kernel reports only the first signal of a request, so the later ones are polled for.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The kernel adds `SIGKILL` to the pending signals of a thread for any signal that is fatal to it.
const TERMINATION_SIGNALS: [i32; 5] = [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGKILL, libc::SIGTERM];

/// `PF_SIGNALED`, in the ninth field of `/proc/PID/stat`.
const KILLED_FLAG: u64 = 0x400;
/// A site that has not answered for this long is not merely electing a leader.
const FAILOVER_TIME: Duration = Duration::from_secs(2);

/// The signals that end a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SignalFilter {
    /// One that asks the process to stop, even if it has a handler.
    Termination,
    Fatal,
}

/// The requests that have not been answered.
#[derive(Default)]
pub(crate) struct Interrupts(RefCell<HashMap<u64, oneshot::Sender<()>>>);

impl Interrupts {
    /// The receiver completes when the request is removed.
    pub fn register_request(&self, id: u64) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.0.borrow_mut().insert(id, sender);
        receiver
    }

    /// For a request that has been interrupted or answered.
    pub fn remove_request(&self, id: u64) {
        self.0.borrow_mut().remove(&id);
    }

    /// For the end of the connection, after which no caller can use a lock that it was waiting for.
    pub fn remove_all_requests(&self) {
        self.0.borrow_mut().clear();
    }
}

/// Returns `None` if `interruption` completes before `work`.
pub(crate) async fn run_until<T>(work: impl Future<Output = T>, interruption: impl Future) -> Option<T> {
    match select(pin!(work), pin!(interruption)).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}

/// Never completes for a thread that cannot be found in `/proc`.
pub(crate) async fn wait_for_termination_signal(runtime: &SharedRuntime, thread_id: u32, filter: SignalFilter) {
    loop {
        runtime.sleep(POLL_INTERVAL).await;
        let status = std::fs::read(format!("/proc/{thread_id}/status")).unwrap_or_default();
        if has_termination_signal(&String::from_utf8_lossy(&status), filter) {
            return;
        }
    }
}

/// Completes when a killed process should stop waiting for its site. With the default timeout it never does, because the
/// call itself fails soon enough.
pub(crate) async fn wait_for_long_outage(client: &Client) {
    if client.get_call_timeout() <= DEFAULT_CALL_TIMEOUT {
        return std::future::pending().await;
    }
    client.get_runtime().sleep(FAILOVER_TIME).await;
}

/// Completes if the thread is exiting because of a signal.
pub(crate) async fn wait_for_killed_exit(runtime: &SharedRuntime, thread_id: u32) {
    loop {
        let status = std::fs::read(format!("/proc/{thread_id}/stat")).unwrap_or_default();
        let status = String::from_utf8_lossy(&status);
        let flags = status.rsplit_once(')').and_then(|(_, fields)| fields.split_whitespace().nth(6)?.parse().ok());
        if flags.is_some_and(|flags: u64| flags & KILLED_FLAG != 0) {
            return;
        }
        runtime.sleep(FAILOVER_TIME).await;
    }
}

fn has_termination_signal(status: &str, filter: SignalFilter) -> bool {
    let parse_mask = |label| {
        let digits = status.lines().find_map(|line| line.strip_prefix(label)).unwrap_or_default();
        u64::from_str_radix(digits.trim(), 16).unwrap_or(0)
    };
    let handled = if filter == SignalFilter::Fatal { parse_mask("SigCgt:") } else { 0 };
    let pending = (parse_mask("SigPnd:") | parse_mask("ShdPnd:")) & !parse_mask("SigBlk:") & !handled;
    TERMINATION_SIGNALS.iter().any(|signal| pending & 1 << (signal - 1) != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unblocked_termination_signals_count() {
        let has_termination_signal = |status| has_termination_signal(status, SignalFilter::Termination);
        assert!(has_termination_signal("SigPnd:\t0000000000000100\nShdPnd:\t0\nSigBlk:\t0\n"));
        assert!(has_termination_signal("SigPnd:\t0\nShdPnd:\t0000000000010002\nSigBlk:\t0\n"));
        assert!(!has_termination_signal("SigPnd:\t0\nShdPnd:\t0000000000010002\nSigBlk:\t2\n"));
        assert!(!has_termination_signal(""));
    }

    #[test]
    fn a_signal_with_a_handler_is_not_fatal() {
        let status = "SigPnd:\t0\nShdPnd:\t1\nSigBlk:\t0\nSigCgt:\t1\n";
        assert!(has_termination_signal(status, SignalFilter::Termination));
        assert!(!has_termination_signal(status, SignalFilter::Fatal));
    }
}
