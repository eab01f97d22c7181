//! Receives the reply to an open whose future has been dropped.
//!
//! The reply can grant a delegation. A client without open files serves no recall, so the next writer would wait for its eviction.

use pandofs_runtime::LocalBoxFuture;

use crate::rpc::connection::ATTEMPT_TIMEOUT;
use crate::{Cancellation, Client};

struct RunningRequest<'a, T: 'static> {
    client: &'a Client,
    /// `None` once it has ended.
    future: Option<LocalBoxFuture<'static, T>>,
}

impl<T> Drop for RunningRequest<'_, T> {
    fn drop(&mut self) {
        let Some(future) = self.future.take() else { return };
        let (client, cancellation) = (self.client.clone(), Cancellation::default());
        cancellation.cancel_calls();
        self.client.get_runtime().spawn(async move {
            let request = client.run_cancellable(&cancellation, future);
            drop(client.get_runtime().run_with_timeout(ATTEMPT_TIMEOUT, request).await);
        });
    }
}

impl Client {
    /// Awaits `request`, whose output returns its delegation when it is dropped. If the caller stops waiting, the request
    /// continues for the time of one attempt, but starts no effect.
    pub(super) async fn run_delegation_request<T: 'static>(&self, request: impl Future<Output = T> + 'static) -> T {
        let mut running = RunningRequest { client: self, future: None };
        let output = running.future.insert(Box::pin(request)).await;
        running.future = None;
        output
    }
}
