//! The state of a mount on the client's event loop.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use pandofs_client::{Client, Inode};
use pandofs_runtime::HashMap;
use pandofs_vfs::{HandleId, Vfs};
use tokio::sync::watch;

use crate::credentials::RecentCredentials;
use crate::directories::OpenDirectory;
use crate::handles::HandleTable;
use crate::interrupt::Interrupts;
use crate::kernel_cache::{KernelCache, RequestGuard};
use crate::kernel_stacks::KernelStacks;
use crate::last_attributes::LastAttributes;
use crate::lookup::{LastLookups, Lookup};
use crate::mount::MountFlags;
use crate::nodes::{NodeId, NodeTable};
use crate::polling::Polling;
use crate::process_files::{MAX_READER_THREAD_COUNT, ProcessFileReader};
use crate::revalidation::Denials;
use crate::self_calls::SelfCalls;
use crate::snapshots::SnapshotState;
use crate::splices::Splices;
use crate::system_call::{SYSTEM_CALL_TIMEOUT, SystemCall};
use crate::working_directories::WorkingDirectories;
use crate::working_directories::fifos::OpenFifos;

pub(crate) struct MountState {
    pub client: Client,
    /// The kernel enforces `is_read_only` for all requests but `ioctl`.
    pub flags: MountFlags,
    pub kernel_cache: Rc<KernelCache>,
    pub vfs: Vfs,
    pub self_calls: Rc<SelfCalls>,
    pub open_file_count: watch::Sender<usize>,
    /// For each handle of a file, the rest of the reply to its last control command.
    pub unread_replies: RefCell<HashMap<HandleId, Rc<RefCell<Bytes>>>>,
    pub directories: HandleTable<OpenDirectory>,
    pub interrupts: Interrupts,
    pub kernel_stacks: KernelStacks,
    pub last_attributes: LastAttributes,
    pub last_lookups: LastLookups,
    pub denials: Denials,
    pub open_fifos: OpenFifos,
    pub polling: Polling,
    pub snapshots: SnapshotState,
    pub splices: Splices,
    /// The threads of a squashed root that wait for a reply.
    pub squashed_threads: RefCell<BTreeSet<u32>>,
    pub working_directories: WorkingDirectories,
    pub system_call_reader: ProcessFileReader,
    pub recent_credentials: RecentCredentials,
    pub nodes: RefCell<NodeTable>,
}

/// What one request runs with.
pub(crate) struct Context {
    pub mount: Rc<MountState>,
    /// Has the credentials of the calling process.
    pub client: Client,
    pub thread_id: u32,
    pub request: RequestGuard,
    pub previous_lookup: Option<Lookup>,
}

impl MountState {
    pub fn new(
        client: Client,
        kernel_cache: Rc<KernelCache>,
        self_calls: Rc<SelfCalls>,
        splices: Splices,
        working_directories: WorkingDirectories,
        flags: MountFlags,
    ) -> Rc<Self> {
        let mount = Rc::new(Self {
            vfs: Vfs::new(client.clone(), self_calls.clone()),
            self_calls,
            open_file_count: watch::Sender::default(),
            unread_replies: RefCell::default(),
            client,
            flags,
            kernel_cache,
            directories: HandleTable::default(),
            interrupts: Interrupts::default(),
            kernel_stacks: KernelStacks::default(),
            last_attributes: LastAttributes::default(),
            last_lookups: LastLookups::default(),
            denials: Denials::default(),
            open_fifos: OpenFifos::default(),
            polling: Polling::default(),
            snapshots: SnapshotState::default(),
            splices,
            squashed_threads: RefCell::default(),
            working_directories,
            system_call_reader: ProcessFileReader::new(MAX_READER_THREAD_COUNT, SYSTEM_CALL_TIMEOUT),
            recent_credentials: RecentCredentials::default(),
            nodes: RefCell::default(),
        });
        let weak_mount = Rc::downgrade(&mount);
        mount
            .client
            .add_use_check(move |inode| weak_mount.upgrade().is_some_and(|mount| mount.nodes.borrow().has_node(inode)));
        let weak_mount = Rc::downgrade(&mount);
        mount.client.set_splice_check(Box::new(move |thread| {
            let mount = weak_mount.upgrade();
            Box::pin(async move {
                let Some(mount) = mount else { return false };
                SystemCall::read(&mount, thread.0).await.is_some_and(|call| call.is_splice())
            })
        }));
        mount
    }

    pub fn get_inode(&self, node: NodeId) -> Inode {
        self.vfs.find_inode(node).unwrap_or_else(|| self.nodes.borrow().get_inode(node))
    }

    /// Each element is a node and the number of lookups that the kernel has dropped. It follows the start of earlier requests.
    pub fn forget_nodes(self: &Rc<Self>, nodes: Vec<(NodeId, u64)>) {
        let mount = self.clone();
        self.client.get_runtime().spawn(async move {
            for (id, lookup_count) in nodes {
                mount.snapshots.forget_node(id, lookup_count);
                mount.forget_directory(id, lookup_count);
                mount.vfs.forget_node(id, lookup_count);
                mount.last_attributes.remove_node(id);
            }
        });
    }

    /// Has no effect for the node of a file.
    fn forget_directory(&self, node: NodeId, lookup_count: u64) {
        let mut nodes = self.nodes.borrow_mut();
        if let Some(directory) = nodes.forget_node(node, lookup_count) {
            self.denials.remove_node(node);
            if !nodes.has_node(directory) {
                self.kernel_cache.inode_numbers.remove_directory(directory);
            }
        }
    }
}
