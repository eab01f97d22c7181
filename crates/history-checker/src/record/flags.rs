//! The clients that set and poll [flags](crate::flag).

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::Result;
use nix::errno::Errno;
use nix::fcntl::AT_FDCWD;
use nix::sys::stat::{UtimensatFlags, utimensat};
use nix::sys::time::TimeSpec;
use nix::unistd::{AccessFlags, access};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::client::{Client, SystemCalls};
use super::workloads::{choose_site, wait_for_next_period};
use crate::content::{MINIMUM_BODY_LENGTH, encode_record};
use crate::event::{Call, MILLISECOND, Microseconds, Operation, Outcome, SECOND, get_site, get_time, sleep_until};
use crate::flag::*;
use crate::layout::{INITIAL_RECORD_ID, get_flag_directory};

const MAXIMUM_POLL_DELAY: Microseconds = 30 * MILLISECOND;
/// A slower poll is always logged, for the checks of time limits.
const SLOW_POLL_DURATION: Microseconds = SECOND / 2;
const CHILD_NAME: &str = "child";
const SECOND_NAME_EXTENSION: &str = "second";

/// The mounts of a site take turns. The writer of a round stops at its first failure.
pub fn run_flag_write_step(client: &mut Client) -> Result<()> {
    let round = wait_for_next_period(FLAG_ROUND_PERIOD);
    if client.get_turn_index(round) != 0 {
        return Ok(());
    }
    let directory = get_flag_directory(get_site(client.mount_name), round);
    let mut flags = Flag::DELAYED;
    flags.shuffle(&mut client.random);
    let run_mutation = |path: &str, call, function: &dyn Fn(&mut SystemCalls, &Path) -> Result<(), Outcome>| {
        let operation = client.run_operation(path, call, |calls, path| function(calls, path).map(|()| Outcome::Done));
        operation.map(|operation| operation.is_acknowledged())
    };
    let run_set = |flag: Flag| {
        run_mutation(&flag.get_path(&directory), Call::SetFlag(flag), &|calls, path| set_flag(flag, calls, path))
    };
    let mut is_acknowledged = run_mutation(&directory, Call::Create, &create_directory)?;
    for flag in flags.into_iter().filter(|flag| *flag != Flag::Create) {
        let prepare = |calls: &mut SystemCalls, path: &Path| prepare_flag(flag, calls, path);
        is_acknowledged = is_acknowledged && run_mutation(&flag.get_path(&directory), Call::Create, &prepare)?;
    }
    is_acknowledged = is_acknowledged && run_set(Flag::Ready)?;
    sleep_until(round * FLAG_ROUND_PERIOD + FLAG_SET_DELAY);
    for flag in flags {
        is_acknowledged = is_acknowledged && run_set(flag)?;
    }
    Ok(())
}

/// Polls the flags of one site until the end of the current round, and once more after it.
pub fn run_flag_read_step(client: &mut Client) -> Result<()> {
    let round = get_time() / FLAG_ROUND_PERIOD;
    let directory = get_flag_directory(choose_site(client), round);
    // Only a flag's first poll that finds it set and its last that finds it unset are logged. They imply the others.
    let mut decisive_polls: BTreeMap<(Flag, bool), Operation> = BTreeMap::new();
    let mut is_last_pass = false;
    while !is_last_pass {
        sleep_until(get_time() + client.random.random_range(0..MAXIMUM_POLL_DELAY));
        is_last_pass = get_time() >= (round + 1) * FLAG_ROUND_PERIOD;
        let mut flags = vec![Flag::Ready];
        if decisive_polls.contains_key(&(Flag::Ready, true)) {
            flags.extend(Flag::DELAYED);
        }
        flags.shuffle(&mut client.random);
        for flag in flags {
            let poll = client.time_operation(&flag.get_path(&directory), Call::ReadFlag(flag), |calls, path| {
                read_flag(flag, calls, path).map(Outcome::Flag)
            });
            if !matches!(poll.outcome, Outcome::Flag(_)) || poll.end - poll.start > SLOW_POLL_DURATION {
                client.log_operation(&poll)?;
            } else if poll.outcome == Outcome::Flag(true) {
                decisive_polls.entry((flag, true)).or_insert(poll);
            } else {
                decisive_polls.insert((flag, false), poll);
            }
        }
    }
    decisive_polls.values().try_for_each(|poll| client.log_operation(poll))
}

fn create_directory(calls: &mut SystemCalls, path: &Path) -> Result<(), Outcome> {
    calls.run_call("mkdir", || fs::create_dir(path))
}

fn create_file(calls: &mut SystemCalls, path: &Path) -> Result<(), Outcome> {
    calls.run_call("open", || OpenOptions::new().write(true).create_new(true).mode(INITIAL_MODE).open(path).map(drop))
}

fn write_record(calls: &mut SystemCalls, path: &Path, record_id: u64) -> Result<(), Outcome> {
    let mut file = calls.run_call("open", || File::options().write(true).create(true).truncate(false).open(path))?;
    let result = calls.run_call("write", || file.write_all(&encode_record(record_id, MINIMUM_BODY_LENGTH)));
    result.and(calls.close_file(file))
}

fn prepare_flag(flag: Flag, calls: &mut SystemCalls, path: &Path) -> Result<(), Outcome> {
    match flag {
        Flag::Ready | Flag::Create => Ok(()),
        Flag::Listing | Flag::Subdirectory => create_directory(calls, path),
        Flag::AncestorRename => create_directory(calls, path).and_then(|()| create_file(calls, &path.join(CHILD_NAME))),
        Flag::Unlink | Flag::HardLink | Flag::Mode | Flag::Permission | Flag::Mtime | Flag::Size => {
            create_file(calls, path)
        }
        Flag::Content => write_record(calls, path, INITIAL_RECORD_ID),
        Flag::Replace => write_record(calls, path, INITIAL_RECORD_ID)
            .and_then(|()| write_record(calls, &path.with_extension(SECOND_NAME_EXTENSION), SET_RECORD_ID)),
    }
}

fn set_flag(flag: Flag, calls: &mut SystemCalls, path: &Path) -> Result<(), Outcome> {
    let second_path = path.with_extension(SECOND_NAME_EXTENSION);
    match flag {
        Flag::Ready | Flag::Create => create_file(calls, path),
        Flag::Unlink => calls.run_call("unlink", || fs::remove_file(path)),
        Flag::AncestorRename => calls.run_call("rename", || fs::rename(path, second_path)),
        Flag::Listing => create_file(calls, &path.join(CHILD_NAME)),
        Flag::Subdirectory => create_directory(calls, &path.join(CHILD_NAME)),
        Flag::HardLink => calls.run_call("link", || fs::hard_link(path, second_path)),
        Flag::Mode | Flag::Permission => {
            calls.run_call("chmod", || fs::set_permissions(path, Permissions::from_mode(SET_MODE)))
        }
        Flag::Mtime => {
            let time = TimeSpec::new(SET_MTIME_SECONDS, 0);
            calls.run_call("utimensat", || Ok(utimensat(AT_FDCWD, path, &time, &time, UtimensatFlags::FollowSymlink)?))
        }
        Flag::Size | Flag::Content => write_record(calls, path, SET_RECORD_ID),
        Flag::Replace => calls.run_call("rename", || fs::rename(second_path, path)),
    }
}

fn read_flag(flag: Flag, calls: &mut SystemCalls, path: &Path) -> Result<bool, Outcome> {
    let mut get_metadata = || calls.run_call("stat", || fs::metadata(path));
    match flag {
        Flag::Subdirectory => Ok(get_metadata()?.nlink() == 3),
        Flag::HardLink => Ok(get_metadata()?.nlink() == 2),
        Flag::Mode => Ok(get_metadata()?.mode() & 0o777 == SET_MODE),
        Flag::Mtime => Ok(get_metadata()?.mtime() == SET_MTIME_SECONDS),
        Flag::Size => Ok(get_metadata()?.len() > 0),
        Flag::Ready | Flag::Create => calls.run_call("stat", || path.try_exists()),
        Flag::Unlink => Ok(!calls.run_call("stat", || path.try_exists())?),
        Flag::AncestorRename => Ok(!calls.run_call("stat", || path.join(CHILD_NAME).try_exists())?),
        Flag::Listing => {
            let mut entries = calls.run_call("opendir", || fs::read_dir(path))?;
            Ok(calls.run_call("readdir", || entries.next().transpose())?.is_some())
        }
        Flag::Permission => calls.run_call("access", || match access(path, AccessFlags::X_OK) {
            Err(Errno::EACCES) => Ok(true),
            result => Ok(result.map(|()| false)?),
        }),
        Flag::Content | Flag::Replace => {
            let mut file = calls.run_call("open", || File::open(path))?;
            let mut bytes = encode_record(INITIAL_RECORD_ID, MINIMUM_BODY_LENGTH);
            calls.run_call("read", || file.read_exact(&mut bytes))?;
            Ok(bytes == encode_record(SET_RECORD_ID, MINIMUM_BODY_LENGTH))
        }
    }
}
