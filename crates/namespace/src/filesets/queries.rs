//! Reads the usage and the policies of filesets.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;
use pandofs_protocol::{
    Call, Credentials, Error, FilesetCall, FilesetId, Inode, Policy, Reply, Request, Response, UsageReport,
    is_directory_inode,
};
use pandofs_store::{Interrupt, ReadView, StoreError};
use pandofs_transport::{Service, ShardId};

use super::budget::Budget;
use crate::file::File;
use crate::locks::{get_header_lock, get_policy_lock};
use crate::name_counts::needs_recount;
use crate::permissions::User;
use crate::rows::{Header, RowKey, decode_stored, ranges};
use crate::service::{Failure, NamespaceService};

const SHARD_TIMEOUT: Duration = Duration::from_secs(3);

fn get_counted_size(file: &File) -> u64 {
    if file.record.is_deleted() { 0 } else { file.get_version().content.size }
}

impl NamespaceService {
    pub async fn serve_fileset_query(
        &self,
        shard: ShardId,
        user: &User,
        call: &FilesetCall,
    ) -> Result<Reply, Failure<StoreError>> {
        match *call {
            FilesetCall::GetPolicy { inode } => {
                let policy = self.store.reads.read(shard, |view| self.read_policy(view, shard, inode)).await?;
                Ok(Reply::Policy(policy.ok_or(Error::StaleInode)?))
            }
            FilesetCall::ReadUsage { fileset: None, .. } if !user.is_root() => Err(Error::NotPermitted.into()),
            FilesetCall::ReadUsage { fileset, .. } => Ok(Reply::Usage(self.read_shard_usage(shard, fileset).await?)),
            FilesetCall::GetSizeLimit { .. } if user.is_administrator => Ok(Reply::SizeLimit(u64::MAX)),
            FilesetCall::GetSizeLimit { inode } => Ok(Reply::SizeLimit(self.measure_size_limit(shard, inode).await?)),
            FilesetCall::RenewHandover { .. } | FilesetCall::RecallDelegations { .. } if !user.is_root() => {
                Err(Error::NotPermitted.into())
            }
            FilesetCall::RenewHandover { fileset } => {
                self.store
                    .reads
                    .read(shard, |_| Ok(self.state.find_policy(shard, fileset)))
                    .await?
                    .ok_or(Error::StaleInode)?;
                self.renew_handover(fileset);
                Ok(Reply::Done)
            }
            FilesetCall::RecallDelegations { fileset, .. } => {
                Ok(Reply::Inodes(self.recall_fileset(shard, fileset).await?))
            }
            FilesetCall::Create { .. }
            | FilesetCall::SetPolicy { .. }
            | FilesetCall::StartHandover { .. }
            | FilesetCall::CancelHandover { .. } => unreachable!("{call:?} is a mutation"),
        }
    }

    fn read_policy(&self, view: &mut ReadView, shard: ShardId, inode: Inode) -> Result<Option<Policy>, Interrupt> {
        let fileset = if is_directory_inode(inode) {
            let value = view.get(get_header_lock(inode), &RowKey::Header(inode).encode())?;
            Some(Header::decode(inode, value.as_deref())).filter(Header::is_known).map(|header| header.get_fileset())
        } else {
            File::load(inode, view)?.map(|file| file.record.get_fileset())
        };
        let Some(fileset) = fileset else { return Ok(None) };
        view.wait_for_changes(get_policy_lock(fileset))?;
        Ok(Some(self.state.find_policy(shard, fileset).map_or(Policy::new(fileset), |policy| Policy::clone(&policy))))
    }

    /// The usage omits a file without a name, so the room limits its whole size.
    async fn measure_size_limit(&self, shard: ShardId, inode: Inode) -> Result<u64, Failure<StoreError>> {
        let file = self.store.reads.read(shard, |view| File::load(inode, view)).await?;
        file.iter()
            .try_for_each(|file| self.state.check_committer(shard, file.record.get_fileset(), self.store.site))?;
        let Some((file, policy)) =
            file.and_then(|file| self.find_byte_policy(shard, &file).map(|policy| (file, policy)))
        else {
            return Ok(u64::MAX);
        };
        self.measure_usage(policy.fileset, self.store.router.runtime.get_monotonic_time()).await?;
        let room = self.state.budgets.borrow()[&policy.fileset].get_byte_room(&policy, file.get_ownership().uid);
        Ok(get_counted_size(&file).saturating_add(room))
    }

    /// The value of [`OpenFile::unchecked_size`](pandofs_protocol::OpenFile::unchecked_size).
    pub fn find_unchecked_size(&self, shard: ShardId, file: &File) -> Option<u64> {
        let (policy, now) = (self.find_byte_policy(shard, file)?, self.store.router.runtime.get_monotonic_time());
        let get_share = |budget: &Budget| budget.get_byte_share(&policy, file.get_ownership().uid, now);
        let share = self.state.budgets.borrow().get(&policy.fileset).map_or(0, get_share);
        Some(get_counted_size(file).saturating_add(share))
    }

    /// The policy of the fileset of `file`, if that limits its size.
    fn find_byte_policy(&self, shard: ShardId, file: &File) -> Option<Rc<Policy>> {
        let policy = self.state.find_policy(shard, file.record.get_fileset())?;
        let is_limited =
            [None, Some(file.get_ownership().uid)].iter().any(|&uid| policy.get_quota(uid).bytes.is_some());
        is_limited.then_some(policy)
    }

    async fn read_shard_usage(&self, shard: ShardId, fileset: Option<FilesetId>) -> Result<UsageReport, StoreError> {
        let (mut rest, mut report) = (Some(ranges::get_usage_range(fileset)), UsageReport::default());
        let is_counting = |table| shard != ShardId::TOPOLOGY && needs_recount(&table);
        report.is_counting = self.state.find_table(shard).is_some_and(is_counting);
        while let Some(range) = rest {
            let page = self.scan_rows(shard, range).await?;
            for (key, value) in page.rows {
                let Some(RowKey::Usage { fileset, uid }) = RowKey::decode(&key) else { continue };
                report.filesets.entry(fileset).or_default().add_usage(uid, decode_stored(&value));
            }
            rest = page.rest;
        }
        for fileset in fileset.map_or_else(|| self.state.list_policy_filesets(shard), |fileset| vec![fileset]) {
            report.filesets.entry(fileset).or_default();
        }
        Ok(report)
    }

    /// Gives `fileset` a budget whose measurement has started at `since` or later. Concurrent callers share one.
    pub async fn measure_usage(&self, fileset: FilesetId, since: Duration) -> Result<(), StoreError> {
        let mutex = self.state.measurement_mutexes.borrow_mut().entry(fileset).or_default().clone();
        let (_guard, router) = (mutex.lock().await, &self.store.router);
        if self.state.budgets.borrow().get(&fileset).is_some_and(|budget| budget.is_measured_since(since)) {
            return Ok(());
        }
        let read_shard = async |shard| {
            let call = Call::Fileset(FilesetCall::ReadUsage { shard, fileset: Some(fileset) });
            let request = Request::new(Credentials::ROOT, None, call);
            match router.call_leader(self.store.site, shard, Service::Namespace, &request, SHARD_TIMEOUT).await {
                Ok(Response::Reply(Reply::Usage(report))) => Ok(report),
                _ => Err(StoreError::Aborted),
            }
        };
        let (started_at, mut sum) = (router.runtime.get_monotonic_time(), UsageReport::default());
        let reports = try_join_all(router.layout.list_shards().skip(1).map(read_shard)).await?;
        let shard_count = reports.len();
        reports.into_iter().for_each(|report| sum.add_report(report));
        let budget = Budget::new(started_at, sum.filesets.remove(&fileset).unwrap_or_default(), shard_count);
        self.state.budgets.borrow_mut().insert(fileset, budget);
        Ok(())
    }
}
