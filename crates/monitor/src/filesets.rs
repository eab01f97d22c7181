//! The usage and the policy of a fileset, as the commands, the metrics and the page show them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use pandofs_client::{Client, Credentials, FilesetSummary, Writer};
use pandofs_progress::format_site_name;
use pandofs_transport::{ShardRouter, SiteId};
use serde::Serialize;

use crate::escape_path;
use crate::path_privacy::PathPolicy;

const LISTING_TIMEOUT: Duration = Duration::from_secs(30);
/// The monitor keeps this many of a fileset's users without a quota, so that the number of series stays bounded.
const MAX_UNLIMITED_USER_COUNT: usize = 10;

/// The field names are the JSON output of `pandofs usage`.
#[derive(Clone, Debug, Serialize)]
pub struct FilesetReport {
    /// From the root of the file system, by [`escape_path`]. `None` if the user may not see it.
    pub path: Option<String>,
    #[serde(flatten)]
    pub usage: UsageReport,
    /// A site's name, `any`, or `none` during a handover.
    pub writer: String,
    pub handover_to: Option<String>,
    /// The site has yet to count files that an earlier release has stored.
    pub is_counting: bool,
    /// Those with files or a quota, by descending bytes.
    pub users: Vec<UserReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct UserReport {
    pub uid: u32,
    #[serde(flatten)]
    pub usage: UsageReport,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct UsageReport {
    pub bytes: u64,
    pub file_count: u64,
    pub quota_bytes: Option<u64>,
    pub quota_files: Option<u64>,
}

impl FilesetReport {
    pub fn new(FilesetSummary { path, policy, usage, is_counting }: FilesetSummary, site_names: &[String]) -> Self {
        let create_report = |uid| {
            let ((bytes, file_count), quota) = (usage.get_usage(uid).to_unsigned(), policy.get_quota(uid));
            UsageReport { bytes, file_count, quota_bytes: quota.bytes, quota_files: quota.file_count }
        };
        let uids = BTreeSet::from_iter(usage.users.keys().chain(policy.quotas.keys().flatten()).copied());
        let mut users = Vec::from_iter(uids.into_iter().map(|uid| UserReport { uid, usage: create_report(Some(uid)) }));
        users.sort_by_key(|user| Reverse(user.usage.bytes));
        let (writer, handover_to) = match policy.writer {
            Writer::Any => ("any".into(), None),
            Writer::Site(site) => (format_site_name(site_names, site), None),
            Writer::HandoverTo(site) => ("none".into(), Some(format_site_name(site_names, site))),
        };
        Self {
            path: path.as_deref().map(escape_path),
            usage: create_report(None),
            writer,
            handover_to,
            is_counting,
            users,
        }
    }
}

/// `None` if `site` does not answer. A fileset whose path `policy` hides is named by its id, so that its series stay distinct.
pub(crate) async fn report_filesets(
    router: &Rc<ShardRouter>,
    site: SiteId,
    policy: PathPolicy,
) -> Option<Vec<FilesetReport>> {
    let client = Client::new(router.clone(), site, Credentials::ROOT);
    let mut summaries = router.runtime.run_with_timeout(LISTING_TIMEOUT, client.list_filesets()).await.ok()?.ok()?;
    for summary in &mut summaries {
        if let Some(path) = &mut summary.path
            && !policy.is_shown(&client, path).await
        {
            *path = format!("inode {}", summary.policy.fileset.0.0).into();
        }
    }
    let create_report = |summary| {
        let (mut report, mut rank) = (FilesetReport::new(summary, &router.layout.list_site_names()), 0);
        report.users.retain(|UserReport { usage, .. }| {
            rank += 1;
            rank <= MAX_UNLIMITED_USER_COUNT || usage.quota_bytes.or(usage.quota_files).is_some()
        });
        report
    };
    Some(summaries.into_iter().map(create_report).collect())
}
