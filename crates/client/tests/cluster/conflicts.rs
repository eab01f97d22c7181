//! The list of conflicts.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_client::{AttributeChanges, Credentials, Inode};

use crate::sites::{P, Q, describe_conflicts, run_on_sites};

#[test]
fn discarded_moves_are_listed_after_collection_and_until_the_object_moves() {
    run_on_sites(2, async |sites| {
        sites.run_script(P, "mkdir a; mkdir b; mkdir d; create f 1; create same 2").await;
        sites.isolate_sites().await;
        sites.run_script(P, "mv a b/a; mv d d0; mv d0 d1; mv f f1; mv same both").await;
        sites.run_script(Q, "mv b a/b; mv d d2; mv f f2; mv same both").await;
        sites.merge_sites().await;
        assert_eq!(sites.list_conflicts().await, ["MoveUndone b q b/a/b", "RenameLost d2 p d1", "RenameLost f2 p f1"]);

        // The tombstone of `a` is purged only after a pin has covered the undone move.
        sites.run_script(P, "rm b/a").await;
        sites.simulation.sleep(Duration::from_secs(60)).await;
        assert_eq!(sites.get_client(P).get_statistics().await.unwrap().tombstone_count, 0);
        assert_eq!(sites.list_conflicts().await, ["MoveUndone b q -", "RenameLost d2 p d1", "RenameLost f2 p f1"]);

        sites.run_script(Q, "mv b c; rm d2; mv f2 f1").await;
        sites.merge_sites().await;
        assert_eq!(sites.list_conflicts().await, [""; 0]);
    });
}

#[test]
fn a_user_sees_the_conflicts_of_a_subtree_that_they_may_list() {
    run_on_sites(2, async |sites| {
        let root = sites.get_client(P);
        let public = root.create_directories(b"public", 0o755).await.unwrap();
        let private = root.create_directories(b"private", 0o750).await.unwrap();
        root.create_directories(b"unlisted", 0o711).await.unwrap();
        root.set_attributes(private, AttributeChanges { gid: Some(7), ..Default::default() }).await.unwrap();
        sites.run_script(P, "mkdir private/open; create x 1").await;
        sites.isolate_sites().await;
        for (site, target) in [(P, "private/secret"), (Q, "y")] {
            let script = format!("create public/f 1; create private/open/f 1; create unlisted/f 1; mv x {target}");
            sites.run_script(site, &script).await;
        }
        sites.merge_sites().await;

        assert_eq!(sites.list_conflicts().await.len(), 5);
        let public_clash = "NameClash public/f.conflict-p p public/f";
        assert_eq!(describe_conflicts(root, public).await, [public_clash]);
        let user = root.with_credentials(Credentials::new(5, 5, Vec::new()));
        assert_eq!(
            describe_conflicts(&user, Inode::ROOT).await,
            [public_clash, "RenameLost y p -", "AccessRace y q -"]
        );
        assert_eq!(describe_conflicts(&user, private).await, [""; 0]);
        let member = root.with_credentials(Credentials::new(5, 5, vec![7]));
        let expected = ["NameClash private/open/f.conflict-p p private/open/f", "RenameLost y p private/secret"];
        assert_eq!(describe_conflicts(&member, private).await, expected);
    });
}

#[test]
fn a_list_of_several_pages_is_complete() {
    const FILE_COUNT: usize = 4500;
    run_on_sites(2, async |sites| {
        sites.isolate_sites().await;
        for client in [P, Q].map(|site| sites.get_client(site)) {
            let create =
                async |index: usize| client.create_file(Inode::ROOT, index.to_string().as_bytes(), 0, b"").await;
            assert!(join_all((0..FILE_COUNT).map(create)).await.iter().all(Result::is_ok));
        }
        sites.simulation.heal_network();
        sites.cluster.wait_for_replication().await;
        sites.simulation.sleep(Duration::from_secs(5)).await;
        assert_eq!(sites.list_conflicts().await.len(), FILE_COUNT);
    });
}

#[test]
fn the_log_of_discarded_moves_is_bounded() {
    const SLOT_COUNT: usize = 16_384;
    run_on_sites(2, async |sites| {
        // The directory never has enough entries to split, so all files have one home shard.
        sites.run_script(P, "mkdir source; mkdir target").await;
        for batch in Vec::from_iter(0..SLOT_COUNT + 100).chunks(2000) {
            let run_batch = async |site, format_script: fn(usize) -> String| {
                join_all(batch.iter().map(async |&index| sites.run_script(site, &format_script(index)).await)).await
            };
            run_batch(P, |index| format!("create source/{index} 1")).await;
            sites.isolate_sites().await;
            run_batch(P, |index| format!("mv source/{index} target/p{index}")).await;
            run_batch(Q, |index| format!("mv source/{index} target/q{index}")).await;
            sites.simulation.heal_network();
            sites.cluster.wait_for_replication().await;
        }
        assert_eq!(describe_conflicts(sites.get_client(P), Inode::ROOT).await.len(), SLOT_COUNT);
        assert!(pandofs_fsck::check_cluster(&sites.cluster.administrator).await.is_clean());
    });
}
