//! Decides which versions the incomplete points lack, from the rows of their subjects as of each point.
//!
//! A version enters the rows only with an item of an inbox, and then moves at most to its related subject. So the items name all rows
//! that must be read, and an item is skipped only when neither the present rows nor those of any point have its version. What the
//! origin has done to the version does not count, because a concurrent operation can keep it.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use pandofs_data_sync::{FetchDirective, RecoveryPoint, VersionKey};

use super::fetcher::Fetcher;
use super::queue::{Entry, EntryKey, PendingItem, Queue};
use super::{Attachment, NeededVersion, SubjectNeeds, identify_subject};
use crate::replication::log::read_segment;

#[derive(Default)]
pub(super) struct PointNeeds {
    /// The oldest version that a pending point needs, and the last point of this site that has it.
    pub version: Option<(NeededVersion, Option<RecoveryPoint>)>,
    /// The first item that cannot be skipped yet: a point of which no poll has told can have it, or one that has it is not given up.
    pub first_undecided: Option<u64>,
    /// The versions of the present rows that the items have moved from other subjects.
    pub moved_versions: Vec<NeededVersion>,
    /// The related subjects that a point can have.
    pub related_ids: Vec<u64>,
}

/// What the history has for a subject and its related subjects.
struct SubjectHistory {
    /// Those with history rows.
    ids: Vec<u64>,
    /// The commit timestamp of their last change.
    changed_at: u64,
    /// Their versions in the incomplete points before that, each with its point and subject, oldest point first.
    versions: Vec<(RecoveryPoint, u64, NeededVersion)>,
}

impl Fetcher {
    /// The entry of `subject` in `queue` is merged up to `through`. `needs` is what its rows and those of `related_ids` have now.
    /// This also records in the items which points they keep incomplete.
    pub fn find_point_needs(
        &self,
        (subject, related_ids): (u64, &[u64]),
        queue: &mut Queue,
        through: u64,
        needs: &SubjectNeeds,
    ) -> PointNeeds {
        let (directive, mut result) = (&*self.get_progress().directive.borrow(), PointNeeds::default());
        let (entry_key, mut has_read_history) = (EntryKey::Subject(subject), false);
        let first_position = queue.get_entry(entry_key).get_first_timestamp();
        let history = LazyCell::new(|| self.load_history((subject, related_ids), first_position, directive));
        let can_have_point_before = |timestamp: u64| directive.horizon.timestamp.saturating_add(1) < timestamp;
        for index in 0..queue.get_entry(entry_key).items.partition_point(|item| item.timestamp <= through) {
            let item = queue.get_entry(entry_key).items[index];
            if item.timestamp <= self.imported {
                let has_point = can_have_point_before(item.unobtainable_before)
                    || directive.list_incomplete_points().any(|point| point.timestamp < item.unobtainable_before);
                result.first_undecided = result.first_undecided.or(has_point.then_some(item.timestamp));
                continue;
            } else if item.is_fetched {
                continue;
            }
            let key = VersionKey { position: item.timestamp, subject };
            let entry = queue.get_entry(entry_key);
            let logged = LazyCell::new(|| self.list_logged_versions(subject, entry, item.timestamp).pop());
            let is_written =
                |version: &NeededVersion| (version.writer, version.timestamp) == (self.origin, key.position);
            // A version keeps its timestamp when an operation moves it to another subject, and takes the equal ones of other sites along.
            let is_moved = |version: &NeededVersion| {
                version.byte_count == item.byte_count
                    && (version.timestamp < item.timestamp || version.writer != self.origin)
                    && logged.as_ref().is_some_and(|logged| logged.descriptor == version.descriptor)
            };
            let referenced = needs.versions.iter().find(|version| is_written(version) || is_moved(version));
            result.moved_versions.extend(referenced.filter(|version| !is_written(version)).cloned());
            if referenced.is_some() && needs.deleted_at.is_none() {
                queue.ledger.record_presence(key, through);
                queue.get_item_mut(entry_key, index).needed_before = u64::MAX;
                continue;
            }
            has_read_history = true;
            let has_version = |(point, id, version): &&(RecoveryPoint, u64, NeededVersion)| {
                point.position >= item.timestamp
                    && (is_written(version) || (item.can_be_moved || *id != subject) && is_moved(version))
            };
            let last_point = history.versions.iter().rfind(has_version).map(|&(point, ..)| point);
            let lifetime = queue.ledger.record_removal(key, history.changed_at);
            let is_relayed =
                item.unobtainable_before == 0 && directive.list_relayed_points().any(|each| lifetime.contains(each));
            let is_given_up = item.is_freed && last_point.is_some_and(|last| last.timestamp < item.unobtainable_before);
            if result.version.is_none() && !is_given_up && (last_point.is_some() || is_relayed) {
                let version = self.list_logged_versions(subject, queue.get_entry(entry_key), item.timestamp).pop();
                result.version = version.map(|version| (version, last_point));
            }
            let removed_at =
                if referenced.is_some() { item.removed_at } else { item.removed_at.min(history.changed_at) };
            let is_undecided = referenced.is_none() && can_have_point_before(removed_at);
            result.first_undecided = result.first_undecided.or((is_undecided || is_given_up).then_some(item.timestamp));
            // The earlier points stay incomplete too, because the next leader starts after the last complete one. A relayed site
            // gives up a version once the complete position of this site has passed it.
            let needed_before = match last_point.map_or(0, |point| point.timestamp + 1) {
                _ if is_relayed || referenced.is_some() => u64::MAX,
                timestamp if is_undecided => timestamp.max(removed_at),
                timestamp => timestamp,
            };
            *queue.get_item_mut(entry_key, index) = PendingItem { needed_before, removed_at, ..item };
        }
        if has_read_history {
            result.related_ids.clone_from(&history.ids);
        }
        result
    }

    /// It omits the points before the position `first_position`.
    fn load_history(
        &self,
        (subject, related_ids): (u64, &[u64]),
        first_position: u64,
        directive: &FetchDirective,
    ) -> SubjectHistory {
        let (data, table) = (&*self.data, &self.leader.table);
        let ids = [subject].into_iter().chain(related_ids.iter().copied());
        let changes = Vec::from_iter(ids.filter_map(|id| Some((id, data.find_last_change(table, id)?))));
        let changed_at = changes.iter().map(|&(_, timestamp)| timestamp).max().unwrap_or(0);
        let (ids, mut versions) = (Vec::from_iter(changes.into_iter().map(|(id, _)| id)), Vec::new());
        let points = directive.list_incomplete_points();
        for point in points.filter(|point| point.position >= first_position && point.timestamp < changed_at) {
            for &id in &ids {
                let past_versions = data.list_past_versions(table, id, point.timestamp);
                versions.extend(past_versions.into_iter().map(|version| (point, id, version)));
            }
        }
        SubjectHistory { ids, changed_at, versions }
    }

    /// The imported versions that the rows no longer have. They have no related subject, but can have moved to one.
    pub fn list_removed_imports(&self, subject: u64, entry: &Entry, needs: &SubjectNeeds) -> Vec<NeededVersion> {
        let items = entry.items.iter().take_while(|item| item.timestamp <= self.imported);
        let pages = items.filter(|item| !item.is_freed).map(|item| item.timestamp);
        let versions =
            BTreeSet::from_iter(pages).into_iter().flat_map(|page| self.list_logged_versions(subject, entry, page));
        let present = needs.versions.iter().chain(&needs.optional_versions);
        versions.filter(|version| present.clone().all(|each| each.descriptor != version.descriptor)).collect()
    }

    /// The versions of the items of `entry` with `timestamp`.
    fn list_logged_versions(&self, id: u64, entry: &Entry, timestamp: u64) -> Vec<NeededVersion> {
        let describe_version = |Attachment { descriptor, byte_count, .. }| NeededVersion {
            writer: self.origin,
            timestamp,
            descriptor,
            byte_count,
        };
        if entry.items.len() == 1 {
            return vec![describe_version(entry.newest.clone())];
        }
        let segment = read_segment(&self.leader.table, self.origin, timestamp - 1, timestamp, usize::MAX);
        let has_subject =
            |item: &_| identify_subject(&*self.data, item, self.imported).is_some_and(|each| each.id == id);
        segment.items.into_iter().filter(has_subject).filter_map(|item| item.attachment).map(describe_version).collect()
    }
}
