//! Several clients of one site that write a file which another site deletes.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_client::{Error, File, FileLock, Inode, LockOwner, LockRange, OpenOptions};
use pandofs_transport::{NodeId, SiteId};

use crate::fixture::{AUSTIN, Fixture, MUNICH, generate_content, open_path, read_whole_file, rename_path, run_test};
use crate::sites::run_on_sites;

pub const LOCK: FileLock =
    FileLock { owner: LockOwner::Flock(1), range: LockRange::WHOLE_FILE, is_exclusive: true, pid: 7 };

async fn open_writer(fixture: &Fixture) -> File {
    open_path(&fixture.create_client(AUSTIN), "log", OpenOptions::READ_WRITE).await
}

/// Opens `log`, which holds `content`, through two clients.
pub async fn open_writers(fixture: &Fixture, content: &[u8]) -> [File; 2] {
    fixture.create_client(AUSTIN).write_file(b"log", content).await.unwrap();
    let files = [open_writer(fixture).await, open_writer(fixture).await];
    fixture.cluster.simulation.sleep(Duration::from_secs(1)).await;
    files
}

async fn delete_remotely(fixture: &Fixture, waits_for_purge: bool) {
    fixture.cluster.wait_for_replication().await;
    fixture.create_client(MUNICH).remove_file(Inode::ROOT, b"log").await.unwrap();
    fixture.cluster.wait_for_replication().await;
    if waits_for_purge {
        fixture.cluster.simulation.sleep(Duration::from_secs(40)).await;
        assert_eq!(fixture.create_client(MUNICH).get_statistics().await.unwrap().tombstone_count, 0);
    }
}

pub async fn append_and_sync(file: &File, data: &str) {
    file.append(data.as_bytes()).await.unwrap();
    file.sync().await.unwrap();
}

#[test]
fn a_file_does_not_return_under_a_link_that_its_site_has_removed() {
    run_test(1, async |fixture| {
        let [local, remote] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        let [file, _] = open_writers(&fixture, b"0").await;
        local.create_link(local.resolve_path(b"log").await.unwrap(), Inode::ROOT, b"public").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
        remote.remove_file(Inode::ROOT, b"log").await.unwrap();
        fixture.sleep(Duration::from_secs(1)).await;
        local.remove_file(Inode::ROOT, b"public").await.unwrap();
        fixture.cluster.simulation.heal_network();
        fixture.cluster.wait_for_replication().await;
        append_and_sync(&file, "1").await;
        assert_eq!(fixture.read_converged_files("").await, [("log".into(), "01".into())]);
    });
}

#[test]
fn writers_of_one_site_bring_back_one_file() {
    for seed in 0..8 {
        run_test(seed, async |fixture| {
            let content = generate_content(100_000);
            let files = open_writers(&fixture, &content).await;
            delete_remotely(&fixture, seed % 2 == 1).await;
            for _ in 0..2 {
                join_all(files.iter().zip(["a", "b"]).map(|(file, data)| append_and_sync(file, data))).await;
            }
            let [(name, saved)] = &fixture.read_converged_files("").await[..] else { panic!("expected one file") };
            let mut appended = saved.strip_prefix(&content[..]).unwrap().to_vec();
            appended.chunks_mut(2).for_each(<[u8]>::sort);
            assert_eq!((name.as_str(), &appended[..]), ("log", &b"abab"[..]));
        });
    }
}

#[test]
fn a_writer_follows_repeated_revivals_and_a_rename() {
    run_test(1, async |fixture| {
        let [first, second] = open_writers(&fixture, b"0").await;
        for data in ["1", "2"] {
            delete_remotely(&fixture, false).await;
            append_and_sync(&first, data).await;
            fixture.cluster.simulation.sleep(Duration::from_secs(40)).await;
        }
        rename_path(&fixture.create_client(AUSTIN), "log", "moved").await;
        append_and_sync(&second, "3").await;
        assert_eq!(fixture.read_converged_files("").await, [("moved".into(), "0123".into())]);
    });
}

#[test]
fn a_revival_keeps_what_another_writer_had_saved() {
    for waits_for_purge in [false, true] {
        run_test(2, async |fixture| {
            let [first, second] = open_writers(&fixture, b"0").await;
            append_and_sync(&second, "1").await;
            delete_remotely(&fixture, waits_for_purge).await;
            append_and_sync(&first, "2").await;
            append_and_sync(&second, "3").await;
            let files = fixture.read_converged_files("").await;
            assert_eq!(files.iter().map(|(_, content)| content).collect::<Vec<_>>(), ["0123"]);
        });
    }
}

#[test]
fn writers_stay_together_when_a_third_site_revives_the_old_inode() {
    run_on_sites(3, async |sites| {
        let fixture = Fixture { cluster: sites.cluster.clone() };
        let ([first, second], third_site) = (open_writers(&fixture, b"0").await, SiteId(2));
        let old_inode = first.get_known_attributes().inode;
        fixture.cluster.wait_for_replication().await;
        [AUSTIN, MUNICH].into_iter().for_each(|site| sites.simulation.cut_link(site, third_site));
        fixture.create_client(third_site).write_file(b"log", b"remote").await.unwrap();
        fixture.create_client(MUNICH).remove_file(Inode::ROOT, b"log").await.unwrap();
        sites.simulation.sleep(Duration::from_secs(5)).await;
        append_and_sync(&first, "1").await;
        sites.simulation.heal_network();
        fixture.cluster.wait_for_replication().await;
        append_and_sync(&second, "2").await;
        let late = fixture.create_client(AUSTIN).open_file(old_inode, OpenOptions::WRITE).await.unwrap();
        append_and_sync(&late, "!").await;
        let files = fixture.read_converged_files("").await;
        assert_eq!(files.iter().map(|(_, content)| content).collect::<Vec<_>>(), ["012", "remote!"]);
    });
}

#[test]
fn a_lock_excludes_old_and_new_handles_of_a_revived_file() {
    run_test(3, async |fixture| {
        let [holder, old] = open_writers(&fixture, b"0").await;
        holder.try_lock(LOCK).await.unwrap();
        delete_remotely(&fixture, true).await;
        append_and_sync(&holder, "1").await;
        let new = open_writer(&fixture).await;
        for file in [&old, &new] {
            assert_eq!(file.try_lock(LOCK).await, Err(Error::Locked));
            assert!(file.find_conflicting_lock(LOCK).await.unwrap().is_some());
        }
        holder.release_locks().await.unwrap();
        old.try_lock(LOCK).await.unwrap();
        assert_eq!(read_whole_file(&old).await, "01");
        assert_eq!(holder.try_lock(LOCK).await, Err(Error::Locked));
        assert_eq!(new.try_lock(LOCK).await, Err(Error::Locked));
    });
}

#[test]
fn the_suffix_of_a_revived_file_has_its_own_inode_number() {
    run_test(4, async |fixture| {
        let ([first, second], client) = (open_writers(&fixture, b"0").await, fixture.create_client(AUSTIN));
        delete_remotely(&fixture, false).await;
        client.write_file(b"log", b"other").await.unwrap();
        append_and_sync(&first, "1").await;
        append_and_sync(&second, "2").await;
        let [_, (name, content)] = &fixture.read_converged_files("").await[..] else { panic!("expected two files") };
        let inode = client.resolve_path(name.as_bytes()).await.unwrap();
        assert_eq!(pandofs_crdt::format_conflict_name(b"log", "austin", inode, 1), name);
        assert_eq!(content, "012");
    });
}

#[test]
fn a_revival_with_an_unknown_outcome_is_not_repeated() {
    for step in 0..16 {
        run_test(5, async |fixture| {
            let ([file, _], cluster) = (open_writers(&fixture, b"0").await, &fixture.cluster);
            let start = cluster.simulation.get_time();
            append_and_sync(&file, "1").await;
            let commit_time = cluster.simulation.get_time() - start;
            delete_remotely(&fixture, false).await;
            file.append(b"2").await.unwrap();
            let nodes = [0, 1, 2].map(|index| cluster.get_process(NodeId { site: AUSTIN, index }));
            let pause_nodes = async {
                cluster.simulation.sleep(commit_time * step / 4).await;
                nodes.iter().for_each(|node| node.pause());
            };
            let _ = futures_util::future::join(file.sync(), pause_nodes).await;
            nodes.iter().for_each(|node| node.resume());
            cluster.simulation.sleep(Duration::from_secs(5)).await;
            file.close().await.unwrap();
            assert_eq!(fixture.read_converged_files("").await, [("log".into(), "012".into())], "step {step}");
        });
    }
}

#[test]
fn a_delegation_follows_a_revival() {
    run_test(6, async |fixture| {
        let [holder, _] = open_writers(&fixture, b"0").await;
        delete_remotely(&fixture, false).await;
        append_and_sync(&holder, "1").await;
        holder.write_at(2, b"2").await.unwrap();
        append_and_sync(&open_writer(&fixture).await, "3").await;
        holder.close().await.unwrap();
        assert_eq!(fixture.read_converged_files("").await, [("log".into(), "0123".into())]);
    });
}
