//! What delegations and watches add to the calls that do not name them.

use pandofs_protocol::cache::LeasedValue;
use pandofs_protocol::{
    AccessLevel, Acquisition, Call, CommitResult, HolderId, Inode, RemovedLink, Reply, Request, Response, Sequence,
    is_directory_inode,
};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use super::leader::FileLeader;
use super::machine::{Decision, Event, Machine, ReadRequest};
use crate::file::load_partial_record;
use crate::service::NamespaceService;

/// One call that reads. If it has had to wait, nobody maps its file again until it is dropped.
pub(super) struct Reader<'a> {
    leader: &'a FileLeader,
    holder: Option<HolderId>,
    arrival: Sequence,
    waiting_request: Option<ReadRequest>,
}

impl<'a> Reader<'a> {
    pub fn new(leader: &'a FileLeader, holder: Option<HolderId>) -> Self {
        Self { leader, holder, arrival: leader.allocate_sequence(), waiting_request: None }
    }

    pub fn request_read(&mut self, inode: Inode, needs_pages: bool) -> Decision {
        if let Some(previous) = self.waiting_request.take_if(|previous| previous.inode != inode) {
            self.leader.handle_event(Event::ReadEnded(previous));
        }
        let request = ReadRequest { inode, holder: self.holder, arrival: self.arrival, needs_pages };
        let decision = self.leader.handle_event(Event::Read(request));
        if decision != Decision::Proceed {
            self.waiting_request = Some(request);
        }
        decision
    }
}

impl Drop for Reader<'_> {
    fn drop(&mut self) {
        if let Some(request) = self.waiting_request {
            self.leader.handle_event(Event::ReadEnded(request));
        }
    }
}

impl NamespaceService {
    /// Ends the silence of the request's holder, and delays a read until another holder has committed its mappings.
    /// Returns `false` if the client must repeat the request.
    pub async fn admit_request(&self, shard: ShardId, request: &Request) -> Result<bool, StoreError> {
        let Ok(leader) = self.state.file_leaders.get_leader(shard) else { return Ok(true) };
        if let Some(holder) = request.holder {
            leader.handle_event(Event::Heard(holder));
        }
        if let Call::Open { inode, .. } | Call::GetAttributes { inode, .. } = request.call
            && leader.get_machine().is_mapped_by_other(inode, request.holder)
        {
            return Box::pin(self.wait_for_flush(&leader, inode, request.holder)).await;
        }
        Ok(true)
    }

    async fn wait_for_flush(
        &self,
        leader: &FileLeader,
        inode: Inode,
        holder: Option<HolderId>,
    ) -> Result<bool, StoreError> {
        let (mut reader, mut deadline) = (Reader::new(leader, holder), leader.get_time() + leader.timeouts.queue_poll);
        loop {
            let decision = reader.request_read(inode, false);
            deadline = deadline.max(leader.get_machine().get_flush_deadline(inode));
            match decision {
                Decision::ChangeRows(changes) => self.change_rows(leader, changes).await?,
                Decision::Wait(wait) if leader.get_time() < deadline => leader.wait_for_signal(wait, deadline).await?,
                decision => return Ok(decision == Decision::Proceed),
            }
        }
    }

    /// Removes from `response` what would let `holder` use a file that another has mapped or must refresh after a merge,
    /// and records the content in it.
    pub fn filter_response(&self, shard: ShardId, holder: Option<HolderId>, response: &mut Response) {
        let Ok(leader) = self.state.file_leaders.get_leader(shard) else { return };
        let is_withheld = |inode| {
            let machine = leader.get_machine();
            let recalls = machine.list_merge_refreshes(inode, holder);
            machine.is_mapped_by_other(inode, holder)
                || !is_directory_inode(inode) && machine.find_term_start_wait(leader.get_time()).is_some()
                || !recalls.is_empty() && machine.find_watcher_wait(&recalls, leader.get_time()).is_some()
        };
        let record_content = |inode| drop(leader.handle_event(Event::ContentSent(inode, holder)));
        if let Response::Reply(reply) | Response::Leased(Ok(reply), _) = response {
            match reply {
                Reply::Entry(entry) => entry.attributes = entry.attributes.filter(|each| !is_withheld(each.inode)),
                Reply::File(file) => record_content(file.attributes.inode),
                _ => {}
            }
        }
        if let Response::Leased(_, values) = response {
            values.retain(
                |value| !matches!(value, LeasedValue::Inode { attributes, .. } if is_withheld(attributes.inode)),
            );
            for value in values {
                if let LeasedValue::Inode { attributes, content: Some(_), .. } = value {
                    record_content(attributes.inode);
                }
            }
        }
    }

    /// Returns once the other watchers of the file in `reply` have told their kernels of its merges. Call it after the read.
    pub async fn wait_for_merge_refreshes(
        &self,
        shard: ShardId,
        reader: Option<HolderId>,
        reply: &Reply,
    ) -> Result<(), StoreError> {
        let (inode, level) = match reply {
            Reply::Attributes(attributes) if attributes.version.is_some() => (attributes.inode, None),
            Reply::File(file) if !file.is_created => (file.attributes.inode, None),
            Reply::Acquisition(Acquisition::Granted(grant)) if let Some(file) = &grant.visible => {
                (file.attributes.inode, Some(grant.level))
            }
            _ => return Ok(()),
        };
        if self.state.shards.get_home_shard(inode) != shard {
            return Ok(());
        }
        let leader = self.state.file_leaders.get_leader(shard)?;
        let needs_wait = {
            let machine = leader.get_machine();
            // The refreshes themselves must not wait for each other.
            let is_refresh = level == Some(AccessLevel::Committed)
                && reader.is_some_and(|reader| machine.is_refreshing(inode, reader));
            !is_refresh
                && (machine.find_term_start_wait(leader.get_time()).is_some()
                    || !machine.list_merge_refreshes(inode, reader).is_empty())
        };
        if needs_wait {
            Box::pin(leader.wait_for_all_watchers(inode, reader, Machine::list_merge_refreshes)).await?;
        }
        Ok(())
    }

    /// Returns once the watchers of the files on `shard` that `reply` shows as changed have told their kernels. After an error
    /// the client repeats its request at the next leader, which then runs only this part.
    pub async fn wait_for_refreshes(
        &self,
        shard: ShardId,
        author: Option<HolderId>,
        reply: &Reply,
    ) -> Result<(), StoreError> {
        let (files, committer) = match reply {
            Reply::Commits(CommitResult::Committed(files)) => (files.iter().flatten().collect(), author),
            Reply::Attributes(attributes) if attributes.version.is_some() => (vec![attributes], None),
            &Reply::Removed(Some(RemovedLink { inode, remaining_link_count: 0 })) => {
                return self.recall_unmoved_delegation(shard, author, inode).await.or(Err(StoreError::OutcomeUnknown));
            }
            _ => return Ok(()),
        };
        for file in files.into_iter().filter(|file| self.state.shards.get_home_shard(file.inode) == shard) {
            let leader = self.state.file_leaders.get_leader(shard).or(Err(StoreError::OutcomeUnknown))?;
            let result = match committer.zip(file.version) {
                Some((author, version)) => {
                    Box::pin(leader.wait_for_commit_watchers(file.inode, author, version.time)).await
                }
                None => Box::pin(leader.wait_for_all_watchers(file.inode, author, Machine::list_refreshes)).await,
            };
            result.or(Err(StoreError::OutcomeUnknown))?;
        }
        Ok(())
    }

    /// Recalls the delegation of the deleted file `inode` if its holder can continue in a conflict copy, which then has another
    /// holder. The kernel of `author` has the inode lock that a return needs.
    async fn recall_unmoved_delegation(
        &self,
        shard: ShardId,
        author: Option<HolderId>,
        inode: Inode,
    ) -> Result<(), StoreError> {
        let Ok(leader) = self.state.file_leaders.get_leader(shard) else { return Ok(()) };
        if leader.get_machine().get_row(inode).is_none_or(|row| Some(row.holder) == author) {
            return Ok(());
        }
        let Ok(record) = load_partial_record(inode, &mut &self.state.get_table(shard));
        if record.is_none_or(|record| record.attributes.ownership.get_detached_copies().is_empty()) {
            return Ok(());
        }
        Box::pin(self.recall_delegation(&leader, inode, leader.get_time() + leader.timeouts.queue_poll)).await
    }
}
