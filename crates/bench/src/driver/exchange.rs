//! Probes, which measure visibility and carry objects between sites.
//!
//! Each worker creates a probe file at a fixed interval, and its peer at every other site polls until it can read the
//! content. A probe is causally after the worker's earlier calls, so a peer that has read it must see their effects.
//! The objects that the worker has given up therefore travel, in memory, with the next probe. Probes and polls are not
//! counted as operations.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use pandofs_client::Inode;
use pandofs_transport::SiteId;
use rand::seq::IteratorRandom;

use super::{Group, Worker};
use crate::access::Location;
use crate::content::{check_content, generate_content};
use crate::outcome::Failure;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A peer with this many unread probes is cut off or far behind. It gets no more objects.
const LAGGING_PROBE_COUNT: usize = 64;
/// A peer with this many unread probes gets no more probes.
const MAX_PROBE_COUNT: usize = 8192;
const MAX_READ_WINDOW: usize = 64;
const MAX_OUTBOX_LENGTH: usize = 16_384;

/// One queue per index, which any thread can use.
pub struct Mailboxes<T>(Vec<Mutex<VecDeque<T>>>);

impl<T> Mailboxes<T> {
    pub fn new(count: usize) -> Arc<Self> {
        Arc::new(Self((0..count).map(|_| Mutex::default()).collect()))
    }

    pub fn lock_queue(&self, index: usize) -> MutexGuard<'_, VecDeque<T>> {
        self.0[index].lock().expect("no worker has panicked")
    }
}

pub trait Recipient<T>: 'static {
    /// This site must now see all calls that `origin` made before it sent `object`.
    fn receive_object(self: &Rc<Self>, origin: SiteId, object: T);
}

/// For probes that carry no objects.
impl Recipient<()> for Worker {
    fn receive_object(self: &Rc<Self>, _origin: SiteId, (): ()) {}
}

struct Probe {
    inode: Inode,
    location: Location,
    content_seed: u64,
    /// The start of the create call, if the probe counts towards the visibility statistics.
    measured_from: Option<Instant>,
    unread_count: AtomicUsize,
}

pub struct Delivery<T> {
    probe: Arc<Probe>,
    objects: Vec<T>,
}

/// One worker's end of the exchange.
pub struct Exchange<T> {
    worker: Rc<Worker>,
    /// The sites that probe each other.
    sites: Vec<SiteId>,
    directory: Inode,
    probe_size: usize,
    /// Indexed by receiving worker, then by origin site.
    deliveries: Arc<Mailboxes<Delivery<T>>>,
    /// Indexed by destination site.
    outboxes: Vec<RefCell<Vec<T>>>,
    is_lagging: Vec<Cell<bool>>,
    pub is_measuring: Cell<bool>,
    is_sending: Cell<bool>,
    /// Whether the final sync has succeeded, after which every probe must be readable.
    is_synced: Cell<bool>,
    has_stopped_sending: Cell<bool>,
}

impl<T: 'static> Exchange<T> {
    pub fn create_deliveries(group: &Group) -> Arc<Mailboxes<Delivery<T>>> {
        Mailboxes::new(group.worker_count * group.cluster.get_layout().sites.len())
    }

    /// Probes of `probe_size` bytes are created in `directory`.
    pub fn new(
        worker: &Rc<Worker>,
        deliveries: &Arc<Mailboxes<Delivery<T>>>,
        directory: Inode,
        probe_size: usize,
    ) -> Rc<Self> {
        Self::with_sites(worker, deliveries, directory, probe_size, &worker.group.sites)
    }

    /// Like [`Self::new`], but only `sites` take part.
    pub fn with_sites(
        worker: &Rc<Worker>,
        deliveries: &Arc<Mailboxes<Delivery<T>>>,
        directory: Inode,
        probe_size: usize,
        sites: &[SiteId],
    ) -> Rc<Self> {
        let all_sites = worker.get_layout().list_sites();
        Rc::new(Self {
            worker: worker.clone(),
            sites: sites.to_vec(),
            directory,
            probe_size,
            deliveries: deliveries.clone(),
            outboxes: all_sites.clone().map(|_| RefCell::default()).collect(),
            is_lagging: all_sites.map(|_| Cell::new(false)).collect(),
            is_measuring: Cell::new(false),
            is_sending: Cell::new(true),
            is_synced: Cell::new(false),
            has_stopped_sending: Cell::new(false),
        })
    }

    pub fn start(self: &Rc<Self>, recipient: &Rc<impl Recipient<T>>) {
        for origin in self.list_other_sites() {
            self.worker.runtime.spawn(self.clone().receive_probes(origin, recipient.clone()));
        }
        self.worker.runtime.spawn(self.clone().send_probes());
    }

    /// A random other site, unless that one takes no objects now.
    pub fn draw_destination(&self) -> Option<SiteId> {
        let site = self.list_other_sites().choose(&mut self.worker.borrow_random())?;
        let is_full = self.outboxes[site.to_index()].borrow().len() >= MAX_OUTBOX_LENGTH;
        (self.is_sending.get() && !is_full && !self.is_lagging[site.to_index()].get()).then_some(site)
    }

    pub fn send_object(&self, destination: SiteId, object: T) {
        self.outboxes[destination.to_index()].borrow_mut().push(object);
    }

    /// Waits until this worker has read the measured probes that were created before the call.
    pub async fn wait_for_probes(&self) {
        let now = Instant::now();
        let is_older = |delivery: &Delivery<T>| delivery.probe.measured_from.is_some_and(|start| start < now);
        let is_read = |origin| !self.lock_deliveries(self.worker.index, origin).front().is_some_and(is_older);
        self.wait_until(|| {
            self.list_other_sites().all(is_read) || now.elapsed() > self.worker.group.settings.sync_timeout
        })
        .await;
    }

    pub async fn stop_sending(&self) {
        self.is_sending.set(false);
        self.wait_until(|| self.has_stopped_sending.get()).await;
    }

    /// Stops the probes on all workers, syncs, and reads the remaining probes. Returns whether the sync succeeded.
    pub async fn finish(&self) -> Result<bool> {
        let worker = &self.worker;
        self.stop_sending().await;
        let report_error = |error: &_| worker.group.report_problem(format!("{error:#}"));
        let sync = async || Ok(worker.sync_cluster().await.inspect_err(report_error).is_ok());
        self.is_synced.set(*worker.share_once(sync).await?);
        if self.is_synced.get() {
            let is_read = |origin| self.lock_deliveries(worker.index, origin).is_empty();
            self.wait_until(|| self.list_other_sites().all(is_read)).await;
        }
        Ok(self.is_synced.get())
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.worker.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    fn list_other_sites(&self) -> impl Iterator<Item = SiteId> {
        self.sites.iter().copied().filter(|&site| site != self.worker.site)
    }

    fn lock_deliveries(&self, worker_index: usize, origin: SiteId) -> MutexGuard<'_, VecDeque<Delivery<T>>> {
        self.deliveries.lock_queue(worker_index * self.outboxes.len() + origin.to_index())
    }

    fn lock_sent_deliveries(&self, destination: SiteId) -> MutexGuard<'_, VecDeque<Delivery<T>>> {
        self.lock_deliveries(self.worker.get_peer_index(destination), self.worker.site)
    }

    async fn send_probes(self: Rc<Self>) {
        while self.is_sending.get() {
            self.worker.runtime.sleep_with_jitter(2 * PROBE_INTERVAL).await;
            self.send_probe().await.unwrap_or_else(|failure| self.worker.report_failure(&failure));
        }
        self.has_stopped_sending.set(true);
    }

    async fn send_probe(&self) -> Result<(), Failure> {
        // Objects that are added while the create is in flight are not causally before it.
        let mut destinations = Vec::new();
        for site in self.list_other_sites() {
            let unread_count = self.lock_sent_deliveries(site).len();
            self.is_lagging[site.to_index()].set(unread_count >= LAGGING_PROBE_COUNT);
            if unread_count < MAX_PROBE_COUNT {
                destinations.push((site, self.outboxes[site.to_index()].borrow().len()));
            }
        }
        let is_measured = self.is_measuring.get() && destinations.len() + 1 == self.sites.len();
        let (measured_from, id) = (is_measured.then(Instant::now), self.worker.allocate_name_id());
        let content_seed = self.worker.group.settings.seed ^ id;
        let location = Location { directory: self.directory, name: format!("{id:x}") };
        let content = generate_content(content_seed, self.probe_size);
        self.worker.synchronize_clocks();
        let inode = self.worker.select_access().create_file(location.clone(), content).await?.inode;
        let probe =
            Arc::new(Probe { inode, location, content_seed, measured_from, unread_count: destinations.len().into() });
        for (site, object_count) in destinations {
            let objects = self.outboxes[site.to_index()].borrow_mut().drain(..object_count).collect();
            self.lock_sent_deliveries(site).push_back(Delivery { probe: probe.clone(), objects });
        }
        Ok(())
    }

    /// The probes of one origin become visible in order, so only the oldest is polled. While reads succeed, their number
    /// doubles, so that working through a burst of probes adds little to their visibility time.
    async fn receive_probes(self: Rc<Self>, origin: SiteId, recipient: Rc<impl Recipient<T>>) {
        let (worker, mut window) = (&self.worker, 1);
        loop {
            let probes = Vec::from_iter(
                self.lock_deliveries(worker.index, origin).iter().take(window).map(|each| each.probe.clone()),
            );
            let mut read_count = 0;
            for result in join_all(probes.iter().map(|probe| self.read_probe(probe))).await {
                if result.as_ref().is_err_and(|failure| !matches!(failure, Failure::Wrong(_))) && !self.is_synced.get()
                {
                    break;
                }
                let delivery = self.lock_deliveries(worker.index, origin).pop_front().expect("only this task pops");
                read_count += 1;
                match result {
                    Ok(()) => {
                        self.record_read(&delivery.probe);
                        delivery.objects.into_iter().for_each(|object| recipient.receive_object(origin, object));
                    }
                    Err(failure) => {
                        let origin_name = worker.get_layout().get_site_name(origin);
                        worker.report_failure(&failure.add_context(|| format!("read of a probe from {origin_name}")));
                    }
                }
            }
            window = (2 * read_count).clamp(1, MAX_READ_WINDOW);
            if read_count == 0 {
                worker.runtime.sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Fails with [`Failure::Skipped`] if the probe has not arrived yet.
    async fn read_probe(&self, probe: &Probe) -> Result<(), Failure> {
        let is_due = self.is_synced.get();
        let read = self.worker.select_access().read_file(probe.inode, probe.location.clone(), 0, self.probe_size + 1);
        let content = match read.await {
            Err(error) if error.is_not_found() && !is_due => return Err(Failure::Skipped),
            // Through a mount, the create and the write are separate transactions.
            Ok(content) if content.is_empty() && !is_due => return Err(Failure::Skipped),
            result => result?,
        };
        check_content(&content, &generate_content(probe.content_seed, self.probe_size))
    }

    fn record_read(&self, probe: &Probe) {
        if let (1, Some(start)) = (probe.unread_count.fetch_sub(1, Ordering::Relaxed), probe.measured_from) {
            self.worker
                .group
                .update_measurements(|measurements| measurements.visibility.record_latency(start.elapsed()));
        }
    }
}
