//! The workloads. Clients that race derive their paths from the wall clock, so they need no channel between them.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use anyhow::Result;
use nix::errno::Errno;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use super::attributes::run_attribute_step;
use super::client::{Client, READ_BUFFER_LENGTH, WriteMode};
use super::directories::run_directory_step;
use super::flags::{run_flag_read_step, run_flag_write_step};
use super::handles::run_handle_step;
use super::jobs::run_job_step;
use super::publications::run_publication_step;
use super::revivals::run_revival_step;
use super::walk::walk_tree;
use crate::content::MINIMUM_BODY_LENGTH;
use crate::event::{Event, MILLISECOND, Microseconds, SECOND, Tree, Workload, get_site, get_time, sleep_until};
use crate::layout::*;

pub const WORKLOADS: [Workload; 13] = [
    Workload::Registers,
    Workload::Exclusive,
    Workload::Appends,
    Workload::Tokens,
    Workload::Races,
    Workload::Moves,
    Workload::FlagWrites,
    Workload::FlagReads,
    Workload::Revivals,
    Workload::Directories,
    Workload::Attributes,
    Workload::Publications,
    Workload::Jobs,
];

const APPEND_FILE_PERIOD: Microseconds = 10 * SECOND;
const RACE_PERIOD: Microseconds = 3 * SECOND;
/// The mean number of bytes that one client writes to large files per second. It bounds the disk use of a run.
const LARGE_WRITE_BYTE_RATE: f64 = 12_000.0;

pub fn run_workload(mut client: Client, interval: Microseconds, end: Microseconds) -> Result<()> {
    let (mut token_indexes, mut handles, mut prepared_round) = (BTreeMap::new(), BTreeMap::new(), 0);
    while get_time() < end {
        match client.workload {
            Workload::Registers => {
                run_register_step(&mut client, interval)?;
                run_handle_step(&mut client, &mut handles)?;
            }
            Workload::Exclusive => run_exclusive_step(&client)?,
            Workload::Appends => run_append_step(&mut client)?,
            Workload::Tokens => run_token_step(&mut client, &mut token_indexes)?,
            Workload::Races => run_race_step(&mut client)?,
            Workload::Moves => run_move_step(&mut client)?,
            Workload::FlagWrites => run_flag_write_step(&mut client)?,
            Workload::FlagReads => run_flag_read_step(&mut client)?,
            Workload::Revivals => run_revival_step(&mut client)?,
            Workload::Attributes => run_attribute_step(&client)?,
            Workload::Directories => run_directory_step(&mut client, &mut prepared_round)?,
            Workload::Publications => run_publication_step(&mut client)?,
            Workload::Jobs => run_job_step(&mut client)?,
        }
        sleep_until(get_time() + client.random.random_range(0..=2 * interval));
    }
    Ok(())
}

/// Waits for the start of the next period, and returns its number.
pub fn wait_for_next_period(period: Microseconds) -> i64 {
    let number = get_time() / period + 1;
    sleep_until(number * period);
    number
}

/// Returns a generator that gives the same values to all clients that pass the same `round_key`.
pub fn create_round_random(round_key: impl Hash) -> Pcg64 {
    Pcg64::seed_from_u64(BuildHasherDefault::<DefaultHasher>::new().hash_one(round_key))
}

pub fn choose_mount<'a>(client: &mut Client<'a>) -> &'a str {
    client.mount_names.choose(&mut client.random).expect("the list has a mount")
}

/// Returns the client's own site or a random one, with equal probability.
pub fn choose_site<'a>(client: &mut Client<'a>) -> &'a str {
    get_site(if client.random.random_bool(0.5) { client.mount_name } else { choose_mount(client) })
}

/// Reads the registers of random mounts, then writes one of its own, which makes that write depend on the reads.
fn run_register_step(client: &mut Client, interval: Microseconds) -> Result<()> {
    let styles = [(OVERWRITE_SUFFIX, WriteMode::Overwrite), (REPLACE_SUFFIX, WriteMode::Replace)];
    for _ in 0..4 {
        let path = get_register_path(choose_mount(client), styles[client.random.random_range(0..2)].0);
        client.read_file(&path)?;
    }
    let large_length = READ_BUFFER_LENGTH * 3 / 4;
    let large_probability = LARGE_WRITE_BYTE_RATE * (interval as f64 / SECOND as f64) / (large_length / 2) as f64;
    let maximum_length = if client.random.random_bool(large_probability.min(1.0)) { large_length } else { 512 };
    // With an odd length the file never ends at a page boundary, so a complete `read` is never followed by another.
    let body_length = client.random.random_range(MINIMUM_BODY_LENGTH..maximum_length) | 1;
    let (suffix, mode) = styles[client.random.random_range(0..2)];
    client.write_record(&get_register_path(client.mount_name, suffix), mode, body_length).map(drop)
}

/// All mounts of a site create the same name at the same time.
fn run_exclusive_step(client: &Client) -> Result<()> {
    let number = wait_for_next_period(SECOND);
    client.create_file(&format!("exclusive/{}/{number}", get_site(client.mount_name))).map(drop)
}

/// All mounts of a site append to the same file, and all sites read it.
fn run_append_step(client: &mut Client) -> Result<()> {
    let number = get_time() / APPEND_FILE_PERIOD;
    let get_path = |site: &str| format!("appends/{site}.{number}");
    client.write_record(&get_path(get_site(client.mount_name)), WriteMode::AppendOrCreate, MINIMUM_BODY_LENGTH)?;
    let site = choose_site(client);
    client.read_file(&get_path(site)).map(drop)
}

/// The mounts of a site rename its token from one index to the next, and all sites search for it in the same order.
fn run_token_step<'a>(client: &mut Client<'a>, token_indexes: &mut BTreeMap<&'a str, u64>) -> Result<()> {
    let site = choose_site(client);
    let index = token_indexes.entry(site).or_default();
    // The search is bounded, so that it ends even if the token is lost.
    for _ in 0..100 {
        match client.look_up_path(&get_token_path(site, *index))?.get_errno() {
            Some(Errno::ENOENT) => *index += 1,
            Some(_) => break,
            None => {
                if let Some(previous_index) = index.checked_sub(1) {
                    client.look_up_path(&get_token_path(site, previous_index))?;
                }
                if site == get_site(client.mount_name) {
                    wait_for_next_period(100 * MILLISECOND);
                    client.rename_path(&get_token_path(site, *index), &get_token_path(site, *index + 1))?;
                }
                break;
            }
        }
    }
    Ok(())
}

/// In each round, one mount deletes a file while the others append to it, and all append to a second file and create a
/// third. Every edit is an append, so each acknowledged record must be in some version at the end.
fn run_race_step(client: &mut Client) -> Result<()> {
    let round = wait_for_next_period(RACE_PERIOD);
    let get_path = |round: i64, suffix: &str| format!("races/{round}.{suffix}");
    let deleting_mount = &client.mount_names[round as usize % client.mount_names.len()];
    if deleting_mount == client.mount_name {
        client.unlink_file(&get_path(round, DELETE_SUFFIX))?;
        client.create_file(&get_path(round + 2, DELETE_SUFFIX))?;
        client.create_file(&get_path(round + 2, EDIT_SUFFIX))?;
    } else if round % 3 != 0 && get_site(deleting_mount) != get_site(client.mount_name) {
        sleep_until(get_time() + client.random.random_range(0..150 * MILLISECOND));
        client.write_record(&get_path(round, DELETE_SUFFIX), WriteMode::Append, MINIMUM_BODY_LENGTH)?;
    }
    for (suffix, mode) in [(EDIT_SUFFIX, WriteMode::Append), (CLASH_SUFFIX, WriteMode::CreateNew)] {
        if client.random.random_bool(0.5) {
            client.write_record(&get_path(round, suffix), mode, MINIMUM_BODY_LENGTH)?;
        }
    }
    Ok(())
}

/// All sites move a few directories into each other at the same time, which forms cycles, and walk the result.
fn run_move_step(client: &mut Client) -> Result<()> {
    let number = wait_for_next_period(SECOND);
    let time = get_time();
    // A walk that overlaps a move or an outage fails or differs from the next one, and proves nothing.
    let Ok(entries) = walk_tree(&client.root, MOVES_DIRECTORY) else { return Ok(()) };
    if number % 3 != 0 {
        if walk_tree(&client.root, MOVES_DIRECTORY).is_ok_and(|second_entries| second_entries == entries) {
            client.writer.write_event(&Event::StableWalk(Tree { mount: client.mount_name.into(), time, entries }))?;
        }
    } else if let [source, parent] = entries.sample(&mut client.random, 2).collect::<Vec<_>>()[..]
        && let Some(index) = parse_moved_directory_index(&source.path)
        && !parent.path.starts_with(&source.path)
    {
        let name = get_moved_directory_name(index, client.allocate_id());
        client.rename_path(&source.path, &format!("{}/{name}", parent.path))?;
    }
    Ok(())
}
