//! The errors of the store's calls.

use pandofs_consensus::NotLeader;
use pandofs_transport::RouteError;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    /// This attempt had no effect.
    #[error("this node does not lead the shard")]
    NotLeader { leader_index: Option<u16> },
    /// This attempt had no effect.
    #[error("a lock or another shard stayed unavailable")]
    Aborted,
    /// A retry with the same request id tells the outcome.
    #[error("the transaction may or may not have committed")]
    OutcomeUnknown,
    #[error("the request is malformed or too large, or a later request of its slot has completed")]
    InvalidRequest,
    #[error("the snapshot has expired, or its shard has a new leader")]
    SnapshotExpired,
    #[error("this site is retired or has lost part of its history, and accepts no writes")]
    SiteRefused,
    /// This attempt had no effect.
    #[error("the request started so long ago that the outcome of its earlier attempts is no longer recorded")]
    RequestExpired,
    #[error("the request timed out: the shard has no reachable leader, or is overloaded")]
    TimedOut,
    #[error("the history of that timestamp is no longer retained")]
    HistoryExpired,
}

impl StoreError {
    /// The error that tells a [`ShardRouter`] whether the request can have had an effect, and where to retry it.
    pub fn to_route_error(self) -> RouteError {
        match self {
            Self::NotLeader { leader_index } => RouteError::NotLeader { leader_index },
            Self::Aborted | Self::SnapshotExpired => RouteError::NotLeader { leader_index: None },
            Self::OutcomeUnknown | Self::TimedOut => RouteError::NoReply,
            Self::InvalidRequest | Self::SiteRefused | Self::RequestExpired | Self::HistoryExpired => {
                RouteError::Rejected
            }
        }
    }
}

impl From<NotLeader> for StoreError {
    fn from(NotLeader { leader_index }: NotLeader) -> Self {
        Self::NotLeader { leader_index }
    }
}

impl From<RouteError> for StoreError {
    fn from(error: RouteError) -> Self {
        match error {
            RouteError::NotLeader { .. } | RouteError::Overloaded => Self::Aborted,
            RouteError::NoReply => Self::OutcomeUnknown,
            RouteError::Rejected => Self::InvalidRequest,
        }
    }
}
