//! The calls of `--shared-paths`, with which all sites create the same directories and move the same ones.
//!
//! The workers with one position at their sites run `mkdir -p` on the same sequence of paths. Those that have not yet received
//! each other's directories create unions. No worker holds a movable directory, so each move first asks for its parent.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use pandofs_client::{Error, FileKind, Inode, NamespaceError};
use rand::RngExt;

use super::MetadataCalls;
use crate::access::Location;
use crate::outcome::{Failure, Outcome, Success, ensure_answer};
use crate::tree::Directory;

/// This share of the creates becomes `mkdir -p`.
pub const PATH_PROBABILITY: f64 = 0.1;
/// The share of new names outside the shared directories that go to a recent path.
const RECENT_PATH_PROBABILITY: f64 = 0.25;
const RECENT_PATH_COUNT: usize = 64;
/// A path has three components below a directory of the tree. The second and the third have this many values each.
const FAN_OUT: u64 = 8;

#[derive(Default)]
pub struct SharedPaths {
    next_index: Cell<u64>,
    /// The last components of the paths that this worker has created last.
    recent_directories: RefCell<VecDeque<Inode>>,
}

impl MetadataCalls {
    pub(super) fn draw_recent_path(&self) -> Option<Inode> {
        let (directories, mut random) = (self.shared_paths.recent_directories.borrow(), self.worker.borrow_random());
        (!directories.is_empty() && random.random_bool(RECENT_PATH_PROBABILITY))
            .then(|| directories[random.random_range(0..directories.len())])
    }

    pub(super) async fn make_shared_path(&self) -> Outcome {
        let (state, position) = (&self.shared_paths, self.worker.index % self.worker.group.threads_per_site);
        let index = state.next_index.replace(state.next_index.get() + 1);
        let top_index = index / FAN_OUT / FAN_OUT;
        let names = [
            format!("build-{position}-{top_index}"),
            (index / FAN_OUT % FAN_OUT).to_string(),
            (index % FAN_OUT).to_string(),
        ];
        let (mut directory, mut is_created) =
            (self.tree.directories[top_index as usize % self.tree.directories.len()].inode, false);
        for name in &names {
            let result = self.ensure_directory(Location { directory, name: name.clone() }).await;
            (directory, is_created) =
                result.map_err(|failure| failure.add_context(|| format!("mkdir -p {}", names.join("/"))))?;
        }
        if !is_created {
            // Skipping a path lets this site reach those that the others are creating now.
            state.next_index.update(|index| index + 1);
            return Err(Failure::Raced);
        }
        let mut directories = state.recent_directories.borrow_mut();
        directories.truncate(RECENT_PATH_COUNT - 1);
        directories.push_front(directory);
        Ok(Success::Mutation)
    }

    /// Also returns whether this call has created the directory.
    async fn ensure_directory(&self, location: Location) -> Result<(Inode, bool), Failure> {
        let access = self.worker.select_access();
        let (attributes, is_created) = match access.lookup(location.clone()).await {
            Err(error) if error.is_not_found() => match access.create_directory(location.clone()).await {
                Err(Error::Namespace(NamespaceError::AlreadyExists)) => (access.lookup(location).await?, false),
                result => (result?, true),
            },
            result => (result?, false),
        };
        ensure_answer!(attributes.kind == FileKind::Directory, "got {attributes:?}, expected a directory");
        Ok((attributes.inode, is_created))
    }

    /// Moves a uniformly chosen directory of the tree to another parent on its level, so that no cycle can form.
    pub(super) async fn move_shared_directory(&self) -> Outcome {
        let index = self.worker.borrow_random().random_range(0..self.tree.directories.len());
        let directory = Some(self.tree.directories[index]).filter(|each| each.level > 1).ok_or(Failure::Skipped)?;
        let move_directory = async {
            let client = self.worker.select_client();
            let directory = Directory { parent: client.get_parent(directory.inode).await?, ..directory };
            let parent = self.tree.draw_new_parent(&directory, &mut self.worker.borrow_random());
            match self.send_move(directory, parent.expect("each level has two directories or more")).await {
                // Another worker has moved it since.
                Err(error) if error.is_not_found() => Err(Failure::Raced),
                result => Ok(result.map(|()| Success::Mutation)?),
            }
        };
        move_directory.await.map_err(|failure| failure.add_context(|| format!("move of {directory:?}")))
    }
}
