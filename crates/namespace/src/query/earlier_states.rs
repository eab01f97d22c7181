//! Reads what a shard has retained of the earlier states of files, directories and names, from history and `Touched` rows.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use pandofs_crdt::{
    DirectoryRecord, FileKind, FileRecord, Inode, Link, Location, Ownership, Union, Version, VersionRows,
};
use pandofs_protocol::{
    AccessMask, Error, FileState, HistoryPage, HistoryQuery, HistoryRecord, MAX_HISTORY_QUERY_LENGTH, PRESENT, Touch,
    is_directory_inode,
};
use pandofs_runtime::{HashMap, HashSet};
use pandofs_storage::{KeyRange, Retention, ScanLimit, Table};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use super::QueryResult;
use super::peer::RowPage;
use crate::permissions::User;
use crate::rows::{Header, RowKey, decode_entry, decode_stored, ranges};
use crate::service::NamespaceService;
use crate::touches::{decode_touches, describe_version};

/// A page ends with the inode or name at which it has read this much. Of a row other than a file's, only so many of the newest
/// states count.
const PAGE: ScanLimit = ScanLimit { row_count: 4096, byte_count: 512 << 10 };
const NO_ACCESS: Ownership = Ownership { uid: 0, gid: 0, mode: 0 };

impl NamespaceService {
    pub(super) async fn read_history(
        &self,
        shard: ShardId,
        user: &User,
        query: &HistoryQuery,
    ) -> QueryResult<HistoryPage> {
        let length = match query {
            HistoryQuery::Inodes(inodes) => inodes.len(),
            HistoryQuery::Entries(locations) => locations.len(),
            HistoryQuery::Touches { names, inodes, origins, .. } => names.len().max(inodes.len()).max(origins.len()),
        };
        if length > MAX_HISTORY_QUERY_LENGTH {
            return Err(Error::InvalidArgument.into());
        }
        // This waits for the transactions that have been acknowledged, but are not yet applied here.
        self.store.reads.read_as_of(shard, self.store.router.clock.generate_timestamp(), |_| ()).await?;
        // A snapshot of the shard can unload the topology during any later wait.
        if shard == ShardId::TOPOLOGY {
            self.wait_for_topology().await?;
        }
        let (table, retention) = (self.state.get_table(shard), self.store.shards.get_retention(shard));
        let mut reader = StateReader { table: &table, retention: &retention, records: Vec::new(), byte_count: 0 };
        let mut rest = query.clone();
        let has_rest = match &mut rest {
            HistoryQuery::Inodes(inodes) => {
                while let Some((inode, through)) = inodes.pop_if(|_| reader.byte_count < PAGE.byte_count) {
                    if !is_directory_inode(inode) {
                        inodes.extend(reader.read_file(inode, through).map(|through| (inode, through)));
                    } else if shard == ShardId::TOPOLOGY {
                        reader.read_placements(inode, self.state.topology.borrow().get_placement(inode));
                    } else {
                        reader.read_directory_access(inode);
                    }
                }
                !inodes.is_empty()
            }
            HistoryQuery::Entries(locations) => {
                while let Some(location) = locations.pop_if(|_| reader.byte_count < PAGE.byte_count) {
                    reader.read_entries(location);
                }
                !locations.is_empty()
            }
            HistoryQuery::Touches { names, inodes, origins, cursor } => {
                let [displaced, touched] = [ranges::get_displaced_range(None), ranges::get_touched_range(None)];
                let has_displaced =
                    *cursor < touched.start && !table.scan(&displaced, ScanLimit::with_row_count(1)).is_empty();
                let (mut range, next) = if has_displaced { (displaced, Some(touched)) } else { (touched, None) };
                range.start = range.start.max(cursor.clone());
                let RowPage { rows, rest } = self.scan_rows(shard, range).await?;
                let (names, inodes) =
                    (HashSet::from_iter(names.iter().map(|name| &name[..])), HashSet::from_iter(&*inodes));
                for (key, value) in &rows {
                    let Some((origin, touches)) = decode_touches(key, value) else { continue };
                    let is_selected = |touch: &Touch| {
                        user.is_root() && origins.contains(&origin)
                            || inodes.contains(&touch.inode)
                            || touch.location.as_ref().is_some_and(|location| names.contains(&location.name[..]))
                    };
                    let touches = touches.into_iter().filter(is_selected);
                    reader.records.extend(touches.map(|touch| HistoryRecord::Touch(origin, touch)));
                }
                rest.or(next).map(|rest| *cursor = rest.start).is_some()
            }
        };
        let mut records = reader.records;
        // Any other host can act as root, and decides itself what its users get.
        if !user.is_root_trusted {
            records =
                Redactor { service: self, shard, user, decisions: HashMap::default() }.redact_records(records).await?;
        }
        Ok(HistoryPage { records, rest: has_rest.then_some(rest) })
    }
}

struct StateReader<'a> {
    table: &'a Table,
    retention: &'a Retention,
    records: Vec<HistoryRecord>,
    byte_count: usize,
}

/// The value of a row between two commit timestamps.
struct RowValue {
    since: u64,
    until: u64,
    value: Bytes,
}

impl StateReader<'_> {
    /// The newest retained values of `key` up to `through`, and the `through` for the older ones.
    fn list_values(&mut self, key: RowKey, through: u64, limit: ScanLimit) -> (Vec<RowValue>, Option<u64>) {
        let states = self.table.list_row_history(&key.encode(), 0..=through, self.retention, limit);
        let next = states.last().and_then(|state| state.timestamp.checked_sub(1));
        let (mut values, mut until) = (Vec::new(), through.saturating_add(1));
        for state in states {
            self.byte_count += state.value.as_ref().map_or(0, Bytes::len);
            values.extend(state.value.map(|value| RowValue { since: state.timestamp, until, value }));
            until = state.timestamp;
        }
        (values, next)
    }

    fn scan_values<T: serde::de::DeserializeOwned>(&mut self, range: KeyRange, timestamp: u64) -> Vec<T> {
        let rows = self.table.scan_as_of(&range, timestamp, ScanLimit::UNLIMITED).rows;
        self.byte_count += rows.iter().map(|(_, value)| value.len()).sum::<usize>();
        rows.iter().map(|(_, value)| decode_stored(value)).collect()
    }

    /// Returns the `through` for the older states.
    fn read_file(&mut self, inode: Inode, through: u64) -> Option<u64> {
        // A tombstone has no history, but a merge can still restrict its access.
        if let Some(value) = self.table.get(&RowKey::Tombstone(inode).encode()).filter(|_| through == PRESENT) {
            self.add_file_state(inode, PRESENT, &decode_stored(&value), Vec::new(), Vec::new());
        }
        let (values, next) = self.list_values(RowKey::File(inode), through, PAGE);
        for RowValue { since, until, value } in values {
            let record: FileRecord = decode_stored(&value);
            let (mut links, mut versions) = (record.list_visible_links(), record.versions.clone());
            if let Some(first) = record.get_first_link_id().filter(|_| record.overflow.link_row_count > 0) {
                let rows = self.scan_values::<Vec<Link>>(ranges::get_link_range_after(inode, first), since);
                links.extend(rows.into_iter().filter_map(|mut placements| placements.pop()));
            }
            if record.overflow.version_rows != VersionRows::None {
                versions.extend(
                    self.scan_values::<Version>(KeyRange::with_prefix(ranges::get_version_prefix(inode)), since),
                );
            }
            let head = record.get_head_version().map(|head| head.timestamp);
            versions.retain(|version| Some(version.timestamp) == head || !version.release.is_hidden(&record.links));
            // An expired state stays until its compaction. It still restricts the access, but offers no content.
            versions.retain(|_| self.retention.overlaps(since, until));
            self.add_file_state(inode, until, &record, links, versions);
        }
        next
    }

    fn add_file_state(
        &mut self,
        inode: Inode,
        until: u64,
        record: &FileRecord,
        links: Vec<Link>,
        versions: Vec<Version>,
    ) {
        let (register, is_regular) = (&record.attributes.ownership, record.kind == FileKind::Regular);
        let ownership = register.get_value();
        self.records.extend(is_regular.then(|| {
            HistoryRecord::File(FileState {
                inode,
                until,
                ownership,
                links: links.into_iter().map(|link| (link.location, link.timestamp)).collect(),
                versions: versions.iter().map(|version| describe_version(record, version)).collect(),
                detached_copies: register.get_detached_copies().to_vec(),
            })
        }));
    }

    /// Omits the placements above the `effective` one, which are moves that were undone.
    fn read_placements(&mut self, inode: Inode, effective: Option<pandofs_crdt::Placement>) {
        let values = self.list_values(RowKey::Directory(inode), PRESENT, PAGE).0;
        let mut placements =
            Vec::from_iter(values.iter().flat_map(|row| decode_stored::<DirectoryRecord>(&row.value).placements));
        placements.retain(|placement| effective.as_ref().is_none_or(|top| placement.timestamp <= top.timestamp));
        placements.sort_by_key(|placement| placement.timestamp);
        placements.dedup_by(|later, earlier| later.location == earlier.location);
        self.records.extend(placements.into_iter().map(|placement| HistoryRecord::DirectoryPlacement {
            inode,
            timestamp: placement.timestamp.pin.map_or(placement.timestamp.base, |(_, pinned_at)| pinned_at),
            location: placement.location,
        }));
    }

    fn read_directory_access(&mut self, inode: Inode) {
        let mut header = Header::decode(inode, self.table.get(&RowKey::Header(inode).encode()).as_deref());
        let mut next = Some(PRESENT);
        while let Some(through) = next.filter(|_| !header.is_known()) {
            let values;
            (values, next) = self.list_values(RowKey::Header(inode), through, ScanLimit::with_row_count(1));
            header = Header::decode(inode, values.first().map(|row| &row.value[..]));
        }
        let assignments = header.attributes.common.ownership.list_current_assignments();
        let assigned_at = assignments.filter_map(|(timestamp, ..)| Some(timestamp?.time)).max().unwrap_or(0);
        let record = HistoryRecord::DirectoryAccess { inode, ownership: header.get_ownership(), assigned_at };
        self.records.extend(header.is_known().then_some(record));
    }

    fn read_entries(&mut self, location: Location) {
        let unions = self.list_values(RowKey::Union(location.parent), PRESENT, PAGE).0;
        let members = unions.iter().flat_map(|row| decode_stored::<Union>(&row.value).members);
        let mut inodes = BTreeSet::new();
        for member in BTreeSet::from_iter(members.chain([location.parent])) {
            let location = Location::new(member, location.name.clone());
            let values = self.list_values(RowKey::Entry(location.clone()), PRESENT, PAGE).0;
            inodes.extend(values.iter().map(|row| decode_entry(location.clone(), &row.value).claim.inode));
        }
        self.records.extend(inodes.into_iter().map(|inode| HistoryRecord::Entry { location: location.clone(), inode }));
    }
}

/// Removes from records what a user may not see.
struct Redactor<'a> {
    service: &'a NamespaceService,
    shard: ShardId,
    user: &'a User,
    decisions: HashMap<(Inode, u8), bool>,
}

impl Redactor<'_> {
    async fn redact_records(mut self, records: Vec<HistoryRecord>) -> Result<Vec<HistoryRecord>, StoreError> {
        let mut visible = Vec::new();
        for mut record in records {
            match &mut record {
                HistoryRecord::File(state) => {
                    let mut is_reachable = false;
                    for (location, _) in &mut state.links {
                        is_reachable |= self.redact_location(state.inode, location).await?;
                    }
                    is_reachable |= state.links.is_empty() && self.has_access(state.inode, AccessMask::NONE).await?;
                    if !self.redact_ownership(&mut state.ownership, is_reachable) {
                        state.versions.clear();
                    }
                }
                HistoryRecord::Touch(_, Touch { inode, location, version, .. }) => {
                    let is_reachable = match location {
                        Some(location) => self.redact_location(*inode, location).await?,
                        None => false,
                    };
                    if !self.redact_ownership(&mut version.ownership, is_reachable) {
                        (version.manifest, version.mtime) = Default::default();
                    }
                }
                HistoryRecord::DirectoryPlacement { inode, location, .. } => {
                    self.redact_location(*inode, location).await?;
                }
                HistoryRecord::DirectoryAccess { inode, .. } if self.has_access(*inode, AccessMask::NONE).await? => {}
                HistoryRecord::Entry { location, .. }
                    if self.has_access(location.parent, AccessMask::EXECUTE).await? => {}
                HistoryRecord::DirectoryAccess { .. } | HistoryRecord::Entry { .. } => continue,
            }
            visible.push(record);
        }
        Ok(visible)
    }

    /// Returns whether the user may look up the name.
    async fn redact_location(&mut self, inode: Inode, location: &mut Location) -> Result<bool, StoreError> {
        if !location.name.is_empty() && !self.has_access(location.parent, AccessMask::READ).await? {
            location.name = format!("\0{inode}").into();
        }
        self.has_access(location.parent, AccessMask::EXECUTE).await
    }

    /// Returns whether the user may read the file.
    fn redact_ownership(&self, ownership: &mut Ownership, is_reachable: bool) -> bool {
        if !is_reachable && !self.user.has_owner_rights(*ownership) {
            *ownership = NO_ACCESS;
        }
        is_reachable && self.user.check_access(*ownership, FileKind::Regular, AccessMask::READ).is_ok()
    }

    async fn has_access(&mut self, inode: Inode, mask: AccessMask) -> Result<bool, StoreError> {
        Ok(match self.decisions.entry((inode, mask.0)) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                *entry.insert(self.service.is_accessible(self.shard, self.user, inode, mask).await?)
            }
        })
    }
}
