//! The open files of one client.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::rc::{Rc, Weak};

use pandofs_runtime::{HashMap, LocalBoxFuture};

use crate::Inode;
use crate::file_state::FileState;

const CHANGE_BUCKET_COUNT: usize = 1024;

/// Counts the changes of version that this client has made or adopted.
///
/// A reply can be overtaken by a commit to the same file, and even by the close of its last handle. So a reader notes
/// the epoch before its request, and repeats the request if the file has changed since.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Epoch(u64);

type InvalidationHandler = Box<dyn Fn(Inode) -> LocalBoxFuture<'static, ()>>;

pub(crate) struct FileTable {
    /// The state that a new handle of each inode joins. A revived file is listed under its old and its new inode.
    states: RefCell<HashMap<Inode, Weak<FileState>>>,
    epoch: Cell<Epoch>,
    /// The last change of any inode with this hash. A collision costs one repeated request.
    last_changes: Box<[Cell<Epoch>]>,
    invalidation_handler: RefCell<Option<InvalidationHandler>>,
    pub is_tracking_locations: Cell<bool>,
}

impl Default for FileTable {
    fn default() -> Self {
        Self {
            states: RefCell::default(),
            epoch: Cell::default(),
            last_changes: vec![Cell::default(); CHANGE_BUCKET_COUNT].into(),
            invalidation_handler: RefCell::default(),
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

    pub fn set_invalidation_handler(&self, handler: InvalidationHandler) {
        self.invalidation_handler.replace(Some(handler));
    }

    pub fn invalidate_content(&self, inode: Inode) -> Option<LocalBoxFuture<'static, ()>> {
        self.invalidation_handler.borrow().as_ref().map(|handler| handler(inode))
    }
}
