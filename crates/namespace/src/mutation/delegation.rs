//! The transactions that change the row of a [delegation](crate::delegation), other than commits.

use pandofs_crdt::{Inode, Plan};
use pandofs_protocol::{Epoch, NewDelegation, VersionId};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use super::{CallResult, Mutation};
use crate::delegation::{Candidate, DelegationRow, RowChange};
use crate::file_locks::FileLocks;
use crate::revival::{Handle, OPENED_NOW, load_handle_target, select_kept_copy};
use crate::service::NamespaceService;

impl NamespaceService {
    /// It has no effect unless `is_current`, because a later term has made no such decision.
    pub async fn change_delegation(
        &self,
        shard: ShardId,
        change: RowChange,
        is_current: impl Fn() -> bool,
    ) -> Result<(), StoreError> {
        self.run_internal_mutation(
            shard,
            |mutation| if is_current() { mutation.apply_row_change(change) } else { Ok(()) },
        )
        .await?;
        if is_current() { Ok(()) } else { Err(StoreError::NotLeader { leader_index: None }) }
    }
}

impl Mutation<'_, '_> {
    pub(super) fn load_delegation(&mut self, inode: Inode) -> CallResult<Option<DelegationRow>> {
        Ok(DelegationRow::load(inode, &mut (&mut *self.transaction, self.state.shards.get_home_shard(inode)))?)
    }

    pub(super) fn write_delegation(&mut self, inode: Inode, row: Option<DelegationRow>) {
        self.transaction.write(self.state.shards.get_home_shard(inode), DelegationRow::create_write(inode, row));
    }

    fn apply_row_change(&mut self, RowChange { inode, expected, candidate }: RowChange) -> CallResult<()> {
        let stored = self.load_delegation(inode)?;
        if stored.map(|row| row.epoch) != expected {
            return Ok(());
        }
        let Some(candidate) = candidate else {
            self.write_delegation(inode, None);
            return Ok(());
        };
        let source = &mut (&mut *self.transaction, self.shard);
        if Handle::from_reference(self.service.store.site, candidate.file).find_inode(source)? != inode {
            return Ok(());
        }
        let locks = FileLocks::load(inode, source)?;
        let granted = self.create_delegation(candidate, &locks);
        let row = match stored.filter(|row| candidate.is_holder(row)) {
            Some(DelegationRow { epoch, idle_ticket, .. }) => DelegationRow { epoch, idle_ticket, ..granted },
            None => granted,
        };
        self.write_delegation(inode, Some(row));
        Ok(())
    }

    /// `locks` are those of the file after this transaction.
    pub(super) fn create_delegation(&self, candidate: Candidate, locks: &FileLocks) -> DelegationRow {
        DelegationRow {
            holder: candidate.holder,
            buffer: candidate.file.buffer,
            epoch: Epoch(self.transaction.get_timestamp()),
            base: candidate.file.base,
            may_map: candidate.may_map,
            may_grant_locks: candidate.may_grant_locks && !locks.has_other_holder(candidate.lock_holder),
            idle_ticket: candidate.ticket,
        }
    }

    pub(super) fn delegate_new_file(&mut self, inode: Inode, version: VersionId, request: NewDelegation) {
        let NewDelegation { buffer, may_map, .. } = request;
        let (epoch, base) = (Epoch(version.time), Some(version));
        let row = self.user.holder.map(|holder| DelegationRow {
            holder,
            buffer,
            epoch,
            base,
            may_map,
            may_grant_locks: may_map,
            idle_ticket: 0,
        });
        self.write_delegation(inode, row);
    }

    /// Moves the delegation of the file `deleted` to the one of its detached `copies` in which the holder continues after
    /// `plan`. If that has a delegation, the holder loses its own when it follows.
    pub(super) fn move_delegation_to_copy(&mut self, deleted: Inode, copies: &[Inode], plan: &Plan) -> CallResult<()> {
        let Some(row @ DelegationRow { base: Some(base), .. }) = self.load_delegation(deleted)? else { return Ok(()) };
        let source = &mut (&mut *self.transaction, self.state.shards.get_home_shard(deleted));
        let Some(copy) = select_kept_copy(deleted, copies, (self.service.store.site, base), &plan.files, source)?
        else {
            return Ok(());
        };
        let copy = load_handle_target(copy, OPENED_NOW, source)?.map_or(copy, |file| file.inode);
        if self.load_delegation(copy)?.is_none() {
            self.write_delegation(deleted, None);
            self.write_delegation(copy, Some(DelegationRow { idle_ticket: 0, ..row }));
        }
        Ok(())
    }
}
