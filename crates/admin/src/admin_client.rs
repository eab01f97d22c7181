//! The client of this crate's procedures, and the calls that they share.

use std::ops::Deref;
use std::rc::Rc;

use pandofs_chunks::{ChunkEpochs, Manifest};
use pandofs_client::{Client, Error, NamespaceError, expect_reply};
use pandofs_protocol::limits::MAX_PAGE_ENTRIES;
use pandofs_protocol::{
    AccessMask, AttributeChanges, Attributes, BATCH_BYTES, Call, CreateFiles, Credentials, DirectoryPage, FileCopy,
    FileLocation, Inode, ListDirectory, MAX_BATCH_FILE_COUNT, NameHash, NewFile, OpenFile, Reply, SourceFile,
    count_xattr_bytes,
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

    /// The results for the first of `inodes`, which all have one home shard.
    pub(crate) async fn read_first_files(
        &self,
        inodes: &[Inode],
    ) -> Result<Vec<Result<SourceFile, NamespaceError>>, Error> {
        let inodes = inodes[..inodes.len().min(MAX_BATCH_FILE_COUNT)].to_vec();
        let files = expect_reply!(self.send_call(Call::ReadFiles { inodes }).await?, SourceFiles)?;
        if files.is_empty() { Err(Error::UnexpectedReply) } else { Ok(files) }
    }

    pub(crate) async fn read_source_file(&self, inode: Inode) -> Result<SourceFile, Error> {
        Ok(self.read_first_files(&[inode]).await?.swap_remove(0)?)
    }

    /// Creates one or more of the first `files` in one transaction, and returns their inodes. Ignores their chunk epochs.
    pub(crate) async fn create_first_files(&self, parent: Inode, files: &[FileCopy]) -> Result<Vec<Inode>, Error> {
        let (mut batch, mut manifests, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while let Some(copy) =
            files.get(batch.len()).filter(|_| byte_count < BATCH_BYTES && batch.len() < MAX_BATCH_FILE_COUNT)
        {
            byte_count += count_xattr_bytes(&copy.xattrs);
            match &copy.file {
                NewFile::Regular(content) => {
                    byte_count += content.manifest.len();
                    manifests.push(Manifest::decode(content.manifest.clone())?);
                }
                NewFile::Symlink { target } => byte_count += target.len(),
                NewFile::Special { .. } => {}
            }
            batch.push(copy.clone());
        }
        let create_call = |epochs| {
            let mut files = batch.clone();
            for copy in &mut files {
                if let NewFile::Regular(content) = &mut copy.file {
                    content.epochs = epochs;
                }
            }
            Call::CreateFiles(CreateFiles { parent, files })
        };
        let inodes = expect_reply!(self.send_with_contents(&manifests, create_call).await?, Inodes)?;
        if (1..=batch.len()).contains(&inodes.len()) { Ok(inodes) } else { Err(Error::UnexpectedReply) }
    }

    /// Brings the data of `manifests` to this site, protects it from collection, and sends a call that stores them.
    pub(crate) async fn send_with_contents(
        &self,
        manifests: &[Manifest],
        create_call: impl Fn(ChunkEpochs) -> Call,
    ) -> Result<Reply, Error> {
        let chunks = self.get_chunk_client();
        loop {
            let epochs = chunks.get_epochs();
            chunks.repeat_fetch(|| chunks.retain_contents(manifests)).await?;
            match self.send_call(create_call(epochs)).await {
                Err(Error::Namespace(NamespaceError::OutdatedChunks { required })) => chunks.raise_epochs(required),
                result => return result,
            }
        }
    }
}

/// Gives `None` for a directory or file that is gone, or that the user may not read.
pub(crate) fn ignore_inaccessible<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.is_not_found() || error == Error::Namespace(NamespaceError::AccessDenied) => Ok(None),
        result => result.map(Some),
    }
}
