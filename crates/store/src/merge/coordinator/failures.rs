//! The jobs that keep failing, for the status of the site.

use std::time::Duration;

use pandofs_transport::ShardId;

use crate::merge::job::StepError;
use crate::{JobKind, StoreError};

/// Failures are reported once they have lasted this long, which exceeds a change of leader.
const MIN_FAILURE_TIME: Duration = Duration::from_secs(5);
/// A job that has not failed again within twice the longest step timeout is no longer attempted.
const FAILURE_LIFETIME: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum JobError {
    #[error("{0}: {1}")]
    Step(ShardId, StepError),
    #[error("commit: {0}")]
    Commit(StoreError),
}

/// Consecutive failures of one kind of job.
struct FailureSeries {
    first_time: Duration,
    last_time: Duration,
    last_error: JobError,
}

#[derive(Default)]
pub(super) struct JobFailures {
    merge: Option<FailureSeries>,
    maintenance: Option<FailureSeries>,
}

impl JobFailures {
    pub fn record_outcome(&mut self, kind: JobKind, error: Option<JobError>, now: Duration) {
        let series = match kind {
            JobKind::Merge => &mut self.merge,
            JobKind::Maintenance => &mut self.maintenance,
        };
        let first_time = series.as_ref().map_or(now, |series| series.first_time);
        *series = error.map(|last_error| FailureSeries { first_time, last_time: now, last_error });
    }

    pub fn describe_failure(&self, now: Duration) -> Option<String> {
        [("merges", &self.merge), ("maintenance jobs", &self.maintenance)].into_iter().find_map(|(subject, series)| {
            let &FailureSeries { first_time, last_time, last_error } = series.as_ref()?;
            (last_time >= first_time + MIN_FAILURE_TIME && now < last_time + FAILURE_LIFETIME)
                .then(|| format!("{subject} keep failing: {last_error}"))
        })
    }
}
