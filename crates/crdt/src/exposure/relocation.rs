//! Finds the races that leave an inode in another directory than some site has seen it in.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use super::{FOREIGN_WRITER_BIT, OperationContext};
use crate::{
    DirectoryChange, DirectoryRecord, FileChange, FileKind, FileRecord, Inode, Link, Ownership, Placement, Stamp,
    Timestamp, Topology, Version,
};

pub type Parents = SmallVec<[Inode; 1]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relocation {
    pub inode: Inode,
    /// A site has seen the inode in all of these directories at once, and can have written to it there. Not empty.
    pub sources: Parents,
    /// The directory in which the race has put it.
    pub target: Inode,
    /// The operations that raced.
    pub causes: SmallVec<[Timestamp; 3]>,
}

impl Relocation {
    /// For a `link` that the write at `timestamp`, which has `context`, may not have observed.
    pub fn from_write(inode: Inode, timestamp: Timestamp, context: &OperationContext, link: &Link) -> Option<Self> {
        let is_observed = context.has_unloaded_links && context.has_observed(timestamp, link.timestamp);
        Self::new(inode, &context.parents, link.location.parent, &[timestamp, link.timestamp]).filter(|_| !is_observed)
    }

    /// Keeps only the newest cause of each site, as [`Restrictions`](crate::Restrictions) do.
    pub(super) fn add_cause(&mut self, cause: Timestamp) {
        match self.causes.iter_mut().find(|each| each.origin == cause.origin) {
            Some(known) => *known = cause.max(*known),
            None => self.causes.push(cause),
        }
    }

    fn new(inode: Inode, sources: &[Inode], target: Inode, causes: &[Timestamp]) -> Option<Self> {
        let is_relocated = !sources.is_empty() && !sources.contains(&target);
        is_relocated.then(|| Self { inode, sources: sources.into(), target, causes: causes.into() })
    }

    /// Its causes are those of `loser` and `winner`, in that order.
    fn from_placements(inode: Inode, loser: &Placement, winner: &Placement) -> Option<Self> {
        let causes = [loser, winner].map(|each| each.timestamp.get_operation_timestamp());
        Self::new(inode, &[loser.location.parent], winner.location.parent, &causes)
    }
}

impl FileRecord {
    /// The ownership, with [`FOREIGN_WRITER_BIT`] if another user has written one of the loaded versions.
    pub fn get_marked_ownership(&self) -> Ownership {
        let is_foreign = |version: &Version| version.observed_unlinks.contains(&Version::FOREIGN_WRITER_MARK);
        let ownership = self.attributes.ownership.get_value();
        let flag = if self.versions.iter().any(is_foreign) { FOREIGN_WRITER_BIT } else { 0 };
        Ownership { mode: ownership.mode | flag, ..ownership }
    }

    /// The directories of the loaded visible links.
    pub fn list_parents(&self) -> Parents {
        if let ([link], []) = (&self.links[..], &self.tombstones[..]) {
            return smallvec![link.location.parent];
        }
        let mut parents = Parents::from_iter(self.list_visible_links().iter().map(|link| link.location.parent));
        parents.sort_unstable();
        parents.dedup();
        parents
    }

    /// Like [`Self::apply_change`], and appends the `relocations` of the file `inode`. For a write, the caller checks the
    /// unloaded links with [`Relocation::from_write`].
    pub fn merge_change(
        &mut self,
        inode: Inode,
        stamp: Stamp,
        change: &FileChange,
        context: Option<&OperationContext>,
        relocations: &mut Vec<Relocation>,
    ) {
        // A new file has raced nothing, and the mode of a symlink has no effect.
        if self.versions.is_empty() || self.kind == FileKind::Symlink {
            return self.apply_change(stamp, change);
        }
        let (timestamp, previous_parents) = (stamp.timestamp, self.list_parents());
        self.apply_change(stamp, change);
        if let FileChange::Link { .. } = change {
            relocations.extend(self.list_lost_renames(inode, timestamp));
        }
        let write_context = context.filter(|_| matches!(change, FileChange::Write { .. }));
        let is_expected = |parent: &Inode| {
            previous_parents.contains(parent) && write_context.is_none_or(|context| context.parents.contains(parent))
        };
        if self.list_parents().iter().all(is_expected) {
            return;
        }
        for link in self.list_visible_links() {
            let target = link.location.parent;
            relocations.extend(write_context.and_then(|context| match self.links.contains(&link) {
                true => Relocation::from_write(inode, timestamp, context, &link),
                // The writer can have observed both a revived link and its removal.
                false => Relocation::new(inode, &context.parents, target, &[timestamp, link.timestamp]),
            }));
            if previous_parents.contains(&target) {
                continue;
            }
            // The author of a link has chosen `target` for the versions that it had. Those of a writer are covered above.
            let is_chosen = link.timestamp == timestamp || write_context.is_some();
            let is_exempt = |version| is_chosen && context.is_none_or(|each| each.has_observed(timestamp, version));
            for version in self.versions.iter().map(|each| each.timestamp).filter(|&version| !is_exempt(version)) {
                let causes = [version, link.timestamp, timestamp];
                relocations.extend(Relocation::new(inode, &previous_parents, target, &causes));
                // A deleted file was last seen where it was unlinked.
                let unlinks =
                    self.tombstones.iter().filter(|each| previous_parents.is_empty() && each.has_observed(version));
                let last_parents = unlinks.map(|each| [each.link.location.parent]);
                relocations
                    .extend(last_parents.filter_map(|sources| Relocation::new(inode, &sources, target, &causes)));
            }
        }
    }

    /// The relocation by the merged link at `timestamp` of edits that this site has made in `previous_parents`, and has yet to save.
    /// Their commit will have observed the link, so no other site can find that race.
    pub fn list_edit_relocations(
        &self,
        inode: Inode,
        previous_parents: &Parents,
        timestamp: Timestamp,
    ) -> Vec<Relocation> {
        let added = self.list_visible_links().into_iter().filter(|link| link.timestamp == timestamp);
        added.filter_map(|link| Relocation::new(inode, previous_parents, link.location.parent, &[timestamp])).collect()
    }

    /// The races of the placement at `timestamp` with the others of its link. They count without a write, because an open
    /// handle can save what it has written under the losing name after the merge.
    fn list_lost_renames(&self, inode: Inode, timestamp: Timestamp) -> impl Iterator<Item = Relocation> {
        let added = self.links.iter().find(|link| link.timestamp == timestamp);
        self.links.iter().filter_map(move |other| {
            let added = added.filter(|added| added.link_id == other.link_id)?;
            let (loser, winner) = if other.timestamp < timestamp { (other, added) } else { (added, other) };
            Relocation::new(inode, &[loser.location.parent], winner.location.parent, &[other.timestamp, timestamp])
        })
    }
}

impl DirectoryRecord {
    /// Like [`Self::apply_change`], and appends the `relocations` of the directory `inode` by placements that lose to a
    /// concurrent one.
    pub fn merge_change(
        &mut self,
        inode: Inode,
        timestamp: Timestamp,
        change: &DirectoryChange,
        context: Option<&OperationContext>,
        relocations: &mut Vec<Relocation>,
    ) {
        if let Some(added) = &change.placement {
            let is_concurrent = |other: &&Placement| {
                let other = other.timestamp.get_operation_timestamp();
                match context {
                    Some(context) => !context.has_observed(timestamp, other),
                    // A move removes the token of each move that it has observed.
                    None => {
                        change.adds_token && self.tokens.contains(&other) && !change.observed_tokens.contains(&other)
                    }
                }
            };
            relocations.extend(self.placements.iter().filter(is_concurrent).filter_map(|other| {
                let (loser, winner) = if other.timestamp < added.timestamp { (other, added) } else { (added, other) };
                Relocation::from_placements(inode, loser, winner)
            }));
        }
        self.apply_change(timestamp, change);
    }
}

impl Topology {
    /// The relocations of the directory `inode` by its popped placements.
    pub fn list_pop_relocations(&self, inode: Inode) -> Vec<Relocation> {
        let Some(record) = self.is_popped(inode).then(|| self.get_record(inode)).flatten() else { return Vec::new() };
        let (remaining, popped) = record.placements.split_at(record.placements.len() - self.get_pop_count(inode));
        popped.iter().filter_map(|loser| Relocation::from_placements(inode, loser, remaining.last()?)).collect()
    }
}
