//! A replicated ledger: counters that transactions change by deltas, and that every site sums up.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime::{LocalBoxFuture, SharedRuntime};
use pandofs_storage::{DeltaCombiner, Table};
use pandofs_store::{
    Application, Attachment, AttachmentData, ComputePool, FetchError, Interrupt, JobAborted, JobKind, JobStep,
    JobWorker, LockId, LockMode, RemoteOperations, RequestId, Store, Transaction, Write, WriteBatch,
};
use pandofs_transport::{Service, ShardId, ShardRequest, SiteId, register_shard_service};
use serde::{Deserialize, Serialize};

pub const SHARD_COUNT: u16 = 4;
/// An operation without an effect, which takes [`PADDING_MERGE_TIME`] to merge.
const PADDING: &[u8] = &[0; 4096];
const PADDING_MERGE_TIME: Duration = Duration::from_millis(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Counter {
    Account(u8),
    /// The number of transfers by a client.
    Transfers(u8),
    /// The highest `Transfers` of the second client that the first one has read.
    Seen(u8, u8),
    /// Incremented by reading and overwriting it, at its own site only.
    Serial(u8),
}

impl Counter {
    pub fn get_shard(self) -> ShardId {
        ShardId(1 + encode(&self).iter().map(|&byte| u16::from(byte)).sum::<u16>() % SHARD_COUNT)
    }

    fn get_lock(self) -> LockId {
        LockId::new(0, encode(&self).iter().fold(1, |hash: u64, &byte| hash.wrapping_mul(257) ^ u64::from(byte)), 0)
    }

    fn create_delta(self, amount: i64) -> Write {
        Write::Delta { key: encode(&self), delta: encode(&amount) }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Replies with the new value of the site's `Serial`.
    Transfer {
        id: RequestId,
        client: u8,
        source: u8,
        target: u8,
        other_client: u8,
    },
    /// Also publishes [`PADDING`].
    IncrementSlowly {
        id: RequestId,
        counter: Counter,
    },
    Read(Counter),
}

fn decode_amount(value: Option<impl AsRef<[u8]>>) -> i64 {
    value.map_or(0, |value| decode(value.as_ref()).unwrap())
}

fn read_counter(transaction: &mut Transaction, counter: Counter) -> Result<i64, Interrupt> {
    let value = transaction.get(counter.get_shard(), counter.get_lock(), LockMode::Exclusive, &encode(&counter))?;
    Ok(decode_amount(value))
}

/// Publishes on `stream`, so that merges have to forward changes between shards.
fn add_amount(transaction: &mut Transaction, stream: ShardId, counter: Counter, amount: i64) -> Result<(), Interrupt> {
    transaction.lock(counter.get_shard(), counter.get_lock(), LockMode::Shared)?;
    transaction.write(counter.get_shard(), counter.create_delta(amount));
    let attachment = (amount > 0).then(|| Attachment { descriptor: Bytes::new(), byte_count: 1000, superseded: None });
    transaction.publish(stream, encode(&(counter, amount)), attachment);
    Ok(())
}

pub async fn serve_request(store: &Store, shard: ShardId, request: Request) -> Result<i64, pandofs_store::StoreError> {
    let (id, client, source, target, other_client) = match request {
        Request::Transfer { id, client, source, target, other_client } => (id, client, source, target, other_client),
        Request::IncrementSlowly { id, counter } => {
            let body = |transaction: &mut Transaction| {
                transaction.lock(shard, counter.get_lock(), LockMode::Shared)?;
                transaction.write(shard, counter.create_delta(1));
                transaction.publish(shard, encode(&(counter, 1i64)), None);
                transaction.publish(shard, Bytes::from_static(PADDING), None);
                Ok(0)
            };
            return store.transactions.run_transaction(shard, id, body).await;
        }
        Request::Read(counter) => {
            return store
                .reads
                .read(shard, |view| view.get(counter.get_lock(), &encode(&counter)).map(decode_amount))
                .await;
        }
    };
    let body = |transaction: &mut Transaction| {
        let (serial, seen) = (Counter::Serial(store.site.0 as u8), Counter::Seen(client, other_client));
        let values = [serial, seen, Counter::Transfers(other_client)].map(|counter| read_counter(transaction, counter));
        let (next_serial, increase) = (values[0]? + 1, values[2]? - values[1]?);
        transaction.write(serial.get_shard(), Write::Put { key: encode(&serial), value: encode(&next_serial) });
        add_amount(transaction, seen.get_shard(), seen, increase)?;
        add_amount(transaction, shard, Counter::Transfers(client), 1)?;
        add_amount(transaction, shard, Counter::Account(source), -7)?;
        add_amount(transaction, Counter::Account(target).get_shard(), Counter::Account(target), 7)?;
        Ok(next_serial)
    };
    store.transactions.run_transaction(shard, id, body).await
}

/// Injects faults into the merge steps of one site.
#[derive(Default)]
pub struct StepFaults {
    /// This many of the next steps abort their job.
    pub abort_count: Cell<u32>,
    /// Added to the duration of each step that does not abort.
    pub delay: Cell<Duration>,
    /// The steps that have started their `delay`.
    pub delayed_count: Cell<u32>,
    /// Step 0 works for this many seconds, and shows its progress meanwhile.
    pub work_seconds: Cell<u32>,
    /// The next step that takes a lock then works for this many seconds.
    pub locking_seconds: Cell<u32>,
    /// Step 0 writes this many bytes of [`PADDING`], and sends as many to the next shard.
    pub output_bytes: Cell<usize>,
    /// Step 0 first locks those of these counters that are on its shard.
    pub locked_counters: RefCell<Vec<Counter>>,
    /// The locks that steps have taken for `locked_counters`.
    pub lock_count: Cell<usize>,
    pub merged_padding_count: Cell<u64>,
}

pub fn start_ledger(store: Rc<Store>, faults: Rc<StepFaults>) {
    let ledger = Rc::new(Ledger { runtime: store.router.runtime.clone(), faults });
    store.start(ledger.clone(), ledger);
    register_shard_service(&store.router.clone(), Service::Namespace, move |ShardRequest { shard, body, .. }| {
        let store = store.clone();
        async move { serve_request(&store, shard, body).await.map_err(|error| error.to_route_error()) }
    });
}

struct Ledger {
    runtime: SharedRuntime,
    faults: Rc<StepFaults>,
}

impl Application for Ledger {
    fn get_delta_combiner(&self) -> DeltaCombiner {
        |_, value, deltas| {
            Some(encode(&deltas.iter().fold(decode_amount(value), |sum, delta| sum + decode_amount(Some(delta)))))
        }
    }

    fn load_shard(&self, _: ShardId, _: &Table) {}

    fn observe_writes(&self, _: ShardId, _: &WriteBatch) {}

    fn needs_maintenance(&self, _: ShardId) -> bool {
        false
    }

    fn create_worker(&self, shard: ShardId, _: JobKind) -> Box<dyn JobWorker> {
        Box::new(Worker { shard, runtime: self.runtime.clone(), faults: self.faults.clone(), operations: Vec::new() })
    }

    fn list_attachments(&self, _: &[u8], _: &[u8]) -> Vec<Attachment> {
        vec![Attachment { descriptor: Bytes::new(), byte_count: 1000, superseded: None }]
    }
}

impl AttachmentData for Ledger {
    fn fetch_attachment(&self, _: SiteId, _: Bytes, _: bool) -> LocalBoxFuture<'static, Result<(), FetchError>> {
        let delay = self.runtime.sleep_with_jitter(Duration::from_millis(400));
        let is_available = !self.runtime.generate_random().is_multiple_of(50);
        Box::pin(async move {
            delay.await;
            is_available.then_some(()).ok_or(FetchError::Unavailable)
        })
    }
}

struct Worker {
    shard: ShardId,
    runtime: SharedRuntime,
    faults: Rc<StepFaults>,
    operations: Vec<RemoteOperations>,
}

impl JobWorker for Worker {
    fn plan_cut<'a>(
        &'a mut self,
        operations: Vec<RemoteOperations>,
        _: &'a ComputePool,
    ) -> LocalBoxFuture<'a, Result<(), JobAborted>> {
        self.operations = operations;
        Box::pin(std::future::ready(Ok(())))
    }

    fn run_step<'a>(&'a mut self, step: &'a mut JobStep) -> LocalBoxFuture<'a, Result<(), JobAborted>> {
        Box::pin(async move {
            let StepFaults { abort_count, delay, delayed_count, work_seconds, output_bytes, .. } = &*self.faults;
            if abort_count.replace(abort_count.get().saturating_sub(1)) > 0 {
                return Err(JobAborted);
            }
            let locked_counters = self.faults.locked_counters.borrow().clone();
            for counter in locked_counters.into_iter().filter(|counter| counter.get_shard() == self.shard) {
                if step.index == 0 {
                    step.lock(counter.get_lock(), LockMode::Exclusive).await?;
                    self.faults.lock_count.update(|count| count + 1);
                }
            }
            if !delay.get().is_zero() {
                delayed_count.update(|count| count + 1);
                self.runtime.sleep(delay.get()).await;
            }
            if step.index == 0 {
                for _ in 0..4 * work_seconds.get() {
                    step.sleep(Duration::from_millis(250)).await?;
                }
                for _ in 0..output_bytes.get() / PADDING.len() {
                    step.write(Write::Delete { key: PADDING });
                    step.send(ShardId(1 + self.shard.0 % SHARD_COUNT), Bytes::from_static(PADDING));
                }
            }
            for operations in std::mem::take(&mut self.operations) {
                if operations.payload == PADDING {
                    self.runtime.sleep(PADDING_MERGE_TIME).await;
                    self.faults.merged_padding_count.update(|count| count + 1);
                    continue;
                }
                let (counter, _): (Counter, i64) = decode(&operations.payload).unwrap();
                step.send(counter.get_shard(), operations.payload);
            }
            for (_, message) in std::mem::take(&mut step.messages).into_iter().filter(|each| each.1 != PADDING) {
                let (counter, amount): (Counter, i64) = decode(&message).unwrap();
                step.lock(counter.get_lock(), LockMode::Exclusive).await?;
                for _ in 0..self.faults.locking_seconds.take() {
                    step.sleep(Duration::from_secs(1)).await?;
                }
                step.write(counter.create_delta(amount));
            }
            Ok(())
        })
    }
}
