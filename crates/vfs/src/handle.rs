//! An open file description of the kernel.

use std::cell::Cell;
use std::rc::Rc;

use pandofs_client::Attributes;
use pandofs_client::open_file::File;

use crate::node::Node;
use crate::{Caller, Error, HandleId, NodeId};

pub struct Handle {
    pub(crate) id: HandleId,
    pub(crate) file: File,
    pub(crate) node: Rc<Node>,
    /// The thread whose `open` can still be running.
    pub(crate) opener: Cell<Option<u32>>,
    /// The thread that has opened the handle. It is the probable caller of an `fstat`, which names no handle.
    pub(crate) owner: Cell<Option<u32>>,
    /// Whether the truncation of `O_TRUNC` can still follow. The kernel gets no attribute timeout meanwhile, so a `truncate`
    /// of the path first asks for the attributes, which `O_TRUNC` does not.
    pub(crate) may_truncate: Cell<bool>,
    /// Whether a create has returned the handle, and the kernel has yet to ask for the attributes in that system call.
    pub(crate) awaits_permission_check: Cell<bool>,
    pub(crate) has_locked: Cell<bool>,
    /// A store to a mapping can have been lost, and no `fsync` or `close` of this handle has reported that yet.
    pub(crate) has_uncertain_stores: Cell<bool>,
    /// The kernel has sent the release, so the handle has no descriptor or mapping.
    pub(crate) is_released: Cell<bool>,
}

impl Handle {
    pub fn get_file(&self) -> &File {
        &self.file
    }

    pub fn get_node_id(&self) -> NodeId {
        self.node.id
    }

    /// Call for a request that cannot be part of the `open` of this handle.
    pub(crate) fn finish_open(&self) {
        self.opener.set(None);
        self.may_truncate.set(false);
    }

    /// Call before a read that bypasses the page cache. Returns the attributes of the version that it gets.
    pub(crate) async fn prepare_direct_read(&self) -> Result<Attributes, Error> {
        self.file.get_attributes().await?;
        if self.file.has_overwritten_version() {
            self.file.leave_overwritten_version().await?;
            // The kernel ends a copy at its own size.
            self.node.wait_for_current_cache().await?;
        }
        Ok(self.file.get_known_attributes())
    }

    /// Call after a commit. Each error is reported once.
    pub(crate) fn check_stores(&self) -> Result<(), Error> {
        if self.id.is_mappable() {
            self.node.check_foreign_pins();
        }
        if self.has_uncertain_stores.take() { Err(Error::UncertainStores) } else { Ok(()) }
    }

    /// Call before an edit. The inode lock keeps other callers from editing the file meanwhile.
    pub(crate) fn set_editing_user(&self, caller: &Caller) {
        if self.file.has_set_id_bits() || self.file.get_editing_uid() != caller.client.get_credentials().uid {
            self.file.set_editing_user((caller.read_user)());
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.node.remove_handle(&self.file);
    }
}
