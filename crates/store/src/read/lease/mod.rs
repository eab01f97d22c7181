//! Read leases: locks that clients keep while they cache rows, and that writers recall.
//!
//! A client has one *session* with the leader of each shard that it reads, and renews it by polling. The session holds
//! keys, each of which names a lock. A transaction that holds such a lock is proposed only after the client has
//! acknowledged the recall, or after the session's lease has ended. So a cached row is current, and an unresponsive client
//! delays writers once, by at most [`LEASE_TIME`]. A session outlives its lease: writers then queue their recalls without
//! waiting, and the next poll delivers them.
//!
//! A lease ends at a monotonic time and at a timestamp. A writer that has waited for the time also raises the clock to the
//! timestamp, and a new leader starts above all of them. So a client whose clock has stopped learns from any newer reply
//! that its lease is over, and causal order does not depend on clocks.
//!
//! Sessions are volatile. If the shard's state shows that an earlier leader has given leases, a new leader delays its
//! first writes until those have ended. So no later leader has written when a client starts a read within its lease,
//! and that read needs no confirmation of the leadership.

mod table;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pandofs_runtime::{LocalBoxFuture, probe};
use pandofs_transport::ShardId;
use pandofs_types::{LEASE_TIME, LeaseExtension, LeaseKey, LeasePoll, LeaseRenewal, LeaseWriter, POLL_TIME, SessionId};
use serde::{Deserialize, Serialize};

pub use self::table::GrantPolicy;
use self::table::{LeaseEnd, LeaseTable, Recall, Session};
use crate::read::Reads;
use crate::shard::command::{Command, Effects, TransactionId};
use crate::shard::leader::Leader;
use crate::transaction::table::{Phase, TransactionTable};
use crate::{Application, FIRST_RESERVED_TAG, LockId, LockMode, StoreError, Write};

const LEASE_NANOSECONDS: u64 = LEASE_TIME.as_nanos() as u64;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// After this time without a lease, the shard's state records that there is none.
const UNLEASED_TIME: Duration = Duration::from_secs(5);
/// Holders renew their leases at this many instants of each [`POLL_TIME`].
const RENEWAL_PHASE_COUNT: u64 = 16;

/// The client that has requested a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// Set if it caches rows.
    pub lease_writer: Option<LeaseWriter>,
    /// This field and the next are passed to [`Application::announce_change`].
    pub id: Option<u64>,
    pub may_change_content: bool,
}

/// A transaction that is about to be proposed.
pub struct PendingChange<'a> {
    pub author: Option<u64>,
    /// Set for each job.
    pub may_change_content: bool,
    pub locks: &'a mut dyn Iterator<Item = LockId>,
}

/// The leases of one leader.
pub(crate) struct Leases {
    table: RefCell<LeaseTable>,
    /// The time by which the leases of earlier leaders have ended, until a writer has waited for it.
    inherited_end: Cell<Option<Duration>>,
    /// A lease ceiling of 0 is proposed, and not yet applied.
    is_clearing_ceiling: Cell<bool>,
}

impl Leases {
    pub fn new(lease_ceiling: u64, now: Duration) -> Self {
        let inherited_end = Cell::new((lease_ceiling > 0).then_some(now + LEASE_TIME));
        Self { table: RefCell::default(), inherited_end, is_clearing_ceiling: Cell::new(false) }
    }
}

impl Leader {
    /// Adds `key` to `session`, unless a transaction is about to change its rows or `policy` refuses it.
    pub fn grant_lease(&self, session: SessionId, key: LeaseKey, policy: GrantPolicy) -> bool {
        !self.is_changing(key)
            && self.leases.table.borrow_mut().grant_key(session, key, policy, self.clock.generate_timestamp())
    }

    pub fn has_session(&self, session: SessionId) -> bool {
        self.leases.table.borrow().has_session(session)
    }

    /// The unapplied transactions that hold `lock` exclusively, and are announced or proposed.
    pub fn list_changing_holders(&self, lock: LockId) -> Vec<TransactionId> {
        let transactions = self.transactions.borrow();
        let holders = transactions.locks.get_holders(lock).filter(|&(mode, _)| mode == LockMode::Exclusive);
        let is_changing = |id: &TransactionId| {
            transactions.participants.get(id).is_some_and(|holder| match holder.phase {
                Phase::Joined => holder.is_announced,
                phase => phase != Phase::Resolving,
            })
        };
        holders.into_iter().flat_map(|(_, ids)| ids).copied().filter(is_changing).collect()
    }

    /// Call when the joined transaction `id` has all its locks. It must not be proposed before the result has completed.
    pub fn announce_change(
        &self,
        id: TransactionId,
        effects: &Effects,
        application: &dyn Application,
    ) -> Option<LocalBoxFuture<'static, ()>> {
        let TransactionTable { participants, locks, .. } = &mut *self.transactions.borrow_mut();
        let (participant, author) = (participants.get_mut(&id)?, effects.author.as_deref());
        if participant.job.is_none() && !effects.writes.iter().any(is_cacheable) {
            return None;
        }
        participant.is_announced = true;
        let set_locks = locks.get_sets(id).iter().flat_map(|set| set.get_list().iterate());
        application.announce_change(
            self.shard,
            PendingChange {
                author: author.and_then(|author| author.id),
                may_change_content: participant.job.is_some() || author.is_some_and(|author| author.may_change_content),
                locks: &mut participant.locks.iterate().chain(set_locks).map(|(lock, _)| lock),
            },
        )
    }

    /// Whether a transaction that holds the lock of `key` would no longer recall it.
    pub fn is_changing(&self, key: LeaseKey) -> bool {
        let transactions = self.transactions.borrow();
        let holders = transactions.locks.get_holders(key.lock).filter(|&(mode, _)| mode >= key.least_mode);
        holders.into_iter().flat_map(|(_, ids)| ids).any(|id| {
            transactions.participants.get(id).is_none_or(|holder| holder.phase != Phase::Joined || holder.is_recalling)
        })
    }

    /// Whether [`Self::recall_leases`] can have work to do.
    pub fn has_leases(&self) -> bool {
        self.leases.inherited_end.get().is_some() || !self.leases.table.borrow().is_empty()
    }

    /// Returns when no other client caches a row that the joined transaction `id` can change. It may be repeated.
    pub async fn recall_leases(&self, id: TransactionId, effects: &Effects) {
        let awaited_recalls = {
            let transactions = &mut *self.transactions.borrow_mut();
            let Some(participant) = transactions.participants.get_mut(&id) else { return };
            if participant.job.is_none() && !effects.writes.iter().any(is_cacheable) {
                return;
            }
            participant.is_recalling = true;
            let list_leased_locks = |set: &Arc<_>| self.leases.table.borrow().list_leased_locks(set);
            let set_locks = Vec::from_iter(transactions.locks.get_sets(id).iter().flat_map(list_leased_locks));
            let locks = participant.locks.iterate().chain(set_locks);
            let writer = effects.author.as_ref().and_then(|each| each.lease_writer.as_ref());
            let now = self.runtime.get_monotonic_time();
            let mut recalls = self.leases.table.borrow_mut().recall_keys(locks, writer, now);
            // The table has forgotten these recalls, so the clock must pass them before another writer runs.
            for (_, recall) in recalls.extract_if(.., |(_, recall)| recall.lease_end.time <= now) {
                self.clock.observe_timestamp(recall.lease_end.timestamp);
            }
            recalls
        };
        self.wait_for_recalls(awaited_recalls).await;
    }

    async fn wait_for_recalls(&self, awaited_recalls: Vec<(Rc<Session>, Recall)>) {
        if let Some(end) = self.leases.inherited_end.get() {
            probe!("store.inherited_leases_awaited");
            self.runtime.sleep(end.saturating_sub(self.runtime.get_monotonic_time())).await;
            self.leases.inherited_end.set(None);
        }
        for (session, recall) in awaited_recalls {
            let timeout = recall.lease_end.time.saturating_sub(self.runtime.get_monotonic_time());
            let acknowledgement = session.wait_for_acknowledgement(recall);
            if timeout.is_zero() || self.runtime.run_with_timeout(timeout, acknowledgement).await.is_err() {
                probe!("store.lease_outwaited" if !timeout.is_zero());
                self.clock.observe_timestamp(recall.lease_end.timestamp);
            }
        }
    }
}

impl Reads {
    /// Grants `key` ahead of a read. If this succeeds, the rows of `key` change only after it is recalled.
    pub fn grant_lease(&self, shard: ShardId, session: SessionId, key: LeaseKey) -> bool {
        self.shards.get_leader(shard).is_ok_and(|leader| leader.grant_lease(session, key, GrantPolicy::UnlessContended))
    }

    /// Returns when no client other than `holder` uses what it had cached under `key` at the call.
    pub async fn recall_key(&self, shard: ShardId, key: LeaseKey, holder: Option<u64>) -> Result<(), StoreError> {
        let leader = self.shards.get_leader(shard)?;
        let create_writer =
            |holder| LeaseWriter { holder, keys: vec![key], released_keys: Vec::new(), release_timestamp: 0 };
        let (writer, now) = (holder.map(create_writer), leader.runtime.get_monotonic_time());
        let locks = std::iter::once((key.lock, key.least_mode));
        let recalls = leader.leases.table.borrow_mut().recall_keys(locks, writer.as_ref(), now);
        leader.wait_for_recalls(recalls).await;
        Ok(())
    }

    /// Returns `None` if the session is closed or unknown. The client must then drop what it has cached under it.
    pub async fn poll_lease(&self, shard: ShardId, poll: LeasePoll) -> Result<Option<LeaseRenewal>, StoreError> {
        let leader = self.shards.get_leader(shard)?;
        let (runtime, leases) = (&leader.runtime, &leader.leases);
        let start = runtime.get_monotonic_time();
        let session = match poll {
            LeasePoll::Open { holder } => {
                leases.table.borrow_mut().open_session(SessionId(runtime.generate_random()), holder, start)
            }
            LeasePoll::Renew { session, acknowledged_count, .. } => {
                leases.table.borrow_mut().acknowledge_recalls(session, acknowledged_count)
            }
            LeasePoll::Release { session, end_timestamp } => {
                leases.table.borrow().release_lease(session, end_timestamp);
                None
            }
        };
        let Some(session) = session else { return Ok(None) };
        if let LeasePoll::Renew { may_wait: true, .. } = poll {
            let timeout = session.renewal_time.get().saturating_sub(start);
            if !timeout.is_zero() && runtime.run_with_timeout(timeout, session.wait_for_recall()).await.is_ok() {
                let create_reply = |recalled_keys| LeaseRenewal { session: session.id, extension: None, recalled_keys };
                return Ok(session.list_recalled_keys().map(create_reply));
            }
        }
        self.renew_session(&leader, &session, start).await
    }

    async fn renew_session(
        &self,
        leader: &Leader,
        session: &Session,
        start: Duration,
    ) -> Result<Option<LeaseRenewal>, StoreError> {
        // No later leader has started before this time if the confirmation succeeds.
        let (now, wall_time) = (leader.runtime.get_monotonic_time(), leader.runtime.get_wall_time());
        let end = LeaseEnd { time: now + LEASE_TIME, timestamp: leader.clock.generate_timestamp() + LEASE_NANOSECONDS };
        leader.confirm_leadership().await?;
        while leader.leases.is_clearing_ceiling.get() || self.get_lease_ceiling(leader) < end.timestamp {
            leader.propose(Command::SetLeaseCeiling(end.timestamp + LEASE_NANOSECONDS)).await?;
            leader.check_active()?;
        }
        session.renewal_time.set(now + compute_renewal_delay(session.holder, wall_time));
        let extension = Some(LeaseExtension { wait_time: now - start, end_timestamp: end.timestamp });
        let recalled_keys = leader.leases.table.borrow_mut().extend_lease(session, end);
        Ok(recalled_keys.map(|recalled_keys| LeaseRenewal { session: session.id, extension, recalled_keys }))
    }

    /// Deletes unused sessions, and records when the last lease has ended.
    pub(crate) async fn sweep_leases(self: Rc<Self>, leader: Rc<Leader>) {
        loop {
            leader.runtime.sleep(SWEEP_INTERVAL).await;
            let now = leader.runtime.get_monotonic_time();
            let last_end = leader.leases.table.borrow_mut().sweep_sessions(now);
            leader.clock.observe_timestamp(if last_end.time < now { last_end.timestamp } else { 0 });
            if now > last_end.time.max(leader.started_at) + UNLEASED_TIME && self.get_lease_ceiling(&leader) > 0 {
                leader.leases.is_clearing_ceiling.set(true);
                let result = leader.propose(Command::SetLeaseCeiling(0)).await;
                leader.leases.is_clearing_ceiling.set(result.is_err());
            }
        }
    }

    fn get_lease_ceiling(&self, leader: &Leader) -> u64 {
        self.shards.get_replica(leader.shard).borrow().state.lease_ceiling
    }
}

fn is_cacheable(write: Write<&[u8]>) -> bool {
    write.get_key().first().is_some_and(|&tag| tag < FIRST_RESERVED_TAG)
}

/// All shards renew the leases of `holder` at the same wall time, so that they share messages and wake-ups.
fn compute_renewal_delay(holder: u64, wall_time: u64) -> Duration {
    let period = POLL_TIME.as_nanos() as u64;
    let phase = holder % RENEWAL_PHASE_COUNT * (period / RENEWAL_PHASE_COUNT);
    // A timer that fires slightly early must not cause a second renewal.
    let tolerance = period / RENEWAL_PHASE_COUNT;
    Duration::from_nanos(period + tolerance - wall_time.wrapping_add(phase + tolerance) % period)
}
