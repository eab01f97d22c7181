//! The control commands behind `pandofs clone` and `pandofs tag`. A path is a list of names, relative to the directory of the command.

use bytes::Bytes;
use futures_util::FutureExt;
use pandofs_admin::{CopyReport, Tag, TagError};
use pandofs_client::Inode;
use serde::{Deserialize, Serialize};

use crate::context::Context;

pub(crate) const READ_ONLY_MESSAGE: &str = "the mount is read-only";

#[derive(Serialize, Deserialize)]
pub enum TagRequest {
    Create { name: String, source: Vec<Bytes> },
    List,
    Verify { name: String },
    Delete { name: String },
}

impl Context {
    /// The clone includes the unsaved edits of this mount.
    pub(crate) async fn clone_tree(
        &self,
        directory: Inode,
        source: &[Bytes],
        target: &[Bytes],
        fills_directory: bool,
    ) -> Result<CopyReport, String> {
        if self.mount.flags.is_read_only {
            return Err(READ_ONLY_MESSAGE.into());
        }
        let clone = async {
            self.client.commit_for_user().await?;
            match fills_directory {
                true => self.get_admin_client().clone_entries(directory, source, target).await,
                false => self.get_admin_client().clone_tree(directory, source, target).await,
            }
        };
        clone.await.map_err(|error| error.to_string())
    }

    /// Returns the tags that were created, listed, verified or deleted.
    pub(crate) async fn run_tag_request(&self, directory: Inode, request: TagRequest) -> Result<Vec<Tag>, TagError> {
        let client = self.get_admin_client();
        let tag = match request {
            TagRequest::List => return client.list_tags().await,
            TagRequest::Verify { name } => client.verify_tag(&name).await?,
            _ if self.mount.flags.is_read_only => return Err(TagError::Call(READ_ONLY_MESSAGE.into())),
            TagRequest::Create { name, source } => {
                self.client.commit_for_user().await?;
                self.run_to_end(async move { client.create_tag(&name, directory, &source).await }).await?
            }
            TagRequest::Delete { name } => self.run_to_end(async move { client.delete_tag(&name).await }).await?,
        };
        Ok(vec![tag])
    }

    /// `change` continues if the command is interrupted, so that it leaves no incomplete state.
    pub(crate) async fn run_to_end<T: Clone + 'static>(&self, change: impl Future<Output = T> + 'static) -> T {
        let change = change.boxed_local().shared();
        self.client.get_runtime().spawn(change.clone().map(drop));
        change.await
    }
}
