//! Finds the files of whose rewrite only the start can have arrived before its site was lost.

use std::collections::BTreeSet;
use std::mem;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_client::{Error, FileKind, Inode};
use pandofs_protocol::{DisplacedVersion, DisplacementFilter, is_directory_inode};

use crate::AdminClient;
use crate::displacements::{Departure, History, ignore_inaccessible};

impl AdminClient {
    /// What the sites of `site_clients` have displaced themselves, and what any site has displaced from a name in a former
    /// path of `inodes`.
    pub(crate) async fn load_successor_history(
        &self,
        inodes: impl Iterator<Item = Inode>,
        history: &History,
        site_clients: &[AdminClient],
    ) -> Result<SuccessorHistory, Error> {
        let paths = inodes.flat_map(|inode| list_former_paths(inode, history));
        let names = BTreeSet::from_iter(paths.flat_map(|path| path.names));
        let mut result = SuccessorHistory::default();
        result.by_name.load_names(site_clients, &Vec::from_iter(names)).await?;
        let origins = site_clients.iter().map(|client| client.get_site()).collect();
        result.by_survivors.load(site_clients, DisplacementFilter { origins, ..Default::default() }).await?;
        Ok(result)
    }

    /// Whether `inode`, or a file that has taken one of its paths, has fewer bytes than its former `version`, or had when a
    /// survivor deleted it.
    pub(crate) async fn has_smaller_successor(
        &self,
        inode: Inode,
        version: &DisplacedVersion,
        history: &History,
        successor_history: &SuccessorHistory,
    ) -> Result<bool, Error> {
        let mut successors = BTreeSet::from([inode]);
        for path in list_former_paths(inode, history) {
            successors.extend(self.list_later_occupants(path, &successor_history.by_name).await?);
        }
        let byte_count = Manifest::decode(version.manifest.clone())?.get_allocated_bytes();
        let is_smaller = |manifest: &Bytes| {
            Manifest::decode(manifest.clone()).is_ok_and(|manifest| manifest.get_allocated_bytes() < byte_count)
        };
        for successor in successors.into_iter().filter(|&each| !is_directory_inode(each)) {
            let file = ignore_inaccessible(self.fetch_file(successor).await)?;
            let is_deleted = file.as_ref().is_none_or(|file| file.attributes.link_count == 0);
            let mut displaced = successor_history.by_survivors.versions.get(&successor).into_iter().flatten();
            if file.is_some_and(|file| file.attributes.kind == FileKind::Regular && is_smaller(&file.content.manifest))
                || is_deleted && displaced.any(|(each, _)| is_smaller(&each.manifest))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The inodes that have had `path` since it was left, under any directory that has had a part of it. Follows no
    /// symbolic link.
    async fn list_later_occupants(&self, path: FormerPath, name_history: &History) -> Result<BTreeSet<Inode>, Error> {
        let mut inodes = BTreeSet::from([path.start]);
        for name in path.names {
            for parent in mem::take(&mut inodes).into_iter().filter(|&each| is_directory_inode(each)) {
                let former = name_history.list_former_inodes(parent, &name);
                inodes.extend(former.filter(|&(_, until)| until > path.until).map(|(occupant, _)| occupant));
                inodes.extend(ignore_inaccessible(self.lookup_entry(parent, &name).await)?.map(|entry| entry.inode));
            }
        }
        Ok(inodes)
    }
}

#[derive(Default)]
pub(crate) struct SuccessorHistory {
    by_name: History,
    by_survivors: History,
}

struct FormerPath {
    start: Inode,
    names: Vec<Bytes>,
    /// When the file left its directory.
    until: u64,
}

fn list_former_paths(inode: Inode, history: &History) -> Vec<FormerPath> {
    let mut paths = Vec::new();
    for &Departure { time: until, ref location, .. } in history.list_departures(inode) {
        paths.push(FormerPath { start: location.parent, names: vec![location.name.clone()], until });
        let mut next_time = Some(until);
        while let Some(time) = next_time {
            let (path, previous) = history.trace_path(location.parent, time);
            let names = path.components.into_iter().map(|component| component.name).chain([location.name.clone()]);
            paths.push(FormerPath { start: path.start, names: names.collect(), until });
            next_time = previous.map(|departure| departure.time);
        }
    }
    paths
}
