//! Reads that fill a page cache while other threads move the file to new versions.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use pandofs_client::{OpenOptions, ThreadId};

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
