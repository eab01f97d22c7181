//! The contents of a simulated file, before and after a power loss.

use std::collections::BTreeMap;
use std::ops::Range;

use pandofs_runtime::disk::SECTOR_BYTES;

use crate::random::Random;

const PAGE_BYTES: u64 = 4096;
/// The smallest part of a write that a power loss keeps or drops.
const LOGICAL_SECTOR_BYTES: u64 = 512;
/// Fills a physical sector whose write was interrupted.
const DESTROYED_BYTE: u8 = 0xD5;

/// Sparse bytes. Everything beyond `length` is zero.
#[derive(Clone, Default)]
pub(crate) struct Contents {
    pub length: u64,
    pages: BTreeMap<u64, Vec<u8>>,
}

#[derive(Clone)]
pub(crate) enum FileChange {
    Write { offset: u64, data: Vec<u8> },
    SetLength(u64),
}

/// Splits `length` bytes at `offset` at the multiples of `unit`, into file offsets with their buffer ranges.
fn split_range(offset: u64, length: usize, unit: u64) -> impl Iterator<Item = (u64, Range<usize>)> {
    let end = offset + length as u64;
    (offset / unit..end.div_ceil(unit)).map(move |index| {
        let (start, end) = (offset.max(index * unit), end.min((index + 1) * unit));
        (start, (start - offset) as usize..(end - offset) as usize)
    })
}

impl Contents {
    pub fn read(&self, buffer: &mut [u8], offset: u64) {
        for (start, range) in split_range(offset, buffer.len(), PAGE_BYTES) {
            let target = &mut buffer[range];
            match self.pages.get(&(start / PAGE_BYTES)) {
                Some(page) => target.copy_from_slice(&page[(start % PAGE_BYTES) as usize..][..target.len()]),
                None => target.fill(0),
            }
        }
    }

    pub fn write(&mut self, data: &[u8], offset: u64) {
        for (start, range) in split_range(offset, data.len(), PAGE_BYTES) {
            let page = self.pages.entry(start / PAGE_BYTES).or_insert_with(|| vec![0; PAGE_BYTES as usize]);
            page[(start % PAGE_BYTES) as usize..][..range.len()].copy_from_slice(&data[range]);
        }
        self.length = self.length.max(offset + data.len() as u64);
    }

    /// Writes a random subset of the logical sectors of `data`.
    fn write_partially(&mut self, data: &[u8], offset: u64, random: &mut Random) {
        for (start, range) in split_range(offset, data.len(), LOGICAL_SECTOR_BYTES) {
            if random.generate_bool(0.5) {
                self.write(&data[range], start);
            }
        }
    }

    /// Overwrites the file's part of the physical sector that contains `offset`.
    fn destroy_sector(&mut self, offset: u64) {
        let start = offset - offset % SECTOR_BYTES as u64;
        if start < self.length {
            self.write(&vec![DESTROYED_BYTE; SECTOR_BYTES.min((self.length - start) as usize)], start);
        }
    }

    fn apply_change(&mut self, change: &FileChange) {
        match *change {
            FileChange::Write { offset, ref data } => self.write(data, offset),
            FileChange::SetLength(length) => {
                self.pages.split_off(&length.div_ceil(PAGE_BYTES));
                if let Some(page) = self.pages.get_mut(&(length / PAGE_BYTES)) {
                    page[(length % PAGE_BYTES) as usize..].fill(0);
                }
                self.length = length;
            }
        }
    }
}

/// `current` equals `durable` with `unsynced_changes` applied, unless `has_lost_writes` is set.
#[derive(Clone, Default)]
pub(crate) struct FileState {
    pub current: Contents,
    durable: Contents,
    unsynced_changes: Vec<FileChange>,
    /// Whether `current`, the page cache, has bytes that a failed synchronization has not stored.
    has_lost_writes: bool,
}

impl FileState {
    pub fn apply_change(&mut self, change: FileChange) {
        self.current.apply_change(&change);
        self.unsynced_changes.push(change);
    }

    pub fn sync_data(&mut self) {
        self.unsynced_changes.drain(..).for_each(|change| self.durable.apply_change(&change));
    }

    /// Stores only some sectors of the unsynchronized writes. As on Linux, the others stay readable and are never written.
    pub fn fail_sync(&mut self, random: &mut Random) {
        for change in self.unsynced_changes.drain(..) {
            match change {
                FileChange::Write { offset, data } => self.durable.write_partially(&data, offset, random),
                FileChange::SetLength(_) => self.durable.apply_change(&change),
            }
        }
        (self.durable.length, self.has_lost_writes) = (self.current.length, true);
    }

    /// Reads what the device holds once the unsynchronized changes have reached it.
    pub fn read_uncached(&self, buffer: &mut [u8], offset: u64) {
        if !self.has_lost_writes {
            return self.current.read(buffer, offset);
        }
        let mut stored = self.durable.clone();
        self.unsynced_changes.iter().for_each(|change| stored.apply_change(change));
        stored.read(buffer, offset);
    }

    /// Keeps, drops or tears each unsynchronized change. A torn write can destroy its first and its last physical sector.
    pub fn lose_power(&mut self, random: &mut Random) {
        for change in self.unsynced_changes.drain(..) {
            match (random.generate_below(3), change) {
                (0, _) => {}
                (1, FileChange::Write { offset, data }) if !data.is_empty() => {
                    self.durable.write_partially(&data, offset, random);
                    for edge_offset in [offset, offset + data.len() as u64 - 1] {
                        if random.generate_bool(0.25) {
                            self.durable.destroy_sector(edge_offset);
                        }
                    }
                }
                (_, change) => self.durable.apply_change(&change),
            }
        }
        (self.current, self.has_lost_writes) = (self.durable.clone(), false);
    }

    pub fn corrupt_byte(&mut self, offset: u64) {
        for contents in [&mut self.current, &mut self.durable].into_iter().filter(|contents| offset < contents.length) {
            let mut byte = [0];
            contents.read(&mut byte, offset);
            contents.write(&[!byte[0]], offset);
        }
    }
}
