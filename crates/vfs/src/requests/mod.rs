//! The entry points for the kernel's requests. Each reply must be sent without an `await` after its entry point returns.

mod attributes;
mod data;
mod handles;
mod lookups;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use pandofs_client::{Client, Credentials};
use pandofs_runtime::{HashMap, HashSet};

use crate::node::{Mount, Node};
use crate::{Error, Handle, HandleId, Kernel, NodeId};

/// The thread that makes an edit.
pub struct Caller<'a> {
    /// Has the caller's credentials, possibly without its supplementary groups and capabilities.
    pub client: &'a Client,
    /// 0 if it is unknown.
    pub thread: u32,
    /// Returns the complete credentials, which is slow.
    pub read_user: &'a dyn Fn() -> Credentials,
}

/// The regular files of one mount.
pub struct Vfs {
    mount: Rc<Mount>,
    handles: RefCell<HashMap<HandleId, Rc<Handle>>>,
    handle_count: Cell<u64>,
    /// The threads whose last `open` or `truncate` was refused, so that the kernel repeats it.
    refused_threads: RefCell<HashSet<u32>>,
}

impl Vfs {
    pub fn new(client: Client, kernel: Rc<dyn Kernel>) -> Self {
        client.enable_page_caches();
        let (features, table, open_nodes) = (kernel.get_features(), RefCell::default(), RefCell::default());
        Self {
            mount: Rc::new(Mount {
                client,
                kernel,
                features,
                table,
                open_nodes,
                truncated_nodes: RefCell::default(),
                growth_times: RefCell::default(),
                mapping_changes: RefCell::default(),
            }),
            handles: RefCell::default(),
            handle_count: Cell::new(0),
            refused_threads: RefCell::default(),
        }
    }

    pub fn get_handle(&self, id: HandleId) -> Result<Rc<Handle>, Error> {
        self.handles.borrow().get(&id).cloned().ok_or(Error::UnknownHandle)
    }

    /// Any handle of `node`. They all share their bytes.
    pub fn find_handle(&self, node: NodeId) -> Option<Rc<Handle>> {
        self.find_node(node)?.find_any_handle()
    }

    pub fn list_handles(&self) -> Vec<Rc<Handle>> {
        self.handles.borrow().values().cloned().collect()
    }

    /// For a request that reads or writes through the handle.
    fn use_handle(&self, id: HandleId) -> Result<Rc<Handle>, Error> {
        let handle = self.get_handle(id)?;
        handle.finish_open();
        handle.node.check_retirement().map(|()| handle)
    }

    fn find_node(&self, id: NodeId) -> Option<Rc<Node>> {
        self.mount.find_node(id)
    }
}
