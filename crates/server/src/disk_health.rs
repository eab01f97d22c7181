//! Notices the errors and stalls of a node's disks, whichever layer makes the call and however it handles the failure.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pandofs_runtime::disk::{Disk, DiskUsage, File};
use serde::{Deserialize, Serialize};

/// A disk counts as failing for this long after an error, and after a failed write until it has synchronized another.
const ERROR_HOLD_TIME: Duration = Duration::from_secs(60);
/// A disk counts as failing while one call has taken this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// What a directory of a node stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskRole {
    Log,
    Tables,
    Chunks,
    ChunkIndex,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHealth {
    /// Since the node started. A lack of space is not counted.
    pub error_count: u64,
    /// How long the oldest write or uncached read that is in progress has taken.
    pub stall_milliseconds: u64,
    /// Why each failing directory counts as such.
    pub failures: BTreeMap<DiskRole, String>,
}

/// Shared by all event loops of a node.
#[derive(Default)]
pub struct DiskMonitor(Mutex<Vec<Arc<CallRecorder>>>);

struct CallRecorder {
    role: DiskRole,
    state: Mutex<CallState>,
}

#[derive(Default)]
struct CallState {
    started_count: u64,
    /// The calls in progress, in the order of their start.
    start_times: BTreeMap<u64, Instant>,
    error_count: u64,
    last_error: Option<(Instant, String)>,
    has_unrepaired_write: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum CallKind {
    Read,
    Write,
    /// Its success shows that the device stores data.
    Sync,
}

fn lock_state<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl DiskMonitor {
    pub fn watch_disk(&self, role: DiskRole, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        let recorder = Arc::new(CallRecorder { role, state: Mutex::default() });
        lock_state(&self.0).push(recorder.clone());
        Arc::new(Watched { inner: disk, recorder })
    }

    /// Makes a disk that the node runs without count as failing until the node stops.
    pub fn record_absent_disk(&self, role: DiskRole, cause: String) {
        let last_error = Some((Instant::now(), cause));
        let state = CallState { error_count: 1, last_error, has_unrepaired_write: true, ..CallState::default() };
        lock_state(&self.0).push(Arc::new(CallRecorder { role, state: state.into() }));
    }

    pub fn get_health(&self) -> DiskHealth {
        self.get_health_at(Instant::now())
    }

    fn get_health_at(&self, now: Instant) -> DiskHealth {
        let mut health = DiskHealth::default();
        for recorder in lock_state(&self.0).iter() {
            let state = lock_state(&recorder.state);
            let stall = state.start_times.values().next().map_or(Duration::ZERO, |&start| now - start);
            health.error_count += state.error_count;
            health.stall_milliseconds = health.stall_milliseconds.max(stall.as_millis() as u64);
            let error = state
                .last_error
                .as_ref()
                .filter(|(time, _)| state.has_unrepaired_write || now - *time < ERROR_HOLD_TIME);
            let stall = (stall >= STALL_TIMEOUT).then(|| format!("a call has been blocked for {} s", stall.as_secs()));
            health.failures.extend(stall.or(error.map(|(_, text)| text.clone())).map(|cause| (recorder.role, cause)));
        }
        health
    }
}

impl CallRecorder {
    fn run_call<T>(&self, kind: CallKind, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let call_number = {
            let state = &mut *lock_state(&self.state);
            state.started_count += 1;
            state.start_times.insert(state.started_count, Instant::now());
            state.started_count
        };
        let result = self.record_result(kind, call());
        let mut state = lock_state(&self.state);
        state.start_times.remove(&call_number);
        state.has_unrepaired_write &= kind != CallKind::Sync || result.is_err();
        result
    }

    /// Takes no lock after a success.
    fn record_result<T>(&self, kind: CallKind, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| {
            if !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::UnexpectedEof) {
                let mut state = lock_state(&self.state);
                state.error_count += 1;
                state.last_error = Some((Instant::now(), error.to_string()));
                state.has_unrepaired_write |= kind != CallKind::Read;
            }
        })
    }
}

struct Watched<T: ?Sized> {
    inner: Arc<T>,
    recorder: Arc<CallRecorder>,
}

impl Disk for Watched<dyn Disk> {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.recorder.record_result(CallKind::Write, self.inner.open_file(name))?;
        Ok(Arc::new(Watched { inner: file, recorder: self.recorder.clone() }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.recorder.run_call(CallKind::Read, || self.inner.list_files())
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.recorder.run_call(CallKind::Write, || self.inner.rename_file(source, target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        match self.inner.remove_file(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(error),
            result => self.recorder.record_result(CallKind::Write, result),
        }
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.recorder.run_call(CallKind::Write, || self.inner.sync_directory())
    }

    fn get_usage(&self) -> io::Result<DiskUsage> {
        self.recorder.run_call(CallKind::Read, || self.inner.get_usage())
    }
}

impl File for Watched<dyn File> {
    /// This is the path of every lookup in a table, so it is not timed.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.recorder.record_result(CallKind::Read, self.inner.read_at(buffer, offset))
    }

    fn write_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.recorder.run_call(CallKind::Write, || self.inner.write_at(buffer, offset))
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_cached_at(buffer, offset)
    }

    fn read_uncached_at(&self, length: usize, offset: u64) -> io::Result<Bytes> {
        self.recorder.run_call(CallKind::Read, || self.inner.read_uncached_at(length, offset))
    }

    fn write_uncached_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        self.recorder.run_call(CallKind::Write, || self.inner.write_uncached_at(parts, offset))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.recorder.record_result(CallKind::Read, self.inner.get_length())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.recorder.run_call(CallKind::Write, || self.inner.set_length(length))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.recorder.run_call(CallKind::Sync, || self.inner.sync_data())
    }

    fn write_durably(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.recorder.run_call(CallKind::Sync, || self.inner.write_durably(buffer, offset))
    }
}

#[cfg(test)]
mod tests {
    use pandofs_runtime_sim::SimulatedDisk;

    use super::*;

    fn list_failing_roles(monitor: &DiskMonitor, delay: Duration) -> Vec<DiskRole> {
        monitor.get_health_at(Instant::now() + delay).failures.into_keys().collect()
    }

    #[test]
    fn a_failed_write_counts_until_a_later_one_is_synchronized_and_a_full_disk_does_not() {
        let (monitor, disk) = (DiskMonitor::default(), SimulatedDisk::new(1));
        let file = monitor.watch_disk(DiskRole::Tables, disk.to_shared()).open_file("file").unwrap();
        disk.set_capacity(0);
        file.write_durably(&[0; 8192], 0).unwrap_err();
        file.read_at(&mut [0; 8], 1 << 20).unwrap_err();
        assert_eq!(monitor.get_health(), DiskHealth::default());

        disk.set_capacity(u64::MAX);
        disk.fail_writes();
        file.write_durably(&[0; 8], 0).unwrap_err();
        assert_eq!(list_failing_roles(&monitor, 2 * ERROR_HOLD_TIME), [DiskRole::Tables]);
        lock_state(&monitor.0)[0].run_call(CallKind::Sync, || Ok(())).unwrap();
        assert_eq!(list_failing_roles(&monitor, Duration::ZERO), [DiskRole::Tables]);
        assert_eq!(list_failing_roles(&monitor, ERROR_HOLD_TIME), []);
        assert_eq!(monitor.get_health().error_count, 1);
    }

    #[test]
    fn a_blocked_call_counts_while_others_complete() {
        let monitor = DiskMonitor::default();
        let disk = monitor.watch_disk(DiskRole::Log, SimulatedDisk::new(1).to_shared());
        let recorder = lock_state(&monitor.0)[0].clone();
        let blocked_call = || {
            disk.sync_directory()?;
            assert_eq!(list_failing_roles(&monitor, STALL_TIMEOUT), [DiskRole::Log]);
            Ok(())
        };
        recorder.run_call(CallKind::Sync, blocked_call).unwrap();
        assert_eq!(list_failing_roles(&monitor, STALL_TIMEOUT), []);
    }
}
