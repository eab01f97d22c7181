//! What the client needs to know about the calling processes to order their writes, which FUSE does not tell.

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use pandofs_client::{
    Error, File, NamespaceError, PageCache, ProcessModel, ThreadId, ThreadState, TickCounts, WaitingCall,
};
use pandofs_runtime::{HashMap, HashSet, LocalBoxFuture};

use crate::context::MountState;
use crate::credentials::{list_fields, read_process_file};
use crate::files::OpenFile;
use crate::open_node::OpenNode;
use crate::process_files::{MAX_READER_THREAD_COUNT, ProcessFileReader};
use crate::system_call::SystemCall;
use crate::threads;

/// The kernel reuses a thread id only after it has gone through all the others.
const LINEAGE_CACHE_TIME: Duration = Duration::from_secs(1);
/// A recorded lineage is kept until at least this many others have been used since.
const RECORD_GENERATION_SIZE: usize = 16_384;
const MAPS_TIMEOUT: Duration = Duration::from_millis(20);
const COUNTERS_TIMEOUT: Duration = Duration::from_secs(1);
/// Ends the wait for a truncation that needs the waiting call by a way that this mount does not see, as through another mount.
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(60);

type Lineage = Rc<[u32]>;

/// A call that waits for the write-back of one file, and blocks that of others by a locked page or a truncation.
struct WriteBackWait {
    call: WaitingCall,
    awaited_content: u64,
}

pub(crate) struct Processes {
    mount: Weak<MountState>,
    lineages: RefCell<HashMap<ThreadId, Option<Rc<[u32]>>>>,
    cleared_at: Cell<Duration>,
    /// Those that outlast their threads, from the newer generation.
    recorded_lineages: RefCell<[HashMap<ThreadId, Lineage>; 2]>,
    maps_reader: ProcessFileReader,
    counters_reader: ProcessFileReader,
    write_back_waits: RefCell<Vec<Weak<WriteBackWait>>>,
}

impl Processes {
    pub fn new(mount: &Rc<MountState>) -> Self {
        Self {
            mount: Rc::downgrade(mount),
            lineages: RefCell::default(),
            cleared_at: Cell::default(),
            recorded_lineages: RefCell::default(),
            maps_reader: ProcessFileReader::new(MAX_READER_THREAD_COUNT, MAPS_TIMEOUT),
            counters_reader: ProcessFileReader::new(MAX_READER_THREAD_COUNT, COUNTERS_TIMEOUT),
            write_back_waits: RefCell::default(),
        }
    }

    fn get_current_lineage(&self, thread: ThreadId) -> Option<Rc<[u32]>> {
        let (now, mut lineages) =
            (self.mount.upgrade()?.client.get_runtime().get_monotonic_time(), self.lineages.borrow_mut());
        if now > self.cleared_at.get() + LINEAGE_CACHE_TIME {
            self.cleared_at.set(now);
            lineages.clear();
        }
        lineages.entry(thread).or_insert_with(|| read_lineage(thread)).clone()
    }

    fn get_lineage(&self, thread: ThreadId) -> Option<Lineage> {
        self.get_current_lineage(thread).or_else(|| {
            let lineage =
                self.recorded_lineages.borrow().iter().find_map(|generation| generation.get(&thread).cloned());
            lineage.inspect(|lineage| self.record_lineage(thread, lineage.clone()))
        })
    }

    fn record_lineage(&self, thread: ThreadId, lineage: Lineage) {
        let [current, previous] = &mut *self.recorded_lineages.borrow_mut();
        if current.len() >= RECORD_GENERATION_SIZE {
            *previous = std::mem::take(current);
        }
        current.insert(thread, lineage);
    }

    /// Whether `caller` can have the descriptors of `opener`. After the exit of that, its descendants have another parent.
    fn may_inherit(&self, caller: ThreadId, opener: ThreadId) -> bool {
        let process = self.get_lineage(opener).and_then(|lineage| self.get_current_lineage(ThreadId(lineage[0])));
        process.is_none() || self.is_descendant(caller, opener)
    }

    /// The threads whose stores to a mapping of `node` `caller` can know of.
    fn list_writers(&self, node: &OpenNode, caller: ThreadId) -> Vec<ThreadId> {
        let handles = node.list_handles();
        let openers = handles.iter().filter(|file| file.is_mappable).map(|file| file.opener);
        let mut threads =
            Vec::from_iter(openers.filter(|&opener| handles.len() > 1 || self.may_inherit(caller, opener)));
        // A mapping is inherited only by descendants, and a descriptor usually is.
        threads = list_descendants(threads);
        threads.extend((caller != ThreadId::UNKNOWN).then_some(caller));
        threads
    }

    /// Whether one of `threads` can have mapped `file`. `mappings` keeps the inode numbers of each thread's shared
    /// mappings, on any file system, or `None` if they are unknown.
    async fn has_mapping(
        &self,
        mount: &MountState,
        reader: &ProcessFileReader,
        file: &OpenFile,
        threads: Vec<ThreadId>,
        mappings: &mut HashMap<ThreadId, Option<Vec<u64>>>,
    ) -> bool {
        let inode = file.get_known_attributes().inode;
        // The kernel shows the number from its latest reply.
        let numbers = [inode.0, mount.kernel_cache.inode_numbers.narrow_number(inode.0), file.node.id];
        for thread in threads {
            if let Entry::Vacant(entry) = mappings.entry(thread) {
                let path = format!("/proc/{}/maps", thread.0).into();
                entry.insert(reader.parse_file(mount.client.get_runtime(), path, parse_shared_inodes).await);
            }
            if mappings[&thread].as_ref().is_none_or(|ids| numbers.iter().any(|number| ids.contains(number))) {
                return true;
            }
        }
        false
    }

    /// Whether the write-back of `content` waits for `call`, through the calls that block it. A file can be opened while its
    /// truncation waits, so what a call blocks is determined each time.
    fn is_waiting_for(&self, mount: &MountState, content: u64, call: WaitingCall) -> bool {
        let truncations = mount.file_nodes.list_truncated_contents();
        let is_blocking = |call: WaitingCall, content: u64| {
            let is_target = call.target == Some(content);
            is_target && call.has_locked_pages
                || truncations.iter().any(|&(id, thread_id)| id == content && (is_target || thread_id == call.thread.0))
        };
        let waits = Vec::from_iter(self.write_back_waits.borrow().iter().filter_map(Weak::upgrade));
        let (mut contents, mut visited) = (vec![content], HashSet::default());
        while let Some(content) = contents.pop() {
            if visited.insert(content) {
                let blocking = waits.iter().filter(|wait| is_blocking(wait.call, content));
                contents.extend(blocking.map(|wait| wait.awaited_content));
            }
        }
        visited.iter().any(|&content| is_blocking(call, content))
    }

    /// Only an invalidation makes the kernel write back, and it drops the clean pages too. So this checks first that `writer`
    /// has mapped the file. Returns `false` if it has left out such a file, because that wait would be a deadlock.
    async fn write_back_nodes(&self, writer: ThreadId, saved_content: Option<u64>, call: WaitingCall) -> bool {
        let Some(mount) = self.mount.upgrade() else { return true };
        let (nodes, mut mappings, mut is_complete) = (mount.file_nodes.list_mappable_nodes(), HashMap::default(), true);
        let get_content = |node: &OpenNode| node.find_handle(|_| true).map(|file| file.get_content_id());
        for node in &nodes {
            let Some(awaited_content) = get_content(node) else { continue };
            if self.is_waiting_for(&mount, awaited_content, call) {
                if let Some(file) = node.find_mapping_handle(saved_content).filter(|_| writer != ThreadId::UNKNOWN) {
                    is_complete &=
                        !self.has_mapping(&mount, &self.maps_reader, &file, vec![writer], &mut mappings).await;
                }
                continue;
            }
            let wait = Rc::new(WriteBackWait { call, awaited_content });
            self.write_back_waits.borrow_mut().retain(|wait| wait.strong_count() > 0);
            self.write_back_waits.borrow_mut().push(Rc::downgrade(&wait));
            drop(node.write_back_lock.write().await);
            let Some(file) = node.find_mapping_handle(saved_content) else { continue };
            if self.has_mapping(&mount, &self.maps_reader, &file, self.list_writers(node, writer), &mut mappings).await
            {
                node.clone().start_invalidation(0, file.get_size());
                if mount.file_nodes.has_truncation(node.id) {
                    let wait = node.wait_for_invalidation();
                    let _ = mount.client.get_runtime().run_with_timeout(TRUNCATION_TIMEOUT, wait).await;
                } else {
                    node.wait_for_invalidation().await;
                }
            }
        }
        is_complete
    }
}

impl ProcessModel for Processes {
    fn record_thread(&self, thread: ThreadId) {
        self.get_lineage(thread).into_iter().for_each(|lineage| self.record_lineage(thread, lineage));
    }

    fn is_descendant(&self, caller: ThreadId, writer: ThreadId) -> bool {
        self.get_lineage(caller)
            .zip(self.get_lineage(writer))
            .is_none_or(|(caller, writer)| caller.contains(&writer[0]))
    }

    fn is_same_process(&self, first: ThreadId, second: ThreadId) -> bool {
        self.get_lineage(first).zip(self.get_lineage(second)).is_some_and(|(first, second)| first[0] == second[0])
    }

    fn get_thread_state(&self, ThreadId(thread): ThreadId) -> ThreadState {
        let is_served =
            || self.mount.upgrade().is_some_and(|mount| mount.request_counts.borrow().contains_key(&thread));
        let is_waiting = || read_process_file(&thread.to_string(), "wchan").starts_with("request_wait_answer");
        match read_thread_state(thread) {
            // Its request or the reply is on the way.
            ThreadState::Sleeping if !is_served() && is_waiting() => ThreadState::Blocked,
            state => state,
        }
    }

    fn get_tick_counts(&self, ThreadId(thread): ThreadId) -> LocalBoxFuture<'_, Option<TickCounts>> {
        Box::pin(async move {
            let (mount, path) = (self.mount.upgrade()?, format!("/proc/{thread}/task/{thread}/stat").into());
            self.maps_reader.parse_file(mount.client.get_runtime(), path, parse_tick_counts).await?
        })
    }

    fn is_writing(&self, ThreadId(thread): ThreadId) -> LocalBoxFuture<'_, bool> {
        Box::pin(async move {
            let Some(mount) = self.mount.upgrade() else { return false };
            SystemCall::read(&mount, thread).await.is_some_and(|call| call.is_counted_write())
        })
    }

    fn get_write_count(&self, ThreadId(thread): ThreadId) -> LocalBoxFuture<'_, Option<u64>> {
        Box::pin(async move {
            // A worker of io_uring counts no writes. It has finished them once it waits for work.
            if read_process_file(&thread.to_string(), "wchan").starts_with("io_wq_worker") {
                return None;
            }
            let (mount, path) = (self.mount.upgrade()?, format!("/proc/{thread}/task/{thread}/io").into());
            self.counters_reader.parse_file(mount.client.get_runtime(), path, parse_write_count).await?
        })
    }

    fn refresh_open_files(&self, caller: ThreadId, locked_content: u64) -> LocalBoxFuture<'_, Result<(), Error>> {
        Box::pin(async move {
            let Some(mount) = self.mount.upgrade() else { return Ok(()) };
            let mut files = mount.files.list_values();
            files.retain(|file| {
                file.is_readable() && file.get_content_id() != locked_content && self.may_inherit(caller, file.opener)
            });
            files.sort_by_key(|file| file.node.id);
            files.dedup_by_key(|file| file.node.id);
            let file_count = files.len();
            let refresh_file = async |file: Rc<OpenFile>| {
                for retry_count in 0.. {
                    file.set_thread(caller);
                    match file.get_attributes().await {
                        Ok(_) => break,
                        // The refresh has fenced this file or one in its commit group. The retry skips a fenced file.
                        Err(Error::Namespace(NamespaceError::LocksLost)) if retry_count < file_count => {}
                        Err(error) => return Err(error),
                    }
                }
                file.node.wait_for_invalidation().await;
                Ok(())
            };
            join_all(files.into_iter().map(refresh_file)).await.into_iter().collect()
        })
    }

    fn has_other_mapping<'a>(&'a self, caller: ThreadId, own: &'a File) -> LocalBoxFuture<'a, bool> {
        Box::pin(async move {
            let Some(mount) = self.mount.upgrade() else { return false };
            let is_match = |file: &OpenFile| {
                let is_other = file.get_content_id() == own.get_content_id() && !std::ptr::eq(&**file, own);
                is_other && file.is_mappable && file.node.has_pages.get()
            };
            let file = mount.file_nodes.list_mappable_nodes().iter().find_map(|node| node.find_handle(is_match));
            let Some(file) = file else { return false };
            // A timeout fails the edit, so this takes the longer one.
            self.has_mapping(
                &mount,
                &self.counters_reader,
                &file,
                self.list_writers(&file.node, caller),
                &mut HashMap::default(),
            )
            .await
        })
    }

    fn may_have_stores(&self, edited_content: u64) -> bool {
        let nodes = self.mount.upgrade().map(|mount| mount.file_nodes.list_mappable_nodes()).unwrap_or_default();
        nodes.iter().any(|node| node.find_mapping_handle(Some(edited_content)).is_some())
    }

    fn write_back_mappings(&self, caller: ThreadId, saved_content: Option<u64>) -> LocalBoxFuture<'_, ()> {
        let call = WaitingCall { thread: caller, target: saved_content, has_locked_pages: false };
        Box::pin(self.write_back_nodes(caller, saved_content, call).map(drop))
    }

    fn write_back_other_mappings(&self, writer: ThreadId, call: WaitingCall) -> LocalBoxFuture<'_, bool> {
        Box::pin(self.write_back_nodes(writer, None, call))
    }
}

fn read_lineage(thread: ThreadId) -> Option<Rc<[u32]>> {
    threads::read_lineage(thread.0)
}

pub(crate) fn read_thread_state(thread_id: u32) -> ThreadState {
    match threads::read_thread_state(thread_id) {
        threads::ThreadState::Runnable { run_time } => ThreadState::Runnable { run_time },
        threads::ThreadState::Blocked => ThreadState::Blocked,
        threads::ThreadState::Sleeping => ThreadState::Sleeping,
    }
}

/// `threads`, and the processes that descend from theirs.
fn list_descendants(mut threads: Vec<ThreadId>) -> Vec<ThreadId> {
    let mut visited = HashSet::default();
    while let Some(thread) = threads.pop() {
        let tasks = visited.insert(thread).then(|| std::fs::read_dir(format!("/proc/{}/task", thread.0)).ok());
        for task in tasks.flatten().into_iter().flatten().flatten() {
            let children = std::fs::read_to_string(task.path().join("children")).unwrap_or_default();
            threads.extend(children.split_ascii_whitespace().filter_map(|id| id.parse().ok()).map(ThreadId));
        }
    }
    visited.into_iter().collect()
}

fn parse_write_count(counters: &str) -> Option<u64> {
    list_fields(counters, "syscw:").next()?.parse().ok()
}

fn parse_tick_counts(status: &str) -> Option<TickCounts> {
    // `utime` and `stime` are the fields 14 and 15. The second is the name, in parentheses.
    let mut fields = status.rsplit_once(')')?.1.split_ascii_whitespace().skip(11);
    Some(TickCounts { user: fields.next()?.parse().ok()?, system: fields.next()?.parse().ok()? })
}

fn parse_shared_inodes(maps: &str) -> Vec<u64> {
    let parse_line = |line: &str| {
        let mut fields = line.split_ascii_whitespace();
        fields.nth(1).filter(|permissions| permissions.ends_with('s'))?;
        fields.nth(2)?.parse().ok()
    };
    maps.lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_shared_mappings_are_listed() {
        let maps =
            "1000-2000 rw-s 00000000 00:2f 77   /a b\n2000-3000 rw-p 00000000 00:2f 78 /c\n3000-4000 r--s 0 0:1 79\n";
        assert_eq!(parse_shared_inodes(maps), [77, 79]);
    }

    #[test]
    fn a_lineage_starts_with_the_process_and_its_parent() {
        let lineage = read_lineage(ThreadId(std::process::id())).unwrap();
        assert_eq!(lineage[0], std::process::id());
        assert_eq!(lineage.get(1).copied().unwrap_or(0), std::os::unix::process::parent_id());
        assert_eq!(read_lineage(ThreadId::UNKNOWN), None);
    }
}
