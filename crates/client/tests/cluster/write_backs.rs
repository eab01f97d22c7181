//! A write-back changes only the bytes that differ from what the page cache was given, and never the size.

use std::rc::Rc;

use pandofs_client::{Client, File, OpenOptions, PageCache};
use pandofs_runtime::LocalBoxFuture;

use crate::fixture::{AUSTIN, generate_content, open_path, run_test};

/// A kernel that has yet to drop its old pages.
struct SlowCache;

impl PageCache for SlowCache {
    fn start_invalidation(self: Rc<Self>, _: u64, _: u64) {}

    fn wait_for_invalidation(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(std::future::pending())
    }

    fn wait_for_write_back(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

async fn map_file(client: &Client) -> File {
    let mut file = open_path(client, "f", OpenOptions::READ_WRITE).await;
    assert!(file.claim_mapping().await.unwrap());
    file.attach_cache(Rc::new(SlowCache), true);
    file
}

/// Makes edit number `index` to `file` and to `model`, and saves it.
async fn edit_file(file: &File, model: &mut Vec<u8>, index: usize) {
    match index {
        0 => file.append(b"record").await.map(|()| model.extend(b"record")),
        1 => file.write_at(50, b"field").await.map(|()| model[50..55].copy_from_slice(b"field")),
        2 => file.set_size(20).await.map(|()| model.truncate(20)),
        _ => file.punch_hole(30, 10).await.map(|()| model[30..40].fill(0)),
    }
    .unwrap();
    file.sync().await.unwrap();
}

#[test]
fn a_store_undoes_no_edit_of_another_handle() {
    for (size, edit_index) in [100, 100_000].into_iter().flat_map(|size| (0..4).map(move |index| (size, index))) {
        for (is_same_client, is_written_back_first) in [(true, false), (false, false), (false, true)] {
            run_test(1, async |fixture| {
                let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
                let mut expected = generate_content(size);
                client.write_file(b"f", &expected).await.unwrap();
                let mapped = map_file(&client).await;
                let writer = open_path(if is_same_client { &client } else { &other }, "f", OpenOptions::WRITE).await;
                expected[..5].copy_from_slice(b"store");
                let pages = [&expected[..], &[0; 100]].concat();
                if is_written_back_first {
                    mapped.write_back_pages(0, pages.clone()).await.unwrap();
                }
                edit_file(&writer, &mut expected, edit_index).await;
                if !is_written_back_first {
                    mapped.get_attributes().await.unwrap();
                    mapped.write_back_pages(0, pages).await.unwrap();
                }
                mapped.sync().await.unwrap();
                let case = (size, edit_index, is_same_client, is_written_back_first);
                assert!(other.read_file(b"f").await.unwrap() == expected, "{case:?}");
            });
        }
    }
}

#[test]
fn a_store_to_a_page_that_was_read_again_can_restore_the_old_value() {
    run_test(2, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        client.write_file(b"f", b"flag=0").await.unwrap();
        let (mapped, writer) = (map_file(&client).await, open_path(&client, "f", OpenOptions::WRITE).await);
        writer.write_at(5, b"1").await.unwrap();
        assert_eq!(mapped.read_bytes(0, 4096, true).await.unwrap(), "flag=1");
        mapped.write_back_pages(0, b"flag=0".into()).await.unwrap();
        assert_eq!(client.read_file(b"f").await.unwrap(), "flag=0");
    });
}
