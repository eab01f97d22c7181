//! Applies the squash of root to the calls that the kernel decides alone, such as `access` or the `open` of a FIFO.
//!
//! The kernel checks permissions by current attributes, so it asks for those that have no timeout. That request fails if
//! its system call needs access that a squashed root lacks. A request for a directory does not tell whether the path ends
//! there, so it is not checked.

use fuser::Errno;
use pandofs_client::{Attributes, FileKind};

use crate::context::{Context, MountState};
use crate::credentials::read_credentials;
use crate::errno::Failure;
use crate::system_call::SystemCall;

impl MountState {
    /// Whether the kernel must ask for the attributes of such a file before each permission check.
    pub fn checks_squashed_root(&self, kind: FileKind) -> bool {
        self.flags.is_root_squashed && !matches!(kind, FileKind::Directory | FileKind::Symlink)
    }
}

impl Context {
    /// For a request without a handle, which has found `attributes`.
    pub async fn check_squashed_root(&self, attributes: &Attributes) -> Result<(), Failure> {
        let (mount, thread_id, primary) = (&self.mount, self.thread_id, self.client.get_credentials());
        if primary.is_root()
            && mount.checks_squashed_root(attributes.kind)
            && let Some(call) = SystemCall::read(mount, thread_id).await
            && let Some(mask) = call.read_access_mask(mount, thread_id, attributes.kind).await
        {
            let mut user = read_credentials(primary.clone(), thread_id);
            user.squash_root();
            if !user.has_access(attributes.get_ownership(), attributes.kind, mask) {
                return Err(Errno::EACCES.into());
            }
        }
        Ok(())
    }
}
