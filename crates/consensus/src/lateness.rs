//! Finds the nodes that are slow for another reason than their own work, from the packets that they exchange anyway.
//!
//! The clocks of two nodes differ, so a packet's *transit* is its one-way delay plus an unknown offset. Each packet names the
//! least recent transit of the other direction, and the sum of the two is a round trip. It includes the time in which the
//! receiver did not run. Nodes subtract what their own computing explains, because that delay would move with a leadership.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const INTERVAL: Duration = Duration::from_secs(1);
const WINDOW_INTERVAL_COUNT: usize = 7;
/// A link is late if this many intervals of the window had a late packet. So no single pause counts.
const LATE_INTERVAL_COUNT: usize = 5;
/// It is also late if it has become so this often in the long window. TCP hides most losses, and the others are rare.
const LATE_EPISODE_COUNT: usize = 3;
const LONG_WINDOW_INTERVAL_COUNT: usize = 40;
/// Below the least timeout after which TCP repeats a segment.
const LATE_ROUND_TRIP_MS: i64 = 80;
/// An event loop can share its processor with other threads of its node.
const WORK_FACTOR: i64 = 2;
/// Larger packets wait for the bandwidth of their link, and delay the following ones.
const MAX_TIMED_PACKET_BYTES: usize = 64 << 10;
/// No node is judged while the median of the others is busier. Delays then come from queues, and would follow a leadership.
const MAX_BUSY_PERCENT: u8 = 50;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PacketTiming {
    /// By the monotonic clock of the sender.
    sent_at_ms: u32,
    min_transit_ms: Option<i32>,
    /// The most processor time that the sender's event loop has recently used between two ticks.
    work_ms: u16,
}

/// What a node has recently measured.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lateness {
    /// By node index, how often the packets of that peer were late: about 5 for most of the time, or for three separate times.
    pub link_scores: BTreeMap<u16, usize>,
    /// The share of the window in which the busiest event loop was running or waiting for a processor.
    pub busy_percent: u8,
}

#[derive(Clone, Copy, Default)]
struct Samples {
    min_transit_ms: Option<i32>,
    max_round_trip_ms: Option<i64>,
    peer_work_ms: u16,
    has_large_packet: bool,
}

#[derive(Default)]
struct Link {
    session: u64,
    current: Samples,
    previous: Samples,
    /// For each interval of the long window, whether it was late, if that is known.
    intervals: VecDeque<Option<bool>>,
}

impl Link {
    /// From [`LATE_INTERVAL_COUNT`] on, the link is late. `None` if too few recent intervals were measured.
    fn compute_score(&self) -> Option<usize> {
        let recent = || self.intervals.iter().rev().take(WINDOW_INTERVAL_COUNT).flatten();
        let measured = Vec::from_iter(self.intervals.iter().flatten().copied());
        let episode_count = measured.chunk_by(bool::eq).filter(|run| run[0]).count();
        let score =
            recent().filter(|&&is_late| is_late).count().max(episode_count * LATE_INTERVAL_COUNT / LATE_EPISODE_COUNT);
        (recent().count() >= LATE_INTERVAL_COUNT).then_some(score)
    }
}

#[derive(Default)]
pub struct LatenessMeter {
    links: BTreeMap<u16, Link>,
    interval_start: Duration,
    /// At the last tick.
    thread_time: Duration,
    /// Of the previous interval and of this one.
    work_ms: [u16; 2],
    /// The monotonic time and the busy time at the start of each interval of the window, and at the end of the last.
    busy_times: VecDeque<(Duration, Duration)>,
}

impl LatenessMeter {
    pub fn create_timing(&self, node_index: u16, now: Duration) -> PacketTiming {
        let samples = self.links.get(&node_index).into_iter().flat_map(|link| [link.previous, link.current]);
        PacketTiming {
            sent_at_ms: now.as_millis() as u32,
            min_transit_ms: samples.filter_map(|samples| samples.min_transit_ms).min(),
            work_ms: self.work_ms[0].max(self.work_ms[1]),
        }
    }

    pub fn record_packet(
        &mut self,
        (node_index, session): (u16, u64),
        timing: PacketTiming,
        byte_count: usize,
        now: Duration,
    ) {
        let link = self.links.entry(node_index).or_default();
        if link.session != session {
            *link = Link { session, ..Link::default() };
        }
        let (samples, transit_ms) =
            (&mut link.current, (now.as_millis() as u32).wrapping_sub(timing.sent_at_ms) as i32);
        let round_trip_ms = timing.min_transit_ms.map(|reverse_ms| i64::from(transit_ms.wrapping_add(reverse_ms)));
        samples.min_transit_ms = Some(samples.min_transit_ms.map_or(transit_ms, |least| least.min(transit_ms)));
        samples.max_round_trip_ms = samples.max_round_trip_ms.max(round_trip_ms);
        samples.peer_work_ms = samples.peer_work_ms.max(timing.work_ms);
        samples.has_large_packet |= byte_count > MAX_TIMED_PACKET_BYTES;
    }

    /// `thread_time` is the processor time of the event loop.
    pub fn handle_tick(&mut self, now: Duration, thread_time: Duration, busy_time: Duration) {
        let work = thread_time.saturating_sub(mem::replace(&mut self.thread_time, thread_time));
        self.work_ms[1] = self.work_ms[1].max(work.as_millis().try_into().unwrap_or(u16::MAX));
        if now < self.interval_start + INTERVAL {
            return;
        }
        for link in self.links.values_mut() {
            let (current, previous) = (link.current, link.previous);
            let work_ms = self.work_ms[0].max(self.work_ms[1]).max(current.peer_work_ms);
            let round_trip_ms =
                current.max_round_trip_ms.filter(|_| !current.has_large_packet && !previous.has_large_packet);
            let is_late = round_trip_ms.map(|time| time > LATE_ROUND_TRIP_MS + WORK_FACTOR * i64::from(work_ms));
            push_limited(&mut link.intervals, is_late, LONG_WINDOW_INTERVAL_COUNT);
            link.previous = mem::take(&mut link.current);
        }
        push_limited(&mut self.busy_times, (now, busy_time), WINDOW_INTERVAL_COUNT + 1);
        (self.interval_start, self.work_ms) = (now, [self.work_ms[1], 0]);
    }

    pub fn get_lateness(&self) -> Lateness {
        let get_score = |(&node_index, link): (&u16, &Link)| Some((node_index, link.compute_score()?));
        let window = self.busy_times.front().zip(self.busy_times.back()).filter(|(first, last)| first.0 < last.0);
        let busy_share = window.map_or(0.0, |(first, last)| (last.1 - first.1).div_duration_f64(last.0 - first.0));
        Lateness {
            link_scores: self.links.iter().filter_map(get_score).collect(),
            busy_percent: (100.0 * busy_share) as u8,
        }
    }
}

fn push_limited<T>(values: &mut VecDeque<T>, value: T, limit: usize) {
    if values.len() == limit {
        values.pop_front();
    }
    values.push_back(value);
}

impl Lateness {
    /// Adds the measurement of another event loop.
    pub fn append_loop(&mut self, next: Self) {
        self.busy_percent = self.busy_percent.max(next.busy_percent);
        for (index, count) in next.link_scores {
            raise_score(&mut self.link_scores, index, count);
        }
    }
}

fn raise_score<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K, count: usize) {
    counts.entry(key).and_modify(|known| *known = count.max(*known)).or_insert(count);
}

/// The nodes most of whose links are late, if they are few and the others have prompt links and spare time. `measurements`
/// are those of all nodes of a site, in index order.
pub fn find_late_nodes(measurements: &[Option<&Lateness>]) -> BTreeSet<u16> {
    let mut links = BTreeMap::new();
    for (index, lateness) in (0..).zip(measurements).filter_map(|(index, each)| Some((index, (*each)?))) {
        for (&peer, &count) in &lateness.link_scores {
            [(index, peer), (peer, index)].into_iter().for_each(|key| raise_score(&mut links, key, count));
        }
    }
    let is_late = |&index: &u16| {
        let counts = || links.range((index, 0)..=(index, u16::MAX)).map(|(_, &count)| count);
        let late_count = counts().filter(|&count| count >= LATE_INTERVAL_COUNT).count();
        late_count >= 2 && 3 * late_count >= 2 * counts().count()
    };
    let late_nodes = BTreeSet::from_iter((0..measurements.len() as u16).filter(is_late));
    links.retain(|(first, second), _| !late_nodes.contains(first) && !late_nodes.contains(second));
    let is_site_prompt = links.values().sum::<usize>() < links.len();
    let others = (0..).zip(measurements).filter(|(index, _)| !late_nodes.contains(index));
    let mut busy_percents = Vec::from_iter(others.filter_map(|(_, each)| Some((*each)?.busy_percent)));
    busy_percents.sort_unstable();
    let has_spare_time = busy_percents.get(busy_percents.len() / 2).is_some_and(|&percent| percent <= MAX_BUSY_PERCENT);
    if is_site_prompt && has_spare_time && 3 * late_nodes.len() <= measurements.len() {
        late_nodes
    } else {
        BTreeSet::new()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a peer with another clock is late, if one packet a second takes `delay_ms` and the receiver works for `work_ms`.
    fn measure_link(delay_ms: u64, work_ms: u64, byte_count: usize) -> Option<bool> {
        let (mut sender, mut receiver) = (LatenessMeter::default(), LatenessMeter::default());
        let (offset, millisecond) = (Duration::from_secs(50 * 86_400), Duration::from_millis(1));
        for second in 1..10 {
            let now = Duration::from_secs(second);
            sender.record_packet((1, 1), receiver.create_timing(0, now), 0, now + offset + millisecond);
            let timing = sender.create_timing(1, now + offset);
            receiver.record_packet((0, 1), timing, byte_count, now + Duration::from_millis(delay_ms));
            receiver.handle_tick(now, Duration::from_millis(second * work_ms), Duration::ZERO);
        }
        receiver.get_lateness().link_scores.get(&0).map(|&count| count >= LATE_INTERVAL_COUNT)
    }

    fn list_late_nodes(late_links: &[(u16, u16)], busy_percents: &[u8]) -> Vec<u16> {
        let indexes = || 0..busy_percents.len() as u16;
        let create_lateness = |index: u16| Lateness {
            link_scores: (indexes().filter(|&peer| peer != index))
                .map(|peer| (peer, 7 * usize::from(late_links.contains(&(index, peer)))))
                .collect(),
            busy_percent: busy_percents[usize::from(index)],
        };
        let measurements = Vec::from_iter(indexes().map(create_lateness));
        find_late_nodes(&Vec::from_iter(measurements.iter().map(Some))).into_iter().collect()
    }

    #[test]
    fn a_delay_counts_unless_work_or_large_packets_explain_it() {
        assert_eq!(measure_link(5, 0, 100), Some(false));
        assert_eq!(measure_link(200, 20, 100), Some(true));
        assert_eq!(measure_link(200, 100, 100), Some(false));
        assert_eq!(measure_link(200, 20, 1 << 20), None);
    }

    #[test]
    fn repeated_delays_count_and_a_single_long_one_does_not() {
        let is_late = |pattern: &str| {
            let link = Link { intervals: pattern.bytes().map(|byte| Some(byte == b'x')).collect(), ..Link::default() };
            link.compute_score() >= Some(LATE_INTERVAL_COUNT)
        };
        assert!(is_late("x......x...x........."));
        assert!(!is_late("............xxxx"));
    }

    #[test]
    fn only_the_common_end_of_late_links_is_slow() {
        assert_eq!(list_late_nodes(&[(1, 0), (2, 1)], &[0; 3]), [1]);
        assert_eq!(list_late_nodes(&[(0, 1)], &[0; 3]), [0; 0]);
        assert_eq!(list_late_nodes(&[(0, 1), (1, 2), (2, 0)], &[0; 3]), [0; 0]);
    }

    #[test]
    fn no_node_is_slow_while_the_others_are_busy() {
        assert_eq!(list_late_nodes(&[(1, 0), (2, 1)], &[20, 100, 30]), [1]);
        assert_eq!(list_late_nodes(&[(1, 0), (2, 1)], &[70, 100, 60]), [0; 0]);
    }
}
