//! The versions in one origin's log on one shard that the site may lack, and which points need each of them.
//!
//! A ledger is rebuilt from the log after the settled point, so it needs no durable state. Its lifetimes only order the fetches and
//! estimate their sizes. Whether a point is complete is read from the site's rows: see [`MissingVersions`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use pandofs_runtime::{HashMap, probe};

use crate::successors::Succession;
use crate::{Creations, DiscardContext, FetchDirective, FetchReport, OpenSuccessor, PointReport, RecoveryPoint};

/// Beyond this, the oldest fetched versions are forgotten, and their discards count as those of missing versions.
const MAX_FETCHED_COUNT: usize = 80_000;
/// Only this much of the versions that can have a successor at another path competes with live files. There can be as many as the
/// origin deletes in W, and a link serves older requests first.
pub const MAX_URGENT_SUCCESSION_BYTES: u64 = 2 << 20;
/// Beyond this, the oldest discards are summarized.
const MAX_DISCARD_COUNT: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VersionKey {
    /// The position of its write.
    pub position: u64,
    /// The file.
    pub subject: u64,
}

/// How an operation ends the version of its subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It counts as a truncation if the new version is smaller.
    Edit,
    Truncation,
    Unlink,
    /// An unlink in a log of format 3, whose later operations name no predecessors.
    UnlinkWithUnknownRewrite,
    RenameOver,
}

/// An operation that ends the version of its subject.
#[derive(Clone, Copy)]
pub struct VersionEnd {
    pub operation: VersionKey,
    pub ending: Ending,
    /// That of the chunks of its new version, or 0.
    pub byte_count: u64,
    /// The version that it discards, and its byte count. An operation of release 0.4.0 or earlier names none.
    pub discarded: Option<(VersionKey, u64)>,
    pub context: Option<DiscardContext>,
}

/// What the rows of a shard, as of one point, refer to and the site is not known to hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissingVersions {
    /// Whether a version is missing that the origin has not freed, or rows remain to be read.
    pub has_pending: bool,
    pub has_unobtainable: bool,
    /// Implies `has_unobtainable`.
    pub has_freed: bool,
}

/// The states of the site that have a version, as far as the origin's log tells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lifetime {
    pub start: u64,
    /// The position at which the origin has ended it.
    pub end: Option<u64>,
    /// A commit timestamp by which the rows had ceased to have it, because of any site's operation.
    pub removed_by: Option<u64>,
}

impl Lifetime {
    pub fn contains(&self, point: RecoveryPoint) -> bool {
        self.start <= point.position && !self.has_ended(point)
    }

    pub fn has_ended(&self, point: RecoveryPoint) -> bool {
        self.end.is_some_and(|end| end <= point.position) || self.removed_by.is_some_and(|end| end <= point.timestamp)
    }
}

/// A version that is neither fetched nor skipped yet.
struct PendingVersion {
    lifetime: Lifetime,
    byte_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// A rewrite can still start.
    Undecided,
    /// The points before the position `end` need it.
    Predecessor { end: u64 },
    /// Another whole version has taken its path.
    Replaced,
}

const UNENDED_PREDECESSOR: Role = Role::Predecessor { end: u64::MAX };

/// A discarded version that the site is not known to hold.
struct Discard {
    position: u64,
    role: Role,
    /// The operation that has its manifest.
    source: VersionKey,
    is_unobtainable: bool,
    /// It has an effect only while `role` is undecided.
    succession: Option<Succession>,
}

/// A file that can be a fragment of the successor of `predecessors`.
#[derive(Default)]
struct Rewrite {
    predecessors: Vec<VersionKey>,
    /// That of its version. It is unknown if the file was moved to the path.
    byte_count: Option<u64>,
    /// From which the path has had that version.
    position: u64,
}

/// A discarded version that the site should fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DiscardFetch {
    /// Whether all other data goes first: it only shortens the wait of a `sync`, or earlier ones keep the link busy for its point.
    pub is_optional: bool,
    pub version: VersionKey,
    /// The operation that has its manifest: its write, or one that names it.
    pub source: VersionKey,
}

#[derive(Default)]
pub struct VersionLedger {
    scanned: u64,
    settled: u64,
    /// By subject. Each list is sorted, and not empty.
    versions: HashMap<u64, Vec<PendingVersion>>,
    version_count: usize,
    discards: BTreeMap<VersionKey, Discard>,
    /// The positions of the discards that were removed to bound the memory. They count as undecided.
    summarized_discards: Option<RangeInclusive<u64>>,
    /// By subject.
    rewrites: HashMap<u64, Rewrite>,
    /// The versions after the settled point that the site has fetched.
    fetched: BTreeSet<VersionKey>,
    creations: Creations,
}

/// The origin's operations, in the order of its log.
impl VersionLedger {
    /// Call before [`Self::add_version`].
    pub fn end_version(&mut self, VersionEnd { operation, ending, byte_count, discarded, context }: VersionEnd) {
        let VersionKey { position, subject } = operation;
        self.continue_rewrite(operation, ending, byte_count);
        let last = self.versions.get_mut(&subject).and_then(|versions| versions.last_mut());
        let pending = last.filter(|version| version.lifetime.end.is_none()).map(|version| {
            version.lifetime.end = Some(position);
            (VersionKey { position: version.lifetime.start, subject }, version.byte_count)
        });
        let Some((key, discarded_bytes)) = discarded.or(pending) else { return };
        let role = match ending {
            Ending::Edit if byte_count >= discarded_bytes => return,
            Ending::Edit | Ending::Truncation if byte_count > 0 => UNENDED_PREDECESSOR,
            Ending::Edit | Ending::Truncation | Ending::Unlink => Role::Undecided,
            Ending::UnlinkWithUnknownRewrite => UNENDED_PREDECESSOR,
            Ending::RenameOver => Role::Replaced,
        };
        // Of the versions of one transaction, only the last is ever visible.
        if key.position >= position || self.fetched.contains(&key) {
            return;
        }
        let source = if discarded.is_some() { operation } else { key };
        let succession = context.map(|DiscardContext { uid, .. }| Succession {
            uid,
            position,
            byte_count: discarded_bytes,
            has_successor: false,
            open_until: 0,
        });
        self.discards.insert(key, Discard { position, role, source, is_unobtainable: false, succession });
        if matches!(ending, Ending::Edit | Ending::Truncation) {
            self.add_rewrite(operation, key, Some(byte_count));
        }
    }

    /// Call for an operation at `position` that creates a regular file for `uid`. One ledger of each shard must get them.
    pub fn add_creation(&mut self, position: u64, uid: u32, rewrite_window: Duration) {
        self.creations.add_position(uid, position, rewrite_window.as_nanos() as u64);
    }

    /// Call for an operation that writes chunks.
    pub fn add_version(&mut self, key: VersionKey, byte_count: u64) {
        let versions = self.versions.entry(key.subject).or_insert_with(|| Vec::with_capacity(1));
        self.version_count += usize::from(versions.pop_if(|last| last.lifetime.start == key.position).is_none());
        let lifetime = Lifetime { start: key.position, ..Lifetime::default() };
        versions.push(PendingVersion { lifetime, byte_count });
    }

    /// Call for an operation that gives its subject the path of `predecessor`, which can belong to another shard. `byte_count` is that
    /// of the chunks of the subject, if the operation shows it.
    pub fn add_predecessor(&mut self, operation: VersionKey, predecessor: VersionKey, byte_count: Option<u64>) {
        if predecessor.position > self.settled {
            let (position, role) = (operation.position, UNENDED_PREDECESSOR);
            let discard = Discard { position, role, source: operation, is_unobtainable: false, succession: None };
            self.discards.entry(predecessor).or_insert(discard).role = role;
            self.add_rewrite(operation, predecessor, byte_count);
        }
    }

    /// Records that the ledger has been given all operations up to `position`.
    pub fn advance_scan(&mut self, position: u64) {
        self.scanned = position;
    }

    fn add_rewrite(&mut self, operation: VersionKey, predecessor: VersionKey, byte_count: Option<u64>) {
        let rewrite = self.rewrites.entry(operation.subject).or_default();
        rewrite.predecessors.push(predecessor);
        (rewrite.byte_count, rewrite.position) = (byte_count, operation.position);
    }

    /// The version with which a rewrite is discarded counts as whole, and so replaces its predecessors, unless it has no chunks.
    fn continue_rewrite(&mut self, VersionKey { position, subject }: VersionKey, ending: Ending, byte_count: u64) {
        let Some(rewrite) = self.rewrites.get_mut(&subject) else { return };
        let previous_bytes = rewrite.byte_count.replace(byte_count);
        let is_discarded = match ending {
            Ending::Edit => previous_bytes > Some(byte_count),
            Ending::Truncation => previous_bytes > Some(0),
            Ending::Unlink | Ending::UnlinkWithUnknownRewrite => previous_bytes != Some(0),
            Ending::RenameOver => true,
        };
        if !is_discarded && ending != Ending::Edit && byte_count == 0 {
            return;
        }
        let end = std::mem::replace(&mut rewrite.position, position);
        for key in &rewrite.predecessors {
            if let Some(discard) = self.discards.get_mut(key) {
                discard.role = if is_discarded { Role::Predecessor { end } } else { UNENDED_PREDECESSOR };
            }
        }
        if is_discarded {
            self.rewrites.remove(&subject);
        }
    }
}

/// What the rows and the fetches show.
impl VersionLedger {
    /// Records that the rows lacked the version at the commit timestamp `timestamp`, and returns its lifetime.
    pub fn record_removal(&mut self, key: VersionKey, timestamp: u64) -> Lifetime {
        let Some(PendingVersion { lifetime, .. }) = self.find_version_mut(key) else {
            return Lifetime { start: key.position, end: Some(key.position), removed_by: None };
        };
        lifetime.removed_by = Some(lifetime.removed_by.map_or(timestamp, |earlier| earlier.min(timestamp)));
        *lifetime
    }

    /// Records that a file has the version although the site has merged up to `position`: a concurrent operation has kept it.
    pub fn record_presence(&mut self, key: VersionKey, position: u64) {
        if let Some(PendingVersion { lifetime, .. }) = self.find_version_mut(key) {
            lifetime.end.take_if(|end| *end <= position);
            lifetime.removed_by = None;
        }
    }

    pub fn record_fetch(&mut self, key: VersionKey) {
        self.discards.remove(&key);
        if self.fetched.insert(key) && self.fetched.len() > MAX_FETCHED_COUNT {
            self.fetched.pop_first();
        }
        self.remove_versions(key.subject, key.position..=key.position);
    }

    /// Records that no site can supply a discarded version.
    pub fn record_unobtainable_discard(&mut self, key: VersionKey) {
        self.discards.entry(key).and_modify(|discard| discard.is_unobtainable = true);
    }

    /// Forgets the versions of `subject` at `positions`, which are fetched or skipped. Their discards remain.
    pub fn remove_versions(&mut self, subject: u64, positions: RangeInclusive<u64>) {
        let Some(versions) = self.versions.get_mut(&subject) else { return };
        let start = versions.partition_point(|version| version.lifetime.start < *positions.start());
        let end = versions.partition_point(|version| version.lifetime.start <= *positions.end());
        self.version_count -= versions.drain(start..end).count();
        if versions.is_empty() {
            self.versions.remove(&subject);
        }
    }

    /// Like [`Self::remove_versions`], for all subjects.
    pub fn remove_all_versions(&mut self, through: u64) {
        for subject in Vec::from_iter(self.versions.keys().copied()) {
            self.remove_versions(subject, 0..=through);
        }
    }

    fn find_version_mut(&mut self, key: VersionKey) -> Option<&mut PendingVersion> {
        let versions = self.versions.get_mut(&key.subject)?;
        let index = versions.binary_search_by_key(&key.position, |version| version.lifetime.start).ok()?;
        Some(&mut versions[index])
    }

    /// `creations` can be those of any shards.
    pub fn record_creations(&mut self, creations: &Creations) {
        let successions = self.discards.values_mut().filter_map(|discard| discard.succession.as_mut());
        let last_creation = creations.find_last_position();
        successions.for_each(|succession| succession.find_successor(last_creation));
    }

    /// `successors` replace the earlier ones, and are sorted by their discards.
    pub fn record_open_successors(&mut self, successors: &[OpenSuccessor]) {
        let successions = self.discards.values_mut().filter_map(|discard| discard.succession.as_mut());
        successions.for_each(|succession| succession.follow_open_successors(successors));
    }

    /// Forgets what no present or later point can need.
    pub fn follow_directive(&mut self, directive: &FetchDirective) {
        self.settled = self.settled.max(directive.settled);
        let first_unsettled = VersionKey { position: self.settled + 1, subject: 0 };
        self.discards = self.discards.split_off(&first_unsettled);
        self.fetched = self.fetched.split_off(&first_unsettled);
        self.summarized_discards.take_if(|positions| *positions.end() <= self.settled);
        self.creations.remove_through(self.settled);
        self.record_creations(&directive.creations);
        let mut excess_count = self.discards.len().saturating_sub(MAX_DISCARD_COUNT);
        self.discards.retain(|key, discard| {
            if matches!(discard.role, Role::Predecessor { end } if end <= directive.horizon.position)
                && !list_positions(directive).any(|position| discard.is_predecessor(*key, position))
            {
                discard.role = Role::Replaced;
            }
            if excess_count == 0
                || matches!(discard.role, Role::Predecessor { .. })
                || self.rewrites.contains_key(&key.subject)
                || discard.get_succession().is_some_and(|succession| can_be_needed(succession, directive))
            {
                return true;
            }
            excess_count -= 1;
            let (first, last) = self.summarized_discards.take().map_or((u64::MAX, 0), RangeInclusive::into_inner);
            self.summarized_discards = Some(first.min(discard.position)..=last.max(discard.position));
            false
        });
        self.rewrites.retain(|_, rewrite| {
            rewrite.predecessors.retain(|key| self.discards.contains_key(key));
            !rewrite.predecessors.is_empty()
        });
    }
}

/// Queries.
impl VersionLedger {
    pub fn get_scanned_position(&self) -> u64 {
        self.scanned
    }

    pub fn get_creations(&self) -> &Creations {
        &self.creations
    }

    /// A report takes time in proportion to it.
    pub fn get_entry_count(&self) -> usize {
        self.version_count + self.discards.len()
    }

    pub fn get_version_count(&self) -> usize {
        self.version_count
    }

    /// Whether [`Self::end_version`] can have an effect for an operation of `subject` that names no version.
    pub fn has_subject(&self, subject: u64) -> bool {
        self.versions.contains_key(&subject) || self.rewrites.contains_key(&subject)
    }

    pub fn is_ended_by_origin(&self, key: VersionKey) -> bool {
        let versions = self.versions.get(&key.subject).into_iter().flatten();
        versions.rev().find(|each| each.lifetime.start == key.position).is_some_and(|each| each.lifetime.end.is_some())
    }

    /// Whether an incomplete point lacks a version that the origin has ended: the origin writes faster than the site fetches.
    pub fn lacks_ended_version(&self, directive: &FetchDirective) -> bool {
        let mut ended = self.versions.values().flatten().filter(|each| each.lifetime.end.is_some());
        ended.any(|version| directive.list_incomplete_points().any(|point| version.lifetime.contains(point)))
    }

    /// It has the points that the scan has reached.
    pub fn create_report(
        &self,
        directive: &FetchDirective,
        is_out_of_space: bool,
        find_missing: impl Fn(RecoveryPoint) -> MissingVersions,
    ) -> FetchReport {
        let list_versions = |point| self.versions.values().flatten().filter(move |each| each.lifetime.contains(point));
        let sum_bytes = |point| list_versions(point).map(|version| version.byte_count).fold(0, u64::saturating_add);
        let describe_point = |&(point, is_complete): &(RecoveryPoint, bool)| {
            let report = self.describe_discards(point, directive, is_out_of_space);
            let missing = if is_complete { MissingVersions::default() } else { find_missing(point) };
            PointReport {
                is_incomplete: missing.has_pending || missing.has_freed,
                is_unobtainable: missing.has_unobtainable,
                is_freed: missing.has_freed,
                missing_bytes: if missing.has_pending { u64::max(sum_bytes(point), 1) } else { 0 },
                ..report
            }
        };
        let points = directive.points.iter().filter(|(point, _)| point.position <= self.scanned);
        let list_successions = || self.discards.values().filter_map(Discard::get_succession);
        let list_undecided = || list_successions().filter(|succession| !succession.has_successor);
        let find_known_position = |succession: &Succession| match directive.creations.has_user(succession.uid) {
            true => directive.creations_through,
            false => succession.position,
        };
        let (newest, newest_aged) =
            (directive.horizon.position, directive.get_aged_position(directive.horizon.position));
        let open_successions = list_successions().filter(|succession| succession.is_open_at(newest, newest_aged));
        FetchReport {
            scanned: self.scanned,
            succession_bytes: open_successions.map(|succession| succession.byte_count).fold(0, u64::saturating_add),
            creations_through: list_undecided().map(find_known_position).min(),
            creations: self.creations.clone(),
            discarding_users: list_undecided().map(|succession| succession.uid).collect(),
            missing_bytes: if self.scanned < directive.horizon.position {
                u64::MAX
            } else {
                sum_bytes(directive.horizon)
            },
            is_out_of_space,
            skipped_at: 0,
            points: points.map(describe_point).collect(),
        }
    }

    fn describe_discards(
        &self,
        point: RecoveryPoint,
        directive: &FetchDirective,
        is_out_of_space: bool,
    ) -> PointReport {
        let summarized = self.summarized_discards.as_ref().filter(|positions| *positions.start() <= point.position);
        let last_discard = summarized.map_or(0, |positions| point.position.min(*positions.end()));
        let mut report =
            PointReport { point, last_discard, last_undecided_discard: last_discard, ..PointReport::default() };
        for (&key, discard) in self.discards.iter().take_while(|(key, _)| key.position <= point.position) {
            if discard.position <= point.position {
                report.last_discard = report.last_discard.max(discard.position);
                if discard.role == Role::Undecided {
                    report.last_undecided_discard = report.last_undecided_discard.max(discard.position);
                }
            }
            if !discard.is_needed(key, point.position, directive) {
                continue;
            } else if discard.is_unobtainable || is_out_of_space {
                report.last_unobtainable_discard = report.last_unobtainable_discard.max(discard.position);
            } else if let Some(succession) = discard.get_succession() {
                report.succession_bytes = report.succession_bytes.saturating_add(succession.byte_count);
            } else {
                probe!("data_sync.predecessor_needed");
                report.lacks_predecessor = true;
            }
        }
        report
    }

    /// Oldest first.
    pub fn list_discard_fetches(&self, directive: &FetchDirective) -> impl Iterator<Item = DiscardFetch> {
        let mut succession_bytes = 0u64;
        self.discards.iter().filter(|(_, discard)| !discard.is_unobtainable).filter_map(move |(&version, discard)| {
            let is_awaited = discard.role == Role::Undecided && directive.awaited_discards.contains(&discard.position);
            let is_needed = list_positions(directive).any(|each| discard.is_needed(version, each, directive));
            let mut is_optional = !is_needed;
            if let Some(succession) = discard.get_succession().filter(|_| is_needed) {
                is_optional = succession_bytes >= MAX_URGENT_SUCCESSION_BYTES;
                succession_bytes = succession_bytes.saturating_add(succession.byte_count);
            }
            (is_needed || is_awaited).then_some(DiscardFetch { is_optional, version, source: discard.source })
        })
    }

    /// For a ledger of the origin's own log: the versions that it has ended, and that a site with `directive` can still need.
    pub fn list_needed_versions(&self, directive: &FetchDirective) -> Vec<VersionKey> {
        let is_needed = |start, end| {
            start > directive.settled
                && (end > directive.horizon.position
                    || list_positions(directive).any(|each| (start..end).contains(&each)))
        };
        let versions = self.versions.iter().flat_map(|(&subject, versions)| {
            let lifetimes = versions.iter().map(|version| version.lifetime);
            let needed = lifetimes.filter(|lifetime| lifetime.end.is_some_and(|end| is_needed(lifetime.start, end)));
            needed.map(move |lifetime| VersionKey { position: lifetime.start, subject })
        });
        let discards = self.discards.iter().filter(|(key, discard)| match discard.role {
            Role::Undecided => {
                let succession = discard.get_succession().filter(|succession| succession.has_successor);
                directive.awaited_discards.contains(&discard.position)
                    || key.position > directive.settled && succession.is_some_and(|each| can_be_needed(each, directive))
            }
            Role::Predecessor { end } => is_needed(key.position, end),
            Role::Replaced => false,
        });
        versions.chain(discards.map(|(&key, _)| key)).collect()
    }
}

impl Discard {
    /// Whether a point at `position` needs this version, which has `key`, as a predecessor of a file at any path.
    fn is_needed(&self, key: VersionKey, position: u64, directive: &FetchDirective) -> bool {
        let is_open = |each: &Succession| each.is_open_at(position, directive.get_aged_position(position));
        self.is_predecessor(key, position)
            || self.get_succession().is_some_and(|each| each.has_successor && is_open(each))
    }

    /// Like [`Self::is_needed`], for a rewrite at the same path.
    fn is_predecessor(&self, key: VersionKey, position: u64) -> bool {
        matches!(self.role, Role::Predecessor { end } if (key.position..end).contains(&position))
    }

    fn get_succession(&self) -> Option<&Succession> {
        self.succession.as_ref().filter(|_| self.role == Role::Undecided)
    }
}

/// Whether a present or later point can precede the whole successor.
fn can_be_needed(succession: &Succession, directive: &FetchDirective) -> bool {
    let newest = directive.horizon.position.max(succession.position);
    let mut positions = list_positions(directive).chain([newest]);
    positions.any(|position| succession.is_open_at(position, directive.get_aged_position(position)))
}

fn list_positions(directive: &FetchDirective) -> impl Iterator<Item = u64> {
    directive.points.iter().map(|(point, _)| point.position).chain(directive.relayed_positions.iter().copied())
}
