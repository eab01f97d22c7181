//! Replaces the content of a file by a manifest, under a delegation that lasts for one commit.

use pandofs_client::{Attributes, Error, Inode, NamespaceError, TimeUpdate, expect_reply};
use pandofs_protocol::{
    AccessLevel, AccessMask, Acquire, Acquisition, BranchTip, BufferId, Call, CommitFiles, CommitResult, CommitTarget,
    Credentials, Disposition, FileCommit, FileGrant, FilePoll, FileReference, FileReport, NewContent, NewVersion,
    Refusal, ShardMap, VersionId,
};

use crate::AdminClient;

/// Each overwrite has a buffer of its own, so its calls need no order.
const TICKET: u64 = 1;
/// A leader answers a queued acquisition after 600 ms, so these outlast the lease of a silent holder.
const MAX_ACQUISITION_COUNT: usize = 50;

impl AdminClient {
    /// Waits until the holder of the file has saved its edits. If `base` is still visible then, `content` replaces it.
    /// Returns the attributes of the new version, if there is one. Needs root.
    pub(crate) async fn overwrite_version(
        &self,
        inode: Inode,
        base: VersionId,
        content: Option<NewContent>,
    ) -> Result<Option<Attributes>, Error> {
        let buffer = BufferId(self.get_runtime().generate_random());
        let file = FileReference { inode, buffer, opened_at: u64::MAX, base: Some(base) };
        let result = self.commit_under_delegation(file, content).await;
        let (shard, reports) =
            (ShardMap::new(&self.get_router().layout).get_home_shard(inode), vec![FileReport::Unwatch { buffer }]);
        let poll =
            FilePoll { shard, ticket: TICKET, reports, received: None, session: None, description: String::new() };
        // The leader ends the watch of a silent holder in any case.
        let _ = self.send_call(Call::PollFiles(poll)).await;
        result
    }

    async fn commit_under_delegation(
        &self,
        file: FileReference,
        content: Option<NewContent>,
    ) -> Result<Option<Attributes>, Error> {
        let grant = self.acquire_delegation(file).await?;
        let epoch = grant.delegation.ok_or(Error::Contended)?.epoch;
        let send_commit = async |version| {
            let files = vec![FileCommit { file, epoch, version, disposition: Disposition::Return, locks: None }];
            expect_reply!(self.send_call(Call::CommitFiles(CommitFiles { ticket: TICKET, files })).await?, Commits)
        };
        let visible_version = grant.visible.map(|visible| visible.content.version);
        let is_base_visible = grant.tip == BranchTip::Visible && visible_version == file.base;
        let result = match send_commit(content.filter(|_| is_base_visible).map(create_version)).await {
            Ok(CommitResult::Committed(files)) => return Ok(files.into_iter().flatten().next()),
            Ok(CommitResult::Refused(refusals)) => match refusals.first() {
                Some((_, Refusal::Deleted(_))) => Ok(None),
                Some(&(_, Refusal::Failed(error))) => Err(Error::from(error)),
                Some((_, Refusal::Fenced)) | None => Err(Error::Contended),
            },
            Err(error) => Err(error),
        };
        if let Err(Error::Namespace(NamespaceError::OutdatedChunks { required })) = result {
            // The next round protects the chunks in that epoch.
            self.get_chunk_client().raise_epochs(required);
        }
        send_commit(None).await.and(result)
    }

    async fn acquire_delegation(&self, file: FileReference) -> Result<FileGrant, Error> {
        let request = Acquire {
            file,
            level: AccessLevel::Write,
            ticket: TICKET,
            mask: AccessMask::WRITE,
            is_open: true,
            may_queue: true,
            epoch: None,
            lease_holder: None,
            lock_holder: None,
        };
        for _ in 0..MAX_ACQUISITION_COUNT {
            if let Acquisition::Granted(grant) =
                expect_reply!(self.send_call(Call::Acquire(request)).await?, Acquisition)?
            {
                return Ok(*grant);
            }
        }
        Err(Error::Contended)
    }
}

fn create_version(content: NewContent) -> Box<NewVersion> {
    Box::new(NewVersion {
        credentials: Credentials::ROOT,
        content,
        target: CommitTarget::File,
        keeps_base: false,
        is_rewrite: false,
        has_only_stores: false,
        lock_holder: None,
        atime: None,
        ctime: TimeUpdate::Now,
        is_mtime_explicit: true,
    })
}
