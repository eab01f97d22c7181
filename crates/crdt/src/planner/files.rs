//! The operations that a draft emits on files.

use super::draft::{Draft, NO_PARENTS, TouchedParents};
use super::reader::PlanResult;
use super::{PlanError, View};
use crate::{
    AttributeUpdate, Change, Claim, Content, Entry, FileChange, FileRecord, FileTime, Inode, LinkId, Location,
    PinTarget, RecordPart, Timestamp, Tombstone, Version,
};

impl<V: View> Draft<'_, '_, V> {
    pub fn write_file(
        &mut self,
        inode: Inode,
        base: Option<Timestamp>,
        content: &Content,
        mtime: FileTime,
        copy_inode: Inode,
    ) -> PlanResult<(), V> {
        let record = &*self.load_file_part(inode, RecordPart::Overwrite(content))?;
        let head = record.get_head_version().ok_or(PlanError::Inconsistent(inode))?;
        let base = base.map_or(Some(head), |base| record.get_version(base));
        let observed = list_versions(record, |version| {
            let is_hidden = version.is_released && !head.is_released;
            is_hidden || version.copy_inode.is_none() || base.is_some_and(|base| base.content == version.content)
        });
        let observed_unlinks = record.tombstones.iter().map(|tombstone| tombstone.removed_at).collect();
        let change = FileChange::Write { observed, observed_unlinks, content: content.clone(), mtime, copy_inode };
        self.emit_operation(inode, NO_PARENTS, Change::File(change))
    }

    pub fn set_file_attributes(&mut self, inode: Inode, update: &AttributeUpdate) -> PlanResult<(), V> {
        let record = self.load_file(inode)?;
        let version = record.get_head_version().ok_or(PlanError::Inconsistent(inode))?.timestamp;
        let update = update.clone().observe_ownership(&record.attributes.ownership);
        self.emit_operation(inode, NO_PARENTS, Change::File(FileChange::SetAttributes { update, version }))
    }

    pub fn link_file(&mut self, inode: Inode, target: &Location) -> PlanResult<(), V> {
        let link_id = LinkId::Derived { timestamp: self.get_next_timestamp(), inode };
        let change = FileChange::Link { observed: Vec::new(), link_id, location: target.clone() };
        self.emit_operation(inode, [Some(target.parent), None], Change::File(change))
    }

    /// A rename over `replaced` takes a link id derived from it. The target name then survives a newer concurrent rename
    /// of the source, and the same rename at two sites still yields one link.
    pub fn move_file(
        &mut self,
        claim: &Claim,
        target: &Location,
        replaced: Option<&Claim>,
        parents: TouchedParents,
    ) -> PlanResult<(), V> {
        let unused_id = LinkId::Derived { timestamp: self.get_next_timestamp(), inode: claim.inode };
        let derived_id = replaced.map(|claim| LinkId::Derived { timestamp: claim.timestamp, inode: claim.inode });
        if let Some(link_id) = derived_id {
            self.load_file_part(claim.inode, RecordPart::Link(link_id))?;
        }
        let record = self.load_file_part(claim.inode, RecordPart::Link(claim.link_id))?;
        let link_id = match derived_id {
            None => claim.link_id,
            Some(link_id) if record.links.iter().any(|link| link.link_id == link_id) => unused_id,
            Some(link_id) => link_id,
        };
        let change =
            FileChange::Link { observed: list_placements(record, claim.link_id), link_id, location: target.clone() };
        self.emit_operation(claim.inode, parents, Change::File(change))
    }

    pub fn unlink_file(&mut self, claim: &Claim, parents: TouchedParents) -> PlanResult<(), V> {
        let removed_at = self.get_next_timestamp();
        self.load_file_part(claim.inode, RecordPart::Versions)?;
        let record = self.load_file_part(claim.inode, RecordPart::Link(claim.link_id))?;
        let link = record.links.iter().rfind(|link| link.link_id == claim.link_id);
        let link = link.ok_or(PlanError::Inconsistent(claim.inode))?.clone();
        let tombstone = Tombstone { removed_at, link, observed_versions: list_newest_versions(record) };
        let observed = list_placements(record, claim.link_id);
        let is_last_link = observed.len() == record.links.len();
        self.emit_operation(
            claim.inode,
            parents,
            Change::File(FileChange::Unlink { observed, tombstone, is_last_link }),
        )
    }

    /// Concurrent pins of one revived file or conflict copy name the same placement, so they create one link.
    pub fn pin_file(&mut self, entry: &Entry) -> PlanResult<(), V> {
        let Claim { inode, link_id, timestamp, is_revived, copy_of, .. } = entry.claim;
        let (placement, target) = if let Some(owner) = copy_of {
            (timestamp, self.detach_copy(owner, timestamp)?)
        } else if is_revived {
            let tombstone = self.load_file(inode)?.tombstones.last().ok_or(PlanError::Inconsistent(inode))?;
            (tombstone.removed_at, PinTarget::Revived)
        } else {
            self.load_file_part(inode, RecordPart::Link(link_id))?;
            (timestamp, PinTarget::Link)
        };
        let change = FileChange::Pin { placement, link_id, location: entry.get_location(), target };
        self.emit_operation(inode, NO_PARENTS, Change::File(change))
    }

    /// Removes from `owner` the losing `version` and its duplicates. A hidden duplicate that is newer than the head
    /// stays: another site can show it as the head, and detach this site's head.
    fn detach_copy(&mut self, owner: Inode, version: Timestamp) -> PlanResult<PinTarget, V> {
        let record = &*self.load_file_part(owner, RecordPart::Versions)?;
        let (head, loser) =
            record.get_head_version().zip(record.get_version(version)).ok_or(PlanError::Inconsistent(owner))?;
        let observed =
            list_versions(record, |other| other.content == loser.content && other.timestamp < head.timestamp);
        let source = record.create_copy_source(loser);
        self.emit_operation(owner, NO_PARENTS, Change::File(FileChange::DetachVersions { observed }))?;
        Ok(PinTarget::Copy(Box::new(source)))
    }
}

fn list_placements(record: &FileRecord, link_id: LinkId) -> Vec<Timestamp> {
    record.links.iter().filter(|link| link.link_id == link_id).map(|link| link.timestamp).collect()
}

/// The newest version of each site.
fn list_newest_versions(record: &FileRecord) -> Vec<Timestamp> {
    let mut newest: Vec<Timestamp> = Vec::new();
    for version in &record.versions {
        newest.retain(|older| older.origin != version.timestamp.origin);
        newest.push(version.timestamp);
    }
    newest
}

fn list_versions(record: &FileRecord, is_included: impl Fn(&Version) -> bool) -> Vec<Timestamp> {
    record.versions.iter().filter(|version| is_included(version)).map(|version| version.timestamp).collect()
}
