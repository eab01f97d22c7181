//! Fetches the attachments that one origin has published on one shard.
//!
//! One task serves all pending versions of a subject. Once they are merged, it fetches only what the subject's rows need
//! now, which completes all of them. So the transfers follow the live data, not the number of versions.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select, try_join_all};
use pandofs_runtime::probe;
use pandofs_transport::SiteId;
use tokio::sync::{Mutex, Notify, Semaphore, SemaphorePermit};

use super::discard::DiscardedVersions;
use super::gaps::AWAITED_POSITION_DELAY;
use super::queue::{EntryKey, Queue};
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
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The fetches that are repeated per [`RETRY_DELAY`] while none of them succeeds.
const RETRY_COUNT: usize = 128;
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
    discarded: DiscardedVersions,
    is_purge_expected: bool,
    /// Set if only open handles need `versions`: the gap that remains if the origin has freed them.
    purge_gap: Option<Range<u64>>,
}

impl Plan {
    fn list_fetched_versions(&self) -> impl Iterator<Item = &NeededVersion> + Clone {
        self.versions.iter().chain(self.discarded.list_fetched_versions())
    }

    /// Whether this plan ends the running fetch of `versions`. Without `may_abandon`, that cannot happen repeatedly.
    fn supersedes_fetch<'a>(
        &self,
        mut versions: impl Iterator<Item = &'a NeededVersion>,
        running_plan: Option<&Plan>,
        may_abandon: bool,
    ) -> bool {
        let is_needed =
            |version: &NeededVersion| self.list_fetched_versions().any(|each| each.descriptor == version.descriptor);
        may_abandon && !versions.any(is_needed)
            || self.list_fetched_versions().next().is_none()
            || self.is_optional() != running_plan.is_some_and(Plan::is_optional)
            || self.discarded.list_fetched_versions().next().is_none()
                && running_plan.is_some_and(|running| !running.discarded.list_fetched_versions().all(is_needed))
    }

    /// Whether it has the lowest priority, and so takes no slot.
    fn is_optional(&self) -> bool {
        self.versions.is_empty() && self.discarded.has_only_deletions()
    }

    fn find_class_index(&self) -> usize {
        SizeClass::find_index(self.list_fetched_versions().map(|version| version.byte_count).max().unwrap_or(0))
    }
}

enum Attempt {
    Completed {
        through: u64,
    },
    /// The caller repeats it at once.
    Postponed,
    /// The versions that it was fetching have been replaced.
    Abandoned,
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
        // Abandoning every replaced version would starve a subject that changes faster than it is transferred.
        let (mut has_failed, mut may_abandon) = (false, true);
        let purge_deadline = self.leader.runtime.get_monotonic_time() + PURGE_TIMEOUT;
        loop {
            let through = match self.run_attempt(class_index, key, may_abandon, purge_deadline).await {
                Attempt::Completed { .. } if class.queue.borrow_mut().invalid_plans.remove(&key) => continue,
                Attempt::Completed { through } => through,
                Attempt::Postponed => continue,
                Attempt::Abandoned => {
                    may_abandon = false;
                    continue;
                }
                Attempt::Failed => {
                    has_failed = true;
                    self.wait_for_retry().await;
                    continue;
                }
            };
            if has_failed {
                self.retry_succeeded.notify_waiters();
            }
            (has_failed, may_abandon) = (false, true);
            self.add_copy_gaps(&class.queue.borrow(), key, through);
            let was_full = class.queue.borrow().is_full();
            let has_items = class.queue.borrow_mut().complete_items(key, through);
            // A large version that is already replaced can be a fragment, which is no substitute for what it has displaced.
            if has_items && class_index > 0 {
                self.get_progress().skipped.update(|skipped| skipped.max(through));
            }
            self.publish_progress();
            if was_full {
                self.get_progress().scan_unblocked.notify_one();
            }
            if !has_items {
                return;
            }
        }
    }

    async fn run_attempt(
        &self,
        class_index: usize,
        key: EntryKey,
        may_abandon: bool,
        purge_deadline: Duration,
    ) -> Attempt {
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
        let Some(plan) = plan else { return self.fetch_newest(class, key, slot, may_abandon).await };
        let now = self.leader.runtime.get_monotonic_time();
        if plan.is_purge_expected && now < purge_deadline
            || plan.discarded.has_gap() && now < self.leader.started_at + AWAITED_POSITION_DELAY
        {
            drop(slot);
            self.leader.runtime.sleep(PURGE_POLL_INTERVAL).await;
            return Attempt::Postponed;
        }
        if plan.versions.is_empty() {
            probe!("store.dead_attachment_skipped");
            self.get_progress().skipped.update(|skipped| skipped.max(plan.through));
        }
        let _slot = (!plan.is_optional()).then_some(slot);
        let fetch = self.execute_plan(&plan);
        match self
            .fetch_unless_replaced(class, key, plan.list_fetched_versions(), Some(&plan), fetch, may_abandon)
            .await
        {
            None => Attempt::Abandoned,
            Some(true) => Attempt::Completed { through: plan.through },
            Some(false) => Attempt::Failed,
        }
    }

    /// Returns whether the site holds what `plan` needs. It has then recorded the gaps.
    async fn execute_plan(&self, plan: &Plan) -> bool {
        let Some(mut gaps) = Box::pin(self.fetch_discarded_versions(&plan.discarded)).await else { return false };
        let mut is_fetched = false;
        for versions in [&plan.versions].into_iter().chain(&plan.alternative) {
            is_fetched = is_fetched || self.fetch_versions(versions, false).await;
        }
        if !is_fetched {
            if plan.purge_gap.is_none() || Box::pin(self.fetch_obtainable_versions(&plan.versions)).await.is_none() {
                return false;
            }
            self.get_progress().skipped.update(|skipped| skipped.max(plan.through));
            gaps.extend(plan.purge_gap.clone());
        }
        gaps.into_iter().for_each(|gap| self.get_progress().gaps.borrow_mut().add_gap(gap));
        true
    }

    /// For an entry whose rows do not tell what is needed: it is not merged yet, or has no subject.
    async fn fetch_newest(
        &self,
        class: &SizeClass,
        key: EntryKey,
        slot: SemaphorePermit<'_>,
        may_abandon: bool,
    ) -> Attempt {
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
        let (descriptor, versions) = (newest.descriptor.clone(), [newest]);
        let fetch = self.fetch_versions(&versions, false);
        let Some(is_fetched) = self.fetch_unless_replaced(class, key, versions.iter(), None, fetch, may_abandon).await
        else {
            return Attempt::Abandoned;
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
        let is_retired = |site| self.leader.streams.directive.borrow().retirements.get_final_cut(site).is_some();
        let can_be_lost = |writer| is_retired(writer) || is_retired(self.origin);
        let needs = self.data.list_needs(&self.leader.table, id, &related_ids, &can_be_lost);
        let mut discarded = self.find_discarded_versions(id, &queue, through, &needs);
        queue.retain_related_ids(key, through, &needs.related_ids);
        // What precedes a truncation does not depend on the later versions, so an exempt position need not wait for those.
        if let Some(through) = discarded.find_first_exempt()
            && first_timestamp > self.imported
            && through < last_timestamp
            && queue.lifetimes.is_removed((id, through))
            && needs.versions.iter().all(|version| version.writer == self.origin && version.timestamp > through)
        {
            discarded.defer_later_versions(through);
            return Some(Plan { through, discarded, ..Plan::default() });
        }

        let is_last = |version: &NeededVersion| {
            (version.writer, version.timestamp) == (self.origin, last_timestamp)
                || newest.timestamp == last_timestamp && version.descriptor == newest.descriptor
        };
        let is_own = |version: &&NeededVersion| version.writer == self.origin || is_last(version);
        let mut own_versions = Vec::from_iter(needs.versions.iter().filter(is_own).cloned());
        let has_later_version =
            needs.writes.iter().any(|&(writer, timestamp)| writer == self.origin && timestamp > last_timestamp);
        let (versions, alternative) = if first_timestamp <= self.imported {
            (needs.versions, None)
        } else if has_later_version || own_versions.iter().any(is_last) || own_versions.len() == needs.versions.len() {
            own_versions.retain(|version| !self.delegate_to_writer(id, version));
            (own_versions, None)
        } else {
            let is_merged = newest.timestamp == last_timestamp;
            own_versions.push(newest);
            (needs.versions, is_merged.then_some(own_versions))
        };
        let get_age =
            |timestamp| Duration::from_nanos(self.leader.clock.generate_timestamp().saturating_sub(timestamp));
        let is_purge_expected =
            !versions.is_empty() && needs.deleted_at.is_some_and(|timestamp| get_age(timestamp) < PURGE_TIMEOUT);
        let purge_gap = needs.is_purge_due.then_some(first_timestamp..discarded.gap_end);
        // A later item can have been merged before the scan reaches it, and the plan lacks its related subject.
        Some(Plan {
            through: through.min(queue.scanned),
            versions,
            alternative,
            discarded,
            is_purge_expected,
            purge_gap,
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

    /// Returns the result of the `fetch` of `versions`, or `None` if the entry `key` has ceased to need them.
    async fn fetch_unless_replaced(
        &self,
        class: &SizeClass,
        key: EntryKey,
        versions: impl Iterator<Item = &NeededVersion> + Clone,
        running_plan: Option<&Plan>,
        fetch: impl Future<Output = bool>,
        may_abandon: bool,
    ) -> Option<bool> {
        let is_small = versions.clone().all(|version| SizeClass::find_index(version.byte_count) == 0);
        let now = self.leader.runtime.get_wall_time();
        let is_old =
            |version: &NeededVersion| Duration::from_nanos(now.saturating_sub(version.timestamp)) > OLD_VERSION_AGE;
        let is_small_and_old = is_small && versions.clone().all(is_old);
        let may_abandon = may_abandon || is_small_and_old;
        let last_timestamp = class.queue.borrow().get_entry(key).get_last_timestamp();
        let is_replaced = || class.queue.borrow().is_replaced(key, last_timestamp);
        // The deletions between two waiting `sync` calls expire only after the first has ended, so this limits the rate of calls.
        let can_expire = running_plan.is_some_and(Plan::is_optional);
        let interval = if is_small_and_old || can_expire { SMALL_RECHECK_INTERVAL } else { RECHECK_INTERVAL };
        let wait_for_replacement = async {
            loop {
                self.leader.runtime.sleep(interval).await;
                if (!is_small_and_old || is_replaced())
                    && let Some(plan) = Box::pin(self.create_plan(class, key)).await
                    && plan.supersedes_fetch(versions.clone(), running_plan, may_abandon)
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

    async fn wait_for_retry(&self) {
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
