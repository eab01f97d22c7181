//! Which unsaved edits must be committed before, or together with, a change that others can see.
//!
//! A change depends on all earlier edits of its client, because threads can have communicated by any means. That would
//! make every call wait for every busy file. So a file is left out while its own writer is evidently still at work on
//! it, unless there is evidence of a dependency: the caller has written it or descends from a process that has, or
//! another thread has had the chance to read the edits. See `journal/write-order.md`.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::{LocalBoxFuture, SharedRuntime};

use crate::file_state::FileState;
use crate::{Client, Error};

/// A stream ends when it has not been written for this long.
const STREAM_IDLE_TIME: Duration = Duration::from_millis(250);
/// Further writers of a file count as [`ThreadId::UNKNOWN`].
const MAX_WRITER_COUNT: usize = 16;

/// A sequence of calls, each of which depends on the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ThreadId(pub u32);

impl ThreadId {
    /// That of a new client. For a mount, a thread on which any other can depend.
    pub const UNKNOWN: Self = Self(0);
}

/// What a mount knows about the processes behind its calls.
pub trait ProcessModel {
    /// Whether `caller` belongs to the process of `writer` or to a descendant of it, or might.
    fn is_descendant(&self, caller: ThreadId, writer: ThreadId) -> bool;

    /// Passes to the client what `caller` has written to memory mappings. It may call the client, but only for edits.
    /// `saved_content` is the [content id](crate::File::get_content_id) of a file that the call saves by itself.
    fn write_back_mappings(&self, caller: ThreadId, saved_content: Option<u64>) -> LocalBoxFuture<'_, ()>;

    /// Moves the other files that `caller` has open to their current versions, after it has locked `locked_content`.
    fn refresh_open_files(&self, caller: ThreadId, locked_content: u64) -> LocalBoxFuture<'_, Result<(), Error>>;
}

/// Why edits are committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trigger {
    /// A rename or a link, whose subject can be any of the open files.
    NewName,
    /// Any other call.
    Call,
    Timer,
    /// An edit that cannot return before a commit. The kernel can have locked pages for it.
    Edit,
    /// The volume of a stream, whose commit takes too long to include unrelated files.
    Volume,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    #[default]
    Normal,
    /// A commit has failed or is slow.
    Stalled,
    /// The application has been told that its edits are not saved, and so relies on none of them.
    FailureReported,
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
    /// The last edit for whose commit a `sync` or `close` has waited.
    pub synced_number: Cell<u64>,
    pub health: Cell<Health>,
    /// Its writer has continued while another thread waited for its commit.
    pub is_stream: Cell<bool>,
    pub running_edit_count: Cell<usize>,
    last_edit_time: Cell<Duration>,
}

/// Counts an edit as running until it is dropped.
pub(crate) struct RunningEdit<'a>(&'a EditOrigins, &'a SharedRuntime);

impl Drop for RunningEdit<'_> {
    fn drop(&mut self) {
        self.0.running_edit_count.update(|count| count - 1);
        self.0.last_edit_time.set(self.1.get_monotonic_time());
    }
}

impl EditOrigins {
    pub fn start_edit<'a>(&'a self, runtime: &'a SharedRuntime) -> RunningEdit<'a> {
        self.is_stream.set(self.is_streaming(runtime.get_monotonic_time()));
        self.running_edit_count.update(|count| count + 1);
        RunningEdit(self, runtime)
    }

    pub fn record_writer(&self, thread: ThreadId, number: u64) {
        // The application has not been told of a failure of this edit.
        self.health.update(|health| health.min(Health::Stalled));
        let mut writers = self.writers.borrow_mut();
        let is_listed = writers.iter().any(|(writer, _)| *writer == thread);
        let thread = if is_listed || writers.len() < MAX_WRITER_COUNT { thread } else { ThreadId::UNKNOWN };
        writers.retain(|(writer, _)| *writer != thread);
        writers.push((thread, number));
    }

    /// `thread` has learnt of the edits up to `number`.
    pub fn record_observer(&self, thread: ThreadId, number: u64) {
        if !matches!(self.writers.borrow()[..], [(writer, _)] if writer == thread) {
            self.observed_number.set(number);
        }
    }

    /// The edits up to `number`, which was the client's latest at the flush, are saved.
    pub fn mark_saved(&self, number: u64) {
        self.first_number.set(number + 1);
        self.writers.borrow_mut().retain(|(_, last_number)| *last_number > number);
        self.health.set(Health::Normal);
    }

    pub fn list_writers(&self) -> Vec<ThreadId> {
        self.writers.borrow().iter().map(|(writer, _)| *writer).collect()
    }

    fn is_streaming(&self, now: Duration) -> bool {
        self.is_stream.get()
            && (self.running_edit_count.get() > 0 || now < self.last_edit_time.get() + STREAM_IDLE_TIME)
    }
}

/// What one call waits for.
#[derive(Clone, Copy)]
pub(crate) struct Barrier<'a> {
    pub trigger: Trigger,
    /// The file to commit. Without one, the call is a change that follows the commits.
    pub target: Option<&'a Rc<FileState>>,
    /// The number of the client's last edit before the call.
    pub last_number: u64,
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

    /// The files that `barrier` still waits for. A commit saves all edits of a file, so these include the dependencies
    /// of edits that were made after the call started.
    pub(crate) fn list_dependencies(&self, barrier: Barrier) -> Vec<Rc<FileState>> {
        let Barrier { trigger, target, mut last_number } = barrier;
        let is_earlier = |state: &FileState, number| state.origins.first_number.get() <= number;
        let mut candidates = self.shared.files.list_dirty_states();
        candidates.retain(|state| {
            !barrier.is_target(state) && state.is_savable() && state.origins.health.get() != Health::FailureReported
        });
        let (mut selected, mut callers) = (Vec::new(), Vec::new());
        let mut added = match target {
            Some(target) if target.is_savable() && is_earlier(target, last_number) => vec![target.clone()],
            Some(_) => return selected,
            None => Vec::new(),
        };
        callers.push(self.thread);
        loop {
            for state in added {
                last_number = last_number.max(state.get_last_edit().number);
                for writer in state.origins.list_writers() {
                    if !callers.contains(&writer) {
                        callers.push(writer);
                    }
                }
                selected.push(state);
            }
            let is_needed = |state: &mut Rc<FileState>| {
                is_earlier(state, last_number) && self.is_dependency(state, &callers, trigger)
            };
            added = candidates.extract_if(.., is_needed).collect();
            if added.is_empty() {
                return selected;
            }
        }
    }

    fn is_dependency(&self, state: &FileState, callers: &[ThreadId], trigger: Trigger) -> bool {
        let (origins, writers) = (&state.origins, state.origins.list_writers());
        // A mount does not see the reads that the kernel serves from its pages.
        let has_other_reader = state.reader_count.get() > 0 && state.handle_count.get() > 1;
        if has_other_reader
            || origins.observed_number.get() >= origins.first_number.get()
            || writers.iter().any(|writer| callers.contains(writer))
        {
            return true;
        }
        if trigger == Trigger::Volume
            || origins.health.get() == Health::Stalled
            || origins.is_streaming(self.get_runtime().get_monotonic_time())
        {
            let Some(model) = self.shared.process_model.get() else { return false };
            return writers.iter().any(|&writer| callers.iter().any(|&caller| model.is_descendant(caller, writer)));
        }
        let is_being_saved = origins.synced_number.get() >= state.get_last_edit().number;
        let is_only_truncated = state.editor.get_size() == 0;
        !(is_only_truncated || is_being_saved && trigger != Trigger::NewName)
    }
}
