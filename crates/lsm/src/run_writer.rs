//! Writes the file of a run.

use std::io::{self, Write};

use pandofs_engine::{Change, KeyHead};
use pandofs_runtime::codec::encode;

use crate::block::append_row;
use crate::checksum::append_checksum;
use crate::directory::{Directory, FileGuard};
use crate::filter::{Filter, PrefixHash};
use crate::run::{BlockIndex, Run, Summary, TagStatistics};

/// A point read copies and verifies one block, and each block costs about 40 bytes of memory.
const BLOCK_BYTES: usize = 2048;
const WRITE_BYTES: usize = 256 << 10;
/// A large run reaches the disk in steps of this size, so that it does not delay the syncs of the Raft log for long.
const SYNC_BYTES: u64 = 8 << 20;

/// A run that no manifest refers to yet. Dropping it deletes its file.
pub(crate) struct NewRun {
    pub run: Run,
    pub guard: FileGuard,
}

pub(crate) struct RunWriter {
    file: std::fs::File,
    guard: FileGuard,
    /// No older run exists, so tombstones are unnecessary.
    is_oldest: bool,
    /// The bytes from `buffer_offset` on.
    buffer: Vec<u8>,
    buffer_offset: u64,
    synced_offset: u64,
    /// The start of the open block in `buffer`.
    block_start: usize,
    last_key: Vec<u8>,
    index: BlockIndex,
    hashes: Vec<PrefixHash>,
    tags: Vec<TagStatistics>,
}

impl RunWriter {
    pub fn create(directory: &Directory, is_oldest: bool) -> io::Result<Self> {
        let (file, guard) = directory.create_run_file()?;
        Ok(Self {
            file,
            guard,
            is_oldest,
            buffer: Vec::new(),
            buffer_offset: 0,
            synced_offset: 0,
            block_start: 0,
            last_key: Vec::new(),
            index: BlockIndex::default(),
            hashes: Vec::new(),
            tags: Vec::new(),
        })
    }

    /// Keys must ascend. The deletion of a new row is omitted.
    #[inline]
    pub fn add_row(&mut self, row: Change) -> io::Result<()> {
        let row = Change { is_new: row.is_new || self.is_oldest, ..row };
        if row.is_new && row.value.is_none() {
            return Ok(());
        }
        if self.buffer.len() - self.block_start + row.value.map_or(0, <[u8]>::len) > BLOCK_BYTES {
            self.finish_block()?;
        }
        let start = self.buffer.len();
        append_row(&mut self.buffer, if start == self.block_start { &[] } else { &self.last_key }, row);
        self.last_key.clear();
        self.last_key.extend_from_slice(row.key);
        self.count_row(KeyHead::new(row.key), row.value.is_some(), (self.buffer.len() - start) as u64);
        Ok(())
    }

    fn count_row(&mut self, head: KeyHead, is_present: bool, byte_count: u64) {
        let hash = PrefixHash::new(head.get_prefix());
        if self.hashes.last() != Some(&hash) {
            self.hashes.push(hash);
        }
        if self.tags.last().is_none_or(|last| last.tag != head.get_tag()) {
            self.tags.push(TagStatistics { tag: head.get_tag(), ..TagStatistics::default() });
        }
        let statistics = self.tags.last_mut().expect("the tag was added");
        if is_present {
            statistics.row_count += 1;
            statistics.row_bytes += byte_count;
        } else {
            statistics.tombstone_count += 1;
            statistics.tombstone_bytes += byte_count;
        }
    }

    fn finish_block(&mut self) -> io::Result<()> {
        if self.buffer.len() == self.block_start {
            return Ok(());
        }
        append_checksum(&mut self.buffer, self.block_start);
        let end_offset = self.buffer_offset + self.buffer.len() as u64;
        self.index.add_block(&self.last_key, end_offset);
        if self.buffer.len() >= WRITE_BYTES {
            self.file.write_all(&self.buffer)?;
            self.buffer.clear();
            self.buffer_offset = end_offset;
        }
        if self.buffer_offset - self.synced_offset >= SYNC_BYTES {
            self.file.sync_data()?;
            self.synced_offset = self.buffer_offset;
        }
        self.block_start = self.buffer.len();
        Ok(())
    }

    /// `None` if the run has no rows. The file is not durable yet.
    pub fn finish(mut self) -> io::Result<Option<NewRun>> {
        if self.tags.is_empty() {
            return Ok(None);
        }
        self.finish_block()?;
        self.index.shrink_to_fit();
        let summary = Summary { index: self.index, filter: Filter::build(&self.hashes), tags: self.tags };
        self.buffer.extend_from_slice(&encode(&summary));
        append_checksum(&mut self.buffer, self.block_start);
        self.buffer.extend_from_slice(&(self.buffer_offset + self.block_start as u64).to_le_bytes());
        self.file.write_all(&self.buffer)?;
        Ok(Some(NewRun { run: Run { id: self.guard.id, file: self.file, summary }, guard: self.guard }))
    }
}
