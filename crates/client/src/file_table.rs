//! The open files of one client.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::rc::{Rc, Weak};

use pandofs_runtime::HashMap;

use crate::file_state::FileState;
use crate::{Attributes, Inode};

const CHANGE_BUCKET_COUNT: usize = 1024;

/// Counts the changes of version that this client has made or adopted.
///
/// A reply can be overtaken by a commit to the same file, and even by the close of its last handle. So a reader notes
/// the epoch before its request, and repeats the request if the file has changed since.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Epoch(u64);

pub(crate) struct FileTable {
    /// Each state that is not fenced, under its current inode. An inode has several if its versions are concurrent.
    states: RefCell<HashMap<Inode, Vec<Weak<FileState>>>>,
    /// The states with unsaved edits, by their ids.
    dirty_states: RefCell<BTreeMap<u64, Weak<FileState>>>,
    /// The states of present and former conflict copies.
    copy_states: RefCell<Vec<Weak<FileState>>>,
    /// Numbers the edits, and the states.
    last_number: Cell<u64>,
    epoch: Cell<Epoch>,
    /// The last change of any inode with this hash. A collision costs one repeated request.
    last_changes: Box<[Cell<Epoch>]>,
}

impl Default for FileTable {
    fn default() -> Self {
        Self {
            states: RefCell::default(),
            dirty_states: RefCell::default(),
            copy_states: RefCell::default(),
            last_number: Cell::new(0),
            epoch: Cell::default(),
            last_changes: vec![Cell::default(); CHANGE_BUCKET_COUNT].into(),
        }
    }
}

impl FileTable {
    /// The state that a new handle of `inode` would try first.
    pub fn get_state(&self, inode: Inode) -> Option<Rc<FileState>> {
        self.states.borrow().get(&inode)?.iter().filter_map(Weak::upgrade).max_by_key(|state| state.get_priority())
    }

    /// In the order in which a new handle tries them.
    pub fn list_states(&self, inode: Inode) -> Vec<Rc<FileState>> {
        let mut states =
            Vec::from_iter(self.states.borrow().get(&inode).into_iter().flatten().filter_map(Weak::upgrade));
        states.sort_by_key(|state| Reverse(state.get_priority()));
        states
    }

    pub fn list_all_states(&self) -> Vec<Rc<FileState>> {
        self.states.borrow().values().flatten().filter_map(Weak::upgrade).collect()
    }

    pub fn list_copy_states(&self) -> Vec<Rc<FileState>> {
        self.copy_states.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn insert_state(&self, inode: Inode, state: &Rc<FileState>) {
        self.states.borrow_mut().entry(inode).or_default().push(Rc::downgrade(state));
        self.copy_states.borrow_mut().extend(state.copied_at.map(|_| Rc::downgrade(state)));
    }

    pub fn remove_state(&self, inode: Inode, state: &FileState) {
        if state.copied_at.is_some() {
            self.copy_states.borrow_mut().retain(|listed| !std::ptr::eq(listed.as_ptr(), state));
        }
        let mut table = self.states.borrow_mut();
        let Some(states) = table.get_mut(&inode) else { return };
        states.retain(|listed| !std::ptr::eq(listed.as_ptr(), state));
        if states.is_empty() {
            table.remove(&inode);
        }
    }

    /// Tells all states of an inode that a node has reported `current` for it.
    pub fn observe_version(&self, current: &Attributes) {
        self.list_states(current.inode).iter().for_each(|state| state.observe_version(current));
    }

    pub fn list_dirty_states(&self) -> Vec<Rc<FileState>> {
        self.dirty_states.borrow().values().filter_map(Weak::upgrade).collect()
    }

    pub fn insert_dirty_state(&self, state: &Rc<FileState>) {
        self.dirty_states.borrow_mut().insert(state.id, Rc::downgrade(state));
    }

    pub fn remove_dirty_state(&self, state: &FileState) {
        self.dirty_states.borrow_mut().remove(&state.id);
    }

    pub fn get_last_number(&self) -> u64 {
        self.last_number.get()
    }

    pub fn allocate_number(&self) -> u64 {
        self.last_number.update(|number| number + 1);
        self.last_number.get()
    }

    pub fn get_epoch(&self) -> Epoch {
        self.epoch.get()
    }

    pub fn record_change(&self, inode: Inode) {
        self.epoch.set(Epoch(self.epoch.get().0 + 1));
        self.get_last_change(inode).set(self.epoch.get());
    }

    pub fn has_changed_since(&self, inode: Inode, epoch: Epoch) -> bool {
        self.get_last_change(inode).get() > epoch
    }

    fn get_last_change(&self, inode: Inode) -> &Cell<Epoch> {
        &self.last_changes[self.states.borrow().hasher().hash_one(inode) as usize % CHANGE_BUCKET_COUNT]
    }
}
