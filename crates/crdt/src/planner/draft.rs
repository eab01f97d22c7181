//! A local transaction under construction: its operations, applied to private copies of the records that they change.

use smallvec::SmallVec;

use super::reader::{PlanResult, Reader};
use super::small_map::SmallMap;
use super::{CallContext, FileUpdate, Plan, TopologyLock, VacatedName, View};
use crate::{
    Change, CollisionChange, DirectoryRecord, EntryChange, FileRecord, Inode, Location, Operation, PlacementChange,
    RecordPart, Stamp, StateChange, Timestamp, UnionChange, diff_claims, update_entries,
};

/// The directories whose mtime an operation sets.
pub(super) type TouchedParents = [Option<Inode>; 2];

pub(super) const NO_PARENTS: TouchedParents = [None, None];

pub(super) struct Draft<'a, 'v, V> {
    pub reader: &'a mut Reader<'v, V>,
    pub context: &'a CallContext<'a>,
    /// The directories that the draft has given a placement.
    pub placed: SmallVec<[Inode; 2]>,
    pub vacated_name: Option<(Location, VacatedName)>,
    pub reused_name: Option<Location>,
    operations: Vec<Operation>,
    files: SmallMap<Inode, FileRecord, 1>,
    directories: SmallMap<Inode, DirectoryRecord, 1>,
}

/// The effects of a draft on the derived state.
pub(super) struct Effects {
    pub entries: Vec<EntryChange>,
    pub states: Vec<StateChange>,
    pub unions: Vec<UnionChange>,
    pub placements: Vec<PlacementChange>,
}

impl<'a, 'v, V: View> Draft<'a, 'v, V> {
    pub fn new(reader: &'a mut Reader<'v, V>, context: &'a CallContext<'a>) -> Self {
        let (files, directories) = (SmallMap::default(), SmallMap::default());
        Self {
            reader,
            context,
            placed: SmallVec::new(),
            vacated_name: None,
            reused_name: None,
            operations: Vec::with_capacity(2),
            files,
            directories,
        }
    }

    /// The timestamp of the next operation.
    pub fn get_next_timestamp(&self) -> Timestamp {
        let sequence = Timestamp::FIRST_SEQUENCE + self.operations.len() as u32;
        Timestamp { time: self.context.time, origin: self.context.origin, sequence }
    }

    /// The record of a file that the draft is about to change.
    pub fn load_file(&mut self, inode: Inode) -> Result<&mut FileRecord, V::Error> {
        self.files.get_or_try_insert(&inode, || Ok(self.reader.read_file(inode)?.cloned().unwrap_or_default()))
    }

    /// Like [`Self::load_file`], for a change that reads `part`.
    pub fn load_file_part(&mut self, inode: Inode, part: RecordPart<'_>) -> Result<&mut FileRecord, V::Error> {
        let rows = self.reader.read_file_part(inode, part)?;
        if let Some(record) = self.files.get_mut(&inode) {
            record.add_rows(rows);
        }
        self.load_file(inode)
    }

    /// The record of a directory that the draft is about to change.
    pub fn load_directory(&mut self, inode: Inode) -> Result<&mut DirectoryRecord, V::Error> {
        self.directories.get_or_try_insert(&inode, || {
            self.reader.view.lock_topology(TopologyLock::Write(inode))?;
            self.reader.read_topology(|topology| topology.get_record(inode).unwrap_or_default())
        })
    }

    pub fn emit_operation(
        &mut self,
        inode: Inode,
        touched_parents: TouchedParents,
        change: Change,
    ) -> PlanResult<(), V> {
        let stamp = Stamp { timestamp: self.get_next_timestamp(), wall_time: self.context.wall_time };
        match &change {
            Change::File(change) => self.load_file(inode)?.apply_change(stamp, change),
            Change::Directory(change) => self.load_directory(inode)?.apply_change(stamp.timestamp, change),
            Change::DirectoryAttributes(_)
            | Change::UnionAccess(_)
            | Change::RestrictDirectory(_)
            | Change::ReportUndoneMove { .. }
            | Change::SetPolicy(..) => {}
        }
        self.operations.push(Operation { inode, stamp, touched_parents, change });
        Ok(())
    }

    /// Derives the effects in the same way as a merge, and locks the directories that they reach.
    pub fn evaluate_effects(&mut self) -> PlanResult<Effects, V> {
        let (mut claims, mut states, mut unions, mut placements) = Default::default();
        let records = self.directories.as_slice();
        if !records.is_empty() {
            let changes = self.reader.view.access_topology(|topology| topology.evaluate_records(records))?;
            for inode in changes.written.into_iter().filter(|inode| !self.directories.contains_key(inode)) {
                self.reader.view.lock_topology(TopologyLock::Write(inode))?;
            }
            for inode in changes.ancestors.into_iter().chain(changes.parents) {
                self.reader.view.lock_topology(TopologyLock::Read(inode))?;
            }
            (claims, states, unions, placements) = (changes.claims, changes.states, changes.unions, changes.placements);
        }
        for &(inode, ref record) in self.files.as_slice() {
            let before = self.reader.read_file(inode)?.map(|record| record.list_claims(inode));
            diff_claims(before.unwrap_or_default(), record.list_claims(inode), &mut claims);
        }
        let entries = update_entries(self.reader, &claims, self.context.site_names)?;
        Ok(Effects { entries, states, unions, placements })
    }

    pub fn into_plan(mut self, effects: Effects, collisions: Vec<CollisionChange>) -> Plan {
        let Effects { entries, states, unions, .. } = effects;
        let create_update = |(inode, after)| FileUpdate { inode, before: self.reader.take_file(inode), after };
        let files = self.files.drain().map(create_update).collect();
        Plan {
            operations: self.operations,
            files,
            directories: self.directories.drain().collect(),
            entries,
            collisions,
            unions,
            states,
            vacated_name: self.vacated_name,
            reused_name: self.reused_name,
        }
    }
}
