//! A limit on the bytes in flight to one node, that adapts to the network and the disk.
//!
//! The window must exceed the link's bandwidth-delay product to fill it. Any excess waits in send queues, where it
//! delays the chunks that readers are waiting for, and on a slow link would make calls time out. So the window doubles
//! each round trip while transfers are fast, and halves while they are slow.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::chunk::{BLOCK_BYTES, MAX_CHUNK_BYTES};

const MIN_WINDOW_BYTES: usize = 2 * MAX_CHUNK_BYTES;
const INITIAL_WINDOW_BYTES: usize = 8 << 20;
const MAX_WINDOW_BYTES: usize = 32 << 20;
const TARGET_LATENCY: Duration = Duration::from_millis(1500);

pub struct Window {
    size: Cell<usize>,
    free_bytes: Arc<Semaphore>,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: Cell::new(INITIAL_WINDOW_BYTES), free_bytes: Arc::new(Semaphore::new(INITIAL_WINDOW_BYTES)) }
    }
}

impl Window {
    pub async fn reserve_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let weight = byte_count.max(BLOCK_BYTES) as u32;
        self.free_bytes.clone().acquire_many_owned(weight).await.expect("the semaphore is never closed")
    }

    /// Ends a reservation whose transfer took `latency`.
    pub fn release_bytes(&self, mut permit: OwnedSemaphorePermit, latency: Duration) {
        let (size, weight) = (self.size.get(), permit.num_permits());
        if latency <= TARGET_LATENCY {
            self.size.set((size + weight).min(MAX_WINDOW_BYTES));
            self.free_bytes.add_permits(self.size.get() - size);
        } else {
            self.size.set((size - weight / 2).max(MIN_WINDOW_BYTES));
            permit.split(size - self.size.get()).expect("the decrease is at most the weight").forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_window_follows_the_latency_between_its_limits() {
        let window = Window::default();
        for (latency, expected) in [(TARGET_LATENCY * 2, MIN_WINDOW_BYTES), (TARGET_LATENCY, MAX_WINDOW_BYTES)] {
            for _ in 0..100 {
                window.release_bytes(window.reserve_bytes(1 << 20).now_or_never().unwrap(), latency);
            }
            assert_eq!(window.free_bytes.available_permits(), expected);
        }
    }
}
