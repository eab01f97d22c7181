//! Holds the [claim](MappingClaim) on a file that may be mapped for writing, and saves its pages for other clients' reads.

use std::cell::Cell;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use pandofs_protocol::{Call, ClaimAction, ClaimOutcome, Claimant, MappingClaim};

use crate::dependencies::Trigger;
use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::{Client, Error, File};

/// Most files are closed before this, and cost no watch.
const WATCH_DELAY: Duration = Duration::from_millis(20);
/// The interval of renewals while pages are saved, and of attempts after an error.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(200);

/// Shared by the handles of one state, and released with the last.
pub(crate) struct HeldClaim {
    client: Client,
    request: MappingClaim,
    is_lost: Cell<bool>,
}

impl Drop for HeldClaim {
    fn drop(&mut self) {
        let (client, request) = (self.client.clone(), self.request);
        self.client.get_runtime().spawn(async move {
            let _ = client.send_claim(request, ClaimAction::Release).await;
        });
    }
}

impl File {
    /// Returns whether this handle may be mapped shared and writable, which the handles of one client of a site may be at
    /// a time. Other clients then see the pages that [`crate::PageCache::wait_for_write_back`] delivers.
    pub async fn claim_mapping(&mut self) -> Result<bool, Error> {
        self.claim = self.state.claim.borrow().upgrade().filter(|claim| !claim.is_lost.get());
        if self.claim.is_some() {
            return Ok(true);
        }
        let (client, runtime) = (self.client.clone(), self.client.get_runtime());
        let request = MappingClaim {
            inode: self.state.get_inode(),
            claimant: *client.shared.claimant.get_or_init(|| Claimant(runtime.generate_random())),
            token: runtime.generate_random(),
            lease_holder: None,
            action: ClaimAction::Acquire,
        };
        // An attempt can have been granted without a reply, so the claim is released after an error too.
        let claim = Rc::new(HeldClaim { client: client.clone(), request, is_lost: Cell::new(false) });
        if client.send_claim(request, ClaimAction::Acquire).await? == ClaimOutcome::NotHeld {
            return Ok(false);
        }
        runtime.spawn(client.watch_claim(Rc::downgrade(&claim), Rc::downgrade(&self.state), request));
        self.state.claim.replace(Rc::downgrade(&claim));
        self.claim = Some(claim);
        Ok(true)
    }

    /// Fences a mapped file that another client may have mapped too.
    pub(crate) fn check_claim(&self) {
        if self.claim.as_ref().is_some_and(|claim| claim.is_lost.get()) {
            self.state.fence_handles();
        }
    }
}

impl Client {
    async fn send_claim(&self, request: MappingClaim, action: ClaimAction) -> Result<ClaimOutcome, Error> {
        let lease_holder = self.shared.connection.cache.get().map(|cache| cache.get_holder());
        expect_reply!(
            self.send_call(Call::ClaimMapping(MappingClaim { lease_holder, action, ..request })).await?,
            Claim
        )
    }

    async fn watch_claim(self, claim: Weak<HeldClaim>, state: Weak<FileState>, request: MappingClaim) {
        let (runtime, mut saved) = (self.get_runtime(), 0);
        runtime.sleep(WATCH_DELAY).await;
        let watch = async |saved, may_wait| {
            let outcome = self.send_claim(request, ClaimAction::Watch { saved, may_wait }).await;
            // The watch has restored the claim if the release has overtaken it.
            if claim.strong_count() == 0 && outcome != Ok(ClaimOutcome::NotHeld) {
                let _ = self.send_claim(request, ClaimAction::Release).await;
            }
            outcome
        };
        while claim.strong_count() > 0 {
            match watch(saved, true).await {
                Ok(ClaimOutcome::Held { requested }) if requested > saved => {
                    let mut save = pin!(self.save_mapped_pages(&state));
                    while runtime.run_with_timeout(RENEWAL_INTERVAL, &mut save).await.is_err() {
                        // A commit must keep running meanwhile.
                        let client = self.clone();
                        let action = ClaimAction::Watch { saved, may_wait: false };
                        if let Some(claim) = claim.upgrade() {
                            runtime.spawn(async move { drop((client.send_claim(request, action).await, claim)) });
                        }
                    }
                    saved = requested;
                }
                Ok(ClaimOutcome::Held { .. }) => {}
                Ok(ClaimOutcome::NotHeld) => {
                    let Some((claim, state)) = claim.upgrade().zip(state.upgrade()) else { return };
                    claim.is_lost.set(true);
                    if state.pages.has_been_mapped.get() {
                        tracing::warn!(inode = ?request.inode, "another mount has claimed a file that is mapped here");
                        state.fence_handles();
                    }
                    return;
                }
                Err(error) if error.is_not_found() => return,
                Err(_) => runtime.sleep(RENEWAL_INTERVAL).await,
            }
        }
    }

    async fn save_mapped_pages(&self, state: &Weak<FileState>) {
        for cache in state.upgrade().map(|state| state.pages.list_caches()).unwrap_or_default() {
            cache.wait_for_write_back().await;
        }
        if let Some(state) = state.upgrade().filter(|state| state.pages.has_unsaved_write_back())
            && let Err(error) = self.commit_edits(&state, Trigger::Edit).await
        {
            tracing::warn!(inode = ?state.get_inode(), %error, "cannot save the pages of a mapping");
        }
    }
}
