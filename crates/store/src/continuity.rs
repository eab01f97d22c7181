//! Detects a site that has lost history, because it was emptied or restored from an old backup.
//!
//! Before a stream resumes, the receiver names the last item that it has. That must be the sender's last item up to the
//! receiver's position: a nanosecond timestamp identifies it. If not, nothing is sent, so the receiver's cut stops for
//! that origin and no forked history is merged.

use pandofs_engine::Table;
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use crate::log::read_segment;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamPosition {
    pub through: u64,
    /// The timestamp of the last item up to `through`, or 0. `None` if it is not known.
    pub last_item: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Continuity {
    Intact,
    /// The receiver lacks items that were trimmed after it had acknowledged them.
    ReceiverLostItems,
    /// The receiver has an item that this log never had, or the reverse.
    Forked,
}

/// `last_trimmed` is the last item of `origin` that was deleted from `table`, or 0.
pub(crate) fn check_continuity(
    table: &Table,
    origin: SiteId,
    last_trimmed: u64,
    position: StreamPosition,
) -> Continuity {
    if position.through < last_trimmed {
        return Continuity::ReceiverLostItems;
    }
    let Some(last_item) = position.last_item else { return Continuity::Intact };
    let is_known = last_item == last_trimmed
        || last_item > last_trimmed && !read_segment(table, origin, last_item - 1, last_item, 1).items.is_empty();
    let is_last = read_segment(table, origin, last_item, position.through, 1).items.is_empty();
    if is_known && is_last { Continuity::Intact } else { Continuity::Forked }
}
