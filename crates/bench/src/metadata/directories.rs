//! Calls on directories.

use pandofs_client::{Error, Inode};

use super::{MetadataCalls, Object};
use crate::outcome::{ExpectedAttributes, Failure, Outcome, Success};
use crate::tree::Directory;

/// A directory of the initial tree, with its files and subdirectories.
#[derive(Clone, Copy, Debug)]
pub struct MovableDirectory {
    pub directory: Directory,
    /// Whether a crossing has left it inside a directory of its own level. Its next move ends that.
    pub is_nested: bool,
}

impl MetadataCalls {
    /// The inode is set once the directory exists. It stays empty and is never moved, so it needs no level.
    pub(super) fn draw_new_directory(&self) -> Directory {
        Directory {
            parent: self.draw_directory(false),
            name_id: self.worker.allocate_name_id(),
            ..Directory::default()
        }
    }

    pub(super) async fn make_directory(&self) -> Outcome {
        let directory = self.draw_new_directory();
        let create = async {
            let attributes = self.worker.select_access().create_directory(directory.get_location()).await?;
            ExpectedAttributes::NEW_DIRECTORY.check(&attributes)?;
            let has_surplus = self.empty_directories.borrow().has_surplus();
            self.release_object(
                Object::EmptyDirectory(Directory { inode: attributes.inode, ..directory }),
                has_surplus,
            );
            Ok(Success::Mutation)
        };
        create.await.map_err(|failure: Failure| failure.add_context(|| format!("mkdir of {directory:?}")))
    }

    pub(super) async fn remove_directory(&self) -> Outcome {
        let directory = self.empty_directories.borrow_mut().take_object(&mut self.worker.borrow_random());
        let directory = directory.ok_or(Failure::Skipped)?;
        let result = self.worker.select_access().remove_directory(directory.get_location()).await;
        let outcome = result.map(|()| Success::Mutation).map_err(Failure::from);
        if outcome == Err(Failure::Refused) {
            self.keep_object(Object::EmptyDirectory(directory));
        }
        outcome.map_err(|failure| failure.add_context(|| format!("rmdir of {directory:?}")))
    }

    /// Makes a pending move of a crossing, or else moves a uniformly chosen directory to another parent on its level.
    pub(super) async fn move_directory(&self) -> Outcome {
        let crossing_move = self.shared.crossing_moves.lock_queue(self.worker.index).pop_front();
        if let Some(crossing_move) = crossing_move {
            return self.make_crossing_move(crossing_move).await;
        }
        self.start_crossing_if_due();
        let movable = self.directories.borrow_mut().take_object(&mut self.worker.borrow_random());
        let movable = movable.ok_or(Failure::Skipped)?;
        let parent = self.tree.draw_new_parent(&movable.directory, &mut self.worker.borrow_random());
        let parent = parent.expect("the level above a movable directory has two directories or more");
        let outcome =
            self.send_move(movable.directory, parent).await.map(|()| Success::Mutation).map_err(Failure::from);
        match outcome {
            Ok(_) => {
                let moved = MovableDirectory { directory: Directory { parent, ..movable.directory }, is_nested: false };
                let has_surplus = self.directories.borrow().has_surplus();
                self.release_object(Object::Directory(moved), has_surplus);
            }
            Err(Failure::Refused) => self.keep_object(Object::Directory(movable)),
            Err(_) => {}
        }
        outcome.map_err(|failure| failure.add_context(|| format!("move of {movable:?} into {parent}")))
    }

    pub(super) async fn send_move(&self, directory: Directory, target_parent: Inode) -> Result<(), Error> {
        let target = Directory { parent: target_parent, ..directory }.get_location();
        self.worker.select_access().rename_entry(directory.get_location(), target, true).await
    }
}
