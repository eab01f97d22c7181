//! The setup: every worker creates its share of the files, and distributes them to the workers of all sites.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;

use super::cycles::CycleState;
use super::directories::MovableDirectory;
use super::files::SMALL_FILE_SIZE;
use super::{MetadataCalls, Mix, Object, SharedState};
use crate::TreeSize;
use crate::driver::{Exchange, Worker};
use crate::tree::{Directory, SHARED_DIRECTORY_COUNT, Tree};

/// The first calls need objects: the tree starts with one file per directory, and one empty directory per this many.
const DIRECTORIES_PER_EMPTY_DIRECTORY: u64 = 20;
/// The lower limit of both counts, for each worker.
const MIN_OBJECT_COUNT: u64 = 32;

impl MetadataCalls {
    /// Returns once every site has the whole tree. The exchange is running then.
    pub async fn set_up(worker: &Rc<Worker>, shared: &Arc<SharedState>, mix: Mix, size: TreeSize) -> Result<Rc<Self>> {
        let tree = Tree::set_up(worker, size.directory_count).await?;
        let calls = Rc::new_cyclic(|calls| Self {
            worker: worker.clone(),
            mix,
            shared: shared.clone(),
            exchange: Exchange::new(worker, &shared.deliveries, tree.probe_directory, SMALL_FILE_SIZE),
            tree,
            zipf_files: RefCell::default(),
            shared_files: RefCell::default(),
            directories: RefCell::default(),
            empty_directories: RefCell::default(),
            removed_links: RefCell::default(),
            shared_paths: Default::default(),
            cycles: CycleState::new(calls.clone()),
            cycle_count: Cell::new(0),
        });
        calls.create_objects(size).await?;
        worker.run_once(async || worker.sync_cluster().await).await?;
        let objects = std::mem::take(&mut *shared.initial_objects.lock_queue(worker.index));
        objects.into_iter().for_each(|object| calls.keep_object(object));
        let movable = calls.tree.directories.iter().filter(|directory| directory.level > 1);
        for &directory in movable.skip(worker.index).step_by(worker.group.worker_count) {
            calls.keep_object(Object::Directory(MovableDirectory { directory, is_nested: false }));
        }
        calls.exchange.start(&calls);
        Ok(calls)
    }

    async fn create_objects(&self, size: TreeSize) -> Result<()> {
        let (worker, worker_count) = (&self.worker, self.worker.group.worker_count as u64);
        let file_count = (size.directory_count as u64).max(MIN_OBJECT_COUNT * worker_count);
        let empty_count = (file_count / DIRECTORIES_PER_EMPTY_DIRECTORY).max(MIN_OBJECT_COUNT * worker_count);
        let shared_count = (size.shared_entry_count * SHARED_DIRECTORY_COUNT) as u64;
        worker.announce_step("Creating files", Some(shared_count + file_count + empty_count)).await;
        let distribute_object = |index: u64, object| {
            let worker_index = worker.group.select_local_worker(index as usize + worker.index);
            self.shared.initial_objects.lock_queue(worker_index).push_back(object);
        };
        let create_file = async |index, directory, is_shared| {
            let mut link = self.draw_new_file(directory, is_shared);
            link.inode = worker.set_up_file(link.get_location(), &link.generate_content()).await?;
            distribute_object(index, Object::File(link));
            Ok(())
        };
        for &directory in &self.tree.shared_directories {
            let step_count = worker.get_share(size.shared_entry_count as u64);
            worker.run_closed_loop(step_count, async |index| create_file(index, directory, true).await).await?;
        }
        let create_zipf_file = async |index| create_file(index, self.draw_directory(false), false).await;
        worker.run_closed_loop(worker.get_share(file_count), create_zipf_file).await?;
        let create_empty_directory = async |index| {
            let directory = self.draw_new_directory();
            let inode = worker.set_up_directory(directory.get_location()).await?;
            distribute_object(index, Object::EmptyDirectory(Directory { inode, ..directory }));
            Ok(())
        };
        worker.run_closed_loop(worker.get_share(empty_count), create_empty_directory).await
    }
}
