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
    AccessRegister, ContentChange, FileKind, Inode, Ownership, PathView, RestrictionScope, Restrictions, SearchAccess,
    Timestamp, find_opening_restriction, is_barrier,
};
use pandofs_protocol::is_directory_inode;
use pandofs_runtime::{HashMap, HashSet};
use pandofs_store::{CutOrigin, JobAborted, JobStep, WriteBatch};
use pandofs_transport::{ShardId, SiteId};

use super::inherited_access::WrittenRows;
use super::merged_tree::{MergedTree, MergedUnions};
use super::message::Message;
use crate::application::NodeState;
use crate::file::load_record;
use crate::path_changes::{FormerAccess, PathChangeKey};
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
    changed_accesses: Vec<ChangedAccess>,
    unions: Vec<SeenUnion>,
    /// Whether it includes a former parent.
    has_departure: bool,
}

/// A directory of a [`View`] whose access this site has changed.
struct ChangedAccess {
    /// Into [`PathView::directories`].
    index: usize,
    /// In a union, the member that the path leads through. Otherwise the directory itself.
    path_member: Inode,
    changed_at: Timestamp,
    former: FormerAccess,
    /// The other sites with an unstable narrowing of it. `None` if the viewer has merged an earlier unstable change of this site.
    narrowing_sites: Option<Vec<SiteId>>,
}

struct SeenUnion {
    path_member: Inode,
    members: Vec<Inode>,
    /// The one that the viewer's site has created.
    own_member: Option<Inode>,
}

/// What the search of step 1 passes on.
pub(super) struct OpeningInput {
    pub tree: MergedTree,
    pub unions: MergedUnions,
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
    /// Of the requested directories.
    pub registers: HashMap<Inode, AccessRegister>,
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
            registers: HashMap::default(),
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
            directories.extend(view.unions.iter().flat_map(|union| &union.members));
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
        let merged_starts = self.views.keys().filter(|(_, viewer)| *viewer == MERGED_VIEWER);
        let merged = HashMap::from_iter(merged_starts.map(|&(start, _)| (start, self.create_merged_view(start))));
        for change in &self.changes {
            let starts = change.sources.iter().chain(&change.former_parent);
            let seen = HashMap::from_iter(starts.map(|&start| (start, self.create_seen_view(start, change))));
            let get_view = |start, is_seen| if is_seen { &seen[&start] } else { &merged[&start] };
            let Some((scope, causes)) = find_opening_restriction(change, get_view, &ownerships) else { continue };
            match self.find_union_restriction(change, get_view, &ownerships) {
                Some((member, scope)) => {
                    restrictions.entry(member).or_default().add_restriction(scope, &[change.timestamp])
                }
                None => restrictions.entry(change.inode).or_default().add_restriction(scope, &causes),
            }
        }
    }

    /// The union that is restricted instead of the inode of `change`, because the site of `change` has created it too, and had yet to open it.
    /// The union would have stayed private if this site had not merged that member. That site lifts the restriction by opening it to everybody, so the union must be public.
    fn find_union_restriction<'a>(
        &self,
        change: &ContentChange,
        get_view: impl Fn(Inode, bool) -> &'a PathView,
        ownerships: &HashMap<Inode, Ownership>,
    ) -> Option<(Inode, RestrictionScope)> {
        let (&[start], viewer) = (&change.sources[..], self.get_viewer(change)) else { return None };
        let view = Some(&self.views[&(start, viewer)])
            .filter(|view| !view.has_departure && change.targets == change.sources)?;
        let (seen, merged) = (get_view(start, true), get_view(start, false));
        let opened = seen.find_highest_opened(merged, ownerships)?;
        let union = view.unions.iter().find(|union| union.members.contains(&opened))?;
        let own_member = union.own_member?;
        let register = self.registers.get(&own_member)?;
        let is_unopened = match register.find_last_call(viewer.site) {
            Some(call) => call > change.timestamp,
            // A member that is private only by its union awaits no `chmod`, unless an earlier write of that site has restricted the union.
            None => {
                let get_member = |access: &ChangedAccess| view.path.directories[access.index].0;
                let accesses =
                    view.changed_accesses.iter().filter(|access| union.members.contains(&get_member(access)));
                let own_access = accesses.clone().find(|access| get_member(access) == own_member);
                let registers = union.members.iter().filter_map(|member| self.registers.get(member));
                let mut causes = (accesses.flat_map(|access| access.former.unstable_calls.iter().copied()))
                    .chain(registers.flat_map(|each| each.get_restrictions().list_causes()));
                is_barrier(own_access.map_or_else(|| register.get_assigned_value(), |access| access.former.assigned))
                    || causes.any(|cause| cause.origin == viewer.site)
            }
        };
        let &(_, ownership) = merged.directories.iter().find(|(each, _)| is_unopened && *each == union.path_member)?;
        let ownership = ownership.filter(|&each| !is_barrier(each))?;
        Some((union.path_member, seen.find_closing_scope(merged, ownership, ownerships)?))
    }

    /// The path of `start` in the merged tree. The restriction of a union is no barrier, because a `chmod` can lift it unobserved.
    fn create_merged_view(&self, start: Inode) -> PathView {
        let View { path, unions, .. } = &self.views[&(start, MERGED_VIEWER)];
        let mut path = path.clone();
        for union in unions {
            let registers = union.members.iter().filter_map(|member| self.registers.get(member));
            path.directories.retain(|(each, _)| !union.members.contains(each));
            path.directories.push((union.path_member, Some(AccessRegister::combine_unrestricted_members(registers))));
        }
        path
    }

    /// The path of `start` for the site of `change`, with the concurrent assignments that it has made or merged.
    fn create_seen_view(&self, start: Inode, change: &ContentChange) -> PathView {
        let viewer = self.get_viewer(change);
        let view = &self.views[&(start, viewer)];
        let mut path = view.path.clone();
        for access in view.changed_accesses.iter().rev() {
            let member = path.directories[access.index].0;
            let assignments = self.list_concurrent_assignments(access, member, viewer);
            let mut values = Vec::from_iter(assignments.iter().map(|&(_, value)| value));
            if !assignments.iter().any(|&(timestamp, _)| self.is_replacement(access, timestamp, viewer)) {
                // A site that has opened a union does not rely on the restriction for another site's write.
                let last_call = self.registers.get(&member).and_then(|register| register.find_last_call(viewer.site));
                let is_opened = last_call.is_some() && view.unions.iter().any(|union| union.members.contains(&member));
                values.push(if is_opened { access.former.assigned } else { access.former.ownership });
            }
            path.directories.splice(access.index..=access.index, values.into_iter().map(|value| (member, Some(value))));
        }
        path
    }

    /// The assignments of `member` that `viewer` has, and that are concurrent with this site's change. The viewer's own assignment of the
    /// member on the path stands for all members.
    fn list_concurrent_assignments(
        &self,
        access: &ChangedAccess,
        member: Inode,
        viewer: Viewer,
    ) -> Vec<(Timestamp, Ownership)> {
        let list_assignments = |directory| {
            let assignments =
                self.registers.get(&directory).into_iter().flat_map(AccessRegister::list_current_assignments);
            assignments.filter_map(|(timestamp, value, ..)| Some((timestamp?, value)))
        };
        let is_concurrent = |&(timestamp, _): &(Timestamp, Ownership)| {
            !self.follows_call(timestamp, access.changed_at, viewer) && viewer.has_observed(&self.origins, timestamp)
        };
        let own = list_assignments(access.path_member).filter(|(timestamp, _)| timestamp.origin == viewer.site);
        list_assignments(member).chain(own).filter(is_concurrent).collect()
    }

    /// Whether the concurrent `assignment` must have observed all that gave `viewer` the former access.
    fn is_replacement(&self, access: &ChangedAccess, assignment: Timestamp, viewer: Viewer) -> bool {
        let is_overruled_by = |&call: &Timestamp| {
            viewer.has_observed(&self.origins, call) && !self.follows_call(assignment, call, viewer)
        };
        access.narrowing_sites.as_ref().is_some_and(|sites| sites.iter().all(|&site| site == assignment.origin))
            && !access.former.unstable_calls.iter().any(is_overruled_by)
    }

    /// Whether `assignment` is known to have observed `call`. The merge records tell that only for the site of `viewer`.
    fn follows_call(&self, assignment: Timestamp, call: Timestamp, viewer: Viewer) -> bool {
        call.origin == assignment.origin
            || assignment.origin == viewer.site
                && call.time <= get_origin(&self.origins, viewer.site).get_observed_time(call.origin, assignment.time)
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
        while let Some(directory) = pending.pop() {
            if !visited.insert(directory) {
                continue;
            }
            let mut parent = self.input.tree.get_parent(copy, directory);
            let members = self.list_seen_members(copy, directory, viewer);
            for &member in &members {
                self.add_access(copy, &mut view, (member, directory), viewer);
                for key in copy.path_changes.list_changes(member) {
                    if let Some(former_parent) = key.former_parent
                        && key.timestamp.origin == self.site
                        && !viewer.has_observed(&self.origins, key.timestamp)
                        && !self.has_observed_equal_departure(copy, key, viewer)
                    {
                        view.path.unobserved_change = view.path.unobserved_change.max(Some(key.timestamp));
                        view.has_departure = true;
                        pending.push(former_parent);
                        parent = parent.filter(|_| member != directory);
                    }
                }
            }
            if members.len() > 1 {
                let find_creation = |&member: &Inode| self.input.unions.find_creation(copy, member);
                let is_own = |member: &Inode| find_creation(member).is_some_and(|each| each.origin == viewer.site);
                let own_member = members.iter().copied().find(is_own);
                view.unions.push(SeenUnion { path_member: directory, members, own_member });
            }
            pending.extend(parent);
        }
        view
    }

    /// The members of the union of `directory` that `viewer` has merged. A site can also have seen those that the cut separates.
    fn list_seen_members(&self, copy: &JobTopology, directory: Inode, viewer: Viewer) -> Vec<Inode> {
        let mut members = self.input.unions.get_members(copy, &directory).to_vec();
        let stored = copy.topology.get_members(&directory).iter().filter(|_| viewer != MERGED_VIEWER);
        members.extend(Vec::from_iter(stored.filter(|member| !members.contains(member))));
        members.retain(|&member| {
            let creation = self.input.unions.find_creation(copy, member).filter(|_| member != directory);
            creation.is_none_or(|creation| viewer.has_observed(&self.origins, creation))
        });
        members
    }

    /// Adds `member` to `view`, unless it is open for `viewer` and in the merged tree.
    fn add_access(&self, copy: &JobTopology, view: &mut View, (member, path_member): (Inode, Inode), viewer: Viewer) {
        let observed_time = viewer.get_observed_time(&self.origins, self.site);
        let mut changes = copy.path_changes.list_former_accesses(member, observed_time);
        let Some(first @ &(changed_at, _)) = changes.next() else {
            if member == Inode::ROOT || self.input.tree.combine_members(copy, &[member]) != SearchAccess::Open {
                view.path.directories.push((member, None));
            }
            return;
        };
        // An earlier change of this site that the viewer has merged can be concurrent with the other assignments.
        let is_first =
            copy.path_changes.list_former_accesses(member, 0).next().is_some_and(|(first, _)| *first == changed_at);
        let narrowings = copy.path_changes.list_changes(member).filter(|key| key.former_parent.is_none());
        let narrowing_sites = narrowings.map(|key| key.timestamp.origin).filter(|&site| site != self.site);
        let narrowing_sites = is_first.then(|| Vec::from_iter(narrowing_sites));
        // A later change can have superseded another site's call that the viewer has.
        let is_seen = |&call: &Timestamp| call.origin != self.site && viewer.has_observed(&self.origins, call);
        let superseding = changes.filter(|(_, former)| former.unstable_calls.iter().any(is_seen));
        for (changed_at, former) in [first].into_iter().chain(superseding).cloned() {
            let (index, narrowing_sites) = (view.path.directories.len(), narrowing_sites.clone());
            view.path.directories.push((member, Some(former.ownership)));
            view.changed_accesses.push(ChangedAccess { index, path_member, changed_at, former, narrowing_sites });
        }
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
