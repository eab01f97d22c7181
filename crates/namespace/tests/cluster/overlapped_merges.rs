//! A backlog whose file records are merged ahead of their locks, beside local calls on the same files.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, join3};
use pandofs_fsck::check_cluster;
use pandofs_protocol::{AttributeChanges, Attributes, FileTime, Inode, TimeUpdate};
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

/// The mode and the mtime that a file has after `change_count` changes, which set them in turns.
fn compute_expected_values(change_count: u16) -> (u16, FileTime) {
    (0o600 + change_count.div_ceil(2) % 0o200, FileTime { seconds: (change_count / 2).into(), nanoseconds: 0 })
}

/// Makes the next change of `file`. Its reply has the value of the previous one, so no change hides the loss of another.
async fn change_file(session: &Session, file: Inode, change_count: &Cell<u16>) {
    change_count.update(|count| count + 1);
    let (mode, mtime) = compute_expected_values(change_count.get());
    let changes = match change_count.get() % 2 {
        0 => AttributeChanges { mtime: Some(TimeUpdate::At(mtime)), ..AttributeChanges::default() },
        _ => AttributeChanges { mode: Some(mode), ..AttributeChanges::default() },
    };
    let attributes = session.set_attributes(file, changes).await.unwrap();
    assert_eq!((attributes.mode, attributes.mtime), (mode, mtime), "{file:?} after change {}", change_count.get());
}

/// The backlog adds a link to each file, while the merging site changes their attributes. Returns the probes that were reached.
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
            let (file, (mode, mtime)) =
                (remote.create_file(directory, "file", "").await.unwrap(), compute_expected_values(0));
            let changes =
                AttributeChanges { mode: Some(mode), mtime: Some(TimeUpdate::At(mtime)), ..Default::default() };
            remote.set_attributes(file, changes).await.unwrap();
            files.push((directory, file, Cell::new(0)));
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
        let change_files = async |files: &[(Inode, Inode, Cell<u16>)]| {
            let session = Session::open(&cluster, TARGET.0);
            while !has_merged.get() {
                let (_, file, change_count) = &files[simulation.generate_random_below(files.len() as u64) as usize];
                change_file(&session, *file, change_count).await;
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
        join3(merge, join_all(files.chunks(FILE_COUNT / WRITER_COUNT).map(change_files)), crash_leaders).await;
        set_observer(None);
        merge_sites(&cluster).await;
        for (_, file, change_count) in &files {
            for session in [&remote, &local] {
                let Attributes { link_count, mode, mtime, .. } = session.get_attributes(*file).await.unwrap();
                assert_eq!((link_count, (mode, mtime)), (2, compute_expected_values(change_count.get())));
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
