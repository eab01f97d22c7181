//! Covers the grants whose recipient does not get a processor in time.
//!
//! The kernel starts a timeout when that thread runs again, so its name can become valid long after the lease. Such a name
//! is watched until the thread has run and the timeout has elapsed. If its lease ends earlier, its directory gets a
//! [barrier](super::recalls) for the rest of that time. While this process is stopped, its [watchdog](super::watchdog) acts for it.

use std::cell::{Cell, OnceCell, RefCell};
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use pandofs_client::{LeaseKey, get_inode_key, get_name_key, get_owner_key};
use pandofs_runtime::HashMap;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::grants::{Dentry, Subject};
use super::watchdog::Watchdog;
use super::{KernelCache, MAX_TIMEOUT, TIMEOUT_MARGIN};
use crate::threads::{ThreadState, read_thread_state};

/// A thread is sampled twice within [`TIMEOUT_MARGIN`] of its reply.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Far more processor time than a thread needs to apply a reply.
const APPLY_TIME: Duration = Duration::from_micros(500);

/// The last reply to a thread.
#[derive(Default)]
struct PendingReply {
    time: Duration,
    /// Emptied when the reply is found to be late.
    subjects: SmallVec<[Subject; 2]>,
    /// The processor time of the thread at its first sample.
    run_time: Option<Duration>,
    /// Shared with its [`LateName`]s.
    late_names: Option<Rc<()>>,
}

struct LateName {
    dentry: Dentry,
    keys: SmallVec<[LeaseKey; 4]>,
    reply: Weak<()>,
    /// Set once the reply has been applied.
    end_time: Option<Duration>,
    /// Dropping it ends the barrier.
    barrier: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
pub(super) struct LateReplies {
    /// By thread id.
    pending: RefCell<HashMap<u32, PendingReply>>,
    names: RefCell<Vec<LateName>>,
    is_polling: Cell<bool>,
    watchdog: OnceCell<Watchdog>,
}

impl LateReplies {
    /// A thread that waits for a request has applied all earlier replies.
    pub fn record_request(&self, thread_id: u32) {
        self.pending.borrow_mut().remove(&thread_id);
    }
}

impl KernelCache {
    pub fn start_watchdog(&self, connection_id: Option<u32>) -> io::Result<()> {
        if let Some(watchdog) = Watchdog::start(self.notifications.get_connection(), connection_id)? {
            self.late_replies.watchdog.get_or_init(|| watchdog);
        }
        Ok(())
    }

    /// No thread was sampled while this process was stopped, so any pending reply can have been late.
    pub(super) fn cover_replies_after_stop(self: &Rc<Self>) {
        let LateReplies { pending, names, watchdog, .. } = &self.late_replies;
        if watchdog.get().is_some_and(Watchdog::take_stop) {
            pending.borrow_mut().values_mut().for_each(|reply| self.cover_late_reply(reply));
            names.borrow_mut().retain_mut(|name| self.check_late_name(name));
        }
    }

    pub(super) fn record_reply(self: &Rc<Self>, thread_id: u32, subject: Subject, time: Duration) {
        let mut pending = self.late_replies.pending.borrow_mut();
        let reply = pending.entry(thread_id).or_default();
        (reply.time, reply.run_time) = (time, None);
        if let Some(watchdog) = self.late_replies.watchdog.get() {
            watchdog.add_node(subject.get_checked_node());
        }
        reply.subjects.push(subject);
        if !self.late_replies.is_polling.replace(true) {
            self.runtime.spawn(self.clone().poll_replies());
        }
    }

    pub(super) fn recall_late_names(self: &Rc<Self>, key: LeaseKey) {
        let mut names = self.late_replies.names.borrow_mut();
        names.iter_mut().filter(|name| name.keys.contains(&key)).for_each(|name| self.block_name(name));
    }

    async fn poll_replies(self: Rc<Self>) {
        let LateReplies { pending, names, is_polling, watchdog } = &self.late_replies;
        loop {
            self.runtime.sleep(POLL_INTERVAL).await;
            self.cover_replies_after_stop();
            let now = self.get_time();
            pending.borrow_mut().retain(|&id, reply| now < reply.time + POLL_INTERVAL || self.sample_thread(id, reply));
            names.borrow_mut().retain_mut(|name| self.check_late_name(name));
            if let Some(watchdog) = watchdog.get() {
                let (pending, names) = (pending.borrow(), names.borrow());
                let nodes = pending.values().flat_map(|reply| &reply.subjects).map(Subject::get_checked_node);
                watchdog.retain_nodes(nodes.chain(names.iter().map(|name| name.dentry.location.0)));
            }
            if pending.borrow().is_empty() && names.borrow().is_empty() {
                break;
            }
        }
        is_polling.set(false);
    }

    /// Returns whether `reply` is still pending.
    fn sample_thread(&self, thread_id: u32, reply: &mut PendingReply) -> bool {
        let Some(run_time) = read_run_time(thread_id) else { return false };
        match reply.run_time {
            None => reply.run_time = Some(run_time),
            Some(first) if run_time >= first + APPLY_TIME => return false,
            Some(_) => self.cover_late_reply(reply),
        }
        true
    }

    fn cover_late_reply(&self, reply: &mut PendingReply) {
        // The attributes in the reply to a lookup precede its dentry.
        let mut absent_inode = None;
        for subject in reply.subjects.drain(..) {
            match subject {
                // The kernel ignores the attributes in a reply to a request that precedes this notification.
                Subject::Attributes(inode) => {
                    absent_inode = self.notifications.expire_attributes(inode.0).is_err().then_some(inode);
                }
                Subject::Dentry(dentry) => {
                    let Dentry { parent, inode, location: (_, name) } = &dentry;
                    let keys = [get_name_key(*parent, name), get_owner_key(*inode)];
                    let keys = keys.into_iter().chain(absent_inode.take().map(get_inode_key));
                    self.late_replies.names.borrow_mut().push(LateName {
                        keys: keys.map(|key| key.lease).chain([dentry.get_parent_key()]).collect(),
                        dentry,
                        reply: Rc::downgrade(reply.late_names.get_or_insert_default()),
                        end_time: None,
                        barrier: None,
                    });
                }
            }
        }
    }

    /// Returns whether the kernel can still use `name`.
    fn check_late_name(self: &Rc<Self>, name: &mut LateName) -> bool {
        let now = self.get_time();
        if name.reply.strong_count() == 0 && now >= *name.end_time.get_or_insert(now + MAX_TIMEOUT + TIMEOUT_MARGIN) {
            return false;
        }
        if self.get_dentry_lease(&name.dentry) < TIMEOUT_MARGIN {
            self.block_name(name);
        }
        true
    }

    fn block_name(self: &Rc<Self>, name: &mut LateName) {
        if name.barrier.is_none() {
            let (sender, receiver) = oneshot::channel();
            name.barrier = Some(sender);
            self.raise_barrier(name.dentry.location.0, async { receiver.await.unwrap_or_default() });
        }
    }
}

/// The processor time of a runnable thread. A reply makes its thread runnable, so any other has run since.
fn read_run_time(thread_id: u32) -> Option<Duration> {
    let ThreadState::Runnable { run_time } = read_thread_state(thread_id) else { return None };
    (!run_time.is_zero()).then_some(run_time)
}
