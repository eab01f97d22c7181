//! The operations of [`Call::ReplaceFile`](super::Call::ReplaceFile).

use super::draft::{Draft, NO_PARENTS};
use super::reader::{PlanResult, Reader};
use super::{PlanError, View};
use crate::{
    AssignmentKind, AttributeUpdate, Change, Content, Entry, FileChange, FileKind, FileRecord, Inode, LinkId,
    Ownership, RecordPart, Timestamp,
};

#[derive(Clone, Debug)]
pub struct FileReplacement {
    pub inode: Inode,
    /// Those of the links that a partial record of `inode` lacks.
    pub unloaded_link_ids: Vec<LinkId>,
    /// An unused inode, reserved for the conflict copy of the empty version of `inode`.
    pub copy_inode: Inode,
    pub new_inode: Inode,
    pub ownership: Ownership,
    pub content: Content,
}

impl FileRecord {
    /// Whether a [`FileReplacement`] has deleted the file. No other call writes a version and removes a link.
    pub fn is_replaced(&self) -> bool {
        let get_transaction = |timestamp: Timestamp| (timestamp.time, timestamp.origin);
        let written_in = self.get_head_version().map(|head| get_transaction(head.timestamp));
        self.is_deleted() && self.tombstones.iter().any(|each| Some(get_transaction(each.removed_at)) == written_in)
    }
}

impl FileReplacement {
    /// The entry of each link of the file. That of its first link is the last.
    pub(super) fn read_entries<V: View>(&self, reader: &mut Reader<'_, V>) -> PlanResult<Vec<Entry>, V> {
        reader.declare_absent_file(self.new_inode)?;
        for &link_id in &self.unloaded_link_ids {
            reader.read_file_part(self.inode, RecordPart::Link(link_id))?;
        }
        let Some(record) = reader.read_file(self.inode)? else {
            return Ok(Vec::from_iter(reader.find_unplaced_entry(self.inode)?));
        };
        let claims = record.list_claims(self.inode).into_iter().rev().filter(|claim| claim.inode == self.inode);
        // All reads start before the first error is returned, so that a view can fetch them in one round trip.
        Vec::from_iter(claims.map(|claim| reader.find_entry(&claim))).into_iter().collect()
    }
}

impl<V: View> Draft<'_, '_, V> {
    pub fn replace_file<'e>(
        &mut self,
        replacement: &FileReplacement,
        mut entries: impl DoubleEndedIterator<Item = &'e Entry> + Clone,
    ) -> PlanResult<(), V> {
        let &FileReplacement { inode, copy_inode, new_inode, ownership, ref content, .. } = replacement;
        self.write_file(inode, None, &Content::default(), self.context.wall_time, copy_inode)?;
        entries.clone().try_for_each(|entry| self.unlink_file(&entry.claim, NO_PARENTS, false))?;
        self.vacated_name = None;
        let location = entries.next_back().ok_or(PlanError::NotFound)?.get_location();
        let (parents, content) = ([Some(location.parent), None], content.clone());
        let change = FileChange::Create {
            kind: FileKind::Regular,
            device_number: 0,
            ownership,
            location,
            content,
            fileset: Default::default(),
        };
        self.emit_operation(new_inode, parents, Change::File(change))?;
        entries.rev().try_for_each(|entry| self.link_file(new_inode, &entry.get_location()))?;
        self.forward_access_changes(inode, new_inode, ownership)
    }

    /// Makes a concurrent change of the access of `inode` race the assignment of `ownership` to `new_inode`, as it does for a detached
    /// conflict copy. That is omitted for another owner, over whose content the owner of `inode` has no rights.
    fn forward_access_changes(&mut self, inode: Inode, new_inode: Inode, ownership: Ownership) -> PlanResult<(), V> {
        let previous = self.load_file(inode)?.attributes.ownership.clone();
        if previous.get_value().uid != ownership.uid {
            return Ok(());
        }
        let detachment = FileChange::DetachCopy { observed: Vec::new(), copy: new_inode };
        self.emit_operation(inode, NO_PARENTS, Change::File(detachment))?;
        if previous.is_assigned() {
            let inheritance = FileChange::InheritAccess(previous.to_inherited_calls());
            self.emit_operation(new_inode, NO_PARENTS, Change::File(inheritance))?;
        }
        let record = self.load_file(new_inode)?;
        let version = record.get_head_version().ok_or(PlanError::Inconsistent(new_inode))?.timestamp;
        let register = &record.attributes.ownership;
        let observed = register.observe_assignments(AssignmentKind::FileCall, previous.get_value(), ownership);
        let update =
            AttributeUpdate { ownership: Some(ownership), observed_ownership: Some(observed), ..Default::default() };
        self.emit_operation(new_inode, NO_PARENTS, Change::File(FileChange::SetAttributes { update, version }))
    }
}
