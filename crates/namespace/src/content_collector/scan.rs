//! Scans of a site snapshot.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use pandofs_chunks::Manifest;
use pandofs_crdt::{FileKind, FileRecord, Inode, Link, Timestamp, Version};
use pandofs_runtime::HashMap;
use pandofs_storage::KeyRange;
use pandofs_store::{Row, SiteSnapshot, SnapshotError, Store, VersionVector};
use pandofs_transport::ShardId;

use crate::rows::{RowKey, decode_stored};

/// Well below the time after which an unused snapshot expires.
const SNAPSHOT_RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

/// Reads key ranges of one shard, in their order.
pub(super) struct RowScan<'a> {
    snapshot: &'a SiteSnapshot,
    shard: ShardId,
    remaining: Vec<KeyRange>,
    /// The files read so far that have a link and `Version` rows, which follow their `File` rows.
    linked_files: HashMap<Inode, Vec<Link>>,
}

impl<'a> RowScan<'a> {
    pub fn new(snapshot: &'a SiteSnapshot, shard: ShardId, ranges: &[KeyRange]) -> Self {
        Self { snapshot, linked_files: HashMap::default(), shard, remaining: ranges.iter().rev().cloned().collect() }
    }

    /// `None` at the end.
    pub async fn read_page(&mut self) -> Result<Option<Vec<Row>>, SnapshotError> {
        let Some(range) = self.remaining.pop() else { return Ok(None) };
        let rows = self.snapshot.scan_page(self.shard, range.clone()).await?;
        self.remaining.extend(rows.last().map(|(key, _)| range.start_after(key)));
        Ok(Some(rows))
    }
}

/// Keeps `snapshots` from expiring while `task` runs.
pub(super) async fn run_with_snapshots<T>(
    store: &Store,
    snapshots: &[SiteSnapshot],
    task: impl Future<Output = T>,
) -> Result<T, SnapshotError> {
    let renew_snapshots = async {
        loop {
            store.router.runtime.sleep(SNAPSHOT_RENEWAL_INTERVAL).await;
            for snapshot in snapshots {
                for shard in store.router.layout.list_shards() {
                    snapshot.scan_page(shard, KeyRange::new("", "")).await?;
                }
            }
        }
    };
    match select(pin!(task), pin!(renew_snapshots)).await {
        Either::Left((output, _)) => Ok(output),
        Either::Right((failure, _)) => failure,
    }
}

/// A version with chunks, of a file that is not deleted.
pub(super) struct LiveVersion {
    /// That of its record.
    pub inode: Inode,
    pub timestamp: Timestamp,
    pub manifest: Manifest,
}

impl LiveVersion {
    pub fn is_covered_by(&self, positions: &VersionVector) -> bool {
        self.timestamp.time <= positions.get(self.timestamp.origin)
    }
}

impl RowScan<'_> {
    /// Must be called for each row of the scan, in order.
    pub fn list_live_versions(&mut self, (key, value): &Row) -> Vec<LiveVersion> {
        let (inode, versions) = match RowKey::decode(key) {
            Some(RowKey::File(inode)) => {
                let FileRecord { kind, links, versions, overflow, .. } = decode_stored(value);
                self.linked_files
                    .extend((overflow.has_unloaded_versions && !links.is_empty()).then_some((inode, links)));
                (inode, if kind == FileKind::Regular { versions } else { Vec::new() })
            }
            Some(RowKey::Version { inode, .. }) => {
                let version: Version = decode_stored(value);
                let links = self.linked_files.get(&inode).map_or(&[][..], |links| links);
                (inode, Vec::from_iter((!version.release.is_hidden(links)).then_some(version)))
            }
            _ => return Vec::new(),
        };
        let describe_version = |Version { timestamp, content, .. }| {
            let manifest = Manifest::decode(content.data).ok().filter(Manifest::has_chunks)?;
            Some(LiveVersion { inode, timestamp, manifest })
        };
        versions.into_iter().filter_map(describe_version).collect()
    }
}
