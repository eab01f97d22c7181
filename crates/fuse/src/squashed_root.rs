//! Applies the squash of root to the calls that the kernel decides alone, such as `access` or the `open` of a FIFO.
//!
//! The kernel checks permissions by current attributes, so it asks for those that have no timeout. That request fails if
//! its system call needs access that a squashed root lacks. A call that `/proc` does not identify is assumed to use a FIFO
//! or a socket.
//!
//! Only the kernel stack of its thread tells whether a path ends at a directory. If that is unknown, the request fails only if
//! root may not search the directory either, which denies the call in both cases.

use fuser::Errno;
use pandofs_client::{AccessMask, Attributes, FileKind};

use crate::context::{Context, MountState};
use crate::credentials::read_credentials;
use crate::errno::Failure;
use crate::kernel_stacks::PermissionCheck;
use crate::system_call::SystemCall;

const OTHERS_READ_EXECUTE: u16 = 0o005;
const ALL_PERMISSIONS: u16 = 0o777;

impl MountState {
    /// Whether the kernel must ask for these `attributes` before the next permission check, after a reply to `thread_id`.
    /// Other users keep the cache for a directory that everybody may read, where root can only be told that it may write.
    pub fn checks_squashed_root(&self, attributes: &Attributes, thread_id: u32) -> bool {
        let lacks_bits = |bits| attributes.mode & bits != bits;
        self.flags.is_root_squashed
            && match attributes.kind {
                FileKind::Directory => {
                    lacks_bits(OTHERS_READ_EXECUTE)
                        || lacks_bits(ALL_PERMISSIONS) && self.squashed_threads.borrow().contains(&thread_id)
                }
                kind => kind != FileKind::Symlink,
            }
    }
}

impl Context {
    /// For a request without a handle, which has found `attributes`.
    pub fn needs_squash_check(&self, attributes: &Attributes) -> bool {
        self.client.get_credentials().is_root() && self.mount.checks_squashed_root(attributes, self.thread_id)
    }

    pub async fn check_squashed_root(&self, attributes: &Attributes) -> Result<(), Failure> {
        let (primary, kind) = (self.client.get_credentials(), attributes.kind);
        let find_check = || self.mount.kernel_stacks.find_permission_check(self.thread_id);
        // The lookup that follows a search is checked.
        if kind == FileKind::Directory && find_check() == Some(PermissionCheck::Search) {
            return Ok(());
        }
        if let Some(mask) = self.read_required_access(kind).await {
            let mut user = read_credentials(primary.clone(), self.thread_id);
            user.squash_root();
            let has_access = |mask| user.has_access(attributes.get_ownership(), kind, mask);
            // The thread sleeps by now, so its stack is complete.
            let may_be_search = || kind == FileKind::Directory && find_check() != Some(PermissionCheck::Use);
            if !(has_access(mask) || has_access(AccessMask::EXECUTE) && may_be_search()) {
                return Err(Errno::EACCES.into());
            }
        }
        Ok(())
    }

    /// The access that the caller needs to a file of `kind`, if no node checks that.
    async fn read_required_access(&self, kind: FileKind) -> Option<AccessMask> {
        match (SystemCall::read(&self.mount, self.thread_id).await.filter(SystemCall::is_identified), kind) {
            (Some(call), _) => call.read_access_mask(&self.mount, self.thread_id, kind).await,
            (None, FileKind::Fifo) => Some(AccessMask::READ_WRITE),
            (None, FileKind::Socket) => Some(AccessMask::WRITE),
            (None, _) => None,
        }
    }
}
