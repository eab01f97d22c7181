//! The simulated [`Disk`]: an in-memory directory that tracks what has been synchronized.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use pandofs_runtime::disk::{Disk, DiskUsage, File};

use crate::file::{FileChange, FileState};
use crate::random::Random;

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;
/// The exclusive limit on the operations that succeed between the start of a power loss and its end.
const FINAL_OPERATION_LIMIT: u64 = 6;

type SharedFile = Arc<Mutex<FileState>>;
type Directory = BTreeMap<String, SharedFile>;

/// An atomic creation, renaming or removal.
struct DirectoryChange {
    file: SharedFile,
    old_name: Option<String>,
    new_name: Option<String>,
}

impl DirectoryChange {
    fn apply_to(&self, directory: &mut Directory) {
        directory.retain(|name, file| Some(name) != self.old_name.as_ref() || !Arc::ptr_eq(file, &self.file));
        directory.extend(self.new_name.clone().map(|name| (name, self.file.clone())));
    }
}

struct DiskState {
    current: Directory,
    durable: Directory,
    unsynced_changes: Vec<DirectoryChange>,
    capacity_bytes: u64,
    /// Set during a power loss.
    remaining_operation_count: Option<u64>,
    is_corrupted: bool,
    are_syncs_failing: bool,
    random: Random,
}

impl DiskState {
    fn check_power(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("simulated power loss"))?;
        }
        Ok(())
    }

    fn apply_change(&mut self, change: DirectoryChange) -> io::Result<()> {
        self.check_power()?;
        change.apply_to(&mut self.current);
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn find_file(&self, name: &str) -> io::Result<SharedFile> {
        self.current.get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.current.values().map(|file| lock(file).current.length).sum())
    }

    fn replace_files(&mut self, files: Directory) {
        self.unsynced_changes.clear();
        self.durable = files.clone();
        self.current = files;
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("disk state is not poisoned")
}

/// A handle to a disk, which outlives the processes that use it. Clones refer to the same disk.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

impl SimulatedDisk {
    /// An empty disk. `seed` decides what power losses keep.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            current: Directory::new(),
            durable: Directory::new(),
            unsynced_changes: Vec::new(),
            capacity_bytes: DEFAULT_CAPACITY_BYTES,
            remaining_operation_count: None,
            is_corrupted: false,
            are_syncs_failing: false,
            random: Random(seed),
        })))
    }

    pub fn to_shared(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    /// Keeps or drops each unsynchronized directory change, and keeps, drops or tears each unsynchronized write.
    pub fn lose_power(&self) {
        let state = &mut *lock(&self.0);
        let mut files = state.durable.clone();
        let kept_changes = state.unsynced_changes.iter().filter(|_| state.random.generate_bool(0.5));
        kept_changes.for_each(|change| change.apply_to(&mut files));
        // A file that kept both its old and its new name becomes two files.
        for file in files.values_mut() {
            let mut copy = lock(file).clone();
            copy.lose_power(&mut state.random);
            *file = Arc::new(Mutex::new(copy));
        }
        state.replace_files(files);
        state.remaining_operation_count = None;
    }

    pub fn wipe(&self) {
        lock(&self.0).replace_files(Directory::new());
    }

    /// An independent disk with the current contents, all of them durable.
    pub fn create_copy(&self) -> Self {
        let copy = Self::new(lock(&self.0).random.generate());
        copy.restore_from(self);
        copy
    }

    /// Replaces the contents with the current contents of `source`, all of them durable.
    pub fn restore_from(&self, source: &Self) {
        let mut files = lock(&source.0).current.clone();
        for file in files.values_mut() {
            let mut copy = lock(file).clone();
            copy.sync_data();
            *file = Arc::new(Mutex::new(copy));
        }
        let is_corrupted = source.is_corrupted();
        lock(&self.0).replace_files(files);
        lock(&self.0).is_corrupted = is_corrupted;
    }

    /// Makes a change fail with `StorageFull` if it would grow the total length of all files beyond `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        lock(&self.0).capacity_bytes = capacity_bytes;
    }

    /// Makes every change fail with an I/O error until [`Self::lose_power`].
    pub fn fail_writes(&self) {
        lock(&self.0).remaining_operation_count = Some(0);
    }

    /// While `are_syncs_failing` is set, [`File::sync_data`] fails, and loses sectors that stay in the page cache.
    pub fn set_syncs_failing(&self, are_syncs_failing: bool) {
        lock(&self.0).are_syncs_failing = are_syncs_failing;
    }

    pub fn are_syncs_failing(&self) -> bool {
        lock(&self.0).are_syncs_failing
    }

    /// Inverts the byte at `offset` of the file `name`.
    pub fn corrupt_byte(&self, name: &str, offset: u64) -> io::Result<()> {
        let state = &mut *lock(&self.0);
        state.is_corrupted = true;
        state.find_file(name).map(|file| lock(&file).corrupt_byte(offset))
    }

    /// Whether [`Self::corrupt_byte`] was ever called on this disk, or on the one that it was copied from.
    pub fn is_corrupted(&self) -> bool {
        lock(&self.0).is_corrupted
    }

    /// Lets a few more changes succeed, and fails the rest until [`Self::lose_power`].
    pub(crate) fn schedule_power_loss(&self) {
        let mut state = lock(&self.0);
        state.remaining_operation_count = Some(state.random.generate_below(FINAL_OPERATION_LIMIT));
    }
}

impl Disk for SimulatedDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = lock(&self.0);
        if !state.current.contains_key(name) {
            state.apply_change(DirectoryChange {
                file: Arc::default(),
                old_name: None,
                new_name: Some(name.into()),
            })?;
        }
        Ok(Arc::new(SimulatedFile { disk: self.clone(), file: state.find_file(name)? }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).current.keys().cloned().collect())
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        let file = state.find_file(source)?;
        state.apply_change(DirectoryChange { file, old_name: Some(source.into()), new_name: Some(target.into()) })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        let file = state.find_file(name)?;
        state.apply_change(DirectoryChange { file, old_name: Some(name.into()), new_name: None })
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.check_power()?;
        let files = state.current.clone();
        state.replace_files(files);
        Ok(())
    }

    fn get_usage(&self) -> io::Result<DiskUsage> {
        let state = lock(&self.0);
        Ok(DiskUsage { total_bytes: state.capacity_bytes, available_bytes: state.get_available_bytes() })
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    file: SharedFile,
}

impl SimulatedFile {
    fn check_range(&self, length: usize, offset: u64) -> io::Result<()> {
        let is_within_file = length as u64 <= self.get_length()?.saturating_sub(offset);
        is_within_file.then_some(()).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn apply_change(&self, end_offset: u64, change: FileChange) -> io::Result<()> {
        let mut disk = lock(&self.disk.0);
        disk.check_power()?;
        if end_offset.saturating_sub(self.get_length()?) > disk.get_available_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        lock(&self.file).apply_change(change);
        Ok(())
    }
}

impl File for SimulatedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.check_range(buffer.len(), offset)?;
        lock(&self.file).current.read(buffer, offset);
        Ok(())
    }

    fn read_uncached_at(&self, length: usize, offset: u64) -> io::Result<Bytes> {
        self.check_range(length, offset)?;
        let mut buffer = vec![0; length];
        lock(&self.file).read_uncached(&mut buffer, offset);
        Ok(buffer.into())
    }

    fn write_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.apply_change(offset + buffer.len() as u64, FileChange::Write { offset, data: buffer.to_vec() })
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(lock(&self.file).current.length)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.apply_change(length, FileChange::SetLength(length))
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut disk = lock(&self.disk.0);
        disk.check_power()?;
        if disk.are_syncs_failing {
            lock(&self.file).fail_sync(&mut disk.random);
            return Err(io::Error::other("simulated failure of fdatasync"));
        }
        lock(&self.file).sync_data();
        Ok(())
    }
}
