//! A model of the kernel's side of a mount, for tests in virtual time.
//!
//! It has a page cache with page locks, a cached size with an attribute timeout, and an inode lock. Like Linux 5.10, it writes
//! back from a copy of the page, so an invalidation does not wait for a write-back in flight. Each request, reply and call of
//! the mount takes a random time. It caches no names, and checks no permissions.

mod control;
mod descriptor;
mod inode;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_client::{Attributes, Client};
use pandofs_runtime::{HashMap, HashSet};

pub use self::descriptor::Descriptor;
use self::inode::KernelInode;
use crate::{Caller, Error, NodeId, OpenFlags, Vfs};

pub const PAGE_BYTES: u64 = 4096;
/// A longer direct write is sent in several requests.
pub const MAX_WRITE_BYTES: usize = 16 << 10;
pub const MAX_FILL_BYTES: u64 = 128 << 10;
const MAX_DELAY: Duration = Duration::from_micros(200);

pub struct FakeMount {
    client: Client,
    vfs: Vfs,
    inodes: RefCell<HashMap<NodeId, Rc<KernelInode>>>,
    preempted_threads: RefCell<HashSet<u32>>,
    zeroing_delay: Cell<Duration>,
    write_delay: Cell<Duration>,
    invalidation_delay: Cell<Duration>,
}

impl FakeMount {
    pub fn new(client: Client) -> Rc<Self> {
        Rc::new_cyclic(|mount| Self {
            vfs: Vfs::new(client.clone(), Rc::new(control::FakeKernel(mount.clone()))),
            client,
            inodes: RefCell::default(),
            preempted_threads: RefCell::default(),
            zeroing_delay: Cell::default(),
            write_delay: Cell::default(),
            invalidation_delay: Cell::default(),
        })
    }

    /// For namespace calls.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Preempts each thread that has changed the size for `delay`, before it zeroes the pages.
    pub fn set_zeroing_delay(&self, delay: Duration) {
        self.zeroing_delay.set(delay);
    }

    /// Preempts each cached write for `delay`, after it has copied its data to a page from which the request will take it.
    pub fn set_write_delay(&self, delay: Duration) {
        self.write_delay.set(delay);
    }

    /// Preempts each invalidation of the mount for `delay`, before it reaches a page.
    pub fn set_invalidation_delay(&self, delay: Duration) {
        self.invalidation_delay.set(delay);
    }

    async fn inject_delay(&self, delay: &Cell<Duration>) {
        if !delay.get().is_zero() {
            self.client.get_runtime().sleep(delay.get()).await;
        }
    }

    /// `open` without `O_CREAT`. The descriptor belongs to `thread`, which must make only one call at a time.
    pub async fn open_file(self: &Rc<Self>, thread: u32, path: &[u8], flags: OpenFlags) -> Result<Descriptor, Error> {
        match self.attempt_open(thread, path, flags).await {
            Err(Error::OutdatedNode) => self.attempt_open(thread, path, flags).await,
            result => result,
        }
    }

    /// `open` with `O_CREAT`, after a lookup that has found nothing.
    pub async fn create_file(self: &Rc<Self>, thread: u32, path: &[u8], flags: OpenFlags) -> Result<Descriptor, Error> {
        let (parent, name) = self.client.resolve_parent(path).await?;
        let file = self.client.create_and_open(parent, name, 0o644, flags.get_open_options()).await?;
        let handle = self.vfs.attach_created_file(thread, file, flags).await?;
        let attributes = handle.get_file().get_known_attributes();
        let inode = self.get_inode(self.vfs.record_lookup(attributes.inode, handle.get_node_id()));
        let id = self.vfs.register_handle(handle);
        self.deliver_attributes(&inode, inode.attribute_version.get(), attributes).await;
        Ok(Descriptor::new(self, inode, id, thread, flags))
    }

    /// `stat`, by a lookup.
    pub async fn look_up_path(self: &Rc<Self>, thread: u32, path: &[u8]) -> Result<Attributes, Error> {
        self.look_up_inode(thread, path).await.map(|(_, attributes)| attributes)
    }

    async fn look_up_inode(self: &Rc<Self>, thread: u32, path: &[u8]) -> Result<(Rc<KernelInode>, Attributes), Error> {
        let (parent, name) = self.client.resolve_parent(path).await?;
        // The kernel ignores the attributes if those of an existing inode have changed since the request.
        let get_version = |inode: &Rc<KernelInode>| (inode.id, inode.attribute_version.get());
        let versions = BTreeMap::from_iter(self.inodes.borrow().values().map(get_version));
        let found = self.vfs.follow_lookup(thread, self.client.lookup(parent, name).await?).await?;
        let inode = self.get_inode(self.vfs.look_up_node(found.inode));
        let version = versions.get(&inode.id).copied().unwrap_or(inode.attribute_version.get());
        self.deliver_attributes(&inode, version, found).await;
        Ok((inode, found))
    }

    async fn attempt_open(
        self: &Rc<Self>,
        thread: u32,
        path: &[u8],
        mut flags: OpenFlags,
    ) -> Result<Descriptor, Error> {
        let (inode, found) = self.look_up_inode(thread, path).await?;
        let truncates = std::mem::take(&mut flags.options.truncate);
        let open = async {
            let file = self.client.open_file(found.inode, flags.get_open_options()).await?;
            Ok::<_, Error>(self.vfs.register_handle(self.vfs.attach_opened_file(thread, inode.id, file, flags).await?))
        };
        let id = self.send_request(open).await?;
        let descriptor = Descriptor::new(self, inode, id, thread, flags);
        if truncates {
            descriptor.truncate_inode(None, 0).await?;
        }
        Ok(descriptor)
    }

    fn get_inode(&self, id: NodeId) -> Rc<KernelInode> {
        self.inodes.borrow_mut().entry(id).or_insert_with(|| Rc::new(KernelInode::new(id))).clone()
    }

    async fn wait_for_scheduler(&self) {
        self.client.get_runtime().sleep_with_jitter(MAX_DELAY).await;
    }

    async fn send_request<T>(&self, request: impl Future<Output = T>) -> T {
        self.wait_for_scheduler().await;
        let reply = request.await;
        self.wait_for_scheduler().await;
        reply
    }

    async fn send_edit<T>(&self, thread: u32, request: impl AsyncFnOnce(&Caller) -> T) -> T {
        let read_user = || self.client.get_credentials().clone();
        self.send_request(request(&Caller { client: &self.client, thread, read_user: &read_user })).await
    }

    /// Sends the reply to a request that the kernel has made at `version` of the attributes.
    async fn deliver_attributes(self: &Rc<Self>, inode: &Rc<KernelInode>, version: u64, attributes: Attributes) {
        self.vfs.record_sent_attributes(inode.id, &attributes);
        let lease = self.vfs.get_attribute_lease(inode.id).unwrap_or_default();
        let deadline = self.client.get_runtime().get_monotonic_time() + lease;
        self.wait_for_scheduler().await;
        inode.apply_attributes(self, version, attributes.size, deadline).await;
    }
}
