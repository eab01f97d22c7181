//! Runs the program again under the same process id, so no supervisor is needed.
//!
//! The new process inherits the scheduling policy and the nice value of the thread that calls `exec`. Damage is often found at a low
//! priority, which an unprivileged thread cannot leave, so a thread of its own makes the call.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::OnceLock;
use std::sync::mpsc::{Sender, channel};
use std::{env, io, thread};

/// Each request is a sender, which is dropped when the attempt has failed.
static REQUESTS: OnceLock<Sender<Sender<()>>> = OnceLock::new();

/// The calling thread must have the priority with which the process has started.
pub(crate) fn start_restart_thread() -> io::Result<()> {
    let (sender, requests) = channel();
    thread::Builder::new()
        .name("restart".into())
        .spawn(move || requests.iter().for_each(|_request| execute_program()))?;
    let _ = REQUESTS.set(sender);
    Ok(())
}

/// Returns only if the restart fails.
pub(crate) fn restart_process() {
    let (request, failure) = channel();
    let _ = REQUESTS.get().expect("the restart thread has started").send(request);
    let _ = failure.recv();
}

fn execute_program() {
    tracing::error!("the node restarts to rebuild a damaged table");
    // After a package upgrade, the running program has no path. The link would change the name of the process.
    let program = env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into());
    let mut arguments = env::args_os();
    let error = Command::new(program).arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    tracing::error!("cannot restart the node: {error}");
}
