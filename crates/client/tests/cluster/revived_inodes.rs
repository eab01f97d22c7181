//! A revived file and its old inode are separate files once a third site's rename has made that visible again.

use std::time::Duration;

use pandofs_client::{Client, Error, File, Inode, OpenOptions};
use pandofs_fsck::check_cluster;
use pandofs_server::NodeOptions;
use pandofs_transport::SiteId;

use crate::fixture::{AUSTIN, Fixture, MUNICH, open_path, read_whole_file, rename_path, run_test_with_sites};
use crate::revival::{LOCK, append_and_sync};

const SYDNEY: SiteId = SiteId(2);

/// `test` gets the handle that has revived `log`, and an idle one with `options`, each with its client. The old inode is `old`.
fn run_with_old_inode(options: OpenOptions, test: impl AsyncFnOnce(&Fixture, [(Client, File); 2])) {
    run_test_with_sites(1, &["austin", "munich", "sydney"], NodeOptions::default(), async |fixture| {
        let (first, second) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        first.write_file(b"log", b"0").await.unwrap();
        let (writer, idle) =
            (open_path(&first, "log", OpenOptions::WRITE).await, open_path(&second, "log", options).await);
        fixture.cluster.wait_for_replication().await;
        [AUSTIN, MUNICH].into_iter().for_each(|site| fixture.cluster.simulation.cut_link(site, SYDNEY));
        rename_path(&fixture.create_client(SYDNEY), "log", "old").await;
        fixture.create_client(MUNICH).remove_file(Inode::ROOT, b"log").await.unwrap();
        fixture.sleep(Duration::from_secs(5)).await;
        append_and_sync(&writer, "1").await;
        fixture.cluster.simulation.heal_network();
        fixture.cluster.wait_for_replication().await;
        test(&fixture, [(first, writer), (second, idle)]).await;
        fixture.sleep(Duration::from_secs(20)).await;
        let report = check_cluster(&fixture.cluster.administrator).await;
        assert!(report.is_clean(), "{report:#?}");
    });
}

#[test]
fn new_handles_of_the_old_inode_do_not_reach_the_revived_file() {
    run_with_old_inode(OpenOptions::READ, async |fixture, [(first, writer), (second, reader)]| {
        for client in [first, second] {
            append_and_sync(&open_path(&client, "old", OpenOptions::WRITE).await, "x").await;
        }
        append_and_sync(&writer, "2").await;
        reader.get_attributes().await.unwrap();
        assert_eq!(read_whole_file(&reader).await, "012");
        assert_eq!(
            fixture.read_converged_files("").await,
            [("log".into(), "012".into()), ("old".into(), "0xx".into())]
        );
    });
}

#[test]
fn a_local_unlink_of_the_old_inode_does_not_affect_the_revived_file() {
    run_with_old_inode(OpenOptions::WRITE, async |fixture, [(client, writer), _]| {
        let scratch = open_path(&client, "old", OpenOptions::WRITE).await;
        client.remove_file(Inode::ROOT, b"old").await.unwrap();
        append_and_sync(&scratch, "x").await;
        append_and_sync(&writer, "2").await;
        assert_eq!(fixture.read_converged_files("").await, [("log".into(), "012".into())]);
    });
}

#[test]
fn each_handle_follows_the_first_revival_after_its_open() {
    run_with_old_inode(OpenOptions::READ, async |fixture, [(client, _), (_, reader)]| {
        let late = open_path(&client, "old", OpenOptions::WRITE).await;
        fixture.create_client(MUNICH).remove_file(Inode::ROOT, b"old").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        append_and_sync(&late, "x").await;
        reader.get_attributes().await.unwrap();
        assert_eq!(read_whole_file(&reader).await, "01");
        assert_eq!(fixture.read_converged_files("").await, [("log".into(), "01".into()), ("old".into(), "0x".into())]);
        client.remove_file(Inode::ROOT, b"old").await.unwrap();
    });
}

#[test]
fn the_two_files_have_separate_locks() {
    run_with_old_inode(OpenOptions::READ, async |fixture, [(_, writer), (_, reader)]| {
        writer.try_lock(LOCK).await.unwrap();
        assert_eq!(reader.try_lock(LOCK).await, Err(Error::Locked));
        open_path(&fixture.create_client(AUSTIN), "old", OpenOptions::READ).await.try_lock(LOCK).await.unwrap();
    });
}
