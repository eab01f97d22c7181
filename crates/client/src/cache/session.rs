//! The session with one shard's leader. It is polled while the shard is busy, and costs nothing otherwise.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_protocol::{Call, Reply, Request, Response};
use pandofs_runtime::probe;
use pandofs_transport::{Service, ShardId};
use pandofs_types::{LEASE_TIME, LeaseExtension, LeaseKey, LeasePoll, LeaseRenewal, SessionId};

use super::Cache;
use super::changes::Stamp;
use super::demand::{Demand, LeasePolicy};
use crate::Credentials;
use crate::rpc::connection::ATTEMPT_TIMEOUT;

/// Allows for a clock that runs 4% slower than the leader's.
const DRIFT_MARGIN: Duration = Duration::from_millis(10);
/// The lease of a shard is released this long after the shard was last busy. It exceeds twice [`LEASE_TIME`], so no further
/// cache still relies on the lease.
const IDLE_TIME: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Session {
    pub id: Option<SessionId>,
    /// Advances whenever the session is opened or dropped.
    pub changed_at: Stamp,
    acknowledged_count: u64,
    /// The end of the last lease, which can be that of an earlier session.
    end_time: Duration,
    end_timestamp: u64,
    /// The same by the wall clock, which also counts the time for which the host was suspended.
    end_wall_time: u64,
    demand: Demand,
    last_busy_time: Duration,
    pub is_polled: bool,
}

impl Cache {
    /// If `shard` is busy after `read_count` more reads, has its lease renewed for a while, and returns `true`.
    pub fn record_reads(self: &Rc<Self>, shard: ShardId, read_count: u32) -> bool {
        let (session, now) = (&mut self.get_shard(shard).borrow_mut().session, self.get_time());
        if self.policy == LeasePolicy::WhenBusy && !session.demand.record_reads(read_count, now) {
            return false;
        }
        session.last_busy_time = now;
        if !std::mem::replace(&mut session.is_polled, true) {
            self.router.runtime.spawn(self.clone().run_session(shard));
        }
        true
    }

    /// How long the current lease of `shard` lasts.
    pub(super) fn get_lease(&self, shard: ShardId) -> Duration {
        let session = &self.get_shard(shard).borrow().session;
        let wall_time = Duration::from_nanos(session.end_wall_time.saturating_sub(self.router.runtime.get_wall_time()));
        session.end_time.saturating_sub(self.get_time()).min(wall_time)
    }

    /// Like [`Self::get_lease`], for a further cache. It gets none of a lease that may be released soon.
    pub(super) fn get_sublease(&self, shard: ShardId) -> Duration {
        let is_busy = self.get_time() < self.get_shard(shard).borrow().session.last_busy_time + LEASE_TIME;
        if is_busy { self.get_lease(shard) } else { Duration::ZERO }
    }

    /// Returns when `shard` has a session with a lease, or after [`LEASE_TIME`].
    pub async fn wait_for_lease(&self, shard: ShardId) {
        let wait = async {
            while self.get_lease(shard).is_zero() || self.get_shard(shard).borrow().session.id.is_none() {
                self.lease_renewed.notified().await;
            }
        };
        let _ = self.router.runtime.run_with_timeout(LEASE_TIME, wait).await;
    }

    /// Call before a reply is shown or cached. If a writer has stopped waiting for a lease that still lasts by this host's
    /// clock, as after the host was suspended, the reply can be newer than cached values. They expire first.
    pub async fn wait_for_overtaken_leases(&self) {
        let timestamp = self.router.clock.get_highest_timestamp();
        loop {
            let sessions = self.shards.iter().map(|shard| shard.borrow());
            let overtaken = sessions.filter(|shard| shard.session.end_timestamp <= timestamp);
            let end_time = overtaken.map(|shard| shard.session.end_time).max().unwrap_or_default();
            let Some(delay) = end_time.checked_sub(self.get_time()).filter(|delay| !delay.is_zero()) else { return };
            probe!("client.lease_overtaken");
            self.router.runtime.sleep(delay).await;
        }
    }

    /// Drops the values and the session of `shard`. Writers wait for the end of its lease, as for a dead client.
    pub(super) fn reset_shard(&self, shard: ShardId) {
        let mut shard = self.get_shard(shard).borrow_mut();
        shard.values = Default::default();
        (shard.session.id, shard.session.acknowledged_count) = (None, 0);
        shard.session.changed_at = self.changes.borrow_mut().advance_stamp();
    }

    async fn run_session(self: Rc<Self>, shard: ShardId) {
        loop {
            let (poll, changed_at, remaining_time) = {
                let (session, now) = (&mut self.get_shard(shard).borrow_mut().session, self.get_time());
                let remaining_time = session.end_time.saturating_sub(now);
                let poll = match session.id {
                    id if now > session.last_busy_time + IDLE_TIME => {
                        (session.is_polled, session.end_time) = (false, Duration::ZERO);
                        let Some(id) = id else { return };
                        LeasePoll::Release { session: id, end_timestamp: session.end_timestamp }
                    }
                    Some(id) => LeasePoll::Renew {
                        session: id,
                        acknowledged_count: session.acknowledged_count,
                        may_wait: remaining_time > LEASE_TIME / 2,
                    },
                    None => LeasePoll::Open { holder: self.holder.get() },
                };
                (poll, session.changed_at, remaining_time)
            };
            match poll {
                LeasePoll::Release { .. } => return drop(self.send_poll(shard, poll).await),
                // A new session would not recall what a further cache still holds under the previous one.
                LeasePoll::Open { .. } if !remaining_time.is_zero() => self.router.runtime.sleep(remaining_time).await,
                _ => self.renew_lease(shard, poll, changed_at).await,
            }
        }
    }

    async fn renew_lease(&self, shard: ShardId, poll: LeasePoll, changed_at: Stamp) {
        let (start, start_wall_time) = (self.get_time(), self.router.runtime.get_wall_time());
        let is_current = || self.get_shard(shard).borrow().session.changed_at == changed_at;
        let renewal = match self.send_poll(shard, poll).await {
            _ if !is_current() => return,
            Some(Some(renewal)) => renewal,
            Some(None) if matches!(poll, LeasePoll::Renew { .. }) => {
                probe!("client.session_lost");
                return self.reset_shard(shard);
            }
            _ => return self.router.runtime.sleep_with_jitter(RETRY_DELAY).await,
        };
        self.drop_recalled_values(shard, &renewal.recalled_keys).await;
        if is_current() {
            let session = &mut self.get_shard(shard).borrow_mut().session;
            if session.id.replace(renewal.session).is_none() {
                session.changed_at = self.changes.borrow_mut().advance_stamp();
            }
            session.acknowledged_count += renewal.recalled_keys.len() as u64;
            if let Some(LeaseExtension { wait_time, end_timestamp }) = renewal.extension {
                session.end_time = start + wait_time + LEASE_TIME - DRIFT_MARGIN;
                session.end_wall_time = start_wall_time + (session.end_time - start).as_nanos() as u64;
                session.end_timestamp = end_timestamp;
                self.lease_renewed.notify_waiters();
            }
        }
    }

    async fn drop_recalled_values(&self, shard: ShardId, keys: &[LeaseKey]) {
        for &key in keys {
            self.changes.borrow_mut().record_change(key);
            let value = self.get_shard(shard).borrow_mut().values.remove(key);
            probe!("client.value_recalled" if value.is_some());
            drop(value);
        }
        let start_drops = |&key: &LeaseKey| [self.open_files.serve_lease_recall(key), (self.recall_handler)(key)];
        join_all(keys.iter().flat_map(start_drops).flatten()).await;
    }

    /// `None` if no leader has replied.
    async fn send_poll(&self, shard: ShardId, poll: LeasePoll) -> Option<Option<LeaseRenewal>> {
        let request = Request::new(Credentials::ROOT, None, Call::PollLease { shard, poll });
        let response = self.router.call_leader(self.site, shard, Service::Namespace, &request, ATTEMPT_TIMEOUT).await;
        let Ok(Response::Reply(Reply::Lease { renewal, is_root_trusted })) = response else { return None };
        self.is_root_trusted.set(is_root_trusted);
        Some(renewal)
    }
}
