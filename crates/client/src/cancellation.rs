//! Keeps the calls of a killed process from taking effect after its exit, where they would undo what others have saved.
//!
//! A call cannot be dropped for that, because it can be in the middle of a commit of other edits. So it runs on, and fails
//! where its own first effect would start.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{Either, select};
use tokio::sync::watch;

use crate::{ChunkError, Client, Error};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Pending,
    EffectStarted,
    Cancelled,
    /// An effect has started, and the caller has been killed since. It still waits for the outcome.
    Interrupted,
    /// An effect has started, but the caller no longer waits for its outcome.
    Abandoned,
}

impl State {
    fn is_killed(self) -> bool {
        !matches!(self, Self::Pending | Self::EffectStarted)
    }
}

#[derive(Clone, Default)]
pub struct Cancellation(Rc<watch::Sender<State>>);

impl Cancellation {
    /// Returns `false`, and cancels nothing, if an effect has started.
    pub fn cancel_calls(&self) -> bool {
        if *self.0.borrow() == State::EffectStarted {
            self.0.send_replace(State::Interrupted);
        }
        self.enter_state(State::Cancelled)
    }

    /// Stops repeating a call whose effect has started. As after a timeout, an attempt that has been sent can still take effect.
    pub fn abandon_calls(&self) {
        if !self.cancel_calls() {
            self.0.send_replace(State::Abandoned);
        }
    }

    fn enter_state(&self, state: State) -> bool {
        if *self.0.borrow() == State::Pending {
            self.0.send_replace(state);
        }
        *self.0.borrow() == state
    }
}

impl Client {
    /// Runs `work`, whose calls on this client and its clones are subject to `cancellation`. Tasks that it spawns are not.
    pub async fn run_cancellable<T>(&self, cancellation: &Cancellation, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let previous = self.shared.cancellation.replace(Some(cancellation.clone()));
            let output = work.as_mut().poll(context);
            self.shared.cancellation.replace(previous);
            output
        })
        .await
    }

    /// Runs `wait`, which has no effect and may be dropped, until a cancellation.
    pub(crate) async fn wait_for_data<T>(&self, wait: impl Future<Output = Result<T, ChunkError>>) -> Result<T, Error> {
        Ok(self.wait_cancellably(wait).await??)
    }

    pub(crate) async fn wait_cancellably<T>(&self, wait: impl Future<Output = T>) -> Result<T, Error> {
        self.run_until_state(|state| state == State::Cancelled, wait).await.ok_or(Error::Cancelled)
    }

    /// Runs `wait`, which has no effect, unless the caller is killed. It is for a call that can end between its effects.
    pub async fn wait_unless_interrupted<T>(&self, wait: impl Future<Output = T>) -> Result<T, Error> {
        if self.is_caller_killed() {
            return Err(Error::Cancelled);
        }
        self.run_until_state(State::is_killed, wait).await.ok_or(Error::Cancelled)
    }

    /// Whether no program will see the result of the call that is being polled.
    pub(crate) fn is_caller_killed(&self) -> bool {
        self.shared.cancellation.borrow().as_ref().is_some_and(|each| each.0.borrow().is_killed())
    }

    pub(crate) async fn run_until_abandoned<T>(&self, call: impl Future<Output = T>) -> Option<T> {
        self.run_until_state(|state| state == State::Abandoned, call).await
    }

    async fn run_until_state<T>(&self, is_expected: fn(State) -> bool, work: impl Future<Output = T>) -> Option<T> {
        let (work, cancellation) = (pin!(work), self.shared.cancellation.borrow().clone());
        let Some(cancellation) = cancellation else { return Some(work.await) };
        match select(work, pin!(cancellation.0.subscribe().wait_for(|&state| is_expected(state)))).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// Call before an edit, and before the first attempt of a mutation.
    pub(crate) fn start_effect(&self) -> Result<(), Error> {
        match &*self.shared.cancellation.borrow() {
            Some(cancellation) if *cancellation.0.borrow() == State::Interrupted => Ok(()),
            Some(cancellation) if !cancellation.enter_state(State::EffectStarted) => Err(Error::Cancelled),
            _ => Ok(()),
        }
    }
}
