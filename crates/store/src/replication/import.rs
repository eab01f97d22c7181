//! Starting an added site from a snapshot of a peer.
//!
//! Once every other site knows the new one, they trim no log and collect nothing that it has not acknowledged. An
//! administrator then copies one snapshot, shard by shard, and the new site continues each stream from the snapshot's
//! vector. Its shards serve nothing else until then. The attachments of the copied rows are queued in the inbox of the
//! source, below that vector, so they are fetched like any others.
//!
//! The new site has no log below that vector, so it could not relay those operations if the source were lost. It is therefore
//! activated only when every other site has merged them.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use pandofs_runtime::codec::{decode, encode};
use pandofs_storage::{KeyRange, ScanLimit};
use pandofs_transport::{Service, ShardId, ShardRouter, SiteId};
use serde::{Deserialize, Serialize};

use super::Replication;
use crate::history::skip_history;
use crate::read::snapshot::estimate_transfer_time;
use crate::replication::log::Item;
use crate::shard::command::{Command, TransactionId};
use crate::shard::leader::Leader;
use crate::shard::replica::Replica;
use crate::shard::rows::FIRST_RESERVED_TAG;
use crate::shard::rows::{MARKS_KEY, MERGE_STATE_KEY, Marks, MergeState, Series};
use crate::{Application, Row, SiteSnapshot, SnapshotError, StoreError, VersionVector, Write, WriteBatch};
use pandofs_progress::list_active_sites;
use pandofs_progress::{SitePosition, SyncError, get_site_position};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// For a site that merges nothing while it is behind the snapshot.
const MERGE_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const CLEAR_PAGE: ScanLimit = ScanLimit::with_row_count(4096);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum ImportPhase {
    #[default]
    Clearing,
    Loading,
    Loaded,
    Active,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ImportState {
    /// A later attempt has a greater number, and discards what an earlier one has loaded.
    attempt: u64,
    phase: ImportPhase,
}

impl ImportState {
    pub fn is_active(self) -> bool {
        self.phase == ImportPhase::Active
    }
}

/// A step that does not fit the shard's state has no effect, so each may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ImportStep {
    /// Changes nothing, and is not proposed.
    GetState,
    /// Deletes a bounded number of rows.
    Clear,
    /// Pages are numbered from 1.
    Load {
        source: SiteId,
        page: u64,
        rows: Vec<Row>,
    },
    Finish {
        timestamp: u64,
        state: MergeState,
    },
    Activate,
    /// For a shard of the source, whose stream otherwise ends at its last write. It is not proposed.
    AdvanceWatermark(u64),
    /// Precedes `Finish`. The last item of the source in the snapshot, by which the new site detects a restore of the source.
    SetLastItem(SiteId, u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ImportRequest {
    attempt: u64,
    step: ImportStep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    #[error("site {} does not know the new site yet: restart its nodes with the new cluster file", .0.0)]
    UnknownAt(SiteId),
    #[error("another import of this site is in progress")]
    Superseded,
    #[error("the site has served calls before and has lost its data: retire it, and add it under a new name")]
    LostHistory,
    #[error("a site that was added earlier awaits its import: import that first")]
    EarlierSiteUnimported,
    #[error(transparent)]
    Unavailable(#[from] SyncError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
}

fn get_application_range() -> KeyRange {
    KeyRange::new(Bytes::new(), Bytes::from_static(&[FIRST_RESERVED_TAG]))
}

impl Replica {
    pub fn apply_import(&mut self, application: &dyn Application, ImportRequest { attempt, step }: ImportRequest) {
        if matches!(step, ImportStep::Clear) && attempt > self.state.import.attempt && !self.state.import.is_active() {
            self.state.import = ImportState { attempt, phase: ImportPhase::Clearing };
        }
        if attempt != self.state.import.attempt {
            return;
        }
        self.state.import.phase = match (self.state.import.phase, step) {
            (ImportPhase::Clearing, ImportStep::Clear) => {
                let ranges = [skip_history(&get_application_range()), vec![Series::get_all_logs_range()]].concat();
                let rows: Vec<_> = ranges.iter().flat_map(|range| self.table.scan(range, CLEAR_PAGE)).collect();
                for (key, _) in &rows {
                    self.table.delete(key);
                    self.table.delete_history(key);
                }
                if rows.is_empty() { ImportPhase::Loading } else { ImportPhase::Clearing }
            }
            (ImportPhase::Loading, ImportStep::Load { source, page, rows }) => {
                let (mut items, mut writes) = (Vec::new(), WriteBatch::default());
                for (key, value) in rows.into_iter().filter(|(key, _)| !application.is_site_local(key)) {
                    for attachment in application.list_attachments(&key, &value).into_iter().map(Some) {
                        Item { timestamp: page, is_merge_record: false, payload: key.clone(), attachment }
                            .encode(&mut items);
                    }
                    // A repeated page must not record its history again.
                    if self.table.get(&key).is_none() {
                        writes.push(Write::Insert { key: &key, value: &value });
                    }
                    self.table.put(key, value);
                }
                self.record_history(application, TransactionId { process: attempt, sequence: page }, 0, &writes);
                self.table.put(Series::Log(source).encode_key(page, None), items);
                ImportPhase::Loading
            }
            (ImportPhase::Loading, ImportStep::SetLastItem(source, timestamp)) => {
                self.state.last_items = VersionVector::from_iter([(source, timestamp)]);
                ImportPhase::Loading
            }
            (ImportPhase::Loading, ImportStep::Finish { timestamp, state }) => {
                self.state.received = state.merged.clone();
                self.state.imported = state.merged.clone();
                self.state.last_trimmed_items = state.merged.clone();
                self.marks.committed = timestamp;
                if self.shard == ShardId::TOPOLOGY {
                    // Everything that this site will write depends on the snapshot.
                    let items = Item::encode_merge_record(timestamp, &state.merged, false);
                    self.append_outbound(TransactionId { process: attempt, sequence: 0 }, timestamp, items, 0);
                    self.table.put(MERGE_STATE_KEY, encode(&state));
                }
                self.store_marks();
                ImportPhase::Loaded
            }
            (ImportPhase::Loaded, ImportStep::Activate) => {
                application.load_shard(self.shard, &self.table);
                ImportPhase::Active
            }
            (phase, _) => phase,
        };
    }
}

impl Replication {
    pub(crate) async fn serve_import(
        &self,
        leader: &Leader,
        request: ImportRequest,
    ) -> Result<ImportState, StoreError> {
        if let ImportStep::AdvanceWatermark(timestamp) = request.step {
            leader.advance_watermark(timestamp.min(leader.clock.get_highest_timestamp()));
            return Ok(ImportState::default());
        }
        if !self.shards.options.is_added_site {
            return Err(StoreError::InvalidRequest);
        }
        if matches!(request.step, ImportStep::GetState) {
            leader.confirm_leadership().await?;
        } else {
            self.shards.consensus.wait_for_capacity().await;
            leader.propose(Command::Import(request)).await?;
        }
        Ok(self.shards.get_replica(leader.shard).borrow().state.import)
    }
}

struct Importer<'a> {
    router: &'a Rc<ShardRouter>,
    site: SiteId,
    attempt: u64,
}

/// Whether the leader of `shard` at the added site `site` answers within `timeout` that its import is unfinished.
pub async fn is_awaiting_import(router: &Rc<ShardRouter>, site: SiteId, shard: ShardId, timeout: Duration) -> bool {
    let request = ImportRequest { attempt: 0, step: ImportStep::GetState };
    let reply = router.call_with_retries(site, shard, Service::Import, &request, ATTEMPT_TIMEOUT, timeout).await;
    reply.is_ok_and(|state: ImportState| !state.is_active())
}

/// Those of `sites` that answer within `timeout` that their import is unfinished. Needs an administrator's certificate.
pub async fn list_unimported_sites(router: &Rc<ShardRouter>, sites: &[SiteId], timeout: Duration) -> Vec<SiteId> {
    // This shard is activated last.
    let shard = ShardId(router.layout.data_shard_count);
    let query_site = async |site| is_awaiting_import(router, site, shard, timeout).await.then_some(site);
    let added_sites = sites.iter().copied().filter(|&site| router.layout.is_added_site(site));
    join_all(added_sites.map(query_site)).await.into_iter().flatten().collect()
}

/// Fills the added site `site` from `source` and activates it. Needs an administrator's certificate. After a failure it
/// can be repeated, and it leaves an active site unchanged. `report_rows` gets the row count of each copied page.
pub async fn import_site(
    router: &Rc<ShardRouter>,
    site: SiteId,
    source: SiteId,
    report_rows: &dyn Fn(usize),
) -> Result<(), ImportError> {
    let mut peers = list_active_sites(router, ATTEMPT_TIMEOUT).await;
    peers.retain(|&peer| peer != site);
    let unimported_sites = list_unimported_sites(router, &peers, CALL_TIMEOUT).await;
    peers.retain(|peer| !unimported_sites.contains(peer));
    // The replies also raise the clock above the horizon that each site has assumed for the new one.
    let positions = get_peer_positions(router, &peers).await?;
    for (&peer, position) in peers.iter().zip(&positions) {
        position.check_layout(peer, &router.layout)?;
        if position.site_count <= site.0 {
            return Err(ImportError::UnknownAt(peer));
        }
    }
    // The topology shard is cleared first and activated first, which decides between two attempts.
    let mut importer = Importer { router, site, attempt: 0 };
    let previous = importer.send_step(ShardId::TOPOLOGY, ImportStep::GetState).await?;
    importer.attempt = previous.attempt;
    if !previous.is_active() {
        if positions.iter().any(|position| position.received.get(site).max(position.merged.get(site)) > 0) {
            return Err(ImportError::LostHistory);
        }
        // Its snapshot could be older than this one, although it is activated later.
        if unimported_sites.iter().any(|&other| other < site) {
            return Err(ImportError::EarlierSiteUnimported);
        }
        // Concurrent imports can have read the same state, and must not load their snapshots into one attempt.
        importer.attempt += 1 + (router.runtime.generate_random() >> 32);
        let merged = importer.copy_snapshot(source, report_rows).await?;
        importer.wait_for_peers(source, peers, &merged).await?;
    }
    for shard in router.layout.list_shards() {
        importer.run_step(shard, ImportStep::Activate, ImportPhase::Active).await?;
    }
    Ok(())
}

/// Fails if one of `peers` has lost history: its snapshot would fork the history, and it merges no other one.
async fn get_peer_positions(router: &Rc<ShardRouter>, peers: &[SiteId]) -> Result<Vec<SitePosition>, SyncError> {
    let positions = try_join_all(peers.iter().map(|&peer| get_site_position(router, peer, CALL_TIMEOUT))).await?;
    match positions.iter().flat_map(|position| &position.restored_sites).find(|site| peers.contains(site)) {
        Some(&site) => Err(SyncError::Restored { site }),
        None => Ok(positions),
    }
}

/// For each shard, the timestamp of the last item that `source` has published up to the timestamp of its `snapshot`, or 0.
async fn find_last_items(
    router: &Rc<ShardRouter>,
    source: SiteId,
    snapshot: &SiteSnapshot,
) -> Result<Vec<u64>, SnapshotError> {
    // A snapshot has the store's own rows as of its opening. The source trims no later item before the import has ended.
    let later_snapshot = SiteSnapshot::create(router, source).await?;
    let find_item = async |shard| {
        let rows = snapshot.scan_page(shard, KeyRange::with_prefix(MARKS_KEY)).await?;
        let marks = rows.first().and_then(|(_, value)| decode::<Marks>(value).ok());
        let (series, mut last_item) = (Series::Log(source), marks.unwrap_or_default().published);
        loop {
            let range = series.get_range(last_item + 1, snapshot.get_timestamp() + 1);
            match later_snapshot.scan_page(shard, range).await?.last() {
                Some((key, _)) => last_item = series.decode_timestamp(key),
                None => return Ok(last_item),
            }
        }
    };
    let result = try_join_all(router.layout.list_shards().map(find_item)).await;
    later_snapshot.close().await;
    result
}

impl Importer<'_> {
    /// Returns when each of `peers` has merged `required`, the vector of a snapshot of `source`, or is retired.
    async fn wait_for_peers(
        &self,
        source: SiteId,
        mut peers: Vec<SiteId>,
        required: &VersionVector,
    ) -> Result<(), SyncError> {
        let (runtime, source_importer) = (&self.router.runtime, Importer { site: source, ..*self });
        let (mut last_gap, mut advanced_at) = (None, runtime.get_monotonic_time());
        loop {
            let advance = |shard| source_importer.send_step(shard, ImportStep::AdvanceWatermark(required.get(source)));
            try_join_all(self.router.layout.list_shards().map(advance)).await?;
            let positions = get_peer_positions(self.router, &peers).await?;
            let is_retired = |site| positions.iter().any(|position| position.retirements.get(site).is_some());
            if is_retired(source) {
                return Err(SyncError::Retired { site: source });
            }
            let gap =
                peers.iter().zip(&positions).filter(|&(&site, _)| !is_retired(site)).find_map(|(&site, position)| {
                    let is_missing =
                        |&(origin, timestamp): &_| origin != site && position.merged.get(origin) < timestamp;
                    required.iterate().find(is_missing).map(|(origin, _)| (site, origin, position.merged.get(origin)))
                });
            let Some((site, origin, _)) = gap else { return Ok(()) };
            let (cause, now) = (SyncError::Behind { site, origin }, runtime.get_monotonic_time());
            if gap != last_gap {
                (last_gap, advanced_at) = (gap, now);
                tracing::info!(target: "progress", "waiting: {}", cause.describe_cause(&self.router.layout));
            } else if now >= advanced_at + MERGE_TIMEOUT {
                return Err(cause);
            }
            peers.retain(|&site| !is_retired(site));
            runtime.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the vector of the snapshot.
    async fn copy_snapshot(&self, source: SiteId, report_rows: &dyn Fn(usize)) -> Result<VersionVector, ImportError> {
        let shards = self.router.layout.list_shards();
        for shard in shards.clone() {
            let clearing = ImportState { attempt: self.attempt, phase: ImportPhase::Clearing };
            while self.send_step(shard, ImportStep::Clear).await? == clearing {}
            self.run_step(shard, ImportStep::GetState, ImportPhase::Loading).await?;
        }
        let snapshot = SiteSnapshot::create(self.router, source).await?;
        let rows = snapshot.scan_page(ShardId::TOPOLOGY, KeyRange::with_prefix(MERGE_STATE_KEY)).await?;
        let state = rows.first().and_then(|(_, value)| decode::<MergeState>(value).ok());
        let mut state = state.ok_or(ImportError::UnknownAt(source))?;
        state.merged.set(source, snapshot.get_timestamp());
        (state.complete, state.import_source) = (Default::default(), Some((source, snapshot.get_timestamp())));
        let last_items = find_last_items(self.router, source, &snapshot).await?;
        let copy_shard = async |shard: ShardId| {
            let step = ImportStep::SetLastItem(source, last_items[shard.to_index()]);
            self.run_step(shard, step, ImportPhase::Loading).await?;
            let mut range = get_application_range();
            for page in 1.. {
                let rows = snapshot.scan_page(shard, range.clone()).await?;
                let Some((last_key, _)) = rows.last() else { break };
                range = range.start_after(last_key);
                report_rows(rows.len());
                self.run_step(shard, ImportStep::Load { source, page, rows }, ImportPhase::Loading).await?;
            }
            let step = ImportStep::Finish { timestamp: self.router.clock.generate_timestamp(), state: state.clone() };
            self.run_step(shard, step, ImportPhase::Loaded).await
        };
        let result = try_join_all(shards.map(copy_shard)).await;
        snapshot.close().await;
        result.map(|_| state.merged)
    }

    async fn run_step(&self, shard: ShardId, step: ImportStep, expected: ImportPhase) -> Result<(), ImportError> {
        let state = self.send_step(shard, step).await?;
        if state == (ImportState { attempt: self.attempt, phase: expected }) {
            Ok(())
        } else {
            Err(ImportError::Superseded)
        }
    }

    async fn send_step(&self, shard: ShardId, step: ImportStep) -> Result<ImportState, SyncError> {
        let (site, request) = (self.site, ImportRequest { attempt: self.attempt, step });
        let byte_count = match &request.step {
            ImportStep::Load { rows, .. } => rows.iter().map(|(key, value)| key.len() + value.len()).sum(),
            _ => 0,
        };
        let transfer_time = estimate_transfer_time(&self.router.layout, byte_count);
        let (attempt_timeout, total_timeout) = (ATTEMPT_TIMEOUT + transfer_time, CALL_TIMEOUT + 2 * transfer_time);
        let reply =
            self.router.call_with_retries(site, shard, Service::Import, &request, attempt_timeout, total_timeout);
        reply.await.map_err(|_| SyncError::Unavailable { site, shard })
    }
}
