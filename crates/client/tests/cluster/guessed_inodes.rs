//! What a client whose root is squashed can do with an inode number.

use pandofs_client::{
    AccessMask, AttributeChanges, Client, Credentials, Error, Inode, LeasePolicy, NameHash, NamespaceError,
    OpenOptions, Rename, TimeUpdate, XattrMode,
};

use crate::fixture::{AUSTIN, Fixture, list_names, open_path, read_whole_file, run_test};

fn create_squashed_client(fixture: &Fixture, uid: u32) -> Client {
    Client::new(fixture.cluster.create_client_router(AUSTIN, false), AUSTIN, Credentials::new(uid, uid, Vec::new()))
}

async fn set_mode(client: &Client, inode: Inode, mode: u16) {
    client.set_attributes(inode, AttributeChanges { mode: Some(mode), ..AttributeChanges::default() }).await.unwrap();
}

/// Returns `private` with `mode`, and the directory and the file of `private/shared/file`, which allow everything.
async fn create_tree(root: &Client, mode: u16) -> [Inode; 3] {
    let private = root.create_directories(b"private", mode).await.unwrap();
    let directory = root.create_directories(b"private/shared", 0o777).await.unwrap();
    [private, directory, root.create_file(directory, b"file", 0o666, b"content").await.unwrap().inode]
}

async fn make_all_calls(client: &Client, directory: Inode, file: Inode) -> Vec<Result<(), Error>> {
    let touch = AttributeChanges { mtime: Some(TimeUpdate::Now), ..AttributeChanges::default() };
    let rename = Rename {
        source_parent: directory,
        source_name: "new".into(),
        target_parent: Inode::ROOT,
        target_name: "moved".into(),
        no_replace: false,
        expected_target: None,
        unchanged_target: None,
    };
    vec![
        client.open_file(file, OpenOptions::READ).await.map(drop),
        client.truncate_file(file, 1).await.map(drop),
        client.get_attributes(file).await.map(drop),
        client.set_attributes(file, touch).await.map(drop),
        client.check_access(file, AccessMask::READ).await,
        client.set_xattr(file, b"user.a", "value".into(), XattrMode::Create).await,
        client.get_xattr(file, b"user.a").await.map(drop),
        client.list_xattrs(file).await.map(drop),
        client.remove_xattr(file, b"user.a").await,
        client.create_link(file, Inode::ROOT, b"link").await.map(drop),
        client.lookup(directory, b"file").await.map(drop),
        client.open_listing(directory).read_entries(NameHash::START).await.map(drop),
        client.get_path(directory).await.map(drop),
        client.list_conflicts(directory).await.map(drop),
        client.create_file(directory, b"new", 0o644, b"").await.map(drop),
        client.rename_entry(rename).await,
        client.create_directory(directory, b"child", 0o755).await.map(drop),
        client.remove_directory(directory, b"child").await,
        client.remove_file(directory, b"file").await,
    ]
}

#[test]
fn an_inode_number_gives_no_access_below_a_private_directory() {
    run_test(1, async |fixture| {
        let root = fixture.create_client(AUSTIN);
        // The listing of a directory that cannot be searched shows inode numbers too.
        let [private, directory, file] = create_tree(&root, 0o744).await;
        for uid in [0, 7] {
            let client = create_squashed_client(&fixture, uid);
            assert_eq!(list_names(&client, client.resolve_path(b"private").await.unwrap()).await, ["shared"]);
            for (index, result) in make_all_calls(&client, directory, file).await.into_iter().enumerate() {
                assert_eq!(result, Err(NamespaceError::AccessDenied.into()), "call {index} of uid {uid}");
            }
        }
        set_mode(&root, private, 0o711).await;
        let results = make_all_calls(&create_squashed_client(&fixture, 7), directory, file).await;
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    });
}

#[test]
fn any_searchable_link_gives_access_to_an_inode_number() {
    run_test(2, async |fixture| {
        let root = fixture.create_client(AUSTIN);
        let [_, _, file] = create_tree(&root, 0o700).await;
        root.create_link(file, Inode::ROOT, b"link").await.unwrap();
        let handle = create_squashed_client(&fixture, 7).open_file(file, OpenOptions::READ).await.unwrap();
        assert_eq!(read_whole_file(&handle).await, "content");
    });
}

#[test]
fn resolved_inodes_stay_accessible_after_a_chmod_of_an_ancestor_and_restarts() {
    for is_cached in [false, true] {
        run_test(3, async |fixture| {
            let (root, client) = (fixture.create_client(AUSTIN), create_squashed_client(&fixture, 7));
            if is_cached {
                client.enable_cache(LeasePolicy::Always, Box::new(|_| None));
            }
            let [private, directory, file] = create_tree(&root, 0o755).await;
            let handle = open_path(&client, "private/shared/file", OpenOptions::WRITE).await;
            set_mode(&root, private, 0o700).await;
            let nodes = fixture.cluster.list_nodes();
            nodes.iter().for_each(|&node| fixture.cluster.kill_node(node));
            nodes.iter().for_each(|&node| fixture.cluster.restart_node(node));
            fixture.cluster.wait_for_leaders().await;

            assert_eq!(client.resolve_path(b"private/shared").await, Err(NamespaceError::AccessDenied.into()));
            handle.write_at(0, b"changed").await.unwrap();
            handle.close().await.unwrap();
            assert_eq!(root.read_file(b"private/shared/file").await.unwrap(), "changed");
            let results = make_all_calls(&client, directory, file).await;
            assert!(results.iter().all(Result::is_ok), "{results:?}");
        });
    }
}

#[test]
fn squashed_root_links_only_files_that_it_can_write() {
    run_test(1, async |fixture| {
        let owner = fixture.create_client(AUSTIN).with_credentials(Credentials::new(1000, 1000, Vec::new()));
        let squashed = Client::new(fixture.cluster.create_client_router(AUSTIN, false), AUSTIN, Credentials::ROOT);
        for (name, mode, is_allowed) in [(b"a", 0o600, false), (b"b", 0o666, true)] {
            owner.create_file(Inode::ROOT, name, mode, b"").await.unwrap();
            let inode = squashed.resolve_path(name).await.unwrap();
            assert_eq!(squashed.create_link(inode, Inode::ROOT, b"link").await.is_ok(), is_allowed);
        }
    });
}

#[test]
fn a_handle_keeps_its_access_to_a_file_that_root_takes() {
    for has_cache in [false, true] {
        run_test(1, async |fixture| {
            let (root, client) = (fixture.create_client(AUSTIN), create_squashed_client(&fixture, 1000));
            if has_cache {
                client.enable_cache(LeasePolicy::Always, Box::new(|_| None));
            }
            let mut files = vec![client.create_and_open(Inode::ROOT, b"a", 0o644, OpenOptions::WRITE).await.unwrap()];
            for (name, options) in [("b", OpenOptions::WRITE), ("c", OpenOptions::READ)] {
                root.create_file(Inode::ROOT, name.as_bytes(), 0o666, b"").await.unwrap();
                files.push(open_path(&client, name, options).await);
            }
            let changes = AttributeChanges { mode: Some(0o600), uid: Some(0), ..AttributeChanges::default() };
            for name in [b"a", b"b", b"c"] {
                root.set_attributes(root.resolve_path(name).await.unwrap(), changes).await.unwrap();
                assert_eq!(client.read_file(name).await, Err(NamespaceError::AccessDenied.into()));
            }
            files[0].append(b"first").await.unwrap();
            files[1].append(b"second").await.unwrap();
            files[1].sync().await.unwrap();
            assert_eq!(root.read_file(b"a").await.unwrap(), "first");
            assert_eq!(root.read_file(b"b").await.unwrap(), "second");
            root.write_file(b"c", b"third").await.unwrap();
            files[2].get_attributes().await.unwrap();
            assert_eq!(read_whole_file(&files[2]).await, "third");
            for (file, name) in files.into_iter().zip([b"a", b"b", b"c"]) {
                let (inode, denied) = (file.get_known_attributes().inode, Err(NamespaceError::AccessDenied.into()));
                for options in [OpenOptions::READ, OpenOptions::WRITE] {
                    assert_eq!(client.open_file(inode, options).await.map(drop), denied);
                }
                file.close().await.unwrap();
                assert_eq!(client.read_file(name).await.map(drop), denied);
                assert_eq!(client.write_file(name, b"fourth").await, denied);
            }
        });
    }
}
