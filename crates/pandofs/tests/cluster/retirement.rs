//! The loss and the restart of a whole site.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{TestCluster, assert_same_tree, generate_bytes, read_tree, run_script, wait_until};

/// More than the limited links carry before the site is destroyed.
const LARGE_FILE_BYTES: usize = 48 << 20;

#[test]
fn files_fall_back_when_their_site_is_retired_and_collection_resumes() {
    let cluster = TestCluster::start("--sites 3 --shards 2 --wan-mbit 8");
    let (sites, mounts) = (cluster.load_summary().sites, cluster.list_mounts());
    let old_content = generate_bytes(0, 100_000);
    fs::write(mounts[2].join("report"), &old_content).unwrap();
    fs::write(mounts[2].join("obsolete"), "text").unwrap();
    cluster.sync_sites();
    fs::write(mounts[2].join("report"), "").unwrap();
    fs::write(mounts[2].join("report.tmp"), generate_bytes(1, LARGE_FILE_BYTES)).unwrap();
    fs::rename(mounts[2].join("report.tmp"), mounts[2].join("report")).unwrap();
    let has_new_size = || fs::metadata(mounts[0].join("report")).unwrap().len() == LARGE_FILE_BYTES as u64;
    wait_until("the new version is visible ahead of its data", has_new_size);
    for node in &sites[2].nodes {
        cluster.run_command(&format!("dev node kill DIR {}", node.name));
    }
    fs::remove_file(mounts[0].join("obsolete")).unwrap();
    wait_until("collection is blocked", || {
        cluster.query_json("status")["sites"][0]["blocking_sites"] == json!(["bengaluru"])
    });

    let script = "pandofs incomplete list; pandofs incomplete recover report --output - | cmp - ../old
        pandofs incomplete recover report; cmp report.last-complete ../old
        pandofs incomplete recover report 2>&1 || pandofs incomplete recover report.last-complete 2>&1 || true";
    fs::write(mounts[0].join("../old"), &old_content).unwrap();
    let output = run_script(&mounts[0], script);
    for expected in ["bengaluru   48.00 MiB  /", "/report\n", "Wrote 97.66 KiB", "File exists", "holds all data"] {
        assert!(output.contains(expected), "{output}");
    }

    cluster.assert_failure("site retire --cluster DIR austin munich bengaluru", 1, "at least one site must remain");
    let output = cluster.run_command("site retire --cluster DIR bengaluru");
    assert!(output.starts_with("/report: lost a version of 48.00 MiB; reverted to 97.66 KiB"), "{output}");
    cluster.sync_sites();
    assert_eq!(fs::read(mounts[1].join("report")).unwrap(), old_content);
    assert_same_tree(&read_tree(&mounts[0]), &read_tree(&mounts[1]), "the survivors");
    assert_eq!(cluster.query_json("fsck")["sites"].as_array().unwrap().len(), 2);
    wait_until("the survivors are healthy and have no tombstones", || {
        let status = cluster.query_json("status");
        assert_eq!(status["retired_sites"], json!(["bengaluru"]));
        let is_collected = |site: &Value| site["tombstone_count"] == 0;
        status["verdict"] == "healthy" && status["sites"].as_array().unwrap().iter().all(is_collected)
    });
}

#[test]
fn a_site_that_restarts_while_another_is_cut_off_says_why_its_writes_wait_and_can_be_resumed() {
    let cluster = TestCluster::start("--sites 3 --shards 1");
    let (sites, mounts) = (cluster.load_summary().sites, cluster.list_mounts());
    fs::write(mounts[0].join("first"), "text").unwrap();
    cluster.sync_sites();
    cluster.run_command("dev partition DIR bengaluru");
    for action in ["kill", "start"] {
        for node in &sites[0].nodes {
            cluster.run_command(&format!("dev node {action} DIR {}", node.name));
        }
    }
    wait_until("austin waits", || cluster.query_json("status")["sites"][0]["awaited_sites"] == json!(["bengaluru"]));
    let problems = cluster.query_json("status")["problems"].to_string();
    assert!(problems.contains("its writes wait for bengaluru") && problems.contains("site resume"), "{problems}");
    wait_until("austin accepts writes", || fs::write(mounts[0].join("second"), "text").is_ok());
    assert!(!mounts[1].join("second").exists());

    cluster.run_command("site resume --cluster DIR austin");
    wait_until("the write has arrived", || mounts[1].join("second").exists());
}
