//! Makes `umount` fail with `EBUSY` while it would lose edits that no handle holds.
//!
//! The kernel asks no file system before an unmount, but it refuses one while the mount has a descriptor.

use std::rc::Rc;

use pandofs_client::Client;
use tokio::sync::oneshot;

use super::SelfCalls;
use super::descriptors::WALK_TIMEOUT;
use crate::interrupt::run_until;

impl SelfCalls {
    /// Call after a failed `close` or release. It lasts until `client` has no failed edits, or until a lazy unmount.
    pub async fn block_unmount(self: &Rc<Self>, client: &Client) {
        if !client.has_failed_edits() || self.is_unmount_blocked.replace(true) {
            return;
        }
        let (calls, client, (sender, receiver)) = (self.clone(), client.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            let (directory, mut is_unmounted) = (calls.directory.clone(), calls.is_unmounted.subscribe());
            let descriptor = calls.directory.pool.start_job(move || directory.open_by_path()).await;
            let _ = sender.send(());
            if descriptor.is_ok() {
                run_until(client.wait_for_failed_edits(), is_unmounted.wait_for(|&is_unmounted| is_unmounted)).await;
            }
            calls.is_unmount_blocked.set(false);
            calls.directory.pool.start_job(move || drop(descriptor)).await;
        });
        let _ = self.runtime.run_with_timeout(WALK_TIMEOUT, receiver).await;
    }
}
