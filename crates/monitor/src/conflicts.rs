//! The number of conflicts at a site, and the newest ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_client::{Client, Conflict, ConflictKind, Credentials, Inode};
use pandofs_transport::{ShardRouter, SiteId};
use serde::Serialize;

use crate::escape_path;
use crate::path_privacy::PathPolicy;

const MAX_RECENT_COUNT: usize = 20;
const LISTING_TIMEOUT: Duration = Duration::from_secs(60);
const KINDS: [(ConflictKind, &str); 6] = [
    (ConflictKind::NameClash, "name_clash"),
    (ConflictKind::ConcurrentWrite, "concurrent_write"),
    (ConflictKind::Revived, "revived"),
    (ConflictKind::MoveUndone, "move_undone"),
    (ConflictKind::RenameLost, "rename_lost"),
    (ConflictKind::AccessRace, "access_race"),
];

#[derive(Debug, Serialize)]
pub(crate) struct ConflictSummary {
    /// Has every kind.
    pub counts: BTreeMap<&'static str, usize>,
    /// Newest first.
    recent: Vec<RecentConflict>,
}

#[derive(Debug, Serialize)]
struct RecentConflict {
    kind: ConflictKind,
    #[serde(skip)]
    raw_path: Vec<u8>,
    /// From [`escape_path`]. `None` if the [`PathPolicy`] hides it.
    path: Option<String>,
    site: Option<String>,
    /// Seconds since the Unix epoch.
    time: i64,
}

impl ConflictSummary {
    pub fn new(mut conflicts: Vec<Conflict>) -> Self {
        let count_kind = |(kind, name)| (name, conflicts.iter().filter(|conflict| conflict.kind == kind).count());
        let counts = KINDS.into_iter().map(count_kind).collect();
        conflicts.sort_by_key(|conflict| Reverse(conflict.time));
        let convert_conflict = |Conflict { kind, path, site_name, time, .. }| RecentConflict {
            kind,
            path: Some(escape_path(&path)),
            raw_path: path.into(),
            site: site_name,
            time: time.seconds,
        };
        Self { counts, recent: conflicts.into_iter().take(MAX_RECENT_COUNT).map(convert_conflict).collect() }
    }
}

/// `None` if `site` does not answer.
pub(crate) async fn summarize_conflicts(
    router: &Rc<ShardRouter>,
    site: SiteId,
    policy: PathPolicy,
) -> Option<ConflictSummary> {
    let client = Client::new(router.clone(), site, Credentials::ROOT);
    let result = router.runtime.run_with_timeout(LISTING_TIMEOUT, client.list_conflicts(Inode::ROOT)).await;
    let mut summary = ConflictSummary::new(result.ok()?.ok()?);
    for conflict in &mut summary.recent {
        if !policy.is_shown(&client, &conflict.raw_path).await {
            conflict.path = None;
        }
    }
    Some(summary)
}
