//! Adding a site.

use std::fs;
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::harness::{TestCluster, assert_same_tree, generate_bytes, read_tree, wait_until};

#[test]
fn a_retired_site_is_replaced_under_a_new_name() {
    let cluster = TestCluster::start("--sites 2 --shards 2 --wan none");
    let content = generate_bytes(0, 3 << 20);
    fs::write(cluster.list_mounts()[1].join("report"), &content).unwrap();
    cluster.sync_sites();
    for node in &cluster.load_summary().sites[1].nodes {
        cluster.run_command(&format!("dev node kill DIR {}", node.name));
    }
    cluster.run_command("site retire --cluster DIR munich");
    cluster.assert_failure("dev site add DIR munich", 1, "duplicate site name");

    cluster.run_command("dev site add DIR munich2");
    let mounts = cluster.list_mounts();
    assert_eq!(fs::read(mounts[2].join("report")).unwrap(), content);
    fs::write(mounts[2].join("reply"), generate_bytes(1, 100_000)).unwrap();
    fs::write(mounts[2].join("obsolete"), "text").unwrap();
    fs::remove_file(mounts[2].join("obsolete")).unwrap();
    cluster.sync_sites();
    assert_same_tree(&read_tree(&mounts[0]), &read_tree(&mounts[2]), "the peer and the added site");
    let report = cluster.query_json("fsck");
    assert_eq!(report["sites"][0]["tree_digest"], report["sites"][1]["tree_digest"]);
    wait_until("both sites are healthy and have no tombstones", || {
        let status = cluster.query_json("status");
        let is_collected = |site: &Value| site["tombstone_count"] == 0;
        status["verdict"] == "healthy" && status["sites"].as_array().unwrap().iter().all(is_collected)
    });
}

/// Kills the process when it is dropped.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// The emulator cannot route to the appended site, so the test removes the gateway.
#[test]
fn nodes_are_restarted_one_at_a_time_for_an_added_site() {
    let cluster = TestCluster::start("--sites 1 --shards 2 --wan none");
    let (directory, mount) = (cluster.get_directory(), cluster.list_mounts().remove(0));
    let text = fs::read_to_string(directory.join("cluster.toml")).unwrap();
    let lines: Vec<_> = text.lines().filter(|line| !line.starts_with("gateway")).collect();
    fs::write(directory.join("cluster.toml"), lines.join("\n")).unwrap();
    let listeners = [(); 6].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut site_text = "name = 'haifa'\n".to_string();
    for (index, pair) in listeners.chunks(2).enumerate() {
        let [address, data_address] = [0, 1].map(|plane| pair[plane].local_addr().unwrap());
        site_text += &format!("[[nodes]]\nname = 'haifa-{index}'\naddress = '{address}'\n");
        site_text += &format!("data_address = '{data_address}'\n");
    }
    fs::write(directory.join("haifa.toml"), site_text).unwrap();
    for _ in 0..2 {
        cluster.run_command("site add --cluster DIR DIR/haifa.toml");
    }
    drop(listeners);
    let _servers = ["haifa-0", "haifa-1", "haifa-2"].map(|name| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_pandofs"));
        command.args(["server", "--node", name, "--cluster"]).arg(&directory).stderr(Stdio::null());
        Server(command.spawn().unwrap())
    });
    wait_until("haifa awaits its import", || cluster.query_json("status")["unimported_sites"] == json!(["haifa"]));
    cluster.assert_failure("sync --cluster DIR", 1, "haifa serves no calls");
    cluster.run_command("sync --cluster DIR --to austin");
    assert!(cluster.run_command("fsck --cluster DIR").contains("haifa serves no calls"));

    let import_command = "site import --cluster DIR haifa --from austin";
    for (index, name) in (0..).zip(["austin-0", "austin-1", "austin-2"]) {
        if index == 2 {
            cluster.assert_failure(import_command, 1, "new cluster file: austin-2");
        }
        cluster.run_command(&format!("dev node kill DIR {name}"));
        cluster.run_command(&format!("dev node start DIR {name}"));
        fs::write(mount.join(name), generate_bytes(index, 100_000)).unwrap();
    }
    cluster.run_command(import_command);
    cluster.sync_sites();
    let report = cluster.query_json("fsck");
    assert_eq!(report["sites"][0]["tree_digest"], report["sites"][1]["tree_digest"]);
}
