//! Delivers a call to the leader of its shard, through redirects and leader changes.
//!
//! All attempts of a mutation carry one request id, so it takes effect at most once. If the timeout elapses, the error
//! tells whether any attempt can have been executed.

use std::cell::{Cell, OnceCell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pandofs_protocol::cache::LeasedValue;
use pandofs_protocol::{
    Call, HandleTicket, HolderId, Redirect, Reply, Request, Response, ShardMap, is_directory_inode,
};
use pandofs_runtime::codec::encode;
use pandofs_runtime::{LocalBoxFuture, SharedRuntime, probe};
use pandofs_transport::{
    DEFAULT_CALL_TIMEOUT, OutageDetector, REPLICA_COUNT, RouteError, Service, ShardId, ShardRouter, SiteId, Target,
};

use crate::cache::{Cache, Mutation};
use crate::file_clock::FileClock;
use crate::hints::InodeCache;
use crate::open_file::{CallLease, ClientTimeouts};
use crate::rpc::call_permits::CallPermits;
use crate::rpc::clock_recovery::ClockRecovery;
use crate::rpc::receipts::ReceiptTable;
use crate::rpc::slots::{Slot, SlotPool};
use crate::rpc::tokens::TokenTable;
use crate::{AccessMask, Attributes, Credentials, Error, Inode, NameHash, NamespaceError};

/// After this time without a reply, the leader is assumed to be paused or cut off, and another replica is asked.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);
/// The retry delay of a call that has outlasted the default timeout.
const OUTAGE_RETRY_DELAY: Duration = Duration::from_millis(500);
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_millis(40);
/// A rename can be redirected for each of its two parents, lack their tokens, and then go to the topology shard.
const MAX_REDIRECT_COUNT: usize = 10;
/// A successor can have been deleted in turn. Each one costs a round trip.
const MAX_SUCCESSOR_COUNT: usize = 256;
/// Further calls wait, which bounds the number of request slots.
const MAX_CONCURRENT_CALLS: usize = 4096;
const SPLIT_CACHE_GENERATION_SIZE: usize = 8192;

/// The state of one call across its attempts.
pub(crate) struct PendingCall {
    request: Request,
    slot: Option<Slot>,
    needs_topology: bool,
    may_have_executed: bool,
    /// From the response to a mutation.
    leased_values: Vec<LeasedValue>,
    /// Has the changes of a mutation recalled from this client too, because its caller does not know of them.
    pub recalls_own_cache: bool,
    /// The nodes no longer know its outcome, and no attempt can still take effect.
    pub has_expired: bool,
    /// Lowers the call timeout.
    pub max_timeout: Duration,
    /// Set if locks guard the call.
    pub lease: Option<Rc<CallLease>>,
}

impl PendingCall {
    pub fn new(credentials: Credentials, call: Call) -> Self {
        let request = Request::new(credentials, None, call);
        Self {
            request,
            slot: None,
            needs_topology: false,
            may_have_executed: false,
            leased_values: Vec::new(),
            recalls_own_cache: false,
            has_expired: false,
            max_timeout: Duration::MAX,
            lease: None,
        }
    }

    pub fn set_handle_ticket(&mut self, ticket: Option<HandleTicket>) {
        self.request.handle_ticket = ticket;
    }

    pub fn may_have_executed(&self) -> bool {
        self.may_have_executed
    }

    /// Keeps the request id, so `call` must have the same shard. It is executed only if no earlier attempt was.
    pub fn replace_call(&mut self, call: Call) {
        self.request.call = call;
    }

    pub fn create_timeout_error(&self, shard: ShardId) -> Error {
        match self.may_have_executed {
            true => Error::OutcomeUnknown { shard },
            false => Error::Unavailable { shard },
        }
    }
}

/// Calls of one kind need the same quorums beside that of their own shard.
fn classify_call(call: &Call) -> u8 {
    match call {
        Call::MakeDirectory { .. } | Call::RemoveDirectory { .. } | Call::ReplaceEntry(_) => 3,
        Call::Rename(_) | Call::Link { .. } => 2,
        _ => call.is_mutation().into(),
    }
}

pub(crate) struct Connection {
    pub router: Rc<ShardRouter>,
    pub site: SiteId,
    pub cache: OnceCell<Rc<Cache>>,
    pub outage_detector: Rc<OutageDetector>,
    pub tokens: TokenTable,
    pub holder: Cell<HolderId>,
    pub file_clock: Arc<FileClock>,
    receipts: Rc<ReceiptTable>,
    slots: Rc<SlotPool>,
    permits: CallPermits,
    /// A wait for a lock keeps its permit for long, so it must not delay other calls.
    lock_wait_permits: CallPermits,
    split_directories: RefCell<InodeCache<()>>,
    clock_recovery: Rc<ClockRecovery>,
    /// Set when a node has refused a start time, which shows that this host's wall time is far from the site's.
    is_wall_time_wrong: Cell<bool>,
}

impl Connection {
    pub fn new(router: Rc<ShardRouter>, site: SiteId) -> Self {
        router.use_forwarders();
        let (runtime, client_id) = (&router.runtime, router.runtime.generate_random());
        Self {
            site,
            cache: OnceCell::new(),
            tokens: TokenTable::default(),
            receipts: Rc::default(),
            slots: SlotPool::new(client_id),
            holder: Cell::new(HolderId(client_id)),
            file_clock: Arc::new(FileClock::new(runtime.get_wall_time(), runtime.get_monotonic_time())),
            permits: CallPermits::new(MAX_CONCURRENT_CALLS),
            lock_wait_permits: CallPermits::new(MAX_CONCURRENT_CALLS),
            split_directories: RefCell::new(InodeCache::new(SPLIT_CACHE_GENERATION_SIZE)),
            outage_detector: OutageDetector::new(router.runtime.clone()),
            clock_recovery: Rc::default(),
            is_wall_time_wrong: Cell::new(false),
            router,
        }
    }

    pub fn get_runtime(&self) -> &SharedRuntime {
        &self.router.runtime
    }

    pub fn get_call_timeout(&self) -> Duration {
        self.outage_detector.get_call_timeout()
    }

    pub fn record_split(&self, directory: Inode) {
        self.split_directories.borrow_mut().insert(directory, ());
    }

    pub fn is_split(&self, directory: Inode) -> bool {
        self.split_directories.borrow_mut().get(directory).is_some()
    }

    /// The shard that holds `name` of `parent`, as far as this client knows.
    pub fn get_entry_shard(&self, parent: Inode, name: &[u8]) -> ShardId {
        let shards = ShardMap::new(&self.router.layout);
        match self.split_directories.borrow_mut().get(parent) {
            Some(()) => shards.get_partition_shard(parent, NameHash::compute(name)),
            None => shards.get_home_shard(parent),
        }
    }

    /// After [`Error::OutcomeUnknown`], `call` can be sent again to learn its outcome.
    ///
    /// The future is boxed, because each `async` function above it would otherwise copy its kilobytes, some of them twice.
    pub fn send_call<'a>(&'a self, call: &'a mut PendingCall) -> LocalBoxFuture<'a, Result<Reply, Error>> {
        Box::pin(self.run_call(call))
    }

    async fn run_call(&self, call: &mut PendingCall) -> Result<Reply, Error> {
        let result = match self.wait_for_holder(call).await {
            Err(error) if self.may_have_successor(call, error) => Box::pin(self.follow_successors(call, error)).await,
            result => result,
        };
        if let (Call::ListDirectory(request), Ok(Reply::Page(page))) = (&call.request.call, &result)
            && page.partitions.is_some()
        {
            self.record_split(request.directory);
        }
        result
    }

    fn may_have_successor(&self, call: &PendingCall, error: Error) -> bool {
        match error {
            Error::Namespace(NamespaceError::MemberRemoved { .. }) => true,
            // Only the shards of a directory know its successor.
            _ if error.is_not_found() => {
                matches!(call.request.call, Call::Rename(_) | Call::Link { .. })
                    || self.select_shard(call) == ShardId::TOPOLOGY
            }
            _ => false,
        }
    }

    /// Repeats `call`, which has failed with `error`, in the remaining members of the unions whose deleted members it
    /// names. A successor is not cached, because its member can be revived elsewhere.
    async fn follow_successors(&self, call: &mut PendingCall, mut error: Error) -> Result<Reply, Error> {
        for _ in 0..MAX_SUCCESSOR_COUNT {
            let Some((member, successor)) = self.find_successor(call, error).await? else { return Err(error) };
            if !call.request.call.replace_directory(member, successor) {
                return Err(NamespaceError::NotFound.into());
            }
            (call.slot, call.needs_topology, call.may_have_executed) = (None, false, false);
            call.recalls_own_cache = true;
            match self.send_through_cache(call).await {
                Err(next_error) if self.may_have_successor(call, next_error) => error = next_error,
                // The caller reports these attributes for `member`, which must have the inode number of `successor`.
                Ok(Reply::Attributes(attributes)) if attributes.inode == successor => {
                    let representative = attributes.representative.or(Some(successor));
                    return Ok(Reply::Attributes(Attributes { representative, ..attributes }));
                }
                result => return result,
            }
        }
        Err(Error::Contended)
    }

    /// A deleted member that `call` names, and its successor.
    async fn find_successor(&self, call: &PendingCall, error: Error) -> Result<Option<(Inode, Inode)>, Error> {
        let get_members = |error| match error {
            Error::Namespace(NamespaceError::MemberRemoved { member, successor }) => Some((member, successor)),
            _ => None,
        };
        if let Some(members) = get_members(error) {
            return Ok(Some(members));
        }
        for inode in call.request.call.list_protected_inodes().into_iter().filter(|&inode| is_directory_inode(inode)) {
            let check = Call::CheckAccess { inode, mask: AccessMask::NONE };
            match self.send_through_cache(&mut PendingCall::new(call.request.credentials.clone(), check)).await {
                Err(error) if get_members(error).is_some() => return Ok(get_members(error)),
                Ok(_) | Err(Error::Namespace(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Repeats `call` until the client that has mapped its file has saved its stores, or has been evicted.
    async fn wait_for_holder(&self, call: &mut PendingCall) -> Result<Reply, Error> {
        let deadline =
            self.get_runtime().get_monotonic_time() + ClientTimeouts::default().queue.max(self.get_call_timeout());
        loop {
            // The leader has waited before this answer.
            match self.send_through_cache(call).await {
                Err(Error::Namespace(NamespaceError::FlushPending))
                    if self.get_runtime().get_monotonic_time() < deadline => {}
                Err(Error::Namespace(NamespaceError::FlushPending)) => return Err(Error::Contended),
                result => return result,
            }
        }
    }

    async fn send_through_cache(&self, call: &mut PendingCall) -> Result<Reply, Error> {
        let Some(cache) = self.cache.get() else { return self.deliver_call(call).await };
        let Request { credentials, call: body, .. } = &call.request;
        let shard = self.select_shard(call);
        if body.can_lease() {
            cache.record_reads(shard, 1);
        }
        if let Some(result) = cache.answer_call(shard, credentials, body)
            && !result.as_ref().is_ok_and(|reply| self.tokens.lacks_token(reply))
        {
            probe!("client.cache_hit");
            return Ok(result?);
        }
        // The reply to a repeated mutation can describe a state that has long been replaced.
        let updates_cache = body.is_mutation() && !call.may_have_executed && !call.recalls_own_cache;
        let mutation = updates_cache.then(|| Mutation::start(cache, self, shard, body));
        call.request.cache = mutation.as_ref().map(Mutation::get_request);
        let result = self.deliver_call(call).await;
        cache.wait_for_overtaken_leases().await;
        if let Some(mutation) = mutation {
            mutation.finish(&call.request.call, &result, std::mem::take(&mut call.leased_values));
        }
        result
    }

    fn get_permits(&self, call: &PendingCall) -> &CallPermits {
        if matches!(call.request.call, Call::WaitForLock(_)) { &self.lock_wait_permits } else { &self.permits }
    }

    async fn deliver_call(&self, call: &mut PendingCall) -> Result<Reply, Error> {
        let mut shard = self.select_shard(call);
        call.request.holder = Some(self.holder.get());
        call.request.min_file_time = Some(self.file_clock.get_highest_time());
        tracing::trace!(call = ?call.request.call, "sending a call");
        let permits = self.get_permits(call);
        let Some((_permit, start)) = permits.acquire_permit(self.get_runtime(), self.get_call_timeout()).await else {
            return Err(call.create_timeout_error(shard));
        };
        for _ in 0..MAX_REDIRECT_COUNT {
            if call.request.call.is_mutation() {
                let acquire_slot = || self.slots.acquire_slot(shard, self.get_start_time());
                call.request.request_id = Some(call.slot.get_or_insert_with(acquire_slot).request_id);
            }
            call.request.receipts =
                Some(call.slot.as_ref().map(|_| self.receipts.list_unrecorded()).unwrap_or_default());
            call.request.tokens = self.tokens.list_tokens(&call.request.call);
            let read = self.cache.get().and_then(|cache| Some((cache, cache.start_read(shard, &call.request.call)?)));
            if !call.request.call.is_mutation() {
                call.request.cache = read.map(|(_, read)| read.get_request());
            }
            let target = Target::Shard { shard, kind: classify_call(&call.request.call) };
            let deadline = start + self.get_call_timeout().min(call.max_timeout);
            let response = {
                let attempts = pin!(async { self.send_to_shard(call, shard, deadline).await.transpose() });
                self.outage_detector.run_call(target, attempts, || self.wait_for_leader(shard)).await
            };
            match response.transpose()? {
                Some(Response::Leased(result, values)) => {
                    match read {
                        Some((cache, read)) => {
                            cache.wait_for_overtaken_leases().await;
                            cache.finish_read(read, result.as_ref().ok(), values);
                        }
                        None => call.leased_values = values,
                    }
                    return Ok(result?);
                }
                Some(Response::Reply(reply)) => return Ok(reply),
                Some(Response::Error(error @ (NamespaceError::RequestExpired | NamespaceError::SiteRefused))) => {
                    self.is_wall_time_wrong.update(|is_wrong| is_wrong || error == NamespaceError::RequestExpired);
                    call.has_expired = call.may_have_executed && error == NamespaceError::RequestExpired;
                    match error {
                        _ if call.may_have_executed => return Err(call.create_timeout_error(shard)),
                        // The reply has brought this client's clock up to date.
                        NamespaceError::RequestExpired => call.slot = None,
                        _ => return Err(error.into()),
                    }
                }
                Some(Response::Error(error @ NamespaceError::OutsideValidity { .. })) => {
                    (call.slot, call.may_have_executed) = (None, false);
                    return Err(error.into());
                }
                Some(Response::Error(error)) => return Err(error.into()),
                Some(Response::Redirect(Redirect::SplitDirectory(directory))) => self.record_split(directory),
                Some(Response::WithTokens(..) | Response::WithReceipt(..) | Response::WithTime(..)) => {
                    return Err(Error::UnexpectedReply);
                }
                Some(Response::MissingToken(inode)) => match self.request_token(&call.request, inode).await {
                    Ok(()) => continue,
                    Err(_) if call.may_have_executed => return Err(call.create_timeout_error(shard)),
                    Err(error) => return Err(error),
                },
                Some(Response::Redirect(Redirect::Topology)) => call.needs_topology = true,
                None => return Err(call.create_timeout_error(shard)),
            }
            shard = self.select_shard(call);
        }
        Err(if call.may_have_executed { call.create_timeout_error(shard) } else { Error::UnexpectedReply })
    }

    fn wait_for_leader(&self, shard: ShardId) -> impl Future<Output = ()> + use<> {
        let (router, site) = (self.router.clone(), self.site);
        async move {
            let reply =
                router.call_with_retries(site, shard, Service::Leadership, &(), ATTEMPT_TIMEOUT, DEFAULT_CALL_TIMEOUT);
            let _: Result<(), RouteError> = reply.await;
        }
    }

    /// This host's wall time stays out of the clock, which carries only timestamps of nodes.
    fn get_start_time(&self) -> u64 {
        let wall_time = if self.is_wall_time_wrong.get() { 0 } else { self.get_runtime().get_wall_time() };
        wall_time.max(self.router.clock.get_highest_timestamp())
    }

    pub fn select_shard(&self, call: &PendingCall) -> ShardId {
        if call.needs_topology {
            return ShardId::TOPOLOGY;
        }
        let is_split = |directory| self.is_split(directory);
        call.request.call.get_shard(ShardMap::new(&self.router.layout), is_split)
    }

    /// Takes the receipt and the tokens out of `response`.
    fn unwrap_response(&self, call: &mut PendingCall, response: Response) -> Response {
        let response = match response {
            Response::WithTime(inner, node_time) => {
                self.file_clock.observe_node_time(node_time, self.get_runtime().get_monotonic_time());
                *inner
            }
            response => response,
        };
        let (response, receipt) = match response {
            Response::WithReceipt(inner, receipt) => (*inner, Some(receipt)),
            response => (response, None),
        };
        let response = self.tokens.take_tokens(response);
        if let Some(receipt) = receipt {
            self.receipts.add_receipt(receipt);
            if call.slot.is_some() && matches!(response, Response::Reply(_) | Response::Leased(Ok(_), _)) {
                let receipts = call.request.receipts.as_deref().unwrap_or_default();
                self.receipts.record_mutation((&self.router, self.site), receipts, receipt);
            }
        }
        response
    }

    fn create_timed_request(&self, call: &PendingCall, shard: ShardId, now: Duration) -> Option<Box<Request>> {
        let lease = call.lease.as_ref().filter(|_| self.router.network.get_protocol_gate().is_open())?;
        let validity = lease.start_attempt(self.router.get_leader(self.site, shard), now);
        let timed_call = Call::Timed { validity, call: encode(&call.request.call) };
        Some(Box::new(Request { call: timed_call, ..call.request.clone() }))
    }

    /// Returns `None` if no leader has responded by `deadline`.
    async fn send_to_shard(
        &self,
        call: &mut PendingCall,
        shard: ShardId,
        mut deadline: Duration,
    ) -> Result<Option<Response>, Error> {
        let runtime = self.get_runtime();
        let (mut start, mut attempt_count) = (runtime.get_monotonic_time(), 0);
        loop {
            let now = runtime.get_monotonic_time();
            if now >= deadline {
                return Ok(None);
            }
            // The timeout grows with the elapsed time, so that a leader that is merely slow gets to reply.
            // The last attempt gets enough time for a refusal, which would otherwise count as an unknown outcome.
            let timeout = ((now - start) / 2)
                .clamp(ATTEMPT_TIMEOUT, MAX_ATTEMPT_TIMEOUT)
                .min(deadline - now)
                .max(ATTEMPT_TIMEOUT / 2);
            // This future can be dropped while the attempt is in flight.
            let earlier_may_have_executed = call.may_have_executed;
            call.may_have_executed |= call.slot.is_some();
            let timed_request = self.create_timed_request(call, shard, now);
            let request = timed_request.as_deref().unwrap_or(&call.request);
            let result = self.router.call_once(self.site, shard, Service::Namespace, request, timeout).await;
            call.may_have_executed = earlier_may_have_executed;
            // This client has been paused, so that time tells nothing about the nodes.
            let paused_time = runtime.get_monotonic_time().saturating_sub(now + timeout);
            if paused_time > ATTEMPT_TIMEOUT && call.slot.is_none() {
                (start, deadline) = (start + paused_time, deadline + paused_time);
            }
            match result {
                Ok(response) => {
                    self.clock_recovery.cancel_recovery();
                    self.get_permits(call).record_response(runtime);
                    return Ok(Some(self.unwrap_response(call, response)));
                }
                Err(RouteError::Rejected) if call.may_have_executed => return Ok(None),
                Err(RouteError::Rejected) => return Err(Error::Rejected),
                Err(RouteError::NoReply) => call.may_have_executed |= call.slot.is_some(),
                Err(RouteError::NotLeader { .. } | RouteError::Overloaded) => {}
            }
            // Nodes that have not learnt this client's timestamp from each other by now have forgotten it.
            if self.router.is_timestamp_refused.take() && now >= start + ATTEMPT_TIMEOUT {
                self.clock_recovery.start_recovery(&self.router, self.site, &call.request.credentials);
            }
            attempt_count += 1;
            if attempt_count % REPLICA_COUNT == 0 {
                let is_long_outage = now >= start + DEFAULT_CALL_TIMEOUT;
                runtime.sleep_with_jitter(if is_long_outage { OUTAGE_RETRY_DELAY } else { MAX_RETRY_DELAY }).await;
            }
        }
    }
}
