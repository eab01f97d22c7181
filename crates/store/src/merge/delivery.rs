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
use super::job::{Epoch, Round};
use super::poll::{CoordinatorReply, CoordinatorRequest};

/// After this time, the topology leader carries the message instead.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Message(#[serde(deserialize_with = "share_bytes")] Bytes);

/// What one shard sends to another in one step.
#[derive(Serialize, Deserialize)]
pub(crate) enum Batch {
    Relayed(Vec<Message>),
    /// It is in the receiver's [`Mailbox`], under the round that sent it.
    Delivered(Round),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Delivery {
    epoch: Epoch,
    round: Round,
    sender: ShardId,
    messages: Vec<Message>,
}

/// The deliveries to one shard's leader, of at most one job.
#[derive(Default)]
pub(crate) struct Mailbox {
    epoch: Epoch,
    /// By the round and the shard that sent them.
    messages: BTreeMap<(Round, ShardId), Vec<Message>>,
}

impl Mailbox {
    pub fn add_delivery(&mut self, Delivery { epoch, round, sender, messages }: Delivery) {
        if epoch > self.epoch {
            *self = Self { epoch, ..Self::default() };
        }
        if epoch == self.epoch {
            self.messages.insert((round, sender), messages);
        }
    }

    /// The input of a step. `None` if a batch was delivered to another leader of the shard.
    pub fn take_messages(&mut self, epoch: Epoch, batches: Vec<(ShardId, Batch)>) -> Option<Vec<(ShardId, Bytes)>> {
        let mut input = Vec::new();
        for (sender, batch) in batches {
            let messages = match batch {
                Batch::Relayed(messages) => messages,
                Batch::Delivered(round) if epoch == self.epoch => self.messages.remove(&(round, sender))?,
                Batch::Delivered(_) => return None,
            };
            input.extend(messages.into_iter().map(|Message(message)| (sender, message)));
        }
        Some(input)
    }
}

impl Merges {
    /// Returns what the topology leader must pass on, by destination.
    pub(super) async fn send_messages(
        &self,
        epoch: Epoch,
        round: Round,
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
                    let request =
                        CoordinatorRequest::Deliver(Delivery { epoch, round, sender, messages: messages.clone() });
                    if let Ok(CoordinatorReply::Accepted) = self.call_shard(shard, request, DELIVERY_TIMEOUT).await {
                        return (shard, Batch::Delivered(round));
                    }
                }
                count!("merges.relayed_bytes", if is_relayed(shard) { count_bytes(&messages) } else { 0 });
                count!(
                    "merges.topology_sent_bytes",
                    if sender == ShardId::TOPOLOGY { count_bytes(&messages) } else { 0 }
                );
                (shard, Batch::Relayed(messages))
            }
        };
        join_all(batches.into_iter().map(send_batch)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_gets_only_the_deliveries_of_its_own_job() {
        let (round, sender, mut mailbox) =
            (Round { step_index: 0, is_last_of_step: true }, ShardId(2), Mailbox::default());
        // The delivery of the aborted job 1 arrives late, and that of job 2 twice.
        for job in [2, 2, 1] {
            let messages = vec![Message(Bytes::from(vec![job]))];
            mailbox.add_delivery(Delivery { epoch: (1, job.into()), round, sender, messages });
        }
        let mut take_messages = |job| mailbox.take_messages((1, job), vec![(sender, Batch::Delivered(round))]);
        assert_eq!([1, 3, 2, 2].map(&mut take_messages), [None, None, Some(vec![(sender, vec![2].into())]), None]);
    }
}
