//! Reads of `flock` and `fcntl` locks.

use pandofs_protocol::{Error, FileLock, Inode, LockHolder, Reply};
use pandofs_store::ReadView;
use pandofs_transport::ShardId;

use super::QueryResult;
use crate::file_locks::FileLocks;
use crate::revival::load_handle_target;
use crate::service::NamespaceService;

impl NamespaceService {
    pub(super) async fn test_lock(
        &self,
        shard: ShardId,
        inode: Inode,
        holder: Option<LockHolder>,
        lock: FileLock,
        opened_at: u64,
    ) -> QueryResult<Reply> {
        let load_locks = |view: &mut ReadView| {
            FileLocks::load(load_handle_target(inode, opened_at, view)?.map_or(inode, |file| file.inode), view)
        };
        let find_conflict = async || {
            let locks = self.store.reads.read(shard, load_locks).await;
            locks.map(|locks| locks.find_conflict(holder, &[lock], self.create_expiry_check(shard)))
        };
        let mut conflict = find_conflict().await?;
        if conflict.is_some_and(|conflict| conflict.is_delegation()) {
            let _ = self.wait_for_claimant(inode, None).await;
            conflict = find_conflict().await?;
        }
        Ok(Reply::ConflictingLock(conflict))
    }

    pub(super) async fn renew_locks(&self, shard: ShardId, inode: Inode, holder: LockHolder) -> QueryResult<Reply> {
        let locks = self.store.reads.read(shard, |view| FileLocks::load_for_holder(inode, holder, view)).await?;
        locks.ok_or(Error::LocksLost)?;
        self.renew_lease(holder);
        Ok(Reply::Done)
    }
}
