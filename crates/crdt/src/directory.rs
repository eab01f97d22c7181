//! The record of a directory: a stack of placements, and an observed-remove set of keep tokens.

use pandofs_types::SiteId;
use serde::{Deserialize, Serialize, Serializer};

use crate::file::insert_sorted;
use crate::{AccessClass, Location, Timestamp};

/// The number of unstable placements that one site keeps for one directory. It bounds the stack, and the cost of a
/// late move, however long a partition lasts.
const MAX_UNSTABLE_PLACEMENTS: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DirectoryState {
    /// It has a keep token.
    Live,
    /// It has no keep token, but has a visible child.
    Revived,
    /// It is invisible, or has no record.
    #[default]
    Deleted,
}

/// The position of a placement in its stack. A pin is backdated: it sorts just above the placement that it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PlacementTimestamp {
    pub base: Timestamp,
    /// For a pin: the number of consecutive pins up to this one, and the timestamp of its operation. The number is 0 for
    /// the pin that sets [`Creation::changed_class`], which loses to all others.
    pub pin: Option<(u32, Timestamp)>,
}

impl PlacementTimestamp {
    pub fn get_operation_timestamp(&self) -> Timestamp {
        self.pin.map_or(self.base, |(_, pinned_at)| pinned_at)
    }
}

/// The `mkdir` of a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Creation {
    pub timestamp: Timestamp,
    pub class: AccessClass,
    /// Set by [`Call::ChangeAccessClass`](crate::Call). If it [separates](Self::is_separated), it replaces `class`. Otherwise it does so while
    /// all other directories with that class and name have the same value, so it separates none of them.
    pub changed_class: Option<AccessClass>,
}

impl Creation {
    /// Whether `changed_class` applies whatever other directories have the name.
    pub fn is_separated(&self) -> bool {
        self.changed_class.is_some_and(|class| class.has_owner() || class.has_chosen_id())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "(Timestamp, StoredKind, Location)")]
pub struct Placement {
    pub timestamp: PlacementTimestamp,
    /// With an empty name, the placement is a *join*: the directory is in the union of the parent, which is older.
    pub location: Location,
    /// Set by `mkdir`, and copied by joins and by pins that keep the name. Without it, the directory unites only with
    /// those that join it.
    pub creation: Option<Creation>,
    /// For a pin of [`Call::PinDirectory`](crate::Call): the timestamp of the claim that it keeps.
    pub claimed_at: Option<Timestamp>,
}

impl Placement {
    /// Decides name clashes, and the site in a suffix.
    pub fn get_claim_timestamp(&self) -> Timestamp {
        self.claimed_at.unwrap_or(self.timestamp.base)
    }

    pub fn is_join(&self) -> bool {
        self.location.name.is_empty()
    }

    /// Whether this is the placement of a `mkdir`, to which `class` makes a difference. A directory that has always had
    /// an owner in its class stays with the others of that owner.
    pub(crate) fn accepts_class(&self, class: AccessClass) -> bool {
        let keeps_owner = |each: Creation| each.changed_class.is_none() && each.class.has_same_owner(class);
        self.timestamp.pin.is_none_or(|(depth, _)| depth == 0)
            && self.creation.is_some_and(|each| !keeps_owner(each) && !each.class.is_fileset())
    }
}

/// The first two variants are the encoding of [`PlacementTimestamp::pin`], which data directory version 1 stores.
#[derive(Serialize, Deserialize)]
pub(crate) enum StoredKind {
    Move,
    Pin((u32, Timestamp)),
    Creation(AccessClass),
    CreationPin((u32, Timestamp), Creation),
    ClaimPin((u32, Timestamp), Option<Creation>, Timestamp),
}

impl Serialize for Placement {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let kind = match (self.timestamp.pin, self.creation, self.claimed_at) {
            (None, None, _) => StoredKind::Move,
            (Some(pin), None, None) => StoredKind::Pin(pin),
            (None, Some(creation), _) => StoredKind::Creation(creation.class),
            (Some(pin), Some(creation), None) => StoredKind::CreationPin(pin, creation),
            (Some(pin), creation, Some(claimed_at)) => StoredKind::ClaimPin(pin, creation, claimed_at),
        };
        (self.timestamp.base, kind, &self.location).serialize(serializer)
    }
}

impl From<(Timestamp, StoredKind, Location)> for Placement {
    fn from((base, kind, location): (Timestamp, StoredKind, Location)) -> Self {
        let (pin, creation, claimed_at) = match kind {
            StoredKind::Move => (None, None, None),
            StoredKind::Pin(pin) => (Some(pin), None, None),
            StoredKind::Creation(class) => (None, Some(Creation { timestamp: base, class, changed_class: None }), None),
            StoredKind::CreationPin(pin, creation) => (Some(pin), Some(creation), None),
            StoredKind::ClaimPin(pin, creation, claimed_at) => (Some(pin), creation, Some(claimed_at)),
        };
        Self { timestamp: PlacementTimestamp { base, pin }, location, creation, claimed_at }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryChange {
    pub observed_tokens: Vec<Timestamp>,
    /// Adds the operation's timestamp as a token.
    pub adds_token: bool,
    pub placement: Option<Placement>,
    /// An older placement of the same site, removed to bound the stack.
    pub retracted: Option<PlacementTimestamp>,
}

impl DirectoryChange {
    /// Whether the directory can be left without a token, so that a merge must set its `file_partitions`.
    pub fn can_remove_last_token(&self) -> bool {
        !self.adds_token && !self.observed_tokens.is_empty()
    }
}

/// The default value is the state before the first operation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryRecord {
    /// Sorted by timestamp.
    pub placements: Vec<Placement>,
    /// Sorted.
    pub tokens: Vec<Timestamp>,
    /// Site-local: a bit for each partition of the directory that has an entry other than a directory. Merges maintain
    /// it while there is no token, and adding a token clears it.
    pub file_partitions: u32,
    /// Site-local, and set by the layer that stores the record: the timestamp of its last change.
    pub changed_at: u64,
}

impl DirectoryRecord {
    /// Requires causal, exactly-once delivery.
    pub fn apply_change(&mut self, timestamp: Timestamp, change: &DirectoryChange) {
        self.tokens.retain(|token| !change.observed_tokens.contains(token));
        if change.adds_token {
            insert_sorted(&mut self.tokens, timestamp, |token| *token);
            self.file_partitions = 0;
        }
        if let Some(placement) = &change.placement {
            insert_sorted(&mut self.placements, placement.clone(), |placement| placement.timestamp);
        }
        if let Some(retracted) = change.retracted {
            self.placements.retain(|placement| placement.timestamp != retracted);
        }
    }

    /// The position of a pin that loses to every unmerged move, all of which are newer than `horizon`.
    pub(crate) fn backdate_pin(&self, pinned_at: Timestamp, horizon: u64) -> PlacementTimestamp {
        let top = self.placements.last().map(|placement| placement.timestamp);
        let base = top.map(|top| top.base).unwrap_or_default();
        let depth = top.and_then(|top| top.pin).map_or(0, |(depth, _)| depth);
        PlacementTimestamp {
            base: Timestamp { time: base.time.max(horizon), ..base },
            pin: Some((depth + 1, pinned_at)),
        }
    }

    /// The placement that `origin` must retract when it adds another. The bottom placement is never retracted.
    pub(crate) fn find_excess_placement(&self, origin: SiteId, horizon: u64) -> Option<PlacementTimestamp> {
        let timestamps = self.placements.iter().skip(1).map(|placement| placement.timestamp);
        let mut unstable = timestamps
            .filter(|timestamp| timestamp.base.time > horizon && timestamp.get_operation_timestamp().origin == origin);
        unstable.next().filter(|_| 1 + unstable.count() >= MAX_UNSTABLE_PLACEMENTS)
    }
}
