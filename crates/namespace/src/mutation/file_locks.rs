//! Changes of `flock` and `fcntl` locks. They publish nothing.

use pandofs_protocol::{AccessMask, Error, Inode, LockOutcome, SetLocks};
use pandofs_store::{Interrupt, LockMode};

use super::{CallResult, Mutation};
use crate::file_locks::FileLocks;
use crate::service::Failure;

impl Mutation<'_, '_> {
    pub(super) fn set_locks(&mut self, request: &SetLocks) -> CallResult<LockOutcome> {
        // Only the home shard's leader knows the leases.
        if self.shard != self.state.shards.get_home_shard(request.inode) {
            return Err(Error::WrongShard.into());
        }
        let file = match self.lock_file(request.inode) {
            Err(Failure::Error(Error::StaleInode)) if !request.is_new_holder => None,
            result => Some(result?),
        };
        let locks = self.load_file_locks(request.inode)?;
        match &file {
            Some(file) if request.is_new_holder => {
                self.user.check_handle_access(file.get_ownership(), AccessMask::NONE)?
            }
            _ => locks.check_holder(request.holder)?,
        }
        let is_expired = self.service.create_expiry_check(self.shard);
        if let Some(conflict) = locks.find_conflict(Some(request.holder), &request.locks, is_expired) {
            return Ok(LockOutcome::Conflict(conflict));
        }
        self.transaction.write(self.shard, locks.replace_locks(request, is_expired)?);
        Ok(LockOutcome::Granted { version: file.map(|file| file.get_version().timestamp) })
    }

    pub(super) fn load_file_locks(&mut self, inode: Inode) -> Result<FileLocks, Interrupt> {
        let shard = self.state.shards.get_home_shard(inode);
        FileLocks::load(inode, |lock, key| self.transaction.get(shard, lock, LockMode::Exclusive, key))
    }
}
