//! All mounts change the access of one file and the entries of one directory at the same instant.

use std::fs::{self, Permissions};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

use anyhow::Result;
use nix::unistd::getegid;

use super::client::{Client, SystemCalls};
use super::workloads::wait_for_next_period;
use crate::event::{Call, MILLISECOND, Microseconds, Outcome, SECOND, get_time, sleep_until};
use crate::layout::{LISTED_DIRECTORY, PRIVATE_MODE, get_access_path};

const ROUND_PERIOD: Microseconds = SECOND;
/// The listings of a round span the arrival of the other sites' calls.
const LISTING_COUNT: usize = 6;
const LISTING_INTERVAL: Microseconds = 60 * MILLISECOND;

pub fn run_attribute_step(client: &Client) -> Result<()> {
    let round = wait_for_next_period(ROUND_PERIOD);
    let path = get_access_path(round);
    if client.mount_name == client.mount_names[round as usize % client.mount_names.len()] {
        let permissions = Permissions::from_mode(PRIVATE_MODE);
        client.run_single_call(&path, Call::ChangeMode, "chmod", |path| fs::set_permissions(path, permissions))?;
    } else {
        client
            .run_single_call(&path, Call::ChangeGroup, "chown", |path| chown(path, None, Some(getegid().as_raw())))?;
    }
    let entry_path = format!("{LISTED_DIRECTORY}/{}", client.mount_name);
    if round % 2 == 0 { client.create_file(&entry_path) } else { client.unlink_file(&entry_path) }?;
    for _ in 0..LISTING_COUNT {
        client.run_operation(LISTED_DIRECTORY, Call::List, list_directory)?;
        sleep_until(get_time() + LISTING_INTERVAL);
    }
    Ok(())
}

fn list_directory(calls: &mut SystemCalls, path: &Path) -> Result<Outcome, Outcome> {
    let read_mtime = || fs::symlink_metadata(path).map(|metadata| (metadata.mtime(), metadata.mtime_nsec()));
    let read_names = || fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>();
    let mtime_before = calls.run_call("lstat", read_mtime)?;
    let mut names = calls.run_call("readdir", read_names)?;
    names.sort_unstable();
    let digest = BuildHasherDefault::<DefaultHasher>::new().hash_one(names);
    Ok(Outcome::Listing { mtime_before, digest, mtime_after: calls.run_call("lstat", read_mtime)? })
}
