//! Finds the direct reads whose buffer can have left the page cache (K18).
//!
//! The kernel pins the pages of the buffer before it sends the request, and copies the reply into them. If they belong to a
//! shared mapping and are dropped in between, that data is never written back. A thread pins them after its previous direct read.

use std::collections::BTreeSet;

use pandofs_runtime::HashMap;

use super::{DropGuard, Mount, Node};
use crate::state::UNKNOWN_THREAD;
use crate::{HandleId, NodeId};

/// At this number, all threads are forgotten.
const MAX_THREAD_COUNT: usize = 4096;

#[derive(Default)]
pub struct MappingChanges {
    /// Changes with each fill and each drop of pages that can be dirty.
    generation: u64,
    running_count: usize,
    /// The nodes with such changes. Some can have been closed since.
    nodes: BTreeSet<NodeId>,
    /// The generation at each thread's last direct read, if its buffer was no shared mapping.
    checked_generations: HashMap<u32, u64>,
}

impl Node {
    /// Pages of the node can come or go until the result is dropped. The kernel also drops them by itself, some time after a reply.
    pub fn start_mapping_change(&self) -> Option<impl Sized + use<'_>> {
        self.may_have_dirty_pages().then(|| {
            let mut changes = self.mount.mapping_changes.borrow_mut();
            changes.running_count += 1;
            // The closed nodes would otherwise accumulate on a mount without direct reads.
            if changes.nodes.insert(self.id) && changes.nodes.len() > 2 * self.mount.open_nodes.borrow().len() {
                changes.nodes.retain(|&id| self.mount.find_node(id).is_some());
            }
            DropGuard(|| {
                let mut changes = self.mount.mapping_changes.borrow_mut();
                (changes.generation, changes.running_count) = (changes.generation + 1, changes.running_count - 1);
            })
        })
    }
}

impl Node {
    /// Call for a page fault of `thread`. `has_foreign_pins` tells whether that is in the direct read of another file system.
    pub async fn examine_fault(&self, thread: u32, has_foreign_pins: impl AsyncFnOnce() -> bool) {
        let is_due = thread != UNKNOWN_THREAD && self.state.borrow_mut().foreign_pins.record_fill(thread);
        if is_due && has_foreign_pins().await {
            self.state.borrow_mut().foreign_pins.record_pins();
        }
    }

    /// Call before the result of `msync`, `fsync` or `close` is known.
    pub fn check_foreign_pins(&self) {
        let pins = std::mem::take(&mut self.state.borrow_mut().foreign_pins);
        if pins.may_have_lost_data() {
            self.report_uncertain_stores();
        }
    }
}

impl Mount {
    /// Runs `write_to_mapping` if the buffer of the direct read of `thread` can have lost pages. That must write the data through
    /// the present pages if the buffer is a shared mapping, and return whether it is one.
    pub async fn protect_read_buffer<E>(
        &self,
        thread: u32,
        write_to_mapping: impl AsyncFnOnce() -> Result<bool, E>,
    ) -> Result<(), E> {
        let Some(generation) = self.find_unchecked_generation(thread) else { return Ok(()) };
        if !write_to_mapping().await? {
            let generations = &mut self.mapping_changes.borrow_mut().checked_generations;
            if generations.len() >= MAX_THREAD_COUNT {
                generations.clear();
            }
            generations.insert(thread, generation);
        }
        Ok(())
    }

    fn find_unchecked_generation(&self, thread: u32) -> Option<u64> {
        let mut changes = self.mapping_changes.borrow_mut();
        let is_checked =
            changes.running_count == 0 && changes.checked_generations.get(&thread) == Some(&changes.generation);
        if is_checked || thread == UNKNOWN_THREAD {
            return None;
        }
        while !self.find_node(*changes.nodes.first()?).is_some_and(|node| node.has_handle(HandleId::is_mappable)) {
            changes.nodes.pop_first();
        }
        Some(changes.generation)
    }
}
