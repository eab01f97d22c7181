//! `bench` and `fsck`.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::time::Duration;
use std::{fs, thread};

use serde_json::Value;

use crate::harness::{TestCluster, assert_outcome, wait_until};

const SMALL_TREE: &str = "--directories 600 --shared-entries 1500 --seed 1";

fn list_digests(fsck: &Value) -> Vec<&str> {
    fsck["sites"].as_array().unwrap().iter().map(|site| site["tree_digest"].as_str().unwrap()).collect()
}

#[track_caller]
fn assert_verified(report: &Value, positive_fields: &[&str]) {
    assert_eq!(report["verified"], true, "{report}");
    let common_fields = ["local_p50_ms", "local_p99_ms", "local_p999_ms", "visibility_p99_ms", "cpu_us_per_operation"];
    for field in common_fields.iter().chain(positive_fields) {
        assert!(report[field].as_f64().is_some_and(|value| value > 0.0), "{field} in {report}");
    }
}

#[test]
fn snapshots_are_valid_under_load_while_partitions_come_and_go() {
    let cluster = TestCluster::start("--sites 3 --shards 3 --mounts 0");
    let command_line = format!("bench metadata --rate 200 --duration 10 {SMALL_TREE}");
    let mut divergent_snapshot_count = 0;
    let report = thread::scope(|scope| {
        let benchmark = scope.spawn(|| cluster.query_json(&command_line));
        for site in ["austin", "munich", "bengaluru"].iter().cycle().take_while(|_| !benchmark.is_finished()) {
            for command_line in [format!("dev partition DIR {site}"), "dev heal DIR".into()] {
                cluster.run_command(&command_line);
                thread::sleep(Duration::from_millis(700));
                let fsck = cluster.query_json("fsck");
                let digests = list_digests(&fsck);
                divergent_snapshot_count += usize::from(digests.iter().any(|digest| *digest != digests[0]));
            }
        }
        benchmark.join().unwrap()
    });
    assert_verified(&report, &["ops_per_second_per_site", "cycle_count"]);
    assert!(divergent_snapshot_count > 0);
    let fsck = cluster.query_json("fsck");
    assert_eq!(list_digests(&fsck), [list_digests(&fsck)[0]; 3]);
    assert!(fsck["sites"][0]["entry_count"].as_u64().unwrap() > 5000);
}

#[test]
fn the_other_workloads_are_verified() {
    let cluster = TestCluster::start("--sites 2 --shards 3 --mounts 0 --wan none");
    let report = cluster.query_json("bench eda --rate 200 --duration 2 --directories 20 --files 200 --seed 1");
    assert_verified(&report, &["ops_per_second_per_site", "read_p99_ms"]);
    let report = cluster.query_json("bench data --duration 20 --max-mib 16 --seed 1");
    assert_eq!(report["verified"], true, "{report}");
    assert_eq!(report["calls"]["succeeded"], 2 * 2 * 16 * 16, "{report}");
    let report = cluster.query_json(&format!("bench catch-up --backlog 4000 --rate 500 {SMALL_TREE}"));
    assert_verified(&report, &["backlog_operations", "converge_seconds", "baseline_p99_ms"]);
    let report = cluster
        .query_json("bench ramp --rates 100,200 --duration 1 --directories-only --directories 300 --shared-entries 0");
    assert_eq!((&report["verified"], &report["steps"][0]["rate"]), (&true.into(), &100.into()), "{report}");
    let report = cluster.query_json(&format!("bench metadata --shared-paths --rate 200 --duration 2 {SMALL_TREE}"));
    assert_verified(&report, &["ops_per_second_per_site"]);
    let report =
        cluster.query_json(&format!("bench metadata --via caching-library --rate 200 --duration 2 {SMALL_TREE}"));
    assert_verified(&report, &["ops_per_second_per_site"]);
    let output = cluster.run_command("bench large-directory --cluster DIR --entries 300 --rate 100 --duration 0.1");
    assert!(output.contains("lookup p50") && output.contains("create p99"), "{output}");
    cluster.assert_failure("bench data --cluster DIR --duration 1 --via mount", 2, "needs a mount at each site");
}

#[test]
fn only_the_last_site_is_loaded_while_it_merges_the_recorded_calls_of_the_others() {
    let cluster = TestCluster::start("--sites 3 --shards 2 --mounts 0");
    let report = cluster.query_json(&format!("bench feed --backlog 4000 --rate 500 {SMALL_TREE}"));
    let get_figure = |name| report[name].as_f64().unwrap_or_else(|| panic!("{name} in {report}"));
    assert_eq!(report["verified"], true, "{report}");
    assert!(get_figure("merged_per_second") > 0.0 && get_figure("baseline_p99_ms") > 0.0, "{report}");
    let rows = report["timeline"].as_array().unwrap().iter();
    let slowest_site_count: u64 = rows.map(|row| row["ops_per_second_per_site"].as_u64().unwrap()).sum();
    assert_eq!(report["calls"]["succeeded"], slowest_site_count, "{report}");
}

#[test]
fn costs_are_counted_per_call() {
    let cluster = TestCluster::start("--sites 2 --shards 2 --mounts 0 --wan none");
    let get_per_call = |costs: &Value, name: &str| {
        let counter = costs.as_array().unwrap().iter().find(|counter| counter["name"] == name);
        counter.and_then(|counter| counter["per_call"].as_f64()).unwrap_or_default()
    };
    thread::scope(|scope| {
        let load = scope.spawn(|| cluster.query_json(&format!("bench metadata --rate 100 --duration 5 {SMALL_TREE}")));
        loop {
            assert!(!load.is_finished(), "no interval had both calls and merges");
            let costs = cluster.query_json("bench costs --site austin --duration 1");
            if get_per_call(&costs, "merges.operations") > 0.0 {
                assert_eq!(get_per_call(&costs, "calls"), 1.0, "{costs}");
                assert!(get_per_call(&costs, "calls.shards") >= 1.0, "{costs}");
                assert!(get_per_call(&costs, "rows.applied") >= 3.0, "{costs}");
                break;
            }
        }
    });
    let mut call_counts = BTreeMap::new();
    for line in cluster.run_command("bench counters --cluster DIR --duration 1").lines() {
        let sample: Value = serde_json::from_str(line).unwrap();
        call_counts.insert(sample["node"].to_string(), sample["counters"]["calls"].as_u64().unwrap_or(0));
    }
    assert_eq!(call_counts.len(), 6, "{call_counts:?}");
    assert!(call_counts.values().sum::<u64>() >= 500, "{call_counts:?}");
}

#[test]
fn several_processes_share_a_run_and_print_the_combined_result() {
    let cluster = TestCluster::start("--sites 2 --shards 3 --mounts 0 --wan none");
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let format_command = |index, rate| {
        let machine = format!("--machines 3 --machine-index {index} --coordinator {address}");
        format!("bench metadata --rate {rate} --duration 2 --directories 300 --shared-entries 100 {machine}")
    };
    let cluster = &cluster;
    let reports = thread::scope(|scope| {
        let runs = [0, 1, 2].map(|index| scope.spawn(move || cluster.query_json(&format_command(index, 300))));
        runs.map(|run| run.join().unwrap())
    });
    assert_verified(&reports[0], &["ops_per_second_per_site", "client_cpu_us_per_operation"]);
    let counts = reports[0]["calls"].as_object().unwrap().values().map(|count| count.as_u64().unwrap());
    assert_eq!(counts.sum::<u64>(), 2 * 2 * 300);
    for field in ["verified", "seed", "calls", "timeline", "local_p99_ms", "visibility_p99_ms"] {
        assert!(reports.iter().all(|report| report[field] == reports[0][field]), "{field} in {reports:?}");
    }
    thread::scope(|scope| {
        for index in 0..3 {
            let command_line = format_command(index, 300 + index) + " --cluster DIR";
            scope.spawn(move || cluster.assert_failure(&command_line, 2, "but this one runs"));
        }
    });
}

#[test]
fn workloads_are_verified_through_mounts() {
    let cluster = TestCluster::start("--sites 2 --shards 3 --wan none");
    for workload in ["metadata --directories 200 --shared-entries 100", "eda --directories 20 --files 200"] {
        let report = cluster.query_json(&format!("bench {workload} --via mount --rate 100 --duration 2 --seed 1"));
        assert_verified(&report, &["ops_per_second_per_site"]);
    }
}

#[test]
fn several_processes_share_a_run_through_their_own_mounts() {
    let cluster = &TestCluster::start("--sites 2 --shards 2 --mounts 2 --wan none");
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let load = "bench metadata --via mount --rate 100 --duration 2 --directories 200 --shared-entries 100";
    let run_machine = |index: usize| {
        let mounts = ["austin", "munich"].map(|site| format!(" --mount {site}=DIR/mounts/{site}-{index}")).concat();
        cluster.query_json(&format!("{load} --machines 2 --machine-index {index} --coordinator {address}{mounts}"))
    };
    thread::scope(|scope| {
        scope.spawn(|| run_machine(1));
        assert_verified(&run_machine(0), &["ops_per_second_per_site"]);
    });
    cluster.assert_failure(&format!("{load} --cluster DIR --mount austin=DIR"), 2, "has none at munich");
    cluster.assert_failure(&format!("{load} --cluster DIR --mount austin=DIR --mount munich=DIR"), 1, "is not mounted");
}

#[test]
fn a_lost_file_fails_the_verification() {
    let cluster = TestCluster::start("--sites 1 --shards 3");
    let (directory, shared_directory) = (cluster.get_directory(), cluster.list_mounts()[0].join("bench-1-1/shared-0"));
    let command_line =
        "bench metadata --cluster DIR --json --rate 20 --duration 3 --directories 100 --shared-entries 50 --seed 1";
    let output = thread::scope(|scope| {
        let benchmark = scope.spawn(|| assert_outcome(&directory, command_line, 1, "no such file or directory"));
        wait_until("a file of the benchmark is removed", || {
            let mut entries = fs::read_dir(&shared_directory).into_iter().flatten().flatten();
            entries.any(|entry| fs::remove_file(entry.path()).is_ok())
        });
        benchmark.join().unwrap()
    });
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["verified"], false);
}

#[test]
fn tombstones_are_kept_during_a_partition_and_collected_after_it() {
    let cluster = TestCluster::start("--sites 3 --shards 3 --mounts 0 --wan none");
    let options = "--files-per-directory 500 --rate 50 --sample-duration 0.3 --seed 1";
    let report = cluster.query_json(&format!("bench deletes --count 2000 {options}"));
    assert_verified(&report, &["deletes_per_second", "converge_seconds", "cleanup_seconds"]);
    assert!(report["blocked_tombstone_count"].as_u64().unwrap() >= 2000, "{report}");
    assert!(report["latencies"].as_array().unwrap().iter().all(|row| row["ratio_to_after"].is_f64()), "{report}");
}
