//! The call that gives an existing name a new file, link or directory.

use pandofs_crdt::{Inode, Location};
use pandofs_protocol::{CreateFiles, Error, FileCopy, NewEntry, ReplaceEntry, Usage};

use super::excerpt::ExcerptRequest;
use super::{CallResult, Mutation};
use crate::filesets::counters::Charge;

impl Mutation<'_, '_> {
    /// Makes the checks of the removal and those of the creation. Returns the inode that then has the name.
    pub(super) fn replace_entry(&mut self, replacement: &ReplaceEntry) -> CallResult<Inode> {
        let ReplaceEntry { parent, ref name, expected, ref entry, replaces_all_links } = *replacement;
        let location = Location::new(parent, name.clone());
        let slot = self.look_up_slot(&location)?;
        let claim = &slot.entry.as_ref().ok_or(Error::NotFound)?.claim;
        self.check_inode(&slot, Some(expected))?;
        match entry {
            NewEntry::Directory { .. } if claim.is_directory() => return Err(Error::AlreadyExists.into()),
            NewEntry::Link(inode) if *inode == claim.inode => return Ok(*inode),
            _ => {}
        }
        let request =
            ExcerptRequest { directory: claim.inode, source_parent: Some(claim.location.parent), target_parent: None };
        let excerpt = claim.is_directory().then(|| self.fetch_excerpt(request));
        self.check_deletable(&slot, claim, claim.is_directory())?;
        excerpt.transpose()?;
        if replaces_all_links && !claim.is_directory() {
            let file = self.lock_file(claim.inode)?;
            let charge = Charge {
                usage: Usage::from_file_size(file.get_version().content.size),
                ..Charge::from_record(&file.record)
            };
            self.quota.credit = Some(charge).filter(|_| file.get_link_count() > 1);
        }
        self.is_replacing = true;
        match entry {
            NewEntry::File(copy) => {
                let files = vec![FileCopy { name: name.clone(), ..copy.clone() }];
                Ok(self.create_files(&CreateFiles { parent, files })?[0])
            }
            NewEntry::Link(inode) => Ok(self.link_file(*inode, location)?.inode),
            NewEntry::Directory { mode } => Ok(self.make_directory(location, *mode)?.inode),
        }
    }
}
