//! Takes the delegation of a lost file, so that its writer saves its edits first.

use pandofs_client::{Error, Inode, expect_reply};
use pandofs_protocol::{
    AccessLevel, AccessMask, Acquire, Acquisition, BufferId, Call, CommitFiles, Disposition, Epoch, FileCommit,
    FilePoll, FileReference, FileReport, ShardMap,
};

use crate::AdminClient;

/// Each acquisition has a buffer of its own, so its calls need no order.
const TICKET: u64 = 1;
/// A leader answers a queued acquisition after 600 ms, so these outlast the lease of a silent holder.
const MAX_ACQUISITION_COUNT: usize = 50;

impl AdminClient {
    /// Runs `action` while this client has the delegation of `inode`. It serves no recall, so `action` must be short.
    pub(super) async fn run_with_delegation<T>(
        &self,
        inode: Inode,
        action: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let buffer = BufferId(self.get_runtime().generate_random());
        let file = FileReference { inode, buffer, opened_at: u64::MAX, base: None };
        let run_action = async {
            let (epoch, result) = (self.acquire_delegation(file).await?, action.await);
            let files = vec![FileCommit { file, epoch, version: None, disposition: Disposition::Return, locks: None }];
            // The leader ends the delegation and the watch of a silent holder in any case.
            self.send_call(Call::CommitFiles(CommitFiles { ticket: TICKET, files })).await.ok();
            result
        };
        let result = run_action.await;
        let (shard, reports) =
            (ShardMap::new(&self.get_router().layout).get_home_shard(inode), vec![FileReport::Unwatch { buffer }]);
        let poll =
            FilePoll { shard, ticket: TICKET, reports, received: None, session: None, description: String::new() };
        self.send_call(Call::PollFiles(poll)).await.ok();
        result
    }

    async fn acquire_delegation(&self, file: FileReference) -> Result<Epoch, Error> {
        let request = Acquire {
            file,
            level: AccessLevel::Write,
            ticket: TICKET,
            mask: AccessMask::WRITE,
            is_open: true,
            may_queue: true,
            has_reader: false,
            epoch: None,
            lease_holder: None,
            lock_holder: None,
        };
        for _ in 0..MAX_ACQUISITION_COUNT {
            if let Acquisition::Granted(grant) =
                expect_reply!(self.send_call(Call::Acquire(request)).await?, Acquisition)?
            {
                return Ok(grant.delegation.ok_or(Error::Contended)?.epoch);
            }
        }
        Err(Error::Contended)
    }
}
