//! The `metadata` workload: namespace changes at all sites. `catch-up` runs the same calls in another mix.

mod cycles;
mod directories;
mod files;
mod populate;
mod ramp;
mod shared_paths;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;

use pandofs_transport::SiteId;
use rand::RngExt;

use self::cycles::{CrossingMove, CycleState, MoveResult};
use self::directories::MovableDirectory;
use self::files::{FileCall, FileLink};
pub use self::ramp::{RampStep, run_ramp};
use self::shared_paths::{PATH_PROBABILITY, SharedPaths};
use crate::distribution::{Pool, draw_from_mix};
use crate::driver::{
    CallSource, Delivery, Exchange, Group, Mailboxes, Measurements, PhaseStatistics, Recipient, Worker,
};
use crate::outcome::Outcome;
use crate::tree::{Directory, Tree};
use crate::{Load, TreeSize, WorkloadResults};

/// After a successful call, its object goes to another site with this probability.
const TRANSFER_PROBABILITY: f64 = 0.25;
/// The share of transferred files on which the sender and the receiver both make their next call.
const RACE_PROBABILITY: f64 = 0.01;

#[derive(Clone, Copy, Debug)]
enum Call {
    Create,
    File(FileCall),
    MoveDirectory,
    MakeDirectory,
    RemoveDirectory,
}

#[derive(Clone, Copy, Debug)]
pub struct Mix {
    percentages: &'static [(Call, u32)],
    /// The share of file calls that go to the shared directories.
    shared_fraction: f64,
    /// Whether all sites create the same directories and move the same ones.
    pub(crate) has_shared_paths: bool,
}

impl Mix {
    pub const METADATA: Self =
        Self { percentages: &list_percentages(35, 28), shared_fraction: 0.2, has_shared_paths: false };
    pub const CATCH_UP: Self = Self { percentages: &list_percentages(50, 13), shared_fraction: 0.5, ..Self::METADATA };
    /// The calls that go to the topology shard, in their proportions of [`Self::METADATA`].
    pub const DIRECTORIES: Self = Self {
        percentages: &[(Call::MoveDirectory, 50), (Call::MakeDirectory, 29), (Call::RemoveDirectory, 21)],
        shared_fraction: 0.0,
        has_shared_paths: false,
    };

    pub fn with_shared_paths(self, has_shared_paths: bool) -> Self {
        Self { has_shared_paths, ..self }
    }
}

const fn list_percentages(create_percentage: u32, unlink_percentage: u32) -> [(Call, u32); 9] {
    [
        (Call::Create, create_percentage),
        (Call::File(FileCall::Unlink), unlink_percentage),
        (Call::File(FileCall::Rename), 12),
        (Call::File(FileCall::Move), 8),
        (Call::MoveDirectory, 7),
        (Call::MakeDirectory, 4),
        (Call::RemoveDirectory, 3),
        (Call::File(FileCall::SetMode), 2),
        (Call::File(FileCall::Link), 1),
    ]
}

/// What one worker passes to another.
enum Object {
    File(FileLink),
    Directory(MovableDirectory),
    EmptyDirectory(Directory),
    /// A file for a race between the receiver and the sender.
    ContestedFile(FileLink),
    /// Two moves that form a cycle: the sender's, then the receiver's.
    Crossing(Box<[CrossingMove; 2]>),
    CrossingResult(Box<MoveResult>),
}

/// The state that the workers of one run share.
pub struct SharedState {
    deliveries: Arc<Mailboxes<Delivery<Object>>>,
    /// The other mailboxes are indexed by worker, and are delivered at once.
    initial_objects: Arc<Mailboxes<Object>>,
    contested_files: Arc<Mailboxes<FileLink>>,
    crossing_moves: Arc<Mailboxes<CrossingMove>>,
}

impl SharedState {
    pub fn new(group: &Group) -> Arc<Self> {
        Arc::new(Self {
            deliveries: Exchange::create_deliveries(group),
            initial_objects: Mailboxes::new(group.worker_count),
            contested_files: Mailboxes::new(group.worker_count),
            crossing_moves: Mailboxes::new(group.worker_count),
        })
    }
}

/// One worker's calls, and the objects that it holds.
pub struct MetadataCalls {
    worker: Rc<Worker>,
    mix: Mix,
    shared: Arc<SharedState>,
    tree: Arc<Tree>,
    exchange: Rc<Exchange<Object>>,
    /// Files are created in Zipf-distributed directories, so a uniform choice among them follows that distribution.
    zipf_files: RefCell<Pool<FileLink>>,
    shared_files: RefCell<Pool<FileLink>>,
    directories: RefCell<Pool<MovableDirectory>>,
    empty_directories: RefCell<Pool<Directory>>,
    /// The last names that were unlinked or renamed, for the audit.
    removed_links: RefCell<VecDeque<FileLink>>,
    shared_paths: SharedPaths,
    cycles: CycleState,
    cycle_count: Cell<u64>,
}

impl MetadataCalls {
    pub fn set_visibility_measured(&self, is_measured: bool) {
        self.exchange.is_measuring.set(is_measured);
    }

    /// Makes this worker keep its objects, and create no more probes.
    pub async fn stop_transfers(&self) {
        self.exchange.stop_sending().await;
    }

    /// Syncs the cluster, on all workers. Returns whether that succeeded.
    pub async fn finish_exchange(&self) -> Result<bool> {
        self.exchange.finish().await
    }

    /// Keeps `object`, or sends it to another site if this worker can spare it.
    fn release_object(&self, object: Object, has_surplus: bool) {
        let is_transferred = has_surplus && self.worker.borrow_random().random_bool(TRANSFER_PROBABILITY);
        match (is_transferred.then(|| self.exchange.draw_destination()).flatten(), object) {
            (Some(site), Object::File(link))
                if !link.has_other_links && self.worker.borrow_random().random_bool(RACE_PROBABILITY) =>
            {
                self.exchange.send_object(site, Object::ContestedFile(link));
            }
            (Some(site), object) => self.exchange.send_object(site, object),
            (None, object) => self.keep_object(object),
        }
    }

    fn keep_object(&self, object: Object) {
        let random = &mut self.worker.borrow_random();
        match object {
            Object::File(link) => self.get_file_pool(link.is_shared).borrow_mut().insert_object(link, random),
            Object::Directory(directory) => self.directories.borrow_mut().insert_object(directory, random),
            Object::EmptyDirectory(directory) => self.empty_directories.borrow_mut().insert_object(directory, random),
            Object::ContestedFile(_) | Object::Crossing(_) | Object::CrossingResult(_) => {
                unreachable!("the messages of a race are always sent to another site")
            }
        }
    }
}

impl CallSource for MetadataCalls {
    async fn make_call(&self) -> Outcome {
        let call = draw_from_mix(self.mix.percentages, &mut self.worker.borrow_random());
        let is_shared = self.worker.borrow_random().random_bool(self.mix.shared_fraction);
        match call {
            Call::Create if self.mix.has_shared_paths && self.worker.borrow_random().random_bool(PATH_PROBABILITY) => {
                self.make_shared_path().await
            }
            Call::MoveDirectory if self.mix.has_shared_paths => self.move_shared_directory().await,
            Call::Create => self.create_file(is_shared).await,
            Call::File(call) => self.change_file(call, is_shared).await,
            Call::MoveDirectory => self.move_directory().await,
            Call::MakeDirectory => self.make_directory().await,
            Call::RemoveDirectory => self.remove_directory().await,
        }
    }
}

impl Recipient<Object> for MetadataCalls {
    fn receive_object(self: &Rc<Self>, origin: SiteId, object: Object) {
        let racers = [self.worker.get_peer_index(origin), self.worker.index];
        match object {
            Object::ContestedFile(link) => {
                racers.into_iter().for_each(|index| self.shared.contested_files.lock_queue(index).push_back(link));
            }
            Object::Crossing(moves) => {
                for (index, crossing_move) in racers.into_iter().zip(*moves) {
                    self.shared.crossing_moves.lock_queue(index).push_back(crossing_move);
                }
            }
            Object::CrossingResult(result) => self.record_move_result(*result),
            object => self.keep_object(object),
        }
    }
}

pub fn run_workload(group: &Arc<Group>, load: Load, mix: Mix, size: TreeSize) -> Result<Measurements> {
    let shared = SharedState::new(group);
    let (outputs, mut measurements) = group.run_workers(async |worker| {
        let calls = MetadataCalls::set_up(&worker, &shared, mix, size).await?;
        let (phase, is_synced) = worker.measure_load(&calls, &calls.exchange, load).await?;
        if is_synced {
            calls.audit_files().await?;
        }
        Ok((phase, calls.cycle_count.get()))
    })?;
    let phases: Vec<_> = outputs.iter().map(|(phase, _)| phase).collect();
    measurements.set_phase(&phases);
    measurements.results = WorkloadResults::Metadata {
        ops_per_second_per_site: PhaseStatistics::compute_slowest_rate(&phases, group.threads_per_site),
        cycle_count: outputs.iter().map(|(_, cycle_count)| cycle_count).sum(),
    };
    Ok(measurements)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mixes_add_up_to_100_percent() {
        for mix in [Mix::METADATA, Mix::CATCH_UP, Mix::DIRECTORIES] {
            assert_eq!(mix.percentages.iter().map(|(_, percentage)| percentage).sum::<u32>(), 100);
        }
    }
}
