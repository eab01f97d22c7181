//! The purged files whose last name this site has removed. A writer whose lease has expired must not bring those back.
//!
//! Each purge adds a row to its shard. The key is [`SITE_LOCAL_TAG`], `02` and the timestamp of the purge; the value is a
//! sorted list of inodes. Files with detached conflict copies are in a second row, whose key ends in [`COPIES_SUFFIX`],
//! because the saves of some of their writers belong in a copy.

use std::time::Duration;

use bytes::Bytes;
use pandofs_crdt::{FileKind, FileRecord, Inode};
use pandofs_protocol::{Call, CommitResult, Error, FileLocation, FileReference, Refusal, Reply, Response, VersionId};
use pandofs_runtime::codec::encode;
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_store::{SITE_LOCAL_TAG, Store, StoreError, Write, WriteBatch};
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use crate::file::{File, load_partial_record};
use crate::lineage::Lineage;
use crate::rows::decode_stored;
use crate::service::NamespaceService;

const PURGE_LOG_TAG: u8 = 2;
/// Formats 1 to 3 wrote these rows, which lack the inodes of the copies.
const COPY_VERSIONS_SUFFIX: u8 = 2;
const COPIES_SUFFIX: u8 = 3;
const RETENTION_TIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// The log is complete for this long, even if an earlier leader has trimmed it by a clock that was ahead.
const COMPLETE_TIME: Duration = RETENTION_TIME.saturating_sub(Duration::from_secs(12 * 3600));
const PAGE_LIMIT: ScanLimit = ScanLimit { row_count: 1024, byte_count: 1 << 18 };

fn encode_key(timestamp: u64) -> Bytes {
    [&[SITE_LOCAL_TAG, PURGE_LOG_TAG][..], &timestamp.to_be_bytes()].concat().into()
}

/// What [`crate::revival::Handle`] needs to find the copy in which a writer continues.
#[derive(Serialize, Deserialize)]
struct FileWithCopies<C = (VersionId, Inode)> {
    /// The file and its predecessors.
    inodes: Vec<Inode>,
    /// The first version and the inode of each copy.
    copies: Vec<C>,
    lineage: Lineage,
}

impl<C: Copy + Ord> FileWithCopies<C> {
    /// `None` if a commit to `inode` is not to this file. Otherwise the copy in which it belongs if it is on `base`, if any.
    fn find_copy(&self, inode: Inode, base: VersionId, get_version: impl Fn(C) -> VersionId) -> Option<Option<C>> {
        let is_kept = |&copy: &C| get_version(copy) == base || self.lineage.is_descendant(get_version(copy), base);
        self.inodes.contains(&inode).then(|| self.copies.iter().copied().filter(is_kept).max())
    }
}

/// `None` if the row does not decide on a commit to `inode` on `base`. Otherwise the copy in which it belongs, if any.
fn search_row(key: &[u8], value: &Bytes, inode: Inode, base: VersionId) -> Option<Option<Inode>> {
    match key.get(encode_key(0).len()) {
        None => decode_stored::<Vec<Inode>>(value).binary_search(&inode).is_ok().then_some(None),
        Some(&COPIES_SUFFIX) => (decode_stored::<Vec<FileWithCopies>>(value).iter())
            .find_map(|file| file.find_copy(inode, base, |(version, _)| version))
            .map(|copy| copy.map(|(_, inode)| inode)),
        Some(&COPY_VERSIONS_SUFFIX) => (decode_stored::<Vec<FileWithCopies<VersionId>>>(value).iter())
            .any(|file| file.find_copy(inode, base, |version| version) == Some(None))
            .then_some(None),
        Some(_) => None,
    }
}

/// The rows of one purge.
#[derive(Default)]
pub(super) struct PurgeLogRow(Vec<Inode>, Vec<FileWithCopies>);

impl PurgeLogRow {
    pub fn add_file(&mut self, inode: Inode, record: FileRecord, site: SiteId, mut table: &Table) {
        let file = File { inode, record, is_copy: false };
        let Ok(location) = file.load_location(site, &mut table);
        if !location.is_local_unlink || file.record.kind != FileKind::Regular {
            return;
        }
        let inodes = file.record.predecessors.iter().copied().chain([inode]);
        let copies = file.record.attributes.ownership.get_detached_copies();
        if copies.is_empty() {
            return self.0.extend(inodes);
        }
        let Ok(lineage) = Lineage::load(inode, site, &mut table);
        let find_first_version = |&copy: &Inode| {
            let Ok(record) = load_partial_record(copy, &mut table);
            Some((*record?.materialized.first()?, copy))
        };
        let copies = copies.iter().filter_map(find_first_version).collect();
        self.1.push(FileWithCopies { inodes: inodes.collect(), copies, lineage });
    }

    pub fn write_row(mut self, store: &Store, writes: &mut WriteBatch) {
        let create_key = || encode_key(store.router.clock.generate_timestamp());
        if !self.0.is_empty() {
            self.0.sort_unstable();
            writes.push(Write::Put { key: create_key(), value: encode(&self.0) });
        }
        if !self.1.is_empty() {
            let key = [&create_key()[..], &[COPIES_SUFFIX]].concat().into();
            writes.push(Write::Put { key, value: encode(&self.1) });
        }
    }
}

/// Deletes one page of expired rows. `last_key` is the last one that an earlier call has deleted.
pub(super) async fn trim_purge_log(store: &Store, shard: ShardId, table: &Table, last_key: &mut Option<Bytes>) {
    let end_time = store.router.runtime.get_wall_time().saturating_sub(RETENTION_TIME.as_nanos() as u64);
    let range = KeyRange::new(last_key.clone().unwrap_or_else(|| encode_key(0)), encode_key(end_time));
    let (rows, mut writes) = (table.scan(&range, PAGE_LIMIT), WriteBatch::default());
    rows.iter().for_each(|(key, _)| writes.push(Write::Delete { key }));
    if let Some((key, _)) = rows.last()
        && let Ok(transaction) = store.transactions.begin_shard_transaction(shard).await
        && transaction.commit(writes).await.is_ok()
    {
        *last_key = Some(key.clone());
    }
}

impl NamespaceService {
    /// The response to `call` if it would revive a file that is in the log of `shard`, or may have been trimmed from it. Rows
    /// never change, so this needs no lock.
    pub async fn check_purge_log(&self, shard: ShardId, call: &Call) -> Result<Option<Response>, StoreError> {
        let Some((FileReference { inode, base: Some(base), .. }, purged)) = call.get_purged_file() else {
            return Ok(None);
        };
        let refuse = |refusal| Response::Reply(Reply::Commits(CommitResult::Refused(vec![(0, refusal)])));
        let mut range = KeyRange::new(encode_key(purged.located_at), encode_key(u64::MAX));
        loop {
            // A new leader may not have applied the purge yet.
            let scan_page = || self.state.get_table(shard).scan(&range, PAGE_LIMIT);
            let rows = self.store.reads.read(shard, |_| Ok(scan_page())).await?;
            let Some((last_key, _)) = rows.last() else {
                let age = self.store.router.runtime.get_wall_time().saturating_sub(purged.located_at);
                let is_complete = Duration::from_nanos(age) < COMPLETE_TIME;
                return Ok((!is_complete).then(|| refuse(Refusal::Failed(Error::StaleInode))));
            };
            if let Some(copy) = rows.iter().find_map(|(key, value)| search_row(key, value, inode, base)) {
                let location = FileLocation {
                    inode: copy.unwrap_or(inode),
                    parent: Inode::ROOT,
                    name: Bytes::new(),
                    is_deleted: copy.is_none(),
                    is_local_unlink: copy.is_none(),
                };
                return Ok(Some(refuse(Refusal::Deleted(location))));
            }
            range = range.start_after(last_key);
            self.store.router.runtime.yield_now().await;
        }
    }
}
