//! Clients of all sites compete for names in a fileset, while they hand it over between sites and change its quota.
//!
//! Only one site writes at a time, and it has all earlier changes. So each name is created at most once, and never clashes.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use pandofs_admin::{AdminClient, WriterChange};
use pandofs_client::{Client, Error, FilesetId, Inode, NamespaceError, PolicySetting, Usage, Writer};
use pandofs_runtime::probe;
use pandofs_runtime_sim::Simulation;

use super::tree::NamedFile;
use super::{Effect, FILE_MODE};
use crate::random::Random;

const CONTENT: &str = "claimed";
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Handovers {
    random: Simulation,
    fileset: FilesetId,
    created_names: RefCell<BTreeSet<String>>,
}

impl Handovers {
    pub async fn create(random: &Simulation, client: &Client) -> Self {
        let message = "no fault is injected yet";
        let fileset = FilesetId(client.create_fileset(Inode::ROOT, b"handovers", 0o755).await.expect(message).inode);
        let writer = PolicySetting::Writer(Writer::Site(client.get_site()));
        client.set_policy(fileset, vec![writer], None).await.expect(message);
        Self { random: random.clone(), fileset, created_names: RefCell::default() }
    }

    pub async fn run_step(&self, client: &Client) {
        if self.random.generate_bool(15) {
            let setting = PolicySetting::FileQuota { uid: None, limit: self.random.choose(&[0, 1, 3, 1000]) };
            Effect::from_result(&client.set_policy(self.fileset, vec![setting], None).await);
        } else if self.random.generate_bool(40) {
            let site_name = Some(client.get_router().layout.get_site_name(client.get_site()).into());
            let change = WriterChange { site_name, is_forced: false, timeout: HANDOVER_TIMEOUT };
            let result = AdminClient::new(client).change_writer(self.fileset, &change, Vec::new()).await;
            probe!("simulator.fileset_handed_over" if result.is_ok());
            // The error does not tell whether a call can still commit.
            probe!("simulator.outcome_unknown" if result.is_err());
        }
        // The last name that any site has created, or the next one.
        let name = (self.created_names.borrow().len() + self.random.choose(&[0, 1, 1])).to_string();
        match client.create_file(self.fileset.0, name.as_bytes(), FILE_MODE, CONTENT.as_bytes()).await {
            Err(Error::Namespace(
                NamespaceError::NotWriter | NamespaceError::QuotaExceeded | NamespaceError::AlreadyExists,
            )) => {}
            result if Effect::from_result(&result) == Effect::Applied => {
                assert!(self.created_names.borrow_mut().insert(name.clone()), "two sites have created {name}");
            }
            _ => {}
        }
    }

    pub async fn check_final_files(&self, files: &[NamedFile], clients: &[Client]) {
        let names = BTreeSet::from_iter(
            files.iter().filter(|file| file.parent == self.fileset.0).map(|file| file.name.clone()),
        );
        assert!(names.iter().all(|name| name.parse::<usize>().is_ok()), "two sites have written at once: {names:?}");
        assert!(names.is_superset(&self.created_names.borrow()), "a file is missing among {names:?}");
        let expected = Usage { bytes: (names.len() * CONTENT.len()) as i128, file_count: names.len() as i64 };
        for client in clients {
            let report =
                client.get_usage(Some(self.fileset)).await.expect("the usage is readable after the last repair");
            assert_eq!(report.filesets[&self.fileset].total, expected, "the usage at {:?}", client.get_site());
        }
    }
}
