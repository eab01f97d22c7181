//! A full disk. Below its reserve, the node hands over its leaderships and reports the shortage. Writes that the disk
//! refuses are repeated until they succeed, and nothing that depends on them is acknowledged in the meantime.

use std::io::{self, ErrorKind};
use std::mem;
use std::rc::Rc;

use super::Consensus;
use crate::wal::Written;

/// The interval between queries of the available space, and between attempts to write to a full disk.
const DISK_SPACE_TICKS: u32 = 10;
/// The reserve is at most one part in this many of the disk.
const RESERVE_DIVISOR: u64 = 16;

pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Consensus {
    pub(super) async fn watch_disk_space(self: Rc<Self>) {
        while !self.has_failed() {
            let disk = self.disk.clone();
            if let Ok(usage) = self.router.runtime.run_blocking(move || disk.get_usage()).await {
                let reserve = self.options.reserved_disk_bytes.min(usage.total_bytes / RESERVE_DIVISOR);
                self.node.borrow_mut().disk_space.is_below_reserve = usage.available_bytes < reserve;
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
