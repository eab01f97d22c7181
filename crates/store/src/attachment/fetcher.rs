//! Fetches the attachments that one origin has published on one shard.
//!
//! One task serves all pending versions of a subject. Once they are merged, it fetches only what the subject's rows and the
//! pending recovery points need, which completes all of them. So the transfers follow the live data, not the number of versions.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select, try_join_all};
use pandofs_data_sync::{RecoveryPoint, VersionKey};
use pandofs_runtime::probe;
use pandofs_transport::SiteId;
use tokio::sync::{Mutex, Notify, Semaphore, SemaphorePermit};

use super::point_needs::PointNeeds;
use super::queue::{EntryKey, PendingItem, Queue};
use super::{AttachmentData, AttachmentProgress, FetchError, NeededVersion};
use crate::Store;
use crate::shard::leader::Leader;

/// The greatest byte count of each size class, and the number of its fetches in flight. 2,048 files of 16 KiB fill a link
/// of 1 Gbit/s and 250 ms from one shard.
pub(super) const SIZE_CLASSES: [(u64, usize); 3] = [(1 << 20, 2048), (64 << 20, 128), (u64::MAX, 32)];
/// The data of a deleted subject is fetched only if its rows outlast this, as they do while any site is cut off.
const PURGE_TIMEOUT: Duration = Duration::from_secs(5);
const PURGE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How often a running fetch checks that its versions are still needed.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
/// For a small version that is older than [`OLD_VERSION_AGE`] and that its origin has replaced. It is part of a backlog, and
/// the origin may have freed it, which takes longer to find out than its transfer would.
const SMALL_RECHECK_INTERVAL: Duration = Duration::from_millis(200);
const OLD_VERSION_AGE: Duration = Duration::from_secs(5);
/// While a point lacks temporary files, a younger version waits: it is probably the next one, whose transfer would be wasted.
const TEMPORARY_FILE_AGE: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The fetches that are repeated per [`RETRY_DELAY`] while none of them succeeds.
const RETRY_COUNT: usize = 128;
/// About the interval between two polls, which tell of new points.
const POINT_POLL_INTERVAL: Duration = Duration::from_millis(50);
const SCAN_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct SizeClass {
    pub queue: Rc<RefCell<Queue>>,
    slots: Semaphore,
}

impl SizeClass {
    pub fn find_index(byte_count: u64) -> usize {
        SIZE_CLASSES.partition_point(|&(max_byte_count, _)| max_byte_count < byte_count)
    }

    async fn acquire_slot(&self) -> SemaphorePermit<'_> {
        self.slots.acquire().await.expect("the semaphore is never closed")
    }
}

/// What completes the items of an entry up to the timestamp `through`.
#[derive(Default)]
struct Plan {
    through: u64,
    versions: Vec<NeededVersion>,
    /// Suffices as well, if `versions` replace the origin's last version with those of other sites.
    alternative: Option<Vec<NeededVersion>>,
    /// As in [`super::SubjectNeeds`].
    optional_versions: Vec<NeededVersion>,
    /// Imported versions that the rows no longer have. If no site holds one, the points so far cannot become complete.
    removed_imports: Vec<NeededVersion>,
    points: PointNeeds,
    is_purge_expected: bool,
    /// Whether only open handles need `versions`, so that they are skipped if the origin has freed them.
    is_purge_due: bool,
}

impl Plan {
    fn list_fetched_versions(&self) -> impl Iterator<Item = &NeededVersion> + Clone {
        let point_version = self.points.version.iter().map(|(version, _)| version);
        self.versions.iter().chain(&self.optional_versions).chain(&self.removed_imports).chain(point_version)
    }

    fn find_class_index(&self) -> usize {
        SizeClass::find_index(self.list_fetched_versions().map(|version| version.byte_count).max().unwrap_or(0))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Availability {
    Obtainable,
    /// The origin does not answer, and the sites that could relay the version have skipped it.
    Skipped,
    /// The origin has answered that it does not hold the version.
    Freed,
}

enum Attempt {
    Completed {
        through: u64,
    },
    /// The caller repeats it at once.
    Postponed,
    Failed,
}

pub(super) struct Fetcher {
    pub store: Rc<Store>,
    pub data: Rc<dyn AttachmentData>,
    pub leader: Rc<Leader>,
    pub origin: SiteId,
    /// The items up to here stand for imported rows rather than for operations.
    pub imported: u64,
    pub classes: [SizeClass; SIZE_CLASSES.len()],
    /// The table is certain to reflect the merges up to here.
    applied: Cell<u64>,
    confirmation: Mutex<()>,
    retry_slots: Semaphore,
    retry_succeeded: Notify,
}

impl Fetcher {
    pub fn new(store: Rc<Store>, data: Rc<dyn AttachmentData>, leader: Rc<Leader>, origin: SiteId) -> Self {
        let imported = store.shards.get_replica(leader.shard).borrow().state.imported.get(origin);
        let queues = &leader.streams.get_log(origin).attachments.queues;
        let classes = std::array::from_fn(|index| SizeClass {
            queue: queues[index].clone(),
            slots: Semaphore::new(SIZE_CLASSES[index].1),
        });
        Self {
            store,
            data,
            leader,
            origin,
            imported,
            classes,
            applied: Cell::new(0),
            confirmation: Mutex::new(()),
            retry_slots: Semaphore::new(RETRY_COUNT),
            retry_succeeded: Notify::new(),
        }
    }

    pub fn get_progress(&self) -> &AttachmentProgress {
        &self.leader.streams.get_log(self.origin).attachments
    }

    pub fn publish_progress(&self) {
        let timestamps = self.classes.iter().map(|class| class.queue.borrow().get_complete_timestamp());
        self.get_progress().raise_complete(timestamps.min().unwrap_or(0));
    }

    /// Returns when the entry `key` has no items left.
    pub async fn fetch_entry(&self, class_index: usize, key: EntryKey) {
        let class = &self.classes[class_index];
        let mut has_failed = false;
        let mut purge_deadline = None;
        loop {
            let through = match self.run_attempt(class_index, key, &mut purge_deadline).await {
                Attempt::Completed { .. } if class.queue.borrow_mut().invalid_plans.remove(&key) => continue,
                Attempt::Completed { through } => through,
                Attempt::Postponed => continue,
                Attempt::Failed => {
                    has_failed = true;
                    self.wait_for_retry().await;
                    continue;
                }
            };
            if has_failed {
                self.retry_succeeded.notify_waiters();
            }
            has_failed = false;
            let is_skipped =
                |item: &PendingItem| (self.imported + 1..=through).contains(&item.timestamp) && !item.is_fetched;
            if matches!(key, EntryKey::Subject(_)) && class.queue.borrow().get_entry(key).items.iter().any(is_skipped) {
                self.get_progress().skipped_at.set(self.leader.clock.generate_timestamp());
            }
            let was_full = class.queue.borrow().is_full();
            let has_items = class.queue.borrow_mut().complete_items(key, through);
            self.publish_progress();
            if was_full {
                self.get_progress().scan_unblocked.notify_one();
            }
            if !has_items {
                return;
            }
        }
    }

    /// `purge_deadline` is set by the first attempt that finds the subject deleted.
    async fn run_attempt(&self, class_index: usize, key: EntryKey, purge_deadline: &mut Option<Duration>) -> Attempt {
        let class = &self.classes[class_index];
        let mut slot = class.acquire_slot().await;
        let first_timestamp = class.queue.borrow().get_entry(key).get_first_timestamp();
        let final_cut = self.get_final_cut();
        if final_cut.is_some_and(|cut| cut < first_timestamp) {
            return Attempt::Completed { through: u64::MAX };
        }
        let mut plan = self.create_plan(class, key).await;
        if let Some(index) = plan.as_ref().map(Plan::find_class_index).filter(|&index| index > class_index) {
            drop(slot);
            slot = self.classes[index].acquire_slot().await;
            plan = self.create_plan(class, key).await;
        }
        let Some(plan) = plan else { return self.fetch_newest(class, key, slot).await };
        if let (EntryKey::Subject(subject), Some((version, last_point))) = (key, &plan.points.version) {
            return Box::pin(self.fetch_point_version(class, subject, version, *last_point)).await;
        }
        let now = self.leader.runtime.get_monotonic_time();
        if plan.is_purge_expected && now < *purge_deadline.get_or_insert(now + PURGE_TIMEOUT)
            || !plan.versions.is_empty() && plan.versions.iter().all(|version| self.should_wait_for_points(version))
        {
            drop(slot);
            self.leader.runtime.sleep(PURGE_POLL_INTERVAL).await;
            return Attempt::Postponed;
        }
        probe!("store.dead_attachment_skipped" if plan.versions.is_empty());
        let fetch = self.execute_plan(class, key, &plan);
        match self.fetch_unless_replaced(class, key, plan.list_fetched_versions(), fetch).await {
            None => Attempt::Postponed,
            Some(false) => Attempt::Failed,
            Some(true) => {
                let Some(first_undecided) = plan.points.first_undecided else {
                    return Attempt::Completed { through: plan.through };
                };
                // Only an attempt that completes nothing waits for the next point. Any other wait adds to the lag.
                if first_undecided <= first_timestamp {
                    drop(slot);
                    self.leader.runtime.sleep(POINT_POLL_INTERVAL).await;
                }
                Attempt::Completed { through: plan.through.min(first_undecided - 1) }
            }
        }
    }

    /// Whether `version` is large and in no point yet, while versions of its class are replaced before they arrive. Its transfer
    /// would only queue behind theirs, and would then keep the link for some seconds after its own replacement. The same holds
    /// for a version below [`TEMPORARY_FILE_AGE`].
    fn should_wait_for_points(&self, version: &NeededVersion) -> bool {
        let (class_index, directive) =
            (SizeClass::find_index(version.byte_count), self.get_progress().directive.borrow());
        let queue = self.classes[class_index].queue.borrow();
        let age = Duration::from_nanos(self.leader.runtime.get_wall_time().abs_diff(version.timestamp));
        queue.lacks_temporary_files && age < TEMPORARY_FILE_AGE
            || class_index > 0
                && version.writer == self.origin
                && queue.lacks_ended_version
                && directive.list_incomplete_points().map(|point| point.position < version.timestamp).min()
                    == Some(true)
                && directive.list_relayed_points().all(|point| point.position < version.timestamp)
    }

    /// Returns whether the site holds what the rows need by `plan`.
    async fn execute_plan(&self, class: &SizeClass, key: EntryKey, plan: &Plan) -> bool {
        match (Box::pin(self.fetch_surviving_versions(&plan.removed_imports)).await, key) {
            (None, _) => return false,
            (Some(false), EntryKey::Subject(subject)) => {
                let timestamp = self.leader.clock.generate_timestamp();
                class.queue.borrow_mut().record_unobtainable(subject, 0..=self.imported, timestamp, true);
                return false;
            }
            _ => {}
        }
        if Box::pin(self.fetch_surviving_versions(&plan.optional_versions)).await.is_none() {
            return false;
        }
        for versions in [&plan.versions].into_iter().chain(&plan.alternative) {
            if self.fetch_and_record(class, key, versions).await {
                return true;
            }
        }
        plan.is_purge_due && Box::pin(self.fetch_obtainable_versions(&plan.versions)).await
    }

    /// Fetches those of `versions` that any site holds, and returns whether that is all of them. `None` if it must be repeated.
    async fn fetch_surviving_versions(&self, versions: &[NeededVersion]) -> Option<bool> {
        let mut has_all = true;
        for version in versions {
            if self.fetch_versions(slice::from_ref(version), false).await {
                continue;
            }
            has_all = false;
            for site in self.store.shards.list_peer_sites().filter(|&site| !self.is_retired(site)) {
                self.data
                    .is_attachment_missing(version.descriptor.clone(), site)
                    .await
                    .filter(|&is_missing| is_missing)?;
            }
        }
        Some(has_all)
    }

    fn is_retired(&self, site: SiteId) -> bool {
        self.leader.streams.directive.borrow().retirements.get_final_cut(site).is_some()
    }

    /// Fetches those of `versions` that the origin still holds, and returns whether it has.
    async fn fetch_obtainable_versions(&self, versions: &[NeededVersion]) -> bool {
        for version in versions {
            if !self.fetch_versions(slice::from_ref(version), false).await
                && !self.is_missing_at_origin(version.descriptor.clone()).await
            {
                return false;
            }
        }
        true
    }

    /// An unobtainable version keeps its points incomplete until the topology leader has removed them.
    async fn fetch_point_version(
        &self,
        class: &SizeClass,
        subject: u64,
        version: &NeededVersion,
        last_point: Option<RecoveryPoint>,
    ) -> Attempt {
        let (key, versions) = (EntryKey::Subject(subject), slice::from_ref(version));
        let (had_relay_passed, fetch) = (self.has_relay_passed(version), self.fetch_and_record(class, key, versions));
        if self.fetch_unless_replaced(class, key, versions.iter(), fetch).await != Some(false) {
            return Attempt::Postponed;
        }
        let availability = match last_point {
            Some(_) => self.check_availability(version, false, had_relay_passed).await,
            None => Availability::Skipped,
        };
        if availability != Availability::Obtainable {
            probe!("store.point_version_unobtainable");
            let is_freed = availability == Availability::Freed;
            let (positions, before) =
                (version.timestamp..=version.timestamp, last_point.map_or(0, |each| each.timestamp) + 1);
            class.queue.borrow_mut().record_unobtainable(subject, positions, before, is_freed);
        }
        Attempt::Failed
    }

    /// Whether a site that could relay `version` has fetched or skipped it.
    pub fn has_relay_passed(&self, version: &NeededVersion) -> bool {
        self.leader.streams.directive.borrow().relay_complete.get(self.origin) >= version.timestamp
    }

    /// Call after a fetch of `version` has failed. `had_relay_passed` is from before that fetch, because a relay can get the version
    /// at any time. The fetch is repeated meanwhile, because a silent origin delays the result by seconds.
    pub async fn check_availability(
        &self,
        version: &NeededVersion,
        is_deleted: bool,
        had_relay_passed: bool,
    ) -> Availability {
        let repeat_fetch = pin!(async {
            self.wait_for_retry().await;
            while !self.fetch_versions(slice::from_ref(version), is_deleted).await {
                self.wait_for_retry().await;
            }
        });
        match select(self.data.is_attachment_missing(version.descriptor.clone(), self.origin), repeat_fetch).await {
            Either::Left((Some(true), _)) => Availability::Freed,
            Either::Left((None, _)) if had_relay_passed => Availability::Skipped,
            _ => Availability::Obtainable,
        }
    }

    async fn fetch_and_record(&self, class: &SizeClass, key: EntryKey, versions: &[NeededVersion]) -> bool {
        let is_fetched = self.fetch_versions(versions, false).await;
        if is_fetched && let EntryKey::Subject(subject) = key {
            for version in versions.iter().filter(|each| each.writer == self.origin && each.timestamp > self.imported) {
                class.queue.borrow_mut().record_fetch(VersionKey { position: version.timestamp, subject });
            }
        }
        is_fetched
    }

    /// For an entry whose rows do not tell what is needed: it is not merged yet, or has no subject.
    async fn fetch_newest(&self, class: &SizeClass, key: EntryKey, slot: SemaphorePermit<'_>) -> Attempt {
        let (newest, first_timestamp, item_count) = {
            let queue = class.queue.borrow();
            let entry = queue.get_entry(key);
            (self.get_newest_version(class, key), entry.get_first_timestamp(), entry.items.len())
        };
        let is_replaced = class.queue.borrow().is_replaced(key, newest.timestamp);
        if is_replaced && SizeClass::find_index(newest.byte_count) > 0 {
            drop(slot);
            self.get_progress().wait_for_merge(first_timestamp).await;
            return Attempt::Postponed;
        }
        if self.should_wait_for_points(&newest) {
            drop(slot);
            self.leader.runtime.sleep(PURGE_POLL_INTERVAL).await;
            return Attempt::Postponed;
        }
        let (descriptor, versions) = (newest.descriptor.clone(), [newest]);
        let fetch = self.fetch_and_record(class, key, &versions);
        let Some(is_fetched) = self.fetch_unless_replaced(class, key, versions.iter(), fetch).await else {
            return Attempt::Postponed;
        };
        drop(slot);
        match key {
            _ if is_fetched && item_count == 1 => Attempt::Completed { through: first_timestamp },
            // An imported row without a subject needs only the data that the source of the import holds.
            EntryKey::Single(_) if first_timestamp <= self.imported && self.is_missing_at_origin(descriptor).await => {
                Attempt::Completed { through: first_timestamp }
            }
            EntryKey::Subject(_) if is_fetched => {
                self.get_progress().wait_for_merge(first_timestamp).await;
                Attempt::Postponed
            }
            _ => Attempt::Failed,
        }
    }

    pub async fn is_missing_at_origin(&self, descriptor: Bytes) -> bool {
        self.get_final_cut().is_some() || self.data.is_attachment_missing(descriptor, self.origin).await == Some(true)
    }

    pub fn get_final_cut(&self) -> Option<u64> {
        self.leader.streams.directive.borrow().retirements.get_final_cut(self.origin)
    }

    fn get_newest_version(&self, class: &SizeClass, key: EntryKey) -> NeededVersion {
        let queue = class.queue.borrow();
        let entry = queue.get_entry(key);
        let (descriptor, byte_count) = (entry.newest.descriptor.clone(), entry.newest.byte_count);
        NeededVersion { writer: self.origin, timestamp: entry.get_last_timestamp(), descriptor, byte_count }
    }

    /// `None` unless the entry has a subject, and its first item is merged.
    async fn create_plan(&self, class: &SizeClass, key: EntryKey) -> Option<Plan> {
        let EntryKey::Subject(id) = key else { return None };
        if class.queue.borrow().get_entry(key).get_first_timestamp() > self.get_progress().merged.get() {
            return None;
        }
        let through = self.confirm_merges().await;
        let mut related_ids =
            Box::pin(self.list_duplicate_ids(key, self.get_newest_version(class, key).byte_count)).await;
        let (newest, mut queue) = (self.get_newest_version(class, key), class.queue.borrow_mut());
        let first_timestamp = queue.get_entry(key).get_first_timestamp();
        let merged_items = queue.get_entry(key).items.iter().take_while(|item| item.timestamp <= through);
        let last_timestamp = merged_items.clone().last()?.timestamp;
        related_ids.extend(merged_items.clone().filter_map(|item| item.related_id));
        let can_be_lost = |writer| self.is_retired(writer) || self.is_retired(self.origin);
        let needs = self.data.list_needs(&self.leader.table, id, &related_ids, &can_be_lost);
        let last_index = merged_items.count() - 1;
        let removed_imports = self.list_removed_imports(id, queue.get_entry(key), &needs);
        let points = self.find_point_needs((id, &related_ids), &mut queue, through, &needs);
        queue.retain_related_ids(key, through, &[&needs.related_ids[..], &points.related_ids].concat());

        let is_last = |version: &NeededVersion| {
            (version.writer, version.timestamp) == (self.origin, last_timestamp)
                || newest.timestamp == last_timestamp && version.descriptor == newest.descriptor
        };
        let is_own = |version: &&NeededVersion| {
            version.writer == self.origin || is_last(version) || points.moved_versions.contains(version)
        };
        let is_imported = first_timestamp <= self.imported;
        let optional_versions =
            Vec::from_iter(needs.optional_versions.iter().filter(|each| is_imported || is_own(each)).cloned());
        let mut own_versions = Vec::from_iter(needs.versions.iter().filter(is_own).cloned());
        let has_later_version =
            needs.writes.iter().any(|&(writer, timestamp)| writer == self.origin && timestamp > last_timestamp);
        let (versions, alternative) = if is_imported {
            (needs.versions, None)
        } else if has_later_version || own_versions.iter().any(is_last) || own_versions.len() == needs.versions.len() {
            let items = &queue.get_entry(key).items;
            let is_fetched = |version: &NeededVersion| {
                version.writer == self.origin
                    && items.iter().any(|item| item.is_fetched && item.timestamp == version.timestamp)
            };
            own_versions.retain(|version| !is_fetched(version) && !self.delegate_to_writer(id, version));
            (own_versions, None)
        } else {
            // Another site has replaced the origin's last version, and a point needs one of the two.
            queue.get_item_mut(key, last_index).needed_before = u64::MAX;
            let is_merged = newest.timestamp == last_timestamp;
            own_versions.push(newest);
            (needs.versions, is_merged.then_some(own_versions))
        };
        let get_age =
            |timestamp| Duration::from_nanos(self.leader.clock.generate_timestamp().saturating_sub(timestamp));
        let is_purge_expected =
            !versions.is_empty() && needs.deleted_at.is_some_and(|timestamp| get_age(timestamp) < PURGE_TIMEOUT);
        // A later item can have been merged before the scan reaches it, and the plan lacks its related subject.
        Some(Plan {
            through: through.min(queue.scanned),
            versions,
            alternative,
            optional_versions,
            removed_imports,
            points,
            is_purge_expected,
            is_purge_due: needs.is_purge_due,
        })
    }

    /// Returns whether the fetcher of another origin has yet to fetch `version`, which this origin has moved to the subject `id`.
    fn delegate_to_writer(&self, id: u64, version: &NeededVersion) -> bool {
        let queues = &self.leader.streams.get_log(version.writer).attachments.queues;
        version.writer != self.origin
            && queues[SizeClass::find_index(version.byte_count)].borrow_mut().invalidate_plan(version.timestamp, id)
    }

    /// The related subjects of the pending versions of `key` from other origins that have `byte_count` bytes. If such a version
    /// equals one of this origin, it takes that one along when it moves.
    async fn list_duplicate_ids(&self, key: EntryKey, byte_count: u64) -> Vec<u64> {
        let mut ids = Vec::new();
        for origin in self.store.shards.list_peer_sites().filter(|&origin| origin != self.origin) {
            let progress = &self.leader.streams.get_log(origin).attachments;
            let (queue, merged) = (&progress.queues[SizeClass::find_index(byte_count)], progress.merged.get());
            while queue.borrow().scanned < merged.min(self.leader.streams.get_usable(origin))
                && !queue.borrow().is_full()
            {
                self.leader.runtime.sleep(SCAN_POLL_INTERVAL).await;
            }
            let queue = queue.borrow();
            let items = queue.find_entry(key).into_iter().flat_map(|entry| &entry.items);
            ids.extend(items.filter(|item| item.byte_count == byte_count).filter_map(|item| item.related_id));
        }
        ids
    }

    /// Returns a timestamp up to which the table is certain to reflect the merged items.
    async fn confirm_merges(&self) -> u64 {
        let (leader, merged) = (&self.leader, self.get_progress().merged.get());
        while self.applied.get() < merged {
            let _guard = self.confirmation.lock().await;
            let latest = self.get_progress().merged.get();
            if self.applied.get() >= merged {
                break;
            } else if leader.confirm_leadership().await.is_ok()
                && leader.wait_for_transactions(leader.list_prepared()).await.is_ok()
            {
                self.applied.set(latest);
            } else {
                leader.runtime.sleep(RETRY_DELAY).await;
            }
        }
        self.applied.get()
    }

    /// Returns the result of the `fetch` of `versions`, or `None` if the entry `key` has ceased to need them, or if they
    /// should wait for the points.
    async fn fetch_unless_replaced(
        &self,
        class: &SizeClass,
        key: EntryKey,
        versions: impl Iterator<Item = &NeededVersion> + Clone,
        fetch: impl Future<Output = bool>,
    ) -> Option<bool> {
        let is_small = versions.clone().all(|version| SizeClass::find_index(version.byte_count) == 0);
        let now = self.leader.runtime.get_wall_time();
        let is_old =
            |version: &NeededVersion| Duration::from_nanos(now.saturating_sub(version.timestamp)) > OLD_VERSION_AGE;
        let is_small_and_old = is_small && versions.clone().all(is_old);
        let last_timestamp = class.queue.borrow().get_entry(key).get_last_timestamp();
        let is_replaced = || class.queue.borrow().is_replaced(key, last_timestamp);
        let interval = if is_small_and_old { SMALL_RECHECK_INTERVAL } else { RECHECK_INTERVAL };
        let wait_for_replacement = async {
            loop {
                self.leader.runtime.sleep(interval).await;
                if versions.clone().map(|version| self.should_wait_for_points(version)).min() == Some(true) {
                    return;
                }
                if (!is_small_and_old || is_replaced())
                    && let Some(plan) = Box::pin(self.create_plan(class, key)).await
                    && !versions
                        .clone()
                        .any(|version| plan.list_fetched_versions().any(|each| each.descriptor == version.descriptor))
                {
                    return;
                }
            }
        };
        match select(pin!(fetch), pin!(wait_for_replacement)).await {
            Either::Left((is_fetched, _)) => Some(is_fetched),
            Either::Right(_) => None,
        }
    }

    pub async fn fetch_versions(&self, versions: &[NeededVersion], is_deleted: bool) -> bool {
        let fetch_version = |version: &NeededVersion| {
            let source = if version.writer == self.store.site { self.origin } else { version.writer };
            self.data.fetch_attachment(source, version.descriptor.clone(), is_deleted)
        };
        let result = try_join_all(versions.iter().map(fetch_version)).await;
        if result == Err(FetchError::NoSpace) {
            self.get_progress().out_of_space_at.set(Some(self.leader.runtime.get_monotonic_time()));
        }
        result.is_ok()
    }

    pub async fn wait_for_retry(&self) {
        let wait_for_slot = async {
            let _slot = self.retry_slots.acquire().await;
            self.leader.runtime.sleep(RETRY_DELAY).await;
        };
        let wait_for_success = async {
            self.leader.runtime.sleep(RETRY_DELAY).await;
            self.retry_succeeded.notified().await;
        };
        select(pin!(wait_for_slot), pin!(wait_for_success)).await;
    }
}
