//! Makes a client's chunk writes fail together with its other calls when a quorum is lost.

use std::rc::Rc;

use pandofs_transport::{NodeId, OutageDetector, Target};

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
        self.run_write(Target::ChunkNodes(nodes), self.replicas.write_chunk(message)).await
    }

    pub(crate) async fn run_write(
        &self,
        target: Target,
        write: impl Future<Output = Result<(), ChunkError>>,
    ) -> Result<(), ChunkError> {
        let Some(detector) = self.outage_detector.get() else { return write.await };
        let call = async { Some(write.await).filter(|result| *result != Err(ChunkError::NoQuorum)) };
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
