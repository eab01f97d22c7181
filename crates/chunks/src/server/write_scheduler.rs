//! Decides on which disk and lane the next group commit runs, and how many bytes it may hold.
//!
//! A file system runs one write of a file at a time, and the device is idle while that is prepared. So a disk has several *lanes*,
//! each of which appends to a segment of its own. The disk's [`Pacer`] limits their bytes together. A light load uses only the first.

use std::cmp::Reverse;
use std::time::Duration;

use super::pacer::Pacer;
use crate::chunk::MAX_CHUNK_BYTES;

pub const LANE_COUNT: usize = 4;
/// Fewer bytes than this are not divided among lanes, because each needs an `fdatasync`.
const MIN_LANE_BYTES: u64 = 2 * MAX_CHUNK_BYTES as u64;
/// A disk with less space uses one lane. Concurrent writes would each count the same space, and together take the reserve.
const MIN_PARALLEL_SPACE_BYTES: u64 = 64 << 20;
/// After a failed write, a disk gets none for this long, unless all others have failed too.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// One of several disks gets no further write while one has taken this long, and the others repeat that one.
pub const HUNG_WRITE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lane {
    pub disk_index: usize,
    pub lane_index: usize,
}

/// What a write on a free lane may take from the queue.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    pub lane: Lane,
    pub large_byte_limit: u64,
    /// Small chunks wait for the previous write of small ones, so that many share an `fdatasync`.
    pub accepts_small_chunks: bool,
}

#[derive(Clone, Copy)]
struct Write {
    start_time: Duration,
    large_bytes: u64,
    has_small_chunks: bool,
    /// The large bytes of all lanes at its start, and the pacer's limit on them.
    disk_bytes: u64,
    disk_byte_limit: u64,
}

#[derive(Default)]
struct DiskState {
    pacer: Pacer,
    pause_end: Duration,
    retry_time: Duration,
    /// At the last write, without the reserve.
    available_bytes: Option<u64>,
    writes: [Option<Write>; LANE_COUNT],
}

impl DiskState {
    fn get_large_bytes(&self) -> u64 {
        self.writes.iter().flatten().map(|write| write.large_bytes).sum()
    }

    fn is_hung(&self, now: Duration) -> bool {
        self.writes.iter().flatten().any(|write| now >= write.start_time + HUNG_WRITE_TIMEOUT)
    }

    fn find_offer(&self, disk_index: usize, now: Duration) -> Option<Offer> {
        let has_space = self.available_bytes.is_some_and(|bytes| bytes >= MIN_PARALLEL_SPACE_BYTES);
        let lane_count = if has_space { LANE_COUNT } else { 1 };
        let lane_index = self.writes[..lane_count].iter().position(Option::is_none)?;
        let disk_limit = if now < self.pause_end { 0 } else { self.pacer.get_write_bytes() };
        let lane_limit = (disk_limit / lane_count as u64).max(MIN_LANE_BYTES);
        Some(Offer {
            lane: Lane { disk_index, lane_index },
            large_byte_limit: disk_limit.saturating_sub(self.get_large_bytes()).min(lane_limit),
            accepts_small_chunks: self.writes.iter().flatten().all(|write| !write.has_small_chunks),
        })
    }
}

pub struct WriteScheduler(Vec<DiskState>);

impl WriteScheduler {
    pub fn new(disk_count: usize) -> Self {
        Self((0..disk_count).map(|_| DiskState::default()).collect())
    }

    /// The offer of the disk with the most space, among those that can take some of the waiting chunks now.
    pub fn find_offer(&self, now: Duration, has_small_chunks: bool, has_large_chunks: bool) -> Option<Offer> {
        let disks = self.0.iter().enumerate().filter(|(_, disk)| self.0.len() == 1 || !disk.is_hung(now));
        let first_retry_time = disks.clone().map(|(_, disk)| disk.retry_time).min()?.max(now);
        let disks = disks.filter(|(_, disk)| disk.retry_time <= first_retry_time);
        // The first disk also holds the metadata, so it must not fill up while another is only busy.
        let max_available_bytes = disks.clone().filter_map(|(_, disk)| disk.available_bytes).max().unwrap_or(0);
        disks
            .filter(|(index, disk)| {
                *index > 0 || disk.available_bytes.is_none_or(|bytes| bytes >= max_available_bytes / 2)
            })
            .filter_map(|(index, disk)| disk.find_offer(index, now))
            .filter(|offer| {
                has_small_chunks && offer.accepts_small_chunks || has_large_chunks && offer.large_byte_limit > 0
            })
            .min_by_key(|offer| Reverse(self.0[offer.lane.disk_index].available_bytes.unwrap_or(u64::MAX)))
    }

    /// The time until the next pause ends.
    pub fn find_remaining_pause(&self, now: Duration) -> Option<Duration> {
        self.0.iter().filter(|disk| disk.pause_end > now).map(|disk| disk.pause_end - now).min()
    }

    pub fn start_write(&mut self, lane: Lane, now: Duration, large_bytes: u64, has_small_chunks: bool) {
        let disk = &mut self.0[lane.disk_index];
        let (disk_bytes, disk_byte_limit) = (disk.get_large_bytes() + large_bytes, disk.pacer.get_write_bytes());
        disk.writes[lane.lane_index] =
            Some(Write { start_time: now, large_bytes, has_small_chunks, disk_bytes, disk_byte_limit });
    }

    /// `available_bytes` is `None` if the write has failed.
    pub fn finish_write(
        &mut self,
        lane: Lane,
        now: Duration,
        available_bytes: Option<u64>,
        scheduling_delay: Duration,
    ) {
        let disk = &mut self.0[lane.disk_index];
        let write = disk.writes[lane.lane_index].take().expect("the lane has started a write");
        disk.available_bytes = available_bytes;
        disk.retry_time = if available_bytes.is_some() { Duration::ZERO } else { now + RETRY_DELAY };
        // A write from before the last decrease says nothing about the present limit.
        if available_bytes.is_some() && write.large_bytes > 0 && write.disk_byte_limit <= disk.pacer.get_write_bytes() {
            disk.pacer.record_scheduling_delay(scheduling_delay);
            disk.pause_end = now + disk.pacer.record_write(write.disk_bytes, now - write.start_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Starts all offered writes of large chunks, and ends them after `duration`. Returns their lanes and MiB.
    fn run_writes(
        scheduler: &mut WriteScheduler,
        now: &mut Duration,
        duration: Duration,
        get_space: impl Fn(usize) -> Option<u64>,
    ) -> Vec<(usize, u64)> {
        *now += scheduler.find_remaining_pause(*now).unwrap_or_default();
        let mut offers = Vec::new();
        while let Some(offer) = scheduler.find_offer(*now, false, true) {
            scheduler.start_write(offer.lane, *now, offer.large_byte_limit, false);
            offers.push(offer);
        }
        *now += duration;
        for Offer { lane, .. } in &offers {
            scheduler.finish_write(*lane, *now, get_space(lane.disk_index), Duration::ZERO);
        }
        offers.iter().map(|offer| (offer.lane.disk_index, offer.large_byte_limit / MIB)).collect()
    }

    #[test]
    fn only_a_fast_disk_with_space_uses_several_lanes() {
        let (mut scheduler, mut now) = (WriteScheduler::new(1), Duration::ZERO);
        let mut run_phase = |milliseconds, space| {
            let run_round =
                |_| run_writes(&mut scheduler, &mut now, Duration::from_millis(milliseconds), |_| Some(space));
            Vec::from_iter((0..20).map(run_round)).pop().unwrap()
        };
        assert_eq!(run_phase(1, 1000 * MIB), [(0, 4); LANE_COUNT]);
        assert_eq!(run_phase(1, 60 * MIB), [(0, 16)]);
        assert_eq!(run_phase(10, 1000 * MIB), [(0, 1)]);
    }

    #[test]
    fn a_failed_disk_is_avoided_until_its_retry_or_until_all_have_failed() {
        let (mut scheduler, mut now, duration) = (WriteScheduler::new(2), Duration::ZERO, Duration::from_millis(1));
        let list_disks = |writes: Vec<(usize, u64)>| Vec::from_iter(writes.into_iter().map(|(index, _)| index));
        let fail_first = |index| (index == 1).then_some(MIB);
        assert_eq!(list_disks(run_writes(&mut scheduler, &mut now, duration, fail_first)), [0, 1]);
        assert_eq!(list_disks(run_writes(&mut scheduler, &mut now, duration, fail_first)), [1]);
        now += RETRY_DELAY;
        assert_eq!(list_disks(run_writes(&mut scheduler, &mut now, duration, fail_first)), [0, 1]);
        for expected in [1, 0, 1] {
            assert_eq!(list_disks(run_writes(&mut scheduler, &mut now, duration, |_| None)), [expected]);
        }
    }
}
