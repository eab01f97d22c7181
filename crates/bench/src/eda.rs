//! The `eda` workload: the mix of a chip design front end, which mostly reads attributes.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use pandofs_client::{Inode, OpenOptions};

use pandofs_transport::SiteId;
use rand::RngExt;

use crate::access::{Access, Location};
use crate::content::{check_content, generate_content};
use crate::distribution::{Pool, draw_from_mix};
use crate::driver::{CallSource, Exchange, Group, Mailboxes, Measurements, PhaseStatistics, Recipient, Worker};
use crate::outcome::{ExpectedAttributes, FILE_MODE, Failure, Outcome, Success};
use crate::tree::Tree;
use crate::{Load, WorkloadResults};

const BLOCK_SIZE: usize = 4 << 10;
const BLOCK_COUNT: usize = 4;
const FILE_SIZE: usize = BLOCK_COUNT * BLOCK_SIZE;
/// After a change, the file goes to another site with this probability.
const TRANSFER_PROBABILITY: f64 = 0.05;
/// How many files each worker reads after the final sync.
const AUDIT_COUNT: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Call {
    Stat,
    Access,
    WriteBlock,
    WriteFile,
    ReadBlock,
    ReadFile,
    Create,
    Unlink,
    MakeDirectory,
    SetMode,
}

const MIX: [(Call, u32); 10] = [
    (Call::Stat, 39),
    (Call::Access, 15),
    (Call::WriteBlock, 15),
    (Call::WriteFile, 10),
    (Call::ReadBlock, 8),
    (Call::ReadFile, 7),
    (Call::Create, 2),
    (Call::Unlink, 2),
    (Call::MakeDirectory, 1),
    (Call::SetMode, 1),
];

#[derive(Clone, Copy, Debug)]
struct File {
    inode: Inode,
    directory: Inode,
    name_id: u64,
    mode: u16,
    /// `None` for an empty file.
    block_seeds: Option<[u32; BLOCK_COUNT]>,
}

impl File {
    fn get_location(&self) -> Location {
        Location { directory: self.directory, name: format!("f{:x}.v", self.name_id) }
    }

    fn generate_content(&self) -> Vec<u8> {
        self.block_seeds.iter().flatten().map(|&seed| generate_block(seed)).collect::<Vec<_>>().concat()
    }

    fn get_expected_attributes(&self) -> ExpectedAttributes {
        let new_file = ExpectedAttributes::for_new_file(self.block_seeds.map_or(0, |_| FILE_SIZE));
        ExpectedAttributes { inode: Some(self.inode), mode: Some(self.mode), ..new_file }
    }
}

fn generate_block(seed: u32) -> Vec<u8> {
    generate_content(seed.into(), BLOCK_SIZE)
}

struct EdaCalls {
    worker: Rc<Worker>,
    tree: Arc<Tree>,
    exchange: Rc<Exchange<File>>,
    files: RefCell<Pool<File>>,
}

impl EdaCalls {
    /// The inode is set once the file exists.
    fn draw_new_file(&self) -> File {
        let (name_id, random) = (self.worker.allocate_name_id(), &mut self.worker.borrow_random());
        let (directory, block_seeds) =
            (self.tree.draw_zipf_directory(random), random.random_bool(0.5).then(|| random.random()));
        File { inode: Inode::default(), directory, name_id, mode: FILE_MODE, block_seeds }
    }

    fn keep_file(&self, file: File) {
        self.files.borrow_mut().insert_object(file, &mut self.worker.borrow_random());
    }

    fn release_changed_file(&self, file: File) {
        let is_transferred =
            self.files.borrow().has_surplus() && self.worker.borrow_random().random_bool(TRANSFER_PROBABILITY);
        match is_transferred.then(|| self.exchange.draw_destination()).flatten() {
            Some(site) => self.exchange.send_object(site, file),
            None => self.keep_file(file),
        }
    }

    async fn create_file(&self, access: Access<'_>) -> Outcome {
        let file = self.draw_new_file();
        let attributes = access.create_file(file.get_location(), file.generate_content()).await?;
        ExpectedAttributes { inode: None, ..file.get_expected_attributes() }.check(&attributes)?;
        self.release_changed_file(File { inode: attributes.inode, ..file });
        Ok(Success::Mutation)
    }

    async fn make_directory(&self, access: Access<'_>) -> Outcome {
        let parent = self.tree.draw_zipf_directory(&mut self.worker.borrow_random());
        let name = format!("d{:x}", self.worker.allocate_name_id());
        ExpectedAttributes::NEW_DIRECTORY
            .check(&access.create_directory(Location { directory: parent, name }).await?)?;
        Ok(Success::Mutation)
    }

    /// Calls that read or write bytes use the files that are not empty.
    async fn use_file(&self, access: Access<'_>, call: Call) -> Outcome {
        let needs_content = matches!(call, Call::WriteBlock | Call::WriteFile | Call::ReadBlock | Call::ReadFile);
        let is_match = |file: &File| file.block_seeds.is_some() || !needs_content;
        let file = self.files.borrow_mut().take_matching_object(&mut self.worker.borrow_random(), is_match);
        let mut file = file.ok_or(Failure::Skipped)?;
        let outcome = self.send_file_call(access, call, &mut file).await;
        match outcome {
            Ok(Success::Read) | Err(Failure::Refused) => self.keep_file(file),
            Ok(Success::Mutation) if call != Call::Unlink => self.release_changed_file(file),
            _ => {}
        }
        outcome.map_err(|failure| failure.add_context(|| format!("{file:?}")))
    }

    /// Updates `file` if the call changes it. Reads and writes include their open and close.
    async fn send_file_call(&self, access: Access<'_>, call: Call, file: &mut File) -> Outcome {
        let (block_index, mut seeds) =
            (self.worker.borrow_random().random_range(0..BLOCK_COUNT), file.block_seeds.unwrap_or_default());
        let (block_offset, location) = ((block_index * BLOCK_SIZE) as u64, file.get_location());
        match call {
            Call::Stat => file.get_expected_attributes().check(&access.lookup(location).await?)?,
            Call::Access => access.check_read_access(file.inode, location).await?,
            Call::ReadBlock => {
                let block = access.read_file(file.inode, location, block_offset, BLOCK_SIZE).await?;
                check_content(&block, &generate_block(seeds[block_index]))?;
            }
            Call::ReadFile => {
                let content = access.read_file(file.inode, location, 0, FILE_SIZE + 1).await?;
                check_content(&content, &file.generate_content())?;
            }
            Call::WriteBlock => {
                seeds[block_index] = self.worker.borrow_random().random();
                let block = generate_block(seeds[block_index]);
                access.write_file(file.inode, location, OpenOptions::WRITE, block_offset, block).await?;
                file.block_seeds = Some(seeds);
            }
            Call::WriteFile => {
                let changed = File { block_seeds: Some(self.worker.borrow_random().random()), ..*file };
                let options = OpenOptions { truncate: true, ..OpenOptions::WRITE };
                access.write_file(file.inode, location, options, 0, changed.generate_content()).await?;
                *file = changed;
            }
            Call::SetMode => {
                let changed = File { mode: 0o600 | self.worker.borrow_random().random_range(0..0o100), ..*file };
                changed.get_expected_attributes().check(&access.set_mode(file.inode, location, changed.mode).await?)?;
                *file = changed;
            }
            Call::Unlink => access.remove_file(location).await?,
            Call::Create | Call::MakeDirectory => unreachable!("{call:?} uses no existing file"),
        }
        let is_read = matches!(call, Call::Stat | Call::Access | Call::ReadBlock | Call::ReadFile);
        Ok(if is_read { Success::Read } else { Success::Mutation })
    }
}

impl CallSource for EdaCalls {
    async fn make_call(&self) -> Outcome {
        let (call, access) = (draw_from_mix(&MIX, &mut self.worker.borrow_random()), self.worker.select_access());
        let outcome = match call {
            Call::Create => self.create_file(access).await,
            Call::MakeDirectory => self.make_directory(access).await,
            _ => self.use_file(access, call).await,
        };
        outcome.map_err(|failure| failure.add_context(|| format!("{call:?}")))
    }
}

impl Recipient<File> for EdaCalls {
    fn receive_object(self: &Rc<Self>, _origin: SiteId, file: File) {
        self.keep_file(file);
    }
}

pub fn run_workload(group: &Arc<Group>, load: Load, directory_count: usize, file_count: usize) -> Result<Measurements> {
    let (deliveries, initial_files) = (Exchange::create_deliveries(group), Mailboxes::new(group.worker_count));
    let (phases, mut measurements) = group.run_workers(async |worker| {
        let tree = Tree::set_up(&worker, directory_count).await?;
        let exchange = Exchange::new(&worker, &deliveries, tree.probe_directory, FILE_SIZE);
        let calls = Rc::new(EdaCalls { worker: worker.clone(), tree, exchange, files: RefCell::default() });
        worker.announce_step("Creating files", Some(file_count as u64)).await;
        let create_file = async |index| {
            let file = calls.draw_new_file();
            let inode = worker.set_up_file(file.get_location(), &file.generate_content()).await?;
            initial_files
                .lock_queue(group.select_local_worker(index as usize + worker.index))
                .push_back(File { inode, ..file });
            Ok(())
        };
        worker.run_closed_loop(worker.get_share(file_count as u64), create_file).await?;
        worker.run_once(async || worker.sync_cluster().await).await?;
        initial_files.lock_queue(worker.index).drain(..).for_each(|file| calls.keep_file(file));
        calls.exchange.start(&calls);

        let (phase, is_synced) = worker.measure_load(&calls, &calls.exchange, load).await?;
        let audit_file = async |_| {
            if let Err(failure) = calls.use_file(worker.select_access(), Call::ReadFile).await {
                worker.report_failure(&failure.add_context(|| "audit".into()));
            }
            Ok(())
        };
        worker.run_closed_loop(if is_synced { AUDIT_COUNT } else { 0 }, audit_file).await?;
        Ok(phase)
    })?;
    let phases: Vec<_> = phases.iter().collect();
    measurements.set_phase(&phases);
    measurements.results = WorkloadResults::Eda {
        ops_per_second_per_site: PhaseStatistics::compute_slowest_rate(&phases, group.threads_per_site),
        read_p99_ms: measurements.phase.read_latencies.get_quantile_ms(0.99),
    };
    Ok(measurements)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mix_adds_up_to_100_percent() {
        assert_eq!(MIX.iter().map(|(_, percentage)| percentage).sum::<u32>(), 100);
    }
}
