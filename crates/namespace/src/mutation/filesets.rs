//! The calls that create a fileset and change its policy, and what filesets require of all other calls.
//!
//! An administrator is exempt from quotas and from the writer, as are the calls that a node makes by itself. The recovery after
//! the loss of a site must be able to restore every file.

use std::collections::BTreeMap;
use std::time::Duration;

use pandofs_crdt::{Call, Change, FileChange, FileKind, Location, Plan, Timestamp};
use pandofs_protocol::{
    Attributes, Error, FilesetCall, FilesetId, FilesetUsage, MAX_POLICY_SETTING_COUNT, NameHash, Policy, PolicySetting,
    Redirect, Reply, Usage, Writer,
};
use pandofs_store::LockMode;
use pandofs_transport::ShardId;

use super::{CallResult, Mutation};
use crate::application::NodeState;
use crate::filesets::budget::{Budget, Verdict, list_limited_uids};
use crate::filesets::counters::{Charge, Charges};
use crate::filesets::policies::{create_policy_operation, create_policy_write};
use crate::locks::{get_policy_lock, get_usage_lock};
use crate::rows::{RowKey, decode_stored, ranges};
use crate::service::Failure;
use crate::stream::{Annotations, encode_operation};

/// What one call needs to know of the usage, across its runs.
#[derive(Default)]
pub(super) struct QuotaState {
    /// The monotonic time at which the call has first needed a measurement.
    pub waiting_since: Option<Duration>,
    /// Set if the last run can continue only after a measurement of this fileset.
    pub required_measurement: Option<FilesetId>,
    /// What the run has been admitted to add. One call can change several files.
    pub changes: BTreeMap<FilesetId, FilesetUsage>,
    /// The [`may_exceed_quota`](pandofs_protocol::NewVersion::may_exceed_quota) of the version that the run is checking.
    pub is_exempt: bool,
    /// Whether the call commits edits that a client has accepted.
    pub is_commit: bool,
    /// Set once the call has exceeded the share of its event loop. Such calls run one after another.
    pub needs_usage_locks: bool,
    /// The usage of a replaced file whose other links the caller replaces next.
    pub credit: Option<Charge>,
}

impl Mutation<'_, '_> {
    pub(super) fn run_fileset_call(&mut self, call: &FilesetCall) -> CallResult<Reply> {
        match call {
            FilesetCall::Create { parent, name, mode } => {
                self.create_fileset(Location::new(*parent, name.clone()), *mode).map(Reply::Attributes)
            }
            FilesetCall::SetPolicy { fileset, settings, expected_writer } => {
                let is_internal = |setting: &_| matches!(setting, PolicySetting::PreviousWriter(_));
                let settings = Some(settings.clone()).filter(|settings| !settings.iter().any(is_internal));
                self.set_policy(*fileset, *expected_writer, None, |_| settings).map(Reply::Policy)
            }
            &FilesetCall::StartHandover { fileset, site } => {
                let list_settings = |policy: &Policy| {
                    let previous = policy.find_previous_writer().unwrap_or(policy.writer);
                    Some(vec![PolicySetting::Writer(Writer::HandoverTo(site)), PolicySetting::PreviousWriter(previous)])
                };
                let policy = self.set_policy(fileset, None, None, list_settings)?;
                self.service.renew_handover(fileset);
                Ok(Reply::Policy(policy))
            }
            &FilesetCall::CancelHandover { fileset, started_at } => {
                let list_settings = |policy: &Policy| Some(vec![PolicySetting::Writer(policy.find_previous_writer()?)]);
                // A rollback supersedes only its handover, and no change that another site has made since.
                self.set_policy(fileset, Some(started_at), Some(started_at), list_settings).map(Reply::Policy)
            }
            _ => unreachable!("{call:?} is not a mutation"),
        }
    }

    /// A fileset is outside the policy of the one around it, so only root may create one where that restricts anything.
    fn create_fileset(&mut self, location: Location, mode: u16) -> CallResult<Attributes> {
        let slot = self.look_up_slot(&location)?;
        slot.check_insertable(self.user)?;
        let policy = self.state.find_policy(self.shard, slot.fileset);
        if !self.user.is_root() && policy.is_some_and(|policy| policy.has_restrictions()) {
            return Err(Error::NotPermitted.into());
        }
        let ownership = self.user.create_ownership(slot.directory, FileKind::Directory, mode);
        self.insert_directory_or_fileset(location, ownership, Vec::new(), true)
    }

    /// `list_settings` gets the current policy, and returns `None` if the call is invalid. With `predecessor`, the settings
    /// are ordered directly after that timestamp.
    fn set_policy(
        &mut self,
        fileset: FilesetId,
        expected_writer: Option<Timestamp>,
        predecessor: Option<Timestamp>,
        list_settings: impl FnOnce(&Policy) -> Option<Vec<PolicySetting>>,
    ) -> CallResult<Policy> {
        if !self.user.is_root() {
            return Err(Error::NotPermitted.into());
        }
        let shards = Vec::from_iter(self.service.store.router.layout.list_shards());
        let lock = |&shard| self.transaction.lock(shard, get_policy_lock(fileset), LockMode::Exclusive);
        let locks = shards.iter().map(lock).fold(Ok(()), Result::and);
        let header = self.lock_home_header(fileset.0, LockMode::Shared)?;
        if !header.is_visible() || header.get_fileset() != fileset {
            return Err(Error::StaleInode.into());
        }
        locks?;
        let mut policy =
            self.state.find_policy(self.shard, fileset).map_or(Policy::new(fileset), |each| (*each).clone());
        if expected_writer.is_some() && expected_writer != policy.writer_changed_at {
            return Err(Error::WriterChanged.into());
        }
        let is_valid = |setting: &PolicySetting| match *setting {
            PolicySetting::Writer(Writer::Site(site) | Writer::HandoverTo(site)) => {
                fileset != FilesetId::ROOT && site.to_index() < self.state.site_names.len()
            }
            _ => true,
        };
        let settings =
            list_settings(&policy).filter(|list| list.len() <= MAX_POLICY_SETTING_COUNT && list.iter().all(is_valid));
        let mut stamp = self.state.create_stamp(self.transaction.get_timestamp());
        stamp.timestamp = predecessor.unwrap_or(stamp.timestamp);
        for setting in settings.ok_or(Error::InvalidArgument)? {
            stamp.timestamp.sequence += 1;
            policy.apply_setting(stamp.timestamp, setting);
            let operation = create_policy_operation(stamp, fileset, setting);
            let payload = encode_operation(&operation, &Annotations::default(), false);
            for &shard in &shards {
                self.transaction.write(shard, create_policy_write(fileset, (stamp.timestamp, setting)));
                self.transaction.publish(shard, payload.clone(), None);
            }
        }
        Ok(policy)
    }

    /// The fileset of the entries of `location.parent`.
    pub(super) fn lock_parent_fileset(&mut self, location: &Location) -> CallResult<FilesetId> {
        Ok(self.lock_partition(location.parent, NameHash::compute(&location.name))?.header.get_fileset())
    }

    /// Puts the files that `plan` creates into the filesets of their parents, and checks it against the policies.
    pub(super) fn apply_filesets(&mut self, call: &Call, plan: &mut Plan) -> CallResult<()> {
        for index in 0..plan.operations.len() {
            if let Change::File(FileChange::Create { location, .. }) = &plan.operations[index].change
                && let Some(fileset) = self.lock_parent_fileset(location)?.to_stored()
            {
                plan.assign_fileset(plan.operations[index].inode, fileset);
            }
        }
        for index in 0..self.headers.len() {
            self.check_writer(self.headers[index].header.get_fileset())?;
        }
        plan.files.iter().try_for_each(|update| self.check_writer(update.after.get_fileset()))?;
        let has_policy = |fileset| self.state.find_policy(self.shard, fileset).is_some();
        if matches!(call, Call::CreateFile { .. } | Call::SetFileAttributes { .. })
            && plan.files.iter().any(|update| has_policy(update.after.get_fileset()))
        {
            let mut charges = Charges::default();
            plan.files.iter().for_each(|update| charges.add_update(update));
            self.check_quotas(charges.list_charges())?;
        }
        Ok(())
    }

    /// Fails unless this site may change `fileset`, which then holds until the transaction ends.
    pub(super) fn check_writer(&mut self, fileset: FilesetId) -> CallResult<()> {
        if fileset == FilesetId::ROOT || self.user.is_administrator {
            return Ok(());
        }
        self.transaction.lock(self.shard, get_policy_lock(fileset), LockMode::Shared)?;
        let check = if self.quota.is_commit { NodeState::check_committer } else { NodeState::check_writer };
        Ok(check(self.state, self.shard, fileset, self.service.store.site)?)
    }

    /// A directory is not counted, but it is refused where a further file would be.
    pub(super) fn check_directory_quota(&mut self, fileset: FilesetId, uid: u32) -> CallResult<()> {
        self.check_quotas([Charge { fileset, uid, usage: Usage::from_file_size(0) }])
    }

    /// Checks that a file of `uid` can change its size from `old_size` to `new_size`.
    pub(super) fn check_size_quota(
        &mut self,
        fileset: FilesetId,
        uid: u32,
        old_size: u64,
        new_size: u64,
    ) -> CallResult<()> {
        let usage = Usage { bytes: i128::from(new_size) - i128::from(old_size), file_count: 0 };
        self.check_quotas([Charge { fileset, uid, usage }])
    }

    /// `charges` are in one fileset. They count for the later checks of this run, unless they are refused.
    fn check_quotas(&mut self, charges: impl IntoIterator<Item = Charge>) -> CallResult<()> {
        let mut charges = charges.into_iter().peekable();
        let policy = charges.peek().and_then(|charge| self.state.find_policy(self.shard, charge.fileset));
        let Some(policy) = policy.filter(|_| !self.user.is_administrator && !self.quota.is_exempt) else {
            return Ok(());
        };
        let (mut change, mut sum) =
            (FilesetUsage::default(), self.quota.changes.get(&policy.fileset).cloned().unwrap_or_default());
        for Charge { uid, usage, .. } in charges {
            change.add_usage(uid, usage);
            sum.add_usage(uid, usage);
        }
        let now = self.service.store.router.runtime.get_monotonic_time();
        let verdict = match list_limited_uids(&policy, &change).next() {
            None => Verdict::Admitted,
            Some(_) => self.admit_growth(&policy, &change, &sum, now)?,
        };
        match verdict {
            Verdict::Admitted => {
                self.quota.changes.insert(policy.fileset, sum);
                Ok(())
            }
            Verdict::Refused => Err(Error::QuotaExceeded.into()),
            // A redirect records no reply, so the request can run again.
            Verdict::NeedsMeasurement => {
                self.quota.waiting_since.get_or_insert(now);
                self.quota.required_measurement = Some(policy.fileset);
                Err(Failure::Redirect(Redirect::Topology))
            }
        }
    }

    /// `sum` is all that the run adds, including `change`.
    fn admit_growth(
        &mut self,
        policy: &Policy,
        change: &FilesetUsage,
        sum: &FilesetUsage,
        now: Duration,
    ) -> CallResult<Verdict> {
        let mut budgets = self.state.budgets.borrow_mut();
        let Some(budget) = budgets.get_mut(&policy.fileset) else { return Ok(Verdict::NeedsMeasurement) };
        // The edits of a commit are saved in any case, so it waits for no other call.
        if self.quota.is_commit {
            return Ok(budget.admit_change(policy, sum, self.quota.waiting_since, now));
        } else if !self.quota.needs_usage_locks {
            let verdict = budget.admit_change(policy, change, None, now);
            if verdict == Verdict::Admitted || self.quota.waiting_since.is_none() && !budget.is_recent(now) {
                return Ok(verdict);
            }
        }
        self.quota.needs_usage_locks = true;
        let verdict = Budget::new(now, self.lock_usage(policy.fileset)?, 1).admit_change(policy, sum, Some(now), now);
        if verdict == Verdict::Admitted {
            budget.record_admission(change);
        }
        Ok(verdict)
    }

    /// The usage of `fileset` without [`QuotaState::credit`]. It includes each call that has held these locks before.
    fn lock_usage(&mut self, fileset: FilesetId) -> CallResult<FilesetUsage> {
        let (prefix, lock) = (ranges::get_usage_range(Some(fileset)).start, get_usage_lock(fileset));
        // The calls queue on one shard. Otherwise they would restart each other for the locks of the others.
        self.transaction.lock(ShardId(1), lock, LockMode::Exclusive)?;
        let shards = self.service.store.router.layout.list_shards().skip(1);
        let results =
            Vec::from_iter(shards.map(|shard| self.transaction.scan(shard, lock, LockMode::Exclusive, &prefix)));
        let mut usage = FilesetUsage::default();
        for rows in results {
            for (key, value) in rows? {
                let Some(RowKey::Usage { uid, .. }) = RowKey::decode(&key) else { continue };
                usage.add_usage(uid, decode_stored(&value));
            }
        }
        self.quota.credit.iter().for_each(|credit| usage.add_usage(credit.uid, -credit.usage));
        Ok(usage)
    }
}
