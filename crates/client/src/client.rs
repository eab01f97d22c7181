//! The client and the state that its clones share.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use pandofs_chunks::{ChunkClient, ChunkOptions};
use pandofs_protocol::{Call, Reply};
use pandofs_runtime::{LocalBoxFuture, SharedRuntime};
use pandofs_transport::{ShardRouter, SiteId};

use crate::connection::{Connection, PendingCall};
use crate::entries::KnownDirectory;
use crate::file_table::FileTable;
use crate::hints::InodeCache;
use crate::{Credentials, Error, Inode};

const DIRECTORY_CACHE_GENERATION_SIZE: usize = 16_384;

/// One user's access to one site. Clones share their request slots and open files.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Rc<Shared>,
    pub(crate) credentials: Credentials,
    /// See [`PendingCall::recalls_own_cache`].
    pub(crate) recalls_own_cache: bool,
}

pub(crate) struct Shared {
    pub connection: Connection,
    pub chunks: Rc<ChunkClient>,
    pub files: Rc<FileTable>,
    pub directories: RefCell<InodeCache<KnownDirectory>>,
    /// The number of this client's renames that changed a parent.
    pub move_count: Cell<u64>,
}

impl Client {
    /// Sends nothing: connections are opened by the first call that needs them.
    pub fn new(router: Rc<ShardRouter>, site: SiteId, credentials: Credentials) -> Self {
        let (runtime, network, layout) = (router.runtime.clone(), router.network.clone(), router.layout.clone());
        let shared = Shared {
            connection: Connection::new(router, site),
            chunks: ChunkClient::new(runtime, network, layout, site, ChunkOptions::default()),
            files: Rc::default(),
            directories: RefCell::new(InodeCache::new(DIRECTORY_CACHE_GENERATION_SIZE)),
            move_count: Cell::new(0),
        };
        Self { shared: Rc::new(shared), credentials, recalls_own_cache: false }
    }

    /// A clone whose calls are made as another user.
    pub fn with_credentials(&self, credentials: Credentials) -> Self {
        Self { shared: self.shared.clone(), credentials, recalls_own_cache: self.recalls_own_cache }
    }

    pub fn get_site(&self) -> SiteId {
        self.shared.connection.site
    }

    pub fn get_router(&self) -> &Rc<ShardRouter> {
        &self.shared.connection.router
    }

    pub fn get_runtime(&self) -> &SharedRuntime {
        self.shared.connection.get_runtime()
    }

    /// `handler` is invoked when another client's version changes the bytes of an open file, so that a cache can drop
    /// them. It must not call the client. It is not invoked if the cache learns of the change from a new size: the kernel
    /// then drops its pages itself, and would ignore the attributes with that size if an invalidation overtook them.
    ///
    /// `handler` starts the invalidation, and returns a future of its completion, which only the taking of a lock awaits.
    pub fn set_invalidation_handler(&self, handler: impl Fn(Inode) -> LocalBoxFuture<'static, ()> + 'static) {
        self.shared.files.set_invalidation_handler(Box::new(handler));
    }

    pub(crate) async fn send_call(&self, call: Call) -> Result<Reply, Error> {
        let mut call = PendingCall::new(self.credentials.clone(), call);
        call.recalls_own_cache = self.recalls_own_cache;
        self.shared.connection.send_call(&mut call).await
    }
}
