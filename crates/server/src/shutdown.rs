//! The planned stop of a node. It is an optimisation: safety never depends on its completion.

use pandofs_consensus::Consensus;
use pandofs_runtime::SharedRuntime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Barrier;

use crate::{HANDOVER_TIMEOUT, ServerError};

/// Returns after SIGTERM, when the process can exit without causing an election. Each metadata event loop calls it,
/// and waits for the others at `handover_ended`.
pub(crate) async fn shut_down_on_sigterm(
    runtime: &SharedRuntime,
    consensus: &Consensus,
    handover_ended: &Barrier,
) -> Result<(), ServerError> {
    let refuse = |error| ServerError::Stopped(format!("cannot handle SIGTERM: {error}"));
    signal(SignalKind::terminate()).map_err(refuse)?.recv().await;
    let handover = async {
        consensus.resign_leaderships().await;
        handover_ended.wait().await;
    };
    match runtime.run_with_timeout(HANDOVER_TIMEOUT, handover).await {
        Ok(()) => tracing::info!("stopping after the handover of all leaderships"),
        Err(_) => tracing::warn!("stopping as a leader: no other replica was ready within {HANDOVER_TIMEOUT:?}"),
    }
    consensus.announce_stop().await;
    Ok(())
}
