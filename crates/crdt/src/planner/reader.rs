//! The reads of one call. Each entry and record is read from the view once, however many drafts the call needs.

use super::small_map::SmallMap;
use super::{PlanError, View};
use crate::related_entries::read_related_entries;
use crate::{
    Claim, Entry, EntrySource, FileRecord, GroupEntries, Inode, LoadedRows, Location, NameGroup, RecordPart, Topology,
    combine_entries,
};

pub(super) type PlanResult<T, V> = Result<T, PlanError<<V as EntrySource>::Error>>;

pub(super) struct Reader<'a, V> {
    pub view: &'a mut V,
    pub site_names: &'a [String],
    entries: SmallMap<Location, Option<Entry>, 2>,
    groups: SmallMap<NameGroup, GroupEntries, 1>,
    files: SmallMap<Inode, Option<FileRecord>, 1>,
}

impl<'a, V: View> Reader<'a, V> {
    pub fn new(view: &'a mut V, site_names: &'a [String]) -> Self {
        Self { view, site_names, entries: SmallMap::default(), groups: SmallMap::default(), files: SmallMap::default() }
    }

    pub fn read_file(&mut self, inode: Inode) -> Result<Option<&FileRecord>, V::Error> {
        Ok(self.files.get_or_try_insert(&inode, || self.view.read_file(inode))?.as_ref())
    }

    /// Adds `part` to the record of `inode`, and returns the rows that it lacked.
    pub fn read_file_part(&mut self, inode: Inode, part: RecordPart<'_>) -> Result<LoadedRows, V::Error> {
        let record = self.files.get_or_try_insert(&inode, || self.view.read_file(inode))?;
        let Some(record) = record.as_mut().filter(|record| record.is_partial()) else {
            return Ok(LoadedRows::default());
        };
        let rows = self.view.read_file_part(inode, record, part)?;
        record.add_rows(rows.clone());
        Ok(rows)
    }

    /// Declares that the newly allocated `inode` has no record, which saves reading it.
    pub fn declare_absent_file(&mut self, inode: Inode) -> Result<(), V::Error> {
        self.files.get_or_try_insert(&inode, || Ok(None)).map(drop)
    }

    /// Takes a record that has been read. It must not be read again.
    pub fn take_file(&mut self, inode: Inode) -> Option<FileRecord> {
        self.files.get_mut(&inode)?.take()
    }

    /// The entry that users see at `location`.
    pub fn read_visible_entry(&mut self, location: &Location) -> Result<Option<Entry>, V::Error> {
        // This comes first, so that a view can fetch the entry and the union in one round trip.
        let entry = self.read_entry(location)?;
        match self.view.read_parent_union(location)? {
            Some(union) => union.read_entry(self, &location.name, self.site_names),
            None => Ok(entry),
        }
    }

    /// The entry with which users see `claim`, under its literal name or a generated one.
    pub fn find_entry(&mut self, claim: &Claim) -> PlanResult<Entry, V> {
        if let Some(entry) = self.read_visible_entry(&claim.location)?.filter(|entry| entry.claim == *claim) {
            return Ok(entry);
        }
        let (union, Location { parent, name }) = (self.view.read_parent_union(&claim.location)?, &claim.location);
        let members = union.as_ref().map_or(std::slice::from_ref(parent), |union| &union.members);
        let entries = read_related_entries(self, members, name, &[claim], self.site_names)?;
        let entry = combine_entries(entries, self.site_names).into_iter().find(|entry| entry.claim == *claim);
        entry.ok_or(PlanError::Inconsistent(claim.inode))
    }

    /// The entry of the directory `inode` or of its union, if it is visible. Requires a topology lock on it.
    pub fn find_directory_entry(&mut self, inode: Inode) -> PlanResult<Option<Entry>, V> {
        self.read_topology(|topology| topology.get_claim(inode))?.map(|claim| self.find_entry(&claim)).transpose()
    }

    /// One of `directories` in which the file `inode` has a link.
    pub fn find_link_parent(&mut self, inode: Inode, directories: &[Inode]) -> Result<Option<Inode>, V::Error> {
        let links = self.read_file(inode)?.map(FileRecord::list_visible_links).unwrap_or_default();
        Ok(links.iter().map(|link| link.location.parent).find(|parent| directories.contains(parent)))
    }

    /// `location` with the representative of its parent, so that equal names have equal locations.
    pub fn normalize_location(&mut self, location: &Location) -> Result<Location, V::Error> {
        let parent = self.view.read_parent_union(location)?.map_or(location.parent, |each| each.get_representative());
        Ok(Location::new(parent, location.name.clone()))
    }

    /// The entry of `inode` if it is a revived file or a conflict copy, which have no placement. Fails if `inode` is
    /// not a visible file.
    pub fn find_unplaced_entry(&mut self, inode: Inode) -> PlanResult<Option<Entry>, V> {
        let claims = match self.read_file(inode)? {
            Some(record) if !record.links.is_empty() => return Ok(None),
            Some(record) => record.list_claims(inode),
            None => {
                let owner = self.view.read_copy_owner(inode)?.ok_or(PlanError::NotFound)?;
                self.read_file_part(owner, RecordPart::Versions)?;
                self.read_file(owner)?.ok_or(PlanError::NotFound)?.list_claims(owner)
            }
        };
        let claim = claims.iter().find(|claim| claim.inode == inode).ok_or(PlanError::NotFound)?;
        self.find_entry(claim).map(Some)
    }

    pub fn read_topology<T>(&mut self, read: impl FnOnce(&Topology) -> T) -> Result<T, V::Error> {
        self.view.access_topology(|topology| read(topology))
    }
}

impl<V: View> EntrySource for Reader<'_, V> {
    type Error = V::Error;

    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, V::Error> {
        self.entries.get_or_try_insert(location, || self.view.read_entry(location)).cloned()
    }

    fn read_name_group(&mut self, group: NameGroup) -> Result<GroupEntries, V::Error> {
        self.groups.get_or_try_insert(&group, || self.view.read_name_group(group)).cloned()
    }
}
