//! The disk space of file data.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use crate::harness::{TestCluster, generate_bytes, wait_until};

const MIB: usize = 1 << 20;
/// Two sites with three replicas each.
const COPY_COUNT: usize = 6;

fn sum_segment_bytes(directory: &Path) -> usize {
    let get_bytes = |entry: fs::DirEntry| match entry.path() {
        path if path.extension().is_some_and(|extension| extension == "segment") => {
            entry.metadata().map_or(0, |metadata| metadata.len() as usize)
        }
        path if entry.file_type().unwrap().is_dir() => sum_segment_bytes(&path),
        _ => 0,
    };
    fs::read_dir(directory).unwrap().flatten().map(get_bytes).sum()
}

#[test]
fn the_space_of_a_deleted_file_returns_while_an_unlinked_open_file_stays_readable() {
    let cluster = TestCluster::start("--sites 2 --shards 2");
    let (mount, directory) = (&cluster.list_mounts()[0], cluster.get_directory().join("data"));
    let (kept, unlinked) = (generate_bytes(0, 2 * MIB), generate_bytes(1, 2 * MIB));
    for (name, content) in [("kept", &kept), ("unlinked", &unlinked), ("deleted", &generate_bytes(2, 40 * MIB))] {
        fs::write(mount.join(name), content).unwrap();
    }
    cluster.sync_sites();
    wait_until("all replicas are written", || sum_segment_bytes(&directory) >= COPY_COUNT * 44 * MIB);
    let mut handle = File::open(mount.join("unlinked")).unwrap();
    for name in ["unlinked", "deleted"] {
        fs::remove_file(mount.join(name)).unwrap();
    }
    wait_until("the segments hold only live data", || sum_segment_bytes(&directory) < COPY_COUNT * 4 * MIB);

    let mut content = Vec::new();
    handle.read_to_end(&mut content).unwrap();
    assert!(content == unlinked);
    assert!(fs::read(cluster.list_mounts()[1].join("kept")).unwrap() == kept);
    let data = &cluster.query_json("status")["sites"][1]["nodes"][0]["data"];
    assert_eq!(data["stored_bytes"].as_u64().unwrap() >> 20, 2);
}
