//! Keeps the dentry of a directory when its lookup is denied or fails.
//!
//! On older kernels, any error but `ENOMEM` and `EINTR` from the revalidation of a dentry invalidates it. That breaks `getcwd`
//! for every process below the directory, and detaches the mounts there.
//!
//! The kernel checks the parent's attributes first, so most denials and outages end a call before its lookup. A lookup
//! that only a node denies, as for a squashed root, succeeds without timeouts. The kernel must then ask for the directory's
//! attributes before it uses them, and that request gets the error. A lookup that fails cannot succeed like this, because
//! `mkdir` would report a name that may be gone.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use pandofs_runtime::HashMap;

use crate::context::Context;
use crate::errno::Failure;
use crate::kernel_version::KERNEL_VERSION;
use crate::nodes::NodeId;
use crate::reply::DeferredValue;
use crate::timeouts::TimedAttributes;

/// Covers the calls of a thread on a descriptor that it has opened with `O_PATH`.
const DENIAL_TIME: Duration = Duration::from_secs(1);
const FIRST_TOLERANT_VERSION: (u32, u32) = (7, 3);

/// For each node, the threads whose lookup was denied, and until when that holds.
#[derive(Default)]
pub(crate) struct Denials(RefCell<HashMap<NodeId, HashMap<u32, Duration>>>);

impl Denials {
    /// While this holds, the kernel must cache nothing of `node`.
    pub fn has_denial(&self, node: NodeId, now: Duration) -> bool {
        let mut denials = self.0.borrow_mut();
        let Some(threads) = denials.get_mut(&node) else { return false };
        threads.retain(|_, end_time| *end_time > now);
        !threads.is_empty() || denials.remove(&node).is_none()
    }

    pub fn remove_node(&self, node: NodeId) {
        self.0.borrow_mut().remove(&node);
    }
}

impl Context {
    pub async fn serve_lookup(self, parent: INodeNo, name: Bytes) -> Result<DeferredValue<TimedAttributes>, Failure> {
        if let Some(result) = self.serve_control_lookup(parent, &name) {
            return result;
        }
        let (mount, thread_id, location) = (self.mount.clone(), self.thread_id, (parent.0, name.clone()));
        if mount.splices.is_walker(thread_id) {
            return Box::pin(self.serve_walker_lookup(location)).await;
        }
        let result = self.create_entry_reply(parent, name, Context::look_up_name).await;
        if matches!(result, Err(Failure(Errno::ENOENT)))
            && let Some(absence) = mount.lease_absence(&location, thread_id)
        {
            return Ok(Box::new(move || absence));
        }
        let Some((node, inode)) = mount.nodes.borrow().find_live_node(&location) else { return result };
        let result = match result {
            Err(Failure(Errno::EACCES)) => mount.client.get_attributes(inode).await.map_err(Failure::from),
            Err(failure) => Err(failure),
            Ok(reply) => {
                mount.denials.0.borrow_mut().get_mut(&node).map(|threads| threads.remove(&thread_id));
                return Ok(reply);
            }
        };
        match result {
            Ok(attributes) if mount.nodes.borrow().find_live_node(&location) == Some((node, inode)) => {
                Ok(Box::new(move || {
                    let end_time = mount.client.get_runtime().get_monotonic_time() + DENIAL_TIME;
                    mount.denials.0.borrow_mut().entry(node).or_default().insert(thread_id, end_time);
                    mount.nodes.borrow_mut().count_lookup(node);
                    mount.kernel_cache.expire_attributes(node);
                    mount.lease_entry(location, node, attributes, thread_id)
                }))
            }
            Ok(_) => Err(Errno::EACCES.into()),
            Err(Failure(Errno::EIO)) if *KERNEL_VERSION < FIRST_TOLERANT_VERSION => Err(Errno::ENOMEM.into()),
            Err(failure) => Err(failure),
        }
    }

    /// Fails if this thread has reached `node` by a lookup that was denied.
    pub fn check_denial(&self, INodeNo(node): INodeNo) -> Result<(), Failure> {
        let (denials, now) = (self.mount.denials.0.borrow(), self.client.get_runtime().get_monotonic_time());
        let end_time = denials.get(&node).and_then(|threads| threads.get(&self.thread_id));
        if end_time.is_some_and(|&end_time| end_time > now) { Err(Errno::EACCES.into()) } else { Ok(()) }
    }
}
