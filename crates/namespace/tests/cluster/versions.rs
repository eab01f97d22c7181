//! Commits of content that race with other writers, and the list of conflicts.

use pandofs_crdt::testing::mask_suffix_ids;
use pandofs_protocol::{
    AccessLevel, AccessMask, Acquire, Acquisition, BranchTip, BufferId, Call, ConflictKind, FileLocation,
    FileReference, Inode, Refusal, Reply, VersionId,
};
use pandofs_runtime_sim::Simulation;

use crate::session::{Session, decode_content, to_bytes, to_text};
use crate::tree::read_common_tree;
use crate::{isolate_sites, merge_sites, start_cluster};

const ROOT: Inode = Inode::ROOT;

async fn get_version(session: &Session, inode: Inode) -> VersionId {
    session.open_file(inode).await.unwrap().content.version
}

async fn commit_version(session: &Session, inode: Inode, base: VersionId, text: &str) -> VersionId {
    session.commit(inode, base, text).await.unwrap().version.unwrap()
}

/// The tip of the branch of `base`, and the visible content.
async fn find_tip(session: &Session, inode: Inode, base: VersionId) -> (BranchTip, String) {
    let (file, level, mask) = (
        FileReference { inode, buffer: BufferId(0), opened_at: u64::MAX, base: Some(base) },
        AccessLevel::Committed,
        AccessMask::READ,
    );
    let request = Acquire {
        file,
        level,
        ticket: 1,
        mask,
        is_open: true,
        may_queue: true,
        has_reader: false,
        epoch: None,
        lease_holder: None,
        lock_holder: None,
    };
    let Ok(Reply::Acquisition(Acquisition::Granted(grant))) = session.call(Call::Acquire(request)).await else {
        panic!("{request:?} was not granted")
    };
    (grant.tip, decode_content(&grant.visible.unwrap().content.manifest))
}

#[test]
fn commit_is_stale_after_a_local_write_and_concurrent_after_a_remote_one() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let inode = local.create_file(ROOT, "f", "zero").await.unwrap();
        let first = get_version(&local, inode).await;
        let base = commit_version(&local, inode, first, "one").await;
        assert_eq!(local.commit(inode, first, "lost").await, Err(Refusal::Fenced));
        assert_eq!(find_tip(&local, inode, first).await, (BranchTip::Visible, "one".into()));

        merge_sites(&cluster).await;
        remote.write_file(inode, "remote").await.unwrap();
        merge_sites(&cluster).await;
        assert_eq!(find_tip(&local, inode, base).await, (BranchTip::Base { is_overwritten: true }, "remote".into()));
        let base = commit_version(&local, inode, base, "two").await;
        commit_version(&local, inode, base, "three").await;

        merge_sites(&cluster).await;
        let tree = read_common_tree(&cluster).await;
        let files = Vec::from_iter(
            tree.iter()
                .filter_map(|(path, node)| Some(format!("{}={}", mask_suffix_ids(path), node.content.as_ref()?))),
        );
        assert_eq!(files, ["f=three", "f.conflict-q=remote"]);
    });
}

#[test]
fn commit_to_a_deleted_file_tells_who_deleted_it_and_where_it_was() {
    Simulation::run(2, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let parent = local.make_directory(ROOT, "d").await.unwrap();
        let inode = local.create_file(parent, "f", "zero").await.unwrap();
        let base = get_version(&local, inode).await;
        local.remove(parent, "f", false).await.unwrap();
        local.remove(ROOT, "d", true).await.unwrap();
        merge_sites(&cluster).await;
        for (session, is_local_unlink) in [(&local, true), (&remote, false)] {
            let expected = FileLocation { inode, parent, name: to_bytes("f"), is_deleted: true, is_local_unlink };
            let location = session.call(Call::LocateFile { inode, opened_at: u64::MAX, base: Some(base) }).await;
            assert_eq!(location, Ok(Reply::Location(expected.clone())));
            match session.commit(inode, base, "one").await {
                Ok(attributes) => assert!(is_local_unlink && attributes.link_count == 0),
                outcome => assert_eq!((outcome, is_local_unlink), (Err(Refusal::Deleted(expected)), false)),
            }
            assert_eq!(session.set_mode(inode, 0o600).await.unwrap().link_count, 0);
            assert_eq!(session.get_attributes(parent).await.unwrap().link_count, 0);
            let Ok(Reply::Path(path)) = session.call(Call::GetPath { directory: parent }).await else { panic!() };
            assert_eq!(
                Vec::from_iter(path.iter().map(|each| (each.inode, to_text(&each.name)))),
                [(parent, "d".into())]
            );
        }
    });
}

#[test]
fn every_kind_of_conflict_is_listed_with_its_visible_path() {
    Simulation::run(3, async |simulation| {
        let cluster = start_cluster(simulation, 3, 4000).await;
        let [first, second] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let (a, b) = (first.make_directory(ROOT, "a").await.unwrap(), first.make_directory(ROOT, "b").await.unwrap());
        let (old, file) =
            (first.make_directory(ROOT, "d").await.unwrap(), first.create_file(a, "f", "").await.unwrap());
        let edited = first.create_file(old, "edited", "").await.unwrap();
        merge_sites(&cluster).await;
        isolate_sites(simulation);
        first.rename((ROOT, "a"), (b, "a")).await.unwrap();
        first.write_file(file, "one").await.unwrap();
        first.write_file(edited, "one").await.unwrap();
        second.rename((ROOT, "b"), (a, "b")).await.unwrap();
        second.write_file(file, "two").await.unwrap();
        second.remove(old, "edited", false).await.unwrap();
        second.remove(ROOT, "d", true).await.unwrap();
        second.make_directory_with_mode(ROOT, "d", 0o700).await.unwrap();
        merge_sites(&cluster).await;
        read_common_tree(&cluster).await;

        let mut actual = Vec::from_iter(
            first.list_conflicts().await.iter().map(|each| (each.kind, mask_suffix_ids(&to_text(&each.path)))),
        );
        actual.sort();
        let expected = [
            (ConflictKind::NameClash, "d.conflict-p"),
            (ConflictKind::ConcurrentWrite, "b/a/f.conflict-p"),
            (ConflictKind::Revived, "d.conflict-p"),
            (ConflictKind::Revived, "d.conflict-p/edited"),
            (ConflictKind::MoveUndone, "b"),
        ];
        assert_eq!(actual, expected.map(|(kind, path)| (kind, path.to_string())));
    });
}
