//! The owner, group and mode of earlier content. They let nobody read it who could not when it left its path, and they undo no
//! later restriction.

use pandofs_protocol::{Credentials, Inode, Location, Ownership, PRESENT};

use super::history::Version;
use super::{History, PathInterval};
use crate::IncompleteFile;

const OWNER_BITS: u32 = 0o700;

impl History {
    /// The ownership of `version` as the content of `file`. It was overwritten, or left the path of `file`, at the time `since`.
    pub(super) fn derive_ownership(&self, version: &Version, since: u64, file: &IncompleteFile) -> Ownership {
        let is_own = file.list_own_inodes().any(|inode| inode == version.inode);
        let sources = if is_own { file.list_own_inodes().collect() } else { vec![version.inode] };
        let (former, current) = (self.intersect_states(&sources, since), file.attributes.get_ownership());
        let mut ownership = if is_own {
            intersect_ownerships(former, current)
        } else {
            Ownership { mode: former.mode & current.mode, ..former }
        };
        let mut paths = self.list_paths(sources);
        paths.retain(|path| path.until >= since);
        if !file.list_locations().iter().all(|link| self.was_always_reachable(version, since, &paths, link)) {
            ownership.mode &= OWNER_BITS;
        }
        ownership
    }

    /// What all states of `inodes` have permitted from the time `since` on, or else their last state.
    pub(super) fn intersect_states(&self, inodes: &[Inode], since: u64) -> Ownership {
        let files = inodes.iter().filter_map(|inode| self.files.get(inode));
        let mut states = Vec::from_iter(files.flat_map(|file| &file.ownerships));
        states.sort_by_key(|(until, _)| *until);
        let start = states.partition_point(|(until, _)| *until < since).min(states.len() - 1);
        let ownerships = states[start..].iter().map(|(_, ownership)| *ownership);
        ownerships.reduce(intersect_ownerships).expect("the record of a version has an ownership")
    }

    /// Whether each user who can reach `link` now could reach one of `paths` at all times from `since` on.
    fn was_always_reachable(&self, version: &Version, since: u64, paths: &[PathInterval], link: &Location) -> bool {
        let get_access = |component: &Location| self.directories.get(&component.parent)?.access;
        let required =
            Vec::from_iter(self.trace_path(link, PRESENT).0.iter().filter_map(|each| Some(get_access(each)?.1)));
        let is_reachable = |path: &&PathInterval| {
            // One merge can apply several changes of a directory, and only the last leaves a state.
            let is_searchable = |(assigned_at, ownership): (u64, Ownership)| {
                assigned_at < since.max(path.since)
                    && (ownership.mode & 0o011 == 0o011 || required.contains(&ownership))
            };
            path.components[0].parent == Inode::ROOT
                && (version.is_in_state() || !path.is_ended_by_directory_move())
                && path.components.iter().all(|component| get_access(component).is_some_and(is_searchable))
        };
        let (reachable, others) = paths.iter().partition::<Vec<_>, _>(is_reachable);
        let is_covered = |path: &PathInterval| {
            reachable.iter().any(|other| other.since <= since.max(path.since) && other.until >= path.until)
        };
        reachable.iter().any(|path| path.since <= since) && others.into_iter().all(is_covered)
    }
}

/// The ownership of content whose file has changed from `former` to `later`.
fn intersect_ownerships(former: Ownership, later: Ownership) -> Ownership {
    let Ownership { mut uid, mut mode, .. } = former;
    if former.gid != later.gid {
        // Any user can be inside or outside the former group.
        mode &= !0o2077 | ((mode >> 3 & mode & 0o7) * 0o011);
    }
    if uid != later.uid {
        // An owner can change the mode, and so read the content.
        uid = if mode & 0o044 == 0o044 { later.uid } else { Credentials::ROOT.uid };
        mode &= !0o4000;
    }
    Ownership { uid, gid: later.gid, mode: mode & later.mode }
}

/// Gives `planned` the effect of the calls that have changed a file from `reported` to `current` after it was reported as
/// restored. The owner of the lost version cannot change the content of another user.
pub(crate) fn apply_later_changes(mut planned: Ownership, reported: Ownership, current: Ownership) -> Ownership {
    if current.uid != reported.uid {
        (planned.uid, planned.mode) = (current.uid, planned.mode & !0o6000);
    }
    if current.uid == planned.uid {
        planned.mode |= current.mode & !reported.mode & OWNER_BITS;
        planned.gid = if current.gid == reported.gid { planned.gid } else { current.gid };
    }
    planned
}
