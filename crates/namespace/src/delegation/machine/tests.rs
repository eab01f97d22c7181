use pandofs_protocol::timing::{MAP_LEASE, WRITE_LEASE};
use pandofs_protocol::{FileReference, RecallKind};

use super::*;
use crate::locks::get_file_lock;

const FILE: Inode = Inode(7);
const HOLDER: HolderId = HolderId(1);
const BUFFER: BufferId = BufferId(1);
const EPOCH: Epoch = Epoch(100);

struct Fixture {
    machine: Machine,
    now: Duration,
}

fn create_row(may_map: bool) -> DelegationRow {
    DelegationRow {
        holder: HOLDER,
        buffer: BUFFER,
        epoch: EPOCH,
        base: None,
        may_map,
        may_grant_locks: false,
        idle_ticket: 0,
    }
}

impl Fixture {
    fn new(may_map: bool) -> Self {
        let machine = Machine::new(1, LeaderTimeouts::default(), [(FILE, create_row(may_map))].into_iter());
        Self { machine, now: Duration::ZERO }
    }

    fn send_event(&mut self, event: Event) -> Decision {
        self.machine.handle_event(event, self.now).decision
    }

    fn acquire_level(&mut self, holder: HolderId, ticket: u64, may_map: bool) -> Decision {
        let file = FileReference { inode: FILE, buffer: BUFFER, opened_at: 0, base: None };
        let candidate =
            Candidate { holder, file, ticket, may_map, may_grant_locks: false, has_reader: false, lock_holder: None };
        self.send_event(Event::Acquire {
            inode: FILE,
            candidate,
            epoch: (holder == HOLDER).then_some(EPOCH),
            may_queue: true,
        })
    }

    fn create_read(&mut self, needs_pages: bool) -> ReadRequest {
        ReadRequest { inode: FILE, holder: Some(HolderId(9)), arrival: self.machine.allocate_sequence(), needs_pages }
    }

    fn take_recalls(&mut self, holder: HolderId) -> Vec<Recall> {
        match self.send_event(Event::TakeRecalls { holder, received: Sequence::default() }) {
            Decision::Deliver(recalls) => recalls,
            _ => Vec::new(),
        }
    }

    fn serve_recalls(&mut self, holder: HolderId) -> Vec<RecallKind> {
        let recalls = self.take_recalls(holder);
        recalls.iter().for_each(|recall| drop(self.send_event(Event::Served(holder, recall.sequence))));
        recalls.iter().map(|recall| recall.kind).collect()
    }

    fn watch_file(&mut self, inode: Inode, holder: HolderId, ticket: u64) {
        self.send_event(Event::Watch(WatchRequest {
            inode,
            holder,
            buffer: BufferId(inode.0),
            ticket,
            has_pages: true,
        }));
    }

    fn announce_change(&mut self, inode: Inode, changes_content: bool) {
        self.send_event(Event::Changing { lock: get_file_lock(inode), author: Some(HOLDER), changes_content });
    }
}

#[test]
fn a_holder_is_evicted_only_after_a_whole_lease_of_silence() {
    for (may_map, lease) in [(false, WRITE_LEASE), (true, MAP_LEASE)] {
        let mut fixture = Fixture::new(may_map);
        fixture.now = lease / 2;
        fixture.send_event(Event::Heard(HOLDER));
        fixture.now += lease - Duration::from_nanos(1);
        assert!(matches!(fixture.acquire_level(HolderId(2), 1, false), Decision::Wait(_)));
        fixture.now += Duration::from_nanos(1);
        assert!(matches!(fixture.acquire_level(HolderId(2), 1, false), Decision::ChangeRows(_)));
        assert!(matches!(fixture.acquire_level(HOLDER, 1, false), Decision::Wait(_)), "granted during the eviction");
    }
}

#[test]
fn only_a_later_acquisition_clears_an_idle_mark() {
    for (ticket, is_evicted) in [(4, true), (6, false)] {
        let mut fixture = Fixture::new(false);
        fixture.send_event(Event::RowApplied(FILE, Some(DelegationRow { idle_ticket: 5, ..create_row(false) })));
        assert!(matches!(fixture.acquire_level(HOLDER, ticket, false), Decision::Grant(_)));
        assert!(matches!(fixture.acquire_level(HolderId(2), 1, false), Decision::Wait(_)));
        fixture.now += LeaderTimeouts::default().idle_eviction;
        assert_eq!(matches!(fixture.acquire_level(HolderId(2), 1, false), Decision::ChangeRows(_)), is_evicted);
    }
}

#[test]
fn an_idle_holder_that_acknowledges_its_recall_gets_a_whole_lease() {
    for is_acknowledged in [false, true] {
        let mut fixture = Fixture::new(false);
        fixture.send_event(Event::RowApplied(FILE, Some(DelegationRow { idle_ticket: 5, ..create_row(false) })));
        assert!(matches!(fixture.acquire_level(HolderId(2), 1, false), Decision::Wait(_)));
        let received = fixture.take_recalls(HOLDER)[0].sequence;
        if is_acknowledged {
            fixture.send_event(Event::TakeRecalls { holder: HOLDER, received });
        }
        fixture.now += WRITE_LEASE - Duration::from_nanos(1);
        assert_eq!(matches!(fixture.acquire_level(HolderId(2), 1, false), Decision::Wait(_)), is_acknowledged);
    }
}

#[test]
fn cancelled_and_expired_waiters_lose_their_positions() {
    let mut fixture = Fixture::new(false);
    let get_successor =
        |fixture: &Fixture| fixture.machine.get_commit_facts(FILE, fixture.now).successor.unwrap().holder;
    (2..=4).for_each(|id| drop(fixture.acquire_level(HolderId(id), 1, false)));
    assert_eq!(get_successor(&fixture), HolderId(2));
    fixture.send_event(Event::Cancel { inode: FILE, holder: HolderId(2), ticket: 1 });
    assert_eq!(fixture.acquire_level(HolderId(2), 1, false), Decision::Busy);
    fixture.now += LeaderTimeouts::default().queue_poll;
    fixture.acquire_level(HolderId(4), 1, false);
    assert_eq!(get_successor(&fixture), HolderId(3));
    fixture.now += LeaderTimeouts::default().queue_grace;
    assert_eq!(get_successor(&fixture), HolderId(4));
}

#[test]
fn a_stat_needs_a_flush_that_was_sent_after_it() {
    let mut fixture = Fixture::new(true);
    let first = fixture.create_read(false);
    fixture.send_event(Event::Read(first));
    let flush = fixture.take_recalls(HOLDER)[0];
    let second = fixture.create_read(false);
    fixture.send_event(Event::Served(HOLDER, flush.sequence));
    assert_eq!(fixture.send_event(Event::Read(first)), Decision::Proceed);
    assert!(matches!(fixture.send_event(Event::Read(second)), Decision::Wait(_)));
    assert_eq!(fixture.serve_recalls(HOLDER), [RecallKind::Flush]);
    assert_eq!(fixture.send_event(Event::Read(second)), Decision::Proceed);
}

#[test]
fn readers_precede_an_upgrade_and_a_repeated_report_does_not_end_that() {
    let mut fixture = Fixture::new(true);
    let read = fixture.create_read(true);
    fixture.send_event(Event::Read(read));
    let served = Event::Served(HOLDER, fixture.take_recalls(HOLDER)[0].sequence);
    fixture.send_event(served.clone());
    assert!(matches!(fixture.acquire_level(HOLDER, 1, true), Decision::Wait(_)));
    assert_eq!(fixture.send_event(Event::Read(read)), Decision::Proceed);
    fixture.send_event(Event::ReadEnded(read));
    assert!(matches!(fixture.acquire_level(HOLDER, 1, true), Decision::Grant(_)));
    fixture.send_event(served);
    assert!(fixture.machine.is_mapped_by_other(FILE, None));
}

#[test]
fn a_stopped_watcher_delays_changes_once() {
    let (mut fixture, watcher) = (Fixture::new(false), HolderId(2));
    [FILE, Inode(8)].into_iter().for_each(|inode| fixture.watch_file(inode, watcher, 1));
    fixture.announce_change(FILE, true);
    fixture.now = fixture
        .machine
        .find_watcher_wait(&fixture.machine.list_page_recalls(FILE, None), fixture.now)
        .unwrap()
        .deadline;
    assert_eq!(fixture.now, LeaderTimeouts::default().watcher);
    fixture.announce_change(Inode(8), true);
    assert_eq!(
        fixture.machine.find_watcher_wait(&fixture.machine.list_page_recalls(Inode(8), None), fixture.now),
        None
    );
    assert_eq!(fixture.serve_recalls(watcher), [RecallKind::DropPages, RecallKind::Refresh].repeat(2));
}

#[test]
fn a_late_report_does_not_end_a_renewed_watch() {
    let (mut fixture, holder) = (Fixture::new(false), HolderId(2));
    fixture.watch_file(FILE, holder, 5);
    for (ticket, is_watched) in [(4, true), (6, false)] {
        fixture.send_event(Event::Unwatch { holder, buffer: BufferId(FILE.0), ticket });
        assert_eq!(fixture.machine.has_watches(), is_watched);
    }
}

#[test]
fn a_change_waits_for_the_refresh_of_each_watcher() {
    let mut fixture = Fixture::new(false);
    (2..66).for_each(|id| fixture.watch_file(FILE, HolderId(id), 1));
    (0..3).for_each(|_| fixture.announce_change(FILE, false));
    let recalls = fixture.machine.list_refreshes(FILE, None);
    for id in 2..66 {
        assert!(fixture.machine.find_watcher_wait(&recalls, fixture.now).is_some());
        assert_eq!(fixture.serve_recalls(HolderId(id)), [RecallKind::Refresh]);
    }
    assert_eq!(fixture.machine.find_watcher_wait(&recalls, fixture.now), None);
}

#[test]
fn a_slow_watcher_delays_the_readers_of_a_merge_for_its_lease_but_not_the_merge() {
    let (mut fixture, watcher) = (Fixture::new(false), HolderId(2));
    fixture.watch_file(FILE, watcher, 1);
    fixture.send_event(Event::Changing { lock: get_file_lock(FILE), author: None, changes_content: true });
    let recalls = fixture.machine.list_merge_refreshes(FILE, None);
    while fixture.now < WRITE_LEASE {
        assert!(fixture.machine.find_watcher_wait(&recalls, fixture.now).is_some());
        let is_merge_delayed = fixture.machine.find_proposal_wait(&recalls, fixture.now).is_some();
        assert_eq!(is_merge_delayed, fixture.now < LeaderTimeouts::default().watcher);
        fixture.send_event(Event::Heard(watcher));
        fixture.now += pandofs_protocol::timing::POLL_TIME;
    }
    assert_eq!(fixture.machine.find_watcher_wait(&recalls, fixture.now), None);
}

#[test]
fn two_commits_do_not_wait_for_the_refreshes_of_each_other() {
    let (mut fixture, successor) = (Fixture::new(false), HolderId(2));
    fixture.watch_file(FILE, successor, 1);
    fixture.announce_change(FILE, true);
    let (recalls, page_recall) = (fixture.machine.list_refreshes(FILE, None), fixture.take_recalls(successor)[0]);
    fixture.send_event(Event::Served(successor, page_recall.sequence));
    assert!(fixture.machine.find_watcher_wait(&recalls, fixture.now).is_some());
    fixture.send_event(Event::Changing { lock: get_file_lock(FILE), author: Some(successor), changes_content: true });
    assert_eq!(fixture.machine.find_watcher_wait(&recalls, fixture.now), None);
}

#[test]
fn an_abandoned_delegation_is_deleted_without_a_waiter() {
    let mut fixture = Fixture::new(false);
    fixture.now = 2 * MAP_LEASE;
    assert_eq!(fixture.send_event(Event::Sweep), Decision::ChangeRows(Vec::new()));
    fixture.now = LeaderTimeouts::default().abandoned_delegation;
    let eviction = RowChange { inode: FILE, expected: Some(EPOCH), candidate: None };
    assert_eq!(fixture.send_event(Event::Sweep), Decision::ChangeRows(vec![eviction]));
}

#[test]
fn a_reader_passes_a_silent_holder_with_mappings_only_after_its_eviction() {
    let mut fixture = Fixture::new(true);
    let read = fixture.create_read(false);
    for now in [Duration::ZERO, MAP_LEASE - Duration::from_nanos(1)] {
        fixture.now = now;
        assert!(matches!(fixture.send_event(Event::Read(read)), Decision::Wait(_)));
    }
    fixture.now = MAP_LEASE;
    assert!(matches!(fixture.send_event(Event::Read(read)), Decision::ChangeRows(_)));
    fixture.send_event(Event::RowApplied(FILE, None));
    assert_eq!(fixture.send_event(Event::Read(read)), Decision::Proceed);
}

#[test]
fn a_watcher_is_refreshing_until_it_has_served_its_earlier_refreshes_too() {
    let (mut fixture, watcher) = (Fixture::new(false), HolderId(2));
    fixture.watch_file(FILE, watcher, 1);
    let sequences = [(); 2].map(|()| {
        fixture.announce_change(FILE, false);
        fixture.take_recalls(watcher).last().unwrap().sequence
    });
    for sequence in sequences.into_iter().rev() {
        assert!(fixture.machine.is_refreshing(FILE, watcher));
        fixture.send_event(Event::Served(watcher, sequence));
    }
    assert!(!fixture.machine.is_refreshing(FILE, watcher));
}

#[test]
fn a_new_leader_waits_while_a_holder_keeps_reporting_watches() {
    let mut fixture =
        Fixture { machine: Machine::new(2, LeaderTimeouts::default(), [].into_iter()), now: Duration::ZERO };
    for (milliseconds, expected) in [(200, Some(450)), (400, Some(650)), (650, None)] {
        fixture.now = Duration::from_millis(milliseconds);
        fixture.send_event(Event::WatchesPending);
        let wait = fixture.machine.find_term_start_wait(fixture.now);
        assert_eq!(wait.map(|wait| wait.deadline.as_millis()), expected);
    }
}

#[test]
fn a_new_leader_waits_for_the_report_of_a_holder_that_has_reached_it_in_time() {
    let mut fixture =
        Fixture { machine: Machine::new(2, LeaderTimeouts::default(), [].into_iter()), now: Duration::ZERO };
    for (milliseconds, knows_session, expected) in [(240, false, Some(490)), (300, true, None), (310, false, None)] {
        fixture.now = Duration::from_millis(milliseconds);
        fixture.send_event(Event::Polled(HOLDER, String::new()));
        let session = knows_session.then(|| fixture.machine.get_session(HOLDER));
        fixture.send_event(Event::SessionReported(HOLDER, session));
        let wait = fixture.machine.find_term_start_wait(fixture.now);
        assert_eq!(wait.map(|wait| wait.deadline.as_millis()), expected);
    }
}
