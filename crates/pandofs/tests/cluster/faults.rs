//! Durability and availability while nodes fail.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use pandofs_cluster_config::ClusterDirectory;

use crate::harness::{TestCluster, assert_same_tree, create_shell, generate_bytes, read_tree, wait_until};

const WRITERS_PER_SITE: usize = 2;
/// The promised bound on a write without a quorum.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(15);

/// Sets the flag even if the test panics, so that scoped threads end.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Alternates between content that is stored inline and content that is stored in chunks.
fn generate_content(index: usize) -> Vec<u8> {
    generate_bytes(index as u64, [100, 100_000][index % 2])
}

fn save_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(content)?;
    file.sync_all()
}

fn get_saved_path(writer_index: usize, file_index: usize) -> PathBuf {
    format!("writer-{writer_index}/saved/{file_index}").into()
}

/// Counts each file once it has been written and moved to another directory. Every call must succeed.
fn run_writer(mount: &Path, writer_index: usize, saved_count: &AtomicUsize, is_stopped: &AtomicBool) {
    let temporary_path = mount.join(format!("writer-{writer_index}/temporary"));
    fs::create_dir_all(temporary_path.with_file_name("saved")).unwrap();
    while !is_stopped.load(Ordering::Relaxed) {
        let index = saved_count.load(Ordering::Relaxed);
        save_file(&temporary_path, &generate_content(index)).unwrap();
        fs::rename(&temporary_path, mount.join(get_saved_path(writer_index, index))).unwrap();
        saved_count.fetch_add(1, Ordering::Relaxed);
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn killing_one_node_per_site_under_load_loses_no_acknowledged_write() {
    let cluster = TestCluster::start("--sites 3");
    let (sites, mounts) = (cluster.load_summary().sites, cluster.list_mounts());
    let saved_counts: Vec<_> = (0..mounts.len() * WRITERS_PER_SITE).map(|_| AtomicUsize::new(0)).collect();
    let is_stopped = &AtomicBool::new(false);
    thread::scope(|scope| {
        let _guard = StopGuard(is_stopped);
        let writers = mounts.iter().cycle().zip(&saved_counts).enumerate();
        let writers: Vec<_> = writers
            .map(|(index, (mount, count))| scope.spawn(move || run_writer(mount, index, count, is_stopped)))
            .collect();
        let wait_for_progress = || {
            for (writer, count) in writers.iter().zip(&saved_counts) {
                let target = count.load(Ordering::Relaxed) + 10;
                wait_until("each writer saves more files", || {
                    writer.is_finished() || count.load(Ordering::Relaxed) >= target
                });
                assert!(!writer.is_finished(), "a call failed");
            }
        };
        for node_index in 0..3 {
            for action in ["kill", "start"] {
                wait_for_progress();
                for site in &sites {
                    cluster.run_command(&format!("dev node {action} DIR {}", site.nodes[node_index].name));
                }
            }
            wait_until("the restarted nodes vote", || cluster.query_json("status")["verdict"] == "healthy");
        }
    });

    let tree = cluster.assert_converged();
    let saved_counts: Vec<_> = saved_counts.into_iter().map(AtomicUsize::into_inner).collect();
    for (writer_index, &count) in saved_counts.iter().enumerate() {
        for index in 0..count {
            let path = get_saved_path(writer_index, index);
            let content = tree.get(&path).and_then(|entry| entry.content.as_ref());
            assert!(content == Some(&generate_content(index)), "{path:?} is missing or has wrong content");
        }
    }
    assert_eq!(tree.values().filter(|entry| entry.content.is_some()).count(), saved_counts.iter().sum::<usize>());
}

/// A planned stop of a node of the first site.
fn stop_node(cluster: &TestCluster, index: usize) {
    let node = &cluster.load_summary().sites[0].nodes[index];
    kill(Pid::from_raw(node.pid.unwrap()), Signal::SIGTERM).unwrap();
    let lock_file = File::open(node.data_directory.join("lock")).unwrap();
    wait_until("the node exits", || lock_file.try_lock().is_ok());
    // This waits for the last thread of the process.
    cluster.run_command(&format!("dev node kill DIR {}", node.name));
}

#[test]
fn nodes_restart_one_at_a_time_under_load_without_a_failed_call() {
    let cluster = TestCluster::start("--sites 1 --shards 6 --loops 3");
    let (mount, directory) = (&cluster.list_mounts()[0], cluster.get_directory());
    let (saved_counts, is_stopped) = ([0; 4].map(AtomicUsize::new), &AtomicBool::new(false));
    thread::scope(|scope| {
        let _guard = StopGuard(is_stopped);
        for (index, count) in saved_counts.iter().enumerate() {
            scope.spawn(move || run_writer(mount, index, count, is_stopped));
        }
        for (index, node) in cluster.load_summary().sites[0].nodes.iter().enumerate() {
            let (name, next_name) = (&node.name, format!("austin-{}", (index + 1) % 3));
            cluster.run_command(&format!("node ok-to-stop --cluster DIR {name}"));
            stop_node(&cluster, index);
            let log = fs::read_to_string(directory.join(format!("logs/{name}.log"))).unwrap();
            assert!(log.contains("stopping after the handover of all leaderships"), "{log}");
            let command_line = format!("node ok-to-stop --cluster DIR {next_name} --timeout 0");
            cluster.assert_failure(&command_line, 1, &format!("{name} does not answer"));
            cluster.run_command(&format!("dev node start DIR {name}"));
        }
    });
    for (writer_index, count) in saved_counts.into_iter().map(AtomicUsize::into_inner).enumerate() {
        assert!(count > 0);
        for index in 0..count {
            assert!(fs::read(mount.join(get_saved_path(writer_index, index))).unwrap() == generate_content(index));
        }
    }
}

#[test]
fn nodes_are_added_and_removed_under_load_without_a_failed_call() {
    let cluster = TestCluster::start("--sites 2 --wan none --shards 3 --loops 2");
    let mounts = cluster.list_mounts();
    let (saved_counts, is_stopped) = ([0, 0].map(AtomicUsize::new), &AtomicBool::new(false));
    cluster.assert_failure("node drain --cluster DIR austin-0", 1, "add a node first");
    thread::scope(|scope| {
        let _guard = StopGuard(is_stopped);
        for (index, (mount, count)) in mounts.iter().zip(&saved_counts).enumerate() {
            scope.spawn(move || run_writer(mount, index, count, is_stopped));
        }
        for name in ["austin-3", "austin-4"] {
            assert_eq!(cluster.run_command("dev node add DIR austin").trim(), name);
        }
        cluster.run_command("node drain --cluster DIR austin-0");
        for name in ["austin-0", "austin-1"] {
            cluster.run_command(&format!("node remove --cluster DIR {name}"));
            cluster.run_command(&format!("dev node kill DIR {name}"));
        }
    });

    // The mounts have never read the addresses of the only nodes that remain.
    cluster.run_command("dev node kill DIR austin-2");
    fs::write(mounts[0].join("last"), generate_content(1)).unwrap();
    let tree = cluster.assert_converged();
    assert_eq!(
        tree.values().filter(|entry| entry.content.is_some()).count(),
        1 + saved_counts.map(AtomicUsize::into_inner).iter().sum::<usize>()
    );
    let nodes = &cluster.query_json("status")["sites"][0]["nodes"];
    assert_eq!([&nodes[2]["name"], &nodes[2]["state"], &nodes[2]["membership"]], ["austin-4", "up", "active"]);
    assert_eq!(nodes[2]["replica_count"], 4);
}

#[test]
fn writes_are_refused_with_two_of_three_nodes_down() {
    let cluster = TestCluster::start("--sites 2 --wan none");
    let mounts = cluster.list_mounts();
    save_file(&mounts[0].join("existing"), b"unharmed").unwrap();
    // Inline content needs only the metadata quorum, and larger content first needs that of the chunk servers.
    let open_files =
        [0, 1].map(|index| (File::create(mounts[0].join(index.to_string())).unwrap(), generate_content(index)));
    let mut shell = create_shell(&cluster.get_directory(), "read line; echo x > mounts/austin-0/existing");
    let mut shell = shell.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    cluster.run_command("dev node kill DIR austin-1");
    cluster.run_command("dev node pause DIR austin-2");

    // The writes follow the last child process: its `exec` closes the inherited descriptors, which saves their data.
    let start = Instant::now();
    shell.stdin.take().unwrap().write_all(b"\n").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| fs::create_dir(mounts[0].join("refused")).unwrap_err());
        for (file, content) in &open_files {
            scope.spawn(move || {
                file.write_all_at(content, 0).expect("the write is buffered");
                file.sync_all().unwrap_err();
            });
        }
    });
    assert!(!shell.wait().unwrap().success());
    assert!(start.elapsed() <= REFUSAL_TIMEOUT, "the writes were refused after {:?}", start.elapsed());
    // The data is still unsaved, so `close` must fail too.
    thread::scope(|scope| open_files.map(|(file, _)| drop(scope.spawn(|| nix::unistd::close(file).unwrap_err()))));

    save_file(&mounts[1].join("other-site"), b"accepted").unwrap();
    let status = cluster.query_json("status");
    assert_eq!(status["verdict"], "unavailable");
    assert_eq!((&status["sites"][0]["healthy"], &status["sites"][1]["healthy"]), (&false.into(), &true.into()));
    assert!(status["sites"][0]["lag"][0]["metadata_seconds"].is_null(), "{status}");
    assert!(status["sites"][1]["lag"][0]["metadata_seconds"].as_f64().unwrap() > 0.0, "{status}");
    cluster.assert_failure("sync --cluster DIR --timeout 1", 1, "of austin has no reachable leader");

    cluster.run_command("dev node resume DIR austin-2");
    save_file(&mounts[0].join("accepted"), &generate_content(1)).unwrap();
    let tree = cluster.assert_converged();
    assert_eq!(tree[Path::new("existing")].content.as_deref(), Some(&b"unharmed"[..]));
    assert!(tree.contains_key(Path::new("accepted")) && tree.contains_key(Path::new("other-site")));
}

#[test]
fn a_wiped_node_catches_up_and_then_replaces_another() {
    let cluster = TestCluster::start("--sites 1");
    let mount = &cluster.list_mounts()[0];
    (0..20).for_each(|index| save_file(&mount.join(index.to_string()), &generate_content(index)).unwrap());
    let expected = cluster.assert_converged();

    cluster.assert_failure("dev node wipe DIR austin-0", 1, "is running");
    cluster.run_command("dev node kill DIR austin-0");
    cluster.run_command("dev node wipe DIR austin-0");
    let node = &cluster.load_summary().sites[0].nodes[0];
    assert_eq!((node.pid, fs::read_dir(&node.data_directory).unwrap().count()), (None, 0));
    cluster.run_command("dev node start DIR austin-0");
    wait_until("the wiped node votes", || cluster.query_json("status")["verdict"] == "healthy");
    cluster.run_command("dev node kill DIR austin-1");

    assert_same_tree(&cluster.assert_converged(), &expected, "the trees after and before the wipe");
    save_file(&mount.join("new"), &generate_content(1)).unwrap();
}

#[test]
fn an_old_disk_and_a_stale_peer_wait_until_the_third_node_returns_or_its_loss_is_accepted() {
    let cluster = TestCluster::start("--sites 1 --shards 2 --loops 2");
    let (path, directory) = (cluster.list_mounts()[0].join("file"), cluster.get_directory());
    let control_nodes = |action: &str, indexes: &[usize]| {
        indexes.iter().for_each(|index| drop(cluster.run_command(&format!("dev node {action} DIR austin-{index}"))));
    };
    let wait_for_verdict = |verdict: &str| wait_until(verdict, || cluster.query_json("status")["verdict"] == verdict);
    let roll_back_write = |content: &[u8]| {
        control_nodes("kill", &[0]);
        assert!(create_shell(&directory, "cp -a data/austin-0 backup").status().unwrap().success());
        stop_node(&cluster, 1);
        control_nodes("start", &[0]);
        save_file(&path, content).unwrap();
        control_nodes("kill", &[0, 2]);
        assert!(create_shell(&directory, "rm -r data/austin-0 && mv backup data/austin-0").status().unwrap().success());
        control_nodes("start", &[0, 1]);
        wait_until("the nodes wait", || cluster.query_json("status")["sites"][0]["awaited_nodes"][0] == "austin-2");
    };
    roll_back_write(b"kept");
    assert!(cluster.query_json("status")["problems"].to_string().contains("node accept-loss --cluster DIR austin-2"));
    cluster.assert_failure("node accept-loss --cluster DIR austin-1", 1, "austin-1 answers");
    control_nodes("start", &[2]);
    wait_for_verdict("healthy");
    assert_eq!(fs::read(&path).unwrap(), b"kept");

    cluster.run_command("node ok-to-stop --cluster DIR austin-2");
    roll_back_write(b"lost");
    cluster.run_command("node accept-loss --cluster DIR austin-2");
    wait_for_verdict("degraded");
    cluster.assert_failure("node accept-loss --cluster DIR austin-2", 1, "no shard waits");
    control_nodes("start", &[2]);
    wait_until("austin-2 has copied its shards", || {
        cluster.query_json("status")["sites"][0]["nodes"].as_array().unwrap().iter().all(|node| node["state"] == "up")
    });
    control_nodes("kill", &[0]);
    // The site has lost a commit, so it only serves reads.
    assert_eq!(fs::read(&path).unwrap(), b"kept");
    wait_until("the site is refused", || cluster.query_json("status")["sites"][0]["restored_sites"][0] == "austin");
    assert_eq!(fs::create_dir(path.with_file_name("new")).unwrap_err().kind(), std::io::ErrorKind::ReadOnlyFilesystem);
}

#[test]
fn down_then_up_keeps_everything() {
    let cluster = TestCluster::start("--sites 2 --nodes 4 --loops 3");
    let mounts = cluster.list_mounts();
    fs::create_dir(mounts[0].join("directory")).unwrap();
    for index in 0..20 {
        save_file(&mounts[0].join(format!("directory/{index}")), &generate_content(index)).unwrap();
    }
    cluster.sync_sites();
    cluster.run_command("dev partition DIR austin munich");
    save_file(&mounts[1].join("directory/not-yet-replicated"), &generate_content(1)).unwrap();
    let expected = read_tree(&mounts[1]);
    let nodes = cluster.load_summary().sites.into_iter().flat_map(|site| site.nodes);
    let pids: Vec<_> = nodes.map(|node| node.pid.unwrap()).collect();

    cluster.run_command("dev node pause DIR munich-0");
    cluster.run_command("dev down DIR");
    assert!(mounts.iter().all(|mount| fs::read_dir(mount).unwrap().count() == 0));
    assert!(pids.iter().all(|pid| fs::read_link(format!("/proc/{pid}/exe")).is_err()));
    cluster.run_command("dev down DIR");
    cluster.assert_failure("dev heal DIR", 1, "is not running");
    cluster.assert_failure("dev up DIR --nodes 3", 2, "--nodes 3 contradicts");
    cluster.assert_failure("dev up DIR --loops 1", 2, "--loops 1 contradicts");
    let config = ClusterDirectory::load(&cluster.get_directory()).unwrap().get_config().clone();
    // The bind fails only if another cluster has taken the port already, which serves the test as well.
    let _taken_port = TcpListener::bind(&config.sites[0].nodes[0].address);
    cluster.run_command("dev up DIR");

    assert_eq!(cluster.load_summary().sites[1].nodes.len(), 4);
    assert_same_tree(&cluster.assert_converged(), &expected, "the trees after and before the restart");
}

/// The threads queue for the kernel's lookup of the first directory, for the lock of the last, and for that of one file.
#[test]
fn system_calls_that_queue_in_the_kernel_are_refused_in_time() {
    let cluster = TestCluster::start("--sites 1");
    let directory = cluster.list_mounts()[0].join("level/".repeat(20));
    fs::create_dir_all(&directory).unwrap();
    let (handle, file) = (File::open(&directory).unwrap(), File::create(directory.join("file")).unwrap());
    cluster.run_command("dev node kill DIR austin-1");
    cluster.run_command("dev node pause DIR austin-2");
    let start = Instant::now();
    thread::scope(|scope| {
        for index in 0..40 {
            let (directory, handle, file) = (&directory, &handle, &file);
            scope.spawn(move || fs::create_dir(directory.join(index.to_string())).unwrap_err());
            scope.spawn(move || {
                nix::sys::stat::mkdirat(handle, &*format!("relative-{index}"), nix::sys::stat::Mode::S_IRWXU)
                    .unwrap_err()
            });
            scope.spawn(move || file.write_all_at(&generate_content(1), 0).and_then(|()| file.sync_all()).unwrap_err());
        }
    });
    assert!(start.elapsed() <= REFUSAL_TIMEOUT, "the last call was refused after {:?}", start.elapsed());
    cluster.run_command("dev node resume DIR austin-2");
}
