//! One mount of each site writes a *cause* without saving it, and then makes an *effect* that holds the same record id.
//! The other mounts read an effect and then its cause.
//!
//! The writer also stores a record to a mapping whose descriptor it has closed, and removes the mapping.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::Path;

use anyhow::Result;
use nix::fcntl::AT_FDCWD;
use nix::sys::mman::ProtFlags;
use nix::sys::stat::{UtimensatFlags, utimensat};
use nix::sys::time::TimeSpec;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::client::{Client, SystemCalls};
use super::mapping::Mapping;
use super::workloads::{choose_site, wait_for_next_period};
use crate::content::{Content, MINIMUM_BODY_LENGTH, encode_record};
use crate::event::{Call, MILLISECOND, Microseconds, Outcome, get_site, get_time, sleep_until};
use crate::layout::*;

const ROUND_PERIOD: Microseconds = 800 * MILLISECOND;
/// The mapping is removed at this time of a round, and its file is read without a pause around it.
const UNMAP_OFFSET: Microseconds = 40 * MILLISECOND;
const UNMAP_MARGIN: Microseconds = 5 * MILLISECOND;
/// The cause stays open until then, which is long enough for the effect to reach another site.
const CLOSE_OFFSET: Microseconds = 500 * MILLISECOND;
const POLL_INTERVAL: Microseconds = 50 * MILLISECOND;
/// Created before the cause is written. A ticket without its pending name is an effect.
const PENDING_EXTENSION: &str = "pending";
const TICKET_EXTENSION: &str = "ticket";
/// Tells an mtime that is an effect from that of a write.
const MTIME_NANOSECONDS: i64 = 7;

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Create,
    MakeDirectory,
    Symlink,
    Link,
    Rename,
    Unlink,
    Mtime,
    Commit,
}

const EFFECTS: [Effect; 8] = {
    use Effect::*;
    [Create, MakeDirectory, Symlink, Link, Rename, Unlink, Mtime, Commit]
};

pub fn prepare_files(root: &Path, mount: &str) -> Result<()> {
    fs::create_dir_all(root.join(get_publication_path(mount, NAMES_NAME)))?;
    for name in [CAUSE_NAME, EFFECT_NAME, MAPPED_NAME] {
        fs::write(root.join(get_publication_path(mount, name)), encode_record(INITIAL_RECORD_ID, MINIMUM_BODY_LENGTH))?;
    }
    Ok(())
}

pub fn run_publication_step(client: &mut Client) -> Result<()> {
    let round = wait_for_next_period(ROUND_PERIOD);
    let start = round * ROUND_PERIOD;
    if client.get_turn_index(round) == 0 {
        write_mapped_record(client, start)?;
        return publish_record(client, start);
    }
    let writer = select_writer(client, get_site(client.mount_name), round);
    sleep_until(start + UNMAP_OFFSET);
    while get_time() < start + UNMAP_OFFSET + UNMAP_MARGIN {
        client.read_file(&get_publication_path(writer, MAPPED_NAME))?;
    }
    while get_time() < start + CLOSE_OFFSET {
        let site = choose_site(client);
        let writer = select_writer(client, site, round);
        read_effects(client, writer)?;
        client.read_file(&get_publication_path(writer, CAUSE_NAME))?;
        sleep_until(get_time() + POLL_INTERVAL);
    }
    Ok(())
}

/// The mount of `site` whose turn index is 0.
fn select_writer<'a>(client: &Client<'a>, site: &str, round: i64) -> &'a str {
    let mounts = Vec::from_iter(client.mount_names.iter().filter(|name| get_site(name) == site));
    mounts[(-round).rem_euclid(mounts.len() as i64) as usize]
}

fn write_mapped_record(client: &mut Client, start: Microseconds) -> Result<()> {
    let (path, record_id) = (get_publication_path(client.mount_name, MAPPED_NAME), client.allocate_id());
    let record = encode_record(record_id, MINIMUM_BODY_LENGTH);
    let write = client.run_operation(&path, Call::Write(record_id), |calls, path| {
        let file = calls.run_call("open", || File::options().read(true).write(true).open(path))?;
        let mut mapping = map_file(calls, &file, record.len())?;
        calls.close_file(file)?;
        sleep_until(start + UNMAP_OFFSET);
        calls.run_call("read", || mapping.store_bytes(&record)).map(|()| Outcome::Done)
    });
    write.map(drop)
}

/// A mount that cannot reach a leader refuses the mapping with `ENODEV`, which is logged as `EIO`.
fn map_file(calls: &mut SystemCalls, file: &File, length: usize) -> Result<Mapping, Outcome> {
    let protection = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
    calls.run_call("mmap", || Mapping::new(file, length, protection).map_err(|_| nix::Error::EIO.into()))
}

fn publish_record(client: &mut Client, start: Microseconds) -> Result<()> {
    let (mount, record_id) = (client.mount_name, client.allocate_id());
    let effect = *EFFECTS.choose(&mut client.random).expect("the list has an effect");
    let (uses_mapping, record) = (client.random.random_bool(0.3), encode_record(record_id, MINIMUM_BODY_LENGTH));
    let get_path = |name| client.root.join(get_publication_path(mount, name));
    let name_path = get_path(NAMES_NAME).join(record_id.to_string());
    let mut open_cause = None;
    let publish =
        client.run_operation(&get_publication_path(mount, CAUSE_NAME), Call::Write(record_id), |calls, path| {
            remove_names(calls, &get_path(NAMES_NAME))?;
            let extensions: &[_] = match effect {
                Effect::Unlink => &[PENDING_EXTENSION, TICKET_EXTENSION],
                Effect::Link | Effect::Rename => &[PENDING_EXTENSION],
                _ => &[],
            };
            for extension in extensions {
                calls.run_call("open", || File::create_new(name_path.with_extension(extension)))?;
            }
            let cause = calls.run_call("open", || File::options().read(uses_mapping).write(true).open(path))?;
            let mut mapping = uses_mapping.then(|| map_file(calls, &cause, record.len())).transpose()?;
            match &mut mapping {
                Some(mapping) => calls.run_call("read", || mapping.store_bytes(&record))?,
                None => calls.run_call("write", || cause.write_all_at(&record, 0))?,
            }
            make_effect(calls, effect, record_id, &name_path, &get_path(EFFECT_NAME))?;
            open_cause = Some((cause, mapping));
            Ok(Outcome::Done)
        });
    sleep_until(start + CLOSE_OFFSET);
    drop(open_cause);
    publish.map(drop)
}

fn make_effect(
    calls: &mut SystemCalls,
    effect: Effect,
    record_id: u64,
    name: &Path,
    file: &Path,
) -> Result<(), Outcome> {
    let pending = name.with_extension(PENDING_EXTENSION);
    match effect {
        Effect::Create => calls.run_call("open", || File::create_new(name).map(drop)),
        Effect::MakeDirectory => calls.run_call("mkdir", || fs::create_dir(name)),
        Effect::Symlink => calls.run_call("symlink", || symlink(Path::new("..").join(CAUSE_NAME), name)),
        Effect::Link => calls.run_call("link", || fs::hard_link(pending, name)),
        Effect::Rename => calls.run_call("rename", || fs::rename(pending, name)),
        Effect::Unlink => calls.run_call("unlink", || fs::remove_file(pending)),
        Effect::Mtime => {
            let time = TimeSpec::new(record_id as i64, MTIME_NANOSECONDS);
            calls.run_call("utimensat", || Ok(utimensat(AT_FDCWD, file, &time, &time, UtimensatFlags::FollowSymlink)?))
        }
        Effect::Commit => {
            let file = calls.run_call("open", || File::options().write(true).open(file))?;
            let result =
                calls.run_call("write", || file.write_all_at(&encode_record(record_id, MINIMUM_BODY_LENGTH), 0));
            result.and(calls.close_file(file))
        }
    }
}

/// Removes each ticket before its pending name.
fn remove_names(calls: &mut SystemCalls, directory: &Path) -> Result<(), Outcome> {
    for name in list_names(calls, directory)?.iter().rev() {
        let path = directory.join(name);
        // An earlier removal with an unknown outcome can still take effect.
        let ignore_absence =
            |error: io::Error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) };
        let remove = || match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::IsADirectory => fs::remove_dir(&path),
            result => result,
        };
        calls.run_call("unlink", || remove().or_else(ignore_absence))?;
    }
    Ok(())
}

/// In ascending order.
fn list_names(calls: &mut SystemCalls, directory: &Path) -> Result<Vec<String>, Outcome> {
    let entries = calls.run_call("opendir", || fs::read_dir(directory))?;
    let read_names = || entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect();
    let mut names: Vec<String> = calls.run_call("readdir", read_names)?;
    names.sort();
    Ok(names)
}

/// Logs the record ids that the names, the mtime and the content of `writer` show.
fn read_effects(client: &Client, writer: &str) -> Result<()> {
    let to_outcome = |record_ids| Outcome::Content(Content::Records(record_ids));
    client.run_operation(&get_publication_path(writer, NAMES_NAME), Call::Read, |calls, path| {
        let names = list_names(calls, path)?;
        let parse_name = |name: &String| match name.split_once('.') {
            None => name.parse().ok(),
            Some((id, TICKET_EXTENSION)) if !names.contains(&format!("{id}.{PENDING_EXTENSION}")) => id.parse().ok(),
            Some(_) => None,
        };
        Ok(to_outcome(names.iter().filter_map(parse_name).collect()))
    })?;
    let path = get_publication_path(writer, EFFECT_NAME);
    client.run_operation(&path, Call::Read, |calls, path| {
        let metadata = calls.run_call("stat", || fs::metadata(path))?;
        Ok(to_outcome(Vec::from_iter((metadata.mtime_nsec() == MTIME_NANOSECONDS).then_some(metadata.mtime() as u64))))
    })?;
    client.read_file(&path).map(drop)
}
