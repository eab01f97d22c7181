//! Decodes rows, checks each one by itself, and then runs the checks that need all of them.

use std::collections::{BTreeMap, BTreeSet};

use pandofs_crdt::{
    AccessRegister, DirectoryRecord, DirectoryState, Entry as StoredEntry, FileKind, FileRecord, Inode, Location,
};
use pandofs_namespace::rows::{AccessRace, CheckState, Header, LoggedMove, RowKey, TokenSecret, decode_displaced_row};
use pandofs_protocol::limits::validate_name;
use pandofs_protocol::{ShardMap, Touch};
use pandofs_runtime::codec::{DecodeError, Extensions, decode, encode};
use pandofs_transport::{Layout, ShardId, SiteId};

use crate::SiteReport;
use crate::compare::compare_entries;
use crate::derived::{check_derived_state, list_split_directories};
use crate::digest::{compute_file_fingerprint, compute_tree_digest};
use crate::filesets::check_filesets;
use crate::overflow::OverflowRows;
use crate::report::{Violations, report};
use crate::resolve::{Claim, assign_names, resolve_access, resolve_directories, resolve_file};
use crate::structure::check_structure;
use crate::tables::{Entry, File, Pair, Tables, hash_claim};
use crate::unions::check_unions;

/// Takes the namespace rows of all shards of one snapshot, in any order. No row makes it panic.
pub struct SiteChecker {
    layout: Layout,
    shards: ShardMap,
    tables: Tables,
    file_claims: Vec<Claim>,
    /// The records that have `overflow_rows`, with their shard and whether they are tombstones.
    partial_records: Vec<(ShardId, Inode, FileRecord, bool)>,
    overflow_rows: BTreeMap<Inode, OverflowRows>,
    move_logs: BTreeMap<ShardId, MoveLog>,
    /// Each tombstone with the timestamp of its last change. The stored ones include those of earlier changes.
    expiries: Pair<Vec<(Inode, u64, ShardId)>>,
    violations: Violations,
}

#[derive(Default)]
struct MoveLog {
    move_count: u64,
    slots: BTreeSet<u64>,
}

impl SiteChecker {
    pub fn new(layout: &Layout) -> Self {
        let (tables, file_claims, partial_records, overflow_rows, move_logs, violations) = Default::default();
        Self {
            layout: layout.clone(),
            shards: ShardMap::new(layout),
            tables,
            file_claims,
            partial_records,
            overflow_rows,
            move_logs,
            expiries: Pair::default(),
            violations,
        }
    }

    pub fn add_row(&mut self, shard: ShardId, key: &[u8], value: &[u8]) {
        let escaped_key = key.escape_ascii();
        let Some(row_key) = RowKey::decode(key) else {
            return report!(self.violations, CorruptRow, "{shard} has the unknown key \"{escaped_key}\"");
        };
        let is_on_its_shard = match row_key {
            RowKey::File(inode) | RowKey::Tombstone(inode) => shard == self.shards.get_home_shard(inode),
            RowKey::Directory(_) => shard == ShardId::TOPOLOGY,
            _ => true,
        };
        if !is_on_its_shard || row_key.encode() != key {
            report!(self.violations, MisplacedRow, "{row_key:?} is on {shard} under the key \"{escaped_key}\"");
        }
        if let Err(error) = self.decode_value(shard, row_key, key, value) {
            report!(self.violations, CorruptRow, "{shard} cannot decode the value of \"{escaped_key}\": {error}");
        }
    }

    pub fn finish(mut self, site: SiteId) -> SiteReport {
        self.add_partial_records();
        self.check_move_logs();
        self.check_expiries();
        let Self { layout, shards, mut tables, file_claims: mut claims, mut violations, .. } = self;
        tables.entries.sort_unstable_by(|left, right| left.get_location().cmp(&right.get_location()));
        tables.files.sort_unstable_by_key(|file| file.inode);
        let root_header = (shards.get_home_shard(Inode::ROOT), Header::create_initial(Inode::ROOT));
        tables.headers.entry(Inode::ROOT).or_insert_with(|| vec![root_header]);

        let directory_entries = check_structure(&tables, &mut violations);
        let (states, unions) = resolve_directories(&tables, &mut claims, &mut violations);
        compare_entries(&tables.entries, assign_names(claims, &layout), &mut violations);
        check_derived_state(&tables, &states, &layout, &mut violations);
        check_filesets(&tables, &layout, &mut violations);
        check_unions(&tables, &unions, shards, &mut violations);
        SiteReport {
            entry_count: Some(tables.entries.len() as u64),
            tree_digest: Some(compute_tree_digest(&tables)),
            split_directories: list_split_directories(&tables, &directory_entries),
            ..violations.into_report(layout.get_site_name(site))
        }
    }

    fn check_move_logs(&mut self) {
        for (shard, MoveLog { move_count, slots }) in &self.move_logs {
            if !slots.iter().copied().eq(0..LoggedMove::SLOT_COUNT.min(*move_count)) {
                report!(self.violations, WrongDerivedState, "{shard} logged {move_count} moves, but has other slots");
            }
        }
    }

    fn check_expiries(&mut self) {
        let Pair { mut stored, expected } = std::mem::take(&mut self.expiries);
        stored.sort_unstable();
        for (inode, _, shard) in expected.iter().filter(|expiry| stored.binary_search(expiry).is_err()) {
            report!(self.violations, WrongDerivedState, "{shard} lacks an expiry row for the deleted file {inode}");
        }
    }

    fn decode_value(&mut self, shard: ShardId, row_key: RowKey, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let tables = &mut self.tables;
        match row_key {
            RowKey::File(inode) | RowKey::Tombstone(inode) => {
                let (record, is_tombstone): (FileRecord, _) = (decode(value)?, row_key == RowKey::Tombstone(inode));
                match record.is_partial() {
                    true => self.partial_records.push((shard, inode, record, is_tombstone)),
                    false => self.add_file(shard, inode, &record, is_tombstone),
                }
            }
            RowKey::Version { inode, .. } => self.overflow_rows.entry(inode).or_default().versions.push(decode(value)?),
            RowKey::Link { inode, link_id } => {
                self.overflow_rows.entry(inode).or_default().links.push((link_id, decode(value)?))
            }
            RowKey::Touched { .. } => drop(decode::<(Vec<Touch>, Extensions)>(value)?),
            RowKey::Displaced { .. } => drop(decode_displaced_row(value)?),
            RowKey::Retained { .. } | RowKey::Incomplete { .. } | RowKey::SplitRequest(_) => {}
            RowKey::LoggedMove { slot } => {
                self.move_logs.entry(shard).or_default().slots.insert(slot);
                decode::<LoggedMove>(value)?;
            }
            RowKey::VacatedName(_) => decode::<pandofs_crdt::VacatedName>(value).map(drop)?,
            RowKey::FormerName(_) => decode::<Vec<pandofs_namespace::rows::NameLoss>>(value).map(drop)?,
            RowKey::RacedName(_) => decode::<(pandofs_namespace::rows::NameRace, u64)>(value).map(drop)?,
            RowKey::UnpublishedRestriction(_) => {}
            RowKey::FormerAccess { .. } => decode::<pandofs_namespace::rows::FormerAccess>(value).map(drop)?,
            RowKey::PathChange { .. } if CheckState::decode(value).is_some() => {}
            RowKey::PathChange { directory, .. } => {
                report!(
                    self.violations,
                    WrongDerivedState,
                    "a path change of directory {directory} has an invalid value"
                );
            }
            RowKey::Unlinked(..) | RowKey::Truncated(_) => {
                decode::<pandofs_namespace::rows::DiscardedVersion>(value).map(drop)?
            }
            RowKey::TokenSecret => decode::<TokenSecret>(value).map(drop)?,
            RowKey::LoggedMoveCount => self.move_logs.entry(shard).or_default().move_count = decode(value)?,
            RowKey::Entry(location) => self.add_entry(shard, StoredEntry::decode_value(location, value)?, value),
            RowKey::Header(inode) => {
                let header: Header = decode(value)?;
                if header.state != DirectoryState::Live {
                    tables.index_rows.expected.insert((shard, RowKey::Inactive(inode).encode().into(), Vec::new()));
                }
                if shard == self.shards.get_home_shard(inode) {
                    self.add_access(shard, inode, &header.attributes.common.ownership, None);
                }
                self.tables.headers.entry(inode).or_default().push((shard, header));
            }
            RowKey::Union(inode) => tables.unions.entry(inode).or_default().push((shard, decode(value)?)),
            RowKey::Collision(collision) => drop(tables.collisions.insert((shard, collision))),
            RowKey::UnionAccessRace(inode) => {
                decode::<AccessRace>(value)?;
                tables.union_access_races.insert((shard, inode));
            }
            RowKey::Successor(inode) => {
                decode::<(Inode, u64)>(value)?;
                tables.succeeded_members.push(inode);
            }
            RowKey::SearchAccess(inode) => tables.search_accesses.push((inode, decode(value)?)),
            RowKey::UnionScan(inode) => drop(tables.union_scans.insert((shard, inode))),
            RowKey::Split(inode) => tables.split_markers.entry(inode).or_default().push(shard),
            RowKey::Directory(inode) => self.add_directory(inode, decode(value)?),
            RowKey::Usage { fileset, uid } => {
                tables.usage.entry((shard, fileset, uid)).or_default().stored = decode(value)?
            }
            RowKey::Policy { fileset, register_id } => {
                tables.policies.entry(shard).or_default().insert((fileset, register_id), decode(value)?);
            }
            RowKey::Counts => tables.counts.entry(shard).or_default().stored = decode(value)?,
            RowKey::Expiry { changed_at, .. } => {
                self.expiries
                    .stored
                    .extend(decode::<Vec<Inode>>(value)?.iter().map(|&inode| (inode, changed_at, shard)));
            }
            RowKey::Revival { inode, .. } => {
                let key = RowKey::Revival { inode, successor: None }.encode();
                tables.index_rows.stored.insert((shard, key.into(), Vec::new()));
            }
            RowKey::RemoteUnlink(_)
            | RowKey::Lineage(_)
            | RowKey::DirectoryRevival(_)
            | RowKey::RemovedDirectory(_) => {}
            RowKey::Alias(_)
            | RowKey::AccessRace(_)
            | RowKey::LinkIndex { .. }
            | RowKey::VersionIndex { .. }
            | RowKey::Conflict { .. }
            | RowKey::Inactive(_) => {
                tables.index_rows.stored.insert((shard, key.to_vec(), value.to_vec()));
            }
        }
        Ok(())
    }

    fn add_partial_records(&mut self) {
        for (shard, inode, mut record, is_tombstone) in std::mem::take(&mut self.partial_records) {
            let rows = self.overflow_rows.remove(&inode).unwrap_or_default();
            let index_rows = rows.list_index_rows(inode, &record).into_iter();
            self.tables.index_rows.expected.extend(index_rows.map(|(key, value)| (shard, key.encode().into(), value)));
            rows.complete_record(inode, &mut record, &mut self.violations);
            self.add_file(shard, inode, &record, is_tombstone);
        }
        for inode in self.overflow_rows.keys() {
            report!(self.violations, CorruptRow, "file {inode} has link or version rows that no record refers to");
        }
    }

    fn add_file(&mut self, shard: ShardId, inode: Inode, record: &FileRecord, is_tombstone: bool) {
        let counts = &mut self.tables.counts.entry(shard).or_default().expected;
        *(if is_tombstone { &mut counts.tombstone_count } else { &mut counts.visible_count }) += 1;
        if record.versions.is_empty() || record.kind == FileKind::Directory {
            return report!(self.violations, CorruptRow, "file {inode} has no version, or is of kind directory");
        }
        if is_tombstone {
            self.expiries.expected.push((inode, record.changed_at, shard));
        }
        for &inode in &record.predecessors {
            let key = RowKey::Revival { inode, successor: None }.encode();
            self.tables.index_rows.expected.insert((shard, key.into(), Vec::new()));
        }
        let visible_files = resolve_file(inode, record, &mut self.file_claims);
        if is_tombstone != visible_files.is_empty() {
            report!(self.violations, MisplacedRow, "the key and the record of file {inode} disagree on its deletion");
        }
        if let Some(file) = visible_files.first() {
            self.add_access(shard, inode, &record.attributes.ownership, Some(file.location));
        }
        let name_count: i64 = visible_files.iter().map(|file| i64::from(file.link_count)).sum();
        self.tables.counts.entry(shard).or_default().expected.extra_name_count += (name_count - 1).max(0);
        for file in visible_files {
            if file.inode != inode {
                let alias = (shard, RowKey::Alias(file.inode).encode().into(), encode(&inode).into());
                self.tables.index_rows.expected.insert(alias);
            }
            let (fileset, uid) = (record.get_fileset(), record.attributes.ownership.get_value().uid);
            self.tables.usage.entry((shard, fileset, uid)).or_default().expected +=
                pandofs_protocol::Usage::from_file_size(file.version.content.size);
            let fingerprint = compute_file_fingerprint(record, file.version);
            self.tables.files.push(File { inode: file.inode, link_count: file.link_count, fileset, fingerprint });
        }
    }

    /// Checks the ownership that calls use, and expects an `AccessRace` row if its assignments differ.
    fn add_access(&mut self, shard: ShardId, inode: Inode, register: &AccessRegister, location: Option<&Location>) {
        let Some((expected, overridden_at)) = resolve_access(register) else {
            return report!(self.violations, CorruptRow, "inode {inode} has no owner");
        };
        let actual = register.get_assigned_value();
        if actual != expected {
            report!(self.violations, WrongDerivedState, "inode {inode} has {actual:?}, expected {expected:?}");
        }
        if let Some(overridden_at) = overridden_at {
            let value = encode(&AccessRace { overridden_at, location: location.cloned() });
            self.tables.index_rows.expected.insert((shard, RowKey::AccessRace(inode).encode().into(), value.into()));
        }
    }

    fn add_directory(&mut self, inode: Inode, record: DirectoryRecord) {
        if record.placements.is_empty() || inode == Inode::ROOT {
            return report!(self.violations, CorruptRow, "directory record {inode} has no placement, or is the root's");
        }
        self.tables.directories.insert(inode, record);
    }

    fn add_entry(&mut self, shard: ShardId, stored: StoredEntry, value: &[u8]) {
        let StoredEntry { name, claim, is_contested } = stored;
        let Location { parent, name: literal_name } = claim.location;
        let claim_hash =
            hash_claim(&literal_name, claim.link_id, claim.timestamp, claim.is_revived, claim.copy_of, claim.handle);
        let (inode, kind) = (claim.inode, claim.kind);
        let entry = Entry { parent, name: name[..].into(), inode, kind, claim_hash, is_contested, shard };
        if let Err(error) = validate_name(&name) {
            report!(self.violations, CorruptRow, "{entry}: {error}");
        }
        if claim.is_revived || name != literal_name {
            let key = RowKey::Conflict { is_directory: entry.is_directory(), location: Location { parent, name } };
            self.tables.index_rows.expected.insert((shard, key.encode().into(), value.to_vec()));
        }
        self.tables.entries.push(entry);
    }
}
