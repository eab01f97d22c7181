//! Detached processes, identified so that a reused process id is never signalled.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

use crate::poll::poll_until;

/// Covers a process that is blocked in `fsync` on a busy disk.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_EXCERPT_LINE_COUNT: usize = 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: i32,
    /// In clock ticks since the boot that `boot_id` identifies.
    start_time: u64,
    boot_id: String,
}

/// Fields of `/proc/PID/stat`; see proc_pid_stat(5).
struct Stat {
    state: char,
    thread_count: u32,
    start_time: u64,
}

impl Process {
    /// Starts `command` with its output appended to `log_path`.
    fn spawn(command: &mut Command, log_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {log_path:?}"))?;
        command.current_dir("/").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // The child is never waited for, so its id stays reserved until this process exits.
        let pid = command.spawn().with_context(|| format!("cannot run {:?}", command.get_program()))?.id() as i32;
        let stat = read_stat(format!("/proc/{pid}")).with_context(|| format!("cannot read /proc/{pid}/stat"))?;
        Ok(Self { pid, start_time: stat.start_time, boot_id: read_boot_id() })
    }

    /// A zombie counts as running until its last thread has exited, because that releases its files and ports.
    pub fn is_running(&self) -> bool {
        self.get_stat().is_some_and(|stat| !matches!(stat.state, 'Z' | 'X') || stat.thread_count > 1)
    }

    /// Whether every thread is stopped.
    pub fn is_paused(&self) -> bool {
        let Ok(threads) = fs::read_dir(format!("/proc/{}/task", self.pid)) else { return false };
        self.is_running()
            && threads.flatten().filter_map(|thread| read_stat(thread.path())).all(|stat| stat.state == 'T')
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        if !self.is_running() {
            return Ok(());
        }
        match kill(Pid::from_raw(self.pid), signal) {
            Ok(()) | Err(Errno::ESRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot send {signal} to process {}", self.pid)),
        }
    }

    /// Sends `signal` and waits until `has_effect` holds or the process has exited.
    pub fn apply_signal(&self, signal: Signal, has_effect: impl Fn(&Self) -> bool) -> Result<()> {
        self.send_signal(signal)?;
        let is_done = poll_until(SIGNAL_TIMEOUT, || !self.is_running() || has_effect(self));
        ensure!(is_done, "process {} did not react to {signal} within {SIGNAL_TIMEOUT:?}", self.pid);
        Ok(())
    }

    pub fn kill(&self) -> Result<()> {
        self.apply_signal(Signal::SIGKILL, |_| false)
    }

    fn get_stat(&self) -> Option<Stat> {
        let stat = read_stat(format!("/proc/{}", self.pid))?;
        (stat.start_time == self.start_time && read_boot_id() == self.boot_id).then_some(stat)
    }
}

/// A process that has been started, and whose failure is explained by the end of its log.
pub struct Startup {
    pub process: Process,
    description: String,
    log_path: PathBuf,
    /// The length of the log before the process started.
    log_offset: u64,
}

impl Startup {
    /// Starts `command` in its own process group.
    pub fn spawn(description: String, command: &mut Command, log_path: &Path) -> Result<Self> {
        Self::spawn_attached(description, command.process_group(0), log_path)
    }

    /// Starts `command`, by default in the process group of the caller.
    pub fn spawn_attached(description: String, command: &mut Command, log_path: &Path) -> Result<Self> {
        let log_offset = fs::metadata(log_path).map_or(0, |metadata| metadata.len());
        Ok(Self { process: Process::spawn(command, log_path)?, description, log_path: log_path.into(), log_offset })
    }

    pub fn check_running(&self) -> Result<()> {
        if self.process.is_running() { Ok(()) } else { Err(self.create_error("exited during startup")) }
    }

    pub fn wait_until(&self, timeout: Duration, mut is_ready: impl FnMut() -> bool) -> Result<()> {
        if !poll_until(timeout, || !self.process.is_running() || is_ready()) {
            return Err(self.create_timeout_error(timeout));
        }
        self.check_running()
    }

    pub fn create_timeout_error(&self, timeout: Duration) -> anyhow::Error {
        self.create_error(&format!("was not ready after {timeout:?}"))
    }

    fn create_error(&self, problem: &str) -> anyhow::Error {
        let mut bytes = Vec::new();
        // An unreadable log leaves the excerpt empty.
        drop(
            File::open(&self.log_path).and_then(|mut log| {
                log.seek(SeekFrom::Start(self.log_offset)).and_then(|_| log.read_to_end(&mut bytes))
            }),
        );
        let text = String::from_utf8_lossy(&bytes);
        let lines = text.lines().skip(text.lines().count().saturating_sub(LOG_EXCERPT_LINE_COUNT));
        let excerpt: String = lines.flat_map(|line| ["\n    ", line]).collect();
        anyhow!("{} {problem}; its log is {:?}{excerpt}", self.description, self.log_path)
    }
}

/// Sends SIGTERM to all of `processes`, and SIGKILL to those that still run after `grace_period`.
pub fn stop_processes(processes: &[&Process], grace_period: Duration) -> Result<()> {
    for process in processes {
        process.send_signal(Signal::SIGTERM)?;
        process.send_signal(Signal::SIGCONT)?;
    }
    poll_until(grace_period, || !processes.iter().any(|process| process.is_running()));
    processes.iter().try_for_each(|process| process.kill())
}

fn read_stat(directory: impl AsRef<Path>) -> Option<Stat> {
    let bytes = fs::read(directory.as_ref().join("stat")).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    // The second field is the command name in parentheses, and can contain anything.
    let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
    let get_field = |number: usize| fields.get(number - 3);
    Some(Stat {
        state: get_field(3)?.chars().next()?,
        thread_count: get_field(20)?.parse().ok()?,
        start_time: get_field(22)?.parse().ok()?,
    })
}

fn read_boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spawn_sleep() -> Process {
        Process::spawn(Command::new("sleep").arg("60"), Path::new("/dev/null")).unwrap()
    }

    #[test]
    fn signals_are_in_effect_on_return() {
        let process = spawn_sleep();
        process.apply_signal(Signal::SIGSTOP, Process::is_paused).unwrap();
        assert!(process.is_running() && process.is_paused());
        stop_processes(&[&process], SIGNAL_TIMEOUT).unwrap();
        assert!(!process.is_running() && !process.is_paused());
    }

    #[test]
    fn a_failed_startup_quotes_only_the_new_part_of_the_log() {
        let log = tempfile::NamedTempFile::new().unwrap();
        fs::write(&log, "earlier run\n").unwrap();
        let startup = Startup::spawn("echo".into(), Command::new("echo").arg("cause"), log.path()).unwrap();
        let message = startup.wait_until(SIGNAL_TIMEOUT, || false).unwrap_err().to_string();
        assert_eq!(message, format!("echo exited during startup; its log is {:?}\n    cause", log.path()));
    }

    #[test]
    fn a_reused_process_id_is_not_signalled() {
        let process = spawn_sleep();
        Process { start_time: process.start_time - 1, ..process.clone() }.kill().unwrap();
        Process { boot_id: "an earlier boot".into(), ..process.clone() }.kill().unwrap();
        assert!(process.is_running());
        process.kill().unwrap();
    }
}
