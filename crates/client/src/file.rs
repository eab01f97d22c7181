//! Open files, with close-to-open consistency.
//!
//! Opening a file fetches its current version. Edits are visible to all handles of this client at once, and to other
//! clients after a commit: at `sync`, at `close`, a few seconds after an edit, and whenever
//! [`COMMIT_INTERVAL_BYTES`] have been written.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use pandofs_protocol::mode_bits::{SET_GID, SET_UID};
use pandofs_protocol::{NewContent, NewFile, OpenFile};

use crate::file_state::FileState;
use crate::file_table::Epoch;
use crate::{
    AccessMask, Attributes, Capability, Client, Error, FileKind, FileTime, Inode, LockOwner, LockRange, NamespaceError,
};

/// Other sites fetch data only once a version refers to it, so a large file is committed while it is written.
const COMMIT_INTERVAL_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenOptions {
    /// The permissions to check. [`AccessMask::EXECUTE`] also allows reading.
    pub access: AccessMask,
    /// `O_TRUNC`. The truncation is an edit, and is committed like one.
    pub truncate: bool,
    /// `O_EXCL`, for [`Client::create_and_open`].
    pub exclusive: bool,
}

impl OpenOptions {
    pub const READ: Self = Self { access: AccessMask::READ, truncate: false, exclusive: false };
    pub const WRITE: Self = Self { access: AccessMask::WRITE, ..Self::READ };
    pub const READ_WRITE: Self = Self { access: AccessMask::READ_WRITE, ..Self::READ };

    fn get_required_access(self) -> AccessMask {
        AccessMask(self.access.0 | if self.truncate { AccessMask::WRITE.0 } else { 0 })
    }
}

/// A handle of a regular file. Dropping it commits in the background, where an error can only be logged.
pub struct File {
    pub(crate) client: Client,
    pub(crate) state: Rc<FileState>,
    pub(crate) access: AccessMask,
    /// The owners that have asked for a lock through this handle.
    pub(crate) lock_owners: RefCell<Vec<LockOwner>>,
    is_closed: bool,
}

impl Client {
    /// As in POSIX, this succeeds if the file has lost its last name since `inode` was looked up.
    pub async fn open_file(&self, inode: Inode, options: OpenOptions) -> Result<File, Error> {
        let (access, epoch) = (options.get_required_access(), self.shared.files.get_epoch());
        let file = self.fetch_permitted_file(self.shared.files.resolve_inode(inode), access).await?;
        File::new(self.clone(), self.join_state(file, access, epoch).await?, access, options.truncate)
    }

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

    /// `open(O_CREAT)`. `mode` applies only if the file is created.
    pub async fn create_and_open(
        &self,
        parent: Inode,
        name: &[u8],
        mode: u16,
        options: OpenOptions,
    ) -> Result<File, Error> {
        let (access, epoch) = (options.get_required_access(), self.shared.files.get_epoch());
        let open_existing = (!options.exclusive).then_some(access);
        let file = self.create_entry(parent, name, mode, NewFile::Regular(NewContent::EMPTY), open_existing).await?;
        let truncate = options.truncate && !file.is_created;
        File::new(self.clone(), self.join_state(file, access, epoch).await?, access, truncate)
    }

    /// Changes the size of a file, and commits it.
    pub async fn truncate_file(&self, inode: Inode, size: u64) -> Result<Attributes, Error> {
        let file = self.open_file(inode, OpenOptions::WRITE).await?;
        file.set_size(size).await?;
        let state = file.state.clone();
        file.close().await?;
        Ok(Attributes { inode, ..state.get_attributes() })
    }

    /// Returns a state that is at least as new as `file`, which was requested at `epoch`, and as this client's writes.
    async fn join_state(&self, mut file: OpenFile, mask: AccessMask, mut epoch: Epoch) -> Result<Rc<FileState>, Error> {
        match file.attributes.kind {
            FileKind::Regular => {}
            FileKind::Directory => return Err(NamespaceError::IsDirectory.into()),
            _ => return Err(NamespaceError::InvalidArgument.into()),
        }
        let (table, inode) = (&self.shared.files, file.attributes.inode);
        loop {
            let Some(state) = table.get_state(inode) else {
                if !table.has_changed_since(inode, epoch) {
                    return FileState::register(self, file);
                }
                epoch = table.get_epoch();
                file = self.fetch_file(inode, mask, true).await?;
                continue;
            };
            if state.get_base_version() == file.content.version {
                state.observe_attributes(file.attributes, false);
                return Ok(state);
            }
            match self.refresh_state(&state, mask).await {
                // The state has just left the table.
                _ if state.check_not_fenced().is_err() => {}
                Err(error) => return Err(error),
                Ok(None) => return Ok(state),
                Ok(Some(current)) if table.get_state(inode).is_some_and(|listed| Rc::ptr_eq(&listed, &state)) => {
                    return FileState::register(self, current);
                }
                // A concurrent open has already registered the new state.
                Ok(Some(_)) => {}
            }
        }
    }
}

impl File {
    fn new(client: Client, state: Rc<FileState>, access: AccessMask, truncate: bool) -> Result<Self, Error> {
        let file = Self { client, state, access, lock_owners: RefCell::default(), is_closed: false };
        file.state.opened_at.set(file.client.get_router().clock.get_highest_timestamp());
        file.state.reader_count.update(|count| count + usize::from(file.is_readable()));
        if file.is_writable() {
            file.state.writer_count.update(|count| count + 1);
            file.state.writer.replace(file.client.credentials.clone());
            file.client.start_tracking_locations();
        }
        if truncate {
            file.state.editor.set_size(0)?;
            file.record_edit();
        }
        Ok(file)
    }

    pub fn is_readable(&self) -> bool {
        self.access != AccessMask::WRITE
    }

    pub fn is_writable(&self) -> bool {
        self.access.0 & AccessMask::WRITE.0 != 0
    }

    /// Whether any handle of the same bytes is open for reading.
    pub fn has_readers(&self) -> bool {
        self.state.reader_count.get() > 0
    }

    /// Whether any handle of the same bytes is open for writing, or has left edits that no version holds.
    pub fn has_writers(&self) -> bool {
        self.state.writer_count.get() > 0 || self.state.is_dirty()
    }

    /// Whether other handles of this inode are on a concurrent version, and so read other bytes than this one.
    pub fn is_diverged(&self) -> bool {
        self.state.has_siblings()
    }

    /// The size that this handle reads. Sends nothing.
    pub fn get_size(&self) -> u64 {
        self.state.editor.get_size()
    }

    /// The attributes as of the last call, with the edits of this client. Sends nothing.
    pub fn get_known_attributes(&self) -> Attributes {
        Attributes { inode: self.state.opened_inode, ..self.state.get_attributes() }
    }

    /// The current attributes. Later reads see the version that they describe.
    pub async fn get_attributes(&self) -> Result<Attributes, Error> {
        let epoch = self.client.shared.files.get_epoch();
        let current = match self.client.fetch_attributes(self.state.get_inode(), false).await {
            Err(error) if error.is_not_found() => Attributes { link_count: 0, ..self.get_known_attributes() },
            result => result?,
        };
        let is_base = current.version == Some(self.state.get_base_version());
        if !is_base && !self.state.is_dirty() && !self.client.shared.files.has_changed_since(current.inode, epoch) {
            self.state.is_outdated.set(true);
        }
        self.refresh_if_outdated().await?;
        let Attributes { inode, size, allocated_bytes, mtime, version, .. } = self.get_known_attributes();
        Ok(Attributes { inode, size, allocated_bytes, mtime, version, ..current })
    }

    /// Reads `length` bytes, or fewer at the end of the file.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        if !self.is_readable() {
            return Err(Error::WrongAccessMode);
        }
        self.state.check_not_fenced()?;
        self.refresh_if_outdated().await?;
        Ok(self.state.editor.read_range(offset, length).await?)
    }

    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        self.prepare_edit().await?;
        self.state.editor.write_at(offset, data).await?;
        self.finish_edit().await
    }

    /// Writes at the end of the file. `data` stays contiguous, and overwrites no append of another client of the site.
    pub async fn append(&self, data: &[u8]) -> Result<(), Error> {
        self.prepare_edit().await?;
        self.state.editor.append(data).await?;
        self.finish_edit().await
    }

    pub async fn set_size(&self, size: u64) -> Result<(), Error> {
        self.prepare_edit().await?;
        self.state.editor.set_size(size)?;
        self.finish_edit().await
    }

    /// Makes a range read as zeros and frees its space. The size does not change.
    pub async fn punch_hole(&self, offset: u64, length: u64) -> Result<(), Error> {
        self.prepare_edit().await?;
        self.state.editor.punch_hole(offset, length);
        self.finish_edit().await
    }

    /// Saves the edits of all handles. After an error they are kept, and a later call can save them.
    pub async fn sync(&self) -> Result<(), Error> {
        self.client.commit_edits(&self.state).await
    }

    /// Saves the edits, if the handle is writable, and releases its locks. After an error they are discarded with the last handle.
    pub async fn close(mut self) -> Result<(), Error> {
        let released = self.release_locks().await;
        let saved = if self.is_writable() { self.sync().await } else { Ok(()) };
        self.is_closed = true;
        released.and(saved)
    }

    async fn refresh_if_outdated(&self) -> Result<(), Error> {
        if self.state.is_outdated.get()
            && let Err(error) = self.client.refresh_state(&self.state, self.access).await
            && !error.is_not_found()
        {
            return Err(error);
        }
        Ok(())
    }

    async fn prepare_edit(&self) -> Result<(), Error> {
        if !self.is_writable() {
            return Err(Error::WrongAccessMode);
        }
        self.state.check_not_fenced()?;
        self.refresh_if_outdated().await?;
        if self.state.editor.needs_commit() { self.sync().await } else { Ok(()) }
    }

    async fn finish_edit(&self) -> Result<(), Error> {
        self.record_edit();
        // The commit clears the set-id bits, which must not outlast the write.
        if !self.client.credentials.has_capability(Capability::Fsetid)
            && self.state.get_attributes().mode & (SET_UID | SET_GID) != 0
        {
            return self.sync().await;
        }
        if self.state.editor.get_dirty_bytes() >= COMMIT_INTERVAL_BYTES
            && !self.state.is_unlinked.get()
            && !self.state.has_background_commit.replace(true)
        {
            self.start_commit();
        }
        Ok(())
    }

    fn record_edit(&self) {
        self.state.record_edit(FileTime::from_nanoseconds(self.client.get_runtime().get_wall_time()));
        self.client.start_commit_timer(&self.state);
    }

    fn start_commit(&self) {
        let (client, state) = (self.client.clone(), self.state.clone());
        self.client.get_runtime().spawn(async move {
            if let Err(error) = client.commit_edits(&state).await {
                tracing::warn!(inode = ?state.get_inode(), %error, "a background commit failed");
            }
            state.has_background_commit.set(false);
        });
    }
}

impl Drop for File {
    fn drop(&mut self) {
        self.state.reader_count.update(|count| count - usize::from(self.is_readable()));
        self.state.writer_count.update(|count| count - usize::from(self.is_writable()));
        for owner in self.lock_owners.take() {
            self.start_unlock(owner, LockRange::WHOLE_FILE);
        }
        if self.is_writable() && !self.is_closed && self.state.is_dirty() {
            self.start_commit();
        }
    }
}
