//! Finds a file by its path, together with the directories that protect it.

use bytes::Bytes;
use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_client::{Error, NamespaceError, expect_reply};
use pandofs_protocol::{
    AccessHistory, Call, HistoryQuery, HistoryRecord, Inode, Location, Ownership, PRESENT, SNAPSHOT_DIRECTORY_NAME,
    Snapshot, SnapshotCall, VersionId, find_snapshot,
};
use pandofs_transport::ShardId;

use super::access::Guards;
use super::tree::{DIRECTORY_CONCURRENCY, ignore_absent};
use super::{SnapshotFile, TreeFile};
use crate::AdminClient;

/// What a restoration, a clone or a tag copies.
#[derive(Clone, Debug)]
pub struct CopySource {
    pub file: TreeFile,
    /// A user can read `file` only with the search permission of each.
    pub(super) barriers: Vec<Ownership>,
    /// Those of `barriers` that were in effect at the snapshot.
    pub(super) former_barriers: Vec<Ownership>,
    /// The names from the root, for the source of a restoration.
    pub(super) path: Option<Vec<Bytes>>,
}

impl AdminClient {
    /// The file at `names` below the live `directory`. Unless they select a snapshot, it is read from `snapshot` or the live tree.
    pub(super) async fn find_source(
        &self,
        mut directory: Inode,
        mut names: &[Bytes],
        mut snapshot: Option<Snapshot>,
    ) -> Result<CopySource, Error> {
        let (mut parent, last_name) = (None, names.last());
        while let Some(name) = names.split_off_first() {
            match self.lookup_entry(directory, name).await {
                Err(Error::Namespace(NamespaceError::NotFound)) if name == SNAPSHOT_DIRECTORY_NAME => {
                    let snapshot_name = names.split_off_first().ok_or(NamespaceError::NotFound)?;
                    let snapshots = self.list_snapshots().await?;
                    snapshot = Some(find_snapshot(&snapshots, snapshot_name).ok_or(NamespaceError::NotFound)?.clone());
                    break;
                }
                result => (parent, directory) = (Some(directory), result?.inode),
            }
        }
        let mut source = match &snapshot {
            Some(snapshot) => self.find_source_below(snapshot, directory, names).await?,
            None => CopySource {
                file: match (self.read_live_file(directory).await, parent.zip(last_name)) {
                    (Err(error), Some((parent, name))) if error.is_not_found() => {
                        self.read_live_child(parent, name).await?
                    }
                    (result, _) => result?,
                },
                barriers: Vec::new(),
                former_barriers: Vec::new(),
                path: None,
            },
        };
        let live_parent = match parent {
            Some(parent) => parent,
            None if directory == Inode::ROOT => return Ok(source),
            None => self.get_path(directory).await?.iter().nth_back(1).map_or(Inode::ROOT, |each| each.inode),
        };
        source.barriers.extend(self.list_path_ownerships(live_parent).await?);
        Ok(source)
    }

    /// The file whose path from the root has `names` in `snapshot`. It follows no symlink.
    pub async fn find_snapshot_source(
        &self,
        snapshot: &Snapshot,
        names: &[Bytes],
    ) -> Result<Option<CopySource>, Error> {
        let source = ignore_absent(self.find_source_below(snapshot, Inode::ROOT, names).await)?;
        Ok(source.map(|source| CopySource { path: Some(names.to_vec()), ..source }))
    }

    /// Those of the entries of the live `directory`.
    pub(super) async fn fetch_guards(&self, directory: Inode) -> Result<Guards, Error> {
        let ownerships = self.list_path_ownerships(directory).await?.into_iter();
        Ok(ownerships.fold(Guards::new(self.get_credentials().uid), Guards::with_guard))
    }

    /// Those of [`Self::fetch_guards`] that have protected `directory` ever since the snapshot with `timestamp`. A user whom the
    /// others exclude can have it open.
    pub(super) async fn fetch_stable_guards(&self, directory: Inode, timestamp: u64) -> Result<Guards, Error> {
        let mut guards = Guards::new(self.get_credentials().uid);
        for inode in [Inode::ROOT].into_iter().chain(self.get_path(directory).await?.iter().map(|each| each.inode)) {
            let (guard, history) =
                try_join(self.fetch_ownership(inode), self.fetch_access_history(inode, timestamp)).await?;
            if history.is_moved {
                guards = Guards::new(self.get_credentials().uid);
            }
            if !history.is_narrowed {
                guards = guards.with_guard(guard);
            }
        }
        Ok(guards)
    }

    /// Nodes of protocol version 4 cannot tell, so the result then has no change.
    pub(super) async fn fetch_access_history(&self, directory: Inode, timestamp: u64) -> Result<AccessHistory, Error> {
        if !self.get_router().network.get_protocol_gate().is_open() {
            return Ok(AccessHistory::default());
        }
        let call = SnapshotCall::GetAccessHistory { directory, timestamp };
        expect_reply!(self.send_snapshot_call(call).await?, AccessHistory)
    }

    /// The ownerships of the live `directory` and of its ancestors.
    async fn list_path_ownerships(&self, directory: Inode) -> Result<Vec<Ownership>, Error> {
        let inodes = self.get_path(directory).await?.into_iter().map(|component| component.inode).chain([Inode::ROOT]);
        stream::iter(inodes)
            .map(|inode| self.fetch_ownership(inode))
            .buffered(DIRECTORY_CONCURRENCY)
            .try_collect()
            .await
    }

    /// The locations that `directory` has had, oldest first.
    pub(super) async fn list_placements(&self, directory: Inode) -> Result<Vec<(Location, VersionId)>, Error> {
        let query = HistoryQuery::Inodes(vec![(directory, PRESENT)]);
        let history =
            expect_reply!(self.send_call(Call::ReadHistory { shard: ShardId::TOPOLOGY, query }).await?, History)?;
        let select_placement = |record| match record {
            HistoryRecord::DirectoryPlacement { location, timestamp, .. } => Some((location, timestamp)),
            _ => None,
        };
        Ok(history.records.into_iter().filter_map(select_placement).collect())
    }

    pub(super) async fn fetch_ownership(&self, inode: Inode) -> Result<Ownership, Error> {
        let reply = self.send_call(Call::GetAttributes { inode, combine_partitions: false }).await?;
        Ok(expect_reply!(reply, Attributes)?.get_ownership())
    }

    /// The file at `names` below the state of the live `directory` in `snapshot`.
    async fn find_source_below(
        &self,
        snapshot: &Snapshot,
        directory: Inode,
        names: &[Bytes],
    ) -> Result<CopySource, Error> {
        let mut files = self.list_snapshot_path(snapshot, directory, names).await?;
        let former_ancestors = self.list_former_ancestors(snapshot, files[0]).await?;
        let file = self.read_snapshot_tree_file(files.pop().expect("a path has its first directory").reference).await?;
        // Unknown ancestors count as private.
        let mut barriers = Vec::from_iter(former_ancestors.is_none().then(|| {
            let credentials = self.get_credentials();
            Ownership { uid: credentials.uid, gid: credentials.gid, mode: 0o700 }
        }));
        files.extend(former_ancestors.into_iter().flatten());
        barriers.extend(files.iter().map(|file| file.attributes.get_ownership()));
        let former_barriers = barriers.clone();
        let references = files.iter().map(|file| file.reference).collect();
        barriers.extend(self.fetch_later_ownerships(references).await?.into_values().flatten());
        Ok(CopySource { file, barriers, former_barriers, path: None })
    }

    /// The ancestors that `directory` has in `snapshot`, or `None` if the user cannot find them.
    async fn list_former_ancestors(
        &self,
        snapshot: &Snapshot,
        mut directory: SnapshotFile,
    ) -> Result<Option<Vec<SnapshotFile>>, Error> {
        let find_ancestors = async |start: Inode, names: &[Bytes], expected: &SnapshotFile| {
            let mut files = match self.list_snapshot_path(snapshot, start, names).await {
                Err(Error::Namespace(_)) => return Ok(None),
                result => result?,
            };
            let number = files.pop().map(|file| file.attributes.get_inode_number());
            Ok::<_, Error>((number == Some(expected.attributes.get_inode_number())).then_some(files))
        };
        let path = self.get_path(directory.attributes.inode).await?;
        let live_names = Vec::from_iter(path.into_iter().map(|component| component.name));
        if let Some(ancestors) = find_ancestors(Inode::ROOT, &live_names, &directory).await? {
            return Ok(Some(ancestors));
        }
        let mut ancestors = Vec::new();
        'levels: while directory.attributes.inode != Inode::ROOT {
            for (Location { parent, name }, _) in self.list_placements(directory.attributes.inode).await? {
                if let Some(parents) = find_ancestors(parent, &[name.into()], &directory).await? {
                    directory = parents[0];
                    ancestors.push(directory);
                    continue 'levels;
                }
            }
            return Ok(None);
        }
        Ok(Some(ancestors))
    }
}
