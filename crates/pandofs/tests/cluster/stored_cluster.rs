//! Every later version must open the cluster that a release has stored in `tests/fixtures`.
//!
//! An archive is the directory of a stopped local cluster, with keys that protect nothing else, and `expected.txt`. Its
//! older changes are in checkpoints. Its last ones are only in the logs of austin, and have not reached munich. In a
//! `backlog` archive, munich has received changes that it has not merged.
//!
//! From format 4 on, both have filesets with policies, and compressed chunks. The tables and the logs of munich have installed
//! runs in a `cluster` archive, and its inboxes have frames in a `backlog` archive. Their generation fails otherwise.
//! From format 5 on, a `cluster` archive has tracked files, and a directory whose opening is not yet stable.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime::codec::decode;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::get_node_status;
use pandofs_transport::{Service, ShardId, SiteId, SiteMap};
use rustix::fs::{XattrFlags, lgetxattr, llistxattr, removexattr, setxattr};

use crate::harness::{
    TIMEOUT, TestCluster, TreeEntry, assert_outcome, generate_bytes, read_tree, run_script, wait_until,
};

const EXPECTED_FILE_NAME: &str = "expected.txt";
const MAX_ARCHIVE_BYTES: u64 = 2_500_000;
const LOG_SEGMENT_BYTES: u64 = 8 << 20;
/// Above the threshold at which a directory is split.
const SPLIT_ENTRY_COUNT: usize = 4050;
/// Formats 1 to 3 have none of them.
const FILESETS: [&str; 2] = ["limited", "single-writer"];
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xB5, 0x2F, 0xFD];

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures")
}

/// One line for each name, extended attribute, conflict, file of a snapshot and fileset that `site_index` shows. The format never
/// changes.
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
    let snapshots = ["data/.snapshot/stored", "merged/.snapshot/merged"].map(|path| site.mounts[0].join(path));
    for (path, entry) in snapshots.iter().filter(|path| path.exists()).flat_map(|path| read_tree(path)) {
        let TreeEntry { mode, owner, link_count, mtime, content, .. } = entry;
        let hash = content.map(|content| blake3::hash(&content).to_hex());
        writeln!(text, "snapshot {path:?} {mode:o} {owner:?} {link_count} {mtime:?} {hash:?}").unwrap();
    }
    for name in FILESETS.into_iter().filter(|name| site.mounts[0].join(name).exists()) {
        let usage = query_usage(&site.mounts[0].join(name));
        for row in [&usage].into_iter().chain(usage["users"].as_array().unwrap()) {
            let fields = ["uid", "bytes", "file_count", "quota_bytes", "quota_files", "writer"];
            writeln!(text, "fileset {name} {}", fields.map(|field| format!("{field}={}", row[field])).join(" "))
                .unwrap();
        }
    }
    text
}

fn query_usage(directory: &Path) -> serde_json::Value {
    serde_json::from_str(&run_script(directory, "pandofs usage --json")).unwrap()
}

fn assert_policies_apply(mounts: &[PathBuf]) {
    let write_file =
        |mount: &Path, path, length| fs::write(mount.join(path), vec![1; length]).map_err(|error| error.kind());
    for mount in mounts {
        assert_eq!(write_file(mount, "limited/large", 2 << 20), Err(ErrorKind::QuotaExceeded));
        fs::remove_file(mount.join("limited/large")).unwrap();
        assert_eq!(
            fs::hard_link(mount.join("limited/own"), mount.join("data/own")).unwrap_err().kind(),
            ErrorKind::CrossesDevices
        );
    }
    assert_eq!(write_file(&mounts[0], "single-writer/new", 1), Ok(()));
    assert_eq!(write_file(&mounts[1], "single-writer/other", 1), Err(ErrorKind::ReadOnlyFilesystem));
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
    if expected.contains("\nfileset ") {
        assert_policies_apply(&mounts);
    }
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
    let pruning = FILESETS.map(|name| format!("-path ./{name} -prune -o")).join(" ");
    let sum = "sort -u | awk '{ bytes += $2 } END { print bytes, NR }'";
    let expected = run_script(mount, &format!(r"find {pruning} ! -type d -printf '%i %s\n' | {sum}"));
    wait_until("the usage equals the sizes that `find` shows", || {
        let usage = query_usage(mount);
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
    create_single_writer_fileset(&mounts[0]);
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
    assert!(read_node_files(&directory, "munich", "log").any(|log| has_frame_row(&log)), "no inbox row is a frame");
    assert_chunks_are_compressed(&directory);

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
    create_single_writer_fileset(&mounts[0]);
    fs::write(mounts[0].join("data/only-in-snapshot"), generate_bytes(3, 20_000)).unwrap();
    run_script(&mounts[0], "echo 0 > data/protected; mkdir -m 700 opened");
    run_script(&mounts[0], "pandofs snapshot create stored --expires never; rm data/only-in-snapshot");
    run_script(&mounts[0], "sed -i s/0/1/ data/protected; chmod 600 data/protected; rm data/protected");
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
    let has_stored_run =
        || read_node_files(&directory, "munich", "metadata/manifest").any(|bytes| has_installation(&bytes));
    // Each merge exceeds the write buffer, so a checkpoint stores its runs. A compaction can follow, which rewrites them.
    wait_until("a table of munich keeps an installed run", || {
        merge_backlog(&cluster, "mkdir -p -m 777 merged; cd merged", 1..=600);
        thread::sleep(Duration::from_secs(5));
        has_stored_run()
    });
    // A restart drops the history in the engine's manifest.
    cluster.run_command("dev down DIR");
    run_script(&directory, "sed -i 's/^write_buffer_mib = .*/write_buffer_mib = 64/' cluster.toml");
    cluster.run_command("dev up DIR");
    // Only the history of the stored runs has the files that the next merge deletes or replaces.
    run_script(&mounts[1], "pandofs snapshot create merged --expires never");
    cluster.sync_sites();
    merge_backlog(&cluster, "cd merged; seq 100 | xargs rm", 401..=800);
    cluster.run_command("dev down DIR");
    cluster.run_command("dev up DIR");
    cluster.sync_sites();
    assert!(count_installed_rows(&directory) > 0, "no replayed log has a run");

    cluster.run_command("dev partition DIR munich");
    fs::write(mounts[0].join("data/unshipped"), generate_bytes(2, 70_000)).unwrap();
    run_script(&mounts[0], "mkdir logged; echo logged > logged/file; mv split/1 logged/; rm split/2; chmod 777 opened");
    // Compaction would rewrite the installed runs while austin is described.
    for index in 0..3 {
        cluster.run_command(&format!("dev node kill DIR munich-{index}"));
    }
    let expected = describe_site(&cluster, 0);
    for kind in [
        "name_clash",
        "concurrent_write",
        "revived",
        "move_undone",
        "access_race",
        "only-in-snapshot",
        "quota_files=7",
        "snapshot \"100\"",
    ] {
        assert!(expected.contains(kind), "the description lacks {kind}");
    }
    fs::write(directory.join(EXPECTED_FILE_NAME), expected).unwrap();
    cluster.run_command("dev down DIR");
    assert!(has_stored_run(), "compaction has rewritten the installed runs");
    assert_chunks_are_compressed(&directory);
    pack_cluster(&directory, archive);
}

/// Runs `script` at austin and then writes inline files with `names`, all of which munich merges at once.
fn merge_backlog(cluster: &TestCluster, script: &str, names: RangeInclusive<u32>) {
    cluster.run_command("dev partition DIR munich");
    let (first, last) = names.into_inner();
    let script = format!("{script}; for name in $(seq {first} {last}); do printf %4000s $name-{last} > $name; done");
    run_script(&cluster.list_mounts()[0], &script);
    cluster.run_command("dev heal DIR");
    cluster.sync_sites();
}

fn create_single_writer_fileset(mount: &Path) {
    let script = "umask 0; pandofs fileset create single-writer; echo austin > single-writer/file
                  pandofs fileset set single-writer --writer austin";
    run_script(mount, script);
}

/// The contents of the file `path`, or of the files in that directory, at each node of `site`.
fn read_node_files(directory: &Path, site: &str, path: &str) -> impl Iterator<Item = Vec<u8>> {
    let paths = run_script(directory, &format!("find data/{site}-*/{path} -type f"));
    Vec::from_iter(paths.lines().map(|path| directory.join(path))).into_iter().map(|path| fs::read(path).unwrap())
}

fn assert_chunks_are_compressed(directory: &Path) {
    let has_frame = |segment: Vec<u8>| segment.array_windows().any(|bytes| *bytes == ZSTD_MAGIC);
    assert!(read_node_files(directory, "austin", "chunks").any(has_frame), "no chunk is compressed");
}

/// A frame row has the kind 3, a summary after its length, and a zstd frame.
fn has_frame_row(log: &[u8]) -> bool {
    log.array_windows().enumerate().any(|(offset, &[kind, a, b, c, d])| {
        let frame_offset = offset + 5 + u32::from_be_bytes([a, b, c, d]) as usize;
        kind == 3 && log.get(frame_offset..).is_some_and(|frame| frame.starts_with(&ZSTD_MAGIC))
    })
}

/// Whether the history family of a table lists the file of an installed run.
fn has_installation(manifest: &[u8]) -> bool {
    type RunIds = BTreeMap<(ShardId, u8), Vec<u64>>;
    type DiscardedRanges = BTreeMap<ShardId, Vec<(Vec<u8>, Option<Vec<u8>>)>>;
    type Installations = BTreeMap<u64, (u64, u64, u32, u64)>;
    let body = &manifest[size_of::<u32>()..manifest.len() - size_of::<u32>()];
    !decode::<(RunIds, DiscardedRanges, Installations)>(body).unwrap().2.is_empty()
}

/// The rows that all nodes have installed in runs since they started.
fn count_installed_rows(directory: &Path) -> u64 {
    let cluster = ClusterDirectory::load(directory).unwrap();
    let sum_counters = run_with_router(&cluster, Identity::Administrator, async |router| {
        let mut row_count = 0;
        for (node, _) in cluster.get_config().list_nodes() {
            let reply = router.network.call(node.into(), Service::Counters, Default::default(), TIMEOUT).await;
            row_count += decode::<BTreeMap<String, u64>>(&reply.unwrap()).unwrap().get("rows.installed").unwrap_or(&0);
        }
        row_count
    });
    sum_counters.unwrap()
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
    // Its chunk has compressed frames, and one that has grown by its compression.
    let text = String::from_iter((0..9000).map(|index| format!("assign net_{} = 0;\n", index % 77)));
    fs::write(mount.join("data/mixed"), [&generate_bytes(4, 66_001), text.as_bytes()].concat()).unwrap();
    let script = "umask 0; pandofs fileset create limited; cd limited; mkdir nested
                  echo own > own; seq 2000 > nested/other; ln nested/other link; chown 7 link
                  pandofs fileset set . --quota-bytes 1M --quota-files 50; pandofs fileset set . --user 7 --quota-files 7";
    run_script(mount, script);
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
