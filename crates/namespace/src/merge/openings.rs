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
use crate::path_changes::PathChangeKey;
use crate::stream::decode_operation;
use crate::topology_worker::JobTopology;

/// An origin, and the timestamps after which and through which its operations are checked.
pub(super) type StreamRange = (SiteId, u64, u64);

/// A site between two of its merges.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Viewer {
    site: SiteId,
    /// The timestamp of the first of those in its stream.
    start: u64,
}

/// It sees the merged tree.
const MERGED_VIEWER: Viewer = Viewer { site: SiteId(0), start: u64::MAX };

impl Viewer {
    /// The time through which it has merged `site`.
    fn get_observed_time(self, origins: &[CutOrigin], site: SiteId) -> u64 {
        match self == MERGED_VIEWER || site == self.site {
            true => u64::MAX,
            false => get_origin(origins, self.site).get_observed_time(site, self.start),
        }
    }

    /// Its own operations count even if they are later: such a call has seen the earlier writes of its site.
    fn has_observed(self, origins: &[CutOrigin], timestamp: Timestamp) -> bool {
        timestamp.time <= self.get_observed_time(origins, timestamp.origin)
    }
}

fn get_origin(origins: &[CutOrigin], site: SiteId) -> &CutOrigin {
    origins.iter().find(|each| each.origin == site).expect("the site is an origin of the cut")
}

/// The path of a directory without this site's changes that a [`Viewer`] has not observed.
#[derive(Default)]
struct View {
    path: PathView,
    replaceable_accesses: Vec<ReplaceableAccess>,
}

/// A former ownership that the viewer does not see if it has an assignment which is concurrent with this site's change.
struct ReplaceableAccess {
    /// Into [`PathView::directories`].
    index: usize,
    /// The directory with those assignments. In a union it is the member that the path leads through, and stands for all members.
    path_member: Inode,
    changed_at: Timestamp,
    /// The other sites with an unstable narrowing of it. It can be concurrent with the assignments of any further site.
    narrowing_sites: Vec<SiteId>,
}

/// What the search of step 1 passes on.
pub(super) struct OpeningInput {
    pub tree: MergedTree,
    pub ranges: Vec<StreamRange>,
    /// Those of the cut, sorted by directory.
    pub changes: Vec<PathChangeKey>,
}

/// The parts of the cut that have not observed the operation of `site` at `time`.
pub(super) fn list_concurrent_ranges(origins: &[CutOrigin], site: SiteId, time: u64) -> Vec<StreamRange> {
    origins.iter().filter_map(|each| Some((each.origin, each.after, each.find_last_concurrent(site, time)?))).collect()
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
    /// By directory: the changes of its access that no other one has observed.
    pub assignments: HashMap<Inode, Vec<(Timestamp, Ownership)>>,
    views: HashMap<(Inode, Viewer), View>,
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
                let view = &self.add_view(copy, source, viewer).path;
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
            directories.extend(view.path.directories.iter().map(|(each, _)| *each));
            directories.extend(view.replaceable_accesses.iter().map(|each| each.path_member));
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
            let get_view =
                |start, is_seen| if is_seen { &seen[&start] } else { &self.views[&(start, MERGED_VIEWER)].path };
            if let Some((scope, causes)) = find_opening_restriction(change, get_view, &ownerships) {
                restrictions.entry(change.inode).or_default().add_restriction(scope, &causes);
            }
        }
    }

    /// The path of `start` for the site of `change`, with the concurrent assignments that it has made or merged.
    fn create_seen_view(&self, start: Inode, change: &ContentChange) -> PathView {
        let viewer = self.get_viewer(change);
        let (view, origin) = (&self.views[&(start, viewer)], get_origin(&self.origins, viewer.site));
        let mut path = view.path.clone();
        for access in &view.replaceable_accesses {
            let is_replacement = |&&(timestamp, _): &&(Timestamp, Ownership)| {
                let is_concurrent = timestamp.origin != viewer.site
                    || origin.get_observed_time(self.site, timestamp.time) < access.changed_at.time;
                is_concurrent
                    && timestamp.origin != self.site
                    && viewer.has_observed(&self.origins, timestamp)
                    && access.narrowing_sites.iter().all(|&site| site == timestamp.origin)
            };
            let directory = path.directories[access.index].0;
            let assignments = self.assignments.get(&access.path_member).into_iter().flatten();
            let mut replacements = assignments.filter(is_replacement).map(|&(_, value)| (directory, Some(value)));
            if let Some(first) = replacements.next() {
                path.directories[access.index] = first;
                path.directories.extend(replacements);
            }
        }
        path
    }

    fn get_viewer(&self, ContentChange { timestamp, .. }: &ContentChange) -> Viewer {
        let &(start, _) = get_origin(&self.origins, timestamp.origin).get_observed_times(timestamp.time);
        Viewer { site: timestamp.origin, start }
    }

    fn add_view(&mut self, copy: &JobTopology, start: Inode, viewer: Viewer) -> &View {
        if !self.views.contains_key(&(start, viewer)) {
            self.views.insert((start, viewer), self.create_view(copy, start, viewer));
        }
        &self.views[&(start, viewer)]
    }

    /// It follows all former parents of a directory.
    fn create_view(&self, copy: &JobTopology, start: Inode, viewer: Viewer) -> View {
        let (mut view, mut visited, mut pending) = (View::default(), HashSet::default(), vec![start]);
        let is_member_observed = |member| {
            let creation = copy.topology.get_placement(member).and_then(|placement| placement.creation);
            creation.is_none_or(|creation| viewer.has_observed(&self.origins, creation.timestamp))
        };
        while let Some(directory) = pending.pop() {
            if !visited.insert(directory) {
                continue;
            }
            let mut parent = self.input.tree.get_parent(copy, directory);
            let members = copy.topology.get_members(&directory).iter().copied();
            for member in members.filter(|&member| member == directory || is_member_observed(member)) {
                self.add_access(copy, &mut view, (member, directory), viewer);
                for key in copy.path_changes.list_changes(member) {
                    if let Some(former_parent) = key.former_parent
                        && key.timestamp.origin == self.site
                        && !viewer.has_observed(&self.origins, key.timestamp)
                        && !self.has_observed_equal_departure(copy, key, viewer)
                    {
                        view.path.unobserved_change = view.path.unobserved_change.max(Some(key.timestamp));
                        pending.push(former_parent);
                        parent = parent.filter(|_| member != directory);
                    }
                }
            }
            pending.extend(parent);
        }
        view
    }

    /// Adds `member` to `view`, unless it is open for `viewer` and in the merged tree.
    fn add_access(&self, copy: &JobTopology, view: &mut View, (member, path_member): (Inode, Inode), viewer: Viewer) {
        let observed_time = viewer.get_observed_time(&self.origins, self.site);
        let Some((changed_at, ownership)) = copy.path_changes.find_former_access(member, observed_time) else {
            if member == Inode::ROOT || self.input.tree.combine_members(copy, &[member]) != SearchAccess::Open {
                view.path.directories.push((member, None));
            }
            return;
        };
        // An earlier change of this site that the viewer has merged can be concurrent with the other assignments.
        if copy.path_changes.find_former_access(member, 0).is_some_and(|(first, _)| first == changed_at) {
            let narrowings = copy.path_changes.list_changes(member).filter(|key| key.former_parent.is_none());
            let narrowing_sites =
                narrowings.map(|key| key.timestamp.origin).filter(|&site| site != self.site).collect();
            let index = view.path.directories.len();
            view.replaceable_accesses.push(ReplaceableAccess { index, path_member, changed_at, narrowing_sites });
        }
        view.path.directories.push((member, Some(ownership)));
        view.path.unobserved_change = view.path.unobserved_change.max(Some(changed_at));
    }

    /// Whether `viewer` has a concurrent move out of the same parent as this site's `departure`. The races of the two moves then decide.
    fn has_observed_equal_departure(&self, copy: &JobTopology, departure: PathChangeKey, viewer: Viewer) -> bool {
        let PathChangeKey { directory, former_parent, timestamp } = departure;
        let changes = &self.input.changes[self.input.changes.partition_point(|key| key.directory < directory)..];
        let in_cut = changes.iter().copied().take_while(|key| key.directory == directory);
        let stored = copy.path_changes.list_changes(directory).filter(|key| key.timestamp > timestamp);
        in_cut
            .chain(stored)
            .any(|key| key.former_parent == former_parent && viewer.has_observed(&self.origins, key.timestamp))
    }
}
