//! The handover of all leaderships before a planned stop. The node keeps voting and following until it exits.

use super::Consensus;

impl Consensus {
    /// Returns when other nodes lead all local shards, which is never if a shard has no follower that is ready to lead.
    /// This node asks for no leadership again.
    pub async fn resign_leaderships(&self) {
        self.node.borrow_mut().is_resigning = true;
        let own_index = Some(self.node.borrow().own_index);
        loop {
            // Two ticks pass before the leaders of the other shards have heard that this node is no successor.
            self.router.runtime.sleep(2 * self.options.tick_interval).await;
            if self.get_status().groups.iter().all(|group| group.leader_index != own_index) {
                return;
            }
        }
    }
}
