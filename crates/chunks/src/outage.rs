//! Makes a client's chunk writes fail together with its other calls when a quorum is lost.

use std::rc::Rc;
use std::time::Duration;

use pandofs_transport::{NodeId, OutageDetector, Target};

use crate::chunk::ChunkId;
use crate::protocol::PutMessage;
use crate::replicas::{QUORUM, RETRY_DELAY, Replicas};
use crate::{ChunkClient, ChunkError};

impl ChunkClient {
    /// Has no effect on a client that has a detector already.
    pub fn set_outage_detector(&self, detector: Rc<OutageDetector>) {
        let _ = self.outage_detector.set(detector);
    }

    pub(crate) async fn write_chunk(&self, message: &PutMessage) -> Result<(), ChunkError> {
        let mut nodes = self.replicas.list_write_nodes(&message.chunk);
        nodes.sort_unstable();
        self.run_write(Target::ChunkNodes(nodes), || self.replicas.write_chunk(message)).await
    }

    /// The time until which a read that has started at `start_time` waits for the nodes of this site. `None` if a quorum of
    /// those of `chunk` answers.
    pub(crate) fn find_outage_deadline(&self, chunk: &ChunkId, start_time: Duration) -> Option<Duration> {
        self.replicas.check_peers(chunk).err()?;
        Some(start_time + self.outage_detector.get()?.get_call_timeout())
    }

    /// Repeats `fetch`, for which a caller waits, for as long as a read would wait for a chunk that no reachable node holds.
    pub async fn repeat_fetch<F: Future<Output = Result<(), ChunkError>>>(
        &self,
        fetch: impl Fn() -> F,
    ) -> Result<(), ChunkError> {
        let (timeout, mut deadline) = (self.options.read_timeout, None);
        loop {
            let start_time = self.runtime.get_monotonic_time();
            let result = fetch().await;
            let now = self.runtime.get_monotonic_time();
            // A search that finds no holder is shorter, so a holder was reachable until a moment ago.
            if now - start_time > timeout {
                deadline = Some(now + timeout);
            }
            if result != Err(ChunkError::Unavailable) || now >= *deadline.get_or_insert(start_time + timeout) {
                return result;
            }
            self.runtime.sleep_with_jitter(RETRY_DELAY).await;
        }
    }

    /// Repeats the write from `start_write` until it has found a quorum, or the call timeout has elapsed.
    pub(crate) async fn run_write<F: Future<Output = Result<(), ChunkError>>>(
        &self,
        target: Target,
        start_write: impl Fn() -> F,
    ) -> Result<(), ChunkError> {
        let Some(detector) = self.outage_detector.get() else { return start_write().await };
        let deadline = self.runtime.get_monotonic_time() + detector.get_call_timeout();
        let repeat_write = async {
            loop {
                self.runtime.sleep_with_jitter(RETRY_DELAY).await;
                match Box::pin(start_write()).await {
                    Err(ChunkError::NoQuorum) => {}
                    result => return result,
                }
            }
        };
        // The first attempt has no deadline, because it waits for as long as slow disks make progress.
        let call = async {
            match start_write().await {
                Err(ChunkError::NoQuorum) => {
                    let timeout = deadline.saturating_sub(self.runtime.get_monotonic_time());
                    self.runtime.run_with_timeout(timeout, repeat_write).await.ok()
                }
                result => Some(result),
            }
        };
        let create_probe = || wait_for_quorum(self.replicas.clone(), target);
        detector.run_call(target, call, create_probe).await.unwrap_or(Err(ChunkError::NoQuorum))
    }
}

async fn wait_for_quorum(replicas: Rc<Replicas>, target: Target) {
    let Target::ChunkNodes(nodes) = target else { return };
    let is_responsive = |node: &&NodeId| !replicas.rpc.check_suspect(**node);
    while nodes.iter().filter(is_responsive).count() < QUORUM {
        replicas.runtime.sleep(RETRY_DELAY).await;
    }
}
