//! File locks and signals, through the kernel.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{F_UNLCK, F_WRLCK, flock};

use crate::harness::wait_until;
use crate::mount::start_two_mounts;

/// The exit status of `timeout` if its first signal ended the command.
const TIMED_OUT: Option<i32> = Some(124);

fn open_for_update(path: &Path) -> File {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

fn describe_range(lock_type: i32, start: i64, length: i64) -> flock {
    flock { l_type: lock_type as i16, l_whence: 0, l_start: start, l_len: length, l_pid: 0 }
}

#[test]
fn locks_exclude_other_mounts_until_they_are_closed() {
    let (_cluster, mounts) = start_two_mounts();
    let [first, second] = mounts.each_ref().map(|mount| open_for_update(&mount.join("f")));
    let range = describe_range(F_WRLCK, 10, 5);
    fcntl(&first, FcntlArg::F_SETLK(&range)).unwrap();
    assert_eq!(fcntl(&second, FcntlArg::F_SETLK(&range)), Err(Errno::EAGAIN));
    let mut conflict = describe_range(F_WRLCK, 0, 0);
    fcntl(&second, FcntlArg::F_GETLK(&mut conflict)).unwrap();
    assert_eq!(conflict, range);

    // Closing any descriptor releases the locks of the process, but not those of an open file description.
    first.lock().unwrap();
    fcntl(&first, FcntlArg::F_OFD_SETLK(&describe_range(F_WRLCK, 0, 1))).unwrap();
    drop(File::open(mounts[0].join("f")).unwrap());
    fcntl(&second, FcntlArg::F_SETLK(&range)).unwrap();
    let whole_file = describe_range(F_WRLCK, 0, 0);
    assert_eq!(fcntl(&second, FcntlArg::F_SETLK(&whole_file)), Err(Errno::EAGAIN));
    assert!(matches!(second.try_lock_shared(), Err(TryLockError::WouldBlock)));
    drop(first);
    wait_until("flock succeeds", || second.try_lock().is_ok());
    wait_until("fcntl succeeds", || fcntl(&second, FcntlArg::F_SETLK(&whole_file)).is_ok());
}

#[test]
fn a_lock_revalidates_the_page_cache() {
    const APPEND_COUNT: usize = 100;
    let (_cluster, mounts) = start_two_mounts();
    fs::write(mounts[0].join("f"), 0u64.to_le_bytes()).unwrap();
    thread::scope(|scope| {
        for mount in mounts.iter().chain(&mounts) {
            scope.spawn(|| {
                let file = open_for_update(&mount.join("f"));
                for _ in 0..APPEND_COUNT {
                    fcntl(&file, FcntlArg::F_OFD_SETLKW(&describe_range(F_WRLCK, 0, 0))).unwrap();
                    let mut bytes = [0; 8];
                    file.read_exact_at(&mut bytes, 0).unwrap();
                    let count = u64::from_le_bytes(bytes);
                    // Every second update also grows the file, and the next one reads its end.
                    file.read_exact_at(&mut bytes, count / 2 * 1000).unwrap();
                    file.write_all_at(&bytes, count.div_ceil(2) * 1000).unwrap();
                    file.write_all_at(&(count + 1).to_le_bytes(), 0).unwrap();
                    fcntl(&file, FcntlArg::F_OFD_SETLK(&describe_range(F_UNLCK, 0, 0))).unwrap();
                }
            });
        }
    });
    assert_eq!(fs::read(mounts[0].join("f")).unwrap()[..8], (4 * APPEND_COUNT as u64).to_le_bytes());
}

#[test]
fn signals_end_blocked_calls_and_a_mount_outlives_all_nodes() {
    let (cluster, mounts) = start_two_mounts();
    let file = open_for_update(&mounts[0].join("f"));
    file.lock().unwrap();
    let run_flock = |option| Command::new("flock").arg(option).arg(mounts[1].join("f")).arg("true").status().unwrap();
    // This timeout is a signal with a handler.
    assert_eq!(run_flock("--timeout=0.3").code(), Some(1));

    file.write_all_at(b"kept", 0).unwrap();
    (0..3).for_each(|index| drop(cluster.run_command(&format!("dev node kill DIR austin-{index}"))));
    // Without the interrupt, the process would outlast its SIGTERM and get the SIGKILL.
    let status = Command::new("timeout").args(["--kill-after=9", "0.3", "stat"]).arg(mounts[1].join("f")).status();
    assert_eq!(status.unwrap().code(), TIMED_OUT);
    // A signal that does not ask the process to stop leaves its call waiting.
    let script = r#"trap : USR1; (sleep 0.2; kill -USR1 $$; sleep 0.3; echo) & test -f "$0""#;
    let mut command = Command::new("sh");
    let mut waiter = command.args(["-c", script]).arg(mounts[0].join("f")).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(waiter.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    assert!(waiter.try_wait().unwrap().is_none());

    cluster.run_command("dev up DIR");
    waiter.wait().unwrap();
    assert_eq!(run_flock("--nonblock").code(), Some(1));
    file.unlock().unwrap();
    assert_eq!(fs::read_to_string(mounts[1].join("f")).unwrap(), "kept");
    assert!(run_flock("--nonblock").success());
}
