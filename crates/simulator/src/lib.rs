//! Runs the production code of several sites under faults, and checks the promises. `docs/testing.md` lists the checks.
//!
//! | Concern | Modules |
//! |---|---|
//! | What a seed selects | `scenario`, `random` |
//! | What happens in a run | `workload`, `faults`, `membership`, `site_change`, `stale_maps` |
//! | What is checked at every commit | `recorder`, `history_reads`, `replay` |
//! | What is checked after the faults | `convergence`, `workload`, `named_snapshots` |
//! | Separate runs that check the lag, `sync` and retirement | `recovery` |
//! | Separate runs, in which mounts share open files | [`open_files`] |
//! | What many runs have reached | `coverage`, `summary` |

mod convergence;
mod coverage;
mod faults;
mod history_reads;
mod membership;
mod named_snapshots;
pub mod open_files;
mod random;
mod recorder;
mod recovery;
mod replay;
mod scenario;
mod site_change;
mod stale_maps;
mod summary;
mod workload;

use std::collections::BTreeMap;
use std::time::Duration;

pub use coverage::PROBES;
use futures_util::future::{OptionFuture, join3, join5};
use pandofs_runtime::probe::ARE_PROBES_ENABLED;
use pandofs_runtime_sim::Simulation;
use pandofs_server::SimulatedCluster;
pub use recovery::{RACE_PROBES, RECOVERY_PROBES, run_race_seed, run_recovery_seed};
pub use summary::Summary;

use crate::convergence::{wait_for_collection, wait_for_convergence};
use crate::faults::{FaultInjector, restart_node};
use crate::history_reads::HistoryReader;
use crate::membership::{finish_replacement, start_replacement};
use crate::named_snapshots::SnapshotChecker;
use crate::recorder::Recorder;
use crate::scenario::{Scenario, SiteChange};
use crate::site_change::{destroy_last_site, retire_last_site, run_changing_site};
use crate::workload::Workloads;

const TIME_LIMIT: Duration = Duration::from_secs(300);
/// A node retries a transaction for 3 s, even if its client has timed out. The last attempt can then wait for locks.
const LATE_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The measurements of a run that has passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub seed: u64,
    /// A hash of the whole schedule.
    pub trace_digest: u64,
    pub simulated_time: Duration,
    /// From the repair of the last fault until all sites had one digest.
    pub convergence_time: Duration,
    /// The site states that the replay has checked.
    pub checked_state_count: u64,
    pub probe_counts: BTreeMap<&'static str, u64>,
}

/// Runs the scenario of `seed`. The outcome is a function of `seed` and the source code.
///
/// # Panics
/// If a check fails, if the code under test panics, or if the build has no probes.
pub fn run_seed(seed: u64) -> Outcome {
    if !ARE_PROBES_ENABLED {
        panic!("this build has no probes; build with `--profile simulation`");
    }
    Simulation::run(seed, async |simulation| {
        simulation.set_time_limit(TIME_LIMIT);
        let scenario = Scenario::generate(simulation);
        tracing::info!("{scenario:?}");
        simulation.set_wan_bandwidth(scenario.wan_megabits_per_second);
        let recorder = Recorder::install(scenario.list_lasting_sites());
        let get_rack =
            scenario.has_racks.then_some((|node: pandofs_transport::NodeId| (node.index % 3).to_string()) as _);
        let (layout, options) = (scenario.layout.clone(), scenario.options.clone());
        let cluster = SimulatedCluster::start_in_racks(simulation, layout, options, get_rack).await;
        let workloads = Workloads::create(&cluster, &scenario).await;

        let end_time = simulation.get_time() + scenario.fault_duration;
        let (is_site_lost, sites) = (scenario.site_change == Some(SiteChange::Loss), scenario.list_final_sites());
        let faults = async {
            FaultInjector::new(&cluster, &scenario, &recorder).inject_faults(end_time).await;
            if is_site_lost {
                destroy_last_site(&cluster, &scenario);
            }
            simulation.get_time()
        };
        let replacement = scenario.replacing_site.map(|site| start_replacement(&cluster, site, end_time));
        let (calls, snapshots) = (workloads.run(&recorder, end_time), recorder.sample_snapshots(&cluster, end_time));
        let history_reader = HistoryReader::new(&cluster, &recorder);
        let snapshot_checker = SnapshotChecker::new(&cluster, &scenario);
        let snapshots = join3(snapshots, history_reader.run_steps(end_time), snapshot_checker.run_steps(end_time));
        let site_change = run_changing_site(&cluster, &scenario, &workloads, end_time);
        let (heal_time, import_time, drained_node, ..) =
            join5(faults, site_change, OptionFuture::from(replacement), calls, snapshots).await;
        let mut heal_time = heal_time.max(import_time.unwrap_or_default());
        if recorder.get_probe_count("simulator.outcome_unknown") > 0 {
            simulation.sleep(LATE_COMMIT_TIMEOUT).await;
        }
        if is_site_lost {
            retire_last_site(&cluster, &scenario, &workloads).await;
            heal_time = simulation.get_time();
        }
        let digest = wait_for_convergence(&cluster, &sites, heal_time).await;
        let convergence_time = simulation.get_time() - heal_time;

        if let Some(node) = drained_node {
            stale_maps::check_outdated_writer(&cluster, node).await;
            finish_replacement(&cluster, node).await;
        }
        if scenario.ends_with_power_loss {
            // This also brings back a retired site, which must change nothing.
            cluster.list_nodes().into_iter().for_each(|node| cluster.kill_node_with_power_loss(node));
            cluster.list_nodes().into_iter().for_each(|node| restart_node(&cluster, node));
        }
        if scenario.waits_for_collection {
            wait_for_collection(&cluster, &sites).await;
        }
        let final_digest = wait_for_convergence(&cluster, &sites, simulation.get_time()).await;
        assert_eq!(final_digest, digest, "the tree has changed after it converged");
        history_reader.record_final_reads().await;
        // After `sync`, each site must hold all file data by itself.
        simulation.partition_sites(&Vec::from_iter(sites.chunks(1)));
        let (trees, named_snapshots) =
            (workloads.check_final_trees(&cluster, &sites), snapshot_checker.check_final_snapshots());
        join3(trees, named_snapshots, recorder.record_final_snapshots(&cluster)).await;

        let (histories, probe_counts) = recorder.finish();
        let check_history = |history| replay::check_history(&cluster.layout, history, &workloads.ledgers);
        Outcome {
            seed,
            trace_digest: simulation.get_trace_digest(),
            simulated_time: simulation.get_time(),
            convergence_time,
            checked_state_count: histories.into_iter().map(check_history).sum(),
            probe_counts,
        }
    })
}
