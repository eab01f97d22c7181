//! The attributes of open files. Those that reach the application include this client's unsaved edits, and are never older
//! than its commits.

use std::rc::Rc;
use std::time::Duration;

use pandofs_protocol::Call;

use super::acquisition::Caller;
use super::buffer::{Activity, Buffer};
use super::state::{EditKind, Mover, keeps_set_id_bits};
use super::{File, OpenFiles};
use crate::error::expect_reply;
use crate::{
    AttributeChanges, Attributes, Capabilities, Client, Credentials, Error, Inode, NamespaceError, TimeUpdate,
};

impl File {
    /// The current attributes. Later reads see the version that they describe.
    pub async fn get_attributes(&self) -> Result<Attributes, Error> {
        self.fetch_attributes(self.get_caller()).await
    }

    /// Like [`Self::get_attributes`] by [`Client::with_committed_attributes`].
    pub async fn get_committed_attributes(&self) -> Result<Attributes, Error> {
        let Caller { client, mask } = self.get_caller();
        self.fetch_attributes(Caller { client: client.with_committed_attributes(), mask }).await
    }

    async fn fetch_attributes(&self, caller: Caller) -> Result<Attributes, Error> {
        // A released handle keeps the buffer on no version.
        let mover = (self.is_released.get() || self.buffer.lock_state().handles.has_reader()).then_some(Mover::Reader);
        self.buffer.update_attributes(&caller, mover).await?;
        Ok(self.get_known_attributes())
    }

    /// For how long a further cache may keep [`Self::get_known_attributes`], unless it is told to expire them.
    pub fn get_attribute_lease(&self) -> Duration {
        self.buffer.shared.lease_end.lock().saturating_sub(self.buffer.get_time())
    }

    /// Moves this handle to the revived file or the kept conflict copy in which it continues, if there is one.
    pub async fn update_inode(&self) -> Result<(), Error> {
        if self.client.shared.connection.cache.get().is_some_and(|cache| cache.is_plain_file(self.buffer.get_inode())) {
            return Ok(());
        }
        self.buffer.check_location(&self.client).await
    }

    /// Like [`Client::set_attributes`] by `caller`, but the mtime is that of the version that this handle reads, even if another
    /// is visible.
    pub async fn set_attributes(&self, caller: &Client, changes: AttributeChanges) -> Result<Attributes, Error> {
        if !self.has_unsaved_edits() && changes.mtime.is_some() {
            self.get_attributes().await?;
        }
        self.buffer.set_attributes(caller, changes, true).await
    }

    /// Makes the edits from now on those of `user`, who need not have opened the handle.
    pub fn set_editing_user(&self, user: Credentials) {
        self.editing_user.replace(user);
    }

    pub fn get_editing_uid(&self) -> u32 {
        self.editing_user.borrow().uid
    }

    /// As of the last call. Sends nothing.
    pub fn has_set_id_bits(&self) -> bool {
        self.buffer.lock_state().has_set_id_bits()
    }

    /// Call at the end of `fallocate`, which clears the set-id bits even if it makes no edit.
    pub async fn finish_allocation(&self) -> Result<(), Error> {
        let user = self.editing_user.borrow().clone();
        if !self.is_writable() || keeps_set_id_bits(&user) {
            return Ok(());
        }
        self.buffer.check_not_fenced()?;
        self.clear_set_id_bits(&self.get_caller().client.with_credentials(user)).await
    }

    /// Clears the bits that an edit by `editor` must clear, and that no commit has cleared.
    pub(super) async fn clear_set_id_bits(&self, editor: &Client) -> Result<(), Error> {
        let (user, ownership) = (editor.credentials.clone(), self.buffer.lock_state().get_base().get_ownership());
        let mode = user.clear_set_id_bits(ownership);
        if mode == ownership.mode {
            return Ok(());
        }
        // The owner's empty change clears them whatever the mode is. If that is a squashed root, a writer's `chmod` does.
        let capabilities = Some(Box::new(Capabilities { bits: 0, mapped_ids: None }));
        let owner = Credentials { uid: ownership.uid, capabilities, ..user.clone() };
        for (credentials, mode) in [(owner, None), (user, Some(mode as u16))] {
            let changes = AttributeChanges { mode, ..AttributeChanges::default() };
            match self.buffer.set_attributes(&editor.with_credentials(credentials), changes, false).await {
                Err(Error::Namespace(NamespaceError::NotPermitted)) => {}
                result => return result.map(drop),
            }
        }
        Ok(())
    }
}

impl Buffer {
    /// Follows the changes that have ended before this call.
    pub async fn update_attributes(self: &Rc<Self>, caller: &Caller, mover: Option<Mover>) -> Result<(), Error> {
        let client = &caller.client;
        self.commit_sibling_edits(client).await?;
        let (inode, change_count) = (self.get_inode(), self.base_change_count.get());
        let current = match client.send_call(client.create_attribute_call(inode, false)).await {
            // The record is purged, but the file can continue in another inode.
            Err(error) if error.is_not_found() => {
                Attributes { link_count: 0, ctime: Default::default(), ..self.lock_state().get_base() }
            }
            result => expect_reply!(result?, Attributes)?,
        };
        let is_known = {
            let state = self.lock_state();
            let may_move =
                state.is_diverged() && !state.is_dirty() && mover.is_some_and(|mover| state.handles.permit_move(mover));
            state.get_visible_token() == current.into() && !may_move
        };
        let is_usable = self.check_not_fenced().is_ok();
        if !is_known && is_usable {
            match self.start_refresh(caller, mover).await {
                Err(error) if error.is_not_found() || self.check_not_fenced().is_err() => {}
                // A handle keeps its access to the version that it has.
                Err(Error::Namespace(NamespaceError::AccessDenied))
                    if current.version == self.lock_state().get_base().version =>
                {
                    self.lock_state().observe_attributes(current);
                }
                result => result?,
            }
        }
        self.is_other_version_reported.set(false);
        let mut state = self.lock_state();
        if current.ctime == Default::default() && self.base_change_count.get() == change_count {
            let purged = Attributes { link_count: 0, ..state.get_base() };
            state.observe_attributes(purged);
        } else if state.get_visible_token() == current.into() || !is_usable {
            state.observe_attributes(current);
            // Without a lease, each read reaches `File::prepare_cached_read`.
            let has_stale_reader = state.is_overwritten() && state.handles.has_read_only_handle();
            let is_leased = is_usable && !state.handles.has_outdated_editor() && !has_stale_reader;
            *self.shared.lease_end.lock() =
                self.get_time() + if is_leased { client.get_stored_attribute_lease(&current) } else { Duration::ZERO };
        }
        Ok(())
    }

    /// Saves the edits that this client has made to the same branch through other buffers.
    pub async fn commit_sibling_edits(self: &Rc<Self>, client: &Client) -> Result<(), Error> {
        self.locate_siblings(client, Self::is_savable).await?;
        for sibling in self.get_table().list_buffers(self.get_inode()) {
            if sibling.id != self.id && sibling.is_savable() && !self.lock_state().is_diverged() {
                Box::pin(sibling.save_edits(client, false)).await?;
            }
        }
        Ok(())
    }

    /// Commits the edits first. Committed later, they would reset the mtime and the set-id bits. If `names_base` is set, the
    /// result and a new mtime are those of the base, even if another version is visible.
    async fn set_attributes(
        self: &Rc<Self>,
        client: &Client,
        changes: AttributeChanges,
        names_base: bool,
    ) -> Result<Attributes, Error> {
        if [changes.atime, changes.mtime].into_iter().flatten().any(|update| !update.is_valid()) {
            return Err(NamespaceError::InvalidArgument.into());
        }
        let _activity = self.start_activity(Activity::Other);
        if self.buffer_times(client, changes) {
            let result = self.save_edits(client, true).await.and_then(|()| self.check_not_fenced());
            return result
                .map(|()| self.shared.get_attributes())
                .map_err(|error| client.mark_outcome_unknown(self.get_inode(), error));
        }
        self.save_edits(client, true).await?;
        let version = {
            let state = self.lock_state();
            (names_base && state.is_diverged()).then(|| state.get_base_version())
        };
        let send_changes = async || {
            let (inode, change_count) = (self.get_inode(), self.base_change_count.get());
            let current = match client
                .send_inode_call(inode, |inode| Call::SetAttributes { inode, changes, version })
                .await
            {
                Err(error) if error.is_not_found() => self.change_purged_attributes(&client.credentials, changes)?,
                result => expect_reply!(result?, Attributes)?,
            };
            if self.base_change_count.get() == change_count && current.inode == inode {
                self.lock_state().apply_attribute_changes(current, changes.mtime, version.is_some());
            }
            Ok::<_, Error>(current)
        };
        let mut current = send_changes().await?;
        // Only the branch and the `opened_at` of a buffer tell whether it continues in another file.
        if current.link_count == 0 || current.inode != self.get_inode() {
            Box::pin(self.check_location(client))
                .await
                .map_err(|error| client.mark_outcome_unknown(current.inode, error))?;
            if self.get_inode() != current.inode {
                current = Box::pin(send_changes()).await?;
            }
        }
        let state = self.lock_state();
        Ok(
            if names_base
                || state.can_become_visible()
                    && state.has_writers()
                    && (state.is_dirty() || current.version <= state.get_base().version)
            {
                state.overlay_attributes(current, self.shared.content.get_sizes())
            } else {
                current
            },
        )
    }

    /// `tar` and `cp -p` set the times between the last write and the close. Returns whether one commit can do all three.
    fn buffer_times(&self, client: &Client, changes: AttributeChanges) -> bool {
        let AttributeChanges { mode: None, uid: None, gid: None, atime, mtime: Some(TimeUpdate::At(mtime)) } = changes
        else {
            return false;
        };
        let (user, call) =
            (&client.credentials, Call::SetAttributes { inode: self.get_inode(), changes, version: None });
        // Only a client whose root is squashed gets tokens.
        let is_squashed = user.uid == 0 && !client.shared.connection.tokens.list_tokens(&call).is_empty();
        let mut state = self.lock_state();
        let is_permitted = !is_squashed && user.uid == state.get_base().uid && state.has_new_edits();
        let Some(writer) = state.get_last_batch().map(|batch| batch.writer.clone()).filter(|_| is_permitted) else {
            return false;
        };
        state.record_edit(
            None,
            &writer,
            EditKind::SetTimes { mtime, atime },
            false,
            self.shared.counter.create_stamp(self.get_time()),
        );
        true
    }

    /// The record is purged, but the file is still open. Only its owner may change it, and only root may give it away.
    fn change_purged_attributes(&self, user: &Credentials, changes: AttributeChanges) -> Result<Attributes, Error> {
        let base = self.lock_state().get_base();
        let (ownership, is_chown) = (base.get_ownership(), changes.uid.is_some() || changes.gid.is_some());
        if !user.has_owner_rights(ownership.uid)
            || is_chown && !user.can_change_ids(ownership, changes.uid, changes.gid)
        {
            return Err(NamespaceError::NotPermitted.into());
        }
        Ok(Attributes {
            link_count: 0,
            ..base.apply_changes(changes, self.shared.counter.create_stamp(self.get_time()).time)
        })
    }
}

impl OpenFiles {
    /// `attributes` from a node with the unsaved edits of their file, or `None` if it has none.
    pub fn overlay_edits(&self, attributes: Attributes) -> Option<Attributes> {
        let buffers = self.list_buffers(attributes.inode);
        for buffer in &buffers {
            let is_known = buffer.lock_state().get_visible_version() == attributes.version;
            buffer.is_other_version_reported.update(|is_reported| is_reported || !is_known);
        }
        let buffer = buffers.first()?;
        let state = buffer.lock_state();
        (state.is_dirty() && !state.is_discarding())
            .then(|| state.overlay_attributes(attributes, buffer.shared.content.get_sizes()))
    }

    /// The last known attributes of an open file.
    pub fn find_attributes(&self, inode: Inode) -> Option<Attributes> {
        self.find_buffer(inode).map(|buffer| buffer.shared.get_attributes())
    }

    /// The file of which the open file `inode` was a conflict copy.
    pub fn find_copy_owner(&self, inode: Inode) -> Option<Inode> {
        self.find_buffer(inode)?.origin.copy_of.get()
    }
}

impl Client {
    /// Returns `None` if `inode` has no buffer.
    pub(crate) async fn set_open_file_attributes(
        &self,
        inode: Inode,
        changes: AttributeChanges,
    ) -> Option<Result<Attributes, Error>> {
        let buffer = self.shared.open_files.find_buffer(inode)?;
        Some(Box::pin(buffer.set_attributes(self, changes, false)).await)
    }
}
