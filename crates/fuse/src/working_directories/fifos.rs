//! Leases the FIFOs that are open on this host, so that their attributes outlast their removal. The kernel reports no open of a FIFO.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::HashMap;
use tokio::sync::Notify;

use super::scan::{read_mounted_node, scan_descriptors};
use super::{INTERVAL_PER_SCAN_TIME, MIN_CHECK_INTERVAL};
use crate::context::MountState;
use crate::nodes::NodeId;

#[derive(Default)]
pub(crate) struct OpenFifos {
    /// Set by each reply on a FIFO. A process cannot open one without a request, except within the timeouts of an earlier one.
    has_new_reply: Cell<bool>,
    reply_sent: Notify,
}

impl OpenFifos {
    pub fn record_reply(&self) {
        self.has_new_reply.set(true);
        self.reply_sent.notify_waiters();
    }
}

impl MountState {
    pub async fn lease_open_fifos(self: Rc<Self>) {
        let (runtime, OpenFifos { has_new_reply, reply_sent }) = (self.client.get_runtime(), &self.open_fifos);
        let (mut links, mut leases) = (HashMap::<NodeId, String>::default(), HashMap::default());
        let mut scan_time = Duration::ZERO;
        loop {
            if links.is_empty() && !has_new_reply.get() {
                reply_sent.notified().await;
            }
            // The timeouts of the replies before this pause end during it.
            let needs_scan = has_new_reply.take();
            runtime.sleep((scan_time * INTERVAL_PER_SCAN_TIME).max(MIN_CHECK_INTERVAL)).await;
            let (fifos, mount_paths) =
                (self.last_attributes.list_fifos(), self.working_directories.mount_paths.clone());
            let scan = move || {
                let paths = mount_paths.list_mount_points();
                let is_closed = |(&node, link): (_, &String)| read_mounted_node(link, &paths) != Some(node);
                match needs_scan && !fifos.is_empty() || links.iter().any(is_closed) {
                    true => scan_descriptors(&fifos, &paths),
                    false => (links, Duration::ZERO),
                }
            };
            (links, scan_time) = runtime.run_blocking(scan).await;
            let start_lease = |node| self.client.lease_open_directory(self.get_inode(node));
            leases =
                links.keys().map(|&node| (node, leases.remove(&node).unwrap_or_else(|| start_lease(node)))).collect();
        }
    }
}
