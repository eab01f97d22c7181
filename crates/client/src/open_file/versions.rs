//! Moves a buffer to the versions that other clients have committed.
//!
//! A *branch* is a version and those that this site has written on it, each on the previous one. A buffer with writers follows
//! only its branch, so that it never blends in the bytes of another site. Any other follows the visible version.

use std::rc::Rc;
use std::time::Duration;

use pandofs_chunks::Manifest;
use pandofs_protocol::{AccessLevel, BranchTip, FileGrant, OpenFile};
use pandofs_runtime::probe;

use super::acquisition::Caller;
use super::buffer::{Activity, Buffer};
use super::state::{AccessEvent, Linkage, MovedVersion, Mover};
use crate::{Attributes, Error, VersionId};

/// How a new base relates to the old one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BaseChange {
    /// No writer leaves its branch.
    Successor,
    /// It is the version of another site.
    Move,
    /// It is the tip of the branch of this former version.
    Restoration(VersionId),
}

impl Buffer {
    /// Like [`Self::fetch_version`], but the future may be dropped.
    pub fn start_refresh(
        self: &Rc<Self>,
        caller: &Caller,
        mover: Option<Mover>,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let (buffer, caller, activity) = (self.clone(), caller.clone(), self.start_activity(Activity::Other));
        self.client.run_detached(async move {
            let _activity = activity;
            buffer.fetch_version(&caller, AccessLevel::Committed, mover).await
        })
    }

    /// Moves to the current version, and obtains `level`, which is below a delegation. With a `mover`, the buffer leaves its
    /// branch if another site has overwritten that, and its handles permit it.
    pub async fn fetch_version(
        self: &Rc<Self>,
        caller: &Caller,
        level: AccessLevel,
        mover: Option<Mover>,
    ) -> Result<(), Error> {
        loop {
            self.check_not_fenced()?;
            let (request, change_count) = (self.create_request(caller, level), self.base_change_count.get());
            let result = caller.wait_for_grant(request, || true).await.inspect_err(|&error| self.observe_error(error));
            let (grant, sent_at) = result?.ok_or(Error::UnexpectedReply)?;
            // The first writable handle has chosen the branch since the request.
            let has_new_branch = request.file.base.is_none() && self.lock_state().has_writers();
            if !has_new_branch && self.adopt_versions(&grant, change_count, mover).await? {
                return self.accept_grant(&FileGrant { delegation: None, level, ..grant }, sent_at);
            }
            // A commit or a grant has overtaken the reply, and so has told the current version.
            if !has_new_branch && mover.is_none() && self.get_epoch().is_some() {
                return Ok(());
            }
        }
    }

    /// Returns `false`, without effect, if the base has changed since `change_count`, at which `grant` was requested.
    pub async fn adopt_versions(
        self: &Rc<Self>,
        grant: &FileGrant,
        change_count: u64,
        mover: Option<Mover>,
    ) -> Result<bool, Error> {
        let is_outdated = || self.base_change_count.get() != change_count;
        let Some(visible) = &grant.visible else { return Ok(!is_outdated()) };
        let mut suspension = None;
        if self.select_version(visible, &grant.tip, mover).is_some() {
            // The version can be that of the running commit.
            self.wait_until(|| !self.is_committing.get() || is_outdated()).await;
            if !is_outdated() {
                suspension = Some(self.suspend_and_drop_pages().await);
                self.wait_until(|| !self.is_committing.get() || is_outdated()).await;
            }
        }
        self.check_not_fenced()?;
        if is_outdated() {
            return Ok(false);
        }
        self.follow_inode(visible.attributes);
        // The pages can have had stores, which are edits now.
        if let Some((target, change)) = self.select_version(visible, &grant.tip, mover) {
            self.replace_base(target, change)?;
            if change == BaseChange::Move && mover == Some(Mover::ReadOnlyHandle) {
                self.lock_state().handles.keep_former_versions_readable();
            }
        } else if matches!(grant.tip, BranchTip::Base { is_overwritten: true }) {
            self.lock_state().record_overwritten_base();
        }
        self.lock_state().observe_visible_version(visible.attributes);
        self.register_unlinked_writer();
        *self.shared.lease_end.lock() = Duration::ZERO;
        drop(suspension);
        Ok(true)
    }

    /// The version that must replace the base, if any.
    fn select_version<'a>(
        &self,
        visible: &'a OpenFile,
        tip: &'a BranchTip,
        mover: Option<Mover>,
    ) -> Option<(&'a OpenFile, BaseChange)> {
        let state = self.lock_state();
        let may_move = !state.is_dirty() && mover.is_some_and(|mover| state.handles.permit_move(mover));
        let selection = match tip {
            _ if state.is_pinned() || state.is_dirty() && state.get_linkage() == Linkage::Private => None,
            BranchTip::Visible => Some((visible, BaseChange::Successor)),
            _ if !state.has_writers() => Some((visible, BaseChange::Successor)),
            BranchTip::Concurrent(file) => Some((&**file, BaseChange::Successor)),
            BranchTip::Base { is_overwritten } => (*is_overwritten && may_move && visible.attributes.link_count > 0)
                .then_some((visible, BaseChange::Move)),
        };
        selection.filter(|(file, _)| file.content.version != state.get_base_version())
    }

    /// The buffer must have no pages and no running commit.
    pub fn replace_base(self: &Rc<Self>, target: &OpenFile, change: BaseChange) -> Result<(), Error> {
        let decoded = Manifest::decode(target.content.manifest.clone()).map_err(Error::from);
        let (manifest, old_size) = (decoded.inspect_err(|&error| self.fence_handles(error))?, self.editor.get_size());
        if self.is_savable() {
            // Another writer has evicted this buffer, and has committed. Only appends keep their meaning on its version.
            self.lose_delegation();
            if !self.editor.has_only_appends() || self.has_edits_in_base.get() {
                self.fence_and_save_copy();
            }
            self.check_not_fenced()?;
            probe!("client.appends_moved_after_eviction");
        }
        if change != BaseChange::Successor {
            self.record_former_base(target);
        }
        let mut state = self.lock_state();
        let source = MovedVersion { version: state.get_base_version(), size: old_size };
        self.editor.rebase(manifest);
        self.trust_local_chunks(&target.content);
        state.replace_base(Attributes { version: Some(target.content.version), ..target.attributes });
        state.access.handle_event(AccessEvent::DelegationDoubted, self.get_time());
        let moved = MovedVersion { version: target.content.version, size: target.attributes.size };
        match change {
            BaseChange::Successor => {}
            BaseChange::Move => state.handles.record_move(source, moved, None),
            BaseChange::Restoration(version) => state.handles.record_move(source, moved, Some(version)),
        }
        drop(state);
        self.prune_former_bases();
        self.record_base_change();
        self.list_caches().iter().for_each(|cache| cache.record_replacement(old_size, self.editor.get_size()));
        self.expire_attributes();
        Ok(())
    }

    /// Outdates the replies to all earlier requests for the file.
    pub fn record_base_change(&self) {
        self.base_change_count.update(|count| count + 1);
        self.client.shared.version_changes.record_change(self.get_inode());
    }
}
