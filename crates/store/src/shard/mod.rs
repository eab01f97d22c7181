//! The replicas of one event loop, and the leaders among them. Every other part of the store builds on these.

pub(crate) mod audit;
pub(crate) mod command;
pub(crate) mod leader;
pub(crate) mod receipts;
pub(crate) mod replica;
pub(crate) mod rollback;
pub(crate) mod rows;
pub(crate) mod staged;
pub(crate) mod write;

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use pandofs_consensus::Consensus;
use pandofs_storage::Database;
use pandofs_transport::{ShardId, ShardRouter, SiteId};

use self::leader::Leader;
use self::replica::Replica;
use self::rows::{MERGE_STATE_KEY, MergeState, load_or_default};
use crate::{Application, StableTimestamps, StoreError, StoreOptions};

pub struct Shards {
    pub(crate) router: Rc<ShardRouter>,
    pub(crate) site: SiteId,
    pub(crate) options: StoreOptions,
    pub(crate) consensus: Rc<Consensus>,
    pub(crate) application: OnceCell<Rc<dyn Application>>,
    /// Indexed by shard. Those that this node does not hold stay empty.
    replicas: Vec<RefCell<Replica>>,
    pub(crate) leaders: Vec<RefCell<Option<Rc<Leader>>>>,
}

impl Shards {
    pub(crate) fn new(
        router: Rc<ShardRouter>,
        site: SiteId,
        database: &Database,
        consensus: Rc<Consensus>,
        options: StoreOptions,
    ) -> Rc<Self> {
        let create_replica =
            |shard| RefCell::new(Replica::new(site, shard, database.get_table(shard), options.min_run_bytes));
        let replicas = router.layout.list_shards().map(create_replica).collect();
        let leaders = router.layout.list_shards().map(|_| RefCell::default()).collect();
        Rc::new(Self { router, site, options, consensus, application: OnceCell::new(), replicas, leaders })
    }

    /// Every operation of another site that this site has not merged has a greater timestamp. The node must hold a
    /// replica of the topology shard.
    pub fn get_horizon(&self) -> u64 {
        let state = self.load_merge_state();
        // A site that is not in the stored count has not been imported yet.
        let known_sites = self.list_peer_sites().filter(|site| state.site_count == 0 || site.0 < state.site_count);
        let timestamps =
            state.list_open_origins(known_sites).map(|origin| state.merged.get(origin).max(state.added_at.get(origin)));
        timestamps.min().unwrap_or_else(|| self.router.clock.get_highest_timestamp().saturating_sub(1))
    }

    /// What may be collected on `shard`. It allows nothing unless this node leads the shard.
    pub fn get_stable_timestamps(&self, shard: ShardId) -> StableTimestamps {
        self.get_leader(shard).map(|leader| leader.streams.directive.borrow().collectable).unwrap_or_default()
    }

    /// Whether the final cut of `origin` is agreed, as far as this node's leader of `shard` has heard.
    pub fn is_retired(&self, shard: ShardId, origin: SiteId) -> bool {
        let leader = self.get_leader(shard);
        leader.is_ok_and(|leader| leader.streams.directive.borrow().retirements.get_final_cut(origin).is_some())
    }

    /// A timestamp through which this site has merged `origin`. It is 0 unless this node leads `shard`.
    pub fn get_merged_timestamp(&self, shard: ShardId, origin: SiteId) -> u64 {
        self.get_leader(shard).map_or(0, |leader| leader.streams.directive.borrow().merged.get(origin))
    }

    pub fn is_leading(&self, shard: ShardId) -> bool {
        self.get_leader(shard).is_ok()
    }

    /// The monotonic time since which this node has led `shard`, if it does.
    pub fn get_leadership_start(&self, shard: ShardId) -> Option<Duration> {
        self.get_leader(shard).ok().map(|leader| leader.started_at)
    }

    /// Whether the replicas of `shard`, which this node leads, have only their reserve of disk space left.
    pub fn is_out_of_space(&self, shard: ShardId) -> bool {
        self.consensus.is_out_of_space(shard)
    }

    pub(crate) fn load_merge_state(&self) -> MergeState {
        load_or_default(&self.get_replica(ShardId::TOPOLOGY).borrow().table, MERGE_STATE_KEY)
    }

    pub(crate) fn get_application(&self) -> &dyn Application {
        self.application.get().expect("the store was started").as_ref()
    }

    pub(crate) fn get_replica(&self, shard: ShardId) -> &RefCell<Replica> {
        &self.replicas[shard.to_index()]
    }

    pub(crate) fn get_leader(&self, shard: ShardId) -> Result<Rc<Leader>, StoreError> {
        let leader = self.get_any_leader(shard)?;
        if leader.is_serving.get() { Ok(leader) } else { Err(StoreError::NotLeader { leader_index: None }) }
    }

    pub(crate) fn get_any_leader(&self, shard: ShardId) -> Result<Rc<Leader>, StoreError> {
        let leader = self.leaders.get(shard.to_index()).ok_or(StoreError::InvalidRequest)?.borrow().clone();
        leader.ok_or_else(|| StoreError::NotLeader { leader_index: self.consensus.get_leader_index(shard) })
    }

    pub(crate) fn list_peer_sites(&self) -> impl Iterator<Item = SiteId> + Clone + use<> {
        let site = self.site;
        self.router.layout.list_sites().filter(move |&other| other != site)
    }
}
