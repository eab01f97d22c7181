//! Combines the shipping of many small files into one request per coordinator, because requests cost more than their bytes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::HashMap;

use crate::protocol::{MAX_BATCH_LENGTH, Purpose, Subtree};
use crate::replicas::Replicas;
use crate::single_flight::TaskHandle;

/// How long a batch stays open. It adds to a round trip between sites.
const BATCH_DELAY: Duration = Duration::from_millis(20);

struct Batch {
    subtrees: Rc<RefCell<Vec<Subtree>>>,
    is_shipped: TaskHandle<bool>,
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
    pub fn ship_chunks(self: &Rc<Self>, subtrees: &[Subtree], purpose: Purpose, epoch: u64) -> TaskHandle<bool> {
        let (mut batches, key) = (self.open_batches.borrow_mut(), (purpose, epoch));
        if batches.get(&key).is_some_and(|batch| batch.subtrees.borrow().len() + subtrees.len() > MAX_BATCH_LENGTH) {
            batches.remove(&key);
        }
        let batch = batches.entry(key).or_insert_with(|| {
            let subtrees = Rc::<RefCell<_>>::default();
            let task = self.clone().send_batch(subtrees.clone(), purpose, epoch);
            Batch { subtrees, is_shipped: TaskHandle::spawn(&self.replicas.runtime, task) }
        });
        batch.subtrees.borrow_mut().extend(subtrees);
        batch.is_shipped.clone()
    }

    async fn send_batch(self: Rc<Self>, subtrees: Rc<RefCell<Vec<Subtree>>>, purpose: Purpose, epoch: u64) -> bool {
        let replicas = &self.replicas;
        replicas.runtime.sleep(BATCH_DELAY).await;
        self.open_batches.borrow_mut().retain(|_, batch| !Rc::ptr_eq(&batch.subtrees, &subtrees));
        let mut subtrees = subtrees.take();
        subtrees.sort_unstable();
        subtrees.dedup();
        replicas.ensure_subtrees(subtrees, purpose, epoch).await.is_ok()
    }
}
