//! Calls that change the tree. Each is one store transaction, which checks what POSIX requires, lets the planner of
//! the `crdt` crate derive the operations and their effects, and writes those.
//!
//! The store reruns a call until all its rows are available, with one round trip per run. A call therefore asks for
//! independent rows before it propagates the first interrupt.

mod apply;
mod attributes;
mod commit_files;
mod content;
mod copies;
mod copy_access;
mod copy_location;
mod delegation;
mod entries;
mod excerpt;
mod file_locks;
mod filesets;
mod internal_calls;
mod raced_names;
mod removed_directory;
mod replacements;
mod restrictions;
mod revival;
mod revived_parents;
mod rewrites;
mod union_access;
mod vacated_names;
mod view;

use std::cell::Cell;

use bytes::Bytes;
use pandofs_crdt::{CallContext, Entry, FileRecord, FileTime, Inode, Location, Plan, PlanError, plan_call};
use pandofs_protocol::cache::{CacheRequest, get_access_key, get_inode_key};
use pandofs_protocol::{
    Call, Create, Error, NameHash, Redirect, Rename, Reply, RequestId, Response, Validity, XattrMode, compose_inode,
    get_inode_origin, is_directory_inode,
};
use pandofs_runtime::codec::encode;
use pandofs_store::{Author, Interrupt, LeaseWriter, LockMode, PendingValues, Store, StoreError, Transaction};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::commit_files::validate_commits;
pub(crate) use self::copies::validate_copies;
use self::excerpt::{Excerpt, ExcerptRequest, serve_excerpt};
use self::filesets::QuotaState;
pub use self::raced_names::NameRace;
pub(crate) use self::raced_names::write_raced_names;
use self::view::LockedHeader;
use crate::application::NodeState;
use crate::delegation::CommitQuery;
use crate::permissions::User;
use crate::rewrites::{PathHash, read_unlinked_row};
use crate::rows::decode_stored;
use crate::service::{Failure, NamespaceService, create_response};
use crate::touches::record_local_replacement;
use crate::xattrs::authorize_xattr_change;

type CallResult<T> = Result<T, Failure<Interrupt>>;

/// What a transaction asks the leader of another shard for, beside rows.
#[derive(Serialize, Deserialize)]
enum ComputedQuery {
    Excerpt(ExcerptRequest),
    Commit(CommitQuery),
    Unlinked(ShardId, Inode, NameHash),
    PathHash(Inode),
}

pub(crate) fn serve_computed_query(
    state: &NodeState,
    store: &Store,
    request: &[u8],
    pending: &mut PendingValues,
) -> Bytes {
    match decode_stored(request) {
        ComputedQuery::Excerpt(request) => serve_excerpt(state, store, request, pending),
        ComputedQuery::Commit(query) => encode(&state.answer_commit_query(query)),
        ComputedQuery::Unlinked(shard, directory, name_hash) => {
            read_unlinked_row(&state.get_table(shard), directory, name_hash).unwrap_or_default()
        }
        ComputedQuery::PathHash(directory) => {
            encode(&PathHash::compute_from_records(&state.get_table(ShardId::TOPOLOGY), directory))
        }
    }
}

/// One run of one call.
struct Mutation<'a, 'b> {
    service: &'a NamespaceService,
    state: &'a NodeState,
    transaction: &'a mut Transaction<'b>,
    /// The shard whose leader coordinates the transaction.
    shard: ShardId,
    user: &'a User,
    now: FileTime,
    /// Kept across runs, because the locks that a call needs depend on it.
    new_inode: &'a mut Option<Inode>,
    /// The same for each commit of a group.
    copy_inodes: &'a mut Vec<Option<Inode>>,
    headers: SmallVec<[LockedHeader; 4]>,
    /// The entries and records that the call's checks have read. The planner takes them over.
    checked_entries: SmallVec<[(Location, Option<Entry>); 2]>,
    checked_file: Option<(Inode, FileRecord)>,
    /// Replaces the topology unless `shard` is the topology shard.
    excerpt: Option<Box<Excerpt>>,
    /// Set if the call can succeed only after this internal one.
    required_call: &'a mut Option<pandofs_crdt::Call>,
    quota: &'a mut QuotaState,
    /// Set once the entry at the name of the call's creation is known to be removable. That name then counts as unused.
    is_replacing: bool,
    /// The call adds a conflict name, which its client cannot derive from the reply.
    has_revived_link: bool,
}

impl NamespaceService {
    pub async fn serve_mutation(
        &self,
        shard: ShardId,
        user: &User,
        request_id: RequestId,
        call: &Call,
        cache: Option<&CacheRequest>,
        validity: Option<Validity>,
    ) -> Result<Response, StoreError> {
        let (writer, session) = match cache {
            Some(CacheRequest::Write { writer, session }) => (Some(writer), *session),
            _ => (None, None),
        };
        let has_only_local_headers = Cell::new(false);
        let run = |mutation: &mut Mutation| {
            // The refusal is recorded as the reply, so no other attempt of this request takes effect.
            validity.map_or(Ok(()), |validity| validity.check_time(self.store.router.runtime.get_wall_time()))?;
            let reply = mutation.run_call(call)?;
            mutation.name_author(writer, call, &reply);
            has_only_local_headers.set(mutation.headers.iter().all(|header| header.shard == shard));
            Ok(reply)
        };
        match self.run_mutation(shard, user, request_id, run).await {
            Err(StoreError::SiteRefused) => Ok(Response::Error(Error::SiteRefused)),
            Err(StoreError::RequestExpired) => Ok(Response::Error(Error::RequestExpired)),
            Ok(Response::Reply(reply)) => Ok(match session.filter(|_| has_only_local_headers.get()) {
                Some(session) => {
                    let values = self.lease_changes(shard, user, call, &reply, session);
                    Response::Leased(Ok(reply), values)
                }
                None => Response::Reply(reply),
            }),
            result => result,
        }
    }

    async fn run_mutation(
        &self,
        shard: ShardId,
        user: &User,
        request_id: RequestId,
        run: impl Fn(&mut Mutation) -> CallResult<Reply>,
    ) -> Result<Response, StoreError> {
        let mut quota = QuotaState::default();
        loop {
            let (response, call) = self.attempt_mutation(shard, user, request_id, &mut quota, &run).await?;
            if let (Response::Redirect(_), Some(fileset), Some(since)) =
                (&response, quota.required_measurement, quota.waiting_since)
            {
                Box::pin(self.measure_usage(fileset, since)).await?;
                continue;
            }
            let Some(call) = call.filter(|_| matches!(response, Response::Redirect(_))) else { return Ok(response) };
            match Box::pin(self.run_internal_call(shard, &call)).await? {
                Response::Reply(_) => {}
                response => return Ok(response),
            }
        }
    }

    /// Also returns the [`Mutation::required_call`].
    async fn attempt_mutation(
        &self,
        shard: ShardId,
        user: &User,
        request_id: RequestId,
        quota: &mut QuotaState,
        run: impl Fn(&mut Mutation) -> CallResult<Reply>,
    ) -> Result<(Response, Option<pandofs_crdt::Call>), StoreError> {
        let mut required_call = None;
        if shard == ShardId::TOPOLOGY {
            self.state.topology.wait_until_loaded().await?;
        }
        let (mut allocated_inode, mut copy_inodes) = (None, Vec::new());
        let body = |transaction: &mut Transaction| {
            let now = user.get_file_time(self.store.router.runtime.get_wall_time());
            required_call = None;
            let QuotaState { waiting_since, needs_usage_locks, .. } = *quota;
            *quota = QuotaState { waiting_since, needs_usage_locks, ..QuotaState::default() };
            let mut mutation = Mutation {
                service: self,
                state: &self.state,
                transaction,
                shard,
                user,
                now,
                new_inode: &mut allocated_inode,
                copy_inodes: &mut copy_inodes,
                headers: SmallVec::new(),
                checked_entries: SmallVec::new(),
                checked_file: None,
                excerpt: None,
                required_call: &mut required_call,
                quota,
                is_replacing: false,
                has_revived_link: false,
            };
            let response = create_response(run(&mut mutation))?;
            if matches!(response, Response::Redirect(_)) {
                transaction.discard();
            }
            Ok(response)
        };
        Ok((self.store.transactions.run_transaction(shard, request_id, body).await?, required_call))
    }
}

impl Mutation<'_, '_> {
    fn run_call(&mut self, call: &Call) -> CallResult<Reply> {
        self.check_route(call)?;
        let is_deletion =
            matches!(call, Call::Unlink { .. } | Call::UnlinkUnchanged { .. } | Call::RemoveDirectory { .. });
        // A release of locks must succeed, and readers need locks too.
        let is_exempt = || match call {
            Call::CommitFiles(commits) => commit_files::stores_no_data(commits),
            // A quota is a way to stop the user who fills the disks.
            Call::Fileset(call) => call.get_changed_fileset().is_some(),
            // The deletion of a tag starts with a rename.
            Call::Rename(_) => self.user.can_change_tags(),
            call => is_deletion || matches!(call, Call::SetLocks(_)),
        };
        // A retirement must succeed too, because nothing is purged before it.
        if self.service.store.shards.is_out_of_space(self.shard) && !self.user.is_administrator && !is_exempt() {
            return Err(Error::MetadataDiskFull.into());
        }
        let locate = |parent: &Inode, name: &Bytes| Location::new(*parent, name.clone());
        match call {
            Call::Create(create) => self.create_file(create).map(Reply::File),
            Call::CreateFiles(request) => self.create_files(request).map(Reply::Inodes),
            Call::ReplaceEntry(replacement) => self.replace_entry(replacement).map(|inode| Reply::Inodes(vec![inode])),
            Call::Restore(restore) => self.restore_file(restore).map(Reply::Attributes),
            Call::MakeDirectory { parent, name, mode } => {
                self.make_directory(locate(parent, name), *mode).map(Reply::Attributes)
            }
            Call::Unlink { parent, name } => {
                self.remove_entry(locate(parent, name), false).map(Some).map(Reply::Removed)
            }
            Call::UnlinkUnchanged { parent, name, expected } => {
                self.remove_unchanged_file(locate(parent, name), *expected).map(Some).map(Reply::Removed)
            }
            Call::RemoveDirectory { parent, name, expected } => {
                self.remove_expected_directory(locate(parent, name), *expected).map(Some).map(Reply::Removed)
            }
            Call::Link { inode, parent, name } => self.link_file(*inode, locate(parent, name)).map(Reply::Attributes),
            Call::Rename(rename) => self.rename_entry(rename).map(Reply::Removed),
            Call::CommitFiles(commits) => self.commit_files(commits).map(Reply::Commits),
            Call::Fileset(call) => self.run_fileset_call(call),
            Call::SetLocks(request) => self.set_locks(request).map(Reply::Locks),
            Call::SetAttributes { inode, changes, version } => {
                let (user, now) = (self.user, self.now);
                self.update_attributes(*inode, *version, |kind, current| {
                    user.authorize_changes(current.ownership.get_value(), kind, changes, now)
                })
                .map(Reply::Attributes)
            }
            Call::ChangeRemovedDirectory { inode, changes } => {
                self.change_removed_directory(*inode, changes).map(Reply::Attributes)
            }
            Call::SetXattr { inode, name, value, mode } => self.change_xattr(*inode, (name, Some(value), *mode)),
            Call::RemoveXattr { inode, name } => self.change_xattr(*inode, (name, None, XattrMode::Replace)),
            _ => unreachable!("{call:?} is not a mutation"),
        }
    }

    /// Exempts the keys of `writer` from recalls, and grants it those of the inode that the call has created.
    fn name_author(&mut self, writer: Option<&LeaseWriter>, call: &Call, reply: &Reply) {
        let mut lease_writer = writer.cloned();
        if let Some(writer) = lease_writer.as_mut().filter(|_| self.has_revived_link) {
            // Only the key of a listing is shared. It is recalled from the caller too.
            writer.keys.retain(|key| key.least_mode == LockMode::Exclusive);
            writer.released_keys.retain(|key| key.least_mode == LockMode::Exclusive);
        }
        match (&mut lease_writer, reply, *self.new_inode) {
            (Some(writer), Reply::File(_), Some(file)) => writer.keys.push(get_inode_key(file).lease),
            (Some(writer), Reply::Attributes(_), Some(new)) => {
                writer.keys.extend([get_inode_key(new).lease, get_access_key(new).lease])
            }
            _ => {}
        }
        let keeps_content = matches!(
            call,
            Call::SetAttributes { .. }
                | Call::SetXattr { .. }
                | Call::RemoveXattr { .. }
                | Call::Link { .. }
                | Call::Rename(_)
                | Call::Unlink { .. }
                | Call::UnlinkUnchanged { .. }
        );
        let id = self.user.holder.map(|holder| holder.0);
        self.transaction.author = Some(Box::new(Author { lease_writer, id, may_change_content: !keeps_content }));
    }

    fn change_xattr(&mut self, inode: Inode, change: (&Bytes, Option<&Bytes>, XattrMode)) -> CallResult<Reply> {
        let user = self.user;
        self.update_attributes(inode, None, |kind, current| authorize_xattr_change(user, kind, current, change))?;
        Ok(Reply::Done)
    }

    /// Any leader can coordinate the call, but that of the entry's shard usually needs no other node.
    fn check_route(&self, call: &Call) -> CallResult<()> {
        let (parent, name) = match call {
            Call::Create(Create { parent, name, .. })
            | Call::Unlink { parent, name }
            | Call::UnlinkUnchanged { parent, name, .. }
            | Call::MakeDirectory { parent, name, .. }
            | Call::RemoveDirectory { parent, name, .. }
            | Call::Link { parent, name, .. }
            | Call::Rename(Rename { source_parent: parent, source_name: name, .. }) => (parent, name),
            Call::ReplaceEntry(replacement) => (&replacement.parent, &replacement.name),
            Call::CreateFiles(batch) => (&batch.parent, &batch.files[0].name),
            _ => return Ok(()),
        };
        let is_home = self.shard == self.state.shards.get_home_shard(*parent);
        if is_home && self.state.get_entry_shard(self.shard, *parent, NameHash::compute(name)) != self.shard {
            return Err(Failure::Redirect(Redirect::SplitDirectory(*parent)));
        }
        Ok(())
    }

    /// A call allocates at most one inode.
    fn allocate_inode(&mut self, home: ShardId, is_directory: bool) -> CallResult<Inode> {
        let is_match = |&inode: &Inode| {
            (self.state.shards.get_home_shard(inode), is_directory_inode(inode)) == (home, is_directory)
        };
        if let Some(inode) = self.new_inode.filter(is_match) {
            return Ok(inode);
        }
        let inode = self.generate_inode(home, is_directory)?;
        Ok(*self.new_inode.insert(inode))
    }

    /// The result differs in each run of the call, so no lock may depend on it.
    fn generate_inode(&mut self, home: ShardId, is_directory: bool) -> CallResult<Inode> {
        let counter = self.transaction.allocate_counter()?;
        let inode = compose_inode(self.state.shards, home, self.service.store.site, counter, is_directory);
        Ok(inode.ok_or(Error::InodesExhausted)?)
    }

    fn create_plan(&mut self, call: &pandofs_crdt::Call) -> CallResult<Plan> {
        let store = &self.service.store;
        // Only directory placements use the horizon.
        let horizon = match &self.excerpt {
            Some(excerpt) => excerpt.horizon,
            None if self.shard == ShardId::TOPOLOGY => store.shards.get_horizon(),
            None => 0,
        };
        let (time, site_names) = (self.transaction.get_timestamp(), &self.state.site_names);
        let context = CallContext {
            origin: store.site,
            time,
            wall_time: self.now,
            horizon,
            stable_horizon: self.state.get_stable_timestamps(self.shard).horizon,
            site_names,
            get_origin: get_inode_origin,
        };
        let replacement = self.is_replacing.then(|| pandofs_crdt::Call::ReplaceEntry(Box::new(call.clone())));
        let mut plan =
            plan_call(self, &context, replacement.as_ref().unwrap_or(call)).map_err(|error| match error {
                PlanError::View(failure) => failure,
                PlanError::NotFound => Error::NotFound.into(),
                PlanError::AlreadyExists => Error::AlreadyExists.into(),
                PlanError::MoveIntoDescendant => Error::MoveIntoDescendant.into(),
                PlanError::TooManyPins(locations) => self.require_call(pandofs_crdt::Call::PinCopies { locations }),
                PlanError::Inconsistent(inode) => {
                    tracing::error!("refusing {call:?}: the entries of inode {inode} are inconsistent with its record");
                    Error::Inconsistent.into()
                }
            })?;
        self.apply_filesets(call, &mut plan)?;
        self.keep_union_access(&mut plan)?;
        self.repeat_restrictions(&mut plan)?;
        self.track_files(&mut plan);
        plan.directories.iter_mut().for_each(|(inode, record)| self.state.prepare_directory(*inode, record, time));
        plan.files.iter_mut().for_each(|update| self.state.prune_xattrs(self.shard, &mut update.after));
        Ok(plan)
    }

    /// A redirect records no reply, so the request runs again after `call`.
    fn require_call(&mut self, call: pandofs_crdt::Call) -> Failure<Interrupt> {
        *self.required_call = Some(call);
        Failure::Redirect(Redirect::Topology)
    }

    fn execute_call(&mut self, call: &pandofs_crdt::Call) -> CallResult<Plan> {
        let plan = self.create_plan(call)?;
        self.execute_plan(&plan).map(|()| plan)
    }

    fn execute_plan(&mut self, plan: &Plan) -> CallResult<()> {
        self.apply_plan(plan)?;
        self.record_kept_copies(plan)?;
        record_local_replacement(&self.service.store, self.state.shards, self.shard, plan, self.transaction);
        Ok(())
    }
}
