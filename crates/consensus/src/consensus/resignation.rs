//! A planned stop: the handover of all leaderships, and then the end of voting and following.

use super::Consensus;

/// An announcement waits this long for the log writes in progress, and for the requests of the peers.
const MAX_ANNOUNCEMENT_TICKS: usize = 50;

impl Consensus {
    /// From now on, this node hands over each leadership as soon as a follower can take it, and asks for none.
    pub fn refuse_leaderships(&self) {
        self.node.borrow_mut().is_resigning = true;
    }

    /// Returns when other nodes lead all local shards, which is never if a shard has no follower that is ready to lead.
    pub async fn resign_leaderships(&self) {
        self.refuse_leaderships();
        let own_index = Some(self.node.borrow().own_index);
        loop {
            // Two ticks pass before the leaders of the other shards have heard that this node is no successor.
            self.router.runtime.sleep(2 * self.options.tick_interval).await;
            if self.get_status().groups.iter().all(|group| group.leader_index != own_index) {
                return;
            }
        }
    }

    /// Ends this process's part in all groups, and makes its peers witnesses of that. Until it returns, the node still
    /// names the leaders to its callers.
    pub async fn announce_stop(&self) {
        for _ in 0..MAX_ANNOUNCEMENT_TICKS {
            let is_complete = self.node.borrow_mut().announce_stop();
            self.schedule_turn();
            self.router.runtime.sleep(self.options.tick_interval).await;
            if is_complete {
                return;
            }
        }
        tracing::warn!("the stop is not announced to all peers, so one that restarts can wait for this node");
    }
}
