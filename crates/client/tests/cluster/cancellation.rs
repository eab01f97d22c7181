//! A cancelled call has no effect, and a call with an effect cannot be cancelled.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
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
fn a_dropped_open_returns_its_delegation() {
    for is_creation in [false, true] {
        run_test(30, async |fixture| {
            let (client, other_client) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            let inode = client.create_file(Inode::ROOT, b"old", 0o644, b"").await.unwrap().inode;
            let result = match is_creation {
                true => client.create_and_open(Inode::ROOT, b"new", 0o644, OpenOptions::WRITE).now_or_never(),
                false => client.open_file(inode, OpenOptions::WRITE).now_or_never(),
            };
            assert!(result.is_none());
            fixture.sleep(Duration::from_secs(2)).await;
            let write = other_client.write_file(if is_creation { b"new" } else { b"old" }, b"content");
            client.get_runtime().run_with_timeout(Duration::from_secs(1), write).await.unwrap().unwrap();
        });
    }
}
