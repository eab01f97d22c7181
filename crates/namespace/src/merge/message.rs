//! The messages between the steps of a merge, and their routing.

use std::collections::BTreeMap;

use pandofs_crdt::{ClaimChange, Inode, Operation};
use pandofs_protocol::NameHash;
use pandofs_runtime::HashMap;
use pandofs_runtime::codec::encode;
use pandofs_store::JobStep;
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::rows::{HeaderDelta, decode_stored};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Message {
    pub claims: Vec<ClaimChange>,
    pub headers: HashMap<Inode, HeaderDelta>,
    /// The receiver must report whether its partition of each of these directories has files.
    pub announced: Vec<Inode>,
    /// For the topology shard: whether the sender's partition of each of these directories has files.
    pub reports: Vec<(Inode, bool)>,
}

pub(super) fn take_messages(step: &mut JobStep) -> impl Iterator<Item = (ShardId, Message)> + use<> {
    std::mem::take(&mut step.messages).into_iter().map(|(sender, message)| (sender, decode_stored(&message)))
}

/// Collects one message per destination, with one delta per header.
pub(super) struct Outbox<'a> {
    state: &'a NodeState,
    pub shard: ShardId,
    messages: BTreeMap<ShardId, Message>,
}

impl<'a> Outbox<'a> {
    pub fn new(state: &'a NodeState, shard: ShardId) -> Self {
        Self { state, shard, messages: BTreeMap::new() }
    }

    pub fn add_claim_change(&mut self, change: ClaimChange) {
        let claim = change.get_claim();
        let parent = claim.location.parent;
        if claim.is_directory() {
            let subdirectory_count = if matches!(change, ClaimChange::Add(_)) { 1 } else { -1 };
            self.add_header_delta(parent, HeaderDelta { subdirectory_count, ..HeaderDelta::default() });
        }
        let shard = self.state.get_entry_shard(self.shard, parent, NameHash::compute(&claim.location.name));
        self.get_message(shard).claims.push(change);
    }

    pub fn add_attribute_changes(&mut self, operation: &Operation) {
        for parent in operation.list_touched_parents() {
            self.add_header_delta(parent, HeaderDelta::from_touch(operation.stamp));
        }
        if let Some(delta) = HeaderDelta::from_operation(operation) {
            self.add_header_delta(operation.inode, delta);
        }
    }

    /// Sends `delta` to the home partition, and to the others what they keep a copy of.
    pub fn add_header_delta(&mut self, directory: Inode, delta: HeaderDelta) {
        if delta.is_exclusive() {
            for shard in self.list_partition_shards(directory).skip(1) {
                self.get_message(shard).headers.entry(directory).or_default().merge(delta.to_partition_copy());
            }
        }
        let home = self.state.shards.get_home_shard(directory);
        self.get_message(home).headers.entry(directory).or_default().merge(delta);
    }

    pub fn add_announcement(&mut self, directory: Inode) {
        for shard in self.list_partition_shards(directory) {
            self.get_message(shard).announced.push(directory);
        }
    }

    pub fn add_report(&mut self, directory: Inode, has_files: bool) {
        self.get_message(ShardId::TOPOLOGY).reports.push((directory, has_files));
    }

    /// Makes the next step run on this shard.
    pub fn schedule_next_step(&mut self) {
        self.get_message(self.shard);
    }

    pub fn send_messages(self, step: &mut JobStep) {
        self.messages.iter().for_each(|(shard, message)| step.send(*shard, encode(message)));
    }

    fn list_partition_shards(&self, directory: Inode) -> impl Iterator<Item = ShardId> + use<> {
        self.state.shards.list_partition_shards(directory, self.state.is_split(self.shard, directory))
    }

    fn get_message(&mut self, shard: ShardId) -> &mut Message {
        self.messages.entry(shard).or_default()
    }
}
