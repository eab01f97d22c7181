//! Immutable, checksummed file data and its manifests.
#![allow(unused)]
use bytes::Bytes;
use pandofs_runtime::{SharedRuntime, disk::Disk};
use pandofs_transport::{Layout, NodeId, SharedNetwork, SiteId};
use std::rc::Rc;
use std::sync::Arc;

/// The largest file size.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;
/// The largest encoded manifest.
pub const MAX_MANIFEST_BYTES: usize = 4200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChunkError {
    #[error("the manifest or one of its pages is malformed")]
    MalformedManifest,
    #[error("the manifest has format version {0}, which this build does not support")]
    UnsupportedVersion(u8),
    #[error("the file would exceed {MAX_FILE_BYTES} bytes")]
    FileTooLarge,
    #[error("fewer than two replicas of a chunk are writable")]
    NoQuorum,
    #[error("the disks of a chunk's replicas are full")]
    NoSpace,
    #[error("no reachable node holds a chunk")]
    Unavailable,
}

/// The immutable description of one version's bytes. Cloning is cheap; the default is the empty file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest(Bytes);

impl Manifest {
    /// Validates `encoded`. Empty bytes are the empty file.
    pub fn decode(encoded: Bytes) -> Result<Self, ChunkError> {
        todo!()
    }
    /// A manifest that holds `content` itself, or `None` if `content` exceeds 4 KiB.
    pub fn create_inline(content: &[u8]) -> Option<Self> {
        todo!()
    }
    pub fn to_bytes(&self) -> Bytes {
        todo!()
    }
    pub fn get_size(&self) -> u64 {
        todo!()
    }
    /// The size without holes.
    pub fn get_allocated_bytes(&self) -> u64 {
        todo!()
    }
    pub fn has_chunks(&self) -> bool {
        todo!()
    }
    /// The whole content, if the manifest holds it.
    pub fn get_inline_content(&self) -> Option<Bytes> {
        todo!()
    }
}

#[derive(Clone, Debug, Default)]
pub struct ChunkOptions {
    pub cache_bytes: usize,
}

pub struct ChunkClient;

impl ChunkClient {
    /// The capacity of the reachable nodes of this site, divided by the replica count.
    pub async fn get_site_usage(&self) -> Result<pandofs_runtime::disk::DiskUsage, ChunkError> {
        todo!()
    }
    pub fn new(
        runtime: SharedRuntime,
        network: SharedNetwork,
        layout: Rc<Layout>,
        site: SiteId,
        options: ChunkOptions,
    ) -> Rc<Self> {
        todo!()
    }
    /// Reads `length` bytes at `offset`, or fewer at the end of the file.
    pub async fn read_range(
        self: &Rc<Self>,
        manifest: &Manifest,
        offset: u64,
        length: usize,
    ) -> Result<Bytes, ChunkError> {
        todo!()
    }
    /// Stores `content` durably as a whole file.
    pub async fn write_content(self: &Rc<Self>, content: &[u8]) -> Result<Manifest, ChunkError> {
        todo!()
    }
    /// Returns once this site durably holds every chunk and page of `manifest`. Needs a node certificate.
    pub async fn ensure_content_local(&self, manifest: &Manifest, origin: SiteId) -> Result<(), ChunkError> {
        todo!()
    }
}

/// An open file: a base manifest and the edits made since. Also use it for read-only handles: it does read-ahead.
///
/// To commit: `flush`, send the manifest; on "stale" `rebase(current)` and `flush` again; on success
/// `mark_committed`. Only one such sequence may run at a time; all other methods may be called concurrently with it.
pub struct FileEditor;

impl FileEditor {
    /// Bytes written since the last commit.
    pub fn get_dirty_bytes(&self) -> u64 {
        todo!()
    }
    pub fn new(client: Rc<ChunkClient>, base: Manifest) -> Self {
        todo!()
    }
    pub fn get_base(&self) -> Manifest {
        todo!()
    }
    /// The size, including uncommitted edits.
    pub fn get_size(&self) -> u64 {
        todo!()
    }
    /// Whether there are uncommitted edits.
    pub fn is_dirty(&self) -> bool {
        todo!()
    }
    /// Whether the edit log is so long that the caller must commit before it writes more, to bound memory.
    pub fn needs_commit(&self) -> bool {
        todo!()
    }
    pub async fn read_range(&self, offset: u64, length: usize) -> Result<Bytes, ChunkError> {
        todo!()
    }
    /// Waits while too many uploads are in flight. A write that fails has no effect.
    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), ChunkError> {
        todo!()
    }
    /// Writes at the end of the file, also after a `rebase`.
    pub async fn append(&self, data: &[u8]) -> Result<(), ChunkError> {
        todo!()
    }
    pub fn set_size(&self, size: u64) -> Result<(), ChunkError> {
        todo!()
    }
    /// Deallocates a range. The size does not change.
    pub fn punch_hole(&self, offset: u64, length: u64) {
        todo!()
    }
    /// Returns base + all edits so far, once its chunks are durable. The edits are kept, also after an error.
    pub async fn flush(&self) -> Result<Manifest, ChunkError> {
        todo!()
    }
    /// Makes `manifest`, the result of the last `flush`, the base, and drops the edits that it includes.
    pub fn mark_committed(&self, manifest: Manifest) {
        todo!()
    }
    /// Replaces the base, and re-applies all uncommitted edits on it.
    pub fn rebase(&self, base: Manifest) {
        todo!()
    }
}

pub struct ChunkServer;

impl ChunkServer {
    /// Recovers the index, registers Service::Chunk and Service::ChunkPeer on `network` (the data plane), and starts
    /// the background tasks. `disk` (a directory for segments) and `database` belong to this server alone; it
    /// writes the database's checkpoints itself.
    pub async fn start(
        runtime: SharedRuntime,
        network: SharedNetwork,
        layout: Rc<Layout>,
        node: NodeId,
        disk: Arc<dyn Disk>,
        database: Rc<pandofs_engine::Database>,
    ) -> std::io::Result<Rc<Self>> {
        todo!()
    }
}
