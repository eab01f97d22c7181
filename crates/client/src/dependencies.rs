//! Which unsaved edits must be committed before, or together with, a change that others can see.
//!
//! A change depends on all earlier edits of its client, because threads can have communicated by any means. The exception is a
//! file that cannot be saved although the site is available, which would stop the whole client. It is left out unless there is
//! evidence of a dependency: the caller has written it or descends from a process that has, or another thread has had the
//! chance to read the edits. See `journal/write-order.md`.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use pandofs_runtime::LocalBoxFuture;

use crate::file_state::FileState;
use crate::{ChunkError, Client, Error};

/// Further writers of a file count as [`ThreadId::UNKNOWN`].
const MAX_WRITER_COUNT: usize = 256;
const MAX_OBSERVER_COUNT: usize = 16;

/// A sequence of calls, each of which depends on the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ThreadId(pub u32);

impl ThreadId {
    /// That of a new client. For a mount, a thread on which any other can depend.
    pub const UNKNOWN: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadState {
    /// `run_time` is its processor time so far.
    Runnable { run_time: Duration },
    /// Waiting for a page, for a lock, or for a request that is not being served.
    Blocked,
    /// Also stopped, ended or unknown.
    Sleeping,
}

/// The processor time of a thread, in hundredths of a second.
#[derive(Clone, Copy)]
pub struct TickCounts {
    pub user: u64,
    pub system: u64,
}

/// A call that waits for a write-back.
#[derive(Clone, Copy)]
pub struct WaitingCall {
    pub thread: ThreadId,
    /// The content id of the file that it commits.
    pub target: Option<u64>,
    /// Whether the kernel can have locked pages of `target` for it.
    pub has_locked_pages: bool,
}

/// What a mount knows about the processes behind its calls.
pub trait ProcessModel {
    /// Call while `thread` runs, if the other methods can be asked about it after its exit.
    fn record_thread(&self, _thread: ThreadId) {}

    /// Whether `caller` belongs to the process of `writer` or to a descendant of it, or might.
    fn is_descendant(&self, caller: ThreadId, writer: ThreadId) -> bool;

    /// Whether both threads are known to belong to one process.
    fn is_same_process(&self, first: ThreadId, second: ThreadId) -> bool {
        first == second
    }

    fn get_thread_state(&self, _thread: ThreadId) -> ThreadState {
        ThreadState::Sleeping
    }

    fn get_tick_counts(&self, _thread: ThreadId) -> LocalBoxFuture<'_, Option<TickCounts>> {
        Box::pin(async { None })
    }

    /// Whether `thread` is known to be blocked in a writing system call.
    fn is_writing(&self, _thread: ThreadId) -> LocalBoxFuture<'_, bool> {
        Box::pin(async { false })
    }

    /// The number of writing system calls from which `thread` has returned, if that is known.
    fn get_write_count(&self, _thread: ThreadId) -> LocalBoxFuture<'_, Option<u64>> {
        Box::pin(async { None })
    }

    /// Whether a process can have a shared, writable mapping of `file` through another handle.
    fn has_other_mapping<'a>(&'a self, _caller: ThreadId, _file: &'a crate::File) -> LocalBoxFuture<'a, bool> {
        Box::pin(async { false })
    }

    /// Whether any file but that with the content id `edited_content` can have stores that the client lacks.
    fn may_have_stores(&self, _edited_content: u64) -> bool {
        false
    }

    /// Passes to the client what `caller` has written to memory mappings. It may call the client, but only for edits.
    /// `saved_content` is the [content id](crate::File::get_content_id) of a file that the call saves by itself.
    fn write_back_mappings(&self, caller: ThreadId, saved_content: Option<u64>) -> LocalBoxFuture<'_, ()>;

    /// Like [`Self::write_back_mappings`], for the stores of `writer`. Returns `false` if it has left out a file that
    /// `writer` itself has mapped, because its write-back waits for `call`.
    fn write_back_other_mappings(&self, writer: ThreadId, call: WaitingCall) -> LocalBoxFuture<'_, bool> {
        Box::pin(self.write_back_mappings(writer, call.target.filter(|_| call.has_locked_pages)).map(|()| true))
    }

    /// Moves the other files that `caller` has open to their current versions, after it has locked `locked_content`.
    fn refresh_open_files(&self, caller: ThreadId, locked_content: u64) -> LocalBoxFuture<'_, Result<(), Error>>;
}

/// Why edits are committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trigger {
    /// A call that can free space.
    Removal,
    /// Any other call.
    Call,
    /// The age or the volume of the edits.
    Timer,
    /// An edit that cannot return before a commit. The kernel can have locked pages for it.
    Edit,
}

/// Who has made and seen the unsaved edits of one file. Edits are numbered across the files of a client.
#[derive(Default)]
pub(crate) struct EditOrigins {
    /// No unsaved edit has a lower number.
    pub first_number: Cell<u64>,
    /// Each with the number of its last edit.
    writers: RefCell<Vec<(ThreadId, u64)>>,
    /// The last edit that a thread other than the writers has seen.
    observed_number: Cell<u64>,
    /// The latest of those threads.
    observers: RefCell<Vec<ThreadId>>,
    /// The last edit before such a thread opened the file.
    opened_number: Cell<u64>,
    /// A commit was refused, or waits for data from another site.
    pub is_stalled: Cell<bool>,
    /// The writers have been told that their edits are not saved, and so rely on none of them.
    is_failure_reported: Cell<bool>,
}

impl EditOrigins {
    pub fn record_writer(&self, thread: ThreadId, number: u64) {
        // The application has not been told of a failure of this edit.
        self.is_failure_reported.set(false);
        let mut writers = self.writers.borrow_mut();
        let is_listed = writers.iter().any(|(writer, _)| *writer == thread);
        let thread = if is_listed || writers.len() < MAX_WRITER_COUNT { thread } else { ThreadId::UNKNOWN };
        writers.retain(|(writer, _)| *writer != thread);
        writers.push((thread, number));
    }

    /// `thread` has learnt of the edits up to `number`, by an open or else from the attributes.
    pub fn record_observer(&self, thread: ThreadId, number: u64, is_open: bool) {
        if !matches!(self.writers.borrow()[..], [(writer, _)] if writer == thread) {
            self.observed_number.set(number);
            if is_open {
                self.opened_number.set(number);
            }
            let mut observers = self.observers.borrow_mut();
            observers.retain(|observer| *observer != thread);
            observers.insert(0, thread);
            observers.truncate(MAX_OBSERVER_COUNT);
        }
    }

    /// The edits up to `number`, which was the client's latest at the flush, are saved.
    pub fn mark_saved(&self, number: u64) {
        self.first_number.set(number + 1);
        self.writers.borrow_mut().retain(|(_, last_number)| *last_number > number);
        self.is_stalled.set(false);
        self.is_failure_reported.set(false);
    }

    pub fn list_writers(&self) -> Vec<ThreadId> {
        self.writers.borrow().iter().map(|(writer, _)| *writer).collect()
    }

    /// Call when a commit of the edits has failed with `error`.
    pub fn record_failure(&self, error: Error) {
        if !is_transient(error) {
            self.is_stalled.set(true);
        }
    }
}

/// Whether `error` ends without a change of the file, its disks or the links to other sites.
pub(crate) fn is_transient(error: Error) -> bool {
    matches!(
        error,
        Error::Unavailable { .. }
            | Error::OutcomeUnknown { .. }
            | Error::Contended
            | Error::Content(ChunkError::NoQuorum)
    )
}

/// What one call waits for.
#[derive(Clone, Copy)]
pub(crate) struct Barrier<'a> {
    pub trigger: Trigger,
    /// The file to commit. Without one, the call is a change that follows the commits.
    pub target: Option<&'a Rc<FileState>>,
    /// The number of the client's last edit before the call.
    pub last_number: u64,
    /// The files whose edits can follow stores that the call cannot wait for. It commits them only on evidence of a dependency.
    pub deferred_ids: &'a RefCell<Vec<u64>>,
}

impl Barrier<'_> {
    pub fn is_target(&self, state: &Rc<FileState>) -> bool {
        self.target.is_some_and(|target| Rc::ptr_eq(target, state))
    }
}

impl Client {
    /// A clone whose calls are those of `thread`. Threads of a library client count as unrelated processes.
    pub fn with_thread(&self, thread: ThreadId) -> Self {
        Self { thread, ..self.clone() }
    }

    /// It has no effect if the client has a model.
    pub fn set_process_model(&self, model: Box<dyn ProcessModel>) {
        self.shared.process_model.get_or_init(|| model);
    }

    pub(crate) fn record_thread(&self, thread: ThreadId) {
        self.shared.process_model.get().inspect(|model| model.record_thread(thread));
    }

    /// The files that `barrier` still waits for. A commit saves all edits of a file, so these include the dependencies
    /// of edits that were made after the call started.
    pub(crate) fn list_dependencies(&self, barrier: Barrier) -> Vec<Rc<FileState>> {
        let Barrier { target, mut last_number, .. } = barrier;
        let is_earlier = |state: &FileState, number| state.origins.first_number.get() <= number;
        let mut candidates = self.shared.files.list_dirty_states();
        candidates.retain(|state| {
            !barrier.is_target(state) && state.is_savable() && !state.origins.is_failure_reported.get()
        });
        let (mut selected, mut callers) = (Vec::new(), Vec::new());
        let mut added = match target {
            Some(target) if target.is_savable() && is_earlier(target, last_number) => vec![target.clone()],
            Some(_) => return selected,
            None => Vec::new(),
        };
        // A commit that a mount starts by itself depends only on what the writers of its target do.
        let is_internal =
            self.thread == ThreadId::UNKNOWN && target.is_some() && self.shared.process_model.get().is_some();
        callers.extend((!is_internal).then_some(self.thread));
        loop {
            for state in added {
                last_number = last_number.max(state.get_last_edit().number).max(state.earlier_stores.last_number.get());
                for writer in state.origins.list_writers() {
                    if !callers.contains(&writer) {
                        callers.push(writer);
                    }
                }
                selected.push(state);
            }
            let is_needed = |state: &mut Rc<FileState>| {
                is_earlier(state, last_number) && self.is_dependency(state, &callers, barrier)
            };
            added = candidates.extract_if(.., is_needed).collect();
            if added.is_empty() {
                return selected;
            }
        }
    }

    fn is_dependency(&self, state: &FileState, callers: &[ThreadId], barrier: Barrier) -> bool {
        let (origins, model) = (&state.origins, self.shared.process_model.get());
        // A mount does not see the reads that the kernel serves from its pages.
        let has_other_reader = state.reader_count.get() > 0 && state.handle_count.get() > 1;
        let is_observed = has_other_reader || origins.observed_number.get() >= origins.first_number.get();
        let is_related =
            |caller, writer| caller == writer || model.is_some_and(|model| model.is_descendant(caller, writer));
        // Any user's `ls -l` would otherwise make the calls of all users fail.
        let may_have_read = has_other_reader
            || origins.opened_number.get() >= origins.first_number.get()
            || is_observed && origins.observers.borrow().iter().any(|observer| callers.contains(observer));
        let is_stalled = origins.is_stalled.get();
        !is_stalled && !barrier.deferred_ids.borrow().contains(&state.id)
            || may_have_read && !(is_stalled && barrier.trigger == Trigger::Removal)
            || origins.list_writers().iter().any(|&writer| callers.iter().any(|&caller| is_related(caller, writer)))
    }

    /// Call when this thread gets the error of a failed save of `state`. That of another process, such as a child that
    /// closes an inherited descriptor, tells the writers nothing.
    pub(crate) fn record_reported_failure(&self, state: &FileState) {
        let model = self.shared.process_model.get();
        let is_told =
            |writer| writer == self.thread || model.is_some_and(|model| model.is_same_process(self.thread, writer));
        if state.origins.list_writers().into_iter().all(is_told) {
            state.origins.is_failure_reported.set(true);
        }
    }
}
