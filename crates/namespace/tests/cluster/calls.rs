//! The POSIX results of calls at one site, and the refusal of bad input.

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_protocol::cache::LeasedValue;
use pandofs_protocol::{
    AccessMask, Call, Create, Error, FileKind, FileTime, Inode, NewContent, NewFile, Rename, Reply, Request, Response,
    TimeUpdate, XattrMode,
};
use pandofs_runtime_sim::Simulation;
use pandofs_server::SimulatedCluster;
use pandofs_transport::ShardId;

use crate::session::{Session, create_content, create_file_call, create_rename, to_bytes};
use crate::start_cluster;
use crate::tree::read_tree;

const ROOT: Inode = Inode::ROOT;

fn run_test(test: impl AsyncFnOnce(&SimulatedCluster, Session)) {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 1, 4000).await;
        test(&cluster, Session::open(&cluster, 0)).await;
    });
}

#[test]
fn calls_on_names_give_posix_errors() {
    run_test(async |_, root| {
        let (full, file) =
            (root.make_directory(ROOT, "full").await.unwrap(), root.create_file(ROOT, "f", "").await.unwrap());
        let child = root.make_directory(full, "child").await.unwrap();
        root.make_directory(ROOT, "empty").await.unwrap();
        assert_eq!(root.make_directory(ROOT, "f").await, Err(Error::AlreadyExists));
        assert_eq!(root.create_file(file, "x", "").await, Err(Error::NotDirectory));
        assert_eq!(root.remove(ROOT, "full", true).await, Err(Error::NotEmpty));
        assert_eq!(root.remove(ROOT, "full", false).await, Err(Error::IsDirectory));
        assert_eq!(root.remove(ROOT, "f", true).await, Err(Error::NotDirectory));
        assert_eq!(root.link(full, ROOT, "x").await, Err(Error::NotPermitted));
        assert_eq!(root.rename((ROOT, "x"), (ROOT, "y")).await, Err(Error::NotFound));
        assert_eq!(root.rename((ROOT, "f"), (ROOT, "empty")).await, Err(Error::IsDirectory));
        assert_eq!(root.rename((ROOT, "empty"), (ROOT, "f")).await, Err(Error::NotDirectory));
        assert_eq!(root.rename((ROOT, "empty"), (ROOT, "full")).await, Err(Error::NotEmpty));
        assert_eq!(root.rename((ROOT, "full"), (child, "x")).await, Err(Error::MoveIntoDescendant));
        assert_eq!(root.rename((ROOT, "full"), (full, "x")).await, Err(Error::MoveIntoDescendant));

        assert_eq!(root.link(file, child, "g").await.unwrap().link_count, 2);
        let no_replace = Rename { no_replace: true, ..create_rename((ROOT, "f"), (child, "g")) };
        assert_eq!(root.call(Call::Rename(no_replace)).await, Err(Error::AlreadyExists));
        root.rename((ROOT, "f"), (child, "g")).await.unwrap();
        root.rename((ROOT, "full"), (ROOT, "empty")).await.unwrap();
        assert_eq!(Vec::from_iter(read_tree(&root).await.keys()), ["", "empty", "empty/child", "empty/child/g", "f"]);
    });
}

#[test]
fn creation_sets_attributes_and_the_parent_mtime() {
    run_test(async |_, root| {
        let before = root.get_attributes(ROOT).await.unwrap();
        assert_eq!((before.uid, before.mode, before.link_count), (0, 0o1777, 2));
        let mtime = FileTime { seconds: -5, nanoseconds: 7 };
        let content = NewContent { mtime: TimeUpdate::At(mtime), ..create_content("abc") };
        let create =
            Create { open_existing: Some(AccessMask::READ), ..create_file_call(ROOT, "f", NewFile::Regular(content)) };
        let (created, opened) = (root.create(create.clone()).await.unwrap(), root.create(create).await.unwrap());
        assert_eq!((created.is_created, opened.is_created), (true, false));
        assert_eq!(created.attributes, opened.attributes);
        assert_eq!((opened.attributes.size, opened.attributes.mtime), (3, mtime));
        assert_eq!(root.get_attributes(ROOT).await.unwrap().mtime, created.attributes.ctime);

        let link =
            root.create(create_file_call(ROOT, "l", NewFile::Symlink { target: to_bytes("../f") })).await.unwrap();
        assert_eq!((link.attributes.mode, link.attributes.size, &link.content.manifest[..]), (0o777, 4, &b"../f"[..]));
        let device = NewFile::Special { kind: FileKind::BlockDevice, device: 258 };
        assert_eq!(root.create(create_file_call(ROOT, "b", device)).await.unwrap().attributes.device, 258);
    });
}

#[test]
fn a_token_is_valid_for_one_inode() {
    run_test(async |cluster, root| {
        let user = Session::open_as(cluster, 0, 10, false);
        let (first, second) =
            (root.create_file(ROOT, "a", "").await.unwrap(), root.create_file(ROOT, "b", "").await.unwrap());
        let lookup = user.create_request(Call::Lookup { parent: ROOT, name: to_bytes("a") });
        let response = user.send_unchanged_request(user.get_shard(&lookup.call), &lookup).await;
        let Response::WithTokens(_, tokens) = response else { panic!("{response:?} has no token") };
        for inode in [first, second] {
            let request = Request { tokens: vec![tokens[0].1], ..user.create_request(Call::ListXattrs { inode }) };
            let expected = if inode == first {
                Response::Reply(Reply::XattrNames(Vec::new()))
            } else {
                Response::MissingToken(inode)
            };
            assert_eq!(user.send_unchanged_request(user.get_shard(&request.call), &request).await, expected);
        }
    });
}

#[test]
fn nodes_check_permissions() {
    run_test(async |cluster, root| {
        let [owner, mut other, squashed] = [10, 11, 0].map(|uid| Session::open_as(cluster, 0, uid, false));
        let (directory, file) =
            (owner.make_directory(ROOT, "d").await.unwrap(), owner.create_file(ROOT, "f", "").await.unwrap());
        assert_eq!(other.remove(ROOT, "f", false).await, Err(Error::NotPermitted));
        assert_eq!(other.rename((ROOT, "d"), (ROOT, "e")).await, Err(Error::NotPermitted));
        assert_eq!(other.create_file(directory, "x", "").await, Err(Error::AccessDenied));
        assert_eq!(squashed.create_file(directory, "x", "").await, Err(Error::AccessDenied));

        owner.set_mode(directory, 0o2770).await.unwrap();
        assert_eq!(other.list_directory(directory).await, Err(Error::AccessDenied));
        other.credentials.groups.push(10);
        let inherited = other.create_file(directory, "x", "").await.unwrap();
        assert_eq!(root.get_attributes(inherited).await.unwrap().gid, 10);

        owner.set_mode(file, 0o6777).await.unwrap();
        assert!(matches!(other.write_file(file, "x").await, Ok(each) if each.mode == 0o777));
        owner.set_mode(file, 0o600).await.unwrap();
        assert_eq!(other.open_file(file).await, Err(Error::AccessDenied));
        let lookup = Call::Lookup { parent: ROOT, name: to_bytes("f") };
        assert!(matches!(other.call(lookup.clone()).await, Ok(Reply::Entry(entry)) if entry.attributes.is_some()));
        let open = Call::Open { inode: file, mask: AccessMask::READ, is_open: false };
        for call in [lookup, open, Call::GetAttributes { inode: file, combine_partitions: false }] {
            for (session, may_read) in [(&owner, true), (&other, false)] {
                let has_content = session.lease_values(call.clone()).await.into_iter().find_map(|value| match value {
                    LeasedValue::Inode { content, .. } => Some(content.is_some()),
                    _ => None,
                });
                assert_eq!(has_content, Some(may_read), "{call:?}");
            }
        }
    });
}

#[test]
fn extended_attributes_follow_their_flags_and_limits() {
    run_test(async |_, root| {
        for inode in [ROOT, root.create_file(ROOT, "f", "").await.unwrap()] {
            let set = async |name, byte_count, mode| {
                root.call(Call::SetXattr { inode, name: to_bytes(name), value: vec![7; byte_count].into(), mode }).await
            };
            assert_eq!(set("user.a", 1, XattrMode::Replace).await, Err(Error::NoXattr));
            assert_eq!(set("user.a", 65_536, XattrMode::Create).await, Ok(Reply::Done));
            assert_eq!(set("user.a", 1, XattrMode::Create).await, Err(Error::AlreadyExists));
            assert_eq!(set("user.a", 65_537, XattrMode::Replace).await, Err(Error::XattrTooLarge));
            assert_eq!(set("user.b", 65_536, XattrMode::Create).await, Err(Error::XattrSpaceExhausted));
            assert_eq!(set("system.b", 1, XattrMode::Create).await, Err(Error::NotSupported));
            assert_eq!(set("user.b", 1, XattrMode::CreateOrReplace).await, Ok(Reply::Done));
            assert_eq!(root.call(Call::RemoveXattr { inode, name: to_bytes("user.a") }).await, Ok(Reply::Done));
            assert_eq!(root.call(Call::ListXattrs { inode }).await, Ok(Reply::XattrNames(vec![to_bytes("user.b")])));
            assert_eq!(
                root.call(Call::GetXattr { inode, name: to_bytes("user.b") }).await,
                Ok(Reply::Xattr(vec![7].into()))
            );
        }
    });
}

#[test]
fn bad_input_is_refused() {
    run_test(async |_, root| {
        for name in ["", ".", "..", "a/b", "a\0b"] {
            assert_eq!(root.create_file(ROOT, name, "").await, Err(Error::InvalidName));
        }
        assert_eq!(root.make_directory(ROOT, &"x".repeat(256)).await, Err(Error::NameTooLong));
        let content = NewContent { manifest: vec![0xFF; 9].into(), ..NewContent::EMPTY };
        assert_eq!(
            root.create(create_file_call(ROOT, "f", NewFile::Regular(content))).await,
            Err(Error::InvalidManifest)
        );
        let special = NewFile::Special { kind: FileKind::Directory, device: 0 };
        assert_eq!(root.create(create_file_call(ROOT, "f", special)).await, Err(Error::InvalidArgument));
        for inode in [0, 3, u64::MAX - 1, u64::MAX].map(Inode) {
            assert_eq!(root.get_attributes(inode).await, Err(Error::StaleInode));
            assert_eq!(root.set_mode(inode, 0).await, Err(Error::StaleInode));
        }
        assert_eq!(root.make_directory(Inode(u64::MAX), "d").await, Err(Error::NotFound));
        assert_eq!(root.list_directory(Inode(u64::MAX)).await, Err(Error::NotFound));
        assert_eq!(root.call(Call::Peer { shard: ShardId(1), payload: Bytes::new() }).await, Err(Error::NotPermitted));

        let request = root.create_request(Call::ListXattrs { inode: ROOT });
        assert_eq!(root.send_request(ShardId(2), &request).await, Response::Error(Error::WrongShard));
        let request = Request { protocol_version: 2, ..request };
        assert_eq!(root.send_request(ShardId(1), &request).await, Response::Error(Error::UnsupportedVersion));
        assert_eq!(read_tree(&root).await.len(), 1);
    });
}

#[test]
fn retry_gets_the_first_reply_from_a_new_leader() {
    run_test(async |cluster, root| {
        let request = root.create_request(Call::MakeDirectory { parent: ROOT, name: to_bytes("d"), mode: 0 });
        let response = root.send_request(ShardId::TOPOLOGY, &request).await;
        assert!(matches!(response, Response::Reply(_)));
        cluster.kill_node(cluster.find_leader(Default::default(), ShardId::TOPOLOGY).await.unwrap());
        assert_eq!(root.send_request(ShardId::TOPOLOGY, &request).await, response);
    });
}

#[test]
fn racing_calls_at_one_site_have_one_winner() {
    run_test(async |cluster, root| {
        let sessions = [(); 4].map(|()| Session::open(cluster, 0));
        for round in 0..10 {
            let parent = root.make_directory(ROOT, &round.to_string()).await.unwrap();
            let creations = join_all(sessions.iter().map(|session| session.create_file(parent, "lock", ""))).await;
            assert_eq!(creations.iter().flatten().count(), 1);

            let (a, b) =
                (root.make_directory(parent, "a").await.unwrap(), root.make_directory(parent, "b").await.unwrap());
            let moves =
                join(sessions[0].rename((parent, "a"), (b, "a")), sessions[1].rename((parent, "b"), (a, "b"))).await;
            assert_ne!(moves.0.is_ok(), moves.1.is_ok());

            let removed_directory = root.make_directory(parent, "c").await.unwrap();
            let results =
                join(sessions[0].remove(parent, "c", true), sessions[1].create_file(removed_directory, "f", "")).await;
            assert_ne!(results.0.is_ok(), results.1.is_ok());
        }
        read_tree(&root).await;
    });
}
