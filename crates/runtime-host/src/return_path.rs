//! Lets two nodes send their Raft packets over one connection.
//!
//! The packets have no replies, so on a connection for each direction nearly every one causes a bare TCP acknowledgement,
//! which costs the network and both kernels as much as the packet. On one connection, the opposite packets carry them.
//!
//! The node with the higher index uses the connection that the other has dialed, for as long as packets arrive on it. Only
//! the dialer detects a broken connection, and Raft tolerates the reordering when the path changes.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use pandofs_runtime::HashMap;
use pandofs_transport::NodeId;

use crate::send_queue::SendQueue;

/// More than the interval between the heartbeats of a busy node.
const MAX_SILENCE: Duration = Duration::from_millis(150);

/// The accepted connection on which each node has last sent a Raft packet. That is always from its equal event loop.
#[derive(Default)]
pub(crate) struct ReturnPaths(RefCell<HashMap<NodeId, (Weak<SendQueue>, Instant)>>);

impl ReturnPaths {
    pub fn record_packet(&self, sender: NodeId, queue: &Rc<SendQueue>) {
        self.0.borrow_mut().insert(sender, (Rc::downgrade(queue), Instant::now()));
    }

    pub fn find_queue(&self, sender: NodeId, receiver: NodeId) -> Option<Rc<SendQueue>> {
        let paths = self.0.borrow();
        let (queue, _) = paths.get(&receiver).filter(|(_, time)| receiver < sender && time.elapsed() < MAX_SILENCE)?;
        queue.upgrade().filter(|queue| !queue.is_full())
    }
}
