//! Records the probes, the commits of all replicas, and snapshots that are read through the network.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_namespace::rows::RowKey;
use pandofs_runtime::probe::set_observer;
use pandofs_runtime::{HashMap, probe};
use pandofs_server::SimulatedCluster;
use pandofs_storage::KeyRange;
use pandofs_store::{AppliedCommit, FIRST_RESERVED_TAG, SiteSnapshot, SnapshotError, Write};
use pandofs_transport::{ShardId, SiteId};
use tokio::sync::oneshot;

use crate::random::Random;

const MAX_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(2);

/// The namespace rows of one site.
pub type Rows = BTreeMap<(ShardId, Bytes), Bytes>;

/// The namespace writes of one transaction.
type Writes = BTreeMap<ShardId, Vec<Write>>;

#[derive(Default)]
pub struct SiteHistory {
    pub site: SiteId,
    /// By timestamp and id.
    pub transactions: BTreeMap<(u64, (u64, u64)), Writes>,
    /// Each snapshot with its timestamp.
    pub snapshots: Vec<(u64, Rows)>,
    /// The rows with history that were read as of each timestamp.
    pub history_reads: Vec<(u64, Rows)>,
}

type Observer = dyn FnMut(&dyn Any);

#[derive(Default)]
struct Recording {
    histories: Vec<SiteHistory>,
    probe_counts: HashMap<&'static str, u64>,
    observers: Vec<Box<Observer>>,
    commit_waiter: Option<(SiteId, oneshot::Sender<()>)>,
}

impl Recording {
    fn record_probe(&mut self, name: &'static str, value: &dyn Any) {
        *self.probe_counts.entry(name).or_default() += 1;
        self.observers.iter_mut().for_each(|observe| observe(value));
        let Some(AppliedCommit { site, shard, transaction, timestamp, writes }) = value.downcast_ref() else { return };
        let writes: Vec<_> = writes.iter().filter(|write| write.get_key()[0] < FIRST_RESERVED_TAG).cloned().collect();
        if writes.is_empty() || site.to_index() >= self.histories.len() {
            return;
        }
        let parts = self.histories[site.to_index()].transactions.entry((*timestamp, *transaction)).or_default();
        match parts.get(shard) {
            Some(first) => assert_eq!(*first, writes, "two replicas of {shard} of {site:?} differ at {timestamp}"),
            None => {
                let list_keys = || Vec::from_iter(writes.iter().map(describe_write));
                tracing::debug!("{shard} of {site:?} commits at {timestamp}: {}", list_keys().join(", "));
                parts.insert(*shard, writes);
                self.commit_waiter.take_if(|(awaited_site, _)| awaited_site == site);
            }
        }
    }
}

fn describe_write(write: &Write) -> String {
    let kind = match write {
        Write::Insert { .. } => "insert",
        Write::Put { .. } => "put",
        Write::Delete { .. } => "delete",
        Write::Delta { .. } => "change",
    };
    RowKey::decode(write.get_key()).map_or_else(|| format!("{write:?}"), |key| format!("{kind} {key:?}"))
}

/// Observes the probes of its thread until it is dropped.
pub struct Recorder(Rc<RefCell<Recording>>);

impl Recorder {
    /// Records the histories of `sites`, which are the first of the layout.
    pub fn install(sites: impl Iterator<Item = SiteId>) -> Self {
        let histories = sites.map(|site| SiteHistory { site, ..SiteHistory::default() }).collect();
        let recording = Rc::new(RefCell::new(Recording { histories, ..Recording::default() }));
        let recorder = Self(recording.clone());
        set_observer(Some(Box::new(move |name, value| recording.borrow_mut().record_probe(name, value))));
        recorder
    }

    pub fn list_sites(&self) -> impl Iterator<Item = SiteId> + use<> {
        (0..self.0.borrow().histories.len() as u16).map(SiteId)
    }

    pub fn add_history_read(&self, site: SiteId, timestamp: u64, rows: Rows) {
        self.0.borrow_mut().histories[site.to_index()].history_reads.push((timestamp, rows));
    }

    /// `observer` gets the value of each later probe.
    pub fn add_observer(&self, observer: impl FnMut(&dyn Any) + 'static) {
        self.0.borrow_mut().observers.push(Box::new(observer));
    }

    pub fn get_probe_counts(&self) -> BTreeMap<&'static str, u64> {
        self.0.borrow().probe_counts.clone().into_iter().collect()
    }

    pub fn get_probe_count(&self, name: &str) -> u64 {
        self.0.borrow().probe_counts.get(name).copied().unwrap_or(0)
    }

    /// Returns when the first replica at `site` has applied a new commit. One caller may wait at a time.
    pub async fn wait_for_commit(&self, site: SiteId) {
        let (sender, receiver) = oneshot::channel();
        self.0.borrow_mut().commit_waiter = Some((site, sender));
        let _ = receiver.await;
    }

    /// Tries to record a snapshot of each site at random times until `end_time`.
    pub async fn sample_snapshots(&self, cluster: &SimulatedCluster, end_time: Duration) {
        let simulation = &cluster.simulation;
        let sample_site = async |site| loop {
            simulation.sleep(simulation.generate_duration(MAX_SNAPSHOT_INTERVAL)).await;
            let is_recorded = self.record_snapshot(cluster, site).await.is_ok();
            probe!("simulator.snapshot_read_during_faults" if is_recorded);
        };
        let sampling = join_all(self.list_sites().map(sample_site));
        let _: Result<Vec<()>, _> =
            simulation.get_runtime().run_with_timeout(end_time - simulation.get_time(), sampling).await;
    }

    pub async fn record_final_snapshots(&self, cluster: &SimulatedCluster) {
        // A handover to the preferred leader ends a snapshot.
        let record_site = async |site| while self.record_snapshot(cluster, site).await.is_err() {};
        join_all(self.list_sites().map(record_site)).await;
    }

    async fn record_snapshot(&self, cluster: &SimulatedCluster, site: SiteId) -> Result<(), SnapshotError> {
        // A new process has not observed the clock of any node.
        let router = cluster.simulation.start_administrator().create_router(cluster.layout.clone());
        let (snapshot, mut rows) = (SiteSnapshot::create(&router, site).await?, Rows::new());
        for shard in cluster.layout.list_shards() {
            let mut range = KeyRange::new(Vec::new(), vec![FIRST_RESERVED_TAG]);
            while let page @ [.., (last_key, _)] = &snapshot.scan_page(shard, range.clone()).await?[..] {
                range = range.start_after(last_key);
                rows.extend(page.iter().map(|(key, value)| ((shard, key.clone()), value.clone())));
            }
        }
        self.0.borrow_mut().histories[site.to_index()].snapshots.push((snapshot.get_timestamp(), rows));
        snapshot.close().await;
        Ok(())
    }

    /// The history of each site, and the number of times that each probe was reached.
    pub fn finish(self) -> (Vec<SiteHistory>, BTreeMap<&'static str, u64>) {
        let Recording { histories, probe_counts, .. } = self.0.take();
        (histories, probe_counts.into_iter().collect())
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        set_observer(None);
    }
}
