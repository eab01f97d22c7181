//! The threads that make system calls on the mount itself.
//!
//! A thread that waits for a request cannot be killed. So these share a descriptor table that lacks the FUSE device: the end
//! of the other threads closes that, which ends the wait. A descriptor that a job opens is valid only in other jobs.

use std::collections::VecDeque;
use std::os::fd::RawFd;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak, mpsc};
use std::time::Duration;
use std::{fs, io, thread};

use nix::sched::{CloneFlags, unshare};
use nix::unistd::gettid;
use pandofs_runtime::HashMap;
use tokio::sync::oneshot;

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// About 16,000 threads reach the default `vm.max_map_count`, which aborts the process.
const MAX_THREAD_COUNT: usize = 4096;
const SPAWN_RETRY_DELAY: Duration = Duration::from_millis(500);

type Job = Box<dyn FnOnce() + Send>;

/// Tells the mount how to answer the requests of a control thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    /// The kernel must ignore the attributes of a file, because applying them can wait for a locked page.
    Opening,
    Other,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    idle_count: usize,
    /// By thread id.
    activities: HashMap<u32, Activity>,
}

impl State {
    fn lacks_thread(&self) -> bool {
        self.jobs.len() > self.idle_count && self.activities.len() < MAX_THREAD_COUNT
    }
}

/// A job can wait for any time, so none waits for a thread below `MAX_THREAD_COUNT`.
pub(super) struct ThreadPool {
    state: Mutex<State>,
    job_queued: Condvar,
    /// Only a thread with the same descriptor table can start another one.
    spawn_requests: mpsc::Sender<Weak<Self>>,
}

impl ThreadPool {
    pub fn start() -> io::Result<Arc<Self>> {
        let ((spawn_requests, receiver), (result_sender, result)) = (mpsc::channel::<Weak<Self>>(), mpsc::channel());
        thread::Builder::new().name("control-spawner".into()).spawn(move || {
            let _ = result_sender.send(leave_descriptor_table());
            for pool in receiver.iter().filter_map(|pool| pool.upgrade()) {
                pool.start_thread();
            }
        })?;
        result.recv().map_err(io::Error::other)??;
        Ok(Arc::new(Self { state: Mutex::default(), job_queued: Condvar::new(), spawn_requests }))
    }

    /// `job` runs even if the result is dropped.
    pub fn start_job<T, F>(self: &Arc<Self>, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.lock_state());
        state.jobs.push_back(Box::new(move || drop(sender.send(job()))));
        if state.lacks_thread() {
            let _ = self.spawn_requests.send(Arc::downgrade(self));
        }
        drop(state);
        self.job_queued.notify_one();
        async move { receiver.await.expect("a job runs to its end") }
    }

    /// `None` if `thread_id` is not of this pool.
    pub fn find_activity(&self, thread_id: u32) -> Option<Activity> {
        self.lock_state().activities.get(&thread_id).copied()
    }

    /// Call from a job.
    pub fn set_activity(&self, activity: Activity) {
        self.lock_state().activities.insert(gettid().as_raw() as u32, activity);
    }

    /// Repeats a failed attempt for as long as a job lacks a thread.
    fn start_thread(self: &Arc<Self>) {
        while self.lock_state().lacks_thread() {
            let pool = self.clone();
            let Err(error) = thread::Builder::new().name("control".into()).spawn(move || pool.run_jobs()) else {
                return;
            };
            tracing::warn!(%error, "cannot start a control thread; a job waits");
            thread::sleep(SPAWN_RETRY_DELAY);
        }
    }

    fn run_jobs(&self) {
        self.set_activity(Activity::Other);
        while let Some(job) = self.wait_for_job() {
            job();
        }
        self.lock_state().activities.remove(&(gettid().as_raw() as u32));
    }

    fn wait_for_job(&self) -> Option<Job> {
        let mut state = self.lock_state();
        state.idle_count += 1;
        let wait = self.job_queued.wait_timeout_while(state, IDLE_TIMEOUT, |state| state.jobs.is_empty());
        let (mut state, _) = wait.expect("no holder of the mutex panics");
        state.idle_count -= 1;
        state.jobs.pop_front()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the mutex panics")
    }
}

/// Gives the calling thread a descriptor table of its own, with only the standard streams and what wakes the event loop.
pub(crate) fn leave_descriptor_table() -> io::Result<()> {
    unshare(CloneFlags::CLONE_FILES)?;
    let find_foreign_descriptor = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let descriptor = entry.file_name().to_str()?.parse::<RawFd>().ok()?;
        let is_waker = entry.path().read_link().ok()?.as_os_str() == "anon_inode:[eventfd]";
        (descriptor > libc::STDERR_FILENO && !is_waker).then_some(descriptor)
    };
    let descriptors = Vec::from_iter(fs::read_dir("/proc/thread-self/fd")?.filter_map(find_foreign_descriptor));
    // That of the listing is already closed.
    descriptors.into_iter().for_each(|descriptor| nix::unistd::close(descriptor).unwrap_or_default());
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::sync::Barrier;

    use futures_util::future::join_all;

    use super::*;

    #[test]
    fn blocked_jobs_delay_no_other_job_and_keep_no_foreign_descriptor() {
        const JOB_COUNT: usize = 100;
        pandofs_runtime_host::run_on_runtime(async |runtime| {
            let (mut reader, writer) = io::pipe().unwrap();
            let (pool, barrier) = (ThreadPool::start().unwrap(), Arc::new(Barrier::new(JOB_COUNT)));
            let jobs = vec![barrier; JOB_COUNT].into_iter().map(|barrier| pool.start_job(move || barrier.wait()));
            assert!(runtime.run_with_timeout(Duration::from_secs(30), join_all(jobs)).await.is_ok());

            drop(writer);
            let read = runtime.run_blocking(move || reader.read(&mut [0]).unwrap());
            assert_eq!(runtime.run_with_timeout(Duration::from_secs(30), read).await.ok(), Some(0));
        });
    }
}
