//! The last attributes of each node that the kernel has.
//!
//! The kernel reports no use of a FIFO, a working directory or an `O_PATH` descriptor, so their records can lack a lease. If
//! this mount has removed such an inode, or has seen it removed, its attributes continue here.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pandofs_client::{AttributeChanges, Attributes, Error, FileKind, FileTime, NamespaceError};
use pandofs_runtime::HashMap;

use crate::nodes::NodeId;

#[derive(Default)]
pub(crate) struct LastAttributes {
    /// With each, whether this mount has changed them after the removal.
    nodes: RefCell<HashMap<NodeId, (Attributes, bool)>>,
    fifos: RefCell<BTreeSet<NodeId>>,
}

impl LastAttributes {
    pub fn record_attributes(&self, node: NodeId, attributes: Attributes) {
        if attributes.kind == FileKind::Fifo {
            self.fifos.borrow_mut().insert(node);
        }
        let mut nodes = self.nodes.borrow_mut();
        let (last, is_changed) = nodes.entry(node).or_insert((attributes, false));
        (*last, *is_changed) = (attributes, *is_changed && attributes.link_count == 0);
    }

    pub fn find_attributes(&self, node: NodeId) -> Option<Attributes> {
        self.nodes.borrow().get(&node).map(|&(last, _)| last)
    }

    pub fn record_removal(&self, node: NodeId) {
        self.nodes.borrow_mut().entry(node).and_modify(|(last, _)| last.link_count = 0);
    }

    /// Whether a call on the removed `node` can come without a path. A descriptor of a regular file would have a handle.
    pub fn can_have_descriptor(&self, node: NodeId) -> bool {
        self.nodes.borrow().get(&node).is_some_and(|(last, _)| last.link_count == 0 || last.kind != FileKind::Regular)
    }

    pub fn remove_node(&self, node: NodeId) {
        self.nodes.borrow_mut().remove(&node);
        self.fifos.borrow_mut().remove(&node);
    }

    pub fn list_fifos(&self) -> BTreeSet<NodeId> {
        self.fifos.borrow().clone()
    }

    /// Replaces the `result` of a read of the attributes of `node`, if its record is purged or lacks this mount's changes.
    pub fn complete_result(&self, node: NodeId, result: Result<Attributes, Error>) -> Result<Attributes, Error> {
        match (result, self.nodes.borrow().get(&node)) {
            (Ok(Attributes { link_count: 0, .. }), Some((last, true))) => Ok(*last),
            // Attributes from before another mount's removal can lack a later change. An open FIFO must keep working.
            (Err(error), Some((last, _))) if error.is_not_found() => match last.kind {
                FileKind::Fifo => Ok(Attributes { link_count: 0, ..*last }),
                _ if last.link_count == 0 => Ok(*last),
                _ => Err(NamespaceError::StaleInode.into()),
            },
            _ => result,
        }
    }

    /// Changes the `current` attributes of the removed `node`. The kernel has checked the permissions.
    pub fn apply_changes(
        &self,
        node: NodeId,
        current: Attributes,
        changes: AttributeChanges,
        now: FileTime,
    ) -> Attributes {
        let attributes = current.apply_changes(changes, now);
        self.nodes.borrow_mut().insert(node, (attributes, true));
        attributes
    }
}
