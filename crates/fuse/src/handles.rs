//! The numbers by which the kernel refers to open directories.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use fuser::{Errno, FileHandle};
use pandofs_runtime::HashMap;

pub(crate) struct HandleTable<T> {
    values: RefCell<HashMap<FileHandle, Rc<T>>>,
    last_number: Cell<u64>,
}

impl<T> Default for HandleTable<T> {
    fn default() -> Self {
        Self { values: RefCell::default(), last_number: Cell::new(0) }
    }
}

impl<T> HandleTable<T> {
    pub fn insert(&self, value: impl Into<Rc<T>>) -> FileHandle {
        self.last_number.update(|number| number + 1);
        let handle = FileHandle(self.last_number.get());
        self.values.borrow_mut().insert(handle, value.into());
        handle
    }

    pub fn get(&self, handle: FileHandle) -> Result<Rc<T>, Errno> {
        self.values.borrow().get(&handle).cloned().ok_or(Errno::EBADF)
    }

    pub fn remove(&self, handle: FileHandle) {
        self.values.borrow_mut().remove(&handle);
    }
}
