//! Every later version must open the cluster that a release has stored in `tests/fixtures`.
//!
//! An archive is the directory of a stopped local cluster, with keys that protect nothing else, and `expected.txt`. Its
//! older changes are in checkpoints. Its last ones are only in the logs of austin, and have not reached munich. In a
//! `backlog` archive, munich has received changes that it has not merged.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::get_node_status;
use pandofs_transport::{ShardId, SiteId, SiteMap};
use rustix::fs::{XattrFlags, lgetxattr, llistxattr, removexattr, setxattr};

use crate::harness::{
    TIMEOUT, TestCluster, TreeEntry, assert_outcome, generate_bytes, read_tree, run_script, wait_until,
};

const EXPECTED_FILE_NAME: &str = "expected.txt";
const MAX_ARCHIVE_BYTES: u64 = 1_500_000;
const LOG_SEGMENT_BYTES: u64 = 8 << 20;
/// Above the threshold at which a directory is split.
const SPLIT_ENTRY_COUNT: usize = 4050;

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures")
}

/// One line for each name, extended attribute, conflict and file of a snapshot that `site_index` shows. The format never changes.
fn describe_site(cluster: &TestCluster, site_index: usize) -> String {
    let (site, mut text) = (&cluster.load_summary().sites[site_index], String::new());
    for (path, TreeEntry { inode, mode, owner, link_count, size, mtime, content }) in read_tree(&site.mounts[0]) {
        let hash = content.map_or(String::new(), |content| blake3::hash(&content).to_hex()[..16].into());
        writeln!(text, "{path:?} {inode} {mode:o} {owner:?} {link_count} {size} {mtime:?} {hash}").unwrap();
        let (path, mut names, mut value) = (site.mounts[0].join(path), [0; 1024], [0; 1024]);
        let length = llistxattr(&path, &mut names).unwrap();
        for name in names[..length].split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
            let length = lgetxattr(&path, name, &mut value).unwrap();
            writeln!(text, "  {}={}", name.escape_ascii(), value[..length].escape_ascii()).unwrap();
        }
    }
    let conflicts = cluster.query_json(&format!("conflicts list --site {}", site.name));
    // Each site keeps its own list of lost renames, for a limited time.
    for conflict in conflicts.as_array().unwrap().iter().filter(|conflict| conflict["kind"] != "rename_lost") {
        writeln!(text, "conflict {} {}", conflict["kind"], conflict["path"]).unwrap();
    }
    // Formats 1 to 3 have no snapshot. A mount gives the files of one inode numbers of its own.
    let snapshot = site.mounts[0].join("data/.snapshot/stored");
    for (path, entry) in snapshot.exists().then(|| read_tree(&snapshot)).into_iter().flatten() {
        let TreeEntry { mode, owner, link_count, mtime, content, .. } = entry;
        let hash = content.map(|content| blake3::hash(&content).to_hex());
        writeln!(text, "snapshot {path:?} {mode:o} {owner:?} {link_count} {mtime:?} {hash:?}").unwrap();
    }
    text
}

fn assert_archive_opens(archive: &Path) {
    let cluster = TestCluster::reserve();
    let directory = cluster.get_directory();
    fs::create_dir(&directory).unwrap();
    run_script(&directory, &format!("tar --extract --no-same-owner --file {archive:?}"));
    // The stored certificates expire.
    cluster.run_command("certificate renew --cluster DIR --all");
    cluster.run_command("dev up DIR");
    cluster.sync_sites();
    let expected = fs::read_to_string(directory.join(EXPECTED_FILE_NAME)).unwrap();
    for site_index in 0..2 {
        let actual = describe_site(&cluster, site_index);
        actual.lines().zip(expected.lines()).for_each(|(actual, expected)| assert_eq!(actual, expected));
        assert_eq!(actual.len(), expected.len());
        wait_for_counts(&cluster, site_index);
    }
    assert!(has_split_directory(&cluster));

    let mounts = cluster.list_mounts();
    run_script(&mounts[1], "echo appended >> data/chunked; mv split/0 data/moved; rm data/link");
    cluster.sync_sites();
    assert!(fs::read(mounts[0].join("data/chunked")).unwrap().ends_with(b"appended\n"));
    let sites = &cluster.query_json("fsck")["sites"];
    assert_eq!(sites[0]["tree_digest"], sites[1]["tree_digest"]);
}

/// Earlier releases have counted neither usage, hard links nor conflict copies, so the leaders first recount them.
fn wait_for_counts(cluster: &TestCluster, site_index: usize) {
    let script = "find ! -type d -printf . | wc -c; find -mindepth 1 -type d -printf . | wc -c";
    let expected = run_script(&cluster.list_mounts()[site_index], script);
    wait_until("the counts of `status` equal those of `find`", || {
        let site = &cluster.query_json("status")["sites"][site_index];
        expected.lines().eq([site["file_count"].to_string(), site["directory_count"].to_string()])
    });
    let mount = &cluster.list_mounts()[site_index];
    let script = r"find ! -type d -printf '%i %s\n' | sort -u | awk '{ bytes += $2 } END { print bytes, NR }'";
    let expected = run_script(mount, script);
    wait_until("the usage equals the sizes that `find` shows", || {
        let usage: serde_json::Value = serde_json::from_str(&run_script(mount, "pandofs usage --json")).unwrap();
        expected.trim() == format!("{} {}", usage["bytes"], usage["file_count"]) && usage["is_counting"] == false
    });
}

fn has_split_directory(cluster: &TestCluster) -> bool {
    cluster.query_json("fsck")["sites"][0]["split_directories"].as_array().is_some_and(|list| !list.is_empty())
}

#[test]
fn the_stored_clusters_of_all_releases_open() {
    let archives = Vec::from_iter(fs::read_dir(get_fixture_directory()).unwrap().map(|entry| entry.unwrap().path()));
    assert!(!archives.is_empty());
    archives.iter().for_each(|archive| assert_archive_opens(archive));
}

#[test]
#[ignore = "scripts/generate-fixture runs it"]
fn generate_fixture() {
    create_fixture("cluster", write_archive);
}

#[test]
#[ignore = "scripts/generate-fixture runs it"]
fn generate_fixture_with_backlog() {
    create_fixture("backlog", write_backlog_archive);
}

fn create_fixture(name: &str, write: fn(&Path)) {
    let version = assert_outcome(Path::new(""), "--version", 0, "");
    let archive = get_fixture_directory().join(format!("{name}-{}.tar.xz", version.split_whitespace().nth(1).unwrap()));
    assert!(!archive.exists(), "{archive:?} exists; the archive of a release is never regenerated");
    write(&archive);
    let byte_count = archive.metadata().unwrap().len();
    assert!(byte_count < MAX_ARCHIVE_BYTES, "the archive has {byte_count} bytes");
    assert_archive_opens(&archive);
}

fn pack_cluster(directory: &Path, archive: &Path) {
    // The window of xz spans all replicas, so that each is stored about once.
    let options = "--create --sparse --sort=name --owner=0 --group=0 --numeric-owner -I 'xz -9'";
    let names = format!("cluster.toml dev.json certificates data {EXPECTED_FILE_NAME}");
    run_script(directory, &format!("tar {options} --file {archive:?} {names}"));
}

/// The topology shard of munich has no quorum, while its data shards receive the changes of austin.
fn write_backlog_archive(archive: &Path) {
    let cluster = TestCluster::start("--sites 2 --nodes 6 --shards 2 --wan none");
    let (directory, mounts) = (cluster.get_directory(), cluster.list_mounts());
    run_script(&mounts[0], "mkdir a b deleted; echo 0 > edited; echo 0 > deleted/file; echo 0 > private");
    cluster.sync_sites();
    cluster.run_command("dev partition DIR munich");
    let clashes = "mkdir twin; echo $SITE > twin/$SITE; echo $SITE > edited; echo $SITE > clash";
    run_script(&mounts[1], &format!("SITE=munich; {clashes}; mv b a/; echo munich > deleted/file"));
    run_script(&mounts[0], &format!("SITE=austin; {clashes}; mv a b/; rm -r deleted; chmod 600 private"));
    write_objects(&mounts[0]);
    wait_until("the directory is split", || has_split_directory(&cluster));
    run_script(&mounts[0].join("split"), &format!("seq 200 {SPLIT_ENTRY_COUNT} | xargs rm"));
    for node in list_topology_replicas(&directory).take(2) {
        cluster.run_command(&format!("dev node kill DIR {node}"));
    }
    cluster.run_command("dev heal DIR");
    thread::sleep(Duration::from_secs(10));
    cluster.run_command("dev down DIR");

    // The expected tree is what this release makes of the same directory.
    run_script(&directory, "mkdir ../stopped; cp -a cluster.toml dev.json certificates data ../stopped");
    cluster.run_command("dev up DIR");
    cluster.sync_sites();
    let stopped = directory.with_file_name("stopped");
    fs::write(stopped.join(EXPECTED_FILE_NAME), describe_site(&cluster, 0)).unwrap();
    pack_cluster(&stopped, archive);
}

fn list_topology_replicas(directory: &Path) -> impl Iterator<Item = String> {
    let layout = ClusterDirectory::load(directory).unwrap().get_layout().clone();
    let voters = SiteMap::create_initial(&layout, SiteId(1)).get_placement(ShardId::TOPOLOGY).list_voters();
    voters.into_iter().map(|index| format!("munich-{index}"))
}

fn write_archive(archive: &Path) {
    let cluster = TestCluster::start("--sites 2 --shards 2 --wan none");
    let (directory, mounts) = (cluster.get_directory(), cluster.list_mounts());
    cluster.run_command("dev down DIR");
    run_script(&directory, "sed -i 's/^write_buffer_mib = .*/write_buffer_mib = 1/' cluster.toml");
    cluster.run_command("dev up DIR");
    write_objects(&mounts[0]);
    fs::write(mounts[0].join("data/only-in-snapshot"), generate_bytes(3, 20_000)).unwrap();
    run_script(&mounts[0], "pandofs snapshot create stored --expires never; rm data/only-in-snapshot");
    run_script(&mounts[0], "mkdir tagged; echo tagged > tagged/file; pandofs tag create stored tagged");
    write_conflicts(&cluster);
    wait_until("the directory is split", || has_split_directory(&cluster));
    run_script(&mounts[0].join("split"), &format!("seq 200 {SPLIT_ENTRY_COUNT} | xargs rm"));
    cluster.sync_sites();
    for mount in &mounts {
        pad_logs(&mount.join("data/empty"));
        cluster.sync_sites();
    }
    wait_until("every node has a checkpoint and has trimmed its log", || has_checkpoints(&directory));
    // A restart drops the history in the engine's manifest.
    cluster.run_command("dev down DIR");
    cluster.run_command("dev up DIR");

    cluster.run_command("dev partition DIR munich");
    fs::write(mounts[0].join("data/unshipped"), generate_bytes(2, 70_000)).unwrap();
    run_script(&mounts[0], "mkdir logged; echo logged > logged/file; mv split/1 logged/; rm split/2");
    let expected = describe_site(&cluster, 0);
    for kind in ["name_clash", "concurrent_write", "revived", "move_undone", "access_race", "only-in-snapshot"] {
        assert!(expected.contains(kind), "the description lacks {kind}");
    }
    fs::write(directory.join(EXPECTED_FILE_NAME), expected).unwrap();
    cluster.run_command("dev down DIR");
    pack_cluster(&directory, archive);
}

/// Everything is writable by all users, because any user may run the test.
fn write_objects(mount: &Path) {
    let script = format!(
        "umask 0; mkdir data split; cd data
         echo inline > inline; ln inline link; ln inline ../link; ln -s inline symlink
         : > empty; touch -d @1234567890.123456789 empty; chmod 604 empty
         echo start > sparse; truncate --size 20M sparse; echo end >> sparse
         echo bytes > \"$(printf 'not-utf-8-\\377')\"; : > chunked
         cd ../split; for name in $(seq 0 {SPLIT_ENTRY_COUNT}); do : > $name; done"
    );
    run_script(mount, &script);
    fs::write(mount.join("data/chunked"), generate_bytes(1, 1000).repeat(1500)).unwrap();
    run_script(mount, "echo overwritten | dd of=data/chunked bs=1 seek=100000 conv=notrunc status=none");
    for (path, name, value) in [("data/inline", "user.owner", &b"layout\0\xff"[..]), ("data", "user.empty", b"")] {
        setxattr(mount.join(path), name, value, XattrFlags::CREATE).unwrap();
    }
}

fn write_conflicts(cluster: &TestCluster) {
    let mounts = cluster.list_mounts();
    run_script(&mounts[0], "mkdir a b deleted; echo 0 > edited; echo 0 > deleted/file; echo 0 > raced");
    run_script(&mounts[0], "echo 0 > linked; for index in $(seq 12); do ln linked a/link-$index; done");
    cluster.sync_sites();
    cluster.run_command("dev partition DIR munich");
    run_script(&mounts[0], "mv a b/; echo austin > edited; echo austin > clash; rm -r deleted");
    run_script(&mounts[1], "mv b a/; echo munich > edited; echo munich > clash; echo munich > deleted/file");
    for (mount, mode) in mounts.iter().zip([664, 646]) {
        run_script(mount, &format!("mkdir -p united/nested; echo {mode} > united/nested/{mode}; chmod {mode} raced"));
    }
    cluster.run_command("dev heal DIR");
    cluster.sync_sites();
}

/// Fills log segments with entries that compress well, so that the nodes can delete the earlier ones.
fn pad_logs(file: &Path) {
    let value = [0; 60_000];
    for _ in 0..(2 * LOG_SEGMENT_BYTES).div_ceil(value.len() as u64) {
        setxattr(file, "user.padding", &value, XattrFlags::empty()).unwrap();
    }
    removexattr(file, "user.padding").unwrap();
}

fn has_checkpoints(directory: &Path) -> bool {
    let cluster = ClusterDirectory::load(directory).unwrap();
    let check_nodes = run_with_router(&cluster, Identity::Administrator, async |router| {
        for (node, _) in cluster.get_config().list_nodes() {
            let status = get_node_status(&router, node, TIMEOUT).await.unwrap().consensus;
            if status.checkpoint_count == 0 || status.log_bytes > LOG_SEGMENT_BYTES {
                return false;
            }
        }
        true
    });
    check_nodes.unwrap()
}
