//! The handles of a buffer, and what each knows of its content.
//!
//! All handles move together to the version of another site, which makes the writable ones *outdated*. Two rules apply:
//!
//! - A save supersedes only a version that its handle was opened on, or has read under a lock.
//! - An edit applies to the version to which its offsets refer. That is the handle's *former* version, until it uses the new one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::APPEND;
use crate::{AccessMask, VersionId};

pub(crate) type HandleId = u64;

/// Bounds the memory of a handle that short jobs inherit. It keeps its opener and the latest ones.
const MAX_JOB_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Job {
    Session(u32),
    /// All threads of this user whose session is unknown.
    User(u32),
    /// Any process that has a mapping of a handle of this user. A store to a cached page sends no request that could name it.
    Mapper(u32),
}

impl Job {
    /// Whether a call can name it. The others only relate edits to the locks that can guard them.
    pub fn is_caller(&self) -> bool {
        matches!(self, Self::Session(_) | Self::User(_))
    }
}

/// What an edit through a handle does to the version that the file shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EditVerdict {
    Supersede,
    /// That version stays, as a conflict copy.
    KeepBase,
    /// The buffer must first move back to this version.
    RestoreVersion(VersionId),
}

/// The call for which a buffer leaves its branch for the visible version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mover {
    /// Any call for the attributes, while some handle can read.
    Reader,
    /// A read through a handle that cannot write.
    ReadOnlyHandle,
    FirstLock(HandleId),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum HandleEvent {
    DeclaredMappable,
    DeclaredAppendOnly,
    /// The application has got bytes, or has used the size in a call on the handle.
    Used,
    ReadUnderLock,
    /// Until `EndedOpeningEdit`, the handle counts as opened on the base, even after a move.
    StartedOpeningEdit,
    EndedOpeningEdit,
    /// The handle has a mapping, or reads through the page cache.
    UsedPages,
    Edited {
        has_lock: bool,
    },
    /// The handle has shortened the file. The value is unique, like a handle's id.
    Truncated(u64),
    StartedClose,
    ReportedCloseError,
}

/// A version that a buffer leaves or moves to.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MovedVersion {
    pub version: VersionId,
    pub size: u64,
}

/// The version that a handle showed at its last use.
#[derive(Clone, Copy, Debug)]
struct FormerView {
    base: MovedVersion,
    unread_size: Option<u64>,
    /// Whether the handle still reads this version, unless it has a lock.
    is_readable: bool,
}

#[derive(Debug)]
struct Handle {
    access: AccessMask,
    uid: u32,
    is_mappable: bool,
    is_append_only: bool,
    uses_pages: bool,
    is_opening: bool,
    /// It had no lock at its last edit. Its output can be unfinished, so no other handle moves the buffer.
    is_last_edit_unlocked: bool,
    /// Its last `close` has returned an error to the program, and no edit has followed.
    has_failed_close: bool,
    /// Its edits have been discarded, and the other handles of the buffer remain usable.
    is_fenced: bool,
    /// Those of its first and its last [`HandleEvent::Truncated`].
    truncation_ids: Option<[u64; 2]>,
    /// Set if the handle is *outdated*: the size of the version that it has not read.
    unread_size: Option<u64>,
    /// Set from a move until the next use.
    former: Option<FormerView>,
    /// Those that have used the handle, from its opener.
    jobs: Vec<Job>,
}

impl Handle {
    fn is_writable(&self) -> bool {
        self.access.0 & AccessMask::WRITE.0 != 0
    }

    fn is_outdated(&self) -> bool {
        self.unread_size.is_some() || self.former.is_some()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Handles {
    handles: BTreeMap<HandleId, Handle>,
    /// The mappable handles at the last move. A page fault looks like a read, so their stores always keep that version.
    outdated_mappings: Vec<HandleId>,
    /// The target of the last move.
    moved_to: Option<VersionId>,
    /// The jobs that have lost a lock while they could have a mapping of a present handle.
    unguarded_mappers: BTreeSet<Job>,
}

impl Handles {
    pub fn insert_handle(&mut self, id: HandleId, access: AccessMask, uid: u32) {
        let handle = Handle {
            access,
            uid,
            is_mappable: false,
            is_append_only: false,
            uses_pages: false,
            is_opening: false,
            is_last_edit_unlocked: false,
            has_failed_close: false,
            is_fenced: false,
            truncation_ids: None,
            unread_size: None,
            former: None,
            jobs: Vec::new(),
        };
        self.handles.insert(id, handle);
    }

    pub fn remove_handle(&mut self, id: HandleId) {
        self.handles.remove(&id);
        self.outdated_mappings.retain(|other| *other != id);
        if !self.has_mappable_handle() {
            self.unguarded_mappers.clear();
        }
    }

    pub fn handle_event(&mut self, id: HandleId, event: HandleEvent) {
        let Some(handle) = self.handles.get_mut(&id) else { return };
        match event {
            HandleEvent::DeclaredMappable => handle.is_mappable = true,
            HandleEvent::DeclaredAppendOnly => handle.is_append_only = true,
            HandleEvent::UsedPages => handle.uses_pages = true,
            HandleEvent::StartedOpeningEdit => {
                (handle.is_opening, handle.unread_size, handle.former) = (true, None, None)
            }
            HandleEvent::EndedOpeningEdit => handle.is_opening = false,
            HandleEvent::Used => handle.former = None,
            HandleEvent::ReadUnderLock => (handle.unread_size, handle.former) = (None, None),
            HandleEvent::Edited { has_lock } => {
                (handle.is_last_edit_unlocked, handle.has_failed_close, handle.former) = (!has_lock, false, None)
            }
            HandleEvent::Truncated(id) => handle.truncation_ids.get_or_insert([id; 2])[1] = id,
            HandleEvent::StartedClose => handle.has_failed_close = false,
            HandleEvent::ReportedCloseError => handle.has_failed_close = true,
        }
    }

    /// The buffer has left `source` for `target`, which is on another branch. If that is the branch of the former version
    /// `restored`, the handles with that version regain their former state.
    pub fn record_move(&mut self, source: MovedVersion, target: MovedVersion, restored: Option<VersionId>) {
        for handle in self.handles.values_mut().filter(|handle| handle.is_writable() && !handle.is_opening) {
            let view = handle.former.unwrap_or(FormerView {
                base: source,
                unread_size: handle.unread_size,
                is_readable: false,
            });
            (handle.unread_size, handle.former) = match Some(view.base.version) == restored {
                true => (view.unread_size, None),
                false => (Some(target.size), Some(view).filter(|_| !handle.is_append_only)),
            };
        }
        let mappings = self.handles.iter().filter(|(_, handle)| handle.is_mappable && handle.unread_size.is_some());
        (self.outdated_mappings, self.moved_to) = (mappings.map(|(id, _)| *id).collect(), Some(target.version));
    }

    /// Call after the move of a [`Mover::ReadOnlyHandle`].
    pub fn keep_former_versions_readable(&mut self) {
        self.handles.values_mut().filter_map(|handle| handle.former.as_mut()).for_each(|view| view.is_readable = true);
    }

    /// The former version that the handle `id` reads while it has no lock.
    pub fn find_readable_former_version(&self, id: HandleId) -> Option<VersionId> {
        self.handles.get(&id)?.former.filter(|view| view.is_readable).map(|view| view.base.version)
    }

    /// Whether only read-only handles are known to have used the pages of the base.
    pub fn do_editors_read_former_versions(&self) -> bool {
        self.handles.values().all(|handle| !handle.is_mappable || handle.former.is_some() && !handle.uses_pages)
    }

    /// A commit has left its base as a concurrent version, which has the bytes that the outdated handles have not read.
    pub fn record_kept_base(&mut self) {
        self.handles.values_mut().for_each(|handle| handle.unread_size = None);
        self.outdated_mappings.clear();
    }

    /// Whether a write-back must keep the base.
    pub fn has_outdated_mapping(&self) -> bool {
        !self.outdated_mappings.is_empty()
    }

    pub fn iter_former_versions(&self) -> impl Iterator<Item = VersionId> {
        self.handles.values().filter_map(|handle| Some(handle.former?.base.version))
    }

    /// Whether the buffer may move back to a former version. A writer that has used the present branch relies on this
    /// site's edits of it, which exist unless `unedited_base` is the target of the last move.
    pub fn permit_restoration(&self, unedited_base: Option<VersionId>) -> bool {
        let may_rely_on_edits =
            |handle: &Handle| handle.is_writable() && !handle.is_append_only && handle.former.is_none();
        !self.has_executor() && (unedited_base == self.moved_to || !self.handles.values().any(may_rely_on_edits))
    }

    pub fn permit_move(&self, mover: Mover) -> bool {
        self.handles.iter().all(|(&id, handle)| match mover {
            _ if handle.access == AccessMask::EXECUTE => false,
            _ if !handle.is_writable() || handle.is_append_only => true,
            Mover::Reader => false,
            Mover::ReadOnlyHandle => !handle.is_last_edit_unlocked && !handle.uses_pages,
            Mover::FirstLock(locker) => id == locker || !handle.is_last_edit_unlocked,
        })
    }

    /// See [`File::start_edit`](crate::File::start_edit) for `replaced`. `size` is that of the file.
    pub fn check_edit(&self, id: HandleId, replaced: &Range<u64>, size: u64, has_lock: bool) -> EditVerdict {
        let Some(handle) = self.handles.get(&id).filter(|_| *replaced != APPEND) else { return EditVerdict::Supersede };
        // `fstat` names no handle, so only the offset shows that the application knows the new size.
        let knows_size = |former: &FormerView| size > 0 && replaced.start == size && size != former.base.size;
        match (handle.former.filter(|former| !has_lock && !knows_size(former)), handle.unread_size) {
            (Some(former), _) => EditVerdict::RestoreVersion(former.base.version),
            (None, Some(unread_size)) if replaced.start < unread_size.min(replaced.end) => EditVerdict::KeepBase,
            (None, _) => EditVerdict::Supersede,
        }
    }

    pub fn is_outdated(&self, id: HandleId) -> bool {
        self.handles.get(&id).is_some_and(Handle::is_outdated)
    }

    /// Whether a read through some handle can change the verdict on its edits.
    pub fn has_outdated_editor(&self) -> bool {
        self.handles.values().any(|handle| handle.is_outdated() && !handle.is_append_only)
    }

    /// Whether a further edit without a lock would change nothing here.
    pub fn is_plain_writer(&self, id: HandleId) -> bool {
        self.handles
            .get(&id)
            .is_some_and(|handle| handle.is_last_edit_unlocked && !handle.is_outdated() && !handle.is_fenced)
    }

    /// Whether the program of `id` has had an error from its last `close`.
    pub fn has_failed_close(&self, id: HandleId) -> bool {
        self.handles.get(&id).is_some_and(|handle| handle.has_failed_close)
    }

    /// Fences `ids` if another handle exists, and none of them can read. Returns whether it has.
    pub fn try_fence_handles(&mut self, ids: &BTreeSet<HandleId>) -> bool {
        let is_possible = self.handles.keys().any(|id| !ids.contains(id))
            && self.handles.iter().all(|(id, handle)| !ids.contains(id) || handle.access == AccessMask::WRITE);
        self.handles.iter_mut().for_each(|(id, handle)| handle.is_fenced |= is_possible && ids.contains(id));
        is_possible
    }

    pub fn is_fenced(&self, id: HandleId) -> bool {
        self.handles.get(&id).is_some_and(|handle| handle.is_fenced)
    }

    pub fn add_job(&mut self, id: HandleId, job: Job) {
        if let Some(handle) = self.handles.get_mut(&id).filter(|handle| !handle.jobs.contains(&job)) {
            if handle.jobs.len() == MAX_JOB_COUNT {
                handle.jobs.remove(1);
            }
            handle.jobs.push(job);
        }
    }

    pub fn list_jobs(&self, id: HandleId) -> BTreeSet<Job> {
        self.handles.get(&id).iter().flat_map(|handle| &handle.jobs).copied().collect()
    }

    /// The jobs that can have stored to a mapping.
    pub fn list_mapping_jobs(&self) -> BTreeSet<Job> {
        let handles = self.handles.values().filter(|handle| handle.is_mappable);
        let jobs = handles.flat_map(|handle| handle.jobs.iter().copied().chain([Job::Mapper(handle.uid)]));
        jobs.chain(self.unguarded_mappers.iter().copied()).collect()
    }

    /// `jobs` have lost a lock. Returns whether they can store to a mapping.
    pub fn add_unguarded_mappers(&mut self, jobs: &BTreeSet<Job>) -> bool {
        let is_mapped = !self.list_mapping_jobs().is_disjoint(jobs);
        self.unguarded_mappers.extend(jobs.iter().filter(|job| is_mapped && job.is_caller()));
        is_mapped
    }

    pub fn is_empty(&self) -> bool {
        self.handles.is_empty()
    }

    pub fn count_writers(&self) -> usize {
        self.iter_writers().count()
    }

    /// A truncation starts a rewrite as an opening does, so it counts as a further handle.
    pub fn iter_writer_ids(&self) -> impl Iterator<Item = HandleId> {
        self.handles
            .iter()
            .filter(|(_, handle)| handle.is_writable())
            .flat_map(|(&id, handle)| handle.truncation_ids.into_iter().flatten().chain([id]))
    }

    pub fn has_reader(&self) -> bool {
        self.handles.values().any(|handle| handle.access != AccessMask::WRITE)
    }

    pub fn has_read_only_handle(&self) -> bool {
        self.handles.values().any(|handle| handle.access == AccessMask::READ)
    }

    pub fn has_mappable_handle(&self) -> bool {
        self.handles.values().any(|handle| handle.is_mappable)
    }

    pub fn has_used_mapping(&self, ignored_id: Option<HandleId>) -> bool {
        self.handles.iter().any(|(&id, handle)| Some(id) != ignored_id && handle.is_mappable && handle.uses_pages)
    }

    pub fn has_executor(&self) -> bool {
        self.handles.values().any(|handle| handle.access == AccessMask::EXECUTE)
    }

    pub fn iter_uids(&self) -> impl Iterator<Item = u32> {
        self.handles.values().map(|handle| handle.uid)
    }

    fn iter_writers(&self) -> impl Iterator<Item = &Handle> {
        self.handles.values().filter(|handle| handle.is_writable())
    }
}

#[cfg(test)]
mod tests {
    use pandofs_transport::SiteId;

    use super::*;

    fn create_writers() -> Handles {
        let mut handles = Handles::default();
        (1..=2).for_each(|id| handles.insert_handle(id, AccessMask::READ_WRITE, 0));
        handles
    }

    fn create_version(time: u64, size: u64) -> MovedVersion {
        MovedVersion { version: VersionId { time, origin: SiteId(0), sequence: 0 }, size }
    }

    #[test]
    fn a_save_supersedes_only_a_version_that_its_handle_knows() {
        let (mut handles, former) = (create_writers(), create_version(1, 4));
        handles.insert_handle(4, AccessMask::READ_WRITE, 0);
        handles.record_move(former, create_version(2, 10), None);
        handles.insert_handle(3, AccessMask::WRITE, 0);
        handles.handle_event(2, HandleEvent::ReadUnderLock);
        handles.handle_event(4, HandleEvent::Used);
        let restoration = EditVerdict::RestoreVersion(former.version);
        for (id, replaced, has_lock, expected) in [
            (1, 0..1, false, restoration),
            (1, 4..5, false, restoration),
            (1, 12..12, false, restoration),
            (1, 10..11, false, EditVerdict::Supersede),
            (1, 9..11, true, EditVerdict::KeepBase),
            (1, 5..5, true, EditVerdict::Supersede),
            (1, 10..11, true, EditVerdict::Supersede),
            (1, APPEND, false, EditVerdict::Supersede),
            (2, 0..1, false, EditVerdict::Supersede),
            (3, 0..1, false, EditVerdict::Supersede),
            (4, 0..1, false, EditVerdict::KeepBase),
        ] {
            assert_eq!(handles.check_edit(id, &replaced, 10, has_lock), expected, "{id} {replaced:?} {has_lock}");
        }
    }

    #[test]
    fn a_restoration_outdates_the_users_of_the_version_that_it_leaves() {
        let (mut handles, former, remote) = (create_writers(), create_version(1, 4), create_version(2, 10));
        handles.record_move(former, remote, None);
        handles.handle_event(2, HandleEvent::Used);
        assert!(handles.permit_restoration(Some(remote.version)) && !handles.permit_restoration(None));
        handles.record_move(remote, former, Some(former.version));
        assert_eq!(handles.check_edit(1, &(0..1), 4, false), EditVerdict::Supersede);
        assert_eq!(handles.check_edit(2, &(0..1), 4, false), EditVerdict::RestoreVersion(remote.version));
        handles.record_move(former, remote, Some(remote.version));
        assert_eq!(handles.check_edit(2, &(0..1), 10, false), EditVerdict::KeepBase);
    }

    #[test]
    fn a_move_does_not_outdate_the_truncation_of_an_open() {
        let (mut handles, former) = (create_writers(), create_version(1, 4));
        handles.record_move(former, create_version(2, 10), None);
        handles.handle_event(1, HandleEvent::StartedOpeningEdit);
        handles.record_move(create_version(2, 10), create_version(3, 10), None);
        let verdicts = [1, 2].map(|id| handles.check_edit(id, &(0..u64::MAX), 10, false));
        assert_eq!(verdicts, [EditVerdict::Supersede, EditVerdict::RestoreVersion(former.version)]);
    }

    #[test]
    fn an_edit_without_a_lock_prevents_moves_by_other_handles() {
        let mut handles = create_writers();
        let movers = [Mover::Reader, Mover::FirstLock(1), Mover::FirstLock(2), Mover::ReadOnlyHandle];
        assert_eq!(movers.map(|mover| handles.permit_move(mover)), [false, true, true, true]);
        handles.handle_event(1, HandleEvent::Edited { has_lock: false });
        assert_eq!(movers.map(|mover| handles.permit_move(mover)), [false, true, false, false]);
        (1..=2).for_each(|id| handles.handle_event(id, HandleEvent::DeclaredAppendOnly));
        assert_eq!(movers.map(|mover| handles.permit_move(mover)), [true; 4]);
    }
}
