//! Serves the recalls of a leader.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use pandofs_protocol::timing::WRITE_LEASE;
use pandofs_protocol::{AccessLevel, Disposition, Epoch, Recall, RecallKind, Sequence};
use pandofs_runtime::LocalBoxFuture;

use super::buffer::{Activity, Buffer};
use super::session::Session;
use super::state::{AccessEvent, Level, Mover};
use super::{Barrier, OpenFiles};
use crate::{Client, Error, LeaseKey};

impl Client {
    pub(super) fn start_recall(&self, session: &Rc<Session>, recall: Recall) {
        let (client, session) = (self.clone(), session.clone());
        self.get_runtime().spawn(async move {
            let (table, id) = (&client.shared.open_files, recall.buffer);
            let report_served = || session.report_served(&client, recall.sequence);
            if matches!(recall.kind, RecallKind::DropPages | RecallKind::Refresh) {
                session.start_heartbeats(&client, recall.sequence);
            }
            // The grant can be waiting for the change that waits for this recall.
            let is_opening = table.opening_ids.borrow().contains_key(&id);
            let is_answered_early = is_opening && matches!(recall.kind, RecallKind::DropPages | RecallKind::Refresh);
            if is_answered_early {
                table.opening_ids.borrow_mut().entry(id).and_modify(|sequence| *sequence = recall.sequence);
                report_served();
            }
            let wait_for_open = async {
                while table.opening_ids.borrow().contains_key(&id) {
                    table.open_finished.notified().await;
                }
            };
            // The program may not be polling the open. Its handle then finds that it was evicted.
            match recall.kind {
                RecallKind::Return(_) => {
                    client.get_runtime().run_with_timeout(WRITE_LEASE, wait_for_open).await.unwrap_or_default()
                }
                _ => wait_for_open.await,
            }
            match (table.get_buffer(id), recall.kind) {
                (Some(buffer), _) => buffer.serve_recall(recall).await,
                (None, RecallKind::Return(epoch)) => client.return_unused_epoch(recall.inode, id, epoch).await,
                (None, _) => {}
            }
            if !is_answered_early && !matches!(recall.kind, RecallKind::Return(_)) {
                report_served();
            }
        });
    }
}

impl OpenFiles {
    /// This client is changing the values under `key`.
    pub fn end_attribute_leases(&self, key: LeaseKey) {
        self.list_buffers_of_key(key).iter().for_each(|buffer| *buffer.shared.lease_end.lock() = Duration::ZERO);
    }

    /// The lease on `key` is recalled. It stands for the watch of a buffer that the leader does not watch yet.
    pub fn serve_lease_recall(&self, key: LeaseKey) -> Option<LocalBoxFuture<'static, ()>> {
        let mut buffers = self.list_buffers_of_key(key);
        buffers.iter().for_each(|buffer| buffer.expire_attributes());
        buffers.retain(|buffer| buffer.watch_session.get().is_none() && buffer.get_epoch().is_none());
        let start_watch = |buffer: Rc<Buffer>| {
            buffer.client.clone().run_detached(async move {
                join(buffer.end_read_level(Sequence::default()), buffer.watch_change()).await
            })
        };
        (!buffers.is_empty()).then(|| join_all(buffers.into_iter().map(start_watch)).map(drop).boxed_local())
    }
}

impl Buffer {
    async fn serve_recall(self: &Rc<Self>, recall: Recall) {
        let _activity = self.start_activity(Activity::Other);
        // After an error, the edits stay stalled, and the next call on the file repeats the refresh.
        let _ = match recall.kind {
            RecallKind::DropPages => return self.end_read_level(recall.sequence).await,
            RecallKind::Refresh => self.refresh_caches().await,
            RecallKind::Flush => self.commit_stores().await,
            RecallKind::Downgrade => self.end_map_level(recall.sequence).await,
            RecallKind::Return(epoch) => return self.serve_return(recall, epoch).await,
        };
    }

    /// Without this wait, clients that compete for a file could each lose a grant before they have used it.
    async fn wait_for_granted_calls(&self) {
        let is_granted = |activity| matches!(activity, Activity::Waiter(level) if level <= self.get_level());
        let wait = self.wait_until(|| !self.has_activity(is_granted));
        let _ = self.client.get_runtime().run_with_timeout(self.client.get_timeouts().grant_use, wait).await;
    }

    /// Waits briefly for a grant that the recall can have overtaken.
    async fn wait_for_overtaken_grant(&self, level: Level) {
        let wait = self.wait_until(|| {
            self.get_level() >= level || self.acquisitions[usize::from(level >= Level::Write)].borrow().is_none()
        });
        let _ = self.client.get_runtime().run_with_timeout(self.client.get_timeouts().grant_use, wait).await;
        self.wait_for_granted_calls().await;
    }

    async fn end_read_level(self: &Rc<Self>, sequence: Sequence) {
        if self.get_level() == Level::Read {
            self.wait_for_granted_calls().await;
            self.call_caches(|cache| cache.wait_for_reads()).await;
        }
        self.handle_access_event(AccessEvent::PagesRecalled(sequence));
        let page_level = self.lock_state().get_page_level();
        // A holder keeps its pages, because only a merge changes the file beside it.
        if self.get_epoch().is_none() && self.get_level() < page_level {
            self.expire_attributes();
            self.suspend_and_drop_pages().await;
        }
    }

    async fn refresh_caches(self: &Rc<Self>) -> Result<(), Error> {
        if self.has_cache() {
            let has_reader = self.lock_state().handles.has_reader();
            let caller = self.last_opener.borrow().clone();
            self.fetch_version(&caller, AccessLevel::Committed, has_reader.then_some(Mover::Reader)).await?;
            self.verify_followed_delegation().await?;
            self.call_caches(|cache| cache.update_size()).await;
        }
        Ok(())
    }

    /// Commits if mappings have had stores. Readers do not recall other edits.
    async fn commit_stores(self: &Rc<Self>) -> Result<(), Error> {
        self.collect_stores().await;
        if !self.lock_state().iter_batches().any(|batch| batch.has_stores) {
            return Ok(());
        }
        self.client.wait_for_barrier(Barrier::for_recall(self, Disposition::Keep)).await
    }

    async fn end_map_level(self: &Rc<Self>, sequence: Sequence) -> Result<(), Error> {
        let recall_guard = self.recall_lock.lock().await;
        self.wait_for_overtaken_grant(Level::Map).await;
        if self.get_level() == Level::Map {
            let _guards = (self.lock_inodes().await, self.suspend_and_drop_pages().await);
        }
        self.handle_access_event(AccessEvent::MapRecalled(sequence));
        drop(recall_guard);
        self.commit_stores().await
    }

    async fn serve_return(self: &Rc<Self>, recall: Recall, epoch: Epoch) {
        self.wait_until(|| self.get_epoch() >= Some(epoch) || self.acquisitions[1].borrow().is_none()).await;
        while self.get_epoch() == Some(epoch)
            && let Err(error) = self.return_delegation(epoch).await
        {
            self.discard_blocking_edits(error);
            self.client.get_runtime().sleep(self.client.get_timeouts().retry_delay).await;
        }
        // The leader sends a recall once, and evicts no running holder. The row stays if the buffer has never had `epoch`, has
        // lost it, or has returned it under another inode.
        if !self.lock_state().access.has_ended(epoch) || recall.inode != self.get_inode() {
            if self.get_epoch() < Some(epoch) {
                self.lose_delegation();
            }
            self.handle_access_event(AccessEvent::EpochEnded(epoch));
            if self.get_epoch().is_none() && self.may_have_stores() {
                drop(self.suspend_and_drop_pages().await);
            }
            self.client.return_unused_epoch(recall.inode, self.id, epoch).await;
        }
    }

    /// Drops the pages, commits the edits and returns the delegation, unless `epoch` has ended.
    pub async fn return_delegation(self: &Rc<Self>, epoch: Epoch) -> Result<(), Error> {
        let (client, runtime) = (&self.client, self.client.get_runtime());
        // A wait for the inode lock cannot be killed, so the lock is not held for a commit that will probably fail.
        if self.is_savable() && self.lock_state().is_stalled() {
            client.wait_for_barrier(Barrier::for_recall(self, Disposition::Keep)).await?;
        }
        let _recall_guard = self.recall_lock.lock().await;
        self.wait_until(|| !self.lock_state().access.is_returning()).await;
        self.wait_for_granted_calls().await;
        self.wait_for_first_write(None).await;
        if self.get_epoch() != Some(epoch) {
            return Ok(());
        }
        let mut inode_locks = self.lock_inodes().await;
        // The lock can have been that of the truncation itself.
        if self.get_first_write_delay(None).is_some() {
            drop(inode_locks);
            self.wait_for_first_write(None).await;
            inode_locks = self.lock_inodes().await;
        }
        let _suspension = self.suspend_and_drop_pages().await;
        if self.get_epoch() != Some(epoch) {
            return Ok(());
        }
        let mut commit = pin!(client.wait_for_barrier(Barrier::for_recall(self, Disposition::Return)));
        let result = runtime.run_with_timeout(client.get_timeouts().stall, &mut commit).await;
        drop(inode_locks);
        match result {
            Ok(result) => result,
            Err(_) => commit.await,
        }
    }
}
