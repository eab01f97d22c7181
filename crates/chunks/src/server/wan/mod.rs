//! Moves chunks from other sites to this node, at the rate of the link and in the order of their priorities.
//!
//! All nodes of a site share one *link* from each other site. One of them is its `scheduler`: it sizes the link's window
//! (`congestion`), and gives it as credit to the nodes with the most urgent downloads. A node spends credit on *pieces*
//! of chunks (`link`), which it reads through its `relay`. Downloads wait in the nodes' queues, not in the network, so
//! metadata and urgent chunks pass them, and no waiting time counts towards a timeout.

mod congestion;
mod delay;
mod download;
mod link;
mod piece;
mod relay;
mod scheduler;
mod scheduler_service;
mod throughput;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use futures_util::future::{Either, Shared, select};
use futures_util::{FutureExt, StreamExt};
use pandofs_runtime::{HashMap, LocalBoxFuture};
use pandofs_transport::{NodeId, SiteId};

use self::download::{Download, QueueKey};
use self::link::Link;
use self::relay::{find_sources, has_connected_peer, locate_chunk, locate_remote_chunk, read_piece, select_relay};
use self::scheduler_service::SchedulerService;
use super::store::Store;
use crate::chunk::ChunkId;
use crate::compression::decode_stored_bytes;
use crate::protocol::{Reply, encode_message};
use crate::replicas::Replicas;
use crate::wan_protocol::{WanReply, WanRequest};
use crate::{ChunkError, LinkStatus, Priority};

pub struct Wan {
    node: NodeId,
    store: Rc<Store>,
    replicas: Rc<Replicas>,
    /// Keyed by origin.
    links: BTreeMap<SiteId, Rc<Link>>,
    schedulers: BTreeMap<SiteId, Rc<SchedulerService>>,
    transfers: RefCell<HashMap<ChunkId, Weak<Transfer>>>,
    download_count: Cell<u64>,
}

/// All users of a chunk on this node share one transfer. It keeps the bytes until its last handle is dropped, which also
/// cancels it.
pub struct Transfer {
    wan: Rc<Wan>,
    chunk: ChunkId,
    started: RefCell<Option<StartedTransfer>>,
    live_waiter_count: Cell<usize>,
}

/// A caller with any other priority than [`Priority::DeletedFile`]. Without one, the transfer falls back to that.
struct LiveWaiter<'a>(&'a Transfer);

#[derive(Clone)]
struct StartedTransfer {
    download: Rc<Download>,
    result: Shared<LocalBoxFuture<'static, Result<Bytes, ChunkError>>>,
}

impl Wan {
    pub fn start(node: NodeId, store: Rc<Store>, replicas: Rc<Replicas>) -> Rc<Self> {
        let (mut links, mut schedulers) = (BTreeMap::new(), BTreeMap::new());
        for origin in replicas.layout.list_sites().filter(|&site| site != node.site) {
            links.insert(origin, Link::start(node, origin, replicas.clone()));
            schedulers.insert(origin, SchedulerService::new(node, origin, replicas.clone()));
        }
        let (transfers, download_count) = Default::default();
        Rc::new(Self { node, store, replicas, links, schedulers, transfers, download_count })
    }

    pub fn list_link_statuses(&self) -> Vec<LinkStatus> {
        self.links.values().map(|link| link.get_status()).collect()
    }

    /// Returns the encoded reply, or `None` if `request` names this site as an origin.
    pub async fn execute_request(&self, request: WanRequest) -> Option<Bytes> {
        let reply = match request {
            WanRequest::ReadPiece { ranges, byte_limit, reply_time } => {
                return Some(read_piece(&self.replicas, &self.store, ranges, byte_limit as usize, reply_time).await);
            }
            WanRequest::Locate { chunk } => Reply::Wan(locate_chunk(&self.replicas, chunk).await),
            WanRequest::LocateAt { site, chunk } => {
                Reply::Wan(locate_remote_chunk(&self.replicas, self.node, site, chunk).await)
            }
            WanRequest::Report(report) => {
                Reply::Wan(WanReply::Grant(self.schedulers.get(&report.origin)?.handle_report(&report)))
            }
            WanRequest::Grant { origin, grant } => {
                self.links.get(&origin)?.apply_grant(grant);
                Reply::Done
            }
        };
        Some(encode_message(&reply, &[]))
    }

    /// Requests nothing yet. A caller that holds the result from before it finds the chunk missing until it has stored it
    /// never makes the chunk cross a link a second time.
    pub fn get_transfer(self: &Rc<Self>, chunk: ChunkId) -> Rc<Transfer> {
        let mut transfers = self.transfers.borrow_mut();
        transfers.get(&chunk).and_then(Weak::upgrade).unwrap_or_else(|| {
            let transfer = Rc::new(Transfer {
                wan: self.clone(),
                chunk,
                started: RefCell::default(),
                live_waiter_count: Cell::new(0),
            });
            transfers.insert(chunk, Rc::downgrade(&transfer));
            transfer
        })
    }

    /// Tries `origin`, and then every node that says that it can read the chunk, for as long as bytes arrive. Fails with
    /// [`ChunkError::NoQuorum`] if another replica of this site may succeed.
    async fn run_download(self: Rc<Self>, download: Rc<Download>, origin: Option<SiteId>) -> Result<Bytes, ChunkError> {
        if let Some(origin) = origin
            && let Some(data) = self.read_source(&download, select_relay(&self.replicas, self.node, origin)).await
        {
            return Ok(data);
        }
        let search = Box::pin(self.search_sources(&download)).shared();
        let peer_check = Box::pin(has_connected_peer(&self.replicas, self.node, download.chunk, search.clone()));
        let is_cut_off = match select(search.clone(), peer_check).await {
            Either::Left((data, peer_check)) => data.is_none() && peer_check.await,
            Either::Right((is_cut_off, _)) => is_cut_off,
        };
        search.await.ok_or_else(|| match is_cut_off || self.is_cut_off_from_peers(&download.chunk) {
            true => ChunkError::NoQuorum,
            false => ChunkError::Unavailable,
        })
    }

    fn is_cut_off_from_peers(&self, chunk: &ChunkId) -> bool {
        let nodes = self.replicas.list_replicas(self.node.site, chunk);
        nodes.into_iter().all(|node| node == self.node || self.replicas.rpc.check_suspect(node))
    }

    async fn search_sources(&self, download: &Rc<Download>) -> Option<Bytes> {
        loop {
            let missing_bytes = download.get_unrequested_bytes();
            let mut sources = pin!(find_sources(&self.replicas, self.node, download.chunk));
            while let Some(source) = sources.next().await {
                if let Some(data) = self.read_source(download, source).await {
                    return Some(data);
                }
            }
            if download.get_unrequested_bytes() >= missing_bytes {
                return None;
            }
        }
    }

    /// The verified chunk, if `source` supplies all that `download` lacks.
    async fn read_source(&self, download: &Rc<Download>, source: NodeId) -> Option<Bytes> {
        let chunk = download.chunk;
        let Some(link) = self.links.get(&source.site) else {
            return self.replicas.read_replica(source, chunk, chunk.get_full_range()).await;
        };
        link.fetch_ranges(download, source).await;
        let parts = download.take_parts()?;
        let verify_parts = move || {
            let parts = parts.iter().map(|part| decode_stored_bytes(&part.stored, part.plain_length));
            let mut parts = parts.collect::<Option<Vec<_>>>()?;
            let data = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
            (ChunkId::compute(&data) == chunk).then_some(data)
        };
        if chunk.is_small() { verify_parts() } else { self.replicas.runtime.run_computation(verify_parts).await }
    }
}

impl Transfer {
    /// Starts the transfer, or joins it and raises its priority. Waits for as long as a holder answers.
    pub async fn fetch_chunk(&self, origin: Option<SiteId>, priority: Priority) -> Result<Bytes, ChunkError> {
        let wan = &self.wan;
        let key = (priority, wan.replicas.runtime.get_monotonic_time(), wan.download_count.get());
        wan.download_count.update(|count| count + 1);
        let usable = self.started.take().filter(|started| !matches!(started.result.peek(), Some(Err(_))));
        let started = usable.unwrap_or_else(|| {
            let download = Rc::new(Download::new(self.chunk, key));
            let result = wan.clone().run_download(download.clone(), origin).boxed_local().shared();
            StartedTransfer { download, result }
        });
        let StartedTransfer { download, result } = self.started.borrow_mut().insert(started).clone();
        if priority < download.key.get().0 {
            self.set_key(&download, key);
        }
        let _waiter = (priority != Priority::DeletedFile).then(|| {
            self.live_waiter_count.update(|count| count + 1);
            LiveWaiter(self)
        });
        result.await
    }

    fn set_key(&self, download: &Download, key: QueueKey) {
        let previous_key = download.key.replace(key);
        download.source.get().inspect(|source| self.wan.links[&source.site].move_download(&previous_key));
    }
}

impl Drop for LiveWaiter<'_> {
    fn drop(&mut self) {
        let Self(transfer) = self;
        transfer.live_waiter_count.update(|count| count - 1);
        if transfer.live_waiter_count.get() == 0
            && let Some(StartedTransfer { download, .. }) = &*transfer.started.borrow()
        {
            let (_, time, number) = download.key.get();
            transfer.set_key(download, (Priority::DeletedFile, time, number));
        }
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.wan.transfers.borrow_mut().remove(&self.chunk);
    }
}
