//! What the leader has granted to a buffer. Grants and recalls can arrive in any order.

use std::time::Duration;

use pandofs_protocol::timing::{FILE_POLL_TIME, WRITE_LEASE};
use pandofs_protocol::{AccessLevel, Delegation, Disposition, Epoch, Sequence};

/// For how long after a request a client relies on the lease that it has renewed. The rest of each lease is for the drift of
/// the clocks, and for the changes that are on their way.
pub(crate) const TRUSTED_LEASE: Duration = WRITE_LEASE.saturating_sub(FILE_POLL_TIME);

/// The latest interval in which the leaders of a shard cannot have found this client silent for a lease.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Contact {
    start: Duration,
    end: Duration,
}

impl Contact {
    /// A leader has answered a poll from `sent_at`. Returns whether it can have evicted this client before.
    pub fn record_reply(&mut self, sent_at: Duration, now: Duration) -> bool {
        let is_broken = now >= self.end;
        *self = Self { start: if is_broken { now } else { self.start }, end: sent_at + TRUSTED_LEASE };
        is_broken
    }
}

/// What a client may do with a file. Each level includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    None,
    /// A page cache may have clean pages.
    Read,
    /// The client has the delegation, and may buffer edits.
    Write,
    /// A page cache may also have pages that can become dirty.
    Map,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum AccessEvent {
    /// `sent_at` is the monotonic time of the request.
    Granted {
        level: AccessLevel,
        sequence: Sequence,
        delegation: Option<Delegation>,
        sent_at: Duration,
    },
    PagesRecalled(Sequence),
    MapRecalled(Sequence),
    CommitSent(Disposition),
    /// The commit has succeeded, or has had no effect.
    CommitResolved {
        is_applied: bool,
    },
    /// The client returns this epoch without a commit of the buffer, or is told that it has ended.
    EpochEnded(Epoch),
    /// The leader can have evicted the buffer.
    DelegationDoubted,
    DelegationLost,
}

#[derive(Clone, Copy, Debug)]
struct HeldDelegation {
    granted: Delegation,
    may_map: bool,
    /// `None` if the delegation is idle or in doubt. Otherwise it had a whole lease at this time.
    confirmed_at: Option<Duration>,
}

#[derive(Debug, Default)]
pub(crate) struct Access {
    delegation: Option<HeldDelegation>,
    may_cache_pages: bool,
    pages_recalled_at: Sequence,
    map_recalled_at: Sequence,
    /// A grant of this epoch or an earlier one is void.
    ended_epoch: Option<Epoch>,
    /// The disposition of the commit whose outcome is not known yet.
    sent_disposition: Option<Disposition>,
    /// A request from before this time can have reached the leader before the idle mark.
    idle_at: Option<Duration>,
}

impl Access {
    pub fn handle_event(&mut self, event: AccessEvent, now: Duration) {
        match event {
            AccessEvent::Granted { level, sequence, delegation: None, .. } => {
                self.may_cache_pages |= level >= AccessLevel::Read && sequence >= self.pages_recalled_at;
            }
            AccessEvent::Granted { delegation: Some(granted), .. } if self.has_ended(granted.epoch) => {}
            AccessEvent::Granted { level, sequence, delegation: Some(granted), sent_at } => {
                let had_map = self.delegation.is_some_and(|held| held.may_map && held.granted.epoch == granted.epoch);
                let may_map = had_map || level == AccessLevel::Map && sequence >= self.map_recalled_at;
                let confirmed_at = Some(sent_at).filter(|_| Some(sent_at) >= self.idle_at);
                self.delegation = Some(HeldDelegation { granted, may_map, confirmed_at });
            }
            AccessEvent::PagesRecalled(sequence) => {
                (self.may_cache_pages, self.pages_recalled_at) = (false, self.pages_recalled_at.max(sequence));
            }
            AccessEvent::MapRecalled(sequence) => {
                self.map_recalled_at = self.map_recalled_at.max(sequence);
                self.delegation.iter_mut().for_each(|held| held.may_map = false);
            }
            AccessEvent::CommitSent(disposition) => self.sent_disposition = Some(disposition),
            AccessEvent::CommitResolved { is_applied } => match (self.sent_disposition.take(), self.get_epoch()) {
                (Some(Disposition::Return), Some(epoch)) if is_applied => {
                    self.handle_event(AccessEvent::EpochEnded(epoch), now)
                }
                (Some(Disposition::Idle), _) if is_applied => {
                    self.idle_at = Some(now);
                    self.handle_event(AccessEvent::DelegationDoubted, now);
                }
                _ => {}
            },
            AccessEvent::EpochEnded(epoch) => {
                self.ended_epoch = self.ended_epoch.max(Some(epoch));
                if self.get_epoch().is_some_and(|held| held <= epoch) {
                    self.handle_event(AccessEvent::DelegationLost, now);
                }
            }
            AccessEvent::DelegationDoubted => self.delegation.iter_mut().for_each(|held| held.confirmed_at = None),
            AccessEvent::DelegationLost => (self.delegation, self.may_cache_pages) = (None, false),
        }
    }

    pub fn get_level(&self) -> Level {
        match self.delegation {
            Some(_) if self.is_returning() => Level::None,
            Some(held) if held.may_map => Level::Map,
            Some(_) => Level::Write,
            None if self.may_cache_pages => Level::Read,
            None => Level::None,
        }
    }

    pub fn get_epoch(&self) -> Option<Epoch> {
        self.delegation.map(|held| held.granted.epoch)
    }

    pub fn has_ended(&self, epoch: Epoch) -> bool {
        Some(epoch) <= self.ended_epoch
    }

    pub fn is_returning(&self) -> bool {
        self.sent_disposition == Some(Disposition::Return)
    }

    pub fn needs_confirmation(&self) -> bool {
        self.delegation.is_some_and(|held| held.confirmed_at.is_none()) && !self.is_returning()
    }

    /// Whether the running commit can let the leader evict the buffer after a short silence.
    pub fn is_becoming_idle(&self) -> bool {
        self.sent_disposition == Some(Disposition::Idle)
    }

    /// The monotonic time before which the leader cannot have evicted the buffer. An eviction is never reported.
    pub fn get_delegation_end(&self, contact: Contact) -> Duration {
        let confirmed_at = self.delegation.and_then(|held| held.confirmed_at).filter(|_| !self.is_becoming_idle());
        let end = confirmed_at.map_or(Duration::ZERO, |time| time + TRUSTED_LEASE);
        if contact.start < end { end.max(contact.end) } else { end }
    }

    /// Whether no other client gets a lock for as long as the delegation lasts.
    pub fn may_grant_locks(&self) -> bool {
        self.delegation.is_some_and(|held| held.granted.may_grant_locks)
    }

    /// Whether the leader cannot have evicted the buffer by `now`, even if this client has been paused.
    pub fn is_confirmed(&self, now: Duration) -> bool {
        let confirmed_at = self.delegation.and_then(|held| held.confirmed_at);
        confirmed_at.is_some_and(|time| now < time + FILE_POLL_TIME)
            && matches!(self.sent_disposition, None | Some(Disposition::Keep))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sequence(counter: u64) -> Sequence {
        Sequence { term: 1, counter }
    }

    fn create_grant(level: AccessLevel, counter: u64, epoch: Option<u64>) -> AccessEvent {
        let delegation = epoch.map(|epoch| Delegation { epoch: Epoch(epoch), may_grant_locks: true });
        AccessEvent::Granted { level, sequence: create_sequence(counter), delegation, sent_at: Duration::ZERO }
    }

    fn apply_events(events: &[AccessEvent]) -> Access {
        let mut access = Access::default();
        events.iter().for_each(|&event| access.handle_event(event, Duration::from_millis(1)));
        access
    }

    #[test]
    fn a_recall_applies_to_the_grant_that_it_overtakes() {
        let (pages, map) =
            (AccessEvent::PagesRecalled(create_sequence(2)), AccessEvent::MapRecalled(create_sequence(2)));
        for (events, expected) in [
            ([pages, create_grant(AccessLevel::Read, 1, None)], Level::None),
            ([pages, create_grant(AccessLevel::Read, 3, None)], Level::Read),
            ([map, create_grant(AccessLevel::Map, 1, Some(7))], Level::Write),
            ([map, create_grant(AccessLevel::Map, 3, Some(7))], Level::Map),
            ([AccessEvent::EpochEnded(Epoch(7)), create_grant(AccessLevel::Map, 1, Some(7))], Level::None),
            ([create_grant(AccessLevel::Map, 1, Some(8)), AccessEvent::EpochEnded(Epoch(7))], Level::Map),
        ] {
            assert_eq!(apply_events(&events).get_level(), expected, "{events:?}");
        }
    }

    #[test]
    fn a_return_suspends_the_delegation_until_its_outcome_is_known() {
        let (grant, sent) =
            (create_grant(AccessLevel::Write, 1, Some(7)), AccessEvent::CommitSent(Disposition::Return));
        let [refused, applied] = [false, true].map(|is_applied| AccessEvent::CommitResolved { is_applied });
        assert_eq!(apply_events(&[grant, sent]).get_level(), Level::None);
        assert_eq!(apply_events(&[grant, sent, refused]).get_level(), Level::Write);
        assert_eq!(
            apply_events(&[grant, sent, applied, create_grant(AccessLevel::Map, 2, Some(7))]).get_level(),
            Level::None
        );
    }

    #[test]
    fn only_uninterrupted_polls_extend_a_delegation() {
        let (access, mut contact) = (apply_events(&[create_grant(AccessLevel::Write, 1, Some(7))]), Contact::default());
        let mut poll = |sent_at, now| {
            contact.record_reply(Duration::from_secs(sent_at), Duration::from_secs(now));
            (access.get_delegation_end(contact) - TRUSTED_LEASE).as_secs()
        };
        assert_eq!([poll(1, 3), poll(3, 5), poll(5, 20), poll(20, 22)], [1, 3, 0, 0]);
    }

    #[test]
    fn only_a_recent_request_after_the_idle_mark_confirms_a_delegation() {
        let grant = create_grant(AccessLevel::Map, 1, Some(7));
        assert!(apply_events(&[grant]).is_confirmed(FILE_POLL_TIME / 2));
        assert!(!apply_events(&[grant]).is_confirmed(FILE_POLL_TIME));
        let events = [
            grant,
            AccessEvent::CommitSent(Disposition::Idle),
            AccessEvent::CommitResolved { is_applied: true },
            grant,
        ];
        assert!(apply_events(&events).needs_confirmation());
    }
}
