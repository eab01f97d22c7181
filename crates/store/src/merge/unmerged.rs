//! The first unmerged items of one inbox, kept in memory so that polls and merges read each of its rows about once.

use std::collections::VecDeque;

use pandofs_storage::Table;
use pandofs_transport::SiteId;

use crate::replication::log::{Item, read_segment};

/// An inbox row holds a whole batch, which is often larger than a cut.
const READ_AHEAD_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct UnmergedItems {
    /// All items in `(after, through]`.
    items: VecDeque<Item>,
    after: u64,
    through: u64,
}

impl UnmergedItems {
    /// The items of `origin` in `(after, through]`, up to the first timestamp boundary after `byte_limit`, and the
    /// timestamp up to which they are complete. The log must be complete up to `through`.
    pub fn read_items(
        &mut self,
        table: &Table,
        origin: SiteId,
        (after, through): (u64, u64),
        byte_limit: usize,
    ) -> (impl Iterator<Item = &Item>, u64) {
        if !(self.after..=self.through).contains(&after) {
            *self = Self { items: VecDeque::new(), after, through: after };
        }
        let start = self.items.partition_point(|item| item.timestamp <= after);
        let mut end = self.find_end(start, through, byte_limit);
        if end.is_none() && self.through < through {
            let segment =
                read_segment(table, origin, self.through, through, byte_limit.saturating_add(READ_AHEAD_BYTES));
            self.items.extend(segment.items);
            self.through = segment.through;
            end = self.find_end(start, through, byte_limit);
        }
        let end = end.unwrap_or(through.min(self.through)).max(after);
        (self.items.range(start..).take_while(move |item| item.timestamp <= end), end)
    }

    pub fn discard_items(&mut self, through: u64) {
        (self.after, self.through) = (self.after.max(through), self.through.max(through));
        self.items.drain(..self.items.partition_point(|item| item.timestamp <= through));
    }

    /// The timestamp boundary at which the items from the index `start` up to `through` reach `byte_limit`, if more of them follow.
    fn find_end(&self, start: usize, through: u64, byte_limit: usize) -> Option<u64> {
        let (mut byte_count, mut previous) = (0, 0);
        for item in self.items.range(start..).take_while(|item| item.timestamp <= through) {
            if byte_count >= byte_limit.max(1) && item.timestamp > previous {
                return Some(item.timestamp - 1);
            }
            (byte_count, previous) = (byte_count + item.get_byte_count(), item.timestamp);
        }
        None
    }
}
