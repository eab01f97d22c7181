//! The life of one mount: its processes, its pauses, and its crashes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pandofs_client::open_file::ClientTimeouts;
use pandofs_client::{Client, Credentials, LeasePolicy};
use pandofs_runtime::probe;
use pandofs_vfs::fake::FakeMount;

use super::process::Process;
use super::{Run, SITE, Workload, scale_timeout};
use crate::random::Random;

/// After the last repair. It exceeds the sum of a few timeouts that are scaled by 10.
pub(super) const FINISH_TIMEOUT: Duration = Duration::from_secs(400);
const PAUSE_MILLISECONDS: [u64; 7] = [100, 400, 3000, 6000, 12_000, 18_000, 18_000];
/// It outlasts the leases of a delegation.
const EVICTION_PAUSE: Duration = Duration::from_secs(18);
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Mount {
    host: pandofs_runtime_sim::Process,
    pub kernel: Rc<FakeMount>,
    running_process_count: Rc<Cell<usize>>,
}

impl Mount {
    pub fn start(run: &Run, has_scaled_timeouts: bool) -> Self {
        let (simulation, host) = (&run.simulation, run.simulation.start_client(SITE, true));
        run.cluster.load_cluster_file(&host);
        let client = Client::new(host.create_router(run.cluster.layout.clone()), SITE, Credentials::ROOT);
        if has_scaled_timeouts {
            client.set_timeouts(ClientTimeouts::default().scale_each(|timeout| scale_timeout(simulation, timeout)));
        }
        let kernel = FakeMount::new(client);
        if simulation.generate_bool(75) {
            kernel
                .get_client()
                .enable_cache(simulation.choose(&[LeasePolicy::Always, LeasePolicy::WhenBusy]), Box::new(|_| None));
        }
        Self { host, kernel, running_process_count: Rc::default() }
    }

    fn start_with_processes(run: &Rc<Run>) -> Self {
        let mount = Self::start(run, run.settings.has_scaled_timeouts);
        mount.running_process_count.set(run.simulation.choose(&[1, 2, 3]));
        for _ in 0..mount.running_process_count.get() {
            let (process, count) = (Process::new(run, mount.kernel.clone()), mount.running_process_count.clone());
            mount.host.get_runtime().spawn(async move {
                process.run_steps().await;
                count.update(|count| count - 1);
            });
        }
        mount
    }
}

/// Returns whether `mount` has an unsaved append to the log, which must survive its eviction.
async fn wait_for_append(run: &Run, mount: &Mount) -> bool {
    if !run.settings.workloads.iter().any(|workload| matches!(workload, Workload::SharedLog)) {
        return false;
    }
    run.last_appending_mount.set(std::ptr::null());
    let has_appended = || run.last_appending_mount.get() == Rc::as_ptr(&mount.kernel);
    let deadline = run.end_time.min(run.simulation.get_time() + 8 * run.step_interval);
    while !has_appended() && run.simulation.get_time() < deadline {
        run.simulation.sleep(Duration::from_millis(1)).await;
    }
    has_appended()
}

/// Returns when the processes of the last mount of one host have ended.
pub(super) async fn run_mount(run: &Rc<Run>) {
    let (simulation, mut mount) = (&run.simulation, Mount::start_with_processes(run));
    let mut last_process_id = run.process_count.get();
    while simulation.get_time() < run.end_time {
        simulation
            .sleep(simulation.generate_duration(8 * run.step_interval).min(run.end_time - simulation.get_time()))
            .await;
        if !run.settings.has_mount_faults {
            continue;
        }
        if simulation.generate_bool(70) {
            // Most of the time a mount has no unsaved edit.
            run.last_editing_mount.set(std::ptr::null());
            let deadline = simulation.get_time() + TRIGGER_TIMEOUT;
            while run.last_editing_mount.get() != Rc::as_ptr(&mount.kernel) && simulation.get_time() < deadline {
                simulation.sleep(Duration::from_millis(2)).await;
            }
        }
        let mut pause =
            simulation.generate_bool(75).then(|| Duration::from_millis(simulation.choose(&PAUSE_MILLISECONDS)));
        if simulation.generate_bool(30) && wait_for_append(run, &mount).await {
            pause = Some(EVICTION_PAUSE);
        }
        tracing::info!("{:?}: the mount of process {last_process_id} stops for {pause:?}", simulation.get_time());
        if let Some(pause) = pause {
            mount.host.pause();
            simulation.sleep(pause).await;
            mount.host.resume();
        } else {
            probe!("simulator.mount_crashed");
            mount.host.kill();
            run.locked_file.record_crash(&mount.kernel);
            mount = Mount::start_with_processes(run);
            last_process_id = run.process_count.get();
        }
    }
    while mount.running_process_count.get() > 0 {
        assert!(
            simulation.get_time() < run.end_time + FINISH_TIMEOUT,
            "a call on the mount of process {last_process_id} does not return"
        );
        simulation.sleep(Duration::from_millis(100)).await;
    }
}
