//! The poll of one shard, through which a client renews its delegations, reports its watches and gets recalls.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use futures_util::future::{join, join_all};
use pandofs_protocol::limits::MAX_REPORT_COUNT;
use pandofs_protocol::timing::{FILE_POLL_TIME, POLL_TIME, WRITE_LEASE};
use pandofs_protocol::{BufferId, Call, FilePoll, FileRecalls, FileReport, Reply, Request, Response, Sequence};
use pandofs_transport::{Service, ShardId};
use parking_lot::Mutex;

use super::buffer::Buffer;
use super::state::Contact;
use crate::rpc::connection::{ATTEMPT_TIMEOUT, MAX_RETRY_DELAY};
use crate::{Client, Credentials, Inode};

pub(super) struct Session {
    shard: ShardId,
    /// The highest id that a leader has given this session.
    id: Cell<Option<Sequence>>,
    received: Cell<Sequence>,
    pub contact: Arc<Mutex<Contact>>,
    /// The buffers of which the leader can know.
    watched_ids: RefCell<BTreeSet<BufferId>>,
    /// The buffers for which the next poll has a [`FileReport::Watch`].
    unreported_ids: RefCell<BTreeSet<BufferId>>,
    reports: RefCell<Vec<FileReport>>,
    /// The recalls that still need a [`FileReport::Served`].
    unserved_recalls: RefCell<BTreeSet<Sequence>>,
    is_sending_heartbeats: Cell<bool>,
    is_polling: Cell<bool>,
    is_report_scheduled: Cell<bool>,
    is_watch_scheduled: Cell<bool>,
}

impl Client {
    pub(super) fn get_session(&self, shard: ShardId) -> Rc<Session> {
        let create_session = || Session {
            shard,
            id: Cell::new(None),
            received: Cell::default(),
            contact: Arc::default(),
            watched_ids: RefCell::default(),
            unreported_ids: RefCell::default(),
            reports: RefCell::default(),
            unserved_recalls: RefCell::default(),
            is_sending_heartbeats: Cell::new(false),
            is_polling: Cell::new(false),
            is_report_scheduled: Cell::new(false),
            is_watch_scheduled: Cell::new(false),
        };
        self.shared.open_files.sessions.borrow_mut().entry(shard).or_insert_with(|| Rc::new(create_session())).clone()
    }

    /// Follows a commit of `inodes`. Its reply has waited only for the watchers on the shard of the first.
    pub(super) async fn wait_for_other_shards(&self, inodes: impl Iterator<Item = Inode>) {
        let (mut reports, mut first_shard) = (BTreeMap::<_, Vec<_>>::new(), None);
        for inode in inodes {
            let shard = self.get_home_shard(inode);
            if *first_shard.get_or_insert(shard) != shard {
                reports.entry(shard).or_default().push(FileReport::Committed { inode });
            }
        }
        if reports.is_empty() {
            return;
        }
        let calls = reports.into_iter().map(async |(shard, reports)| {
            while self.get_session(shard).call_leader(self, reports.clone(), None).await.is_none() {
                self.get_runtime().sleep_with_jitter(MAX_RETRY_DELAY).await;
            }
        });
        // The watchers of a shard without a leader are cut off, and the commit is saved.
        let _ = self.get_runtime().run_with_timeout(WRITE_LEASE, join_all(calls)).await;
    }

    /// Names this client in `pandofs status` if it blocks other writers, such as `HOST:MOUNT_POINT`.
    pub fn set_description(&self, description: String) {
        self.shared.open_files.description.replace(description);
    }
}

impl Buffer {
    /// A file keeps its shard through revivals and conflict copies.
    pub fn get_session(&self) -> Rc<Session> {
        self.client.get_session(self.client.get_home_shard(self.get_inode()))
    }

    /// Makes the change that has recalled the lease of an unwatched buffer wait for its refresh.
    pub async fn watch_change(&self) {
        if self.has_cache() {
            let (session, report) =
                (self.get_session(), FileReport::WatchChange { inode: self.get_inode(), buffer: self.id });
            session.start_watch(&self.client, self.id);
            session.call_leader(&self.client, vec![report], None).await;
        }
    }

    /// Has the leader watch the buffer soon, unless it does so already or the buffer has no page cache.
    pub fn ensure_watch(&self) {
        let session = self.get_session();
        if self.has_cache() && (self.watch_session.get().is_none() || self.watch_session.get() < session.id.get()) {
            session.unreported_ids.borrow_mut().insert(self.id);
            if !session.is_watch_scheduled.replace(true) {
                let client = self.client.clone();
                self.client.get_runtime().spawn(async move {
                    client.get_runtime().sleep(client.get_timeouts().watch_delay).await;
                    session.is_watch_scheduled.set(false);
                    session.send_reports(&client).await;
                });
            }
        }
    }
}

impl Session {
    pub fn get_id(&self) -> Option<Sequence> {
        self.id.get()
    }

    /// Call before the leader can learn of the buffer `id`.
    pub fn start_watch(self: &Rc<Self>, client: &Client, id: BufferId) {
        self.watched_ids.borrow_mut().insert(id);
        if !self.is_polling.replace(true) {
            client.get_runtime().spawn(self.clone().run_polls(client.clone()));
        }
    }

    /// The report goes with the next poll.
    pub fn end_watch(self: &Rc<Self>, client: &Client, id: BufferId) {
        self.unreported_ids.borrow_mut().remove(&id);
        if self.watched_ids.borrow_mut().remove(&id) {
            self.reports.borrow_mut().push(FileReport::Unwatch { buffer: id });
        }
        if self.reports.borrow().len() == MAX_REPORT_COUNT {
            self.schedule_reports(client);
        }
    }

    /// Shows the leader that this client is running, until [`Self::report_served`] is called for each such recall.
    pub fn start_heartbeats(self: &Rc<Self>, client: &Client, recall: Sequence) {
        self.unserved_recalls.borrow_mut().insert(recall);
        if !self.is_sending_heartbeats.replace(true) {
            client.get_runtime().spawn(self.clone().send_heartbeats(client.clone()));
        }
    }

    async fn send_heartbeats(self: Rc<Self>, client: Client) {
        client.get_runtime().sleep(POLL_TIME).await;
        while !self.unserved_recalls.borrow().is_empty() {
            join(self.send_poll(&client, None), client.get_runtime().sleep(POLL_TIME)).await;
        }
        self.is_sending_heartbeats.set(false);
    }

    pub fn report_served(self: &Rc<Self>, client: &Client, recall: Sequence) {
        self.unserved_recalls.borrow_mut().remove(&recall);
        self.send_report(client, FileReport::Served(recall));
    }

    pub fn send_report(self: &Rc<Self>, client: &Client, report: FileReport) {
        self.reports.borrow_mut().push(report);
        self.schedule_reports(client);
    }

    fn schedule_reports(self: &Rc<Self>, client: &Client) {
        if !self.is_report_scheduled.replace(true) {
            let (session, sender) = (self.clone(), client.clone());
            client.get_runtime().spawn(async move {
                session.is_report_scheduled.set(false);
                session.send_reports(&sender).await;
            });
        }
    }

    /// After a failure, the reports go with the next poll.
    pub async fn send_reports(self: &Rc<Self>, client: &Client) {
        while self.has_reports() && self.send_poll(client, None).await.is_some() {}
    }

    fn has_reports(&self) -> bool {
        !self.reports.borrow().is_empty() || !self.unreported_ids.borrow().is_empty()
    }

    async fn run_polls(self: Rc<Self>, client: Client) {
        while !self.watched_ids.borrow().is_empty() {
            let sent_at = client.get_runtime().get_monotonic_time();
            let Some(reply) = self.send_poll(&client, Some(self.received.get())).await else {
                // A poll that has waited can have ended because there is a new leader, which counts any delay as silence.
                if client.get_runtime().get_monotonic_time() < sent_at + MAX_RETRY_DELAY {
                    client.get_runtime().sleep_with_jitter(MAX_RETRY_DELAY).await;
                }
                continue;
            };
            if self.contact.lock().record_reply(sent_at, client.get_runtime().get_monotonic_time()) {
                self.confirm_delegations(&client);
            }
            for recall in reply.recalls {
                if recall.sequence > self.received.get() {
                    self.received.set(recall.sequence);
                    client.start_recall(&self, recall);
                }
            }
        }
        self.is_polling.set(false);
        self.send_reports(&client).await;
    }

    /// Stores and self-granted locks need no call, so only this tells them of an eviction.
    fn confirm_delegations(&self, client: &Client) {
        let watched_ids = self.watched_ids.borrow().clone();
        for buffer in watched_ids.into_iter().filter_map(|id| client.shared.open_files.get_buffer(id)) {
            let is_used = buffer.get_epoch().is_some() && (buffer.may_have_stores() || buffer.has_granted_locks());
            if is_used && buffer.get_delegation_end() <= buffer.get_time() {
                drop(buffer.start_confirmation());
            }
        }
    }

    async fn call_leader(
        &self,
        client: &Client,
        reports: Vec<FileReport>,
        received: Option<Sequence>,
    ) -> Option<FileRecalls> {
        let (table, shard) = (&client.shared.open_files, self.shard);
        let poll = FilePoll {
            shard,
            ticket: table.allocate_ticket(),
            reports,
            received,
            session: self.id.get(),
            description: table.description.borrow().clone(),
        };
        let request = Request {
            holder: Some(client.get_holder_id()),
            ..Request::new(Credentials::ROOT, None, Call::PollFiles(poll))
        };
        let timeout = ATTEMPT_TIMEOUT + if received.is_some() { FILE_POLL_TIME } else { Default::default() };
        let response =
            client.get_router().call_leader(client.get_site(), shard, Service::Namespace, &request, timeout).await;
        if let Ok(Response::Reply(Reply::Recalls(reply))) = response { Some(reply) } else { None }
    }

    /// Returns `None` if no leader has replied.
    async fn send_poll(self: &Rc<Self>, client: &Client, received: Option<Sequence>) -> Option<FileRecalls> {
        let table = &client.shared.open_files;
        let report_count = self.reports.borrow().len().min(MAX_REPORT_COUNT);
        let reports = Vec::from_iter(self.reports.borrow_mut().drain(..report_count));
        let unreported_ids = std::iter::from_fn(|| self.unreported_ids.borrow_mut().pop_first());
        let buffers = Vec::from_iter(unreported_ids.filter_map(|id| table.get_buffer(id)).take(MAX_REPORT_COUNT));
        let watches = buffers.iter().map(|buffer| {
            self.start_watch(client, buffer.id);
            let state = buffer.lock_state();
            let (known, has_pages) = (state.get_visible_token(), state.handles.has_reader());
            FileReport::Watch { inode: state.get_base().inode, buffer: buffer.id, known, has_pages }
        });
        let all_reports = reports.iter().copied().chain(watches).collect();
        // A long poll must not keep the buffers of closed files alive.
        let ids = Vec::from_iter(buffers.into_iter().map(|buffer| buffer.id));
        let Some(reply) = self.call_leader(client, all_reports, received).await else {
            self.reports.borrow_mut().extend(reports);
            self.unreported_ids.borrow_mut().extend(ids);
            return None;
        };
        ids.into_iter()
            .filter_map(|id| table.get_buffer(id))
            .for_each(|buffer| buffer.watch_session.update(|known| known.max(Some(reply.session))));
        if self.id.replace(self.id.get().max(Some(reply.session))) != Some(reply.session) {
            let watched_ids = self.watched_ids.borrow().clone();
            watched_ids.into_iter().filter_map(|id| table.get_buffer(id)).for_each(|buffer| buffer.ensure_watch());
        }
        Some(reply)
    }
}
