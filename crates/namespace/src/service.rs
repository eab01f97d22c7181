//! `Service::Namespace`: the validation and dispatch of requests.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use futures_util::TryFutureExt;
use pandofs_protocol::cache::CacheRequest;
use pandofs_protocol::limits::{
    MAX_GROUP_COUNT, MAX_ID_RANGE_COUNT, MAX_LEASED_CONTENT_COUNT, MAX_PAGE_ENTRIES, MAX_WRITER_KEY_COUNT,
    validate_name,
};
use pandofs_protocol::{
    Call, Create, Error, FilesetCall, FilesetId, HandleRenewal, Inode, ListDirectory, PROTOCOL_VERSION, Redirect,
    Rename, Reply, Request, Response, SetLocks, is_directory_inode,
};
use pandofs_runtime::codec::decode_shared;
use pandofs_store::{Interrupt, Store, StoreError};
use pandofs_transport::{Role, Service, ShardId, ShardRequest, register_shard_service_with_polls};

use crate::application::NodeState;
use crate::file_locks::validate_locks;
use crate::mutation::validate_commits;
use crate::permissions::User;
use crate::query::tokens::{attach_tokens, verify_tokens};
use crate::query::{Listings, PartitionReads};
use crate::rows::TokenSecret;
use crate::union::successors::redirect_removed_member;

/// Why a call has no [`Reply`]. `E` is [`Interrupt`] in the body of a transaction or read, and [`StoreError`] outside.
pub(crate) enum Failure<E> {
    Error(Error),
    Redirect(Redirect),
    Store(E),
}

impl<E> From<Error> for Failure<E> {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

impl From<Interrupt> for Failure<Interrupt> {
    fn from(interrupt: Interrupt) -> Self {
        Self::Store(interrupt)
    }
}

impl From<StoreError> for Failure<StoreError> {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

pub(crate) fn create_response<E>(result: Result<Reply, Failure<E>>) -> Result<Response, E> {
    match result {
        Ok(reply) => Ok(Response::Reply(reply)),
        Err(Failure::Error(error)) => Ok(Response::Error(error)),
        Err(Failure::Redirect(redirect)) => Ok(Response::Redirect(redirect)),
        Err(Failure::Store(error)) => Err(error),
    }
}

pub(crate) struct NamespaceService {
    pub store: Rc<Store>,
    pub state: Rc<NodeState>,
    pub listings: RefCell<Listings>,
    pub partition_reads: RefCell<PartitionReads>,
    pub token_secret: OnceCell<TokenSecret>,
}

impl NamespaceService {
    pub fn register(store: Rc<Store>, state: Rc<NodeState>) {
        let router = store.router.clone();
        let listings = RefCell::new(Listings::new(router.runtime.generate_random()));
        let service = Rc::new(Self {
            store,
            state,
            listings,
            partition_reads: RefCell::default(),
            token_secret: OnceCell::new(),
        });
        router.runtime.spawn(service.clone().sweep_file_leaders());
        router.runtime.spawn(service.clone().announce_late_holders());
        router.runtime.spawn(service.clone().cancel_abandoned_handovers());
        router.runtime.spawn(service.clone().pin_stable_cycles());
        router.runtime.spawn(crate::collection::retirements::expire_retirements(service.store.clone()));
        for shard in router.layout.list_shards().skip(1) {
            router.runtime.spawn(service.clone().record_union_access(shard));
        }
        let is_poll = |request: &Request| {
            matches!(request.call, Call::PollLease { .. } | Call::RenewLocks { .. } | Call::PollFiles(_))
        };
        register_shard_service_with_polls(&router, Service::Namespace, is_poll, move |request| {
            service.clone().serve_timed_request(request).map_err(StoreError::to_route_error)
        });
    }

    async fn serve_timed_request(self: Rc<Self>, request: ShardRequest<Request>) -> Result<Response, StoreError> {
        let runtime = request.body.min_file_time.map(|_| self.store.router.runtime.clone());
        let response = self.serve_request(request).await?;
        Ok(match runtime {
            Some(runtime) => Response::WithTime(Box::new(response), runtime.get_wall_time()),
            None => response,
        })
    }

    async fn serve_request(self: Rc<Self>, request: ShardRequest<Request>) -> Result<Response, StoreError> {
        let (ShardRequest { caller, shard, mut body }, mut validity) = (request, None);
        if let Call::Timed { validity: times, call } = &body.call {
            let Some(call) = decode_shared(call).ok().filter(Call::is_mutation) else {
                return Ok(Response::Error(Error::InvalidArgument));
            };
            (validity, body.call) = (Some(*times), call);
        }
        if let Err(error) = self.validate_request(caller.role, shard, &body) {
            return Ok(Response::Error(error));
        }
        let is_squashed = caller.role == Role::Client { is_root_trusted: false };
        let secret = if is_squashed { Some(self.get_token_secret().await?) } else { None };
        let handle_accesses = match secret.map(|secret| verify_tokens(secret, &body)).transpose() {
            Ok(accesses) => accesses.unwrap_or_default(),
            Err(inode) => return Ok(Response::MissingToken(inode)),
        };
        // A call counts on arrival, because it can wait for a quorum or a disk.
        if let Call::SetLocks(SetLocks { holder, .. }) | Call::RenewLocks { holder, .. } = body.call {
            self.state.renew_lock_lease(holder);
        }
        if let Some(response) = self.check_purge_log(shard, &body.call).await? {
            return Ok(response);
        }
        if !self.admit_request(shard, &body).await? {
            return Ok(Response::Error(Error::FlushPending));
        }
        self.prepare_lock_call(shard, body.holder, &body.call).await?;
        let credentials = body.call.get_only_version().map_or(body.credentials, |version| version.credentials.clone());
        let user = User::new(credentials, caller.role).with_handle_accesses(handle_accesses).with_holder(body.holder);
        let user = user.with_min_file_time(body.min_file_time);
        if let Some(receipts) = body.receipts.as_deref().filter(|receipts| !receipts.is_empty()) {
            self.store.shards.accept_receipts(shard, receipts)?;
        }
        let start_time = self.store.router.runtime.get_monotonic_time();
        let mut response = match (body.request_id, &body.cache) {
            (_, &Some(CacheRequest::Read { session, is_under_lease })) if body.call.can_lease() => {
                Box::pin(self.serve_leased_query(shard, &user, &body.call, session, is_under_lease)).await
            }
            _ if !body.call.is_mutation() => Box::pin(self.serve_query(shard, &user, &body.call)).await,
            (Some(request_id), cache) => {
                self.prefer_reachable_links(shard, &user, &body.call).await?;
                let response =
                    self.serve_mutation(shard, &user, request_id, &body.call, cache.as_ref(), validity).await;
                if let Ok(Response::Reply(reply) | Response::Leased(Ok(reply), _)) = &response {
                    self.end_lock_waits(shard, body.holder, &body.call, reply);
                    self.wait_for_refreshes(shard, body.holder, reply).await?;
                    self.pass_on_access(shard, &body.call).await?;
                    self.keep_written_directories(shard, reply).await;
                }
                response
            }
            (None, _) => Err(StoreError::InvalidRequest),
        };
        if let Ok(Response::Reply(reply) | Response::Leased(Ok(reply), _)) = &response
            && !matches!(body.call, Call::GetCommittedAttributes { .. })
        {
            let result = self.wait_for_merge_refreshes(shard, body.holder, reply).await;
            result.map_err(|error| if body.call.is_mutation() { StoreError::OutcomeUnknown } else { error })?;
        }
        if let Ok(response) = &mut response {
            redirect_removed_member(&self.state, shard, &body.call, response);
            self.filter_response(shard, body.holder, response);
        }
        let is_call = !matches!(body.call, Call::PollLease { .. } | Call::PollFiles(_) | Call::WaitForLock(_))
            && matches!(caller.role, Role::Client { .. });
        if is_call && matches!(response, Ok(Response::Reply(_) | Response::Error(_) | Response::Leased(..))) {
            let latency = self.store.router.runtime.get_monotonic_time() - start_time;
            self.state.latencies.borrow_mut().record_call(body.call.is_mutation(), latency);
        }
        let mut response = response?;
        if let Some(ticket) = body.handle_ticket {
            self.lease_opened_file(shard, ticket, &response);
        }
        if let Some(secret) = secret {
            response = attach_tokens(secret, &user, &body.call, response);
        }
        Ok(match body.receipts.and_then(|_| self.store.shards.issue_receipt(shard)) {
            Some(receipt) => Response::WithReceipt(Box::new(response), receipt),
            None => response,
        })
    }

    /// The checks that need no rows.
    fn validate_request(&self, role: Role, shard: ShardId, request: &Request) -> Result<(), Error> {
        let Request { protocol_version, credentials, call, cache, .. } = request;
        if *protocol_version != PROTOCOL_VERSION {
            return Err(Error::UnsupportedVersion);
        }
        let has_too_many_keys = matches!(cache, Some(CacheRequest::Write { writer, .. }) if writer.keys.len().max(writer.released_keys.len()) > MAX_WRITER_KEY_COUNT);
        let mapped_ids = credentials.capabilities.as_ref().and_then(|capabilities| capabilities.mapped_ids.as_ref());
        let has_too_many_ranges = mapped_ids.is_some_and(|ids| ids.uids.len().max(ids.gids.len()) > MAX_ID_RANGE_COUNT);
        if credentials.groups.len() > MAX_GROUP_COUNT || has_too_many_ranges || has_too_many_keys {
            return Err(Error::InvalidArgument);
        }
        let validate_directory = |inode: &Inode| is_directory_inode(*inode).then_some(()).ok_or(Error::NotDirectory);
        let validate_location = |parent, name| validate_directory(parent).and_then(|()| validate_name(name));
        match call {
            Call::Lookup { parent, name, .. }
            | Call::Create(Create { parent, name, .. })
            | Call::MakeDirectory { parent, name, .. }
            | Call::Fileset(FilesetCall::Create { parent, name, .. })
            | Call::Unlink { parent, name }
            | Call::UnlinkUnchanged { parent, name, .. }
            | Call::RemoveDirectory { parent, name, .. }
            | Call::Link { parent, name, .. } => validate_location(parent, name)?,
            Call::Rename(Rename { source_parent, source_name, target_parent, target_name, .. }) => {
                validate_location(source_parent, source_name)?;
                validate_location(target_parent, target_name)?;
            }
            Call::ListDirectory(ListDirectory { directory, .. })
            | Call::Fileset(FilesetCall::SetPolicy { fileset: FilesetId(directory), .. })
            | Call::Fileset(FilesetCall::StartHandover { fileset: FilesetId(directory), .. })
            | Call::Fileset(FilesetCall::CancelHandover { fileset: FilesetId(directory), .. })
            | Call::GetPath { directory }
            | Call::GuessPath { directory }
            | Call::LeasePartition { directory, .. }
            | Call::GetParent { directory }
            | Call::ListConflicts { directory, .. } => {
                validate_directory(directory)?;
            }
            Call::CreateFiles(request) => crate::mutation::validate_copies(request)?,
            Call::ReplaceEntry(replacement) => {
                match replacement.entry.clone().into_call(replacement.parent, replacement.name.clone()) {
                    Call::CreateFiles(request) => crate::mutation::validate_copies(&request)?,
                    _ => validate_location(&replacement.parent, &replacement.name)?,
                }
            }
            Call::ReadFiles { inodes } if inodes.len() > pandofs_protocol::MAX_BATCH_FILE_COUNT => {
                return Err(Error::InvalidArgument);
            }
            Call::LeaseNames { names, .. } if names.len() > MAX_PAGE_ENTRIES as usize => {
                return Err(Error::InvalidArgument);
            }
            Call::LeaseNames { names, with_content: true, .. } if names.len() > MAX_LEASED_CONTENT_COUNT => {
                return Err(Error::InvalidArgument);
            }
            Call::GetPlacementStamps { directories } if directories.len() > MAX_PAGE_ENTRIES as usize => {
                return Err(Error::InvalidArgument);
            }
            Call::LeaseNames { parent, names, .. } => {
                names.iter().try_for_each(|name| validate_location(parent, name))?
            }
            Call::PollFiles(_)
            | Call::ListBlockingHolders { .. }
            | Call::Fileset(FilesetCall::RecallDelegations { .. })
                if shard == ShardId::TOPOLOGY =>
            {
                return Err(Error::WrongShard);
            }
            Call::CommitFiles(commits) => {
                validate_commits(commits)?;
                let location = call.get_purged_file().and_then(|(_, purged)| purged.location.as_ref());
                location.map_or(Ok(()), |location| validate_location(&location.parent, &location.name))?;
            }
            Call::SetLocks(request) => validate_locks(&request.locks)?,
            Call::Peer { .. }
            | Call::RenewHandles(HandleRenewal { shard: ShardId::TOPOLOGY, .. })
            | Call::RenewWriters(HandleRenewal { shard: ShardId::TOPOLOGY, .. }, _)
                if !matches!(role, Role::Node(_)) =>
            {
                return Err(Error::NotPermitted);
            }
            _ => {}
        }
        let is_served = (shard == ShardId::TOPOLOGY && call.is_mutation())
            || [false, true].into_iter().any(|is_split| call.get_shard(self.state.shards, |_| is_split) == shard);
        if is_served { Ok(()) } else { Err(Error::WrongShard) }
    }
}
