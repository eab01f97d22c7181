//! Holds the mark on a version that this client has [truncated](crate::truncation) or created, until its next commit.

use std::cell::Cell;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::select;
use pandofs_chunks::Manifest;
use pandofs_protocol::{Call, Commit, LockHolder, Truncation};
use tokio::sync::Notify;

use crate::commit::describe_commit;
use crate::connection::PendingCall;
use crate::dependencies::{Barrier, Trigger, is_transient};
use crate::file_state::FileState;
use crate::{Client, Inode, ThreadId};

/// The delay between renewals, which tell whether another client waits, doubles between these bounds.
const MIN_RENEWAL_DELAY: Duration = Duration::from_millis(50);
const MAX_RENEWAL_DELAY: Duration = Duration::from_secs(1);
/// The mark of a new file that has not been written for this long is released.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for the first write of a rewrite. It is counted in ticks, so that a pause of this process uses up only one.
const FIRST_WRITE_TICK: Duration = Duration::from_millis(10);
const FIRST_WRITE_TICK_COUNT: u32 = 50;
/// The part of it that other processes wait, which any user can impose on them.
const OTHER_PROCESS_TICK_COUNT: u32 = 2;

/// Dropping it releases the mark.
pub(crate) struct HeldMark {
    client: Client,
    pub holder: LockHolder,
    /// `None` if the node is known to have no such mark.
    release: Option<Commit>,
    /// Set by a truncation: the number of ticks since then.
    tick_count: Option<Rc<Cell<u32>>>,
}

impl HeldMark {
    pub fn new(client: &Client, state: &FileState, holder: LockHolder) -> Box<Self> {
        let commit = describe_commit(state, &Manifest::default(), state.get_last_edit());
        let release = Some(Commit { truncation: Truncation::Release(holder), ..commit });
        Box::new(Self { client: client.clone(), holder, release, tick_count: None })
    }

    /// Call after a commit to `inode`, which has deleted the mark unless it has revived the file.
    pub fn record_commit(mut self, inode: Inode) {
        self.release.take_if(|release| release.inode == inode);
    }
}

impl Drop for HeldMark {
    fn drop(&mut self) {
        let (client, Some(release)) = (self.client.clone(), self.release.take()) else { return };
        self.client.get_router().spawn_cleanup(async move {
            let mut call = PendingCall::new(client.credentials.clone(), Call::Commit(release));
            // After an error, the mark expires.
            let _ = client.shared.connection.send_call(&mut call).await;
        });
    }
}

impl FileState {
    /// The holder of the mark with which this client has truncated the base.
    pub fn get_truncation_holder(&self) -> Option<LockHolder> {
        self.mark.borrow().as_ref().filter(|mark| mark.tick_count.is_some()).map(|mark| mark.holder)
    }

    pub fn get_mark_holder(&self) -> Option<LockHolder> {
        self.mark.borrow().as_ref().map(|mark| mark.holder)
    }
}

impl Client {
    /// Call when a node has marked the base of `state` for `holder`.
    pub(crate) fn hold_mark(&self, state: &Rc<FileState>, holder: LockHolder) {
        if state.get_mark_holder() != Some(holder) {
            state.mark.replace(Some(HeldMark::new(self, state, holder)));
            self.get_runtime().spawn(self.clone().serve_mark(Rc::downgrade(state), holder));
        }
    }

    /// Like [`Self::hold_mark`], for a truncation.
    pub(crate) fn hold_truncation_mark(&self, state: &Rc<FileState>, holder: LockHolder) {
        self.hold_mark(state, holder);
        let (runtime, tick_count) = (self.get_runtime().clone(), Rc::new(Cell::new(0)));
        state.mark.borrow_mut().iter_mut().for_each(|mark| mark.tick_count = Some(tick_count.clone()));
        self.get_runtime().spawn(async move {
            while tick_count.get() < FIRST_WRITE_TICK_COUNT && Rc::strong_count(&tick_count) > 1 {
                runtime.sleep(FIRST_WRITE_TICK).await;
                tick_count.update(|count| count + 1);
            }
        });
    }

    /// Whether `barrier` would publish `state` as an empty file, although another thread is probably about to write it.
    pub(crate) fn awaits_first_write(&self, barrier: Barrier, state: &Rc<FileState>) -> bool {
        let tick_count = state.mark.borrow().as_ref().and_then(|mark| Some(mark.tick_count.as_ref()?.get()));
        let model = self.shared.process_model.get().filter(|_| self.thread != ThreadId::UNKNOWN);
        let is_being_written = !barrier.is_target(state) && Rc::strong_count(&state.running_edits) > 1;
        let get_max_count = |writer| match model {
            // The write itself can be slow. The caller limits its own wait.
            _ if is_being_written => u32::MAX,
            _ if barrier.trigger == Trigger::Timer => FIRST_WRITE_TICK_COUNT,
            _ if writer == self.thread || barrier.is_target(state) => 0,
            Some(model) if !model.is_same_process(self.thread, writer) => OTHER_PROCESS_TICK_COUNT,
            _ => FIRST_WRITE_TICK_COUNT,
        };
        state.editor.get_size() == 0
            && state.editor.get_base().get_size() > 0
            && tick_count.is_some_and(|count| {
                state.origins.list_writers().into_iter().all(|writer| count < get_max_count(writer))
            })
    }

    /// Renews the mark of `holder`, also during a slow commit, and ends it early if another client waits for it.
    async fn serve_mark(self, state: Weak<FileState>, holder: LockHolder) {
        let (runtime, end_request) = (self.get_runtime(), Notify::new());
        let find_state = || state.upgrade().filter(|state| state.get_mark_holder() == Some(holder));
        let renew_mark = async {
            let (idle_deadline, mut delay) = (runtime.get_monotonic_time() + IDLE_TIMEOUT, MIN_RENEWAL_DELAY);
            loop {
                runtime.sleep(delay).await;
                delay = (delay * 2).min(MAX_RENEWAL_DELAY);
                let Some(state) = find_state() else { return };
                let is_idle = !state.is_savable() && runtime.get_monotonic_time() >= idle_deadline;
                let (inode, version) = (state.get_inode(), state.get_base_version());
                drop(state);
                if is_idle || self.check_truncation(inode, version, Some(holder)).await == Ok(Some(true)) {
                    end_request.notify_one();
                }
            }
        };
        let end_mark = async {
            loop {
                end_request.notified().await;
                let Some(state) = find_state() else { return };
                let guard = state.version_lock.lock().await;
                if !state.is_savable() {
                    state.mark.borrow_mut().take_if(|mark| mark.holder == holder);
                }
                drop(guard);
                // Without a writer, the edits are those of a failed `close`, or a commit is running.
                if state.get_mark_holder() == Some(holder) && state.writer_count.get() > 0 {
                    // In a task of its own, because the end of the renewals must not drop it.
                    let (client, (sender, result)) = (self.clone(), tokio::sync::oneshot::channel());
                    runtime.spawn(async move {
                        let _ = sender.send(client.commit_edits(&state, Trigger::Timer).await);
                    });
                    // Edits that cannot be saved must not block the other writers, so their mark expires.
                    if matches!(result.await, Ok(Err(error)) if !is_transient(error)) {
                        return;
                    }
                }
            }
        };
        select(pin!(renew_mark), pin!(end_mark)).await;
    }
}
