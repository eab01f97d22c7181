//! Tracks where the files are that stay open for writing, so that a commit can bring one back after it is purged.
//!
//! Most handles are closed before the first check, and cost nothing. Each check also delays the purge of the file, so the
//! next one can tell an unlink at this site, after which the file must go, from an unlink at another site.

use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::try_join_all;
use pandofs_protocol::limits::HANDLE_LEASE_TIME;
use pandofs_protocol::{Call, FileLocation};

use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::{Attributes, Client, Error, Inode, PathComponent};

/// The first check is one to two intervals after the open, well before a deleted file is purged.
const TICK_INTERVAL: Duration = Duration::from_millis(150);
/// The second check also reads the ancestors, which costs more, and which are purged later than files.
const SECOND_CHECK_TICK: u32 = 12;
const RENEWAL_TICK_COUNT: u32 = (HANDLE_LEASE_TIME.as_millis() / TICK_INTERVAL.as_millis() / 2) as u32;

/// The directories from a child of the root down to a file's parent.
pub(crate) type Ancestors = Vec<(PathComponent, Attributes)>;

/// What is known about the path of an open file.
#[derive(Clone, Default)]
pub(crate) struct KnownPath {
    pub location: Option<FileLocation>,
    pub ancestors: Ancestors,
    tick_count: u32,
}

impl Client {
    /// Call when a file is opened for writing.
    pub(crate) fn start_tracking_locations(&self) {
        if !self.shared.files.is_tracking_locations.replace(true) {
            self.get_runtime().spawn(self.clone().track_locations());
        }
    }

    async fn track_locations(self) {
        loop {
            self.get_runtime().sleep(TICK_INTERVAL).await;
            let mut states = self.shared.files.list_states();
            states.retain(|state| state.writer_count.get() > 0 && !state.is_unlinked.get());
            if states.is_empty() {
                return self.shared.files.is_tracking_locations.set(false);
            }
            for state in states {
                let mut path = state.known_path.borrow_mut();
                path.tick_count = path.tick_count.wrapping_add(1);
                if path.tick_count == 2 || path.tick_count % RENEWAL_TICK_COUNT == SECOND_CHECK_TICK {
                    let (client, state) = (self.clone(), Rc::downgrade(&state));
                    // After an error, the next check tries again.
                    self.get_runtime().spawn(async move { client.check_location(&state).await.unwrap_or_default() });
                }
            }
        }
    }

    /// Holds no reference during a call: that would keep the edits of a failed `close` for the next handle to commit.
    async fn check_location(&self, weak_state: &Weak<FileState>) -> Result<(), Error> {
        let Some(inode) = weak_state.upgrade().map(|state| state.get_inode()) else { return Ok(()) };
        let location = self.locate_file(inode).await?;
        let Some(state) = weak_state.upgrade().filter(|state| state.get_inode() == inode) else { return Ok(()) };
        state.is_unlinked.update(|is_unlinked| is_unlinked || location.is_local_unlink);
        let needs_ancestors = {
            let mut path = state.known_path.borrow_mut();
            let known_parent = path.ancestors.last().map_or(Inode::ROOT, |(component, _)| component.inode);
            path.location = Some(location.clone());
            known_parent != location.parent && (location.is_deleted || path.tick_count >= SECOND_CHECK_TICK)
        };
        drop(state);
        if needs_ancestors && !location.is_local_unlink {
            let ancestors = self.fetch_ancestors(location.parent).await?;
            if let Some(state) = weak_state.upgrade() {
                state.known_path.borrow_mut().ancestors = ancestors;
            }
        }
        Ok(())
    }

    /// Clears `is_unlinked` if a merge has given the file a name again.
    pub(crate) async fn confirm_unlink(&self, state: &FileState) -> Result<(), Error> {
        if state.is_unlinked.get() {
            match self.locate_file(state.get_inode()).await {
                Ok(location) => state.is_unlinked.set(location.is_local_unlink),
                Err(error) if error.is_not_found() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub(crate) async fn locate_file(&self, inode: Inode) -> Result<FileLocation, Error> {
        expect_reply!(self.send_call(Call::LocateFile { inode }).await?, Location)
    }

    pub(crate) async fn fetch_ancestors(&self, directory: Inode) -> Result<Ancestors, Error> {
        let path = self.get_path(directory).await?;
        let attributes =
            try_join_all(path.iter().map(|component| self.fetch_attributes(component.inode, false))).await?;
        Ok(path.into_iter().zip(attributes).collect())
    }
}
