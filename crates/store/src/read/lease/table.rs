//! Which sessions hold which keys.
//!
//! A key stays in the table until its recall is acknowledged, so that each writer waits for it, not only the first. A
//! writer that finds the lease ended removes the key, so idle clients cost the writers of a popular key time only once.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::{HashMap, HashSet};
use tokio::sync::Notify;

use crate::{LeaseKey, LeaseWriter, LockId, LockMode, LockSet, SessionId};

const MAX_SESSION_COUNT: usize = 8192;
/// A session that reaches this number is closed, and its client starts again with an empty cache.
const MAX_SESSION_KEY_COUNT: usize = 1 << 17;
/// At this number of keys over all sessions, grants are refused. From three quarters of it on, sessions are evicted.
const MAX_KEY_COUNT: usize = 1 << 19;
/// A session with more unacknowledged recalls is closed.
const MAX_RECALL_COUNT: usize = 1 << 14;
const MAX_CONTENDED_KEY_COUNT: usize = 1 << 16;
/// Bounds the recalls that each writer of a contended key waits for.
const MAX_CONTENDED_HOLDER_COUNT: usize = 4;
const SESSION_TIMEOUT: Duration = Duration::from_secs(600);

/// Whether to grant a key that is *contended*: it was recalled under a lease in the last one to two seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GrantPolicy {
    UnlessContended,
    /// To a few sessions. Use it if a client is likely to need the value again within the same system call.
    EvenIfContended,
}

#[derive(Clone, Copy, Default)]
pub(super) struct LeaseEnd {
    pub time: Duration,
    pub timestamp: u64,
}

impl LeaseEnd {
    fn merge(self, other: Self) -> Self {
        Self { time: self.time.max(other.time), timestamp: self.timestamp.max(other.timestamp) }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Recall {
    /// The number of recalls from the session, up to and including this one.
    pub number: u64,
    /// Each later lease is delivered together with this recall.
    pub lease_end: LeaseEnd,
}

#[derive(Default)]
struct RecallQueue {
    acknowledged_count: u64,
    /// Each with the lease that was current when it was queued.
    keys: VecDeque<(LeaseKey, LeaseEnd)>,
}

pub(super) struct Session {
    pub id: SessionId,
    pub holder: u64,
    /// In monotonic time.
    pub renewal_time: Cell<Duration>,
    lease_end: Cell<LeaseEnd>,
    /// The leases that end up to this timestamp are released.
    released_timestamp: Cell<u64>,
    key_count: Cell<usize>,
    /// A closed session gets no keys and no renewals. It is deleted when its lease has ended.
    is_closed: Cell<bool>,
    recalls: RefCell<RecallQueue>,
    changed: Notify,
}

impl Session {
    pub async fn wait_for_recall(&self) {
        while self.recalls.borrow().keys.is_empty() {
            self.changed.notified().await;
        }
    }

    pub async fn wait_for_acknowledgement(&self, recall: Recall) {
        while self.recalls.borrow().acknowledged_count < recall.number
            && self.released_timestamp.get() < recall.lease_end.timestamp
        {
            self.changed.notified().await;
        }
    }

    /// Those that are not acknowledged, or `None` if the session is closed.
    pub fn list_recalled_keys(&self) -> Option<Vec<LeaseKey>> {
        (!self.is_closed.get()).then(|| self.recalls.borrow().keys.iter().map(|&(key, _)| key).collect())
    }

    /// Returns the number of the recall.
    fn queue_recall(&self, key: LeaseKey) -> u64 {
        let mut recalls = self.recalls.borrow_mut();
        recalls.keys.push_back((key, self.lease_end.get()));
        self.is_closed.update(|is_closed| is_closed || recalls.keys.len() > MAX_RECALL_COUNT);
        self.changed.notify_waiters();
        recalls.acknowledged_count + recalls.keys.len() as u64
    }

    fn get_recall(&self, number: u64) -> Recall {
        let recalls = self.recalls.borrow();
        Recall { number, lease_end: recalls.keys[(number - recalls.acknowledged_count - 1) as usize].1 }
    }
}

struct Grant {
    session: Rc<Session>,
    /// 0 unless the key is being recalled.
    recall_number: u64,
    /// Of the latest read that has leased the key.
    timestamp: u64,
}

#[derive(Default)]
pub(super) struct LeaseTable {
    sessions: HashMap<SessionId, Rc<Session>>,
    /// The newest session of each holder.
    sessions_by_holder: HashMap<u64, Rc<Session>>,
    grants: HashMap<LeaseKey, Vec<Grant>>,
    grant_count: usize,
    /// The keys that were recalled under a lease since the last sweep, and since the one before. They are seldom
    /// granted, so that the writers of a shared object seldom wait for its readers.
    contended_keys: [HashSet<LeaseKey>; 2],
    last_end: LeaseEnd,
}

impl LeaseTable {
    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty()
    }

    pub fn has_session(&self, id: SessionId) -> bool {
        self.sessions.contains_key(&id)
    }

    pub fn open_session(&mut self, id: SessionId, holder: u64, now: Duration) -> Option<Rc<Session>> {
        if self.sessions.len() >= MAX_SESSION_COUNT {
            return None;
        }
        let session = Rc::new(Session {
            id,
            holder,
            renewal_time: Cell::new(now),
            lease_end: Cell::new(LeaseEnd { time: now, timestamp: 0 }),
            released_timestamp: Cell::new(0),
            key_count: Cell::new(0),
            is_closed: Cell::new(false),
            recalls: RefCell::default(),
            changed: Notify::new(),
        });
        self.sessions.insert(id, session.clone());
        // A delayed duplicate of an `Open` closes the session in use. Until its client learns of that, it relies on the
        // keys that its transactions add to this session.
        if let Some(previous) = self.sessions_by_holder.insert(holder, session.clone()) {
            previous.is_closed.set(true);
            session.lease_end.update(|end| end.merge(previous.lease_end.get()));
        }
        Some(session)
    }

    pub fn acknowledge_recalls(&mut self, id: SessionId, acknowledged_count: u64) -> Option<Rc<Session>> {
        let session = self.sessions.get(&id)?.clone();
        let mut recalls = session.recalls.borrow_mut();
        while recalls.acknowledged_count < acknowledged_count
            && let Some((key, _)) = recalls.keys.pop_front()
        {
            recalls.acknowledged_count += 1;
            let recall_number = recalls.acknowledged_count;
            self.remove_grants(key, |grant| {
                Rc::ptr_eq(&grant.session, &session) && grant.recall_number == recall_number
            });
        }
        drop(recalls);
        session.changed.notify_waiters();
        Some(session)
    }

    pub fn release_lease(&self, id: SessionId, end_timestamp: u64) {
        if let Some(session) = self.sessions.get(&id) {
            session.released_timestamp.update(|timestamp| timestamp.max(end_timestamp));
            session.changed.notify_waiters();
        }
    }

    /// Returns the unacknowledged recalls, or `None` if the session is closed.
    pub fn extend_lease(&mut self, session: &Session, end: LeaseEnd) -> Option<Vec<LeaseKey>> {
        let recalled_keys = session.list_recalled_keys()?;
        session.lease_end.update(|previous| previous.merge(end));
        self.last_end = self.last_end.merge(end);
        Some(recalled_keys)
    }

    pub fn grant_key(&mut self, id: SessionId, key: LeaseKey, policy: GrantPolicy, timestamp: u64) -> bool {
        let session = self.sessions.get(&id).filter(|session| !session.is_closed.get()).cloned();
        let is_allowed = !self.contended_keys.iter().any(|keys| keys.contains(&key))
            || policy == GrantPolicy::EvenIfContended
                && self.grants.get(&key).is_none_or(|grants| grants.len() < MAX_CONTENDED_HOLDER_COUNT);
        is_allowed && session.is_some_and(|session| self.insert_grant(&session, key, timestamp))
    }

    fn insert_grant(&mut self, session: &Rc<Session>, key: LeaseKey, timestamp: u64) -> bool {
        if self.grant_count >= MAX_KEY_COUNT {
            return false;
        }
        let grants = self.grants.entry(key).or_insert_with(|| Vec::with_capacity(1));
        if let Some(grant) = grants.iter_mut().find(|grant| Rc::ptr_eq(&grant.session, session)) {
            (grant.recall_number, grant.timestamp) = (0, grant.timestamp.max(timestamp));
            return true;
        }
        grants.push(Grant { session: session.clone(), recall_number: 0, timestamp });
        self.grant_count += 1;
        session.key_count.update(|count| count + 1);
        session.is_closed.update(|is_closed| is_closed || session.key_count.get() >= MAX_SESSION_KEY_COUNT);
        true
    }

    /// Includes each lock of `set` that has a key. It visits the smaller of `set` and the keys.
    pub fn list_leased_locks(&self, set: &LockSet) -> Vec<(LockId, LockMode)> {
        if set.get_count() < self.grants.len() {
            return set.get_list().iterate().collect();
        }
        self.grants.keys().filter_map(|key| Some((key.lock, set.get_mode(key.lock)?))).collect()
    }

    /// Recalls the keys of a transaction that holds `locks`. Returns all of their unacknowledged recalls.
    pub fn recall_keys(
        &mut self,
        locks: impl Iterator<Item = (LockId, LockMode)>,
        writer: Option<&LeaseWriter>,
        now: Duration,
    ) -> Vec<(Rc<Session>, Recall)> {
        let mut recalls = Vec::new();
        for (lock, mode) in locks {
            for least_mode in [LockMode::Shared, LockMode::Exclusive].into_iter().filter(|&least| least <= mode) {
                let key = LeaseKey { lock, least_mode };
                let holder = writer.filter(|writer| writer.keys.contains(&key)).map(|writer| writer.holder);
                let grants = self.grants.get_mut(&key).into_iter().flatten();
                for Grant { session, recall_number, .. } in grants.filter(|grant| Some(grant.session.holder) != holder)
                {
                    if *recall_number == 0 {
                        *recall_number = session.queue_recall(key);
                        if session.lease_end.get().time > now && self.contended_keys[0].len() < MAX_CONTENDED_KEY_COUNT
                        {
                            self.contended_keys[0].insert(key);
                        }
                    }
                    recalls.push((session.clone(), session.get_recall(*recall_number)));
                }
                // The recalls of these grants stay queued.
                self.remove_grants(key, |Grant { session, recall_number, .. }| {
                    *recall_number > 0 && session.get_recall(*recall_number).lease_end.time <= now
                });
                match writer.filter(|_| holder.is_some()) {
                    Some(writer) if writer.released_keys.contains(&key) => self.remove_grants(key, |grant| {
                        (grant.session.holder, grant.recall_number) == (writer.holder, 0)
                            && grant.timestamp <= writer.release_timestamp
                    }),
                    Some(writer) if mode == LockMode::Exclusive => {
                        recalls.extend(self.grant_to_writer(writer.holder, key))
                    }
                    _ => {}
                }
            }
        }
        recalls
    }

    fn remove_grants(&mut self, key: LeaseKey, is_removed: impl Fn(&Grant) -> bool) {
        let Entry::Occupied(mut grants) = self.grants.entry(key) else { return };
        for grant in grants.get_mut().extract_if(.., |grant| is_removed(grant)) {
            grant.session.key_count.update(|count| count - 1);
            self.grant_count -= 1;
        }
        if grants.get().is_empty() {
            grants.remove();
        }
    }

    /// The writer assumes that it has got `key`, so a refusal takes the form of a recall.
    fn grant_to_writer(&mut self, holder: u64, key: LeaseKey) -> Option<(Rc<Session>, Recall)> {
        let session = self.sessions_by_holder.get(&holder)?.clone();
        if !session.is_closed.get() && self.insert_grant(&session, key, u64::MAX) {
            return None;
        }
        let recall = session.get_recall(session.queue_recall(key));
        Some((session, recall))
    }

    /// Returns the latest end of any lease so far.
    pub fn sweep_sessions(&mut self, now: Duration) -> LeaseEnd {
        self.contended_keys = [HashSet::default(), std::mem::take(&mut self.contended_keys[0])];
        self.evict_sessions();
        let session_count = self.sessions.len();
        self.sessions.retain(|_, session| {
            let end = session.lease_end.get().time;
            session.is_closed.update(|is_closed| is_closed || now > end + SESSION_TIMEOUT);
            !session.is_closed.get() || now <= end
        });
        if self.sessions.len() < session_count {
            self.sessions_by_holder.retain(|_, session| self.sessions.contains_key(&session.id));
            self.grants.retain(|_, grants| {
                grants.retain(|grant| self.sessions.contains_key(&grant.session.id));
                !grants.is_empty()
            });
            self.grant_count = self.sessions.values().map(|session| session.key_count.get()).sum();
        }
        self.last_end
    }

    /// If the table is nearly full, closes the sessions that were renewed least recently, until half of it is free.
    fn evict_sessions(&self) {
        if self.grant_count < MAX_KEY_COUNT / 4 * 3 {
            return;
        }
        let mut sessions: Vec<_> = self.sessions.values().filter(|session| !session.is_closed.get()).collect();
        sessions.sort_by_key(|session| std::cmp::Reverse(session.lease_end.get().time));
        let mut key_count = 0;
        for session in sessions {
            key_count += session.key_count.get();
            session.is_closed.set(key_count > MAX_KEY_COUNT / 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_forgotten_after_its_lease_but_its_recall_is_delivered() {
        let (mut table, lock) = (LeaseTable::default(), LockId::new(1, 1, 0));
        let key = LeaseKey { lock, least_mode: LockMode::Exclusive };
        let session = table.open_session(SessionId(1), 1, Duration::ZERO).unwrap();
        table.extend_lease(&session, LeaseEnd { time: Duration::from_secs(3), timestamp: 3 });
        assert!(table.grant_key(session.id, key, GrantPolicy::UnlessContended, 0));

        let recall_counts = [1, 2, 3, 4].map(|seconds| {
            table.recall_keys([(lock, LockMode::Exclusive)].into_iter(), None, Duration::from_secs(seconds)).len()
        });
        assert_eq!((recall_counts, table.grant_count), ([1, 1, 1, 0], 0));
        assert_eq!(table.extend_lease(&session, LeaseEnd::default()), Some(vec![key]));
    }
}
