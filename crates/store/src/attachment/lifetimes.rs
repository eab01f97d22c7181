//! The *lifetime* of each pending version: the positions of its origin that a site cannot report without that version.
//!
//! It ends when an edit or a rename replaces the version. A deletion or truncation can instead be the first step of a rewrite,
//! and neither the absent file nor a fragment is a substitute. Such a version is *discarded*, and its lifetime ends only:
//!
//! - at the next version of its path that is final, because it was discarded too;
//! - or when it *expires*, [`crate::StoreOptions::retention_time`] later. It is still fetched if a rewrite has started.
//!
//! A file with the same name in another directory, a *namesake*, can be a rewrite too, because that directory can have replaced the former
//! one. So it starts a rewrite, which lasts until a later namesake is deleted. But it never shortens a lifetime.
//!
//! A shard sees only some rewrites, so no `sync` relies on that: nothing expires that was discarded after the start of a waiting
//! one (see [`super::AgeTracker`]). Whatever position ends it, the site holds each version that was current at its start, or a
//! successor through edits, renames and final versions.

use std::collections::{BTreeSet, VecDeque};

use pandofs_runtime::HashMap;

use super::ReplacementKind;

/// For each size class. It exceeds the number of items that a queue holds.
const MAX_VERSION_COUNT: usize = 80_000;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Lifetime {
    pub start: u64,
    /// The origin's next operation that overwrites or deletes the subject.
    pub replaced_at: Option<u64>,
    pub end: Option<u64>,
    /// Whether `end` is only the end of the retention time.
    pub is_expired: bool,
    /// Whether its path has got new content within that time.
    pub is_rewritten: bool,
    /// That of its deletion.
    pub name_id: Option<u64>,
    /// That of its deletion.
    pub has_remote_path: bool,
    /// The start of the first namesake that was written after its deletion and is deleted too.
    pub namesake_start: Option<u64>,
}

/// The deleted versions of one name that have no `namesake_start`.
#[derive(Default)]
struct NameHistory {
    /// Each with its `replaced_at`. Not empty.
    versions: BTreeSet<(u64, VersionKey)>,
    /// When a subject last got the name.
    reused_at: u64,
}

#[derive(Default)]
struct SubjectHistory {
    /// Sorted, and not empty.
    lifetimes: Vec<Lifetime>,
    /// That of the last version.
    byte_count: u64,
    /// The last replacement that was no edit.
    removed_at: u64,
}

/// A version, by its subject and timestamp.
type VersionKey = (u64, u64);

#[derive(Default)]
pub(super) struct Lifetimes {
    /// They reflect the inbox up to here.
    pub scanned: u64,
    subjects: HashMap<u64, SubjectHistory>,
    version_count: usize,
    /// The greatest start of a version with `has_remote_path`.
    last_remote_start: u64,
    /// The discarded version of each path whose lifetime has no end yet.
    discarded: HashMap<u64, VersionKey>,
    names: HashMap<u64, NameHistory>,
    /// When each version was discarded, and its path. Sorted.
    expiry_queue: VecDeque<(u64, u64, VersionKey)>,
}

impl Lifetimes {
    pub fn is_full(&self) -> bool {
        self.version_count >= MAX_VERSION_COUNT
    }

    pub fn is_empty(&self) -> bool {
        self.subjects.is_empty()
    }

    pub fn has_discarded_versions(&self) -> bool {
        !(self.is_empty() || self.discarded.is_empty() && self.names.is_empty())
    }

    pub fn add_name_reuse(&mut self, name_id: u64, timestamp: u64) {
        if let Some(history) = self.names.get_mut(&name_id) {
            history.reused_at = timestamp;
        }
    }

    /// Whether a file has got the name of the version with `lifetime` since its deletion, and no such namesake is known to be whole.
    pub fn has_pending_namesake(&self, lifetime: &Lifetime) -> bool {
        let history = lifetime.name_id.and_then(|name_id| self.names.get(&name_id));
        lifetime.namesake_start.is_none() && history.is_some_and(|each| Some(each.reused_at) >= lifetime.replaced_at)
    }

    /// Whether to assume that another shard has a rewrite of the version with `lifetime`. All such versions existed at one instant,
    /// so a stream of temporary files adds no more of them.
    pub fn may_have_remote_rewrite(&self, lifetime: &Lifetime) -> bool {
        lifetime.has_remote_path && lifetime.replaced_at > Some(self.last_remote_start)
    }

    pub fn add_rewrite(&mut self, path_id: u64) {
        if let Some(lifetime) =
            self.discarded.get(&path_id).copied().and_then(|version| self.find_lifetime_mut(version))
        {
            lifetime.is_rewritten = true;
        }
    }

    pub fn has_subject(&self, id: u64) -> bool {
        self.subjects.contains_key(&id)
    }

    pub fn find_lifetime(&self, (id, timestamp): VersionKey) -> Option<Lifetime> {
        let lifetimes = &self.subjects.get(&id)?.lifetimes;
        Some(lifetimes[lifetimes.binary_search_by_key(&timestamp, |lifetime| lifetime.start).ok()?])
    }

    /// Whether the origin has changed the subject since that version in another way than by edits.
    pub fn is_removed(&self, (id, timestamp): VersionKey) -> bool {
        self.subjects.get(&id).is_some_and(|history| history.removed_at > timestamp)
    }

    pub fn add_version(&mut self, (id, timestamp): VersionKey, byte_count: u64) {
        let create_history = || SubjectHistory { lifetimes: Vec::with_capacity(1), ..SubjectHistory::default() };
        let history = self.subjects.entry(id).or_insert_with(create_history);
        // Of the versions of one transaction, only the last is ever current.
        self.version_count += usize::from(history.lifetimes.pop_if(|last| last.start == timestamp).is_none());
        history.lifetimes.push(Lifetime { start: timestamp, ..Lifetime::default() });
        history.byte_count = byte_count;
    }

    /// `byte_count` is that of the attachment of the operation, or 0.
    pub fn add_replacement(&mut self, id: u64, timestamp: u64, mut kind: ReplacementKind, byte_count: u64) {
        if kind == ReplacementKind::Edit || byte_count > 0 {
            self.add_rewrite(id);
        }
        let Some(history) = self.subjects.get_mut(&id) else { return };
        if byte_count < std::mem::replace(&mut history.byte_count, byte_count) && kind == ReplacementKind::Edit {
            kind = ReplacementKind::Discard { path_id: id, name_id: None, has_remote_path: false };
        }
        if kind != ReplacementKind::Edit {
            history.removed_at = timestamp;
        }
        let Some(lifetime) = history.lifetimes.last_mut().filter(|last| last.replaced_at.is_none()) else { return };
        lifetime.replaced_at = Some(timestamp);
        let ReplacementKind::Discard { path_id, name_id, has_remote_path } = kind else {
            lifetime.end = Some(timestamp);
            return;
        };
        (lifetime.is_rewritten, lifetime.name_id) = (byte_count > 0, name_id);
        let start = lifetime.start;
        if has_remote_path {
            lifetime.has_remote_path = true;
            self.last_remote_start = self.last_remote_start.max(start);
        }
        if let Some(name_id) = name_id {
            self.add_deletion(name_id, timestamp, (id, start));
        }
        self.expiry_queue.push_back((timestamp, path_id, (id, start)));
        if let Some(predecessor) = self.discarded.insert(path_id, (id, start)) {
            self.end_lifetime(predecessor, start, false);
        }
    }

    fn add_deletion(&mut self, name_id: u64, timestamp: u64, version @ (_, start): VersionKey) {
        let versions = &mut self.names.entry(name_id).or_default().versions;
        let predecessors = Vec::from_iter(versions.extract_if(..(start, (0, 0)), |_| true));
        versions.insert((timestamp, version));
        for (_, predecessor) in predecessors {
            if let Some(lifetime) = self.find_lifetime_mut(predecessor) {
                lifetime.namesake_start = Some(start);
            }
        }
    }

    /// Ends the lifetimes of the versions that were discarded up to `aged` at `end`.
    pub fn expire_versions(&mut self, aged: u64, end: u64) {
        while let Some(&(timestamp, path_id, version)) = self.expiry_queue.front()
            && timestamp <= aged
        {
            self.expiry_queue.pop_front();
            if self.discarded.get(&path_id) == Some(&version) {
                self.discarded.remove(&path_id);
                self.end_lifetime(version, end, true);
            }
        }
    }

    /// Forgets the versions of the subject `id` up to the timestamp `through`.
    pub fn remove_versions(&mut self, id: u64, through: u64) {
        let Some(SubjectHistory { lifetimes, .. }) = self.subjects.get_mut(&id) else { return };
        for lifetime in lifetimes.drain(..lifetimes.partition_point(|lifetime| lifetime.start <= through)) {
            self.version_count -= 1;
            if let Lifetime { start, replaced_at: Some(replaced_at), name_id: Some(name_id), .. } = lifetime
                && let Some(NameHistory { versions, .. }) = self.names.get_mut(&name_id)
                && versions.remove(&(replaced_at, (id, start)))
                && versions.is_empty()
            {
                self.names.remove(&name_id);
            }
        }
        if lifetimes.is_empty() {
            self.subjects.remove(&id);
        }
    }

    fn end_lifetime(&mut self, version: VersionKey, end: u64, is_expired: bool) {
        if let Some(lifetime) = self.find_lifetime_mut(version) {
            (lifetime.end, lifetime.is_expired) = (lifetime.replaced_at.max(Some(end)), is_expired);
        }
    }

    fn find_lifetime_mut(&mut self, (id, timestamp): VersionKey) -> Option<&mut Lifetime> {
        let lifetimes = &mut self.subjects.get_mut(&id)?.lifetimes;
        let index = lifetimes.binary_search_by_key(&timestamp, |lifetime| lifetime.start).ok()?;
        Some(&mut lifetimes[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_ends(lifetimes: &Lifetimes, versions: &[VersionKey]) -> Vec<Option<u64>> {
        versions.iter().map(|&version| lifetimes.find_lifetime(version).unwrap().end).collect()
    }

    #[test]
    fn a_truncated_version_outlasts_the_fragments_of_its_rewrite() {
        let mut lifetimes = Lifetimes::default();
        for (timestamp, byte_count) in [(10, 100), (20, 5), (30, 90), (40, 5)] {
            lifetimes.add_replacement(1, timestamp, ReplacementKind::Edit, byte_count);
            lifetimes.add_version((1, timestamp), byte_count);
        }
        assert_eq!(list_ends(&lifetimes, &[(1, 10), (1, 20), (1, 30), (1, 40)]), [Some(30), Some(30), None, None]);
        lifetimes.remove_versions(1, 40);
        assert!(lifetimes.is_empty() && lifetimes.version_count == 0);
    }

    #[test]
    fn a_deleted_version_lasts_until_its_successor_is_deleted_or_it_expires() {
        let (mut lifetimes, versions) = (Lifetimes::default(), [(1, 10), (2, 20), (3, 30)]);
        for ((id, timestamp), path_id) in versions.into_iter().zip([7, 8, 7]) {
            lifetimes.add_version((id, timestamp), 100);
            lifetimes.add_replacement(
                id,
                timestamp + 1,
                ReplacementKind::Discard { path_id, name_id: None, has_remote_path: false },
                0,
            );
        }
        assert_eq!(list_ends(&lifetimes, &versions), [Some(30), None, None]);
        lifetimes.expire_versions(21, 99);
        assert_eq!(list_ends(&lifetimes, &versions), [Some(30), Some(99), None]);
    }
}
