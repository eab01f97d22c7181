//! Changes of `flock` and `fcntl` locks. They publish nothing.

use pandofs_protocol::{AccessMask, Error, FileLock, LockOutcome, SetLocks};

use super::{CallResult, Mutation};
use crate::file_locks::FileLocks;
use crate::revival::Handle;

impl Mutation<'_, '_> {
    pub(super) fn set_locks(&mut self, request: &SetLocks) -> CallResult<LockOutcome> {
        // Only the home shard's leader knows the leases.
        if self.shard != self.state.shards.get_home_shard(request.inode) {
            return Err(Error::WrongShard.into());
        }
        let source = &mut (&mut *self.transaction, self.shard);
        let SetLocks { inode, opened_at, base, .. } = *request;
        let file = Handle { site: self.service.store.site, inode, opened_at, base }.find_file(source)?;
        let mut rows = if request.is_new_holder {
            file.iter()
                .try_for_each(|file| self.user.check_handle_access(inode, file.get_ownership(), AccessMask::NONE))?;
            vec![FileLocks::load(file.as_ref().map_or(inode, |file| file.inode), source)?]
        } else {
            FileLocks::load_for_holder(inode, request.holder, source)?
        };
        let inode = rows.first().ok_or(Error::LocksLost)?.inode;
        let is_expired = self.service.create_expiry_check(self.shard);
        if let Some(conflict) =
            rows.iter().find_map(|row| row.find_conflict(Some(request.holder), &request.locks, is_expired))
        {
            return Ok(LockOutcome::Conflict(conflict));
        }
        let added = rows[0].list_added_locks(request.holder, &request.locks);
        for row in rows.iter().filter(|_| !added.is_empty()) {
            if self.load_delegation(row.inode)?.is_some_and(|delegation| delegation.excludes_locks(self.user.holder)) {
                return Ok(LockOutcome::Conflict(FileLock::DELEGATION));
            }
        }
        if let Some(reserved) = self.service.find_reserved_lock(self.shard, self.user.holder, &rows, &added) {
            return Ok(LockOutcome::Conflict(reserved));
        }
        rows.iter_mut().try_for_each(|row| row.replace_locks(request.holder, &request.locks, is_expired))?;
        rows.iter().for_each(|row| self.transaction.write(self.shard, row.create_write()));
        Ok(LockOutcome::Granted { inode, version: file.map(|file| file.get_version().timestamp) })
    }
}
