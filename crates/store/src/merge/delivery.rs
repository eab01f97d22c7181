//! The messages between the steps of a job.
//!
//! Small ones pass through the topology leader, inside the reply to one step and the request for the next, so that they
//! cost no call of their own. Large ones go from shard to shard, so that its traffic does not grow with the cut.
//! Those above `job_part_bytes` go in fragments, so that no message on the network grows with it either.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_runtime::codec::{decode_shared, encode, share_bytes};
use pandofs_runtime::{count, probe};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use super::Merges;
use super::job::{Epoch, Round, StepError};
use super::poll::{CoordinatorReply, CoordinatorRequest};

/// After this time, the topology leader carries the message instead.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(500);
/// After this time, the job fails.
const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Message(#[serde(deserialize_with = "share_bytes")] Bytes);

/// What one shard sends to another in one step.
#[derive(Serialize, Deserialize)]
pub(crate) enum Batch {
    Relayed(Vec<Message>),
    /// It is in the receiver's [`Mailbox`], under the round that sent it.
    Delivered(Round),
    /// Like `Delivered`, but the mailbox has this many fragments of the encoded messages.
    Fragmented(Round, usize),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Delivery {
    epoch: Epoch,
    round: Round,
    sender: ShardId,
    fragment_index: usize,
    messages: Vec<Message>,
}

/// The deliveries to one shard's leader, of at most one job.
#[derive(Default)]
pub(crate) struct Mailbox {
    epoch: Epoch,
    /// By the round and the shard that sent them, and by their fragment index.
    messages: BTreeMap<(Round, ShardId, usize), Vec<Message>>,
}

impl Mailbox {
    pub fn add_delivery(&mut self, Delivery { epoch, round, sender, fragment_index, messages }: Delivery) {
        if epoch > self.epoch {
            *self = Self { epoch, ..Self::default() };
        }
        if epoch == self.epoch {
            self.messages.insert((round, sender, fragment_index), messages);
        }
    }

    /// The input of a step. `None` if a batch was delivered to another leader of the shard.
    pub fn take_messages(&mut self, epoch: Epoch, batches: Vec<(ShardId, Batch)>) -> Option<Vec<(ShardId, Bytes)>> {
        let mut input = Vec::new();
        for (sender, batch) in batches {
            let messages = match batch {
                Batch::Relayed(messages) => messages,
                Batch::Delivered(round) if epoch == self.epoch => self.messages.remove(&(round, sender, 0))?,
                Batch::Fragmented(round, fragment_count) if epoch == self.epoch => {
                    let mut encoded = Vec::new();
                    for index in 0..fragment_count {
                        encoded.extend_from_slice(&self.messages.remove(&(round, sender, index))?.pop()?.0);
                    }
                    decode_shared(&encoded.into()).ok()?
                }
                Batch::Delivered(_) | Batch::Fragmented(..) => return None,
            };
            input.extend(messages.into_iter().map(|Message(message)| (sender, message)));
        }
        Some(input)
    }
}

impl Merges {
    /// Returns what the topology leader must pass on, by destination. Sets `progress_time` after each fragment.
    pub(super) async fn send_messages(
        &self,
        epoch: Epoch,
        round: Round,
        sender: ShardId,
        outbound: Vec<(ShardId, Bytes)>,
        progress_time: &Cell<Duration>,
    ) -> Result<Vec<(ShardId, Batch)>, StepError> {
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
                let deliver = async |fragment_index, messages, timeout| {
                    let request =
                        CoordinatorRequest::Deliver(Delivery { epoch, round, sender, fragment_index, messages });
                    matches!(self.call_shard(shard, request, timeout).await, Ok(CoordinatorReply::Accepted))
                };
                let part_bytes = self.shards.options.job_part_bytes;
                if shard != sender && count_bytes(&messages) > part_bytes {
                    probe!("store.step_messages_fragmented");
                    let encoded = encode(&messages);
                    for (index, fragment) in encoded.chunks(part_bytes).enumerate() {
                        if !deliver(index, vec![Message(encoded.slice_ref(fragment))], FRAGMENT_TIMEOUT).await {
                            return Err(StepError::DeliveryFailed);
                        }
                        progress_time.set(self.shards.router.runtime.get_monotonic_time());
                    }
                    return Ok((shard, Batch::Fragmented(round, encoded.len().div_ceil(part_bytes))));
                }
                if (is_large || shard == sender) && deliver(0, messages.clone(), DELIVERY_TIMEOUT).await {
                    return Ok((shard, Batch::Delivered(round)));
                }
                count!("merges.relayed_bytes", if is_relayed(shard) { count_bytes(&messages) } else { 0 });
                count!(
                    "merges.topology_sent_bytes",
                    if sender == ShardId::TOPOLOGY { count_bytes(&messages) } else { 0 }
                );
                Ok((shard, Batch::Relayed(messages)))
            }
        };
        try_join_all(batches.into_iter().map(send_batch)).await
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
            mailbox.add_delivery(Delivery { epoch: (1, job.into()), round, sender, fragment_index: 0, messages });
        }
        let mut take_messages = |job| mailbox.take_messages((1, job), vec![(sender, Batch::Delivered(round))]);
        assert_eq!([1, 3, 2, 2].map(&mut take_messages), [None, None, Some(vec![(sender, vec![2].into())]), None]);
    }
}
