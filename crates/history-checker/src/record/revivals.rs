//! The mounts of a site hold a file open while another site deletes it, and then append to it.

use std::fs::{self, File};
use std::io::Write;

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::client::{Client, WriteMode};
use super::workloads::{create_round_random, wait_for_next_period};
use crate::content::{MINIMUM_BODY_LENGTH, encode_record};
use crate::event::{Call, MILLISECOND, Microseconds, Outcome, SECOND, get_site, get_time, sleep_until};
use crate::layout::{get_revival_directory, get_revival_path};

const ROUND_PERIOD: Microseconds = 2 * SECOND;
const UNLINK_OFFSET: Microseconds = 900 * MILLISECOND;
/// The first append follows the unlink by one of these: before the delete arrives, about then, or after it.
const APPEND_DELAYS_MS: [i64; 6] = [60, 100, 150, 250, 400, 600];
/// In one of [`PURGE_ROUND_INTERVAL`] rounds, the delay is long enough for the record of the deleted file to be purged.
const PURGE_DELAY: Microseconds = 10 * SECOND;
const PURGE_ROUND_INTERVAL: i64 = 21;
const APPEND_COUNT: usize = 3;
/// In some rounds a third site appends too, up to this long after the unlink.
const THIRD_SITE_JITTER: Microseconds = 200 * MILLISECOND;
/// All holders but the first then wait this long, so that the third site's edit can arrive between their first appends.
const THIRD_SITE_ARRIVAL_DELAY: Microseconds = 650 * MILLISECOND;

pub fn run_revival_step(client: &mut Client) -> Result<()> {
    let round = wait_for_next_period(ROUND_PERIOD);
    let round_start = round * ROUND_PERIOD;
    let mut round_random = create_round_random(round);
    let (has_early_append, removes_directory) = (round_random.random_bool(0.3), round_random.random_bool(0.4));
    let short_delay = APPEND_DELAYS_MS.choose(&mut round_random).expect("the list has a delay") * MILLISECOND;
    let append_delay = if round % PURGE_ROUND_INTERVAL == 0 { PURGE_DELAY } else { short_delay };

    let third_site_path = select_remote_site(client, round + 1)
        .filter(|_| round_random.random_bool(0.3))
        .map(|remote_site| get_revival_path(remote_site, round));

    let site = get_site(client.mount_name);
    let path = get_revival_path(site, round);
    let is_first_mount = client.get_turn_index(round) == 0;
    if is_first_mount && client.create_directory(&get_revival_directory(site, round + 1))?.is_acknowledged() {
        client.write_record(&get_revival_path(site, round + 1), WriteMode::Replace, MINIMUM_BODY_LENGTH)?;
    }
    let mut file = client.open_handle(&path, File::options().append(true))?;
    if has_early_append {
        append_record(client, &path, &mut file)?;
    }
    sleep_until(round_start + UNLINK_OFFSET);
    if is_first_mount && let Some(remote_site) = select_remote_site(client, round) {
        let unlink = client.unlink_file(&get_revival_path(remote_site, round))?;
        if unlink.is_acknowledged() && removes_directory {
            let directory = get_revival_directory(remote_site, round);
            client.run_single_call(&directory, Call::RemoveDirectory, "rmdir", |path| fs::remove_dir(path))?;
        }
    }
    if !is_first_mount && let Some(remote_path) = &third_site_path {
        let mut remote_file = client.open_handle(remote_path, File::options().append(true))?;
        sleep_until(get_time() + client.random.random_range(0..THIRD_SITE_JITTER));
        append_record(client, remote_path, &mut remote_file)?;
        sleep_until(round_start + UNLINK_OFFSET + THIRD_SITE_ARRIVAL_DELAY);
    }
    sleep_until(round_start + UNLINK_OFFSET + append_delay);
    for _ in 0..APPEND_COUNT {
        append_record(client, &path, &mut file)?;
        if file.is_some() && client.random.random_bool(0.3) {
            client.read_file(&path)?;
        }
    }
    Ok(())
}

/// Returns the site whose file the client's site deletes in `round`. No two sites get the same one.
fn select_remote_site<'a>(client: &Client<'a>, round: i64) -> Option<&'a str> {
    let mut sites: Vec<_> = client.mount_names.iter().map(|name| get_site(name)).collect();
    sites.sort_unstable();
    sites.dedup();
    let index = sites.iter().position(|site| *site == get_site(client.mount_name))?;
    Some(sites[(index + 1 + (round as usize).checked_rem(sites.len() - 1)?) % sites.len()])
}

/// Appends and saves one record if `handle` is open, and closes it after a failure.
fn append_record(client: &mut Client, path: &str, handle: &mut Option<File>) -> Result<()> {
    let Some(file) = handle else { return Ok(()) };
    let record_id = client.allocate_id();
    let append = client.run_operation(path, Call::Write(record_id), |calls, _| {
        calls.run_call("write", || file.write_all(&encode_record(record_id, MINIMUM_BODY_LENGTH)))?;
        calls.run_call("fsync", || file.sync_all()).map(|()| Outcome::Done)
    })?;
    handle.take_if(|_| !append.is_acknowledged());
    Ok(())
}
