//! Learns whether an open file still has a name, and in which inode it continues after a revival or as a conflict copy.
//!
//! Only a file's record decides whether a save is dropped. What a client has learnt decides only if its handle lease has
//! expired and the record is purged.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use pandofs_protocol::{AccessLevel, Call, FileLocation, FileReference, Location, OpenFile, PurgedFile, Reply};

use super::OpenFiles;
use super::acquisition::Caller;
use super::buffer::Buffer;
use super::state::{AccessEvent, Linkage};
use crate::error::expect_reply;
use crate::{AccessMask, Attributes, Client, Error, Inode};

/// Below 2 s.
const LOCK_STORAGE_TICK_COUNT: u64 = 12;

pub(super) struct Origin {
    /// See [`FileReference::opened_at`]. A later handle joins only after the buffer has followed any revival.
    pub opened_at: u64,
    /// For a present or former conflict copy, the time of its first version.
    pub copied_at: Option<u64>,
    /// The file of which this was a conflict copy at its open.
    pub copy_of: Cell<Option<Inode>>,
    last_location: RefCell<Option<Location>>,
    /// A timestamp at which the file still had its record.
    located_at: Cell<u64>,
    /// Set if the buffer has followed its file to another inode, where another buffer can have the delegation.
    pub is_delegation_unverified: Cell<bool>,
    /// The age of the buffer, in the ticks of [`crate::handle_leases`].
    tick_count: Cell<u64>,
}

impl Origin {
    pub fn new(client: &Client, file: &OpenFile) -> Self {
        let opened_at = client.get_router().clock.get_highest_timestamp();
        Self {
            opened_at,
            copied_at: file.attributes.copied_at.or(file.content.is_copy.then_some(file.content.version.time)),
            copy_of: Cell::new(None),
            last_location: RefCell::default(),
            located_at: Cell::new(opened_at),
            is_delegation_unverified: Cell::new(false),
            tick_count: Cell::new(0),
        }
    }
}

impl OpenFiles {
    /// Counts a tick for each buffer, and checks the location of a writer if `is_check_due` holds for its age. Returns the age of
    /// each, its inode, and the inodes under which its locks are stored.
    pub fn advance_ticks(&self, is_check_due: impl Fn(u64) -> bool) -> Vec<(u64, Inode, Vec<Inode>)> {
        let advance_tick = |buffer: Rc<Buffer>| {
            buffer.origin.tick_count.update(|count| count + 1);
            if buffer.origin.tick_count.get().is_multiple_of(LOCK_STORAGE_TICK_COUNT) {
                buffer.store_granted_locks();
            }
            let leases = (buffer.origin.tick_count.get(), buffer.get_inode(), buffer.get_locks().list_locked_inodes());
            if is_check_due(leases.0) && buffer.lock_state().has_writers() {
                // After an error, the next check tries again.
                buffer
                    .client
                    .clone()
                    .get_runtime()
                    .spawn(async move { buffer.check_location(&buffer.client).await.unwrap_or_default() });
            }
            leases
        };
        let is_open = |buffer: &Rc<Buffer>| buffer.check_not_fenced().is_ok() && buffer.is_open();
        self.list_all_buffers().into_iter().filter(is_open).map(advance_tick).collect()
    }

    /// This client has removed the last name of `inode`. It gets no refresh for that.
    pub async fn record_unlink(&self, inode: Inode) {
        for buffer in self.list_buffers(inode) {
            buffer.lock_state().set_linkage(Linkage::Unlinked);
            self.unlinked_ids.borrow_mut().insert(buffer.id);
            // It can continue in a conflict copy, whose delegation another buffer has.
            buffer.handle_access_event(AccessEvent::DelegationDoubted);
            buffer.discard_unneeded_edits();
        }
        for buffer in self.list_buffers(inode) {
            if buffer.lock_state().is_diverged() && buffer.get_epoch().is_some() {
                let verification = buffer.client.clone().run_detached(async move {
                    buffer.check_location(&buffer.client).await?;
                    buffer.verify_followed_delegation().await
                });
                // After an error, the next commit finds the loss of the delegation.
                let _ = verification.await;
            }
        }
    }
}

impl Buffer {
    pub async fn check_location(self: &Rc<Self>, client: &Client) -> Result<(), Error> {
        let FileReference { inode, opened_at, base, .. } = self.get_reference();
        let located_at = client.get_router().clock.get_highest_timestamp();
        let result = client.send_call(Call::LocateFile { inode, opened_at, base }).await;
        let location = match result.inspect_err(|&error| self.observe_error(error)) {
            _ if self.get_inode() != inode => return Ok(()),
            Err(error) if error.is_not_found() => return Ok(()),
            result => expect_reply!(result?, Location)?,
        };
        self.follow_location(&location);
        self.lock_state().set_linkage(if location.is_local_unlink { Linkage::Unlinked } else { Linkage::Linked });
        self.origin.located_at.set(located_at);
        self.origin.last_location.replace(Some(Location::new(location.parent, location.name)));
        Ok(())
    }

    pub fn follow_location(self: &Rc<Self>, location: &FileLocation) {
        let (known, link_count) = (self.lock_state().get_base(), u32::from(!location.is_deleted));
        let representative = known.representative.or(Some(known.inode));
        self.follow_inode(Attributes { inode: location.inode, representative, link_count, ..known });
    }

    /// The record of the file is purged, and the buffer belongs in a conflict copy that has outlived it.
    pub fn continue_in_copy(self: &Rc<Self>, copy: &FileLocation) {
        if let Some(epoch) = self.get_epoch() {
            let (client, inode, id) = (self.client.clone(), self.get_inode(), self.id);
            self.lose_delegation();
            self.handle_access_event(AccessEvent::EpochEnded(epoch));
            self.client.get_runtime().spawn(async move { client.return_unused_epoch(inode, id, epoch).await });
        }
        self.follow_location(copy);
    }

    /// Continues in the inode of `current`, with the same bytes.
    pub fn follow_inode(self: &Rc<Self>, current: Attributes) {
        if self.get_inode() == current.inode {
            return;
        }
        self.get_table().remove_buffer(self);
        self.record_base_change();
        let mut state = self.lock_state();
        state.observe_attributes(current);
        state.set_linkage(Linkage::Linked);
        state.access.handle_event(AccessEvent::DelegationDoubted, self.get_time());
        drop(state);
        self.origin.is_delegation_unverified.set(true);
        self.get_table().insert_buffer(self);
        self.get_locks().record_successor(current.inode);
        self.list_caches().iter().for_each(|cache| cache.change_inode(current.inode));
        self.expire_attributes();
    }

    /// Ends the stores to mappings if the buffer has followed its file to an inode whose delegation another buffer has. It
    /// takes no inode lock, because the call that has removed the file can hold that.
    pub async fn verify_followed_delegation(self: &Rc<Self>) -> Result<(), Error> {
        if !self.origin.is_delegation_unverified.get() || self.get_epoch().is_none() {
            return Ok(());
        }
        // A running acquisition can be for the level `Map`, and so wait for a recall that needs the inode lock.
        let caller = Caller { client: self.get_writer(), mask: AccessMask::WRITE };
        Box::pin(self.acquire_delegation(&caller, AccessLevel::Write, false)).await?;
        if self.get_epoch().is_none() {
            drop(self.suspend_and_drop_pages().await);
            // The edits can be committed only if the other holder saves nothing first.
            if self.is_savable() {
                drop(self.start_confirmation());
            }
        }
        Ok(())
    }

    pub fn describe_purged_file(&self, has_location: bool) -> PurgedFile {
        PurgedFile {
            location: self.origin.last_location.borrow().clone().filter(|_| has_location),
            ownership: self.lock_state().get_base().get_ownership(),
            copy_of: self.origin.copy_of.get(),
            located_at: self.origin.located_at.get(),
        }
    }

    /// Whether this is a writer whose base can be the version that was written at `copied_at`, or an ancestor of it.
    fn can_continue_in_copy(&self, copied_at: Option<u64>) -> bool {
        self.lock_state().get_branch().zip(copied_at).is_some_and(|(base, time)| base.time <= time)
    }

    /// Whether `inode` is another one on the same home shard, as a revival or a conflict copy is.
    fn is_neighbor(&self, inode: Inode) -> bool {
        self.get_inode() != inode && self.client.get_home_shard(self.get_inode()) == self.client.get_home_shard(inode)
    }

    /// Gives this buffer and each for which `is_relevant` holds one inode, if they are on one file without knowing it. Then one of
    /// the two is a conflict copy, and the other a writer that continues there because its own file has been removed.
    pub async fn locate_siblings(
        self: &Rc<Self>,
        client: &Client,
        is_relevant: impl Fn(&Self) -> bool,
    ) -> Result<(), Error> {
        let table = self.get_table();
        let others = if self.origin.copied_at.is_some() {
            table.list_all_buffers()
        } else {
            table.list_members(&table.copy_ids, |_| true)
        };
        for other in others.iter().filter(|other| self.is_neighbor(other.get_inode()) && is_relevant(other)) {
            for (writer, copy) in [(self, other), (other, self)] {
                if writer.can_continue_in_copy(copy.origin.copied_at) {
                    Box::pin(writer.check_location(client)).await?;
                }
            }
        }
        Ok(())
    }
}

impl Client {
    /// Moves the buffers that continue in `file` there, so that new handles share them.
    pub(crate) async fn locate_buffers(&self, file: &Attributes) -> Result<(), Error> {
        let first_inode = file.representative.filter(|_| file.version.is_some());
        if first_inode.is_none() && file.copied_at.is_none() {
            return Ok(());
        }
        for buffer in self.shared.open_files.list_all_buffers() {
            let base = buffer.lock_state().get_base();
            let is_revived = base.representative.or(Some(base.inode)) == first_inode;
            if buffer.is_neighbor(file.inode)
                && (is_revived || buffer.can_continue_in_copy(file.copied_at))
                && buffer.check_not_fenced().is_ok()
            {
                Box::pin(buffer.check_location(self)).await?;
            }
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
