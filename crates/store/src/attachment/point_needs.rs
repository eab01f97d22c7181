//! The versions that the rows no longer have, and that a site fetches because a pending point has them.

use std::collections::BTreeSet;

use pandofs_data_sync::{FetchDirective, Lifetime, VersionKey};

use super::fetcher::Fetcher;
use super::queue::{Entry, EntryKey, PendingItem, Queue};
use super::{Attachment, NeededVersion, SubjectNeeds, identify_subject};
use crate::replication::log::read_segment;

#[derive(Default)]
pub(super) struct PointNeeds {
    /// The oldest version that a pending point needs, and whether it is a point of this site.
    pub version: Option<(NeededVersion, bool)>,
    /// The first item that cannot be skipped yet, because a point of which no poll has told can have it.
    pub first_undecided: Option<u64>,
}

impl Fetcher {
    /// The entry of `subject` in `queue` is merged up to `through`. `needs` is what its rows have now. This also records in the
    /// items which points they keep incomplete.
    pub fn find_point_needs(&self, subject: u64, queue: &mut Queue, through: u64, needs: &SubjectNeeds) -> PointNeeds {
        let (directive, mut result) = (&*self.get_progress().directive.borrow(), PointNeeds::default());
        let entry_key = EntryKey::Subject(subject);
        for index in 0..queue.get_entry(entry_key).items.partition_point(|item| item.timestamp <= through) {
            let item = queue.get_entry(entry_key).items[index];
            if item.timestamp <= self.imported || item.is_fetched {
                continue;
            }
            let key = VersionKey { position: item.timestamp, subject };
            let load_version =
                |queue: &Queue| self.list_logged_versions(subject, queue.get_entry(entry_key), item.timestamp).pop();
            // A version keeps its timestamp when an operation moves it to another subject.
            let is_moved = |version: &NeededVersion| {
                version.timestamp < item.timestamp
                    && version.byte_count == item.byte_count
                    && load_version(queue).is_some_and(|logged| logged.descriptor == version.descriptor)
            };
            let is_referenced = needs
                .versions
                .iter()
                .any(|version| (version.writer, version.timestamp) == (self.origin, key.position) || is_moved(version));
            if is_referenced && needs.deleted_at.is_none() {
                queue.ledger.record_presence(key, through);
                queue.set_needed_until(entry_key, index, u64::MAX);
                continue;
            }
            let lifetime = self.record_removal(queue, key, item, directive);
            let last_point = directive.list_incomplete_points().filter(|&point| lifetime.contains(point)).last();
            let is_relayed =
                !item.is_unobtainable && directive.list_relayed_points().any(|each| lifetime.contains(each));
            if result.version.is_none() && (last_point.is_some() || is_relayed) {
                result.version = load_version(queue).map(|version| (version, last_point.is_some()));
            }
            let is_undecided = !is_referenced && !lifetime.has_ended(directive.horizon);
            result.first_undecided = result.first_undecided.or(is_undecided.then_some(item.timestamp));
            let end = lifetime.end.filter(|_| !is_referenced).unwrap_or(u64::MAX);
            let is_needed = is_referenced || is_undecided || last_point.is_some();
            // A relayed site gives up a version once the complete position of this site has passed it.
            let needed_until = if is_relayed {
                u64::MAX
            } else if is_needed {
                end
            } else {
                0
            };
            queue.set_needed_until(entry_key, index, needed_until);
        }
        result
    }

    /// The origin's log does not tell when another site has ended a version, but the history does.
    fn record_removal(
        &self,
        queue: &mut Queue,
        key: VersionKey,
        item: PendingItem,
        directive: &FetchDirective,
    ) -> Lifetime {
        let lifetime = queue.ledger.record_removal(key, self.leader.clock.generate_timestamp());
        let (table, ids) = (&self.leader.table, [Some(key.subject), item.related_id]);
        let has_version = |timestamp| {
            ids.iter().flatten().any(|&id| self.data.had_version(table, id, (self.origin, key.position), timestamp))
        };
        let mut points = directive.list_incomplete_points().filter(|&point| lifetime.contains(point));
        match points.find(|point| !has_version(point.timestamp)) {
            Some(point) => queue.ledger.record_removal(key, point.timestamp),
            None => lifetime,
        }
    }

    /// The imported versions that the rows no longer have. They have no related subject, but can have moved to one.
    pub fn list_removed_imports(&self, subject: u64, entry: &Entry, needs: &SubjectNeeds) -> Vec<NeededVersion> {
        let pages = entry.items.iter().map(|item| item.timestamp).take_while(|&each| each <= self.imported);
        let versions =
            BTreeSet::from_iter(pages).into_iter().flat_map(|page| self.list_logged_versions(subject, entry, page));
        versions.filter(|version| needs.versions.iter().all(|each| each.descriptor != version.descriptor)).collect()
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
