//! Everything that passes between sites: the streams of operations, how far each site has got, and the addition and
//! retirement of sites.

mod commit_times;
pub(crate) mod continuity;
pub(crate) mod frame;
pub(crate) mod gossip;
pub mod import;
pub(crate) mod log;
mod progress;
pub(crate) mod recovery;
mod retained;
mod retirement;
mod round_trip;
pub(crate) mod stability;
mod stall;
mod standby;
pub(crate) mod stream;
pub(crate) mod verification;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use pandofs_progress::RetireRequest;
use pandofs_transport::SiteId;

use self::commit_times::CommitTimes;
use self::gossip::Gossip;
use self::round_trip::RoundTrip;
use self::verification::Verification;
use crate::Shards;
use crate::attachment::AuditValidity;
use crate::flow_control::intake::Intake;
use crate::history::catalog::SnapshotRequest;

pub(crate) struct Replication {
    shards: Rc<Shards>,
    pub gossip: RefCell<Gossip>,
    /// The topology leader applies it between two merges.
    pub retire_request: Cell<Option<RetireRequest>>,
    /// Likewise. The origin whose recovery window an administrator has given up.
    pub release_request: Cell<Option<SiteId>>,
    /// Likewise.
    pub snapshot_requests: RefCell<Vec<SnapshotRequest>>,
    /// Set by the collector, on the topology leader.
    pub retained_bytes: Cell<Option<pandofs_progress::RetainedBytes>>,
    pub audit_validity: RefCell<AuditValidity>,
    /// Indexed by shard.
    pub commit_times: Vec<RefCell<CommitTimes>>,
    /// Indexed by site.
    round_trips: Vec<RoundTrip>,
    verification: Verification,
    intake: Intake,
}

impl Replication {
    pub fn new(shards: Rc<Shards>) -> Rc<Self> {
        let round_trips = shards.router.layout.list_sites().map(|_| RoundTrip::default()).collect();
        Rc::new(Self {
            audit_validity: RefCell::default(),
            commit_times: shards.router.layout.list_shards().map(|_| RefCell::default()).collect(),
            intake: Intake::new(shards.options.stream_batch_bytes),
            shards,
            gossip: RefCell::default(),
            retire_request: Cell::new(None),
            release_request: Cell::new(None),
            snapshot_requests: RefCell::default(),
            retained_bytes: Cell::new(None),
            round_trips,
            verification: Verification::default(),
        })
    }
}
