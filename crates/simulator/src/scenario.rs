//! The cluster shape, options and intensities that a seed selects.

use std::time::Duration;

use pandofs_runtime_sim::{LinkConditions, Simulation};
use pandofs_server::NodeOptions;
use pandofs_transport::{Layout, SiteId};

use crate::random::Random;

const SITE_NAMES: [&str; 5] = ["austin", "munich", "hsinchu", "bangalore", "haifa"];

/// What happens to the last site of the layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SiteChange {
    /// It is imported during the faults.
    Addition,
    /// It is destroyed when the faults end, and then retired.
    Loss,
}

#[derive(Debug)]
pub struct Scenario {
    pub layout: Layout,
    pub options: NodeOptions,
    /// The conditions without faults.
    pub lan: LinkConditions,
    pub wan: LinkConditions,
    /// Of each direction between two sites. `None` is unlimited.
    pub wan_megabits_per_second: Option<u32>,
    pub disk_delay: Duration,
    /// How long faults and workloads run. The longest value exceeds the timeout of a client's call.
    pub fault_duration: Duration,
    /// The longest time between two faults or repairs.
    pub fault_interval: Duration,
    pub client_count_per_site: usize,
    /// The site, if any, that adds a node and drains another.
    pub replacing_site: Option<SiteId>,
    pub site_change: Option<SiteChange>,
    /// The site, if any, at which reads are checked against every replica.
    pub register_site: Option<SiteId>,
    /// Whether all nodes lose power after the sites have converged.
    pub ends_with_power_loss: bool,
    /// Whether the run continues until no tombstone is left.
    pub waits_for_collection: bool,
    /// Whether the nodes of each site are in three racks, so that replicas move during the first faults.
    pub has_racks: bool,
    /// Whether the sites create, read and delete named snapshots during the faults.
    pub takes_snapshots: bool,
}

impl Scenario {
    pub fn generate(random: &Simulation) -> Self {
        let site_count = random.choose(&[1, 2, 2, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3, 4, 5]);
        let data_shard_count = random.choose(if site_count > 3 { &[1, 2] } else { &[1, 2, 2, 2, 3, 3, 4] });
        let node_count = random.choose(&[3, 3, 3, 3, 3, 3, 4, 5]);
        let choose_millis = |values| Duration::from_millis(random.choose(values));
        let lan_delay = Duration::from_micros(random.choose(&[100, 100, 1000, 3000]));
        let wan_delay = choose_millis(&[5, 40, 125]);
        let fault_duration = choose_millis(&[2000, 2000, 3000, 3000, 4000, 4000, 5000, 5000, 6000, 6000, 8000, 16_000]);
        let site_change = random.choose(&[SiteChange::Addition, SiteChange::Loss]);
        let site_change =
            (site_count > 1 && random.generate_bool(if site_count > 2 { 40 } else { 10 })).then_some(site_change);
        let mut layout = Layout::create_uniform(&SITE_NAMES[..site_count], node_count, data_shard_count);
        layout.event_loop_count = random.choose(&[1, 1, 2, 3]).min(data_shard_count as u8 + 1);
        layout.sites[site_count - 1].is_added = site_change == Some(SiteChange::Addition);
        let mut options = generate_options(random);
        // The check of a lost site needs its updates to be shorter than this.
        if site_change != Some(SiteChange::Loss) {
            options.store.rewrite_window = Duration::from_secs(1);
        }
        let choose_lasting_site =
            || SiteId(random.generate_index(site_count - usize::from(site_change.is_some())) as u16);
        Self {
            has_racks: node_count > 3 && random.generate_bool(50),
            layout,
            site_change,
            register_site: random.generate_bool(30).then(choose_lasting_site),
            options,
            lan: LinkConditions::with_delay(lan_delay, 2 * lan_delay),
            wan: LinkConditions::with_delay(wan_delay, wan_delay / 4),
            disk_delay: choose_millis(&[1, 2, 10, 20]),
            fault_duration,
            fault_interval: fault_duration / random.choose(&[3, 6, 12, 24]),
            client_count_per_site: random.choose(if site_count > 3 { &[1, 2] } else { &[2, 2, 3] }),
            replacing_site: random.generate_bool(20).then(choose_lasting_site),
            ends_with_power_loss: random.generate_bool(20),
            waits_for_collection: random.generate_bool(25),
            wan_megabits_per_second: random.choose(&[None, None, Some(2), Some(5), Some(50)]),
            takes_snapshots: random.generate_bool(40),
        }
    }

    pub fn get_last_site(&self) -> SiteId {
        SiteId(self.layout.sites.len() as u16 - 1)
    }

    /// The sites that exist throughout the run.
    pub fn list_lasting_sites(&self) -> impl Iterator<Item = SiteId> {
        self.layout.list_sites().filter(|&site| self.site_change.is_none() || site != self.get_last_site())
    }

    /// The sites that exist at the end of the run.
    pub fn list_final_sites(&self) -> Vec<SiteId> {
        match self.site_change {
            Some(SiteChange::Loss) => self.list_lasting_sites().collect(),
            _ => self.layout.list_sites().collect(),
        }
    }
}

/// Each size is either its default, or small enough that a run of a few hundred calls exceeds it.
fn generate_options(random: &Simulation) -> NodeOptions {
    let mut options = NodeOptions::default();
    let NodeOptions { consensus, balancer, store, namespace, .. } = &mut options;
    // A new segment is filled with zeros, which at the default size would take most of the run's time.
    consensus.segment_bytes = random.choose(&[2 << 10, 8 << 10, 32 << 10]);
    if random.generate_bool(75) {
        consensus.checkpoint_dirty_bytes = random.choose(&[8 << 10, 64 << 10]);
        consensus.checkpoint_log_bytes = random.choose(&[4 << 10, 32 << 10]);
        consensus.retained_log_bytes = random.choose(&[2 << 10, 2 << 10, 64 << 10]);
    }
    consensus.entry_cache_bytes = random.choose(&[1 << 10, consensus.entry_cache_bytes]);
    consensus.max_uncommitted_bytes = random.choose(&[8 << 10, consensus.max_uncommitted_bytes]);
    consensus.snapshot_page_bytes = random.choose(&[512, 4 << 10, consensus.snapshot_page_bytes]);
    balancer.dead_node_timeout = random.choose(&[Duration::from_secs(1), balancer.dead_node_timeout]);
    store.cut_bytes = random.choose(&[(256, 1024), store.cut_bytes]);
    store.min_offloaded_bytes = random.choose(&[0, 256, store.min_offloaded_bytes]);
    (store.max_relayed_bytes, store.max_unstaged_bytes) = (store.min_offloaded_bytes, store.min_offloaded_bytes);
    store.min_run_bytes = store.min_run_bytes.min(2 * store.min_offloaded_bytes);
    store.min_run_ratio = store.min_run_ratio.min(store.min_offloaded_bytes / 256);
    store.job_part_bytes = store.job_part_bytes.min(64 + 4 * store.min_offloaded_bytes);
    store.merge_interval = Duration::from_millis(random.choose(&[20, 50, 100, 100]));
    store.attachment_delay = random.choose(&[Duration::ZERO, store.attachment_delay]);
    store.stream_batch_bytes = random.choose(&[1, 512, store.stream_batch_bytes]);
    namespace.split_threshold = random.choose(&[1, 2, 4, namespace.split_threshold]);
    namespace.topology_slice_row_count = random.choose(&[1, 1, 2, namespace.topology_slice_row_count]);
    namespace.topology_slice_pause = Duration::from_millis(random.choose(&[0, 20, 200]));
    namespace.max_inline_regrouping_count = namespace.topology_slice_row_count;
    namespace.content_collection_interval = Duration::from_millis(500);
    options
}
