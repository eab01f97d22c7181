//! The calls that the mount makes on the model.

use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tokio::sync::oneshot;

use super::inode::KernelInode;
use super::{FakeMount, PAGE_BYTES};
use crate::{ControlCall, InodeLock, Kernel, KernelCall, KernelFeatures, NodeId};

pub struct FakeKernel(pub Weak<FakeMount>);

impl FakeKernel {
    /// The call never completes if the mount has been dropped.
    fn start_call<T: 'static>(
        &self,
        node: NodeId,
        call: impl AsyncFnOnce(Rc<FakeMount>, Rc<KernelInode>) -> T + 'static,
    ) -> KernelCall<T> {
        let (sender, receiver) = oneshot::channel();
        if let Some(mount) = self.0.upgrade() {
            mount.client.get_runtime().clone().spawn(async move {
                let _ = sender.send(mount.send_request(call(mount.clone(), mount.get_inode(node))).await);
            });
        }
        Box::pin(async move {
            let Ok(output) = receiver.await else { return std::future::pending().await };
            output
        })
    }
}

impl Kernel for FakeKernel {
    fn get_features(&self) -> KernelFeatures {
        KernelFeatures { page_bytes: PAGE_BYTES, can_map_direct_handles: false, may_read_dropped_pages: true }
    }

    fn is_unreachable(&self) -> bool {
        false
    }

    fn expire_attributes(&self, node: NodeId) {
        self.0.upgrade().inspect(|mount| mount.get_inode(node).expire_attributes());
    }

    fn invalidate_pages(&self, node: NodeId, range: Range<u64>) -> KernelCall<()> {
        self.start_call(node, async |mount, inode| {
            inode.expire_attributes();
            mount.inject_delay(&mount.invalidation_delay).await;
            inode.invalidate_pages(&mount, range).await;
        })
    }

    fn lock_inode(&self, node: NodeId) -> ControlCall<InodeLock> {
        self.start_call(node, async |_, inode| Ok(Box::new(inode.lock.clone().lock_owned().await) as InodeLock))
    }

    fn read_cached_size(&self, node: NodeId) -> ControlCall<u64> {
        self.start_call(node, async |_, inode| Ok(inode.size.get()))
    }

    fn raise_size(&self, node: NodeId, size: u64) -> KernelCall<()> {
        self.start_call(node, async move |_, inode| {
            if size > inode.size.get() {
                inode.size.set(size);
                inode.expire_attributes();
            }
            drop(inode.get_page(size - 1).lock.lock().await);
        })
    }

    fn read_cached_ownership(&self, node: NodeId) -> ControlCall<pandofs_protocol::Ownership> {
        self.start_call(node, async |_, inode| Ok(inode.ownership.get()))
    }

    fn refresh_attributes(&self, node: NodeId) -> ControlCall<()> {
        self.start_call(node, async move |mount, inode| {
            let version = inode.attribute_version.get();
            if let Some(attributes) = mount.send_request(async { mount.vfs.get_control_attributes(node) }).await {
                if version == inode.attribute_version.get() && !inode.is_size_unstable.get() {
                    inode.ownership.set(attributes.get_ownership());
                }
                inode.apply_attributes(&mount, version, attributes.size, Duration::ZERO).await;
            }
            Ok(())
        })
    }

    fn start_write_back(&self, node: NodeId) -> ControlCall<bool> {
        self.start_call(node, async |mount, inode| {
            inode.start_write_backs(&mount).await;
            Ok(false)
        })
    }

    fn probe_write_backs(&self, node: NodeId, range: Range<u64>) -> ControlCall<()> {
        self.start_call(node, async move |_, inode| {
            if inode.has_write_backs(&range) {
                let _lock = inode.lock.lock().await;
                inode.wait_for_write_backs(&range).await;
            }
            Ok(())
        })
    }

    fn list_runnable_openers(&self, _: NodeId) -> KernelCall<Vec<u32>> {
        let threads = self.0.upgrade().map(|mount| Vec::from_iter(mount.preempted_threads.borrow().iter().copied()));
        Box::pin(std::future::ready(threads.unwrap_or_default()))
    }

    fn read_run_times(&self, threads: Vec<u32>) -> KernelCall<Vec<Option<Duration>>> {
        let is_preempted =
            |thread| self.0.upgrade().is_some_and(|mount| mount.preempted_threads.borrow().contains(thread));
        Box::pin(std::future::ready(Vec::from_iter(
            threads.iter().map(|thread| is_preempted(thread).then_some(Duration::ZERO)),
        )))
    }

    fn prepare_permission_change(&self, _: NodeId) -> KernelCall<()> {
        Box::pin(async {})
    }

    fn close_control_descriptor(&self, _: NodeId) {}
}
