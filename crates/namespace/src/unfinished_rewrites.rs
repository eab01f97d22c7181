//! Decides which [touches](crate::touches) of one origin stay beyond the recovery window, because a rewrite can be unfinished.
//!
//! Only a job knows which file succeeds a discarded version. So that version stays while any *write activity* lasts that has started
//! within a rewrite window of the discard, whatever its directory, owner or size. An activity is any file that is open for writing, or a
//! *chain* with the same last name: the endings of versions under one path, which the origin keeps changing or has open. Any attempt of a restarted
//! job can be whole, so a chain also keeps its first version, and its first, largest and last discarded one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{Inode, Location};
use pandofs_protocol::{NameHash, Touch, TouchKind, VersionId};
use pandofs_runtime::hash::mix_bits;
use pandofs_runtime::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use crate::rewrites::PathHash;
use crate::touches::TouchRow;

/// The starts of activities are rounded down to this part of the rewrite window, which bounds their number.
pub(crate) const INTERVALS_PER_WINDOW: u32 = 8;

pub(crate) fn round_to_interval(timestamp: u64, rewrite_window: Duration) -> u64 {
    timestamp - timestamp % (rewrite_window / INTERVALS_PER_WINDOW).as_nanos().max(1) as u64
}

/// By rounded timestamp, the names of the chains that have started then. Each name sets one bit, so it can stand for others too.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ChainStarts(BTreeMap<u64, u128>);

impl ChainStarts {
    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(&time, names)| *self.0.entry(time).or_default() |= names);
    }

    pub fn add_start(&mut self, timestamp: u64, name_bit: u128, rewrite_window: Duration) {
        *self.0.entry(round_to_interval(timestamp, rewrite_window)).or_default() |= name_bit;
    }

    /// The job has written the first version of `chain`, or else has ended it.
    fn add_chain(&mut self, Chain { first, .. }: &Chain, rewrite_window: Duration) {
        self.add_start(first.written_at, first.name_bit, rewrite_window);
        self.add_start(first.time, first.name_bit, rewrite_window);
    }
}

fn compute_name_bit(touch: &Touch) -> u128 {
    let compute_bit =
        |location: &Location| 1 << (mix_bits(NameHash::compute(&location.name).0) % u64::from(u128::BITS));
    touch.location.as_ref().map_or(0, compute_bit)
}

/// The write activities of one origin.
pub(crate) struct WriteActivities {
    pub rewrite_window: Duration,
    /// By the rounded timestamp of an opening, the position of the first discard that its file can succeed.
    pub openings: BTreeMap<u64, u64>,
    pub chain_starts: ChainStarts,
}

impl WriteActivities {
    /// Whether an activity has started soon after the discard, or its file was opened shortly before the end of the version.
    fn needs_version(&self, ending: &Ending) -> bool {
        let window = self.rewrite_window.as_nanos() as u64;
        let round = |timestamp| round_to_interval(timestamp, self.rewrite_window);
        let mut openings = self.openings.range(round(ending.written_at.max(ending.time.saturating_sub(window)))..);
        let mut starts = self.chain_starts.0.range(round(ending.time)..=ending.time + window);
        match ending.kind {
            EndingKind::Edit => openings.next().is_some_and(|(&opened_at, _)| opened_at <= ending.time),
            EndingKind::Discard => {
                openings.any(|(_, &first_discard)| first_discard <= ending.time)
                    || starts.any(|(_, names)| names & ending.name_bit != 0)
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum EndingKind {
    /// A write that neither truncates nor shortens the file.
    Edit,
    Discard,
}

/// A touch that ends a version.
#[derive(Clone, Copy)]
struct Ending {
    inode: Inode,
    time: u64,
    kind: EndingKind,
    written_at: u64,
    name_bit: u128,
    byte_count: u64,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum ChainKey {
    /// It stays the same if the directory is removed and created again.
    Path(PathHash, Bytes),
    Location(Location),
}

/// The endings that a chain keeps.
struct Chain {
    first: Ending,
    /// The last one of any kind. It tells which file the present attempt writes.
    latest: Ending,
    /// These omit edits. The last one can be empty, and tells when the present attempt has started.
    last: Option<Ending>,
    /// The first, the largest and the last of those that are not empty.
    nonempty: Option<[Ending; 3]>,
    has_recent_touch: bool,
    has_open_file: bool,
}

impl Chain {
    /// Call in the order of the rows.
    fn add_ending(&mut self, ending: Ending) {
        if ending.time < self.first.time {
            self.first = ending;
        }
        if ending.time >= self.latest.time {
            self.latest = ending;
        }
        if ending.kind == EndingKind::Edit {
            return;
        }
        self.last = self.last.into_iter().chain([ending]).max_by_key(|each| each.time);
        if ending.byte_count > 0 {
            let [first, largest, last] = self.nonempty.unwrap_or([ending; 3]);
            let get_size_rank = |each: Ending| (each.byte_count, Reverse(each.time));
            self.nonempty = Some([
                if ending.time < first.time { ending } else { first },
                if get_size_rank(ending) > get_size_rank(largest) { ending } else { largest },
                if ending.time >= last.time { ending } else { last },
            ]);
        }
    }

    fn list_endings(&self) -> impl Iterator<Item = Ending> {
        [self.first, self.latest].into_iter().chain(self.last).chain(self.nonempty.into_iter().flatten())
    }
}

/// The chains in the *expired* rows, which have left the window. Call its methods in their order, each for all its rows.
#[derive(Default)]
pub(crate) struct RewriteChains {
    path_hashes: HashMap<Inode, PathHash>,
    chains: HashMap<ChainKey, Chain>,
    keys_by_file: HashMap<Inode, ChainKey>,
}

impl RewriteChains {
    /// For the expired rows.
    pub fn add_path_hashes(&mut self, row: &TouchRow) {
        self.path_hashes.extend(&row.annotations.path_hashes);
    }

    pub fn add_expired_row(&mut self, row: &TouchRow) {
        for (touch, ending) in list_endings(row) {
            let Some(location) = &touch.location else { continue };
            let key = create_key(location, self.path_hashes.get(&location.parent));
            let chain = Chain {
                first: ending,
                latest: ending,
                last: None,
                nonempty: None,
                has_recent_touch: false,
                has_open_file: false,
            };
            self.chains.entry(key.clone()).or_insert(chain).add_ending(ending);
            self.keys_by_file.insert(touch.inode, key);
        }
    }

    /// For the other rows. Calls `add_start` with each timestamp and name bit with which a chain without an expired row can have started.
    pub fn add_recent_row(&mut self, row: &TouchRow, mut add_start: impl FnMut(u64, u128)) {
        for touch in &row.touches {
            let path_keys = touch.location.iter().filter(|_| !self.chains.is_empty()).flat_map(|location| {
                let path_hashes =
                    [self.path_hashes.get(&location.parent), row.annotations.path_hashes.get(&location.parent)];
                path_hashes.map(|path_hash| create_key(location, path_hash))
            });
            let mut has_chain = false;
            for key in Vec::from_iter(path_keys).iter().chain(self.keys_by_file.get(&touch.inode)) {
                if let Some(chain) = self.chains.get_mut(key) {
                    (chain.has_recent_touch, has_chain) = (true, true);
                }
            }
            if !has_chain {
                add_start(touch.version.timestamp.time, compute_name_bit(touch));
                if touch.kind == TouchKind::Overwritten {
                    add_start(touch.time, compute_name_bit(touch));
                }
            }
        }
    }

    /// For the files that are open for writing. Their chains last while the job pauses.
    pub fn add_open_file(&mut self, inode: &Inode) {
        if let Some(chain) = self.keys_by_file.get(inode).and_then(|key| self.chains.get_mut(key)) {
            chain.has_open_file = true;
        }
    }

    /// Adds the starts of the lasting chains to `activities`. A chain also lasts while another activity can be its next attempt, or
    /// if not `knows_openings`. Such a chain prolongs no further one, or a busy origin would keep all.
    pub fn select_versions(self, mut activities: WriteActivities, knows_openings: bool) -> KeptVersions {
        let window = activities.rewrite_window;
        let continued = self.chains.values().filter(|chain| chain.has_recent_touch);
        continued.for_each(|chain| activities.chain_starts.add_chain(chain, window));
        let lasting = Vec::from_iter(self.chains.values().filter(|chain| {
            !knows_openings
                || chain.has_recent_touch
                || chain.has_open_file
                || chain.last.is_some_and(|ending| activities.needs_version(&ending))
        }));
        lasting.iter().for_each(|chain| activities.chain_starts.add_chain(chain, window));
        let endings = lasting.iter().flat_map(|chain| chain.list_endings());
        let chain_endings = endings.map(|ending| (ending.inode, ending.time)).collect();
        KeptVersions { activities, chain_endings, path_hashes: self.path_hashes }
    }
}

pub(crate) struct KeptVersions {
    /// The caller adds the starts of the chains of other shards.
    pub activities: WriteActivities,
    /// Each as its file and time.
    chain_endings: HashSet<(Inode, u64)>,
    path_hashes: HashMap<Inode, PathHash>,
}

impl KeptVersions {
    /// The activities are known for the discards up to `known_through`.
    fn is_kept(&self, ending: &Ending, known_through: u64) -> bool {
        let is_undecided = ending.kind == EndingKind::Discard && ending.time > known_through;
        self.chain_endings.contains(&(ending.inode, ending.time))
            || ending.byte_count > 0 && (is_undecided || self.activities.needs_version(ending))
    }

    /// The versions that stay of those that `row` ends.
    pub fn list_versions(&self, row: &TouchRow) -> impl Iterator<Item = VersionId> {
        let kept = list_endings(row).filter(|(_, ending)| self.is_kept(ending, u64::MAX));
        kept.map(|(touch, _)| touch.version.timestamp)
    }

    /// What stays of the expired `row`. To be classified again, a touch needs its path hash, and an edit needs its new version.
    pub fn trim_row(&self, row: &TouchRow, known_through: u64) -> TouchRow {
        let kept = list_endings(row).map(|(_, ending)| ending).filter(|ending| self.is_kept(ending, known_through));
        let kinds = HashMap::from_iter(kept.map(|ending| ((ending.inode, ending.time), ending.kind)));
        let touches = row.touches.iter().filter(|touch| {
            let kind = kinds.get(&(touch.inode, touch.time));
            kind.is_some_and(|&kind| touch.kind != TouchKind::Written || kind == EndingKind::Edit)
        });
        TouchRow::new(touches.cloned().collect(), &self.path_hashes, &row.annotations.truncations)
    }
}

fn create_key(location: &Location, path_hash: Option<&PathHash>) -> ChainKey {
    match path_hash {
        Some(&path_hash) => ChainKey::Path(path_hash, location.name.to_bytes()),
        None => ChainKey::Location(location.clone()),
    }
}

fn list_endings(row: &TouchRow) -> impl Iterator<Item = (&Touch, Ending)> {
    row.touches.iter().enumerate().filter_map(|(index, touch)| {
        let (&Touch { inode, time, .. }, byte_count) = (touch, count_bytes(touch));
        let mut same_call = row.touches[index..].iter().take_while(|each| (each.inode, each.time) == (inode, time));
        let kind = match touch.kind {
            TouchKind::Overwritten
                if !row.annotations.truncations.contains(&(inode, time))
                    && same_call.any(|each| each.kind == TouchKind::Written && count_bytes(each) >= byte_count) =>
            {
                EndingKind::Edit
            }
            TouchKind::Overwritten | TouchKind::Unlinked | TouchKind::RenamedOver => EndingKind::Discard,
            _ => return None,
        };
        Some((
            touch,
            Ending {
                inode,
                time,
                kind,
                written_at: touch.version.timestamp.time,
                name_bit: compute_name_bit(touch),
                byte_count,
            },
        ))
    })
}

fn count_bytes(touch: &Touch) -> u64 {
    Manifest::decode(touch.version.manifest.clone()).map_or(0, |manifest| manifest.get_allocated_bytes())
}
