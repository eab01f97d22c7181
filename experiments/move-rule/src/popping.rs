//! Cycle popping: the production planner and topology, driven as the namespace drives them.

use std::convert::Infallible;

use pandofs_crdt::{
    Call, CallContext, Change, DirectoryChange, DirectoryRecord, DirectoryState, Entry, EntrySource, FileRecord,
    FileTime, Inode, Location, NameGroup, Placement, PlacementTimestamp, PlanError, Timestamp, Topology, TopologyLock,
    View, plan_call,
};
use pandofs_runtime::HashMap;

use crate::rule::{Horizons, Move, Rule, create_location};

/// As in the namespace.
const MAX_UNPRUNED_PLACEMENTS: usize = 8;

#[derive(Default)]
pub struct Popping(Topology);

impl Rule for Popping {
    /// The move and its pins.
    type Operations = Box<[(Inode, Timestamp, DirectoryChange)]>;

    fn add_directory(&mut self, inode: Inode, parent: Inode, time: u64) {
        let base = Timestamp { time, ..Timestamp::default() };
        let placement =
            Placement { timestamp: PlacementTimestamp { base, pin: None }, location: create_location(parent, inode) };
        let record =
            DirectoryRecord { placements: vec![placement], tokens: vec![base], file_partitions: 0, changed_at: time };
        self.0.set_record(inode, Some(&record));
    }

    fn get_parent(&self, inode: Inode) -> Option<Inode> {
        self.0.get_parent(inode)
    }

    fn plan_move(
        &mut self,
        timestamp: Timestamp,
        directory: Inode,
        destination: Inode,
        horizons: Horizons,
    ) -> Option<Self::Operations> {
        let (Timestamp { time, origin, .. }, wall_time) = (timestamp, FileTime::from_nanoseconds(timestamp.time));
        let context = CallContext { origin, time, wall_time, horizon: horizons.merged, site_names: &[] };
        let [source, target] =
            [self.get_parent(directory)?, destination].map(|parent| create_location(parent, directory));
        let plan = match plan_call(self, &context, &Call::RenameEntry { source, target }) {
            Err(PlanError::MoveIntoDescendant) => return None,
            result => result.expect("the source and the destination exist"),
        };
        let changes = plan.operations.into_iter().filter_map(|operation| match operation.change {
            Change::Directory(change) => Some((operation.inode, operation.stamp.timestamp, change)),
            _ => None,
        });
        Some(changes.collect())
    }

    fn apply_moves(&mut self, moves: &[&Move<Self::Operations>], horizons: Horizons) -> usize {
        let mut records = HashMap::default();
        for (inode, timestamp, change) in moves.iter().flat_map(|each| &each.operations) {
            let record = records.entry(*inode).or_insert_with(|| self.0.get_record(*inode).unwrap_or_default());
            record.apply_change(*timestamp, change);
        }
        let mut records = Vec::from_iter(records);
        for (inode, record) in
            records.iter_mut().filter(|(_, record)| record.placements.len() > MAX_UNPRUNED_PLACEMENTS)
        {
            self.0.prune_placements(*inode, record, horizons.stable);
        }
        self.0.set_records(&records).claims.len()
    }
}

/// Entries are derived from the topology, because a name identifies its directory.
impl EntrySource for Popping {
    type Error = Infallible;

    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, Infallible> {
        let inode = str::from_utf8(&location.name).ok().and_then(|name| name.parse().ok()).map(Inode);
        let claim = inode.and_then(|inode| self.0.get_claim(inode)).filter(|claim| claim.location == *location);
        Ok(claim.map(|claim| Entry { name: location.name.clone(), claim, is_contested: false }))
    }

    fn read_name_group(&mut self, _: NameGroup) -> Result<Vec<Entry>, Infallible> {
        unreachable!("names never clash")
    }
}

impl View for Popping {
    fn read_file(&mut self, _: Inode) -> Result<Option<FileRecord>, Infallible> {
        Ok(None)
    }

    fn read_copy_owner(&mut self, _: Inode) -> Result<Option<Inode>, Infallible> {
        Ok(None)
    }

    fn read_parent_state(&mut self, location: &Location) -> Result<DirectoryState, Infallible> {
        Ok(self.0.get_state(location.parent))
    }

    fn lock_topology(&mut self, _: TopologyLock) -> Result<(), Infallible> {
        Ok(())
    }

    fn access_topology<T>(&mut self, access: impl FnOnce(&mut Topology) -> T) -> Result<T, Infallible> {
        Ok(access(&mut self.0))
    }
}
