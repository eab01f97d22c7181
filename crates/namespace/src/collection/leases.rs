//! The [leases](pandofs_protocol::HandleRenewal) that keep deleted inodes from being purged.
//!
//! Clients lease their open files. The leader of each data shard leases, on the topology shard, the last parents of those
//! that are deleted. That keeps all their ancestors, from which a revival takes the path and its permissions. These
//! sets do not expire, because the clients of a shard without a leader still have their files open. They also include the
//! deleted directories that clients have open, and lease on their home shards.

use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use pandofs_crdt::Inode;
use pandofs_protocol::{
    Acquisition, Call, Credentials, HANDLE_LEASE_TIME, HANDLE_RENEWAL_INTERVAL, HandleRenewal, HandleTicket, Reply,
    Request, Response, WritableHandle, is_directory_inode,
};
use pandofs_runtime::HashMap;
use pandofs_store::{Store, StoreError};
use pandofs_transport::{Service, ShardId};

use crate::pauses::Pauses;
use crate::service::NamespaceService;

/// Bounds the leases, and the sets, of each metadata loop of a node.
const MAX_ENTRY_COUNT: usize = 1 << 21;
/// The time in which all holders renew their sets at a new leader.
const RESTORATION_TIME: Duration = HANDLE_RENEWAL_INTERVAL.saturating_mul(3);

struct LeaseSet {
    leading_since: Duration,
    renewed_at: Duration,
    complete_before: u64,
    /// The number of the newest ticket of each inode.
    numbers: HashMap<Inode, u64>,
    /// By id, the inode of each writable handle and the timestamp of its opening.
    writers: HashMap<u64, (Inode, u64)>,
}

/// The number of sets that contain each inode.
#[derive(Default)]
struct LeaseCounts {
    by_inode: HashMap<Inode, usize>,
    total: usize,
}

impl LeaseCounts {
    fn remove_lease(&mut self, inode: Inode) {
        let Entry::Occupied(mut count) = self.by_inode.entry(inode) else { unreachable!("each lease is counted") };
        self.total -= 1;
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }
}

pub(crate) struct Leases {
    /// By shard and holder.
    sets: HashMap<(ShardId, u64), LeaseSet>,
    counts: LeaseCounts,
    pruned_at: Duration,
    pauses: Rc<Pauses>,
}

impl Leases {
    pub fn new(pauses: Rc<Pauses>) -> Self {
        Self { sets: HashMap::default(), counts: LeaseCounts::default(), pruned_at: Duration::ZERO, pauses }
    }

    pub fn has_lease(&self, inode: Inode) -> bool {
        self.counts.by_inode.contains_key(&inode)
    }

    pub fn is_shared(&self, inode: Inode) -> bool {
        self.counts.by_inode.get(&inode).is_some_and(|&count| count > 1)
    }

    /// Whether this topology leader has the complete set of each data shard.
    pub fn has_all_parent_leases(&self, store: &Store) -> bool {
        let leading_since = store.shards.get_leadership_start(ShardId::TOPOLOGY);
        store.router.layout.list_shards().skip(1).all(|shard| {
            let set = self.sets.get(&(ShardId::TOPOLOGY, shard.0.into()));
            set.is_some_and(|set| Some(set.leading_since) == leading_since && set.complete_before > 0)
        })
    }

    pub fn list_directories(&self, shard: ShardId) -> Vec<Inode> {
        let sets = self.sets.iter().filter(|((other, _), _)| *other == shard);
        sets.flat_map(|(_, set)| set.numbers.keys().copied()).filter(|&inode| is_directory_inode(inode)).collect()
    }

    /// The files that are open for writing, each with the timestamp of an opening. Omits the holders that have been silent for `max_silence`.
    pub fn list_writers(&self, shard: ShardId, now: Duration, max_silence: Duration) -> Vec<(Inode, u64)> {
        let sets = self.sets.iter().filter(|((other, _), set)| {
            *other == shard && self.pauses.get_running_time(set.renewed_at..now) < max_silence
        });
        sets.flat_map(|(_, set)| set.writers.values().copied()).collect()
    }

    /// Call after `renewal` was applied. A known handle keeps its timestamp, so that a clock step does not change it.
    fn replace_writers(&mut self, renewal: &HandleRenewal, handles: &[WritableHandle], timestamp: u64) {
        let set = self.sets.get_mut(&(renewal.shard, renewal.ticket.holder));
        let Some(set) = set.filter(|set| renewal.ticket.number >= set.complete_before) else { return };
        let describe_handle = |&WritableHandle { id, inode, age_nanoseconds }| {
            (id, (inode, set.writers.get(&id).map_or(timestamp.saturating_sub(age_nanoseconds), |known| known.1)))
        };
        set.writers = handles.iter().map(describe_handle).collect();
    }

    /// Drops the sets that have expired, or are from an earlier leadership.
    pub fn prune_sets(&mut self, store: &Store) {
        let now = store.router.runtime.get_monotonic_time();
        if now < self.pruned_at + HANDLE_RENEWAL_INTERVAL {
            return;
        }
        self.pruned_at = now;
        let has_ended = |&(shard, _): &(ShardId, u64), set: &mut LeaseSet| {
            shard != ShardId::TOPOLOGY && self.pauses.get_running_time(set.renewed_at..now) > HANDLE_LEASE_TIME
                || store.shards.get_leadership_start(shard) != Some(set.leading_since)
        };
        for (_, set) in self.sets.extract_if(has_ended) {
            set.numbers.into_keys().for_each(|inode| self.counts.remove_lease(inode));
        }
    }

    fn apply_renewal(&mut self, store: &Store, renewal: &HandleRenewal) {
        self.prune_sets(store);
        let (key, number) = ((renewal.shard, renewal.ticket.holder), renewal.ticket.number);
        let has_space = self.sets.len() < MAX_ENTRY_COUNT || self.sets.contains_key(&key);
        let Some(leading_since) = store.shards.get_leadership_start(renewal.shard).filter(|_| has_space) else {
            return;
        };
        let renewed_at = store.router.runtime.get_monotonic_time();
        let create_set = || LeaseSet {
            leading_since,
            renewed_at,
            complete_before: 0,
            numbers: HashMap::default(),
            writers: HashMap::default(),
        };
        let set = self.sets.entry(key).or_insert_with(create_set);
        (set.leading_since, set.renewed_at) = (leading_since, renewed_at);
        if number < set.complete_before {
            return;
        }
        for &inode in &renewal.inodes {
            match set.numbers.entry(inode) {
                Entry::Occupied(mut lease) => *lease.get_mut() = number.max(*lease.get()),
                Entry::Vacant(_) if self.counts.total >= MAX_ENTRY_COUNT => {}
                Entry::Vacant(lease) => {
                    lease.insert(number);
                    *self.counts.by_inode.entry(inode).or_default() += 1;
                    self.counts.total += 1;
                }
            }
        }
        if renewal.complete_before > set.complete_before {
            set.complete_before = renewal.complete_before;
            let released = set.numbers.extract_if(|_, number| *number < renewal.complete_before);
            released.for_each(|(inode, _)| self.counts.remove_lease(inode));
        }
    }
}

/// Whether this node has led `shard` for long enough to know its leases.
pub(crate) fn are_leases_restored(store: &Store, shard: ShardId) -> bool {
    let now = store.router.runtime.get_monotonic_time();
    store.shards.get_leadership_start(shard).is_some_and(|start| now >= start + RESTORATION_TIME)
}

/// Whether this node can still lack the lease of a handle that was opened at the timestamp `opened_at`.
pub(crate) fn can_lack_lease(store: &Store, shard: ShardId, opened_at: u64) -> bool {
    let (runtime, clock) = (&store.router.runtime, &store.router.clock);
    let now = runtime.get_wall_time().max(clock.get_highest_timestamp());
    let age = Duration::from_nanos(now.saturating_sub(opened_at));
    let is_after_open = |start| start + age >= runtime.get_monotonic_time();
    !are_leases_restored(store, shard) && store.shards.get_leadership_start(shard).is_none_or(is_after_open)
}

impl NamespaceService {
    pub async fn renew_handles(&self, renewal: &HandleRenewal, writers: &[WritableHandle]) -> Result<(), StoreError> {
        // After a change of leader, the holder must go on to the new one.
        self.store.reads.read(renewal.shard, |_| Ok(())).await?;
        let (router, mut leases) = (&self.store.router, self.state.leases.borrow_mut());
        leases.apply_renewal(&self.store, renewal);
        leases.replace_writers(
            renewal,
            writers,
            router.runtime.get_wall_time().max(router.clock.get_highest_timestamp()),
        );
        Ok(())
    }

    /// Leases the file of `response`, if its home is `shard`. Any other is left to the client's next renewal.
    pub fn lease_opened_file(&self, shard: ShardId, ticket: HandleTicket, response: &Response) {
        let file = match response {
            Response::Reply(reply) | Response::Leased(Ok(reply), _) => match reply {
                Reply::File(file) => Some(file),
                Reply::Acquisition(Acquisition::Granted(grant)) => grant.visible.as_ref(),
                _ => None,
            },
            _ => None,
        };
        if let Some(file) = file
            && self.state.shards.get_home_shard(file.attributes.inode) == shard
        {
            let renewal = HandleRenewal { shard, ticket, complete_before: 0, inodes: vec![file.attributes.inode] };
            self.state.leases.borrow_mut().apply_renewal(&self.store, &renewal);
        }
    }
}

/// The set that the leader of one data shard has on the topology shard.
#[derive(Default)]
pub(super) struct ParentLeases {
    /// Sorted.
    directories: Vec<Inode>,
    next_renewal: Duration,
}

impl ParentLeases {
    pub async fn replace_directories(
        &mut self,
        store: &Store,
        shard: ShardId,
        mut inodes: Vec<Inode>,
        is_complete: bool,
    ) {
        let (router, now) = (&store.router, store.router.runtime.get_monotonic_time());
        inodes.sort_unstable();
        inodes.dedup();
        if inodes == self.directories && now < self.next_renewal || inodes.is_empty() && !is_complete {
            return;
        }
        self.directories.clone_from(&inodes);
        let ticket = HandleTicket { holder: shard.0.into(), number: router.clock.generate_timestamp() };
        let complete_before = if is_complete { ticket.number } else { 0 };
        let renewal = HandleRenewal { shard: ShardId::TOPOLOGY, ticket, complete_before, inodes };
        let request = Request::new(Credentials::ROOT, None, Call::RenewHandles(renewal));
        let response =
            router.call_leader(store.site, ShardId::TOPOLOGY, Service::Namespace, &request, HANDLE_RENEWAL_INTERVAL);
        self.next_renewal =
            if let Ok(Response::Reply(_)) = response.await { now + HANDLE_RENEWAL_INTERVAL } else { now };
    }
}
