//! The manifests that operations and rows carry, as the store's attachments.

use std::rc::Rc;

use bytes::Bytes;
use pandofs_chunks::{ChunkClient, Manifest};
use pandofs_runtime::LocalBoxFuture;
use pandofs_storage::{ScanLimit, Table};
use pandofs_store::{AttachmentData, AttachmentUnavailable};
use pandofs_transport::{ShardId, SiteId};

use crate::application::NodeState;
use crate::collection::retention::list_replacements;
use crate::import;
use crate::rows::ranges;

pub(crate) struct FileData {
    pub state: Rc<NodeState>,
    pub chunks: Rc<ChunkClient>,
}

impl AttachmentData for FileData {
    fn list_row_replacements(&self, table: &Table, key: &[u8]) -> Option<Vec<Bytes>> {
        import::list_row_replacements(table, key)
    }

    fn was_attachment_complete(&self, shard: ShardId, origin: SiteId, timestamp: u64) -> bool {
        let range = ranges::get_incomplete_range(origin, timestamp, timestamp);
        self.state.get_table(shard).scan(&range, ScanLimit::with_row_count(1)).is_empty()
    }

    fn list_replacements(&self, shard: ShardId, origin: SiteId, timestamp: u64) -> Option<Vec<Bytes>> {
        let is_origin_retired = self.state.store.upgrade()?.shards.is_retired(shard, origin);
        list_replacements(&self.state.get_table(shard), origin, timestamp, is_origin_retired)
    }

    fn is_attachment_lost(&self, descriptor: Bytes, sites: Vec<SiteId>) -> LocalBoxFuture<'static, bool> {
        let (chunks, manifest) = (self.chunks.clone(), Manifest::decode(descriptor));
        Box::pin(async move { async { chunks.is_content_absent(&manifest?, &sites).await }.await == Ok(true) })
    }

    fn fetch_attachment(
        &self,
        origin: SiteId,
        descriptor: Bytes,
    ) -> LocalBoxFuture<'static, Result<(), AttachmentUnavailable>> {
        let chunks = self.chunks.clone();
        chunks.raise_epoch(self.state.store.upgrade().map_or(0, |store| store.attachments.get_epoch()));
        Box::pin(async move {
            let manifest = Manifest::decode(descriptor).map_err(|_| AttachmentUnavailable)?;
            chunks
                .ensure_content_local(&manifest, origin, pandofs_chunks::Priority::for_version(manifest.get_size()))
                .await
                .map_err(|_| AttachmentUnavailable)
        })
    }
}
