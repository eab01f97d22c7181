//! The creation and removal of a node's groups as the site map changes.

use std::rc::Rc;

use pandofs_transport::{NodeState, ShardId, SiteMap};

use crate::group::{Event, Group, GroupLog};
use crate::message::EntryId;
use crate::node::Node;

impl Node {
    /// Adopts a newer map.
    pub fn apply_map(&mut self, map: Rc<SiteMap>) {
        self.wal.store_map(&map);
        for mut group in std::mem::take(&mut self.groups) {
            let placement = *map.get_placement(group.shard);
            if let Some(rank) = placement.find_rank(self.own_index) {
                group.update_placement(placement, rank, &mut self.wal);
                self.groups.push(group);
            } else {
                self.drop_group(group);
            }
        }
        self.map = map;
        self.create_groups();
    }

    fn drop_group(&mut self, mut group: Group) {
        self.dropped_group_events.extend(group.stop().map(|event| (group.shard, event)));
        self.dropped_tables.push((group.shard, group.discard_replica(&mut self.wal)));
    }

    /// Replaces the replica of `shard` by an empty one. The new session makes its peers forget what it has acknowledged.
    pub fn discard_group(&mut self, shard: ShardId) {
        if let Some(index) = self.groups.iter().position(|group| group.shard == shard) {
            let group = self.groups.remove(index);
            self.drop_group(group);
            self.peers.replace_own_session();
        }
    }

    /// Clears the tables of the dropped groups whose logs are durably discarded.
    pub fn clear_dropped_tables(&mut self) {
        let durable_position = self.wal.durable_position;
        let cleared: Vec<_> =
            self.dropped_tables.extract_if(.., |(_, position)| *position <= durable_position).collect();
        for (shard, _) in cleared {
            self.clear_table(shard);
            self.dropped_group_events.push((shard, Event::Load));
        }
    }

    /// `shard` gets no group before the next checkpoint, because a crash would combine its new log with the old table.
    pub fn clear_table(&mut self, shard: ShardId) {
        self.database.get_table(shard).clear();
        self.cleared_tables.insert(shard, false);
        self.needs_checkpoint = true;
    }

    /// Creates an empty group for each new shard of this node, and connects all groups to their peers.
    pub fn create_groups(&mut self) {
        for &shard in &self.shards {
            let placement = *self.map.get_placement(shard);
            if let Some(rank) = placement.find_rank(self.own_index)
                && let Err(position) = self.groups.binary_search_by_key(&shard, |group| group.shard)
                && !self.dropped_tables.iter().any(|&(dropped, _)| dropped == shard)
                && !self.cleared_tables.contains_key(&shard)
            {
                let state = (self.database.get_table(shard), EntryId::default(), GroupLog::default());
                let group = Group::recover(shard, placement, rank, state, &mut self.wal);
                self.groups.insert(position, group.expect("an empty log has no gap"));
            }
        }
        let nodes = self.groups.iter().flat_map(|group| self.map.get_placement(group.shard).list_nodes());
        nodes.filter(|&index| index != self.own_index).for_each(|index| self.peers.add_peer(index));
        self.peers.retain_peers(|index| self.map.find_node(index).is_some_and(|node| node.state != NodeState::Removed));
        for group in &mut self.groups {
            group.start_if_ready(&self.peers);
            group.query_peers();
        }
    }
}
