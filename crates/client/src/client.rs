//! The client and the state that its clones share.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use pandofs_chunks::{ChunkClient, ChunkOptions};
use pandofs_protocol::{Call, HandleTicket, Reply, ShardMap, is_directory_inode};
use pandofs_runtime::SharedRuntime;
use pandofs_transport::{ShardRouter, SiteId};

use crate::handle_leases::HandleLeases;
use crate::hints::InodeCache;
use crate::namespace::entries::KnownDirectory;
use crate::namespace::read_ahead::Traversals;
use crate::open_file::version_changes::VersionChanges;
use crate::open_file::{Barrier, LockGuard, OpenFiles};
use crate::rpc::connection::{Connection, PendingCall};
use crate::rpc::path_waits::PathWaits;
use crate::{Cancellation, Credentials, Error, Inode};

const DIRECTORY_CACHE_GENERATION_SIZE: usize = 16_384;

/// A sequence of calls, each of which depends on the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ThreadId(pub u32);

impl ThreadId {
    /// The thread of a new client, and of a request that names none.
    pub const UNKNOWN: Self = Self(0);
}

/// One user's access to one site. Clones share their request slots and open files.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Rc<Shared>,
    pub(crate) credentials: Credentials,
    /// Set in the clone that sends an open.
    pub(crate) handle_ticket: Option<HandleTicket>,
    pub(crate) thread: ThreadId,
    pub(crate) recalls_own_changes: bool,
    pub(crate) accepts_committed_attributes: bool,
}

pub(crate) struct Shared {
    pub connection: Connection,
    pub chunks: Rc<ChunkClient>,
    pub version_changes: VersionChanges,
    pub open_files: Rc<OpenFiles>,
    /// That of the task which is being polled.
    pub cancellation: RefCell<Option<Cancellation>>,
    pub handle_leases: RefCell<HandleLeases>,
    pub directories: RefCell<InodeCache<KnownDirectory>>,
    /// The number of this client's renames that changed a parent.
    pub move_count: Cell<u64>,
    pub traversals: RefCell<Traversals>,
    pub path_waits: PathWaits,
}

impl Client {
    /// Sends nothing: connections are opened by the first call that needs them.
    pub fn new(router: Rc<ShardRouter>, site: SiteId, credentials: Credentials) -> Self {
        Self::new_with_chunk_options(router, site, credentials, ChunkOptions::default())
    }

    /// Like [`Self::new`]. It panics if [`ChunkClient::new`] does.
    pub fn new_with_chunk_options(
        router: Rc<ShardRouter>,
        site: SiteId,
        credentials: Credentials,
        options: ChunkOptions,
    ) -> Self {
        let (runtime, network, layout) = (router.runtime.clone(), router.network.clone(), router.layout.clone());
        let connection = Connection::new(router, site);
        let shared = Shared {
            open_files: Rc::new(OpenFiles::new(
                connection.file_clock.clone(),
                runtime.get_wall_time(),
                runtime.get_monotonic_time(),
            )),
            connection,
            chunks: ChunkClient::new(runtime, network, layout, site, options),
            version_changes: VersionChanges::default(),
            cancellation: RefCell::default(),
            handle_leases: RefCell::default(),
            directories: RefCell::new(InodeCache::new(DIRECTORY_CACHE_GENERATION_SIZE)),
            move_count: Cell::new(0),
            traversals: RefCell::default(),
            path_waits: PathWaits::default(),
        };
        shared.chunks.set_outage_detector(shared.connection.outage_detector.clone());
        let open_files = shared.open_files.clone();
        shared.connection.tokens.add_use_check(move |inode| open_files.is_open(inode));
        Self {
            shared: Rc::new(shared),
            credentials,
            handle_ticket: None,
            thread: ThreadId::UNKNOWN,
            recalls_own_changes: false,
            accepts_committed_attributes: false,
        }
    }

    /// A clone whose calls are made as another user.
    pub fn with_credentials(&self, credentials: Credentials) -> Self {
        Self { shared: self.shared.clone(), credentials, handle_ticket: None, ..*self }
    }

    /// A clone whose calls are those of `thread`. See [`crate::open_file::ClientTimeouts::first_write`].
    pub fn with_thread(&self, thread: ThreadId) -> Self {
        Self { thread, ..self.clone() }
    }

    /// A clone whose changes are passed to the [recall handler](Self::enable_cache), like those of other clients.
    pub fn with_own_recalls(&self) -> Self {
        Self { recalls_own_changes: true, ..self.clone() }
    }

    /// A clone that waits for no other client when it reads attributes. Those can then omit stores to mappings, and have no lease.
    pub fn with_committed_attributes(&self) -> Self {
        Self { accepts_committed_attributes: true, ..self.clone() }
    }

    /// Sets how long the calls of all clones wait for a quorum at their site. With [`crate::HARD_CALL_TIMEOUT`], they wait
    /// until it returns. A call that is running keeps its timeout.
    pub fn set_call_timeout(&self, timeout: Duration) {
        self.shared.connection.outage_detector.set_call_timeout(timeout);
    }

    pub fn get_call_timeout(&self) -> Duration {
        self.shared.connection.get_call_timeout()
    }

    pub fn get_credentials(&self) -> &Credentials {
        &self.credentials
    }

    pub fn get_site(&self) -> SiteId {
        self.shared.connection.site
    }

    pub fn get_router(&self) -> &Rc<ShardRouter> {
        &self.shared.connection.router
    }

    pub fn get_chunk_client(&self) -> &Rc<ChunkClient> {
        &self.shared.chunks
    }

    pub fn get_runtime(&self) -> &SharedRuntime {
        self.shared.connection.get_runtime()
    }

    /// Replaces `error`, which would claim that there was no effect, for a call on `inode` that has had a part of its effect.
    pub fn mark_outcome_unknown(&self, inode: Inode, error: Error) -> Error {
        tracing::warn!(?inode, %error, "a call has failed after a part of its effect");
        Error::OutcomeUnknown { shard: ShardMap::new(&self.get_router().layout).get_home_shard(inode) }
    }

    /// Sends a call for which this type has no method. The open files of this client do not see its effect.
    pub fn send_call(&self, call: Call) -> impl Future<Output = Result<Reply, Error>> {
        self.send_call_with_timeout(call, Duration::MAX)
    }

    /// Waits for a quorum for at most `timeout`, or for the call timeout if that is shorter.
    pub(crate) async fn send_call_with_timeout(&self, call: Call, timeout: Duration) -> Result<Reply, Error> {
        if !call.is_mutation() {
            return self.send_query(call, timeout).await;
        }
        let is_removal =
            matches!(call, Call::Unlink { .. } | Call::UnlinkUnchanged { .. } | Call::RemoveDirectory { .. });
        let uid = self.credentials.uid;
        let barrier = match is_removal {
            true => Barrier::for_removal(uid),
            false => Barrier::for_change(Some(uid)).with_named_inode(self.find_named_inode(&call, timeout).await?),
        };
        let is_creation = matches!(call, Call::Create(_) | Call::MakeDirectory { .. });
        self.wait_for_barrier(barrier.with_locked_files(!is_creation)).await.map_err(|error| match error {
            // The change itself has not been sent.
            Error::OutcomeUnknown { shard } => Error::Unavailable { shard },
            error => error,
        })?;
        self.check_job()?;
        self.start_effect()?;
        let (guard, mut call) = (LockGuard::for_change(self), self.create_pending_call(call, timeout));
        let result = match guard.has_jobs() {
            true => self.run_until_abandoned(Box::pin(guard.send_call(&mut call))).await,
            false => self.run_until_abandoned(self.shared.connection.send_call(&mut call)).await,
        };
        result.unwrap_or_else(|| Err(call.create_timeout_error(self.shared.connection.select_shard(&call))))
    }

    /// Like [`Self::send_call_with_timeout`], for a `call` that is no mutation.
    pub(crate) async fn send_query(&self, call: Call, timeout: Duration) -> Result<Reply, Error> {
        let is_walk = matches!(call, Call::Lookup { .. } | Call::GetCommittedAttributes { .. })
            || matches!(call, Call::GetAttributes { inode, .. } if is_directory_inode(inode));
        let start_time = self.get_runtime().get_monotonic_time();
        let (connection, mut call) = (&self.shared.connection, self.create_pending_call(call, timeout));
        let result = self.run_until_abandoned(connection.send_call(&mut call)).await;
        if is_walk && matches!(result, Some(Ok(_) | Err(Error::Namespace(_)))) {
            self.shared.path_waits.record_wait(self.thread, start_time..self.get_runtime().get_monotonic_time());
        }
        result.unwrap_or_else(|| Err(call.create_timeout_error(connection.select_shard(&call))))
    }

    fn create_pending_call(&self, call: Call, timeout: Duration) -> PendingCall {
        let mut call = PendingCall::new(self.credentials.clone(), call);
        call.recalls_own_cache = self.recalls_own_changes;
        call.set_handle_ticket(self.handle_ticket);
        let now = self.get_runtime().get_monotonic_time();
        call.max_timeout = timeout.min(self.shared.path_waits.limit_timeout(self.thread, self.get_call_timeout(), now));
        call
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_future_size<F: Future>(_: impl FnOnce(&'static Client, Call) -> F) -> usize {
        size_of::<F>()
    }

    /// Each function that awaits the future copies it.
    #[test]
    fn the_future_of_a_call_is_small() {
        let byte_count = get_future_size(Client::send_call);
        assert!(byte_count <= 4096, "{byte_count} bytes");
    }
}
