//! Keeps each append contiguous, and shows it to readers only at its final offset.
//!
//! The kernel can pass an append in several parts, and does not mark the last. A commit between two parts would let the
//! append of another client in between.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::watch;

use crate::dependencies::{Trigger, is_transient};
use crate::file_state::FileState;
use crate::{Client, Error, File, ThreadId};

/// How long a commit waits for the next part of an append that may have ended.
const APPEND_TIMEOUT: Duration = Duration::from_millis(100);
/// The same for one whose system call is known not to have returned.
const RUNNING_APPEND_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a read into the page cache, whose locked pages can be what that system call is waiting for.
const PAGE_READ_TIMEOUT: Duration = Duration::from_millis(20);
/// Longer than the interval of `tail -f`.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(2);
const APPEND_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// An append that may be one part of a longer one.
#[derive(Clone, Copy, PartialEq, Eq)]
struct UnfinishedAppend {
    thread: ThreadId,
    /// The [write count](crate::ProcessModel::get_write_count) of `thread` during that part.
    write_count: Option<u64>,
    time: Duration,
    handle_id: u64,
    /// Whether the system call is known to have further bytes.
    has_further_part: bool,
}

#[derive(Default)]
pub(crate) struct Appends {
    unfinished: Cell<Option<UnfinishedAppend>>,
    /// No new append starts while it has receivers.
    pauses: watch::Sender<()>,
}

impl Appends {
    pub fn is_unfinished(&self, thread: ThreadId) -> bool {
        self.unfinished.get().is_some_and(|append| append.thread == thread)
    }

    fn pause_appends(&self) -> watch::Receiver<()> {
        self.pauses.subscribe()
    }
}

impl File {
    /// Call when `caller` asks for a commit, which the kernel does for `O_DSYNC` before the system call returns.
    pub(crate) fn finish_append(&self, caller: &Client) {
        let is_own = |append: &UnfinishedAppend| {
            append.thread == caller.thread && (caller.has_own_thread() || append.handle_id == self.id)
        };
        self.state.appends.unfinished.update(|append| append.filter(|append| !is_own(append)));
    }

    /// Declares that the last append continues, unless its system call fails. No commit then separates the parts.
    pub fn expect_further_part(&self) {
        let unfinished = &self.state.appends.unfinished;
        unfinished
            .update(|last| last.map(|last| UnfinishedAppend { has_further_part: last.write_count.is_some(), ..last }));
    }

    /// Call after the last part of a cached append, which the cache shows to a running read without a request. Returns whether
    /// another thread is following the file, in which case the append is committed.
    pub async fn commit_for_followers(&self) -> bool {
        let (caller, state) = (self.get_caller(), &self.state);
        let now = caller.get_runtime().get_monotonic_time();
        let is_followed = !state.appends.is_unfinished(caller.thread)
            && state.pages.reads.find_other_time(caller.thread).is_some_and(|time| now < time + FOLLOWER_TIMEOUT);
        // The next `sync` reports an error.
        is_followed && caller.commit_appends(state, false).await.is_ok()
    }

    /// Like [`Self::append_part`]. `cached_offset` is where a write-through cache has put `data`.
    pub async fn append_through_cache(
        &self,
        data: &[u8],
        may_continue: bool,
        cached_offset: Option<u64>,
    ) -> Result<(), Error> {
        let (client, state, thread) = (&self.client, &self.state, self.get_caller().thread);
        let is_counted = may_continue || state.appends.is_unfinished(thread);
        let write_count = if is_counted { client.get_write_count(thread).await } else { None };
        self.set_thread(thread);
        let previous = state.appends.unfinished.get();
        let is_continuation =
            previous.is_some_and(|append| (append.thread, append.write_count) == (thread, write_count));
        if !is_continuation {
            self.follow_replaced_base().await;
            self.wait_for_earlier_stores().await;
        }
        if may_continue && !is_continuation && self.may_clear_set_id_bits() {
            state.appends.unfinished.take();
            self.apply_edit(async || Ok(())).await?;
            self.set_thread(thread);
        }
        self.apply_edit(async || {
            client.wait_for_data(state.editor.retain_unedited_base()).await?;
            state.editor.wait_for_capacity().await?;
            if !is_continuation {
                state.appends.pauses.closed().await;
            }
            self.append_bytes(data, cached_offset).await?;
            let time = client.get_runtime().get_monotonic_time();
            state.appends.unfinished.set(may_continue.then_some(UnfinishedAppend {
                thread,
                write_count,
                time,
                handle_id: self.id,
                has_further_part: false,
            }));
            Ok(())
        })
        .await
    }
}

impl Client {
    /// Gives the unsaved appends of `state` their final offsets, before a reader learns of provisional ones. Appends that
    /// cannot be saved stay readable.
    pub(crate) async fn commit_appends(&self, state: &Rc<FileState>, has_locked_pages: bool) -> Result<(), Error> {
        let is_needed = || {
            state.editor.has_append()
                && state.reader_count.get() > 0
                && state.is_savable()
                && !state.origins.is_stalled.get()
        };
        if !is_needed() {
            return Ok(());
        }
        let _pause = state.appends.pause_appends();
        if has_locked_pages {
            let wait = self.wait_for_appends(Trigger::Edit, std::slice::from_ref(state));
            // A provisional offset is better than a split in the saved file.
            if self
                .get_runtime()
                .run_with_timeout(PAGE_READ_TIMEOUT, wait)
                .await
                .map_or(true, |stalled| stalled.is_some())
            {
                return Ok(());
            }
        }
        match Box::pin(self.commit_edits(state, Trigger::Edit)).await {
            Err(error) if !is_transient(error) || state.origins.is_stalled.get() => state.check_not_fenced(),
            result => result,
        }
    }

    /// Completes when no file of `group` is between two parts of an append. Returns one whose writer has stalled there.
    pub(crate) async fn wait_for_appends<'a>(
        &self,
        trigger: Trigger,
        group: &'a [Rc<FileState>],
    ) -> Option<&'a Rc<FileState>> {
        let (runtime, _pauses) =
            (self.get_runtime(), Vec::from_iter(group.iter().map(|state| state.appends.pause_appends())));
        let start_time = runtime.get_monotonic_time();
        let is_overdue = |append: UnfinishedAppend| {
            let timeout = if append.write_count.is_some() { RUNNING_APPEND_TIMEOUT } else { APPEND_TIMEOUT };
            runtime.get_monotonic_time() >= append.time.min(start_time) + timeout
        };
        let is_running = |append: UnfinishedAppend| {
            // A commit can run in the background for an earlier call of the thread. An edit can be part of the append itself.
            let is_callers_commit =
                trigger == Trigger::Edit || trigger != Trigger::Timer && append.write_count.is_none();
            let has_returned = append.thread == self.thread && self.has_own_thread() && is_callers_commit;
            // The parts of an append that keeps advancing exceed the length that stays contiguous.
            let is_stalled = append.has_further_part && append.time < start_time + RUNNING_APPEND_TIMEOUT / 2;
            !has_returned && (is_stalled || !is_overdue(append))
        };
        let list_appends = || group.iter().filter_map(|state| Some((state, state.appends.unfinished.get()?)));
        while let Some((state, append)) = list_appends().find(|&(_, append)| is_running(append)) {
            if append.write_count.is_some() && append.write_count != self.get_write_count(append.thread).await {
                state.appends.unfinished.update(|current| current.filter(|&current| current != append));
            } else if append.has_further_part && is_overdue(append) && state.appends.unfinished.get() == Some(append) {
                return Some(state);
            } else {
                runtime.sleep(APPEND_POLL_INTERVAL).await;
            }
        }
        None
    }

    /// For a mount, all threads outside its PID namespace have one id.
    fn has_own_thread(&self) -> bool {
        self.thread != ThreadId::UNKNOWN || self.shared.process_model.get().is_none()
    }

    async fn get_write_count(&self, thread: ThreadId) -> Option<u64> {
        self.shared.process_model.get()?.get_write_count(thread).await
    }
}
