//! Opens, closes and the choice of nodes.

use pandofs_client::{FileLock, LockOwner, LockRange};

use crate::fixture::*;

#[test]
fn open_keeps_no_pages_of_another_version() {
    run_test(b"old", async |fixture| {
        let mount = fixture.create_mount(AUSTIN);
        for expected in [b"old", b"new"] {
            let reader = fixture.open_file(&mount, READ).await;
            assert_eq!(reader.read_at(0, 10).await.unwrap(), expected);
            reader.close().await.unwrap();
            fixture.rewrite_file(&fixture.create_mount(AUSTIN), b"new").await;
        }
    });
}

#[test]
fn writer_keeps_its_version_while_new_handles_get_another_sites() {
    run_test(b"local", async |fixture| {
        let mount = fixture.create_mount(AUSTIN);
        let editor = fixture.open_file(&mount, READ_WRITE).await;
        assert_eq!(editor.read_at(0, 20).await.unwrap(), b"local");
        fixture.rewrite_file(&fixture.create_mount(MUNICH), b"from munich").await;
        fixture.cluster.wait_for_replication().await;
        assert_eq!(fixture.open_file(&mount, READ).await.read_at(0, 20).await.unwrap(), b"from munich");
        assert_eq!(editor.read_at(0, 20).await.unwrap(), b"local");
    });
}

#[test]
fn lock_of_an_open_file_description_is_gone_when_close_returns() {
    run_test(b"", async |fixture| {
        let mount = fixture.create_mount(AUSTIN);
        let (holder, observer) = (fixture.open_file(&mount, WRITE).await, fixture.open_file(&mount, WRITE).await);
        let create_lock = |owner| FileLock {
            owner: LockOwner::Fcntl(owner),
            range: LockRange::WHOLE_FILE,
            is_exclusive: true,
            pid: 0,
        };
        holder.take_lock(create_lock(100), false).await.unwrap();
        assert!(observer.find_conflicting_lock(create_lock(101)).await.unwrap().is_some());
        holder.close().await.unwrap();
        assert_eq!(observer.find_conflicting_lock(create_lock(101)).await, Ok(None));
    });
}
