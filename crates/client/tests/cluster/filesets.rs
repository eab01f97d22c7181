//! Filesets: their boundaries, usage, quotas and writers.

use std::collections::BTreeMap;

use pandofs_client::open_file::File;
use pandofs_client::{
    AttributeChanges, Client, Credentials, Error, FilesetId, Inode, NamespaceError, OpenOptions, PolicySetting, Rename,
    Writer,
};
use pandofs_fsck::check_cluster;
use pandofs_server::NodeOptions;

use crate::fixture::{AUSTIN, Fixture, MUNICH, list_names, open_path, run_test, run_test_with_options};

const QUOTA_EXCEEDED: Error = Error::Namespace(NamespaceError::QuotaExceeded);
const NOT_WRITER: Error = Error::Namespace(NamespaceError::NotWriter);
const CROSSES_FILESETS: Error = Error::Namespace(NamespaceError::CrossesFilesets);

async fn create_fileset(client: &Client, path: &str, settings: &[PolicySetting]) -> FilesetId {
    let (parent, name) = client.resolve_parent(path.as_bytes()).await.unwrap();
    let fileset = FilesetId(client.create_fileset(parent, name, 0o777).await.unwrap().inode);
    client.set_policy(fileset, settings.to_vec(), None).await.unwrap();
    fileset
}

/// The bytes and the files of each uid.
async fn read_usage(client: &Client, fileset: FilesetId) -> BTreeMap<u32, (u64, u64)> {
    let users = client.get_usage(Some(fileset)).await.unwrap().filesets.remove(&fileset).unwrap().users;
    users.into_iter().map(|(uid, usage)| (uid, usage.to_unsigned())).collect()
}

/// Heals a partition, and compares the usage at both sites. `fsck` recounts it.
async fn check_converged_usage(fixture: &Fixture, fileset: FilesetId, expected: &[(u32, (u64, u64))]) {
    fixture.cluster.simulation.heal_network();
    fixture.cluster.wait_for_replication().await;
    for site in [AUSTIN, MUNICH] {
        assert_eq!(Vec::from_iter(read_usage(&fixture.create_client(site), fileset).await), expected, "at {site:?}");
    }
    let report = check_cluster(&fixture.cluster.administrator).await;
    assert!(report.is_clean() && report.are_digests_equal(), "{:?}", Vec::from_iter(report.list_problems()));
}

async fn separate_sites(fixture: &Fixture) {
    fixture.cluster.wait_for_replication().await;
    fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
}

async fn try_rename(client: &Client, source: &str, target: &str) -> Result<(), Error> {
    let source = client.resolve_parent(source.as_bytes()).await?;
    client.rename_entry(Rename::new(source, client.resolve_parent(target.as_bytes()).await?)).await
}

async fn remove_path(client: &Client, path: &str) -> Result<(), Error> {
    let (parent, name) = client.resolve_parent(path.as_bytes()).await?;
    client.remove_file(parent, name).await
}

async fn change_owner(client: &Client, path: &str, uid: u32) -> Result<(), Error> {
    let changes = AttributeChanges { uid: Some(uid), ..AttributeChanges::default() };
    client.set_attributes(client.resolve_path(path.as_bytes()).await?, changes).await.map(drop)
}

fn switch_user(client: &Client, uid: u32) -> Client {
    client.with_credentials(Credentials::new(uid, uid, Vec::new()))
}

#[test]
fn no_rename_or_link_crosses_a_fileset_at_any_site() {
    let mut options = NodeOptions::default();
    options.namespace.split_threshold = 8;
    run_test_with_options(1, options, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let fileset = create_fileset(&austin, "a", &[]).await;
        austin.create_directories(b"a/d", 0o777).await.unwrap();
        let inner = create_fileset(&austin, "a/d/inner", &[]).await;
        for index in 0..40 {
            let client = if index < 20 { &austin } else { &munich };
            client.write_file(format!("a/d/{index}").as_bytes(), b"12").await.unwrap();
            fixture.cluster.wait_for_replication().await;
        }
        assert!(munich.lookup(fileset.0, b"d").await.unwrap().is_split);
        let file = munich.resolve_path(b"a/d/30").await.unwrap();
        for client in [&austin, &munich] {
            for (source, target) in [("a/d/1", "f"), ("a/d", "d"), ("a/d/2", "a/d/inner/f"), ("a/d/inner", "inner")] {
                assert_eq!(try_rename(client, source, target).await, Err(CROSSES_FILESETS), "{source} to {target}");
            }
            assert_eq!(client.create_link(file, inner.0, b"f").await, Err(CROSSES_FILESETS));
        }
        munich.create_link(file, fileset.0, b"link").await.unwrap();
        try_rename(&munich, "a/d/inner", "a/inner").await.unwrap();
        try_rename(&munich, "a", "b").await.unwrap();
        munich.write_file(b"b/inner/f", b"123").await.unwrap();
        check_converged_usage(&fixture, fileset, &[(0, (80, 40))]).await;
        check_converged_usage(&fixture, inner, &[(0, (3, 1))]).await;
        check_converged_usage(&fixture, FilesetId::ROOT, &[]).await;
    });
}

#[test]
fn usage_follows_conflict_copies_and_their_owner() {
    run_test(1, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let fileset = create_fileset(&austin, "a", &[]).await;
        austin.write_file(b"a/f", b"0").await.unwrap();
        // More versions than a record loads with itself.
        for round in 0..12 {
            separate_sites(&fixture).await;
            austin.write_file(b"a/f", &[round; 10]).await.unwrap();
            munich.write_file(b"a/f", &[100 + round; 10]).await.unwrap();
            check_converged_usage(&fixture, fileset, &[(0, (20 + 10 * u64::from(round), 2 + u64::from(round)))]).await;
        }
        change_owner(&austin, "a/f", 7).await.unwrap();
        check_converged_usage(&fixture, fileset, &[(7, (130, 13))]).await;
        remove_path(&munich, "a/f").await.unwrap();
        check_converged_usage(&fixture, fileset, &[(7, (120, 12))]).await;
    });
}

#[test]
fn fileset_unites_with_no_concurrent_directory() {
    run_test(1, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        separate_sites(&fixture).await;
        let fileset = create_fileset(&austin, "a", &[]).await;
        create_fileset(&austin, "b", &[]).await;
        create_fileset(&munich, "a", &[]).await;
        munich.create_directory(Inode::ROOT, b"b", 0o777).await.unwrap();
        for client in [&austin, &munich] {
            change_owner(client, "a", 7).await.unwrap();
            client.write_file(b"a/f", b"12").await.unwrap();
        }
        check_converged_usage(&fixture, fileset, &[(0, (2, 1))]).await;
        assert_eq!(list_names(&austin, Inode::ROOT).await.len(), 4);
    });
}

#[test]
fn calls_stop_exactly_at_a_quota_and_deletes_make_room() {
    run_test(1, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let settings =
            [PolicySetting::FileQuota { uid: None, limit: 50 }, PolicySetting::ByteQuota { uid: Some(7), limit: 100 }];
        let fileset = create_fileset(&austin, "a", &settings).await;
        fixture.cluster.wait_for_replication().await;
        let user = switch_user(&munich, 7);
        user.write_file(b"a/large", &[1; 100]).await.unwrap();
        assert_eq!(user.write_file(b"a/small", b"1").await, Err(QUOTA_EXCEEDED));
        remove_path(&user, "a/small").await.unwrap_or_default();
        for index in 1..50 {
            munich.create_directories(format!("a/{index}").as_bytes(), 0o777).await.unwrap();
            munich.write_file(format!("a/{index}/f").as_bytes(), b"1").await.unwrap();
        }
        assert_eq!(munich.write_file(b"a/1/g", b"").await, Err(QUOTA_EXCEEDED));
        assert_eq!(munich.create_directory(fileset.0, b"d", 0o777).await, Err(QUOTA_EXCEEDED));
        assert_eq!(change_owner(&munich, "a/1/f", 7).await, Err(QUOTA_EXCEEDED));
        assert_eq!(user.create_fileset(fileset.0, b"d", 0o777).await, Err(NamespaceError::NotPermitted.into()));
        assert_eq!(user.set_policy(fileset, settings.into(), None).await, Err(NamespaceError::NotPermitted.into()));
        try_rename(&munich, "a/1/f", "a/2/g").await.unwrap();
        user.write_file(b"a/large", &[2; 100]).await.unwrap();
        remove_path(&user, "a/large").await.unwrap();
        user.write_file(b"a/small", b"1").await.unwrap();
        check_converged_usage(&fixture, fileset, &[(0, (49, 49)), (7, (1, 1))]).await;
    });
}

#[test]
fn merge_exceeds_a_quota_and_the_newest_setting_wins() {
    run_test(1, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let fileset = create_fileset(&austin, "a", &[]).await;
        separate_sites(&fixture).await;
        for (client, limit, path) in [(&munich, 150, "a/m"), (&austin, 120, "a/a")] {
            client.set_policy(fileset, vec![PolicySetting::ByteQuota { uid: None, limit }], None).await.unwrap();
            client.write_file(path.as_bytes(), &[1; 100]).await.unwrap();
            fixture.cluster.simulation.sleep(std::time::Duration::from_secs(2)).await;
        }
        check_converged_usage(&fixture, fileset, &[(0, (200, 2))]).await;
        for node in fixture.cluster.list_nodes() {
            fixture.cluster.kill_node(node);
            fixture.cluster.restart_node(node);
        }
        fixture.cluster.wait_for_leaders().await;
        assert_eq!(munich.get_policy(fileset.0).await.unwrap().get_quota(None).bytes, Some(120));
        assert_eq!(munich.write_file(b"a/m", &[1; 101]).await, Err(QUOTA_EXCEEDED));
        munich.write_file(b"a/m", &[1; 90]).await.unwrap();
        remove_path(&munich, "a/a").await.unwrap();
        munich.write_file(b"a/m", &[1; 120]).await.unwrap();
        check_converged_usage(&fixture, fileset, &[(0, (120, 1))]).await;
    });
}

#[test]
fn only_the_writer_changes_a_fileset() {
    run_test(1, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let fileset = create_fileset(&austin, "a", &[]).await;
        austin.create_directories(b"a/d", 0o777).await.unwrap();
        austin.write_file(b"a/f", b"12").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        let file = open_path(&munich, "a/f", OpenOptions::WRITE).await;
        austin.set_policy(fileset, vec![PolicySetting::Writer(Writer::Site(AUSTIN))], None).await.unwrap();
        fixture.cluster.wait_for_replication().await;
        file.append(b"3").await.unwrap();
        assert_eq!(munich.create_directory(Inode::ROOT, b"later", 0o777).await.map(drop), Err(NOT_WRITER));
        munich.create_directory(Inode::ROOT, b"later", 0o777).await.unwrap();
        assert_eq!(file.append(b"4").await, Err(NOT_WRITER));
        assert_eq!(file.write_at(0, b"4").await, Err(NOT_WRITER));
        assert_eq!(file.sync().await, Err(NOT_WRITER));
        assert_eq!(file.close().await, Err(NOT_WRITER));
        let inode = munich.resolve_path(b"a/f").await.unwrap();
        let results = [
            munich.open_file(inode, OpenOptions::WRITE).await.map(drop),
            munich.write_file(b"a/g", b"").await,
            munich.create_directory(fileset.0, b"e", 0o777).await.map(drop),
            munich.create_fileset(fileset.0, b"e", 0o777).await.map(drop),
            munich.create_link(inode, fileset.0, b"g").await.map(drop),
            munich.remove_directory(fileset.0, b"d").await,
            remove_path(&munich, "a/f").await,
            try_rename(&munich, "a/f", "a/g").await,
            try_rename(&munich, "a/d", "a/e").await,
            try_rename(&munich, "a", "b").await,
            change_owner(&munich, "a/f", 7).await,
            change_owner(&munich, "a", 7).await,
        ];
        assert_eq!(results, [Err(NOT_WRITER); 12]);
        assert_eq!(munich.read_file(b"a/f").await.unwrap(), b"12"[..]);
        munich.write_file(b"outside", b"1").await.unwrap();
        austin.write_file(b"a/g", b"1").await.unwrap();
        check_converged_usage(&fixture, fileset, &[(0, (3, 2))]).await;
    });
}

/// Returns a handle of `a/f` at austin. Munich has since overwritten that file as the only writer, and austin is the writer again.
async fn open_across_handovers(fixture: &Fixture, austin: &Client) -> File {
    let munich = fixture.create_client(MUNICH);
    let fileset = create_fileset(austin, "a", &[]).await;
    austin.write_file(b"a/f", b"first").await.unwrap();
    let file = open_path(austin, "a/f", OpenOptions::WRITE).await;
    austin.set_policy(fileset, vec![PolicySetting::Writer(Writer::Site(MUNICH))], None).await.unwrap();
    fixture.cluster.wait_for_replication().await;
    munich.write_file(b"a/f", b"newer").await.unwrap();
    munich.set_policy(fileset, vec![PolicySetting::Writer(Writer::Site(AUSTIN))], None).await.unwrap();
    fixture.cluster.wait_for_replication().await;
    file
}

#[test]
fn a_handle_follows_the_version_of_an_intermediate_writer() {
    run_test(1, async |fixture| {
        let austin = fixture.create_client(AUSTIN);
        let file = open_across_handovers(&fixture, &austin).await;
        file.get_attributes().await.unwrap();
        file.write_at(0, b"X").await.unwrap();
        file.close().await.unwrap();
        assert_eq!(austin.read_file(b"a/f").await.unwrap(), b"Xewer"[..]);
    });
}

#[test]
fn an_edit_of_a_version_from_before_a_handover_never_becomes_the_file() {
    run_test(1, async |fixture| {
        let austin = fixture.create_client(AUSTIN);
        let file = open_across_handovers(&fixture, &austin).await;
        file.write_at(0, b"X").await.unwrap();
        assert_eq!(file.close().await, Err(Error::Fenced));
        assert_eq!(austin.read_file(b"a/f").await.unwrap(), b"newer"[..]);
    });
}

#[test]
fn accepted_edits_are_saved_beyond_a_later_quota() {
    run_test(1, async |fixture| {
        let austin = fixture.create_client(AUSTIN);
        let fileset = create_fileset(&austin, "a", &[]).await;
        austin.write_file(b"a/f", b"1").await.unwrap();
        let file = open_path(&austin, "a/f", OpenOptions::WRITE).await;
        austin.set_policy(fileset, vec![PolicySetting::ByteQuota { uid: None, limit: 2 }], None).await.unwrap();
        file.append(b"234").await.unwrap();
        austin.write_file(b"outside", b"1").await.unwrap();
        assert_eq!(file.append(b"5").await, Err(QUOTA_EXCEEDED));
        file.close().await.unwrap();
        check_converged_usage(&fixture, fileset, &[(0, (4, 1))]).await;
    });
}

#[test]
fn accepted_edits_revive_a_file_beyond_a_quota() {
    run_test(1, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let fileset = create_fileset(&austin, "a", &[PolicySetting::FileQuota { uid: None, limit: 1 }]).await;
        austin.write_file(b"a/f", b"1").await.unwrap();
        let file = open_path(&austin, "a/f", OpenOptions::WRITE).await;
        fixture.cluster.wait_for_replication().await;
        remove_path(&munich, "a/f").await.unwrap();
        munich.write_file(b"a/g", b"1").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        file.append(b"2").await.unwrap();
        file.close().await.unwrap();
        check_converged_usage(&fixture, fileset, &[(0, (3, 2))]).await;
    });
}
