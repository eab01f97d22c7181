//! The client of this crate's procedures, and the calls that they share.

use std::ops::Deref;
use std::rc::Rc;

use pandofs_client::{Client, Error, expect_reply};
use pandofs_protocol::limits::MAX_PAGE_ENTRIES;
use pandofs_protocol::{
    AccessMask, AttributeChanges, Attributes, Call, Credentials, DirectoryPage, FileLocation, Inode, ListDirectory,
    NameHash, OpenFile,
};
use pandofs_transport::{ShardRouter, SiteId};

/// Adds this crate's procedures to a [`Client`]. They run with its credentials, and see only saved content.
#[derive(Clone)]
pub struct AdminClient(Client);

impl Deref for AdminClient {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.0
    }
}

impl AdminClient {
    pub fn new(client: &Client) -> Self {
        Self(client.clone())
    }

    pub(crate) fn connect_as_root(router: &Rc<ShardRouter>, site: SiteId) -> Self {
        Self(Client::new(router.clone(), site, Credentials::ROOT))
    }

    /// Needs read permission.
    pub(crate) async fn fetch_file(&self, inode: Inode) -> Result<OpenFile, Error> {
        expect_reply!(self.send_call(Call::Open { inode, mask: AccessMask::READ, is_open: false }).await?, File)
    }

    pub(crate) async fn locate_file(&self, inode: Inode) -> Result<FileLocation, Error> {
        expect_reply!(self.send_call(Call::LocateFile { inode, opened_at: u64::MAX, base: None }).await?, Location)
    }

    pub(crate) async fn fetch_page(&self, directory: Inode, cursor: NameHash) -> Result<DirectoryPage, Error> {
        let call =
            ListDirectory { directory, cursor, listing: None, is_open: false, max_entry_count: MAX_PAGE_ENTRIES };
        expect_reply!(self.send_call(Call::ListDirectory(call)).await?, Page)
    }

    pub(crate) async fn send_attribute_changes(
        &self,
        inode: Inode,
        changes: AttributeChanges,
    ) -> Result<Attributes, Error> {
        expect_reply!(self.send_call(Call::SetAttributes { inode, changes, version: None }).await?, Attributes)
    }
}
