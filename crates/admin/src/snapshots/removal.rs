//! Removes whole trees.

use std::cell::Cell;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_client::Error;
use pandofs_protocol::{Call, Inode};

use super::tree::{FILE_CONCURRENCY, TreeFile};
use crate::AdminClient;

impl AdminClient {
    /// Removes `entries` of `parent` with all that is below them. Adds each removed name to `name_count`, also before an error.
    pub(super) async fn remove_trees(
        &self,
        parent: Inode,
        entries: impl IntoIterator<Item = (Bytes, TreeFile)>,
        name_count: &Cell<u64>,
    ) -> Result<(), Error> {
        // Each level is removed after the one below it.
        let mut levels = vec![Vec::from_iter(entries.into_iter().map(|(name, file)| (parent, name, file)))];
        while let Some(level) = levels.last().filter(|level| !level.is_empty()) {
            let mut next_level = Vec::new();
            for (_, _, directory) in level.iter().filter(|(_, _, file)| file.is_directory()) {
                let children = self.list_children(directory).await?.into_iter();
                next_level.extend(children.map(|(name, file)| (directory.attributes.inode, name, file)));
            }
            levels.push(next_level);
        }
        for batch in levels.iter().rev().flat_map(|level| level.chunks(FILE_CONCURRENCY)) {
            let results =
                join_all(batch.iter().map(|(parent, name, file)| self.remove_name(*parent, name, file))).await;
            name_count.update(|count| count + results.iter().flatten().count() as u64);
            results.into_iter().try_for_each(|result| result)?;
        }
        Ok(())
    }

    /// `file` is what `name` refers to.
    pub(super) async fn remove_name(&self, parent: Inode, name: &Bytes, file: &TreeFile) -> Result<(), Error> {
        let call = match file.is_directory() {
            true => Call::RemoveDirectory { parent, name: name.clone(), expected: Some(file.attributes.inode) },
            false => Call::Unlink { parent, name: name.clone() },
        };
        self.send_call(call).await.map(drop)
    }
}
