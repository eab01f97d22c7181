//! Holds the [leases](HandleRenewal) that keep the records of this client's open files and directories from being purged.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_protocol::{
    Call, HANDLE_LEASE_TIME, HANDLE_RENEWAL_INTERVAL, HandleRenewal, HandleTicket, ShardMap, WritableHandle,
};
use pandofs_transport::ShardId;

use crate::{Client, Inode};

/// A file that is opened from the cache is leased one to two intervals later, well before a deleted file is purged. So most
/// such handles cost nothing.
const TICK_INTERVAL: Duration = Duration::from_millis(150);
const FIRST_CHECK_TICK: u64 = 2;
/// The ticks between two checks of the location of a file that is open for writing.
const LOCATION_TICK_COUNT: u64 = 26;

#[derive(Default)]
pub(crate) struct HandleLeases {
    last_ticket: Option<HandleTicket>,
    /// The ticket numbers of the opens that have no state yet.
    running_opens: BTreeSet<u64>,
    /// The shards on which this client can have leases.
    shards: BTreeMap<ShardId, ShardLeases>,
    directories: Vec<Weak<DirectoryLease>>,
    /// By id, the inode of each writable handle and the monotonic time of its first tick.
    writers: BTreeMap<u64, (Inode, Duration)>,
    has_task: bool,
}

/// Leases an open directory until it is dropped.
pub struct DirectoryLease {
    inode: Inode,
    tick_count: Cell<u64>,
}

#[derive(Default)]
struct ShardLeases {
    /// Those of the last renewal.
    inodes: BTreeSet<Inode>,
    /// The number of the last ticket.
    last_number: u64,
    needed_at: Duration,
    next_renewal: Duration,
    is_renewing: bool,
}

/// An open, until its file has a state.
pub(crate) struct RunningOpen {
    /// Its calls lease the file of their reply.
    pub client: Client,
    number: u64,
}

impl Drop for RunningOpen {
    fn drop(&mut self) {
        self.client.shared.handle_leases.borrow_mut().running_opens.remove(&self.number);
    }
}

impl Client {
    /// Call before an open is sent to `shard`.
    pub(crate) fn start_open(&self, shard: ShardId) -> RunningOpen {
        let ticket = self.create_handle_ticket(shard, true);
        self.shared.handle_leases.borrow_mut().running_opens.insert(ticket.number);
        self.start_lease_renewals();
        RunningOpen { client: Self { handle_ticket: Some(ticket), ..self.clone() }, number: ticket.number }
    }

    /// Keeps the attributes of the directory or FIFO `inode` readable after its removal.
    pub fn lease_open_directory(&self, inode: Inode) -> Rc<DirectoryLease> {
        let lease = Rc::new(DirectoryLease { inode, tick_count: Cell::new(0) });
        self.shared.handle_leases.borrow_mut().directories.push(Rc::downgrade(&lease));
        self.start_lease_renewals();
        lease
    }

    /// Counts a tick for each open directory, and returns those that need a lease.
    fn advance_directory_leases(&self) -> Vec<Inode> {
        let directories = &mut self.shared.handle_leases.borrow_mut().directories;
        directories.retain(|lease| lease.strong_count() > 0);
        let leases = directories.iter().filter_map(Weak::upgrade);
        leases.clone().for_each(|lease| lease.tick_count.update(|count| count + 1));
        leases.filter(|lease| lease.tick_count.get() >= FIRST_CHECK_TICK).map(|lease| lease.inode).collect()
    }

    fn update_writers(&self) {
        let (handles, now) = (self.shared.open_files.list_writable_handles(), self.get_runtime().get_monotonic_time());
        let writers = &mut self.shared.handle_leases.borrow_mut().writers;
        let add_time = |(id, inode)| (id, (inode, writers.get(&id).map_or(now, |known| known.1)));
        *writers = handles.into_iter().map(add_time).collect();
    }

    pub(crate) fn start_lease_renewals(&self) {
        if !std::mem::replace(&mut self.shared.handle_leases.borrow_mut().has_task, true) {
            self.get_runtime().spawn(self.with_credentials(self.credentials.clone()).renew_handle_leases());
        }
    }

    /// Call before the program exits. Otherwise the site keeps the files that this client has recently had open for another
    /// two minutes if they are deleted.
    pub async fn release_handle_leases(&self) {
        let shards = Vec::from_iter(self.shared.handle_leases.borrow().shards.keys().copied());
        let releases = shards.into_iter().map(|shard| self.start_renewal(shard, BTreeSet::new()));
        let _ = self
            .get_runtime()
            .run_with_timeout(HANDLE_RENEWAL_INTERVAL, join(join_all(releases), self.release_closed_files()))
            .await;
    }

    pub(crate) fn get_home_shard(&self, inode: Inode) -> ShardId {
        ShardMap::new(&self.get_router().layout).get_home_shard(inode)
    }

    fn create_handle_ticket(&self, shard: ShardId, needs_leases: bool) -> HandleTicket {
        let (runtime, leases) = (self.get_runtime(), &mut *self.shared.handle_leases.borrow_mut());
        let ticket =
            leases.last_ticket.get_or_insert_with(|| HandleTicket { holder: runtime.generate_random(), number: 0 });
        ticket.number += 1;
        let now = runtime.get_monotonic_time();
        let create_entry = || ShardLeases { next_renewal: now + HANDLE_RENEWAL_INTERVAL, ..ShardLeases::default() };
        let entry = leases.shards.entry(shard).or_insert_with(create_entry);
        entry.last_number = ticket.number;
        entry.needed_at = if needs_leases { now } else { entry.needed_at };
        *ticket
    }

    async fn renew_handle_leases(self) {
        loop {
            self.get_runtime().sleep(TICK_INTERVAL).await;
            let buffers = self.shared.open_files.advance_ticks(|count| count % LOCATION_TICK_COUNT == FIRST_CHECK_TICK);
            let directories = self.advance_directory_leases();
            self.update_writers();
            let is_idle = |leases: &HandleLeases| leases.shards.is_empty() && leases.directories.is_empty();
            if buffers.is_empty() && is_idle(&self.shared.handle_leases.borrow()) {
                self.shared.handle_leases.borrow_mut().has_task = false;
                return;
            }
            let (now, leases) = (self.get_runtime().get_monotonic_time(), self.shared.handle_leases.borrow());
            let due = leases.shards.iter().filter(|(_, entry)| now >= entry.next_renewal);
            let mut due_shards = BTreeSet::from_iter(due.map(|(shard, _)| *shard));
            let mut open_inodes = BTreeMap::<_, BTreeSet<_>>::new();
            let lacks_lease =
                |shard, inode| leases.shards.get(&shard).is_none_or(|entry| !entry.inodes.contains(&inode));
            for inode in directories {
                let shard = self.get_home_shard(inode);
                open_inodes.entry(shard).or_default().insert(inode);
                due_shards.extend(lacks_lease(shard, inode).then_some(shard));
            }
            for (tick_count, inode, locked_inodes) in buffers {
                let shard = self.get_home_shard(inode);
                open_inodes.entry(shard).or_default().extend(locked_inodes.into_iter().chain([inode]));
                due_shards.extend((tick_count >= FIRST_CHECK_TICK && lacks_lease(shard, inode)).then_some(shard));
            }
            due_shards.retain(|shard| leases.shards.get(shard).is_none_or(|entry| !entry.is_renewing));
            drop(leases);
            for shard in due_shards {
                self.get_runtime().spawn(self.start_renewal(shard, open_inodes.remove(&shard).unwrap_or_default()));
            }
        }
    }

    /// `inodes` are all files of `shard` that are open now.
    fn start_renewal(&self, shard: ShardId, inodes: BTreeSet<Inode>) -> impl Future<Output = ()> + use<> {
        let ticket = self.create_handle_ticket(shard, !inodes.is_empty());
        let leases = &mut *self.shared.handle_leases.borrow_mut();
        let complete_before = leases.running_opens.first().copied().unwrap_or(ticket.number);
        let renewal = HandleRenewal { shard, ticket, complete_before, inodes: inodes.iter().copied().collect() };
        let now = self.get_runtime().get_monotonic_time();
        let writers = leases.writers.iter().filter(|(_, (inode, _))| inodes.contains(inode));
        let writers = Vec::from_iter(writers.map(|(&id, &(inode, opened_at))| WritableHandle {
            id,
            inode,
            age_nanoseconds: (now - opened_at).as_nanos() as u64,
        }));
        let entry = leases.shards.entry(shard).or_default();
        entry.next_renewal = now + HANDLE_RENEWAL_INTERVAL;
        (entry.inodes, entry.is_renewing) = (inodes, true);
        self.clone().send_renewal(renewal, writers)
    }

    async fn send_renewal(self, renewal: HandleRenewal, writers: Vec<WritableHandle>) {
        let (shard, number) = (renewal.shard, renewal.ticket.number);
        let is_release = renewal.inodes.is_empty() && renewal.complete_before == number;
        let lists_writers = !writers.is_empty() && self.get_router().network.get_protocol_gate().is_open();
        let call = if lists_writers { Call::RenewWriters(renewal, writers) } else { Call::RenewHandles(renewal) };
        let result = self.send_call(call).await;
        let shards = &mut self.shared.handle_leases.borrow_mut().shards;
        let Some(entry) = shards.get_mut(&shard) else { return };
        entry.is_renewing = false;
        let has_expired = self.get_runtime().get_monotonic_time() > entry.needed_at + HANDLE_LEASE_TIME;
        if is_release && entry.last_number == number && (result.is_ok() || has_expired) {
            shards.remove(&shard);
        }
    }
}
