//! Makes the calls of one client fail together when a quorum is lost.
//!
//! The kernel queues system calls behind each other's locks, and one system call can need many calls, so a client cannot
//! tell how long a call's originator has already waited. If each call had its own timeout, the waits would add up.
//!
//! So the first call that fails for lack of a quorum starts a *refusal period*, in which those queues drain. A call to a
//! target that has failed in the period fails at once. A call to any other target gets the period's *allowance*. Each
//! failure halves the allowance, so all waits of a period add up to at most four times its first value. The period ends
//! with the queues, when no call has been refused for [`QUIET_TIME`].
//!
//! An overloaded target answers late, and one without a quorum not at all. So only a target that has been *silent* for
//! five sixths of the call timeout starts a period, or has its calls ended by one.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use pandofs_runtime::{HashMap, SharedRuntime, probe};
use tokio::sync::Notify;

use crate::{NodeId, REPLICA_COUNT, ShardId};

const FIRST_ALLOWANCE: Duration = Duration::from_millis(500);
const QUIET_TIME: Duration = Duration::from_millis(200);
/// A client that repeats its calls without a pause would otherwise never wait for a slow target again.
const MAX_PERIOD_LENGTH: Duration = Duration::from_secs(3);
/// With the waits of a period, this stays below the 15 s within which a write without a quorum is refused.
pub const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(12);
/// Stands for no timeout. Deadlines can be computed from it without overflow.
pub const HARD_CALL_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
/// The silent targets are forgotten when so many are recorded.
const MAX_TARGET_COUNT: usize = 1 << 14;

/// What a call needs a quorum of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Target {
    /// Calls of one `kind` can fail while others succeed: a shard whose disks have stalled still answers reads, and some
    /// calls need further shards.
    Shard {
        shard: ShardId,
        kind: u8,
    },
    /// In ascending order.
    ChunkNodes([NodeId; REPLICA_COUNT]),
    ChunkCoordinators,
}

struct Period {
    max_end: Duration,
    last_refusal: Cell<Duration>,
    allowance: Cell<Duration>,
    /// The targets that have failed, each with the time at which its probe succeeded, unless it has failed again. A target
    /// gets one probe, so one that answers probes but no calls uses up only two allowances.
    recovery_times: RefCell<HashMap<Target, Option<Duration>>>,
}

pub struct OutageDetector {
    runtime: SharedRuntime,
    period: RefCell<Option<Rc<Period>>>,
    last_answers: RefCell<HashMap<Target, Duration>>,
    call_refused: Notify,
    call_timeout: Cell<Duration>,
}

impl OutageDetector {
    pub fn new(runtime: SharedRuntime) -> Rc<Self> {
        Rc::new(Self {
            runtime,
            period: RefCell::default(),
            last_answers: RefCell::default(),
            call_refused: Notify::new(),
            call_timeout: Cell::new(DEFAULT_CALL_TIMEOUT),
        })
    }

    /// How long each call of the client waits for a quorum.
    pub fn get_call_timeout(&self) -> Duration {
        self.call_timeout.get()
    }

    pub fn set_call_timeout(&self, timeout: Duration) {
        self.call_timeout.set(timeout.min(HARD_CALL_TIMEOUT));
    }

    fn get_silence_timeout(&self) -> Duration {
        self.get_call_timeout() * 5 / 6
    }

    /// Runs `call`, which yields `None` if `target` has no quorum. Also returns `None` if a refusal period ends the call,
    /// or keeps it from starting. After a failure, the future from `create_probe` runs in the background, and should
    /// complete when `target` is reachable again.
    pub async fn run_call<T, P: Future<Output = ()> + 'static>(
        self: &Rc<Self>,
        target: Target,
        call: impl Future<Output = Option<T>>,
        create_probe: impl FnOnce() -> P,
    ) -> Option<T> {
        let start = self.runtime.get_monotonic_time();
        let has_failed = |period: &Rc<Period>| period.recovery_times.borrow().get(&target) == Some(&None);
        let period = match self.find_period().filter(|period| has_failed(period) && self.is_silent(target)) {
            Some(period) => {
                probe!("transport.call_refused_at_once");
                // A caller that retries at once must not starve the event loop.
                self.runtime.yield_now().await;
                return self.record_refusal(&period);
            }
            None => match select(pin!(call), pin!(self.wait_for_expiry(target))).await {
                Either::Left((Some(output), _)) => {
                    self.record_answer(target);
                    return Some(output);
                }
                Either::Left((None, _)) if !self.is_silent(target) => {
                    self.runtime.spawn(self.clone().start_period_if_silent(target));
                    return None;
                }
                Either::Left((None, _)) => self.find_or_start_period(),
                Either::Right((period, _)) => period,
            },
        };
        let is_first_failure = !period.recovery_times.borrow().contains_key(&target);
        period.recovery_times.borrow_mut().entry(target).or_default().take_if(|recovery_time| *recovery_time <= start);
        if is_first_failure {
            let (runtime, period, probe) = (self.runtime.clone(), period.clone(), create_probe());
            self.runtime.spawn(async move {
                if runtime.run_with_timeout(MAX_PERIOD_LENGTH, probe).await.is_ok() {
                    period.recovery_times.borrow_mut().insert(target, Some(runtime.get_monotonic_time()));
                }
            });
        }
        self.record_refusal(&period)
    }

    /// The calls that were queued behind a failed one must not each wait for their own timeout.
    async fn start_period_if_silent(self: Rc<Self>, target: Target) {
        self.runtime.sleep(self.get_time_until_silent(target)).await;
        if self.is_silent(target) {
            self.record_refusal::<()>(&self.find_or_start_period());
        }
    }

    /// Completes when a call to `target` has used up its allowance in a period, and `target` is silent.
    async fn wait_for_expiry(&self, target: Target) -> Rc<Period> {
        let period = loop {
            match self.find_period() {
                Some(period) => break period,
                None => self.call_refused.notified().await,
            }
        };
        let allowance = period.allowance.get();
        self.runtime.sleep(allowance).await;
        if self.is_silent(target) {
            // Another call can have started a period meanwhile.
            let period = self.period.borrow().clone().unwrap_or(period);
            period.allowance.update(|current| current.min(allowance / 2));
            return period;
        }
        while !self.is_silent(target) {
            self.runtime.sleep(self.get_time_until_silent(target)).await;
        }
        self.find_or_start_period()
    }

    fn find_period(&self) -> Option<Rc<Period>> {
        let period = self.period.borrow().clone()?;
        let now = self.runtime.get_monotonic_time();
        (now < period.max_end.min(period.last_refusal.get() + QUIET_TIME)).then_some(period)
    }

    fn find_or_start_period(&self) -> Rc<Period> {
        if let Some(period) = self.find_period() {
            return period;
        }
        let now = self.runtime.get_monotonic_time();
        let period = Period {
            max_end: now + MAX_PERIOD_LENGTH,
            last_refusal: Cell::new(now),
            allowance: Cell::new(FIRST_ALLOWANCE),
            recovery_times: RefCell::default(),
        };
        self.period.borrow_mut().insert(Rc::new(period)).clone()
    }

    fn record_refusal<T>(&self, period: &Period) -> Option<T> {
        period.last_refusal.set(self.runtime.get_monotonic_time());
        self.call_refused.notify_waiters();
        None
    }

    fn record_answer(&self, target: Target) {
        let (now, mut last_answers) = (self.runtime.get_monotonic_time(), self.last_answers.borrow_mut());
        if last_answers.insert(target, now).is_none() && last_answers.len().is_multiple_of(MAX_TARGET_COUNT) {
            last_answers.retain(|_, time| now < *time + self.get_silence_timeout());
        }
    }

    fn get_time_until_silent(&self, target: Target) -> Duration {
        let silence_start = self.last_answers.borrow().get(&target).map(|&time| time + self.get_silence_timeout());
        silence_start.unwrap_or_default().saturating_sub(self.runtime.get_monotonic_time())
    }

    fn is_silent(&self, target: Target) -> bool {
        self.get_time_until_silent(target).is_zero()
    }
}
