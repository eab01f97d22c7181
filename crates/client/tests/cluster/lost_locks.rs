//! A job whose lock is lost changes no file until it has closed the locked handle.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join, join_all, select};
use pandofs_client::{
    Client, ConflictKind, Credentials, Error, File, FileLock, HARD_CALL_TIMEOUT, Inode, LockOwner, NamespaceError,
    OpenOptions, ThreadId,
};
use pandofs_runtime_sim::{Endpoint, Process};

use crate::fixture::{AUSTIN, Fixture, open_path, run_test};
use crate::revival::LOCK;

const LOCKS_LOST: Result<(), Error> = Err(Error::Namespace(NamespaceError::LocksLost));

/// Returns a job that has locked `lock`, beside the file `data`. Each thread of its client is a job.
async fn start_job(fixture: &Fixture, claims_mapping: bool) -> (Process, Client, File) {
    let (process, client) = fixture.create_pausable_client();
    client.set_job_lookup(Box::new(|thread| Some(thread.0)));
    client.write_file(b"lock", b"").await.unwrap();
    client.write_file(b"data", b"0").await.unwrap();
    let job = client.with_thread(ThreadId(1));
    let lock = open_path(&job, "lock", OpenOptions { claims_mapping, ..OpenOptions::READ_WRITE }).await;
    lock.try_lock(LOCK).await.unwrap();
    (process, job, lock)
}

/// Its client is not cut off with the others.
async fn take_over_lock(fixture: &Fixture) -> (Client, File) {
    let client = Client::new(fixture.cluster.administrator.clone(), AUSTIN, Credentials::ROOT);
    let lock = open_path(&client, "lock", OpenOptions::READ).await;
    lock.wait_for_lock(LOCK).await.unwrap();
    (client, lock)
}

#[test]
fn only_the_job_of_a_lost_lock_fails_and_only_until_it_closes_the_handle() {
    for claims_mapping in [false, true] {
        run_test(1, async |fixture| {
            let (process, job, lock) = start_job(&fixture, claims_mapping).await;
            let data = open_path(&job, "data", OpenOptions::WRITE).await;
            process.pause();
            let (successor, _lock) = take_over_lock(&fixture).await;
            process.resume();
            assert_eq!(job.remove_file(Inode::ROOT, b"data").await, LOCKS_LOST);
            assert_eq!(data.write_at(0, b"1").await, LOCKS_LOST);
            assert_eq!(successor.read_file(b"data").await.unwrap(), "0");
            job.with_thread(ThreadId(2)).write_file(b"unrelated", b"2").await.unwrap();
            drop(lock);
            data.write_at(0, b"3").await.and(data.close().await).unwrap();
            assert_eq!(successor.read_file(b"data").await.unwrap(), "3");
        });
    }
}

#[test]
fn the_unsaved_edits_of_a_guarded_file_become_a_conflict_copy() {
    run_test(2, async |fixture| {
        let (process, job, _lock) = start_job(&fixture, false).await;
        let data = open_path(&job, "data", OpenOptions::WRITE).await;
        data.append(b"1").await.unwrap();
        process.pause();
        let (successor, _lock) = take_over_lock(&fixture).await;
        process.resume();
        assert!(data.sync().await.is_err());
        fixture.sleep(Duration::from_secs(10)).await;
        assert_eq!(successor.read_file(b"data").await.unwrap(), "0");
        let [copy] = &successor.list_conflicts(Inode::ROOT).await.unwrap()[..] else { panic!("expected one conflict") };
        assert_eq!((copy.kind, copy.intended_path.clone()), (ConflictKind::ConcurrentWrite, Some("data".into())));
        assert_eq!(successor.read_file(&copy.path).await.unwrap(), "01");
    });
}

#[test]
fn a_waiting_change_is_not_repeated_after_the_loss() {
    for is_commit in [false, true] {
        run_test(3, async |fixture| {
            let (simulation, (_process, job, _lock)) = (&fixture.cluster.simulation, start_job(&fixture, false).await);
            let data = open_path(&job, "data", OpenOptions::WRITE).await;
            job.set_call_timeout(HARD_CALL_TIMEOUT);
            simulation.block_link(Endpoint::Clients(AUSTIN), Endpoint::Any);
            let change = async {
                match is_commit {
                    true => data.write_at(0, b"1").await.and(data.sync().await),
                    false => job.remove_file(Inode::ROOT, b"data").await,
                }
            };
            let takeover = async { (take_over_lock(&fixture).await, simulation.heal_network()).0 };
            let (result, (successor, _lock)) = join(change, takeover).await;
            fixture.sleep(Duration::from_secs(10)).await;
            assert!(result.is_err(), "is_commit={is_commit}");
            assert_eq!(successor.read_file(b"data").await.unwrap(), "0", "is_commit={is_commit}");
        });
    }
}

#[test]
fn a_marker_fails_once_after_an_unreported_drop() {
    run_test(4, async |fixture| {
        let (process, job, lock) = start_job(&fixture, false).await;
        lock.write_at(0, b"1").await.unwrap();
        process.pause();
        let _successor = take_over_lock(&fixture).await;
        process.resume();
        drop(lock);
        fixture.sleep(Duration::from_secs(10)).await;
        job.with_thread(ThreadId(2)).write_file(b"unrelated", b"").await.unwrap();
        assert_eq!(job.write_file(b"marker", b"").await.map(drop), LOCKS_LOST);
        job.write_file(b"marker", b"").await.unwrap();
    });
}

#[test]
fn a_change_that_a_node_serves_after_the_loss_has_no_effect() {
    for claims_mapping in [false, true] {
        run_test(5, async |fixture| {
            let (_process, job, _lock) = start_job(&fixture, claims_mapping).await;
            let set_delay = |delay| {
                let nodes = fixture.cluster.layout.list_nodes(AUSTIN);
                nodes.for_each(|node| fixture.cluster.get_process(node).set_request_delay(delay))
            };
            set_delay(Duration::from_secs(30));
            let takeover = async {
                fixture.sleep(Duration::from_millis(100)).await;
                fixture.cluster.simulation.block_link(Endpoint::Clients(AUSTIN), Endpoint::Any);
                set_delay(Duration::ZERO);
                let (successor, lock) = take_over_lock(&fixture).await;
                fixture.sleep(Duration::from_secs(30)).await;
                (successor, lock)
            };
            let removal = async { (job.remove_file(Inode::ROOT, b"data").await, std::future::pending::<()>().await) };
            let Either::Left(((successor, _lock), _)) = select(pin!(takeover), pin!(removal)).await else {
                unreachable!()
            };
            assert_eq!(successor.read_file(b"data").await.unwrap(), "0", "claims_mapping={claims_mapping}");
        });
    }
}

#[test]
fn lock_waiters_do_not_delay_other_calls() {
    run_test(6, async |fixture| {
        let (_process, _job, _lock) = start_job(&fixture, false).await;
        let client = Client::new(fixture.cluster.administrator.clone(), AUSTIN, Credentials::ROOT);
        let lock = open_path(&client, "lock", OpenOptions::READ).await;
        let waits = (0..5000).map(|index| lock.wait_for_lock(FileLock { owner: LockOwner::Flock(index), ..LOCK }));
        let changes = async {
            fixture.sleep(Duration::from_secs(3)).await;
            let start_time = client.get_runtime().get_monotonic_time();
            for index in 0..20 {
                client.write_file(index.to_string().as_bytes(), b"").await.unwrap();
            }
            let duration = client.get_runtime().get_monotonic_time() - start_time;
            assert!(duration < Duration::from_secs(1), "{duration:?}");
        };
        assert!(matches!(select(pin!(join_all(waits)), pin!(changes)).await, Either::Right(_)));
    });
}
