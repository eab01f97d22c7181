//! Limits the write order to the *sessions* that share files, so that a job does not wait for the uploads of another.
//!
//! It is off by default, because a process can also learn of another's writes through a pipe, a socket or a signal. A small
//! file beside a large writer takes 11 ms with it, instead of 29 ms. Turn it on for hosts that run unrelated jobs. See
//! `journal/writing-tools.md`.

use std::collections::BTreeSet;

use super::OpenFiles;
use super::buffer::Buffer;
use crate::{Client, ThreadId};

/// Bounds the memory of a file that stays open while short jobs use it.
const MAX_SESSION_COUNT: usize = 64;

/// Returns the session of a thread, or `None` if it is unknown.
pub type SessionLookup = Box<dyn Fn(ThreadId) -> Option<u32>>;

/// The sessions whose earlier edits a change can depend on.
#[derive(Clone)]
pub(super) enum OrderScope {
    Sessions(BTreeSet<u32>),
    All,
}

impl Default for OrderScope {
    fn default() -> Self {
        Self::Sessions(BTreeSet::new())
    }
}

impl OrderScope {
    pub fn add_scope(&mut self, other: &Self) {
        match (&mut *self, other) {
            (Self::Sessions(own), Self::Sessions(others)) if own.len() < MAX_SESSION_COUNT => own.extend(others),
            _ => *self = Self::All,
        }
    }

    fn overlaps(&self, other: &Self) -> bool {
        !matches!((self, other), (Self::Sessions(own), Self::Sessions(others)) if own.is_disjoint(others))
    }

    /// Keeps the `files` that this scope has used, and those that the other users of these have, and so on.
    pub fn retain_related<T>(mut self, files: &mut Vec<T>, get_buffer: impl Fn(&T) -> &Buffer) {
        let mut unrelated = std::mem::take(files);
        while matches!(self, Self::Sessions(_)) {
            let count = files.len();
            files.extend(unrelated.extract_if(.., |file| self.overlaps(&get_buffer(file).get_order_scope())));
            if files.len() == count {
                return;
            }
            files[count..].iter().for_each(|file| self.add_scope(&get_buffer(file).get_order_scope()));
        }
        files.append(&mut unrelated);
    }
}

impl OpenFiles {
    pub(super) fn find_order_scope(&self, thread: ThreadId) -> OrderScope {
        let session = self.find_session.get().and_then(|find_session| find_session(thread));
        session.map_or(OrderScope::All, |session| OrderScope::Sessions([session].into()))
    }
}

impl Buffer {
    /// Any session can have made the stores to a mapping.
    pub fn get_order_scope(&self) -> OrderScope {
        let has_stores = self.lock_state().iter_batches().any(|batch| batch.has_stores);
        if has_stores { OrderScope::All } else { self.order_scope.borrow().clone() }
    }

    pub fn record_user_thread(&self, thread: ThreadId) {
        self.order_scope.borrow_mut().add_scope(&self.get_table().find_order_scope(thread));
    }
}

impl Client {
    /// Makes a change follow only the edits of the files that the session of its thread has used. Call it before any open.
    pub fn limit_write_order(&self, find_session: SessionLookup) {
        self.shared.open_files.find_session.get_or_init(|| find_session);
    }
}
