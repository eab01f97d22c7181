//! Keeps the working directories of this host current while their processes make no call.
//!
//! The kernel answers `getcwd` from its dentries, and only a lookup of the new path moves one. So the mount asks the site
//! whether a working directory or an ancestor has moved, and then makes that lookup itself. It also leases each working
//! directory like an open one, so that its attributes outlast its removal. See `journal/working-directories.md`.

pub(crate) mod fifos;
pub(crate) mod scan;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::TryRecvError;
use std::time::Duration;

use pandofs_client::{Credentials, DirectoryLease, Error, Inode};
use pandofs_runtime::HashMap;
use tokio::sync::Notify;

use self::scan::{read_working_node, scan_processes};
use crate::context::MountState;
use crate::credentials::read_process_credentials;
use crate::mount_paths::MountPaths;
use crate::nodes::NodeId;
use crate::walker::Walker;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(350);
/// Bounds the load of a mount on the topology shard.
const INTERVAL_PER_DIRECTORY: Duration = Duration::from_millis(20);
/// Bounds the scans of `/proc` to 1% of a processor.
const INTERVAL_PER_SCAN_TIME: u32 = 100;
const WALK_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct WorkingDirectories {
    mount_paths: Arc<MountPaths>,
    walker: Walker,
    /// Those of the process for which the walker runs.
    walk_credentials: RefCell<Credentials>,
    /// A process cannot enter the mount without a request, except within the timeouts of an earlier one.
    has_new_request: Cell<bool>,
    request_arrived: Notify,
}

/// For each node that is a working directory, one of its processes.
type Processes = HashMap<NodeId, u32>;

impl WorkingDirectories {
    pub fn new(mount_paths: Arc<MountPaths>, walker: Walker) -> Self {
        let (walk_credentials, has_new_request) = (RefCell::new(Credentials::ROOT), Cell::new(false));
        Self { mount_paths, walker, walk_credentials, has_new_request, request_arrived: Notify::new() }
    }

    pub fn record_request(&self) {
        if !self.has_new_request.replace(true) {
            self.request_arrived.notify_waiters();
        }
    }

    /// `None` unless `thread_id` is the walker.
    pub fn find_walk_credentials(&self, thread_id: u32) -> Option<Credentials> {
        (thread_id == self.walker.thread_id).then(|| self.walk_credentials.borrow().clone())
    }
}

impl MountState {
    pub async fn follow_working_directories(self: Rc<Self>) {
        self.client.get_runtime().spawn(self.clone().lease_open_fifos());
        let (mut processes, mut leases, mut stamps) = Default::default();
        let mut scan_time = Duration::ZERO;
        loop {
            if Processes::is_empty(&processes) && !self.working_directories.has_new_request.get() {
                self.working_directories.request_arrived.notified().await;
            }
            let interval =
                (INTERVAL_PER_DIRECTORY * HashMap::len(&stamps) as u32).max(scan_time * INTERVAL_PER_SCAN_TIME);
            self.client.get_runtime().sleep(interval.max(MIN_CHECK_INTERVAL)).await;
            (processes, scan_time) = self.update_processes(processes).await;
            leases = self.renew_directory_leases(&processes, leases);
            if let Err(error) = self.follow_moves(&processes, &mut stamps).await {
                tracing::debug!(%error, "cannot check the paths of the working directories");
            }
        }
    }

    async fn update_processes(&self, known: Processes) -> (Processes, Duration) {
        let WorkingDirectories { mount_paths, has_new_request, .. } = &self.working_directories;
        // The timeouts of the latest requests can outlast this scan.
        let needs_scan = has_new_request.replace(self.kernel_cache.has_recent_request());
        if self.nodes.borrow().is_empty() {
            return Default::default();
        }
        let mount_paths = mount_paths.clone();
        let scan = move || {
            let paths = mount_paths.list_mount_points();
            let has_left = |(&node, &process_id)| read_working_node(process_id, &paths) != Some(node);
            if needs_scan || known.iter().any(has_left) { scan_processes(&paths) } else { (known, Duration::ZERO) }
        };
        self.client.get_runtime().run_blocking(scan).await
    }

    fn renew_directory_leases(
        &self,
        processes: &Processes,
        mut leases: HashMap<Inode, Rc<DirectoryLease>>,
    ) -> HashMap<Inode, Rc<DirectoryLease>> {
        let nodes = self.nodes.borrow();
        let inodes = processes.keys().map(|&node| nodes.get_inode(node)).filter(|&inode| nodes.has_node(inode));
        inodes
            .map(|inode| (inode, leases.remove(&inode).unwrap_or_else(|| self.client.lease_open_directory(inode))))
            .collect()
    }

    /// `stamps` has the placement stamp of each node when its location was last checked.
    async fn follow_moves(&self, processes: &Processes, stamps: &mut HashMap<NodeId, u32>) -> Result<(), Error> {
        let mut watched = Processes::default();
        for (&node, &process_id) in processes {
            watched.extend(self.nodes.borrow().list_ancestors(node).map(|ancestor| (ancestor, process_id)));
        }
        stamps.retain(|node, _| watched.contains_key(node));
        let inodes = Vec::from_iter(watched.keys().map(|&node| self.get_inode(node)));
        for ((&node, &process_id), stamp) in watched.iter().zip(self.client.get_placement_stamps(&inodes).await?) {
            if stamps.get(&node) != Some(&stamp)
                && let Some(credentials) = read_process_credentials(process_id)
            {
                match self.follow_move(node, credentials).await {
                    Ok(()) | Err(Error::Namespace(_)) => stamps.insert(node, stamp),
                    Err(error) => return Err(error),
                };
            }
        }
        Ok(())
    }

    /// Looks up the path of `node` as a process with `credentials` would, unless the kernel has its location.
    async fn follow_move(&self, node: NodeId, credentials: Credentials) -> Result<(), Error> {
        let Some((parent, name)) = self.nodes.borrow().find_location(node) else { return Ok(()) };
        let (client, inode) = (self.client.with_credentials(credentials.clone()), self.get_inode(node));
        if client.lookup_entry(self.get_inode(parent), &name).await.is_ok_and(|entry| entry.inode == inode) {
            return Ok(());
        }
        let names = client.get_path(inode).await?.into_iter().map(|component| component.name).collect();
        self.working_directories.walk_credentials.replace(credentials);
        let result = self.working_directories.walker.start_walk(names);
        while result.try_recv() == Err(TryRecvError::Empty) {
            client.get_runtime().sleep(WALK_POLL_INTERVAL).await;
        }
        Ok(())
    }
}
