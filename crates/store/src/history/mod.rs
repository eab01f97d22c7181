//! Reads of a site as of an earlier commit timestamp, and the retention of the history rows that they need.
//!
//! Each replica derives history rows from the transactions that it applies. *Owners* state in rows of the topology shard which
//! timestamps they need. The topology leader advances the *horizon*, from which on all history is kept, and logs it on every
//! shard together with the owners' timestamps. The engine then drops the other history rows.

pub(crate) mod catalog;
mod horizon;
mod owners;
mod reads;
mod service;

pub use horizon::HORIZON_DELAY;
pub use owners::{RetainedHistory, RetentionOwner, create_retention_write, decode_retention_row, get_retention_range};
use pandofs_storage::{HistoryTags, KeyRange, WriteId, WriteKind, get_history_range};
pub use reads::RowsAsOf;
pub use service::SiteHistory;

use crate::shard::command::TransactionId;
use crate::{Write, WriteBatch};

/// Passes the key, kind, value and id of each history row of a transaction to `record`. Every path that changes rows with `tags`
/// must store these.
pub(crate) fn derive_history(
    tags: HistoryTags,
    id: TransactionId,
    timestamp: u64,
    writes: &WriteBatch,
    mut record: impl FnMut(&[u8], WriteKind, &[u8], WriteId),
) {
    for (index, write) in (0..).zip(writes.iter().filter(|write| tags.contains_key(write.get_key()))) {
        let (key, kind, value) = match write {
            Write::Insert { key, value } => (key, WriteKind::Insert, value),
            Write::Put { key, value } => (key, WriteKind::Put, value),
            Write::Delete { key } => (key, WriteKind::Delete, &[][..]),
            Write::Delta { key, delta } => (key, WriteKind::Delta, delta),
        };
        // One process never gives two transactions the same timestamp.
        record(key, kind, value, WriteId { timestamp, index, writer: id.process });
    }
}

/// The parts of `range` without history rows, unless it starts among them.
pub(crate) fn skip_history(range: &KeyRange) -> Vec<KeyRange> {
    let KeyRange { start, end } = get_history_range(&KeyRange::all());
    if range.start >= start {
        return vec![range.clone()];
    }
    let parts = [KeyRange::new("", start), KeyRange { start: end.unwrap_or_default(), end: None }];
    parts.iter().map(|part| part.intersect(range)).collect()
}
