//! Learns whether the files that are open for writing still have a name, and which.
//!
//! Only a file's record decides whether a save is dropped. What a client has learnt decides only if its lease has expired
//! and the record is purged.

use std::rc::{Rc, Weak};

use pandofs_protocol::{Call, FileLocation, Location, Reply};

use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::{Attributes, Client, Error, File, Inode};

impl File {
    /// Moves this handle to the revived file or the kept conflict copy in which it continues, if there is one.
    pub async fn update_inode(&self) -> Result<(), Error> {
        self.get_caller().check_location(&Rc::downgrade(&self.state)).await
    }
}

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
        let located_at = self.get_router().clock.get_highest_timestamp();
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
        state.is_private.update(|is_private| is_private && location.is_local_unlink);
        state.located_at.set(located_at);
        state.last_location.replace(Some(Location::new(location.parent, location.name)));
        if state.is_savable() {
            self.start_commit_timer(&state);
        }
        Ok(())
    }

    /// Moves the handles that continue in `file` there, so that new handles share their state.
    pub(crate) async fn locate_predecessors(&self, file: &Attributes) -> Result<(), Error> {
        let first_inode = file.representative.filter(|_| file.version.is_some());
        if first_inode.is_none() && file.copied_at.is_none() {
            return Ok(());
        }
        let is_candidate = |state: &Rc<FileState>| {
            let is_revived = state.get_attributes().representative.or(Some(state.get_inode())) == first_inode;
            self.is_neighbor(state.get_inode(), file.inode)
                && (is_revived || state.can_continue_in_copy(file.copied_at))
        };
        let candidates = self.shared.files.list_all_states().into_iter().filter(is_candidate);
        for state in Vec::from_iter(candidates.map(|state| Rc::downgrade(&state))) {
            Box::pin(self.check_location(&state)).await?;
        }
        Ok(())
    }

    /// The states of other inodes that can be on the same file as `state` without its knowledge: one of the two is a conflict
    /// copy, and the other a writer that continues there if its own file has been removed.
    pub(crate) fn list_possible_siblings(&self, state: &FileState) -> Vec<Rc<FileState>> {
        let table = &self.shared.files;
        let mut others = if state.copied_at.is_some() { table.list_all_states() } else { table.list_copy_states() };
        others.retain(|other| {
            (state.can_continue_in_copy(other.copied_at) || other.can_continue_in_copy(state.copied_at))
                && self.is_neighbor(other.get_inode(), state.get_inode())
        });
        others
    }

    /// Gives two [possible siblings](Self::list_possible_siblings) one inode, if they are on one file.
    pub(crate) async fn locate_pair(&self, first: &Rc<FileState>, second: &Rc<FileState>) -> Result<(), Error> {
        for (writer, copy) in [(first, second), (second, first)] {
            if writer.can_continue_in_copy(copy.copied_at) {
                self.check_location(&Rc::downgrade(writer)).await?;
            }
        }
        Ok(())
    }

    /// Whether the inodes differ and have one home shard, as a file and its revival or conflict copy do.
    fn is_neighbor(&self, first: Inode, second: Inode) -> bool {
        first != second && self.get_home_shard(first) == self.get_home_shard(second)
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
