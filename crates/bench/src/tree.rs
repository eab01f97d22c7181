//! The directories that a run starts with.
//!
//! Each level has twice as many directories as the one above, and each directory has a random parent one level up.
//! Moves keep a directory on its level, so the tree keeps its depth however long a run lasts.

use std::cell::RefCell;
use std::sync::Arc;

use anyhow::Result;
use pandofs_client::Inode;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use crate::access::Location;
use crate::distribution::{Random, Zipf};
use crate::driver::Worker;

/// With this many levels, the mean depth is 10.
const MAX_LEVEL_COUNT: u32 = 11;
pub const SHARED_DIRECTORY_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Directory {
    pub inode: Inode,
    pub parent: Inode,
    /// Unique in the run, so that a move never changes the name or meets a clash.
    pub name_id: u64,
    /// The run's top-level directory has level 0.
    pub level: usize,
}

impl Directory {
    pub fn get_location(&self) -> Location {
        Location { directory: self.parent, name: format!("d{:x}", self.name_id) }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Tree {
    pub probe_directory: Inode,
    pub shared_directories: Vec<Inode>,
    /// As they were created, in the order of their popularity, which is random.
    pub directories: Vec<Directory>,
    levels: Vec<Vec<Inode>>,
    zipf: Zipf,
}

impl Tree {
    /// The coordinator creates the tree. All workers return once every site has it.
    pub async fn set_up(worker: &Worker, directory_count: usize) -> Result<Arc<Self>> {
        let create = async || {
            let tree = Self::create(worker, directory_count).await?;
            worker.sync_cluster().await.map(|()| tree)
        };
        worker.share_once(create).await
    }

    async fn create(worker: &Worker, directory_count: usize) -> Result<Self> {
        worker.group.start_step("Creating directories", Some(directory_count as u64));
        let top = worker.create_run_directory().await?;
        let probe_directory = worker.set_up_directory(Location { directory: top, name: "probes".into() }).await?;
        let mut shared_directories = Vec::new();
        for index in 0..SHARED_DIRECTORY_COUNT {
            shared_directories
                .push(worker.set_up_directory(Location { directory: top, name: format!("shared-{index}") }).await?);
        }
        let (mut levels, directories) = (vec![vec![top]], RefCell::new(Vec::new()));
        for level_size in compute_level_sizes(directory_count) {
            let (level, start) = (levels.len(), directories.borrow().len());
            let create_directory = async |_| {
                let parent = choose_inode(&levels[level - 1], &mut worker.borrow_random());
                let directory = Directory { parent, name_id: worker.allocate_name_id(), level, ..Directory::default() };
                let inode = worker.set_up_directory(directory.get_location()).await?;
                directories.borrow_mut().push(Directory { inode, ..directory });
                Ok(())
            };
            worker.run_closed_loop_alone(level_size as u64, create_directory).await?;
            levels.push(directories.borrow()[start..].iter().map(|directory| directory.inode).collect());
        }
        let mut directories = directories.take();
        directories.shuffle(&mut worker.borrow_random());
        Ok(Self { probe_directory, shared_directories, directories, levels, zipf: Zipf::new(directory_count) })
    }

    pub fn draw_zipf_directory(&self, random: &mut Random) -> Inode {
        self.directories[self.zipf.draw_rank(random)].inode
    }

    pub fn draw_shared_directory(&self, random: &mut Random) -> Inode {
        choose_inode(&self.shared_directories, random)
    }

    /// A uniformly chosen directory one level above `directory`, other than its parent. Level 1 has none.
    pub fn draw_new_parent(&self, directory: &Directory, random: &mut Random) -> Option<Inode> {
        self.levels[directory.level - 1].sample(random, 2).copied().find(|&inode| inode != directory.parent)
    }
}

fn choose_inode(inodes: &[Inode], random: &mut Random) -> Inode {
    *inodes.choose(random).expect("the list is not empty")
}

/// From the top. A small tree has fewer levels, so that each has two directories or more.
fn compute_level_sizes(directory_count: usize) -> Vec<usize> {
    let level_count = (directory_count / 2 + 1).ilog2().clamp(1, MAX_LEVEL_COUNT);
    let get_total = |level: u32| directory_count * ((1 << level) - 1) / ((1 << level_count) - 1);
    (1..=level_count).map(|level| get_total(level) - get_total(level - 1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_tree_is_ten_deep_on_average() {
        let depth_sum: usize = compute_level_sizes(100_000).iter().zip(1..).map(|(size, depth)| size * depth).sum();
        assert_eq!((depth_sum + 5_000) / 10_000, 100);
    }

    #[test]
    fn levels_hold_all_directories_and_at_least_two_each() {
        for directory_count in 2..5000 {
            let sizes = compute_level_sizes(directory_count);
            assert_eq!(sizes.iter().sum::<usize>(), directory_count);
            assert!(sizes.iter().all(|&size| size >= 2), "{sizes:?}");
        }
    }
}
