//! The pruning of placements, by a resolution of only the stable ones.

use std::iter;

use pandofs_runtime::HashMap;

use super::nodes::coarsen_time;
use super::{RecordSummary, Topology};
use crate::{DirectoryRecord, Inode, PlacementTimestamp};

/// A walk of more steps than this is treated as if it could be on a cycle.
const MAX_DIRECT_WALK: usize = 64;

/// The effective placements if only those below `horizon` exist, for the directories that are deep or below a cycle.
/// Those placements never change, so each directory is resolved once per horizon.
#[derive(Default)]
pub(super) struct StableResolution {
    horizon: u64,
    effective: HashMap<Inode, Option<PlacementTimestamp>>,
}

impl Topology {
    /// Drops from `record` the placements of `inode` that can never be effective again. The tree does not change.
    ///
    /// This site must have merged every placement below `horizon`, and no site may add or retract one. Every later
    /// resolution pops at most those of them that a resolution of only these placements pops. The current resolution
    /// gives no such bound, because a late move can change it.
    pub fn prune_placements(&self, inode: Inode, record: &mut DirectoryRecord, horizon: u64) {
        let get_stable_parent = |inode: &Inode| {
            let node = self.nodes.get(*inode).filter(|node| node.has_record())?;
            if node.placed_at < coarsen_time(horizon) && !self.is_popped(*inode) {
                return node.get_parent();
            }
            let placements = RecordSummary::decode(&node.encoded_record).placements;
            placements.into_iter().rfind(|&(time, _)| time < horizon).map(|(_, parent)| parent)
        };
        // If the stable placements lead to the root, none of them is popped.
        let effective = if iter::successors(Some(inode), get_stable_parent).nth(MAX_DIRECT_WALK).is_none() {
            record.placements.iter().map(|placement| placement.timestamp).rfind(|each| each.base.time < horizon)
        } else {
            let resolution = &mut *self.stable_resolution.lock().expect("a panic ends the process");
            if resolution.horizon != horizon {
                *resolution = StableResolution { horizon, ..StableResolution::default() };
            }
            self.resolve_stable_ancestors(inode, resolution);
            resolution.effective[&inode]
        };
        record.placements.retain(|placement| Some(placement.timestamp) >= effective);
    }

    /// The placements of `inode` below `horizon`, and nothing else.
    fn get_stable_record(&self, inode: Inode, horizon: u64) -> Option<DirectoryRecord> {
        let mut placements = self.get_record(inode)?.placements;
        placements.retain(|placement| placement.timestamp.base.time < horizon);
        Some(DirectoryRecord { placements, ..DirectoryRecord::default() })
    }

    /// Loads the directories above `inode` into an empty topology. All loaded ones lead to the one that is loaded next.
    fn resolve_stable_ancestors(&self, inode: Inode, resolution: &mut StableResolution) {
        let (mut prefix, mut loaded, mut top) = (Self::default(), Vec::new(), inode);
        while !resolution.effective.contains_key(&top)
            && prefix.get_record(top).is_none()
            && let Some(record) = self.get_stable_record(top, resolution.horizon)
        {
            prefix.set_record(top, Some(&record));
            loaded.push(top);
            top = prefix.list_ancestors(top).last().unwrap_or(top);
        }
        let get_effective = |inode| (inode, prefix.get_placement(inode).map(|placement| placement.timestamp));
        resolution.effective.extend(loaded.into_iter().map(get_effective));
    }
}
