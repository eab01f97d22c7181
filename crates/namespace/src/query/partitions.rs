//! The attributes of a directory, combined from all its partitions.
//!
//! The kernel asks for them at each change in the directory. So the calls that arrive during one read of the partitions
//! share the next, which bounds the cost of a split directory however many mounts use it.

use std::cell::Cell;
use std::rc::{Rc, Weak};

use futures_util::future::try_join_all;
use pandofs_protocol::{Error, Inode, Reply, Response};
use pandofs_runtime::{HashMap, probe};
use pandofs_storage::KeyRange;
use pandofs_store::{SnapshotId, StoreError};
use pandofs_transport::ShardId;
use tokio::sync::Mutex;

use super::QueryResult;
use super::listing::Part;
use super::peer::PeerRequest;
use super::point::PointReader;
use crate::rows::{Header, RowKey};
use crate::service::{NamespaceService, create_response};

const MIN_PRUNED_COUNT: usize = 64;

#[derive(Default)]
struct SharedRead {
    call_count: Cell<u64>,
    /// The result of the last read, and `call_count` at its start.
    result: Mutex<Option<(u64, Result<Response, StoreError>)>>,
}

/// The reads in progress, by directory.
#[derive(Default)]
pub(crate) struct PartitionReads(HashMap<Inode, Weak<SharedRead>>);

impl PartitionReads {
    fn join_read(&mut self, directory: Inode) -> Rc<SharedRead> {
        if self.0.len() >= self.0.capacity().max(MIN_PRUNED_COUNT) {
            self.0.retain(|_, read| read.strong_count() > 0);
        }
        let entry = self.0.entry(directory).or_default();
        let read = entry.upgrade().unwrap_or_default();
        *entry = Rc::downgrade(&read);
        read
    }
}

impl NamespaceService {
    pub(super) async fn combine_partitions(&self, home: ShardId, directory: Inode) -> Result<Response, StoreError> {
        if !self.state.is_split(home, directory) {
            return create_response(self.read_partitions(home, directory).await);
        }
        let read = self.partition_reads.borrow_mut().join_read(directory);
        let call_index = read.call_count.replace(read.call_count.get() + 1);
        let mut last = read.result.lock().await;
        if let Some((_, result)) = last.as_ref().filter(|&&(call_count, _)| call_count > call_index) {
            probe!("namespace.partition_read_shared");
            return result.clone();
        }
        let call_count = read.call_count.get();
        last.insert((call_count, create_response(self.read_partitions(home, directory).await))).1.clone()
    }

    async fn read_partitions(&self, home: ShardId, directory: Inode) -> QueryResult<Reply> {
        let read_home = self.store.reads.read(home, |view| {
            let mut reader = PointReader { view, state: &self.state, shard: home };
            Ok((reader.read_current_header(directory)?, reader.get_union(directory)))
        });
        let (mut header, mut union) = read_home.await?;
        if header.is_split {
            // One transaction can change the headers of several partitions.
            let get_range = |_, member| KeyRange::with_prefix(RowKey::Header(member).encode());
            let parts = self.create_directory_snapshot(home, directory, get_range).await?;
            union = self.state.get_union(home, directory);
            let take_header = async |part: Part| match part.members.is_empty() {
                true => Ok(Header::default()),
                false => self.call_peer::<Header>(part.shard, &PeerRequest::TakeHeader(part.members)).await,
            };
            let mut headers = try_join_all(parts.into_iter().map(take_header)).await?;
            header = headers.remove(0);
            if header.is_known() {
                headers.iter().for_each(|other| header.attributes.merge(&other.attributes));
            }
        }
        if !header.is_known() {
            return Err(Error::StaleInode.into());
        }
        Ok(Reply::Attributes(header.to_attributes(directory, union.as_deref())))
    }

    pub(super) fn take_header(&self, shard: ShardId, members: &[(Inode, SnapshotId)]) -> Result<Header, StoreError> {
        let headers = members.iter().map(|&(member, id)| self.read_snapshot_header(shard, id, member));
        let headers: Result<Vec<_>, _> = headers.collect();
        members.iter().for_each(|&(_, id)| self.store.reads.close_snapshot(shard, id));
        Ok(match &headers?[..] {
            [header] => header.clone(),
            headers => Header::combine_members(headers.iter()),
        })
    }

    pub(super) async fn read_header(&self, shard: ShardId, directory: Inode) -> Result<Header, StoreError> {
        self.store
            .reads
            .read(shard, |view| PointReader { view, state: &self.state, shard }.read_current_header(directory))
            .await
    }
}
