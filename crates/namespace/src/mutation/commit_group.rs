//! Commits of several files that take effect together, because the edits of each depend on those of the others.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use pandofs_crdt::{Call, EntryChange, Inode, NameGroup, Plan, View};
use pandofs_protocol::limits::{MAX_GROUP_COMMIT_COUNT, MAX_GROUP_COUNT};
use pandofs_protocol::{Commit, Credentials, Error, GroupOutcome, Truncation};

use super::content::CheckedCommit;
use super::{CallResult, Mutation};
use crate::service::Failure;

pub(crate) fn validate_group(commits: &[(Credentials, Commit)]) -> Result<(), Error> {
    let is_valid = (1..=MAX_GROUP_COMMIT_COUNT).contains(&commits.len())
        && commits.iter().all(|(credentials, commit)| {
            credentials.groups.len() <= MAX_GROUP_COUNT
                && matches!(commit.truncation, Truncation::None | Truncation::Applied(_))
        });
    is_valid.then_some(()).ok_or(Error::InvalidArgument)
}

impl Mutation<'_, '_> {
    pub(super) fn commit_group(&mut self, commits: &[(Credentials, Commit)]) -> CallResult<GroupOutcome> {
        let (mut calls, mut refusals, mut interruption) = (Vec::<CheckedCommit>::new(), Vec::new(), Ok(()));
        self.copy_inodes.resize(commits.len(), None);
        for (index, (credentials, commit)) in commits.iter().enumerate() {
            *self.new_inode = self.copy_inodes[index];
            let result = self.check_commit(commit, &self.user.create_writer(credentials, commit.inode));
            self.copy_inodes[index] = self.new_inode.take();
            match result {
                // A transaction does not read its own writes, so it can change a file only once.
                Ok(ControlFlow::Continue(checked)) if calls.iter().any(|other| other.inode == checked.inode) => {
                    if commits[..index].iter().any(|(_, other)| other.inode == commit.inode) {
                        refusals.push((index, Err(Error::InvalidArgument)));
                    } else {
                        refusals.extend((0..=index).map(|index| (index, Err(Error::AlreadyRevived))));
                    }
                }
                Ok(ControlFlow::Continue(call)) => calls.push(call),
                Ok(ControlFlow::Break(outcome)) => refusals.push((index, Ok(outcome))),
                Err(Failure::Error(error)) => refusals.push((index, Err(error))),
                Err(failure) => interruption = Err(failure),
            }
        }
        interruption?;
        if !refusals.is_empty() {
            return Ok(GroupOutcome::Refused(refusals));
        }
        // Planning can fail, so all of it precedes the first write.
        let plans = Vec::from_iter(calls.iter().map(|checked| self.plan_commit(checked)));
        let plans = plans.into_iter().collect::<Result<Vec<_>, _>>()?;
        let with_entries = calls.iter().zip(&plans).filter(|(_, plan)| !plan.entries.is_empty());
        let pins = self.plan_disjoint_pins(with_entries.map(|(checked, _)| checked.inode))?;
        if !pins.is_empty() {
            pins.iter().map(|plan| self.apply_plan(plan)).fold(Ok(()), Result::and)?;
            return Ok(GroupOutcome::Refused(Vec::new()));
        }
        let results =
            plans.iter().zip(commits).map(|(plan, (_, commit))| self.apply_commit_plan(plan, commit.truncation));
        results.fold(Ok(()), Result::and)?;
        let files = plans
            .into_iter()
            .zip(calls)
            .zip(commits)
            .map(|((plan, checked), (_, commit))| self.finish_commit(commit, checked, plan));
        Ok(GroupOutcome::Committed(files.collect()))
    }

    /// Plans the pins of the revived files and conflict copies among `inodes`. A pin also changes other records and names,
    /// which the plan of another file would overwrite. So the pins take effect before the group, and each transaction has
    /// only those that change different rows.
    pub(super) fn plan_disjoint_pins(&mut self, inodes: impl Iterator<Item = Inode>) -> CallResult<Vec<Plan>> {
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
}
