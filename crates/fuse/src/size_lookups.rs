//! Lowers the kernel's size of an open file that another mount has shortened.
//!
//! No notification can, and the kernel ignores the size in a reply that an invalidation has overtaken. So a [`Walker`] looks up
//! a name in the root that exists only for it, gets the node of the file, and asks for its attributes. The kernel waits for the
//! locked pages of the file when it takes a new size, so the lookup, which holds the lock of the root, must not bring it.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileAttr, INodeNo};
use pandofs_runtime::HashMap;
use tokio::sync::Mutex;

use crate::context::{Context, MountState};
use crate::convert::to_file_attr;
use crate::errno::Failure;
use crate::files::OpenFile;
use crate::mount_paths::MountPaths;
use crate::open_node::OpenNode;
use crate::reply::DeferredValue;
use crate::timeouts::TimedAttributes;
use crate::walker::Walker;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The walker needs the lock of the root and those of the file's pages, whose holders can be waiting for it.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct SizeLookups {
    /// `None` if the thread could not be started.
    walker: RefCell<Option<Walker>>,
    mount_paths: Arc<MountPaths>,
    /// Whether the walker has got the reply with the size.
    has_sent_size: Cell<bool>,
    /// Whether the lookup of a locking walker can have made the kernel ignore that reply.
    is_overtaken: Cell<bool>,
    name: Bytes,
    /// Held during a lookup. It has the result of a walk that was given up, until that has ended.
    abandoned_walk: Mutex<Option<Receiver<bool>>>,
    current: RefCell<Weak<OpenNode>>,
    /// The node of each walker that takes the lock of its file, by thread id.
    locking_walkers: RefCell<HashMap<u32, Weak<OpenNode>>>,
}

impl SizeLookups {
    pub fn new(walker: Option<Walker>, mount_paths: Arc<MountPaths>, random: u64) -> Self {
        let name = format!(".pandofs-size-{random:x}").into();
        Self {
            walker: RefCell::new(walker),
            mount_paths,
            has_sent_size: Cell::new(false),
            is_overtaken: Cell::new(false),
            name,
            abandoned_walk: Mutex::default(),
            current: RefCell::default(),
            locking_walkers: RefCell::default(),
        }
    }

    pub fn is_walker(&self, thread_id: u32) -> bool {
        self.walker.borrow().as_ref().is_some_and(|walker| walker.thread_id == thread_id)
            || self.locking_walkers.borrow().contains_key(&thread_id)
    }
}

impl MountState {
    /// Sends the kernel the size of `node`. Returns `false` if that was given up.
    pub async fn send_size(&self, node: &Rc<OpenNode>) -> bool {
        let (lookups, runtime) = (&self.size_lookups, self.client.get_runtime());
        let mut abandoned_walk = lookups.abandoned_walk.lock().await;
        abandoned_walk.take_if(|result| result.try_recv() != Err(TryRecvError::Empty));
        if abandoned_walk.is_some() {
            // That walker waits for a page of another file, and ends afterwards. So does the invalidation of that file.
            let replacement = lookups.has_sent_size.get().then(|| Walker::start(lookups.mount_paths.clone()));
            let Some(Ok(walker)) = replacement else { return false };
            lookups.walker.replace(Some(walker));
            *abandoned_walk = None;
        }
        lookups.current.replace(Rc::downgrade(node));
        let deadline = runtime.get_monotonic_time() + LOOKUP_TIMEOUT;
        loop {
            lookups.has_sent_size.set(false);
            lookups.is_overtaken.set(false);
            let result = lookups.walker.borrow().as_ref().map(|walker| walker.start_stat(lookups.name.clone()));
            let Some(result) = result else { return false };
            while result.try_recv() == Err(TryRecvError::Empty) {
                let awaits_stalled_read = lookups.has_sent_size.get()
                    && !node.stalled_reads.is_empty()
                    && lookups.walker.borrow().as_ref().is_some_and(Walker::is_blocked);
                if awaits_stalled_read || runtime.get_monotonic_time() > deadline {
                    *abandoned_walk = Some(result);
                    return false;
                }
                runtime.sleep(POLL_INTERVAL).await;
            }
            if !lookups.is_overtaken.get() {
                return true;
            }
        }
    }

    /// Like [`Self::send_size`], between two writes. The kernel ignores any other size while a cached write extends the
    /// file. No request that holds the lock of the file may wait for this.
    pub async fn send_locked_size(&self, node: &Rc<OpenNode>) -> bool {
        let lookups = &self.size_lookups;
        let Ok(walker) = Walker::start(lookups.mount_paths.clone()) else { return false };
        lookups.locking_walkers.borrow_mut().insert(walker.thread_id, Rc::downgrade(node));
        let result = walker.start_empty_chown([&lookups.name, walker.thread_id.to_string().as_bytes()].concat().into());
        let is_sent = loop {
            match result.try_recv() {
                Err(TryRecvError::Empty) => self.client.get_runtime().sleep(POLL_INTERVAL).await,
                outcome => break outcome == Ok(true),
            }
        };
        lookups.locking_walkers.borrow_mut().remove(&walker.thread_id);
        is_sent
    }
}

impl Context {
    fn find_walked_file(&self) -> Result<Rc<OpenFile>, Failure> {
        let lookups = &self.mount.size_lookups;
        let node = lookups.locking_walkers.borrow().get(&self.thread_id).unwrap_or(&lookups.current.borrow()).upgrade();
        Ok(node.and_then(|node| node.find_handle(|_| true)).ok_or(Errno::ENOENT)?)
    }

    pub fn serve_size_request(&self) -> Result<TimedAttributes, Failure> {
        let file = self.find_walked_file()?;
        let known = file.get_known_attributes();
        let ino = INodeNo(self.mount.kernel_cache.inode_numbers.narrow_number(known.get_inode_number()));
        let attributes = FileAttr { ino, size: file.get_size(), ..to_file_attr(&known) };
        self.mount.file_nodes.record_size(file.node.id, attributes.size);
        match self.mount.size_lookups.locking_walkers.borrow().contains_key(&self.thread_id) {
            true => file.node.excess_sizes.record_locked_size(self.thread_id),
            false => self.mount.size_lookups.has_sent_size.set(true),
        }
        Ok(TimedAttributes { attributes, attribute_timeout: Duration::ZERO, entry_timeout: Duration::ZERO })
    }

    pub fn serve_size_lookup(self) -> Result<DeferredValue<TimedAttributes>, Failure> {
        let file = self.find_walked_file()?;
        Ok(Box::new(move || {
            let known = file.get_known_attributes();
            let id = self.mount.file_nodes.record_lookup(known.inode, file.node.id);
            let attributes = FileAttr { ino: INodeNo(id), size: file.get_size(), ..to_file_attr(&known) };
            // The kernel then ignores the attributes of this reply, and of all earlier requests.
            self.mount.kernel_cache.expire_attributes(id);
            let lookups = &self.mount.size_lookups;
            if lookups
                .locking_walkers
                .borrow()
                .get(&self.thread_id)
                .is_some_and(|node| node.ptr_eq(&lookups.current.borrow()))
            {
                lookups.is_overtaken.set(true);
            }
            TimedAttributes { attributes, attribute_timeout: Duration::ZERO, entry_timeout: Duration::ZERO }
        }))
    }
}
