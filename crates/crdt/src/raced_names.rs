//! Keeps a write that has raced the rename of a save with a backup, if the call that reuses the name does not race it.
//!
//! The site of the rename remembers the race, so that its own reuse of the name leaves the write unobserved. Any other site can reuse the
//! name too. So the writer's site remembers the [`RacedName`], and publishes the replacement itself once another file has that name.

use pandofs_types::SiteId;

use crate::file::list_newest_timestamps;
use crate::{
    FileChange, FileKind, FileRecord, Inode, Link, OperationContext, RacedName, Timestamp, Tombstone, Version,
};

impl FileRecord {
    /// Call it before the merge of `change`, which has `timestamp` and `context`, at `site`.
    pub fn find_raced_name(
        &self,
        site: SiteId,
        timestamp: Timestamp,
        change: &FileChange,
        context: Option<&OperationContext>,
    ) -> Option<RacedName> {
        let (FileChange::Link { observed, .. } | FileChange::Unlink { observed, .. }) = change else { return None };
        let head = self.get_head_version().filter(|head| head.timestamp.origin == site && head.copy_inode.is_some())?;
        let has_raced = match change {
            // A link that the writer had is no backup.
            FileChange::Unlink { tombstone, .. } => {
                let mut remaining =
                    self.links.iter().map(|link| link.timestamp).filter(|each| !observed.contains(each));
                !tombstone.has_observed(head.timestamp)
                    && remaining.any(|each| each.origin != site && !head.follows_placement(each))
            }
            _ => !context?.has_observed(timestamp, head.timestamp),
        };
        let link = self.links.iter().rfind(|link| observed.contains(&link.timestamp));
        let link = link.filter(|_| has_raced && self.kind == FileKind::Regular)?;
        Some(RacedName { location: link.location.clone(), vacated_at: timestamp })
    }

    /// Whether the head version is a write of `site` that has raced the loss of `name`, and has got no further link for that.
    pub fn needs_replacement(&self, inode: Inode, site: SiteId, name: &RacedName) -> bool {
        self.create_raced_replacement(inode, site, name, Timestamp { time: u64::MAX, ..name.vacated_at }).is_some()
    }

    pub(crate) fn create_raced_replacement(
        &self,
        inode: Inode,
        site: SiteId,
        name: &RacedName,
        removed_at: Timestamp,
    ) -> Option<Tombstone> {
        let head = self.get_head_version().filter(|head| head.timestamp.origin == site && !head.is_released())?;
        let link = Link { location: name.location.clone(), ..self.links.first()?.clone() };
        let others = self.versions.iter().map(|version| version.timestamp).filter(|each| each.origin != site);
        let tombstone = Tombstone { removed_at, link, observed_versions: list_newest_timestamps(others) }
            .into_replacement(inode, name.vacated_at);
        (!self.has_replacement_for(head) && head.is_concurrent_with(&tombstone)).then_some(tombstone)
    }

    pub(crate) fn has_replacement_for(&self, version: &Version) -> bool {
        self.tombstones.iter().any(|each| each.is_replacement() && version.is_concurrent_with(each))
    }

    /// Whether the remote `change` is a write that has raced a rename or link of the file by `site`, which can have made a backup.
    pub fn is_write_to_vacated_name(
        &self,
        site: SiteId,
        change: &FileChange,
        context: Option<&OperationContext>,
    ) -> bool {
        let FileChange::Write { observed_unlinks, .. } = change else { return false };
        let is_raced = |call: Timestamp| {
            let is_observed = context.is_some_and(|context| call.time <= context.merged.get(site))
                || observed_unlinks.iter().any(|each| each.origin == site && *each >= call);
            call.origin == site && !is_observed
        };
        let is_created = |timestamp| self.versions.iter().any(|version| version.timestamp == timestamp);
        self.links.iter().map(|link| link.timestamp).filter(|&each| !is_created(each)).any(is_raced)
    }
}
