//! The store's view of the namespace, and the state that a node mirrors in memory from the rows of its replicas.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use pandofs_chunks::{ChunkClient, Manifest};
use pandofs_crdt::{DirectoryRecord, DirectoryState, Inode, Topology};
use pandofs_engine::{KeyRange, ScanLimit, Table};
use pandofs_protocol::{NameHash, ShardMap};
use pandofs_runtime::{HashSet, LocalBoxFuture};
use pandofs_store::{Application, AttachmentUnavailable, JobKind, JobWorker, Store, Write};
use pandofs_transport::{ShardId, SiteId};

use crate::NamespaceOptions;
use crate::merge::MergeWorker;
use crate::rows::{Header, RowKey, combine_delta, decode_stored, ranges};
use crate::split::SplitWorker;

/// A longer placement stack is pruned when its record is written.
const MAX_UNPRUNED_PLACEMENTS: usize = 8;
const LOAD_PAGE: ScanLimit = ScanLimit { row_count: 4096, byte_count: 1 << 20 };

pub(crate) struct NodeState {
    pub shards: ShardMap,
    pub site_names: Vec<String>,
    /// The committed `Directory` rows, if this node has a replica of the topology shard.
    pub topology: RefCell<Topology>,
    /// Weak, because the store owns the application.
    store: Weak<Store>,
    options: NamespaceOptions,
    /// Indexed by shard.
    replicas: Vec<RefCell<ReplicaState>>,
}

#[derive(Default)]
struct ReplicaState {
    /// The committed `Split` rows. Exact within a job, because jobs are serial. A local call can miss a recent split.
    split_directories: HashSet<Inode>,
    /// Hints: the directories with this home shard that were too large when their header last changed.
    split_candidates: BTreeSet<Inode>,
}

impl NodeState {
    pub fn new(store: &Rc<Store>, options: NamespaceOptions) -> Self {
        let layout = &store.router.layout;
        Self {
            shards: ShardMap::new(layout),
            site_names: layout.sites.iter().map(|site| site.name.clone()).collect(),
            topology: RefCell::default(),
            store: Rc::downgrade(store),
            options,
            replicas: layout.list_shards().map(|_| RefCell::default()).collect(),
        }
    }

    /// Whether this node's replica of `observer` has applied the split of `directory`.
    pub fn is_split(&self, observer: ShardId, directory: Inode) -> bool {
        self.get_replica(observer).borrow().split_directories.contains(&directory)
    }

    /// The shard that holds `hash` of `directory`, as far as `observer` knows.
    pub fn get_entry_shard(&self, observer: ShardId, directory: Inode, hash: NameHash) -> ShardId {
        if self.is_split(observer, directory) {
            self.shards.get_partition_shard(directory, hash)
        } else {
            self.shards.get_home_shard(directory)
        }
    }

    /// Only a live directory is split, because the record of any other refers to its partitions.
    pub fn needs_split(&self, header: &Header) -> bool {
        let is_too_large = header.get_entry_count() > self.options.split_threshold;
        is_too_large
            && !header.is_split
            && header.state == DirectoryState::Live
            && self.shards.get_partition_count() > 1
    }

    /// Drops the stable placements that can never be effective again, so that a record does not grow with its moves.
    pub fn prune_placements(&self, inode: Inode, record: &mut DirectoryRecord) {
        if record.placements.len() > MAX_UNPRUNED_PLACEMENTS
            && let Some(store) = self.store.upgrade()
        {
            let horizon = store.get_stable_timestamps(ShardId::TOPOLOGY).horizon;
            self.topology.borrow().prune_placements(inode, record, horizon);
        }
    }

    pub fn get_split_candidate(&self, shard: ShardId) -> Option<Inode> {
        self.get_replica(shard).borrow().split_candidates.first().copied()
    }

    fn get_replica(&self, shard: ShardId) -> &RefCell<ReplicaState> {
        &self.replicas[shard.to_index()]
    }

    pub fn update_split_candidate(&self, directory: Inode, header: &Header) {
        let candidates = &mut self.get_replica(self.shards.get_home_shard(directory)).borrow_mut().split_candidates;
        if self.needs_split(header) {
            candidates.insert(directory);
        } else {
            candidates.remove(&directory);
        }
    }

    fn mirror_row(&self, shard: ShardId, key: &[u8], value: Option<&[u8]>) {
        match RowKey::decode(key) {
            Some(RowKey::Directory(inode)) => {
                let record: Option<DirectoryRecord> = value.map(decode_stored);
                self.topology.borrow_mut().set_record(inode, record.as_ref());
            }
            Some(RowKey::Split(directory)) => {
                let mut replica = self.get_replica(shard).borrow_mut();
                replica.split_candidates.remove(&directory);
                replica.split_directories.insert(directory);
            }
            _ => {}
        }
    }

    fn mirror_range(&self, shard: ShardId, table: &Table, mut range: KeyRange) {
        loop {
            let rows = table.scan(&range, LOAD_PAGE);
            let Some((last_key, _)) = rows.last() else { return };
            range = range.start_after(last_key);
            rows.iter().for_each(|(key, value)| self.mirror_row(shard, key, Some(value)));
        }
    }
}

pub(crate) struct NamespaceApplication {
    pub state: Rc<NodeState>,
    pub chunks: Rc<ChunkClient>,
}

impl Application for NamespaceApplication {
    fn combine_delta(&self, key: &[u8], value: Option<&[u8]>, delta: &[u8]) -> Option<Bytes> {
        combine_delta(key, value, delta, |directory, header| self.state.update_split_candidate(directory, header))
    }

    fn load_shard(&self, shard: ShardId, table: &Table) {
        if let Some((key, _)) = table.scan(&ranges::get_unknown_range(), ScanLimit::with_row_count(1)).first() {
            panic!("{shard} has a row with tag {}, which only a newer version of PandoFS can read", key[0]);
        }
        self.state.get_replica(shard).take();
        self.state.mirror_range(shard, table, ranges::get_split_range());
        if shard == ShardId::TOPOLOGY {
            self.state.topology.take();
            self.state.mirror_range(shard, table, ranges::get_directory_range());
        }
    }

    fn observe_writes(&self, shard: ShardId, _table: &Table, writes: &[Write]) {
        for write in writes.iter().filter(|write| RowKey::is_mirrored(write.get_key())) {
            match write {
                Write::Insert { key, value } | Write::Put { key, value } => {
                    self.state.mirror_row(shard, key, Some(value))
                }
                Write::Delete { key } => self.state.mirror_row(shard, key, None),
                Write::Delta { .. } => {}
            }
        }
    }

    fn needs_maintenance(&self, shard: ShardId) -> bool {
        !self.state.get_replica(shard).borrow().split_candidates.is_empty()
    }

    fn create_worker(&self, shard: ShardId, kind: JobKind) -> Box<dyn JobWorker> {
        match kind {
            JobKind::Merge => Box::new(MergeWorker::new(self.state.clone(), shard)),
            JobKind::Maintenance => Box::new(SplitWorker { state: self.state.clone(), shard }),
        }
    }

    fn fetch_attachment(
        &self,
        origin: SiteId,
        descriptor: Bytes,
    ) -> LocalBoxFuture<'static, Result<(), AttachmentUnavailable>> {
        let chunks = self.chunks.clone();
        chunks.raise_epoch(self.state.store.upgrade().map_or(0, |store| store.get_attachment_epoch()));
        Box::pin(async move {
            let manifest = Manifest::decode(descriptor).map_err(|_| AttachmentUnavailable)?;
            chunks.ensure_content_local(&manifest, origin).await.map_err(|_| AttachmentUnavailable)
        })
    }
}
