//! Combines the shipping of many small files into one request per coordinator, because requests cost more than their bytes.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use pandofs_runtime::HashMap;
use tokio::sync::Notify;

use crate::protocol::{MAX_BATCH_LENGTH, Purpose, Subtree};
use crate::replicas::Replicas;
use crate::single_flight::TaskHandle;

/// How long a batch stays open. It adds to a round trip between sites.
const BATCH_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
struct BatchInput {
    subtrees: RefCell<Vec<Subtree>>,
    cancellation: Notify,
}

struct Batch {
    input: Rc<BatchInput>,
    is_shipped: TaskHandle<bool>,
}

/// Cancels a running batch when one of its callers is dropped, so that an abandoned version does not cross the link.
struct CancellationGuard(Rc<BatchInput>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.cancellation.notify_one();
    }
}

pub struct ShippingBatcher {
    replicas: Rc<Replicas>,
    /// Keyed by purpose and epoch.
    open_batches: RefCell<HashMap<(Purpose, u64), Batch>>,
}

impl ShippingBatcher {
    pub fn new(replicas: Rc<Replicas>) -> Rc<Self> {
        Rc::new(Self { replicas, open_batches: RefCell::default() })
    }

    /// Returns whether the site now holds the small chunks `subtrees` in `epoch`. The cause of a failure can be another
    /// file of the batch, so the caller then ships its file alone.
    pub async fn ship_chunks(self: &Rc<Self>, subtrees: &[Subtree], purpose: Purpose, epoch: u64) -> bool {
        let (is_shipped, _guard) = self.add_chunks(subtrees, purpose, epoch);
        is_shipped.join().await
    }

    fn add_chunks(
        self: &Rc<Self>,
        subtrees: &[Subtree],
        purpose: Purpose,
        epoch: u64,
    ) -> (TaskHandle<bool>, CancellationGuard) {
        let (mut batches, key) = (self.open_batches.borrow_mut(), (purpose, epoch));
        if batches
            .get(&key)
            .is_some_and(|batch| batch.input.subtrees.borrow().len() + subtrees.len() > MAX_BATCH_LENGTH)
        {
            batches.remove(&key);
        }
        let batch = batches.entry(key).or_insert_with(|| {
            let input = Rc::<BatchInput>::default();
            let task = self.clone().send_batch(input.clone(), purpose, epoch);
            Batch { input, is_shipped: TaskHandle::spawn(&self.replicas.runtime, task) }
        });
        batch.input.subtrees.borrow_mut().extend(subtrees);
        (batch.is_shipped.clone(), CancellationGuard(batch.input.clone()))
    }

    async fn send_batch(self: Rc<Self>, input: Rc<BatchInput>, purpose: Purpose, epoch: u64) -> bool {
        let replicas = &self.replicas;
        replicas.runtime.sleep(BATCH_DELAY).await;
        self.open_batches.borrow_mut().retain(|_, batch| !Rc::ptr_eq(&batch.input, &input));
        let mut subtrees = input.subtrees.take();
        subtrees.sort_unstable();
        subtrees.dedup();
        let (cancellation, shipping) =
            (input.cancellation.notified(), replicas.ensure_subtrees(subtrees, purpose, epoch));
        matches!(select(pin!(cancellation), pin!(shipping)).await, Either::Right((Ok(()), _)))
    }
}
