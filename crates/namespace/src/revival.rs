//! Leads the open handles of a file that another site deleted to the one new inode that a writer here has given it.
//!
//! The new inode has the home shard of the deleted one, where a `Revival` row links them. Its record lists all its
//! predecessors, so their rows outlast their own records, and are deleted with that of the last inode.
//!
//! A call that was concurrent with the delete can make the old inode visible again. The two are then separate files: only
//! the handles from before the revival continue in the new one.

use pandofs_crdt::{FileUpdate, Inode};
use pandofs_protocol::{Error, FileReference, VersionId};
use pandofs_runtime::probe;
use pandofs_store::Interrupt;
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use crate::file::{File, RowSource, load_partial_record};
use crate::lineage::Lineage;
use crate::locks::get_file_lock;
use crate::rows::{RowKey, decode_stored};
use crate::service::Failure;

/// The `opened_at` of a call without a handle from an earlier time.
pub(crate) const OPENED_NOW: u64 = u64::MAX;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Revival {
    pub inode: Inode,
    /// The version of the deleted file from which the first version of `inode` was derived.
    pub base: VersionId,
    pub timestamp: u64,
}

/// Oldest first.
pub(crate) fn list_revivals<S: RowSource>(inode: Inode, source: &mut S) -> Result<Vec<Revival>, S::Error> {
    let rows = source.scan_rows(get_file_lock(inode), &RowKey::Revival { inode, successor: None }.encode_inline())?;
    let mut revivals = Vec::from_iter(rows.iter().map(|(_, value)| decode_stored::<Revival>(value)));
    revivals.sort_by_key(|revival| revival.timestamp);
    Ok(revivals)
}

/// The file on which the calls of a handle act that has opened `inode` at the timestamp `opened_at`.
pub(crate) fn load_handle_target<S: RowSource>(
    mut inode: Inode,
    opened_at: u64,
    source: &mut S,
) -> Result<Option<File>, S::Error> {
    loop {
        let file = File::load(inode, source)?;
        let linked_at = match file.as_ref().map(|file| &file.record) {
            Some(record) if record.tombstones.is_empty() => return Ok(file),
            // A handle that was opened after the delete has found its name before it.
            Some(record) if record.is_deleted() => opened_at.min(record.changed_at.saturating_sub(1)),
            _ => opened_at,
        };
        let revivals = list_revivals(inode, source)?;
        let Some(next) = revivals.iter().find(|revival| revival.timestamp > linked_at) else { return Ok(file) };
        probe!("namespace.revival_followed");
        inode = next.inode;
    }
}

/// What a call tells of its handle.
#[derive(Clone, Copy)]
pub(crate) struct Handle {
    pub site: SiteId,
    pub inode: Inode,
    pub opened_at: u64,
    /// Set for a writer.
    pub base: Option<VersionId>,
}

impl Handle {
    pub fn from_reference(site: SiteId, FileReference { inode, opened_at, base, .. }: FileReference) -> Self {
        Self { site, inode, opened_at, base }
    }

    /// The inode of [`Self::find_file`], or else that of the handle.
    pub fn find_inode<S: RowSource>(self, source: &mut S) -> Result<Inode, S::Error> {
        Ok(self.find_file(source)?.map_or(self.inode, |file| file.inode))
    }

    /// Like [`load_handle_target`]. A writer also continues in the conflict copy that has outlived its file with its version.
    /// `None` after a purge, and for a conflict copy that has lost its name.
    pub fn find_file<S: RowSource>(self, source: &mut S) -> Result<Option<File>, S::Error> {
        match load_handle_target(self.inode, self.opened_at, source)? {
            Some(file) if file.record.is_deleted() => Ok(self.find_kept_copy(&file, source)?.or(Some(file))),
            file => Ok(file),
        }
    }

    pub fn load_file(self, source: &mut impl RowSource<Error = Interrupt>) -> Result<File, Failure<Interrupt>> {
        let file = self.find_file(source)?.ok_or(Error::StaleInode)?;
        let is_newer = file.inode == self.inode && !file.record.is_deleted() && file.record.changed_at > self.opened_at;
        if is_newer { Err(Error::InodeReused.into()) } else { Ok(file) }
    }

    /// The pinned copy of the `deleted` file whose first version is the base or descends from it, after a local unlink.
    fn find_kept_copy<S: RowSource>(self, deleted: &File, source: &mut S) -> Result<Option<File>, S::Error> {
        let copies = deleted.record.attributes.ownership.get_detached_copies();
        let Some(base) = self.base.filter(|_| !copies.is_empty()) else { return Ok(None) };
        if !deleted.load_location(self.site, source)?.is_local_unlink {
            return Ok(None);
        }
        let copy = select_kept_copy(deleted.inode, copies, (self.site, base), &[], source)?;
        copy.map_or(Ok(None), |copy| load_handle_target(copy, self.opened_at, source))
    }
}

/// The one of the detached `copies` of the file `deleted` in which a writer of `site` on `base` continues. `updates` are the
/// records that the running transaction changes.
pub(crate) fn select_kept_copy<S: RowSource>(
    deleted: Inode,
    copies: &[Inode],
    (site, base): (SiteId, VersionId),
    updates: &[FileUpdate],
    source: &mut S,
) -> Result<Option<Inode>, S::Error> {
    let (lineage, mut candidates) = (Lineage::load(deleted, site, source)?, Vec::new());
    // All reads start before the first error is returned, so that a transaction needs one round trip.
    let records = Vec::from_iter(copies.iter().map(|&copy| match updates.iter().find(|update| update.inode == copy) {
        Some(update) => Ok(Some(update.after.clone())),
        None => load_partial_record(copy, source),
    }));
    for (&copy, record) in copies.iter().zip(records) {
        if let Some(record) = record?
            && let Some(&version) = record.materialized.first()
            && (version == base || lineage.is_descendant(version, base))
        {
            candidates.push((!record.is_deleted(), version, copy));
        }
    }
    Ok(candidates.into_iter().max().map(|(.., copy)| copy))
}

/// For a call that would otherwise act on the deleted record of `file`, although its handles continue in another inode.
pub(crate) fn check_not_revived(
    file: &File,
    source: &mut impl RowSource<Error = Interrupt>,
) -> Result<(), Failure<Interrupt>> {
    let is_revived = file.record.is_deleted()
        && load_handle_target(file.inode, OPENED_NOW, source)?.is_some_and(|target| target.inode != file.inode);
    if is_revived {
        Err(Error::AlreadyRevived.into())
    } else if file.record.is_replaced() {
        // The kernel then resolves the path of the call again.
        Err(Error::StaleInode.into())
    } else {
        Ok(())
    }
}
