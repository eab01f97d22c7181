//! A running client keeps its locks, delegations and truncations through a pause of all nodes.

use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Error, FileLock, LockOwner, LockRange, OpenOptions};
use pandofs_protocol::LOCK_LEASE;

use crate::fixture::{AUSTIN, Fixture, open_path, run_test};
use crate::truncation::TRUNCATE;

const LOCK: FileLock =
    FileLock { owner: LockOwner::Flock(1), range: LockRange::WHOLE_FILE, is_exclusive: true, pid: 7 };
const SEED_COUNT: u64 = 4;

/// `last_step` starts just before the nodes resume.
async fn pause_nodes<T>(fixture: &Fixture, duration: Duration, last_step: impl Future<Output = T>) -> T {
    let processes =
        Vec::from_iter(fixture.cluster.layout.list_nodes(AUSTIN).map(|node| fixture.cluster.get_process(node)));
    processes.iter().for_each(|process| process.pause());
    fixture.sleep(duration).await;
    let resume_nodes = async {
        fixture.sleep(Duration::from_millis(50)).await;
        processes.iter().for_each(|process| process.resume());
    };
    join(last_step, resume_nodes).await.0
}

#[test]
fn a_pause_of_the_nodes_does_not_count_as_a_holders_silence() {
    for (seed, is_delegation) in (0..SEED_COUNT).flat_map(|seed| [(seed, false), (seed, true)]) {
        run_test(seed, async |fixture| {
            let (process, client) = fixture.create_pausable_client();
            client.write_file(b"f", b"0").await.unwrap();
            let holder = open_path(&client, "f", OpenOptions::READ_WRITE).await;
            let contender = open_path(&fixture.create_client(AUSTIN), "f", OpenOptions::READ_WRITE).await;
            if is_delegation {
                holder.write_at(0, b"1").await.unwrap();
                pause_nodes(&fixture, LOCK_LEASE * 2, contender.write_at(1, b"2")).await.unwrap();
                contender.close().await.and(holder.close().await).unwrap();
                assert_eq!(client.read_file(b"f").await.unwrap(), "12");
            } else {
                holder.try_lock(LOCK).await.unwrap();
                assert_eq!(pause_nodes(&fixture, LOCK_LEASE * 2, contender.try_lock(LOCK)).await, Err(Error::Locked));
                process.pause();
                fixture.sleep(LOCK_LEASE + Duration::from_secs(3)).await;
                contender.try_lock(LOCK).await.unwrap();
            }
        });
    }
}

#[test]
fn a_repeated_flock_keeps_its_lock_through_an_outage() {
    for is_exclusive in [true, false] {
        run_test(1, async |fixture| {
            let client = fixture.create_client(AUSTIN);
            client.write_file(b"f", b"0").await.unwrap();
            let files = join_all((0..2).map(|_| open_path(&client, "f", OpenOptions::READ))).await;
            files[0].try_lock(LOCK).await.unwrap();
            let contend = files[1].try_lock(FileLock { owner: LockOwner::Flock(2), ..LOCK });
            let repeat_lock = files[0].wait_for_lock(FileLock { is_exclusive, ..LOCK });
            let results = join(pause_nodes(&fixture, Duration::from_secs(13), contend), repeat_lock).await;
            assert_eq!(results, (Err(Error::Locked), Ok(())));
        });
    }
}

#[test]
fn a_pause_of_the_nodes_does_not_expire_a_truncation() {
    for seed in 0..SEED_COUNT {
        run_test(seed, async |fixture| {
            let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
            client.write_file(b"f", b"old").await.unwrap();
            let appender = open_path(&other, "f", OpenOptions::WRITE).await;
            let rewriter = open_path(&client, "f", TRUNCATE).await;
            rewriter.append(b"new").await.unwrap();
            // This makes `appender` reach the nodes first.
            process.pause();
            let resume_process = async {
                fixture.sleep(Duration::from_secs(5)).await;
                process.resume();
            };
            pause_nodes(&fixture, Duration::from_secs(30), join(appender.append(b"+"), resume_process))
                .await
                .0
                .unwrap();
            appender.close().await.unwrap();
            rewriter.close().await.unwrap();
            assert_eq!(other.read_file(b"f").await.unwrap(), "new+");
        });
    }
}

#[test]
fn a_writable_open_waits_for_a_truncation_that_a_pause_has_extended() {
    for seed in 0..SEED_COUNT {
        run_test(seed, async |fixture| {
            let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
            client.write_file(b"f", b"old").await.unwrap();
            let _rewriter = open_path(&client, "f", TRUNCATE).await;
            process.pause();
            let pause = async {
                fixture.sleep(Duration::from_secs(1)).await;
                pause_nodes(&fixture, Duration::from_secs(4), async {}).await;
            };
            let (appender, ()) = join(open_path(&other, "f", OpenOptions::WRITE), pause).await;
            appender.append(b"+").await.and(appender.close().await).unwrap();
            assert_eq!(other.read_file(b"f").await.unwrap(), "old+");
        });
    }
}
