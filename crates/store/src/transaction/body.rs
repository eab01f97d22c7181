//! The view through which the body of a local transaction locks, reads and writes.

use std::rc::Rc;

use bytes::Bytes;
use pandofs_runtime::HashMap;
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::OwnedSemaphorePermit;

use super::TransactionManager;
use crate::replication::log::Item;
use crate::shard::command::TransactionId;
use crate::shard::leader::Leader;
use crate::transaction::table::Token;
use crate::{Application, Attachment, Author, LockId, LockMode, PendingValues, Write, WriteBatch};

/// A key and its value.
pub type Row = (Bytes, Bytes);

/// A lock or row is not available yet. Propagate this error: the store obtains what is missing and runs the body
/// again. Everything that one run asked for is obtained in parallel, so ask for independent rows before propagating.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interrupt(pub(crate) ());

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Query {
    Lock,
    Key(QueryKey),
    Prefix(QueryKey),
    /// Up to this many rows of the range.
    Range(Box<KeyRange>, usize),
    /// A request for [`Application::compute_value`].
    Computed(QueryKey),
}

type QueryKey = SmallVec<[u8; 48]>;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct QueryResult {
    /// For [`Query::Key`] and [`Query::Computed`].
    value: Option<Bytes>,
    /// For [`Query::Prefix`] and [`Query::Range`].
    rows: Vec<Row>,
}

impl Query {
    pub fn evaluate(&self, table: &Table, application: &dyn Application, pending: &mut PendingValues) -> QueryResult {
        match self {
            Self::Lock => QueryResult::default(),
            Self::Key(key) => QueryResult { value: table.get(key), rows: Vec::new() },
            Self::Prefix(prefix) => QueryResult { value: None, rows: scan_prefix(table, prefix) },
            Self::Range(range, row_count) => {
                QueryResult { value: None, rows: table.scan(range, ScanLimit::with_row_count(*row_count)) }
            }
            Self::Computed(request) => {
                QueryResult { value: Some(application.compute_value(request, pending)), rows: Vec::new() }
            }
        }
    }
}

pub(crate) fn scan_prefix(table: &Table, prefix: &[u8]) -> Vec<Row> {
    table.scan(&KeyRange::with_prefix(prefix), ScanLimit::UNLIMITED)
}

/// A query and the lock under which it runs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Access {
    pub lock: LockId,
    pub mode: LockMode,
    pub query: Query,
}

/// A transaction's state on one shard, as its coordinator sees it.
pub(crate) struct Branch {
    pub shard: ShardId,
    /// Set if this node leads the shard. Free locks are then taken synchronously.
    pub leader: Option<Rc<Leader>>,
    /// Set once the shard's leader has registered the transaction.
    pub token: Option<Token>,
    pub join_permit: Option<OwnedSemaphorePermit>,
    pub missing: Vec<Access>,
    pub fetched: HashMap<Access, QueryResult>,
    pub writes: WriteBatch,
    pub items: Vec<u8>,
}

/// Reads return committed rows, never this transaction's own writes. Locks are held until the transaction ends.
pub struct Transaction<'a> {
    pub(crate) manager: &'a TransactionManager,
    pub(crate) coordinator: &'a Leader,
    pub(crate) id: TransactionId,
    pub(crate) timestamp: u64,
    pub(crate) branches: Vec<Branch>,
    pub(crate) needs_counters: bool,
    pub(crate) is_discarded: bool,
    /// Set after the transaction has queued, so that it cannot starve.
    pub(crate) may_exceed_windows: bool,
    /// The lock for which this attempt has queued, until the present run of the body asks for it.
    pub(crate) unreached_lock: Option<(ShardId, LockId)>,
    /// The client that requested the transaction.
    pub author: Option<Box<Author>>,
}

impl Transaction<'_> {
    /// The commit timestamp, if this run of the body is the last. It exceeds the timestamp of everything read.
    pub fn get_timestamp(&self) -> u64 {
        self.timestamp
    }

    pub fn lock(&mut self, shard: ShardId, lock: LockId, mode: LockMode) -> Result<(), Interrupt> {
        match self.try_local_lock(shard, lock, mode) {
            Some(_) => Ok(()),
            None => self.get_fetched(shard, Access { lock, mode, query: Query::Lock }).map(drop),
        }
    }

    /// Under a shared lock, deltas of other transactions can change the value before this one commits.
    pub fn get(
        &mut self,
        shard: ShardId,
        lock: LockId,
        mode: LockMode,
        key: &[u8],
    ) -> Result<Option<Bytes>, Interrupt> {
        if let Some(table) = self.try_local_lock(shard, lock, mode) {
            return Ok(table.get(key));
        }
        Ok(self.get_fetched(shard, Access { lock, mode, query: Query::Key(QueryKey::from_slice(key)) })?.value.clone())
    }

    /// All rows whose key starts with `prefix`, in key order.
    pub fn scan(&mut self, shard: ShardId, lock: LockId, mode: LockMode, prefix: &[u8]) -> Result<Vec<Row>, Interrupt> {
        if let Some(table) = self.try_local_lock(shard, lock, mode) {
            return Ok(scan_prefix(table, prefix));
        }
        let query = Query::Prefix(QueryKey::from_slice(prefix));
        Ok(self.get_fetched(shard, Access { lock, mode, query })?.rows.clone())
    }

    /// The first `row_count` rows of `range`, under an exclusive lock.
    pub fn scan_range(
        &mut self,
        shard: ShardId,
        lock: LockId,
        range: KeyRange,
        row_count: usize,
    ) -> Result<Vec<Row>, Interrupt> {
        let mode = LockMode::Exclusive;
        if let Some(table) = self.try_local_lock(shard, lock, mode) {
            return Ok(table.scan(&range, ScanLimit::with_row_count(row_count)));
        }
        Ok(self.get_fetched(shard, Access { lock, mode, query: Query::Range(range.into(), row_count) })?.rows.clone())
    }

    /// What [`Application::compute_value`] returns for `request` on the leader of `shard`, once this transaction holds
    /// `lock` exclusively, and all other locks that it has asked for there.
    pub fn compute_value(&mut self, shard: ShardId, lock: LockId, request: &[u8]) -> Result<Bytes, Interrupt> {
        let access = Access { lock, mode: LockMode::Exclusive, query: Query::Computed(QueryKey::from_slice(request)) };
        Ok(self.get_fetched(shard, access)?.value.clone().unwrap_or_default())
    }

    /// A value that no other call at this site returns. Those of one shard rise by the number of shards.
    pub fn allocate_counter(&mut self) -> Result<u64, Interrupt> {
        let counter = self.coordinator.counters.borrow_mut().next();
        self.needs_counters |= counter.is_none();
        let shard_count = u64::from(self.manager.shards.router.layout.data_shard_count) + 1;
        Ok((counter.ok_or(Interrupt(()))? + 1) * shard_count + u64::from(self.coordinator.shard.0))
    }

    /// The transaction must hold a lock on `shard`. Writes are applied in the order given.
    pub fn write(&mut self, shard: ShardId, write: Write<impl AsRef<[u8]>>) {
        self.get_locked_branch(shard).writes.push(write);
    }

    /// Appends `payload` to the stream from `shard` to the same shard at every other site. The transaction must hold a
    /// lock on `shard`.
    pub fn publish(&mut self, shard: ShardId, payload: Bytes, attachment: Option<Attachment>) {
        let item = Item { timestamp: self.timestamp, is_merge_record: false, payload, attachment };
        item.encode(&mut self.get_locked_branch(shard).items);
    }

    /// Makes the store return the body's result without committing, validating or remembering it. For redirects.
    pub fn discard(&mut self) {
        self.is_discarded = true;
    }

    pub(crate) fn get_branch(&mut self, shard: ShardId) -> &mut Branch {
        let index = self.branches.iter().position(|branch| branch.shard == shard).unwrap_or_else(|| {
            self.branches.push(Branch {
                shard,
                leader: self.manager.shards.get_leader(shard).ok(),
                token: None,
                join_permit: None,
                missing: Vec::new(),
                fetched: HashMap::default(),
                writes: WriteBatch::default(),
                items: Vec::new(),
            });
            self.branches.len() - 1
        });
        &mut self.branches[index]
    }

    fn get_locked_branch(&mut self, shard: ShardId) -> &mut Branch {
        let branch = self.get_branch(shard);
        assert!(branch.token.is_some() || !branch.missing.is_empty(), "the transaction holds no lock on {shard}");
        branch
    }

    fn try_local_lock(&mut self, shard: ShardId, lock: LockId, mode: LockMode) -> Option<&Table> {
        self.unreached_lock.take_if(|unreached| *unreached == (shard, lock));
        let id = self.id;
        let branch = self.get_branch(shard);
        let leader = branch.leader.as_deref()?;
        if branch.token.is_none() {
            branch.token = Some(leader.join(id, None).ok()?);
        }
        leader.try_lock(id, lock, mode).ok()?.then_some(&leader.table)
    }

    fn get_fetched(&mut self, shard: ShardId, access: Access) -> Result<&QueryResult, Interrupt> {
        let branch = self.get_branch(shard);
        branch.fetched.get(&access).ok_or_else(|| {
            if !branch.missing.contains(&access) {
                branch.missing.push(access);
            }
            Interrupt(())
        })
    }
}
