//! A node with corrupt tables rebuilds them by itself, in the same process.

use std::fs;
use std::os::unix::fs::FileExt;

use crate::harness::{TestCluster, generate_bytes, run_script, wait_until};

#[test]
fn a_node_rebuilds_its_corrupt_tables_and_keeps_its_chunks() {
    let cluster = TestCluster::start("--sites 1 --shards 2 --wan none");
    let (directory, mount) = (cluster.get_directory(), &cluster.list_mounts()[0]);
    cluster.run_command("dev down DIR");
    run_script(&directory, "sed -i 's/^write_buffer_mib = .*/write_buffer_mib = 1/' cluster.toml");
    cluster.run_command("dev up DIR");
    fs::write(mount.join("chunked"), generate_bytes(1, 1 << 20)).unwrap();
    let data_directory = &cluster.load_summary().sites[0].nodes[0].data_directory;
    let list_files = |name| fs::read_dir(data_directory.join(name)).unwrap().map(|entry| entry.unwrap().path());
    let list_runs = || list_files("metadata").filter(|path| path.extension().is_some_and(|suffix| suffix == "run"));
    (0..600).for_each(|index| fs::write(mount.join(index.to_string()), generate_bytes(index, 2000)).unwrap());
    wait_until("the node has written a checkpoint", || list_runs().count() > 0);

    cluster.run_command("dev node kill DIR austin-0");
    let segments = Vec::from_iter(list_files("chunks"));
    for path in list_runs().filter(|path| path.metadata().unwrap().len() > 0) {
        fs::File::options().write(true).open(path).unwrap().write_all_at(b"corrupt", 1).unwrap();
    }
    cluster.run_command("dev node start DIR austin-0");
    let read_log = || fs::read_to_string(directory.join("logs/austin-0.log")).unwrap();
    wait_until("the node has restarted", || read_log().contains("this replica is rebuilt"));
    cluster.run_command("node ok-to-stop --cluster DIR austin-1 --timeout 120");
    cluster.run_command("dev node kill DIR austin-1");
    (0..600).for_each(|index| assert!(fs::read(mount.join(index.to_string())).unwrap() == generate_bytes(index, 2000)));
    assert!(!segments.is_empty() && segments.iter().all(|path| path.exists()));
}
