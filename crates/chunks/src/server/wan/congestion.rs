//! The rate at which a whole site requests bytes from another, and the window that limits the bytes in flight.
//!
//! The link's capacity is the highest rate at which bytes have recently arrived. Requests are paced at that rate: faster
//! while the link's queue is empty, and slower while it is longer than a target. The queue is measured by the fastest recent
//! piece, so one that a disk or a retransmission has delayed does not slow the link, and on a lossy link every TCP
//! connection is kept busy.
//!
//! If the opposite direction is busy, requests wait in its queue. Each change of that queue would then bunch or spread the
//! replies, which changes this queue, and the two would oscillate. So replies do not release the next requests: the window
//! matters only at the start and when the link slows down. And the sender holds each reply until a time that allows for
//! the usual wait of a request.
//!
//! Latencies and delays are in seconds, and rates in bytes per second.

use std::collections::VecDeque;
use std::time::Duration;

use super::delay::{RecentMinimum, is_drain_time};
use crate::chunk::{BLOCK_BYTES, MAX_CHUNK_BYTES};
use crate::wan_protocol::{LinkEstimate, MAX_REQUEST_MARGIN, Sample};

/// 0.5 Mbit/s.
const MIN_RATE: f64 = 62_500.0;
const MIN_WINDOW_BYTES: f64 = (64 << 10) as f64;
/// Takes 0.4 s on a link of 5 Mbit/s.
const INITIAL_WINDOW_BYTES: f64 = (256 << 10) as f64;
/// The growth of the window in a round trip, until the link first has a queue.
const STARTUP_GAIN: f64 = 4.0;
/// The window's margin over what pacing keeps in flight.
const WINDOW_GAIN: f64 = 1.25;
/// The window is that of a delay between these two. The upper one limits the queues of single connections.
const MIN_WINDOW_DELAY: f64 = 0.1;
const MAX_WINDOW_DELAY: f64 = 1.0;
/// The transmission time of a piece. It is small beside the target delay, and lets many connections work at once.
const PIECE_DURATION: f64 = 0.003;
/// The transmission time of the smallest piece at 2 Mbit/s.
const MAX_PIECE_DURATION: f64 = 0.065;

/// The target queueing delay at the lowest rate.
const MAX_TARGET_DELAY: f64 = 0.1;
/// The target falls by this much for each doubling of the rate, so among links that share a bottleneck the slower ones gain.
const TARGET_DELAY_STEP: f64 = 0.004;
/// What the mean piece may wait beyond the queue, for retransmissions and in its own connection.
const CONNECTION_DELAY_ALLOWANCE: f64 = 0.6;
/// The queue counts as empty below this delay.
const EMPTY_QUEUE_DELAY: f64 = 0.02;
/// Above this delay the link has become slower, and earlier rates no longer count.
const OVERLOAD_DELAY: f64 = 0.25;
const MAX_STABLE_OVERLOAD_COUNT: u32 = 3;
/// The time in which the queue returns to its target, as a multiple of the time that feedback takes.
const CORRECTION_FACTOR: f64 = 2.5;
const MIN_PACING_GAIN: f64 = 0.5;
const DRAIN_PACING_GAIN: f64 = 0.6;
/// While the queue stays empty, pacing exceeds the capacity by a share that doubles in each round.
const MIN_PROBE_SHARE: f64 = 0.04;
const MAX_PROBE_SHARE: f64 = 1.0;
/// The limit of that share while requests do not use the capacity.
const IDLE_PROBE_SHARE: f64 = 0.25;
/// The capacity is the highest rate of this many rounds in which the link had a queue.
const RATE_HISTORY_LENGTH: usize = 8;
/// The least share of the capacity that a round leaves. If no request has waited for credit, the last pieces of a transfer
/// can be all that has arrived.
const MIN_CAPACITY_SHARE: f64 = 0.6;
const IDLE_MIN_CAPACITY_SHARE: f64 = 0.95;

/// The request margin is this multiple of the recent delay of requests. It shrinks by a share of the time that passes,
/// which is the share by which replies then exceed their pace.
const REQUEST_MARGIN_GAIN: f64 = 1.5;
const REQUEST_MARGIN_DECAY: f64 = 0.01;
/// At the end of the startup, pieces have arrived at the link's rate for at least this long.
const BURST_SECONDS: f64 = 0.1;

/// The queueing delay is the least one of the pieces that have arrived in this time.
const DELAY_FILTER_SECONDS: f64 = 0.2;
/// The rate is also measured over a round plus this multiple of the mean delay, up to a limit.
const HISTORY_DELAY_FACTOR: f64 = 4.0;
const MAX_HISTORY_EXTENSION: f64 = 2.0;
/// Pieces that arrive within this time are recorded together.
const ARRIVAL_RESOLUTION: Duration = Duration::from_millis(5);

/// The most bytes that one request asks for.
pub fn get_piece_bytes(estimate: Option<LinkEstimate>) -> usize {
    let byte_count = estimate.map_or(0.0, |estimate| estimate.bytes_per_second as f64 * PIECE_DURATION) as usize;
    (byte_count / BLOCK_BYTES * BLOCK_BYTES).clamp(BLOCK_BYTES, MAX_CHUNK_BYTES)
}

struct Arrival {
    time: Duration,
    byte_count: u64,
    min_delay: f64,
    min_request_delay: Duration,
    max_latency: Duration,
}

pub struct CongestionController {
    /// Of the time that a piece takes without the waits of its request and of its reply at the sender.
    base_latency: RecentMinimum,
    /// The latency above the base, weighted by bytes, over about one window.
    mean_delay: f64,
    queueing_delay: f64,
    request_margin: Duration,
    /// Those of the last seconds. The newest is first.
    arrivals: VecDeque<Arrival>,
    /// The longest latency in `arrivals`, or zero while nothing is known about the link.
    max_latency: Duration,
    /// The highest rate of each round. The newest is first.
    rates: VecDeque<f64>,
    /// A round lasts a little longer than a round trip.
    round_end: Duration,
    /// At the start of the round.
    round_queueing_delay: f64,
    /// The consecutive rounds in which the delay has stayed the same, above [`OVERLOAD_DELAY`].
    stable_overload_count: u32,
    /// Whether all requests have had their credit at some time in this round.
    was_idle: bool,
    probe_share: f64,
    /// `None` once pacing has begun.
    startup_window_bytes: Option<f64>,
}

impl Default for CongestionController {
    fn default() -> Self {
        Self {
            base_latency: RecentMinimum::default(),
            mean_delay: 0.0,
            queueing_delay: 0.0,
            request_margin: Duration::ZERO,
            arrivals: VecDeque::new(),
            max_latency: Duration::ZERO,
            rates: VecDeque::from([0.0]),
            round_end: Duration::ZERO,
            round_queueing_delay: 0.0,
            stable_overload_count: 0,
            was_idle: false,
            probe_share: 0.0,
            startup_window_bytes: Some(INITIAL_WINDOW_BYTES),
        }
    }
}

impl CongestionController {
    /// `None` while nothing is known about the link.
    pub fn get_estimate(&self) -> Option<LinkEstimate> {
        let estimate = LinkEstimate {
            bytes_per_second: self.get_capacity() as u64,
            max_latency: self.max_latency,
            request_margin: self.request_margin,
        };
        (!self.max_latency.is_zero()).then_some(estimate)
    }

    /// Continues from the `estimate` of an earlier controller, unless this one has its own.
    pub fn adopt_estimate(&mut self, estimate: LinkEstimate) {
        if self.get_estimate().is_none() {
            (self.rates[0], self.max_latency) = (estimate.bytes_per_second as f64, estimate.max_latency);
            self.base_latency.record_value(estimate.max_latency.as_secs_f64(), Duration::ZERO);
            self.startup_window_bytes = None;
        }
    }

    /// Records that no request waits for credit.
    pub fn record_idleness(&mut self) {
        self.was_idle = true;
    }

    pub fn get_window_bytes(&self) -> u64 {
        let base_latency = self.base_latency.get_minimum() + self.request_margin.as_secs_f64();
        let latency = (base_latency + self.mean_delay.max(MIN_WINDOW_DELAY)) * (1.0 + self.probe_share);
        let window_bytes = self.get_capacity() * latency.min(base_latency + MAX_WINDOW_DELAY) * WINDOW_GAIN;
        self.startup_window_bytes.unwrap_or(window_bytes.max(MIN_WINDOW_BYTES)) as u64
    }

    /// The time from a request for `byte_count` to the next one. `wall_time` is in nanoseconds.
    pub fn get_pacing_interval(&self, byte_count: u64, wall_time: u64) -> Duration {
        if self.startup_window_bytes.is_some() {
            return Duration::ZERO;
        }
        let capacity = self.get_capacity();
        let target_delay = MAX_TARGET_DELAY - TARGET_DELAY_STEP * (capacity / MIN_RATE).log2();
        let correction = (target_delay - self.get_congestion_delay()) / (CORRECTION_FACTOR * self.get_round_seconds());
        let gain = if self.probe_share > 0.0 { 1.0 + self.probe_share.max(correction) } else { 1.0 + correction };
        let gain = if is_drain_time(wall_time) { gain.min(DRAIN_PACING_GAIN) } else { gain };
        Duration::from_secs_f64(byte_count as f64 / (capacity * gain.max(MIN_PACING_GAIN)))
    }

    pub fn record_sample(&mut self, sample: Sample, now: Duration) {
        let (latency, in_flight_bytes) = (sample.latency.as_secs_f64().max(1e-6), sample.in_flight_bytes.max(1) as f64);
        let wait = sample.request_delay.saturating_add(sample.hold_duration).as_secs_f64().min(latency);
        let delay = self.base_latency.record_value(latency - wait, now);
        self.mean_delay += (delay - self.mean_delay) * (sample.byte_count as f64 / in_flight_bytes).min(0.25);
        self.record_arrival(sample, delay, now);

        if let Some(mut window_bytes) = self.startup_window_bytes {
            // The link is idle between bursts, so a whole round understates its rate.
            self.rates[0] = self.rates[0].max(self.get_arrival_rate(BURST_SECONDS, now));
            if delay < EMPTY_QUEUE_DELAY {
                let max_bytes = self.rates[0] * self.get_round_seconds() * WINDOW_GAIN;
                window_bytes = window_bytes.max(max_bytes.min(in_flight_bytes * STARTUP_GAIN));
            }
            self.startup_window_bytes = (self.mean_delay <= BURST_SECONDS / 2.0).then_some(window_bytes);
            return;
        }
        // After a retransmission, pieces that have crossed the link earlier arrive at once. The longer mean ignores that.
        let [short_rate, long_rate] =
            [self.get_round_seconds(), self.get_history_seconds()].map(|seconds| self.get_arrival_rate(seconds, now));
        let arrival_rate = short_rate.min(long_rate);
        if self.get_congestion_delay() >= EMPTY_QUEUE_DELAY {
            self.probe_share = 0.0;
        }
        if now >= self.round_end {
            tracing::debug!(
                arrival_rate = arrival_rate as u64,
                capacity = self.get_capacity() as u64,
                in_flight_bytes,
                window_bytes = self.get_window_bytes(),
                base_latency = format_args!("{:.3}", self.base_latency.get_minimum()),
                queueing_delay = format_args!("{:.3}", self.queueing_delay),
                mean_delay = format_args!("{:.3}", self.mean_delay),
                self.probe_share,
                "a round has ended"
            );
            self.start_round(arrival_rate, now);
        }
        self.rates[0] = self.rates[0].max(arrival_rate);
    }

    fn record_arrival(&mut self, Sample { byte_count, latency, request_delay, .. }: Sample, delay: f64, now: Duration) {
        let elapsed = self.arrivals.front().map_or(Duration::MAX, |newest| now - newest.time);
        if elapsed >= ARRIVAL_RESOLUTION {
            self.request_margin = self.request_margin.saturating_sub(elapsed.mul_f64(REQUEST_MARGIN_DECAY));
            let (min_delay, min_request_delay) = (delay, request_delay);
            self.arrivals.push_front(Arrival {
                time: now,
                byte_count: 0,
                min_delay,
                min_request_delay,
                max_latency: latency,
            });
        }
        let newest = &mut self.arrivals[0];
        newest.byte_count += byte_count;
        newest.min_delay = newest.min_delay.min(delay);
        newest.min_request_delay = newest.min_request_delay.min(request_delay);
        newest.max_latency = newest.max_latency.max(latency);
        self.arrivals.truncate(self.count_arrivals(self.get_round_seconds() + MAX_HISTORY_EXTENSION, now) + 1);

        self.max_latency = self.arrivals.iter().map(|arrival| arrival.max_latency).fold(latency, Duration::max);
        let recent = self.arrivals.iter().take(self.count_arrivals(DELAY_FILTER_SECONDS, now));
        self.queueing_delay = recent.clone().map(|arrival| arrival.min_delay).fold(delay, f64::min);
        let request_delay = recent.map(|arrival| arrival.min_request_delay).fold(request_delay, Duration::min);
        let margin = request_delay.min(MAX_REQUEST_MARGIN).mul_f64(REQUEST_MARGIN_GAIN).min(MAX_REQUEST_MARGIN);
        self.request_margin = self.request_margin.max(margin);
    }

    /// Those of the last `seconds`.
    fn count_arrivals(&self, seconds: f64, now: Duration) -> usize {
        self.arrivals.partition_point(|arrival| (now - arrival.time).as_secs_f64() < seconds)
    }

    /// The mean of the last `seconds`, and of the time that the oldest of its pieces took to transmit.
    fn get_arrival_rate(&self, seconds: f64, now: Duration) -> f64 {
        let count = self.count_arrivals(seconds, now);
        let byte_count: u64 = self.arrivals.iter().take(count).map(|arrival| arrival.byte_count).sum();
        let interval = self.arrivals.get(count).map(|earlier| (now - earlier.time).as_secs_f64());
        byte_count as f64 / interval.filter(|&interval| interval < seconds + MAX_PIECE_DURATION).unwrap_or(seconds)
    }

    fn start_round(&mut self, arrival_rate: f64, now: Duration) {
        self.round_end = now + Duration::from_secs_f64(self.get_round_seconds());
        let change = self.queueing_delay - std::mem::replace(&mut self.round_queueing_delay, self.queueing_delay);
        let is_stable_overload = self.queueing_delay > OVERLOAD_DELAY && change.abs() < EMPTY_QUEUE_DELAY;
        self.stable_overload_count = if is_stable_overload { self.stable_overload_count + 1 } else { 0 };
        let (capacity, was_idle) = (self.get_capacity(), std::mem::take(&mut self.was_idle));
        if self.get_congestion_delay() < EMPTY_QUEUE_DELAY {
            let max_share = if arrival_rate > capacity / 2.0 { MAX_PROBE_SHARE } else { IDLE_PROBE_SHARE };
            self.probe_share = (2.0 * self.probe_share).clamp(MIN_PROBE_SHARE, max_share);
            return;
        }
        if self.queueing_delay > OVERLOAD_DELAY {
            self.rates.clear();
        }
        // A queue of this link's making would have shrunk, so the route has changed, or other traffic keeps a queue.
        if self.stable_overload_count == MAX_STABLE_OVERLOAD_COUNT {
            let latency = std::mem::take(&mut self.base_latency).get_minimum() + self.queueing_delay;
            self.base_latency.record_value(latency, now);
        }
        self.rates.push_front(capacity * if was_idle { IDLE_MIN_CAPACITY_SHARE } else { MIN_CAPACITY_SHARE });
        self.rates.truncate(RATE_HISTORY_LENGTH);
    }

    fn get_congestion_delay(&self) -> f64 {
        self.queueing_delay.max(self.mean_delay - CONNECTION_DELAY_ALLOWANCE)
    }

    fn get_history_seconds(&self) -> f64 {
        self.get_round_seconds() + (HISTORY_DELAY_FACTOR * self.mean_delay).min(MAX_HISTORY_EXTENSION)
    }

    fn get_capacity(&self) -> f64 {
        self.rates.iter().copied().fold(MIN_RATE, f64::max)
    }

    fn get_round_seconds(&self) -> f64 {
        self.base_latency.get_minimum() + MAX_TARGET_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP_TIME: Duration = Duration::from_millis(250);
    const STEP: Duration = Duration::from_millis(1);

    #[derive(Default)]
    struct Receiver {
        controller: CongestionController,
        pacing_time: Duration,
        in_flight_bytes: u64,
        measured_bytes: u64,
    }

    /// Receiver N starts at second 5 N, and all share one queue. Returns their shares of the link and the longest
    /// queueing delay, from second 60 to 90.
    fn run_bottleneck(bytes_per_second: f64, receiver_count: usize) -> (Vec<f64>, Duration) {
        let mut receivers = Vec::from_iter((0..receiver_count).map(|_| Receiver::default()));
        let (mut pieces, mut idle_time, mut max_delay) = (VecDeque::new(), Duration::ZERO, Duration::ZERO);
        for now in (0..90_000).map(|step| STEP * step) {
            let is_measured = now.as_secs() >= 60;
            while let Some((_, index, sample)) = pieces.pop_front_if(|piece: &mut (_, usize, Sample)| piece.0 <= now) {
                receivers[index].controller.record_sample(sample, now);
                receivers[index].in_flight_bytes -= sample.byte_count;
                receivers[index].measured_bytes += sample.byte_count * u64::from(is_measured);
            }
            for (index, receiver) in receivers.iter_mut().enumerate().take(now.as_secs() as usize / 5 + 1) {
                let Receiver { controller, pacing_time, in_flight_bytes, .. } = receiver;
                *pacing_time = now.saturating_sub(STEP).max(*pacing_time);
                while *pacing_time <= now && *in_flight_bytes < controller.get_window_bytes() {
                    let byte_count = get_piece_bytes(controller.get_estimate()) as u64;
                    *pacing_time += controller.get_pacing_interval(byte_count, now.as_nanos() as u64);
                    *in_flight_bytes += byte_count;
                    max_delay = max_delay.max(idle_time.saturating_sub(now) * u32::from(is_measured));
                    idle_time = idle_time.max(now) + Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
                    let (latency, in_flight_bytes) = (idle_time + ROUND_TRIP_TIME - now, *in_flight_bytes);
                    let (request_delay, hold_duration) = Default::default();
                    let sample = Sample { byte_count, in_flight_bytes, latency, request_delay, hold_duration };
                    pieces.push_back((now + latency, index, sample));
                }
            }
        }
        let get_share = |receiver: &Receiver| receiver.measured_bytes as f64 / (30.0 * bytes_per_second);
        (receivers.iter().map(get_share).collect(), max_delay)
    }

    #[test]
    fn links_of_up_to_40_gigabits_are_filled_and_shared() {
        for (megabits, receiver_count) in [(2000.0, 1), (40_000.0, 1), (20.0, 4), (2000.0, 4), (40_000.0, 4)] {
            let (shares, max_delay) = run_bottleneck(megabits * 1e6 / 8.0, receiver_count);
            let description = format!("shares {shares:.2?} and a delay of {max_delay:?} at {megabits} Mbit/s");
            assert!(shares.iter().sum::<f64>() > 0.95, "{description}");
            assert!(shares.iter().all(|&share| share > 0.4 / receiver_count as f64), "{description}");
            assert!(max_delay < Duration::from_millis(350), "{description}");
        }
    }
}
