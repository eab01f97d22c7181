//! The [claims](pandofs_protocol::MappingClaim) on files that may be mapped for writing.
//!
//! They live only in the memory of the home shard's leader, so opening a file writes no log. Claimants restore theirs at
//! a new leader. Until they can have done so, it gives no claim on a file that another client has locked.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use pandofs_protocol::cache::{LeasedValue, get_inode_key};
use pandofs_protocol::{
    AccessMask, CLAIM_SILENCE_TIME, CLAIM_WATCH_TIME, Call, ClaimAction, ClaimRequests, ClaimSession, ClaimTicket,
    ClaimWatch, Claimant, Error, FileKind, Inode, LOCK_LEASE, MappingClaim, Reply, Request, Response,
};
use pandofs_runtime::HashMap;
use pandofs_store::StoreError;
use pandofs_transport::ShardId;
use tokio::sync::Notify;

use crate::file_locks::FileLocks;
use crate::permissions::User;
use crate::revival::{OPENED_NOW, load_handle_target};
use crate::service::{Failure, NamespaceService};

/// Bounds the claims, and the sessions, of each metadata loop of a node.
const MAX_ENTRY_COUNT: usize = 1 << 18;
const MAX_TOKEN_COUNT: usize = 64;
const MAX_RELEASED_TOKEN_COUNT: usize = 4096;
/// The time in which a claimant finds a new leader.
const RESTORATION_TIME: Duration = Duration::from_secs(3);

struct Session {
    id: ClaimSession,
    shard: ShardId,
    claimant: Claimant,
    leading_since: Duration,
    heard_at: Cell<Duration>,
    /// The timestamp of the latest unanswered request for each file.
    requests: RefCell<BTreeMap<Inode, u64>>,
    saved: Cell<u64>,
    changed: Notify,
}

struct Claim {
    session: Rc<Session>,
    tokens: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct MappingClaims {
    claims: HashMap<Inode, Claim>,
    sessions: HashMap<(ShardId, u64), Rc<Session>>,
    /// Newest first. A late attempt of their call would leave a claim for which no client answers.
    released_tokens: VecDeque<u64>,
    pruned_at: Duration,
}

impl NamespaceService {
    pub async fn serve_claim(
        &self,
        shard: ShardId,
        user: &User,
        MappingClaim { inode, claimant, token, lease_holder, action }: MappingClaim,
    ) -> Result<Option<ClaimSession>, Failure<StoreError>> {
        if action == ClaimAction::Release {
            self.release_claim(inode, claimant, token);
            // After a change of leader, the client must go on to the new one.
            self.store.reads.read(shard, |_| Ok(())).await?;
            return Ok(None);
        }
        // A claimant whose last process has exited releases the claim before it answers. A client that restores its
        // claims answers nobody meanwhile, so it must not wait.
        if action == ClaimAction::Acquire {
            let _ = self.wait_for_claimant(inode, Some(claimant)).await;
        }
        let read = self
            .store
            .reads
            .read(shard, |view| Ok((load_handle_target(inode, OPENED_NOW, view)?, FileLocks::load(inode, view)?)));
        let (target, locks) = read.await?;
        match target {
            Some(file) => user.check_handle_access(inode, file.get_ownership(), AccessMask::READ_WRITE)?,
            // No other client can acquire the claim on a purged file.
            None if action == ClaimAction::Restore => {}
            None => return Err(Error::StaleInode.into()),
        }
        let session = self.open_session(shard, claimant)?;
        let is_free = match self.find_claimant(inode) {
            Some(holder) => holder.id == session.id,
            None => {
                let is_restoring = self.get_time() < session.leading_since + RESTORATION_TIME;
                action == ClaimAction::Restore || !is_restoring || locks.is_empty()
            }
        };
        let is_released = self.mapping_claims.borrow().released_tokens.contains(&token);
        if !is_free || is_released || !self.insert_claim(inode, &session, token) {
            return Ok(None);
        }
        self.store.reads.recall_key(shard, get_inode_key(inode).lease, lease_holder).await?;
        Ok(Some(session.id))
    }

    /// Claims the file of `response`. `None` if there is none on `shard`, or after an error, which must not fail a create.
    pub async fn serve_ticket(
        &self,
        shard: ShardId,
        user: &User,
        ticket: ClaimTicket,
        response: &Response,
    ) -> Option<Option<ClaimSession>> {
        let (Response::Reply(Reply::File(file)) | Response::Leased(Ok(Reply::File(file)), _)) = response else {
            return None;
        };
        if file.attributes.kind != FileKind::Regular || self.state.shards.get_home_shard(file.attributes.inode) != shard
        {
            return None;
        }
        self.serve_claim(shard, user, ticket.to_claim(file.attributes.inode)).await.ok()
    }

    pub async fn watch_claims(
        &self,
        ClaimWatch { shard, claimant, saved, may_wait }: ClaimWatch,
    ) -> Result<ClaimRequests, Failure<StoreError>> {
        self.store.reads.read(shard, |_| Ok(())).await?;
        let session = self.open_session(shard, claimant)?;
        session.saved.update(|previous| previous.max(saved));
        session.requests.borrow_mut().retain(|_, timestamp| *timestamp > saved);
        session.changed.notify_waiters();
        let deadline = self.get_time() + if may_wait { CLAIM_WATCH_TIME } else { Duration::ZERO };
        while session.requests.borrow().is_empty() && self.wait_for_change(&session, deadline).await {}
        let requests = session.requests.borrow();
        let timestamp = requests.values().copied().max().unwrap_or(saved);
        Ok(ClaimRequests { session: session.id, inodes: requests.keys().copied().collect(), timestamp })
    }

    /// Renews the session of `claimant`, or starts one.
    fn open_session(&self, shard: ShardId, claimant: Claimant) -> Result<Rc<Session>, StoreError> {
        let leading_since = self.store.shards.get_leadership_start(shard).ok_or(StoreError::Aborted)?;
        let (now, table) = (self.get_time(), &mut *self.mapping_claims.borrow_mut());
        if now > table.pruned_at + LOCK_LEASE {
            table.claims.retain(|_, claim| self.is_valid(&claim.session));
            table.sessions.retain(|_, session| self.is_valid(session));
            table.pruned_at = now;
        }
        if let Some(session) = table.sessions.get(&(shard, claimant.0)).filter(|session| self.is_valid(session)) {
            session.heard_at.set(now);
            return Ok(session.clone());
        } else if table.sessions.len() >= MAX_ENTRY_COUNT {
            return Err(StoreError::Aborted);
        }
        let session = Rc::new(Session {
            id: ClaimSession(self.store.router.runtime.generate_random()),
            shard,
            claimant,
            leading_since,
            heard_at: Cell::new(now),
            requests: RefCell::default(),
            saved: Cell::new(0),
            changed: Notify::new(),
        });
        table.sessions.insert((shard, claimant.0), session.clone());
        Ok(session)
    }

    /// Replaces a claim of any other session. Returns `false` at a limit.
    fn insert_claim(&self, inode: Inode, session: &Rc<Session>, token: u64) -> bool {
        let claims = &mut self.mapping_claims.borrow_mut().claims;
        let is_full = claims.len() >= MAX_ENTRY_COUNT;
        match claims.get_mut(&inode).filter(|claim| claim.session.id == session.id) {
            Some(claim) if claim.tokens.contains(&token) => {}
            Some(claim) if claim.tokens.len() >= MAX_TOKEN_COUNT => return false,
            Some(claim) => claim.tokens.push(token),
            None if is_full => return false,
            None => drop(claims.insert(inode, Claim { session: session.clone(), tokens: vec![token] })),
        }
        true
    }

    fn release_claim(&self, inode: Inode, claimant: Claimant, token: u64) {
        let MappingClaims { claims, released_tokens, .. } = &mut *self.mapping_claims.borrow_mut();
        released_tokens.truncate(MAX_RELEASED_TOKEN_COUNT - 1);
        released_tokens.push_front(token);
        let Some(claim) = claims.get_mut(&inode).filter(|claim| claim.session.claimant == claimant) else { return };
        claim.tokens.retain(|other| *other != token);
        if claim.tokens.is_empty() {
            claim.session.requests.borrow_mut().remove(&inode);
            claim.session.changed.notify_waiters();
            claims.remove(&inode);
        }
    }

    /// Delays a read of a file that another client has claimed. A refresh follows such a read, and holds a lock that the
    /// claimant can be waiting for.
    pub async fn wait_for_mapped_writes(&self, request: &Request) -> Result<(), Error> {
        match request.call {
            Call::Open { inode, .. } | Call::GetAttributes { inode, .. }
                if self.is_claimed_by_other(inode, request.claimant) =>
            {
                Box::pin(self.wait_for_claimant(inode, request.claimant)).await
            }
            _ => Ok(()),
        }
    }

    /// Whether `call` is a commit to a file that a client other than `writer` has claimed.
    pub fn changes_claimed_file(&self, writer: Option<Claimant>, call: &Call) -> bool {
        match call {
            Call::Commit(commit) => self.is_claimed_by_other(commit.inode, writer),
            Call::CommitGroup(commits) => {
                commits.iter().any(|(_, commit)| self.is_claimed_by_other(commit.inode, writer))
            }
            _ => false,
        }
    }

    fn is_claimed_by_other(&self, inode: Inode, client: Option<Claimant>) -> bool {
        self.find_claimant(inode).is_some_and(|session| Some(session.claimant) != client)
    }

    /// Removes from `response` what would let `reader` use a file that another client has claimed without such a read.
    pub fn hide_claimed_files(&self, reader: Option<Claimant>, response: &mut Response) {
        let is_claimed = |inode| self.is_claimed_by_other(inode, reader);
        if let Response::Reply(Reply::Entry(entry)) | Response::Leased(Ok(Reply::Entry(entry)), _) = response {
            entry.attributes.take_if(|attributes| is_claimed(attributes.inode));
        }
        if let Response::Leased(_, values) = response {
            values.retain(
                |value| !matches!(value, LeasedValue::Inode { attributes, .. } if is_claimed(attributes.inode)),
            );
        }
    }

    /// Succeeds once the claimant has answered, or its claim has ended.
    pub async fn wait_for_claimant(&self, inode: Inode, reader: Option<Claimant>) -> Result<(), Error> {
        let Some(session) = self.find_claimant(inode).filter(|session| Some(session.claimant) != reader) else {
            return Ok(());
        };
        let (request, start) = (self.store.router.clock.generate_timestamp(), self.get_time());
        session.requests.borrow_mut().insert(inode, request);
        session.changed.notify_waiters();
        while session.saved.get() < request && session.requests.borrow().contains_key(&inode) {
            if !self
                .wait_for_change(&session, (start + LOCK_LEASE).min(session.heard_at.get() + CLAIM_SILENCE_TIME))
                .await
            {
                return Err(Error::ClaimantSilent);
            }
        }
        Ok(())
    }

    /// Returns `false` if `deadline` has already passed.
    async fn wait_for_change(&self, session: &Session, deadline: Duration) -> bool {
        let timeout = deadline.saturating_sub(self.get_time());
        if !timeout.is_zero() {
            let _ = self.store.router.runtime.run_with_timeout(timeout, session.changed.notified()).await;
        }
        !timeout.is_zero()
    }

    fn find_claimant(&self, inode: Inode) -> Option<Rc<Session>> {
        Some(self.mapping_claims.borrow().claims.get(&inode)?.session.clone()).filter(|session| self.is_valid(session))
    }

    fn is_valid(&self, session: &Session) -> bool {
        self.store.shards.get_leadership_start(session.shard) == Some(session.leading_since)
            && self.state.pauses.get_running_time(session.heard_at.get()..self.get_time()) < LOCK_LEASE
    }

    fn get_time(&self) -> Duration {
        self.store.router.runtime.get_monotonic_time()
    }
}
