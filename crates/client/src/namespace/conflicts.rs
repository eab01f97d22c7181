//! The conflicts of a subtree, as one user sees them.

use std::cmp::Reverse;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_protocol::{self as protocol, Call};
use pandofs_runtime::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use crate::error::expect_reply;
use crate::{Client, ConflictKind, Error, FileKind, FileTime, Inode, NamespaceError};

const MAX_CONCURRENT_LOOKUPS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub kind: ConflictKind,
    /// Relative to the root, without a leading slash. A path of more than 4,095 bytes is `.../PARENT/NAME`.
    pub path: Bytes,
    pub inode: Inode,
    pub file_kind: FileKind,
    /// The path that the object would have without the conflict, if it differs and the user may see it.
    pub intended_path: Option<Bytes>,
    /// The owner of the object. Operations do not record the user who made them.
    pub uid: u32,
    /// The site that made the change that lost. For a revived file, the site that wrote it.
    pub site_name: Option<String>,
    /// When that change was made. For a revived object, its ctime.
    pub time: FileTime,
}

impl Client {
    /// The conflicts of `directory` and below it, and of the objects that were meant to be there, sorted by path.
    pub async fn list_conflicts(&self, directory: Inode) -> Result<Vec<Conflict>, Error> {
        let (mut listed, mut next_cursor) = (Vec::new(), Some(Bytes::new()));
        while let Some(cursor) = next_cursor {
            let page = expect_reply!(self.send_call(Call::ListConflicts { directory, cursor }).await?, Conflicts)?;
            listed.extend(page.conflicts);
            next_cursor = page.next_cursor;
        }
        apply_generated_names(&mut listed);
        let mut conflicts = Vec::new();
        for batch in listed.chunks(MAX_CONCURRENT_LOOKUPS) {
            let completed = try_join_all(batch.iter().map(|conflict| self.complete_conflict(conflict))).await?;
            conflicts.extend(completed.into_iter().flatten());
        }
        conflicts.sort_by_key(|each| (each.path.clone(), each.kind, Reverse(each.time)));
        // Of the moves of one object that one site lost, only the last is of interest.
        let mut seen = HashSet::default();
        conflicts.retain(|each| seen.insert((each.path.clone(), each.inode, each.kind, each.site_name.clone())));
        Ok(conflicts)
    }

    /// `None` if the object is no longer at its path.
    async fn complete_conflict(&self, conflict: &protocol::Conflict) -> Result<Option<Conflict>, Error> {
        let protocol::Conflict { kind, path, inode, parent, timestamp, intended_path, .. } = conflict.clone();
        let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        let result =
            if inode == Inode::ROOT { self.get_attributes(inode).await } else { self.lookup(parent, name).await };
        let attributes = match result {
            Ok(attributes) if attributes.get_inode_number() == inode.0 => attributes,
            Err(error) if !error.is_not_found() && error != NamespaceError::AccessDenied.into() => return Err(error),
            _ => return Ok(None),
        };
        let origin = timestamp.or(attributes.version).map(|timestamp| timestamp.origin);
        let site = origin.and_then(|origin| self.get_router().layout.sites.get(origin.to_index()));
        Ok(Some(Conflict {
            kind,
            path,
            inode: attributes.inode,
            file_kind: attributes.kind,
            intended_path,
            uid: attributes.uid,
            site_name: site.map(|site| site.name.clone()),
            time: timestamp.map_or(attributes.ctime, |timestamp| FileTime::from_nanoseconds(timestamp.time)),
        }))
    }
}

/// Gives the access race or the lost rename of a file that also lost a name clash the visible path of that file.
fn apply_generated_names(conflicts: &mut [protocol::Conflict]) {
    let clashes = conflicts.iter().filter(|each| each.kind == ConflictKind::NameClash);
    let paths = HashMap::from_iter(clashes.map(|each| ((each.inode, each.intended_path.clone()), each.path.clone())));
    for race in
        conflicts.iter_mut().filter(|each| matches!(each.kind, ConflictKind::AccessRace | ConflictKind::RenameLost))
    {
        if let Some(path) = paths.get(&(race.inode, Some(race.path.clone()))) {
            race.path = path.clone();
        }
    }
}
