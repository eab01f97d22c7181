//! The `flock` and `fcntl` locks of a file, and their leases.
//!
//! A file with locks has one row on its home shard, under the file's lock. The key is [`SITE_LOCAL_TAG`], `01` and the
//! inode; the value is a list of [`Holding`]. Raft replicates it within the site, and it never leaves the site. A revival
//! moves it to the new inode. A local unlink adds the holders to the rows of the file's conflict copies, because any of
//! them can be a writer that continues there.
//!
//! Leases live only in the leader's memory, so renewing one writes nothing, and a new leader restarts them all.
//! They decide only when a holder may be evicted. Safety rests on the row: a commit that names an absent holder fails.

use std::time::Duration;

use bytes::BufMut;
use pandofs_protocol::limits::{MAX_LOCKS_PER_FILE, MAX_LOCKS_PER_HOLDER};
use pandofs_protocol::{Error, FileLock, Inode, LOCK_LEASE, LockHolder};
use pandofs_runtime::codec::encode;
use pandofs_runtime::{HashMap, probe};
use pandofs_store::{SITE_LOCAL_TAG, Write};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::file::{RowSource, load_partial_record};
use crate::locks::get_file_lock;
use crate::revival::{Handle, OPENED_NOW, list_revivals, load_handle_target};
use crate::rows::decode_stored;
use crate::service::NamespaceService;

const LOCKS_TAG: u8 = 1;

#[derive(Clone, Serialize, Deserialize)]
struct Holding {
    holder: LockHolder,
    /// Never empty.
    locks: Vec<FileLock>,
}

impl Holding {
    fn find_conflict(&self, requested: &[FileLock]) -> Option<FileLock> {
        self.locks.iter().copied().find(|held| requested.iter().any(|lock| lock.excludes(held)))
    }
}

pub(crate) struct FileLocks {
    pub inode: Inode,
    holdings: Vec<Holding>,
}

impl FileLocks {
    pub fn load<S: RowSource>(inode: Inode, source: &mut S) -> Result<Self, S::Error> {
        let value = source.get_row(get_file_lock(inode), &encode_key(inode))?;
        Ok(Self { inode, holdings: value.map(|value| decode_stored(&value)).unwrap_or_default() })
    }

    pub fn is_empty(&self) -> bool {
        self.holdings.is_empty()
    }

    pub fn has_holder(&self, holder: LockHolder) -> bool {
        self.holdings.iter().any(|each| each.holder == holder)
    }

    pub fn has_other_holder(&self, holder: Option<LockHolder>) -> bool {
        self.holdings.iter().any(|each| Some(each.holder) != holder)
    }

    /// Those of `locks` that `holder` does not have yet.
    pub fn list_added_locks(&self, holder: LockHolder, locks: &[FileLock]) -> Vec<FileLock> {
        let held = self.holdings.iter().filter(|each| each.holder == holder).flat_map(|each| &each.locks);
        locks.iter().copied().filter(|lock| !held.clone().any(|other| other.includes(lock))).collect()
    }

    /// The rows that have `holder`, or else the one of the file in which `handle` continues.
    pub fn load_for_handle<S: RowSource>(
        handle: Handle,
        holder: Option<LockHolder>,
        source: &mut S,
    ) -> Result<Vec<Self>, S::Error> {
        let rows = holder.map(|holder| Self::load_for_holder(handle.inode, holder, source)).transpose()?;
        match rows.filter(|rows| !rows.is_empty()) {
            Some(rows) => Ok(rows),
            None => Ok(vec![Self::load(handle.find_inode(source)?, source)?]),
        }
    }

    /// The rows that have `holder`, which has registered as one of `inode`. Empty if it has no lock left there.
    pub fn load_for_holder<S: RowSource>(
        inode: Inode,
        holder: LockHolder,
        source: &mut S,
    ) -> Result<Vec<Self>, S::Error> {
        let (mut inodes, mut rows) = (vec![inode], Vec::new());
        while let Some(inode) = inodes.pop() {
            let locks = Self::load(inode, source)?;
            if !locks.has_holder(holder) {
                inodes.extend(list_revivals(inode, source)?.iter().map(|revival| revival.inode));
                continue;
            }
            rows.push(locks);
            if let Some(record) = load_partial_record(inode, source)?.filter(|record| !record.tombstones.is_empty()) {
                inodes.extend(record.attributes.ownership.get_detached_copies());
            }
        }
        Ok(rows)
    }

    /// The writes that give each holder its locks on `copies` too, apart from a copy on which they are excluded.
    pub fn extend_to_copies<S: RowSource>(self, copies: &[Inode], source: &mut S) -> Result<Vec<Write>, S::Error> {
        let extend_to_copy = |&copy| {
            let Some(file) = load_handle_target(copy, OPENED_NOW, source)? else { return Ok(None) };
            let mut locks = Self::load(file.inode, source)?;
            locks.holdings.retain(|each| !self.has_holder(each.holder));
            for holding in &self.holdings {
                if locks.find_conflict(None, &holding.locks, |_| false).is_none() {
                    locks.holdings.push(holding.clone());
                }
            }
            Ok(Some(Write::Put { key: encode_key(file.inode).into(), value: encode(&locks.holdings) }))
        };
        // All reads start before the first error is returned, so that a transaction needs few round trips.
        let writes = Vec::from_iter(copies.iter().filter(|_| !self.is_empty()).map(extend_to_copy));
        writes.into_iter().filter_map(Result::transpose).collect()
    }

    /// The writes that give all locks to the new inode `successor`.
    pub fn transfer_locks(self, successor: Inode) -> Vec<Write> {
        if self.is_empty() {
            return Vec::new();
        }
        let (key, value) = (encode_key(successor).into(), encode(&self.holdings));
        vec![Write::Delete { key: encode_key(self.inode).into() }, Write::Put { key, value }]
    }

    /// A lock that excludes one of `requested`, and whose holder is neither `requester` nor expired.
    pub fn find_conflict(
        &self,
        requester: Option<LockHolder>,
        requested: &[FileLock],
        is_expired: impl Fn(LockHolder) -> bool,
    ) -> Option<FileLock> {
        let others = self.holdings.iter().filter(|each| Some(each.holder) != requester && !is_expired(each.holder));
        others.into_iter().find_map(|each| each.find_conflict(requested))
    }

    /// Gives `holder` the `locks`, for which [`Self::find_conflict`] has found nothing, and evicts the holders in their way.
    pub fn replace_locks(
        &mut self,
        holder: LockHolder,
        locks: &[FileLock],
        is_expired: impl Fn(LockHolder) -> bool,
    ) -> Result<(), Error> {
        self.holdings.retain(|each| each.holder != holder);
        let holder_count = self.holdings.len();
        self.holdings.retain(|each| each.find_conflict(locks).is_none());
        let is_full = |holdings: &[Holding]| {
            holdings.iter().map(|each| each.locks.len()).sum::<usize>() + locks.len() > MAX_LOCKS_PER_FILE
        };
        if is_full(&self.holdings) {
            self.holdings.retain(|each| !is_expired(each.holder));
        }
        if is_full(&self.holdings) {
            return Err(Error::TooManyLocks);
        }
        if self.holdings.len() < holder_count {
            probe!("namespace.lock_holder_evicted");
        }
        if !locks.is_empty() {
            self.holdings.push(Holding { holder, locks: locks.to_vec() });
        }
        Ok(())
    }

    pub fn create_write(&self) -> Write {
        let key = encode_key(self.inode).into();
        if self.holdings.is_empty() { Write::Delete { key } } else { Write::Put { key, value: encode(&self.holdings) } }
    }
}

pub(crate) fn validate_locks(locks: &[FileLock]) -> Result<(), Error> {
    if locks.len() > MAX_LOCKS_PER_HOLDER {
        return Err(Error::TooManyLocks);
    }
    locks.iter().all(|lock| lock.range.is_valid()).then_some(()).ok_or(Error::InvalidArgument)
}

fn encode_key(inode: Inode) -> Vec<u8> {
    let mut key = vec![SITE_LOCAL_TAG, LOCKS_TAG];
    key.put_u64(inode.0);
    key
}

pub(crate) fn decode_key(key: &[u8]) -> Option<Inode> {
    Some(Inode(u64::from_be_bytes(key.strip_prefix(&[SITE_LOCAL_TAG, LOCKS_TAG])?.try_into().ok()?)))
}

/// When this node last heard from each holder, for those heard within about two leases.
#[derive(Default)]
pub(crate) struct LockLeases {
    renewed_at: HashMap<LockHolder, Duration>,
    pruned_at: Duration,
}

impl NodeState {
    pub fn renew_lock_lease(&self, holder: LockHolder) {
        let Some(store) = self.store.upgrade() else { return };
        let (now, leases) = (store.router.runtime.get_monotonic_time(), &mut *self.lock_leases.borrow_mut());
        if now - leases.pruned_at > LOCK_LEASE {
            leases.renewed_at.retain(|_, renewed_at| self.pauses.get_running_time(*renewed_at..now) <= LOCK_LEASE);
            leases.pruned_at = now;
        }
        leases.renewed_at.insert(holder, now);
    }
}

impl NamespaceService {
    /// Tells whether a holder has been silent for a whole lease, during which this node has run and led `shard`.
    pub fn create_expiry_check(&self, shard: ShardId) -> impl Fn(LockHolder) -> bool + Copy {
        let now = self.store.router.runtime.get_monotonic_time();
        let leading_since = self.store.shards.get_leadership_start(shard).unwrap_or(now);
        move |holder| {
            let renewed_at = self.state.lock_leases.borrow().renewed_at.get(&holder).copied().unwrap_or_default();
            self.state.pauses.get_running_time(renewed_at.max(leading_since)..now) > LOCK_LEASE
        }
    }
}
