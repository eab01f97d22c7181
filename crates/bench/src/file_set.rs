//! Sets of numbered files, and the calls whose latency workloads compare between them.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use pandofs_client::{Error, Inode};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::Load;
use crate::access::Location;
use crate::driver::{CallSource, PhaseStatistics, Worker};
use crate::outcome::{ExpectedAttributes, Failure, Outcome, Success, ensure_answer};

/// Empty files, spread evenly over some directories. A location is computed from an index, so no list is kept.
#[derive(Serialize, Deserialize)]
pub struct FileSet {
    pub directories: Vec<Inode>,
    pub file_count: u64,
}

impl FileSet {
    pub async fn create_directories(
        worker: &Worker,
        parent: Inode,
        prefix: &str,
        directory_count: u64,
        file_count: u64,
    ) -> Result<Arc<Self>> {
        let directories = RefCell::new(Vec::new());
        let create = async |index| {
            let inode =
                worker.set_up_directory(Location { directory: parent, name: format!("{prefix}-{index}") }).await?;
            directories.borrow_mut().push(inode);
            Ok(())
        };
        worker.run_closed_loop(directory_count, create).await?;
        Ok(Arc::new(Self { directories: directories.take(), file_count }))
    }

    pub fn get_location(&self, index: u64) -> Location {
        Location { directory: self.directories[index as usize % self.directories.len()], name: format!("f{index:x}.o") }
    }

    /// The number of files that the directory at `directory_index` starts with.
    fn count_files(&self, directory_index: usize) -> usize {
        (self.file_count as usize).saturating_sub(directory_index).div_ceil(self.directories.len())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Lookup,
    List,
    Create,
}

/// One kind of call on one set of files.
pub struct Sampler {
    worker: Rc<Worker>,
    files: Arc<FileSet>,
    are_deleted: bool,
    call: Call,
    created: RefCell<Vec<Location>>,
}

impl Sampler {
    pub fn new(worker: &Rc<Worker>, files: &Arc<FileSet>, are_deleted: bool, call: Call) -> Rc<Self> {
        Rc::new(Self { worker: worker.clone(), files: files.clone(), are_deleted, call, created: RefCell::default() })
    }

    /// Runs on all workers, and makes calls where `is_active`. The files that it creates are removed afterwards.
    pub async fn measure_latency(self: &Rc<Self>, load: Load, is_active: bool) -> Result<PhaseStatistics> {
        let worker = &self.worker;
        worker.announce_step("Measuring latency", Some(load.duration.as_secs())).await;
        let statistics = worker.run_open_loop(self, load, || !is_active).await?;
        worker.wait_for_workers().await;
        let created = self.created.take();
        let remove = async |index| {
            let location = created[index as usize].clone();
            remove_file(worker, location).await
        };
        worker.run_closed_loop(created.len() as u64, remove).await?;
        Ok(statistics)
    }

    /// Listings always use the client library.
    pub async fn check_listing(&self, directory_index: usize) -> Result<(), Failure> {
        let entries = self.worker.select_client().list_directory(self.files.directories[directory_index]).await?;
        let count = entries.iter().filter(|entry| entry.name.starts_with(b"f")).count();
        let expected = if self.are_deleted { 0 } else { self.files.count_files(directory_index) };
        ensure_answer!(count == expected, "directory {directory_index} lists {count} files, expected {expected}");
        Ok(())
    }
}

impl CallSource for Sampler {
    async fn make_call(&self) -> Outcome {
        let index = self.worker.borrow_random().random_range(0..self.files.file_count);
        let (access, location) = (self.worker.select_access(), self.files.get_location(index));
        match self.call {
            Call::Lookup => match access.lookup(location).await {
                Err(error) if error.is_not_found() && self.are_deleted => {}
                result => {
                    ExpectedAttributes::for_new_file(0).check(&result?)?;
                    ensure_answer!(!self.are_deleted, "lookup: the deleted file {index:x} exists");
                }
            },
            Call::List => self.check_listing(index as usize % self.files.directories.len()).await?,
            Call::Create => {
                let location = Location { name: format!("n{:x}", self.worker.allocate_name_id()), ..location };
                ExpectedAttributes::for_new_file(0).check(&access.create_file(location.clone(), Vec::new()).await?)?;
                self.created.borrow_mut().push(location);
                return Ok(Success::Mutation);
            }
        }
        Ok(Success::Read)
    }
}

/// Repeats the call while the site is unavailable. A file that is missing without cause is a wrong answer.
pub async fn remove_file(worker: &Worker, location: Location) -> Result<()> {
    let mut may_be_removed = false;
    let attempt = async || match worker.select_access().remove_file(location.clone()).await {
        Err(error) if error.is_not_found() && may_be_removed => Ok(()),
        result => result.inspect_err(|error| may_be_removed |= matches!(error, Error::OutcomeUnknown { .. })),
    };
    match worker.repeat_call(attempt).await {
        Err(error) if error.is_not_found() => {
            worker.report_failure(&Failure::from(error).add_context(|| format!("unlink of {location:?}")));
            Ok(())
        }
        result => Ok(result?),
    }
}
