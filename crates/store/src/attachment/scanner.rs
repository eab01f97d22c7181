//! Reads the attachments of one inbox into the queues of their size classes. The inbox itself holds the backlog.
//!
//! Each class has its own position in the inbox, so a small attachment is found behind any number of large ones.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};

use super::fetcher::{Fetcher, SizeClass};
use super::identify_subject;
use super::queue::{EntryKey, Replacement};
use crate::replication::log::{Segment, read_segment};

const SCAN_BYTES: usize = 128 << 10;
/// An item this far behind the end of the inbox is not fetched until it is merged, which shows whether it is still needed.
const BACKLOG_AGE: Duration = Duration::from_secs(1);

impl Fetcher {
    pub async fn scan_inbox(self) {
        let (log, progress) = (self.leader.streams.get_log(self.origin), self.get_progress());
        // The first poll tells how far earlier leaders got.
        while self.leader.streams.directive.borrow().epoch == (0, 0) {
            log.changed.notified().await;
        }
        self.classes.iter().for_each(|class| class.queue.borrow_mut().scanned = progress.complete.get());
        let mut fetches = FuturesUnordered::new();
        loop {
            let has_scanned =
                self.scan_segments(&mut |class_index, key| fetches.push(self.fetch_entry(class_index, key)));
            self.publish_progress();
            let (inbox_changed, scan_unblocked) =
                (pin!(log.changed.notified()), pin!(progress.scan_unblocked.notified()));
            let next_scan = match has_scanned {
                true => Either::Left(self.leader.runtime.yield_now()),
                false => Either::Right(select(inbox_changed, scan_unblocked).map(drop)),
            };
            let run_fetches = (&mut fetches).count().then(|_| pending::<()>());
            select(pin!(run_fetches), pin!(next_scan)).await;
        }
    }

    /// Gives one segment to each class that can take it, and returns whether there was any.
    fn scan_segments(&self, start_fetch: &mut impl FnMut(usize, EntryKey)) -> bool {
        let (usable, merged) = (self.leader.streams.get_usable(self.origin), self.get_progress().merged.get());
        // The classes have the same position unless one has a backlog.
        let mut last_read: Option<(u64, Segment)> = None;
        for (index, SizeClass { queue, .. }) in self.classes.iter().enumerate() {
            let after = queue.borrow().scanned;
            if after < usable && !queue.borrow().is_full() && queue.borrow().awaited_merge <= merged {
                last_read.take_if(|(start, _)| *start != after);
                let read = || (after, read_segment(&self.leader.table, self.origin, after, usable, SCAN_BYTES));
                self.enqueue_items(index, &last_read.get_or_insert_with(read).1, (merged, usable), &mut |key| {
                    start_fetch(index, key)
                });
            }
        }
        last_read.is_some()
    }

    fn enqueue_items(
        &self,
        class_index: usize,
        segment: &Segment,
        (merged, usable): (u64, u64),
        start_fetch: &mut impl FnMut(EntryKey),
    ) {
        let mut queue = self.classes[class_index].queue.borrow_mut();
        queue.scanned = segment.through;
        for item in &segment.items {
            let is_pending = |id| queue.find_entry(EntryKey::Subject(id)).is_some();
            if !queue.is_empty()
                && !item.is_merge_record
                && item.timestamp > self.imported
                && let Some(id) = self.data.identify_replacement(&item.payload, &is_pending)
            {
                let byte_count = item.attachment.as_ref().map_or(0, |attachment| attachment.byte_count);
                queue.add_replacement(EntryKey::Subject(id), Replacement { timestamp: item.timestamp, byte_count });
            }
            let is_of_class = |byte_count| SizeClass::find_index(byte_count) == class_index;
            let Some(attachment) = item.attachment.as_ref().filter(|each| is_of_class(each.byte_count)) else {
                continue;
            };
            if item.timestamp > merged && Duration::from_nanos(usable - item.timestamp) > BACKLOG_AGE {
                (queue.scanned, queue.awaited_merge) = (item.timestamp - 1, item.timestamp);
                return;
            }
            let subject = identify_subject(&*self.data, item, self.imported);
            if let Some(key) = queue.add_item(item.timestamp, subject, attachment.clone()) {
                start_fetch(key);
            }
        }
    }
}
