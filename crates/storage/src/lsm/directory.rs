//! The files of a database, and the atomic replacement of its state.
//!
//! | File | Content |
//! |---|---|
//! | `lock` | empty; locked while the database is open |
//! | `manifest` | the format version as a little-endian `u32`, the encoded [`Manifest`], checksum |
//! | `N.run` | see `run`; or empty, as a spare |
//!
//! A run file is durable before a manifest refers to it, and is emptied only after a durable manifest has ceased to.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, mem};

use crate::DiscardedRanges;
use pandofs_runtime::codec::{decode, encode};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::lsm::checksum::{append_checksum, create_corruption_error, verify_checksum};
use crate::lsm::run::Run;
use crate::lsm::run_writer::NewRun;
use crate::lsm::tables::{Family, Tables};

const VERSION: u32 = 1;
const LOCK_NAME: &str = "lock";
const MANIFEST_NAME: &str = "manifest";
const STAGING_NAME: &str = "manifest.new";

/// The stored form of [`Tables`].
#[derive(Serialize, Deserialize)]
struct Manifest {
    run_ids: BTreeMap<Family, Vec<RunId>>,
    discarded: BTreeMap<ShardId, DiscardedRanges>,
}

/// It displays as the name of the file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RunId(u64);

impl RunId {
    fn parse(file_name: &str) -> Option<Self> {
        file_name.strip_suffix(".run")?.parse().ok().map(Self)
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}.run", self.0)
    }
}

/// Deletes an unfinished file when it is dropped, so that a failed write does not keep a full disk full.
pub(crate) struct FileGuard {
    pub id: RunId,
    path: Option<PathBuf>,
}

impl Drop for FileGuard {
    fn drop(&mut self) {
        self.path.iter().for_each(|path| remove_file(path));
    }
}

/// The emptied files of replaced runs. New runs reuse them, because ext4 without a journal searches past all recently
/// deleted inodes when it creates a file, which can take milliseconds.
#[derive(Clone, Default)]
pub(crate) struct SpareFiles(Arc<Mutex<Vec<RunId>>>);

impl SpareFiles {
    /// A failure only wastes space until the next start.
    pub fn add_file(&self, id: RunId, file: &File) {
        match file.set_len(0) {
            Ok(()) => lock(&self.0).push(id),
            Err(error) => tracing::warn!("cannot truncate {id}: {error}"),
        }
    }
}

fn open_run_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

/// A failure only wastes space until the next start.
fn remove_file(path: &Path) {
    if let Err(error) = fs::remove_file(path) {
        tracing::warn!("cannot delete {}: {error}", path.display());
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread of the engine has panicked")
}

pub(crate) struct Directory {
    path: PathBuf,
    _lock_file: File,
    next_run_id: AtomicU64,
    spare_files: SpareFiles,
    tables: Mutex<Arc<Tables>>,
    /// Held during a commit, so that reads do not wait for the disk.
    commit_lock: Mutex<()>,
}

impl Directory {
    /// Creates the directory and an empty database if needed, and deletes what a crash has left.
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let lock_file = File::create(path.join(LOCK_NAME))?;
        lock_file.try_lock().map_err(|error| io::Error::other(format!("cannot lock it: {error}")))?;
        let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        let mut run_ids: BTreeSet<_> = names.iter().filter_map(|name| RunId::parse(name)).collect();
        let directory = Self {
            path: path.into(),
            _lock_file: lock_file,
            next_run_id: AtomicU64::new(run_ids.last().map_or(0, |id| id.0 + 1)),
            spare_files: SpareFiles::default(),
            tables: Mutex::default(),
            commit_lock: Mutex::default(),
        };
        if names.iter().all(|name| [LOCK_NAME, STAGING_NAME].contains(&name.as_str())) {
            File::open(path.join(".."))?.sync_all()?;
            directory.commit(Vec::new(), |_, _| {})?;
        }
        let tables = directory.load_tables()?;
        // The previous process may have been killed between renaming the manifest and making that durable.
        directory.sync_entries()?;
        tables.iter_runs().for_each(|run| _ = run_ids.remove(&run.id));
        run_ids.into_iter().for_each(|id| remove_file(&directory.get_run_path(id)));
        *lock(&directory.tables) = Arc::new(tables);
        Ok(directory)
    }

    fn load_tables(&self) -> io::Result<Tables> {
        let name_error = |name: &dyn fmt::Display, error: io::Error| {
            io::Error::new(error.kind(), format!("cannot read the file {name}: {error}"))
        };
        let bytes = fs::read(self.path.join(MANIFEST_NAME)).map_err(|error| name_error(&MANIFEST_NAME, error))?;
        let load_run = |id| {
            let file = open_run_file(&self.get_run_path(id)).map_err(|error| name_error(&id, error))?;
            Run::load(id, file).map(Arc::new)
        };
        let load_family =
            |(family, ids): (_, Vec<_>)| Ok((family, ids.into_iter().map(load_run).collect::<io::Result<_>>()?));
        let Manifest { run_ids, discarded } = decode_manifest(&bytes)?;
        Ok(Tables { runs: run_ids.into_iter().map(load_family).collect::<io::Result<_>>()?, discarded })
    }

    fn get_run_path(&self, id: RunId) -> PathBuf {
        self.path.join(id.to_string())
    }

    fn sync_entries(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    pub fn get_tables(&self) -> Arc<Tables> {
        lock(&self.tables).clone()
    }

    pub fn create_run_file(&self) -> io::Result<(File, FileGuard)> {
        let spare_id = lock(&self.spare_files.0).pop();
        let id = spare_id.unwrap_or_else(|| RunId(self.next_run_id.fetch_add(1, Ordering::Relaxed)));
        let path = self.get_run_path(id);
        let file = if spare_id.is_some() { open_run_file(&path) } else { File::create_new(&path) }?;
        Ok((file, FileGuard { id, path: Some(path) }))
    }

    /// Atomically and durably applies `edit`, which receives the runs of `new_runs` in the same order. After an error,
    /// readers see the previous state, and recovery sees either state.
    pub fn commit(
        &self,
        new_runs: Vec<Option<NewRun>>,
        edit: impl FnOnce(&mut Tables, Vec<Option<Arc<Run>>>),
    ) -> io::Result<()> {
        new_runs.iter().flatten().try_for_each(|new_run| new_run.run.file.sync_data())?;
        let (runs, mut guards): (Vec<_>, Vec<_>) =
            new_runs.into_iter().map(|each| each.map(|NewRun { run, guard }| (Arc::new(run), guard)).unzip()).unzip();
        let commit_guard = lock(&self.commit_lock);
        let mut tables = Tables::clone(&self.get_tables());
        edit(&mut tables, runs.clone());
        tables.runs.retain(|_, runs| !runs.is_empty());
        self.replace_manifest(&tables)?;
        let live_ids: BTreeSet<_> = tables.iter_runs().map(|run| run.id).collect();
        guards.iter_mut().flatten().filter(|guard| live_ids.contains(&guard.id)).for_each(|guard| guard.path = None);
        self.sync_entries()?;
        let previous = mem::replace(&mut *lock(&self.tables), Arc::new(tables));
        drop(commit_guard);
        previous
            .iter_runs()
            .filter(|run| !live_ids.contains(&run.id))
            .for_each(|run| _ = run.recycler.set(self.spare_files.clone()));
        Ok(())
    }

    fn replace_manifest(&self, tables: &Tables) -> io::Result<()> {
        let staging_path = self.path.join(STAGING_NAME);
        let mut file = File::create(&staging_path)?;
        file.write_all(&encode_manifest(tables))?;
        file.sync_data()?;
        self.sync_entries()?;
        fs::rename(staging_path, self.path.join(MANIFEST_NAME))
    }
}

fn encode_manifest(tables: &Tables) -> Vec<u8> {
    let list_ids = |runs: &[Arc<Run>]| runs.iter().map(|run| run.id).collect();
    let run_ids = tables.runs.iter().map(|(&family, runs)| (family, list_ids(runs))).collect();
    let manifest = Manifest { run_ids, discarded: tables.discarded.clone() };
    let mut bytes = [&VERSION.to_le_bytes()[..], &encode(&manifest)].concat();
    append_checksum(&mut bytes, 0);
    bytes
}

fn decode_manifest(bytes: &[u8]) -> io::Result<Manifest> {
    let corrupt = || create_corruption_error("the manifest");
    let (version, body) = verify_checksum(bytes).and_then(<[u8]>::split_first_chunk).ok_or_else(corrupt)?;
    match u32::from_le_bytes(*version) {
        VERSION => decode(body).map_err(|_| corrupt()),
        version => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("it has format version {version}, but this release supports only version {VERSION}"),
        )),
    }
}
