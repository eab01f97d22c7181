//! Namespace calls, redirects and listings.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{
    ChangeToken, Credentials, Error, FileKind, Inode, NameHash, NamespaceError, OpenOptions, XattrMode,
};

use crate::fixture::{AUSTIN, list_names, rename_path, run_test};

#[test]
fn calls_have_their_posix_effect() {
    run_test(1, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let inner = client.create_directories(b"a/b", 0o755).await.unwrap();
        let file = client.create_file(inner, b"f", 0o640, b"data").await.unwrap();
        assert_eq!((file.kind, file.mode, file.size, file.link_count), (FileKind::Regular, 0o640, 4, 1));
        assert_eq!(client.create_file(inner, b"f", 0o640, b"").await, Err(NamespaceError::AlreadyExists.into()));
        assert_eq!(client.create_link(file.inode, Inode::ROOT, b"g").await.unwrap().link_count, 2);
        let symlink = client.create_symlink(inner, b"s", b"../target").await.unwrap();
        assert_eq!(client.read_symlink(symlink.inode).await.unwrap(), "../target");

        client.set_xattr(file.inode, b"user.k", "v".into(), XattrMode::Create).await.unwrap();
        assert_eq!(client.get_xattr(file.inode, b"user.k").await.unwrap(), "v");
        client.remove_xattr(file.inode, b"user.k").await.unwrap();
        assert!(client.list_xattrs(file.inode).await.unwrap().is_empty());

        let outer = client.resolve_path(b"a").await.unwrap();
        assert_eq!(client.lookup_component(outer, b"b", |_| None).await.unwrap().inode, inner);
        assert_eq!(client.get_parent(inner).await, Ok(outer));
        rename_path(&client, "a/b", "c").await;
        assert_eq!(client.get_parent(inner).await, Ok(Inode::ROOT));
        assert_eq!(client.remove_directory(Inode::ROOT, b"c").await, Err(NamespaceError::NotEmpty.into()));
        client.remove_directory(Inode::ROOT, b"a").await.unwrap();
        client.remove_file(inner, b"f").await.unwrap();
        assert_eq!(client.lookup(Inode::ROOT, b"g").await.unwrap().link_count, 1);
        assert_eq!(list_names(&client, Inode::ROOT).await, ["c", "g"]);
    });
}

#[test]
fn an_open_handle_gives_other_users_no_access() {
    run_test(2, async |fixture| {
        let owner = fixture.create_client(AUSTIN);
        let file = owner.create_and_open(Inode::ROOT, b"f", 0o600, OpenOptions::READ_WRITE).await.unwrap();
        let inode = file.get_known_attributes().inode;
        let other = owner.with_credentials(Credentials::new(7, 7, Vec::new()));
        assert_eq!(other.open_file(inode, OpenOptions::READ).await.err(), Some(NamespaceError::AccessDenied.into()));
        owner.remove_file(Inode::ROOT, b"f").await.unwrap();
        assert!(other.open_file(inode, OpenOptions::READ).await.is_err());
        let reader = owner.open_file(inode, OpenOptions::READ).await.unwrap();
        assert_eq!(reader.write_at(0, b"x").await, Err(Error::WrongAccessMode));
    });
}

#[test]
fn a_name_that_renames_replace_never_disappears() {
    run_test(3, async |fixture| {
        let (writer, reader) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        writer.write_file(b"current", b"1").await.unwrap();
        let replace = async {
            for round in 0..40 {
                writer.create_directories(format!("d{round}").as_bytes(), 0o755).await.unwrap();
                writer.write_file(format!("d{round}/next").as_bytes(), b"1").await.unwrap();
                rename_path(&writer, &format!("d{round}/next"), "current").await;
            }
        };
        let look_up = async {
            for _ in 0..400 {
                assert_eq!(reader.lookup(Inode::ROOT, b"current").await.unwrap().link_count, 1);
                assert_eq!(reader.read_file(b"current").await.unwrap(), "1");
            }
        };
        join(replace, look_up).await;
    });
}

#[test]
fn a_listing_survives_a_split_and_deletes() {
    run_test(4, async |fixture| {
        let (writer, lister) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let directory = writer.create_directories(b"d", 0o755).await.unwrap();
        let create_files = async |numbers: std::ops::Range<u32>| {
            let create =
                async |number| writer.create_file(directory, format!("f{number}").as_bytes(), 0o644, b"").await;
            assert!(join_all(numbers.map(create)).await.iter().all(Result::is_ok));
        };
        create_files(0..500).await;
        let first_entries = lister.open_listing(directory).read_entries(NameHash::START).await.unwrap()[..100].to_vec();

        let mut file_count = 500;
        while !writer.get_attributes(directory).await.unwrap().is_split {
            assert!(file_count < 20_000, "the directory is not split");
            create_files(file_count..file_count + 500).await;
            fixture.cluster.simulation.sleep(Duration::from_millis(100)).await;
            file_count += 500;
        }

        let mut names: BTreeSet<_> = first_entries.iter().map(|entry| entry.name.clone()).collect();
        let (mut listing, mut cursor) = (lister.open_listing(directory), NameHash(first_entries[99].hash.0 + 1));
        while let entries @ [.., last] = listing.read_entries(cursor).await.unwrap() {
            cursor = NameHash(last.hash.0 + 1);
            let removals = join_all(entries.iter().map(|entry| lister.remove_file(directory, &entry.name))).await;
            assert!(removals.iter().all(Result::is_ok));
            assert!(entries.iter().all(|entry| names.insert(entry.name.clone())));
        }
        assert!((0..500).all(|number| names.contains(format!("f{number}").as_bytes())));
        let remaining = lister.list_directory(directory).await.unwrap();
        assert!(remaining.iter().all(|entry| entry.hash <= first_entries[99].hash));
    });
}

#[test]
fn a_conditional_unlink_spares_a_file_that_has_changed() {
    run_test(20, async |fixture| {
        let (remover, writer) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let get_token = async || ChangeToken::from(remover.lookup(Inode::ROOT, b"f").await.unwrap());
        let remove_file = async |token| remover.remove_unchanged_file(Inode::ROOT, b"f", token).await;
        writer.write_file(b"f", b"old").await.unwrap();
        let token = get_token().await;
        writer.write_file(b"f", b"new").await.unwrap();
        assert_eq!(remove_file(token).await, Err(NamespaceError::FileChanged.into()));

        let token = get_token().await;
        writer.set_xattr(token.inode, b"user.tag", "1".into(), XattrMode::Create).await.unwrap();
        assert_eq!(remove_file(token).await, Err(NamespaceError::FileChanged.into()));

        let (token, file) = (get_token().await, remover.open_file(token.inode, OpenOptions::WRITE).await.unwrap());
        assert_eq!(remove_file(token).await, Err(NamespaceError::FileChanged.into()));
        file.close().await.unwrap();
        assert_eq!(remove_file(token).await, Ok(()));
        assert_eq!(writer.read_file(b"f").await, Err(NamespaceError::NotFound.into()));
    });
}

#[test]
fn a_path_has_no_names_below_a_directory_that_the_user_may_not_search() {
    run_test(21, async |fixture| {
        let root = fixture.create_client(AUSTIN);
        root.create_directories(b"public", 0o711).await.unwrap();
        root.create_directories(b"public/private", 0o700).await.unwrap();
        let directory = root.create_directories(b"public/private/secret/project", 0o755).await.unwrap();
        let get_names = async |credentials| {
            let path = root.with_credentials(credentials).get_path(directory).await.unwrap();
            Vec::from_iter(path.into_iter().map(|component| component.name))
        };
        assert_eq!(get_names(Credentials::ROOT).await, ["public", "private", "secret", "project"]);
        assert_eq!(get_names(Credentials::new(7, 7, Vec::new())).await, ["public", "private", "", ""]);

        assert_eq!(root.guess_path(directory).await, root.get_path(directory).await);
        let user = root.with_credentials(Credentials::new(7, 7, Vec::new()));
        assert_eq!(user.guess_path(directory).await, Err(NamespaceError::NotPermitted.into()));
    });
}
