//! Gives the names of a lost file to a new inode, whose content the open handles of the lost one must not read.
//!
//! As in a log rotation, the lost inode keeps a name meanwhile, so whatever a user saves to it stays reachable.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pandofs_client::{AttributeChanges, Attributes, Error, FileKind, Inode, NamespaceError, expect_reply};
use pandofs_protocol::{Call, DisplacedVersion, Location, NewContent, Rename, XattrMode};

use crate::AdminClient;
use crate::displacements::ignore_inaccessible;
use crate::incomplete_files::{IncompleteFile, join_path};
use crate::lost_files::{LostFile, append_suffix};

const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a call that has resolved a name before its transfer is expected to take.
const CALL_IN_FLIGHT_TIME: Duration = Duration::from_secs(1);

/// Extended attributes by name.
type XattrMap = BTreeMap<Bytes, Bytes>;

/// A lost file whose names belong to its replacement.
pub(crate) struct Transfer {
    pub file: IncompleteFile,
    pub former_mode: u16,
    pub former_xattrs: XattrMap,
    /// Those of `file` at its report, which can be from an earlier round.
    pub reported_attributes: Attributes,
    pub replacement: Inode,
    /// The group with which `replacement` was created.
    pub replacement_gid: Option<u32>,
    pub replacement_name: Vec<u8>,
    /// As it was reported.
    pub lost_file: LostFile,
}

impl Transfer {
    /// The changes that `restored` takes over from the lost inode, which has the attributes `current`. A new group or new
    /// owner bits apply only if one user owns both inodes, and no save has given the lost one other content.
    fn derive_changes(&self, current: &Attributes, restored: &Attributes) -> AttributeChanges {
        let reported = &self.reported_attributes;
        let mut mode = if current.mode == self.former_mode { restored.mode } else { restored.mode & current.mode };
        let mut gid = None;
        if current.version == reported.version && reported.uid == restored.uid && current.uid == restored.uid {
            mode |= current.mode & !reported.mode & 0o700;
            // A `chgrp` of the replacement is the later call.
            gid = (current.gid != reported.gid && Some(restored.gid) == self.replacement_gid).then_some(current.gid);
        }
        AttributeChanges { mode: (mode != restored.mode).then_some(mode), gid, ..AttributeChanges::default() }
    }
}

impl IncompleteFile {
    /// The only link of this inode after [`AdminClient::transfer_links`]. The temporary names of a transfer are beside it, and
    /// stay there if a user moves the file before the transfer has ended.
    pub(crate) fn get_lost_link(&self) -> Location {
        let suffix = self.get_lost_suffix();
        let existing = self.list_locations().into_iter().find(|link| link.name.ends_with(suffix.as_bytes()));
        existing.unwrap_or_else(|| Location::new(self.parent, append_suffix(&self.name, &suffix)))
    }

    fn get_lost_suffix(&self) -> String {
        format!(".lost-{}", self.inode)
    }

    fn has_only_lost_link(&self) -> bool {
        let lost = self.get_lost_link();
        self.list_locations().iter().all(|link| *link == lost)
    }

    /// The temporary names for replacements.
    fn list_replacement_names(&self) -> impl Iterator<Item = Vec<u8>> {
        (1u32..).map(|serial| self.derive_name(&format!("restored-{serial}")))
    }

    /// It is the same after an interrupted transfer.
    fn derive_name(&self, label: &str) -> Vec<u8> {
        let name = self.get_lost_link().name;
        append_suffix(&name[..name.len() - self.get_lost_suffix().len()], &format!(".{label}-{}", self.inode))
    }
}

impl AdminClient {
    /// Whether a client of this site has `inode` open.
    pub(crate) async fn has_open_handles(&self, inode: Inode) -> Result<bool, Error> {
        loop {
            match expect_reply!(self.send_call(Call::CheckHandles { inode }).await?, Handles)? {
                Some(is_open) => return Ok(is_open),
                None => self.get_runtime().sleep(LEASE_POLL_INTERVAL).await,
            }
        }
    }

    /// Returns its inode and name. Reuses that of an interrupted run, unless a user has changed it.
    pub(crate) async fn create_replacement(
        &self,
        file: &IncompleteFile,
        version: &DisplacedVersion,
        ownership: AttributeChanges,
    ) -> Result<(Inode, Vec<u8>), Error> {
        self.save_copy(file.get_lost_link().parent, file.list_replacement_names(), version, ownership).await
    }

    /// Gives `replacement` the extended attributes and the names of `file`, as long as that has the version, owner, group and
    /// mode of `expected`. After a failure, the next call continues. Returns the extended attributes that it has copied.
    pub(crate) async fn transfer_links(
        &self,
        file: &IncompleteFile,
        expected: &Attributes,
        replacement: Inode,
    ) -> Result<XattrMap, Error> {
        let (inode, lost) = (file.inode, file.get_lost_link());
        let (parent, temporary_name) = (lost.parent, file.derive_name(&format!("link-{replacement}")));
        self.ensure_link(inode, parent, &lost.name).await?;
        let mut xattrs = XattrMap::new();
        for link in file.list_locations().iter().filter(|&link| *link != lost) {
            let current = self.lookup(parent, &lost.name).await?;
            if is_changed(&current, expected) {
                return Err(NamespaceError::FileChanged.into());
            }
            xattrs = self.copy_xattrs(inode, replacement, None).await?;
            let name = self.find_visible_name(inode, link, &[]).await?;
            self.ensure_link(replacement, parent, &temporary_name).await?;
            let rename = Rename::new((parent, &temporary_name), (link.parent, &name));
            if let Err(error) = self.rename_entry(Rename { unchanged_target: Some(current.into()), ..rename }).await {
                self.remove_file(parent, &temporary_name).await?;
                return Err(error);
            }
        }
        if self.get_attributes(inode).await?.link_count > 1 {
            return Err(NamespaceError::FileChanged.into());
        }
        Ok(xattrs)
    }

    /// Removes the temporary names of a failed transfer if a user has changed or deleted `file`, which may then need no replacement.
    pub(crate) async fn cancel_transfer(
        &self,
        file: &IncompleteFile,
        expected: &Attributes,
        replacement_name: &[u8],
    ) -> Result<(), Error> {
        let lost = file.get_lost_link();
        let current = ignore_inaccessible(self.get_attributes(file.inode).await)?.filter(|each| each.link_count > 0);
        let has_lost_link = ignore_inaccessible(self.lookup_entry(lost.parent, &lost.name).await)?
            .is_some_and(|each| each.inode == file.inode);
        let had_name = !file.has_only_lost_link();
        let is_deleted = current
            .is_none_or(|each| had_name && has_lost_link && each.link_count == 1 && !is_changed(&each, expected));
        if !is_deleted && current.is_some_and(|each| !is_changed(&each, expected)) {
            return Ok(());
        }
        let copy = self.lookup(lost.parent, replacement_name).await?;
        if copy.link_count == 1 {
            self.remove_unchanged_file(lost.parent, replacement_name, copy.into()).await?;
            if let Some(current) = current.filter(|_| has_lost_link)
                && (current.link_count > 1 || is_deleted && !self.has_open_handles(file.inode).await?)
            {
                self.remove_unchanged_file(lost.parent, &lost.name, current.into()).await?;
            }
        }
        Ok(())
    }

    /// Returns the extended attributes of `source`. With `base`, it skips those of `target` that have changed from that.
    async fn copy_xattrs(&self, source: Inode, target: Inode, base: Option<&XattrMap>) -> Result<XattrMap, Error> {
        let (expected, current) = (self.load_xattrs(source).await?, self.load_xattrs(target).await?);
        let base = base.unwrap_or(&current);
        // Removals come first, because the space for extended attributes is limited.
        for name in current.keys().filter(|name| !expected.contains_key(*name)).chain(expected.keys()) {
            match expected.get(name) {
                value if value == base.get(name) || current.get(name) != base.get(name) => {}
                Some(value) => self.set_xattr(target, name, value.clone(), XattrMode::CreateOrReplace).await?,
                None => self.remove_xattr(target, name).await?,
            }
        }
        Ok(expected)
    }

    async fn load_xattrs(&self, inode: Inode) -> Result<XattrMap, Error> {
        let mut xattrs = XattrMap::new();
        for name in self.list_xattrs(inode).await? {
            xattrs.insert(name.clone(), self.get_xattr(inode, &name).await?);
        }
        Ok(xattrs)
    }

    /// Whether an interrupted run has replaced `file`, which has one link.
    pub(crate) async fn has_transferred_links(&self, file: &IncompleteFile) -> Result<bool, Error> {
        Ok(file.name == file.get_lost_link().name && !self.list_linked_replacements(file).await?.is_empty())
    }

    pub(crate) async fn get_lost_path(&self, file: &IncompleteFile) -> Result<Bytes, Error> {
        let lost = file.get_lost_link();
        Ok(join_path(&self.get_path(lost.parent).await?, &lost.name))
    }

    /// A call that has resolved a name before the transfer still reaches the lost inode. The replacement gets
    /// [the changes](Transfer::derive_changes) of such a `chmod` or `chgrp`, and `report` gets the path of such a save.
    pub(crate) async fn finish_transfer(&self, transfer: Transfer, report: impl FnOnce(LostFile)) -> Result<(), Error> {
        self.get_runtime().sleep(CALL_IN_FLIGHT_TIME).await;
        let (current, replacement) = (self.get_attributes(transfer.file.inode).await?, transfer.replacement);
        if (current.mode != transfer.former_mode || is_changed(&current, &transfer.reported_attributes))
            && let Some(restored) = ignore_inaccessible(self.get_attributes(replacement).await)?
        {
            let changes = transfer.derive_changes(&current, &restored);
            if changes.mode.is_some() || changes.gid.is_some() {
                self.send_attribute_changes(replacement, changes).await?;
            }
        }
        let has_lost_version = current.version == Some(transfer.file.version);
        if has_lost_version {
            match self.copy_xattrs(current.inode, replacement, Some(&transfer.former_xattrs)).await {
                // A user has since deleted the replacement, or changed its extended attributes.
                Ok(_) | Err(Error::Namespace(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if has_lost_version && current.link_count > 1 {
            // The next round transfers the new link.
            return Err(NamespaceError::FileChanged.into());
        }
        let Transfer { mut file, replacement_name, lost_file, .. } = transfer;
        let (had_name, lost) = (!file.has_only_lost_link(), file.get_lost_link());
        // `mv DIRECTORY/*` moves the temporary names too.
        let location = ignore_inaccessible(self.locate_file(file.inode).await)?.filter(|each| !each.is_deleted);
        let mut parents = vec![lost.parent];
        if let Some(location) = location.filter(|each| each.name == lost.name && each.parent != lost.parent) {
            parents.push(location.parent);
            (file.parent, file.name, file.other_links) = (location.parent, location.name, Vec::new());
        }
        let is_reported = lost_file.handle_path.is_some();
        if self.finish_replacement(&file, is_reported).await? && !is_reported {
            report(LostFile { handle_path: Some(self.get_lost_path(&file).await?), ..lost_file });
        }
        // The temporary name is left if a user has deleted the restored file.
        for parent in parents.into_iter().filter(|_| had_name) {
            let copy = ignore_inaccessible(self.lookup(parent, &replacement_name).await)?;
            if let Some(copy) = copy.filter(|copy| copy.inode == replacement) {
                self.remove_unchanged_file(parent, &replacement_name, copy.into()).await?;
            }
        }
        Ok(())
    }

    /// Empties `file`, and removes the names that are no longer needed. `was_open` has been reported. Returns whether the
    /// lost link stays.
    pub(crate) async fn finish_replacement(&self, file: &IncompleteFile, was_open: bool) -> Result<bool, Error> {
        let lost = file.get_lost_link();
        for name in self.list_linked_replacements(file).await?.iter().rev() {
            self.remove_file(lost.parent, name).await?;
        }
        match self.overwrite_version(file.inode, file.version, Some(NewContent::EMPTY)).await? {
            Some(emptied) if !was_open && !self.has_open_handles(file.inode).await? => {
                match self.remove_unchanged_file(lost.parent, &lost.name, emptied.into()).await {
                    Err(Error::Namespace(NamespaceError::FileChanged)) => Ok(true),
                    result => result.map(|()| false),
                }
            }
            _ => Ok(ignore_inaccessible(self.lookup_entry(lost.parent, &lost.name).await)?.is_some()),
        }
    }

    /// The temporary names of the replacements of `file` that have another name.
    async fn list_linked_replacements(&self, file: &IncompleteFile) -> Result<Vec<Vec<u8>>, Error> {
        let (mut names, parent) = (Vec::new(), file.get_lost_link().parent);
        for name in file.list_replacement_names() {
            let Some(attributes) = ignore_inaccessible(self.lookup(parent, &name).await)? else { break };
            names.extend((attributes.kind == FileKind::Regular && attributes.link_count > 1).then_some(name));
        }
        Ok(names)
    }

    async fn ensure_link(&self, inode: Inode, parent: Inode, name: &[u8]) -> Result<(), Error> {
        if ignore_inaccessible(self.lookup_entry(parent, name).await)?.is_none_or(|entry| entry.inode != inode) {
            self.create_link(inode, parent, name).await?;
        }
        Ok(())
    }
}

/// Unlike a [`pandofs_protocol::ChangeToken`], it disregards links, which a transfer changes itself.
fn is_changed(current: &Attributes, expected: &Attributes) -> bool {
    let get_state = |each: &Attributes| (each.inode, each.version, each.uid, each.gid, each.mode);
    get_state(current) != get_state(expected)
}
