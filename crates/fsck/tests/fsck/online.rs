//! `fsck` against running clusters.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{join, join_all, poll_immediate};
use pandofs_client::{Client, ConflictKind, Error};
use pandofs_fsck::{SplitDirectory, ViolationKind, check_cluster, check_cluster_with_limit, check_site};
use pandofs_runtime_sim::Simulation;
use pandofs_transport::{NodeId, ShardId};

use crate::fixture::{AUSTIN, MUNICH, SPLIT_ENTRY_COUNT, create_conflicts, rename_path, start_cluster};

#[test]
fn a_tree_with_every_kind_of_conflict_is_valid_and_equal_at_both_sites() {
    Simulation::run(1, async |simulation| {
        let (cluster, clients) = start_cluster(simulation).await;
        let report = check_cluster(&cluster.administrator).await;
        assert!(
            report.is_clean() && report.are_digests_equal() && report.sites[0].entry_count == Some(0),
            "{report:#?}"
        );

        create_conflicts(&cluster, &clients).await;
        let conflicts = clients[0].list_conflicts(pandofs_client::Inode::ROOT).await.unwrap();
        assert_eq!(conflicts.iter().map(|conflict| conflict.kind).collect::<BTreeSet<ConflictKind>>().len(), 5);
        let report = check_cluster(&cluster.administrator).await;
        assert!(report.is_clean() && report.are_digests_equal(), "{report:#?}");
        let split = SplitDirectory { path: b"outer/big".into(), entry_count: SPLIT_ENTRY_COUNT, shard_count: 4 };
        assert_eq!(report.sites[1].split_directories, [split]);
        assert_eq!(report.sites[1].entry_count, Some(SPLIT_ENTRY_COUNT + 25));

        let sequential = check_cluster_with_limit(&cluster.administrator, 10).await;
        assert_eq!(format!("{sequential:?}"), format!("{report:?}"));
    });
}

#[test]
fn the_digest_does_not_depend_on_splits() {
    Simulation::run(1, async |simulation| {
        let (cluster, [austin, _]) = start_cluster(simulation).await;
        simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        let directory = austin.create_directories(b"build", 0o755).await.unwrap();
        for index in 0..40 {
            austin.create_file(directory, &[b'0' + index], 0o644, b"").await.unwrap();
        }
        simulation.sleep(Duration::from_secs(2)).await;
        for index in 5..40 {
            austin.remove_file(directory, &[b'0' + index]).await.unwrap();
        }
        assert!(!check_cluster(&cluster.administrator).await.are_digests_equal());
        simulation.heal_network();
        cluster.wait_for_replication().await;
        let report = check_cluster(&cluster.administrator).await;
        assert_eq!(Vec::from_iter(report.sites.iter().map(|site| site.split_directories.len())), [1, 0]);
        assert!(report.is_clean() && report.are_digests_equal(), "{report:#?}");
    });
}

#[test]
fn a_site_without_a_quorum_is_reported() {
    Simulation::run(1, async |simulation| {
        let (cluster, _) = start_cluster(simulation).await;
        (0..2).for_each(|index| cluster.kill_node(NodeId { site: MUNICH, index }));
        let report = check_cluster(&cluster.administrator).await;
        assert!(report.sites[0].violations.is_empty() && !report.is_clean() && !report.are_digests_equal());
        assert_eq!(
            (report.sites[1].violations[0].kind, report.sites[1].entry_count),
            (ViolationKind::Unreachable, None)
        );
    });
}

#[test]
fn a_leader_change_at_any_moment_only_delays_the_check() {
    Simulation::run(1, async |simulation| {
        let (cluster, clients) = start_cluster(simulation).await;
        create_conflicts(&cluster, &clients).await;
        let start = simulation.get_time();
        let expected = check_site(&cluster.administrator, AUSTIN).await.tree_digest;
        let duration = simulation.get_time() - start;
        for tenth in 0..10 {
            let leader = cluster.find_leader(AUSTIN, ShardId(1)).await.unwrap();
            let restart = async {
                simulation.sleep(duration * tenth / 10).await;
                cluster.restart_node(leader);
            };
            let (report, ()) = join(check_site(&cluster.administrator, AUSTIN), restart).await;
            assert_eq!((&report.tree_digest, report.violations), (&expected, Vec::new()));
            simulation.sleep(Duration::from_secs(10)).await;
        }
    });
}

#[test]
fn repeated_leader_changes_between_opening_and_sealing_only_delay_the_check() {
    Simulation::run(1, async |simulation| {
        let (cluster, _) = start_cluster(simulation).await;
        let mut check = pin!(check_site(&cluster.administrator, AUSTIN));
        for _ in 0..4 {
            // One poll sends the requests that open the snapshot. The next poll, after the restart, seals it.
            assert!(poll_immediate(&mut check).await.is_none());
            simulation.sleep(Duration::from_millis(50)).await;
            cluster.restart_node(cluster.find_leader(AUSTIN, ShardId(1)).await.unwrap());
            simulation.sleep(Duration::from_secs(10)).await;
            if let Ok(report) = simulation.get_runtime().run_with_timeout(Duration::from_millis(500), &mut check).await
            {
                panic!("the check has ended without a retry, and reports {:?}", report.violations);
            }
            simulation.sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(check.await.violations, Vec::new());
    });
}

#[test]
fn leaders_that_step_down_during_a_request_only_delay_the_check() {
    Simulation::run(1, async |simulation| {
        let (cluster, _) = start_cluster(simulation).await;
        let mut check = pin!(check_site(&cluster.administrator, AUSTIN));
        for _ in 0..2 {
            // The leader accepts the request, cannot confirm its leadership, and steps down.
            let leader = cluster.find_leader(AUSTIN, ShardId(1)).await.unwrap();
            let peers = (0..3).filter(|&index| index != leader.index);
            peers.for_each(|index| simulation.cut_link(leader, NodeId { index, ..leader }));
            let mut report = poll_immediate(&mut check).await;
            simulation.sleep(Duration::from_millis(2500)).await;
            simulation.heal_network();
            report =
                report.or(simulation.get_runtime().run_with_timeout(Duration::from_millis(500), &mut check).await.ok());
            if let Some(report) = report {
                return assert_eq!(report.violations, Vec::new());
            }
            simulation.sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(check.await.violations, Vec::new());
    });
}

/// A call on a few paths that both sites share, so that many calls conflict. Many also fail.
async fn make_random_call(simulation: &Simulation, client: &Client) -> Result<(), Error> {
    let generate_below = |limit| simulation.generate_random_below(limit);
    let generate_path = || {
        Vec::from_iter(
            (0..=generate_below(3) / 2 + generate_below(2)).map(|_| ["a", "b", "c"][generate_below(3) as usize]),
        )
        .join("/")
    };
    let path = generate_path();
    let (parent, name) = client.resolve_parent(path.as_bytes()).await?;
    match generate_below(9) {
        0 | 1 => client.create_directory(parent, name, 0o755).await.map(drop),
        2 => client.write_file(path.as_bytes(), &[generate_below(4) as u8]).await,
        3 => client.remove_file(parent, name).await,
        4 | 5 => client.remove_directory(parent, name).await,
        6 => client.create_link(client.resolve_path(generate_path().as_bytes()).await?, parent, name).await.map(drop),
        _ => rename_path(client, &path, &generate_path()).await,
    }
}

#[test]
fn every_snapshot_of_a_random_history_is_valid() {
    for seed in 0..6 {
        Simulation::run(seed, async |simulation| {
            let (cluster, clients) = start_cluster(simulation).await;
            let (is_running, success_count) = (Cell::new(true), Cell::new(0));
            let run_calls = async |client| {
                while is_running.get() {
                    let is_success = make_random_call(simulation, client).await.is_ok();
                    success_count.update(|count| count + u32::from(is_success));
                    simulation.sleep(Duration::from_millis(10)).await;
                }
            };
            let check_snapshots = async {
                for round in 0..40 {
                    match round % 8 {
                        0 => simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]),
                        3 => simulation.heal_network(),
                        _ => {}
                    }
                    simulation.sleep(Duration::from_millis(150)).await;
                    let report = check_cluster(&cluster.administrator).await;
                    assert!(report.is_clean(), "seed {seed}: {report:#?}");
                }
                is_running.set(false);
            };
            join(join_all(clients.iter().chain(&clients).map(run_calls)), check_snapshots).await;
            cluster.wait_for_replication().await;
            let report = check_cluster(&cluster.administrator).await;
            assert!(report.is_clean() && report.are_digests_equal(), "seed {seed}: {report:#?}");
            assert!(success_count.get() > 100, "seed {seed}: only {success_count:?} calls succeeded");
        });
    }
}
