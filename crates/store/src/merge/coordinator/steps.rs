//! The order in which the shards run the steps of a job, and the messages between them.
//!
//! A shard runs one round at a time. It starts a step once all shards have finished the previous one. Step 1 of a merge is the exception:
//! while step 0 is late on some shards, the data shards that have finished it run an *early round* with the messages of the
//! data shards.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pandofs_runtime::{LocalBoxFuture, count, probe};
use pandofs_transport::ShardId;

use super::failures::JobError;
use crate::JobKind;
use crate::merge::Merges;
use crate::merge::delivery::Batch;
use crate::merge::job::{JobDescription, JobTotals, Round, StepError, StepReply, StepRequest};
use crate::merge::poll::{CoordinatorReply, CoordinatorRequest};
use crate::shard::command::TransactionId;
use crate::shard::leader::Leader;
use crate::transaction::table::Token;

/// The limit on a step that keeps making progress.
const MAX_STEP_TIME: Duration = Duration::from_secs(3600);
/// How often a shard that has not answered a step is asked for its progress.
const STEP_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A data shard is late with step 0 once it needs half as long again as the median one, and at least this much longer.
const MIN_LATENESS: Duration = Duration::from_millis(10);

const FIRST_ROUND: Round = Round { step_index: 0, is_last_of_step: true };
const EARLY_ROUND: Round = Round { step_index: 1, is_last_of_step: false };

/// The input of a step, by destination.
type Mailboxes = BTreeMap<ShardId, Vec<(ShardId, Batch)>>;
type Reply = (ShardId, Result<StepReply, StepError>);

#[derive(Clone, Copy)]
pub(super) struct StepTimeouts {
    /// A round fails if it makes no progress for this long.
    progress: Duration,
    /// The time between two questions for the progress, and the limit on the answer.
    check: Duration,
}

impl StepTimeouts {
    /// Extends both by the `latency` of the slowest shard, so that it can answer in time.
    pub fn new(progress: Duration, latency: Duration) -> Self {
        Self { progress: progress + 4 * latency, check: STEP_CHECK_INTERVAL + 2 * latency }
    }
}

struct RunningRound {
    round: Round,
    started_at: Duration,
    /// The longest chain of work that precedes it.
    earlier_work_time: Duration,
}

/// One shard's part of one round.
struct FinishedRound {
    shard: ShardId,
    round: Round,
    started_at: Duration,
    ended_at: Duration,
    /// The longest chain of work that ends with it.
    work_time: Duration,
}

pub(super) struct Steps {
    merges: Rc<Merges>,
    leader: Rc<Leader>,
    pub description: JobDescription,
    pub tokens: BTreeMap<ShardId, Token>,
    pub result: Result<JobTotals, JobError>,
    timeouts: StepTimeouts,
    /// The input that no round has taken, by step index.
    mailboxes: BTreeMap<u32, Mailboxes>,
    running: BTreeMap<ShardId, RunningRound>,
    replies: FuturesUnordered<LocalBoxFuture<'static, Reply>>,
    finished: Vec<FinishedRound>,
    /// When the data shards that are still in step 0 count as late.
    late_time: Option<Duration>,
    early_shards: BTreeSet<ShardId>,
}

impl Steps {
    /// Step 0 runs on `shards`. `token` is that of the topology shard.
    pub fn new(
        (merges, leader): (Rc<Merges>, Rc<Leader>),
        description: JobDescription,
        token: Token,
        shards: Vec<ShardId>,
        timeouts: StepTimeouts,
    ) -> Self {
        Self {
            merges,
            leader,
            description,
            tokens: [(ShardId::TOPOLOGY, token)].into(),
            result: Ok(JobTotals::default()),
            timeouts,
            mailboxes: [(0, shards.into_iter().map(|shard| (shard, Vec::new())).collect())].into(),
            running: BTreeMap::new(),
            replies: FuturesUnordered::new(),
            finished: Vec::new(),
            late_time: None,
            early_shards: BTreeSet::new(),
        }
    }

    /// Returns when the data shards have finished step 0. [`Self::run_remaining`] must follow at once.
    pub async fn run_first_data_step(&mut self) {
        self.start_rounds();
        while self.count_first_data_rounds() > 0 {
            self.advance_rounds().await;
        }
    }

    /// After a failure, no further round starts.
    pub async fn run_remaining(&mut self) {
        self.start_rounds();
        while !self.running.is_empty() {
            self.advance_rounds().await;
        }
        let finished = std::mem::take(&mut self.finished);
        if self.description.kind == JobKind::Merge {
            count_times(&finished);
        }
    }

    /// The data shards that are in step 0.
    fn count_first_data_rounds(&self) -> usize {
        self.running.range(ShardId(1)..).filter(|(_, each)| each.round == FIRST_ROUND).count()
    }

    /// Waits for a reply or for `late_time`, and starts the rounds that can start then.
    async fn advance_rounds(&mut self) {
        let runtime = self.leader.runtime.clone();
        let timeout = self.late_time.and_then(|time| time.checked_sub(runtime.get_monotonic_time()));
        let mut reply = match timeout.filter(|timeout| !timeout.is_zero() && self.count_first_data_rounds() > 0) {
            Some(timeout) => runtime.run_with_timeout(timeout, self.replies.next()).await.ok().flatten(),
            None => self.replies.next().await,
        };
        while let Some((shard, result)) = reply {
            self.record_reply(shard, result);
            reply = self.replies.next().now_or_never().flatten();
        }
        self.start_rounds();
    }

    fn start_rounds(&mut self) {
        self.mailboxes.retain(|_, mailboxes| !mailboxes.is_empty());
        let Some((&step_index, mailboxes)) = self.mailboxes.first_key_value().filter(|_| self.result.is_ok()) else {
            return;
        };
        let mut shards = Vec::from_iter(mailboxes.keys().copied().filter(|shard| !self.running.contains_key(shard)));
        let is_input_complete = self.running.values().all(|each| each.round.step_index >= step_index);
        let round = Round { step_index, is_last_of_step: is_input_complete };
        if !is_input_complete {
            if round != EARLY_ROUND || !self.is_early_round_due() {
                return;
            }
            let is_first = self.early_shards.is_empty();
            let has_data = |shard| mailboxes[&shard].iter().any(|&(sender, _)| sender != ShardId::TOPOLOGY);
            shards.retain(|&shard| shard != ShardId::TOPOLOGY && has_data(shard) && self.early_shards.insert(shard));
            count!("merges.early_rounds", is_first && !shards.is_empty());
            probe!("store.step_overlapped_topology" if !shards.is_empty() && self.count_first_data_rounds() == 0);
            probe!("store.step_overlapped_data_shard" if !shards.is_empty() && self.count_first_data_rounds() > 0);
        }
        // In this order, so that the other requests leave before this event loop is busy.
        shards.sort_by_key(|&shard| self.merges.shards.is_leading(shard));
        shards.into_iter().for_each(|shard| self.start_round(shard, round));
    }

    fn is_early_round_due(&self) -> bool {
        let is_late = self.late_time.is_some_and(|time| time <= self.leader.runtime.get_monotonic_time());
        self.description.kind == JobKind::Merge && (is_late || self.count_first_data_rounds() == 0)
    }

    fn start_round(&mut self, shard: ShardId, round: Round) {
        let batches = take_input(self.mailboxes.entry(round.step_index).or_default(), shard, round);
        let (job, token) = (self.description.clone(), self.tokens.get(&shard).copied());
        let call = self.merges.clone().call_step(shard, StepRequest { job, token, round, batches }, self.timeouts);
        self.replies.push(Box::pin(call));
        let earlier =
            self.finished.iter().filter(|each| each.round.step_index < round.step_index || each.shard == shard);
        let earlier_work_time = earlier.map(|each| each.work_time).max().unwrap_or_default();
        let started_at = self.leader.runtime.get_monotonic_time();
        self.running.insert(shard, RunningRound { round, started_at, earlier_work_time });
    }

    fn record_reply(&mut self, shard: ShardId, reply: Result<StepReply, StepError>) {
        let RunningRound { round, started_at, earlier_work_time } =
            self.running.remove(&shard).expect("each round has one reply");
        let StepReply { token, batches, totals } = match reply {
            Ok(reply) => reply,
            Err(error) => return self.result = Err(JobError::Step(shard, error)),
        };
        self.tokens.insert(shard, token);
        let (ended_at, work_time) = (self.leader.runtime.get_monotonic_time(), earlier_work_time + totals.work_time);
        if let Ok(sum) = &mut self.result {
            sum.call_counts.add_all(&totals.call_counts);
            sum.written_bytes = sum.written_bytes.max(totals.written_bytes);
            sum.log_time = sum.log_time.max(totals.log_time);
            sum.work_time = sum.work_time.max(work_time);
        }
        for (destination, batch) in batches {
            let mailboxes = self.mailboxes.entry(round.step_index + 1).or_default();
            mailboxes.entry(destination).or_default().push((shard, batch));
        }
        self.finished.push(FinishedRound { shard, round, started_at, ended_at, work_time });
        if self.late_time.is_none() && round == FIRST_ROUND && shard != ShardId::TOPOLOGY {
            let finished_count = self.finished.iter().filter(|each| each.shard != ShardId::TOPOLOGY).count();
            let is_median = finished_count >= self.count_first_data_rounds();
            self.late_time = is_median.then(|| ended_at + MIN_LATENESS.max((ended_at - started_at) / 2));
        }
        if self.result.is_ok() && self.leader.touch(self.description.id).is_err() {
            self.result = Err(JobError::Step(ShardId::TOPOLOGY, StepError::Aborted));
        }
    }
}

/// Removes the input of `round` on `shard`, in the order of the senders. The topology shard's is left for the last round of the step,
/// because the answer to it can depend on the messages of all data shards.
fn take_input(mailboxes: &mut Mailboxes, shard: ShardId, round: Round) -> Vec<(ShardId, Batch)> {
    let batches = mailboxes.remove(&shard).unwrap_or_default().into_iter();
    let (mut input, remainder): (Vec<_>, Vec<_>) =
        batches.partition(|&(sender, _)| round.is_last_of_step || sender != ShardId::TOPOLOGY);
    mailboxes.extend((!remainder.is_empty()).then_some((shard, remainder)));
    input.sort_by_key(|&(sender, _)| sender);
    input
}

/// Counts how long the steps of a merge took, and for how long it waited for the topology shard, and for half, 90% and all of the data
/// shards. `finished` is in the order of the replies.
fn count_times(finished: &[FinishedRound]) {
    let (Some(start), Some(last)) = (finished.iter().map(|each| each.started_at).min(), finished.last()) else {
        return;
    };
    let find_end = |step_index| {
        finished.iter().rfind(|each| each.round.step_index <= step_index).map_or(start, |each| each.ended_at)
    };
    count!("merges.step_0_us", time: find_end(0) - start);
    count!("merges.step_1_us", time: find_end(1) - find_end(0));
    count!("merges.later_steps_us", time: last.ended_at - find_end(1));
    count!("merges.slowest_work_us", time: finished.iter().map(|each| each.work_time).max().unwrap_or_default());
    let mut times = BTreeMap::<_, Duration>::new();
    finished.iter().for_each(|each| *times.entry(each.shard).or_default() += each.ended_at - each.started_at);
    count!("merges.replies.topology_us", time: times.remove(&ShardId::TOPOLOGY).unwrap_or_default());
    let mut data_times = Vec::from_iter(times.into_values());
    data_times.sort_unstable();
    let Some(&last_time) = data_times.last() else { return };
    let get_percentile = |percent: usize| data_times[(data_times.len() * percent).div_ceil(100) - 1];
    count!("merges.replies.data_p50_us", time: get_percentile(50));
    count!("merges.replies.data_p90_us", time: get_percentile(90));
    count!("merges.replies.data_last_us", time: last_time);
}

impl Merges {
    async fn call_step(self: Rc<Self>, shard: ShardId, request: StepRequest, timeouts: StepTimeouts) -> Reply {
        let stall = pin!(self.wait_for_step_stall(shard, request.job.id, timeouts));
        match select(pin!(self.call_shard(shard, CoordinatorRequest::Step(request), MAX_STEP_TIME)), stall).await {
            Either::Left((Ok(CoordinatorReply::Step(reply)), _)) => (shard, reply),
            Either::Left(_) => (shard, Err(StepError::NoReply)),
            Either::Right((error, _)) => (shard, Err(error)),
        }
    }

    /// Returns if the current step on `shard` shows no progress in time, and earlier if its request or reply was lost.
    /// A loss would otherwise stop all merges for up to the greatest timeout after the network has healed.
    async fn wait_for_step_stall(&self, shard: ShardId, id: TransactionId, timeouts: StepTimeouts) -> StepError {
        let (runtime, timeout) = (&self.shards.router.runtime, timeouts.progress);
        let (mut deadline, mut error) = (runtime.get_monotonic_time() + timeout, StepError::NoReply);
        let get_wait_time =
            |deadline: Duration| timeouts.check.min(deadline.saturating_sub(runtime.get_monotonic_time()));
        loop {
            runtime.sleep(get_wait_time(deadline)).await;
            if runtime.get_monotonic_time() >= deadline {
                return error;
            }
            match self.call_shard(shard, CoordinatorRequest::GetStepIdleTime(id), get_wait_time(deadline)).await {
                Ok(CoordinatorReply::StepIdleTime(Some(idle_time))) => {
                    deadline = runtime.get_monotonic_time() + timeout.saturating_sub(idle_time);
                    error = StepError::TimedOut;
                }
                Ok(CoordinatorReply::StepIdleTime(None)) => {
                    // The reply of a step that has just ended can still be in transit.
                    runtime.sleep(get_wait_time(deadline)).await;
                    return StepError::NoReply;
                }
                _ => error = StepError::NoReply,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_round_leaves_the_messages_of_the_topology_shard() {
        let batches = [3, 0, 2].map(|sender| (ShardId(sender), Batch::Delivered(FIRST_ROUND)));
        let mut mailboxes = Mailboxes::from([(ShardId(1), batches.into())]);
        let senders = [EARLY_ROUND, Round { is_last_of_step: true, ..EARLY_ROUND }].map(|round| {
            Vec::from_iter(take_input(&mut mailboxes, ShardId(1), round).into_iter().map(|(sender, _)| sender.0))
        });
        assert_eq!(senders, [vec![2, 3], vec![0]]);
        assert!(mailboxes.is_empty());
    }
}
