//! Requests on open files.
//!
//! The page cache is write-through, and is dropped at each open of another version, so it keeps close-to-open consistency
//! and allows `mmap` and `execve`. Three kinds of handle bypass it. With `O_APPEND`, the kernel would split a record at a
//! page boundary, and its offset is only a guess. A handle on another version than the earlier handles of its inode cannot
//! share their pages. And the kernel would cut reads short if it has an outdated size.

use std::ops::Deref;

use bytes::Bytes;
use fuser::{FallocateFlags, FileHandle, FopenFlags, OpenFlags, WriteFlags};
use pandofs_client::{Attributes, File, LockOwner, VersionId};

use crate::context::{Context, invalidate_pages};
use crate::errno::Failure;
use crate::reply::Registration;

pub(crate) struct OpenFile {
    file: File,
    /// Whether the handle bypasses the page cache. If not, the kernel keeps pages locked while it waits for a write, and
    /// invalidating them would deadlock.
    is_direct: bool,
    /// Whether the mount checks for a new size before a read past the end, as the kernel does for the page cache.
    checks_size: bool,
    /// The version at the open, if the handle reads it through the page cache and no handle was writing.
    page_version: Option<VersionId>,
}

impl OpenFile {
    /// A read-only handle neither waits for the edits of other handles nor reports their errors.
    async fn save_edits(&self) -> Result<(), pandofs_client::Error> {
        if self.is_writable() { self.sync().await } else { Ok(()) }
    }
}

impl Deref for OpenFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

impl Context {
    /// `is_created` tells that the reply carries the attributes too.
    pub fn register_file(self, file: File, flags: OpenFlags, is_created: bool) -> Registration {
        let Attributes { inode, version, .. } = file.get_known_attributes();
        let is_size_known = is_created || self.is_size_known(inode, version);
        let checks_size = file.is_readable() && !is_size_known && !file.is_diverged();
        let is_direct = flags.0 & libc::O_APPEND != 0 || file.is_diverged() || checks_size;
        let page_version = version.filter(|_| !is_direct && !file.has_writers());
        let mut reply_flags = FopenFlags::empty();
        reply_flags.set(FopenFlags::FOPEN_DIRECT_IO, is_direct);
        reply_flags
            .set(FopenFlags::FOPEN_KEEP_CACHE, self.mount.page_versions.borrow_mut().open_file(inode, page_version));
        Box::new(move || {
            (self.mount.files.insert(OpenFile { file, is_direct, checks_size, page_version }), reply_flags)
        })
    }

    pub async fn read_file(&self, handle: FileHandle, offset: u64, length: u32) -> Result<Bytes, Failure> {
        let file = self.mount.files.get(handle)?;
        if file.checks_size && offset.saturating_add(length.into()) > file.get_size() {
            file.get_attributes().await?;
        }
        Ok(file.read_at(offset, length as usize).await?)
    }

    /// `flags` are the handle's current ones, which `fcntl` can have changed. The kernel syncs for `O_SYNC` itself only
    /// if the write went through the page cache.
    pub async fn write_file(
        &self,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
    ) -> Result<u32, Failure> {
        let file = self.mount.files.get(handle)?;
        let is_write_back = write_flags.contains(WriteFlags::FUSE_WRITE_CACHE);
        if flags.0 & libc::O_APPEND != 0 && !is_write_back {
            file.append(data).await?;
        } else {
            file.write_at(offset, data).await?;
        }
        if file.is_direct && file.has_readers() && !is_write_back {
            // A reader may have cached these pages. The last one is zero beyond the previous end of the file.
            let (notifier, inode) = (self.mount.notifier.clone(), file.get_known_attributes().inode);
            self.mount
                .kernel_cache
                .send_blocking_notification(move || invalidate_pages(&notifier, inode, offset))
                .await;
        }
        if flags.0 & libc::O_DSYNC != 0 {
            file.sync().await?;
        }
        Ok(data.len() as u32)
    }

    /// Space is not reserved: chunks are immutable, so each write needs new space anyway.
    pub async fn allocate_range(
        &self,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
    ) -> Result<(), Failure> {
        if !FallocateFlags::all().contains(mode) {
            return Err(fuser::Errno::EOPNOTSUPP.into());
        }
        let (file, end) = (self.mount.files.get(handle)?, offset.saturating_add(length));
        if mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE) {
            file.punch_hole(offset, length).await?;
        }
        if !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) && end > file.get_size() {
            file.set_size(end).await?;
        }
        Ok(())
    }

    /// Serves `close`, which releases the `fcntl` locks of the calling process.
    pub async fn flush_file(&self, handle: FileHandle, owner: LockOwner) -> Result<(), Failure> {
        let file = self.mount.files.get(handle)?;
        Ok(file.release_owner(owner).await.and(file.save_edits().await)?)
    }

    /// Releases the locks of the open file description, and saves what was written through a mapping after `close`.
    /// The handle stays listed until then, so that an unmount waits for it.
    pub async fn release_file(&self, handle: FileHandle) -> Result<(), Failure> {
        let file = self.mount.files.get(handle)?;
        let result = file.release_locks().await.and(file.save_edits().await);
        self.mount.files.remove(handle);
        let Attributes { inode, version, .. } = file.get_known_attributes();
        if let Some(version) =
            version.filter(|_| version == file.page_version && !file.has_writers() && !file.is_diverged())
        {
            self.mount.page_versions.borrow_mut().insert(inode, version);
        }
        Ok(result?)
    }
}
