//! The entries of a shard's Raft log.

use std::ops::Range;

use bytes::Bytes;
use pandofs_storage::Retention;
use pandofs_transport::{ShardId, SiteId};
use pandofs_types::CommitReceipt;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::replication::import::ImportRequest;
use crate::shard::receipts::ReceiptSecret;
use crate::shard::rollback::CommitRecord;
use crate::{Author, VersionVector, WriteBatch};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TransactionId {
    /// Drawn at random by the coordinating process when it starts.
    pub process: u64,
    pub sequence: u64,
}

/// What one transaction does on one shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effects {
    pub writes: WriteBatch,
    /// Encoded items for the shard's outbound stream.
    pub items: Bytes,
    /// How far the timestamp was ahead of the wall clock, which makes the items look younger than they are.
    pub clock_lead: u64,
    /// Only for the participant, which removes it before it logs the effects.
    pub author: Option<Box<Author>>,
}

/// A transaction that spans shards. It is committed exactly if it is prepared on all of `shards`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub id: TransactionId,
    pub timestamp: u64,
    pub shards: SmallVec<[ShardId; 8]>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub proposal: Proposal,
    /// An encoded `LockList`. A new leader takes these locks again.
    pub locks: Bytes,
    pub effects: Effects,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// A transaction on one shard.
    Commit {
        id: TransactionId,
        timestamp: u64,
        effects: Effects,
    },
    Prepare(Intent),
    Resolve {
        id: TransactionId,
        is_committed: bool,
    },
    /// Later leaders use only greater timestamps.
    RaiseCeiling(u64),
    /// Later leaders allocate only counters from this value on.
    ReserveCounters(u64),
    /// The items of `origin` that follow those received earlier, up to `through`, as the value of one row.
    Receive {
        origin: SiteId,
        through: u64,
        items: Bytes,
    },
    /// The keys and timestamps of session rows that have expired.
    DeleteSessions(Vec<(Bytes, u64)>),
    /// Deletes the log rows and commit decisions up to these timestamps. Each one in `logs` is that of a row, or 0.
    Trim {
        logs: VersionVector,
        decisions: u64,
    },
    Import(ImportRequest),
    /// Raises the ceiling and the lease ceiling. 0 instead records that all leases have ended.
    SetLeaseCeiling(u64),
    /// Writes of a job that precede those of its `Prepare` or `Commit`. The first part replaces those of any other job.
    Stage {
        id: TransactionId,
        part_index: u32,
        writes: WriteBatch,
    },
    StoreCommits(CommitRecord),
    /// Like `Stage`, for a part of the encoded `LockList` that the job's `Prepare` omits.
    StageLocks {
        id: TransactionId,
        part_index: u32,
        locks: Bytes,
    },
    /// Ranges of timestamps in which the shard has no commit. Raises the ceiling to the end of the last, so that it never will.
    StoreGaps(Vec<Range<u64>>),
    StoreDamage(crate::Damage),
    /// The timestamps have got this far ahead of the wall clock since the last operation.
    RaiseClockLead(u64),
    StoreReceiptSecret(ReceiptSecret),
    StoreReceipts(Vec<CommitReceipt>),
    DeleteReceipt((ShardId, u64)),
    /// Expires all other timestamps. Raises the ceiling to the horizon, so that no later leader commits below it.
    LimitRetention(Retention),
    /// Like `Stage`, for a fragment of an encoded `PreparedRun`. The fragments of a run are consecutive parts.
    StageRun {
        id: TransactionId,
        part_index: u32,
        fragment: Bytes,
        is_last: bool,
    },
}

#[cfg(test)]
mod tests {
    use pandofs_runtime::codec::encode;

    use super::*;
    use crate::Write;
    use crate::shard::rows::encode_staged_key;

    #[test]
    fn staged_part_keeps_its_encoding() {
        let (id, writes) = (TransactionId { process: 5, sequence: 6 }, [Write::Put { key: [7], value: [8] }]);
        let command = Command::Stage { id, part_index: 2, writes: writes.into_iter().collect() };
        assert_eq!(encode(&command)[..], [10, 5, 6, 2, 5, 1, 1, 1, 7, 8]);
        assert_eq!(encode_staged_key(2)[..], [0xF8, 0, 0, 0, 2]);
    }
}
