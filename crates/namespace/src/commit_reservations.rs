//! Keeps a client that commits a file in a loop from starving its other writers.
//!
//! A stale commit must be rebased, which takes longer than the next commit of the winner. So the leader reserves the file for a
//! client that keeps losing, and delays the commits of others. Reservations affect only the order, and live in memory.

use std::rc::Rc;
use std::time::Duration;

use pandofs_protocol::{Call, Commit, CommitOutcome, GroupOutcome, Inode, Reply, Response};
use pandofs_runtime::HashMap;
use tokio::sync::Notify;

use crate::service::NamespaceService;

/// Fewer stale commits in a row are cheaper than a delay of the winner.
const MIN_STALE_COUNT: u32 = 2;
/// A reservation lasts this long for each stale commit, so that a slow rebase also gets enough time.
const TIME_STEP: Duration = Duration::from_millis(20);
/// Well below the timeout of an attempt.
const MAX_DELAY: Duration = Duration::from_millis(400);
const MAX_RESERVATION_COUNT: usize = 1024;

struct Reservation {
    client: u64,
    stale_count: u32,
    end_time: Duration,
    ended: Rc<Notify>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.ended.notify_waiters();
    }
}

#[derive(Default)]
pub(crate) struct Reservations(HashMap<Inode, Reservation>);

impl Reservations {
    /// The client that has lost most often keeps the file.
    fn reserve_file(&mut self, client: u64, &Commit { inode, stale_count, .. }: &Commit, now: Duration) {
        if stale_count < MIN_STALE_COUNT {
            return;
        }
        self.0.retain(|_, reservation| reservation.end_time > now);
        let is_free = match self.0.get(&inode) {
            Some(current) => current.client == client || current.stale_count < stale_count,
            None => self.0.len() < MAX_RESERVATION_COUNT,
        };
        if is_free {
            let end_time = now + TIME_STEP.saturating_mul(stale_count).min(MAX_DELAY);
            self.0.insert(inode, Reservation { client, stale_count, end_time, ended: Rc::default() });
        }
    }

    fn release_file(&mut self, client: u64, inode: Inode) {
        if self.0.get(&inode).is_some_and(|reservation| reservation.client == client) {
            self.0.remove(&inode);
        }
    }
}

fn list_commits(call: &Call) -> impl Iterator<Item = &Commit> {
    let (single, group) = match call {
        Call::Commit(commit) => (Some(commit), &[][..]),
        Call::CommitGroup(commits) => (None, &commits[..]),
        _ => (None, &[][..]),
    };
    single.into_iter().chain(group.iter().map(|(_, commit)| commit))
}

impl NamespaceService {
    /// Has no effect unless `call` commits a file that is reserved for a client which has lost at least as often.
    pub async fn wait_for_reservations(&self, client: u64, call: &Call) {
        let (runtime, mut deadline) = (&self.store.router.runtime, None);
        loop {
            let find_reservation = |commit: &Commit| {
                let reservations = self.reservations.borrow();
                let other = reservations.0.get(&commit.inode).filter(|other| other.client != client)?;
                let now = runtime.get_monotonic_time();
                let timeout = other.end_time.min(*deadline.get_or_insert(now + MAX_DELAY)).saturating_sub(now);
                (!timeout.is_zero() && other.stale_count >= commit.stale_count).then(|| (other.ended.clone(), timeout))
            };
            let Some((ended, timeout)) = list_commits(call).find_map(find_reservation) else { return };
            let _ = Box::pin(runtime.run_with_timeout(timeout, ended.notified())).await;
        }
    }

    pub fn update_reservations(&self, client: u64, call: &Call, response: &Response) {
        for (index, commit) in list_commits(call).enumerate() {
            let is_stale = match response {
                Response::Reply(Reply::Commit(outcome)) => matches!(outcome, CommitOutcome::Stale { .. }),
                Response::Reply(Reply::CommitGroup(GroupOutcome::Refused(refusals))) => refusals
                    .iter()
                    .any(|refusal| matches!(refusal, (refused, Ok(CommitOutcome::Stale { .. })) if *refused == index)),
                _ => false,
            };
            let mut reservations = self.reservations.borrow_mut();
            match is_stale {
                true => reservations.reserve_file(client, commit, self.store.router.runtime.get_monotonic_time()),
                false => reservations.release_file(client, commit.inode),
            }
        }
    }
}
