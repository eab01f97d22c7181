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
use pandofs_storage::{HistoryTags, KeyRange, Table, WriteId, get_history_range};
pub use reads::{LaterValues, RowsAsOf};
pub use service::SiteHistory;

use crate::shard::command::TransactionId;
use crate::{Write, WriteBatch};

/// The id of the first write of a transaction.
pub(crate) fn create_write_id(id: TransactionId, timestamp: u64) -> WriteId {
    // One process never gives two transactions the same timestamp.
    WriteId { timestamp, index: 0, writer: id.process }
}

/// Stores the history rows of `writes`, and advances `next_id` past them. Every path that changes rows with `tags` must call it.
pub(crate) fn record_history(table: &Table, tags: HistoryTags, next_id: &mut WriteId, writes: &WriteBatch) {
    for (key, kind, value) in writes.iter().filter(|write| tags.contains_key(write.get_key())).map(Write::to_parts) {
        table.record_history(key, kind, value, *next_id);
        next_id.index += 1;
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
