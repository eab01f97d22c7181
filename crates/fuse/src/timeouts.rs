//! Gives the values in a reply the timeouts that the client's leases allow. A reply must follow without an `await`.

use std::time::Duration;

use pandofs_client::mode_bits::{SET_GID, SET_UID};
use pandofs_client::{Attributes, Inode};

use crate::context::MountState;
use crate::kernel_cache::Dentry;
use crate::nodes::{Location, NodeId};

/// Attributes whose `inode` is a node id, with the times for which the kernel may cache them and the name that led to them.
pub(crate) struct TimedAttributes {
    pub attributes: Attributes,
    pub attribute_timeout: Duration,
    pub entry_timeout: Duration,
}

impl MountState {
    /// For the reply to a request on `node`.
    pub fn lease_attributes(&self, node: NodeId, attributes: Attributes) -> TimedAttributes {
        // The kernel does not learn that a write has cleared the set-id bits, or that an alias has changed its original.
        let is_cacheable = attributes.mode & (SET_UID | SET_GID) == 0 || attributes.version.is_none();
        let is_sole_node = node == attributes.inode.0 && !self.nodes.borrow().has_alias(attributes.inode);
        let lease =
            if is_cacheable && is_sole_node { self.client.get_attribute_lease(&attributes) } else { Duration::ZERO };
        let attribute_timeout = self.kernel_cache.grant_attributes(attributes.inode, lease);
        TimedAttributes { attributes, attribute_timeout, entry_timeout: Duration::ZERO }
    }

    /// For a reply that has found or created `node` at `location`.
    pub fn lease_entry(&self, location: Location, node: NodeId, attributes: Attributes) -> TimedAttributes {
        let (parent, inode) = (self.nodes.borrow().get_inode(location.0), attributes.inode);
        // A change through one node of a directory would leave the dentries of its other nodes in place.
        let is_aliased = location.0 != parent.0
            || self.nodes.borrow().has_alias(parent)
            || attributes.version.is_some() && node != inode.0;
        let lease = if is_aliased { Duration::ZERO } else { self.client.get_entry_lease(parent, &location.1, inode) };
        TimedAttributes {
            attributes: Attributes { inode: Inode(node), ..attributes },
            attribute_timeout: self.lease_attributes(node, attributes).attribute_timeout,
            entry_timeout: self
                .kernel_cache
                .grant_dentry(Dentry { location, parent, inode, version: attributes.version }, lease),
        }
    }
}
