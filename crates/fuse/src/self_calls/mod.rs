//! Implements [`Kernel`] by notifications, and by system calls that the mount makes on its own files.
//!
//! FUSE has no notification that takes the lock of an inode, reads or lowers its size, or waits for its write-backs. System
//! calls do all that. So *control threads* open each node that needs it in a hidden *control directory*, and make those calls
//! on the resulting *control descriptor*. The mount answers their requests without waiting for anything.

mod descriptors;
mod pool;
mod read_buffers;
mod requests;
mod run_times;
mod shared_job;
mod system_calls;
mod unmount_guard;

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, InitFlags};
use futures_util::FutureExt;
use nix::fcntl::AtFlags;
use nix::unistd::{SysconfVar, Whence, fchownat, lseek, sysconf};
use pandofs_runtime::{HashMap, SharedRuntime};
use pandofs_vfs::{ControlCall, InodeLock, Kernel, KernelCall, KernelFeatures, NoControlDescriptor};
use tokio::sync::{oneshot, watch};

use self::descriptors::{Access, ControlDescriptor, ControlDirectory};
use self::pool::ThreadPool;
pub(crate) use self::pool::{Activity, leave_descriptor_table};
pub(crate) use self::read_buffers::{ReadCall, ReadReply};
pub(crate) use self::requests::CONTROL_HANDLE;
use self::shared_job::SharedJob;
pub(crate) use self::system_calls::read_status;
use crate::kernel_cache::KernelCache;
use crate::kernel_stacks::is_outside_page_read;
use crate::kernel_version::KERNEL_VERSION;
use crate::mount_paths::MountPaths;
use crate::nodes::NodeId;
use crate::process_files::{MAX_READER_THREAD_COUNT, ProcessFileReader};
use crate::system_call::SYSTEM_CALL_TIMEOUT;
use crate::wire::Responder;

/// Above the ids of all aliases.
const CONTROL_DIRECTORY_NODE: NodeId = u64::MAX - 2;
/// From this version on, a `read` that has waited for a page looks it up again.
const FIRST_RECHECKING_VERSION: (u32, u32) = (6, 0);
/// From this version on, a write-back uses no copy of the page, and so ends only with the reply. An earlier kernel that has
/// this change only gets needless probes.
const FIRST_AWAITING_VERSION: (u32, u32) = (6, 16);

/// The kernel holds the inode lock until it gets this reply.
struct WithheldReply(Option<Responder>);

impl Drop for WithheldReply {
    fn drop(&mut self) {
        self.0.take().expect("only `drop` takes the reply").send_error(Errno::ENXIO);
    }
}

/// The callers that will share an inode lock.
struct LockRequest {
    /// That of the `lseek`.
    offset: u64,
    senders: Vec<oneshot::Sender<InodeLock>>,
}

pub(crate) struct SelfCalls {
    runtime: SharedRuntime,
    kernel_cache: Rc<KernelCache>,
    capabilities: InitFlags,
    directory: Arc<ControlDirectory>,
    descriptors: RefCell<HashMap<NodeId, Arc<ControlDescriptor>>>,
    /// Each node has one waiting `lseek` at most, because that cannot be withdrawn and keeps a thread.
    lock_requests: Rc<RefCell<HashMap<NodeId, LockRequest>>>,
    lock_request_count: Cell<u64>,
    is_unreachable: Cell<bool>,
    /// Whether the mount has left this mount namespace.
    is_unmounted: watch::Sender<bool>,
    /// Whether a task holds or opens the descriptor that makes `umount` fail.
    is_unmount_blocked: Cell<bool>,
    /// One commit can change hundreds of open files.
    opener_searches: Rc<SharedJob<run_times::Openers>>,
    stack_reader: Rc<ProcessFileReader>,
}

impl SelfCalls {
    pub fn start(
        runtime: SharedRuntime,
        kernel_cache: Rc<KernelCache>,
        capabilities: InitFlags,
        mount_paths: Arc<MountPaths>,
    ) -> io::Result<Rc<Self>> {
        Ok(Rc::new(Self {
            directory: ControlDirectory::new(ThreadPool::start()?, mount_paths, runtime.generate_random()),
            runtime,
            kernel_cache,
            capabilities,
            descriptors: RefCell::default(),
            lock_requests: Rc::default(),
            lock_request_count: Cell::new(0),
            is_unreachable: Cell::new(false),
            is_unmounted: watch::Sender::default(),
            is_unmount_blocked: Cell::new(false),
            opener_searches: Rc::default(),
            stack_reader: Rc::new(ProcessFileReader::new(MAX_READER_THREAD_COUNT, SYSTEM_CALL_TIMEOUT)),
        }))
    }

    /// Keeps the control directory reachable until the mount has left this mount namespace and `last_release` has then completed.
    pub async fn hold_directory(&self, last_release: impl Future) {
        let run_job = |job: fn(&ControlDirectory) -> io::Result<()>| {
            let directory = self.directory.clone();
            self.directory.pool.start_job(move || job(&directory))
        };
        if let Err(error) = run_job(|directory| Ok(directory.create_detached_mount()?)).await {
            tracing::debug!(%error, "control descriptors will be opened by path");
            let is_unmounted = run_job(|directory| directory.mount_paths.wait_for_unmount()).await.is_ok();
            self.is_unmounted.send_replace(is_unmounted);
            return self.is_unreachable.set(is_unmounted);
        }
        match run_job(|directory| directory.mount_paths.wait_for_unmount()).await {
            Ok(()) => {
                self.is_unmounted.send_replace(true);
                last_release.await;
                self.is_unreachable.set(true);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot watch the mount table; control descriptors will be opened by path")
            }
        }
        let directory = self.directory.clone();
        self.directory.pool.start_job(move || directory.close_detached_mount()).await;
    }

    pub fn is_own_device(&self, major: u32, minor: u32) -> bool {
        self.directory.mount_paths.has_device(major, minor)
    }

    /// `None` unless `thread_id` is a control thread.
    pub fn find_activity(&self, thread_id: u32) -> Option<Activity> {
        self.directory.pool.find_activity(thread_id)
    }

    /// Serves the `lseek` or `chown` of a control descriptor, for which the kernel has taken the inode lock.
    pub fn deliver_inode_lock(&self, node: NodeId, reply: Responder) {
        let (lock, request) = (Rc::new(WithheldReply(Some(reply))), self.lock_requests.borrow_mut().remove(&node));
        for sender in request.into_iter().flat_map(|request| request.senders) {
            drop(sender.send(Box::new(lock.clone())));
        }
    }

    /// See [`read_buffers::write_to_mapping`].
    pub async fn write_to_mapping(&self, call: ReadCall, reply: ReadReply) -> io::Result<bool> {
        let mount_paths = self.directory.mount_paths.clone();
        self.directory.pool.start_job(move || read_buffers::write_to_mapping(&mount_paths, call, &reply)).await
    }

    /// See [`read_buffers::is_foreign_direct_read`].
    pub async fn is_foreign_direct_read(&self, thread: u32, call: ReadCall) -> bool {
        let mount_paths = self.directory.mount_paths.clone();
        let job = move || read_buffers::is_foreign_direct_read(&mount_paths, thread, &call);
        self.directory.pool.start_job(job).await.unwrap_or(false)
    }

    fn start_call<T: Send + 'static>(
        &self,
        node: NodeId,
        access: Access,
        call: impl FnOnce(BorrowedFd) -> nix::Result<T> + Send + 'static,
    ) -> ControlCall<T> {
        let create_descriptor = || ControlDescriptor::new(self.directory.clone(), node);
        let descriptor = self.descriptors.borrow_mut().entry(node).or_insert_with(create_descriptor).clone();
        let result = self.directory.pool.start_job(move || descriptor.run_call(access, call));
        Box::pin(async move {
            let log_error = |error: &_| tracing::debug!(node, ?access, %error, "a call on a control descriptor failed");
            result.await.inspect_err(log_error).or(Err(NoControlDescriptor))
        })
    }
}

impl Kernel for SelfCalls {
    fn get_features(&self) -> KernelFeatures {
        KernelFeatures {
            page_bytes: sysconf(SysconfVar::PAGE_SIZE).ok().flatten().expect("Linux has a page size") as u64,
            can_map_direct_handles: self.capabilities.contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP),
            may_read_dropped_pages: *KERNEL_VERSION < FIRST_RECHECKING_VERSION,
        }
    }

    fn is_unreachable(&self) -> bool {
        self.is_unreachable.get()
    }

    fn expire_attributes(&self, node: NodeId) {
        self.kernel_cache.expire_attributes(node);
    }

    fn invalidate_pages(&self, node: NodeId, range: Range<u64>) -> KernelCall<()> {
        Box::pin(self.kernel_cache.start_page_invalidation(node, range))
    }

    fn lock_inode(&self, node: NodeId) -> ControlCall<InodeLock> {
        let ((sender, receiver), mut requests) = (oneshot::channel(), self.lock_requests.borrow_mut());
        let request = requests.entry(node).or_insert_with(|| {
            self.lock_request_count.update(|count| count + 1);
            let (offset, requests) = (self.lock_request_count.get(), self.lock_requests.clone());
            let lock = move |file: BorrowedFd| match lseek(file, offset as i64, Whence::SeekData) {
                // The mode allows only `O_PATH`. Any user may ask for a change of no owner, which takes the lock too.
                Err(nix::Error::EBADF) => fchownat(file, "", None, None, AtFlags::AT_EMPTY_PATH),
                result => result.map(drop),
            };
            self.runtime.spawn(self.start_call(node, Access::Attributes, move |file| Ok(lock(file))).map(move |_| {
                let mut requests = requests.borrow_mut();
                if requests.get(&node).is_some_and(|request| request.offset == offset) {
                    requests.remove(&node);
                }
            }));
            LockRequest { offset, senders: Vec::new() }
        });
        request.senders.retain(|sender| !sender.is_closed());
        request.senders.push(sender);
        Box::pin(receiver.map(|lock| lock.or(Err(NoControlDescriptor))))
    }

    fn read_cached_size(&self, node: NodeId) -> ControlCall<u64> {
        self.start_call(node, Access::Attributes, |file| system_calls::read_size(file, libc::AT_STATX_DONT_SYNC))
    }

    fn raise_size(&self, node: NodeId, size: u64) -> KernelCall<()> {
        Box::pin(self.kernel_cache.start_size_raise(node, size))
    }

    fn read_cached_ownership(&self, node: NodeId) -> ControlCall<pandofs_protocol::Ownership> {
        self.start_call(node, Access::Attributes, |file| {
            let status = system_calls::read_status(file, libc::AT_STATX_DONT_SYNC)?;
            let mode = (status.stx_mode & pandofs_protocol::mode_bits::ALL).into();
            Ok(pandofs_protocol::Ownership { uid: status.stx_uid, gid: status.stx_gid, mode })
        })
    }

    fn refresh_attributes(&self, node: NodeId) -> ControlCall<()> {
        self.start_call(node, Access::Attributes, |file| {
            system_calls::read_size(file, libc::AT_STATX_FORCE_SYNC).map(drop)
        })
    }

    fn start_write_back(&self, node: NodeId) -> ControlCall<bool> {
        self.start_call(node, Access::Handle, |file| {
            Ok(system_calls::start_write_back(file) && *KERNEL_VERSION >= FIRST_AWAITING_VERSION)
        })
    }

    fn probe_write_backs(&self, node: NodeId, range: Range<u64>) -> ControlCall<()> {
        self.start_call(node, Access::Reads, |file| {
            system_calls::probe_write_backs(file, range);
            Ok(())
        })
    }

    fn list_runnable_openers(&self, node: NodeId) -> KernelCall<Vec<u32>> {
        let directory = self.directory.clone();
        let search = self.opener_searches.join_next_run(&self.runtime, move || {
            let mount_paths = directory.mount_paths.clone();
            directory.pool.start_job(move || run_times::find_runnable_openers(&mount_paths))
        });
        Box::pin(search.map(move |openers| openers.get(&node).cloned().unwrap_or_default()))
    }

    fn read_run_times(&self, threads: Vec<u32>) -> KernelCall<Vec<Option<Duration>>> {
        let read_run_times = move || Vec::from_iter(threads.into_iter().map(|id| (id, run_times::read_run_time(id))));
        let (samples, runtime, reader) =
            (self.directory.pool.start_job(read_run_times), self.runtime.clone(), self.stack_reader.clone());
        Box::pin(async move {
            let mut run_times = Vec::new();
            // A thread can wait for a processor for any time, but rarely does so with a page.
            for (thread, run_time) in samples.await {
                let is_exempt = run_time.is_some() && is_outside_page_read(&reader, &runtime, thread).await;
                run_times.push(run_time.filter(|_| !is_exempt));
            }
            run_times
        })
    }

    fn prepare_permission_change(&self, node: NodeId) -> KernelCall<()> {
        match nix::unistd::geteuid().is_root() {
            true => Box::pin(async {}),
            false => Box::pin(self.start_call(node, Access::Handle, |_| Ok(())).map(drop)),
        }
    }

    fn close_control_descriptor(&self, node: NodeId) {
        if self.descriptors.borrow_mut().remove(&node).is_some() {
            // The name would keep the inode and the pages of a deleted file in the kernel.
            self.kernel_cache.start_dentry_removal((CONTROL_DIRECTORY_NODE, node.to_string().into()));
        }
    }
}
