//! Keeps a client from raising a node's collection epoch above the one that the site's collector has chosen.
//!
//! A node stamps chunks with its epoch, so an epoch from the future would keep all later garbage from being freed. A
//! correct client is ahead of a node only if that node has missed an announcement, or has lost it in a crash.

use std::rc::Rc;

use pandofs_runtime::LocalBoxFuture;
use tokio::sync::Mutex;

use super::index::Index;

/// Reads the site's collection epoch from its metadata. It may stop at any value of at least its argument, and yields
/// `None` if it can neither reach nor rule out such a value.
pub type EpochSource = Rc<dyn Fn(u64) -> LocalBoxFuture<'static, Option<u64>>>;

pub struct EpochCheck {
    source: EpochSource,
    /// A node sends one query at a time.
    query_lock: Mutex<()>,
}

impl EpochCheck {
    pub fn new(source: EpochSource) -> Self {
        Self { source, query_lock: Mutex::default() }
    }

    /// Whether the site has reached `epoch`, in which case `index` has too. `None` if the site's metadata does not answer.
    pub async fn confirm_epoch(&self, index: &Index, epoch: u64) -> Option<bool> {
        if epoch > index.get_epoch() {
            let _guard = self.query_lock.lock().await;
            if epoch > index.get_epoch() {
                index.raise_epoch((self.source)(epoch).await?);
            }
        }
        Some(epoch <= index.get_epoch())
    }
}
