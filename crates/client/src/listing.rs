//! Directory listings.
//!
//! Entries come in the order of their name hashes, and a cursor is a hash. So a cursor stays valid through deletes and
//! splits, and an entry that exists throughout is listed exactly once.

use pandofs_protocol::limits::MAX_PAGE_ENTRIES;
use pandofs_protocol::{Call, DirectoryPage, ListDirectory};

use crate::error::expect_reply;
use crate::{Client, DirectoryEntry, Error, Inode, NameHash};

/// Reads one directory, a page at a time, without `.` and `..`.
pub struct Listing {
    client: Client,
    directory: Inode,
    /// The last page, with the cursor at which it starts.
    page: Option<(NameHash, DirectoryPage)>,
}

impl Client {
    /// Sends nothing: the first read takes the snapshot and checks the permissions.
    pub fn open_listing(&self, directory: Inode) -> Listing {
        Listing { client: self.clone(), directory, page: None }
    }

    /// All entries of `directory`, in hash order.
    pub async fn list_directory(&self, directory: Inode) -> Result<Vec<DirectoryEntry>, Error> {
        let (mut listing, mut entries, mut cursor) = (self.open_listing(directory), Vec::new(), NameHash::START);
        while let page @ [.., last] = listing.read_entries(cursor).await? {
            cursor = NameHash(last.hash.0 + 1);
            entries.extend_from_slice(page);
        }
        Ok(entries)
    }
}

impl Listing {
    /// The next entries whose hash is at least `cursor`. The result is empty only at the end of the directory.
    pub async fn read_entries(&mut self, mut cursor: NameHash) -> Result<&[DirectoryEntry], Error> {
        while cursor < NameHash::END {
            let (start, page) = match self.page.take() {
                Some((start, page)) if start <= cursor && page.next_cursor.is_none_or(|end| cursor < end) => {
                    (start, page)
                }
                previous => (cursor, self.fetch_page(cursor, previous.as_ref().map(|(_, page)| page)).await?),
            };
            let index = page.entries.partition_point(|entry| entry.hash < cursor);
            if index < page.entries.len() {
                return Ok(&self.page.insert((start, page)).1.entries[index..]);
            }
            cursor = page.next_cursor.unwrap_or(NameHash::END);
            self.page = Some((start, page));
        }
        Ok(&[])
    }

    /// Makes the next read use a new snapshot, as `rewinddir` requires.
    pub fn discard_snapshot(&mut self) {
        self.page = None;
    }

    async fn fetch_page(&self, cursor: NameHash, previous: Option<&DirectoryPage>) -> Result<DirectoryPage, Error> {
        let call = Call::ListDirectory(ListDirectory {
            directory: self.directory,
            cursor,
            listing: previous.and_then(|page| page.listing),
            max_entry_count: MAX_PAGE_ENTRIES,
            with_attributes: false,
        });
        let page = expect_reply!(self.client.send_call(call).await?, Page)?;
        if page.next_cursor.is_some_and(|end| end <= cursor) {
            return Err(Error::UnexpectedReply);
        }
        Ok(page)
    }
}
