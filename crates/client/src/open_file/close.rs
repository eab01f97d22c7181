//! Saves and closes a file, and returns the delegations that no handle needs.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{OptionFuture, join, join_all};
use pandofs_protocol::limits::MAX_GROUP_COMMIT_COUNT;
use tokio::sync::oneshot;

use super::acquisition::Caller;
use super::buffer::{Activity, Buffer};
use super::state::{HandleEvent, HandleId, Linkage};
use super::{Barrier, File};
use crate::{Client, Error, LockOwner};

impl File {
    /// Saves the edits of all handles. After an error they are kept, and a later call can save them.
    pub async fn sync(&self) -> Result<(), Error> {
        let caller = self.get_caller();
        self.save_edits(&caller, true).await.inspect_err(|&error| self.record_reported_error(&caller, error))?;
        caller.client.report_dropped_edits()
    }

    pub(super) async fn save_edits(&self, caller: &Caller, collects_stores: bool) -> Result<(), Error> {
        let result = self.buffer.save_edits(&caller.client, collects_stores).await;
        if self.is_writable() { self.check_not_fenced().and(result) } else { result }
    }

    pub(super) fn record_reported_error(&self, caller: &Caller, error: Error) {
        if error != Error::Cancelled && !self.client.is_caller_killed() {
            self.buffer.record_reported_error(&caller.client, self.id);
        }
    }

    /// Serves the `close` of one descriptor of this handle, which stays usable. It releases the locks of `owner`, and saves the
    /// edits if the handle is writable. Shells and exiting processes ignore its error, so that counts as unreported.
    pub async fn close_descriptor(&self, owner: LockOwner) -> Result<(), Error> {
        let caller = self.get_caller();
        let _activity = self.is_writable().then(|| self.buffer.start_activity(Activity::Close));
        self.record_event(HandleEvent::StartedClose);
        // A read-only handle neither waits for the edits of other handles nor reports their errors.
        let save = async {
            if self.is_writable() { self.buffer.save_for_close(&caller.client, self.id).await } else { Ok(()) }
        };
        let (released, saved) = self.client.run_in_turn(self.release_owner(owner), save).await;
        self.buffer.prepare_restoration().await;
        released.and(saved)
    }

    /// Call if the error of [`Self::close_descriptor`] is the result of a `close` call of the program. If that was the last use of
    /// the handle, its edits that would replace saved bytes after an outage become a conflict copy.
    pub fn record_close_error(&self) {
        self.record_event(HandleEvent::ReportedCloseError);
    }

    /// Like [`Self::close`], for a handle that is shared. It must not be used for further edits or locks.
    pub async fn release_handle(&self) -> Result<(), Error> {
        OptionFuture::from(self.start_release(true)).await.unwrap_or(Ok(()))
    }

    /// Like [`Self::release_handle`], if no program gets the result. After an error the edits are kept, and saved later.
    pub async fn release_in_background(&self) -> Result<(), Error> {
        OptionFuture::from(self.start_release(false)).await.unwrap_or(Ok(()))
    }

    /// Saves the edits, if the handle is writable, and releases its locks. After an error their outcome is unknown: they are
    /// discarded unless another handle of this client is open for writing, or has left edits too.
    pub async fn close(self) -> Result<(), Error> {
        self.release_handle().await
    }

    /// Returns `None` if there is nothing to wait for.
    fn start_release(&self, reports_error: bool) -> Option<impl Future<Output = Result<(), Error>> + use<>> {
        if self.is_released.replace(true) {
            return None;
        }
        let (buffer, id, caller, is_writable) = (self.buffer.clone(), self.id, self.get_caller(), self.is_writable());
        buffer.get_table().record_handle_release(id);
        if !self.has_locks() && buffer.has_failed_overwrite(id) {
            let jobs = buffer.list_uninformed_jobs();
            buffer.lock_state().mark_unguarded_edits(&jobs);
            buffer.remove_handle(id);
            buffer.reject_dependent_edits();
            buffer.reject_unguarded_edits();
            return None;
        }
        if !self.has_locks() && !(is_writable && (self.has_unsaved_edits() || self.check_not_fenced().is_err())) {
            buffer.remove_handle(id);
            return None;
        }
        let (unlock, activity) =
            (self.start_handle_unlock(), is_writable.then(|| buffer.start_activity(Activity::Close)));
        Some(self.client.run_detached(async move {
            let save = async { if is_writable { buffer.save_for_close(&caller.client, id).await } else { Ok(()) } };
            let (released, saved) = caller.client.run_in_turn(unlock, save).await;
            if reports_error && released.and(saved).is_err() {
                buffer.record_reported_error(&caller.client, id);
            }
            drop(activity);
            buffer.remove_handle(id);
            released.and(saved).inspect_err(
                |error| tracing::warn!(inode = ?buffer.get_inode(), %error, "the release of a handle failed"),
            )
        }))
    }
}

impl Drop for File {
    fn drop(&mut self) {
        drop((self.start_release(false), self.cache.take()));
        self.buffer.notify_waiters();
    }
}

impl Buffer {
    pub async fn save_edits(self: &Rc<Self>, client: &Client, collects_stores: bool) -> Result<(), Error> {
        // The caller can have the inode lock, so nobody may wait for that.
        self.clear_appender();
        self.commit_edits(client, collects_stores).await
    }

    /// A `close` does not have the inode lock, so it can wait for the end of another thread's append.
    async fn save_for_close(self: &Rc<Self>, client: &Client, id: HandleId) -> Result<(), Error> {
        let result = self.commit_edits(client, true).await;
        self.lock_state().check_handle_not_fenced(id).and(result)
    }

    async fn commit_edits(self: &Rc<Self>, client: &Client, collects_stores: bool) -> Result<(), Error> {
        if self.lock_state().get_linkage() == Linkage::Private {
            // A merge can have given the file a name again.
            Box::pin(self.check_location(client)).await?;
        }
        if !self.is_savable() {
            return Ok(());
        }
        client.wait_for_barrier(Barrier::for_save(self).with_stores(collects_stores)).await
    }

    fn record_reported_error(&self, caller: &Client, id: HandleId) {
        self.lock_state().record_reported_failure(id);
        caller.record_reported_drop(self);
    }

    fn remove_handle(self: &Rc<Self>, id: HandleId) {
        self.lock_state().handles.remove_handle(id);
        self.prune_former_bases();
        self.discard_unneeded_edits();
        self.schedule_idle_return();
        self.notify_waiters();
    }

    fn needs_delegation(&self) -> bool {
        let state = self.lock_state();
        state.check_not_fenced().is_ok() && (state.handles.count_writers() > 0 || state.is_savable())
    }

    /// Has the delegation returned if no handle needs it, or confirmed if it is idle although one does. A mount waits first,
    /// because files are often opened again. Any other program can exit at any time.
    pub fn schedule_idle_return(&self) {
        let (table, client) = (self.get_table(), self.client.clone());
        if self.get_epoch().is_none() || self.needs_delegation() && !self.lock_state().access.needs_confirmation() {
            return;
        }
        let is_scheduled = !table.idle_ids.borrow().is_empty();
        table.idle_ids.borrow_mut().insert(self.id);
        if is_scheduled {
        } else if table.uses_page_caches.get() || self.lock_state().find_error_since(0).is_some() {
            self.client.get_runtime().spawn(async move {
                client.get_runtime().sleep(client.get_timeouts().idle_return).await;
                client.return_idle_delegations().await;
            });
        } else {
            self.client.get_router().spawn_cleanup(async move { client.return_idle_delegations().await });
        }
    }
}

impl Client {
    /// Runs `first`, and then `second`. After a stall they run concurrently, so that their timeouts do not add up.
    async fn run_in_turn<A: Future, B: Future>(&self, first: A, second: B) -> (A::Output, B::Output) {
        let mut first = pin!(first);
        match self.get_runtime().run_with_timeout(self.get_timeouts().stall, &mut first).await {
            Ok(output) => (output, second.await),
            Err(_) => Box::pin(join(first, second)).await,
        }
    }

    /// A buffer with a running commit is scheduled again at the end of that.
    async fn return_idle_delegations(&self) {
        let (table, mut batches) = (&self.shared.open_files, BTreeMap::<_, Vec<_>>::new());
        for buffer in table.idle_ids.take().into_iter().filter_map(|id| table.get_buffer(id)) {
            let Some(epoch) = buffer.get_epoch().filter(|_| !buffer.is_committing.get()) else { continue };
            if buffer.needs_delegation() {
                buffer.clear_idle_mark();
            } else if buffer.has_cache() && buffer.lock_state().handles.has_reader() {
                self.get_runtime().spawn(async move { buffer.return_delegation(epoch).await.unwrap_or_default() });
            } else {
                batches.entry(self.get_home_shard(buffer.get_inode())).or_default().push(buffer);
            }
        }
        for batch in batches.values().flat_map(|buffers| buffers.chunks(MAX_GROUP_COMMIT_COUNT)) {
            self.start_transaction(batch.to_vec(), None);
        }
        let returns = batches.values().flatten().map(|buffer| buffer.wait_until(|| !buffer.is_committing.get()));
        let _ = self.get_runtime().run_with_timeout(self.get_timeouts().stall, join_all(returns)).await;
    }

    /// Call before the program exits with open files. Other writers would otherwise wait for the eviction of this client.
    pub async fn return_delegations(&self) {
        let (sender, receiver) = oneshot::channel();
        let buffers = self.shared.open_files.list_all_buffers();
        self.get_runtime().spawn(async move {
            let returns = buffers.iter().filter_map(|buffer| Some(buffer.return_delegation(buffer.get_epoch()?)));
            drop(sender.send(join_all(returns).await));
        });
        drop(self.get_runtime().run_with_timeout(self.get_timeouts().stall, receiver).await);
    }

    /// Returns the delegations and ends the watches of closed files now, so that no other client waits for this one after its exit.
    pub(crate) async fn release_closed_files(&self) {
        self.return_idle_delegations().await;
        let sessions = Vec::from_iter(self.shared.open_files.sessions.borrow().values().cloned());
        join_all(sessions.iter().map(|session| session.send_reports(self))).await;
    }
}
