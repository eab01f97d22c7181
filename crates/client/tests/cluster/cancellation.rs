//! A cancelled call has no effect, and a call with an effect cannot be cancelled.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use pandofs_client::{Cancellation, Client, Error, Inode, OpenOptions};

use crate::fixture::{AUSTIN, open_path, run_test};

/// Returns whether `call` could be cancelled at its first suspension, and its error.
async fn cancel_call<T>(client: &Client, call: impl Future<Output = Result<T, Error>>) -> (bool, Option<Error>) {
    let cancellation = Cancellation::default();
    let mut call = pin!(client.run_cancellable(&cancellation, call));
    assert!(call.as_mut().now_or_never().is_none());
    (cancellation.cancel_calls(), call.await.err())
}

#[test]
fn a_call_is_cancelled_only_before_its_effect() {
    const CANCELLED: (bool, Option<Error>) = (true, Some(Error::Cancelled));
    run_test(1, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let inode = client.create_file(Inode::ROOT, b"f", 0o644, b"saved").await.unwrap().inode;
        let options = OpenOptions { truncate: true, ..OpenOptions::WRITE };
        assert_eq!(cancel_call(&client, client.open_file(inode, options)).await, CANCELLED);
        assert_eq!(cancel_call(&client, client.truncate_file(inode, 2)).await, CANCELLED);

        // The unlink waits for the commit of this write, which must still complete.
        let file = open_path(&client, "f", OpenOptions::WRITE).await;
        file.write_at(0, b"S").await.unwrap();
        assert_eq!(cancel_call(&client, client.remove_file(Inode::ROOT, b"f")).await, CANCELLED);
        assert_eq!(other.read_file(b"f").await.unwrap(), "Saved");

        assert_eq!(cancel_call(&client, client.remove_file(Inode::ROOT, b"f")).await, (false, None));
    });
}

#[test]
fn edits_are_abandoned_only_by_their_last_writer() {
    run_test(2, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"000").await.unwrap();
        let file = open_path(&client, "f", OpenOptions::WRITE).await;
        file.abandon_edits();
        file.write_at(0, b"1").await.unwrap();
        let second = open_path(&client, "f", OpenOptions::WRITE).await;
        second.write_at(1, b"2").await.unwrap();
        file.abandon_edits();
        second.close().await.unwrap();
        file.write_at(2, b"3").await.unwrap();
        file.abandon_edits();
        drop(file);
        fixture.sleep(Duration::from_secs(30)).await;
        assert_eq!(other.read_file(b"f").await.unwrap(), "120");
    });
}

#[test]
fn edits_are_discarded_once_all_writers_have_abandoned_them() {
    for (abandoned_count, expected) in [(1, "1"), (2, "1"), (3, "0")] {
        run_test(3, async |fixture| {
            let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            client.write_file(b"f", b"0").await.unwrap();
            let mut files = join_all((0..4).map(|_| open_path(&client, "f", OpenOptions::WRITE))).await;
            // A dropped handle no longer counts as abandoned.
            let dropped_file = files.pop().unwrap();
            dropped_file.abandon_edits();
            drop(dropped_file);
            files[0].write_at(0, b"1").await.unwrap();
            files[..abandoned_count].iter().for_each(|file| file.abandon_edits());
            files.drain(..abandoned_count);
            fixture.sleep(Duration::from_secs(30)).await;
            assert_eq!(other.read_file(b"f").await.unwrap(), expected, "abandoned_count={abandoned_count}");
        });
    }
}
