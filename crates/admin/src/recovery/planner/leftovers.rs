//! Chooses the versions for `/lost+found-SITE`: the complete ones that the lost site has written or ended, and that no file has.
//!
//! No path connects `f.gz` to the `f` that `gzip` then deleted, so any of them can be the only copy of a result.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pandofs_protocol::limits::MAX_DIRECTORY_DEPTH;
use pandofs_protocol::{FileTime, Inode, Ownership, VersionId};
use pandofs_transport::SiteId;

use super::history::Version;
use super::{CompleteVersion, Facts, History, Planned};

pub(crate) struct Leftover {
    pub inode: Inode,
    pub timestamp: VersionId,
    /// The names in its former path.
    pub directories: Vec<Bytes>,
    pub name: Bytes,
    pub content: CompleteVersion,
}

/// The contents that need not be saved. A restoration keeps the mtime, which tells it from an unrelated file with equal bytes.
pub(crate) struct KeptContents {
    /// In a file now, or restored by this run.
    present: BTreeSet<(Bytes, FileTime)>,
    /// The newest write of each content by a survivor. An earlier run has restored the older versions with that content.
    survivor_writes: BTreeMap<(Bytes, FileTime), VersionId>,
}

impl KeptContents {
    pub fn new(history: &History, survivors: &[SiteId], restored: &[CompleteVersion]) -> Self {
        let mut present = BTreeSet::from_iter(restored.iter().map(|each| (each.manifest.to_bytes(), each.mtime)));
        let mut survivor_writes = BTreeMap::<_, VersionId>::new();
        for version in history.files.values().flat_map(|file| file.versions.values()) {
            let key = (version.manifest.to_bytes(), version.mtime);
            if version.is_live() {
                present.insert(key);
            } else if survivors.contains(&version.timestamp.origin) {
                let newest = survivor_writes.entry(key).or_default();
                *newest = version.timestamp.max(*newest);
            }
        }
        Self { present, survivor_writes }
    }

    fn contains(&self, version: &Version) -> bool {
        let key = (version.manifest.to_bytes(), version.mtime);
        self.present.contains(&key) || self.survivor_writes.get(&key) > Some(&version.timestamp)
    }
}

/// Those of the file `inode`, from the newest to the oldest. It omits a version that the next kept one extends.
pub(crate) fn plan_leftovers(
    history: &History,
    kept: &KeptContents,
    lost_site: SiteId,
    inode: Inode,
    facts: &Facts,
) -> Planned<Vec<Leftover>> {
    let mut versions = history.list_versions([inode]);
    versions.retain(|version| kept.contains(version) || version.touched_by.contains(&lost_site));
    versions.truncate(versions.iter().rposition(|version| !kept.contains(version)).map_or(0, |index| index + 1));
    let (mut rest, mut next_kept, mut selected) = (&versions[..], None::<&Version>, Vec::new());
    while let Some(index) = facts.find_complete(rest.iter().map(|version| &version.manifest))? {
        let version = rest[index];
        rest = &rest[index + 1..];
        if !kept.contains(version) {
            if let Some(Version { manifest, .. }) = next_kept
                && (*manifest == version.manifest || facts.is_earlier_stage(&version.manifest, manifest)?)
            {
                continue;
            }
            selected.push(version);
        }
        next_kept = Some(version);
    }
    Ok(selected.into_iter().map(|version| describe_leftover(history, version)).collect())
}

fn describe_leftover(history: &History, version: &Version) -> Leftover {
    let &Version { inode, timestamp, ref manifest, mtime, .. } = version;
    let paths = history.list_paths([inode]);
    let path = paths.iter().find(|path| path.since < version.get_end());
    let names = path.into_iter().flat_map(|path| &path.components).map(|component| component.name.clone());
    let mut directories = Vec::from_iter(names.filter(|name| !name.is_empty()));
    let name = directories.pop().unwrap_or_else(|| format!("inode-{inode}").into());
    directories.truncate(MAX_DIRECTORY_DEPTH - 2);
    let ownership = history.intersect_states(&[inode], version.get_end());
    let ownership = Ownership { mode: ownership.mode & 0o777, ..ownership };
    Leftover {
        inode,
        timestamp,
        directories: directories.into_iter().map(Into::into).collect(),
        name: name.into(),
        content: CompleteVersion { manifest: manifest.clone(), mtime, ownership },
    }
}
