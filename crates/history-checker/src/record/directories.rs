//! Pairs of directory calls that conflict, at the same instant: first inside each site, then across all sites.
//!
//! A path is not resolved atomically with its call, on a local disk either. So each call names its parent directory by
//! a handle, and a logged path consists of the parent's initial path and one name.

use std::collections::BTreeMap;
use std::fs::File;
use std::thread;

use anyhow::Result;
use nix::fcntl::{OFlag, openat, renameat};
use nix::sys::stat::{Mode, mkdirat};
use nix::unistd::{UnlinkatFlags, unlinkat};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::client::Client;
use super::workloads::create_round_random;
use crate::event::{Call, MILLISECOND, Microseconds, SECOND, get_site, get_time, sleep_until};
use crate::layout::{ALL_SITES, INITIAL_DIRECTORIES, UNIQUE_NAME_PREFIX, get_race_root, split_path};
use DirectoryCall::{CreateFileIn, Make, MakeIn, Move, Remove};

const ROUND_PERIOD: Microseconds = 2 * SECOND;
const SITE_RACE_OFFSET: Microseconds = 600 * MILLISECOND;
const CROSS_SITE_RACE_OFFSET: Microseconds = 1400 * MILLISECOND;
/// Handles are opened this long before a race.
const OPEN_LEAD_TIME: Microseconds = 600 * MILLISECOND;
/// A client takes part only if it has all handles this long before the race, because a later `open` could find a
/// directory that the race has moved there.
const OPEN_MARGIN: Microseconds = 150 * MILLISECOND;
const PAIR_COUNT: i64 = 4;
const PAIR_PERIOD: Microseconds = 80 * MILLISECOND;
const MAXIMUM_JITTER: Microseconds = 2 * MILLISECOND;

#[derive(Clone, Copy)]
enum DirectoryCall {
    Make(&'static str),
    Remove(&'static str),
    Move(&'static str, &'static str),
    /// Creates a directory with a unique name.
    MakeIn(&'static str),
    /// Creates a file with a unique name.
    CreateFileIn(&'static str),
}

const CONFLICTING_PAIRS: [[DirectoryCall; 2]; 17] = [
    [Move("a", "b/d/a"), Move("b", "a/c/b")],
    [Move("a", "b/a"), Move("b", "a/b")],
    [Move("a/c", "b/d/c"), Move("b/d", "a/c/d")],
    [Move("a", "b/d/a"), Move("b/d", "a/c/d")],
    [Move("a/c", "e"), Move("a/c", "b/e")],
    [Move("b/d", "b/e"), Move("b/d", "a/e")],
    [Move("a/c", "e"), Move("b/d", "e")],
    [Move("a/c", "b/d"), Move("b/d", "a/c/d")],
    [Move("a/c", "b/d"), CreateFileIn("b/d")],
    [Move("a/c", "e"), Make("e")],
    [Make("a/e"), Make("a/e")],
    [Remove("a/c"), Remove("a/c")],
    [Remove("a/c"), Make("a/c")],
    [Remove("a/c"), CreateFileIn("a/c")],
    [Remove("b/d"), MakeIn("b/d")],
    [Remove("b/d"), Move("a/c", "b/d/c")],
    [Remove("b/d"), Move("b/d", "a/d")],
];

/// `prepared_round` is the last round for which this client has created its directories.
pub fn run_directory_step(client: &mut Client, prepared_round: &mut i64) -> Result<()> {
    let round = get_time() / ROUND_PERIOD + 1;
    if std::mem::replace(prepared_round, round + 1) < round {
        prepare_round(client, round)?;
    }
    sleep_until(round * ROUND_PERIOD);
    // On a loaded machine, the preparation takes longer than the time before a race.
    let preparer = client.clone();
    thread::scope(|scope| {
        let preparation = scope.spawn(|| prepare_round(&preparer, round + 1));
        let (site_root, turn_index) = (get_race_root(get_site(client.mount_name), round), client.get_turn_index(round));
        run_race(client, &site_root, round * ROUND_PERIOD + SITE_RACE_OFFSET, turn_index % 2)?;
        let call_index = client.random.random_range(0..2);
        run_race(client, &get_race_root(ALL_SITES, round), round * ROUND_PERIOD + CROSS_SITE_RACE_OFFSET, call_index)?;
        preparation.join().expect("no thread panics")
    })
}

fn prepare_round(client: &Client, round: i64) -> Result<()> {
    if client.get_turn_index(round) == 0 {
        create_initial_directories(client, &get_race_root(get_site(client.mount_name), round))?;
    }
    if client.mount_names[round as usize % client.mount_names.len()] == client.mount_name {
        create_initial_directories(client, &get_race_root(ALL_SITES, round))?;
    }
    Ok(())
}

fn create_initial_directories(client: &Client, root: &str) -> Result<()> {
    for directory in INITIAL_DIRECTORIES {
        if !client.create_directory(&format!("{root}{directory}"))?.is_acknowledged() {
            break;
        }
    }
    Ok(())
}

/// Makes call `call_index` of some pairs, from `start` on. All clients of `root` select the same pairs.
fn run_race(client: &mut Client, root: &str, start: Microseconds, call_index: usize) -> Result<()> {
    sleep_until(start - OPEN_LEAD_TIME);
    let mut handles = BTreeMap::new();
    for directory in INITIAL_DIRECTORIES {
        match client.open_handle(&format!("{root}{directory}"), File::options().read(true))? {
            Some(handle) if get_time() < start - OPEN_MARGIN => handles.insert(directory, handle),
            _ => return Ok(()),
        };
    }
    let mut round_random = create_round_random(root);
    for pair_index in 0..PAIR_COUNT {
        let pair = CONFLICTING_PAIRS.choose(&mut round_random).expect("the list has a pair");
        sleep_until(start + pair_index * PAIR_PERIOD + client.random.random_range(0..MAXIMUM_JITTER));
        run_directory_call(client, root, &handles, pair[call_index])?;
    }
    // This file is missing at the end if the race has detached its directory from the tree.
    let directory = INITIAL_DIRECTORIES[1..].choose(&mut client.random).expect("the list has a directory");
    run_directory_call(client, root, &handles, CreateFileIn(directory))
}

fn run_directory_call(
    client: &mut Client,
    root: &str,
    handles: &BTreeMap<&str, File>,
    call: DirectoryCall,
) -> Result<()> {
    let relative_path = match call {
        Make(path) | Remove(path) | Move(path, _) => path.into(),
        MakeIn(parent) | CreateFileIn(parent) => format!("{parent}/{UNIQUE_NAME_PREFIX}{}", client.allocate_id()),
    };
    let (parent, name) = split_path(&relative_path);
    let (parent, path) = (&handles[parent], format!("{root}{relative_path}"));
    match call {
        Make(_) | MakeIn(_) => {
            client.run_single_call(&path, Call::MakeDirectory, "mkdir", |_| Ok(mkdirat(parent, name, Mode::S_IRWXU)?))
        }
        Remove(_) => client.run_single_call(&path, Call::RemoveDirectory, "rmdir", |_| {
            Ok(unlinkat(parent, name, UnlinkatFlags::RemoveDir)?)
        }),
        CreateFileIn(_) => client.run_single_call(&path, Call::Create, "open", |_| {
            Ok(openat(parent, name, OFlag::O_CREAT | OFlag::O_EXCL | OFlag::O_WRONLY, Mode::S_IRWXU).map(drop)?)
        }),
        Move(_, destination) => {
            let (new_parent, new_name) = split_path(destination);
            client.run_single_call(&path, Call::Rename(format!("{root}{destination}")), "rename", |_| {
                Ok(renameat(parent, name, &handles[new_parent], new_name)?)
            })
        }
    }
    .map(drop)
}
