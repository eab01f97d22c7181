//! [`CommitFiles`]: new versions under delegations, and the return of those.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use pandofs_crdt::{Call, EntryChange, Inode, NameGroup, Plan, View};
use pandofs_protocol::limits::{MAX_GROUP_COMMIT_COUNT, MAX_GROUP_COUNT};
use pandofs_protocol::{
    Attributes, CommitFiles, CommitResult, CommitTarget, Disposition, Error, FileCommit, NewVersion, Refusal,
    TimeUpdate, VersionId,
};
use pandofs_runtime::codec::encode_inline;
use pandofs_runtime::probe;

use super::content::{CheckedCommit, validate_manifest};
use super::{CallResult, ComputedQuery, Mutation};
use crate::delegation::{CommitFacts, CommitQuery, DelegationRow, PlannedVersion};
use crate::file_locks::{FileLocks, validate_locks};
use crate::locks::get_file_lock;
use crate::permissions::resolve_time;
use crate::revival::Handle;
use crate::rows::decode_stored;
use crate::service::Failure;

pub(crate) fn validate_commits(CommitFiles { files, .. }: &CommitFiles) -> Result<(), Error> {
    let is_valid = |commit: &FileCommit| {
        commit.version.as_ref().is_none_or(|version| {
            let is_target_valid = version.target == CommitTarget::File || files.len() == 1;
            is_target_valid && commit.file.base.is_some() && version.credentials.groups.len() <= MAX_GROUP_COUNT
        })
    };
    if !(1..=MAX_GROUP_COMMIT_COUNT).contains(&files.len()) || !files.iter().all(is_valid) {
        return Err(Error::InvalidArgument);
    }
    files.iter().filter_map(|commit| commit.locks.as_ref()).try_for_each(|(_, locks)| validate_locks(locks))
}

/// Whether `commits` only return delegations and truncate files to zero with
/// [`NewVersion::may_use_reserve`].
pub(super) fn stores_no_data(commits: &CommitFiles) -> bool {
    let is_empty = |version: &NewVersion| {
        version.may_use_reserve && validate_manifest(&version.content.manifest).is_ok_and(|content| content.size == 0)
    };
    commits.files.iter().filter_map(|file| file.version.as_deref()).all(is_empty)
}

/// A version, and the [file](pandofs_protocol::FileReference) whose `base` it replaces.
pub(super) struct Commit {
    pub inode: Inode,
    pub opened_at: u64,
    pub base: VersionId,
    pub version: NewVersion,
    /// See [`CommitFacts::has_other_reader`].
    pub has_other_reader: bool,
}

/// A delegation whose epoch a commit has named.
struct HeldDelegation {
    /// The inode in which the buffer continues.
    inode: Inode,
    /// Differs from `inode` if the row has not yet followed the buffer to a conflict copy.
    row_inode: Inode,
    row: DelegationRow,
    facts: CommitFacts,
    /// The rows with the locks of the file after the commit, if it stores locks or grants the next waiter.
    locks: Vec<FileLocks>,
}

/// A file of a call that can take effect.
struct CheckedFile {
    delegation: Option<HeldDelegation>,
    version: Option<(Commit, CheckedCommit)>,
}

impl Mutation<'_, '_> {
    pub(super) fn commit_files(&mut self, CommitFiles { ticket, files }: &CommitFiles) -> CallResult<CommitResult> {
        self.quota.is_commit = true;
        let may_exceed_quota = |file: &FileCommit| file.version.as_ref().is_some_and(|each| each.may_exceed_quota);
        if files[0].version.as_ref().is_some_and(|version| version.target != CommitTarget::File) {
            self.quota.is_exempt = may_exceed_quota(&files[0]);
            return Ok(match to_refusal(self.commit_new_inode(&files[0], *ticket))? {
                Ok(None) => CommitResult::Refused(Vec::new()),
                Ok(attributes) => CommitResult::Committed(vec![attributes]),
                Err(refusal) => CommitResult::Refused(vec![(0, refusal)]),
            });
        }
        let (mut checked_files, mut refusals, mut interruption) = (Vec::<CheckedFile>::new(), Vec::new(), Ok(()));
        self.copy_inodes.resize(files.len(), None);
        for (index, file) in files.iter().enumerate() {
            *self.new_inode = self.copy_inodes[index];
            self.quota.is_exempt = may_exceed_quota(file);
            let result = to_refusal(self.check_file(file));
            self.copy_inodes[index] = self.new_inode.take();
            let get_inode = |checked: &CheckedFile| checked.delegation.as_ref().map(|delegation| delegation.inode);
            match result {
                // A transaction does not read its own writes, so it can change a file only once.
                Ok(Ok(checked))
                    if get_inode(&checked).is_some()
                        && checked_files.iter().any(|other| get_inode(other) == get_inode(&checked)) =>
                {
                    refusals.push((index, Refusal::Fenced));
                }
                Ok(Ok(checked)) => checked_files.push(checked),
                Ok(Err(refusal)) => refusals.push((index, refusal)),
                Err(failure) => interruption = Err(failure),
            }
        }
        interruption?;
        if !refusals.is_empty() {
            return Ok(CommitResult::Refused(refusals));
        }
        let versions = Vec::from_iter(checked_files.iter().filter_map(|checked| checked.version.as_ref()));
        let Some(plans) = self.apply_versions(&versions)? else { return Ok(CommitResult::Refused(Vec::new())) };
        let mut plans = plans.into_iter();
        let results = files.iter().zip(checked_files).map(|(file, CheckedFile { delegation, version })| {
            let starts_segment = version.as_ref().is_some_and(|(_, checked)| checked.lineage_write.is_some());
            let attributes = version.map(|(commit, checked)| {
                let (timestamp, holder) = (self.transaction.get_timestamp(), self.user.holder);
                let planned = PlannedVersion {
                    shard: self.shard,
                    timestamp,
                    inode: checked.inode,
                    holder,
                    epoch: file.epoch,
                    base: commit.base,
                };
                probe!("namespace.version_planned" with planned);
                self.finish_commit(checked, plans.next().expect("each version has a plan"))
            });
            let new_base = attributes.and_then(|attributes| attributes.version).filter(|_| starts_segment);
            delegation.into_iter().for_each(|delegation| self.apply_disposition(file, *ticket, delegation, new_base));
            attributes
        });
        Ok(CommitResult::Committed(results.collect()))
    }

    /// Returns `None` if it has only pinned some of the files.
    fn apply_versions(&mut self, versions: &[&(Commit, CheckedCommit)]) -> CallResult<Option<Vec<Plan>>> {
        // Planning can fail, so all of it precedes the first write.
        let plans = Vec::from_iter(versions.iter().map(|(_, checked)| self.plan_commit(checked)));
        let plans = plans.into_iter().collect::<Result<Vec<_>, _>>()?;
        let with_entries =
            versions.iter().zip(&plans).filter(|(_, plan)| versions.len() > 1 && !plan.entries.is_empty());
        let pins = self.plan_disjoint_pins(with_entries.map(|((_, checked), _)| checked.inode))?;
        let applied: Vec<_> = match pins.is_empty() {
            true => plans.iter().zip(versions).map(|(plan, (commit, _))| (plan, commit.version.is_rewrite)).collect(),
            false => pins.iter().map(|plan| (plan, false)).collect(),
        };
        let results = applied.into_iter().map(|(plan, is_rewrite)| {
            self.apply_commit_plan(plan, is_rewrite)?;
            self.record_kept_copies(plan)
        });
        results.fold(Ok(()), Result::and)?;
        Ok(pins.is_empty().then_some(plans))
    }

    /// Plans the pins of the revived files and conflict copies among `inodes`. A pin also changes other records and names,
    /// which the plan of another file would overwrite. So the pins take effect before the group, and each transaction has
    /// only those that change different rows.
    fn plan_disjoint_pins(&mut self, inodes: impl Iterator<Item = Inode>) -> CallResult<Vec<Plan>> {
        let (mut pins, mut changed_records, mut changed_groups) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for inode in inodes {
            let plan = self.create_plan(&Call::PinFile { inode })?;
            let records = BTreeSet::from_iter(plan.operations.iter().map(|operation| operation.inode));
            let mut groups = BTreeSet::new();
            for EntryChange { location, .. } in &plan.entries {
                let parent =
                    self.read_parent_union(location)?.map_or(location.parent, |union| union.get_representative());
                groups.insert(NameGroup { parent, ..location.get_group() });
            }
            if !records.is_empty() && records.is_disjoint(&changed_records) && groups.is_disjoint(&changed_groups) {
                changed_records.extend(records);
                changed_groups.extend(groups);
                pins.push(plan);
            }
        }
        Ok(pins)
    }

    fn check_file(&mut self, file: &FileCommit) -> CallResult<Result<CheckedFile, Refusal>> {
        let delegation = self.check_delegation(file)?;
        let version = match (&file.version, &delegation) {
            (None, None) if file.locks.is_none() => None,
            (_, None) => return Ok(Err(Refusal::Fenced)),
            (None, Some(_)) => None,
            (Some(version), Some(delegation)) => {
                let commit = self.create_commit(file, delegation.facts)?;
                match self.check_commit(&commit, &self.user.create_writer(&version.credentials, commit.inode))? {
                    ControlFlow::Continue(checked) => Some((commit, checked)),
                    ControlFlow::Break(refusal) => return Ok(Err(refusal)),
                }
            }
        };
        Ok(Ok(CheckedFile { delegation, version }))
    }

    /// Returns `None` if the epoch of `file` has ended.
    fn check_delegation(&mut self, file: &FileCommit) -> CallResult<Option<HeldDelegation>> {
        let (handle, home) = (
            Handle::from_reference(self.service.store.site, file.file),
            self.state.shards.get_home_shard(file.file.inode),
        );
        let named_row = self.load_delegation(handle.inode);
        let inode = handle.find_inode(&mut (&mut *self.transaction, home))?;
        let holder = self.user.holder;
        let is_held = |row: &DelegationRow| (Some(row.holder), row.epoch) == (holder, file.epoch);
        let (inode, row_inode, row) = match (self.load_delegation(inode)?, named_row?) {
            (Some(row), _) if is_held(&row) => (inode, inode, row),
            (None, Some(row)) if is_held(&row) => (inode, handle.inode, row),
            (Some(_), Some(row)) if is_held(&row) && file.version.is_none() && file.locks.is_none() => {
                (handle.inode, handle.inode, row)
            }
            _ => return Ok(None),
        };
        let query = CommitQuery { inode, lock_holder: file.locks.as_ref().map(|(holder, _)| *holder) };
        let facts: CommitFacts = match home == self.shard {
            true => self.state.answer_commit_query(query),
            false => {
                let request = encode_inline(&ComputedQuery::Commit(query));
                decode_stored(&self.transaction.compute_value(home, get_file_lock(inode), &request)?)
            }
        };
        let source = &mut (&mut *self.transaction, home);
        let locks = match &file.locks {
            Some(_) if !row.may_grant_locks => return Err(Error::InvalidArgument.into()),
            Some((holder, locks)) => {
                let mut rows = FileLocks::load_for_handle(handle, Some(*holder), source)?;
                // The locks of a conflict copy can be older than the move of the delegation to it.
                if rows.iter().any(|row| row.find_conflict(Some(*holder), locks, |_| false).is_some()) {
                    return Err(Error::LocksLost.into());
                }
                rows.iter_mut().try_for_each(|row| row.replace_locks(*holder, locks, |_| false))?;
                rows
            }
            None if facts.successor.is_some() => vec![FileLocks::load(inode, source)?],
            None => Vec::new(),
        };
        Ok(Some(HeldDelegation { inode, row_inode, row, facts, locks }))
    }

    /// If another holder can have read the base after the last edit, the times are those of the commit. So an output that was
    /// built from the base is older than the new version.
    fn create_commit(&self, file: &FileCommit, facts: CommitFacts) -> Result<Commit, Error> {
        let (mut version, base) = file.version.as_deref().cloned().zip(file.file.base).expect("a version has a base");
        if facts.has_other_reader {
            let raise_time = |time| resolve_time(time, self.now).map(|time| TimeUpdate::At(time.max(self.now)));
            version.ctime = raise_time(version.ctime)?;
            if !version.is_mtime_explicit {
                version.content.mtime = raise_time(version.content.mtime)?;
            }
        }
        Ok(Commit {
            inode: file.file.inode,
            opened_at: file.file.opened_at,
            base,
            version,
            has_other_reader: facts.has_other_reader,
        })
    }

    /// Serves the targets other than [`CommitTarget::File`]. Returns no attributes if it has only recreated an ancestor.
    fn commit_new_inode(&mut self, file: &FileCommit, ticket: u64) -> CallResult<Result<Option<Attributes>, Refusal>> {
        let (outcome, delegation) = match file.version.as_ref().map(|version| &version.target) {
            Some(CommitTarget::Revival(purged)) => {
                let Some(delegation) = self.check_delegation(file)? else { return Ok(Err(Refusal::Fenced)) };
                let commit = self.create_commit(file, delegation.facts)?;
                (self.revive_file(&commit, purged.as_ref())?, Some(delegation))
            }
            _ => (self.create_conflict_copy(&self.create_commit(file, CommitFacts::default())?)?, None),
        };
        let Some(Ok(attributes)) = outcome else { return Ok(outcome.transpose()) };
        if let Some(mut delegation) = delegation {
            let deleted = std::mem::replace(&mut delegation.inode, attributes.inode);
            delegation.locks.iter_mut().filter(|row| row.inode == deleted).for_each(|row| row.inode = attributes.inode);
            // The waiters queue again for the new inode.
            delegation.facts.successor = None;
            self.apply_disposition(file, ticket, delegation, attributes.version);
        }
        Ok(Ok(Some(attributes)))
    }

    /// `new_base` is set if the holder can have left the branch of [`DelegationRow::base`].
    fn apply_disposition(
        &mut self,
        file: &FileCommit,
        ticket: u64,
        delegation: HeldDelegation,
        new_base: Option<VersionId>,
    ) {
        let HeldDelegation { inode, row_inode, row: stored_row, facts, locks } = delegation;
        let row = DelegationRow { base: new_base.or(stored_row.base), ..stored_row };
        let next_row = match file.disposition {
            Disposition::Keep if row_inode == inode => Some(row),
            Disposition::Keep => Some(DelegationRow { idle_ticket: 0, ..row }),
            Disposition::Idle => Some(DelegationRow { idle_ticket: ticket, ..row }),
            Disposition::Return => facts.successor.map(|candidate| self.create_delegation(candidate, &locks[0])),
        };
        probe!("namespace.delegation_handed_over" if next_row.is_some_and(|next| next.epoch != row.epoch));
        if row_inode != inode {
            self.write_delegation(row_inode, None);
        }
        if row_inode != inode || next_row != Some(stored_row) {
            self.write_delegation(inode, next_row);
        }
        for locks in locks.iter().filter(|_| file.locks.is_some()) {
            self.transaction.write(self.state.shards.get_home_shard(inode), locks.create_write());
        }
    }
}

/// Makes an error the refusal of one file.
fn to_refusal<T>(result: CallResult<Result<T, Refusal>>) -> CallResult<Result<T, Refusal>> {
    match result {
        Err(Failure::Error(error)) => Ok(Err(Refusal::Failed(error))),
        result => result,
    }
}
