//! A thread that looks paths up on the mount itself: see [`crate::splices`] and [`crate::working_directories`].
//!
//! A thread that waits for a request cannot be killed. So this one has a descriptor table of its own, and the end of the
//! other threads closes the FUSE device, which ends that wait.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use bytes::Bytes;
use nix::fcntl::{OFlag, open, openat};
use nix::sys::stat::Mode;

use crate::mount_paths::MountPaths;
use crate::self_calls::leave_descriptor_table;
use crate::threads::{ThreadState, read_thread_state};

const DIRECTORY_FLAGS: OFlag = OFlag::O_PATH.union(OFlag::O_DIRECTORY).union(OFlag::O_CLOEXEC);

/// The components of a path, and the sender of whether it leads to a directory.
type Walk = (Vec<Bytes>, Sender<bool>);

pub(crate) struct Walker {
    pub thread_id: u32,
    walks: Sender<Walk>,
}

impl Walker {
    pub fn start(mount_paths: Arc<MountPaths>) -> io::Result<Self> {
        let ((walks, receiver), (id_sender, id_receiver)) = (mpsc::channel::<Walk>(), mpsc::channel());
        std::thread::Builder::new().name("walker".into()).spawn(move || {
            let _ = id_sender.send(leave_descriptor_table().map(|()| nix::unistd::gettid().as_raw() as u32));
            for (names, result_sender) in receiver {
                let _ = result_sender.send(mount_paths.run_walk(|root| walk_path(root, &names)).is_ok());
            }
        })?;
        Ok(Self { thread_id: id_receiver.recv().map_err(io::Error::other)??, walks })
    }

    /// The result receives whether the kernel has found a directory at `names`.
    pub fn start_walk(&self, names: Vec<Bytes>) -> Receiver<bool> {
        let (sender, receiver) = mpsc::channel();
        let _ = self.walks.send((names, sender));
        receiver
    }

    /// Whether it is in an uninterruptible sleep, as for the lock of a directory.
    pub fn is_blocked(&self) -> bool {
        read_thread_state(self.thread_id) == ThreadState::Blocked
    }
}

/// Opens one component at a time, because the path can exceed `PATH_MAX`.
fn walk_path(mountpoint: &Path, names: &[Bytes]) -> nix::Result<()> {
    let open_child =
        |parent, name: &Bytes| openat(parent, &name[..], DIRECTORY_FLAGS | OFlag::O_NOFOLLOW, Mode::empty());
    names.iter().try_fold(open(mountpoint, DIRECTORY_FLAGS, Mode::empty())?, open_child).map(drop)
}
