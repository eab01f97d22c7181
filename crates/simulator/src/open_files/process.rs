//! An application with one thread.

use std::rc::Rc;
use std::time::Duration;

use pandofs_client::{Error as ClientError, NamespaceError, OpenOptions};
use pandofs_runtime::probe;
use pandofs_vfs::fake::{Descriptor, FakeMount};
use pandofs_vfs::{Error, OpenFlags};

use super::{Run, Workload};
use crate::random::Random;

/// No file gets this large.
pub(super) const MAX_FILE_BYTES: usize = 16 << 20;

pub(super) struct Process {
    pub run: Rc<Run>,
    pub id: u32,
    pub kernel: Rc<FakeMount>,
}

impl Random for Process {
    fn generate_index(&self, length: usize) -> usize {
        self.run.simulation.generate_index(length)
    }
}

impl Process {
    pub fn new(run: &Rc<Run>, kernel: Rc<FakeMount>) -> Self {
        run.process_count.update(|count| count + 1);
        Self { run: run.clone(), id: run.process_count.get(), kernel }
    }

    pub async fn run_steps(&self) {
        let run = &*self.run;
        while run.simulation.get_time() < run.end_time {
            let workload = self.choose(&run.settings.workloads);
            self.log_event(format_args!("starts a step of {workload:?}"));
            let result = match (workload, self.generate_bool(70)) {
                (Workload::LockedFile, _) => run.locked_file.run_step(self).await,
                (Workload::SharedLog, true) => run.shared_log.append_records(self).await,
                (Workload::SharedLog, false) => run.shared_log.check_file(self).await,
                (Workload::Counters, true) => run.counters.increment_counters(self).await,
                (Workload::Counters, false) => run.counters.check_file(self).await,
                (Workload::Slots, true) => run.slots.write_slots(self).await,
                (Workload::Slots, false) => run.slots.check_files(self).await,
                (Workload::ShortHandles, true) => run.short_handles.save_numbers(self).await,
                (Workload::ShortHandles, false) => run.short_handles.check_file(self).await,
            };
            self.log_event(format_args!("ends its step with {result:?}"));
            result.unwrap_or_else(|error| self.check_error(error));
            // The steps of all processes start at the same instants, so that their calls collide.
            let elapsed =
                Duration::from_nanos((run.simulation.get_time().as_nanos() % run.step_interval.as_nanos()) as u64);
            self.kernel.get_client().get_runtime().sleep(run.step_interval - elapsed).await;
            self.sleep_randomly().await;
        }
    }

    fn check_error(&self, error: Error) {
        let is_fenced = matches!(
            error,
            Error::RetiredNode | Error::Client(ClientError::Fenced | ClientError::Namespace(NamespaceError::LocksLost))
        );
        let is_outage = matches!(
            error,
            Error::StaleSize
                | Error::Client(
                    ClientError::Unavailable { .. }
                        | ClientError::OutcomeUnknown { .. }
                        | ClientError::Content(_)
                        | ClientError::Contended
                        | ClientError::Namespace(NamespaceError::MetadataDiskFull)
                )
        );
        probe!("simulator.file_fenced" if is_fenced);
        assert!(
            !self.run.is_undisturbed() && (is_fenced || is_outage),
            "no fault explains the error of process {}: {error}",
            self.id
        );
        self.run.failed_step_count.update(|count| count + 1);
    }

    pub fn log_event(&self, event: std::fmt::Arguments) {
        tracing::debug!("{:?}: process {} {event}", self.run.simulation.get_time(), self.id);
    }

    /// Like [`Self::log_event`], and makes a fault of the mount more likely.
    pub fn log_edit(&self, edit: std::fmt::Arguments) {
        self.run.last_editing_mount.set(Rc::as_ptr(&self.kernel));
        self.log_event(edit);
    }

    pub async fn sleep_randomly(&self) {
        let maximum = self.choose(&[
            Duration::ZERO,
            Duration::ZERO,
            Duration::from_millis(2),
            Duration::from_millis(30),
            self.run.step_interval,
        ]);
        self.kernel.get_client().get_runtime().sleep(self.generate_duration(maximum)).await;
    }

    pub async fn open_file(&self, path: &str, options: OpenOptions, is_append: bool) -> Result<Descriptor, Error> {
        self.kernel.open_file(self.id, path.as_bytes(), OpenFlags { is_append, ..OpenFlags::new(options) }).await
    }
}
