//! The messages between the steps of a job.
//!
//! Small ones pass through the topology leader, inside the reply to one step and the request for the next, so that they
//! cost no call of their own. Large ones go from shard to shard, so that its traffic does not grow with the cut.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_runtime::codec::share_bytes;
use pandofs_runtime::{count, probe};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use super::Merges;
use super::job::Epoch;
use super::poll::{CoordinatorReply, CoordinatorRequest};

/// After this time, the topology leader carries the message instead.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(500);

/// The epoch of a job and the index of one of its steps.
pub(crate) type StepId = (Epoch, u32);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Message(#[serde(deserialize_with = "share_bytes")] Bytes);

/// What one shard sends to another in one step. `None` if it is in the receiver's [`Mailbox`].
pub(crate) type Batch = Option<Vec<Message>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Delivery {
    /// The step that sent the messages.
    step: StepId,
    sender: ShardId,
    messages: Vec<Message>,
}

/// The deliveries to one shard's leader, of at most one job.
#[derive(Default)]
pub(crate) struct Mailbox {
    epoch: Epoch,
    /// By the index of the step and the sender.
    messages: BTreeMap<(u32, ShardId), Vec<Message>>,
}

impl Mailbox {
    pub fn add_delivery(&mut self, Delivery { step: (epoch, index), sender, messages }: Delivery) {
        if epoch > self.epoch {
            *self = Self { epoch, ..Self::default() };
        }
        if epoch == self.epoch {
            self.messages.insert((index, sender), messages);
        }
    }

    /// The input of `step`. `None` if a batch was delivered to another leader of the shard.
    pub fn take_messages(&mut self, step: StepId, batches: Vec<(ShardId, Batch)>) -> Option<Vec<(ShardId, Bytes)>> {
        let ((epoch, index), mut input) = (step, Vec::new());
        for (sender, batch) in batches {
            let take_delivery = || (epoch == self.epoch).then(|| self.messages.remove(&(index - 1, sender)))?;
            input.extend(batch.or_else(take_delivery)?.into_iter().map(|Message(message)| (sender, message)));
        }
        Some(input)
    }
}

impl Merges {
    /// Returns what the topology leader must pass on, by destination.
    pub(super) async fn send_messages(
        &self,
        step: StepId,
        sender: ShardId,
        outbound: Vec<(ShardId, Bytes)>,
    ) -> Vec<(ShardId, Batch)> {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        outbound.into_iter().for_each(|(shard, message)| batches.entry(shard).or_default().push(Message(message)));
        let count_bytes = |messages: &[Message]| messages.iter().map(|Message(message)| message.len()).sum::<usize>();
        let mut batches = Vec::from_iter(batches);
        batches.sort_by_key(|(_, messages)| Reverse(count_bytes(messages)));
        let is_relayed = |shard| shard != sender && ![shard, sender].contains(&ShardId::TOPOLOGY);
        let relayed = batches.iter().filter(|&&(shard, _)| is_relayed(shard));
        let mut relayed_bytes: usize = relayed.map(|(_, messages)| count_bytes(messages)).sum();
        let send_batch = |(shard, messages): (ShardId, Vec<Message>)| {
            let is_large = is_relayed(shard) && relayed_bytes > self.shards.options.max_relayed_bytes;
            if is_large {
                probe!("store.step_messages_delivered_directly");
                count!("merges.direct_bytes", count_bytes(&messages));
                relayed_bytes -= count_bytes(&messages);
            }
            async move {
                if is_large || shard == sender {
                    let request = CoordinatorRequest::Deliver(Delivery { step, sender, messages: messages.clone() });
                    if let Ok(CoordinatorReply::Accepted) = self.call_shard(shard, request, DELIVERY_TIMEOUT).await {
                        return (shard, None);
                    }
                }
                count!("merges.relayed_bytes", if is_relayed(shard) { count_bytes(&messages) } else { 0 });
                count!(
                    "merges.topology_sent_bytes",
                    if sender == ShardId::TOPOLOGY { count_bytes(&messages) } else { 0 }
                );
                (shard, Some(messages))
            }
        };
        join_all(batches.into_iter().map(send_batch)).await
    }
}
