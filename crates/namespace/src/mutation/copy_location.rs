//! Keeps the conflict copies of a hard-linked file within reach of its writers.
//!
//! Copies appear beside the first link. Before a write, the links that the writer cannot reach are moved behind one that they can.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_crdt::Call::DemoteLink;
use pandofs_crdt::{FileRecord, Link, LinkId};
use pandofs_protocol::{AccessMask, Call, Error, Inode};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use crate::file::File;
use crate::permissions::User;
use crate::rows::{RowKey, decode_stored};
use crate::service::{Failure, NamespaceService};

/// The search needs other shards, without which the write proceeds after this time.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(300);

impl NamespaceService {
    /// Precedes `call`, which the leader of `shard` coordinates.
    pub async fn prefer_reachable_links(&self, shard: ShardId, user: &User, call: &Call) {
        let search = async |user: &User, inode| {
            if !user.is_root() && self.is_writable_with_several_parents(shard, user, inode) {
                let search = self
                    .store
                    .router
                    .runtime
                    .run_with_timeout(SEARCH_TIMEOUT, self.demote_unreachable_links(shard, user, inode));
                let _ = Box::pin(search).await;
            }
        };
        match call {
            Call::Commit(commit) => search(user, commit.inode).await,
            Call::CommitGroup(commits) => {
                join_all(commits.iter().map(async |(credentials, commit)| {
                    search(&user.create_writer(credentials, commit.inode), commit.inode).await
                }))
                .await;
            }
            Call::CommitFiles(commits) => {
                let versions = commits.files.iter().filter_map(|each| Some((each.file.inode, each.version.as_ref()?)));
                join_all(versions.map(async |(inode, version)| {
                    search(&user.create_writer(&version.credentials, inode), inode).await
                }))
                .await;
            }
            _ => {}
        }
    }

    fn is_writable_with_several_parents(&self, shard: ShardId, user: &User, inode: Inode) -> bool {
        let value = self.state.find_table(shard).and_then(|table| table.get(&RowKey::File(inode).encode_inline()));
        let Some(FileRecord { links, overflow, attributes, .. }) = value.map(|value| decode_stored(&value)) else {
            return false;
        };
        (overflow.link_row_count > 0 || links.iter().any(|link| link.location.parent != links[0].location.parent))
            && user.check_handle_access(inode, attributes.ownership.get_value(), AccessMask::WRITE).is_ok()
    }

    async fn demote_unreachable_links(
        &self,
        shard: ShardId,
        user: &User,
        inode: Inode,
    ) -> Result<(), Failure<StoreError>> {
        let file = self.store.reads.read(shard, |view| File::load(inode, view)).await?.ok_or(Error::StaleInode)?;
        let mut links = self.list_first_links(shard, &file).await?;
        // With another id, a recent rename would no longer compete with a concurrent one. `changed_at` is the file's creation.
        let horizon = self.state.get_stable_timestamps(shard).horizon;
        let may_be_racing = |&Link { timestamp, link_id, .. }: &Link| {
            timestamp.time >= horizon
                && timestamp.time != file.record.changed_at
                && link_id != LinkId::Derived { timestamp, inode }
        };
        links.truncate(links.iter().position(may_be_racing).map_or(links.len(), |index| index + 1));
        // A link that needs no owner's permissions is also within reach of the other writers.
        for user in [&user.to_anonymous_user(), user] {
            for (index, link) in links.iter().enumerate() {
                if self.can_search_ancestors(user, link.location.parent, true).await? {
                    for link in &links[..index] {
                        self.run_internal_call(shard, &DemoteLink { inode, link_id: link.link_id }).await?;
                    }
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
