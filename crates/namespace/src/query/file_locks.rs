//! Reads of `flock` and `fcntl` locks.

use pandofs_protocol::{Error, FileLock, HolderId, Inode, LockHolder, Reply};
use pandofs_store::ReadView;
use pandofs_transport::ShardId;

use super::QueryResult;
use crate::delegation::DelegationRow;
use crate::file_locks::FileLocks;
use crate::revival::Handle;
use crate::service::NamespaceService;

impl NamespaceService {
    pub(super) async fn test_lock(
        &self,
        shard: ShardId,
        caller: Option<HolderId>,
        handle: Handle,
        holder: Option<LockHolder>,
        lock: FileLock,
    ) -> QueryResult<Reply> {
        let read_conflict = |view: &mut ReadView| {
            let (rows, is_expired) =
                (FileLocks::load_for_handle(handle, holder, view)?, self.create_expiry_check(shard));
            if DelegationRow::load(rows[0].inode, view)?.is_some_and(|row| row.excludes_locks(caller)) {
                return Ok(Some(FileLock::DELEGATION));
            }
            let stored = rows.iter().find_map(|row| row.find_conflict(holder, &[lock], is_expired));
            Ok(stored.or_else(|| self.find_reserved_lock(shard, caller, &rows, &[lock])))
        };
        Ok(Reply::ConflictingLock(self.store.reads.read(shard, read_conflict).await?))
    }

    pub(super) async fn renew_locks(&self, shard: ShardId, inode: Inode, holder: LockHolder) -> QueryResult<Reply> {
        let locks = self.store.reads.read(shard, |view| FileLocks::load_for_holder(inode, holder, view)).await?;
        locks.first().ok_or(Error::LocksLost)?;
        self.state.renew_lock_lease(holder);
        Ok(Reply::Done)
    }
}
