//! What the search for exposure waits for and reads, and the local moves that run beside it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_namespace::NamespaceOptions;
use pandofs_namespace::rows::{CheckState, RowKey};
use pandofs_protocol::Inode;
use pandofs_runtime::probe::{ARE_PROBES_ENABLED, set_observer};
use pandofs_runtime_sim::{LinkConditions, Simulation};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_storage::KeyRange;
use pandofs_store::SiteSnapshot;
use pandofs_transport::{Layout, ShardId, SiteId};

use crate::exposure::{format_restricted_paths, pull_from_all, run_script, start_race};
use crate::session::Session;
use crate::{isolate_sites, merge_sites, start_cluster};

const ROOT: Inode = Inode::ROOT;

pub fn count_probe(probe_name: &'static str) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let observed = count.clone();
    set_observer(Some(Box::new(move |name, _| observed.update(|count| count + usize::from(name == probe_name)))));
    count
}

#[test]
fn merge_does_not_wait_for_a_move_in_flight_above_its_departures() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let parents = [local.make_directory(ROOT, "a").await.unwrap(), local.make_directory(ROOT, "b").await.unwrap()];
        let top = local.make_directory(parents[0], "top").await.unwrap();
        for index in 0..20 {
            local.make_directory(top, &index.to_string()).await.unwrap();
        }
        cluster.wait_for_replication().await;
        simulation.block_requests(SiteId(0), SiteId(1));
        simulation.set_lan_conditions(LinkConditions::with_delay(Duration::from_millis(10), Duration::ZERO));
        let (has_ended, passed_count) = (Cell::new(false), count_probe("namespace.merge_passed_move"));
        let move_top = async {
            for index in (0..).take_while(|_| !has_ended.get()) {
                local.rename((parents[index % 2], "top"), (parents[1 - index % 2], "top")).await.unwrap();
            }
        };
        let move_children = async {
            for name in (0..20).map(|index| index.to_string()) {
                remote.rename((top, &name), (ROOT, &name)).await.unwrap();
                while local.look_up(ROOT, &name).await.is_err() {}
            }
            has_ended.set(true);
        };
        join(move_top, move_children).await;
        set_observer(None);
        assert!(!ARE_PROBES_ENABLED || passed_count.get() >= 5, "{passed_count:?}");
    });
}

/// Site 1 takes `s` out of each `parent`. At various times before and during its slow merges of that, site 0 moves `parent` into
/// `inner`, beside a move of `inner` into a directory that is or then becomes private.
#[test]
fn moves_in_flight_take_no_content_out_of_a_private_directory() {
    for (initial_mode, offset_millis) in [(0o700, 0), (0o700, 50), (0o700, 400), (0o755, 0), (0o755, 50)] {
        Simulation::run(1, async |simulation| {
            let mut options = NodeOptions::default();
            options.store.min_offloaded_bytes = 1;
            let cluster = SimulatedCluster::start(simulation, Layout::create_uniform(&["p", "q"], 3, 2), options).await;
            let create_directories = async |index: u32| {
                let local = Session::open(&cluster, 0);
                let parent = local.make_directory(ROOT, &format!("p{index}")).await.unwrap();
                let inner = local.make_directory(ROOT, &format!("i{index}")).await.unwrap();
                let target = local.make_directory_with_mode(ROOT, &format!("t{index}"), initial_mode).await.unwrap();
                (index, [parent, local.make_directory(parent, "s").await.unwrap(), inner, target])
            };
            let directories = join_all((0..200).map(create_directories)).await;
            simulation.sleep(Duration::from_secs(1)).await;
            merge_sites(&cluster).await;
            simulation.block_requests(SiteId(0), SiteId(1));
            let leader = cluster.find_leader(SiteId(0), ShardId::TOPOLOGY).await.unwrap();
            cluster.get_process(leader).set_blocking_delay(Duration::from_millis(100));
            // Returns whether site 0 has shown `s` below a private directory.
            let run_calls = async |&(index, [parent, _, inner, target]): &(u32, [Inode; 4])| {
                let [local, other, remote] = [0, 0, 1].map(|site_index| Session::open(&cluster, site_index));
                remote.rename((parent, "s"), (ROOT, &format!("s{index}"))).await.unwrap();
                simulation.sleep(index * Duration::from_millis(10)).await;
                let move_parent = async {
                    simulation.sleep(Duration::from_millis(offset_millis)).await;
                    local.rename((ROOT, &format!("p{index}")), (inner, "parent")).await.unwrap();
                };
                join(other.rename((ROOT, &format!("i{index}")), (target, "inner")), move_parent).await.0.unwrap();
                if initial_mode != 0o700 {
                    local.set_mode(target, 0o700).await.unwrap();
                }
                local.look_up(parent, "s").await.is_ok()
            };
            let races = join_all(directories.iter().map(run_calls)).await;
            simulation.sleep(Duration::from_secs(5)).await;
            let local = Session::open(&cluster, 0);
            for (&(index, [_, child, ..]), _) in directories.iter().zip(races).filter(|(_, is_race)| *is_race) {
                let mode = local.get_attributes(child).await.unwrap().mode;
                assert_eq!(mode, 0o700, "directory {index} of {initial_mode:o} and {offset_millis}");
            }
        });
    }
}

#[test]
fn race_of_a_file_below_no_barrier_reads_no_ownerships() {
    Simulation::run(1, async |simulation| {
        let scripts = ["mv public/f open/f", "mv public/f public/g"];
        let cluster = start_race(simulation, "create public/f old", &scripts).await;
        let request_count = count_probe("namespace.ownerships_requested");
        merge_sites(&cluster).await;
        set_observer(None);
        assert_eq!(request_count.get(), 0);
    });
}

/// Site 0 writes each file in `private`, while site 1 moves it below `target`, which is equally private. At various times before and
/// during its slow merge of that, site 0 gives `target` mode 755.
#[test]
fn chmod_of_the_target_before_the_commit_of_a_merge_exposes_no_write() {
    Simulation::run(1, async |simulation| {
        let mut options = NodeOptions::default();
        options.store.min_offloaded_bytes = 1;
        let cluster = SimulatedCluster::start(simulation, Layout::create_uniform(&["p", "q"], 3, 2), options).await;
        let local = Session::open(&cluster, 0);
        let private = local.make_directory_with_mode(ROOT, "private", 0o700).await.unwrap();
        let mut inodes = Vec::new();
        for index in 0..100 {
            let target = local.make_directory_with_mode(ROOT, &format!("t{index}"), 0o700).await.unwrap();
            let parent = local.make_directory(target, "parent").await.unwrap();
            inodes.push((index, [target, parent, local.create_file(private, &index.to_string(), "").await.unwrap()]));
        }
        simulation.sleep(Duration::from_secs(1)).await;
        merge_sites(&cluster).await;
        simulation.block_requests(SiteId(0), SiteId(1));
        for &(_, [.., file]) in &inodes {
            local.write_file(file, "secret").await.unwrap();
        }
        let leader = cluster.find_leader(SiteId(0), ShardId::TOPOLOGY).await.unwrap();
        for node in cluster.list_nodes().into_iter().filter(|&node| node.site == SiteId(0) && node != leader) {
            cluster.get_process(node).set_blocking_delay(Duration::from_millis(100));
        }
        // Returns whether the `chmod` has preceded the merge of the move.
        let run_calls = async |&(index, [target, parent, _]): &(u32, [Inode; 3])| {
            let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
            remote.rename((private, &index.to_string()), (parent, "f")).await.unwrap();
            simulation.sleep(index * Duration::from_millis(20)).await;
            local.set_mode(target, 0o755).await.unwrap();
            local.look_up(parent, "f").await.is_err()
        };
        let races = join_all(inodes.iter().map(run_calls)).await;
        assert!(races.contains(&true) && races.contains(&false), "the calls must span the merge: {races:?}");
        simulation.sleep(Duration::from_secs(5)).await;
        for (&(index, [.., file]), _) in inodes.iter().zip(races).filter(|(_, is_race)| *is_race) {
            assert_eq!(local.get_attributes(file).await.unwrap().mode, 0o600, "file {index}");
        }
    });
}

/// The departures are harmless when site 0 first checks them. Its later call gives their former parent the barrier that site 1 gives it.
#[test]
fn site_checks_its_moves_during_a_partition() {
    Simulation::run(1, async |simulation| {
        let namespace = NamespaceOptions { max_inline_regrouping_count: 2, ..NamespaceOptions::default() };
        let (layout, options) =
            (Layout::create_uniform(&["p", "q", "r"], 3, 2), NodeOptions { namespace, ..NodeOptions::default() });
        let cluster = SimulatedCluster::start(simulation, layout, options).await;
        let format_script =
            |command: &str| String::from_iter((0..8).map(|index| command.replace('N', &index.to_string())));
        let setup = format_script("mkdir u/a/N; mkdir N;");
        run_script(&cluster, 0, &format!("mkdir open; mkdir private 700; mkdir u; mkdir u/a; {setup}")).await;
        simulation.sleep(Duration::from_secs(1)).await;
        merge_sites(&cluster).await;
        isolate_sites(simulation);
        run_script(&cluster, 1, "mv u/a private/a").await;
        for script in [format_script("mv u/a/N open/N;"), format!("mv u private/u; {}", format_script("mv N open/xN;"))]
        {
            run_script(&cluster, 0, &script).await;
            simulation.sleep(Duration::from_secs(1)).await;
            let snapshot = SiteSnapshot::create(&cluster.administrator, SiteId(0)).await.unwrap();
            let rows = snapshot.scan_page(ShardId::TOPOLOGY, KeyRange::all()).await.unwrap();
            let is_change = |key: &[u8]| matches!(RowKey::decode(key), Some(RowKey::PathChange { .. }));
            let rows = Vec::from_iter(rows.into_iter().filter(|(key, _)| is_change(key)));
            let unchecked = rows.iter().filter(|(_, value)| CheckState::decode(value) == Some(CheckState::Unchecked));
            assert!(rows.len() >= 8 && unchecked.count() <= 2);
        }
        let restricted = format_restricted_paths(&pull_from_all(&cluster, 0).await);
        assert_eq!(restricted, format_script("open/N=700 ").trim_end());
    });
}
