//! Reads of a version that has been overwritten, while a writer or a running program keeps the buffer on it.
//!
//! A read-only handle never reads such a version. It moves the buffer, if the other handles can keep their bytes without
//! the page cache, and fails otherwise. See `journal/readers-beside-writers.md`.

use super::File;
use super::state::{HandleEvent, Mover};
use crate::{AccessMask, Error};

impl File {
    /// Whether the version of this handle has been overwritten, as of the last call for the attributes. Sends nothing.
    pub fn is_overwritten(&self) -> bool {
        self.buffer.lock_state().is_overwritten()
    }

    /// Whether this is a read-only handle that must call [`Self::leave_overwritten_version`] before it reads.
    pub fn has_overwritten_version(&self) -> bool {
        self.access == AccessMask::READ && !self.keeps_version.get() && self.is_overwritten()
    }

    /// Moves all handles of the buffer to the visible version, or fails with [`Error::OtherVersionInUse`].
    pub async fn leave_overwritten_version(&self) -> Result<(), Error> {
        let may_move = || {
            self.buffer.get_locks().get_held_locks().0.is_empty()
                && self.buffer.lock_state().handles.permit_move(Mover::ReadOnlyHandle)
        };
        if may_move() {
            Box::pin(self.buffer.update_attributes(&self.get_caller(), Some(Mover::ReadOnlyHandle))).await?;
        }
        if self.has_overwritten_version() && !may_move() { Err(Error::OtherVersionInUse) } else { Ok(()) }
    }

    /// Lets this handle read the version of the buffer's other handles, even if it has been overwritten.
    pub fn keep_version(&self) {
        self.keeps_version.set(true);
    }

    /// Declares that the reads of this handle use the page cache, so that they need not reach the client.
    pub fn record_page_use(&self) {
        self.record_event(HandleEvent::UsedPages);
    }
}
