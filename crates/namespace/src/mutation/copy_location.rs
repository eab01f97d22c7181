//! Keeps the conflict copies of a hard-linked file within reach of its writers.
//!
//! Before a write, the site records a link that the writer can reach, unless its copies would appear beside that one anyway.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_crdt::Call::PreferLink;
use pandofs_crdt::{FileRecord, RecordPart};
use pandofs_protocol::{AccessMask, Call, Error, Inode};
use pandofs_runtime::HashSet;
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use crate::file::load_partial_record;
use crate::overflow::Selection;
use crate::permissions::User;
use crate::rows::{RowKey, decode_stored};
use crate::service::{Failure, NamespaceService};

/// Limits the search for a link that all users can reach. One that the writer can reach is enough.
const COMMON_LINK_SEARCH_TIMEOUT: Duration = Duration::from_millis(300);

impl NamespaceService {
    /// Precedes `call`, which the leader of `shard` coordinates. Fails if the search needs a shard that does not answer.
    pub async fn prefer_reachable_links(&self, shard: ShardId, user: &User, call: &Call) -> Result<(), StoreError> {
        let search = async |user: &User, inode| {
            if user.is_root() || !self.is_writable_with_several_parents(shard, user, inode) {
                return Ok(());
            }
            // A link that needs no owner's permissions is also within reach of the other writers.
            let (runtime, anonymous) = (&self.store.router.runtime, user.to_anonymous_user());
            let common_search = self.prefer_reachable_link(shard, &anonymous, inode);
            if let Ok(Ok(true)) = Box::pin(runtime.run_with_timeout(COMMON_LINK_SEARCH_TIMEOUT, common_search)).await {
                return Ok(());
            }
            match Box::pin(self.prefer_reachable_link(shard, user, inode)).await {
                Err(Failure::Store(error)) => Err(error),
                _ => Ok(()),
            }
        };
        let Call::CommitFiles(commits) = call else { return Ok(()) };
        let versions = commits.files.iter().filter_map(|each| Some((each.file.inode, each.version.as_ref()?)));
        let searches = versions
            .map(async |(inode, version)| search(&user.create_writer(&version.credentials, inode), inode).await);
        join_all(searches).await.into_iter().collect()
    }

    fn is_writable_with_several_parents(&self, shard: ShardId, user: &User, inode: Inode) -> bool {
        let value = self.state.find_table(shard).and_then(|table| table.get(&RowKey::File(inode).encode_inline()));
        let Some(FileRecord { links, overflow, attributes, .. }) = value.map(|value| decode_stored(&value)) else {
            return false;
        };
        (overflow.link_row_count > 0 || links.iter().any(|link| link.location.parent != links[0].location.parent))
            && user.check_handle_access(inode, attributes.ownership.get_value(), AccessMask::WRITE).is_ok()
    }

    /// Returns whether `user` can reach any link.
    async fn prefer_reachable_link(
        &self,
        shard: ShardId,
        user: &User,
        inode: Inode,
    ) -> Result<bool, Failure<StoreError>> {
        let site = self.store.site;
        let find_current_id = |record: &FileRecord| record.find_preferred_link(site).or(record.get_first_link_id());
        let mut checked = HashSet::default();
        // The first search reads only the current link, so that a write costs no more for many links.
        for reads_all_links in [false, true] {
            let read = self.store.reads.read(shard, |view| {
                let Some(mut record) = load_partial_record(inode, view)? else { return Ok(None) };
                let part =
                    find_current_id(&record).filter(|_| !reads_all_links).map_or(RecordPart::All, RecordPart::Link);
                record.add_rows(Selection::from_part(part).read_rows(inode, &record, view)?);
                Ok(Some(record))
            });
            let record = read.await?.ok_or(Error::StaleInode)?;
            let (current_id, mut links) = (find_current_id(&record), record.list_visible_links());
            links.sort_by_key(|link| Some(link.link_id) != current_id);
            for link in links.iter().filter(|link| checked.insert(link.location.parent)) {
                if self.can_search_ancestors(user, link.location.parent, true).await? {
                    if Some(link.link_id) != current_id {
                        self.run_internal_call(shard, &PreferLink { inode, link_id: link.link_id }).await?;
                    }
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
