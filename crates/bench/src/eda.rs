//! The `eda` workload: the mix of a chip design front end, which mostly reads attributes.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use pandofs_client::{AccessMask, AttributeChanges, Client, Inode, OpenOptions};
use pandofs_cluster::ClusterDirectory;
use pandofs_transport::SiteId;
use rand::RngExt;

use crate::content::{check_content, generate_content};
use crate::distribution::{Pool, draw_from_mix};
use crate::driver::{CallSource, Exchange, Mailboxes, Measurements, PhaseStatistics, Recipient, Worker, run_workers};
use crate::outcome::{DIRECTORY_MODE, ExpectedAttributes, FILE_MODE, Failure, Outcome, Success};
use crate::tree::Tree;
use crate::{Load, Settings, WorkloadResults};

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
    fn format_name(&self) -> String {
        format!("f{:x}.v", self.name_id)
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

    async fn create_file(&self, client: &Client) -> Outcome {
        let file = self.draw_new_file();
        let (name, content) = (file.format_name(), file.generate_content());
        let attributes = client.create_file(file.directory, name.as_bytes(), file.mode, &content).await?;
        ExpectedAttributes::for_new_file(content.len()).check(&attributes)?;
        self.release_changed_file(File { inode: attributes.inode, ..file });
        Ok(Success::Mutation)
    }

    async fn make_directory(&self, client: &Client) -> Outcome {
        let parent = self.tree.draw_zipf_directory(&mut self.worker.borrow_random());
        let name = format!("d{:x}", self.worker.allocate_name_id());
        ExpectedAttributes::NEW_DIRECTORY
            .check(&client.create_directory(parent, name.as_bytes(), DIRECTORY_MODE).await?)?;
        Ok(Success::Mutation)
    }

    /// Calls that read or write bytes use the files that are not empty.
    async fn use_file(&self, client: &Client, call: Call) -> Outcome {
        let needs_content = matches!(call, Call::WriteBlock | Call::WriteFile | Call::ReadBlock | Call::ReadFile);
        let is_match = |file: &File| file.block_seeds.is_some() || !needs_content;
        let file = self.files.borrow_mut().take_matching_object(&mut self.worker.borrow_random(), is_match);
        let mut file = file.ok_or(Failure::Skipped)?;
        let outcome = self.send_file_call(client, call, &mut file).await;
        match outcome {
            Ok(Success::Read) | Err(Failure::Refused) => self.keep_file(file),
            Ok(Success::Mutation) if call != Call::Unlink => self.release_changed_file(file),
            _ => {}
        }
        outcome.map_err(|failure| failure.add_context(|| format!("{file:?}")))
    }

    /// Updates `file` if the call changes it. Reads and writes include their open and close.
    async fn send_file_call(&self, client: &Client, call: Call, file: &mut File) -> Outcome {
        let (block_index, mut seeds) =
            (self.worker.borrow_random().random_range(0..BLOCK_COUNT), file.block_seeds.unwrap_or_default());
        let (block_offset, name) = ((block_index * BLOCK_SIZE) as u64, file.format_name());
        match call {
            Call::Stat => {
                file.get_expected_attributes().check(&client.lookup(file.directory, name.as_bytes()).await?)?
            }
            Call::Access => client.check_access(file.inode, AccessMask::READ).await?,
            Call::ReadBlock => {
                let handle = client.open_file(file.inode, OpenOptions::READ).await?;
                check_content(&handle.read_at(block_offset, BLOCK_SIZE).await?, &generate_block(seeds[block_index]))?;
            }
            Call::ReadFile => {
                let handle = client.open_file(file.inode, OpenOptions::READ).await?;
                check_content(&handle.read_at(0, FILE_SIZE + 1).await?, &file.generate_content())?;
            }
            Call::WriteBlock => {
                seeds[block_index] = self.worker.borrow_random().random();
                write_file(client, file.inode, OpenOptions::WRITE, block_offset, &generate_block(seeds[block_index]))
                    .await?;
                file.block_seeds = Some(seeds);
            }
            Call::WriteFile => {
                let changed = File { block_seeds: Some(self.worker.borrow_random().random()), ..*file };
                let options = OpenOptions { truncate: true, ..OpenOptions::WRITE };
                write_file(client, file.inode, options, 0, &changed.generate_content()).await?;
                *file = changed;
            }
            Call::SetMode => {
                let changed = File { mode: 0o600 | self.worker.borrow_random().random_range(0..0o100), ..*file };
                let changes = AttributeChanges { mode: Some(changed.mode), ..AttributeChanges::default() };
                changed.get_expected_attributes().check(&client.set_attributes(file.inode, changes).await?)?;
                *file = changed;
            }
            Call::Unlink => client.remove_file(file.directory, name.as_bytes()).await?,
            Call::Create | Call::MakeDirectory => unreachable!("{call:?} uses no existing file"),
        }
        let is_read = matches!(call, Call::Stat | Call::Access | Call::ReadBlock | Call::ReadFile);
        Ok(if is_read { Success::Read } else { Success::Mutation })
    }
}

/// After a failed write the handle is dropped with its edits, which it may still commit.
async fn write_file(
    client: &Client,
    inode: Inode,
    options: OpenOptions,
    offset: u64,
    data: &[u8],
) -> Result<(), Failure> {
    let handle = client.open_file(inode, options).await?;
    let write = async {
        handle.write_at(offset, data).await?;
        handle.close().await
    };
    write.await.map_err(|error| match Failure::from(error) {
        Failure::Refused => Failure::Unknown,
        failure => failure,
    })
}

impl CallSource for EdaCalls {
    async fn make_call(&self) -> Outcome {
        let (call, client) = (draw_from_mix(&MIX, &mut self.worker.borrow_random()), self.worker.select_client());
        let outcome = match call {
            Call::Create => self.create_file(client).await,
            Call::MakeDirectory => self.make_directory(client).await,
            _ => self.use_file(client, call).await,
        };
        outcome.map_err(|failure| failure.add_context(|| format!("{call:?}")))
    }
}

impl Recipient<File> for EdaCalls {
    fn receive_object(self: &Rc<Self>, _origin: SiteId, file: File) {
        self.keep_file(file);
    }
}

pub fn run_workload(
    cluster: &ClusterDirectory,
    settings: &Settings,
    load: Load,
    directory_count: usize,
    file_count: usize,
) -> Result<Measurements> {
    let (site_count, threads_per_site) = (cluster.get_layout().sites.len(), settings.get_threads_per_site());
    let (tree, deliveries) = (OnceLock::new(), Exchange::create_deliveries(site_count, threads_per_site));
    let worker_count = site_count * threads_per_site;
    let initial_files = Mailboxes::new(worker_count);
    let (phases, mut measurements) = run_workers(cluster, settings, async |worker| {
        let tree = Tree::set_up(&worker, &tree, directory_count).await?;
        let exchange = Exchange::new(&worker, &deliveries, tree.probe_directory, FILE_SIZE);
        let calls = Rc::new(EdaCalls { worker: worker.clone(), tree, exchange, files: RefCell::default() });
        worker.announce_step("Creating files", Some(file_count as u64)).await;
        let create_file = async |index| {
            let file = calls.draw_new_file();
            let inode = worker.set_up_file(file.directory, &file.format_name(), &file.generate_content()).await?;
            initial_files.lock_queue((index as usize + worker.index) % worker_count).push_back(File { inode, ..file });
            Ok(())
        };
        worker.run_closed_loop(worker.get_share(file_count as u64), create_file).await?;
        worker.run_once(async || worker.sync_cluster().await).await?;
        initial_files.lock_queue(worker.index).drain(..).for_each(|file| calls.keep_file(file));
        calls.exchange.start(&calls);

        let (phase, is_synced) = worker.measure_load(&calls, &calls.exchange, load).await?;
        let audit_file = async |_| {
            if let Err(failure) = calls.use_file(worker.select_client(), Call::ReadFile).await {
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
        ops_per_second_per_site: PhaseStatistics::compute_slowest_rate(&phases, threads_per_site),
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
