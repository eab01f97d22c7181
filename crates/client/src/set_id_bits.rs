//! An edit clears the set-id bits of its file, by the privileges of the user who makes it.

use pandofs_protocol::mode_bits::{SET_GID, SET_UID};

use crate::{AttributeChanges, Attributes, Capabilities, Capability, Client, Credentials, Error, File, NamespaceError};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EditSource {
    Call,
    /// The stores to a mapping, which keep the set-id bits.
    WriteBack,
}

impl File {
    /// Makes the edits from now on those of `user`, who need not have opened the handle.
    pub fn set_editing_user(&self, user: Credentials) {
        self.editing_user.replace(user);
    }

    pub fn get_editing_uid(&self) -> u32 {
        self.editing_user.borrow().uid
    }

    /// As of the last call. Sends nothing.
    pub fn has_set_id_bits(&self) -> bool {
        self.state.get_attributes().mode & (SET_UID | SET_GID) != 0
    }

    pub(crate) fn may_clear_set_id_bits(&self) -> bool {
        !keeps_set_id_bits(&self.editing_user.borrow()) && self.has_set_id_bits()
    }

    /// Call before the state records the edit. The commit must clear the bits if any of its writers may not keep them.
    pub(crate) fn record_editing_user(&self, source: EditSource) {
        let (mut user, mut writer) = (self.editing_user.borrow().clone(), self.state.writer.borrow_mut());
        // A commit keeps the bits only by `CAP_FSETID`.
        if source == EditSource::WriteBack && !keeps_set_id_bits(&user) {
            let capabilities =
                user.capabilities.get_or_insert_with(|| Box::new(Capabilities { bits: 0, mapped_ids: None }));
            if capabilities.mapped_ids.is_none() {
                capabilities.bits |= Capability::Fsetid.to_bit();
            }
        }
        if !self.state.is_dirty() || !keeps_set_id_bits(&user) || keeps_set_id_bits(&writer) {
            *writer = user;
        }
    }

    /// `current.mode` without the set-id bits that the commit of the unsaved edits will clear. An edit has left them only
    /// if another client has set them.
    pub(crate) fn get_mode_after_commit(&self, current: &Attributes) -> u16 {
        let writer = self.state.writer.borrow();
        if self.state.is_savable() && self.is_linked() && !keeps_set_id_bits(&writer) {
            writer.clear_set_id_bits(current.get_ownership()) as u16
        } else {
            current.mode
        }
    }

    /// Call at the end of `fallocate`, which clears the set-id bits even if it makes no edit.
    pub async fn finish_allocation(&self) -> Result<(), Error> {
        if self.is_writable() && self.may_clear_set_id_bits() {
            self.state.check_not_fenced()?;
            self.clear_set_id_bits(&self.get_caller()).await?;
        }
        Ok(())
    }

    /// For a call that needs no commit, such as an edit of an unlinked file.
    pub(crate) async fn clear_set_id_bits(&self, caller: &Client) -> Result<(), Error> {
        let (user, ownership) = (self.editing_user.borrow().clone(), self.state.get_attributes().get_ownership());
        let mode = user.clear_set_id_bits(ownership);
        if mode == ownership.mode {
            return Ok(());
        }
        // The owner's empty change clears them whatever the mode is. If that is a squashed root, a writer's `chmod` does.
        let capabilities = Some(Box::new(Capabilities { bits: 0, mapped_ids: None }));
        let owner = Credentials { uid: ownership.uid, capabilities, ..user.clone() };
        for (credentials, mode) in [(owner, None), (user, Some(mode as u16))] {
            let changes = AttributeChanges { mode, ..AttributeChanges::default() };
            match caller.with_credentials(credentials).set_attributes(self.state.get_inode(), changes).await {
                Err(Error::Namespace(NamespaceError::NotPermitted)) => {}
                result => return result.map(drop),
            }
        }
        Ok(())
    }
}

fn keeps_set_id_bits(user: &Credentials) -> bool {
    user.has_capability(Capability::Fsetid)
}
