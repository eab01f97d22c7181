//! Checks that the site still has a replica of each chunk of the files that it counts as holding.
//!
//! Repair within a site starts from a surviving replica, so it does not notice a chunk that has none. An audit runs whenever
//! the site's running nodes have changed. It fetches such chunks from other sites, and reports the files that still lack some.

use std::rc::Rc;
use std::slice;
use std::time::Duration;

use pandofs_chunks::{ChunkClient, NodePoll};
use pandofs_store::{SiteSnapshot, SnapshotError, Store, Subject, UnmergedOperations};

use super::scan::{RowScan, run_with_snapshots};
use crate::rows::list_manifest_ranges;

/// How long an audit fetches before it first reports missing files, and how long each further one does.
const FIRST_FETCH_TIME: Duration = Duration::from_secs(5);
const FETCH_TIME: Duration = Duration::from_secs(60);
/// Every poll of the shards carries the list.
const MAX_LISTED_FILE_COUNT: usize = 1000;

pub(super) struct ContentAudit {
    store: Rc<Store>,
    chunks: Rc<ChunkClient>,
    /// The incarnations of the nodes at the last audit, if that has found all data.
    audited_incarnations: Option<Vec<u64>>,
    fetch_time: Duration,
}

impl ContentAudit {
    pub fn new(store: Rc<Store>, chunks: Rc<ChunkClient>) -> Self {
        Self { store, chunks, audited_incarnations: None, fetch_time: FIRST_FETCH_TIME }
    }

    pub fn forget_result(&mut self) {
        self.audited_incarnations = None;
        self.store.attachments.report_damage(0, Vec::new());
    }

    /// Adds the time that it has spent reading rows to `scan_time`.
    pub async fn run_if_due(&mut self, poll: &NodePoll, scan_time: &mut Duration) -> Result<(), SnapshotError> {
        if self.audited_incarnations == Some(poll.list_incarnations()) {
            return Ok(());
        }
        let snapshot = SiteSnapshot::create(&self.store.router, self.store.site).await?;
        let audit = self.restore_files(&snapshot, scan_time);
        let result = run_with_snapshots(&self.store, slice::from_ref(&snapshot), audit).await;
        snapshot.close().await;
        let (file_count, files) = result??;
        self.audited_incarnations = (file_count == 0).then(|| poll.list_incarnations());
        self.fetch_time = if file_count == 0 { FIRST_FETCH_TIME } else { FETCH_TIME };
        self.store.attachments.report_damage(file_count, files);
        Ok(())
    }

    /// Returns the number of files that still lack data, and the first of them.
    async fn restore_files(
        &self,
        snapshot: &SiteSnapshot,
        scan_time: &mut Duration,
    ) -> Result<(u64, Vec<Subject>), SnapshotError> {
        let Self { store, chunks, .. } = self;
        let (complete, mut fetch_budget) =
            (UnmergedOperations::load(store, snapshot, true).await?.complete, self.fetch_time);
        let (mut scan, mut file_count, mut files) =
            (RowScan::new(store, snapshot, &list_manifest_ranges()), 0, Vec::new());
        while let start = store.router.runtime.get_monotonic_time()
            && let Some(rows) = scan.read_page().await?
        {
            *scan_time += store.router.runtime.get_monotonic_time() - start;
            let versions = rows
                .iter()
                .flat_map(|row| scan.list_live_versions(row))
                .filter(|version| version.is_covered_by(&complete));
            let (inodes, manifests): (Vec<_>, Vec<_>) =
                versions.map(|version| (version.inode, version.manifest)).unzip();
            let indexes = chunks.restore_contents(&manifests, &mut fetch_budget).await;
            file_count += indexes.len() as u64;
            files.extend(indexes.into_iter().map(|index| Subject { id: inodes[index].0, related_id: None }));
            files.truncate(MAX_LISTED_FILE_COUNT);
        }
        Ok((file_count, files))
    }
}
