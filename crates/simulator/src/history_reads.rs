//! Retains random timestamps during the faults, and reads each site as of them for the replay to compare.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_runtime::probe;
use pandofs_server::SimulatedCluster;
use pandofs_storage::KeyRange;
use pandofs_store::{RetainedHistory, RetentionOwner, SiteHistory, SnapshotError, StoreError};
use pandofs_transport::SiteId;

use crate::random::Random;
use crate::recorder::{Recorder, Rows};

const MAX_STEP_INTERVAL: Duration = Duration::from_secs(2);

pub struct HistoryReader<'a> {
    cluster: &'a SimulatedCluster,
    recorder: &'a Recorder,
    /// The timestamps whose retention each site has confirmed.
    retained: RefCell<BTreeMap<SiteId, Vec<u64>>>,
}

impl<'a> HistoryReader<'a> {
    pub fn new(cluster: &'a SimulatedCluster, recorder: &'a Recorder) -> Self {
        Self { cluster, recorder, retained: RefCell::default() }
    }

    /// Retains, releases and reads timestamps of each site at random times until `end_time`.
    pub async fn run_steps(&self, end_time: Duration) {
        let simulation = &self.cluster.simulation;
        let run_site = async |site| loop {
            simulation.sleep(simulation.generate_duration(MAX_STEP_INTERVAL)).await;
            let _ = self.run_step(site).await;
        };
        let steps = join_all(self.recorder.list_sites().map(run_site));
        let _: Result<Vec<()>, _> =
            simulation.get_runtime().run_with_timeout(end_time - simulation.get_time(), steps).await;
    }

    /// Reads each site as of all its retained timestamps.
    pub async fn record_final_reads(&self) {
        let record_site = async |(site, timestamps): (SiteId, Vec<u64>)| {
            for timestamp in timestamps {
                self.record_read(site, timestamp)
                    .await
                    .unwrap_or_else(|error| panic!("{site:?} at {timestamp}: {error}"));
            }
        };
        join_all(self.retained.take().into_iter().map(record_site)).await;
    }

    async fn run_step(&self, site: SiteId) -> Result<(), SnapshotError> {
        let (simulation, router) = (&self.cluster.simulation, &self.cluster.administrator);
        let (history, timestamps) =
            (SiteHistory::new(router, site), self.retained.borrow_mut().entry(site).or_default().clone());
        if timestamps.is_empty() || simulation.choose(&[false, true]) {
            // The reply raises the clock to that of the site.
            history.list_retentions().await?;
            let timestamp = router.clock.generate_timestamp();
            let retained = RetainedHistory { ranges: vec![timestamp..=timestamp], pins: Vec::new() };
            history.set_retention(RetentionOwner::Snapshot(timestamp), retained).await?;
            self.retained.borrow_mut().entry(site).or_default().push(timestamp);
            return self.record_read(site, timestamp).await;
        }
        let timestamp = simulation.choose(&timestamps);
        self.record_read(site, timestamp).await?;
        probe!("simulator.history_read_during_faults");
        if simulation.choose(&[false, true]) {
            self.retained.borrow_mut().entry(site).or_default().retain(|&each| each != timestamp);
            history.set_retention(RetentionOwner::Snapshot(timestamp), RetainedHistory::default()).await?;
        }
        Ok(())
    }

    async fn record_read(&self, site: SiteId, timestamp: u64) -> Result<(), SnapshotError> {
        let (history, mut rows) = (SiteHistory::new(&self.cluster.administrator, site), Rows::new());
        let check_error = |error: &SnapshotError| {
            assert_ne!(error.cause, StoreError::HistoryExpired, "{site:?} has confirmed the retention of {timestamp}");
        };
        for shard in self.cluster.layout.list_shards() {
            let mut range = KeyRange::all();
            while let page @ [.., (last_key, _)] =
                &history.scan_as_of(shard, range.clone(), timestamp).await.inspect_err(check_error)?[..]
            {
                range = range.start_after(last_key);
                rows.extend(page.iter().map(|(key, value)| ((shard, key.clone()), value.clone())));
            }
        }
        self.recorder.add_history_read(site, timestamp, rows);
        Ok(())
    }
}
