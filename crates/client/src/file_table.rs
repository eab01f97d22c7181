//! The open files of one client.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::rc::{Rc, Weak};

use pandofs_runtime::HashMap;

use crate::Inode;
use crate::file_state::FileState;

const CHANGE_BUCKET_COUNT: usize = 1024;

/// Counts the changes of version that this client has made or adopted.
///
/// A reply can be overtaken by a commit to the same file, and even by the close of its last handle. So a reader notes
/// the epoch before its request, and repeats the request if the file has changed since.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Epoch(u64);

pub(crate) struct FileTable {
    /// The state that a new handle of each inode joins. A revived file is listed under its old and its new inode.
    states: RefCell<HashMap<Inode, Weak<FileState>>>,
    /// The states with unsaved edits, by their ids.
    dirty_states: RefCell<BTreeMap<u64, Weak<FileState>>>,
    /// Numbers the edits, and the states.
    last_number: Cell<u64>,
    epoch: Cell<Epoch>,
    /// The last change of any inode with this hash. A collision costs one repeated request.
    last_changes: Box<[Cell<Epoch>]>,
    pub is_tracking_locations: Cell<bool>,
}

impl Default for FileTable {
    fn default() -> Self {
        Self {
            states: RefCell::default(),
            dirty_states: RefCell::default(),
            last_number: Cell::new(0),
            epoch: Cell::default(),
            last_changes: vec![Cell::default(); CHANGE_BUCKET_COUNT].into(),
            is_tracking_locations: Cell::new(false),
        }
    }
}

fn is_listed(states: &HashMap<Inode, Weak<FileState>>, inode: Inode, state: &FileState) -> bool {
    states.get(&inode).is_some_and(|listed| std::ptr::eq(listed.as_ptr(), state))
}

impl FileTable {
    pub fn get_state(&self, inode: Inode) -> Option<Rc<FileState>> {
        self.states.borrow().get(&inode)?.upgrade()
    }

    /// Each state once.
    pub fn list_states(&self) -> Vec<Rc<FileState>> {
        let states = self.states.borrow();
        let is_last_key = |inode: Inode, state: &FileState| {
            inode == state.get_inode() || !is_listed(&states, state.get_inode(), state)
        };
        states.iter().filter_map(|(inode, state)| state.upgrade().filter(|state| is_last_key(*inode, state))).collect()
    }

    pub fn insert_state(&self, inode: Inode, state: &Rc<FileState>) {
        self.states.borrow_mut().insert(inode, Rc::downgrade(state));
    }

    /// Removes the entry of `inode`, unless another state has replaced `state` there.
    pub fn remove_state(&self, inode: Inode, state: &FileState) {
        let mut states = self.states.borrow_mut();
        if is_listed(&states, inode, state) {
            states.remove(&inode);
        }
    }

    /// The inode that holds the file which was opened as `inode`. It differs after a revival.
    pub fn resolve_inode(&self, inode: Inode) -> Inode {
        self.get_state(inode).map_or(inode, |state| state.get_inode())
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
