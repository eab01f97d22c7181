//! A buffer: its state and its content, and what the tasks that drive them wait for.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::Shared;
use pandofs_chunks::{FileEditor, Manifest};
use pandofs_protocol::{BufferId, Content, Epoch, FileReference, FilesetId, OpenFile, Sequence};
use pandofs_runtime::LocalBoxFuture;
use parking_lot::MutexGuard;
use tokio::sync::{Mutex, Notify};

use super::OpenFiles;
use super::acquisition::Caller;
use super::attached_caches::CacheAttachment;
use super::location::Origin;
use super::lock_table::LockGroup;
use super::order_scope::OrderScope;
use super::outdated_handles::FormerBase;
use super::shared_file::SharedBuffer;
use super::state::{AccessEvent, FileState, Level};
use crate::{AccessMask, Attributes, Client, Error, Inode, ThreadId};

/// A running task whose result several callers await.
pub(super) type SharedTask = Shared<LocalBoxFuture<'static, Result<(), Error>>>;

pub(super) struct Buffer {
    pub id: BufferId,
    /// That of the first handle.
    pub client: Client,
    /// Sends the refreshes that no call has asked for.
    pub last_opener: RefCell<Caller>,
    pub shared: Arc<SharedBuffer>,
    pub editor: FileEditor,
    pub origin: Origin,
    /// The sessions that have used a handle.
    pub order_scope: RefCell<OrderScope>,
    /// Those to which an outdated handle can return.
    pub former_bases: RefCell<Vec<FormerBase>>,
    /// Replaced only while it is [idle](LockGroup::is_idle).
    pub locks: RefCell<Rc<LockGroup>>,
    pub caches: RefCell<Vec<Weak<CacheAttachment>>>,
    /// The session in which the leader can have a watch of the buffer.
    pub watch_session: Cell<Option<Sequence>>,
    /// Counts the changes of the base and the inode. A reply is outdated if this has changed since its request.
    pub base_change_count: Cell<u64>,
    /// The running acquisitions of [`Level::Read`] and of the delegation. A reader does not wait for the latter.
    pub acquisitions: [RefCell<Option<SharedTask>>; 2],
    /// Set while a transaction or a probe uses the editor's flush.
    pub is_committing: Cell<bool>,
    pub has_commit_timer: Cell<bool>,
    /// The thread of the last edit, if that is an append whose call can have further parts.
    pub appender: Cell<Option<ThreadId>>,
    /// The base of the editor has edits of a private file, which no version holds.
    pub has_edits_in_base: Cell<bool>,
    /// Set from a successful probe until the next commit.
    pub has_passed_probe: Cell<bool>,
    /// Set from the refusal of a truncation to zero on full disks until a commit of data.
    pub is_below_reserve: Cell<bool>,
    /// Set from the refusal of a commit by a quota until the next commit.
    pub may_exceed_quota: Cell<bool>,
    /// Set once a quota has needed it.
    pub fileset: Cell<Option<FilesetId>>,
    /// A call by name has shown the application a version that the buffer has not examined.
    pub is_other_version_reported: Cell<bool>,
    /// Held while a recall of the delegation is served.
    pub recall_lock: Mutex<()>,
    activities: RefCell<Vec<Activity>>,
    changed: Notify,
    this: Weak<Self>,
    /// Keeps the buffer alive while it has savable edits or a delegation.
    self_reference: Cell<Option<Rc<Self>>>,
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.get_table().remove_buffer(self);
        self.get_table().copy_ids.borrow_mut().remove(&self.id);
        self.get_table().unlinked_ids.borrow_mut().remove(&self.id);
        self.get_session().end_watch(&self.client, self.id);
    }
}

/// Something that runs on a buffer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Activity {
    /// A call that needs this level, until it has used it.
    Waiter(Level),
    Fill(Level),
    /// A call that waits for an [`Edit`](super::Edit).
    EditStart,
    Edit,
    /// An edit waits for chunks of another site.
    DataWait,
    /// Only write-backs are served.
    Suspension,
    /// No edit starts.
    Pause,
    /// A writable handle is being closed.
    Close,
    /// The next commit returns the delegation.
    Return,
    /// The pages can have stores that were made under a lost lock.
    UnguardedStores,
    /// The next commit stores the locks that the client has granted itself.
    LockStorage,
    Probe,
    BackgroundCommit,
    Other,
}

pub(super) struct ActivityGuard(Rc<Buffer>, Activity);

impl Drop for ActivityGuard {
    fn drop(&mut self) {
        let Self(buffer, activity) = self;
        let index =
            buffer.activities.borrow().iter().rposition(|each| each == activity).expect("the activity is listed");
        buffer.activities.borrow_mut().swap_remove(index);
        match activity {
            Activity::Suspension => buffer.lock_state().end_suspension(),
            Activity::Pause => buffer.shared.counter.resume_other_threads(),
            _ => {}
        }
        buffer.notify_waiters();
    }
}

impl Buffer {
    /// The buffer leaves the table when it is dropped.
    pub fn register(client: &Client, id: BufferId, file: OpenFile) -> Result<Rc<Self>, Error> {
        let (table, inode) = (&client.shared.open_files, file.attributes.inode);
        let editor = FileEditor::new(client.shared.chunks.clone(), Manifest::decode(file.content.manifest.clone())?);
        let state = FileState::new(Attributes { version: Some(file.content.version), ..file.attributes });
        let shared = SharedBuffer {
            state: state.into(),
            content: editor.share_content(),
            counter: table.counter.clone(),
            lease_end: Duration::ZERO.into(),
            contact: client.get_session(client.get_home_shard(inode)).contact.clone(),
            allowance: None.into(),
        };
        let buffer = Rc::new_cyclic(|this| Self {
            id,
            client: client.with_thread(ThreadId::UNKNOWN),
            last_opener: RefCell::new(Caller { client: client.clone(), mask: AccessMask::READ }),
            shared: Arc::new(shared),
            editor,
            origin: Origin::new(client, &file),
            locks: RefCell::new(table.find_buffer(inode).map(|other| other.get_locks()).unwrap_or_default()),
            order_scope: RefCell::default(),
            former_bases: RefCell::default(),
            caches: RefCell::default(),
            watch_session: Cell::new(None),
            base_change_count: Cell::new(0),
            acquisitions: Default::default(),
            is_committing: Cell::new(false),
            has_commit_timer: Cell::new(false),
            appender: Cell::new(None),
            has_edits_in_base: Cell::new(false),
            has_passed_probe: Cell::new(false),
            is_below_reserve: Cell::new(false),
            may_exceed_quota: Cell::new(false),
            fileset: Cell::new(None),
            is_other_version_reported: Cell::new(false),
            recall_lock: Mutex::new(()),
            activities: RefCell::default(),
            changed: Notify::new(),
            this: this.clone(),
            self_reference: Cell::new(None),
        });
        buffer.trust_local_chunks(&file.content);
        buffer.accept_allowance(&file);
        buffer.get_locks().add_buffer(&buffer);
        table.insert_buffer(&buffer);
        table.copy_ids.borrow_mut().extend(buffer.origin.copied_at.and(Some(id)));
        Ok(buffer)
    }

    /// A site commits a version only once it holds its chunks. A copy can have come back from another site since.
    pub fn trust_local_chunks(&self, base: &Content) {
        if base.version.origin == self.client.get_site() && !base.is_copy {
            self.editor.mark_base_durable();
        }
    }

    /// The guard must not live across a suspension, a call of a page cache, or another call of this method.
    pub fn lock_state(&self) -> MutexGuard<'_, FileState> {
        self.shared.state.lock()
    }

    pub fn get_table(&self) -> &OpenFiles {
        &self.client.shared.open_files
    }

    pub fn get_time(&self) -> Duration {
        self.client.get_runtime().get_monotonic_time()
    }

    pub fn get_inode(&self) -> Inode {
        self.lock_state().get_base().inode
    }

    pub fn get_level(&self) -> Level {
        self.lock_state().get_level()
    }

    pub fn get_epoch(&self) -> Option<Epoch> {
        self.lock_state().access.get_epoch()
    }

    /// See [`SharedBuffer::can_serve`].
    pub fn can_serve(&self, level: Level) -> bool {
        self.shared.can_serve(&self.lock_state(), level, self.get_time())
    }

    pub fn get_delegation_end(&self) -> Duration {
        self.lock_state().access.get_delegation_end(*self.shared.contact.lock())
    }

    pub fn is_savable(&self) -> bool {
        self.lock_state().is_savable()
    }

    /// Whether it has a handle, or edits that its last one has left.
    pub fn is_open(&self) -> bool {
        self.is_savable() || !self.lock_state().handles.is_empty()
    }

    pub fn check_not_fenced(&self) -> Result<(), Error> {
        self.lock_state().check_not_fenced()
    }

    pub fn get_reference(&self) -> FileReference {
        let state = self.lock_state();
        FileReference {
            inode: state.get_base().inode,
            buffer: self.id,
            opened_at: self.origin.opened_at,
            base: state.get_branch(),
        }
    }

    /// A client for the calls that no handle makes: that of the writer, if there are edits.
    pub fn get_writer(&self) -> Client {
        let writer = self.lock_state().get_last_batch().map(|batch| batch.writer.clone());
        writer.map_or_else(|| self.client.clone(), |writer| self.client.with_credentials(writer))
    }

    pub fn handle_access_event(&self, event: AccessEvent) {
        self.lock_state().access.handle_event(event, self.get_time());
        self.notify_waiters();
    }

    /// Call after each change that can end a wait, or that adds or removes the edits or the delegation.
    pub fn notify_waiters(&self) {
        self.changed.notify_waiters();
        let is_needed = self.is_savable() || self.get_epoch().is_some();
        self.self_reference.set(self.this.upgrade().filter(|_| is_needed));
    }

    pub async fn wait_until(&self, is_met: impl Fn() -> bool) {
        while !is_met() {
            self.changed.notified().await;
        }
    }

    pub fn start_activity(self: &Rc<Self>, activity: Activity) -> ActivityGuard {
        self.activities.borrow_mut().push(activity);
        match activity {
            Activity::Suspension => self.lock_state().start_suspension(),
            Activity::Pause => self.shared.counter.pause_other_threads(),
            _ => {}
        }
        if activity == Activity::DataWait {
            self.changed.notify_waiters();
        }
        ActivityGuard(self.clone(), activity)
    }

    pub fn has_activity(&self, is_match: impl Fn(Activity) -> bool) -> bool {
        self.activities.borrow().iter().copied().any(is_match)
    }

    pub fn is_mappable(&self) -> bool {
        self.lock_state().handles.has_mappable_handle()
    }

    pub fn expire_attributes(&self) {
        *self.shared.lease_end.lock() = Duration::ZERO;
        self.list_caches().iter().for_each(|cache| cache.expire_attributes());
    }
}
