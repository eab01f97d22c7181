//! A full disk. Below its reserve, the node hands over its leaderships and reports the shortage. Writes that the disk
//! refuses are repeated until they succeed, and nothing that depends on them is acknowledged in the meantime.
//!
//! Deletions free space only through merges. So the reserve covers the largest merge, and new entries wait if they would take
//! the space of a running one.

use std::io::{self, ErrorKind};
use std::mem;
use std::rc::Rc;

use pandofs_runtime::disk::DiskUsage;
use pandofs_storage::MergeSpace;

use super::Consensus;
use crate::node::DiskSpace;
use crate::wal::Written;

/// The interval between queries of the available space, and between attempts to write to a full disk.
const DISK_SPACE_TICKS: u32 = 10;
/// The minimum reserve is at most one part in this many of the disk.
const RESERVE_DIVISOR: u64 = 16;
/// New entries leave running merges their space, plus one part in this many of the minimum reserve.
const CLAIM_MARGIN_DIVISOR: u64 = 8;

impl DiskSpace {
    fn update_usage(&mut self, usage: DiskUsage, reserved_disk_bytes: u64, merge_space: MergeSpace) {
        let MergeSpace { required_bytes, claimed_bytes } = merge_space;
        let min_reserve = reserved_disk_bytes.min(usage.total_bytes / RESERVE_DIVISOR);
        self.is_claimed =
            claimed_bytes > 0 && usage.available_bytes < claimed_bytes + min_reserve / CLAIM_MARGIN_DIVISOR;
        // The other half is for the log and the checkpoints.
        self.is_below_reserve =
            self.is_claimed || usage.available_bytes < min_reserve.max(required_bytes + min_reserve / 2);
    }
}

pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Consensus {
    pub(super) async fn watch_disk_space(self: Rc<Self>) {
        while !self.has_failed() {
            let disk = self.disk.clone();
            if let Ok(usage) = self.router.runtime.run_blocking(move || disk.get_usage()).await {
                let merge_space = self.node.borrow().database.get_merge_space();
                self.node.borrow_mut().disk_space.update_usage(usage, self.options.reserved_disk_bytes, merge_space);
            } else {
                self.node.borrow_mut().disk_space.is_claimed = false;
            }
            self.router.runtime.sleep(self.options.tick_interval * DISK_SPACE_TICKS).await;
        }
    }

    /// Starts `write` at once, and repeats it for as long as the disk is full.
    pub(super) fn write_log<W>(self: Rc<Self>, write: W) -> impl Future<Output = io::Result<Written>> + use<W>
    where
        W: Fn() -> io::Result<Written> + Send + 'static,
    {
        let start_attempt =
            |consensus: &Self, write: W| consensus.router.runtime.run_log_write(move || (write(), write));
        let mut attempt = start_attempt(&self, write);
        async move {
            loop {
                match attempt.await {
                    (Err(error), write) if is_out_of_space(&error) => {
                        if !mem::replace(&mut self.node.borrow_mut().disk_space.is_log_refused, true) {
                            tracing::warn!("cannot write the log: {error}; retrying until there is space");
                        }
                        self.router.runtime.sleep(self.options.tick_interval * DISK_SPACE_TICKS).await;
                        attempt = start_attempt(&self, write);
                    }
                    (result, _) => return result,
                }
            }
        }
    }

    /// Delays the result of a checkpoint that the disk has refused, and with it the next attempt.
    pub(super) async fn await_checkpoint(
        self: Rc<Self>,
        checkpoint: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        let result = checkpoint.await;
        if let Some(error) = result.as_ref().err().filter(|error| is_out_of_space(error)) {
            if !mem::replace(&mut self.node.borrow_mut().disk_space.is_checkpoint_refused, true) {
                tracing::warn!("cannot write a checkpoint: {error}; retrying until there is space");
            }
            self.router.runtime.sleep(self.options.tick_interval * DISK_SPACE_TICKS).await;
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `is_below_reserve` and `is_claimed` for a disk of 1 TiB.
    fn classify_usage(available_mib: u64, required_mib: u64, claimed_mib: u64) -> (bool, bool) {
        let usage = DiskUsage { total_bytes: 1 << 40, available_bytes: available_mib << 20 };
        let merge_space = MergeSpace { required_bytes: required_mib << 20, claimed_bytes: claimed_mib << 20 };
        let mut space = DiskSpace::default();
        space.update_usage(usage, 256 << 20, merge_space);
        (space.is_below_reserve, space.is_claimed)
    }

    #[test]
    fn reserve_covers_the_largest_merge() {
        assert_eq!([255, 256].map(|available_mib| classify_usage(available_mib, 100, 0).0), [true, false]);
        assert_eq!([1127, 1128].map(|available_mib| classify_usage(available_mib, 1000, 0).0), [true, false]);
    }

    #[test]
    fn entries_wait_only_for_a_running_merge_that_needs_the_space() {
        assert_eq!([531, 532].map(|available_mib| classify_usage(available_mib, 1000, 500).1), [true, false]);
        assert_eq!(classify_usage(0, 1000, 0), (true, false));
    }
}
