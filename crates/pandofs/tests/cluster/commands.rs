//! The output and effects of the commands on a running cluster.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::harness::{TestCluster, generate_bytes, wait_until};

#[test]
fn status_and_sync_report_a_cut_link() {
    let cluster = TestCluster::start("--sites 2 --wan none");
    cluster.assert_failure("dev cut DIR austin sydney", 2, "expected one of: austin, munich");
    cluster.assert_failure("dev partition DIR austin austin,munich", 2, "more than once");
    cluster.assert_failure("dev node kill DIR austin-3", 2, "no node named");
    cluster.assert_failure("dev up DIR --mounts 2", 2, "is running with other values");
    cluster.run_command("dev cut DIR austin munich");
    fs::write(cluster.list_mounts()[0].join("file"), generate_bytes(1, 1 << 20)).unwrap();

    cluster.assert_failure("sync --cluster DIR --timeout 1", 1, "munich does not yet hold all writes of austin");
    let status = cluster.query_json("status");
    let (austin, lag) = (&status["sites"][0], &status["sites"][0]["lag"][0]);
    assert_eq!((&austin["name"], &austin["healthy"], &lag["to"]), (&json!("austin"), &json!(true), &json!("munich")));
    assert!(lag["metadata_seconds"].as_f64().unwrap() >= 1.0 && lag["data_seconds"].as_f64().unwrap() >= 1.0, "{lag}");
    assert!(lag["data_bytes"].as_u64().unwrap() >= 1 << 20, "{lag}");
    assert_eq!(austin["tombstone_count"], 0);
    wait_until("the cut is reported", || cluster.run_command("status --cluster DIR").starts_with("DEGRADED"));

    cluster.run_command("dev heal DIR");
    cluster.sync_sites();
    let no_lag = json!([{
        "to": "munich", "metadata_seconds": 0.0, "complete_seconds": 0.0, "data_seconds": 0.0, "data_bytes": 0,
        "bytes_per_second": 0, "drain_seconds": 0.0
    }]);
    wait_until("the lag is zero", || cluster.query_json("status")["sites"][0]["lag"] == no_lag);
    wait_until("the link is reported", || cluster.run_command("status --cluster DIR").starts_with("HEALTHY"));
}

#[test]
fn status_reports_a_slow_link_while_a_read_waits_for_it() {
    let cluster = TestCluster::start("--sites 2 --shards 1 --wan-mbit 5");
    let (mounts, content) = (cluster.list_mounts(), generate_bytes(1, 12 << 20));
    fs::write(mounts[0].join("file"), &content).unwrap();
    let has_full_size = || fs::metadata(mounts[1].join("file")).is_ok_and(|file| file.len() == content.len() as u64);
    wait_until("the file is visible", has_full_size);
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(fs::read(mounts[1].join("file")).unwrap() == content));
        wait_until("the transfer is reported", || {
            let lag = &cluster.query_json("status")["sites"][0]["lag"][0];
            let (rate, drain_seconds) = (lag["bytes_per_second"].as_f64(), lag["drain_seconds"].as_f64());
            rate > Some(0.0) && rate < Some(2e6) && drain_seconds > Some(5.0)
        });
        let text = cluster.run_command("status --cluster DIR");
        assert!(text.contains("austin -> munich") && text.contains("12.00 MiB"), "{text}");
    });
}

#[test]
fn conflicts_of_every_kind_are_listed() {
    let cluster = TestCluster::start("--sites 2 --wan none");
    let mounts = cluster.list_mounts();
    assert_eq!(cluster.query_json("conflicts list --site austin"), json!([]));
    ["a", "b"].iter().for_each(|name| fs::create_dir(mounts[0].join(name)).unwrap());
    ["edited", "deleted"].iter().for_each(|name| fs::write(mounts[0].join(name), "original").unwrap());
    cluster.sync_sites();

    cluster.run_command("dev partition DIR munich");
    for (mount, source, target) in [(&mounts[0], "a", "b/a"), (&mounts[1], "b", "a/b")] {
        fs::rename(mount.join(source), mount.join(target)).unwrap();
        fs::write(mount.join("edited"), source).unwrap();
        fs::write(mount.join(OsStr::from_bytes(b"new\x1b\xff")), source).unwrap();
    }
    fs::remove_file(mounts[0].join("deleted")).unwrap();
    fs::write(mounts[1].join("deleted"), "edited").unwrap();
    cluster.run_command("dev heal DIR");
    cluster.assert_converged();

    let conflicts = cluster.query_json("conflicts list --site austin");
    assert_eq!(conflicts, cluster.query_json("conflicts list --site munich"));
    let expected = [
        ("move_undone", "b"),
        ("revived", "deleted"),
        ("concurrent_write", "edited.conflict-austin-"),
        ("name_clash", "new\x1b\u{fffd}.conflict-austin-"),
    ];
    let get_text = |conflict: &Value, key| conflict[key].as_str().unwrap().to_string();
    assert_eq!(conflicts.as_array().unwrap().len(), expected.len(), "{conflicts}");
    for (conflict, (kind, prefix)) in conflicts.as_array().unwrap().iter().zip(expected) {
        assert!(conflict["kind"] == kind && get_text(conflict, "path").starts_with(prefix), "{conflict}");
    }
    assert!(get_text(&conflicts[3], "path_hex").starts_with("6e65771bff"));
    let text = cluster.run_command("conflicts list --cluster DIR --site austin");
    assert!(text.contains(r"Name clash: austin named this file new\u{1b}\xff, which"), "{text}");
    assert!(text.contains("run `pandofs conflicts resolve PATH"), "{text}");
}

#[test]
fn mount_returns_once_the_mount_works() {
    let cluster = TestCluster::start("--sites 1");
    fs::write(cluster.list_mounts()[0].join("file"), "content").unwrap();
    let mount_point = cluster.get_directory().join("extra");
    fs::create_dir(&mount_point).unwrap();

    cluster.run_command("mount --cluster DIR --site austin --log-file DIR/logs/extra.log DIR/extra");
    let content = fs::read(mount_point.join("file"));
    assert!(Command::new("fusermount3").arg("-uz").arg(&mount_point).status().unwrap().success());

    assert_eq!(content.unwrap(), b"content");
}

#[test]
fn up_and_down_remove_the_mount_of_a_killed_process() {
    let cluster = TestCluster::start("--sites 1");
    let mount = &cluster.list_mounts()[0];
    fs::write(mount.join("file"), "content").unwrap();
    let kill_mount = || {
        let state: Value =
            serde_json::from_slice(&fs::read(cluster.get_directory().join("dev.json")).unwrap()).unwrap();
        kill(Pid::from_raw(state["mounts"]["austin-0"]["pid"].as_i64().unwrap() as i32), Signal::SIGKILL).unwrap();
        wait_until("the mount is stale", || fs::read_dir(mount).is_err());
    };

    kill_mount();
    cluster.run_command("dev up DIR");
    assert_eq!(fs::read(mount.join("file")).unwrap(), b"content");

    kill_mount();
    cluster.run_command("dev down DIR");
    assert_eq!(fs::read_dir(mount).unwrap().count(), 0);
}

#[test]
fn a_failed_start_shows_the_cause_and_leaves_nothing_running() {
    let cluster = TestCluster::start("--sites 1 --mounts 0");
    cluster.run_command("dev down DIR");
    let nodes = &cluster.load_summary().sites[0].nodes;
    fs::remove_dir_all(&nodes[1].data_directory).unwrap();
    fs::rename(&nodes[2].data_directory, &nodes[1].data_directory).unwrap();

    cluster.assert_failure("dev up DIR", 1, "it belongs to node austin-2");

    assert!(cluster.load_summary().sites[0].nodes.iter().all(|node| node.pid.is_none()));
    cluster.assert_failure("dev heal DIR", 1, "is not running");
}

#[test]
fn a_read_only_mount_removes_no_file_through_its_control_interface() {
    let cluster = TestCluster::start("--sites 1 --shards 1");
    fs::write(cluster.list_mounts()[0].join("file"), "content").unwrap();
    let mount_point = cluster.get_directory().join("extra");
    fs::create_dir(&mount_point).unwrap();

    cluster.run_command("mount --cluster DIR --site austin --read-only --log-file DIR/logs/extra.log DIR/extra");
    let result = fs::File::open(&mount_point)
        .map(pandofs_fuse::MountControl)
        .and_then(|control| control.remove_unchanged_file("file".as_ref(), control.get_change_token("file".as_ref())?));
    assert!(Command::new("fusermount3").arg("-uz").arg(&mount_point).status().unwrap().success());

    assert_eq!(result.unwrap_err().kind(), std::io::ErrorKind::ReadOnlyFilesystem);
}
