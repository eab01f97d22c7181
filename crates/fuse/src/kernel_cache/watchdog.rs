//! A second process, which covers [late replies](super::late_replies) while the mount's process is stopped, as by SIGSTOP.
//!
//! The mount lists the nodes on whose attributes its pending replies depend. For a name, that is its directory. If the mount
//! is stopped, the watchdog expires those attributes, so that their next use waits for the mount.
//!
//! It takes the FUSE connection only for that moment, so that the connection still ends with the mount's process.
//!
//! A killed mount does not end while one of its notifications waits for a request, because that thread keeps the connection
//! open. The watchdog then aborts the connection.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;
use std::{env, process, thread};

use nix::sys::memfd::{MFdFlags, memfd_create};
use rustix::process::{PTracer, Pid, PidfdFlags, PidfdGetfdFlags, getppid, pidfd_getfd, pidfd_open, set_ptracer};

use super::late_replies::POLL_INTERVAL;
use super::node_ring::NodeRing;
use crate::credentials::{list_fields, read_process_file};
use crate::nodes::NodeId;
use crate::notifications::Notifications;

const PROGRAM_NAME: &str = "pandofs-watchdog";
const EXIT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Whether this program has called [`run_watchdog_if_requested`].
static IS_SUPPORTED: AtomicBool = AtomicBool::new(false);

/// The mount's end. Dropping it ends the process.
pub(super) struct Watchdog {
    ring: &'static NodeRing,
    /// A byte wakes the watchdog, which sleeps while the ring is empty.
    socket: UnixStream,
    process: Child,
}

impl Watchdog {
    /// `connection` must stay open under its number. Returns `None` if this program cannot run as a watchdog.
    /// `connection_id` is its name in the FUSE control file system.
    pub fn start(connection: BorrowedFd, connection_id: Option<u32>) -> io::Result<Option<Self>> {
        if !IS_SUPPORTED.load(Relaxed) {
            return Ok(None);
        }
        let (memory, (socket, input)) = (memfd_create(PROGRAM_NAME, MFdFlags::MFD_CLOEXEC)?, UnixStream::pair()?);
        let ring = NodeRing::map_file(&memory)?;
        socket.set_nonblocking(true)?;
        let process = Command::new("/proc/self/exe")
            .arg0(PROGRAM_NAME)
            .arg(connection.as_raw_fd().to_string())
            .args(connection_id.map(|id| id.to_string()))
            .current_dir("/")
            .process_group(0)
            .stdin(OwnedFd::from(input))
            .stdout(Stdio::from(memory))
            .spawn()?;
        // Yama requires it for `pidfd_getfd` by another user than root. Without Yama it fails, and is not needed.
        let _ = set_ptracer(PTracer::ProcessID(Pid::from_child(&process)));
        Ok(Some(Self { ring, socket, process }))
    }

    pub fn add_node(&self, node: NodeId) {
        let was_empty = self.ring.get_range().is_empty();
        self.ring.push_node(node);
        if was_empty {
            // It fails only if earlier bytes are unread, or the process has ended.
            let _ = (&self.socket).write(&[0]);
        }
    }

    /// Each of `nodes` must have been added.
    pub fn retain_nodes(&self, nodes: impl Iterator<Item = NodeId>) {
        self.ring.replace_nodes(nodes);
    }

    /// Whether the watchdog has found the mount stopped since the previous call.
    pub fn take_stop(&self) -> bool {
        self.ring.was_stopped.load(SeqCst) && self.ring.was_stopped.swap(false, SeqCst)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Call at the start of `main`, so that each mount of this program gets a watchdog process. That process keeps the
/// kernel's cache from outlasting a lease while the mount is stopped. In a watchdog process, this does not return.
pub fn run_watchdog_if_requested() {
    let mut arguments = env::args_os();
    if arguments.next().is_none_or(|program| program != PROGRAM_NAME) {
        return IS_SUPPORTED.store(true, Relaxed);
    }
    let connection = arguments.next().and_then(|argument| argument.to_str()?.parse().ok());
    // The file stays bound to this connection, even if a later one gets the same id.
    let open_abort_file = |id: std::ffi::OsString| {
        File::options().write(true).open(format!("/sys/fs/fuse/connections/{}/abort", id.display())).ok()
    };
    if let (Some(abort_file), Some(parent)) = (arguments.next().and_then(open_abort_file), getppid()) {
        drop(thread::Builder::new().spawn(move || abort_after_exit(parent, abort_file)));
    }
    let result = connection.ok_or_else(|| io::Error::other("expected a descriptor number")).and_then(watch_parent);
    if let Err(error) = &result {
        eprintln!("{PROGRAM_NAME}: {error}; the kernel's cache can outlast a lease while the mount is stopped");
    }
    process::exit(result.is_err().into());
}

/// Returns when the parent has exited. `connection` is a descriptor of the parent.
fn watch_parent(connection: RawFd) -> io::Result<()> {
    nix::sys::prctl::set_name(c"pandofs-watch")?;
    let ring = NodeRing::map_file(io::stdout().as_fd())?;
    let parent = getppid().ok_or_else(|| io::Error::other("the parent is in another PID namespace"))?;
    let mut expired_range = 0..0;
    while io::stdin().read(&mut [0; 4096])? > 0 {
        while let range = ring.get_range()
            && !range.is_empty()
            && getppid() == Some(parent)
        {
            thread::sleep(POLL_INTERVAL);
            if ring.get_range() == range && range != expired_range && is_stopped(parent) {
                ring.was_stopped.store(true, SeqCst);
                expire_nodes(parent, connection, ring.list_nodes(range.clone()).collect())?;
                expired_range = range;
            }
        }
    }
    Ok(())
}

/// The main thread of `parent` is a zombie while its other threads are still exiting.
fn abort_after_exit(parent: Pid, mut abort_file: File) -> io::Result<()> {
    while !has_state(parent, &["Z"]) {
        thread::sleep(EXIT_CHECK_INTERVAL);
    }
    abort_file.write_all(b"1")
}

fn is_stopped(process: Pid) -> bool {
    has_state(process, &["T", "t"])
}

fn has_state(process: Pid, states: &[&str]) -> bool {
    let status = read_process_file(&process.as_raw_nonzero().to_string(), "status");
    list_fields(&status, "State:").next().is_some_and(|state| states.contains(&state))
}

/// Needs Linux 5.6.
fn expire_nodes(process: Pid, connection: RawFd, nodes: BTreeSet<NodeId>) -> io::Result<()> {
    let device = pidfd_getfd(pidfd_open(process, PidfdFlags::empty())?, connection, PidfdGetfdFlags::empty())?;
    let notifications = Notifications::new(device, false);
    // It fails only if the kernel does not have `node`.
    nodes.into_iter().for_each(|node| drop(notifications.expire_attributes(node)));
    Ok(())
}
