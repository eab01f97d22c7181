//! Moves the dentry of a directory that another mount has moved: see [`crate::nodes`].
//!
//! A splice into another parent only tries to take the mount's rename mutex and the lock of the old parent. If that fails,
//! the lookup fails with `ESTALE`, which the kernel retries at most once, and never for `mkdir` or `link`. So no reply to a
//! user may ask for such a splice. While the user's lookup waits, the mount's own [`Walker`] looks the directory up under a
//! temporary name in the new parent. If that succeeds, the user's lookup only renames the dentry within its parent, which
//! cannot fail. Otherwise it gets an alias.

use std::cell::{Cell, RefCell};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use pandofs_client::Inode;
use tokio::sync::Mutex;

use crate::context::{Context, MountState};
use crate::errno::Failure;
use crate::nodes::{Location, NodeId};
use crate::reply::DeferredValue;
use crate::timeouts::TimedAttributes;
use crate::walker::Walker;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A walker that is blocked at this many polls in a row waits for a lock, which the user's own call probably holds.
const BLOCKED_POLL_COUNT: u32 = 3;
/// For a site that does not answer.
const WALK_TIMEOUT: Duration = Duration::from_secs(1);
/// A walk costs a few milliseconds, so a mount makes one in this time, after a burst of [`MAX_BURST_COUNT`].
const WALK_INTERVAL: Duration = Duration::from_millis(200);
const MAX_BURST_COUNT: u32 = 32;

struct Splice {
    /// `None` if the walk only tests the lock of the parent.
    node: Option<NodeId>,
    /// With the temporary name.
    location: Location,
    /// Whether the walker has been sent the reply for `location`.
    is_answered: bool,
}

pub(crate) struct Splices {
    /// `None` if the thread could not be started.
    walker: Option<Walker>,
    /// Held during a splice. It has the result of a walk that was given up, until that has ended.
    abandoned_walk: Mutex<Option<Receiver<bool>>>,
    current: RefCell<Option<Splice>>,
    /// When a leaky bucket of walks is empty.
    idle_time: Cell<Duration>,
}

impl Splices {
    pub fn new(walker: Option<Walker>) -> Self {
        Self { walker, abandoned_walk: Mutex::default(), current: RefCell::default(), idle_time: Cell::default() }
    }

    pub fn is_walker(&self, thread_id: u32) -> bool {
        self.walker.as_ref().is_some_and(|walker| walker.thread_id == thread_id)
    }

    fn admit_walk(&self, now: Duration) -> bool {
        let idle_time = self.idle_time.get().max(now) + WALK_INTERVAL;
        let is_admitted = idle_time <= now + WALK_INTERVAL * MAX_BURST_COUNT;
        self.idle_time.update(|previous| if is_admitted { idle_time } else { previous });
        is_admitted
    }
}

impl MountState {
    /// Tries to move the dentry of `directory` into `parent`, if the kernel has it in another one. `rename_count` is that
    /// of the node table before `directory` was found there.
    pub async fn splice_directory(&self, directory: Inode, parent: NodeId, rename_count: u64) {
        let find_node = || self.nodes.borrow().find_moved_node(directory, parent, rename_count);
        if find_node().is_some() {
            self.walk_to_temporary_name(parent, find_node).await;
        }
    }

    /// Whether a lookup in `parent` can complete, which proves that no `rename` holds its lock.
    pub async fn is_unlocked(&self, parent: NodeId) -> bool {
        self.walk_to_temporary_name(parent, || None).await
    }

    /// Returns whether the walker has looked up a new name in `parent`. It finds the result of `find_node` there.
    async fn walk_to_temporary_name(&self, parent: NodeId, find_node: impl FnOnce() -> Option<NodeId>) -> bool {
        let (splices, runtime) = (&self.splices, self.client.get_runtime());
        let Some(walker) = &splices.walker else { return false };
        if !splices.admit_walk(runtime.get_monotonic_time()) {
            return false;
        }
        let deadline = runtime.get_monotonic_time() + WALK_TIMEOUT;
        let Ok(mut abandoned_walk) = runtime.run_with_timeout(WALK_TIMEOUT, splices.abandoned_walk.lock()).await else {
            return false;
        };
        abandoned_walk.take_if(|result| result.try_recv() != Err(TryRecvError::Empty));
        let node = find_node();
        let (None, Some(mut names)) = (&*abandoned_walk, self.nodes.borrow().list_path_names(parent, node)) else {
            return false;
        };

        let location = (parent, Bytes::from(format!(".pandofs-moving-{:x}", runtime.generate_random())));
        names.push(location.1.clone());
        splices.current.replace(Some(Splice { node, location: location.clone(), is_answered: false }));
        let (result, mut blocked_count) = (walker.start_walk(names), 0);
        let is_spliced = loop {
            runtime.sleep(POLL_INTERVAL).await;
            if let Ok(is_spliced) = result.try_recv() {
                break is_spliced;
            }
            blocked_count = if walker.is_blocked() { blocked_count + 1 } else { 0 };
            if blocked_count == BLOCKED_POLL_COUNT || runtime.get_monotonic_time() > deadline {
                *abandoned_walk = Some(result);
                break false;
            }
        };
        let is_answered = splices.current.take().is_some_and(|splice| splice.is_answered);
        if let Some(node) = node.filter(|_| is_answered && is_spliced) {
            self.nodes.borrow_mut().finish_splice(node, location);
        }
        is_answered
    }
}

impl Context {
    /// Answers the walker from the node table. So it changes no other dentry, and needs no permission of the nodes.
    pub async fn serve_walker_lookup(self, location: Location) -> Result<DeferredValue<TimedAttributes>, Failure> {
        // Any other error would invalidate the dentry.
        const FAILURE: Failure = Failure(Errno::ENOMEM);
        self.request.mark_busy(location.0);
        if let Some(splice) = self.mount.splices.current.borrow_mut().as_mut() {
            splice.is_answered |= splice.node.is_none() && splice.location == location;
        }
        let find_node = || {
            let (current, nodes) = (self.mount.splices.current.borrow(), self.mount.nodes.borrow());
            match current.as_ref().ok_or(FAILURE)? {
                splice if splice.location == location => {
                    splice.node.and_then(|node| nodes.find_newest_node(node)).ok_or(FAILURE)
                }
                _ => nodes.find_live_node(&location).ok_or(FAILURE),
            }
        };
        let (node, inode) = find_node()?;
        let attributes = self.client.get_attributes(inode).await.map_err(|_| FAILURE)?;
        if find_node()? != (node, inode) {
            return Err(FAILURE);
        }
        Ok(Box::new(move || {
            if let Some(splice) =
                self.mount.splices.current.borrow_mut().as_mut().filter(|splice| splice.node == Some(node))
            {
                splice.is_answered = true;
                self.mount.nodes.borrow_mut().start_splice(node);
            }
            self.mount.nodes.borrow_mut().count_lookup(node);
            self.mount.lease_entry(location, node, attributes, self.thread_id)
        }))
    }
}
