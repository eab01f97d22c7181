//! Opens control descriptors. All descriptors here belong to the table of the [`ThreadPool`], and only its jobs use them.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, Weak, mpsc};
use std::time::Duration;

use nix::errno::Errno;
use nix::fcntl::{OFlag, open, openat};
use nix::sys::stat::Mode;
use pandofs_runtime::HashMap;

use super::pool::{Activity, ThreadPool};
use crate::mount_paths::MountPaths;
use crate::nodes::NodeId;

/// If the kernel has evicted the name of the directory, its lookup needs the lock of the root. The holder of that lock can be
/// waiting for the control descriptor.
pub(super) const WALK_TIMEOUT: Duration = Duration::from_secs(2);
const OPEN_TREE_CLONE: libc::c_int = 1;

/// The directory in which each open node has its id as a name. It is not listed, and its name is random.
pub(super) struct ControlDirectory {
    pub name: String,
    pub pool: Arc<ThreadPool>,
    pub mount_paths: Arc<MountPaths>,
    /// A bind mount outside every namespace. It works after `umount --lazy`, and does not make `umount` fail.
    detached_mount: Mutex<Option<Arc<OwnedFd>>>,
    descriptors: Mutex<HashMap<NodeId, Weak<ControlDescriptor>>>,
    /// Held while idle descriptors are closed, so that no other job repeats its `open` before there is room.
    closing_lock: Mutex<()>,
}

impl ControlDirectory {
    pub fn new(pool: Arc<ThreadPool>, mount_paths: Arc<MountPaths>, random_number: u64) -> Arc<Self> {
        let name = format!(".pandofs-control-{random_number:x}");
        Arc::new(Self {
            name,
            pool,
            mount_paths,
            detached_mount: Mutex::default(),
            descriptors: Mutex::default(),
            closing_lock: Mutex::default(),
        })
    }

    /// Needs `CAP_SYS_ADMIN` and Linux 5.2. The FUSE session cannot end before [`Self::close_detached_mount`].
    pub fn create_detached_mount(&self) -> nix::Result<()> {
        let (directory, flags) = (self.open_by_path()?, OPEN_TREE_CLONE | libc::O_CLOEXEC | libc::AT_EMPTY_PATH);
        // SAFETY: `open_tree` only reads the empty path, and returns a new descriptor.
        #[allow(unsafe_code)]
        let mount = unsafe {
            let result = libc::syscall(libc::SYS_open_tree, directory.as_raw_fd(), c"".as_ptr(), flags);
            OwnedFd::from_raw_fd(Errno::result(result)? as i32)
        };
        *lock_mutex(&self.detached_mount) = Some(Arc::new(mount));
        Ok(())
    }

    pub fn close_detached_mount(&self) {
        lock_mutex(&self.detached_mount).take();
    }

    /// `umount` fails while the result is open.
    pub fn open_by_path(&self) -> nix::Result<OwnedFd> {
        let flags = OFlag::O_PATH | OFlag::O_DIRECTORY | OFlag::O_NOFOLLOW | OFlag::O_CLOEXEC;
        self.mount_paths.run_walk(|root| open(&root.join(&self.name), flags, Mode::empty()))
    }

    /// The next call on each of them opens it again.
    fn close_idle_descriptors(&self) {
        let _guard = lock_mutex(&self.closing_lock);
        let descriptors = Vec::from_iter(lock_mutex(&self.descriptors).values().filter_map(Weak::upgrade));
        for descriptor in descriptors {
            let Ok(mut opened) = descriptor.opened.try_lock() else { continue };
            let idle = opened.take_if(|(_, file)| Arc::strong_count(file) == 1);
            drop((opened, idle));
        }
    }

    fn get_descriptor(self: &Arc<Self>) -> nix::Result<Arc<OwnedFd>> {
        if let Some(mount) = &*lock_mutex(&self.detached_mount) {
            return Ok(mount.clone());
        }
        let (directory, (sender, receiver)) = (self.clone(), mpsc::channel());
        drop(self.pool.start_job(move || drop(sender.send(directory.open_by_path()))));
        receiver.recv_timeout(WALK_TIMEOUT).unwrap_or(Err(Errno::ETIMEDOUT)).map(Arc::new)
    }
}

/// What a descriptor can be used for. Each level includes the earlier ones. The kernel checks the mode of the file, which
/// restricts an unprivileged mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Access {
    Attributes,
    Handle,
    Reads,
}

const OPEN_MODES: [(Access, OFlag); 3] =
    [(Access::Reads, OFlag::O_RDONLY), (Access::Handle, OFlag::O_WRONLY), (Access::Attributes, OFlag::O_PATH)];

pub(super) struct ControlDescriptor {
    directory: Arc<ControlDirectory>,
    node: NodeId,
    opened: Mutex<Option<(Access, Arc<OwnedFd>)>>,
}

impl ControlDescriptor {
    pub fn new(directory: Arc<ControlDirectory>, node: NodeId) -> Arc<Self> {
        let descriptor = Arc::new(Self { directory, node, opened: Mutex::default() });
        lock_mutex(&descriptor.directory.descriptors).insert(node, Arc::downgrade(&descriptor));
        descriptor
    }

    /// Opens the node first, unless it is open with `access`.
    pub fn run_call<T>(&self, access: Access, call: impl FnOnce(BorrowedFd) -> nix::Result<T>) -> nix::Result<T> {
        let mut opened = lock_mutex(&self.opened);
        let descriptor = match &*opened {
            Some((granted, descriptor)) if *granted >= access => descriptor.clone(),
            _ => {
                let result = self.open_node(access).or_else(|error| match error {
                    Errno::EMFILE | Errno::ENFILE => {
                        self.directory.close_idle_descriptors();
                        self.open_node(access)
                    }
                    _ => Err(error),
                });
                opened.insert(result?).1.clone()
            }
        };
        drop(opened);
        call(descriptor.as_fd())
    }

    fn open_node(&self, min_access: Access) -> nix::Result<(Access, Arc<OwnedFd>)> {
        let (directory, name) = (self.directory.get_descriptor()?, self.node.to_string());
        for (access, mode) in OPEN_MODES.into_iter().filter(|&(access, _)| access >= min_access) {
            self.directory.pool.set_activity(Activity::Opening);
            // Without `O_NONBLOCK`, the call would wait for the holder of an `F_SETLEASE`.
            let result = openat(&directory, name.as_str(), mode | OFlag::O_NONBLOCK | OFlag::O_CLOEXEC, Mode::empty());
            self.directory.pool.set_activity(Activity::Other);
            if !matches!(result, Err(Errno::EACCES | Errno::EWOULDBLOCK | Errno::ETXTBSY | Errno::EROFS)) {
                return Ok((access, Arc::new(result?)));
            }
        }
        Err(Errno::EACCES)
    }
}

impl Drop for ControlDescriptor {
    fn drop(&mut self) {
        let mut descriptors = lock_mutex(&self.directory.descriptors);
        // The node can have a later descriptor.
        if descriptors.get(&self.node).is_some_and(|descriptor| descriptor.strong_count() == 0) {
            descriptors.remove(&self.node);
        }
        drop(descriptors);
        if let Some(opened) = lock_mutex(&self.opened).take() {
            drop(self.directory.pool.start_job(move || drop(opened)));
        }
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the mutex panics")
}
