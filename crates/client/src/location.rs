//! Learns whether the files that are open for writing still have a name, and which.
//!
//! Only a file's record decides whether a save is dropped. What a client has learnt decides only if its lease has expired
//! and the record is purged.

use std::rc::{Rc, Weak};

use pandofs_protocol::{Call, FileLocation, Location, Reply, VersionId};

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
        let describe_handle = |state: Rc<FileState>| (state.get_inode(), state.opened_at, state.get_writer_base());
        let Some((inode, opened_at, base)) = state.upgrade().map(describe_handle) else { return Ok(()) };
        let result = self.send_call(Call::LocateFile { inode, opened_at, base }).await;
        let Some(state) = state.upgrade().filter(|state| state.get_inode() == inode) else { return Ok(()) };
        let location = match result.inspect_err(|&error| state.observe_error(error)) {
            Err(error) if error.is_not_found() => return Ok(()),
            result => expect_reply!(result?, Location)?,
        };
        let link_count = u32::from(!location.is_deleted);
        let known = state.get_attributes();
        let representative = known.representative.or(Some(inode));
        state.follow_revival(Attributes { inode: location.inode, representative, link_count, ..known });
        state.is_unlinked.set(location.is_local_unlink);
        state.last_location.replace(Some(Location::new(location.parent, location.name)));
        if state.is_savable() {
            self.start_commit_timer(&state);
        }
        Ok(())
    }

    /// Moves the handles that continue in `file` there, so that new handles share their state.
    pub(crate) async fn locate_predecessors(&self, file: &Attributes) -> Result<(), Error> {
        let Some(first_inode) = file.representative.filter(|_| file.version.is_some()) else { return Ok(()) };
        let is_predecessor =
            |state: &FileState| state.get_attributes().representative.unwrap_or(state.get_inode()) == first_inode;
        self.locate_candidates(file.inode, is_predecessor).await
    }

    /// Like [`Self::locate_predecessors`], for the writers that continue in the former conflict copy `copy`. Their base is
    /// its `version`, or one from which this site has derived it.
    pub(crate) async fn locate_copy_writers(&self, copy: Inode, version: VersionId) -> Result<(), Error> {
        let can_be_ancestor = |base| base == version || base < version && version.origin == self.get_site();
        let is_candidate = |state: &FileState| {
            self.get_home_shard(state.get_inode()) == self.get_home_shard(copy)
                && state.get_writer_base().is_some_and(can_be_ancestor)
        };
        self.locate_candidates(copy, is_candidate).await
    }

    async fn locate_candidates(&self, target: Inode, is_candidate: impl Fn(&FileState) -> bool) -> Result<(), Error> {
        let states = self.shared.files.list_all_states().into_iter();
        let candidates = states.filter(|state| state.get_inode() != target && is_candidate(state));
        for state in Vec::from_iter(candidates.map(|state| Rc::downgrade(&state))) {
            Box::pin(self.check_location(&state)).await?;
        }
        Ok(())
    }

    pub(crate) async fn find_copy_owner(&self, inode: Inode) -> Result<Option<Inode>, Error> {
        match self.send_call(Call::LocateCopyOwner { inode }).await? {
            Reply::Done => Ok(None),
            reply => expect_reply!(reply, Location).map(|owner| Some(owner.inode)),
        }
    }

    pub(crate) async fn locate_file(&self, inode: Inode) -> Result<FileLocation, Error> {
        expect_reply!(self.send_call(Call::LocateFile { inode, opened_at: u64::MAX, base: None }).await?, Location)
    }
}
