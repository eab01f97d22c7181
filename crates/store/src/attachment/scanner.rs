//! Reads the attachments of one inbox into the queues of their size classes. The inbox itself holds the backlog.
//!
//! Each class has its own position in the inbox, so a small attachment is found behind any number of large ones.

use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pandofs_data_sync::VersionLedger;

use super::fetcher::{Fetcher, SizeClass};
use super::queue::{EntryKey, Queue};
use super::{identify_subject, record_operation};
use crate::replication::log::{Segment, read_segment};

const SCAN_BYTES: usize = 128 << 10;
/// An item this far behind the end of the inbox is not fetched until it is merged, which shows whether it is still needed.
const BACKLOG_AGE: Duration = Duration::from_secs(1);

impl Fetcher {
    pub async fn run(self) {
        let (log, progress) = (self.leader.streams.get_log(self.origin), self.get_progress());
        // The first poll tells how far earlier leaders got.
        while self.leader.streams.directive.borrow().epoch == (0, 0) {
            log.changed.notified().await;
        }
        for mut queue in self.classes.iter().map(|class| class.queue.borrow_mut()) {
            queue.scanned = progress.complete.get();
            queue.ledger.advance_scan(progress.directive.borrow().settled.min(progress.complete.get()));
        }
        join(self.scan_inbox(progress.complete.get()), self.run_discard_fetches()).await;
    }

    /// Earlier leaders have fetched or skipped the versions up to `inherited`.
    async fn scan_inbox(&self, inherited: u64) {
        let (log, progress) = (self.leader.streams.get_log(self.origin), self.get_progress());
        let mut fetches = FuturesUnordered::new();
        loop {
            let has_scanned =
                self.scan_segments(inherited, &mut |class_index, key| fetches.push(self.fetch_entry(class_index, key)));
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
    fn scan_segments(&self, inherited: u64, start_fetch: &mut impl FnMut(usize, EntryKey)) -> bool {
        let (usable, merged) = (self.leader.streams.get_usable(self.origin), self.get_progress().merged.get());
        // The scans have the same position unless one has a backlog.
        let mut segments = BTreeMap::new();
        let read_inbox = |&after: &u64| read_segment(&self.leader.table, self.origin, after, usable, SCAN_BYTES);
        for (index, SizeClass { queue, .. }) in self.classes.iter().enumerate() {
            let queue = &mut *queue.borrow_mut();
            let scanned = queue.ledger.get_scanned_position();
            if scanned < usable && (!queue.ledger.is_full() || scanned <= queue.scanned) {
                let segment = segments.entry(scanned).or_insert_with_key(read_inbox);
                self.update_ledger(index, segment, &mut queue.ledger);
                if (scanned + 1..=segment.through).contains(&inherited) {
                    queue.ledger.remove_all_versions(inherited);
                }
            }
            if queue.scanned < usable.min(queue.ledger.get_scanned_position())
                && !queue.is_full()
                && queue.awaited_merge <= merged
            {
                let segment = segments.entry(queue.scanned).or_insert_with_key(read_inbox);
                self.enqueue_items(index, segment, queue, (merged, usable), &mut |key| start_fetch(index, key));
            }
        }
        !segments.is_empty()
    }

    fn update_ledger(&self, class_index: usize, segment: &Segment, ledger: &mut VersionLedger) {
        let is_of_class = |byte_count| SizeClass::find_index(byte_count) == class_index;
        for item in segment.items.iter().filter(|item| item.timestamp > self.imported) {
            record_operation(
                &*self.data,
                self.origin,
                item,
                ledger,
                self.store.shards.options.rewrite_window,
                is_of_class,
            );
        }
        ledger.advance_scan(segment.through);
    }

    fn enqueue_items(
        &self,
        class_index: usize,
        segment: &Segment,
        queue: &mut Queue,
        (merged, usable): (u64, u64),
        start_fetch: &mut impl FnMut(EntryKey),
    ) {
        let through = segment.through.min(queue.ledger.get_scanned_position());
        queue.scanned = through;
        for item in segment.items.iter().take_while(|item| item.timestamp <= through) {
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
