//! Keeps an edit from being committed before the stores to mappings that have preceded it.
//!
//! Any thread's call can commit an edit, while the stores of its writer are still in the kernel's pages. So a commit first
//! has those written back. The writes to its files pause meanwhile, because each could follow further stores.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use pandofs_runtime::HashSet;

use crate::commit_group::STALL_TIME;
use crate::dependencies::{Barrier, Trigger, WaitingCall};
use crate::file_state::FileState;
use crate::{Client, File};

const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct EarlierStores {
    /// Counts the edits that were made while another file could have stores.
    edit_count: Cell<u64>,
    /// Its value at the start of the last complete write-back.
    ordered_count: Cell<u64>,
    /// The client's last number at the end of that write-back. The edits depend on those up to it.
    pub last_number: Cell<u64>,
    /// Writes pause while this has clones.
    pause: Rc<()>,
}

impl EarlierStores {
    pub fn needs_write_back(&self) -> bool {
        self.ordered_count.get() < self.edit_count.get()
    }
}

impl File {
    /// Call for each edit but a write-back.
    pub(crate) fn record_earlier_stores(&self) {
        if self.client.shared.process_model.get().is_some_and(|model| model.may_have_stores(self.state.id)) {
            self.state.earlier_stores.edit_count.update(|count| count + 1);
        }
    }

    /// Call before a write. It does not pause during an invalidation of its file, which can wait for its locked page.
    pub(crate) async fn wait_for_earlier_stores(&self) {
        let (caller, state) = (self.get_caller(), &self.state);
        let deadline = caller.get_runtime().get_monotonic_time() + STALL_TIME;
        while Rc::strong_count(&state.earlier_stores.pause) > 1
            && state.pages.wait_for_invalidation().now_or_never().is_some()
            && caller.get_runtime().get_monotonic_time() < deadline
        {
            caller.get_runtime().sleep(PAUSE_POLL_INTERVAL).await;
        }
        self.set_thread(caller.thread);
    }
}

impl Client {
    /// Gets the stores that can precede the edits of `group`. Its writes pause until the result is dropped.
    pub(crate) async fn write_back_earlier_stores(&self, barrier: Barrier<'_>, group: &[Rc<FileState>]) -> Vec<Rc<()>> {
        let Some(model) = self.shared.process_model.get() else { return Vec::new() };
        let pauses = Vec::from_iter(group.iter().map(|state| state.earlier_stores.pause.clone()));
        let states = group.iter().filter(|state| state.earlier_stores.needs_write_back());
        let edit_counts = Vec::from_iter(states.map(|state| (state, state.earlier_stores.edit_count.get())));
        let writers = HashSet::from_iter(edit_counts.iter().flat_map(|(state, _)| state.origins.list_writers()));
        let (target, has_locked_pages) = (barrier.target.map(|state| state.id), barrier.trigger == Trigger::Edit);
        let call = WaitingCall { thread: self.thread, target, has_locked_pages };
        let write_back = join_all(writers.into_iter().map(async |writer| {
            if !model.write_back_other_mappings(writer, call).await {
                let states = edit_counts.iter().filter(|(state, _)| state.origins.list_writers().contains(&writer));
                barrier.deferred_ids.borrow_mut().extend(states.map(|(state, _)| state.id));
            }
        }));
        // A write-back waits for locked pages: those of another edit, or of a read that waits for another site.
        let may_lack_pages = |state: &Rc<FileState>| state.find_claim().is_some() && state.editor.may_lack_chunks();
        if barrier.trigger != Trigger::Edit && !self.shared.files.list_all_states().iter().any(may_lack_pages) {
            write_back.await;
        } else if self.get_runtime().run_with_timeout(STALL_TIME, write_back).await.is_err() {
            return pauses;
        }
        // A later call commits the deferred files on which this one does not evidently depend.
        let dependencies = self.list_dependencies(barrier);
        let is_deferred = |state: &FileState| {
            barrier.deferred_ids.borrow().contains(&state.id) && dependencies.iter().all(|other| other.id != state.id)
        };
        for (state, edit_count) in edit_counts.into_iter().filter(|(state, _)| !is_deferred(state)) {
            state.earlier_stores.ordered_count.update(|count| count.max(edit_count));
            state.earlier_stores.last_number.set(self.shared.files.get_last_number());
        }
        pauses
    }
}
