//! Ends the delegations in a fileset whose handover has begun.
//!
//! A grant checks the writer after its row is applied. So once a shard has applied the start of a handover, every delegation that a
//! holder can use has its row.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_protocol::{FilesetId, Inode};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use super::leader::FileLeader;
use super::machine::{Decision, Event};
use crate::file::File;
use crate::service::NamespaceService;

const MAX_CONCURRENT_RECALLS: usize = 256;

impl NamespaceService {
    /// Returns the files of `fileset` on `shard` that have had a delegation. It waits for their return for a limited time.
    pub async fn recall_fileset(&self, shard: ShardId, fileset: FilesetId) -> Result<Vec<Inode>, StoreError> {
        let leader = self.state.file_leaders.get_leader(shard)?;
        // The read also confirms the leadership.
        let read = self.store.reads.read(shard, |view| {
            let (delegated_inodes, mut inodes) = (leader.get_machine().list_delegated_inodes(), Vec::new());
            for inode in delegated_inodes {
                inodes.extend(
                    File::load(inode, view)?.filter(|file| file.record.get_fileset() == fileset).map(|_| inode),
                );
            }
            Ok(inodes)
        });
        let (inodes, deadline) = (read.await?, leader.get_time() + leader.timeouts.queue_poll);
        leader.check_active()?;
        let recalls = stream::iter(&inodes).map(|&inode| self.recall_delegation(&leader, inode, deadline));
        recalls.buffer_unordered(MAX_CONCURRENT_RECALLS).try_collect::<()>().await?;
        Ok(inodes)
    }

    pub(super) async fn recall_delegation(
        &self,
        leader: &FileLeader,
        inode: Inode,
        deadline: Duration,
    ) -> Result<(), StoreError> {
        loop {
            match leader.handle_event(Event::Recall(inode)) {
                Decision::ChangeRows(changes) => self.change_rows(leader, changes).await?,
                Decision::Wait(wait) if leader.get_time() < deadline => leader.wait_for_signal(wait, deadline).await?,
                _ => return Ok(()),
            }
        }
    }
}
