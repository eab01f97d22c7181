//! `fchmod`, `fchown` and `futimens` of a [removed directory](crate::removed_directory).

use pandofs_crdt::{FileKind, Inode, Stamp, Timestamp};
use pandofs_protocol::{AttributeChanges, Attributes, Error, is_directory_inode};
use pandofs_runtime::codec::encode;
use pandofs_store::{LockMode, Write};

use super::{CallResult, Mutation};
use crate::file::RowSource;
use crate::locks::get_header_lock;
use crate::removed_directory::RemovedDirectory;
use crate::rows::RowKey;

impl Mutation<'_, '_> {
    pub(super) fn change_removed_directory(
        &mut self,
        inode: Inode,
        changes: &AttributeChanges,
    ) -> CallResult<Attributes> {
        if !is_directory_inode(inode) {
            return Err(Error::StaleInode.into());
        }
        let mut header = self.lock_home_header(inode, LockMode::Exclusive)?.clone();
        if header.is_visible() || !header.is_known() {
            return Err(Error::StaleInode.into());
        }
        let (home, key) = (self.state.shards.get_home_shard(inode), RowKey::RemovedDirectory(inode).encode());
        let header_ctime = header.attributes.common.ctime.value;
        let value = (&mut *self.transaction, home).get_row(get_header_lock(inode), &key)?;
        RemovedDirectory::complete_header(&mut header, value.as_deref());

        let ownership = header.get_ownership();
        let mut update = self.user.authorize_changes(ownership, FileKind::Directory, changes, self.now)?;
        update.mtime_anchor = header.attributes.mtime.get_anchor(self.service.store.site);
        let update = update.observe_member(&header.attributes.common.ownership, ownership);
        let timestamp =
            Timestamp { time: self.transaction.get_timestamp(), origin: self.service.store.site, sequence: 0 };
        header.attributes.apply_update(Stamp { timestamp, wall_time: self.now }, &update);
        let attributes = header.to_attributes(inode, None);
        let value = encode(&RemovedDirectory { header_ctime, attributes: header.attributes });
        self.transaction.write(home, Write::Put { key, value });
        Ok(attributes)
    }
}
