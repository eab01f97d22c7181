//! Membership changes on a simulated cluster.

use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime_sim::Process;
use pandofs_transport::{ChangeError, MapChange, NodeAddresses, NodeId, SiteId, SiteLayout, SiteMap};

use super::SimulatedCluster;

const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const BALANCING_TIMEOUT: Duration = Duration::from_secs(300);

impl SimulatedCluster {
    /// The newest map of `site` that the administrator knows.
    pub fn get_map(&self, site: SiteId) -> Rc<SiteMap> {
        self.administrator.membership.get_map(site)
    }

    /// Registers a node at `site`, and starts it. After an error, the next call repeats the registration.
    pub async fn add_node(&self, site: SiteId) -> Result<NodeId, ChangeError> {
        let node_index = self.nodes.borrow().keys().filter(|node| node.site == site).count() as u16;
        let name = format!("{}-{node_index}", self.layout.get_site_name(site));
        let addresses = NodeAddresses { metadata: format!("{name}:1"), data: format!("{name}:2") };
        self.change_map(site, MapChange::AddNode { node_index, name, addresses }).await?;
        let node = NodeId { site, index: node_index };
        self.wipe_and_restart_node(node);
        Ok(node)
    }

    /// The same cluster with a further site, whose nodes are started. The other nodes learn of the site when they are
    /// restarted through the result, which replaces `self`.
    pub fn append_site(&self, name: &str, node_count: u16) -> Rc<Self> {
        let (mut layout, site) = ((*self.layout).clone(), SiteId(self.layout.sites.len() as u16));
        layout.sites.push(SiteLayout { is_added: true, ..SiteLayout::create_uniform(name, node_count) });
        let layout = Rc::new(layout);
        let cluster = Rc::new_cyclic(|this| Self {
            engine_runtimes: self.engine_runtimes.clone(),
            loops: self.loops.clone(),
            simulation: self.simulation.clone(),
            administrator: self.simulation.start_administrator().create_router(layout.clone()),
            layout,
            options: self.options.clone(),
            get_rack: self.get_rack.clone(),
            nodes: self.nodes.clone(),
            this: this.clone(),
        });
        cluster.layout.list_nodes(site).for_each(|node| cluster.wipe_and_restart_node(node));
        cluster
    }

    /// Starts to move everything off `node`. It is refused unless three other nodes are active.
    pub async fn drain_node(&self, node: NodeId) -> Result<(), ChangeError> {
        self.change_map(node.site, MapChange::DrainNode { node_index: node.index }).await
    }

    /// It is refused until [`SiteMap::is_vacant`]. The process of `node` keeps running.
    pub async fn remove_node(&self, node: NodeId) -> Result<(), ChangeError> {
        self.change_map(node.site, MapChange::RemoveNode { node_index: node.index }).await
    }

    /// # Panics
    /// If the map of `site` does not satisfy `condition` within five minutes.
    pub async fn wait_for_map(&self, site: SiteId, condition: impl Fn(&SiteMap) -> bool) {
        let deadline = self.simulation.get_time() + BALANCING_TIMEOUT;
        while !condition(&*self.administrator.membership.refresh_map(site).await) {
            assert!(self.simulation.get_time() < deadline, "the map of {site:?} stays at {:?}", self.get_map(site));
            self.simulation.sleep(POLL_INTERVAL).await;
        }
    }

    /// Tells a new process about the nodes that have been added so far, as a current cluster file does.
    pub fn load_cluster_file(&self, process: &Process) {
        for loop_index in 0..self.layout.event_loop_count {
            process.get_loop_network(loop_index).get_map_cache().set_listed_nodes(self.nodes.borrow().keys().copied());
        }
    }

    async fn change_map(&self, site: SiteId, change: MapChange) -> Result<(), ChangeError> {
        self.administrator.change_map(site, &change, CHANGE_TIMEOUT).await.map(drop)
    }
}
