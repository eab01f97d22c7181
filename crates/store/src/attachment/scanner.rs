//! Reads the attachments of one inbox into the queues of their size classes. The inbox itself holds the backlog.
//!
//! Each class has its own position in the inbox, so a small attachment is found behind any number of large ones.

use std::collections::{BTreeMap, BTreeSet};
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
use crate::replication::log::{Segment, read_rows};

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
            let segments = run_with_fetches(&mut fetches, self.read_segments()).await;
            let start_fetch = &mut |class_index, key| fetches.push(self.fetch_entry(class_index, key));
            let has_scanned = self.scan_segments(segments, inherited, start_fetch);
            self.publish_progress();
            let (inbox_changed, scan_unblocked) =
                (pin!(log.changed.notified()), pin!(progress.scan_unblocked.notified()));
            let next_scan = match has_scanned {
                true => Either::Left(self.leader.runtime.yield_now()),
                false => Either::Right(select(inbox_changed, scan_unblocked).map(drop)),
            };
            run_with_fetches(&mut fetches, next_scan).await;
        }
    }

    /// The segments that the classes can take, by their start. The scans have the same position unless one has a backlog.
    async fn read_segments(&self) -> BTreeMap<u64, Segment> {
        let (usable, merged) = (self.leader.streams.get_usable(self.origin), self.get_progress().merged.get());
        let list_positions = |class: &SizeClass| {
            let queue = class.queue.borrow();
            [self.find_ledger_position(&queue, usable), find_queue_position(&queue, (merged, usable))]
        };
        let mut segments = BTreeMap::new();
        for after in BTreeSet::from_iter(self.classes.iter().flat_map(list_positions).flatten()) {
            let rows = read_rows(&self.leader.table, self.origin, after, usable, SCAN_BYTES);
            let segment = match rows.has_frames() {
                true => self.leader.runtime.run_blocking(|| rows.decode()).await,
                false => rows.decode(),
            };
            segments.insert(after, segment);
        }
        segments
    }

    /// Gives `segments` to the classes that can take them. Returns whether any class could take a segment.
    fn scan_segments(
        &self,
        mut segments: BTreeMap<u64, Segment>,
        inherited: u64,
        start_fetch: &mut impl FnMut(usize, EntryKey),
    ) -> bool {
        let (usable, merged) = (self.leader.streams.get_usable(self.origin), self.get_progress().merged.get());
        // A retirement can have lowered `usable` since they were read.
        segments.retain(|_, segment| segment.through <= usable);
        let mut is_scan_due = false;
        for (index, SizeClass { queue, .. }) in self.classes.iter().enumerate() {
            let queue = &mut *queue.borrow_mut();
            if let Some(scanned) = self.find_ledger_position(queue, usable).inspect(|_| is_scan_due = true)
                && let Some(segment) = segments.get(&scanned)
            {
                self.update_ledger(index, segment, &mut queue.ledger);
                if (scanned + 1..=segment.through).contains(&inherited) {
                    queue.ledger.remove_all_versions(inherited);
                }
            }
            if let Some(scanned) = find_queue_position(queue, (merged, usable)).inspect(|_| is_scan_due = true)
                && let Some(segment) = segments.get(&scanned)
            {
                self.enqueue_items(index, segment, queue, (merged, usable), &mut |key| start_fetch(index, key));
            }
        }
        is_scan_due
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
            } else if let Some(subject) = subject.filter(|_| item.timestamp > merged) {
                self.data.announce_attachment(self.origin, subject.id, &attachment.descriptor);
            }
        }
    }

    /// The position from which the ledger of `queue` takes items, if it can take any.
    fn find_ledger_position(&self, queue: &Queue, usable: u64) -> Option<u64> {
        let scanned = queue.ledger.get_scanned_position();
        let is_full = queue.ledger.get_version_count() >= self.store.shards.options.max_ledger_version_count;
        (scanned < usable && (!is_full || scanned <= queue.scanned)).then_some(scanned)
    }
}

/// The position from which `queue` takes items, if it can take any.
fn find_queue_position(queue: &Queue, (merged, usable): (u64, u64)) -> Option<u64> {
    let has_items = queue.scanned < usable.min(queue.ledger.get_scanned_position());
    (has_items && !queue.is_full() && queue.awaited_merge <= merged).then_some(queue.scanned)
}

/// Polls `fetches` until `future` completes.
async fn run_with_fetches<T>(fetches: &mut FuturesUnordered<impl Future>, future: impl Future<Output = T>) -> T {
    let run_fetches = fetches.count().then(|_| pending::<T>());
    select(pin!(run_fetches), pin!(future)).await.factor_first().0
}
