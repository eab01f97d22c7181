//! The files of a database, and the atomic replacement of its state.
//!
//! | File | Content |
//! |---|---|
//! | `manifest` | the format version as a little-endian `u32`, the encoded [`Manifest`], checksum |
//! | `N.run` | see `run` |
//! | `N.damaged` | empty; the table of shard `N` is corrupt |
//! | `N.unreadable` | empty; the device has failed a read of that table, so each later process verifies it until that succeeds |
//!
//! A run file is durable before a manifest refers to it, and is deleted only after a durable manifest has ceased to.
//! Neither its name nor its inode is reused, so a file-by-file copy of an open database has each run of its manifest either
//! unchanged, or incomplete and therefore damaged.
//!
//! A damaged table reads as empty. Its runs stay on the disk until a checkpoint clears it, which its owner does only once
//! it has a source for the rows. A table that the device cannot read counts as damaged only in that process. The outage of a device is no damage, because it can hit all replicas: the engine then does not open.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, io};

use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime::disk::{Disk, File};
use pandofs_types::ShardId;
use serde::{Deserialize, Serialize};

use crate::lsm::checksum::{append_checksum, create_corruption_error, is_damage, is_device_error, verify_checksum};
use crate::lsm::engine::LsmOptions;
use crate::lsm::family::Family;
use crate::lsm::history_view::{Installation, StampSummary};
use crate::lsm::run::Run;
use crate::lsm::run_writer::NewRun;
use crate::lsm::tables::{DamagedTable, Tables};
use crate::{DiscardedRanges, EngineReader, RETENTION_KEY, Retention};

const VERSION: u32 = 2;
/// It lacks [`Manifest::installations`].
const FIRST_VERSION: u32 = 1;
/// An empty file of release 0.1.0.
const LOCK_NAME: &str = "lock";
const MANIFEST_NAME: &str = "manifest";
const STAGING_NAME: &str = "manifest.new";
const VERIFICATION_STEP_BYTES: u64 = 4 << 20;

/// The stored form of [`Tables`].
#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    run_ids: BTreeMap<Family, Vec<RunId>>,
    discarded: BTreeMap<ShardId, DiscardedRanges>,
    /// For the installed files that a history family lists.
    installations: BTreeMap<RunId, Installation>,
}

/// It displays as the name of the file.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RunId(u64);

impl RunId {
    fn parse(file_name: &str) -> Option<Self> {
        file_name.strip_suffix(".run")?.parse().ok().map(Self)
    }

    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}.run", self.0)
    }
}

fn get_marker_name(shard: ShardId) -> String {
    format!("{}.damaged", shard.0)
}

fn get_unreadable_marker_name(shard: ShardId) -> String {
    format!("{}.unreadable", shard.0)
}

/// The result is not [`is_damage`].
fn create_manifest_error(cause: io::Error) -> io::Error {
    io::Error::other(format!("the disk cannot read the file {MANIFEST_NAME}: {cause}"))
}

fn verify_run(run: &Run) -> io::Result<()> {
    let mut next_block = Some(0);
    while let Some(block_index) = next_block {
        next_block = run.verify_blocks(block_index, VERIFICATION_STEP_BYTES)?;
    }
    Ok(())
}

/// Deletes an unfinished file when it is dropped, so that a failed write does not keep a full disk full.
pub(crate) struct FileGuard {
    pub id: RunId,
    disk: Option<Arc<dyn Disk>>,
}

impl Drop for FileGuard {
    fn drop(&mut self) {
        self.disk.iter().for_each(|disk| remove_file(&**disk, &self.id.to_string()));
    }
}

/// The files of a commit.
#[derive(Default)]
pub(crate) struct NewRuns(Vec<(Arc<Run>, FileGuard)>);

impl NewRuns {
    pub fn add_run(&mut self, NewRun { run, guard }: NewRun) -> Arc<Run> {
        let run = Arc::new(run);
        self.0.push((run.clone(), guard));
        run
    }
}

/// A failure only causes waste at the next start.
fn remove_file(disk: &dyn Disk, name: &str) {
    if let Err(error) = disk.remove_file(name) {
        tracing::warn!("cannot delete {name}: {error}");
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread of the engine has panicked")
}

pub(crate) struct Directory {
    disk: Arc<dyn Disk>,
    restart_process: fn(),
    next_run_id: AtomicU64,
    tables: Mutex<Arc<Tables>>,
    /// Held during a commit, so that reads do not wait for the disk.
    commit_lock: Mutex<()>,
}

impl Directory {
    /// Creates an empty database if `disk` has none, and deletes what a crash has left.
    pub fn open(disk: Arc<dyn Disk>, options: &LsmOptions) -> io::Result<Self> {
        let names = BTreeSet::from_iter(disk.list_files()?);
        let mut run_ids: BTreeSet<_> = names.iter().filter_map(|name| RunId::parse(name)).collect();
        let directory = Self {
            disk,
            restart_process: options.restart_process,
            next_run_id: AtomicU64::new(options.min_run_id),
            tables: Mutex::default(),
            commit_lock: Mutex::default(),
        };
        if names.iter().all(|name| [LOCK_NAME, STAGING_NAME].contains(&name.as_str())) {
            directory.replace_manifest(&Tables::default())?;
        }
        let manifest = match directory.load_manifest() {
            Err(error) if is_device_error(&error) => return Err(create_manifest_error(error)),
            Err(error) if is_damage(&error) => {
                options.shards.iter().try_for_each(|&shard| directory.mark_damaged(shard, &error))?;
                directory.replace_manifest(&Tables::default())?;
                Manifest::default()
            }
            result => result?,
        };
        let last_id = manifest.run_ids.values().flatten().chain(&run_ids).max();
        directory.next_run_id.fetch_max(last_id.map_or(0, |id| id.0 + 1), Ordering::Relaxed);
        manifest.run_ids.values().flatten().for_each(|id| _ = run_ids.remove(id));
        let tables = directory.load_tables(manifest, &options.shards)?;
        // The previous process may have been killed between renaming the manifest and making that durable.
        directory.disk.sync_directory()?;
        run_ids.into_iter().for_each(|id| remove_file(&*directory.disk, &id.to_string()));
        *lock(&directory.tables) = Arc::new(tables);
        Ok(directory)
    }

    /// A missing file is created empty, and so is corrupt.
    fn load_manifest(&self) -> io::Result<Manifest> {
        let file = self.disk.open_file(MANIFEST_NAME)?;
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_at(&mut bytes, 0)?;
        decode_manifest(&bytes)
    }

    fn load_tables(&self, manifest: Manifest, shards: &[ShardId]) -> io::Result<Tables> {
        let Manifest { run_ids, discarded, installations } = manifest;
        let mut tables = Tables { discarded, ..Tables::default() };
        let (names, mut unreadable_shards) = (BTreeSet::from_iter(self.disk.list_files()?), BTreeSet::new());
        for (&family, ids) in &run_ids {
            // The family of the rows precedes that of their history.
            let row_runs = tables.get_runs(Family { keys: family.keys.get_row_family(), ..family });
            let load_run = |id: &RunId| {
                let run = match row_runs.iter().find(|run| run.id == *id) {
                    Some(run) => run.clone(),
                    None => self.read_beside_manifest(|| {
                        let run = Run::load(*id, self.disk.open_file(&id.to_string())?)?;
                        if names.contains(&get_unreadable_marker_name(family.shard)) {
                            verify_run(&run)?;
                        }
                        Ok(Arc::new(run))
                    })?,
                };
                let view = match installations.get(id) {
                    _ if !family.keys.has_history_tags() => None,
                    Some(installation) => installation.create_view(&run),
                    None => StampSummary::create_view(&run),
                };
                Ok(view.map_or(run, Arc::new))
            };
            match ids.iter().map(load_run).collect() {
                Err(error) if is_device_error(&error) => {
                    self.mark_unreadable(family.shard, &error)?;
                    unreadable_shards.insert(family.shard);
                }
                Err(error) if is_damage(&error) => self.mark_damaged(family.shard, &error)?,
                runs => _ = tables.runs.insert(family, runs?),
            }
        }
        let verified_shards = shards.iter().copied().filter(|shard| !unreadable_shards.contains(shard));
        verified_shards
            .map(get_unreadable_marker_name)
            .filter(|name| names.contains(name))
            .for_each(|name| remove_file(&*self.disk, &name));
        let names = BTreeSet::from_iter(self.disk.list_files()?);
        let shards = shards.iter().copied().chain(run_ids.keys().map(|family| family.shard));
        let is_damaged =
            |shard: &ShardId| unreadable_shards.contains(shard) || names.contains(&get_marker_name(*shard));
        for shard in BTreeSet::from_iter(shards.filter(is_damaged)) {
            let families = run_ids.iter().filter(|(family, _)| family.shard == shard);
            let ids = families.clone().flat_map(|(_, ids)| ids);
            let table = DamagedTable {
                run_ids: families.map(|(&family, ids)| (family, ids.clone())).collect(),
                discarded: tables.discarded.get(&shard).cloned(),
                installations: ids.filter_map(|id| Some((*id, *installations.get(id)?))).collect(),
            };
            tables.clear_table(shard);
            tables.damaged.insert(shard, table);
        }
        Ok(tables)
    }

    /// Passes on an error of the device only if it repeats between two reads of the manifest from that device.
    fn read_beside_manifest<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let check_device = || self.disk.open_file(MANIFEST_NAME)?.read_uncached_at(1, 0);
        match read() {
            Err(error) if is_device_error(&error) => {
                check_device().map_err(create_manifest_error)?;
                read().or_else(|error| check_device().map_err(create_manifest_error).and(Err(error)))
            }
            result => result,
        }
    }

    fn mark_unreadable(&self, shard: ShardId, cause: &io::Error) -> io::Result<()> {
        tracing::error!("table {} is unreadable, and will be verified: {cause}", shard.0);
        self.disk.open_file(&get_unreadable_marker_name(shard))?;
        self.disk.sync_directory()
    }

    fn mark_damaged(&self, shard: ShardId, cause: &io::Error) -> io::Result<()> {
        tracing::error!("table {} is damaged, and will be rebuilt: {cause}", shard.0);
        self.disk.open_file(&get_marker_name(shard))?;
        self.disk.sync_directory()
    }

    /// If `error` is damage to the table of `shard`, records that durably and restarts the process. Otherwise, or if the
    /// restart fails, it returns `error`.
    pub fn handle_read_error(&self, shard: ShardId, error: io::Error) -> io::Error {
        if is_damage(&error) {
            // Without the marker, the next process finds the damage again.
            let mark = if is_device_error(&error) { Self::mark_unreadable } else { Self::mark_damaged };
            if let Err(cause) = mark(self, shard, &error) {
                tracing::error!("cannot record the damage of table {}: {cause}", shard.0);
            }
            (self.restart_process)();
        }
        error
    }

    /// The retention of `shard` in `tables`.
    pub fn load_retention(&self, tables: &Tables, shard: ShardId) -> io::Result<Retention> {
        let value = tables.get(shard, RETENTION_KEY).map_err(|error| self.handle_read_error(shard, error))?;
        Ok(Retention::decode_row(value.as_deref()))
    }

    pub fn get_tables(&self) -> Arc<Tables> {
        lock(&self.tables).clone()
    }

    /// A disk that does not tell has no limit.
    pub fn get_available_bytes(&self) -> u64 {
        self.disk.get_usage().map_or(u64::MAX, |usage| usage.available_bytes)
    }

    pub fn create_run_file(&self) -> io::Result<(Arc<dyn File>, FileGuard)> {
        let id = RunId(self.next_run_id.fetch_add(1, Ordering::Relaxed));
        Ok((self.disk.open_file(&id.to_string())?, FileGuard { id, disk: Some(self.disk.clone()) }))
    }

    /// Atomically and durably applies `edit`, which can add `new_runs`. After an error,
    /// readers see the previous state, and recovery sees either state.
    pub fn commit(&self, NewRuns(mut new_runs): NewRuns, edit: impl FnOnce(&mut Tables)) -> io::Result<()> {
        new_runs.iter().try_for_each(|(run, _)| run.file.sync_data())?;
        let commit_guard = lock(&self.commit_lock);
        let mut tables = Tables::clone(&self.get_tables());
        edit(&mut tables);
        tables.runs.retain(|_, runs| !runs.is_empty());
        self.replace_manifest(&tables)?;
        let live_ids: BTreeSet<_> = tables.iter_runs().map(|run| run.id).collect();
        new_runs.iter_mut().filter(|(run, _)| live_ids.contains(&run.id)).for_each(|(_, guard)| guard.disk = None);
        self.disk.sync_directory()?;
        let previous = self.get_tables();
        let repaired = Vec::from_iter(previous.damaged.iter().filter(|(shard, _)| !tables.damaged.contains_key(shard)));
        repaired.iter().try_for_each(|&(&shard, _)| self.remove_marker(shard))?;
        *lock(&self.tables) = Arc::new(tables);
        drop(commit_guard);
        // A snapshot keeps reading a deleted run through its open file.
        let replaced_ids = previous.iter_runs().map(|run| &run.id).filter(|id| !live_ids.contains(id));
        let repaired_ids = repaired.iter().flat_map(|(_, table)| table.run_ids.values().flatten());
        BTreeSet::from_iter(replaced_ids.chain(repaired_ids))
            .iter()
            .for_each(|id| remove_file(&*self.disk, &id.to_string()));
        Ok(())
    }

    /// A marker that outlived its checkpoint would make the next process discard the rebuilt table.
    fn remove_marker(&self, shard: ShardId) -> io::Result<()> {
        match self.disk.remove_file(&get_marker_name(shard)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.disk.sync_directory(),
        }
    }

    fn replace_manifest(&self, tables: &Tables) -> io::Result<()> {
        let file = self.disk.open_file(STAGING_NAME)?;
        file.set_length(0)?;
        file.write_at(&encode_manifest(tables), 0)?;
        file.sync_data()?;
        self.disk.sync_directory()?;
        self.disk.rename_file(STAGING_NAME, MANIFEST_NAME)
    }
}

fn encode_manifest(tables: &Tables) -> Vec<u8> {
    let list_ids = |runs: &[Arc<Run>]| runs.iter().map(|run| run.id).collect();
    let run_ids = tables.runs.iter().map(|(&family, runs)| (family, list_ids(runs)));
    let installations =
        tables.iter_runs().filter_map(|run| Some((run.id, run.history_view.as_ref()?.get_installation()?))).collect();
    let mut manifest = Manifest { run_ids: run_ids.collect(), discarded: tables.discarded.clone(), installations };
    for (shard, DamagedTable { run_ids, discarded, installations }) in tables.damaged.clone() {
        manifest.run_ids.extend(run_ids);
        manifest.discarded.extend(discarded.map(|ranges| (shard, ranges)));
        manifest.installations.extend(installations);
    }
    let mut bytes = [&VERSION.to_le_bytes()[..], &encode(&manifest)].concat();
    append_checksum(&mut bytes, 0);
    bytes
}

fn decode_manifest(bytes: &[u8]) -> io::Result<Manifest> {
    let corrupt = || create_corruption_error("the manifest");
    let (version, body) = verify_checksum(bytes).and_then(<[u8]>::split_first_chunk).ok_or_else(corrupt)?;
    match u32::from_le_bytes(*version) {
        VERSION => decode(body).map_err(|_| corrupt()),
        FIRST_VERSION => {
            let (run_ids, discarded) = decode(body).map_err(|_| corrupt())?;
            Ok(Manifest { run_ids, discarded, ..Manifest::default() })
        }
        version => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "the manifest has format version {version}, but this release supports only versions up to {VERSION}"
            ),
        )),
    }
}
