//! Lowers the kernel's size of an open file that another mount has shortened.
//!
//! No notification can, and the kernel ignores the size in a reply that an invalidation has overtaken. So a [`Walker`] looks up
//! a name in the root that exists only for it, and gets the node of the file with its current size.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileAttr, INodeNo};
use tokio::sync::Mutex;

use crate::context::{Context, MountState};
use crate::convert::to_file_attr;
use crate::errno::Failure;
use crate::open_node::OpenNode;
use crate::reply::DeferredValue;
use crate::timeouts::TimedAttributes;
use crate::walker::Walker;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The walker needs the lock of the root and those of the file's pages, whose holders can be waiting for it.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct SizeLookups {
    /// `None` if the thread could not be started.
    walker: Option<Walker>,
    name: Bytes,
    /// Held during a lookup. It has the result of a walk that was given up, until that has ended.
    abandoned_walk: Mutex<Option<Receiver<bool>>>,
    current: RefCell<Weak<OpenNode>>,
}

impl SizeLookups {
    pub fn new(walker: Option<Walker>, random: u64) -> Self {
        let name = format!(".pandofs-size-{random:x}").into();
        Self { walker, name, abandoned_walk: Mutex::default(), current: RefCell::default() }
    }

    pub fn is_walker(&self, thread_id: u32) -> bool {
        self.walker.as_ref().is_some_and(|walker| walker.thread_id == thread_id)
    }
}

impl MountState {
    /// Sends the kernel the size of `node`. Returns `false` if that was given up.
    pub async fn send_size(&self, node: &Rc<OpenNode>) -> bool {
        let (lookups, runtime) = (&self.size_lookups, self.client.get_runtime());
        let mut abandoned_walk = lookups.abandoned_walk.lock().await;
        abandoned_walk.take_if(|result| result.try_recv() != Err(TryRecvError::Empty));
        let (None, Some(walker)) = (&*abandoned_walk, &lookups.walker) else { return false };
        lookups.current.replace(Rc::downgrade(node));
        let (result, deadline) =
            (walker.start_walk(vec![lookups.name.clone()]), runtime.get_monotonic_time() + LOOKUP_TIMEOUT);
        while result.try_recv() == Err(TryRecvError::Empty) {
            if runtime.get_monotonic_time() > deadline {
                *abandoned_walk = Some(result);
                return false;
            }
            runtime.sleep(POLL_INTERVAL).await;
        }
        true
    }
}

impl Context {
    pub fn serve_size_lookup(self) -> Result<DeferredValue<TimedAttributes>, Failure> {
        let node = self.mount.size_lookups.current.borrow().upgrade();
        let file = node.and_then(|node| node.find_handle(|_| true)).ok_or(Errno::ENOENT)?;
        Ok(Box::new(move || {
            let known = file.get_known_attributes();
            let id = self.mount.file_nodes.record_lookup(known.inode, file.node.id);
            let attributes = FileAttr { ino: INodeNo(id), size: file.get_size(), ..to_file_attr(&known) };
            self.mount.file_nodes.record_size(id, attributes.size);
            TimedAttributes { attributes, attribute_timeout: Duration::ZERO, entry_timeout: Duration::ZERO }
        }))
    }
}
