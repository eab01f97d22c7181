//! A backlog whose file records are merged ahead of their locks, beside local calls on the same files.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, join3};
use pandofs_fsck::check_cluster;
use pandofs_protocol::Inode;
use pandofs_runtime::probe::{ARE_PROBES_ENABLED, set_observer};
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, ShardId, SiteId};

use crate::session::Session;
use crate::tree::read_common_tree;
use crate::{DATA_SHARD_COUNT, isolate_sites, merge_sites};

const ROOT: Inode = Inode::ROOT;
const FILE_COUNT: usize = 160;
const WRITER_COUNT: usize = 8;
const TARGET: SiteId = SiteId(1);

/// The backlog adds a link to each file, while the merging site changes their modes. Returns the probes that were reached.
fn merge_backlog(seed: u64, has_crashes: bool) -> BTreeSet<&'static str> {
    let probes = Rc::new(RefCell::new(BTreeSet::new()));
    let reached = probes.clone();
    Simulation::run(seed, async move |simulation| {
        let (layout, mut options) = (Layout::create_uniform(&["p", "q"], 3, DATA_SHARD_COUNT), NodeOptions::default());
        (options.store.cut_bytes, options.store.min_offloaded_bytes) = ((256, 256), 0);
        let cluster = SimulatedCluster::start(simulation, layout, options).await;
        let ([remote, local], mut files) = ([0, 1].map(|site_index| Session::open(&cluster, site_index)), Vec::new());
        for index in 0..FILE_COUNT {
            let directory = remote.make_directory(ROOT, &index.to_string()).await.unwrap();
            files.push((directory, remote.create_file(directory, "file", "").await.unwrap(), Cell::new(0o644)));
        }
        merge_sites(&cluster).await;
        isolate_sites(simulation);
        for (directory, file, _) in &files {
            remote.link(*file, *directory, "link").await.unwrap();
        }
        // A merge then lasts longer than the planning of the next one.
        simulation.set_lan_conditions(LinkConditions::with_delay(Duration::from_millis(10), Duration::ZERO));
        set_observer(Some(Box::new(move |name, _| _ = reached.borrow_mut().insert(name))));
        let has_merged = Cell::new(false);
        let merge = async {
            merge_sites(&cluster).await;
            has_merged.set(true);
        };
        let change_modes = async |files: &[(Inode, Inode, Cell<u16>)]| {
            let session = Session::open(&cluster, TARGET.0);
            while !has_merged.get() {
                let (_, file, mode) = &files[simulation.generate_random_below(files.len() as u64) as usize];
                mode.update(|mode| (mode + 1) % 0o1000);
                session.set_mode(*file, mode.get()).await.unwrap();
            }
        };
        let crash_leaders = async {
            for _ in (0..3).take_while(|_| has_crashes) {
                simulation.get_runtime().sleep_with_jitter(Duration::from_millis(1500)).await;
                let shard = ShardId(simulation.generate_random_below(u64::from(DATA_SHARD_COUNT) + 1) as u16);
                let Some(node) = cluster.find_leader(TARGET, shard).await else { continue };
                cluster.restart_node(node);
            }
        };
        join3(merge, join_all(files.chunks(FILE_COUNT / WRITER_COUNT).map(change_modes)), crash_leaders).await;
        set_observer(None);
        merge_sites(&cluster).await;
        for (_, file, mode) in &files {
            for session in [&remote, &local] {
                let attributes = session.get_attributes(*file).await.unwrap();
                assert_eq!((attributes.link_count, attributes.mode), (2, mode.get()));
            }
        }
        read_common_tree(&cluster).await;
        assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
    });
    probes.take()
}

#[test]
fn drafts_of_file_records_are_kept_unless_a_local_call_has_changed_one() {
    let probes = merge_backlog(0, false);
    for name in ["namespace.file_draft_kept", "namespace.file_draft_discarded"] {
        assert!(probes.contains(name) || !ARE_PROBES_ENABLED, "{name} was not reached");
    }
}

#[test]
fn drafts_of_file_records_lose_no_change_when_leaders_crash() {
    for seed in select_seeds(0..3) {
        merge_backlog(seed, true);
    }
}
