//! Open files against changes from another site.

use bytes::Bytes;
use pandofs_client::{Inode, OpenOptions};

use crate::fixture::{AUSTIN, MUNICH, generate_content, open_path, read_whole_file, rename_path, run_test};
use crate::revival::{LOCK, append_and_sync};

pub fn sort_contents(files: Vec<(String, Bytes)>) -> Vec<Bytes> {
    let mut contents: Vec<_> = files.into_iter().map(|(_, content)| content).collect();
    contents.sort();
    contents
}

#[test]
fn a_writer_never_blends_in_a_remote_version() {
    run_test(1, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        austin.write_file(b"f", b"aaaa").await.unwrap();
        let file = open_path(&austin, "f", OpenOptions::READ_WRITE).await;
        fixture.cluster.wait_for_replication().await;
        munich.write_file(b"f", b"mmmmmm").await.unwrap();
        fixture.cluster.wait_for_replication().await;

        assert_eq!(austin.lookup(Inode::ROOT, b"f").await.unwrap().size, 6);
        assert_eq!(austin.read_file(b"f").await.unwrap(), "mmmmmm");
        assert_eq!(file.get_attributes().await.unwrap().size, 4);
        file.write_at(0, b"A").await.unwrap();
        assert_eq!(read_whole_file(&file).await, "Aaaa");
        file.close().await.unwrap();
        assert_eq!(sort_contents(fixture.read_converged_files("").await), ["Aaaa", "mmmmmm"]);
    });
}

#[test]
fn a_writer_extends_its_line_after_losing_a_conflict() {
    run_test(2, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        austin.write_file(b"f", b"").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
        let file = open_path(&austin, "f", OpenOptions::WRITE).await;
        file.write_at(0, b"a1").await.unwrap();
        file.sync().await.unwrap();
        munich.write_file(b"f", b"mmmmmm").await.unwrap();
        fixture.cluster.simulation.heal_network();
        fixture.cluster.wait_for_replication().await;

        // A version of this site on the other line is as concurrent as the remote one.
        let other_file = open_path(&fixture.create_client(AUSTIN), "f", OpenOptions::WRITE).await;
        other_file.append(b"!").await.unwrap();
        other_file.close().await.unwrap();
        assert_eq!(austin.read_file(b"f").await.unwrap(), "mmmmmm!");

        file.write_at(2, b"a2").await.unwrap();
        file.close().await.unwrap();
        assert_eq!(sort_contents(fixture.read_converged_files("").await), ["a1a2", "mmmmmm!"]);
    });
}

#[test]
fn a_remote_move_of_an_ancestor_causes_no_conflict() {
    run_test(3, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        austin.create_directories(b"p", 0o755).await.unwrap();
        austin.write_file(b"p/f", b"1").await.unwrap();
        let file = open_path(&austin, "p/f", OpenOptions::WRITE).await;
        fixture.cluster.wait_for_replication().await;
        rename_path(&munich, "p", "q").await;
        fixture.cluster.wait_for_replication().await;
        file.append(b"2").await.unwrap();
        file.close().await.unwrap();
        assert_eq!(fixture.read_converged_files("q").await, [("f".to_string(), "12".into())]);
    });
}

#[test]
fn a_remotely_deleted_file_returns_with_its_ancestors() {
    run_test(4, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let mut expected = generate_content(2 << 20);
        let inner = austin.create_directories(b"d/s", 0o750).await.unwrap();
        let old_inode = austin.create_file(inner, b"f", 0o640, &expected).await.unwrap().inode;
        let file = austin.open_file(old_inode, OpenOptions::WRITE).await.unwrap();
        fixture.cluster.wait_for_replication().await;
        munich.remove_file(inner, b"f").await.unwrap();
        munich.remove_directory(munich.resolve_path(b"d").await.unwrap(), b"s").await.unwrap();
        munich.remove_directory(Inode::ROOT, b"d").await.unwrap();
        fixture.cluster.wait_for_replication().await;

        for suffix in [b"1", b"2"] {
            file.append(suffix).await.unwrap();
            file.sync().await.unwrap();
            expected.extend(suffix);
        }
        assert_eq!(file.get_attributes().await.unwrap().link_count, 1);
        file.close().await.unwrap();

        assert!(fixture.read_converged_files("d/s").await == [("f".to_string(), expected.into())]);
        let (parent, name) = munich.resolve_parent(b"d/s/f").await.unwrap();
        let revived = munich.lookup(parent, name).await.unwrap();
        assert_ne!(revived.inode, old_inode);
        assert_eq!((revived.mode, munich.get_attributes(parent).await.unwrap().mode), (0o640, 0o750));
    });
}

#[test]
fn a_remotely_replaced_file_returns_under_a_conflict_name() {
    run_test(5, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        austin.write_file(b"f", b"a").await.unwrap();
        let file = open_path(&austin, "f", OpenOptions::WRITE).await;
        fixture.cluster.wait_for_replication().await;
        munich.write_file(b"tmp", b"m").await.unwrap();
        rename_path(&munich, "tmp", "f").await;
        fixture.cluster.wait_for_replication().await;
        file.append(b"2").await.unwrap();
        file.close().await.unwrap();

        let files = fixture.read_converged_files("").await;
        assert_eq!(files[0], ("f".to_string(), "m".into()));
        assert!(files[1].0.starts_with("f.conflict-austin-"), "{files:?}");
        assert_eq!(sort_contents(files), ["a2", "m"]);
    });
}

#[test]
fn a_revived_file_keeps_its_extended_attributes() {
    run_test(41, async |fixture| {
        let (writer, remover) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let file = writer.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
        let inode = file.get_known_attributes().inode;
        writer.set_xattr(inode, b"user.tag", "signed".into(), pandofs_client::XattrMode::Create).await.unwrap();
        fixture.cluster.wait_for_replication().await;
        remover.remove_file(Inode::ROOT, b"f").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        file.append(b"late").await.unwrap();
        file.close().await.unwrap();
        let revived = writer.resolve_path(b"f").await.unwrap();
        assert_ne!(revived, inode);
        assert_eq!(writer.get_xattr(revived, b"user.tag").await.unwrap(), "signed");
    });
}

#[test]
fn the_writers_of_a_site_stay_on_one_version_when_a_lock_holder_keeps_an_unread_one() {
    for (is_append_first, kept_content) in [(false, "munich"), (true, "munich+")] {
        run_test(7, async |fixture| {
            let client = fixture.create_client(AUSTIN);
            client.write_file(b"f", b"old").await.unwrap();
            let editor = open_path(&client, "f", OpenOptions::READ_WRITE).await;
            read_whole_file(&editor).await;
            fixture.cluster.wait_for_replication().await;
            fixture.create_client(MUNICH).write_file(b"f", b"munich").await.unwrap();
            fixture.cluster.wait_for_replication().await;
            let appender = open_path(&fixture.create_client(AUSTIN), "f", OpenOptions::WRITE).await;
            editor.try_lock(LOCK).await.unwrap();
            for is_append in [is_append_first, !is_append_first] {
                if is_append { appender.append(b"+").await } else { editor.write_at(0, b"E").await }.unwrap();
            }
            for file in if is_append_first { [&appender, &editor] } else { [&editor, &appender] } {
                file.sync().await.unwrap();
            }
            append_and_sync(&appender, "a").await;
            append_and_sync(&editor, "e").await;
            assert_eq!(sort_contents(fixture.read_converged_files("").await), ["Eunich+ae", kept_content]);
        });
    }
}
