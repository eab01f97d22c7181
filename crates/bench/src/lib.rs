//! Benchmark workloads that check every answer.
//!
//! Worker threads at all sites run the same program, with barriers between its phases: an untimed setup in a new
//! top-level directory, the measured load, a sync, and an audit. `fsck` follows.
//!
//! Each file or directory that a workload changes is held by one worker at a time, so the right answer to a call is
//! known exactly. Workers pass objects to other sites in causal order, and stage races between two sites on purpose.
//! Only the calls of such a race may fail.

mod access;
mod catch_up;
mod content;
mod costs;
mod cpu;
mod data;
mod deletes;
mod distribution;
mod driver;
mod eda;
mod feed;
mod file_set;
mod isolation;
mod large_directory;
mod metadata;
mod outcome;
mod report;
mod settings;
mod setup;
mod tree;

use anyhow::Result;
use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime_host::{Identity, run_with_router};

pub use crate::costs::{Cost, CounterSample, measure_costs, sample_counters};
pub use crate::deletes::{DeleteResults, LatencyComparison, ResourceSample};
use crate::driver::Group;
pub use crate::large_directory::SizeComparison;
pub use crate::metadata::{Mix, RampStep};
pub use crate::report::{CallCounts, Report, TimelineRow, WorkloadResults};
pub use crate::settings::{DeleteParameters, Load, Machine, Settings, TreeSize, Workload};

/// Fails if the workload cannot be set up. Wrong answers and a failed final check are part of the report.
pub fn run_benchmark(cluster: &ClusterDirectory, settings: &Settings) -> Result<Report> {
    let group = Group::new(cluster, settings)?;
    let measurements = match settings.workload {
        Workload::Metadata { load, mix, size } => metadata::run_workload(&group, load, mix, size),
        Workload::Ramp { ref rates, duration, mix, size } => metadata::run_ramp(&group, rates, duration, mix, size),
        Workload::LargeDirectory { load, entry_count } => large_directory::run_workload(&group, load, entry_count),
        Workload::Eda { load, directory_count, file_count } => {
            eda::run_workload(&group, load, directory_count, file_count)
        }
        Workload::CatchUp { backlog, rate, mix, size } => catch_up::run_workload(&group, backlog, rate, mix, size),
        Workload::Feed { backlog, rate, mix, size } => feed::run_workload(&group, backlog, rate, mix, size),
        Workload::Data { duration, bytes_per_site } => data::run_workload(&group, duration, bytes_per_site),
        Workload::Deletes(parameters) => deletes::run_workload(&group, parameters),
    }?;
    group.start_step("Running fsck", None);
    let fsck_problems = group.run_on_first_machine(|| list_fsck_problems(cluster))?;
    Ok(Report::new(&group.settings, measurements, fsck_problems))
}

fn list_fsck_problems(cluster: &ClusterDirectory) -> Result<Vec<String>> {
    let fsck =
        run_with_router(cluster, Identity::Administrator, async |router| pandofs_fsck::check_cluster(&router).await)?;
    let mut problems: Vec<_> = fsck.list_problems().map(|problem| format!("fsck: {problem}")).collect();
    if fsck.is_clean() && !fsck.are_digests_equal() {
        problems.push("fsck: the tree digests of the sites differ after the final sync".into());
    }
    Ok(problems)
}
