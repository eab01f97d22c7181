//! Calls of the untimed setup, which are repeated until they succeed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pandofs_client::{AttributeChanges, Client, Credentials, Error, Inode, NamespaceError};

use crate::access::Location;
use crate::driver::Worker;
use crate::outcome::{DIRECTORY_MODE, FILE_MODE, Failure, USER};

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Worker {
    /// Creates the run's top-level directory. A run that repeats a seed gets the next free number.
    pub async fn create_run_directory(&self) -> Result<Inode> {
        let (root, prefix) =
            (self.select_client().with_credentials(Credentials::ROOT), self.group.settings.get_directory_prefix());
        let siblings = self.repeat_call(async || root.list_directory(Inode::ROOT).await).await?;
        let name = (1..)
            .map(|number| format!("{prefix}-{number}"))
            .find(|name| siblings.iter().all(|entry| entry.name != name))
            .expect("a directory has finitely many entries");
        let create = async || root.create_directory(Inode::ROOT, name.as_bytes(), DIRECTORY_MODE).await;
        let inode = self.set_up_entry(&root, Inode::ROOT, &name, async || Ok(create().await?.inode)).await?;
        let changes = AttributeChanges { uid: Some(USER.uid), gid: Some(USER.gid), ..AttributeChanges::default() };
        self.repeat_call(async || root.set_attributes(inode, changes).await).await?;
        self.group.update_measurements(|measurements| measurements.directory = name);
        Ok(inode)
    }

    pub async fn set_up_directory(&self, Location { directory: parent, name }: Location) -> Result<Inode> {
        let client = self.select_client();
        let create = async || Ok(client.create_directory(parent, name.as_bytes(), DIRECTORY_MODE).await?.inode);
        self.set_up_entry(client, parent, &name, create).await
    }

    pub async fn set_up_file(&self, Location { directory: parent, name }: Location, content: &[u8]) -> Result<Inode> {
        let client = self.select_client();
        let create = async || Ok(client.create_file(parent, name.as_bytes(), FILE_MODE, content).await?.inode);
        self.set_up_entry(client, parent, &name, create).await
    }

    async fn set_up_entry(
        &self,
        client: &Client,
        parent: Inode,
        name: &str,
        create: impl AsyncFn() -> Result<Inode, Error>,
    ) -> Result<Inode> {
        let mut may_exist = false;
        let attempt = async || match create().await {
            Err(Error::Namespace(NamespaceError::AlreadyExists)) if may_exist => {
                Ok(client.lookup(parent, name.as_bytes()).await?.inode)
            }
            result => result.inspect_err(|error| may_exist |= matches!(error, Error::OutcomeUnknown { .. })),
        };
        self.repeat_call(attempt).await.with_context(|| format!("cannot create {name:?} in directory {parent}"))
    }

    /// Repeats `call` while the site is unavailable, for at most the sync timeout.
    pub async fn repeat_call<T>(&self, mut call: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
        let deadline = Instant::now() + self.group.settings.sync_timeout;
        loop {
            match call().await {
                Err(error) if !matches!(error.into(), Failure::Wrong(_)) && Instant::now() < deadline => {
                    self.runtime.sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }
}
