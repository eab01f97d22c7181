//! Narrows, fills and finishes the directories of a copy.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use pandofs_client::{Error, NamespaceError};
use pandofs_protocol::{
    AccessHistory, AttributeChanges, Call, Inode, NewEntry, Ownership, TimeUpdate, XattrMode, mode_bits,
};

use super::files::have_equal_contents;
use super::{ExistingNames, Target, TargetDirectory, TreeCopy};
use crate::admin_client::ignore_inaccessible;
use crate::snapshots::access::{Guards, excludes_both_groups, revokes_search, widens_access};
use crate::snapshots::tree::{FILE_CONCURRENCY, TreeFile};

/// The mode bits that the owner needs to fill a directory.
const OWNER_ACCESS: u16 = 0o700;
const KEPT_ACCESS_MESSAGE: &str = "the directory does not get the owner, group and mode of its source, which would expose files that the source lacks";
const OPEN_DIRECTORY_MESSAGE: &str = "the directory is open to users who cannot read its source, and only its owner or root can \
    narrow it; nothing was copied into it";
const OTHER_OWNER_MESSAGE: &str = "the directory has files that its source lacks, and an owner who may have no access to the \
    source; nothing was copied into it. Move it aside, or delete those files";
const OTHER_GROUP_MESSAGE: &str = "the directory has files that its source lacks, and another group than its source; nothing was \
    copied into it. Move it aside, delete those files, or give it the group of its source";

pub(super) struct FilledDirectory {
    target: Target,
    directory: Rc<TargetDirectory>,
    /// For a directory that has existed, its ownership after the narrowing.
    narrowed: Option<Ownership>,
}

/// A directory that can get the entries of its source.
struct PreparedDirectory {
    inode: Inode,
    children: BTreeMap<Bytes, TreeFile>,
    narrowed: Option<Ownership>,
}

impl TreeCopy<'_> {
    pub(super) async fn fill_directory(&self, mut target: Target) {
        // A rename can have moved the copy into its source.
        if target.source.get_live_inode().is_some_and(|inode| self.state.borrow().top_inode == Some(inode)) {
            return self.record_refusal(target, NamespaceError::MoveIntoDescendant.into());
        }
        let (mut exposure, mut was_open) = (target.parent.exposure.clone(), false);
        let prepare = async {
            let sources = self.client.list_children(&target.source).await?;
            let later_ownerships = self.fetch_later_ownerships(sources.values()).await?;
            let history = self.fetch_access_history(&target).await?;
            if history.is_moved {
                exposure = exposure.to_moved(Guards::new(self.client.get_credentials().uid));
            }
            let (guards, children) = self.select_guards(&mut target, &sources, &exposure.bypassed_barriers).await?;
            if let Some(existing) = target.existing.as_ref().filter(|existing| existing.is_directory()) {
                let guard = (!history.is_narrowed).then(|| existing.attributes.get_ownership());
                was_open = exposure.bypasses_barrier(guard, target.source.attributes.get_ownership());
            }
            Ok((self.prepare_directory(&target, &guards, children).await?, sources, later_ownerships, guards))
        };
        let (PreparedDirectory { inode, mut children, narrowed }, sources, later_ownerships, guards) =
            match prepare.await {
                Ok((Ok(prepared), sources, later_ownerships, guards)) => (prepared, sources, later_ownerships, guards),
                Ok((Err(cause), ..)) => return self.record_kept_target(&target, cause.into()),
                Err(error) => return self.record_refusal(target, error),
            };
        self.change_state(|state| state.top_inode = state.top_inode.or(Some(inode)));
        let source_ownership = target.source.attributes.get_ownership();
        let mut has_new_owner = target.parent.has_new_owner;
        if let Some((existing, narrowed)) = target.existing.as_ref().zip(narrowed) {
            has_new_owner |= narrowed.uid != existing.attributes.uid;
            was_open |= revokes_search(existing.attributes.get_ownership(), narrowed);
        }
        let directory = Rc::new(TargetDirectory {
            parent: Some(target.parent.clone()),
            name: target.name.clone(),
            inode,
            guards: guards.with_guard(source_ownership),
            exposure: exposure.enter_directory(source_ownership, was_open),
            has_new_owner,
            has_other_files: Cell::new(false),
        });
        let create_target = |(name, source)| {
            let existing = if self.existing_names == ExistingNames::Keep { None } else { children.remove(&name) };
            let mut target = Target { parent: directory.clone(), name, source, existing };
            self.restrict_to_live(&mut target, &later_ownerships);
            target
        };
        let targets = sources.into_iter().map(create_target).collect();
        self.run_concurrently(children, FILE_CONCURRENCY, async |child| self.remove_other(&directory, child).await)
            .await;
        self.copy_entries(targets).await;
        let depth = directory.list_ancestors().count();
        self.change_state(|state| {
            state.filled.entry(depth).or_default().push(FilledDirectory { target, directory, narrowed })
        });
    }

    /// That of the existing directory. It has no change unless the source is private and in a snapshot.
    async fn fetch_access_history(
        &self,
        Target { parent, source, existing, .. }: &Target,
    ) -> Result<AccessHistory, Error> {
        let is_needed = parent.exposure.needs_history(source.attributes.get_ownership());
        match existing
            .as_ref()
            .filter(|existing| is_needed && existing.is_directory())
            .zip(source.get_snapshot_reference())
        {
            Some((existing, source)) => {
                self.client.fetch_access_history(existing.attributes.inode, source.timestamp).await
            }
            None => Ok(AccessHistory::default()),
        }
    }

    /// The directories above do not protect an existing directory from a user whom they have admitted, since that user can have
    /// it open. So it is restricted, unless the copy discloses nothing through it. In that case, this also returns its children.
    async fn select_guards(
        &self,
        target: &mut Target,
        sources: &BTreeMap<Bytes, TreeFile>,
        bypassed_barriers: &[Ownership],
    ) -> Result<(Guards, Option<BTreeMap<Bytes, TreeFile>>), Error> {
        let parent = target.parent.clone();
        let is_exposed = |existing: &&TreeFile| existing.is_directory() && !bypassed_barriers.is_empty();
        let Some(existing) = target.existing.as_ref().filter(is_exposed) else {
            return Ok((parent.guards.clone(), None));
        };
        if !widens_access(existing.attributes.get_ownership(), target.source.attributes.get_ownership())
            && let Some(children) = ignore_inaccessible(self.client.list_children(existing).await)?
            && sources.iter().all(|(name, source)| children.get(name).is_some_and(|child| is_disclosed(source, child)))
        {
            return Ok((parent.guards.clone(), Some(children)));
        }
        let no_guards = Guards::new(self.client.get_credentials().uid);
        self.restrict_source(target, &no_guards, bypassed_barriers);
        Ok((no_guards, None))
    }

    /// The inner error tells why the directory cannot keep the entries of its source private. `children` are those of the existing
    /// directory, if they have been listed.
    async fn prepare_directory(
        &self,
        target: &Target,
        guards: &Guards,
        children: Option<BTreeMap<Bytes, TreeFile>>,
    ) -> Result<Result<PreparedDirectory, &'static str>, Error> {
        let Some(existing) = target.existing.as_ref().filter(|existing| existing.is_directory()) else {
            let inode = self.place_entry(target, NewEntry::Directory { mode: OWNER_ACCESS }).await?;
            return Ok(Ok(PreparedDirectory { inode, children: BTreeMap::new(), narrowed: None }));
        };
        let (inode, current, credentials) =
            (existing.attributes.inode, existing.attributes.get_ownership(), self.client.get_credentials());
        let source_ownership = target.source.attributes.get_ownership();
        let narrowed = guards.narrow_directory(current, source_ownership);
        let new_uid = Some(narrowed.uid).filter(|&uid| uid != current.uid);
        // With other files, the directory would stay narrowed, and so closed to its users.
        let conflict_message = if new_uid.is_some() && !target.parent.has_new_owner {
            Some(OTHER_OWNER_MESSAGE)
        } else {
            excludes_both_groups(current, narrowed, source_ownership).then_some(OTHER_GROUP_MESSAGE)
        };
        if narrowed != current && !credentials.has_owner_rights(current.uid) {
            return Ok(Err(OPEN_DIRECTORY_MESSAGE));
        } else if let Some(message) = conflict_message
            && !self.deletes_others()
            && self.has_other_names(&target.source, existing).await?
        {
            return Ok(Err(message));
        }
        let needs_owner_access = current.uid == credentials.uid && !credentials.is_root();
        let mode = narrowed.mode as u16 | if needs_owner_access { OWNER_ACCESS } else { 0 };
        if new_uid.is_some() || mode != existing.attributes.mode {
            let changes = AttributeChanges { uid: new_uid, mode: Some(mode), ..AttributeChanges::default() };
            self.client.send_attribute_changes(inode, changes).await?;
        }
        let children = match children {
            Some(children) => children,
            None => self.client.list_children(existing).await?,
        };
        Ok(Ok(PreparedDirectory { inode, children, narrowed: Some(narrowed) }))
    }

    /// Whether the directory `existing` has a name at any depth that the directory `source` lacks.
    async fn has_other_names(&self, source: &TreeFile, existing: &TreeFile) -> Result<bool, Error> {
        let mut pending = vec![(source.clone(), existing.clone())];
        while let Some((source, existing)) = pending.pop() {
            let mut sources =
                if source.is_directory() { self.client.list_children(&source).await? } else { BTreeMap::new() };
            for (name, child) in self.client.list_children(&existing).await? {
                let Some(source) = sources.remove(&name) else { return Ok(true) };
                pending.extend(child.is_directory().then_some((source, child)));
            }
        }
        Ok(false)
    }

    /// Handles a name in `directory` that the source lacks.
    async fn remove_other(&self, directory: &TargetDirectory, (name, file): (Bytes, TreeFile)) {
        if self.deletes_others() {
            self.change_state(|state| state.has_freed_space = true);
            match self.client.remove_trees(directory.inode, [(name.clone(), file)], &self.deleted_count).await {
                Ok(()) => return,
                Err(error) => self.record_failure(directory, &name, self.describe_error(error)),
            }
        }
        directory.record_other_file();
    }

    /// Gives the directory the attributes of its source.
    pub(super) async fn finish_directory(&self, FilledDirectory { target, directory, narrowed }: FilledDirectory) {
        let mut ownership = target.source.attributes.get_ownership();
        if let Some((existing, narrowed)) = target.existing.as_ref().zip(narrowed) {
            if !self.client.get_credentials().can_change_ids(narrowed, Some(ownership.uid), None) {
                ownership.uid = narrowed.uid;
                ownership.mode &= !u32::from(mode_bits::SET_UID & !existing.attributes.mode);
            }
            if directory.has_other_files.get() && widens_access(existing.attributes.get_ownership(), ownership) {
                ownership = narrowed;
                let Ownership { uid, gid, mode } = to_plain_ownership(narrowed);
                let cause =
                    format!("{KEPT_ACCESS_MESSAGE}; it has the owner {uid}, the group {gid} and the mode {mode:o}");
                // A clone only adds entries to its target, so it is complete.
                match self.existing_names {
                    ExistingNames::Keep => self.record_restriction(&target),
                    _ => self.record_failure(&target.parent, &target.name, cause),
                }
            }
        }
        if let Err(error) = self.copy_directory_attributes(&target.source, directory.inode, ownership).await {
            self.record_failure(&target.parent, &target.name, self.describe_error(error));
        }
    }

    async fn copy_directory_attributes(
        &self,
        source: &TreeFile,
        inode: Inode,
        ownership: Ownership,
    ) -> Result<(), Error> {
        let current = self.client.read_live_file(inode).await?;
        let has_new_ownership = to_plain_ownership(ownership) != to_plain_ownership(current.attributes.get_ownership());
        let xattr_result = self.copy_xattrs(source, &current).await;
        let mtime =
            (source.attributes.mtime != current.attributes.mtime).then_some(TimeUpdate::At(source.attributes.mtime));
        if has_new_ownership {
            self.set_ownership(&current, ownership, mtime).await?;
        } else if mtime.is_some() && self.client.get_credentials().has_owner_rights(current.attributes.uid) {
            // Only its owner can set the mtime of a directory, which any writer changes.
            self.client
                .send_attribute_changes(inode, AttributeChanges { mtime, ..AttributeChanges::default() })
                .await?;
        }
        xattr_result
    }

    async fn copy_xattrs(&self, source: &TreeFile, current: &TreeFile) -> Result<(), Error> {
        let inode = current.attributes.inode;
        let Some(((_, xattrs), (_, old_xattrs))) = source.contents.as_ref().zip(current.contents.as_ref()) else {
            return Ok(());
        };
        for (name, _) in old_xattrs.iter().filter(|(name, _)| xattrs.iter().all(|(kept, _)| kept != name)) {
            self.client.send_call(Call::RemoveXattr { inode, name: name.clone() }).await?;
        }
        for (name, value) in xattrs.iter().filter(|xattr| !old_xattrs.contains(xattr)).cloned() {
            self.client.send_call(Call::SetXattr { inode, name, value, mode: XattrMode::CreateOrReplace }).await?;
        }
        Ok(())
    }

    /// Gives `file` as much of `ownership` as the user may, and `mtime`, in one call.
    pub(super) async fn set_ownership(
        &self,
        file: &TreeFile,
        ownership: Ownership,
        mtime: Option<TimeUpdate>,
    ) -> Result<(), Error> {
        for changes in AttributeChanges::list_preserving_changes(ownership, file.attributes.kind) {
            match self.client.send_attribute_changes(file.attributes.inode, AttributeChanges { mtime, ..changes }).await
            {
                Err(Error::Namespace(NamespaceError::NotPermitted)) => {}
                result => return result.map(drop),
            }
        }
        Err(NamespaceError::NotPermitted.into())
    }
}

/// Whether `existing` already shows its users all that a copy of `source` would. The entries of a directory are not compared.
pub(super) fn is_disclosed(source: &TreeFile, existing: &TreeFile) -> bool {
    source.is_directory() && existing.is_directory()
        || have_equal_contents(source, existing)
            && source.attributes.get_ownership() == existing.attributes.get_ownership()
}

/// Without the mark of a tag.
fn to_plain_ownership(ownership: Ownership) -> Ownership {
    Ownership { mode: ownership.mode & u32::from(mode_bits::ALL), ..ownership }
}
