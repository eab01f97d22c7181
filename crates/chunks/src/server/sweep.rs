//! A node's part of a round of collection: it lists its chunks, takes their marks, and frees the unmarked ones.
//!
//! Marks are only ever added within an epoch, so repeated requests, and two collectors that have chosen the same epoch, do no harm.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use super::index::Cursor;
use super::mark_table::{Mark, MarkTable, PARTITION_COUNT};
use super::store::Store;
use crate::SnapshotUsage;
use crate::chunk::Fingerprint;
use crate::placement::list_candidates;
use crate::protocol::{MarkBatch, SweepOrder};
use crate::single_flight::TaskHandle;

/// The marks after which other tasks get a turn.
const MARKS_PER_TURN: usize = 2048;

struct Round {
    epoch: u64,
    table: Rc<RefCell<MarkTable>>,
    /// This task and the next can outlast a request.
    listing: TaskHandle<()>,
    sweep: OnceCell<TaskHandle<bool>>,
}

/// Each request returns `None` unless its epoch is that of the latest round.
pub struct Sweeper {
    store: Rc<Store>,
    node_index: u16,
    round: RefCell<Option<Rc<Round>>>,
}

impl Sweeper {
    pub fn new(store: Rc<Store>, node_index: u16) -> Self {
        Self { store, node_index, round: RefCell::default() }
    }

    pub async fn start_round(&self, epoch: u64) -> Option<()> {
        if self.round.borrow().as_ref().is_none_or(|round| round.epoch < epoch) {
            let table = Rc::<RefCell<MarkTable>>::default();
            let listing = TaskHandle::spawn(&self.store.runtime, list_chunks(self.store.clone(), table.clone()));
            self.round.replace(Some(Rc::new(Round { epoch, table, listing, sweep: OnceCell::new() })));
        }
        self.wait_for_round(epoch).await.map(drop)
    }

    async fn wait_for_round(&self, epoch: u64) -> Option<Rc<Round>> {
        let round = self.round.borrow().clone().filter(|round| round.epoch == epoch)?;
        round.listing.clone().join().await;
        Some(round)
    }

    pub async fn add_marks(&self, epoch: u64, MarkBatch { referenced, leased, snapshots }: MarkBatch) -> Option<()> {
        let (table, mut mark_count) = (&self.wait_for_round(epoch).await?.table, 0);
        for (fingerprints, mark) in [(referenced, Mark::Referenced), (leased, Mark::Leased)] {
            for fingerprint in fingerprints {
                table.borrow_mut().add_mark(fingerprint, mark);
                self.count_marks(&mut mark_count, 1).await;
            }
        }
        for (span, chunks) in snapshots {
            for (fingerprint, length) in chunks {
                table.borrow_mut().add_snapshot_mark(fingerprint, length, span);
                self.count_marks(&mut mark_count, 1).await;
            }
        }
        Some(())
    }

    pub async fn measure_snapshots(&self, epoch: u64) -> Option<SnapshotUsage> {
        let (round, mut usage, mut mark_count) = (self.wait_for_round(epoch).await?, SnapshotUsage::default(), 0);
        for partition_index in 0..PARTITION_COUNT {
            let measured_count = round.table.borrow().measure_snapshots(partition_index, &mut usage);
            self.count_marks(&mut mark_count, measured_count).await;
        }
        Some(usage)
    }

    async fn count_marks(&self, turn_count: &mut usize, added_count: usize) {
        *turn_count += added_count;
        if *turn_count >= MARKS_PER_TURN {
            *turn_count = 0;
            self.store.runtime.yield_now().await;
        }
    }

    /// Returns whether an unmarked chunk was kept only because it was used in the round's epoch.
    pub async fn sweep_chunks(&self, order: SweepOrder) -> Option<bool> {
        let (round, store) = (self.wait_for_round(order.epoch).await?, self.store.clone());
        let sweep =
            || TaskHandle::spawn(&self.store.runtime, run_sweep(store, self.node_index, round.table.take(), order));
        Some(round.sweep.get_or_init(sweep).clone().join().await)
    }
}

async fn list_chunks(store: Rc<Store>, table: Rc<RefCell<MarkTable>>) {
    let mut cursor = Cursor::for_records(&(0..=Fingerprint::MAX));
    while let Some(records) = store.index.scan_records(&mut cursor) {
        records.iter().for_each(|(chunk, _)| table.borrow_mut().add_chunk(chunk.get_fingerprint()));
        store.runtime.yield_now().await;
    }
}

async fn run_sweep(store: Rc<Store>, node_index: u16, mut table: MarkTable, order: SweepOrder) -> bool {
    let (index, fingerprints) = (&store.index, 0..=Fingerprint::MAX);
    let mut cursor = Cursor::for_complete_subtrees(&fingerprints);
    while let Some(subtrees) = index.scan_complete_subtrees(&mut cursor) {
        for (subtree, epoch) in subtrees.iter().filter(|(_, epoch)| *epoch < order.epoch) {
            // An older mark can have missed a sweep. A mark of a data chunk saves less than its rewriting costs.
            if epoch + 1 == order.epoch
                && subtree.height > 0
                && table.find_mark(subtree.chunk.get_fingerprint()) == Some(Mark::Referenced)
            {
                index.mark_complete(subtree, order.epoch);
            } else {
                index.unmark_complete(subtree);
            }
        }
        store.runtime.yield_now().await;
    }
    let (mut cursor, mut has_deferred, mut has_freed) = (Cursor::for_records(&fingerprints), false, false);
    while let Some(mut records) = index.scan_records(&mut cursor) {
        // A chunk that is not in the table has changed the node's state, so another round follows.
        records.retain(|(chunk, _)| {
            table.find_mark(chunk.get_fingerprint()) == Some(Mark::None)
                && list_candidates(&order.chunk_nodes, chunk).contains(&node_index)
        });
        has_deferred |= records.extract_if(.., |(_, row)| row.epoch >= order.epoch).count() > 0;
        has_freed |= !records.is_empty();
        store.free_records(&records);
        store.runtime.yield_now().await;
    }
    let now = store.runtime.get_monotonic_time();
    if store.expected_space.borrow_mut().record_sweep(&order, has_freed, has_deferred, now) {
        store.compaction_requested.notify_one();
    }
    has_deferred
}
