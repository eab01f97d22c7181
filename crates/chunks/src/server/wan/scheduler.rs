//! Divides the window of one link among the nodes of the receiving site, as *credit*.
//!
//! The scheduler has no state that it cannot rebuild from the next reports, and no result depends on it: two schedulers
//! for one link only make its queue longer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::congestion::{CongestionController, get_piece_bytes};
use crate::Priority;
use crate::chunk::MAX_CHUNK_BYTES;
use crate::wan_protocol::{Grant, Report};

/// A node that waits for credit or holds some reports at least this often.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A node that is silent for this long loses its credit to the others.
const SESSION_TIMEOUT: Duration = Duration::from_secs(1);
/// Pacing makes up for a pause of at most this long.
const MAX_BURST_DURATION: Duration = Duration::from_millis(30);

struct WaitingBytes {
    priority: Priority,
    /// In nanoseconds of the scheduler's clock, which can have started later.
    start_time: i128,
    byte_count: u64,
}

#[derive(Default)]
struct Session {
    id: u64,
    sequence: u64,
    report_time: Duration,
    granted_bytes: u64,
    released_bytes: u64,
    queue: VecDeque<WaitingBytes>,
}

impl Session {
    fn apply_report(&mut self, report: &Report, now: Duration) {
        (self.sequence, self.report_time) = (report.sequence, now);
        self.granted_bytes = self.granted_bytes.max(report.spent_bytes);
        self.released_bytes = report.released_bytes.min(report.spent_bytes);
        // Credit that is still on its way to the node covers the front of its queue.
        let mut unspent_bytes = self.granted_bytes - report.spent_bytes;
        self.queue.clear();
        for demand in &report.demands {
            let byte_count = demand.byte_count.saturating_sub(unspent_bytes);
            unspent_bytes -= demand.byte_count - byte_count;
            let start_time = now.as_nanos() as i128 - demand.age.as_nanos() as i128;
            self.queue.extend((byte_count > 0).then_some(WaitingBytes {
                priority: demand.priority,
                start_time,
                byte_count,
            }));
        }
    }
}

#[derive(Default)]
pub struct Scheduler {
    controller: CongestionController,
    /// Keyed by node index.
    sessions: BTreeMap<u16, Session>,
    /// The earliest time of the next grant.
    pacing_time: Duration,
    is_paced: bool,
}

impl Scheduler {
    /// Returns the grants to send, by node index. They include one for the reporting node.
    pub fn handle_report(&mut self, report: &Report, now: Duration, wall_time: u64) -> BTreeMap<u16, Grant> {
        self.sessions.retain(|&index, session| {
            now < session.report_time + SESSION_TIMEOUT && (index != report.node_index || session.id == report.session)
        });
        let create_session = || Session { id: report.session, ..Session::default() };
        let session = self.sessions.entry(report.node_index).or_insert_with(create_session);
        if report.sequence > session.sequence {
            // A node rounds a piece up to whole blocks. In a first report, the excess is the credit of another scheduler.
            let overdraft =
                if session.sequence > 0 { report.spent_bytes.saturating_sub(session.granted_bytes) } else { 0 };
            self.pacing_time += self.controller.get_pacing_interval(overdraft.min(MAX_CHUNK_BYTES as u64), wall_time);
            session.apply_report(report, now);
            report.estimate.into_iter().for_each(|estimate| self.controller.adopt_estimate(estimate));
            report.samples.iter().for_each(|&sample| self.controller.record_sample(sample, now));
        }
        self.grant_credit(Some(report.node_index), now, wall_time)
    }

    /// When [`Self::grant_credit`] has to be called, if pacing holds back credit.
    pub fn get_wake_time(&self) -> Option<Duration> {
        self.is_paced.then_some(self.pacing_time)
    }

    /// Returns the grants of `reporter` and of the nodes that get credit, by node index.
    pub fn grant_credit(&mut self, reporter: Option<u16>, now: Duration, wall_time: u64) -> BTreeMap<u16, Grant> {
        let (window_bytes, estimate) = (self.controller.get_window_bytes(), self.controller.get_estimate());
        let mut in_flight_bytes: u64 =
            self.sessions.values().map(|session| session.granted_bytes - session.released_bytes).sum();
        let mut recipients = BTreeSet::from_iter(reporter);
        self.pacing_time = self.pacing_time.max(now.saturating_sub(MAX_BURST_DURATION));
        while in_flight_bytes < window_bytes
            && self.pacing_time <= now
            && let Some((index, byte_count)) = self.grant_piece(get_piece_bytes(estimate) as u64)
        {
            in_flight_bytes += byte_count;
            self.pacing_time += self.controller.get_pacing_interval(byte_count, wall_time);
            recipients.insert(index);
        }
        self.is_paced = self.pacing_time > now;
        if self.sessions.values().all(|session| session.queue.is_empty()) {
            self.controller.record_idleness();
        }
        let create_grant = |index| {
            let Session { id, granted_bytes, .. } = self.sessions[&index];
            (index, Grant { session: id, granted_bytes, in_flight_bytes, estimate })
        };
        recipients.into_iter().map(create_grant).collect()
    }

    /// Gives up to `piece_bytes` of credit to the node whose queue has the most urgent front.
    fn grant_piece(&mut self, piece_bytes: u64) -> Option<(u16, u64)> {
        let fronts = self.sessions.iter().filter_map(|(&index, session)| Some((session.queue.front()?, index)));
        let (_, index) = fronts.min_by_key(|(front, _)| (front.priority, front.start_time))?;
        let session = self.sessions.get_mut(&index)?;
        let front = session.queue.front_mut()?;
        let byte_count = front.byte_count.min(piece_bytes);
        front.byte_count -= byte_count;
        session.queue.pop_front_if(|front| front.byte_count == 0);
        session.granted_bytes += byte_count;
        Some((index, byte_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wan_protocol::Demand;

    const KIB: u64 = 1 << 10;

    fn create_report(node_index: u16, sequence: u64, priority: Priority, age_seconds: u64) -> Report {
        let demand = Demand { priority, age: Duration::from_secs(age_seconds), byte_count: 1024 * KIB };
        Report { node_index, sequence, demands: vec![demand], ..Report::default() }
    }

    fn list_granted_kib(scheduler: &mut Scheduler, report: &Report, now: Duration) -> Vec<(u16, u64)> {
        let grants = scheduler.handle_report(report, now, 0);
        grants.into_iter().map(|(index, grant)| (index, grant.granted_bytes / KIB)).collect()
    }

    #[test]
    fn released_credit_goes_to_the_earliest_priority_and_then_to_the_oldest_demand() {
        let mut scheduler = Scheduler::default();
        let mut send_report = |report| list_granted_kib(&mut scheduler, &report, Duration::ZERO);
        assert_eq!(send_report(create_report(0, 1, Priority::HugeFile, 9)), [(0, 256)]);
        assert_eq!(send_report(create_report(1, 1, Priority::SmallFile, 1)), [(1, 0)]);
        assert_eq!(send_report(create_report(2, 1, Priority::SmallFile, 2)), [(2, 0)]);
        let report = create_report(0, 2, Priority::HugeFile, 9);
        let report = Report { spent_bytes: 256 * KIB, released_bytes: 64 * KIB, ..report };
        assert_eq!(send_report(report.clone()), [(0, 256), (2, 64)]);
        assert_eq!(send_report(report), [(0, 256)], "a duplicate releases nothing");
    }

    #[test]
    fn a_silent_or_restarted_node_loses_its_credit() {
        let mut scheduler = Scheduler::default();
        let mut send_report = |report, now| list_granted_kib(&mut scheduler, &report, now);
        assert_eq!(send_report(create_report(0, 5, Priority::Read, 0), Duration::ZERO), [(0, 256)]);
        let restarted = Report { session: 1, ..create_report(0, 1, Priority::Read, 0) };
        assert_eq!(send_report(restarted, Duration::ZERO), [(0, 256)]);
        assert_eq!(send_report(create_report(1, 1, Priority::Read, 0), SESSION_TIMEOUT / 2), [(1, 0)]);
        assert_eq!(send_report(create_report(1, 2, Priority::Read, 0), SESSION_TIMEOUT), [(1, 256)]);
    }

    #[test]
    fn a_new_scheduler_counts_the_credit_of_its_predecessor() {
        let report = create_report(0, 70, Priority::Read, 0);
        let report = Report { spent_bytes: 5000 * KIB, released_bytes: 4808 * KIB, ..report };
        assert_eq!(list_granted_kib(&mut Scheduler::default(), &report, Duration::ZERO), [(0, 5064)]);
    }
}
