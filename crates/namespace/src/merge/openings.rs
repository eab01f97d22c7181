//! Restricts what other sites have put below a directory before they had merged a call of this site that opens it.
//!
//! No record sees both calls, and a write does not know its ancestors. So the site of the opening checks each cut whose origins had yet
//! to merge one. Other merges add no step. The other sites get the restrictions from this one.
//!
//! | Step | Shards | Work |
//! |---|---|---|
//! | 1 | topology | names the parts of the cut that have not observed the newest opening |
//! | 2 | data | report the [`ContentChange`]s in those |
//! | 3 | topology | keeps those whose path their site has seen differently. If there are none, [`super::exposure`] continues as usual |
//! | 4 | homes of the barriers on those paths | report their ownership |
//! | 5, 6 | | steps 3 and 4 of [`super::exposure`] |

use std::collections::BTreeMap;

use pandofs_crdt::{
    ContentChange, FileKind, Inode, Ownership, PathView, Restrictions, SearchAccess, Timestamp,
    find_opening_restriction,
};
use pandofs_protocol::is_directory_inode;
use pandofs_runtime::{HashMap, HashSet};
use pandofs_store::{CutOrigin, JobAborted, JobStep, WriteBatch};
use pandofs_transport::{ShardId, SiteId};

use super::inherited_access::WrittenRows;
use super::merged_tree::MergedTree;
use super::message::Message;
use crate::application::NodeState;
use crate::file::load_record;
use crate::stream::decode_operation;
use crate::topology_worker::JobTopology;

/// An origin, and the timestamps after which and through which its operations are checked.
pub(super) type StreamRange = (SiteId, u64, u64);

/// A site that has observed this one through some time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Viewer {
    site: SiteId,
    observed_time: u64,
}

/// It sees the merged tree.
const MERGED_VIEWER: Viewer = Viewer { site: SiteId(0), observed_time: u64::MAX };

/// What the search of step 1 passes on.
pub(super) struct OpeningInput {
    pub tree: MergedTree,
    pub ranges: Vec<StreamRange>,
    /// The directory, former parent and origin of each departure of the cut.
    pub departures: HashSet<(Inode, Inode, SiteId)>,
}

/// The parts of the cut that have not observed this site's operation at `time`.
pub(super) fn list_concurrent_ranges(origins: &[CutOrigin], time: u64) -> Vec<StreamRange> {
    origins.iter().filter_map(|each| Some((each.origin, each.after, each.find_last_concurrent(time)?))).collect()
}

/// Those in `ranges` of the inboxes of `shard`.
async fn read_content_changes(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    ranges: &[StreamRange],
) -> Result<Vec<ContentChange>, JobAborted> {
    let (store, mut changes) = (state.store.upgrade().ok_or(JobAborted)?, Vec::new());
    for &(origin, mut after, through) in ranges {
        while after < through
            && let Some((items, end)) = store.shards.read_log_page(shard, origin, after)
        {
            after = end;
            for item in items.iter().filter(|item| item.timestamp <= through) {
                step.yield_if_due().await?;
                let (operation, annotations) = decode_operation(item)?;
                changes.extend(ContentChange::from_operation(&operation, annotations.context.as_ref()));
            }
        }
    }
    Ok(changes)
}

/// Step 2. Adds the changes of regular files in `ranges` to `reply`. `file_writes` are those of step 0.
pub(super) async fn report_content_changes(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    (ranges, file_writes): (&[StreamRange], &WriteBatch),
    reply: &mut Message,
) -> Result<(), JobAborted> {
    let mut changes = read_content_changes(state, shard, step, ranges).await?;
    if changes.is_empty() {
        return Ok(());
    }
    changes.sort_by_key(|change| change.inode);
    let table = step.get_table().clone();
    let mut rows = WrittenRows::new(&table, file_writes);
    for changes in changes.chunk_by(|left, right| left.inode == right.inode) {
        step.yield_if_due().await?;
        let Ok(record) = load_record(changes[0].inode, &mut rows);
        let Some(record) = record.filter(|record| record.kind != FileKind::Symlink) else { continue };
        let targets = record.list_parents();
        reply.openings.file_ownerships.push((changes[0].inode, record.get_marked_ownership()));
        reply.openings.changes.extend(changes.iter().filter(|_| !targets.is_empty()).map(|change| {
            let sources = if change.sources.is_empty() { &targets } else { &change.sources };
            ContentChange { sources: sources.clone(), targets: targets.clone(), ..change.clone() }
        }));
    }
    Ok(())
}

/// What the topology shard keeps from step 1 to step 5.
pub(super) struct OpeningCheck {
    site: SiteId,
    origins: Vec<CutOrigin>,
    input: OpeningInput,
    pub changes: Vec<ContentChange>,
    pub file_ownerships: Vec<(Inode, Ownership)>,
    /// By directory and site: the newest change of its access, unless another one has observed that.
    pub assignments: HashMap<(Inode, SiteId), (Timestamp, Ownership)>,
    /// The directories with an unstable change of access of this site that the viewer has merged.
    merged_changes: HashSet<(Inode, Viewer)>,
    views: HashMap<(Inode, Viewer), PathView>,
}

impl OpeningCheck {
    /// Step 1.
    pub async fn start(state: &NodeState, step: &mut JobStep, input: OpeningInput) -> Result<Self, JobAborted> {
        Ok(Self {
            site: state.create_stamp(0).timestamp.origin,
            origins: step.list_cut_origins()?,
            changes: read_content_changes(state, ShardId::TOPOLOGY, step, &input.ranges).await?,
            input,
            file_ownerships: Vec::new(),
            assignments: HashMap::default(),
            merged_changes: HashSet::default(),
            views: HashMap::default(),
        })
    }

    /// Step 3. Drops the changes that have raced no opening, and returns the directories whose ownership the others need.
    pub fn select_racing_changes(&mut self, copy: &JobTopology) -> HashSet<Inode> {
        let (mut required_views, mut directories) = (HashSet::default(), HashSet::default());
        for mut change in std::mem::take(&mut self.changes) {
            let viewer = self.get_viewer(&change);
            let (mut is_public, mut has_raced) = (false, false);
            for &source in &change.sources {
                let view = self.add_view(copy, source, viewer);
                // The root is on every path, so it matters only if its access has changed.
                is_public |= view.directories.iter().all(|&directory| directory == (Inode::ROOT, None));
                has_raced |= view.unobserved_change.is_some();
            }
            if is_public || !has_raced {
                continue;
            }
            if is_directory_inode(change.inode) {
                change.targets.extend(self.input.tree.get_parent(copy, change.inode));
                directories.insert(change.inode);
            }
            required_views.extend(change.sources.iter().chain(&change.former_parent).map(|&each| (each, viewer)));
            required_views
                .extend(change.targets.iter().chain(&change.former_parent).map(|&each| (each, MERGED_VIEWER)));
            self.changes.push(change);
        }
        for (start, viewer) in required_views {
            let view = self.add_view(copy, start, viewer);
            directories.extend(view.directories.iter().map(|(each, _)| *each));
        }
        directories
    }

    /// Step 5. `ownerships` has those of the requested directories.
    pub fn add_restrictions(
        self,
        mut ownerships: HashMap<Inode, Ownership>,
        restrictions: &mut BTreeMap<Inode, Restrictions>,
    ) {
        ownerships.extend(self.file_ownerships.iter().copied());
        for change in &self.changes {
            let starts = change.sources.iter().chain(&change.former_parent);
            let seen = HashMap::from_iter(starts.map(|&start| (start, self.create_seen_view(start, change))));
            let get_view = |start, is_seen| if is_seen { &seen[&start] } else { &self.views[&(start, MERGED_VIEWER)] };
            if let Some((scope, causes)) = find_opening_restriction(change, get_view, &ownerships) {
                restrictions.entry(change.inode).or_default().add_restriction(scope, &causes);
            }
        }
    }

    /// Where the site of `change` has itself replaced the former ownership of a directory before that, it has seen its own.
    fn create_seen_view(&self, start: Inode, change: &ContentChange) -> PathView {
        let viewer = self.get_viewer(change);
        let mut view = self.views[&(start, viewer)].clone();
        for (directory, former) in &mut view.directories {
            if let Some(&(assigned_at, ownership)) = self.assignments.get(&(*directory, viewer.site))
                && former.is_some()
                && assigned_at < change.timestamp
                && !self.merged_changes.contains(&(*directory, viewer))
            {
                *former = Some(ownership);
            }
        }
        view
    }

    fn get_viewer(&self, ContentChange { timestamp, .. }: &ContentChange) -> Viewer {
        let origin = self.origins.iter().find(|each| each.origin == timestamp.origin);
        let observed_time = origin.expect("the change is part of the cut").get_observed_time(timestamp.time);
        Viewer { site: timestamp.origin, observed_time }
    }

    /// The path of `start` without this site's changes that `viewer` has not observed. It follows all former parents of a directory.
    fn add_view(&mut self, copy: &JobTopology, start: Inode, viewer: Viewer) -> &PathView {
        let Self { site, input: OpeningInput { tree, departures, .. }, views, merged_changes, .. } = self;
        views.entry((start, viewer)).or_insert_with(|| {
            let (mut view, mut visited, mut pending) = (PathView::default(), HashSet::default(), vec![start]);
            while let Some(directory) = pending.pop() {
                if !visited.insert(directory) {
                    continue;
                }
                pending.extend(copy.topology.get_members(&directory).iter().filter(|&&member| member != directory));
                let former = copy.path_changes.find_former_access(directory, viewer.observed_time);
                if copy
                    .path_changes
                    .find_former_access(directory, 0)
                    .is_some_and(|(at, _)| at.time <= viewer.observed_time)
                {
                    merged_changes.insert((directory, viewer));
                }
                let is_open =
                    directory != Inode::ROOT && tree.combine_members(copy, &[directory]) == SearchAccess::Open;
                if former.is_some() || !is_open {
                    view.directories.push((directory, former.map(|(_, ownership)| ownership)));
                }
                view.unobserved_change = view.unobserved_change.max(former.map(|(timestamp, _)| timestamp));
                let mut parent = tree.get_parent(copy, directory);
                for key in copy.path_changes.list_changes(directory) {
                    if let Some(former_parent) = key.former_parent
                        && key.timestamp.origin == *site
                        && key.timestamp.time > viewer.observed_time
                        // If the viewer has moved it out of that parent too, the races of the two moves decide.
                        && !departures.contains(&(directory, former_parent, viewer.site))
                        && !(copy.path_changes.list_departure_timestamps(former_parent, directory))
                            .any(|other| other.origin == viewer.site && other > key.timestamp)
                    {
                        view.unobserved_change = view.unobserved_change.max(Some(key.timestamp));
                        pending.push(former_parent);
                        parent = None;
                    }
                }
                pending.extend(parent);
            }
            view
        })
    }
}
