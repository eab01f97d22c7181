//! The handles of a buffer, and what each knows of its content.
//!
//! All handles move together to the version of another site. The rule is that a save supersedes only a version that its
//! handle was opened on, or has read under a lock.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::AccessMask;

pub(crate) type HandleId = u64;

/// What an edit through a handle does to the version that the file shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EditVerdict {
    Supersede,
    /// That version stays, as a conflict copy.
    KeepBase,
    /// The edit fails with [`Error::OutdatedHandle`](crate::Error::OutdatedHandle).
    Refuse,
}

/// The call for which a buffer leaves its branch for the visible version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mover {
    Reader,
    FirstLock(HandleId),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum HandleEvent {
    DeclaredMappable,
    DeclaredAppendOnly,
    ReadUnderLock,
    Edited {
        has_lock: bool,
        verdict: EditVerdict,
    },
    /// A `close` has not saved the edits up to this number.
    Abandoned(u64),
}

#[derive(Debug)]
struct Handle {
    access: AccessMask,
    uid: u32,
    is_mappable: bool,
    is_append_only: bool,
    /// It had no lock at its last edit. Its output can be unfinished, so no other handle moves the buffer.
    is_last_edit_unlocked: bool,
    /// Set if the handle is *outdated*: the size of the version that it has not read.
    unread_size: Option<u64>,
    abandoned_number: Option<u64>,
}

impl Handle {
    fn is_writable(&self) -> bool {
        self.access.0 & AccessMask::WRITE.0 != 0
    }
}

#[derive(Debug, Default)]
pub(crate) struct Handles {
    handles: BTreeMap<HandleId, Handle>,
    /// The mappable handles at the last move. A page fault looks like a read, so their stores always keep that version.
    outdated_mappings: Vec<HandleId>,
}

impl Handles {
    pub fn insert_handle(&mut self, id: HandleId, access: AccessMask, uid: u32) {
        let handle = Handle {
            access,
            uid,
            is_mappable: false,
            is_append_only: false,
            is_last_edit_unlocked: false,
            unread_size: None,
            abandoned_number: None,
        };
        self.handles.insert(id, handle);
    }

    pub fn remove_handle(&mut self, id: HandleId) {
        self.handles.remove(&id);
        self.outdated_mappings.retain(|other| *other != id);
    }

    pub fn handle_event(&mut self, id: HandleId, event: HandleEvent) {
        let Some(handle) = self.handles.get_mut(&id) else { return };
        match event {
            HandleEvent::DeclaredMappable => handle.is_mappable = true,
            HandleEvent::DeclaredAppendOnly => handle.is_append_only = true,
            HandleEvent::ReadUnderLock => handle.unread_size = None,
            HandleEvent::Edited { has_lock, verdict } => {
                (handle.is_last_edit_unlocked, handle.abandoned_number) = (!has_lock, None);
                handle.unread_size.take_if(|_| verdict == EditVerdict::KeepBase);
            }
            HandleEvent::Abandoned(number) => handle.abandoned_number = handle.abandoned_number.max(Some(number)),
        }
    }

    /// The buffer has moved to a version of `size` bytes on another branch.
    pub fn record_move(&mut self, size: u64) {
        self.handles
            .values_mut()
            .filter(|handle| handle.is_writable())
            .for_each(|handle| handle.unread_size = Some(size));
        self.outdated_mappings =
            self.handles.iter().filter(|(_, handle)| handle.is_mappable).map(|(id, _)| *id).collect();
    }

    /// Returns whether the write-back must keep the base.
    pub fn record_write_back(&mut self) -> bool {
        !std::mem::take(&mut self.outdated_mappings).is_empty()
    }

    pub fn permit_move(&self, mover: Mover) -> bool {
        self.handles.iter().all(|(&id, handle)| match mover {
            _ if handle.access == AccessMask::EXECUTE => false,
            _ if !handle.is_writable() || handle.is_append_only => true,
            Mover::Reader => false,
            Mover::FirstLock(locker) => id == locker || !handle.is_last_edit_unlocked,
        })
    }

    /// `replaced` is empty for an append, which removes no byte and relies on no offset.
    pub fn check_edit(&self, id: HandleId, replaced: &Range<u64>, has_lock: bool) -> EditVerdict {
        match self.handles.get(&id).and_then(|handle| Some((handle.unread_size?, handle.is_append_only))) {
            Some(_) if replaced.is_empty() => EditVerdict::Supersede,
            Some((_, false)) if !has_lock => EditVerdict::Refuse,
            Some((unread_size, _)) if replaced.start < unread_size => EditVerdict::KeepBase,
            _ => EditVerdict::Supersede,
        }
    }

    pub fn is_outdated(&self, id: HandleId) -> bool {
        self.handles.get(&id).is_some_and(|handle| handle.unread_size.is_some())
    }

    /// Whether a further edit without a lock would change nothing here.
    pub fn is_plain_writer(&self, id: HandleId) -> bool {
        self.handles.get(&id).is_some_and(|handle| {
            handle.is_last_edit_unlocked && handle.unread_size.is_none() && handle.abandoned_number.is_none()
        })
    }

    /// Whether no writer expects the edits to be saved, of which `last_number` is the last.
    pub fn have_abandoned(&self, last_number: u64) -> bool {
        self.iter_writers().all(|handle| handle.abandoned_number.is_some())
            && self.iter_writers().any(|handle| handle.abandoned_number == Some(last_number))
    }

    pub fn is_empty(&self) -> bool {
        self.handles.is_empty()
    }

    pub fn count_writers(&self) -> usize {
        self.iter_writers().count()
    }

    pub fn has_reader(&self) -> bool {
        self.handles.values().any(|handle| handle.access != AccessMask::WRITE)
    }

    pub fn has_mappable_handle(&self) -> bool {
        self.handles.values().any(|handle| handle.is_mappable)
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
    use super::*;

    fn create_writers() -> Handles {
        let mut handles = Handles::default();
        (1..=2).for_each(|id| handles.insert_handle(id, AccessMask::READ_WRITE, 0));
        handles
    }

    #[test]
    fn a_save_supersedes_only_a_version_that_its_handle_knows() {
        let mut handles = create_writers();
        handles.record_move(10);
        handles.insert_handle(3, AccessMask::WRITE, 0);
        handles.handle_event(2, HandleEvent::ReadUnderLock);
        for (id, replaced, has_lock, expected) in [
            (1, 0..1, false, EditVerdict::Refuse),
            (1, 10..11, false, EditVerdict::Refuse),
            (1, 9..11, true, EditVerdict::KeepBase),
            (1, 10..11, true, EditVerdict::Supersede),
            (1, 0..0, false, EditVerdict::Supersede),
            (2, 0..1, false, EditVerdict::Supersede),
            (3, 0..1, false, EditVerdict::Supersede),
        ] {
            assert_eq!(handles.check_edit(id, &replaced, has_lock), expected, "{id} {replaced:?} {has_lock}");
        }
    }

    #[test]
    fn an_edit_without_a_lock_prevents_moves_by_other_handles() {
        let mut handles = create_writers();
        let movers = [Mover::Reader, Mover::FirstLock(1), Mover::FirstLock(2)];
        assert_eq!(movers.map(|mover| handles.permit_move(mover)), [false, true, true]);
        handles.handle_event(1, HandleEvent::Edited { has_lock: false, verdict: EditVerdict::Supersede });
        assert_eq!(movers.map(|mover| handles.permit_move(mover)), [false, true, false]);
        (1..=2).for_each(|id| handles.handle_event(id, HandleEvent::DeclaredAppendOnly));
        assert_eq!(movers.map(|mover| handles.permit_move(mover)), [true; 3]);
    }
}
