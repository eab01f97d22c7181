//! Delegations, watches and lock queues, with clients that act only when a test tells them to.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_protocol::timing::WRITE_LEASE;
use pandofs_protocol::*;
use pandofs_runtime::pending_calls::get_unblocked_call_count;
use pandofs_runtime_sim::Simulation;
use pandofs_server::SimulatedCluster;

use crate::session::{Session, create_content, create_file_call, decode_content, to_text};
use crate::{isolate_sites, merge_sites, start_cluster};

/// One buffer of one file.
struct Buffer {
    session: Session,
    file: Cell<FileReference>,
    ticket: Cell<u64>,
    epoch: Cell<Epoch>,
    received: Cell<Sequence>,
}

impl Buffer {
    fn new(cluster: &SimulatedCluster, holder: u64, inode: Inode) -> Self {
        let mut session = Session::open(cluster, 0);
        session.holder = Some(HolderId(holder));
        let file = FileReference { inode, buffer: BufferId(inode.0), opened_at: u64::MAX, base: None }.into();
        Self { session, file, ticket: Cell::new(1), epoch: Cell::new(Epoch(0)), received: Cell::default() }
    }

    /// Returns `None` if the call is queued.
    async fn try_acquire(&self, level: AccessLevel) -> Option<Box<FileGrant>> {
        let (file, ticket, mask) = (self.file.get(), self.ticket.get(), AccessMask::READ);
        let request = Acquire {
            file,
            level,
            ticket,
            mask,
            is_open: true,
            may_queue: true,
            has_reader: false,
            epoch: None,
            lease_holder: None,
            lock_holder: None,
        };
        let Reply::Acquisition(Acquisition::Granted(grant)) = self.session.call(Call::Acquire(request)).await.unwrap()
        else {
            return None;
        };
        self.ticket.set(ticket + 1);
        self.file.set(FileReference { base: grant.visible.as_ref().map(|visible| visible.content.version), ..file });
        grant.delegation.inspect(|delegation| self.epoch.set(delegation.epoch));
        Some(grant)
    }

    fn create_commit(&self, text: &str, target: CommitTarget, disposition: Disposition) -> FileCommit {
        let edit_time = TimeUpdate::At(FileTime::from_nanoseconds(self.epoch.get().0 + 1_000_000));
        let version = NewVersion {
            credentials: Credentials::ROOT,
            content: NewContent { mtime: edit_time, ..create_content(text) },
            target,
            keeps_base: false,
            is_rewrite: false,
            has_only_stores: false,
            may_use_reserve: false,
            may_exceed_quota: false,
            lock_holder: None,
            atime: None,
            ctime: edit_time,
            is_mtime_explicit: false,
        };
        FileCommit {
            file: self.file.get(),
            epoch: self.epoch.get(),
            version: Some(version.into()),
            disposition,
            locks: None,
        }
    }

    async fn send_commits(&self, files: Vec<FileCommit>) -> Result<Attributes, Vec<(usize, Refusal)>> {
        let call = Call::CommitFiles(CommitFiles { ticket: self.ticket.replace(self.ticket.get() + 1), files });
        match self.session.call(call).await.unwrap() {
            Reply::Commits(CommitResult::Committed(files)) => {
                let attributes = files[0].unwrap();
                self.file.update(|file| FileReference { inode: attributes.inode, base: attributes.version, ..file });
                Ok(attributes)
            }
            Reply::Commits(CommitResult::Refused(refusals)) => Err(refusals),
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    async fn commit_text(&self, text: &str, disposition: Disposition) -> Result<Attributes, Vec<(usize, Refusal)>> {
        self.send_commits(vec![self.create_commit(text, CommitTarget::File, disposition)]).await
    }

    async fn send_poll(&self, reports: Vec<FileReport>, received: Option<Sequence>) -> Vec<Recall> {
        let shard = self.session.get_shard(&Call::CheckHandles { inode: self.file.get().inode });
        let poll =
            FilePoll { shard, ticket: self.ticket.get(), reports, received, session: None, description: "host".into() };
        let Ok(Reply::Recalls(reply)) = self.session.call(Call::PollFiles(poll)).await else {
            panic!("the poll failed")
        };
        reply.recalls
    }

    async fn receive_recall(&self, expected: RecallKind) -> Recall {
        for _ in 0..1000 {
            if let Some(&recall) = self.send_poll(Vec::new(), Some(self.received.get())).await.first() {
                assert_eq!(recall.kind, expected);
                self.received.set(recall.sequence);
                return recall;
            }
        }
        panic!("no poll has returned {expected:?}");
    }

    async fn report_served(&self, recall: Recall) {
        self.send_poll(vec![FileReport::Served(recall.sequence)], None).await;
    }

    fn get_lock_holder(&self) -> LockHolder {
        LockHolder(self.session.holder.unwrap().0)
    }

    async fn set_locks(&self, locks: &[FileLock]) -> bool {
        let (FileReference { inode, opened_at, base, .. }, holder) = (self.file.get(), self.get_lock_holder());
        let request = SetLocks { inode, holder, is_new_holder: true, opened_at, base, locks: locks.to_vec() };
        matches!(self.session.call(Call::SetLocks(request)).await.unwrap(), Reply::Locks(LockOutcome::Granted { .. }))
    }

    async fn wait_for_turn(&self) -> bool {
        let wait = LockWait { file: self.file.get(), ticket: self.ticket.get(), holder: None, lock: LOCK };
        self.session.call(Call::WaitForLock(wait)).await.unwrap() == Reply::ConflictingLock(None)
    }
}

const LOCK: FileLock =
    FileLock { owner: LockOwner::Flock(1), range: LockRange::WHOLE_FILE, is_exclusive: true, pid: 1 };

async fn read_text(session: &Session, inode: Inode) -> String {
    decode_content(&session.open_file(inode).await.unwrap().content.manifest)
}

/// Runs `test` with a session, the file `f`, and three holders' buffers of that.
fn run_test(site_count: usize, test: impl AsyncFnOnce(&SimulatedCluster, Session, Inode, [Buffer; 3])) {
    Simulation::run(1, async move |simulation| {
        let cluster = start_cluster(simulation, site_count, 1000).await;
        let session = Session::open(&cluster, 0);
        let inode = session.create_file(Inode::ROOT, "f", "old").await.unwrap();
        test(&cluster, session, inode, [1, 2, 3].map(|holder| Buffer::new(&cluster, holder, inode))).await;
    });
}

#[test]
fn waiters_get_the_delegation_in_order_with_the_last_commit() {
    run_test(1, async |_, _, _, [first, second, third]| {
        first.try_acquire(AccessLevel::Write).await.unwrap();
        assert_eq!(
            (second.try_acquire(AccessLevel::Write).await, third.try_acquire(AccessLevel::Write).await),
            (None, None)
        );
        first.receive_recall(RecallKind::Return(first.epoch.get())).await;
        first.commit_text("one", Disposition::Return).await.unwrap();
        let (late, grant) = join(third.try_acquire(AccessLevel::Write), second.try_acquire(AccessLevel::Write)).await;
        assert_eq!((late, decode_content(&grant.unwrap().visible.unwrap().content.manifest)), (None, "one".into()));
        assert_eq!(first.commit_text("stale", Disposition::Keep).await, Err(vec![(0, Refusal::Fenced)]));
    });
}

#[test]
fn a_delegation_survives_a_restart_and_its_evicted_holder_saves_a_conflict_copy() {
    run_test(1, async |cluster, session, inode, [first, second, _]| {
        first.try_acquire(AccessLevel::Write).await.unwrap();
        for node in cluster.list_nodes() {
            cluster.kill_node(node);
            cluster.restart_node(node);
        }
        first.commit_text("saved", Disposition::Keep).await.unwrap();
        let start = cluster.simulation.get_time();
        while second.try_acquire(AccessLevel::Write).await.is_none() {}
        assert!((cluster.simulation.get_time() - start).abs_diff(WRITE_LEASE) < Duration::from_secs(1));

        assert_eq!(first.commit_text("unsaved", Disposition::Keep).await, Err(vec![(0, Refusal::Fenced)]));
        let commit = first.create_commit("unsaved", CommitTarget::ConflictCopy, Disposition::Return);
        let copy = first.send_commits(vec![commit]).await.unwrap().inode;
        assert_eq!(
            (read_text(&session, inode).await, read_text(&session, copy).await),
            ("saved".into(), "unsaved".into())
        );
        let entries = session.list_directory(Inode::ROOT).await.unwrap();
        assert!(entries.iter().any(|entry| entry.inode == copy && to_text(&entry.name).starts_with("f.conflict-")));
    });
}

#[test]
fn a_commit_across_shards_is_atomic_and_hands_over_each_file() {
    run_test(1, async |cluster, session, inode, [first, ..]| {
        let (mut directory, get_shard) = (Inode::ROOT, |inode| session.get_shard(&Call::CheckHandles { inode }));
        while get_shard(directory) == get_shard(inode) {
            directory = session.make_directory(directory, &directory.to_string()).await.unwrap();
        }
        let other_inode = session.create_file(directory, "g", "old").await.unwrap();
        let [other, waiter] = [1, 2].map(|holder| Buffer::new(cluster, holder, other_inode));
        first.try_acquire(AccessLevel::Write).await.unwrap();
        other.try_acquire(AccessLevel::Read).await.unwrap();
        let list_commits =
            || [&first, &other].map(|each| each.create_commit("new", CommitTarget::File, Disposition::Return));
        assert_eq!(first.send_commits(list_commits().into()).await, Err(vec![(1, Refusal::Fenced)]));
        assert_eq!(read_text(&session, inode).await, "old");

        other.try_acquire(AccessLevel::Write).await.unwrap();
        assert_eq!(waiter.try_acquire(AccessLevel::Write).await, None);
        let version = first.send_commits(list_commits().into()).await.unwrap().version.unwrap();
        assert_eq!([read_text(&session, inode).await, read_text(&session, other_inode).await], ["new", "new"]);
        assert_eq!(
            waiter.try_acquire(AccessLevel::Write).await.unwrap().delegation.unwrap().epoch,
            Epoch(version.time)
        );
    });
}

#[test]
fn a_create_grants_the_delegation_and_a_reader_waits_for_its_downgrade() {
    run_test(1, async |cluster, _, _, [first, ..]| {
        let delegation = Some(NewDelegation { buffer: first.file.get().buffer, ticket: 1, may_map: true });
        let create = Create { delegation, ..create_file_call(Inode::ROOT, "g", NewFile::Regular(NewContent::EMPTY)) };
        let Attributes { inode, version, .. } = first.session.create(create).await.unwrap().attributes;
        first.file.update(|file| FileReference { inode, base: version, ..file });
        first.epoch.set(Epoch(version.unwrap().time));
        let (grant, ()) = join(Buffer::new(cluster, 2, inode).try_acquire(AccessLevel::Read), async {
            let recall = first.receive_recall(RecallKind::Downgrade).await;
            first.commit_text("stored", Disposition::Keep).await.unwrap();
            first.report_served(recall).await;
        })
        .await;
        assert_eq!(decode_content(&grant.unwrap().visible.unwrap().content.manifest), "stored");
    });
}

#[test]
fn a_watcher_drops_its_pages_before_a_commit_and_is_refreshed_before_the_reply() {
    run_test(1, async |cluster, session, inode, [writer, watcher, _]| {
        watcher.try_acquire(AccessLevel::Read).await.unwrap();
        writer.try_acquire(AccessLevel::Write).await.unwrap();
        let is_refreshed = Cell::new(false);
        let write = async {
            writer.commit_text("new", Disposition::Keep).await.unwrap();
            assert!(is_refreshed.get());
        };
        let watch = async {
            for (kind, expected) in [(RecallKind::DropPages, "old"), (RecallKind::Refresh, "new")] {
                let recall = watcher.receive_recall(kind).await;
                cluster.simulation.sleep(Duration::from_millis(50)).await;
                assert_eq!(read_text(&session, inode).await, expected);
                is_refreshed.set(kind == RecallKind::Refresh);
                watcher.report_served(recall).await;
            }
        };
        join(write, watch).await;
    });
}

#[test]
fn a_watch_that_is_reported_during_a_change_starts_at_once() {
    run_test(1, async |cluster, session, inode, [writer, watcher, silent_watcher]| {
        // It delays the proposal of the commit.
        let grant = silent_watcher.try_acquire(AccessLevel::Read).await.unwrap();
        writer.try_acquire(AccessLevel::Write).await.unwrap();
        let report_watch = async {
            cluster.simulation.sleep(Duration::from_millis(50)).await;
            let (buffer, known) = (watcher.file.get().buffer, grant.visible.unwrap().attributes.into());
            let report = FileReport::Watch { inode, buffer, known, has_pages: true };
            let recalls = watcher.send_poll(vec![report], Some(Sequence::default())).await;
            let kinds = Vec::from_iter(recalls.iter().map(|recall| recall.kind));
            assert_eq!(kinds, [RecallKind::DropPages, RecallKind::Refresh]);
            assert_eq!(read_text(&session, inode).await, "old");
        };
        join(writer.commit_text("new", Disposition::Keep), report_watch).await.0.unwrap();
    });
}

#[test]
fn a_commit_keeps_the_time_of_its_edit_unless_another_client_has_read_the_base() {
    run_test(1, async |cluster, session, inode, [writer, ..]| {
        writer.try_acquire(AccessLevel::Write).await.unwrap();
        let edit_time = FileTime::from_nanoseconds(writer.epoch.get().0 + 1_000_000);
        assert_eq!(writer.commit_text("one", Disposition::Return).await.unwrap().mtime, edit_time);

        writer.try_acquire(AccessLevel::Write).await.unwrap();
        cluster.simulation.sleep(Duration::from_secs(1)).await;
        let output = session.create_file(Inode::ROOT, "output", &read_text(&session, inode).await).await.unwrap();
        let mtime = writer.commit_text("two", Disposition::Return).await.unwrap().mtime;
        assert!(mtime > session.get_attributes(output).await.unwrap().mtime);
    });
}

#[test]
fn a_revival_takes_over_the_delegation() {
    run_test(2, async |cluster, session, _, [first, second, _]| {
        first.try_acquire(AccessLevel::Write).await.unwrap();
        merge_sites(cluster).await;
        Session::open(cluster, 1).remove(Inode::ROOT, "f", false).await.unwrap();
        merge_sites(cluster).await;
        assert!(matches!(
            first.commit_text("new", Disposition::Keep).await.unwrap_err()[..],
            [(0, Refusal::Deleted(_))]
        ));
        let revival = first.create_commit("new", CommitTarget::Revival(None), Disposition::Keep);
        let revived = first.send_commits(vec![revival]).await.unwrap().inode;
        assert_eq!(second.try_acquire(AccessLevel::Write).await, None);
        first.commit_text("newer", Disposition::Return).await.unwrap();
        let visible = second.try_acquire(AccessLevel::Write).await.unwrap().visible.unwrap();
        assert_eq!((visible.attributes.inode, decode_content(&visible.content.manifest)), (revived, "newer".into()));
        assert_eq!(session.look_up(Inode::ROOT, "f").await, Ok(revived));
    });
}

#[test]
fn a_conflict_copy_that_outlives_its_file_takes_over_the_delegation() {
    run_test(3, async |cluster, session, inode, [first, ..]| {
        merge_sites(cluster).await;
        isolate_sites(&cluster.simulation);
        first.try_acquire(AccessLevel::Write).await.unwrap();
        first.commit_text("local", Disposition::Keep).await.unwrap();
        cluster.simulation.sleep(Duration::from_secs(1)).await;
        Session::open(cluster, 1).write_file(inode, "remote").await.unwrap();
        merge_sites(cluster).await;
        session.remove(Inode::ROOT, "f", false).await.unwrap();
        let copy = session.list_directory(Inode::ROOT).await.unwrap()[0].inode;
        first.send_poll(Vec::new(), None).await;
        assert_eq!(Buffer::new(cluster, 2, copy).try_acquire(AccessLevel::Write).await, None);
        assert_eq!(first.commit_text("continued", Disposition::Keep).await.unwrap().inode, copy);
    });
}

#[test]
fn waiters_get_a_lock_in_order() {
    run_test(1, async |_, _, _, [first, second, third]| {
        assert!(first.set_locks(&[LOCK]).await);
        assert!(!second.wait_for_turn().await);
        assert_eq!(join(third.wait_for_turn(), second.wait_for_turn()).await, (false, false));
        assert!(first.set_locks(&[]).await);
        assert!(!first.set_locks(&[LOCK]).await && !third.set_locks(&[LOCK]).await);
        assert!(second.wait_for_turn().await && second.set_locks(&[LOCK]).await && second.set_locks(&[]).await);
        assert!(third.wait_for_turn().await && third.set_locks(&[LOCK]).await);
    });
}

#[test]
fn a_lock_call_recalls_the_locks_that_a_holder_has_granted_itself() {
    run_test(1, async |_, _, _, [first, second, third]| {
        assert!(first.try_acquire(AccessLevel::Map).await.unwrap().delegation.unwrap().may_grant_locks);
        let (is_granted, ()) = join(second.set_locks(&[LOCK]), async {
            first.receive_recall(RecallKind::Return(first.epoch.get())).await;
            let commit = first.create_commit("new", CommitTarget::File, Disposition::Return);
            first
                .send_commits(vec![FileCommit { locks: Some((first.get_lock_holder(), vec![LOCK])), ..commit }])
                .await
                .unwrap();
        })
        .await;
        assert!(!is_granted);
        assert!(!third.try_acquire(AccessLevel::Map).await.unwrap().delegation.unwrap().may_grant_locks);
        assert!(first.set_locks(&[]).await && second.set_locks(&[LOCK]).await);
    });
}

#[test]
fn calls_that_wait_for_a_delegation_do_not_count_for_batching() {
    run_test(1, async |cluster, session, inode, [holder, ..]| {
        holder.try_acquire(AccessLevel::Write).await.unwrap();
        let waiters = Vec::from_iter((10..30).map(|holder| Buffer::new(cluster, holder, inode)));
        let acquisitions = join_all(waiters.iter().map(|waiter| waiter.try_acquire(AccessLevel::Write)));
        let count_calls = async {
            holder.receive_recall(RecallKind::Return(holder.epoch.get())).await;
            // The other requests arrive meanwhile.
            session.make_directory(Inode::ROOT, "d").await.unwrap();
            get_unblocked_call_count()
        };
        assert_eq!(join(acquisitions, count_calls).await.1, 0);
    });
}
