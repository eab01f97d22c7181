//! Commits of several files that take effect together, because the edits of each depend on those of the others.

use std::ops::ControlFlow;

use pandofs_protocol::limits::{MAX_GROUP_COMMIT_COUNT, MAX_GROUP_COUNT};
use pandofs_protocol::{Commit, Credentials, Error, GroupOutcome};
use pandofs_transport::Role;

use super::attributes::take_file;
use super::{CallResult, Mutation};
use crate::permissions::User;
use crate::service::Failure;

pub(crate) fn validate_group(commits: &[(Credentials, Commit)]) -> Result<(), Error> {
    let is_valid = (1..=MAX_GROUP_COMMIT_COUNT).contains(&commits.len())
        && commits.iter().all(|(credentials, _)| credentials.groups.len() <= MAX_GROUP_COUNT);
    is_valid.then_some(()).ok_or(Error::InvalidArgument)
}

impl Mutation<'_, '_> {
    pub(super) fn commit_group(&mut self, commits: &[(Credentials, Commit)]) -> CallResult<GroupOutcome> {
        let role = Role::Client { is_root_trusted: self.user.is_root_trusted };
        let (mut calls, mut refusals, mut interruption) = (Vec::new(), Vec::new(), Ok(()));
        self.copy_inodes.resize(commits.len(), None);
        for (index, (credentials, commit)) in commits.iter().enumerate() {
            *self.new_inode = self.copy_inodes[index];
            let result = self.check_commit(commit, &User::new(credentials.clone(), role));
            self.copy_inodes[index] = self.new_inode.take();
            match result {
                // A transaction does not read its own writes, so it can change a file only once.
                Ok(ControlFlow::Continue((inode, _))) if calls.iter().any(|(other, _)| *other == inode) => {
                    refusals.push((index, Err(Error::InvalidArgument)));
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
        let plans = Vec::from_iter(calls.iter().map(|(_, call)| self.create_plan(call)));
        let plans = plans.into_iter().collect::<Result<Vec<_>, _>>()?;
        plans.iter().map(|plan| self.apply_plan(plan)).fold(Ok(()), Result::and)?;
        let files = plans.into_iter().zip(calls).map(|(plan, (inode, _))| take_file(plan, inode).get_attributes());
        Ok(GroupOutcome::Committed(files.collect()))
    }
}
