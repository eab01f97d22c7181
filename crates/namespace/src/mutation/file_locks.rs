//! Changes of `flock` and `fcntl` locks. They publish nothing.

use pandofs_protocol::{AccessMask, Error, FileLock, Inode, LockOutcome, SetLocks};
use pandofs_store::{Interrupt, LockMode};

use super::{CallResult, Mutation};
use crate::file_locks::FileLocks;

impl Mutation<'_, '_> {
    pub(super) fn set_locks(&mut self, request: &SetLocks) -> CallResult<LockOutcome> {
        // Only the home shard's leader knows the leases.
        if self.shard != self.state.shards.get_home_shard(request.inode) {
            return Err(Error::WrongShard.into());
        }
        let target = self.lock_handle_target(request.inode)?;
        let mut inode = request.inode;
        if request.is_new_holder {
            let target = target.as_ref().ok_or(Error::StaleInode)?;
            self.user.check_handle_access(target.file.get_ownership(), AccessMask::NONE)?;
            inode = target.get_lock_inode();
        }
        let locks = self.load_file_locks(inode)?;
        if !request.is_new_holder {
            locks.check_holder(request.holder)?;
        }
        // A delegation is only an optimization, and evicts nobody.
        let (has_expired, may_evict) =
            (self.service.create_expiry_check(self.shard), request.locks != FileLock::DELEGATION);
        let is_expired = |holder| may_evict && has_expired(holder);
        if let Some(conflict) = locks.find_conflict(Some(request.holder), &request.locks, is_expired) {
            return Ok(LockOutcome::Conflict(conflict));
        }
        self.transaction.write(self.shard, locks.replace_locks(request, is_expired)?);
        Ok(LockOutcome::Granted { inode, version: target.map(|target| target.file.get_version().timestamp) })
    }

    pub(super) fn load_file_locks(&mut self, inode: Inode) -> Result<FileLocks, Interrupt> {
        let shard = self.state.shards.get_home_shard(inode);
        FileLocks::load(inode, |lock, key| self.transaction.get(shard, lock, LockMode::Exclusive, key))
    }
}
