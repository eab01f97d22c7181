//! Calls that change nothing. They take no locks, and most read one shard.

mod ancestry;
mod conflicts;
mod directory_paths;
mod earlier_states;
mod file_locks;
mod leased;
mod listing;
mod partitions;
mod peer;
mod pending_files;
mod point;
mod source_files;
pub(crate) mod tokens;
mod union_conflicts;

pub(crate) use listing::{Listings, combine_rows, describe_entry};
use pandofs_protocol::cache::{LeasedValue, get_inode_key};
use pandofs_protocol::{
    Call, DirectoryPage, Error, Inode, ListDirectory, NameHash, Reply, Response, is_directory_inode,
};
use pandofs_store::{ReadView, SessionId, StoreError};
use pandofs_transport::ShardId;
pub(crate) use partitions::PartitionReads;
pub(crate) use peer::PeerRequest;
pub(crate) use source_files::read_xattrs;

use self::leased::LeaseReader;
use self::point::PointReader;
use crate::permissions::User;
use crate::revival::Handle;
use crate::service::{Failure, NamespaceService, create_response};

type QueryResult<T> = Result<T, Failure<StoreError>>;

impl NamespaceService {
    pub async fn serve_query(&self, shard: ShardId, user: &User, call: &Call) -> Result<Response, StoreError> {
        // The futures of the rare calls are boxed to keep that of a point read small.
        let result = match call {
            Call::GetAttributes { inode, combine_partitions: true } if is_directory_inode(*inode) => {
                return Box::pin(self.combine_partitions(shard, *inode)).await;
            }
            Call::ListDirectory(request) => Box::pin(self.list_directory(shard, user, request)).await.map(Reply::Page),
            Call::GetPath { directory } => Box::pin(self.get_path(user, *directory)).await.map(Reply::Path),
            Call::GuessPath { directory } => Box::pin(self.guess_path(user, *directory)).await.map(Reply::Path),
            Call::GetPlacementStamps { directories } => {
                Box::pin(self.get_placement_stamps(directories)).await.map(Reply::PlacementStamps)
            }
            Call::RequestToken { inode } => Box::pin(self.check_path(shard, user, *inode)).await,
            Call::GetParent { directory } => Box::pin(self.get_parent(*directory)).await.map(Reply::Parent),
            Call::ListConflicts { directory, cursor } => {
                Box::pin(self.list_conflicts(user, *directory, cursor)).await.map(Reply::Conflicts)
            }
            Call::ReadHistory { query, .. } => {
                Box::pin(self.read_history(shard, user, query)).await.map(Reply::History)
            }
            Call::ReadFiles { inodes } => {
                Ok(Reply::SourceFiles(Box::pin(self.read_source_files(shard, user, inodes)).await?))
            }
            Call::ListPendingFiles { origin, cursor, .. } => {
                Ok(Reply::PendingFiles(Box::pin(self.list_pending_files(shard, user, *origin, *cursor)).await?))
            }
            Call::TestLock { inode, holder, lock, opened_at, base } => {
                let handle = Handle { site: self.store.site, inode: *inode, opened_at: *opened_at, base: *base };
                Box::pin(self.test_lock(shard, user.holder, handle, *holder, *lock)).await
            }
            Call::RenewHandles(renewal) => {
                Box::pin(self.renew_handles(renewal, &[])).await?;
                Ok(Reply::Done)
            }
            Call::RenewWriters(renewal, handles) => {
                Box::pin(self.renew_handles(renewal, handles)).await?;
                Ok(Reply::Done)
            }
            Call::RenewLocks { inode, holder } => Box::pin(self.renew_locks(shard, *inode, *holder)).await,
            Call::Acquire(request) => Box::pin(self.serve_acquisition(shard, user, request, None))
                .await
                .map(|(outcome, _)| Reply::Acquisition(outcome)),
            Call::PollFiles(poll) => {
                Ok(Reply::Recalls(Box::pin(self.serve_file_poll(user.get_holder()?, poll)).await?))
            }
            Call::WaitForLock(wait) => {
                Ok(Reply::ConflictingLock(Box::pin(self.serve_lock_wait(shard, user.get_holder()?, *wait)).await?))
            }
            Call::ListBlockingHolders { .. } if !user.is_root() => Err(Error::NotPermitted.into()),
            Call::ListBlockingHolders { .. } => Ok(Reply::BlockingHolders(self.list_blocking_holders(shard)?)),
            Call::PollLease { poll, .. } => {
                let renewal = Box::pin(self.store.reads.poll_lease(shard, *poll)).await?;
                Ok(Reply::Lease { renewal, is_root_trusted: user.is_root_trusted })
            }
            Call::Fileset(call) => Box::pin(self.serve_fileset_query(shard, user, call)).await,
            Call::Snapshot(call) => Box::pin(self.serve_snapshot_call(shard, user, call)).await,
            Call::Peer { payload, .. } => Ok(Reply::Peer(Box::pin(self.serve_peer(shard, payload)).await?)),
            _ => {
                let state = &self.state;
                let response = self.store.reads.read(shard, |view| {
                    create_response(PointReader { view, state, shard }.serve_call(&self.store, user, call))
                });
                return response.await;
            }
        };
        create_response(result)
    }

    /// Like [`Self::serve_query`], for a `call` that can lease values.
    pub async fn serve_leased_query(
        &self,
        shard: ShardId,
        user: &User,
        call: &Call,
        session: SessionId,
        is_under_lease: bool,
    ) -> Result<Response, StoreError> {
        let (response, values) = match *call {
            Call::ListDirectory(ListDirectory { directory, cursor: NameHash::START, listing: None, .. }) => {
                let is_granted = self.store.reads.grant_lease(shard, session, get_inode_key(directory).lease);
                let response = self.serve_query(shard, user, call).await?;
                // The other partitions of a split directory can be empty now, and change without a recall on this shard.
                let is_whole = matches!(
                    &response,
                    Response::Reply(Reply::Page(DirectoryPage { next_cursor: None, partitions: None, .. }))
                );
                let mut values = Vec::from_iter((is_granted && is_whole).then_some(LeasedValue::Listing { directory }));
                if !values.is_empty() {
                    values.extend(self.lease_file(shard, user, directory, session));
                }
                (response, values)
            }
            Call::GetAttributes { inode, combine_partitions: true } if self.state.is_split(shard, inode) => {
                return self.serve_query(shard, user, call).await;
            }
            Call::Acquire(ref request) => {
                match Box::pin(self.serve_acquisition(shard, user, request, Some(session))).await {
                    Ok((outcome, values)) => (Response::Reply(Reply::Acquisition(outcome)), values),
                    Err(failure) => return create_response(Err(failure)),
                }
            }
            Call::ListDirectory(_) => return self.serve_query(shard, user, call).await,
            _ => {
                let body = |view: &mut ReadView| {
                    let mut reader = PointReader { view, state: &self.state, shard };
                    let response = create_response(reader.serve_call(&self.store, user, call))?;
                    Ok((response, LeaseReader { reader, session, user, values: Vec::new() }.lease_values(call)?))
                };
                let result = match is_under_lease.then(|| self.store.reads.read_under_lease(shard, session, body)) {
                    Some(Some(result)) => result,
                    _ => self.store.reads.read(shard, body).await?,
                };
                match (call, result) {
                    // The read has waited for the split.
                    (
                        Call::GetAttributes { combine_partitions: true, .. },
                        (Response::Reply(Reply::Attributes(attributes)), _),
                    ) if attributes.is_split => return self.serve_query(shard, user, call).await,
                    (_, result) => result,
                }
            }
        };
        Ok(match response {
            Response::Reply(reply) => Response::Leased(Ok(reply), values),
            Response::Error(error) => Response::Leased(Err(error), values),
            response => response,
        })
    }

    /// The lease on the current state of `inode`, if it can be had without waiting.
    pub fn lease_file(&self, shard: ShardId, user: &User, inode: Inode, session: SessionId) -> Vec<LeasedValue> {
        let values = self.store.reads.read_under_lease(shard, session, |view| {
            let reader = PointReader { view, state: &self.state, shard };
            LeaseReader { reader, session, user, values: Vec::new() }
                .lease_values(&Call::GetAttributes { inode, combine_partitions: false })
        });
        values.unwrap_or_default()
    }

    /// The leases for the response to the mutation `call`, which has changed headers only on `shard`.
    pub fn lease_changes(
        &self,
        shard: ShardId,
        user: &User,
        call: &Call,
        reply: &Reply,
        session: SessionId,
    ) -> Vec<LeasedValue> {
        let values = self.store.reads.read_under_lease(shard, session, |view| {
            let reader = PointReader { view, state: &self.state, shard };
            LeaseReader { reader, session, user, values: Vec::new() }.lease_changes(call, reply)
        });
        values.unwrap_or_default()
    }
}
