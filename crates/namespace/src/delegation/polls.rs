//! Serves [`FilePoll`], and removes the state of holders that have stopped polling.

use std::rc::Rc;

use pandofs_protocol::limits::MAX_REPORT_COUNT;
use pandofs_protocol::timing::FILE_POLL_TIME;
use pandofs_protocol::{BlockingHolder, ChangeToken, FilePoll, FileRecalls, FileReport, HolderId};
use pandofs_store::{Interrupt, ReadView, StoreError};
use pandofs_transport::ShardId;

use super::leader::FileLeader;
use super::machine::{Decision, Event, Machine, WatchRequest};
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
        let watches = Vec::from_iter(
            poll.reports.iter().filter_map(|&report| apply_report(&leader, holder, poll.ticket, report)),
        );
        if watches.len() >= MAX_REPORT_COUNT {
            leader.handle_event(Event::WatchesPending);
        }
        // A deposed leader must not keep a holder from the next one, which would count that time as silence.
        if !watches.is_empty() || poll.received.is_some() {
            let read_tokens =
                |view: &mut ReadView| watches.iter().map(|(request, _)| read_token(view, request)).collect();
            let tokens: Vec<_> = self.store.reads.read(poll.shard, read_tokens).await?;
            for ((request, known), token) in watches.into_iter().zip(tokens) {
                leader.handle_event(Event::LateWatch { request, is_outdated: token != Some(known) });
            }
        }
        for report in &poll.reports {
            if let &FileReport::Committed { inode } = report {
                Box::pin(leader.wait_for_all_watchers(inode, Some(holder), Machine::list_commit_refreshes)).await?;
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

fn read_token(view: &mut ReadView, request: &WatchRequest) -> Result<Option<ChangeToken>, Interrupt> {
    view.wait_for_changes(get_file_lock(request.inode))?;
    Ok(File::load(request.inode, view)?.map(|file| file.get_attributes().into()))
}
