//! Finds the files of whose rewrite only the start can have arrived before its site was lost.

use std::collections::BTreeSet;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_protocol::{DisplacedVersion, is_directory_inode};

use crate::displacements::{Departure, History, ignore_inaccessible};
use crate::{AccessMask, Client, Error, FileKind, Inode};

/// The time for which sites keep a version whose rewrite can be under way.
pub(crate) const REWRITE_NANOSECONDS: u64 = 30_000_000_000;

impl Client {
    /// Whether `inode`, or a file that has taken one of its paths, now has fewer bytes than its former `version`.
    /// `name_history` has what all sites have displaced from its former names.
    pub(crate) async fn has_smaller_successor(
        &self,
        inode: Inode,
        version: &DisplacedVersion,
        history: &History,
        name_history: &History,
    ) -> Result<bool, Error> {
        let mut successors = BTreeSet::from([inode]);
        for Departure { time, location, .. } in history.list_departures(inode) {
            let occupants = name_history.list_former_inodes(location.parent, &location.name);
            successors.extend(occupants.filter(|(_, until)| until > time).map(|(occupant, _)| occupant));
            let mut next_time = Some(*time);
            while let Some(time) = next_time {
                let (path, previous) = history.trace_path(location.parent, time);
                let names = path.components.into_iter().map(|component| component.name).chain([location.name.clone()]);
                successors.extend(self.find_descendant(path.start, names).await?);
                next_time = previous.map(|departure| departure.time);
            }
            successors.extend(self.find_descendant(location.parent, [location.name.clone()]).await?);
        }
        let byte_count = Manifest::decode(version.manifest.clone())?.get_allocated_bytes();
        for successor in successors.into_iter().filter(|&each| !is_directory_inode(each)) {
            if let Some(file) = ignore_inaccessible(self.fetch_file(successor, AccessMask::READ, false).await)?
                && file.attributes.kind == FileKind::Regular
                && Manifest::decode(file.content.manifest)?.get_allocated_bytes() < byte_count
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Follows no symbolic link.
    async fn find_descendant(
        &self,
        mut inode: Inode,
        names: impl IntoIterator<Item = Bytes>,
    ) -> Result<Option<Inode>, Error> {
        for name in names {
            if !is_directory_inode(inode) {
                return Ok(None);
            }
            let Some(entry) = ignore_inaccessible(self.lookup_entry(inode, &name).await)? else { return Ok(None) };
            inode = entry.inode;
        }
        Ok(Some(inode))
    }
}
