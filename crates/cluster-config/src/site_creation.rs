//! The record of the sites that `pandofs site create` may still found.
//!
//! `initialize` writes the empty file `certificates/uncreated/SITE` for each site, and the command removes it before it founds that site. So a
//! directory of an earlier release, of a replaced authority or of a restored cluster permits no founding.

use std::fs::{self, File};
use std::path::PathBuf;

use pandofs_transport::SiteId;

use crate::directory::CERTIFICATE_DIRECTORY_NAME;
use crate::files::{PUBLIC_MODE, attach_path, replace_file};
use crate::{ClusterDirectory, ClusterError};

const DIRECTORY_NAME: &str = "uncreated";

impl ClusterDirectory {
    /// The file that exists until `site` is created.
    pub fn get_creation_permit_path(&self, site: SiteId) -> PathBuf {
        self.get_permit_directory().join(self.get_layout().get_site_name(site))
    }

    /// Durably records that `site` is created. Fails if that was recorded before.
    pub fn consume_creation_permit(&self, site: SiteId) -> Result<(), ClusterError> {
        let path = self.get_creation_permit_path(site);
        let result = fs::remove_file(&path).and_then(|()| File::open(self.get_permit_directory())?.sync_all());
        result.map_err(attach_path(&path))
    }

    pub(crate) fn write_creation_permits(&self) -> Result<(), ClusterError> {
        let mut sites = self.get_layout().list_sites().filter(|&site| !self.get_layout().is_added_site(site));
        sites.try_for_each(|site| replace_file(&self.get_creation_permit_path(site), &[], PUBLIC_MODE))
    }

    fn get_permit_directory(&self) -> PathBuf {
        self.get_path().join(CERTIFICATE_DIRECTORY_NAME).join(DIRECTORY_NAME)
    }
}
