//! Reads a whole site through the client library.

use futures_util::future::join_all;
use pandofs_client::{Client, FileKind, Inode, OpenOptions};

/// One name of a regular file.
#[derive(Debug, PartialEq, Eq)]
pub struct NamedFile {
    /// The inode number, which is equal at all sites.
    pub parent: Inode,
    pub name: String,
    pub content: String,
}

impl NamedFile {
    /// Whether a client saved this file after its inode had ceased to exist, without knowing its name.
    pub fn is_recovered(&self) -> bool {
        self.parent == Inode::ROOT && self.name.starts_with("recovered-")
    }
}

/// In an order that depends only on the tree.
pub async fn read_files(client: &Client) -> Vec<NamedFile> {
    let (mut files, mut directories) = (Vec::new(), vec![(Inode::ROOT, Inode::ROOT)]);
    while let Some((handle, parent)) = directories.pop() {
        let entries = client.list_directory(handle).await.expect("a directory is readable after the last repair");
        let subdirectories = entries.iter().filter(|entry| entry.kind == FileKind::Directory);
        // It holds files that the workloads have deleted.
        let subdirectories = subdirectories.filter(|entry| !entry.name.starts_with(b"lost+found-"));
        directories.extend(subdirectories.map(|entry| (entry.inode, Inode(entry.get_inode_number()))));
        let reads = entries.iter().filter(|entry| entry.kind == FileKind::Regular).map(async |entry| {
            let read = async {
                let file = client.open_file(entry.inode, OpenOptions::READ).await?;
                file.read_at(0, file.get_size() as usize).await
            };
            let name = String::from_utf8_lossy(&entry.name).into_owned();
            let content =
                read.await.unwrap_or_else(|error| panic!("{:?} cannot read {name}: {error}", client.get_site()));
            NamedFile { parent, name, content: String::from_utf8_lossy(&content).into_owned() }
        });
        files.extend(join_all(reads).await);
    }
    files
}
