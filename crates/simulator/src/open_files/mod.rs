//! Runs in which the processes of several mounts share a few open files. Each mount has a model of the kernel.
//!
//! | Concern | Modules |
//! |---|---|
//! | Mounts, their processes and their faults | `mounts`, `process` |
//! | What the processes do and check | `locked_file`, `shared_log`, `counters`, `slots`, `short_handles` |
//! | What is checked at every commit | `commits` |

mod commits;
mod counters;
mod locked_file;
mod mounts;
mod process;
mod shared_log;
mod short_handles;
mod slots;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_runtime_sim::Simulation;
use pandofs_server::SimulatedCluster;
use pandofs_transport::{Layout, SiteId};
use pandofs_vfs::fake::FakeMount;

use self::commits::CommitHistory;
use self::counters::Counters;
use self::locked_file::LockedFile;
use self::mounts::{Mount, run_mount};
use self::process::Process;
use self::shared_log::SharedLog;
use self::short_handles::ShortHandles;
use self::slots::Slots;
use crate::Outcome;
use crate::faults::FaultInjector;
use crate::random::Random;
use crate::recorder::Recorder;
use crate::scenario::Scenario;

const SITE: SiteId = SiteId(0);
const TIME_LIMIT: Duration = Duration::from_secs(1200);

/// As [`crate::PROBES`]. These runs also reach probes of that list.
pub const PROBES: &[(&str, u64)] = &[
    ("client.appends_moved_after_eviction", 100),
    ("client.delegation_lost", 100),
    ("client.fenced_edits_copied", 1000),
    ("client.file_stalled", 100),
    ("client.grant_outdated", 1000),
    ("namespace.delegation_evicted", 50),
    ("namespace.delegation_handed_over", 50),
    ("namespace.lock_holder_evicted", 500),
    ("namespace.version_planned", 1),
    ("simulator.file_fenced", 500),
    ("simulator.mount_crashed", 50),
    ("simulator.reference_file_compared", 50),
    ("store.prepared_intent_inherited", 500),
    ("store.reply_repeated", 200),
];

#[derive(Clone, Copy, Debug)]
enum Workload {
    LockedFile,
    SharedLog,
    Counters,
    Slots,
    ShortHandles,
}

#[derive(Debug)]
struct Settings {
    has_node_faults: bool,
    has_mount_faults: bool,
    has_scaled_timeouts: bool,
    mount_count: usize,
    workloads: Vec<Workload>,
}

/// What the tasks of one run share.
struct Run {
    simulation: Simulation,
    cluster: Rc<SimulatedCluster>,
    recorder: Recorder,
    settings: Settings,
    /// No step starts after it.
    end_time: Duration,
    /// The mean time between two steps of a process.
    step_interval: Duration,
    process_count: Cell<u32>,
    failed_step_count: Cell<u64>,
    /// Only compared.
    last_editing_mount: Cell<*const FakeMount>,
    /// Only compared. Its append to the log has just returned.
    last_appending_mount: Cell<*const FakeMount>,
    locked_file: LockedFile,
    shared_log: SharedLog,
    counters: Counters,
    slots: Slots,
    short_handles: ShortHandles,
}

impl Run {
    /// Whether no call may fail, and nothing unsaved may be lost.
    fn is_undisturbed(&self) -> bool {
        !(self.settings.has_node_faults || self.settings.has_mount_faults || self.settings.has_scaled_timeouts)
    }

    /// Whether no unsaved edit can have been lost so far. Those of a dead mount are lost at its eviction.
    fn has_all_edits(&self) -> bool {
        self.get_eviction_count() + self.failed_step_count.get() == 0
    }

    /// An upper bound, for delegations and locks together.
    fn get_eviction_count(&self) -> u64 {
        ["namespace.delegation_evicted", "namespace.lock_holder_evicted"]
            .iter()
            .map(|name| self.recorder.get_probe_count(name))
            .sum()
    }
}

/// Multiplies `timeout` by 0.1 to 10.
fn scale_timeout(random: &Simulation, timeout: Duration) -> Duration {
    timeout * random.choose(&[1, 2, 5, 10, 20, 50, 100]) / 10
}

fn generate_scenario(random: &Simulation) -> (Scenario, Settings) {
    let workloads =
        [Workload::LockedFile, Workload::SharedLog, Workload::Counters, Workload::Slots, Workload::ShortHandles];
    let is_disturbed = random.generate_bool(85);
    let settings = Settings {
        has_node_faults: is_disturbed && random.generate_bool(50),
        has_mount_faults: is_disturbed && random.generate_bool(70),
        has_scaled_timeouts: is_disturbed && random.generate_bool(70),
        mount_count: random.choose(&[2, 2, 3, 3, 6]),
        workloads: random.generate_mix(&workloads.map(|workload| (workload, 1))),
    };
    let mut layout = Layout::create_uniform(&["austin"], 3, random.choose(&[1, 2, 3]));
    layout.event_loop_count = random.choose(&[1, 2]);
    // The longer runs outlast the leases.
    let fault_duration = Duration::from_secs(random.choose(&[3, 8, 25, 40]));
    let fault_interval = fault_duration / random.choose(&[3, 6, 12]);
    let mut scenario = Scenario {
        layout,
        fault_duration,
        fault_interval,
        site_change: None,
        replacing_site: None,
        ..Scenario::generate(random)
    };
    if settings.has_scaled_timeouts {
        let timeouts = &mut scenario.options.namespace.open_file_timeouts;
        *timeouts = timeouts.scale_each(|timeout| scale_timeout(random, timeout));
    }
    (scenario, settings)
}

/// Like [`crate::run_seed`].
pub fn run_seed(seed: u64) -> Outcome {
    Simulation::run(seed, async |simulation| {
        simulation.set_time_limit(TIME_LIMIT);
        let (scenario, settings) = generate_scenario(simulation);
        tracing::info!("{scenario:?}\n{settings:?}");
        let (recorder, history) = (Recorder::install([SITE].into_iter()), Rc::<RefCell<CommitHistory>>::default());
        let observed_history = history.clone();
        recorder.add_observer(move |value| observed_history.borrow_mut().record_probe(value));
        let cluster = SimulatedCluster::start(simulation, scenario.layout.clone(), scenario.options.clone()).await;
        let run = Rc::new(Run {
            simulation: simulation.clone(),
            cluster,
            recorder,
            settings,
            end_time: simulation.get_time() + scenario.fault_duration,
            step_interval: scenario.fault_duration / simulation.choose(&[8, 16, 32]),
            process_count: Cell::new(0),
            failed_step_count: Cell::new(0),
            last_editing_mount: Cell::new(std::ptr::null()),
            last_appending_mount: Cell::new(std::ptr::null()),
            locked_file: LockedFile::default(),
            shared_log: SharedLog::default(),
            counters: Counters::default(),
            slots: Slots::default(),
            short_handles: ShortHandles::default(),
        });
        create_files(&run).await;
        let faults = async {
            if run.settings.has_node_faults {
                FaultInjector::new(&run.cluster, &scenario, &run.recorder).inject_faults(run.end_time).await;
            }
        };
        join(faults, join_all((0..run.settings.mount_count).map(|_| run_mount(&run)))).await;
        check_final_files(&run).await;
        Outcome {
            seed,
            trace_digest: simulation.get_trace_digest(),
            simulated_time: simulation.get_time(),
            convergence_time: Duration::ZERO,
            checked_state_count: history.take().check_commits(),
            probe_counts: run.recorder.get_probe_counts(),
        }
    })
}

async fn create_files(run: &Rc<Run>) {
    let mount = Mount::start(run, false);
    let (client, message) = (mount.kernel.get_client(), "no fault is injected yet");
    let files = [
        (locked_file::PATH, 0),
        (shared_log::PATH, 0),
        (counters::PATH, counters::FILE_BYTES),
        (slots::PATHS[0], 0),
        (slots::PATHS[1], 0),
        (short_handles::PATH, short_handles::FILE_BYTES),
        (short_handles::SOURCE_PATH, 0),
    ];
    for (path, size) in files {
        let (directory, _) = path.split_once('/').expect("each file has its own directory, which selects its shard");
        client.create_directories(directory.as_bytes(), 0o755).await.expect(message);
        client.write_file(path.as_bytes(), &vec![0; size]).await.expect(message);
    }
    client.write_file(short_handles::SOURCE_PATH.as_bytes(), &Vec::from_iter(0..=u8::MAX)).await.expect(message);
}

/// A new mount must be able to change each file, and must find what was saved in it.
async fn check_final_files(run: &Rc<Run>) {
    run.cluster.wait_for_voters().await;
    let process = Process::new(run, Mount::start(run, false).kernel);
    // A call can fail while it waits for the leases of dead mounts, or for the scaled timeouts of running ones.
    let deadline = run.simulation.get_time() + mounts::FINISH_TIMEOUT;
    loop {
        let result = async {
            run.locked_file.run_step(&process).await?;
            run.shared_log.append_records(&process).await?;
            run.shared_log.check_file(&process).await?;
            run.counters.increment_counters(&process).await?;
            run.counters.check_file(&process).await?;
            run.short_handles.save_numbers(&process).await?;
            run.short_handles.check_file(&process).await?;
            run.slots.write_slots(&process).await?;
            run.slots.check_files(&process).await
        };
        let Err(error) = result.await else { return };
        assert!(
            !run.is_undisturbed() && run.simulation.get_time() < deadline,
            "a call fails after the last repair: {error}"
        );
        run.failed_step_count.update(|count| count + 1);
        run.simulation.sleep(Duration::from_secs(1)).await;
    }
}
