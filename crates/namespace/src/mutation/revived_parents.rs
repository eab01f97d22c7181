//! A write makes the revived directory of its file live, as a change of its entries does.
//!
//! That takes a transaction of the topology leader. It follows the commit, which therefore locks no directory.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_crdt::Location;
use pandofs_protocol::{CommitResult, Inode, Reply};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use crate::file::load_partial_record;
use crate::query::PeerRequest;
use crate::service::NamespaceService;

/// The reply to a commit waits for other shards at most this long.
const PARENT_TIMEOUT: Duration = Duration::from_millis(300);

impl NamespaceService {
    /// Precedes the `reply` of the leader of `shard`.
    pub async fn keep_written_directories(&self, shard: ShardId, reply: &Reply) {
        let Reply::Commits(CommitResult::Committed(files)) = reply else { return };
        let mut locations = BTreeMap::new();
        for attributes in files.iter().flatten() {
            if let Ok(Some(record)) = load_partial_record(attributes.inode, &mut &self.state.get_table(shard)) {
                let links = record.list_visible_links().into_iter().map(|link| (link.location.parent, link.location));
                locations.extend(links.filter(|&(parent, _)| !self.is_known_live(shard, parent)));
            }
        }
        if !locations.is_empty() {
            let requests = join_all(locations.into_values().map(|location| self.keep_parent(location)));
            let _ = Box::pin(self.store.router.runtime.run_with_timeout(PARENT_TIMEOUT, requests)).await;
        }
    }

    fn is_known_live(&self, shard: ShardId, directory: Inode) -> bool {
        let mut shards = self.state.shards.list_partition_shards(directory, self.state.is_split(shard, directory));
        directory == Inode::ROOT || shards.any(|each| each == shard) && !self.state.is_inactive(shard, directory)
    }

    async fn keep_parent(&self, location: Location) -> Result<(), StoreError> {
        let home = self.state.shards.get_home_shard(location.parent);
        if self.call_peer(home, &PeerRequest::IsInactive(location.parent)).await? {
            self.call_peer::<()>(ShardId::TOPOLOGY, &PeerRequest::KeepParent(location)).await?;
        }
        Ok(())
    }
}
