//! File system calls and merges, as store transactions over the records of the `crdt` crate.
//!
//! Every transaction that changes a record also updates the rows derived from it (entries, headers, conflicts and
//! counts), so each committed state is a valid tree and reads are plain lookups.
//!
//! | Concern | Modules |
//! |---|---|
//! | What is stored, and which lock protects it | [`rows`], `locks`, `writes` |
//! | What each replica keeps in memory | `application` |
//! | Requests | `service`, `permissions`, `xattrs`, `file`, `file_locks` |
//! | Calls that read, and calls that write | `query`, `mutation` |
//! | Site-wide jobs | `merge`, `maintenance`, `split`, `collection` |

mod application;
mod collection;
mod file;
mod file_locks;
mod locks;
mod maintenance;
mod merge;
mod mutation;
mod permissions;
mod query;
pub mod rows;
mod service;
mod split;
mod stream;
mod writes;
mod xattrs;

use std::rc::Rc;

use pandofs_chunks::ChunkClient;
use pandofs_store::Store;

use crate::application::{NamespaceApplication, NodeState};
use crate::service::NamespaceService;

#[derive(Clone, Debug)]
pub struct NamespaceOptions {
    /// A directory is split across shards when it has more entries than this.
    pub split_threshold: u64,
}

impl Default for NamespaceOptions {
    fn default() -> Self {
        Self { split_threshold: 4000 }
    }
}

/// Starts `store` with the namespace as its application, and serves `Service::Namespace`. `chunks` fetches the content
/// that other sites write.
pub fn start(store: &Rc<Store>, chunks: Rc<ChunkClient>, options: NamespaceOptions) {
    let state = Rc::new(NodeState::new(store, options));
    store.start(Rc::new(NamespaceApplication { state: state.clone(), chunks }));
    NamespaceService::register(store.clone(), state);
}
