//! Calls on the attributes and extended attributes of an inode.
//!
//! Attributes that reach the application include this client's uncommitted writes, and are never older than its commits.

use bytes::Bytes;
use pandofs_protocol::{Call, Reply, is_directory_inode};

use crate::error::expect_reply;
use crate::open_file::version_changes::ChangeCount;
use crate::{AccessMask, AttributeChanges, Attributes, Client, Error, Inode, NamespaceError, XattrMode};

impl Client {
    pub async fn get_attributes(&self, inode: Inode) -> Result<Attributes, Error> {
        if let Some(cache) = self.shared.connection.cache.get().filter(|_| self.shared.connection.is_split(inode)) {
            return self.fetch_split_attributes(cache, inode).await;
        }
        match self.fetch_attributes(inode, true).await {
            // The record has been purged, but the file can still be open.
            Err(error) if error.is_not_found() => {
                Ok(Attributes { link_count: 0, ..self.shared.open_files.find_attributes(inode).ok_or(error)? })
            }
            result => Ok(Attributes { inode, ..result? }),
        }
    }

    /// The attributes of `directory` from its home partition alone. If it is split, their times are incomplete.
    pub async fn get_home_attributes(&self, directory: Inode) -> Result<Attributes, Error> {
        Ok(Attributes { inode: directory, ..self.fetch_attributes(directory, false).await? })
    }

    pub(crate) async fn fetch_attributes(&self, inode: Inode, combine_partitions: bool) -> Result<Attributes, Error> {
        loop {
            let change_count = self.shared.version_changes.get_count();
            let reply = self.send_call(self.create_attribute_call(inode, combine_partitions)).await?;
            if let Some(attributes) = self.observe_attributes(expect_reply!(reply, Attributes)?, change_count) {
                return Ok(attributes);
            }
        }
    }

    pub(crate) fn create_attribute_call(&self, inode: Inode, combine_partitions: bool) -> Call {
        let is_supported = || !is_directory_inode(inode) && self.get_router().network.get_protocol_gate().is_open();
        match self.accepts_committed_attributes && is_supported() {
            true => Call::GetCommittedAttributes { inode },
            false => Call::GetAttributes { inode, combine_partitions },
        }
    }

    /// Adds this client's writes to `attributes`, which were requested at `change_count`. Returns `None` if they may predate
    /// one of its commits.
    pub(crate) fn observe_attributes(&self, attributes: Attributes, change_count: ChangeCount) -> Option<Attributes> {
        if attributes.is_split {
            self.shared.connection.record_split(attributes.inode);
        }
        let is_superseded = attributes.version.is_some()
            && self.shared.version_changes.has_changed_since(attributes.inode, change_count);
        self.shared.open_files.overlay_edits(attributes).or((!is_superseded).then_some(attributes))
    }

    /// Like [`Self::observe_attributes`], for the reply to a mutation, which has succeeded whatever happens next.
    pub(crate) async fn complete_attributes(&self, attributes: Attributes, change_count: ChangeCount) -> Attributes {
        match self.observe_attributes(attributes, change_count) {
            Some(attributes) => attributes,
            None => self.fetch_attributes(attributes.inode, true).await.unwrap_or(attributes),
        }
    }

    /// Commits this client's writes to `inode` first. Committed later, they would reset the mtime and the set-id bits.
    pub async fn set_attributes(&self, inode: Inode, changes: AttributeChanges) -> Result<Attributes, Error> {
        if [changes.atime, changes.mtime].into_iter().flatten().any(|update| !update.is_valid()) {
            return Err(NamespaceError::InvalidArgument.into());
        }
        if let Some(result) = self.set_open_file_attributes(inode, changes).await {
            return result;
        }
        let change_count = self.shared.version_changes.get_count();
        let reply = self.send_inode_call(inode, |inode| Call::SetAttributes { inode, changes, version: None }).await?;
        Ok(self.complete_attributes(expect_reply!(reply, Attributes)?, change_count).await)
    }

    /// Changes what the descriptors of a removed directory show at this site.
    pub async fn change_removed_directory(&self, inode: Inode, changes: AttributeChanges) -> Result<Attributes, Error> {
        expect_reply!(
            self.send_inode_call(inode, |inode| Call::ChangeRemovedDirectory { inode, changes }).await?,
            Attributes
        )
    }

    /// Sends a call on the record of `inode`, or on that of the file in which its handles continue.
    pub(crate) async fn send_inode_call(
        &self,
        mut inode: Inode,
        create_call: impl Fn(Inode) -> Call,
    ) -> Result<Reply, Error> {
        let mut copy_of = self.shared.open_files.find_copy_owner(inode);
        loop {
            inode = match self.send_call(create_call(inode)).await {
                Err(Error::Namespace(NamespaceError::AlreadyRevived)) => Box::pin(self.locate_file(inode)).await?.inode,
                // A conflict copy that has lost its name still has the attributes of its file.
                Err(error) if error.is_not_found() && !create_call(inode).is_mutation() => {
                    copy_of.take().ok_or(error)?
                }
                result => return result,
            };
        }
    }

    pub async fn check_access(&self, inode: Inode, mask: AccessMask) -> Result<(), Error> {
        expect_reply!(self.send_inode_call(inode, |inode| Call::CheckAccess { inode, mask }).await?, Done)
    }

    pub async fn get_xattr(&self, inode: Inode, name: &[u8]) -> Result<Bytes, Error> {
        let name = Bytes::copy_from_slice(name);
        expect_reply!(self.send_inode_call(inode, |inode| Call::GetXattr { inode, name: name.clone() }).await?, Xattr)
    }

    pub async fn list_xattrs(&self, inode: Inode) -> Result<Vec<Bytes>, Error> {
        expect_reply!(self.send_inode_call(inode, |inode| Call::ListXattrs { inode }).await?, XattrNames)
    }

    pub async fn set_xattr(&self, inode: Inode, name: &[u8], value: Bytes, mode: XattrMode) -> Result<(), Error> {
        let name = Bytes::copy_from_slice(name);
        expect_reply!(
            self.send_inode_call(inode, |inode| Call::SetXattr {
                inode,
                name: name.clone(),
                value: value.clone(),
                mode
            })
            .await?,
            Done
        )
    }

    pub async fn remove_xattr(&self, inode: Inode, name: &[u8]) -> Result<(), Error> {
        let name = Bytes::copy_from_slice(name);
        expect_reply!(self.send_inode_call(inode, |inode| Call::RemoveXattr { inode, name: name.clone() }).await?, Done)
    }
}
