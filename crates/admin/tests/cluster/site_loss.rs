//! The loss and retirement of a whole site.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};
use pandofs_admin::{LostFile, RecoveryError, recover_lost_files};
use pandofs_client::{Client, Credentials, Error, Inode, NamespaceError};
use pandofs_fsck::check_cluster;
use pandofs_progress::{Retirement, retire_sites};
use pandofs_progress::{SyncError, get_site_progress, wait_for_replication};
use pandofs_runtime::probe::{ARE_PROBES_ENABLED, set_observer};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster, import_added_site};
use pandofs_transport::{Layout, ShardId, SiteId};

use crate::fixture::{list_names, rename_path};

const SURVIVORS: [SiteId; 2] = [SiteId(0), SiteId(1)];
const LOST_SITE: SiteId = SiteId(2);
const FILE_COUNT: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(60);

async fn start_cluster(simulation: &Simulation) -> Rc<SimulatedCluster> {
    let layout = Layout::create_uniform(&["austin", "munich", "sydney"], 3, 4);
    SimulatedCluster::start(simulation, layout, NodeOptions::default()).await
}

fn create_client(cluster: &SimulatedCluster, site: SiteId) -> Client {
    Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)
}

/// Too large to be stored inline.
fn generate_version(file_index: usize, version: usize) -> Vec<u8> {
    format!("{version:05} {file_index:03}\n").repeat(4000).into_bytes()
}

/// The operations of `site` are still sent, but their data is gone.
fn destroy_file_data(cluster: &SimulatedCluster, site: SiteId) {
    for node in cluster.layout.list_nodes(site) {
        cluster.wipe_chunks_and_restart_node(node);
    }
}

async fn recover_files(cluster: &SimulatedCluster, retirements: &[Retirement]) -> Result<Vec<LostFile>, RecoveryError> {
    let files = RefCell::new(Vec::new());
    recover_lost_files(&cluster.administrator, retirements, TIMEOUT, |file| files.borrow_mut().push(file)).await?;
    Ok(files.take())
}

/// Returns the lost files.
async fn destroy_site_under_load(simulation: &Simulation) -> Vec<LostFile> {
    let cluster = start_cluster(simulation).await;
    let (writer, save_times) = (create_client(&cluster, LOST_SITE), vec![RefCell::new(Vec::new()); FILE_COUNT]);
    let write_versions = async |index: usize| {
        for version in 0.. {
            writer.write_file(index.to_string().as_bytes(), &generate_version(index, version)).await.unwrap();
            save_times[index].borrow_mut().push(simulation.get_time());
            simulation.sleep(Duration::from_millis(simulation.generate_random_below(200))).await;
        }
    };
    // Each write that was saved before this time is outside the reported lag to some survivor.
    let mut safe_time = Duration::ZERO;
    let measure_lag = async {
        simulation.sleep(Duration::from_millis(3000 + simulation.generate_random_below(1000))).await;
        let start = simulation.get_time();
        let lag = get_site_progress(&cluster.administrator, LOST_SITE, TIMEOUT).await.lag.unwrap();
        safe_time = start - lag.iter().map(|lag| lag.data_age).min().unwrap();
    };
    select(pin!(join_all((0..FILE_COUNT).map(write_versions))), pin!(measure_lag)).await;
    cluster.layout.list_nodes(LOST_SITE).for_each(|node| cluster.kill_node(node));
    simulation.sleep(Duration::from_secs(2)).await;

    let retirements = retire_sites(&cluster.administrator, &[LOST_SITE], TIMEOUT).await.unwrap();
    // A survivor that does not answer can have the data, so nothing may be declared lost.
    cluster.layout.list_nodes(SURVIVORS[1]).for_each(|node| cluster.get_process(node).pause());
    let report = |file| panic!("{file:?} was declared lost");
    assert!(recover_lost_files(&cluster.administrator, &retirements, Duration::ZERO, report).await.is_err());
    cluster.layout.list_nodes(SURVIVORS[1]).for_each(|node| cluster.get_process(node).resume());
    let lost_files = recover_files(&cluster, &retirements).await.unwrap();
    assert_eq!(recover_files(&cluster, &retirements).await, Ok(Vec::new()));

    let clients = SURVIVORS.map(|site| create_client(&cluster, site));
    for (index, save_times) in save_times.iter().enumerate() {
        let content = clients[0].read_file(index.to_string().as_bytes()).await.unwrap();
        assert_eq!(content, clients[1].read_file(index.to_string().as_bytes()).await.unwrap());
        let version: usize = str::from_utf8(&content[..5]).unwrap().parse().unwrap();
        assert_eq!(content, generate_version(index, version));
        let safe_count = save_times.borrow().iter().filter(|&&time| time < safe_time).count();
        assert!(safe_count > 0 && version + 1 >= safe_count, "file {index} has version {version} of {safe_count}");
    }
    assert_eq!(clients[1].list_conflicts(Inode::ROOT).await.unwrap(), []);
    let report = check_cluster(&cluster.administrator).await;
    assert!(report.sites.len() == 2 && report.is_clean() && report.are_digests_equal());

    for index in 0..FILE_COUNT {
        clients[index % 2].remove_file(Inode::ROOT, index.to_string().as_bytes()).await.unwrap();
    }
    if let Ok(directory) = clients[0].resolve_path(b"lost+found-sydney").await {
        for entry in clients[0].list_directory(directory).await.unwrap() {
            clients[0].remove_file(directory, &entry.name).await.unwrap();
        }
        clients[0].remove_directory(Inode::ROOT, b"lost+found-sydney").await.unwrap();
    }
    simulation.sleep(Duration::from_secs(20)).await;
    for client in &clients {
        assert_eq!(client.get_statistics().await.unwrap(), Default::default());
    }
    lost_files
}

#[test]
fn destroyed_site_loses_only_its_reported_lag() {
    let lost_files = (0..4).flat_map(|seed| Simulation::run(seed, destroy_site_under_load));
    assert_eq!(BTreeSet::from_iter(lost_files.map(|file| file.fallback.is_some())), BTreeSet::from([true]));
}

#[test]
fn file_without_a_complete_version_becomes_empty_and_the_retired_site_read_only() {
    Simulation::run(5, async |simulation| {
        let cluster = start_cluster(simulation).await;
        let (writer, reader) = (create_client(&cluster, LOST_SITE), create_client(&cluster, SURVIVORS[1]));
        let directory = writer.create_directory(Inode::ROOT, b"d", 0o755).await.unwrap().inode;
        cluster.wait_for_replication().await;
        writer.create_file(directory, b"new", 0o644, &generate_version(0, 0)).await.unwrap();
        destroy_file_data(&cluster, LOST_SITE);
        simulation.sleep(Duration::from_secs(15)).await;

        let retirements = retire_sites(&cluster.administrator, &[LOST_SITE], TIMEOUT).await.unwrap();
        let expected = LostFile {
            path: "d/new".into(),
            lost_size: 40_000,
            fallback: None,
            alternative_paths: Vec::new(),
            handle_path: None,
        };
        assert_eq!(recover_files(&cluster, &retirements).await, Ok(vec![expected]));
        assert_eq!(reader.read_file(b"d/new").await.unwrap(), "");
        let refusal = writer.remove_file(directory, b"new").await;
        assert_eq!(refusal, Err(Error::Namespace(NamespaceError::SiteRefused)));
    });
}

/// The leader of the data shard misses an operation whose data is lost, and resumes `resume_delay` after the topology
/// leader has died. The next topology leader polls it first, because it is the shard's preferred leader.
async fn check_sync_with_deposed_leader(simulation: &Simulation, resume_delay: Duration) {
    let ([origin, receiver], data_shard) = (SURVIVORS, ShardId(1));
    // With six nodes, no node holds both shards.
    let layout = Layout::create_uniform(&["austin", "munich"], 6, 1);
    let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
    cluster.wait_for_replication().await;
    let [deposed, followers @ ..] = cluster.administrator.list_replicas(receiver, data_shard);
    assert_eq!(cluster.find_leader(receiver, data_shard).await, Some(deposed));
    cluster.get_process(deposed).pause();
    followers.into_iter().for_each(|follower| simulation.cut_link(deposed, follower));
    simulation.sleep(Duration::from_secs(3)).await;

    create_client(&cluster, origin).create_file(Inode::ROOT, b"file", 0o644, &generate_version(0, 0)).await.unwrap();
    destroy_file_data(&cluster, origin);
    simulation.sleep(Duration::from_secs(10)).await;
    assert!(matches!(create_client(&cluster, receiver).read_file(b"file").await, Err(Error::Content(_))));

    cluster.kill_node(cluster.find_leader(receiver, ShardId::TOPOLOGY).await.unwrap());
    simulation.sleep(resume_delay).await;
    cluster.get_process(deposed).resume();
    let result = wait_for_replication(&cluster.administrator, &[origin], &[receiver], Duration::from_secs(10)).await;
    assert!(result.is_err(), "sync succeeded without the file's data, with resume_delay {resume_delay:?}");
}

#[test]
fn a_deposed_leader_does_not_report_missing_file_data_as_complete() {
    let is_polled = Rc::new(Cell::new(false));
    let observed = is_polled.clone();
    set_observer(Some(Box::new(move |name, _| observed.set(observed.get() || name == "store.deposed_leader_polled"))));
    for resume_delay in (0..=1200).step_by(200).map(Duration::from_millis) {
        Simulation::run(1, async |simulation| check_sync_with_deposed_leader(simulation, resume_delay).await);
    }
    assert!(is_polled.get() || !ARE_PROBES_ENABLED, "no resume_delay led to a poll of the deposed leader");
}

#[test]
fn lost_conflict_copies_and_deleted_files_do_not_block_the_recovery() {
    Simulation::run(6, async |simulation| {
        let cluster = start_cluster(simulation).await;
        let (writer, survivor) = (create_client(&cluster, LOST_SITE), create_client(&cluster, SURVIVORS[1]));
        writer.write_file(b"shared", &generate_version(0, 0)).await.unwrap();
        cluster.wait_for_replication().await;
        simulation.partition_sites(&[&SURVIVORS, &[LOST_SITE]]);
        writer.write_file(b"shared", &generate_version(0, 1)).await.unwrap();
        writer.write_file(b"deleted", &generate_version(1, 0)).await.unwrap();
        simulation.sleep(Duration::from_secs(1)).await;
        survivor.write_file(b"shared", &generate_version(0, 2)).await.unwrap();
        destroy_file_data(&cluster, LOST_SITE);
        simulation.heal_network();
        simulation.sleep(Duration::from_secs(15)).await;
        cluster.layout.list_nodes(LOST_SITE).for_each(|node| cluster.kill_node(node));
        survivor.remove_file(Inode::ROOT, b"deleted").await.unwrap();

        let retirements = retire_sites(&cluster.administrator, &[LOST_SITE], TIMEOUT).await.unwrap();
        let lost_files = recover_files(&cluster, &retirements).await.unwrap();
        let [LostFile { path, .. }] = &lost_files[..] else { panic!("{lost_files:?}") };
        assert!(path.starts_with(b"shared.conflict-sydney-"), "{path:?}");
        assert_eq!(survivor.read_file(path).await.unwrap().len(), 40_000);
        assert_eq!(survivor.read_file(b"shared").await.unwrap(), generate_version(0, 2));
        let report = check_cluster(&cluster.administrator).await;
        assert!(report.is_clean() && report.are_digests_equal());
    });
}

#[test]
fn a_version_that_a_survivor_has_overwritten_is_not_lost() {
    Simulation::run(9, async |simulation| {
        let cluster = start_cluster(simulation).await;
        let [reader, writer] = SURVIVORS.map(|site| create_client(&cluster, site));
        cluster.layout.list_nodes(LOST_SITE).for_each(|node| cluster.kill_node(node));
        let retirements = retire_sites(&cluster.administrator, &[LOST_SITE], TIMEOUT).await.unwrap();
        // The reader's site merges the first version without its data, as if the overwrite had already freed it.
        simulation.partition_sites(&[&SURVIVORS[..1], &SURVIVORS[1..]]);
        writer.write_file(b"f", &generate_version(0, 0)).await.unwrap();
        destroy_file_data(&cluster, SURVIVORS[1]);
        simulation.heal_network();
        simulation.sleep(Duration::from_secs(15)).await;
        simulation.partition_sites(&[&SURVIVORS[..1], &SURVIVORS[1..]]);
        writer.write_file(b"f", &generate_version(0, 1)).await.unwrap();

        let report = |file| panic!("{file:?} was declared lost");
        assert!(recover_lost_files(&cluster.administrator, &retirements, Duration::ZERO, report).await.is_err());
        simulation.heal_network();
        assert_eq!(recover_files(&cluster, &retirements).await, Ok(Vec::new()));
        assert!(reader.read_file(b"f").await.unwrap() == generate_version(0, 1));
        assert_eq!(reader.list_conflicts(Inode::ROOT).await.unwrap(), []);
    });
}

#[test]
fn a_hidden_version_of_a_deleted_file_stays_in_the_lag_until_its_data_arrives() {
    Simulation::run(7, async |simulation| {
        let cluster = start_cluster(simulation).await;
        let [deleter, renamer, writer] =
            [SURVIVORS[0], SURVIVORS[1], LOST_SITE].map(|site| create_client(&cluster, site));
        deleter.write_file(b"f", b"base").await.unwrap();
        cluster.wait_for_replication().await;
        simulation.partition_sites(&[&[SURVIVORS[0]], &[SURVIVORS[1]], &[LOST_SITE]]);
        writer.write_file(b"f", &generate_version(0, 1)).await.unwrap();
        writer.remove_file(Inode::ROOT, b"f").await.unwrap();
        let storages =
            Vec::from_iter(cluster.layout.list_nodes(LOST_SITE).map(|node| (node, cluster.get_storage(node))));
        destroy_file_data(&cluster, LOST_SITE);
        deleter.write_file(b"f", &generate_version(0, 2)).await.unwrap();
        simulation.sleep(Duration::from_secs(1)).await;

        // The version of `writer` has no data, and is hidden by the newer one when `deleter` merges both.
        simulation.heal_network();
        simulation.partition_sites(&[&[SURVIVORS[0], LOST_SITE], &[SURVIVORS[1]]]);
        deleter.remove_file(Inode::ROOT, b"f").await.unwrap();
        simulation.sleep(Duration::from_secs(15)).await;
        let result = wait_for_replication(&cluster.administrator, &[LOST_SITE], &[SURVIVORS[0]], TIMEOUT).await;
        assert_eq!(result, Err(SyncError::Behind { site: SURVIVORS[0], origin: LOST_SITE }));

        rename_path(&renamer, "f", "g").await;
        storages.into_iter().for_each(|(node, storage)| cluster.restart_node_with_storage(node, storage));
        simulation.heal_network();
        cluster.wait_for_replication().await;
        simulation.partition_sites(&[&[SURVIVORS[0]], &[SURVIVORS[1], LOST_SITE]]);
        let mut contents = Vec::new();
        for name in list_names(&deleter, Inode::ROOT).await {
            contents.push(deleter.read_file(name.as_bytes()).await.unwrap());
        }
        assert!(contents.iter().any(|content| *content == generate_version(0, 1)));
    });
}

#[test]
fn an_imported_site_holds_the_last_complete_version_of_its_snapshot() {
    Simulation::run(8, async |simulation| {
        let original = start_cluster(simulation).await;
        let writer = create_client(&original, LOST_SITE);
        writer.write_file(b"f", &generate_version(0, 0)).await.unwrap();
        original.wait_for_replication().await;
        simulation.partition_sites(&[&SURVIVORS, &[LOST_SITE]]);
        writer.write_file(b"f", &generate_version(0, 1)).await.unwrap();
        destroy_file_data(&original, LOST_SITE);
        simulation.heal_network();
        simulation.sleep(Duration::from_secs(5)).await;

        let (cluster, added) = (original.append_site("haifa", 3), SiteId(3));
        original.list_nodes().into_iter().filter(|node| node.site != added).for_each(|node| cluster.restart_node(node));
        simulation.sleep(Duration::from_secs(5)).await;
        import_added_site(&cluster.administrator, added, SURVIVORS[0], &|_| {}).await.unwrap();
        simulation.sleep(Duration::from_secs(15)).await;
        cluster.list_nodes().into_iter().filter(|node| node.site != added).for_each(|node| cluster.kill_node(node));

        let lost_sites = [SURVIVORS[0], SURVIVORS[1], LOST_SITE];
        let retirements = retire_sites(&cluster.administrator, &lost_sites, TIMEOUT).await.unwrap();
        assert_eq!(recover_files(&cluster, &retirements).await.unwrap().len(), 1);
        assert!(create_client(&cluster, added).read_file(b"f").await.unwrap() == generate_version(0, 0));
    });
}
