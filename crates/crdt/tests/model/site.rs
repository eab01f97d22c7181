//! In-memory sites that maintain their derived state only incrementally, as the namespace layer does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use pandofs_crdt::*;
use pandofs_runtime::codec;
use pandofs_types::SiteId;

use crate::batches::merge_records;

pub const OWNERSHIP: Ownership = Ownership { uid: 1, gid: 1, mode: 0o644 };

#[derive(Clone)]
pub struct Transaction {
    pub origin: usize,
    pub time: u64,
    /// The newest transaction of each site that the origin had merged.
    pub dependencies: Vec<u64>,
    pub operations: Vec<Operation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Entry,
    Group,
    File,
    CopyOwner,
    ParentState,
    Lock(TopologyLock),
    Topology,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Interrupt;

/// What a user sees at a location: the inode, and the content of a file.
pub type Listing = BTreeMap<Location, (Inode, Option<Content>)>;

#[derive(Default)]
pub struct Site {
    pub index: usize,
    pub site_names: Vec<String>,
    pub clock: u64,
    /// While set, each new directory is the top of a fileset.
    pub is_creating_fileset: bool,
    inode_count: u64,
    pub log: Vec<Transaction>,
    pub merged: Vec<u64>,
    /// What each site had merged when it committed its newest transaction that this site has merged.
    announced: Vec<Vec<u64>>,
    pub files: BTreeMap<Inode, FileRecord>,
    pub directory_attributes: BTreeMap<Inode, DirectoryAttributes>,
    pub topology: Topology,
    pub states: BTreeMap<Inode, DirectoryState>,
    entries: BTreeMap<(NameGroup, Name), Bytes>,
    /// The names that several members of a union have, as local calls maintain them.
    collisions: BTreeSet<Collision>,
    vacated_names: BTreeMap<Location, VacatedName>,
    /// The accesses of the latest call.
    pub accesses: Vec<Access>,
    /// The index of the access that fails.
    pub interrupt_index: Option<usize>,
}

pub fn create_sites(site_count: usize) -> Vec<Site> {
    let site_names: Vec<String> = ["p", "q", "r", "s", "t"][..site_count].iter().map(|name| name.to_string()).collect();
    let create_site = |index| Site {
        index,
        site_names: site_names.clone(),
        merged: vec![0; site_count],
        announced: vec![vec![0; site_count]; site_count],
        ..Site::default()
    };
    (0..site_count).map(create_site).collect()
}

/// Merges into `sites[receiver]` up to `limit` transactions of `origins` whose dependencies it has, as one batch.
pub fn deliver_batch(sites: &mut [Site], receiver: usize, origins: &[usize], limit: usize) {
    let (mut merged, mut batch) = (sites[receiver].merged.clone(), Vec::new());
    let find_next = |origin: &usize, merged: &[u64]| {
        let log = &sites[*origin].log;
        let next = log.get(log.partition_point(|transaction| transaction.time <= merged[*origin]))?;
        next.dependencies.iter().zip(merged).all(|(required, merged)| required <= merged).then_some(next)
    };
    while batch.len() < limit
        && let Some(transaction) = origins.iter().find_map(|origin| find_next(origin, &merged))
    {
        merged[transaction.origin] = transaction.time;
        batch.push(transaction.clone());
    }
    sites[receiver].merge_batch(&batch);
}

pub fn synchronize_sites(sites: &mut [Site]) {
    let origins: Vec<_> = (0..sites.len()).collect();
    origins.iter().for_each(|&receiver| deliver_batch(sites, receiver, &origins, usize::MAX));
}

pub fn create_content(text: &str) -> Content {
    Content { data: Bytes::copy_from_slice(text.as_bytes()), size: text.len() as u64 }
}

impl Site {
    pub fn allocate_inode(&mut self) -> Inode {
        self.inode_count += 1;
        Inode(self.inode_count * 8 + self.index as u64)
    }

    pub fn build_mkdir(&mut self, location: Location) -> Call {
        self.build_mkdir_with_mode(location, 0o755)
    }

    pub fn build_mkdir_with_mode(&mut self, location: Location, mode: u32) -> Call {
        Call::MakeDirectory { location, inode: self.allocate_inode(), ownership: Ownership { mode, ..OWNERSHIP } }
    }

    pub fn build_create(&mut self, location: Location, text: &str) -> Call {
        let (inode, content) = (self.allocate_inode(), create_content(text));
        Call::CreateFile { location, inode, kind: FileKind::Regular, device_number: 0, ownership: OWNERSHIP, content }
    }

    pub fn build_write(&mut self, inode: Inode, base: Option<Timestamp>, text: &str) -> Call {
        let (content, mtime) = (create_content(text), self.get_wall_time());
        Call::WriteFile {
            inode,
            base,
            content,
            mtime,
            copy_inode: self.allocate_inode(),
            first_copy_inode: None,
            attributes: None,
        }
    }

    /// Skewed between sites, so that its order differs from that of the timestamps.
    pub fn get_wall_time(&self) -> FileTime {
        FileTime { seconds: self.clock as i64 - 1000 * self.index as i64, nanoseconds: 0 }
    }

    pub fn plan_call(&mut self, call: &Call) -> Result<Plan, PlanError<Interrupt>> {
        let other_times = self.merged.iter().enumerate().filter(|(origin, _)| *origin != self.index);
        let context = CallContext {
            origin: SiteId(self.index as u16),
            time: self.clock + 1,
            wall_time: self.get_wall_time(),
            horizon: other_times.map(|(_, time)| *time).min().unwrap_or(u64::MAX),
            stable_horizon: self.get_stable_horizon(),
            site_names: &self.site_names.clone(),
            get_origin: |inode| SiteId(inode.0 as u16 % 8),
        };
        self.accesses.clear();
        let mut plan = plan_call(self, &context, call)?;
        if let (&Call::MakeDirectory { inode, .. }, true) = (call, self.is_creating_fileset) {
            plan.assign_fileset(inode, pandofs_crdt::FilesetId(inode));
        }
        Ok(plan)
    }

    pub fn run_call(&mut self, call: &Call) -> Plan {
        let plan = self.plan_call(call).unwrap_or_else(|error| panic!("{call:?} failed: {error:?}"));
        for update in &plan.files {
            assert_eq!(self.files.insert(update.inode, update.after.clone()), update.before);
        }
        for (inode, record) in &plan.directories {
            assert!(self.accesses.contains(&Access::Lock(TopologyLock::Write(*inode))));
            self.topology.set_record(*inode, Some(record));
        }
        for change in &plan.unions {
            assert!(self.accesses.contains(&Access::Lock(TopologyLock::Write(change.inode))));
            self.topology.set_union(change.inode, change.after.clone());
        }
        for change in plan.collisions.clone() {
            match change {
                CollisionChange::Remove(collision) => assert!(self.collisions.remove(&collision)),
                CollisionChange::Set(collision) => drop(self.collisions.insert(collision)),
            }
        }
        plan.operations.iter().for_each(|operation| self.update_directory_attributes(operation));
        plan.reused_name.iter().for_each(|location| _ = self.vacated_names.remove(location));
        self.vacated_names.extend(plan.vacated_name.clone());
        self.store_states(&plan.states);
        self.store_entries(&plan.entries);
        assert_eq!(self.collisions, self.list_collisions());
        self.commit_transaction(&plan.operations);
        plan
    }

    /// With no `operations`, a heartbeat.
    pub fn commit_transaction(&mut self, operations: &[Operation]) {
        self.clock += 1;
        let operations = codec::decode(&codec::encode(operations)).unwrap();
        self.log.push(Transaction {
            origin: self.index,
            time: self.clock,
            dependencies: self.merged.clone(),
            operations,
        });
        self.merged[self.index] = self.clock;
        self.announced[self.index] = self.merged.clone();
    }

    fn merge_batch(&mut self, batch: &[Transaction]) {
        let (mut previous_claims, mut inherited_access) = (BTreeMap::new(), Vec::new());
        let mut directories = BTreeMap::new();
        let mut reporting_directories = BTreeSet::new();
        for transaction in batch {
            self.clock = self.clock.max(transaction.time);
            self.merged[transaction.origin] = transaction.time;
            self.announced[transaction.origin] = transaction.dependencies.clone();
            for operation @ &Operation { inode, stamp, .. } in &transaction.operations {
                self.update_directory_attributes(operation);
                if let Change::File(change) = &operation.change {
                    let record = self.files.entry(inode).or_default();
                    previous_claims.entry(inode).or_insert_with(|| record.list_claims(inode));
                    inherited_access.extend(record.list_inherited_access(stamp.timestamp, change));
                    record.apply_change(stamp, change);
                } else if let Change::Directory(change) = &operation.change {
                    self.load_directory(&mut directories, inode).apply_change(stamp.timestamp, change);
                    reporting_directories.extend(change.can_remove_last_token().then_some(inode));
                }
            }
        }
        for (copy, register) in inherited_access {
            self.files.get_mut(&copy).unwrap().attributes.ownership.merge(&register);
        }
        let mut claims = Vec::new();
        for (inode, before) in previous_claims {
            diff_claims(before, self.files[&inode].list_claims(inode), &mut claims);
        }
        self.apply_claims(&claims);
        let parents = claims.iter().map(|change| change.get_claim().location.parent);
        reporting_directories.extend(parents.filter(|parent| self.topology.get_state(*parent) != DirectoryState::Live));
        let entries = self.list_member_entries();
        for inode in reporting_directories {
            let has_files =
                entries.iter().any(|entry| entry.claim.location.parent == inode && !entry.claim.is_directory());
            let record = self.load_directory(&mut directories, inode);
            record.file_partitions = u32::from(has_files && record.tokens.is_empty());
        }
        let changes = merge_records(&mut self.topology, &Vec::from_iter(directories)).0;
        self.store_states(&changes.states);
        self.apply_claims(&changes.claims);
        self.collisions = self.list_collisions();
    }

    fn is_colliding(&self, entry: &Entry) -> bool {
        let union = self.topology.get_union(entry.claim.location.parent);
        union.is_some_and(|union| {
            union.list_locations(&entry.name).filter_map(|each| self.get_member_entry(&each)).count() > 1
        })
    }

    fn list_collisions(&self) -> BTreeSet<Collision> {
        let colliding = self.list_member_entries().into_iter().filter(|entry| self.is_colliding(entry));
        colliding
            .map(|entry| Collision { is_directory: entry.claim.is_directory(), location: entry.get_location() })
            .collect()
    }

    fn get_stable_horizon(&self) -> u64 {
        *self.announced.iter().flatten().min().unwrap()
    }

    /// Returns the number of placements removed.
    pub fn prune_placements(&mut self) -> usize {
        let horizon = self.get_stable_horizon();
        let mut pruned_count = 0;
        for &inode in self.states.keys() {
            let mut record = self.topology.get_record(inode).unwrap();
            let previous_count = record.placements.len();
            self.topology.prune_placements(inode, &mut record, horizon);
            pruned_count += previous_count - record.placements.len();
            assert_eq!(self.topology.set_records(&[(inode, record)]).claims, []);
        }
        pruned_count
    }

    fn load_directory<'a>(
        &self,
        records: &'a mut BTreeMap<Inode, DirectoryRecord>,
        inode: Inode,
    ) -> &'a mut DirectoryRecord {
        records.entry(inode).or_insert_with(|| self.topology.get_record(inode).unwrap_or_default())
    }

    fn update_directory_attributes(&mut self, operation: &Operation) {
        for parent in operation.list_touched_parents() {
            let mut mtime = DirectoryMtime::default();
            mtime.apply_touch(operation.stamp, None);
            self.directory_attributes.entry(parent).or_default().merge_mtime(&mtime);
        }
        if let Change::DirectoryAttributes(update) = &operation.change {
            self.directory_attributes.entry(operation.inode).or_default().apply_update(operation.stamp, update);
        }
    }

    fn apply_claims(&mut self, claims: &[ClaimChange]) {
        let changes = update_entries(self, claims, &self.site_names.clone()).unwrap();
        self.store_entries(&changes);
    }

    fn store_states(&mut self, changes: &[StateChange]) {
        for change in changes {
            assert_eq!(self.states.insert(change.inode, change.after).unwrap_or_default(), change.before);
        }
    }

    fn store_entries(&mut self, changes: &[EntryChange]) {
        for EntryChange { location, before, after } in changes {
            assert_eq!(self.get_member_entry(location), *before);
            let key = (location.get_group(), location.name.clone());
            match after {
                Some(entry) => self.entries.insert(key, entry.encode_value().into_vec().into()),
                None => self.entries.remove(&key),
            };
        }
    }

    /// As in [`Self::list_entries`].
    pub fn get_entry(&self, location: &Location) -> Option<Entry> {
        self.list_entries().into_iter().find(|entry| entry.get_location() == *location)
    }

    /// What users see. Parents are representatives, and the site-local handles are left out.
    pub fn list_entries(&self) -> Vec<Entry> {
        let mut groups: BTreeMap<NameGroup, Vec<Entry>> = BTreeMap::new();
        for mut entry in self.list_member_entries() {
            entry.claim.location.parent = self.topology.get_representative(entry.claim.location.parent);
            entry.claim.handle = None;
            groups.entry(entry.claim.location.get_group()).or_default().push(entry);
        }
        groups.into_values().flat_map(|entries| combine_entries(entries, &self.site_names)).collect()
    }

    fn get_member_entry(&self, location: &Location) -> Option<Entry> {
        let value = self.entries.get(&(location.get_group(), location.name.clone()))?;
        Some(Entry::decode_value(location.clone(), value).unwrap())
    }

    pub fn list_member_entries(&self) -> Vec<Entry> {
        let decode_row = |((group, name), value): (&(NameGroup, Name), &Bytes)| {
            Entry::decode_value(Location::new(group.parent, name.clone()), value).unwrap()
        };
        self.entries.iter().map(decode_row).collect()
    }

    /// `None` for a directory.
    pub fn get_version(&self, claim: &Claim) -> Option<&Version> {
        match claim.copy_of {
            Some(owner) => self.files[&owner].get_copy_version(claim.inode),
            None => self.files.get(&claim.inode)?.get_head_version(),
        }
    }

    pub fn get_listing(&self) -> Listing {
        let get_content = |claim: &Claim| self.get_version(claim).map(|version| version.content.clone());
        let create_item = |entry: Entry| (entry.get_location(), (entry.claim.inode, get_content(&entry.claim)));
        self.list_entries().into_iter().map(create_item).collect()
    }

    /// Every entry that is reachable from the root, by path.
    pub fn list_paths(&self) -> BTreeMap<String, Entry> {
        let (entries, mut paths) = (self.list_entries(), BTreeMap::new());
        let mut pending = vec![(String::new(), Inode::ROOT)];
        while let Some((prefix, parent)) = pending.pop() {
            for entry in entries.iter().filter(|entry| entry.claim.location.parent == parent) {
                let path = prefix.clone() + str::from_utf8(&entry.name).unwrap();
                pending.extend(entry.claim.is_directory().then(|| (format!("{path}/"), entry.claim.inode)));
                paths.insert(path, entry.clone());
            }
        }
        paths
    }

    fn record_access(&mut self, access: Access) -> Result<(), Interrupt> {
        self.accesses.push(access);
        if self.interrupt_index == Some(self.accesses.len() - 1) { Err(Interrupt) } else { Ok(()) }
    }
}

impl EntrySource for Site {
    type Error = Interrupt;

    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, Interrupt> {
        self.record_access(Access::Entry)?;
        Ok(self.get_member_entry(location))
    }

    fn read_name_group(&mut self, group: NameGroup) -> Result<GroupEntries, Interrupt> {
        self.record_access(Access::Group)?;
        let keys = self.entries.keys().filter(|(other, _)| *other == group);
        let entries = keys.filter_map(|(_, name)| self.get_member_entry(&Location::new(group.parent, name.clone())));
        let is_conflicting = |entry: &Entry| entry.has_generated_name() || self.is_colliding(entry);
        Ok(match self.index % 2 {
            0 => GroupEntries::All(entries.collect()),
            _ => GroupEntries::Conflicting(entries.filter(is_conflicting).collect()),
        })
    }
}

impl View for Site {
    fn read_file(&mut self, inode: Inode) -> Result<Option<FileRecord>, Interrupt> {
        self.record_access(Access::File)?;
        Ok(self.files.get(&inode).map(|record| codec::decode(&codec::encode(record)).unwrap()))
    }

    fn read_copy_owner(&mut self, inode: Inode) -> Result<Option<Inode>, Interrupt> {
        self.record_access(Access::CopyOwner)?;
        Ok(self.files.iter().find(|(_, record)| record.get_copy_version(inode).is_some()).map(|(owner, _)| *owner))
    }

    fn read_vacated_name(&mut self, location: &Location) -> Result<Option<VacatedName>, Interrupt> {
        Ok(self.vacated_names.get(location).copied())
    }

    fn get_merged_time(&self, origin: SiteId) -> u64 {
        self.merged[origin.to_index()]
    }

    fn read_parent_state(&mut self, location: &Location) -> Result<DirectoryState, Interrupt> {
        self.record_access(Access::ParentState)?;
        Ok(self.states.get(&location.parent).copied().unwrap_or_default())
    }

    fn read_parent_union(&mut self, location: &Location) -> Result<Option<Arc<Union>>, Interrupt> {
        Ok(self.topology.get_union(location.parent).cloned())
    }

    fn lock_topology(&mut self, lock: TopologyLock) -> Result<(), Interrupt> {
        self.record_access(Access::Lock(lock))
    }

    fn access_topology<T>(&mut self, access: impl FnOnce(&mut Topology) -> T) -> Result<T, Interrupt> {
        assert!(self.accesses.iter().any(|access| matches!(access, Access::Lock(_))));
        self.record_access(Access::Topology)?;
        Ok(access(&mut self.topology))
    }
}
