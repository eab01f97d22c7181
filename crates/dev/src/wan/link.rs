//! One direction of the link between two sites: its delay, bandwidth, loss and cut state.

use std::sync::Mutex;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::settings::Conditions;

/// The most bytes that are read, scheduled and delivered as one unit.
pub const MAX_SEGMENT_BYTES: usize = 128 << 10;
/// The TCP payload of a 1500-byte packet. Loss applies to each packet.
const PACKET_BYTES: usize = 1448;
/// A loss among fewer packets than this causes no three duplicate acknowledgements, so it waits for a timeout.
const FAST_RETRANSMIT_PACKET_COUNT: usize = 4;
/// What Linux adds to the round-trip time to get its retransmission timeout.
const MINIMUM_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_COUNT: u32 = 8;
/// The longest that one segment occupies a link of limited bandwidth, so that connections share it fairly.
const MAX_SEGMENT_DURATION: Duration = Duration::from_millis(2);
/// The buffer of a router, which all connections share in arrival order. Senders that keep it full delay everyone by this
/// much. Beyond it, connections take turns, as TCP's reaction to drops would make them.
const QUEUE_DURATION: Duration = Duration::from_millis(500);

pub struct Link {
    pub round_trip_time: Duration,
    /// Bytes are delivered only under a borrow of this value, so none is delivered after a cut has been stored.
    pub is_cut: watch::Sender<bool>,
    loss_probability: f64,
    bytes_per_second: Option<f64>,
    state: Mutex<LinkState>,
}

struct LinkState {
    /// When the last scheduled segment has been transmitted.
    idle_time: Instant,
    random: Pcg64Mcg,
}

pub struct Schedule {
    /// When the connection may submit its next segment.
    pub resume_time: Instant,
    pub delivery_time: Instant,
}

impl Link {
    pub fn new(round_trip_time: Duration, conditions: &Conditions, seed: u64) -> Self {
        Self {
            round_trip_time,
            is_cut: watch::Sender::new(false),
            loss_probability: conditions.loss_percent / 100.0,
            bytes_per_second: conditions.megabits_per_second.map(|megabits| f64::from(megabits) * 1e6 / 8.0),
            state: Mutex::new(LinkState { idle_time: Instant::now(), random: Pcg64Mcg::seed_from_u64(seed) }),
        }
    }

    pub fn get_segment_limit(&self) -> usize {
        let to_bytes = |rate: f64| (rate * MAX_SEGMENT_DURATION.as_secs_f64()) as usize;
        self.bytes_per_second.map_or(MAX_SEGMENT_BYTES, to_bytes).clamp(PACKET_BYTES, MAX_SEGMENT_BYTES)
    }

    /// Reserves the link for a segment of `byte_count` bytes that was submitted at `now`.
    pub fn schedule_segment(&self, byte_count: usize, now: Instant) -> Schedule {
        let mut state = self.state.lock().expect("no holder of the lock panics");
        let mut departure_time = now;
        if let Some(rate) = self.bytes_per_second {
            departure_time = state.idle_time.max(now) + Duration::from_secs_f64(byte_count as f64 / rate);
            state.idle_time = departure_time;
        }
        let stall = self.draw_stall(&mut state.random, byte_count.div_ceil(PACKET_BYTES));
        Schedule {
            resume_time: now + (departure_time - now).saturating_sub(QUEUE_DURATION),
            delivery_time: departure_time + self.round_trip_time / 2 + stall,
        }
    }

    /// The time that TCP would spend retransmitting the lost ones of `packet_count` packets.
    fn draw_stall(&self, random: &mut Pcg64Mcg, packet_count: usize) -> Duration {
        if !random.random_bool(1.0 - (1.0 - self.loss_probability).powi(packet_count as i32)) {
            return Duration::ZERO;
        }
        let timeout = self.round_trip_time + MINIMUM_RETRANSMISSION_TIMEOUT;
        let first_stall = if packet_count < FAST_RETRANSMIT_PACKET_COUNT { timeout } else { self.round_trip_time };
        let repeats = (0..MAX_RETRANSMISSION_COUNT).take_while(|_| random.random_bool(self.loss_probability));
        first_stall + repeats.map(|exponent| timeout * (1 << exponent)).sum::<Duration>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP_TIME: Duration = Duration::from_millis(100);

    fn create_link(loss_percent: f64, megabits_per_second: Option<u32>) -> Link {
        Link::new(
            ROUND_TRIP_TIME,
            &Conditions { has_delay: true, round_trip_milliseconds: None, loss_percent, megabits_per_second },
            1,
        )
    }

    #[test]
    fn an_unlimited_link_adds_half_the_round_trip_time() {
        let (link, now) = (create_link(0.0, None), Instant::now());
        for _ in 0..100 {
            let schedule = link.schedule_segment(MAX_SEGMENT_BYTES, now);
            assert_eq!((schedule.resume_time, schedule.delivery_time), (now, now + ROUND_TRIP_TIME / 2));
        }
    }

    #[test]
    fn segments_queue_for_limited_bandwidth() {
        let (link, now) = (create_link(0.0, Some(8)), Instant::now());
        assert_eq!(link.get_segment_limit(), 2000);
        let last = (0..1000).map(|_| link.schedule_segment(1000, now)).last().unwrap();
        assert_eq!(last.delivery_time, now + Duration::from_secs(1) + ROUND_TRIP_TIME / 2);
        assert_eq!(last.resume_time, now + Duration::from_secs(1) - QUEUE_DURATION);
    }

    #[test]
    fn loss_stalls_segments_in_proportion_to_their_packets() {
        let (link, now) = (create_link(1.0, None), Instant::now());
        let list_stalls = |byte_count| -> Vec<Duration> {
            let stalls = (0..10_000).map(|_| link.schedule_segment(byte_count, now).delivery_time - now);
            stalls.map(|delay| delay - ROUND_TRIP_TIME / 2).filter(|stall| !stall.is_zero()).collect()
        };
        let (single, burst) = (list_stalls(100), list_stalls(10 * PACKET_BYTES));
        assert!((70..130).contains(&single.len()), "{} stalls", single.len());
        assert!((850..1050).contains(&burst.len()), "{} stalls", burst.len());
        assert_eq!(single.iter().min(), Some(&(ROUND_TRIP_TIME + MINIMUM_RETRANSMISSION_TIMEOUT)));
        assert_eq!(burst.iter().min(), Some(&ROUND_TRIP_TIME));
    }
}
