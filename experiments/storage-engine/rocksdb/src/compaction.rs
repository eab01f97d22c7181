//! Compacts the whole database once a large part of it is deleted.
//!
//! RocksDB compacts a level only when it grows, and ignores the density of tombstones in an ingested file. Without
//! further writes, deleted rows and their tombstones would therefore stay on the disk and slow down scans forever.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use rocksdb::{BottommostLevelCompaction, CompactOptions, DB};

/// A compaction starts when one in this many stored entries is a new tombstone, which bounds its cost per deletion.
const ENTRIES_PER_TOMBSTONE: u64 = 4;
const MIN_TOMBSTONE_COUNT: u64 = 4096;

pub(crate) struct Compactor {
    database: Arc<DB>,
    /// The tombstones that were written since the start of the last compaction.
    tombstone_count: Arc<AtomicU64>,
    /// The thread, and the channel that wakes it. `None` only during `drop`.
    worker: Option<(SyncSender<()>, JoinHandle<()>)>,
}

impl Compactor {
    pub fn start(database: Arc<DB>) -> io::Result<Self> {
        let (sender, receiver) = sync_channel(1);
        let tombstone_count = Arc::new(AtomicU64::new(0));
        let thread = thread::Builder::new().name("compactor".into()).spawn({
            let (database, tombstone_count) = (database.clone(), tombstone_count.clone());
            move || receiver.iter().for_each(|()| compact_if_due(&database, &tombstone_count))
        })?;
        let files = database.live_files().unwrap_or_default();
        let compactor = Self { database, tombstone_count, worker: Some((sender, thread)) };
        compactor.add_tombstones(files.iter().map(|file| file.num_deletions).sum());
        Ok(compactor)
    }

    /// Records that `count` tombstones have been ingested.
    pub fn add_tombstones(&self, count: u64) {
        if self.tombstone_count.fetch_add(count, Ordering::Relaxed) + count >= MIN_TOMBSTONE_COUNT
            && let Some((sender, _)) = &self.worker
        {
            // If the channel is full, a check is already pending.
            let _ = sender.try_send(());
        }
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.database.cancel_all_background_work(false);
        if let Some((sender, thread)) = self.worker.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

fn compact_if_due(database: &DB, tombstone_count: &AtomicU64) {
    let Ok(files) = database.live_files() else { return };
    let entry_count: u64 = files.iter().map(|file| file.num_entries).sum();
    if tombstone_count.load(Ordering::Relaxed) < MIN_TOMBSTONE_COUNT.max(entry_count / ENTRIES_PER_TOMBSTONE) {
        return;
    }
    tombstone_count.store(0, Ordering::Relaxed);
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    // A file that overlaps no other reaches the last level with its tombstones.
    options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
    database.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
}
