//! Opens and creates files, and chooses the buffer of a new handle.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_protocol::{
    AccessLevel, Acquire, BranchTip, BufferId, Call, Create, Delegation, Epoch, FileGrant, FileReference, NewContent,
    NewDelegation, NewFile, OpenFile, Reply, Sequence,
};

use super::File;
use super::acquisition::Caller;
use super::buffer::{Activity, Buffer};
use super::state::{AccessEvent, Level};
use super::write_order::Barrier;
use crate::error::expect_reply;
use crate::open_file::version_changes::ChangeCount;
use crate::{AccessMask, Attributes, ChunkError, Client, Error, FileKind, Inode, NamespaceError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenOptions {
    /// The permissions to check. [`AccessMask::EXECUTE`] also allows reading, and keeps the handle on its version.
    pub access: AccessMask,
    /// `O_TRUNC`. See [`File::set_size`].
    pub truncate: bool,
    /// `O_EXCL`, for [`Client::create_and_open`].
    pub exclusive: bool,
    /// Whether the handle will be [mappable](File::attach_cache), so that the open asks for [`Level::Map`].
    pub claims_mapping: bool,
}

impl OpenOptions {
    pub const READ: Self = Self { access: AccessMask::READ, truncate: false, exclusive: false, claims_mapping: false };
    pub const WRITE: Self = Self { access: AccessMask::WRITE, ..Self::READ };
    pub const READ_WRITE: Self = Self { access: AccessMask::READ_WRITE, ..Self::READ };

    pub fn get_required_access(self) -> AccessMask {
        AccessMask(self.access.0 | if self.truncate { AccessMask::WRITE.0 } else { 0 })
    }
}

/// Reserves the id of a buffer that a request names before it exists. Its recalls wait until this is dropped.
struct Opening {
    client: Client,
    id: BufferId,
    change_count: ChangeCount,
    /// The file of the request, and what the leader has granted to it, with the time of the request.
    inode: Option<Inode>,
    grant: Option<(FileGrant, Duration)>,
}

impl Opening {
    fn start(client: &Client) -> Self {
        let table = &client.shared.open_files;
        let id = BufferId(table.allocate_ticket());
        table.opening_ids.borrow_mut().insert(id, Sequence::default());
        Self {
            client: client.clone(),
            id,
            change_count: client.shared.version_changes.get_count(),
            inode: None,
            grant: None,
        }
    }

    /// Reads the file, checks `access`, and obtains the level that the handle will probably need.
    async fn fetch_file(&mut self, sender: &Client, inode: Inode, options: OpenOptions) -> Result<OpenFile, Error> {
        let (table, mask) = (&self.client.shared.open_files, options.get_required_access());
        let is_writer = mask.0 & AccessMask::WRITE.0 != 0;
        if let Some(buffer) = table.find_buffer(inode) {
            // The leader can have evicted an idle holder, whose edits would then conflict with those of the next one.
            let is_idle = {
                let state = buffer.lock_state();
                is_writer && !state.has_writers() && state.access.needs_confirmation()
            };
            let start_confirmation = || {
                let caller = Caller { client: self.client.clone(), mask };
                buffer.start_acquisition_task(&caller, buffer.get_level().max(Level::Write), false)
            };
            let confirmation = is_idle.then(start_confirmation);
            let file = sender.fetch_permitted_file(inode, mask).await?;
            if let Some(confirmation) = confirmation {
                // After an error, the first edit repeats it.
                let _ = sender.wait_cancellably(confirmation).await?;
            }
            return Ok(file);
        }
        let level = match is_writer {
            true if options.claims_mapping => Some(AccessLevel::Map),
            true => Some(AccessLevel::Write),
            false => {
                (table.uses_page_caches.get() && !self.client.is_open_cached(inode, mask)).then_some(AccessLevel::Read)
            }
        };
        if let Some(level) = level {
            let (caller, file) = (
                Caller { client: sender.clone(), mask },
                FileReference { inode, buffer: self.id, opened_at: u64::MAX, base: None },
            );
            let request =
                Acquire { is_open: false, may_queue: level == AccessLevel::Read, ..caller.create_request(file, level) };
            self.inode = Some(inode);
            match caller.wait_for_grant(request, || true).await {
                Err(Error::Namespace(NamespaceError::StaleInode)) => {}
                result => self.grant = result?,
            }
        }
        match self.grant.as_ref().and_then(|(grant, _)| grant.visible.clone()) {
            Some(file) => Ok(file),
            None => sender.fetch_permitted_file(inode, mask).await,
        }
    }

    /// Returns a handle whose bytes are at least as new as `file`, and as this client's writes.
    async fn create_handle(mut self, mut file: OpenFile, access: AccessMask) -> Result<File, Error> {
        match file.attributes.kind {
            FileKind::Regular => {}
            FileKind::Directory => return Err(NamespaceError::IsDirectory.into()),
            _ => return Err(NamespaceError::InvalidArgument.into()),
        }
        let (client, inode) = (self.client.clone(), file.attributes.inode);
        client.locate_buffers(&file.attributes).await?;
        let copy_of = if file.content.is_copy { Box::pin(client.find_copy_owner(inode)).await? } else { None };
        let mut refreshed_ids = Vec::new();
        let handle = loop {
            let is_current = !client.shared.version_changes.has_changed_since(inode, self.change_count);
            let mut buffers = client.shared.open_files.list_buffers(inode).into_iter();
            if let Some(buffer) = buffers.find(|buffer| !refreshed_ids.contains(&buffer.id)) {
                refreshed_ids.push(buffer.id);
                if let Some(handle) = Box::pin(buffer.join_if_visible(&client, access, &file.attributes)).await? {
                    break handle;
                }
            } else if is_current || self.grant.as_ref().is_some_and(|(grant, _)| grant.delegation.is_some()) {
                let handle = self.register_buffer(file, access)?;
                handle.buffer.origin.copy_of.set(copy_of);
                break handle;
            } else {
                (self.change_count, self.grant) = (client.shared.version_changes.get_count(), None);
                file = client.fetch_file(inode, access, true).await?;
            }
        };
        Ok(handle)
    }

    fn register_buffer(&mut self, file: OpenFile, access: AccessMask) -> Result<File, Error> {
        let (client, attributes) = (&self.client, file.attributes);
        let handle = File::new(client, Buffer::register(client, self.id, file)?, access);
        let recalled_at = client.shared.open_files.opening_ids.borrow()[&self.id];
        handle.buffer.handle_access_event(AccessEvent::PagesRecalled(recalled_at));
        handle.has_overtaken_open.set(recalled_at != Sequence::default());
        self.inode = None;
        match self.grant.take() {
            Some((grant, sent_at)) => {
                handle.buffer.get_session().start_watch(client, self.id);
                handle.buffer.accept_grant(&grant, sent_at)?;
            }
            None if client.get_cached_attributes(attributes.inode) == Some(attributes) => {
                let (sequence, sent_at) = (Sequence::default(), Duration::ZERO);
                handle.buffer.handle_access_event(AccessEvent::Granted {
                    level: AccessLevel::Read,
                    sequence,
                    delegation: None,
                    sent_at,
                });
            }
            None => {}
        }
        Ok(handle)
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        let (client, id) = (self.client.clone(), self.id);
        client.shared.open_files.opening_ids.borrow_mut().remove(&id);
        client.shared.open_files.open_finished.notify_waiters();
        let Some(inode) = self.inode else { return };
        client.get_session(client.get_home_shard(inode)).end_watch(&client, id);
        if let Some(delegation) = self.grant.take().and_then(|(grant, _)| grant.delegation) {
            self.client
                .get_runtime()
                .spawn(async move { client.return_unused_epoch(inode, id, delegation.epoch).await });
        }
    }
}

impl Client {
    /// Also returns a deleted file. Otherwise a reader could fail on a name that a rename has replaced atomically.
    pub(crate) async fn fetch_permitted_file(&self, inode: Inode, mask: AccessMask) -> Result<OpenFile, Error> {
        match self.fetch_file(inode, mask, false).await {
            Err(Error::Namespace(NamespaceError::StaleInode)) => {
                let file = self.fetch_file(inode, mask, true).await?;
                self.check_access(file.attributes.inode, mask).await.map(|()| file)
            }
            result => result,
        }
    }

    async fn fetch_file(&self, inode: Inode, mask: AccessMask, is_open: bool) -> Result<OpenFile, Error> {
        expect_reply!(self.send_call(Call::Open { inode, mask, is_open }).await?, File)
    }

    fn is_open_cached(&self, inode: Inode, mask: AccessMask) -> bool {
        let (shard, call) = (self.get_home_shard(inode), Call::Open { inode, mask, is_open: false });
        self.shared
            .connection
            .cache
            .get()
            .is_some_and(|cache| matches!(cache.answer_call(shard, &self.credentials, &call), Some(Ok(Reply::File(_)))))
    }
}

impl Buffer {
    /// Returns a handle of this buffer, unless it stays on another version than `visible` or a later visible one.
    async fn join_if_visible(
        self: &Rc<Self>,
        client: &Client,
        access: AccessMask,
        visible: &Attributes,
    ) -> Result<Option<File>, Error> {
        let _activity = self.start_activity(Activity::Other);
        let refresh = async {
            if self.lock_state().get_visible_token() != (*visible).into() {
                self.start_refresh(&Caller { client: client.clone(), mask: access }, None).await?;
            }
            // The new handle must see both the visible version and this client's writes.
            if self.is_savable() && self.lock_state().is_diverged() {
                client.wait_for_barrier(Barrier::for_save(self).with_stores(false)).await?;
            }
            Ok::<_, Error>(())
        };
        let result = refresh.await;
        if self.check_not_fenced().is_err() || self.get_inode() != visible.inode {
            return Ok(None);
        }
        let had_reader = self.has_cached_reader();
        let is_visible = self.lock_state().can_become_visible();
        let handle = result.map(|()| is_visible.then(|| File::new(client, self.clone(), access)))?;
        // The leader sends no refresh to a queued writer until it knows of a reader.
        if !had_reader && self.has_cached_reader() && self.acquisitions[1].borrow().is_some() {
            self.start_refresh(&Caller { client: client.clone(), mask: access }, None).await?;
        }
        Ok(handle)
    }
}

impl Client {
    /// As in POSIX, this succeeds if the file has lost its last name since `inode` was looked up. It waits for the file's
    /// delegation only to truncate it.
    pub async fn open_file(&self, inode: Inode, options: OpenOptions) -> Result<File, Error> {
        if options.get_required_access() == AccessMask::READ {
            self.record_opened_file(inode);
        }
        let (mut opening, lease) = (Opening::start(self), self.start_open(self.get_home_shard(inode)));
        let file = if options.get_required_access().0 & AccessMask::WRITE.0 == 0 {
            opening.fetch_file(&lease.client, inode, options).await?
        } else {
            let sender = lease.client.clone();
            let request = async move { (opening.fetch_file(&sender, inode, options).await, opening) };
            let result;
            (result, opening) = self.run_delegation_request(request).await;
            result?
        };
        let handle = opening.create_handle(file, options.get_required_access()).await?;
        drop(lease);
        if options.truncate {
            handle.set_size(0).await?;
        }
        Ok(handle)
    }

    /// `open(O_CREAT)`. `mode` applies only if the file is created.
    pub async fn create_and_open(
        &self,
        parent: Inode,
        name: &[u8],
        mode: u16,
        options: OpenOptions,
    ) -> Result<File, Error> {
        let get_shard = || self.shared.connection.get_entry_shard(parent, name);
        let start_lease = || self.start_open(get_shard());
        // The leader watches a new file for its holder, in this session or a later one.
        let (shard, session) = (get_shard(), self.get_session(get_shard()).get_id());
        let (mut opening, lease, access) = (Opening::start(self), start_lease(), options.get_required_access());
        let (may_map, sent_at) = (options.claims_mapping, self.get_runtime().get_monotonic_time());
        let request = NewDelegation { buffer: opening.id, ticket: self.shared.open_files.allocate_ticket(), may_map };
        let delegation = (access.0 & AccessMask::WRITE.0 != 0).then_some(request);
        let (name, file) = (Bytes::copy_from_slice(name), NewFile::Regular(NewContent::EMPTY));
        let create =
            Create { parent, name, mode, file, open_existing: (!options.exclusive).then_some(access), delegation };
        let sender = lease.client.clone();
        let call = async move {
            let file = expect_reply!(sender.send_call(Call::Create(create)).await?, File)?;
            if file.is_created && delegation.is_some() {
                let is_home = shard == sender.get_home_shard(file.attributes.inode);
                let grant = FileGrant {
                    level: if may_map { AccessLevel::Map } else { AccessLevel::Write },
                    sequence: Sequence::default(),
                    session: session.filter(|_| is_home).unwrap_or_default(),
                    delegation: Some(Delegation { epoch: Epoch(file.content.version.time), may_grant_locks: may_map }),
                    visible: None,
                    tip: BranchTip::Visible,
                };
                (opening.inode, opening.grant) = (Some(file.attributes.inode), Some((grant, sent_at)));
            }
            Ok::<_, Error>((file, opening))
        };
        let (file, opening) = self.run_delegation_request(call).await?;
        // After a redirect, the lease must be released on another shard.
        drop(start_lease());
        let is_created = file.is_created;
        let handle = match opening.create_handle(file.clone(), access).await {
            // The file exists now, so the call must succeed. The first use of the handle repeats the refresh.
            Err(_) if is_created => match self.shared.open_files.find_buffer(file.attributes.inode) {
                Some(buffer) => File::new(self, buffer, access),
                None => Opening::start(self).register_buffer(file, access)?,
            },
            result => result?,
        };
        drop(lease);
        if options.truncate && !is_created {
            handle.set_size(0).await?;
        }
        Ok(handle)
    }

    /// Changes the size of a file, and commits it.
    pub async fn truncate_file(&self, inode: Inode, size: u64) -> Result<Attributes, Error> {
        let file = self.open_file(inode, OpenOptions::WRITE).await?;
        file.set_size(size).await?;
        match file.release_handle().await {
            Ok(()) => Ok(Attributes { inode, ..file.get_known_attributes() }),
            // Other handles keep the edit.
            Err(error) if file.buffer.is_savable() && error != ChunkError::FileTooLarge.into() => {
                Err(self.mark_outcome_unknown(inode, error))
            }
            Err(error) => Err(error),
        }
    }
}
