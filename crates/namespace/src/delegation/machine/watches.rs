//! Which buffers have which files open, and which of them can have pages.

use std::collections::BTreeMap;

use pandofs_protocol::{BufferId, HolderId, Inode, RecallKind, Sequence};
use pandofs_runtime::HashMap;
use pandofs_store::LockId;

use super::sessions::Sessions;
use super::{Context, Signal, WatchRequest};
use crate::locks::get_file_lock;

type Watcher = (HolderId, BufferId);

#[derive(Default)]
struct Watch {
    ticket: u64,
    has_pages: bool,
    /// Whether the buffer has ever had a readable handle with a page cache.
    has_reader: bool,
    /// Orders the last commits of the watchers of a file.
    committed_at: Sequence,
    page_recall: Option<Sequence>,
    /// The refreshes that can be unserved, oldest first.
    refreshes: Vec<Refresh>,
}

struct Refresh {
    sequence: Sequence,
    /// Whether it covers a merge.
    is_merge: bool,
}

impl Watch {
    fn recall_pages(&mut self, watcher: Watcher, inode: Inode, sessions: &mut Sessions, context: &mut Context) {
        if std::mem::take(&mut self.has_pages) {
            self.page_recall = Some(sessions.send_recall(watcher, inode, RecallKind::DropPages, context));
        }
    }
}

#[derive(Default)]
pub(super) struct Watches {
    /// A transaction knows only its locks, which are hashes of inodes.
    files: HashMap<LockId, BTreeMap<(Inode, Watcher), Watch>>,
    inodes: BTreeMap<Watcher, Inode>,
}

impl Watches {
    pub fn is_empty(&self) -> bool {
        self.inodes.is_empty()
    }

    pub fn has_watch(&self, holder: HolderId, buffer: BufferId) -> bool {
        self.inodes.contains_key(&(holder, buffer))
    }

    pub fn has_reader(&self, inode: Inode) -> bool {
        self.list_watches(inode).any(|(_, watch)| watch.has_reader || watch.has_pages)
    }

    pub fn list_inodes(&self, lock: LockId) -> Vec<Inode> {
        let mut inodes = Vec::from_iter(self.files.get(&lock).into_iter().flatten().map(|(&(inode, _), _)| inode));
        inodes.dedup();
        inodes
    }

    fn list_watches(&self, inode: Inode) -> impl Iterator<Item = (Watcher, &Watch)> {
        let watches = self.files.get(&get_file_lock(inode)).into_iter().flatten();
        watches.filter(move |(key, _)| key.0 == inode).map(|(key, watch)| (key.1, watch))
    }

    fn list_watches_mut(&mut self, inode: Inode) -> impl Iterator<Item = (Watcher, &mut Watch)> {
        let watches = self.files.get_mut(&get_file_lock(inode)).into_iter().flatten();
        watches.filter(move |(key, _)| key.0 == inode).map(|(key, watch)| (key.1, watch))
    }

    /// It replaces the buffer's watch of another inode, unless the request is older than that. A ticket of 0 has no age.
    pub fn insert_watch(&mut self, request: WatchRequest, sessions: &mut Sessions, context: &Context) {
        let WatchRequest { inode, holder, buffer, ticket, has_pages } = request;
        sessions.open_session(holder, context.now);
        if self.inodes.get(&(holder, buffer)) != Some(&inode) {
            self.remove_watch(holder, buffer, if ticket == 0 { u64::MAX } else { ticket });
        }
        if *self.inodes.entry((holder, buffer)).or_insert(inode) == inode {
            let watch =
                self.files.entry(get_file_lock(inode)).or_default().entry((inode, (holder, buffer))).or_default();
            watch.ticket = watch.ticket.max(ticket);
            watch.has_pages |= has_pages;
        }
    }

    pub fn record_reader(&mut self, inode: Inode, watcher: Watcher) {
        let watch = self.files.get_mut(&get_file_lock(inode)).and_then(|watches| watches.get_mut(&(inode, watcher)));
        watch.into_iter().for_each(|watch| watch.has_reader = true);
    }

    pub fn remove_watch(&mut self, holder: HolderId, buffer: BufferId, ticket: u64) {
        let Some(&inode) = self.inodes.get(&(holder, buffer)) else { return };
        let (lock, key) = (get_file_lock(inode), (inode, (holder, buffer)));
        let watches = self.files.get_mut(&lock).expect("both maps have each watch");
        if watches[&key].ticket <= ticket {
            watches.remove(&key);
            self.inodes.remove(&key.1);
            if watches.is_empty() {
                self.files.remove(&lock);
            }
        }
    }

    pub fn remove_holder(&mut self, holder: HolderId) {
        let watchers = self.inodes.range((holder, BufferId(0))..=(holder, BufferId(u64::MAX)));
        for buffer in Vec::from_iter(watchers.map(|(&(_, buffer), _)| buffer)) {
            self.remove_watch(holder, buffer, u64::MAX);
        }
    }

    pub fn recall_pages(
        &mut self,
        inode: Inode,
        author: Option<HolderId>,
        sessions: &mut Sessions,
        context: &mut Context,
    ) {
        for (watcher, watch) in self.list_watches_mut(inode).filter(|(watcher, _)| Some(watcher.0) != author) {
            watch.recall_pages(watcher, inode, sessions, context);
        }
    }

    pub fn recall_late_watch(
        &mut self,
        request: WatchRequest,
        needs_refresh: bool,
        sessions: &mut Sessions,
        context: &mut Context,
    ) {
        let (inode, watcher) = (request.inode, (request.holder, request.buffer));
        if let Some((_, watch)) = self.list_watches_mut(inode).find(|(other, _)| *other == watcher) {
            watch.recall_pages(watcher, inode, sessions, context);
        }
        if needs_refresh {
            // The missed change can be a merge.
            self.refresh_watchers(inode, true, |holder, _| holder != watcher.0, sessions, context);
        }
    }

    /// `is_exempt` gets the holder of each watch, and whether that has a reader.
    pub fn refresh_watchers(
        &mut self,
        inode: Inode,
        is_merge: bool,
        is_exempt: impl Fn(HolderId, bool) -> bool,
        sessions: &mut Sessions,
        context: &mut Context,
    ) {
        for (watcher, watch) in
            self.list_watches_mut(inode).filter(|(watcher, watch)| !is_exempt(watcher.0, watch.has_reader))
        {
            watch.refreshes.retain(|refresh| sessions.is_pending(watcher.0, refresh.sequence));
            match watch.refreshes.last_mut().filter(|last| sessions.is_undelivered(watcher.0, last.sequence)) {
                Some(last) => last.is_merge |= is_merge,
                None => {
                    let sequence = sessions.send_recall(watcher, inode, RecallKind::Refresh, context);
                    watch.refreshes.push(Refresh { sequence, is_merge });
                }
            }
        }
    }

    /// `author` commits on the latest version. Its refreshes can wait for the reply to that commit, so nobody may wait for them.
    pub fn waive_refreshes(&mut self, inode: Inode, author: HolderId, sessions: &mut Sessions, context: &mut Context) {
        for (_, watch) in self.list_watches_mut(inode).filter(|(watcher, _)| watcher.0 == author) {
            watch.committed_at = sessions.allocate_sequence();
            for refresh in watch.refreshes.drain(..) {
                sessions.remove_recall(author, refresh.sequence, context);
            }
        }
    }

    /// Orders a commit that this leader has not announced before all that it has.
    pub fn record_inherited_commit(&mut self, inode: Inode, author: HolderId, timestamp: u64, context: &mut Context) {
        for (_, watch) in
            self.list_watches_mut(inode).filter(|(watcher, watch)| watcher.0 == author && watch.committed_at.term == 0)
        {
            watch.committed_at.counter = timestamp;
            context.signals.push(Signal::Served(author));
        }
    }

    /// The holders that have committed `inode` after the last commit of `author`.
    pub fn list_later_committers(&self, inode: Inode, author: HolderId) -> Vec<HolderId> {
        let commits = || self.list_watches(inode).map(|((holder, _), watch)| (holder, watch.committed_at));
        let own = commits().filter(|&(holder, _)| holder == author).map(|(_, sequence)| sequence).max();
        let is_later = |sequence| own.is_some_and(|own| own != Sequence::default() && sequence > own);
        commits().filter(|&(_, sequence)| is_later(sequence)).map(|(holder, _)| holder).collect()
    }

    /// The last one of each watcher. It can be served.
    pub fn list_page_recalls(&self, inode: Inode) -> impl Iterator<Item = (HolderId, Sequence)> {
        self.list_watches(inode).filter_map(|(watcher, watch)| Some((watcher.0, watch.page_recall?)))
    }

    /// The refreshes of `holder`, and the last recall of its pages. They can be served.
    pub fn list_holder_recalls(&self, inode: Inode, holder: HolderId) -> impl Iterator<Item = Sequence> {
        let watches = self.list_watches(inode).filter(move |(watcher, _)| watcher.0 == holder);
        watches.flat_map(|(_, watch)| watch.refreshes.iter().map(|refresh| refresh.sequence).chain(watch.page_recall))
    }

    /// For each watcher, the last recall of its pages and the last refresh. They can be served. With `only_merges`, it omits
    /// the watchers and refreshes that no merge concerns.
    pub fn list_refreshes(&self, inode: Inode, only_merges: bool) -> impl Iterator<Item = (HolderId, Sequence)> {
        self.list_watches(inode).flat_map(move |((holder, _), watch)| {
            let refresh = watch.refreshes.iter().rfind(|refresh| refresh.is_merge || !only_merges);
            let page_recall = watch
                .page_recall
                .filter(|&sequence| !only_merges || refresh.is_some_and(|refresh| sequence < refresh.sequence));
            page_recall
                .into_iter()
                .chain(refresh.map(|refresh| refresh.sequence))
                .map(move |sequence| (holder, sequence))
        })
    }
}
