//! `chmod`, `chown`, `utimensat` and changes of extended attributes.

use pandofs_crdt::{AttributeUpdate, Attributes as StoredAttributes, Call, FileKind, Inode, Plan};
use pandofs_protocol::{Attributes, Error, is_directory_inode};

use super::{CallResult, Mutation};
use crate::file::File;
use crate::rows::HeaderDelta;

impl Mutation<'_, '_> {
    /// Applies the update that `authorize` derives from the current attributes.
    pub(super) fn update_attributes(
        &mut self,
        inode: Inode,
        authorize: impl FnOnce(FileKind, &StoredAttributes) -> Result<AttributeUpdate, Error>,
    ) -> CallResult<Attributes> {
        if !is_directory_inode(inode) {
            let file = self.lock_file(inode)?;
            let update = authorize(file.record.kind, &file.record.attributes)?;
            let plan = self.execute_call(&Call::SetFileAttributes { inode, update })?;
            return Ok(take_file(plan, inode).get_attributes());
        }
        // With all partitions locked, the update is newer than every mtime that they hold.
        let (_, mut header) = self.lock_all_partitions(inode)?;
        if !header.is_visible() {
            return Err(Error::StaleInode.into());
        }
        let update = authorize(FileKind::Directory, &header.attributes.common)?;
        let plan = self.execute_call(&Call::SetDirectoryAttributes { inode, update })?;
        list_own_deltas(&plan, inode).for_each(|delta| header.apply_delta(&delta));
        Ok(header.to_attributes(inode))
    }
}

/// The file `inode` as `plan` leaves it.
pub(super) fn take_file(plan: Plan, inode: Inode) -> File {
    let update = plan.files.into_iter().find(|update| update.inode == inode).expect("the plan changes the call's file");
    File { inode, record: update.after, is_copy: false }
}

/// What `plan` changes in the attributes of `directory`.
pub(super) fn list_own_deltas(plan: &Plan, directory: Inode) -> impl Iterator<Item = HeaderDelta> {
    plan.operations.iter().filter(move |operation| operation.inode == directory).filter_map(HeaderDelta::from_operation)
}
