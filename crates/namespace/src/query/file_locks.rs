//! Reads of `flock` and `fcntl` locks.

use pandofs_protocol::{FileLock, Inode, LockHolder, Reply};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use super::QueryResult;
use crate::file_locks::FileLocks;
use crate::revival::HandleTarget;
use crate::service::NamespaceService;

impl NamespaceService {
    pub(super) async fn test_lock(
        &self,
        shard: ShardId,
        inode: Inode,
        holder: Option<LockHolder>,
        lock: FileLock,
    ) -> QueryResult<Reply> {
        let target = self.store.reads.read(shard, |view| HandleTarget::load(inode, view)).await?;
        let lock_inode = target.filter(|_| holder.is_none()).map_or(inode, |target| target.get_lock_inode());
        let find_conflict = async || {
            let locks = self.read_file_locks(shard, lock_inode).await;
            locks.map(|locks| locks.find_conflict(holder, &[lock], self.create_expiry_check(shard)))
        };
        let mut conflict = find_conflict().await?;
        if conflict.is_some_and(|conflict| conflict.is_delegation()) {
            self.wait_for_claimant(inode, None).await;
            conflict = find_conflict().await?;
        }
        Ok(Reply::ConflictingLock(conflict))
    }

    pub(super) async fn renew_locks(&self, shard: ShardId, inode: Inode, holder: LockHolder) -> QueryResult<Reply> {
        self.read_file_locks(shard, inode).await?.check_holder(holder)?;
        self.renew_lease(holder);
        Ok(Reply::Done)
    }

    async fn read_file_locks(&self, shard: ShardId, inode: Inode) -> Result<FileLocks, StoreError> {
        self.store.reads.read(shard, |view| FileLocks::load(inode, |lock, key| view.get(lock, key))).await
    }
}
