//! The disks of one node: which segment is on which, their free space, and the segment to which each lane appends.
//!
//! New chunks leave a *reserve* of each file system free, for compaction and for the metadata that deleting files writes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures_util::future::join_all;
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::disk::{Disk, DiskUsage};
use tokio::sync::Mutex;

use super::index::Index;
use super::preallocation::Preallocation;
use super::record::{Record, RecordLocation};
use super::segment::{Position, Segments};
use super::write_scheduler::{LANE_COUNT, Lane};

/// The reserve is one part in this many of the file system, up to [`MAX_RESERVE_BYTES`].
const RESERVE_DIVISOR: u64 = 16;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// A segment is complete at one part in this many of the reserve, so the reserve holds the copy of any segment.
const SEGMENTS_PER_RESERVE: u64 = 4;

/// The records of one durable write.
pub struct Append {
    pub records: Vec<Record>,
    /// This many of the first ones stay in the page cache.
    pub cached_count: usize,
    pub may_use_reserve: bool,
}

struct DiskState {
    segments: Arc<Segments>,
    /// For each lane, the sector boundary at which its next record goes. Nothing from there on has been acknowledged.
    tails: [Mutex<Option<Position>>; LANE_COUNT],
    /// The segment of each tail, also while that is locked.
    open_segments: [Cell<Option<u64>>; LANE_COUNT],
    preallocations: [Cell<Preallocation>; LANE_COUNT],
}

pub struct Disks {
    runtime: SharedRuntime,
    disks: Vec<DiskState>,
    disk_indexes: RefCell<BTreeMap<u64, usize>>,
    last_segment: Cell<u64>,
}

fn compute_reserve(usage: DiskUsage) -> u64 {
    (usage.total_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES)
}

pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl Disks {
    /// Lists the segments. A disk other than the first counts as empty if that fails. New segments follow `last_segment`.
    pub async fn open(runtime: SharedRuntime, disks: Vec<Arc<dyn Disk>>, last_segment: u64) -> io::Result<Self> {
        let create_state = |disk| DiskState {
            segments: Arc::new(Segments::new(disk)),
            tails: Default::default(),
            open_segments: Default::default(),
            preallocations: Default::default(),
        };
        let disks = disks.into_iter().map(create_state).collect();
        let this = Self { runtime, disks, disk_indexes: RefCell::default(), last_segment: Cell::new(last_segment) };
        for disk_index in 0..this.get_count() {
            let segments = match this.access_disk(disk_index, Segments::list_segments).await {
                Err(error) if disk_index > 0 => {
                    tracing::error!("cannot list the segments of disk {disk_index}: {error}");
                    continue;
                }
                result => result?,
            };
            for segment in segments {
                this.last_segment.update(|last| last.max(segment));
                if let Some(other) = this.disk_indexes.borrow_mut().insert(segment, disk_index) {
                    return Err(io::Error::other(format!(
                        "disks {other} and {disk_index} both have segment {segment:016x}"
                    )));
                }
            }
        }
        // An absent disk can have later segments. A process creates less than one in each millisecond.
        if this.get_count() > 1 || this.last_segment.get() > 0 {
            this.last_segment.update(|last| last.max(this.runtime.get_wall_time() / 1_000_000));
        }
        Ok(this)
    }

    pub fn get_count(&self) -> usize {
        self.disks.len()
    }

    /// In ascending order.
    pub fn list_segments(&self) -> Vec<u64> {
        self.disk_indexes.borrow().keys().copied().collect()
    }

    /// Treats the disk as empty. Its files stay.
    pub fn forget_segments(&self, disk_index: usize) {
        self.disk_indexes.borrow_mut().retain(|_, index| *index != disk_index);
    }

    pub fn find_disk_index(&self, segment: u64) -> Option<usize> {
        self.disk_indexes.borrow().get(&segment).copied()
    }

    /// The segments of the disk that has `segment`.
    pub fn find_segments(&self, segment: u64) -> Option<&Arc<Segments>> {
        Some(&self.disks[self.find_disk_index(segment)?].segments)
    }

    /// The sum over the disks that answer. The reserve does not count as available.
    pub async fn get_usage(&self) -> io::Result<DiskUsage> {
        let get_disk_usage = async |disk_index| {
            let usage = self.access_disk(disk_index, |segments| segments.disk.get_usage()).await?;
            Ok(DiskUsage { available_bytes: usage.available_bytes.saturating_sub(compute_reserve(usage)), ..usage })
        };
        let add_usages = |first: io::Result<DiskUsage>, second: io::Result<DiskUsage>| match (first, second) {
            (Ok(first), Ok(second)) => Ok(DiskUsage {
                total_bytes: first.total_bytes.saturating_add(second.total_bytes),
                available_bytes: first.available_bytes.saturating_add(second.available_bytes),
            }),
            (first, second) => first.or(second),
        };
        let usages = join_all((0..self.get_count()).map(get_disk_usage)).await;
        usages.into_iter().reduce(add_usages).expect("a node has a disk")
    }

    pub fn is_appending(&self) -> bool {
        self.disks.iter().flat_map(|disk| &disk.tails).any(|tail| tail.try_lock().is_err())
    }

    /// Makes `append` durable, and passes its locations to `index_records` before the lane's next one starts. Returns the
    /// bytes that the disk had available beyond its reserve.
    pub async fn append_records(
        &self,
        index: &Index,
        Lane { disk_index, lane_index }: Lane,
        Append { records, cached_count, may_use_reserve }: Append,
        index_records: impl FnOnce(Vec<RecordLocation>),
    ) -> io::Result<u64> {
        let disk = &self.disks[disk_index];
        let mut tail = disk.tails[lane_index].lock().await;
        let start = *tail.get_or_insert_with(|| Position { segment: self.allocate_segment(disk_index), offset: 0 });
        disk.open_segments[lane_index].set(Some(start.segment));
        let mut preallocation =
            if start.offset == 0 { Preallocation::default() } else { disk.preallocations[lane_index].get() };
        let append = move |segments: &Segments| {
            let usage = segments.disk.get_usage()?;
            let byte_count: u64 = records.iter().map(Record::get_byte_count).sum();
            if !may_use_reserve && usage.available_bytes < compute_reserve(usage) + byte_count {
                return Err(io::Error::from(io::ErrorKind::StorageFull));
            }
            let available_bytes = usage.available_bytes.saturating_sub(compute_reserve(usage));
            let plan_zeros = |range| preallocation.record_append(range, available_bytes);
            Ok((segments.append_records(start, &records, cached_count, plan_zeros)?, usage, preallocation))
        };
        let (locations, usage, preallocation) = match self.access_disk(disk_index, append).await {
            Ok(appended) => appended,
            Err(error) if is_out_of_space(&error) => return Err(error),
            Err(error) => {
                // A bad sector would fail every append at this position.
                *tail = None;
                index.close_segment(start.segment);
                if start.offset == 0 {
                    let _ = self.remove_segment(start.segment).await;
                }
                return Err(error);
            }
        };
        let end = locations.last().map_or(start, |location| location.get_end().skip_padding());
        index_records(locations);
        disk.preallocations[lane_index].set(preallocation);
        *tail = Some(end).filter(|end| end.offset < compute_reserve(usage) / SEGMENTS_PER_RESERVE);
        if tail.is_none() {
            index.close_segment(end.segment);
        }
        Ok(usage.available_bytes.saturating_sub(compute_reserve(usage)))
    }

    fn allocate_segment(&self, disk_index: usize) -> u64 {
        let segment = self.last_segment.get() + 1;
        self.last_segment.set(segment);
        self.disk_indexes.borrow_mut().insert(segment, disk_index);
        segment
    }

    /// Returns once no lane appends to `segment` any more.
    pub async fn seal_segment(&self, index: &Index, segment: u64) {
        let lanes = self.disks.iter().flat_map(|disk| disk.tails.iter().zip(&disk.open_segments));
        for (tail, _) in lanes.filter(|(_, open_segment)| open_segment.get() == Some(segment)) {
            if tail.lock().await.take_if(|tail| tail.segment == segment).is_some() {
                index.close_segment(segment);
            }
        }
    }

    pub async fn remove_segment(&self, segment: u64) -> io::Result<()> {
        if let Some(disk_index) = self.find_disk_index(segment) {
            self.access_disk(disk_index, move |segments| segments.remove_segment(segment)).await?;
            self.disk_indexes.borrow_mut().remove(&segment);
        }
        Ok(())
    }

    /// Runs `job` on the disk that has `segment`.
    pub async fn access_segment<T: Send + 'static>(
        &self,
        segment: u64,
        job: impl FnOnce(&Segments) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.access_disk(self.find_disk_index(segment).ok_or(io::ErrorKind::NotFound)?, job).await
    }

    async fn access_disk<T: Send + 'static>(
        &self,
        disk_index: usize,
        job: impl FnOnce(&Segments) -> T + Send + 'static,
    ) -> T {
        let segments = self.disks[disk_index].segments.clone();
        self.runtime.run_blocking(move || job(&segments)).await
    }
}
