//! Rounds of the collector against a model of the site's references.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};
use pandofs_chunks::{
    ChunkClient, ChunkError, ChunkOptions, Collector, FileEditor, Manifest, MarkPlan, MarkReport, PeerLeases,
    ReferenceBatch, References, Subtree,
};
use pandofs_runtime_sim::{LinkConditions, Simulation};
use pandofs_transport::{NodeId, SiteId};

use crate::balance::publish_nodes;
use crate::cluster::{Cluster, HOME, MIB, PRIORITY, SITES, Traffic, count_traffic, create_tiny_options, get_home_node};

const COMPACTION_TIME: Duration = Duration::from_secs(15);

struct Snapshot<'a> {
    collector: &'a Collector,
    manifests: Vec<Manifest>,
    is_complete: bool,
    /// Runs before each marker.
    prepare_marker: &'a dyn Fn(usize),
}

impl References for Snapshot<'_> {
    type Error = ChunkError;

    /// Each manifest has a marker of its own. They run in turn.
    async fn mark_manifests(&mut self, plan: &MarkPlan) -> Result<(Vec<MarkReport>, bool), ChunkError> {
        let mut reports = Vec::new();
        for (index, manifest) in self.manifests.iter().enumerate() {
            (self.prepare_marker)(index);
            let (complete_manifests, manifests) = [manifest.clone()].into_iter().partition(|_| self.is_complete);
            let mut marker = self.collector.create_marker(plan.clone());
            marker.mark_references(ReferenceBatch { manifests, complete_manifests, ..Default::default() }).await?;
            reports.push(marker.finish().await);
        }
        Ok((reports, false))
    }

    async fn update_peer_leases(&mut self, listed: &PeerLeases) -> Result<Vec<Subtree>, ChunkError> {
        Ok(listed.values().flatten().flatten().copied().collect())
    }
}

/// The home site's files, and the rule by which its metadata accepts a commit.
#[derive(Default)]
struct Files {
    epoch: Cell<u64>,
    /// The sites whose leases count.
    peer_sites: Vec<SiteId>,
    /// Whether the site counts as holding all data of `versions`.
    is_complete: bool,
    versions: RefCell<BTreeMap<u64, (Manifest, Vec<u8>)>>,
    /// The collector does not reach this node while it marks the first version.
    interrupted_node: Option<NodeId>,
    /// The bytes that the last round has sent.
    sent_bytes: Cell<usize>,
}

impl Files {
    async fn commit_file(&self, number: u64, editor: &FileEditor, content: Vec<u8>) -> Result<(), ChunkError> {
        loop {
            let (manifest, epochs) = (editor.flush().await?, editor.get_flushed_epochs());
            let is_base_current = self.versions.borrow().get(&number).is_some_and(|file| file.0 == editor.get_base());
            if (if is_base_current { epochs.added } else { epochs.all }) >= self.epoch.get() {
                editor.mark_committed(manifest.clone());
                self.versions.borrow_mut().insert(number, (manifest, content));
                return Ok(());
            }
            editor.require_epochs(pandofs_chunks::ChunkEpochs::new(self.epoch.get(), 0));
        }
    }

    /// Runs `after_snapshot` between the snapshot and the sweep.
    async fn run_round_with(
        &self,
        cluster: &Cluster,
        after_snapshot: impl Future<Output = ()>,
    ) -> Result<bool, ChunkError> {
        let (own_node, traffic) = (NodeId { site: HOME, index: 99 }, Rc::<Traffic>::default());
        let process = cluster.simulation.start_node(own_node);
        let (runtime, layout) = (process.get_runtime(), cluster.layout.clone());
        let network = count_traffic(&process, HOME, traffic.clone());
        let collector = Collector::new(&ChunkClient::new(runtime, network, layout, HOME, Default::default()));
        let (mut poll, epoch) = (collector.poll_nodes(&self.peer_sites).await, self.epoch.get() + 1);
        cluster.collection_epoch.set(epoch);
        collector.announce_epoch(&mut poll, epoch).await;
        self.epoch.set(epoch);
        let manifests = self.versions.borrow().values().map(|(manifest, _)| manifest.clone()).collect();
        after_snapshot.await;
        let prepare_marker = &|index| match self.interrupted_node {
            Some(node) if index == 0 => cluster.simulation.cut_link(own_node, node),
            Some(_) => cluster.simulation.heal_network(),
            None => {}
        };
        let mut snapshot = Snapshot { collector: &collector, manifests, is_complete: self.is_complete, prepare_marker };
        let result = collector.mark_and_sweep(&poll, epoch, &mut snapshot).await;
        self.sent_bytes.set(traffic.sent_bytes.get());
        result
    }

    /// Adds two versions of `length` bytes, and writes a third that nothing refers to.
    async fn write_versions(&self, cluster: &Cluster, length: usize) {
        for number in 0..3 {
            let file =
                cluster.write_file(length, ChunkOptions { page_entry_count: 256, ..create_tiny_options() }).await;
            self.versions.borrow_mut().extend((number < 2).then_some((number, file)));
        }
        cluster.simulation.sleep(COMPACTION_TIME).await;
    }

    async fn run_round(&self, cluster: &Cluster) -> Result<bool, ChunkError> {
        self.run_round_with(cluster, async {}).await
    }

    async fn assert_contents(&self, cluster: &Cluster) {
        for (manifest, content) in self.versions.clone().into_inner().into_values() {
            cluster.assert_content(HOME, &manifest, &content).await;
        }
    }
}

async fn start_editor(cluster: &Cluster, content: &[u8]) -> FileEditor {
    let editor = FileEditor::new(cluster.start_client(HOME, create_tiny_options()), Manifest::default());
    editor.append(content).await.unwrap();
    editor
}

fn sum_disk_bytes(cluster: &Cluster) -> usize {
    cluster.layout.list_nodes(HOME).map(|node| cluster.get_stored_bytes(node)).sum()
}

#[test]
fn a_full_disk_accepts_writes_again_after_a_collection() {
    Simulation::run(1, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 1, 3).await, Files::default());
        cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_disk(node).set_capacity(64 << 20));
        let client = cluster.start_client(HOME, ChunkOptions::default());
        for number in 0.. {
            let content = cluster.generate_bytes(MIB / 4);
            match client.write_content(&content).await {
                Ok(manifest) if number % 2 == 0 => {
                    drop(files.versions.borrow_mut().insert(number, (manifest, content)))
                }
                Ok(_) => {}
                Err(error) => {
                    assert_eq!((error, number / 10), (ChunkError::NoSpace, 23));
                    break;
                }
            }
        }
        // The write fails as soon as two nodes have refused it.
        simulation.sleep(Duration::from_millis(100)).await;
        assert!(cluster.get_status(get_home_node(0)).await.is_full);
        assert_eq!(files.run_round(&cluster).await, Ok(false));
        simulation.sleep(COMPACTION_TIME).await;
        assert!(sum_disk_bytes(&cluster) < 3 * 31 * MIB);
        cluster.write_file(25 * MIB, ChunkOptions::default()).await;
        files.assert_contents(&cluster).await;
    });
}

#[test]
fn a_power_loss_during_compaction_leaves_only_intact_chunks_in_the_index() {
    for seed in 0..20 {
        Simulation::run(seed, async |simulation| {
            let (cluster, files) = (Cluster::start(simulation, 1, 3).await, Files::default());
            let kept = cluster.write_file(50_000, ChunkOptions::default()).await;
            files.versions.borrow_mut().insert(0, kept);
            cluster.write_file(100_000, ChunkOptions::default()).await;
            simulation.sleep(COMPACTION_TIME).await;
            let node = get_home_node(0);
            cluster.get_process(node).set_blocking_delay(Duration::from_millis(200));
            files.run_round(&cluster).await.unwrap();
            simulation.sleep(Duration::from_millis(1000 + 50 * seed)).await;
            cluster.get_process(node).kill_with_power_loss(&[cluster.get_disk(node)]);
            for index in [1, 2] {
                cluster.get_process(get_home_node(index)).kill();
            }
            cluster.start_node(node).await.unwrap();
            assert!(cluster.get_status(node).await.stored_bytes <= cluster.get_stored_bytes(node) as u64);
            files.assert_contents(&cluster).await;
        });
    }
}

#[test]
fn leases_protect_open_files_until_they_are_closed() {
    Simulation::run(2, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 1, 4).await, Files::default());
        let (manifest, deleted) = cluster.write_file(3000, create_tiny_options()).await;
        let reader = FileEditor::new(cluster.start_client(HOME, create_tiny_options()), manifest);
        let written = cluster.generate_bytes(3000);
        let writer = start_editor(&cluster, &written).await;
        for _ in 0..3 {
            simulation.sleep(Duration::from_secs(100)).await;
            files.run_round(&cluster).await.unwrap();
        }
        assert!(reader.read_range(0, 3000).await.unwrap() == deleted);
        files.commit_file(0, &writer, written).await.unwrap();
        files.assert_contents(&cluster).await;

        drop((reader, writer, files.versions.take()));
        simulation.sleep(COMPACTION_TIME).await;
        files.run_round(&cluster).await.unwrap();
        simulation.sleep(COMPACTION_TIME).await;
        assert_eq!(sum_disk_bytes(&cluster), 0);
    });
}

#[test]
fn a_writer_whose_lease_has_lapsed_cannot_commit() {
    Simulation::run(3, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 1, 3).await, Files::default());
        let process = simulation.start_client(HOME, false);
        let (runtime, network, layout) = (process.get_runtime(), process.get_network(), cluster.layout.clone());
        let client = ChunkClient::new(runtime, network, layout, HOME, create_tiny_options());
        let [appender, creator] = [0; 2].map(|_| FileEditor::new(client.clone(), Manifest::default()));
        for editor in [&appender, &creator] {
            editor.append(&cluster.generate_bytes(1000)).await.unwrap();
        }
        files.commit_file(0, &appender, Vec::new()).await.unwrap();
        simulation.sleep(COMPACTION_TIME).await;
        process.pause();
        files.versions.take();
        simulation.sleep(Duration::from_secs(150)).await;
        files.run_round(&cluster).await.unwrap();
        process.resume();

        appender.append(b"a new chunk").await.unwrap();
        for editor in [&appender, &creator] {
            assert_eq!(files.commit_file(0, editor, Vec::new()).await, Err(ChunkError::Unavailable));
            assert_eq!(editor.read_range(0, 100).await, Err(ChunkError::Unavailable));
        }
    });
}

#[test]
fn the_chunks_of_a_durable_base_are_checked_only_after_it_was_replaced() {
    Simulation::run(9, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 1, 3).await, Files::default());
        let (base, content) = cluster.write_file(16 << 10, ChunkOptions::default()).await;
        files.versions.borrow_mut().insert(0, (base.clone(), content));
        files.run_round(&cluster).await.unwrap();
        let client = cluster.start_client(HOME, ChunkOptions::default());
        client.raise_epoch(files.epoch.get());
        let append_to_base = async |data: &[u8]| {
            let editor = FileEditor::new(client.clone(), base.clone());
            editor.mark_base_durable();
            editor.append(data).await.unwrap();
            files.commit_file(0, &editor, Vec::new()).await
        };
        cluster.client_traffic.call_count.take();
        assert_eq!(append_to_base(b"short").await, Ok(()));
        assert_eq!(cluster.client_traffic.call_count.get(), 0);
        files.versions.borrow_mut().insert(0, (base.clone(), Vec::new()));
        assert_eq!(append_to_base(&[1; 2000]).await, Ok(()));
        assert_eq!(cluster.client_traffic.call_count.get(), 3);

        files.versions.take();
        for _ in 0..2 {
            files.run_round(&cluster).await.unwrap();
        }
        for data in [&b"short"[..], &[2; 2000]] {
            assert_eq!(append_to_base(data).await, Err(ChunkError::Unavailable));
        }
    });
}

#[test]
fn a_duplicate_of_garbage_survives_the_round_even_if_its_nodes_restart() {
    for should_restart in [false, true] {
        Simulation::run(4, async |simulation| {
            let (cluster, files) = (Cluster::start(simulation, 1, 3).await, Files::default());
            let (_, content) = cluster.write_file(3000, create_tiny_options()).await;
            simulation.sleep(COMPACTION_TIME).await;
            let write_duplicate = async {
                simulation.sleep(COMPACTION_TIME).await;
                files.commit_file(0, &start_editor(&cluster, &content).await, content.clone()).await.unwrap();
                for node in cluster.layout.list_nodes(HOME).filter(|_| should_restart) {
                    cluster.start_node(node).await.unwrap();
                }
            };
            assert_eq!(files.run_round_with(&cluster, write_duplicate).await, Ok(true));
            files.assert_contents(&cluster).await;
        });
    }
}

#[test]
fn a_swept_subtree_is_shipped_again() {
    Simulation::run(5, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 2, 3).await, Files::default());
        let content = cluster.generate_bytes(3000);
        let manifest = cluster.start_client(SITES[1], create_tiny_options()).write_content(&content).await.unwrap();
        let client = cluster.start_client(HOME, ChunkOptions::default());
        client.ensure_content_local(&manifest, SITES[1], PRIORITY).await.unwrap();
        simulation.sleep(COMPACTION_TIME).await;
        // This node misses the sweep, and keeps its marks of complete subtrees.
        simulation.isolate_node(get_home_node(0));
        files.run_round(&cluster).await.unwrap();
        simulation.heal_network();
        client.raise_epoch(files.epoch.get());
        client.ensure_content_local(&manifest, SITES[1], PRIORITY).await.unwrap();

        simulation.partition_sites(&[&[HOME], &[SITES[1]]]);
        cluster.get_process(get_home_node(0)).kill();
        cluster.assert_content(HOME, &manifest, &content).await;
    });
}

#[test]
fn a_version_that_does_not_fit_the_disks_does_not_stop_the_round() {
    Simulation::run(7, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 2, 3).await, Files::default());
        cluster.write_file(MIB, ChunkOptions::default()).await;
        simulation.sleep(COMPACTION_TIME).await;
        cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_disk(node).set_capacity(1100 << 10));
        let content = cluster.generate_bytes(3000);
        let manifest = cluster.start_client(SITES[1], create_tiny_options()).write_content(&content).await.unwrap();
        let client = cluster.start_client(HOME, ChunkOptions::default());
        assert_eq!(client.ensure_content_local(&manifest, SITES[1], PRIORITY).await, Err(ChunkError::NoSpace));
        files.versions.borrow_mut().insert(0, (manifest.clone(), content));
        files.run_round(&cluster).await.unwrap();
        simulation.sleep(COMPACTION_TIME).await;
        client.ensure_content_local(&manifest, SITES[1], PRIORITY).await.unwrap();
    });
}

#[test]
fn a_page_that_has_not_arrived_from_a_cut_off_site_does_not_stop_the_round() {
    Simulation::run(8, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 2, 3).await, Files::default());
        cluster.write_file(MIB, ChunkOptions::default()).await;
        let (origin, mut content) =
            (cluster.start_client(SITES[1], create_tiny_options()), cluster.generate_bytes(3000));
        let (base, receiver) =
            (origin.write_content(&content).await.unwrap(), cluster.start_client(HOME, ChunkOptions::default()));
        receiver.ensure_content_local(&base, SITES[1], PRIORITY).await.unwrap();
        let editor = FileEditor::new(origin, base);
        editor.write_at(0, &[7; 2000]).await.unwrap();
        content[..2000].fill(7);
        let manifest = editor.flush().await.unwrap();
        files.versions.borrow_mut().insert(0, (manifest.clone(), content));

        simulation.cut_link(HOME, SITES[1]);
        files.run_round(&cluster).await.unwrap();
        simulation.sleep(COMPACTION_TIME).await;
        assert!(sum_disk_bytes(&cluster) < MIB);

        // The receiver has the old epoch, and the subtrees that it shares with `base` were complete in that epoch.
        simulation.heal_network();
        simulation.sleep(COMPACTION_TIME).await;
        receiver.ensure_content_local(&manifest, SITES[1], PRIORITY).await.unwrap();
        simulation.cut_link(HOME, SITES[1]);
        files.assert_contents(&cluster).await;
    });
}

#[test]
fn an_unreadable_page_stops_the_round() {
    Simulation::run(6, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 1, 6).await, Files::default());
        let file = cluster.write_file(30_000, create_tiny_options()).await;
        files.versions.borrow_mut().insert(0, file);
        simulation.sleep(COMPACTION_TIME).await;
        (0..3).for_each(|index| simulation.isolate_node(get_home_node(index)));
        assert_eq!(files.run_round(&cluster).await, Err(ChunkError::Unavailable));
        simulation.heal_network();
        files.assert_contents(&cluster).await;
    });
}

#[test]
fn committed_files_survive_rounds_that_race_with_writers_and_crashes() {
    // Of nine nodes, three get no marks for a chunk.
    for (seed, node_count) in (0..20).flat_map(|seed| [(seed, 4), (seed, 9)]) {
        Simulation::run(seed, async |simulation| {
            let (cluster, files) = (Cluster::start(simulation, 1, node_count).await, Files::default());
            let sleep_below =
                |millis| simulation.sleep(Duration::from_millis(simulation.generate_random_below(millis)));
            // Few distinct blocks, so that most writes are duplicates of garbage.
            let blocks: Vec<_> = (0..30).map(|_| cluster.generate_bytes(128)).collect();
            let run_writer = async |number| {
                let client = cluster.start_client(HOME, create_tiny_options());
                for _ in 0..12 {
                    let previous = files.versions.borrow().get(&number).cloned();
                    let (base, mut content) =
                        previous.filter(|_| simulation.generate_random_below(2) == 0).unwrap_or_default();
                    let editor = FileEditor::new(client.clone(), base);
                    for _ in 0..=simulation.generate_random_below(3) {
                        let block = &blocks[simulation.generate_random_below(30) as usize];
                        editor.append(block).await.unwrap();
                        content.extend(block);
                        if simulation.generate_random_below(4) == 0 {
                            files.versions.borrow_mut().remove(&number);
                        }
                        sleep_below(12_000).await;
                        files.commit_file(number, &editor, content.clone()).await.unwrap();
                    }
                    drop(editor);
                    sleep_below(12_000).await;
                    let (manifest, content) = files.versions.borrow()[&number].clone();
                    cluster.assert_content(HOME, &manifest, &content).await;
                }
            };
            let run_rounds = async {
                loop {
                    let _ = files.run_round_with(&cluster, sleep_below(3000)).await;
                }
            };
            let crash_nodes = async {
                loop {
                    sleep_below(20_000).await;
                    let node = get_home_node(simulation.generate_random_below(node_count.into()) as u16);
                    cluster.get_process(node).kill_with_power_loss(&[cluster.get_disk(node)]);
                    cluster.start_node(node).await.unwrap();
                }
            };
            select(join_all((0..4).map(run_writer)), select(Box::pin(run_rounds), Box::pin(crash_nodes))).await;

            for node in cluster.layout.list_nodes(HOME) {
                cluster.start_node(node).await.unwrap();
            }
            files.assert_contents(&cluster).await;
            files.versions.take();
            simulation.sleep(COMPACTION_TIME).await;
            while files.run_round(&cluster).await.unwrap() {}
            simulation.sleep(COMPACTION_TIME).await;
            assert_eq!(sum_disk_bytes(&cluster), 0, "seed {seed}");
        });
    }
}

async fn list_stored_bytes(cluster: &Cluster) -> Vec<u64> {
    join_all(cluster.layout.list_nodes(HOME).map(async |node| cluster.get_status(node).await.stored_bytes)).await
}

#[test]
fn the_traffic_of_a_round_does_not_grow_with_the_nodes() {
    Simulation::run(1, async |simulation| {
        let (cluster, files, chunk_count) = (Cluster::start(simulation, 1, 24).await, Files::default(), 2000);
        files.write_versions(&cluster, chunk_count / 2 * create_tiny_options().chunk_bytes).await;
        let stored_bytes: u64 = list_stored_bytes(&cluster).await.iter().sum();
        assert_eq!(files.run_round(&cluster).await, Ok(false));
        assert_eq!(list_stored_bytes(&cluster).await.iter().sum::<u64>(), stored_bytes / 3 * 2);
        // Six nodes get each mark, of up to 10 bytes.
        assert!(files.sent_bytes.get() < chunk_count * 7 * 10, "sent_bytes={}", files.sent_bytes.get());
        files.assert_contents(&cluster).await;
    });
}

#[test]
fn a_node_that_has_missed_the_marks_of_one_marker_frees_nothing() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let files = Files { interrupted_node: Some(get_home_node(0)), ..Files::default() };
        files.write_versions(&cluster, 1000).await;
        let stored_bytes = list_stored_bytes(&cluster).await[0];
        assert_eq!(files.run_round(&cluster).await, Ok(true));
        assert_eq!(list_stored_bytes(&cluster).await, [3, 2, 2].map(|thirds| stored_bytes / 3 * thirds));
    });
}

#[test]
fn a_round_with_an_outdated_map_frees_no_chunk_whose_marks_went_to_other_nodes() {
    Simulation::run(1, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 1, 12).await, Files::default());
        files.write_versions(&cluster, 3000).await;
        let stored_bytes: u64 = list_stored_bytes(&cluster).await.iter().sum();
        for node in cluster.layout.list_nodes(HOME) {
            publish_nodes(&cluster, &cluster.get_process(node), 1, &[0, 1, 2]);
        }
        simulation.sleep(COMPACTION_TIME).await;
        while files.run_round(&cluster).await.unwrap() {}
        let remaining = list_stored_bytes(&cluster).await;
        let ninth = stored_bytes / 9;
        assert!(
            remaining[..3].iter().all(|bytes| (2 * ninth..3 * ninth).contains(bytes)),
            "{remaining:?} of {stored_bytes}"
        );
    });
}

#[test]
fn leases_of_unreadable_pages_delay_a_round_only_briefly() {
    Simulation::run(10, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 2, 3).await, Files::default());
        // Their pages exist only at the other site, which answers too slowly.
        let (writer, reader) =
            (cluster.start_client(SITES[1], create_tiny_options()), cluster.start_client(HOME, create_tiny_options()));
        let mut editors = Vec::new();
        for _ in 0..1000 {
            let manifest = writer.write_content(&cluster.generate_bytes(100)).await.unwrap();
            editors.push(FileEditor::new(reader.clone(), manifest));
        }
        simulation.set_wan_conditions(LinkConditions::with_delay(Duration::from_millis(1500), Duration::ZERO));
        let start = simulation.get_time();
        files.run_round(&cluster).await.unwrap();
        assert!(simulation.get_time() - start < Duration::from_secs(90));
    });
}

#[test]
fn a_slow_read_of_a_leased_page_frees_nothing_below_it() {
    Simulation::run(11, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 1, 3).await, Files::default());
        let (manifest, content) = cluster.write_file(300, create_tiny_options()).await;
        let _reader = FileEditor::new(cluster.start_client(HOME, create_tiny_options()), manifest.clone());
        for delay in [Duration::from_secs(3), Duration::from_secs(30), Duration::ZERO] {
            // A restart empties the caches.
            for node in cluster.layout.list_nodes(HOME) {
                cluster.start_node(node).await.unwrap();
            }
            simulation.sleep(COMPACTION_TIME).await;
            cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_process(node).set_blocking_delay(delay));
            let _ = files.run_round(&cluster).await;
            assert_eq!(cluster.get_status(get_home_node(0)).await.counters.freed_bytes, 0, "delay={delay:?}");
        }
        cluster.assert_content(HOME, &manifest, &content).await;
    });
}

#[test]
fn three_silent_nodes_stop_the_round_because_they_can_hold_a_lease() {
    Simulation::run(12, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 1, 6).await, Files::default());
        let mut readers = Vec::new();
        for _ in 0..60 {
            let (manifest, _) = cluster.write_file(5000, ChunkOptions::default()).await;
            readers.push(FileEditor::new(cluster.start_client(HOME, ChunkOptions::default()), manifest));
        }
        simulation.sleep(COMPACTION_TIME).await;
        for index in 0..3 {
            simulation.isolate_node(get_home_node(index));
            assert_eq!(files.run_round(&cluster).await.is_ok(), index < 2);
        }
        for index in 3..6 {
            assert_eq!(cluster.get_status(get_home_node(index)).await.counters.freed_bytes, 0);
        }
    });
}

#[test]
fn a_lease_at_another_site_protects_what_that_site_lacks_even_while_it_is_cut_off() {
    for options in [create_tiny_options(), ChunkOptions::default()] {
        Simulation::run(13, async |simulation| {
            let cluster = Cluster::start(simulation, 2, 3).await;
            let files = Files { peer_sites: vec![SITES[1]], ..Files::default() };
            let (manifest, content) = cluster.write_file(5000, options.clone()).await;
            let reader = FileEditor::new(cluster.start_client(SITES[1], options), manifest);
            simulation.cut_link(HOME, SITES[1]);
            for _ in 0..2 {
                simulation.sleep(COMPACTION_TIME).await;
                files.run_round(&cluster).await.unwrap();
                simulation.heal_network();
            }
            assert!(reader.read_range(0, 5000).await.unwrap() == content);

            drop(reader);
            files.run_round(&cluster).await.unwrap();
            simulation.sleep(COMPACTION_TIME).await;
            assert_eq!(sum_disk_bytes(&cluster), 0);
        });
    }
}

#[test]
fn referenced_pages_that_the_site_lacks_cost_no_round_trip_to_another_site() {
    Simulation::run(14, async |simulation| {
        let (cluster, files) = (Cluster::start(simulation, 2, 3).await, Files::default());
        let writer = cluster.start_client(SITES[1], create_tiny_options());
        for number in 0..300 {
            let manifest = writer.write_content(&cluster.generate_bytes(100)).await.unwrap();
            files.versions.borrow_mut().insert(number, (manifest, Vec::new()));
        }
        simulation.set_wan_conditions(LinkConditions::with_delay(Duration::from_millis(125), Duration::ZERO));
        let start = simulation.get_time();
        files.run_round(&cluster).await.unwrap();
        assert!(simulation.get_time() - start < Duration::from_secs(10));
    });
}

#[test]
fn a_lost_page_of_a_complete_version_stops_the_round() {
    Simulation::run(15, async |simulation| {
        let (cluster, files) =
            (Cluster::start(simulation, 1, 6).await, Files { is_complete: true, ..Files::default() });
        let file = cluster.write_file(30_000, create_tiny_options()).await;
        files.versions.borrow_mut().insert(0, file);
        (0..3).for_each(|index| cluster.get_process(get_home_node(index)).kill());
        for index in 0..3 {
            cluster.wipe_and_start_node(get_home_node(index)).await;
        }
        assert_eq!(files.run_round(&cluster).await, Err(ChunkError::Unavailable));
    });
}

#[test]
fn a_node_that_misses_a_duplicate_of_garbage_keeps_or_regains_its_replica() {
    Simulation::run(16, async |simulation| {
        let (cluster, files, node) = (Cluster::start(simulation, 1, 3).await, Files::default(), get_home_node(0));
        let (_, content) = cluster.write_file(3000, create_tiny_options()).await;
        simulation.sleep(COMPACTION_TIME).await;
        let expected = cluster.get_status(node).await.stored_bytes;
        let write_duplicate = async {
            simulation.isolate_node(node);
            files.commit_file(0, &start_editor(&cluster, &content).await, content.clone()).await.unwrap();
            simulation.sleep(COMPACTION_TIME).await;
            simulation.heal_network();
        };
        files.run_round_with(&cluster, write_duplicate).await.unwrap();
        simulation.sleep(COMPACTION_TIME).await;
        assert_eq!(cluster.get_status(node).await.stored_bytes, expected);
    });
}

#[test]
fn a_full_site_reads_remote_data_and_notices_when_space_is_freed() {
    Simulation::run(17, async |simulation| {
        let cluster = Cluster::start(simulation, 2, 3).await;
        let set_capacity =
            |bytes| cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_disk(node).set_capacity(bytes));
        set_capacity(1000);
        let content = cluster.generate_bytes(3 * MIB + 5000);
        let manifest = cluster.start_client(SITES[1], ChunkOptions::default()).write_content(&content).await.unwrap();
        cluster.assert_content(HOME, &manifest, &content).await;
        for is_full in [true, false] {
            simulation.sleep(Duration::from_secs(3)).await;
            assert_eq!(cluster.get_status(get_home_node(0)).await.is_full, is_full);
            set_capacity(1 << 30);
        }
    });
}
