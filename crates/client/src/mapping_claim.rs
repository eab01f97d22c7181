//! Holds the [claims](MappingClaim) on files that may be mapped for writing, and saves their pages for the reads of other
//! clients. One watch serves all claims on a shard.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::{join, join_all, select};
use pandofs_protocol::{
    CLAIM_WATCH_TIME, Call, ClaimAction, ClaimRequests, ClaimSession, ClaimTicket, ClaimWatch, Claimant, LOCK_LEASE,
    LockRegistration, MappingClaim, OpenFile, ShardMap,
};
use pandofs_runtime::HashMap;
use pandofs_transport::ShardId;

use crate::dependencies::{ThreadId, Trigger};
use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::{AccessMask, Client, Error, File, FileLock, Inode, LockRange};

/// Most files are closed before this, and cost no watch.
const WATCH_DELAY: Duration = Duration::from_millis(20);
/// The interval of renewals while pages are saved, and of attempts after an error.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(200);
const INVALIDATION_TIMEOUT: Duration = Duration::from_millis(500);

type ShardClaims = BTreeMap<(Inode, u64), Weak<HeldClaim>>;

#[derive(Default)]
pub(crate) struct Claims {
    /// Set by the first claim.
    pub claimant: OnceCell<Claimant>,
    /// By inode and token. A shard is listed while it is watched.
    shards: RefCell<HashMap<ShardId, ShardClaims>>,
}

/// Shared by the handles of one state, and released with the last.
pub(crate) struct HeldClaim {
    client: Client,
    state: Weak<FileState>,
    request: Cell<MappingClaim>,
    /// `None` if the claim is lost.
    session: Cell<Option<ClaimSession>>,
    /// The locks of the file at the last watch that has confirmed the claim.
    confirmed_locks: Cell<Option<LockRegistration>>,
    /// When that watch was sent.
    confirmed_at: Cell<ClockReading>,
}

/// Why another client can have held the claim. In a gap, a version of this site that changes the bytes of an unsaved store
/// fences the file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ClaimGap {
    /// The session has changed.
    Failover,
    /// No node has confirmed the claim for [`LOCK_LEASE`].
    Expiry,
    /// A node has refused the claim, so a change of any byte fences unsaved stores.
    Refusal,
}

/// The monotonic clock stops while the host is suspended, and the wall clock can be set back.
#[derive(Clone, Copy)]
struct ClockReading {
    monotonic_time: Duration,
    wall_time: Duration,
}

impl ClockReading {
    fn new(client: &Client) -> Self {
        let runtime = client.get_runtime();
        Self { monotonic_time: runtime.get_monotonic_time(), wall_time: Duration::from_nanos(runtime.get_wall_time()) }
    }

    fn get_time_since(self, earlier: Self) -> Duration {
        (self.monotonic_time - earlier.monotonic_time).max(self.wall_time.saturating_sub(earlier.wall_time))
    }
}

impl FileState {
    /// `None` unless a handle holds a claim that is not known to be lost.
    pub fn find_claim(&self) -> Option<Rc<HeldClaim>> {
        self.claim.borrow().upgrade().filter(|claim| claim.session.get().is_some())
    }

    /// `None` unless another client can have held the claim since the last refresh.
    pub fn find_claim_gap(&self) -> Option<ClaimGap> {
        let claim = self.claim.borrow().upgrade()?;
        let gap = self.pages.claim_gap.get().max(claim.may_have_expired().then_some(ClaimGap::Expiry));
        gap.filter(|_| !claim.is_replaced_by_lock())
    }

    /// Restores the claim without waiting for the next watch. A refusal fences unsaved write-backs.
    pub async fn confirm_claim(&self) -> Result<(), Error> {
        let Some(claim) = self.claim.borrow().upgrade().filter(|claim| !claim.is_replaced_by_lock()) else {
            return Ok(());
        };
        match Box::pin(claim.try_restore_claim()).await {
            Err(error @ Error::Unavailable { .. }) => Err(error),
            _ => Ok(()),
        }
    }

    /// Call before a commit. It names no claim, so the node would accept the write-backs of an evicted client.
    pub async fn confirm_expired_claim(&self) -> Result<(), Error> {
        let needs_confirmation =
            self.editor.has_write_back() && self.claim.borrow().upgrade().is_some_and(|claim| claim.may_have_expired());
        if needs_confirmation { self.confirm_claim().await } else { Ok(()) }
    }

    pub fn fence_mapping(&self) {
        tracing::warn!(inode = ?self.get_inode(), "the claim on a mapped file is lost");
        self.fence_handles();
    }
}

impl HeldClaim {
    fn new(client: &Client, request: MappingClaim, session: Option<ClaimSession>) -> Self {
        let (request, session) = (Cell::new(request), Cell::new(session));
        let (confirmed_locks, confirmed_at) = (Cell::new(None), Cell::new(ClockReading::new(client)));
        Self { client: client.clone(), state: Weak::new(), request, session, confirmed_locks, confirmed_at }
    }

    fn may_have_expired(&self) -> bool {
        ClockReading::new(&self.client).get_time_since(self.confirmed_at.get()) >= LOCK_LEASE
    }

    /// Call after a node has granted or refused the claim. After a gap, a grant starts the refresh that ends it.
    fn update_claim_gap(self: &Rc<Self>, previous_session: Option<ClaimSession>) {
        let (Some(state), session) = (self.state.upgrade(), self.session.get()) else { return };
        let new_gap = match session {
            None => Some(ClaimGap::Refusal),
            Some(_) if self.may_have_expired() => Some(ClaimGap::Expiry),
            Some(session) => previous_session.filter(|previous| *previous != session).map(|_| ClaimGap::Failover),
        };
        state.pages.claim_gap.update(|gap| gap.max(new_gap));
        if session.is_none() || state.pages.claim_gap.get().is_none() {
            return;
        }
        self.confirmed_at.set(ClockReading::new(&self.client));
        let (client, claim) = (self.client.with_thread(ThreadId::UNKNOWN), Rc::downgrade(self));
        let find_state = move || claim.upgrade().filter(|claim| claim.session.get() == session)?.state.upgrade();
        self.client.get_runtime().spawn(async move {
            while let Some(state) = find_state().filter(|state| state.check_not_fenced().is_ok()) {
                let error = match state.pages.claim_gap.get() {
                    None => return,
                    Some(ClaimGap::Failover) => client.drop_outdated_pages(&state).await.err(),
                    Some(_) => client.refresh_state(&state, AccessMask::READ_WRITE).await.err(),
                };
                if error.is_none_or(|error| error.is_not_found()) && find_state().is_some() {
                    return state.pages.claim_gap.set(None);
                }
                drop(state);
                client.get_runtime().sleep(CLAIM_WATCH_TIME).await;
            }
        });
    }

    /// The locks of the file, unless they are older than the claim's last confirmation. Such a lock can guard a mapping for its
    /// whole lifetime. A newer one on the whole file has refreshed the pages, and its release saves them.
    fn list_new_locks(&self) -> Option<Vec<FileLock>> {
        let locks = self.state.upgrade()?.get_locks();
        let is_new = locks.get_registration().is_none_or(|current| Some(current) != self.confirmed_locks.get());
        is_new.then(|| locks.list_held_locks())
    }

    /// Whether a lock can guard a mapping for its whole lifetime: an old one, or one on a range unless another is on the whole file.
    fn has_lifetime_lock(&self) -> bool {
        let has_only_ranges =
            |locks: Vec<FileLock>| !locks.is_empty() && locks.iter().all(|lock| lock.range != LockRange::WHOLE_FILE);
        self.list_new_locks().is_none_or(has_only_ranges)
    }

    /// Whether the stores to a mapping need no claim.
    fn is_replaced_by_lock(&self) -> bool {
        let orders_stores = |lock: &FileLock| lock.is_exclusive && lock.range == LockRange::WHOLE_FILE;
        self.list_new_locks().is_some_and(|locks| locks.iter().any(orders_stores))
    }

    fn get_shard(&self) -> ShardId {
        ShardMap::new(&self.client.get_router().layout).get_home_shard(self.request.get().inode)
    }

    /// Moves the claim to the revived file `inode`, which has the same shard.
    pub fn change_inode(self: Rc<Self>, inode: Inode) {
        let request = MappingClaim { inode, token: self.client.create_ticket().token, ..self.request.get() };
        // This releases the former inode.
        drop(Self::new(&self.client, self.request.replace(request), self.session.take()));
        if let Some(claims) = self.client.shared.claims.shards.borrow_mut().get_mut(&self.get_shard()) {
            claims.insert((inode, request.token), Rc::downgrade(&self));
        }
        self.client.get_runtime().spawn(self.clone().restore_claim());
    }

    async fn restore_claim(self: Rc<Self>) {
        // The next watch repeats it after an error.
        let _ = self.try_restore_claim().await;
    }

    async fn try_restore_claim(self: Rc<Self>) -> Result<(), Error> {
        // A lock that is taken after the loss refreshes the pages.
        let is_locked = self.session.get().is_some() && self.has_lifetime_lock();
        let session = match self.client.send_claim(self.request.get(), ClaimAction::Restore).await {
            Err(error) if error.is_not_found() => None,
            result => result?,
        };
        self.update_claim_gap(self.session.replace(session));
        // Otherwise the mapping may be gone. Each watch tries again, and a write-back checks the claim.
        if let Some(state) = self.state.upgrade().filter(|state| state.pages.has_been_mapped.get())
            && self.session.get().is_none()
            && (state.editor.has_write_back() || is_locked)
            && !self.is_replaced_by_lock()
        {
            state.fence_mapping();
        }
        Ok(())
    }
}

impl Drop for HeldClaim {
    fn drop(&mut self) {
        let (client, request) = (self.client.clone(), self.request.get());
        if let Some(claims) = client.shared.claims.shards.borrow_mut().get_mut(&self.get_shard()) {
            claims.remove(&(request.inode, request.token));
        }
        self.client.get_runtime().spawn(async move {
            // The claim would otherwise last as long as any other on its shard.
            while let Err(Error::Unavailable { .. }) = client.send_claim(request, ClaimAction::Release).await {
                client.get_runtime().sleep(RENEWAL_INTERVAL).await;
            }
        });
    }
}

impl File {
    /// Returns whether this handle may be mapped shared and writable, which the handles of one client of a site may be at
    /// a time. Other clients then see the pages that [`crate::PageCache::wait_for_write_back`] delivers.
    pub async fn claim_mapping(&mut self) -> Result<bool, Error> {
        let (client, runtime, claims) = (&self.client, self.client.get_runtime(), &self.client.shared.claims);
        let early_claim = self.early_claim.take().filter(|claim| claim.request.get().inode == self.state.get_inode());
        self.claim = self.state.find_claim();
        if self.claim.is_some() {
            return Ok(true);
        }
        let mut claim = match early_claim {
            Some(claim) => *claim,
            None => {
                // An attempt can have been granted without a reply, so the claim is released after an error too.
                let claim = HeldClaim::new(client, client.create_ticket().to_claim(self.state.get_inode()), None);
                claim.session.set(client.send_claim(claim.request.get(), ClaimAction::Acquire).await?);
                claim
            }
        };
        claim.state = Rc::downgrade(&self.state);
        let (request, claim) = (claim.request.get(), Rc::new(claim));
        if claim.session.get().is_none() {
            return Ok(false);
        }
        let start_watch = || {
            runtime.spawn(client.with_thread(ThreadId::UNKNOWN).watch_claims(claim.get_shard(), request.claimant));
            ShardClaims::new()
        };
        let mut shards = claims.shards.borrow_mut();
        shards
            .entry(claim.get_shard())
            .or_insert_with(start_watch)
            .insert((request.inode, request.token), Rc::downgrade(&claim));
        self.state.claim.replace(Rc::downgrade(&claim));
        claim.update_claim_gap(None);
        self.claim = Some(claim);
        Ok(true)
    }

    /// Fences a mapped file that another client may have mapped too.
    pub(crate) async fn check_claim(&self) -> Result<(), Error> {
        if let Some(claim) = self.claim.as_ref().filter(|claim| claim.session.get().is_none()) {
            claim.clone().restore_claim().await;
            if claim.session.get().is_none() && !claim.is_replaced_by_lock() {
                self.state.fence_handles();
            }
        }
        self.state.check_not_fenced()
    }
}

impl Client {
    /// Sends an open or a create. If `is_claiming` is set, it also returns the claim on the file, unless the node has left
    /// that to a call of its own.
    pub(crate) async fn send_open(
        &self,
        call: Call,
        is_claiming: bool,
    ) -> Result<(OpenFile, Option<HeldClaim>), Error> {
        let opened_inode = if let Call::Open { inode, .. } = call { Some(inode) } else { None };
        let is_claimed = opened_inode.and_then(|inode| self.shared.files.get_state(inode)?.find_claim()).is_some();
        let ticket = (is_claiming && !is_claimed).then(|| self.create_ticket());
        let mut call = self.prepare_call(call, ticket).await?;
        let result = self.shared.connection.send_call(&mut call).await.and_then(|reply| expect_reply!(reply, File));
        let create_claim = |inode, session| ticket.map(|ticket| HeldClaim::new(self, ticket.to_claim(inode), session));
        if let (Err(Error::Unavailable { .. }), Some(inode)) = (&result, opened_inode) {
            // An attempt can have been granted without a reply.
            drop(create_claim(inode, None));
        }
        let file = result?;
        // A ticket that the node has left undecided can have been granted too, and so is released.
        let claim = create_claim(file.attributes.inode, call.claim.flatten()).filter(|_| call.claim.is_some());
        Ok((file, claim))
    }

    fn create_ticket(&self) -> ClaimTicket {
        let runtime = self.get_runtime();
        ClaimTicket {
            claimant: *self.shared.claims.claimant.get_or_init(|| Claimant(runtime.generate_random())),
            token: runtime.generate_random(),
            lease_holder: self.get_lease_holder(),
        }
    }

    fn get_lease_holder(&self) -> Option<u64> {
        self.shared.connection.cache.get().map(|cache| cache.get_holder())
    }

    async fn send_claim(&self, request: MappingClaim, action: ClaimAction) -> Result<Option<ClaimSession>, Error> {
        let lease_holder = self.get_lease_holder();
        expect_reply!(
            self.send_call(Call::ClaimMapping(MappingClaim { lease_holder, action, ..request })).await?,
            Claim
        )
    }

    async fn send_watch(&self, watch: ClaimWatch) -> Result<ClaimRequests, Error> {
        let sent_at = ClockReading::new(self);
        let requests = expect_reply!(self.send_call(Call::WatchClaims(watch)).await?, ClaimRequests)?;
        for claim in self.shared.claims.shards.borrow()[&watch.shard].values().filter_map(Weak::upgrade) {
            if claim.session.get() == Some(requests.session) {
                claim.confirmed_at.set(sent_at);
            }
        }
        Ok(requests)
    }

    async fn watch_claims(self, shard: ShardId, claimant: Claimant) {
        let (runtime, shards) = (self.get_runtime(), &self.shared.claims.shards);
        let mut watch = ClaimWatch { shard, claimant, saved: 0, may_wait: true };
        runtime.sleep(WATCH_DELAY).await;
        while !shards.borrow()[&shard].is_empty() {
            let Ok(requests) = self.send_watch(watch).await else {
                runtime.sleep(RENEWAL_INTERVAL).await;
                continue;
            };
            let renew_claims = async {
                loop {
                    runtime.sleep(RENEWAL_INTERVAL).await;
                    let _ = self.send_watch(ClaimWatch { may_wait: false, ..watch }).await;
                }
            };
            select(pin!(self.serve_requests(shard, &requests)), pin!(renew_claims)).await;
            watch.saved = requests.timestamp;
        }
        shards.borrow_mut().remove(&shard);
    }

    /// Holds no claim while it saves, so that the last handle's release reaches the node before the next watch.
    async fn serve_requests(&self, shard: ShardId, requests: &ClaimRequests) {
        let (mut outdated, mut states) = (Vec::new(), Vec::new());
        for claim in self.shared.claims.shards.borrow()[&shard].values().filter_map(Weak::upgrade) {
            states.extend(requests.inodes.binary_search(&claim.request.get().inode).map(|_| claim.state.clone()));
            if claim.session.get() == Some(requests.session) {
                claim.confirmed_locks.set(claim.state.upgrade().and_then(|state| state.get_locks().get_registration()));
            } else {
                outdated.push(claim);
            }
        }
        let restore_claims = join_all(outdated.into_iter().map(HeldClaim::restore_claim));
        join(restore_claims, join_all(states.iter().map(|state| self.save_mapped_pages(state)))).await;
    }

    async fn save_mapped_pages(&self, state: &Weak<FileState>) {
        if let Some(state) = state.upgrade() {
            self.serve_recall(&state).await;
        }
        for cache in state.upgrade().map(|state| state.pages.list_caches()).unwrap_or_default() {
            cache.wait_for_write_back().await;
        }
        if let Some(state) = state.upgrade().filter(|state| state.editor.has_write_back())
            && let Err(error) = self.commit_edits(&state, Trigger::Edit).await
        {
            tracing::warn!(inode = ?state.get_inode(), %error, "cannot save the pages of a mapping");
        }
        if let Some(state) = state.upgrade().filter(|state| state.pages.has_cache() && state.find_claim().is_some())
            && let Err(error) = self.drop_outdated_pages(&state).await
        {
            tracing::debug!(inode = ?state.get_inode(), %error, "cannot refresh the pages of a mapping");
        }
    }

    /// An invalidation can wait for a read from another site, for which the requester must not.
    async fn drop_outdated_pages(&self, state: &Rc<FileState>) -> Result<(), Error> {
        let version = self.fetch_attributes(state.get_inode(), false).await?.version;
        if version.is_some_and(|version| version.origin == self.get_site() && version != state.get_base_version()) {
            self.refresh_state(state, AccessMask::READ_WRITE).await?;
        }
        let _ = self.get_runtime().run_with_timeout(INVALIDATION_TIMEOUT, state.pages.wait_for_invalidation()).await;
        Ok(())
    }
}
