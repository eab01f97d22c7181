//! The [claims](pandofs_protocol::MappingClaim) on files that may be mapped for writing.
//!
//! They live only in the memory of the home shard's leader, so opening a file writes no log. Claimants restore theirs at
//! a new leader. Until they can have done so, it gives no claim on a file that another client has locked.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use pandofs_protocol::cache::{LeasedValue, get_inode_key};
use pandofs_protocol::{
    AccessMask, CLAIM_SILENCE_TIME, CLAIM_WATCH_TIME, Call, ClaimAction, ClaimOutcome, Claimant, Error, Inode,
    LOCK_LEASE, MappingClaim, Reply, Request, Response,
};
use pandofs_runtime::HashMap;
use pandofs_store::StoreError;
use pandofs_transport::ShardId;
use tokio::sync::Notify;

use crate::file_locks::FileLocks;
use crate::permissions::User;
use crate::revival::HandleTarget;
use crate::service::{Failure, NamespaceService};

/// For each metadata loop of a node. Further claims are refused.
const MAX_CLAIM_COUNT: usize = 1 << 18;
const MAX_TOKEN_COUNT: usize = 64;
/// The time in which a claimant finds a new leader.
const RESTORATION_TIME: Duration = Duration::from_secs(3);

struct Claim {
    claimant: Claimant,
    tokens: RefCell<Vec<u64>>,
    /// The start of the leadership under which it was given.
    leading_since: Duration,
    /// Is in the future while a watch waits.
    heard_at: Cell<Duration>,
    requested: Cell<u64>,
    saved: Cell<u64>,
    changed: Notify,
}

#[derive(Default)]
pub(crate) struct MappingClaims {
    claims: HashMap<Inode, Rc<Claim>>,
    pruned_at: Duration,
}

impl NamespaceService {
    pub async fn serve_claim(
        &self,
        shard: ShardId,
        user: &User,
        request: MappingClaim,
    ) -> Result<ClaimOutcome, Failure<StoreError>> {
        let MappingClaim { inode, claimant, token, .. } = request;
        let own = self.find_claim(shard, inode).filter(|claim| claim.claimant == claimant);
        match (request.action, own.filter(|claim| claim.tokens.borrow().contains(&token))) {
            (ClaimAction::Release, own) => {
                if let Some(claim) = own {
                    claim.tokens.borrow_mut().retain(|other| *other != token);
                    if claim.tokens.borrow().is_empty() {
                        self.mapping_claims.borrow_mut().claims.remove(&inode);
                    }
                    claim.changed.notify_waiters();
                }
                Ok(ClaimOutcome::NotHeld)
            }
            (ClaimAction::Watch { saved, may_wait }, Some(claim)) => {
                claim.saved.update(|previous| previous.max(saved));
                claim.changed.notify_waiters();
                let is_idle = || claim.requested.get() <= saved && claim.tokens.borrow().contains(&token);
                let deadline = self.get_time() + if may_wait { CLAIM_WATCH_TIME } else { Duration::ZERO };
                claim.heard_at.set(deadline);
                while is_idle() && self.wait_for_change(&claim, deadline).await {}
                claim.heard_at.set(self.get_time());
                claim.changed.notify_waiters();
                let is_held = claim.tokens.borrow().contains(&token);
                Ok(if is_held {
                    ClaimOutcome::Held { requested: claim.requested.get() }
                } else {
                    ClaimOutcome::NotHeld
                })
            }
            _ => self.acquire_claim(shard, user, request).await,
        }
    }

    async fn acquire_claim(
        &self,
        shard: ShardId,
        user: &User,
        MappingClaim { inode, claimant, token, lease_holder, action }: MappingClaim,
    ) -> Result<ClaimOutcome, Failure<StoreError>> {
        // A claimant whose last process has exited releases the claim before it answers.
        self.wait_for_claimant(shard, inode, Some(claimant)).await;
        let read = self.store.reads.read(shard, |view| {
            Ok((HandleTarget::load(inode, view)?, FileLocks::load(inode, |lock, key| view.get(lock, key))?))
        });
        let (target, locks) = read.await?;
        user.check_handle_access(target.ok_or(Error::StaleInode)?.file.get_ownership(), AccessMask::READ_WRITE)?;
        let (now, leading_since) =
            (self.get_time(), self.store.shards.get_leadership_start(shard).ok_or(StoreError::Aborted)?);
        let claim = match self.find_claim(shard, inode) {
            Some(claim) => Some(claim).filter(|claim| claim.claimant == claimant),
            None if action == ClaimAction::Acquire && now < leading_since + RESTORATION_TIME && !locks.is_empty() => {
                None
            }
            None => self.insert_claim(inode, claimant, leading_since),
        };
        let Some(claim) = claim.filter(|claim| claim.tokens.borrow().len() < MAX_TOKEN_COUNT) else {
            return Ok(ClaimOutcome::NotHeld);
        };
        claim.tokens.borrow_mut().push(token);
        self.store.reads.recall_key(shard, get_inode_key(inode).lease, lease_holder).await?;
        claim.heard_at.update(|time| time.max(self.get_time()));
        Ok(ClaimOutcome::Held { requested: claim.requested.get() })
    }

    fn insert_claim(&self, inode: Inode, claimant: Claimant, leading_since: Duration) -> Option<Rc<Claim>> {
        let (now, table) = (self.get_time(), &mut *self.mapping_claims.borrow_mut());
        if now > table.pruned_at + LOCK_LEASE {
            table.claims.retain(|_, claim| now < claim.heard_at.get() + LOCK_LEASE);
            table.pruned_at = now;
        }
        (table.claims.len() < MAX_CLAIM_COUNT).then(|| {
            let claim = Rc::new(Claim {
                claimant,
                tokens: RefCell::default(),
                leading_since,
                heard_at: Cell::new(now),
                requested: Cell::new(0),
                saved: Cell::new(0),
                changed: Notify::new(),
            });
            table.claims.insert(inode, claim.clone());
            claim
        })
    }

    /// Delays a read of a file that another client has claimed.
    pub async fn wait_for_mapped_writes(&self, shard: ShardId, request: &Request) {
        if let Call::Open { inode, .. } | Call::GetAttributes { inode, .. } = request.call
            && self.find_claim(shard, inode).is_some()
        {
            Box::pin(self.wait_for_claimant(shard, inode, request.claimant)).await;
        }
    }

    /// Removes from `response` what would let `reader` use a file that another client has claimed without such a read.
    pub fn hide_claimed_files(&self, shard: ShardId, reader: Option<Claimant>, response: &mut Response) {
        let is_claimed = |inode| self.find_claim(shard, inode).is_some_and(|claim| Some(claim.claimant) != reader);
        if let Response::Reply(Reply::Entry(entry)) | Response::Leased(Ok(Reply::Entry(entry)), _) = response {
            entry.attributes.take_if(|attributes| is_claimed(attributes.inode));
        }
        if let Response::Leased(_, values) = response {
            values.retain(
                |value| !matches!(value, LeasedValue::Inode { attributes, .. } if is_claimed(attributes.inode)),
            );
        }
    }

    async fn wait_for_claimant(&self, shard: ShardId, inode: Inode, reader: Option<Claimant>) {
        let Some(claim) = self.find_claim(shard, inode).filter(|claim| Some(claim.claimant) != reader) else { return };
        let (request, end) = (self.store.router.clock.generate_timestamp(), self.get_time() + LOCK_LEASE);
        claim.requested.set(request);
        claim.changed.notify_waiters();
        while claim.saved.get() < request && !claim.tokens.borrow().is_empty() {
            if !self.wait_for_change(&claim, end.min(claim.heard_at.get() + CLAIM_SILENCE_TIME)).await {
                return;
            }
        }
    }

    /// Returns `false` if `deadline` has already passed.
    async fn wait_for_change(&self, claim: &Claim, deadline: Duration) -> bool {
        let timeout = deadline.saturating_sub(self.get_time());
        if !timeout.is_zero() {
            let _ = self.store.router.runtime.run_with_timeout(timeout, claim.changed.notified()).await;
        }
        !timeout.is_zero()
    }

    fn find_claim(&self, shard: ShardId, inode: Inode) -> Option<Rc<Claim>> {
        let claim = self.mapping_claims.borrow().claims.get(&inode)?.clone();
        let is_valid = self.store.shards.get_leadership_start(shard) == Some(claim.leading_since)
            && self.get_time() < claim.heard_at.get() + LOCK_LEASE;
        is_valid.then_some(claim)
    }

    fn get_time(&self) -> Duration {
        self.store.router.runtime.get_monotonic_time()
    }
}
