//! Edits that cannot be saved on full disks become conflict copies if they must not be committed later.

use std::time::Duration;

use pandofs_client::{ChunkError, Client, Error, File, FileLock, Inode, LockOwner, OpenOptions, ThreadId};

use crate::fixture::{AUSTIN, Fixture, generate_content, open_path, read_whole_file, rename_path, run_test};
use crate::mapped_page::MappedFile;
use crate::revival::LOCK;

const LARGE_CAPACITY_BYTES: u64 = 1 << 40;
/// Several attempts to save a file.
const RETRY_TIME: Duration = Duration::from_secs(30);

fn set_chunk_capacity(fixture: &Fixture, capacity_bytes: u64) {
    for node in fixture.cluster.layout.list_nodes(AUSTIN) {
        fixture.cluster.get_storage(node).chunks.disk.set_capacity(capacity_bytes);
    }
}

/// Returns two jobs of one client, after it has written `names` and the disks have become full.
async fn start_jobs(fixture: &Fixture, names: [&str; 2]) -> [Client; 2] {
    let client = fixture.create_client(AUSTIN);
    client.set_job_lookup(Box::new(|thread| Some(thread.0)));
    for name in names {
        client.write_file(name.as_bytes(), b"old").await.unwrap();
    }
    set_chunk_capacity(fixture, 0);
    [1, 2].map(|id| client.with_thread(ThreadId(id)))
}

/// Appends `data`, and ends the handle without a report, as a shell's redirection does.
async fn leave_edits(job: &Client, path: &str, data: &[u8]) {
    let file = open_path(job, path, OpenOptions::WRITE).await;
    file.append(data).await.unwrap();
    assert_eq!(file.release_in_background().await, Err(ChunkError::NoSpace.into()));
}

async fn take_lock(client: &Client) -> File {
    let lock = open_path(client, "lock", OpenOptions::READ).await;
    lock.wait_for_lock(LOCK).await.unwrap();
    lock
}

/// The contents of the files whose names start with `prefix`, in the order of their names.
async fn read_files(fixture: &Fixture, prefix: &str) -> Vec<Vec<u8>> {
    let files = fixture.read_converged_files("").await;
    files.into_iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, content)| content.to_vec()).collect()
}

#[test]
fn edits_under_a_lock_are_not_committed_under_the_next_one() {
    for (is_released_by_other_job, is_same_client) in [(false, false), (true, false), (false, true)] {
        run_test(1, async |fixture| {
            let ([job, other_job], record) =
                (start_jobs(&fixture, ["lock", "ledger"]).await, generate_content(100_000));
            let lock = take_lock(&job).await;
            leave_edits(&job, "ledger", &record).await;
            lock.set_thread(if is_released_by_other_job { ThreadId::UNKNOWN } else { ThreadId(1) });
            assert_eq!(lock.release_in_background().await, Err(ChunkError::NoSpace.into()));

            let successor = if is_same_client { other_job } else { fixture.create_client(AUSTIN) };
            let _lock = take_lock(&successor).await;
            successor.write_file(b"next", b"old second").await.unwrap();
            rename_path(&successor, "next", "ledger").await;
            assert!(job.has_failed_edits() && job.commit_all().await.is_err());
            set_chunk_capacity(&fixture, LARGE_CAPACITY_BYTES);
            fixture.sleep(RETRY_TIME).await;
            assert!(read_files(&fixture, "ledger").await == [b"old second".to_vec(), [&b"old"[..], &record].concat()]);
            assert!(!job.has_failed_edits());
            assert_eq!(job.write_file(b"marker", b"").await.map(drop), Err(Error::Fenced));
        });
    }
}

#[test]
fn edits_under_a_lock_are_not_committed_after_a_failed_sync_and_the_release() {
    run_test(5, async |fixture| {
        let [job, _] = start_jobs(&fixture, ["lock", "ledger"]).await;
        let lock = take_lock(&job).await;
        let ledger = open_path(&job, "ledger", OpenOptions::WRITE).await;
        ledger.append(&generate_content(100_000)).await.unwrap();
        assert_eq!(ledger.sync().await, Err(ChunkError::NoSpace.into()));
        let release_result = lock.close().await;

        let successor = fixture.create_client(AUSTIN);
        let _lock = take_lock(&successor).await;
        set_chunk_capacity(&fixture, LARGE_CAPACITY_BYTES);
        fixture.sleep(RETRY_TIME).await;
        assert!(read_files(&fixture, "ledger").await[0] == b"old", "`ledger` has changed under the next lock");
        assert_eq!(release_result, Err(ChunkError::NoSpace.into()));
        assert_eq!(ledger.sync().await, Err(Error::Fenced));
    });
}

/// Under a lock of the mapped file `lock`, `job` stores a byte and appends `record` to `ledger`. It then unlocks.
async fn defer_release(job: &Client, record: &[u8]) -> (MappedFile, File) {
    let mapping = MappedFile::open(job, "lock", OpenOptions::READ_WRITE).await;
    mapping.file.wait_for_lock(LOCK).await.unwrap();
    let ledger = open_path(job, "ledger", OpenOptions::WRITE).await;
    ledger.append(record).await.unwrap();
    mapping.store_byte(0, b'x').await.unwrap();
    assert_eq!(ledger.sync().await, Err(ChunkError::NoSpace.into()));
    assert_eq!(mapping.file.release_owner(LOCK.owner).await, Ok(()));
    (mapping, ledger)
}

#[test]
fn a_mapped_file_stays_locked_for_other_clients_until_the_edits_are_saved() {
    run_test(6, async |fixture| {
        let ([job, other_job], record) = (start_jobs(&fixture, ["lock", "ledger"]).await, generate_content(100_000));
        let (mapping, _ledger) = defer_release(&job, &record).await;
        let local_file = open_path(&other_job, "lock", OpenOptions::READ).await;
        let local_lock = FileLock { owner: LockOwner::Flock(2), ..LOCK };
        local_file.try_lock(local_lock).await.unwrap();
        local_file.close().await.unwrap();
        let successor = fixture.create_client(AUSTIN);
        let remote_file = open_path(&successor, "lock", OpenOptions::READ).await;
        for _ in 0..2 {
            assert_eq!(remote_file.try_lock(LOCK).await, Err(Error::Locked));
            fixture.sleep(RETRY_TIME).await;
        }

        set_chunk_capacity(&fixture, LARGE_CAPACITY_BYTES);
        remote_file.wait_for_lock(LOCK).await.unwrap();
        assert!(successor.read_file(b"ledger").await.unwrap() == [&b"old"[..], &record].concat());
        assert!(successor.read_file(b"lock").await.unwrap() == b"xld"[..] && !mapping.file.is_fenced());
    });
}

#[test]
fn a_deferred_release_ends_with_the_last_mapping() {
    run_test(7, async |fixture| {
        let [job, _] = start_jobs(&fixture, ["lock", "ledger"]).await;
        let (mapping, ledger) = defer_release(&job, &generate_content(100_000)).await;
        mapping.file.release_in_background().await.unwrap();
        drop(mapping);

        let _lock = take_lock(&fixture.create_client(AUSTIN)).await;
        set_chunk_capacity(&fixture, LARGE_CAPACITY_BYTES);
        fixture.sleep(RETRY_TIME).await;
        assert!(read_files(&fixture, "ledger").await[0] == b"old", "`ledger` has changed under the next lock");
        assert_eq!(ledger.sync().await, Err(Error::Fenced));
    });
}

#[test]
fn edits_from_before_a_lock_are_kept_after_its_release() {
    run_test(2, async |fixture| {
        let ([job, _], record) = (start_jobs(&fixture, ["lock", "output"]).await, generate_content(100_000));
        leave_edits(&job, "output", &record).await;
        assert!(take_lock(&job).await.close().await.is_err());
        set_chunk_capacity(&fixture, LARGE_CAPACITY_BYTES);
        fixture.sleep(RETRY_TIME).await;
        assert!(read_files(&fixture, "output").await == [[&b"old"[..], &record].concat()]);
    });
}

#[test]
fn an_unlink_ends_the_attempts_to_save_a_copy() {
    run_test(3, async |fixture| {
        let [job, other_job] = start_jobs(&fixture, ["lock", "ledger"]).await;
        let lock = take_lock(&job).await;
        leave_edits(&job, "ledger", &generate_content(100_000)).await;
        assert!(lock.close().await.is_err());
        fixture.sleep(RETRY_TIME).await;
        assert!(job.has_failed_edits());
        other_job.remove_file(Inode::ROOT, b"ledger").await.unwrap();
        assert!(!job.has_failed_edits());
        set_chunk_capacity(&fixture, LARGE_CAPACITY_BYTES);
        fixture.sleep(RETRY_TIME).await;
        assert!(read_files(&fixture, "ledger").await.is_empty());
    });
}

#[test]
fn a_drop_fences_only_the_handles_with_dependent_edits() {
    for keeps_handle in [false, true] {
        run_test(4, async |fixture| {
            let [script, service] = start_jobs(&fixture, ["output", "log"]).await;
            let service_log = open_path(&service, "log", OpenOptions::WRITE).await;
            let reader = open_path(&service, "log", OpenOptions::READ).await;
            leave_edits(&script, "output", &generate_content(100_000)).await;
            let script_log = open_path(&script, "log", OpenOptions::WRITE).await;
            script_log.append(b" script").await.unwrap();
            let script_log = keeps_handle.then_some(script_log);
            fixture.create_client(AUSTIN).write_file(b"output", b"other").await.unwrap();

            service_log.append(b" service").await.and(service_log.sync().await).unwrap();
            assert_eq!(read_whole_file(&reader).await, "old service");
            assert!(script.write_file(b"marker", b"").await.is_err());
            if let Some(log) = script_log {
                assert_eq!([log.append(b"x").await, log.sync().await, log.close().await], [Err(Error::Fenced); 3]);
            }
            fixture.sleep(RETRY_TIME).await;
            assert_eq!(read_files(&fixture, "log").await, [&b"old service"[..], b"old script"]);
        });
    }
}
