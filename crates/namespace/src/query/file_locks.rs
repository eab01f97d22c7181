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
        let inode = target.filter(|_| holder.is_none()).map_or(inode, |target| target.get_lock_inode());
        let locks = self.read_file_locks(shard, inode).await?;
        Ok(Reply::ConflictingLock(locks.find_conflict(holder, &[lock], self.create_expiry_check(shard))))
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
