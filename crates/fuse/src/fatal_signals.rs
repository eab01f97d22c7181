//! Ends the process without a core dump.
//!
//! Before a dump, the kernel stops all threads, and closes no descriptor until they have. A control thread that waits for a
//! reply never stops, so the FUSE connection would stay open, and its callers could not even be killed.

use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

const DUMPING_SIGNALS: [Signal; 10] = [
    Signal::SIGABRT,
    Signal::SIGBUS,
    Signal::SIGFPE,
    Signal::SIGILL,
    Signal::SIGQUIT,
    Signal::SIGSEGV,
    Signal::SIGSYS,
    Signal::SIGTRAP,
    Signal::SIGXCPU,
    Signal::SIGXFSZ,
];

/// The exit status is the one that a shell shows for `signal`.
#[allow(unsafe_code)]
extern "C" fn exit_process(signal: libc::c_int) {
    // SAFETY: `_exit` is async-signal-safe, and does not return.
    unsafe { libc::_exit(128 + signal) }
}

#[allow(unsafe_code)]
pub(crate) fn prevent_core_dumps() -> nix::Result<()> {
    let action = SigAction::new(SigHandler::Handler(exit_process), SaFlags::SA_ONSTACK, SigSet::empty());
    for signal in DUMPING_SIGNALS {
        // SAFETY: The handler is async-signal-safe. The previous action is only restored, and never called.
        unsafe {
            let previous = sigaction(signal, &action)?;
            if matches!(previous.handler(), SigHandler::SigIgn) {
                sigaction(signal, &previous)?;
            }
        }
    }
    Ok(())
}
