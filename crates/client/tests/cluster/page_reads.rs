//! Reads that fill a page cache while other threads move the file to new versions.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use pandofs_client::{Error, OpenOptions, ProcessModel, ThreadId, ThreadState};
use pandofs_runtime::LocalBoxFuture;

use crate::fixture::{AUSTIN, open_path, run_test};
use crate::mapping_claims::QueuedPage;

const PAGE_BYTES: usize = 4096;
const PAGE_COUNT: usize = 50;

#[test]
fn a_read_of_several_requests_returns_one_version() {
    run_test(1, async |fixture| {
        let (client, writer) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        writer.write_file(b"f", &[1; PAGE_COUNT * PAGE_BYTES]).await.unwrap();
        let mut file = open_path(&client.with_thread(ThreadId(1)), "f", OpenOptions::READ).await;
        file.attach_cache(Rc::new(QueuedPage::default()), true);
        writer.write_file(b"f", &[2; PAGE_COUNT * PAGE_BYTES]).await.unwrap();
        let read_pages = async {
            for index in 0..PAGE_COUNT {
                assert_eq!(file.read_at((index * PAGE_BYTES) as u64, PAGE_BYTES).await.unwrap()[0], 1, "page {index}");
                fixture.cluster.simulation.sleep(Duration::from_millis(3)).await;
            }
        };
        let ((), other) = join(read_pages, open_path(&client.with_thread(ThreadId(2)), "f", OpenOptions::READ)).await;
        assert_eq!(other.read_at(0, 1).await.unwrap()[0], 2);
    });
}

#[test]
fn a_refresh_waits_for_an_admitted_read_and_delays_the_next() {
    run_test(1, async |fixture| {
        let (client, writer) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        writer.write_file(b"f", b"old").await.unwrap();
        let mut file = open_path(&client.with_thread(ThreadId(1)), "f", OpenOptions::READ).await;
        file.attach_cache(Rc::new(QueuedPage::default()), true);
        let admission = file.admit_cached_read().await;
        writer.write_file(b"f", b"longer").await.unwrap();
        let start_reads = async {
            fixture.cluster.simulation.sleep(Duration::from_millis(500)).await;
            assert_eq!(file.get_size(), 3);
            drop(admission);
            drop(file.admit_cached_read().await);
            assert_eq!(file.get_size(), 6);
        };
        join(start_reads, open_path(&client.with_thread(ThreadId(2)), "f", OpenOptions::READ)).await;
    });
}

struct BlockedWriters;

impl ProcessModel for BlockedWriters {
    fn is_descendant(&self, _: ThreadId, _: ThreadId) -> bool {
        true
    }

    fn get_thread_state(&self, _: ThreadId) -> ThreadState {
        ThreadState::Blocked
    }

    fn is_writing(&self, _: ThreadId) -> LocalBoxFuture<'_, bool> {
        Box::pin(async { true })
    }

    fn write_back_mappings(&self, _: ThreadId, _: Option<u64>) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn refresh_open_files(&self, _: ThreadId, _: u64) -> LocalBoxFuture<'_, Result<(), Error>> {
        Box::pin(async { Ok(()) })
    }
}

#[test]
fn a_thread_that_is_blocked_in_a_write_has_ended_its_read() {
    run_test(1, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        client.set_process_model(Box::new(BlockedWriters));
        client.write_file(b"f", b"old").await.unwrap();
        let file = open_path(&client.with_thread(ThreadId(1)), "f", OpenOptions::READ).await;
        file.record_cached_read();
        let wait = file.wait_for_cached_reads(|| false);
        assert!(client.get_runtime().run_with_timeout(Duration::from_millis(20), wait).await.is_ok());
    });
}
