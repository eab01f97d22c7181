//! Serves [`Acquire`].

use futures_util::future::try_join;
use futures_util::{StreamExt, stream};
use pandofs_protocol::cache::{LeasedValue, get_inode_key};
use pandofs_protocol::{
    AccessLevel, AccessMask, Acquire, Acquisition, BranchTip, Delegation, Error, FileGrant, FileKind, FileReference,
    HolderId, Inode, OpenFile, is_directory_inode,
};
use pandofs_store::{Interrupt, ReadView, SessionId, StoreError};
use pandofs_transport::ShardId;

use super::leader::FileLeader;
use super::machine::{Decision, Event, Machine, WatchRequest};
use super::readers::Reader;
use super::{Candidate, DelegationRow, RowChange};
use crate::lineage::Lineage;
use crate::locks::get_file_lock;
use crate::permissions::User;
use crate::revival::Handle;
use crate::service::{Failure, NamespaceService};

const MAX_CONCURRENT_ROW_CHANGES: usize = 64;

/// A file as one buffer sees it.
struct FileView {
    /// The inode in which the buffer continues.
    inode: Inode,
    visible: Option<OpenFile>,
    tip: BranchTip,
}

impl NamespaceService {
    /// With a `session`, it also returns what the grant has leased.
    pub async fn serve_acquisition(
        &self,
        shard: ShardId,
        user: &User,
        request: &Acquire,
        session: Option<SessionId>,
    ) -> Result<(Acquisition, Vec<LeasedValue>), Failure<StoreError>> {
        let (leader, holder) = (self.state.file_leaders.get_leader(shard)?, user.get_holder()?);
        let mut deadline = leader.get_time() + leader.timeouts.queue_poll;
        let (mut level, mut reader) = (request.level, Reader::new(&leader, Some(holder)));
        let (file, row) = loop {
            // Nothing suspends between this read and the start of the watch, so each later change sends its recalls.
            let file = self.store.reads.read(shard, |view| match self.view_file(view, user, request) {
                Err(Failure::Store(interrupt)) => Err(interrupt),
                Err(Failure::Error(error)) => Ok(Err(Failure::Error(error))),
                Err(Failure::Redirect(redirect)) => Ok(Err(Failure::Redirect(redirect))),
                Ok(file) => Ok(Ok(file)),
            });
            let file = file.await??;
            leader.check_active()?;
            let decision = match level {
                AccessLevel::Committed => Decision::Proceed,
                AccessLevel::Attributes | AccessLevel::Read => {
                    reader.request_read(file.inode, level == AccessLevel::Read)
                }
                AccessLevel::Write | AccessLevel::Map => leader.handle_event(Event::Acquire {
                    inode: file.inode,
                    candidate: create_candidate(holder, request, &file),
                    epoch: request.epoch,
                    may_queue: request.may_queue,
                }),
            };
            if level == AccessLevel::Attributes {
                deadline = deadline.max(leader.get_machine().get_flush_deadline(file.inode));
            }
            match decision {
                Decision::Proceed => break (file, None),
                Decision::Grant(row) => break (file, Some(row)),
                Decision::Fenced => return Ok((Acquisition::Fenced, Vec::new())),
                Decision::Busy if !request.may_queue => level = AccessLevel::Attributes,
                Decision::ChangeRows(changes) => self.change_rows(&leader, changes).await?,
                Decision::Wait(wait) if leader.get_time() < deadline => leader.wait_for_signal(wait, deadline).await?,
                _ => {
                    let blocking_epoch = leader.get_machine().get_row(file.inode).map(|row| row.epoch);
                    return Ok((Acquisition::Queued { blocking_epoch, term: leader.term }, Vec::new()));
                }
            }
        };
        let (inode, grant) = (file.inode, create_grant(&leader, holder, request, level, file, row));
        drop(reader);
        if row.is_some() {
            let leases = self.store.reads.recall_key(shard, get_inode_key(inode).lease, request.lease_holder);
            try_join(leases, leader.wait_for_watchers(inode, Some(holder), Machine::list_page_recalls)).await?;
        }
        let values =
            session.filter(|_| inode == request.file.inode).map(|session| self.lease_file(shard, user, inode, session));
        Ok((Acquisition::Granted(Box::new(grant)), values.unwrap_or_default()))
    }

    fn view_file(&self, view: &mut ReadView, user: &User, request: &Acquire) -> Result<FileView, Failure<Interrupt>> {
        let (Acquire { file: reference, mask, is_open, level, .. }, site) = (*request, self.store.site);
        if is_directory_inode(reference.inode) {
            return Err(Error::IsDirectory.into());
        }
        let handle = Handle::from_reference(site, reference);
        let mut file = match handle.load_file(view) {
            Err(Failure::Error(Error::StaleInode)) if is_open => {
                return Ok(FileView {
                    inode: reference.inode,
                    visible: None,
                    tip: BranchTip::Base { is_overwritten: false },
                });
            }
            file => file?,
        };
        view.wait_for_changes(get_file_lock(file.inode))?;
        if is_open {
            let mask = if level >= AccessLevel::Write { AccessMask::WRITE } else { mask };
            user.check_handle_access(reference.inode, file.get_ownership(), mask)?;
        } else if file.inode != reference.inode || file.get_link_count() == 0 {
            return Err(Error::StaleInode.into());
        } else {
            let mask = if level >= AccessLevel::Write { AccessMask(mask.0 | AccessMask::WRITE.0) } else { mask };
            user.check_open(file.get_ownership(), file.record.kind, mask)?;
        }
        if file.record.kind != FileKind::Regular {
            return Err(Error::InvalidArgument.into());
        }
        let (mut visible, home) = (file.to_open_file(false), self.state.shards.get_home_shard(file.inode));
        if level >= AccessLevel::Write && request.epoch.is_none() && !user.is_administrator {
            self.state.check_writer(home, file.record.get_fileset(), site)?;
            visible.unchecked_size = self.find_unchecked_size(home, &file);
        }
        let tip = match reference.base.filter(|&base| base != visible.content.version) {
            None => BranchTip::Visible,
            Some(base) => match file.find_successor(base, &Lineage::load(file.inode, site, view)?, view)? {
                None if file.record.get_version(base).is_some() => BranchTip::Base { is_overwritten: false },
                None if !file.record.is_deleted()
                    && self.state.follows_other_sites(home, file.record.get_fileset(), site, reference.opened_at) =>
                {
                    BranchTip::Visible
                }
                None => BranchTip::Base { is_overwritten: true },
                Some((_, content)) if content.version == visible.content.version => BranchTip::Visible,
                Some((attributes, content)) => BranchTip::Concurrent(Box::new(OpenFile {
                    attributes,
                    content,
                    is_created: false,
                    unchecked_size: None,
                })),
            },
        };
        Ok(FileView { inode: file.inode, visible: Some(visible), tip })
    }

    pub(super) async fn change_rows(&self, leader: &FileLeader, changes: Vec<RowChange>) -> Result<(), StoreError> {
        let results = stream::iter(changes).map(async |change| {
            let result = Box::pin(self.change_delegation(leader.shard, change, || leader.check_active().is_ok())).await;
            leader.handle_event(Event::RowChangeEnded(change.inode));
            result
        });
        results.buffer_unordered(MAX_CONCURRENT_ROW_CHANGES).fold(Ok(()), async |all, result| all.and(result)).await
    }
}

fn create_candidate(holder: HolderId, request: &Acquire, file: &FileView) -> Candidate {
    let base = request.file.base.or(file.visible.as_ref().map(|visible| visible.content.version));
    let (Acquire { ticket, lock_holder, .. }, may_map) = (*request, request.level == AccessLevel::Map);
    Candidate {
        holder,
        file: FileReference { base, ..request.file },
        ticket,
        may_map,
        may_grant_locks: may_map,
        has_reader: request.has_reader,
        lock_holder,
    }
}

/// Also starts the watch.
fn create_grant(
    leader: &FileLeader,
    holder: HolderId,
    request: &Acquire,
    level: AccessLevel,
    FileView { inode, visible, tip }: FileView,
    row: Option<DelegationRow>,
) -> FileGrant {
    let (buffer, has_pages) = (request.file.buffer, level >= AccessLevel::Read);
    let watch = WatchRequest { inode, holder, buffer, ticket: request.ticket, has_pages };
    leader.handle_event(Event::Watch(watch));
    if request.has_reader || matches!(level, AccessLevel::Read | AccessLevel::Map) {
        leader.handle_event(Event::ReaderFound(watch));
    }
    leader.handle_event(Event::ContentSent(inode, Some(holder)));
    let (sequence, machine) = (leader.allocate_sequence(), leader.get_machine());
    FileGrant {
        level,
        sequence,
        session: machine.get_session(holder),
        delegation: row.map(|row| Delegation { epoch: row.epoch, may_grant_locks: row.may_grant_locks }),
        visible,
        tip,
    }
}
