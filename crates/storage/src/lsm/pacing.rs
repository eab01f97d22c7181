//! Lets a large merge yield processors and the disk to the event loops and their logs. See `journal/sorted-runs.md`.

use std::time::{Duration, Instant};
use std::{io, thread};

/// A slice takes a few milliseconds. If it takes this long at idle priority, the processors are busy.
const STARVATION_TIME: Duration = Duration::from_millis(50);

/// At [`Urgency::Low`], the time at normal priority is that of the starved slice divided by this.
const LOW_URGENCY_DIVISOR: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// Runs are being installed, and the threads that compute them have a low priority too.
    Low,
    Normal,
    /// The merge yields to nothing.
    High,
}

/// Chooses the priority of each slice of a merge. After a starved slice, merges have the normal priority for as long as that took.
pub(crate) struct Pacer {
    /// The first slices have it too, because a thread costs more than a small merge.
    normal_priority_end: Instant,
}

impl Pacer {
    pub fn new() -> Self {
        Self { normal_priority_end: Instant::now() + STARVATION_TIME / 10 }
    }

    /// `slice` must hold no lock that another thread can need. It returns its result, and how long it has waited for the disk.
    /// Below [`Urgency::High`], the disk is then left alone for as long.
    pub fn run_slice<T: Send>(
        &mut self,
        urgency: Urgency,
        slice: impl FnOnce() -> io::Result<(T, Duration)> + Send,
    ) -> io::Result<T> {
        let (start, is_urgent) = (Instant::now(), urgency == Urgency::High);
        let is_idle = !is_urgent && start >= self.normal_priority_end;
        let (result, sync_time) = if is_idle { run_at_idle_priority(slice)? } else { slice()? };
        let elapsed = start.elapsed().saturating_sub(sync_time);
        if !is_urgent {
            thread::sleep(sync_time.min(Duration::from_secs(1)));
        }
        if is_idle && elapsed >= STARVATION_TIME {
            self.normal_priority_end =
                Instant::now() + if urgency == Urgency::Low { elapsed / LOW_URGENCY_DIVISOR } else { elapsed };
        }
        Ok(result)
    }
}

/// It needs a new thread, because an unprivileged one cannot leave that priority.
fn run_at_idle_priority<T: Send>(job: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    thread::scope(|scope| {
        let thread = thread::Builder::new().name("compaction".into()).spawn_scoped(scope, || {
            // SAFETY: the call only reads its parameter. If it fails, the thread keeps its priority.
            #[allow(unsafe_code)]
            unsafe {
                libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
            }
            job()
        });
        thread?.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
    })
}
