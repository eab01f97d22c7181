//! The record of the sites that `pandofs site create` may still found.
//!
//! `initialize` writes the empty file `certificates/uncreated/SITE` for each site, and the command removes it before it founds that site. So a
//! directory of an earlier release, of a replaced authority or of a restored cluster permits no founding.
//!
//! A backup of the directory can bring back a permit that was used. So `initialize` also records each permit's identity, which no copy
//! has: its inode number, its ctime, and the boot id of the kernel. The boot id stands in for the other two in an image of the disk.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use pandofs_transport::SiteId;

use crate::directory::CERTIFICATE_DIRECTORY_NAME;
use crate::files::{PUBLIC_MODE, attach_path, replace_file};
use crate::{ClusterDirectory, ClusterError};

const DIRECTORY_NAME: &str = "uncreated";
/// No site has this name.
const IDENTITY_FILE_NAME: &str = ".identities";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

impl ClusterDirectory {
    /// The file that exists until `site` is created.
    pub fn get_creation_permit_path(&self, site: SiteId) -> PathBuf {
        self.get_permit_directory().join(self.get_layout().get_site_name(site))
    }

    /// Whether the permit of `site` is the file that `initialize` wrote. Only that file proves that `site` has never been created.
    pub fn has_original_creation_permit(&self, site: SiteId) -> bool {
        let identities = fs::read_to_string(self.get_permit_directory().join(IDENTITY_FILE_NAME)).unwrap_or_default();
        self.read_permit_identity(site).is_some_and(|identity| identities.lines().any(|line| line == identity))
    }

    /// Durably records that `site` is created. Fails if that was recorded before.
    pub fn consume_creation_permit(&self, site: SiteId) -> Result<(), ClusterError> {
        let path = self.get_creation_permit_path(site);
        let result = fs::remove_file(&path).and_then(|()| File::open(self.get_permit_directory())?.sync_all());
        result.map_err(attach_path(&path))
    }

    pub(crate) fn write_creation_permits(&self) -> Result<(), ClusterError> {
        let mut identities = String::new();
        for site in self.get_layout().list_sites().filter(|&site| !self.get_layout().is_added_site(site)) {
            replace_file(&self.get_creation_permit_path(site), &[], PUBLIC_MODE)?;
            identities.extend(self.read_permit_identity(site).map(|identity| identity + "\n"));
        }
        replace_file(&self.get_permit_directory().join(IDENTITY_FILE_NAME), identities.as_bytes(), PUBLIC_MODE)
    }

    fn read_permit_identity(&self, site: SiteId) -> Option<String> {
        let metadata = fs::symlink_metadata(self.get_creation_permit_path(site)).ok()?;
        let (name, boot_id) = (self.get_layout().get_site_name(site), fs::read_to_string(BOOT_ID_PATH).ok()?);
        Some(format!("{name} {} {} {}.{:09}", boot_id.trim(), metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
    }

    fn get_permit_directory(&self) -> PathBuf {
        self.get_path().join(CERTIFICATE_DIRECTORY_NAME).join(DIRECTORY_NAME)
    }
}
