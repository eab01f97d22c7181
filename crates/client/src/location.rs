//! Learns whether the files that are open for writing still have a name, and which.
//!
//! Only a file's record decides whether a save is dropped. What a client has learnt decides only if its lease has expired
//! and the record is purged.

use std::rc::{Rc, Weak};

use pandofs_protocol::{Call, FileLocation, Location};

use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::{Attributes, Client, Error, Inode};

impl Client {
    pub(crate) fn start_location_check(&self, state: &Rc<FileState>) {
        let (client, state) = (self.clone(), Rc::downgrade(state));
        // After an error, the next check tries again.
        self.get_runtime().spawn(async move { client.check_location(&state).await.unwrap_or_default() });
    }

    /// Holds no reference during the call: that would keep the edits of a failed `close` for the next handle to commit.
    pub(crate) async fn check_location(&self, state: &Weak<FileState>) -> Result<(), Error> {
        let describe_handle =
            |state: Rc<FileState>| (state.get_inode(), state.opened_at, Some(state.get_base_version()));
        let Some((inode, opened_at, base)) = state.upgrade().map(describe_handle) else { return Ok(()) };
        let result = self.send_call(Call::LocateFile { inode, opened_at, base }).await;
        let Some(state) = state.upgrade().filter(|state| state.get_inode() == inode) else { return Ok(()) };
        let location = match result.inspect_err(|&error| state.observe_error(error)) {
            Err(error) if error.is_not_found() => return Ok(()),
            result => expect_reply!(result?, Location)?,
        };
        let link_count = u32::from(!location.is_deleted);
        state.follow_revival(Attributes { inode: location.inode, link_count, ..state.get_attributes() });
        state.is_unlinked.set(location.is_local_unlink);
        state.last_location.replace(Some(Location::new(location.parent, location.name)));
        if state.is_savable() {
            self.start_commit_timer(&state);
        }
        Ok(())
    }

    pub(crate) async fn locate_file(&self, inode: Inode) -> Result<FileLocation, Error> {
        expect_reply!(self.send_call(Call::LocateFile { inode, opened_at: u64::MAX, base: None }).await?, Location)
    }
}
