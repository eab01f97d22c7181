//! The writes and locks that a job logs ahead of its commit.

use std::mem;

use bytes::Bytes;
use pandofs_storage::{KeyRange, PreparedRun, ScanLimit, WriteKind};

use crate::shard::command::{Command, TransactionId};
use crate::{Write, WriteBatch};

/// Consecutive writes of one transaction.
pub(crate) enum WritePart {
    Rows(WriteBatch),
    /// It has at most one write for each key, and none that [`crate::Application::observe_writes`] needs.
    Run(PreparedRun),
}

impl WritePart {
    pub fn has_write(&self, range: &KeyRange) -> bool {
        match self {
            Self::Rows(writes) => writes.iter().any(|write| range.contains(write.get_key())),
            Self::Run(run) => !run.scan_writes(range, ScanLimit::with_row_count(1)).is_empty(),
        }
    }

    pub fn list_writes(&self, range: &KeyRange) -> WriteBatch {
        let create_write = |(key, kind, value)| match kind {
            WriteKind::Insert => Write::Insert { key, value },
            WriteKind::Put => Write::Put { key, value },
            WriteKind::Delete => Write::Delete { key },
            WriteKind::Delta => Write::Delta { key, delta: value },
        };
        match self {
            Self::Rows(writes) => writes.iter().filter(|write| range.contains(write.get_key())).collect(),
            Self::Run(run) => run.scan_writes(range, ScanLimit::UNLIMITED).into_iter().map(create_write).collect(),
        }
    }
}

pub(crate) struct StagedWrites {
    pub id: TransactionId,
    /// The number of log entries.
    pub entry_count: u32,
    /// In the order in which the commit applies them.
    pub parts: Vec<WritePart>,
    pub locks: Vec<u8>,
    /// Those of a run whose last fragment has yet to follow.
    run_fragments: Vec<Bytes>,
}

impl StagedWrites {
    pub fn new(id: TransactionId) -> Self {
        Self { id, entry_count: 0, parts: Vec::new(), locks: Vec::new(), run_fragments: Vec::new() }
    }

    /// `command` is a `Stage`, `StageLocks` or `StageRun` of this job.
    pub fn add_command(&mut self, command: Command) {
        self.entry_count += 1;
        match command {
            Command::Stage { writes, .. } => self.add_rows(writes),
            Command::StageLocks { locks, .. } => self.locks.extend_from_slice(&locks),
            Command::StageRun { fragment, is_last, .. } => {
                self.run_fragments.push(fragment);
                if is_last {
                    let run = PreparedRun::from_bytes(mem::take(&mut self.run_fragments).concat().into());
                    self.parts.push(WritePart::Run(run.expect("the checksums of the log cover a staged run")));
                }
            }
            command => panic!("{command:?} stages nothing"),
        }
    }

    pub fn add_rows(&mut self, writes: WriteBatch) {
        match self.parts.last_mut() {
            Some(WritePart::Rows(earlier)) => earlier.append(writes),
            _ => self.parts.push(WritePart::Rows(writes)),
        }
    }
}
