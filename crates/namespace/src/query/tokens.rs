//! Issues and verifies the [`InodeToken`]s of clients whose root is squashed.
//!
//! The secret is a row of the topology shard, so tokens outlast restarts. It is created at its first use, and never changes.

use std::collections::BTreeMap;

use pandofs_crdt::Link;
use pandofs_protocol::cache::LeasedValue;
use pandofs_protocol::{
    AccessMask, Acquisition, Call, CommitResult, Error, FileKind, HandleAccess, Inode, InodeToken, LockOutcome, Reply,
    Request, Response, is_directory_inode,
};
use pandofs_runtime::codec::encode;
use pandofs_store::{StoreError, Write, WriteBatch};
use pandofs_transport::ShardId;

use super::QueryResult;
use super::peer::PeerRequest;
use crate::file::File;
use crate::locks::TOKEN_SECRET_LOCK;
use crate::permissions::User;
use crate::rows::{RowKey, TokenSecret, decode_stored, ranges};
use crate::service::NamespaceService;

/// A file with more links gets a token without a lookup only through one of the first.
const MAX_CHECKED_LINK_COUNT: usize = 8;

fn compute_token(secret: &TokenSecret, inode: Inode, access: HandleAccess) -> InodeToken {
    let hash = blake3::Hasher::new_keyed(secret).update(&inode.0.to_le_bytes()).update(&[access as u8]).finalize();
    InodeToken { access, code: u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) }
}

/// What the tokens of `request` prove. The error is the first inode without a valid one.
pub(crate) fn verify_tokens(secret: &TokenSecret, request: &Request) -> Result<Vec<(Inode, HandleAccess)>, Inode> {
    let mut tokens = request.tokens.iter();
    let verify_token = |inode| match tokens.next() {
        Some(token) if *token == compute_token(secret, inode, token.access) => Ok((inode, token.access)),
        _ => Err(inode),
    };
    request.call.list_protected_inodes().into_iter().map(verify_token).collect()
}

/// What the success of `call` proves for the inode in its `reply`. A handle keeps its access through a revival.
fn get_opened_access(user: &User, call: &Call, reply: &Reply) -> HandleAccess {
    match (call, reply) {
        (Call::Open { mask, .. }, _) => (*mask).into(),
        (Call::Create(_), Reply::File(file)) if file.is_created => HandleAccess::Write,
        (Call::Create(create), _) => create.open_existing.unwrap_or_default().into(),
        (Call::CheckAccess { mask: AccessMask::READ, .. }, _) => HandleAccess::Read,
        (Call::LocateFile { inode, .. }, _) => user.get_handle_access(*inode),
        (Call::Acquire(request), _) => request.mask.into(),
        (Call::CommitFiles(commits), _) => user.get_handle_access(commits.files[0].file.inode),
        _ => HandleAccess::None,
    }
}

/// The inode that `user` can open for reading with `value` alone.
fn find_readable_inode(user: &User, value: &LeasedValue) -> Option<Inode> {
    let (directory, ownership) = match value {
        LeasedValue::Inode { attributes, content: Some(_), .. } => return Some(attributes.inode),
        LeasedValue::Inode { attributes, .. } if attributes.kind == FileKind::Directory => {
            (attributes.inode, attributes.get_ownership())
        }
        LeasedValue::Access { directory, ownership, .. } => (*directory, *ownership),
        _ => return None,
    };
    user.check_access(ownership, FileKind::Directory, AccessMask::READ).is_ok().then_some(directory)
}

/// Adds the tokens of the inodes to which `call` has led. A listing gives none, because it needs no search permission.
pub(crate) fn attach_tokens(secret: &TokenSecret, user: &User, call: &Call, response: Response) -> Response {
    let (reply, values) = match &response {
        Response::Reply(reply) => (Some(reply), &[][..]),
        Response::Leased(result, values) => (result.as_ref().ok(), &values[..]),
        // The caller has a token for a member of the same union.
        &Response::Error(Error::MemberRemoved { successor, .. }) => {
            return Response::WithTokens(
                Box::new(response),
                vec![(successor, compute_token(secret, successor, HandleAccess::None))],
            );
        }
        _ => return response,
    };
    let replied = reply.and_then(|reply| match (call, reply) {
        (Call::RequestToken { inode } | Call::CheckAccess { inode, mask: AccessMask::READ }, _) => Some(*inode),
        (_, Reply::Entry(entry)) => Some(entry.inode),
        (_, Reply::Locks(LockOutcome::Granted { inode, .. })) => Some(*inode),
        (_, Reply::File(file)) => Some(file.attributes.inode),
        (_, Reply::Acquisition(Acquisition::Granted(grant))) => Some(grant.visible.as_ref()?.attributes.inode),
        (_, Reply::Commits(CommitResult::Committed(files))) => Some(files.first()?.as_ref()?.inode),
        (_, Reply::Location(location)) => Some(location.inode),
        (_, Reply::Attributes(attributes)) => Some(attributes.inode),
        _ => None,
    });
    let leased = values.iter().filter_map(|value| match value {
        LeasedValue::Name { target: Some((inode, _)), .. } => Some(*inode),
        _ => None,
    });
    let mut accesses = BTreeMap::from_iter(leased.map(|inode| (inode, HandleAccess::None)));
    accesses.extend(user.handle_accesses.iter().copied());
    accesses.extend(replied.zip(reply).map(|(inode, reply)| (inode, get_opened_access(user, call, reply))));
    for inode in values.iter().filter_map(|value| find_readable_inode(user, value)) {
        accesses.entry(inode).and_modify(|access| *access = HandleAccess::Read.max(*access));
    }
    for (inode, known) in user.handle_accesses.iter() {
        if accesses.get(inode) <= Some(known) {
            accesses.remove(inode);
        }
    }
    let tokens =
        Vec::from_iter(accesses.into_iter().map(|(inode, access)| (inode, compute_token(secret, inode, access))));
    if tokens.is_empty() { response } else { Response::WithTokens(Box::new(response), tokens) }
}

impl NamespaceService {
    pub async fn get_token_secret(&self) -> Result<&TokenSecret, StoreError> {
        if let Some(secret) = self.token_secret.get() {
            return Ok(secret);
        }
        let secret = Box::pin(self.call_peer(ShardId::TOPOLOGY, &PeerRequest::LoadTokenSecret)).await?;
        Ok(self.token_secret.get_or_init(|| secret))
    }

    /// This node must lead the topology shard.
    pub(super) async fn load_token_secret(&self) -> Result<TokenSecret, StoreError> {
        let key = RowKey::TokenSecret.encode();
        if let Some(value) = self.store.reads.read(ShardId::TOPOLOGY, |view| view.get(TOKEN_SECRET_LOCK, &key)).await? {
            return Ok(decode_stored(&value));
        }
        let transaction = self.store.transactions.begin_shard_transaction(ShardId::TOPOLOGY).await?;
        if !transaction.try_lock(TOKEN_SECRET_LOCK)? || transaction.get_table().get(&key).is_some() {
            return Err(StoreError::Aborted);
        }
        let secret: TokenSecret = std::array::from_fn(|_| self.store.router.runtime.generate_random() as u8);
        let mut writes = WriteBatch::default();
        writes.push(Write::Put { key, value: encode(&secret) });
        transaction.commit(writes).await?;
        Ok(secret)
    }

    /// Checks that `user` may search all directories on a path to `inode`, whose home is `shard`.
    pub(super) async fn check_path(&self, shard: ShardId, user: &User, inode: Inode) -> QueryResult<Reply> {
        let is_directory = is_directory_inode(inode);
        for directory in if is_directory { vec![inode] } else { self.list_file_parents(shard, inode).await? } {
            if self.can_search_ancestors(user, directory, !is_directory).await? {
                return Ok(Reply::Done);
            }
        }
        Err(Error::AccessDenied.into())
    }

    /// Whether `user` may search the ancestors of `directory`, and with `includes_directory` also that.
    pub(crate) async fn can_search_ancestors(
        &self,
        user: &User,
        directory: Inode,
        includes_directory: bool,
    ) -> QueryResult<bool> {
        let ancestors: Option<Vec<Inode>> =
            self.call_peer(ShardId::TOPOLOGY, &PeerRequest::ListAncestors(directory)).await?;
        let ancestors = ancestors.ok_or(Error::StaleInode)?.into_iter().skip(usize::from(!includes_directory));
        let mut ownerships = self.read_ownerships(ancestors.collect()).await?.into_values();
        Ok(ownerships.all(|each| user.check_access(each, FileKind::Directory, AccessMask::EXECUTE).is_ok()))
    }

    /// From `directory` up to the root. This node must lead the topology shard.
    pub(super) async fn list_ancestors(&self, directory: Inode) -> Result<Option<Vec<Inode>>, StoreError> {
        self.wait_for_topology().await?;
        let topology = self.state.topology.borrow();
        let get_parent = |&inode: &Inode| topology.get_parent(topology.find_named_member(inode));
        let ancestors = Vec::from_iter(std::iter::successors(Some(directory), get_parent));
        Ok((ancestors.last() == Some(&Inode::ROOT)).then_some(ancestors))
    }

    /// At most [`MAX_CHECKED_LINK_COUNT`]. For a deleted file, its last parent.
    async fn list_file_parents(&self, shard: ShardId, inode: Inode) -> QueryResult<Vec<Inode>> {
        let file = self.store.reads.read(shard, |view| File::load(inode, view)).await?.ok_or(Error::StaleInode)?;
        let mut links = file.record.list_visible_links();
        let Some(first) = links.first() else { return Ok(vec![file.get_last_location().parent]) };
        if file.is_copy {
            links = Vec::from_iter(file.record.find_copy_link(file.get_version(), &links).cloned());
        } else if file.record.overflow.unloaded_link_count > 0 {
            let rows = self.scan_rows(shard, ranges::get_link_range_after(inode, first.link_id)).await?.rows;
            let rows = rows.iter().take(MAX_CHECKED_LINK_COUNT);
            links.extend(rows.filter_map(|(_, value)| decode_stored::<Vec<Link>>(value).pop()));
        }
        Ok(links.iter().take(MAX_CHECKED_LINK_COUNT).map(|link| link.location.parent).collect())
    }
}
