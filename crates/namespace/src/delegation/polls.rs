//! Serves [`FilePoll`], and removes the state of holders that have stopped polling.

use std::rc::Rc;

use pandofs_protocol::limits::MAX_REPORT_COUNT;
use pandofs_protocol::timing::FILE_POLL_TIME;
use pandofs_protocol::{BlockingHolder, ChangeToken, FilePoll, FileRecalls, FileReport, HolderId, Inode};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use super::leader::FileLeader;
use super::machine::{Decision, Event, WatchRequest};
use crate::file::File;
use crate::locks::get_file_lock;
use crate::service::NamespaceService;

const MAX_DESCRIPTION_CHARACTERS: usize = 256;
const MAX_LISTED_HOLDER_COUNT: usize = 16;

impl NamespaceService {
    pub async fn serve_file_poll(&self, holder: HolderId, poll: &FilePoll) -> Result<FileRecalls, StoreError> {
        let leader = self.state.file_leaders.get_leader(poll.shard)?;
        let deadline = leader.get_time() + FILE_POLL_TIME;
        leader.handle_event(Event::Polled(holder, poll.description.chars().take(MAX_DESCRIPTION_CHARACTERS).collect()));
        let mut watch_count = 0;
        for (request, known) in
            poll.reports.iter().filter_map(|&report| apply_report(&leader, holder, poll.ticket, report))
        {
            let is_outdated = !self.is_token_current(poll.shard, request.inode, known)?;
            leader.handle_event(Event::LateWatch { request, is_outdated });
            watch_count += 1;
        }
        if watch_count >= MAX_REPORT_COUNT {
            leader.handle_event(Event::WatchesPending);
        }
        if poll.received.is_some() {
            leader.handle_event(Event::SessionReported(holder, poll.session));
        }
        // A deposed leader must not keep a holder from the next one, which would count that time as silence.
        if watch_count > 0 || poll.received.is_some() {
            self.store.reads.confirm_leadership(poll.shard).await?;
            // The holder could not have been told of a recall meanwhile.
            leader.handle_event(Event::Heard(holder));
        }
        for report in &poll.reports {
            if let &FileReport::Committed { inode } = report {
                let timestamp = self.store.router.clock.get_highest_timestamp();
                Box::pin(leader.wait_for_commit_watchers(inode, holder, timestamp)).await?;
            }
        }
        loop {
            leader.check_active()?;
            let session = leader.get_machine().get_session(holder);
            match poll.received.map(|received| leader.handle_event(Event::TakeRecalls { holder, received })) {
                Some(Decision::Deliver(recalls)) => return Ok(FileRecalls { session, recalls }),
                Some(Decision::Wait(wait)) if poll.session == Some(session) && leader.get_time() < deadline => {
                    leader.wait_for_signal(wait, deadline).await?;
                }
                _ => return Ok(FileRecalls { session, recalls: Vec::new() }),
            }
        }
    }

    /// It waits for no change, because other commits would meanwhile miss the watches and the recalls of the poll.
    fn is_token_current(&self, shard: ShardId, inode: Inode, known: ChangeToken) -> Result<bool, StoreError> {
        let Ok(file) = File::load(inode, &mut &self.state.get_table(shard));
        Ok(file.is_some_and(|file| known == file.get_attributes().into())
            && !self.store.reads.has_pending_change(shard, get_file_lock(inode))?)
    }

    /// Those that have blocked others for longest.
    pub fn list_blocking_holders(&self, shard: ShardId) -> Result<Vec<BlockingHolder>, StoreError> {
        let leader = self.state.file_leaders.get_leader(shard)?;
        let mut holders = leader.get_machine().list_blocking_holders(leader.get_time());
        holders.sort_by_key(|holder| std::cmp::Reverse(holder.blocked_time));
        holders.truncate(MAX_LISTED_HOLDER_COUNT);
        Ok(holders)
    }

    pub async fn sweep_file_leaders(self: Rc<Self>) {
        let (router, leaders) = (&self.store.router, &self.state.file_leaders);
        loop {
            router.runtime.sleep(leaders.get_timeouts().session / 4).await;
            for leader in router.layout.list_shards().filter_map(|shard| leaders.get_leader(shard).ok()) {
                leader.remove_unused_signals();
                leader.lock_queues.borrow_mut().remove_expired_queues(leader.get_time());
                // The holders of a new leader have not yet sent their watches.
                if leader.get_time() > 2 * FILE_POLL_TIME
                    && let Decision::ChangeRows(changes) = leader.handle_event(Event::Sweep)
                {
                    // The next sweep repeats a change that has failed.
                    let _ = self.change_rows(&leader, changes).await;
                }
            }
        }
    }
}

/// Returns a watch instead, because that needs a read.
fn apply_report(
    leader: &FileLeader,
    holder: HolderId,
    ticket: u64,
    report: FileReport,
) -> Option<(WatchRequest, ChangeToken)> {
    let event = match report {
        FileReport::Watch { inode, buffer, known, has_pages } => {
            return Some((WatchRequest { inode, holder, buffer, ticket, has_pages }, known));
        }
        FileReport::WatchChange { inode, buffer } => {
            Event::WatchDuringChange(WatchRequest { inode, holder, buffer, ticket, has_pages: true })
        }
        FileReport::Committed { .. } => return None,
        FileReport::Served(sequence) => Event::Served(holder, sequence),
        FileReport::Unwatch { buffer } => Event::Unwatch { holder, buffer, ticket },
        FileReport::Cancel { inode, ticket } => {
            leader.lock_queues.borrow_mut().remove_waiters(inode, holder, |wait| wait.ticket == ticket);
            Event::Cancel { inode, holder, ticket }
        }
    };
    leader.handle_event(event);
    None
}
