//! Changes of `flock` and `fcntl` locks. They publish nothing.

use pandofs_protocol::{AccessMask, Error, FileLock, LockOutcome, SetLocks};

use super::{CallResult, Mutation};
use crate::file::File;
use crate::file_locks::FileLocks;
use crate::revival::load_handle_target;

impl Mutation<'_, '_> {
    pub(super) fn set_locks(&mut self, request: &SetLocks) -> CallResult<LockOutcome> {
        // Only the home shard's leader knows the leases.
        if self.shard != self.state.shards.get_home_shard(request.inode) {
            return Err(Error::WrongShard.into());
        }
        let source = &mut (&mut *self.transaction, self.shard);
        let (file, locks) = if request.is_new_holder {
            // A conflict copy that has lost its name has no record.
            let file = load_handle_target(request.inode, request.opened_at, source)?;
            file.iter().try_for_each(|file| {
                self.user.check_handle_access(request.inode, file.get_ownership(), AccessMask::NONE)
            })?;
            let locks = FileLocks::load(file.as_ref().map_or(request.inode, |file| file.inode), source)?;
            (file, locks)
        } else {
            let locks = FileLocks::load_for_holder(request.inode, request.holder, source)?.ok_or(Error::LocksLost)?;
            (File::load(locks.inode, source)?, locks)
        };
        let inode = locks.inode;
        // A delegation is only an optimization, and evicts nobody.
        let (has_expired, may_evict) =
            (self.service.create_expiry_check(self.shard), request.locks != FileLock::DELEGATION);
        let is_expired = |holder| may_evict && has_expired(holder);
        if let Some(conflict) = locks.find_conflict(Some(request.holder), &request.locks, is_expired) {
            return Ok(LockOutcome::Conflict(conflict));
        }
        self.transaction.write(self.shard, locks.replace_locks(request, is_expired)?);
        Ok(LockOutcome::Granted { inode, version: file.map(|file| file.get_version().timestamp) })
    }
}
