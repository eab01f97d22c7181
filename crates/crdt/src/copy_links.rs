//! Beside which link of a file its conflict copies appear.
//!
//! That is the first link, unless the site that has written the copy's version *prefers* another, which its writer can reach.

use pandofs_types::SiteId;

use crate::file::insert_sorted;
use crate::{FileRecord, Link, LinkId, Version};

/// In [`FileRecord::extensions`].
const PREFERRED_LINKS_TAG: u8 = 1;

impl FileRecord {
    /// Sorted by site. A preference for a link that no longer exists has no effect.
    pub fn list_preferred_links(&self) -> Vec<(SiteId, LinkId)> {
        self.extensions.get(PREFERRED_LINKS_TAG).unwrap_or_default()
    }

    pub fn find_preferred_link(&self, site: SiteId) -> Option<LinkId> {
        self.list_preferred_links().into_iter().find(|(other, _)| *other == site).map(|(_, link_id)| link_id)
    }

    pub(crate) fn set_preferred_link(&mut self, site: SiteId, link_id: LinkId) {
        let mut preferred = self.list_preferred_links();
        preferred.retain(|(other, _)| *other != site);
        insert_sorted(&mut preferred, (site, link_id), |(site, _)| *site);
        self.extensions.set(PREFERRED_LINKS_TAG, &preferred);
    }

    /// The one of the `visible_links` beside which `version` appears as a conflict copy.
    pub fn find_copy_link<'a>(&self, version: &Version, visible_links: &'a [Link]) -> Option<&'a Link> {
        let preferred = self.find_preferred_link(version.timestamp.origin);
        visible_links.iter().find(|link| Some(link.link_id) == preferred).or(visible_links.first())
    }
}
