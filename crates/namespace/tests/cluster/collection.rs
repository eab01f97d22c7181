//! Garbage collection of records, placements, extended attributes and sessions.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_namespace::rows::RowKey;
use pandofs_progress::get_site_position;
use pandofs_protocol::{
    Call, ConflictKind, Error, HandleRenewal, HandleTicket, Inode, NewFile, Response, ShardMap, XattrMode,
};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_storage::KeyRange;
use pandofs_store::{Row, SiteSnapshot};
use pandofs_transport::{Layout, SiteId};

use crate::session::{Session, create_content, create_file_call, to_bytes};
use crate::tree::read_common_tree;
use crate::{DATA_SHARD_COUNT, isolate_sites, merge_sites, start_cluster};

const COLLECTION_TIME: Duration = Duration::from_secs(20);
const LOG_TAG: u8 = 0xF2;
const SESSION_TAG: u8 = 0xF6;

async fn list_rows(cluster: &SimulatedCluster, site: SiteId) -> Vec<Row> {
    let (snapshot, mut rows) = (SiteSnapshot::create(&cluster.administrator, site).await.unwrap(), Vec::new());
    for shard in cluster.layout.list_shards() {
        let mut range = KeyRange::all();
        loop {
            let page = snapshot.scan_page(shard, range.clone()).await.unwrap();
            let Some((last_key, _)) = page.last() else { break };
            range = range.start_after(last_key);
            rows.extend(page);
        }
    }
    snapshot.close().await;
    rows
}

fn is_kept_by_window(key: &RowKey) -> bool {
    matches!(key, RowKey::Touched { .. } | RowKey::FormerName(_))
}

/// The rows of the namespace, other than those that an empty tree has, the bounded rows of moves and successors, and those that
/// recovery windows keep.
async fn list_variable_keys(cluster: &SimulatedCluster, site: SiteId) -> Vec<RowKey> {
    let keys = list_rows(cluster, site).await.into_iter().filter_map(|(key, _)| RowKey::decode(&key));
    keys.filter(|key| !matches!(key, RowKey::LoggedMove { .. } | RowKey::LoggedMoveCount))
        .filter(|key| !matches!(key, RowKey::Successor(_)) && !is_kept_by_window(key))
        .filter(|key| !matches!(key, RowKey::Counts | RowKey::Header(Inode::ROOT) | RowKey::Split(Inode::ROOT)))
        .collect()
}

/// Checks that nothing remains of the files and directories that were deleted, which must be all.
pub async fn assert_collected(cluster: &SimulatedCluster) {
    cluster.simulation.sleep(COLLECTION_TIME).await;
    for site in cluster.layout.list_sites() {
        assert_eq!(list_variable_keys(cluster, site).await, [], "{site:?}");
        assert_eq!(Session::open(cluster, site.0).get_statistics().await.tombstone_count, 0);
    }
    cluster.simulation.sleep(NodeOptions::default().store.rewrite_window).await;
    for site in cluster.layout.list_sites() {
        let mut keys = list_rows(cluster, site).await.into_iter().filter_map(|(key, _)| RowKey::decode(&key));
        assert_eq!(keys.find(is_kept_by_window), None, "{site:?}");
    }
}

#[test]
fn returning_site_revives_nothing_and_blocks_collection_until_it_has_caught_up() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 3, 50).await;
        let (session, absent_site) = (Session::open(&cluster, 0), SiteId(1));
        let directory = session.make_directory(Inode::ROOT, "d").await.unwrap();
        for index in 0..700 {
            session.create_file(directory, &index.to_string(), "old").await.unwrap();
        }
        merge_sites(&cluster).await;
        cluster.layout.list_nodes(absent_site).for_each(|node| cluster.kill_node(node));
        for index in 0..350 {
            session.remove(directory, &index.to_string(), false).await.unwrap();
        }
        simulation.sleep(COLLECTION_TIME).await;
        assert_eq!(Session::open(&cluster, 2).get_statistics().await.tombstone_count, 350);
        let position = get_site_position(&cluster.administrator, SiteId(0), COLLECTION_TIME).await.unwrap();
        assert_eq!(position.blocking_sites, [absent_site]);

        cluster.layout.list_nodes(absent_site).for_each(|node| cluster.restart_node(node));
        simulation.sleep(COLLECTION_TIME).await;
        assert_eq!(read_common_tree(&cluster).await.len(), 2 + 350);
        assert_eq!(session.get_statistics().await.tombstone_count, 0);
        for index in 350..700 {
            session.remove(directory, &index.to_string(), false).await.unwrap();
        }
        session.remove(Inode::ROOT, "d", true).await.unwrap();
        assert_collected(&cluster).await;
        assert_eq!(session.look_up(directory, "400").await, Err(Error::NotFound));
    });
}

#[test]
fn backlog_of_deleted_files_is_purged_between_two_jobs() {
    const FILE_COUNT: u64 = 3000;
    Simulation::run(7, async |simulation| {
        let mut options = NodeOptions::default();
        options.store.merge_interval = Duration::from_secs(60);
        let cluster = SimulatedCluster::start(simulation, Layout::create_uniform(&["austin"], 3, 1), options).await;
        let session = Session::open(&cluster, 0);
        simulation.sleep(Duration::from_secs(5)).await;
        for _ in 0..FILE_COUNT {
            session.create_file(Inode::ROOT, "f", "").await.unwrap();
            session.remove(Inode::ROOT, "f", false).await.unwrap();
        }
        for _ in 0..600 {
            if session.get_statistics().await.tombstone_count < FILE_COUNT {
                break;
            }
            simulation.sleep(Duration::from_secs(1)).await;
        }
        simulation.sleep(Duration::from_millis(100)).await;
        assert_eq!(session.get_statistics().await.tombstone_count, 0);
    });
}

#[test]
fn directory_tombstones_level_off_although_jobs_are_rare() {
    const DIRECTORIES_PER_JOB: u64 = 700;
    const JOB_INTERVAL: Duration = Duration::from_secs(10);
    Simulation::run(7, async |simulation| {
        let mut options = NodeOptions::default();
        options.store.merge_interval = JOB_INTERVAL;
        let cluster = SimulatedCluster::start(simulation, Layout::create_uniform(&["austin"], 3, 1), options).await;
        let (session, mut tombstone_counts) = (Session::open(&cluster, 0), Vec::new());
        let remove_directories = async |name: String| {
            let session = Session::open(&cluster, 0);
            for _ in 0..DIRECTORIES_PER_JOB / 20 {
                session.make_directory(Inode::ROOT, &name).await.unwrap();
                session.remove(Inode::ROOT, &name, true).await.unwrap();
            }
        };
        for _ in 0..16 {
            let load = join_all((0..20).map(|index| remove_directories(index.to_string())));
            join(load, simulation.sleep(JOB_INTERVAL)).await;
            tombstone_counts.push(session.get_statistics().await.tombstone_count);
        }
        assert!(tombstone_counts[15] <= tombstone_counts[11], "{tombstone_counts:?}");
    });
}

#[test]
fn stream_logs_stay_short_under_a_steady_load() {
    Simulation::run(8, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let session = Session::open(&cluster, 0);
        let count_log_rows =
            async |site| list_rows(&cluster, site).await.iter().filter(|row| row.0[0] == LOG_TAG).count();
        for index in 0..1000 {
            session.create_file(Inode::ROOT, &index.to_string(), "").await.unwrap();
            simulation.sleep(Duration::from_millis(20)).await;
        }
        for max_row_count in [100, 0] {
            for site in cluster.layout.list_sites() {
                let row_count = count_log_rows(site).await;
                assert!(row_count <= max_row_count, "{site:?} has {row_count} log rows");
            }
            simulation.sleep(COLLECTION_TIME).await;
        }
    });
}

#[test]
fn undone_move_stays_listed_until_its_destination_is_deleted() {
    Simulation::run(2, async |simulation| {
        let cluster = start_cluster(simulation, 3, 4000).await;
        let (first, second) = (Session::open(&cluster, 0), Session::open(&cluster, 1));
        let outer = first.make_directory(Inode::ROOT, "outer").await.unwrap();
        let inner = first.make_directory(Inode::ROOT, "inner").await.unwrap();
        merge_sites(&cluster).await;
        isolate_sites(simulation);
        first.rename((Inode::ROOT, "inner"), (outer, "inner")).await.unwrap();
        simulation.sleep(Duration::from_secs(1)).await;
        second.rename((Inode::ROOT, "outer"), (inner, "outer")).await.unwrap();
        merge_sites(&cluster).await;
        simulation.sleep(COLLECTION_TIME).await;
        assert_eq!(
            Vec::from_iter(first.list_conflicts().await.iter().map(|each| each.kind)),
            [ConflictKind::MoveUndone]
        );

        second.remove(outer, "inner", true).await.unwrap();
        simulation.sleep(COLLECTION_TIME).await;
        assert_eq!(Vec::from_iter(read_common_tree(&cluster).await.keys()), ["", "outer"]);
        assert_eq!(first.get_statistics().await.tombstone_count, 0);
        first.remove(Inode::ROOT, "outer", true).await.unwrap();
        assert_collected(&cluster).await;
    });
}

#[test]
fn attribute_changes_of_a_file_that_another_site_has_purged_leave_nothing_behind() {
    Simulation::run(3, async |simulation| {
        let cluster = start_cluster(simulation, 3, 4000).await;
        let session = Session::open(&cluster, 0);
        let inode = session.create_file(Inode::ROOT, "f", "text").await.unwrap();
        // The lease keeps the record at this site only.
        let shard = ShardMap::new(&cluster.administrator.layout).get_home_shard(inode);
        let renew_handles = |number, inodes| {
            let ticket = HandleTicket { holder: 1, number };
            session.call(Call::RenewHandles(HandleRenewal { shard, ticket, complete_before: number, inodes }))
        };
        renew_handles(1, vec![inode]).await.unwrap();
        session.remove(Inode::ROOT, "f", false).await.unwrap();
        simulation.sleep(Duration::from_secs(6)).await;
        assert_eq!(Session::open(&cluster, 1).get_attributes(inode).await, Err(Error::StaleInode));
        session.set_mode(inode, 0o600).await.unwrap();
        merge_sites(&cluster).await;
        assert_eq!(list_variable_keys(&cluster, SiteId(1)).await, []);
        renew_handles(2, Vec::new()).await.unwrap();
        assert_collected(&cluster).await;
    });
}

#[test]
fn removed_xattr_names_do_not_accumulate() {
    Simulation::run(4, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let session = Session::open(&cluster, 0);
        let file = session.create_file(Inode::ROOT, "f", "").await.unwrap();
        let directory = session.make_directory(Inode::ROOT, "d").await.unwrap();
        for index in 0..60 {
            for inode in [file, directory] {
                let name = to_bytes(&format!("user.{index:0100}"));
                let call = Call::SetXattr { inode, name: name.clone(), value: Bytes::new(), mode: XattrMode::Create };
                session.call(call).await.unwrap();
                session.call(Call::RemoveXattr { inode, name }).await.unwrap();
            }
            simulation.sleep(Duration::from_millis(500)).await;
        }
        for site in cluster.layout.list_sites() {
            let rows = list_rows(&cluster, site).await.into_iter().filter(|(key, _)| RowKey::decode(key).is_some());
            assert!(rows.map(|(_, value)| value.len()).max() < Some(1500));
        }
    });
}

#[test]
fn duplicate_of_a_request_whose_session_has_expired_is_refused() {
    Simulation::run(5, async |simulation| {
        let mut options = NodeOptions::default();
        options.store.session_retention = Duration::from_secs(10);
        let layout = Layout::create_uniform(&["austin"], 3, DATA_SHARD_COUNT);
        let cluster = SimulatedCluster::start(simulation, layout, options).await;
        let session = Session::open(&cluster, 0);
        let call = Call::Create(create_file_call(Inode::ROOT, "f", NewFile::Regular(create_content(""))));
        let (shard, request) = (session.get_shard(&call), session.create_request(call));
        let response = session.send_request(shard, &request).await;
        Session::open(&cluster, 0).remove(Inode::ROOT, "f", false).await.unwrap();
        assert_eq!(session.send_request(shard, &request).await, response);

        assert_collected(&cluster).await;
        let rows = list_rows(&cluster, SiteId(0)).await;
        assert!(rows.iter().all(|(key, _)| key[0] != SESSION_TAG));
        assert!(rows.len() <= 7 * cluster.layout.list_shards().count(), "{rows:?}");
        assert_eq!(session.send_request(shard, &request).await, Response::Error(Error::RequestExpired));
        session.create_file(Inode::ROOT, "f", "").await.unwrap();
    });
}

#[test]
fn oversized_directory_is_split_after_a_restart() {
    Simulation::run(6, async |simulation| {
        let mut options = NodeOptions::default();
        options.namespace.split_threshold = 10;
        // No job runs before the restart.
        options.store.merge_interval = Duration::from_secs(600);
        let layout = Layout::create_uniform(&["austin"], 3, DATA_SHARD_COUNT);
        let cluster = SimulatedCluster::start(simulation, layout, options).await;
        let session = Session::open(&cluster, 0);
        for index in 0..20 {
            session.create_file(Inode::ROOT, &index.to_string(), "").await.unwrap();
        }
        simulation.sleep(Duration::from_secs(200)).await;
        assert!(!session.get_attributes(Inode::ROOT).await.unwrap().is_split);
        cluster.list_nodes().into_iter().for_each(|node| cluster.restart_node(node));
        simulation.sleep(Duration::from_secs(620)).await;
        assert!(session.get_attributes(Inode::ROOT).await.unwrap().is_split);
    });
}

#[test]
fn an_idle_site_purges_a_directory_whose_last_reference_an_earlier_leader_has_pruned() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 1, 0).await;
        let session = Session::open(&cluster, 0);
        let parent = session.make_directory(Inode::ROOT, "parent").await.unwrap();
        session.make_directory(parent, "child").await.unwrap();
        session.rename((parent, "child"), (Inode::ROOT, "child")).await.unwrap();
        session.remove(Inode::ROOT, "parent", true).await.unwrap();
        simulation.sleep(Duration::from_secs(1)).await;
        cluster.list_nodes().into_iter().for_each(|node| cluster.restart_node(node));
        simulation.sleep(2 * COLLECTION_TIME).await;
        assert_eq!(session.get_statistics().await.tombstone_count, 0);
    });
}
