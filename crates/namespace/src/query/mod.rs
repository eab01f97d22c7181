//! Calls that change nothing. They take no locks, and most read one shard.

mod conflicts;
mod listing;
mod peer;
mod point;

use futures_util::future::try_join_all;
pub(crate) use listing::Listings;
use pandofs_protocol::{Call, Error, Inode, Reply, Response, is_directory_inode};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use self::peer::PeerRequest;
use self::point::PointReader;
use crate::permissions::User;
use crate::rows::Header;
use crate::service::{Failure, NamespaceService, create_response};

type QueryResult<T> = Result<T, Failure<StoreError>>;

impl NamespaceService {
    pub async fn serve_query(&self, shard: ShardId, user: &User, call: &Call) -> Result<Response, StoreError> {
        // The futures of the rare calls are boxed to keep that of a point read small.
        let result = match call {
            Call::GetAttributes { inode, combine_partitions: true } if is_directory_inode(*inode) => {
                Box::pin(self.combine_partitions(shard, *inode)).await
            }
            Call::ListDirectory(request) => Box::pin(self.list_directory(shard, user, request)).await.map(Reply::Page),
            Call::GetPath { directory } => Box::pin(self.get_path(*directory)).await.map(Reply::Path),
            Call::ListConflicts { cursor } => Box::pin(self.list_conflicts(user, cursor)).await.map(Reply::Conflicts),
            Call::Peer { payload, .. } => Ok(Reply::Peer(Box::pin(self.serve_peer(shard, payload)).await?)),
            _ => {
                let shards = self.state.shards;
                let response = self.store.read(shard, |view| {
                    create_response(PointReader { view, shards, shard }.serve_call(self.store.site, user, call))
                });
                return response.await;
            }
        };
        create_response(result)
    }

    async fn read_header(&self, shard: ShardId, directory: Inode) -> Result<Header, StoreError> {
        let shards = self.state.shards;
        self.store.read(shard, |view| PointReader { view, shards, shard }.read_current_header(directory)).await
    }

    async fn combine_partitions(&self, home: ShardId, directory: Inode) -> QueryResult<Reply> {
        let mut header = self.read_header(home, directory).await?;
        if !header.is_known() {
            return Err(Error::StaleInode.into());
        }
        let others = self.state.shards.list_partition_shards(directory, header.is_split).skip(1);
        let request = PeerRequest::ReadHeader(directory);
        for other in try_join_all(others.map(|shard| self.call_peer::<Header>(shard, &request))).await? {
            header.attributes.merge(&other.attributes);
        }
        Ok(Reply::Attributes(header.to_attributes(directory)))
    }
}
