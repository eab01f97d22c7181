//! The steps that check the [`Relocation`]s of a merge. A cut without one skips all of them.
//!
//! | Step | Shards | Work |
//! |---|---|---|
//! | 0 | all | find the relocations of their records |
//! | 1 | topology | adds those of [departures](super::departures), drops the harmless ones, and lists the ancestors of the others in the merged tree |
//! | 2 | homes of those | report their merged ownership, and the [search accesses](crate::search_access) that step 1 has lacked |
//! | 3 | topology | computes the restrictions |
//! | 4 | those of restricted inodes | apply them, and mark them for [publication](crate::mutation) |

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use pandofs_crdt::{
    AccessRegister, Change, FOREIGN_WRITER_BIT, FileChange, FileRecord, Inode, Link, Operation, OperationContext,
    Ownership, Relocation, Restrictions, SearchAccess, Timestamp, compute_restrictions,
};
use pandofs_protocol::is_directory_inode;
use pandofs_runtime::{HashMap, HashSet, count, probe};
use pandofs_storage::ScanLimit;
use pandofs_store::{JobAborted, JobStep, LockMode, Write, WriteBatch};
use pandofs_transport::{ShardId, SiteId};

use super::departures::{ShardFindings, find_relocations};
use super::inherited_access::merge_inherited_access;
use super::message::{Message, Outbox, decode_messages};
use super::openings::{OpeningCheck, report_content_changes};
use super::topology::Draft;
use super::undone_moves::check_undone_moves;
use crate::application::NodeState;
use crate::locks::{get_header_lock, get_path_change_lock};
use crate::mutation::{NameRace, write_raced_names};
use crate::passing_moves::lock_paths;
use crate::path_changes::{CheckState, PathChangeKey, write_path_change};
use crate::rows::{Header, HeaderDelta, RowKey, decode_stored, ranges};
use crate::search_access::write_search_access;
use crate::topology_worker::JobTopology;
use crate::writes::{write_directory_access_race, write_header};

/// The contexts of the operations of a cut, by inode and timestamp.
pub(super) type OperationContexts = HashMap<(Inode, Timestamp), OperationContext>;

/// Step 0 on a data shard.
#[derive(Clone)]
pub(super) struct FileRelocations {
    contexts: Arc<OperationContexts>,
    /// For the links of formats 1 to 3, which have none.
    default_context: OperationContext,
    /// The files that the cut links or moves, and that can have unsaved edits.
    edited_files: HashSet<Inode>,
    relocations: Vec<Relocation>,
    /// The writes to files of which only some links were loaded.
    partial_writes: Vec<(Inode, Timestamp)>,
    /// Of the files in both lists.
    ownerships: BTreeMap<Inode, Ownership>,
    /// The files that a race with a change of their own access has restricted.
    restricted_files: Vec<Inode>,
    /// The first race of each file between a write and a call that has vacated its name.
    raced_names: BTreeMap<Inode, NameRace>,
    site: SiteId,
}

impl FileRelocations {
    pub fn new(state: &NodeState, shard: ShardId, operations: &[Operation], contexts: Arc<OperationContexts>) -> Self {
        let links = operations.iter().filter(|each| matches!(each.change, Change::File(FileChange::Link { .. })));
        let edited_files =
            links.map(|each| each.inode).filter(|&inode| state.file_leaders.is_edited(shard, inode)).collect();
        Self {
            contexts,
            default_context: OperationContext {
                merged: state.get_log_check(shard).trimmed.borrow().clone(),
                ..OperationContext::default()
            },
            edited_files,
            relocations: Vec::new(),
            partial_writes: Vec::new(),
            ownerships: BTreeMap::new(),
            restricted_files: Vec::new(),
            raced_names: BTreeMap::new(),
            site: state.create_stamp(0).timestamp.origin,
        }
    }

    /// Whether both were created from the same state of the shard.
    pub fn has_same_state(&self, other: &Self) -> bool {
        self.default_context.merged == other.default_context.merged && self.edited_files == other.edited_files
    }

    pub fn apply_operation(&mut self, record: &mut FileRecord, operation: &Operation) {
        let &Operation { inode, stamp, change: Change::File(ref change), .. } = operation else { return };
        let (context, previous_count) = (self.contexts.get(&(inode, stamp.timestamp)), self.relocations.len());
        let context = context.or(matches!(change, FileChange::Link { .. }).then_some(&self.default_context));
        let edited_parents = self.edited_files.contains(&inode).then(|| record.list_parents());
        let previous_ownership = record.attributes.ownership.get_value();
        if let Some(raced) = record.find_raced_name(self.site, stamp.timestamp, change, context) {
            self.raced_names.entry(inode).or_insert(NameRace::OwnWrite(raced));
        } else if record.is_write_to_vacated_name(self.site, change, context) {
            self.raced_names.entry(inode).or_insert(NameRace::OwnRename(stamp.timestamp.origin));
        }
        record.merge_change(inode, stamp, change, context, &mut self.relocations);
        if record.restrict_widened_access(stamp.timestamp, change, context, previous_ownership) {
            self.restricted_files.push(inode);
        }
        let has_raced = self.relocations.len() > previous_count;
        if let Some(parents) = edited_parents {
            self.relocations.extend(record.list_edit_relocations(inode, &parents, stamp.timestamp));
        }
        let is_partial_write =
            matches!(change, FileChange::Write { .. }) && context.is_some() && record.overflow.unloaded_link_count > 0;
        self.partial_writes.extend(is_partial_write.then_some((inode, stamp.timestamp)));
        if is_partial_write || self.relocations.len() > previous_count || self.ownerships.contains_key(&inode) {
            // An open handle alone proves no race, so it does not change the owner.
            let is_marked = self.ownerships.get(&inode).is_some_and(|each| each.mode & FOREIGN_WRITER_BIT != 0);
            let ownership = match has_raced || is_partial_write || is_marked {
                true => record.get_marked_ownership(),
                false => record.attributes.ownership.get_value(),
            };
            self.ownerships.insert(inode, ownership);
        }
    }

    pub async fn send_relocations(
        mut self,
        state: &NodeState,
        step: &mut JobStep,
        outbox: &mut Outbox,
    ) -> Result<(), JobAborted> {
        self.restricted_files.into_iter().for_each(|inode| mark_restriction(step, inode));
        write_raced_names(state, step, self.raced_names);
        for (inode, timestamp) in self.partial_writes {
            let context = &self.contexts[&(inode, timestamp)];
            for link in read_unobserved_links(state, step, inode, timestamp, context).await? {
                self.relocations.extend(Relocation::from_write(inode, timestamp, context, &link));
            }
        }
        if !self.relocations.is_empty() {
            let message = outbox.get_message(ShardId::TOPOLOGY);
            message.relocations.extend(self.relocations);
            message.ownerships.extend(self.ownerships);
        }
        Ok(())
    }
}

fn mark_restriction(step: &mut JobStep, inode: Inode) {
    probe!("namespace.inode_restricted");
    step.write(Write::Put { key: &RowKey::UnpublishedRestriction(inode).encode_inline()[..], value: &[] });
}

/// The placements in the committed `Link` rows of `inode` that the operation at `timestamp` has not observed.
async fn read_unobserved_links(
    state: &NodeState,
    step: &mut JobStep,
    inode: Inode,
    timestamp: Timestamp,
    context: &OperationContext,
) -> Result<Vec<Link>, JobAborted> {
    let other_sites = state.list_sites().filter(|&site| site != timestamp.origin);
    let start_time = other_sites.map(|site| context.merged.get(site)).min().unwrap_or(0);
    let (range, mut links) = (ranges::get_link_index_range(inode, start_time), Vec::new());
    for (key, value) in step.get_table().scan(&range, ScanLimit::UNLIMITED) {
        step.yield_if_due().await?;
        if let Some(RowKey::LinkIndex { timestamp: placement, .. }) = RowKey::decode(&key)
            && !context.has_observed(timestamp, placement)
            && let Some(row) = step.get_table().get(&RowKey::Link { inode, link_id: decode_stored(&value) }.encode())
        {
            links.extend(decode_stored::<Vec<Link>>(&row).into_iter().filter(|link| link.timestamp == placement));
        }
    }
    Ok(links)
}

/// What the topology shard keeps from step 1 to step 3.
#[derive(Default)]
pub(super) struct ExposureCheck {
    relocations: Vec<Relocation>,
    parents: HashMap<Inode, Inode>,
    ownerships: HashMap<Inode, Ownership>,
    openings: Option<OpeningCheck>,
}

impl ExposureCheck {
    /// Step 1.
    pub async fn start(state: &NodeState, step: &mut JobStep, draft: &mut Draft) -> Result<Self, JobAborted> {
        check_undone_moves(state, step, draft).await?;
        let mut check = Self::default();
        let mut input = ShardFindings::default();
        for (_, message) in decode_messages(mem::take(&mut step.messages)) {
            input.file_relocations.extend(message.relocations);
            check.ownerships.extend(message.ownerships);
            input.narrowings.extend(message.narrowings);
            input.accesses.extend(message.search_accesses);
        }
        let findings = find_relocations(state, step, draft, input).await?;
        check.relocations = findings.relocations;
        let mut outbox = Outbox::new(state, ShardId::TOPOLOGY);
        if let Some(input) = findings.opening_input {
            count!("merges.with_opening");
            let store = state.store.upgrade().ok_or(JobAborted)?;
            for shard in store.router.layout.list_shards().filter(|&shard| shard != ShardId::TOPOLOGY) {
                outbox.get_message(shard).openings.ranges.clone_from(&input.ranges);
            }
            check.openings = Some(OpeningCheck::start(state, step, input).await?);
        }
        if check.relocations.is_empty() && findings.missing_accesses.is_empty() {
            step.send_all(outbox.encode_messages());
            return Ok(check);
        }
        state.topology.catch_up(step).await?;
        let mut directories = HashSet::default();
        for start in check.relocations.iter().flat_map(|each| each.sources.iter().chain([&each.target])) {
            step.yield_if_due().await?;
            let (topology, mut directory) = (state.topology.borrow(), *start);
            while directories.insert(directory)
                && let Some(parent) = draft.get_merged_parent(&topology, directory)
            {
                check.parents.insert(directory, parent);
                directory = parent;
            }
        }
        directories.extend(check.relocations.iter().map(|each| each.inode).filter(|&inode| is_directory_inode(inode)));
        probe!("namespace.ownerships_requested");
        count!("merges.ownership_requests", directories.len() + findings.missing_accesses.len());
        for directory in findings.missing_accesses {
            outbox.get_message(state.shards.get_home_shard(directory)).search_access_requests.push(directory);
        }
        for directory in directories {
            outbox.get_message(state.shards.get_home_shard(directory)).ownership_requests.push(directory);
        }
        step.send_all(outbox.encode_messages());
        Ok(check)
    }

    /// Step 3, and step 5 if that needs further ownerships. `split_members` are the directories that the merge splits.
    pub async fn receive_reports(
        mut self,
        state: &NodeState,
        step: &mut JobStep,
        split_members: &HashSet<Inode>,
    ) -> Result<Self, JobAborted> {
        let messages = mem::take(&mut step.messages);
        let add_reports = move || {
            let mut writes = WriteBatch::default();
            for (_, message) in decode_messages(messages) {
                self.ownerships.extend(message.ownerships);
                for (directory, access) in message.search_accesses {
                    write_search_access(directory, Some(access), &mut |write| writes.push(write));
                }
                if let Some(check) = &mut self.openings {
                    check.registers.extend(message.openings.registers);
                    check.changes.extend(message.openings.changes);
                    check.file_ownerships.extend(message.openings.file_ownerships);
                }
            }
            (self, writes)
        };
        let (mut check, writes) = step.run_computation(add_reports).await?;
        step.write_all(writes);
        if let Some(mut openings) = check.openings.take_if(|_| step.index == super::RESTRICTING_STEP) {
            let select = move |copy: &mut JobTopology| (openings.select_racing_changes(copy), openings);
            let (directories, openings) = state.topology_worker.run_computation(step, select).await?;
            check.openings = Some(openings);
            let mut outbox = Outbox::new(state, ShardId::TOPOLOGY);
            for &directory in &directories {
                outbox.get_message(state.shards.get_home_shard(directory)).ownership_requests.push(directory);
            }
            if !directories.is_empty() {
                probe!("namespace.opening_raced");
                step.send_all(outbox.encode_messages());
                return Ok(check);
            }
        }
        check.send_restrictions(state, step, split_members).await.map(|()| Self::default())
    }

    async fn send_restrictions(
        mut self,
        state: &NodeState,
        step: &mut JobStep,
        split_members: &HashSet<Inode>,
    ) -> Result<(), JobAborted> {
        let compute = move || {
            // Anybody who could enter a directory can have written in it.
            let directories = self.ownerships.iter_mut().filter(|(inode, _)| is_directory_inode(**inode));
            directories.for_each(|(_, ownership)| ownership.mode |= FOREIGN_WRITER_BIT);
            let mut restrictions = compute_restrictions(&self.relocations, &self.parents, &mut self.ownerships);
            if let Some(check) = self.openings {
                check.add_restrictions(self.ownerships, &mut restrictions);
            }
            restrictions
        };
        let restrictions = step.run_computation(compute).await?;
        let directories = restrictions.keys().copied().filter(|&inode| is_directory_inode(inode));
        let locks = directories.map(|directory| (get_path_change_lock(directory), LockMode::Shared));
        lock_paths(state, step, locks.collect()).await?;
        let mut outbox = Outbox::new(state, ShardId::TOPOLOGY);
        for (inode, restrictions) in restrictions {
            step.yield_if_due().await?;
            if is_directory_inode(inode) {
                write_search_access(inode, None, &mut |write| step.write(write));
            }
            // A restriction narrows a directory at each site that has merged all its causes.
            for timestamp in restrictions.list_causes().filter(|_| is_directory_inode(inode)) {
                let narrowing = PathChangeKey { directory: inode, former_parent: None, timestamp };
                write_path_change(narrowing, CheckState::Unchecked, &mut |write| step.write(write));
            }
            let is_split = split_members.contains(&inode) || state.is_split(ShardId::TOPOLOGY, inode);
            for shard in state.shards.list_partition_shards(inode, is_split) {
                outbox.get_message(shard).restrictions.push((inode, restrictions.clone()));
            }
        }
        step.send_all(outbox.encode_messages());
        Ok(())
    }
}

/// Step 2. `file_writes` and `header_writes` are those of the earlier steps.
pub(super) async fn answer_requests(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    Message { ownership_requests: requests, search_access_requests: access_requests, openings, .. }: Message,
    file_writes: &WriteBatch,
    header_writes: &WriteBatch,
) -> Result<(), JobAborted> {
    let list_members = |inode| state.get_union(shard, inode).map_or(vec![inode], |union| union.members.clone());
    let requests = Vec::from_iter(requests.into_iter().map(|directory| (directory, list_members(directory))));
    let members = Vec::from_iter(requests.iter().flat_map(|(_, members)| members).chain(&access_requests).copied());
    let headers = lock_merged_headers(step, members, LockMode::Shared, header_writes).await?;
    let mut outbox = Outbox::new(state, shard);
    let reply = outbox.get_message(ShardId::TOPOLOGY);
    report_content_changes(state, shard, step, (&openings.ranges, file_writes), reply).await?;
    let Message { ownerships, search_accesses, openings, .. } = reply;
    for directory in access_requests.into_iter().filter(|directory| headers[directory].is_known()) {
        step.yield_if_due().await?;
        search_accesses
            .push((directory, SearchAccess::from_register(&headers[&directory].attributes.common.ownership)));
    }
    for (directory, members) in requests.iter().filter(|(directory, _)| headers[directory].is_known()) {
        step.yield_if_due().await?;
        let registers = members.iter().map(|member| &headers[member].attributes.common.ownership);
        ownerships.push((*directory, AccessRegister::combine_members(registers)));
        if step.index == super::SPLITTING_STEP {
            openings.registers.push((*directory, headers[directory].attributes.common.ownership.clone()));
        }
    }
    step.send_all(outbox.encode_messages());
    Ok(())
}

/// Step 4. `file_writes` and `header_writes` are those of the earlier steps.
pub(super) async fn apply_restrictions(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    restrictions: Vec<(Inode, Restrictions)>,
    file_writes: &WriteBatch,
    header_writes: &WriteBatch,
) -> Result<(), JobAborted> {
    let is_home = |inode| state.shards.get_home_shard(inode) == shard;
    for &(inode, _) in restrictions.iter().filter(|(inode, _)| is_home(*inode)) {
        mark_restriction(step, inode);
    }
    let registers = restrictions.into_iter().map(|(inode, each)| (inode, AccessRegister::from_restrictions(each)));
    let (directories, files): (Vec<_>, Vec<_>) = registers.partition(|(inode, _)| is_directory_inode(*inode));
    let writes = merge_inherited_access(step, files, file_writes).await?;
    step.write_all(writes);

    let inodes = directories.iter().map(|(inode, _)| *inode).collect();
    let headers = lock_merged_headers(step, inodes, LockMode::Exclusive, header_writes).await?;
    for (directory, register) in directories {
        step.yield_if_due().await?;
        let delta = HeaderDelta::from_ownership(&register);
        if is_home(directory) {
            write_directory_access_race(directory, &headers[&directory], &delta, &mut |write| step.write(write));
        }
        write_header(directory, &delta, false, &mut |write| step.write(write));
    }
    Ok(())
}

/// The committed headers of `directories`, with the ownership that they have after `writes`.
async fn lock_merged_headers(
    step: &mut JobStep,
    directories: Vec<Inode>,
    mode: LockMode,
    writes: &WriteBatch,
) -> Result<HashMap<Inode, Header>, JobAborted> {
    step.lock_all(directories.iter().map(|&directory| (get_header_lock(directory), mode))).await?;
    let keys = directories.iter().map(|&directory| RowKey::Header(directory).encode()).collect();
    let (values, writes) = (step.read_rows(keys).await?, writes.clone());
    let compute = move || {
        let rows = directories.into_iter().zip(values);
        let mut headers =
            HashMap::from_iter(rows.map(|(inode, value)| (inode, Header::decode(inode, value.as_deref()))));
        for write in writes.iter() {
            if let Write::Delta { key, delta } = write
                && let Some(RowKey::Header(directory)) = RowKey::decode(key)
                && let Some(header) = headers.get_mut(&directory)
                && let Some(register) = decode_stored::<HeaderDelta>(delta).get_ownership()
            {
                header.attributes.common.ownership.merge(register);
            }
        }
        headers
    };
    step.run_computation(compute).await
}
