//! One thread of a run: its clients, and the steps that all workers take together.

use std::cell::{Cell, RefCell, RefMut};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{Either, select};
use pandofs_client::{Client, LeasePolicy};
use pandofs_progress::wait_for_replication;
use pandofs_runtime::SharedRuntime;
use pandofs_runtime_host::{Identity, create_router};
use pandofs_transport::{Layout, ShardRouter, SiteId};
use rand::SeedableRng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::group::Group;
use crate::access::{Access, Mount};
use crate::cpu::CpuMeter;
use crate::distribution::Random;
use crate::outcome::{Failure, USER};

const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const NAME_COUNTER_BITS: u32 = 40;

/// A value that workers on all machines can receive.
pub trait Shared: Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Shared for T {}

pub struct Worker {
    pub group: Arc<Group>,
    pub index: usize,
    pub site: SiteId,
    pub runtime: SharedRuntime,
    administrator: Rc<ShardRouter>,
    clients: Vec<Client>,
    mount: Option<Rc<Mount>>,
    next_client_index: Cell<usize>,
    last_name_id: Cell<u64>,
    random: RefCell<Random>,
}

impl Worker {
    pub fn new(group: Arc<Group>, index: usize, runtime: SharedRuntime) -> Result<Rc<Self>> {
        let site = group.sites[index / group.threads_per_site];
        let create_client = |_| {
            let router =
                create_router(runtime.clone(), &group.cluster, Identity::Client { site, is_root_trusted: true })?;
            let client = Client::new(router, site, USER.clone());
            if group.settings.uses_cache {
                client.enable_cache(LeasePolicy::WhenBusy, Box::new(|_| None));
            }
            Ok(client)
        };
        let client_count = group.settings.clients_per_site.div_ceil(group.threads_per_site);
        let clients: Vec<_> = (0..client_count).map(create_client).collect::<Result<_>>()?;
        let local_index = index / group.machines.count;
        let mount_point = group.mount_points.get(site.to_index()).map(|mounts| &mounts[local_index % mounts.len()]);
        let mount =
            mount_point.map(|path| Mount::open(path, clients[0].clone(), group.local_indexes.len())).transpose()?;
        Ok(Rc::new(Self {
            index,
            site,
            administrator: create_router(runtime.clone(), &group.cluster, Identity::Administrator)?,
            clients,
            mount,
            next_client_index: Cell::new(0),
            last_name_id: Cell::new((index as u64) << NAME_COUNTER_BITS),
            random: RefCell::new(Random::seed_from_u64(group.settings.seed ^ (index as u64).rotate_right(16))),
            runtime,
            group,
        }))
    }

    pub fn get_layout(&self) -> &Layout {
        self.group.cluster.get_layout()
    }

    /// The coordinator takes the steps that only one worker must take.
    pub fn is_coordinator(&self) -> bool {
        self.index == 0
    }

    /// The index of the worker that has this worker's position at `site`.
    pub fn get_peer_index(&self, site: SiteId) -> usize {
        self.group.sites.partition_point(|&other| other < site) * self.group.threads_per_site
            + self.index % self.group.threads_per_site
    }

    /// This worker's part of a `total` that all workers share.
    pub fn get_share(&self, total: u64) -> u64 {
        (total + self.index as u64) / self.group.worker_count as u64
    }

    /// Returns the clients in turn.
    pub fn select_client(&self) -> &Client {
        let index = self.next_client_index.get();
        self.next_client_index.set((index + 1) % self.clients.len());
        &self.clients[index]
    }

    /// What a measured call goes through.
    pub fn select_access(&self) -> Access<'_> {
        self.mount.as_ref().map_or_else(|| Access::Library(self.select_client()), Access::Mount)
    }

    /// Makes the next call of every client causally later than all calls that this worker has completed. A mount is one
    /// client, so it needs no such step.
    pub fn synchronize_clocks(&self) {
        let clocks = self.clients.iter().map(|client| &client.get_router().clock);
        let timestamp = clocks.clone().map(|clock| clock.get_highest_timestamp()).max().unwrap_or(0);
        clocks.for_each(|clock| clock.observe_timestamp(timestamp));
    }

    pub fn borrow_random(&self) -> RefMut<'_, Random> {
        self.random.borrow_mut()
    }

    /// A number that is unique in this run.
    pub fn allocate_name_id(&self) -> u64 {
        self.last_name_id.update(|id| id + 1);
        self.last_name_id.get()
    }

    /// Fails the run's verification if `failure` is a wrong answer.
    pub fn report_failure(&self, failure: &Failure) {
        if let Failure::Wrong(message) = failure {
            self.group.report_problem(format!("{}: {message}", self.get_layout().get_site_name(self.site)));
        }
    }

    pub async fn wait_for_workers(&self) {
        // A machine that has left the run fails the next step that returns a result.
        drop(self.gather_first_value(None::<()>).await);
    }

    /// Waits for the workers of all machines. Returns the coordinator's `value` to one worker of each machine.
    async fn gather_first_value<T: Shared>(&self, value: Option<T>) -> Result<Option<T>> {
        let group = &self.group;
        group.barrier.wait().await;
        let result = match self.index == group.local_indexes[0] {
            true => group.machines.gather_values_async(value).await.map(|mut values| values.swap_remove(0)),
            false => Ok(None),
        };
        group.barrier.wait().await;
        result
    }

    /// Runs `step` on the coordinator, while all other workers wait.
    pub async fn run_once(&self, step: impl AsyncFnOnce() -> Result<()>) -> Result<()> {
        self.share_once(step).await.map(drop)
    }

    /// Like [`Self::run_once`], but all workers get the result of `step`.
    pub async fn share_once<T: Shared>(&self, step: impl AsyncFnOnce() -> Result<T>) -> Result<Arc<T>> {
        self.wait_for_workers().await;
        let value = if self.is_coordinator() { Some(step().await?) } else { None };
        let lock_value = || self.group.shared_value.lock().expect("no worker has panicked");
        if let Some(value) = self.gather_first_value(value).await? {
            *lock_value() = Arc::new(value);
        }
        self.group.barrier.wait().await;
        Ok(lock_value().clone().downcast().expect("all workers are at the same step"))
    }

    /// Waits for all workers, and shows the next step.
    pub async fn announce_step(&self, message: &'static str, length: Option<u64>) {
        self.wait_for_workers().await;
        if self.is_coordinator() {
            self.group.start_step(message, length);
        }
        self.wait_for_workers().await;
    }

    /// Waits until each of `sites` holds what all of them have saved.
    pub async fn sync_sites(&self, sites: &[SiteId]) -> Result<()> {
        self.wait_for_delivery(sites, sites).await
    }

    /// Waits until each of `targets` holds what `origins` have saved.
    pub async fn wait_for_delivery(&self, origins: &[SiteId], targets: &[SiteId]) -> Result<()> {
        let timeout = self.group.settings.sync_timeout;
        self.group.start_step("Waiting for replication", None);
        let result = wait_for_replication(&self.administrator, origins, targets, timeout).await;
        result.map(drop).with_context(|| format!("sync timed out after {timeout:?}"))
    }

    pub async fn sync_cluster(&self) -> Result<()> {
        self.sync_sites(&self.group.sites).await
    }

    /// Whether every site already holds what all sites have saved.
    pub async fn is_cluster_synced(&self) -> bool {
        wait_for_replication(&self.administrator, &self.group.sites, &self.group.sites, Duration::ZERO).await.is_ok()
    }

    /// Runs `phase` on all workers. The coordinator measures the CPU time that the nodes use meanwhile.
    pub async fn measure_cpu_time<T>(&self, phase: impl Future<Output = T>) -> T {
        let meter = self.is_coordinator().then(|| CpuMeter::start(self.group.cluster.get_path())).flatten();
        self.wait_for_workers().await;
        let Some(mut meter) = meter else { return phase.await };
        let mut phase = pin!(phase);
        loop {
            let result = select(&mut phase, self.runtime.sleep(CPU_SAMPLE_INTERVAL)).await;
            let cpu_time = Some(meter.sample_cpu_time());
            if let Either::Left((output, _)) = result {
                self.group.update_measurements(|measurements| measurements.cpu_time = cpu_time);
                return output;
            }
        }
    }
}
