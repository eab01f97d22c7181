//! One client of a site at a time may map a file for writing, and readers wait for its pages.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_client::{Client, File, FileLock, Inode, LeasePolicy, LockOwner, LockRange, OpenOptions, PageCache};
use pandofs_protocol::LOCK_LEASE;
use pandofs_runtime::LocalBoxFuture;
use pandofs_transport::NodeId;

use crate::fixture::{AUSTIN, MUNICH, open_path, run_test};

/// A kernel that has queued one page, which arrives only while the client waits for it.
#[derive(Default)]
pub struct QueuedPage(RefCell<Option<Rc<File>>>);

impl PageCache for QueuedPage {
    fn start_invalidation(self: Rc<Self>, _: u64, _: u64) {}

    fn wait_for_invalidation(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn wait_for_write_back(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {
            if let Some(file) = self.0.take() {
                file.write_back_pages(0, b"new".into()).await.unwrap();
            }
        })
    }
}

async fn claim_file(client: &Client) -> Option<File> {
    let mut file = open_path(client, "f", OpenOptions::READ_WRITE).await;
    file.claim_mapping().await.unwrap().then_some(file)
}

#[test]
fn a_reader_with_a_cache_waits_for_queued_pages() {
    run_test(1, async |fixture| {
        let (client, reader) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"old").await.unwrap();
        reader.enable_cache(LeasePolicy::Always, Box::new(|_| None));
        let read_repeatedly = async || {
            for _ in 0..5 {
                assert_eq!(reader.read_file(b"f").await.unwrap(), "old");
                fixture.cluster.simulation.sleep(Duration::from_millis(600)).await;
            }
            reader.read_file(b"f").await.unwrap();
            reader.read_file(b"f").await.unwrap();
        };
        read_repeatedly().await;
        let (mut file, cache) = (claim_file(&client).await.unwrap(), Rc::new(QueuedPage::default()));
        file.attach_cache(cache.clone(), true);
        let file = Rc::new(file);
        read_repeatedly().await;
        cache.0.replace(Some(file.clone()));
        assert_eq!(reader.read_file(b"f").await.unwrap(), "new");
    });
}

#[test]
fn a_claim_excludes_the_site_through_leader_changes_until_it_is_released() {
    run_test(2, async |fixture| {
        let (cluster, client, other) = (&fixture.cluster, fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"old").await.unwrap();
        let file = claim_file(&client).await.unwrap();
        cluster.wait_for_replication().await;
        assert!(claim_file(&fixture.create_client(MUNICH)).await.is_some());
        let lock = FileLock { owner: LockOwner::Fcntl(1), range: LockRange::WHOLE_FILE, is_exclusive: false, pid: 1 };
        file.try_lock(lock).await.unwrap();
        for index in [0, 1, 2, 0, 1, 2] {
            let node = NodeId { site: AUSTIN, index };
            cluster.get_process(node).pause();
            for _ in 0..50 {
                assert!(claim_file(&other).await.is_none(), "after the pause of node {index}");
                cluster.simulation.sleep(Duration::from_millis(100)).await;
            }
            cluster.get_process(node).resume();
            cluster.simulation.sleep(Duration::from_secs(1)).await;
        }
        file.close().await.unwrap();
        cluster.simulation.sleep(Duration::from_secs(3)).await;
        assert!(claim_file(&other).await.is_some());
    });
}

#[test]
fn a_silent_claimant_delays_readers_once_and_is_fenced() {
    run_test(3, async |fixture| {
        let (simulation, other) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        let (process, client) = fixture.create_pausable_client();
        client.write_file(b"f", b"old").await.unwrap();
        let file = claim_file(&client).await.unwrap();
        simulation.sleep(Duration::from_secs(1)).await;
        let mut rival = open_path(&other, "f", OpenOptions::READ_WRITE).await;
        process.pause();
        let start = simulation.get_time();
        assert!(!rival.claim_mapping().await.unwrap());
        for _ in 0..10 {
            assert_eq!(other.read_file(b"f").await.unwrap(), "old");
        }
        assert!((simulation.get_time() - start).abs_diff(LOCK_LEASE) < Duration::from_secs(1));
        let _successor = claim_file(&other).await.unwrap();
        process.resume();
        simulation.sleep(Duration::from_secs(3)).await;
        assert!(file.write_back_pages(0, b"new".into()).await.is_err());
    });
}

/// A client runs at most 4,096 calls at once, so a watch for each file would block all others.
#[test]
fn many_claims_delay_no_call() {
    run_test(4, async |fixture| {
        let (client, simulation) = (fixture.create_client(AUSTIN), &fixture.cluster.simulation);
        let create_claimed_file = async |index: u32| {
            let name = index.to_string();
            let mut file =
                client.create_and_open(Inode::ROOT, name.as_bytes(), 0o644, OpenOptions::READ_WRITE).await.unwrap();
            assert!(file.claim_mapping().await.unwrap());
            file
        };
        let mut files = Vec::new();
        for batch in 0..45 {
            files.extend(join_all((100 * batch..100 * (batch + 1)).map(create_claimed_file)).await);
        }
        simulation.sleep(Duration::from_secs(3)).await;
        let start = simulation.get_time();
        for index in 0..20 {
            client.write_file(format!("other-{index}").as_bytes(), b"").await.unwrap();
        }
        assert!(simulation.get_time() - start < Duration::from_millis(500));
    });
}

#[test]
fn a_lock_after_the_loss_of_a_claim_does_not_fence_a_saved_mapping() {
    run_test(5, async |fixture| {
        let (process, client) = fixture.create_pausable_client();
        client.write_file(b"f", b"old").await.unwrap();
        let file = claim_file(&client).await.unwrap();
        file.write_back_pages(0, b"new".into()).await.and(file.sync().await).unwrap();
        process.pause();
        fixture.sleep(2 * LOCK_LEASE).await;
        let _successor = claim_file(&fixture.create_client(AUSTIN)).await.unwrap();
        process.resume();
        fixture.sleep(LOCK_LEASE).await;
        file.try_lock(crate::revival::LOCK).await.unwrap();
        fixture.sleep(LOCK_LEASE).await;
        file.write_at(0, b"N").await.and(file.close().await).unwrap();
    });
}

#[test]
fn a_new_exclusive_lock_on_the_whole_file_replaces_a_lost_claim_beside_a_range_lock() {
    for has_whole_file_lock in [true, false] {
        run_test(6, async |fixture| {
            let (process, client) = fixture.create_pausable_client();
            client.write_file(b"f", b"old").await.unwrap();
            let file = claim_file(&client).await.unwrap();
            process.pause();
            fixture.sleep(2 * LOCK_LEASE).await;
            let _successor = claim_file(&fixture.create_client(AUSTIN)).await.unwrap();
            process.resume();
            fixture.sleep(LOCK_LEASE).await;
            if has_whole_file_lock {
                file.try_lock(crate::revival::LOCK).await.unwrap();
            }
            let range = LockRange { start: 0, end: 1 };
            file.try_lock(FileLock { owner: LockOwner::Fcntl(1), range, ..crate::revival::LOCK }).await.unwrap();
            let result = file.write_back_pages(0, b"new".into()).await.and(file.sync().await);
            assert_eq!(result.is_ok(), has_whole_file_lock, "{result:?}");
        });
    }
}

#[test]
fn an_expired_claim_fences_unsaved_stores_only_if_the_file_has_changed() {
    for (has_unsaved_store, is_changed) in [(true, true), (true, false), (false, true)] {
        run_test(7, async |fixture| {
            let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
            let write_bytes = async |offset, data| {
                let file = open_path(&other, "f", OpenOptions::WRITE).await;
                file.write_at(offset, data).await.and(file.close().await).unwrap();
            };
            client.write_file(b"f", b"000").await.unwrap();
            let file = claim_file(&client).await.unwrap();
            file.write_back_pages(0, b"A".into()).await.unwrap();
            if !has_unsaved_store {
                file.sync().await.unwrap();
            }
            process.pause();
            fixture.sleep(2 * LOCK_LEASE).await;
            if is_changed {
                write_bytes(0, b"B").await;
            }
            process.resume();
            if has_unsaved_store && is_changed {
                assert!(file.sync().await.is_err());
                return assert_eq!(other.read_file(b"f").await.unwrap(), "B00");
            }
            file.sync().await.unwrap();
            // The restored claim merges stores with the writes of other clients again.
            fixture.sleep(Duration::from_secs(3)).await;
            file.write_back_pages(1, b"C".into()).await.unwrap();
            write_bytes(2, b"D").await;
            file.write_back_pages(1, b"E".into()).await.and(file.sync().await).unwrap();
            assert_eq!(other.read_file(b"f").await.unwrap(), if is_changed { "BED" } else { "AED" });
        });
    }
}
