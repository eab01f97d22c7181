//! The clients: they prepare the tree, run the workloads on mounts, and read the tree back.
//!
//! A process that runs workloads must not start child processes. A child would close its copies of the open files,
//! and each `close` saves a file's edits, complete or not.

mod attributes;
mod client;
mod directories;
mod flags;
mod handles;
mod jobs;
mod mapping;
mod publications;
mod revivals;
mod walk;
mod workloads;

use std::collections::BTreeSet;
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use crate::content::{MINIMUM_BODY_LENGTH, encode_record};
use crate::event::{
    Event, EventWriter, Microseconds, ReadBack, SECOND, Tree, Workload, get_site, get_time, sleep_until,
};
use crate::layout::*;
use crate::parallel::map_in_parallel;
use client::Client;

const PREPARATION_TIMEOUT: Microseconds = 60 * SECOND;
const OBSERVER_SUFFIX: &str = "-observer";

/// A mount, given as `SITE-INDEX=MOUNTPOINT`. With the index `observer` it only polls flags, and needs no preparation.
#[derive(Clone)]
pub struct Mount {
    pub name: String,
    pub mount_point: PathBuf,
}

impl Mount {
    pub fn create_observer(site: &str, parent_directory: &Path) -> Self {
        let name = format!("{site}{OBSERVER_SUFFIX}");
        Self { mount_point: parent_directory.join(&name), name }
    }

    fn is_observer(&self) -> bool {
        self.name.ends_with(OBSERVER_SUFFIX)
    }
}

impl FromStr for Mount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('=').filter(|(name, _)| name.contains('-'));
        let (name, mount_point) = parts.ok_or("expected SITE-INDEX=MOUNTPOINT, such as austin-0=/mnt/pandofs")?;
        Ok(Self { name: name.into(), mount_point: mount_point.into() })
    }
}

/// Creates the initial tree for the mounts named `mount_names`, through one mount.
pub fn prepare_tree(mount_point: &Path, mount_names: &[String]) -> Result<()> {
    let root = mount_point.join(ROOT_DIRECTORY);
    fs::create_dir(&root).with_context(|| format!("cannot create {}", root.display()))?;
    for directory in
        ["registers", "staging", "appends", "tokens/0", "tokens/1", "races", "revivals", "directories", "jobs"]
    {
        fs::create_dir_all(root.join(directory))?;
    }
    fs::create_dir_all(root.join(LISTED_DIRECTORY))?;
    for round in 0..ACCESS_FILE_COUNT {
        fs::write(root.join(get_access_path(round)), "")?;
    }
    for index in 0..MOVED_DIRECTORY_COUNT {
        fs::create_dir_all(root.join(MOVES_DIRECTORY).join(get_moved_directory_name(index, 0)))?;
    }
    for site in mount_names.iter().map(|name| get_site(name)).collect::<BTreeSet<_>>() {
        fs::create_dir_all(root.join("exclusive").join(site))?;
        fs::create_dir_all(root.join("flags").join(site))?;
        fs::write(root.join(get_token_path(site, 0)), "")?;
    }
    for name in mount_names {
        fs::write(
            root.join(get_register_path(name, UPDATE_SUFFIX)),
            encode_record(INITIAL_RECORD_ID, UPDATE_BODY_LENGTH),
        )?;
        publications::prepare_files(&root, name)?;
        for suffix in [OVERWRITE_SUFFIX, REPLACE_SUFFIX] {
            fs::write(
                root.join(get_register_path(name, suffix)),
                encode_record(INITIAL_RECORD_ID, MINIMUM_BODY_LENGTH),
            )?;
        }
    }
    let staging_path = root.join("staging").join(MOUNT_LIST_FILE);
    fs::write(&staging_path, mount_names.join("\n"))?;
    Ok(fs::rename(staging_path, root.join(MOUNT_LIST_FILE))?)
}

/// Waits until the prepared tree is visible at `mount`, and returns the names of all mounts.
pub fn wait_for_mount_names(mount: &Mount) -> Result<Vec<String>> {
    let path = mount.mount_point.join(ROOT_DIRECTORY).join(MOUNT_LIST_FILE);
    let deadline = get_time() + PREPARATION_TIMEOUT;
    while !path.exists() && get_time() < deadline {
        sleep_until(get_time() + SECOND / 10);
    }
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}; run `prepare`", path.display()))?;
    let names: Vec<String> = text.lines().map(String::from).collect();
    ensure!(
        mount.is_observer() || names.contains(&mount.name),
        "mount {} is not among the prepared mounts {names:?}",
        mount.name
    );
    Ok(names)
}

/// Runs either the register workload or all others until `end`. `interval` is the mean delay between two steps of a client.
pub fn record_workloads(
    mount: &Mount,
    is_for_registers: bool,
    output_directory: &Path,
    seed: u64,
    interval: Microseconds,
    end: Microseconds,
) -> Result<()> {
    let mount_names = wait_for_mount_names(mount)?;
    let prefix = if is_for_registers { "record-registers" } else { "record" };
    let writer = EventWriter::create(output_directory, &format!("{prefix}-{}", mount.name))?;
    let mut workloads = if mount.is_observer() { vec![Workload::FlagReads] } else { workloads::WORKLOADS.into() };
    workloads.retain(|&workload| (workload == Workload::Registers) == is_for_registers);
    let run_workload = |&workload: &Workload| {
        workloads::run_workload(Client::new(mount, &mount_names, workload, &writer, seed), interval, end)
    };
    map_in_parallel(&workloads, run_workload).map(drop)
}

/// Walks the whole tree at each mount repeatedly, until `end` or until all mounts of the cluster show the same tree.
pub fn read_back_trees(mounts: &[Mount], output_directory: &Path, end: Microseconds) -> Result<()> {
    let has_all_mounts =
        wait_for_mount_names(&mounts[0])?.len() == mounts.iter().filter(|mount| !mount.is_observer()).count();
    let writer = EventWriter::create(output_directory, &format!("read-back-{}", mounts[0].name))?;
    loop {
        let is_last_round = get_time() >= end;
        let trees = map_in_parallel(mounts, |mount| read_back_tree(mount, &writer))?;
        let trees: Vec<Tree> = trees.into_iter().flatten().collect();
        let is_converged = trees.len() == mounts.len() && trees.iter().all(|tree| tree.entries == trees[0].entries);
        if is_last_round || (has_all_mounts && is_converged) {
            return trees.into_iter().try_for_each(|tree| writer.write_event(&Event::FinalTree(tree)));
        }
        sleep_until(get_time() + SECOND / 2);
    }
}

/// Logs one walk, and returns its tree unless it failed.
fn read_back_tree(mount: &Mount, writer: &EventWriter) -> Result<Option<Tree>> {
    let start = get_time();
    let entries = walk::walk_tree(&mount.mount_point.join(ROOT_DIRECTORY), "");
    let digest = entries.as_ref().map_err(|error| format!("{error:#}")).map(|entries| {
        let mut hasher = DefaultHasher::new();
        entries.hash(&mut hasher);
        hasher.finish()
    });
    writer.write_event(&Event::ReadBack(ReadBack { mount: mount.name.clone(), start, end: get_time(), digest }))?;
    Ok(entries.ok().map(|entries| Tree { mount: mount.name.clone(), time: start, entries }))
}
