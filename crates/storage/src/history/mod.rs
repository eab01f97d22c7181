//! History rows, from which a table can be read as of an earlier timestamp.
//!
//! The owner of a table records each write to a row with [`Table::record_history`], which reads nothing. A read *as of* a
//! timestamp takes the newest put or deletion up to that timestamp, and applies the later deltas up to it. The table's
//! [`Retention`] lists the timestamps for which that must stay possible, and compaction drops the rows that none of them needs.
//!
//! [`Table::record_history`]: crate::Table::record_history

pub(crate) mod filter;
mod key;
mod migration;
mod read;
mod retention;
pub(crate) mod statistics;

pub use key::{HistoryKey, HistoryTags, WriteId, WriteKind, get_history_range};
pub(crate) use key::{
    TAG_OFFSET, append_stamp, encode_key, encode_prefix, get_live_range, get_stamp, get_stamp_length,
};
pub use migration::copy_rows_to_history;
pub use read::{HistoryPage, RowState};
pub use retention::{RETENTION_KEY, Retention};
