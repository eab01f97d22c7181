//! Recognizes a save that keeps a backup: a file is renamed within its directory to a name that contains its own, and another
//! file takes its name.
//!
//! A write that races such a save would end in the backup unnoticed, and the next save would replace it. So the leader of the
//! name's shard records the replacement, and the write revives a link under the original name, as after a save by rename.

use std::rc::Rc;
use std::time::Duration;

use pandofs_crdt::{Call, EntrySource, FileKind, Location};
use pandofs_protocol::{Error, Rename, Reply, Response};
use pandofs_transport::ShardId;

use super::{CallResult, Mutation};
use crate::service::NamespaceService;
use crate::union::StoredEntries;

/// The interval between two checks of the name doubles from the first value to the second.
const CHECK_INTERVALS: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(1024));

impl NamespaceService {
    /// Follows a `rename` that the leader of `shard` has answered with `response`.
    pub fn watch_for_replacement(self: &Rc<Self>, shard: ShardId, rename: &Rename, response: &Response) {
        let Rename { source_parent, source_name, target_parent, target_name, .. } = rename;
        let source = Location::new(*source_parent, source_name.clone());
        let backup = Location::new(*target_parent, target_name.clone());
        if matches!(response, Response::Reply(Reply::Removed(_)) | Response::Leased(Ok(Reply::Removed(_)), _))
            && backup.is_backup_of(&source)
        {
            self.store.router.runtime.spawn(self.clone().wait_for_replacement(shard, source, backup));
        }
    }

    async fn wait_for_replacement(self: Rc<Self>, shard: ShardId, source: Location, backup: Location) {
        let mut interval = CHECK_INTERVALS.0;
        while interval <= CHECK_INTERVALS.1 {
            self.store.router.runtime.sleep(interval).await;
            interval *= 2;
            // The topology leader, which coordinates a rename in a revived directory, has no entries to check first.
            if (shard == ShardId::TOPOLOGY || self.has_regular_file(shard, &source))
                && let Ok(Response::Reply(_)) = Box::pin(
                    self.run_internal_mutation(shard, |mutation| mutation.record_replacement(&source, &backup)),
                )
                .await
            {
                return;
            }
        }
    }

    fn has_regular_file(&self, shard: ShardId, location: &Location) -> bool {
        let Some(table) = self.state.find_table(shard) else { return false };
        let entries = &mut StoredEntries(&mut &table);
        let Ok(entry) = match self.state.get_union(shard, location.parent) {
            Some(union) => union.read_entry(entries, &location.name, &self.state.site_names),
            None => entries.read_entry(location),
        };
        entry.is_some_and(|entry| entry.claim.kind == FileKind::Regular)
    }
}

impl Mutation<'_, '_> {
    /// Fails while `source` is free. Has no effect unless `backup` is a regular file, and this site has put another at `source`.
    fn record_replacement(&mut self, source: &Location, backup: &Location) -> CallResult<()> {
        let (new, old) = (self.read_visible_entry(source), self.read_visible_entry(backup));
        let (new, Some(old)) = (new?, old?.filter(|old| old.claim.kind == FileKind::Regular)) else { return Ok(()) };
        let new = new.ok_or(Error::NotFound)?.claim;
        if new.inode == old.claim.inode || new.timestamp.origin != self.service.store.site {
            return Ok(());
        }
        self.execute_call(&Call::RecordReplacement {
            inode: old.claim.inode,
            location: new.location,
            renamed_at: old.claim.timestamp,
        })
        .map(drop)
    }
}
