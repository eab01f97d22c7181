//! The entries of one group, as Raft sees them.
//!
//! The terms and segments of all retained entries are in memory, run-length encoded. Entry data is in memory for a
//! suffix of the log that includes every entry not yet applied. Older data is read back in portions.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use raft::eraftpb::{self, ConfState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::EXTRA_ID;
use crate::message::{Entry, EntryId};
use crate::wal::{LogChange, Record};

/// What an entry costs in addition to its data, so that limits in bytes also bound the number of entries.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

fn get_entry_size(data: &Bytes) -> u64 {
    data.len() as u64 + ENTRY_OVERHEAD_BYTES
}

/// Consecutive entries with one term in one segment.
struct Run {
    first_index: u64,
    term: u64,
    segment: u64,
}

#[derive(Default)]
pub struct GroupLog {
    /// The entry before the first retained one.
    base: EntryId,
    last_index: u64,
    runs: VecDeque<Run>,
    /// The data of the last entries.
    cache: VecDeque<Bytes>,
    pub cache_bytes: u64,
    /// The result of the last read from the disk, and its first index. It is empty if the read failed.
    fetched: Option<(u64, Vec<Bytes>)>,
    /// An entry that Raft asked for and that is only on the disk.
    missing_index: Cell<Option<u64>>,
}

impl GroupLog {
    pub fn new(base: EntryId) -> Self {
        Self { base, last_index: base.index, ..Self::default() }
    }

    /// Repeats a change that was read from `segment`. Until [`Self::attach_table`], the term of `base` is unknown.
    pub fn replay_change(&mut self, change: LogChange, segment: u64, applied_index: u64) {
        match change {
            LogChange::None | LogChange::LastEntry(_) => {}
            LogChange::Discard => *self = Self::default(),
            LogChange::Append { first_index, entries } => {
                if first_index <= self.base.index || first_index > self.last_index + 1 {
                    *self = Self::new(EntryId { term: 0, index: first_index - 1 });
                }
                self.append_entries(first_index, &entries, segment);
                self.evict_entries(applied_index, 0);
            }
        }
    }

    /// Ends the replay, for a table that reflects the entries up to `applied`, which is not before `base`. Returns
    /// false if the log does not contain that entry: an entry can be applied before it is durable on this replica.
    pub fn attach_table(&mut self, applied: EntryId) -> bool {
        if applied.index == self.base.index {
            self.base = applied;
        } else if self.get_term(applied.index) != Some(applied.term) {
            return false;
        } else if self.base.index != 0 {
            self.trim_entries(self.base.index + 1);
        }
        true
    }

    /// `None` if no entry is retained.
    pub fn find_last_entry(&self) -> Option<EntryId> {
        self.find_run(self.last_index).map(|run| EntryId { term: run.term, index: self.last_index })
    }

    pub fn get_base_index(&self) -> u64 {
        self.base.index
    }

    fn get_first_cached_index(&self) -> u64 {
        self.last_index + 1 - self.cache.len() as u64
    }

    fn find_run(&self, index: u64) -> Option<&Run> {
        let run_count = self.runs.partition_point(|run| run.first_index <= index);
        self.runs.get(run_count.checked_sub(1)?).filter(|_| self.base.index < index && index <= self.last_index)
    }

    fn get_term(&self, index: u64) -> Option<u64> {
        if index == self.base.index { Some(self.base.term) } else { self.find_run(index).map(|run| run.term) }
    }

    pub fn get_segment(&self, index: u64) -> Option<u64> {
        self.find_run(index).map(|run| run.segment)
    }

    /// The last index whose entry is stored before `segment`.
    pub fn find_last_index_before(&self, segment: u64) -> u64 {
        let run_count = self.runs.partition_point(|run| run.segment < segment);
        self.runs.get(run_count).map_or(self.last_index, |run| run.first_index - 1)
    }

    /// The entry at `index`, if it is in memory.
    pub fn get_entry(&self, index: u64) -> Option<Entry> {
        let data = match index.checked_sub(self.get_first_cached_index()) {
            Some(offset) => self.cache.get(offset as usize)?,
            None => {
                let (first_index, fetched) = self.fetched.as_ref()?;
                fetched.get(index.checked_sub(*first_index)? as usize)?
            }
        };
        Some(Entry { term: self.find_run(index)?.term, data: data.clone() })
    }

    /// The next entries for a log that ends with `last` and is committed up to `commit_index`, and the entry before them.
    /// If they are only on the disk, there are none until they have been fetched.
    pub fn read_suffix(&self, last: EntryId, commit_index: u64, byte_count: u64) -> (EntryId, Vec<Entry>) {
        let index = if self.get_term(last.index) == Some(last.term) { last.index } else { commit_index };
        let index = index.clamp(self.base.index, self.last_index);
        let entries = self.entries(index + 1, self.last_index + 1, byte_count, GetEntriesContext::empty(true));
        (
            EntryId { term: self.get_term(index).unwrap_or(0), index },
            entries.iter().flatten().map(Entry::from_raft).collect(),
        )
    }

    /// Replaces the entries from `first_index` on.
    pub fn append_entries(&mut self, first_index: u64, entries: &[Entry], segment: u64) {
        let kept_count = first_index.saturating_sub(self.get_first_cached_index()) as usize;
        self.cache_bytes -= self.cache.drain(kept_count..).map(|data| get_entry_size(&data)).sum::<u64>();
        while self.runs.pop_back_if(|run| run.first_index >= first_index).is_some() {}
        for (Entry { term, data }, index) in entries.iter().zip(first_index..) {
            if self.runs.back().is_none_or(|run| (run.term, run.segment) != (*term, segment)) {
                self.runs.push_back(Run { first_index: index, term: *term, segment });
            }
            self.cache_bytes += get_entry_size(data);
            self.cache.push_back(data.clone());
        }
        self.last_index = first_index - 1 + entries.len() as u64;
    }

    /// Drops the data of entries up to `last_index`, oldest first, until at most `byte_count` bytes are cached.
    pub fn evict_entries(&mut self, last_index: u64, byte_count: u64) {
        while self.cache_bytes > byte_count
            && self.get_first_cached_index() <= last_index
            && let Some(data) = self.cache.pop_front()
        {
            self.cache_bytes -= get_entry_size(&data);
        }
    }

    /// Removes the entries up to `last_index`.
    pub fn trim_entries(&mut self, last_index: u64) {
        let Some(term) = self.find_run(last_index).map(|run| run.term) else { return };
        self.evict_entries(last_index, 0);
        self.base = EntryId { term, index: last_index };
        while self.runs.get(1).is_some_and(|run| run.first_index <= last_index + 1) {
            self.runs.pop_front();
        }
        if last_index == self.last_index {
            self.runs.clear();
        }
    }

    /// The index of an entry that Raft is waiting for, and the segments from there to the entries in memory.
    pub fn take_missing_entry(&self) -> Option<(u64, RangeInclusive<u64>)> {
        let index = self.missing_index.take()?;
        Some((index, self.get_segment(index)?..=self.get_segment(index.max(self.get_first_cached_index() - 1))?))
    }

    /// Keeps the data of the entries from `first_index` on that `records` contain.
    pub fn store_fetched_records(&mut self, first_index: u64, records: Vec<Record>) {
        let mut found = BTreeMap::new();
        for record in records {
            if let LogChange::Append { first_index, entries } = record.change {
                let indexed_entries = (first_index..).zip(entries);
                found.extend(indexed_entries.filter(|(index, entry)| self.get_term(*index) == Some(entry.term)));
            }
        }
        let data = (first_index..self.get_first_cached_index()).map_while(|index| Some(found.remove(&index)?.data));
        self.fetched = Some((first_index, data.collect()));
        self.missing_index.set(None);
    }

    /// Drops the result of the last read if it has no entry after `index`.
    pub fn release_fetched_entries(&mut self, index: u64) {
        self.fetched.take_if(|(first_index, data)| *first_index + data.len() as u64 <= index.saturating_add(1));
    }
}

impl Storage for GroupLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let conf_state = ConfState { voters: (1..EXTRA_ID).collect(), learners: vec![EXTRA_ID], ..Default::default() };
        Ok(RaftState { conf_state, ..Default::default() })
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let (max_size, mut byte_count) = (max_size.into().unwrap_or(u64::MAX), 0);
        let available = (low..high).map_while(|index| Some(self.get_entry(index)?.into_raft(index)));
        let entries: Vec<_> = available
            .take_while(|entry| {
                byte_count += get_entry_size(&entry.data);
                entry.index == low || byte_count <= max_size
            })
            .collect();
        if !entries.is_empty() {
            return Ok(entries);
        }
        assert!(context.can_async(), "unapplied entry {low} is not in memory");
        if self.fetched.as_ref().is_some_and(|(first_index, _)| *first_index == low) {
            // The read failed, so the follower receives a snapshot instead.
            return Err(StorageError::Compacted.into());
        }
        self.missing_index.set(Some(low));
        Err(StorageError::LogTemporarilyUnavailable.into())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let error = if index < self.base.index { StorageError::Compacted } else { StorageError::Unavailable };
        self.get_term(index).ok_or(error.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// A placeholder: the group replaces the message that carries it by a transfer.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.last_index;
        Ok(snapshot)
    }
}
