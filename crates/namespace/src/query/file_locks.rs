//! Reads of `flock` and `fcntl` locks.

use pandofs_protocol::{Error, FileLock, Inode, LockHolder, Reply};
use pandofs_store::ReadView;
use pandofs_transport::ShardId;

use super::QueryResult;
use crate::file_locks::FileLocks;
use crate::revival::Handle;
use crate::service::NamespaceService;

impl NamespaceService {
    pub(super) async fn test_lock(
        &self,
        shard: ShardId,
        handle: Handle,
        holder: Option<LockHolder>,
        lock: FileLock,
    ) -> QueryResult<Reply> {
        let load_rows = |view: &mut ReadView| {
            let rows = holder.map(|holder| FileLocks::load_for_holder(handle.inode, holder, view)).transpose()?;
            if let Some(rows) = rows.filter(|rows| !rows.is_empty()) {
                return Ok(rows);
            }
            Ok(vec![FileLocks::load(handle.find_file(view)?.map_or(handle.inode, |file| file.inode), view)?])
        };
        let find_conflict = async || {
            let (rows, is_expired) = (self.store.reads.read(shard, load_rows).await, self.create_expiry_check(shard));
            rows.map(|rows| {
                rows.iter().find_map(|row| Some((row.inode, row.find_conflict(holder, &[lock], is_expired)?)))
            })
        };
        let mut conflict = find_conflict().await?;
        if let Some((inode, _)) = conflict.filter(|(_, lock)| lock.is_delegation()) {
            let _ = self.wait_for_claimant(inode, None).await;
            conflict = find_conflict().await?;
        }
        Ok(Reply::ConflictingLock(conflict.map(|(_, lock)| lock)))
    }

    pub(super) async fn renew_locks(&self, shard: ShardId, inode: Inode, holder: LockHolder) -> QueryResult<Reply> {
        let locks = self.store.reads.read(shard, |view| FileLocks::load_for_holder(inode, holder, view)).await?;
        locks.first().ok_or(Error::LocksLost)?;
        self.renew_lease(holder);
        Ok(Reply::Done)
    }
}
