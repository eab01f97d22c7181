//! Checks that a site has the chunks of each point and snapshot that it calls complete.
//!
//! It scans all file rows as of the state's timestamp, and asks the chunk servers. So it shares no rule with the fetcher or the ledger.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_admin::AdminClient;
use pandofs_chunks::Manifest;
use pandofs_crdt::{FileKind, FileRecord, Inode, Timestamp, Version};
use pandofs_namespace::rows::RowKey;
use pandofs_progress::get_recovery_window;
use pandofs_protocol::SnapshotKind;
use pandofs_runtime::codec::decode;
use pandofs_runtime::probe;
use pandofs_storage::KeyRange;
use pandofs_store::{RetentionOwner, SiteHistory};
use pandofs_transport::SiteId;

use super::Run;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// A version of which a site lacks a chunk.
#[derive(Debug)]
struct MissingVersion {
    timestamp: Timestamp,
    /// Whether the operation of another site than its writer can have brought it.
    is_moved: bool,
}

impl Run {
    /// Never returns.
    pub(super) async fn sample_states(&self) {
        let sample_site = async |site| {
            let mut checked = BTreeSet::new();
            loop {
                self.cluster.simulation.sleep(SAMPLE_INTERVAL).await;
                for origin in self.cluster.layout.list_sites().filter(|&origin| origin != site) {
                    self.check_complete_point(site, origin, &mut checked).await;
                }
                self.check_complete_snapshots(site, &mut checked).await;
            }
        };
        join_all(self.cluster.layout.list_sites().map(sample_site)).await;
    }

    /// `checked` has the origins and timestamps of the earlier checks. Returns `None` if a call fails.
    async fn check_complete_point(
        &self,
        site: SiteId,
        origin: SiteId,
        checked: &mut BTreeSet<(SiteId, u64)>,
    ) -> Option<()> {
        let point = get_recovery_window(&self.cluster.administrator, site, origin, QUERY_TIMEOUT).await.ok()?.complete;
        checked.insert((origin, point.timestamp)).then_some(())?;
        let mut missing = self.list_missing_versions(site, point.timestamp).await?;
        let has_third_site = self.cluster.layout.sites.len() > 2;
        missing.retain(|&MissingVersion { timestamp, is_moved }| {
            timestamp.origin == origin && timestamp.time <= point.position && !(is_moved && has_third_site)
        });
        // The site can have removed the point meanwhile, and freed its data.
        let retentions = self.create_history(site).list_retentions().await.ok()?;
        let (_, retained) = retentions.iter().find(|(owner, _)| *owner == RetentionOwner::Recovery(origin))?;
        retained.pins.contains(&point.timestamp).then_some(())?;
        assert!(missing.is_empty(), "{site:?} lacks {missing:?} of its complete {point:?} of {origin:?}");
        probe!("simulator.races.point_checked");
        Some(())
    }

    /// Like [`Self::check_complete_point`].
    pub(super) async fn check_complete_snapshots(
        &self,
        site: SiteId,
        checked: &mut BTreeSet<(SiteId, u64)>,
    ) -> Option<()> {
        let statuses = AdminClient::new(&self.create_client(site)).list_snapshot_statuses().await.ok()?;
        for snapshot in statuses.into_iter().filter(|status| status.is_complete).map(|status| status.snapshot) {
            if !checked.contains(&(site, snapshot.timestamp)) {
                let missing = self.list_missing_versions(site, snapshot.timestamp).await?;
                assert!(missing.is_empty(), "{site:?} lacks {missing:?} of the complete {snapshot:?}");
                checked.insert((site, snapshot.timestamp));
                probe!("simulator.races.snapshot_checked");
                probe!("simulator.races.retirement_snapshot_checked" if snapshot.definition.kind == SnapshotKind::Retirement);
            }
        }
        Some(())
    }

    fn create_history(&self, site: SiteId) -> SiteHistory {
        SiteHistory::new(&self.cluster.administrator, site).with_timeout(QUERY_TIMEOUT)
    }

    /// Those in the rows of `site` as of `commit_timestamp`. `None` if the rows cannot be read.
    async fn list_missing_versions(&self, site: SiteId, commit_timestamp: u64) -> Option<Vec<MissingVersion>> {
        let (history, chunks, mut versions) = (self.create_history(site), self.create_chunk_client(site), Vec::new());
        let mut live_inodes = BTreeSet::new();
        let keys = [RowKey::File(Inode::ROOT), RowKey::Version { inode: Inode::ROOT, timestamp: Timestamp::default() }];
        for (shard, key) in self.cluster.layout.list_shards().flat_map(|shard| keys.iter().map(move |key| (shard, key)))
        {
            let mut range = KeyRange::with_prefix(key.encode().slice(..1));
            while let rows = history.scan_as_of(shard, range.clone(), commit_timestamp).await.ok()?
                && let Some((last_key, _)) = rows.last()
            {
                range = range.start_after(last_key);
                for (key, value) in &rows {
                    if let Some(RowKey::File(inode)) = RowKey::decode(key) {
                        live_inodes.insert(inode);
                        let record: FileRecord = decode(value).expect("the row is valid");
                        let regular = record.versions.iter().filter(|_| record.kind == FileKind::Regular);
                        versions
                            .extend(regular.map(|each| (each.clone(), record.materialized.contains(&each.timestamp))));
                    } else if matches!(RowKey::decode(key), Some(RowKey::Version { inode, .. }) if live_inodes.contains(&inode))
                    {
                        versions.push((decode::<Version>(value).expect("the row is valid"), false));
                    }
                }
            }
        }
        let find_missing = async |(Version { timestamp, content, .. }, is_moved)| {
            let manifest = Manifest::decode(content.data).expect("the manifest is valid");
            (chunks.is_content_lost(&manifest, &[site]).await == Ok(true))
                .then_some(MissingVersion { timestamp, is_moved })
        };
        Some(join_all(versions.into_iter().map(find_missing)).await.into_iter().flatten().collect())
    }
}
