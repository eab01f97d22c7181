//! A merge that changes a listing changes the mtime, the ctime and the size of its directory.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use pandofs_crdt::{DirectoryMtime, ListingChange, Stamp, Timestamp};
use pandofs_protocol::{AttributeChanges, Attributes, FileKind, FileTime, Inode, TimeUpdate};
use pandofs_runtime_sim::Simulation;

use crate::session::{Session, to_text};
use crate::splits::wait_for_split;
use crate::tree::read_common_tree;
use crate::{isolate_sites, merge_sites, start_cluster};

const OLD_TIME: FileTime = FileTime { seconds: 1000, nanoseconds: 999_999_999 };
const SPLIT_THRESHOLD: u64 = 8;

/// Each race runs in a directory that has `a/file`, `a/sub/`, `b/` and `c/`. A step is a site and a command.
const RACES: [&str; 11] = [
    "1 create a/older; 0 create a/newer",
    "1 remove a/file; 0 create a/newer",
    "1 create a/older; 0 utimens a",
    "1 create a/same; 0 create a/same",
    "1 write a/file; 0 write a/file",
    "1 write a/file; 0 remove a/file",
    "1 create a/sub/file; 0 remove a/sub",
    "0 move a/file b/file; 1 move a/file c/file",
    "0 move a/sub b/sub; 1 move a/sub c/sub",
    "0 move a/sub b/sub; 1 move b a/sub/b",
    "1 mkdir a/union; 1 create a/union/older; 0 mkdir a/union; 0 create a/union/newer",
];

type Listings = BTreeMap<Inode, (Vec<(String, Inode)>, Attributes)>;

async fn read_listings(session: &Session) -> Listings {
    let (mut listings, mut pending) = (Listings::new(), vec![Inode::ROOT]);
    while let Some(directory) = pending.pop() {
        let entries = session.list_directory(directory).await.unwrap();
        pending.extend(entries.iter().filter(|entry| entry.kind == FileKind::Directory).map(|entry| entry.inode));
        let entries = entries.iter().map(|entry| (to_text(&entry.name), entry.inode)).collect();
        listings.insert(directory, (entries, session.get_attributes(directory).await.unwrap()));
    }
    listings
}

async fn resolve_parent<'a>(session: &Session, mut parent: Inode, mut path: &'a str) -> (Inode, &'a str) {
    while let Some((name, rest)) = path.split_once('/') {
        (parent, path) = (session.look_up(parent, name).await.unwrap(), rest);
    }
    (parent, path)
}

async fn set_old_mtime(session: &Session, directory: Inode) {
    let changes = AttributeChanges { mtime: Some(TimeUpdate::At(OLD_TIME)), ..AttributeChanges::default() };
    assert_eq!(session.set_attributes(directory, changes).await.unwrap().mtime, OLD_TIME);
}

async fn run_step(sessions: &[Session], base: Inode, step: &str) {
    let words = Vec::from_iter(step.split_whitespace());
    let session = &sessions[words[0].parse::<usize>().unwrap()];
    let (parent, name) = resolve_parent(session, base, words[2]).await;
    match words[1] {
        "create" => drop(session.create_file(parent, name, "").await.unwrap()),
        "mkdir" => drop(session.make_directory(parent, name).await.unwrap()),
        "remove" => session.remove(parent, name, name == "sub").await.unwrap(),
        "write" => drop(session.write_file(session.look_up(parent, name).await.unwrap(), step).await.unwrap()),
        "move" => session.rename((parent, name), resolve_parent(session, base, words[3]).await).await.unwrap(),
        "utimens" => set_old_mtime(session, session.look_up(parent, name).await.unwrap()).await,
        command => panic!("unknown command {command}"),
    }
}

/// Directory `a` of each race gets `extra_file_count` more files.
fn check_races(extra_file_count: u64) {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 3, SPLIT_THRESHOLD).await;
        let sessions = [0, 1, 2].map(|site_index| Session::open(&cluster, site_index));
        for (index, race) in RACES.iter().enumerate() {
            let base = sessions[0].make_directory(Inode::ROOT, &index.to_string()).await.unwrap();
            let setup = ["0 mkdir a", "0 mkdir b", "0 mkdir c", "0 mkdir a/sub", "0 create a/file"].map(String::from);
            for step in setup.into_iter().chain((0..extra_file_count).map(|index| format!("0 create a/{index}"))) {
                run_step(&sessions, base, &step).await;
            }
            merge_sites(&cluster).await;
            isolate_sites(simulation);
            for step in race.split(';') {
                run_step(&sessions, base, step).await;
                simulation.sleep(Duration::from_secs(2)).await;
            }
            let before = [read_listings(&sessions[0]).await, read_listings(&sessions[1]).await];
            merge_sites(&cluster).await;
            let mut change_count = 0;
            for (session, before) in sessions.iter().zip(before) {
                for (inode, (entries, new)) in read_listings(session).await {
                    let Some((_, old)) = before.get(&inode).filter(|(other, _)| *other != entries) else { continue };
                    let get_float = |time: FileTime| time.seconds as f64 + f64::from(time.nanoseconds) * 1e-9;
                    assert_ne!(get_float(new.mtime), get_float(old.mtime), "{race}: {entries:?}");
                    let is_mtime_only_offset = (get_float(new.mtime) - get_float(old.mtime)).abs() < 0.005;
                    assert!(!is_mtime_only_offset || new.ctime.seconds > old.ctime.seconds, "{race}: {entries:?}");
                    assert_ne!(new.ctime, old.ctime, "{race}: {entries:?}");
                    assert_ne!(new.size, old.size, "{race}: {entries:?}");
                    change_count += 1;
                }
            }
            assert!(change_count > 0, "{race}");
            let directory = &read_common_tree(&cluster).await[&format!("{index}/a")];
            assert_eq!(
                sessions[0].get_attributes(directory.attributes.inode).await.unwrap().is_split,
                extra_file_count > 0
            );
        }
    });
}

#[test]
fn every_cause_of_a_changed_listing_changes_the_times() {
    check_races(0);
}

#[test]
fn every_cause_of_a_changed_listing_changes_the_times_of_a_split_directory() {
    check_races(SPLIT_THRESHOLD);
}

#[test]
fn attributes_of_a_split_directory_show_a_whole_merge_or_none_of_it() {
    Simulation::run(3, async |simulation| {
        let cluster = start_cluster(simulation, 2, SPLIT_THRESHOLD).await;
        let [writer, reader] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let directory = writer.make_directory(Inode::ROOT, "d").await.unwrap();
        let names = Vec::from_iter((0..200).map(|index| index.to_string()));
        for name in &names {
            writer.create_file(directory, name, "").await.unwrap();
        }
        merge_sites(&cluster).await;
        wait_for_split(&cluster, &reader, directory).await;
        let read_state = async || {
            let attributes = reader.get_attributes(directory).await.unwrap();
            (attributes.mtime, attributes.size)
        };
        for name in &names {
            let mut states = vec![read_state().await];
            writer.remove(directory, name, false).await.unwrap();
            let poll_states = async {
                loop {
                    states.push(read_state().await);
                }
            };
            select(pin!(poll_states), pin!(merge_sites(&cluster))).await;
            states.push(read_state().await);
            states.dedup();
            assert_eq!(states.len(), 2, "unlink of {name}: {states:?}");
        }
    });
}

#[test]
fn mtime_is_exact_after_a_call_that_races_with_nothing() {
    Simulation::run(2, async |simulation| {
        let cluster = start_cluster(simulation, 3, SPLIT_THRESHOLD).await;
        let sessions = [0, 1, 2].map(|site_index| Session::open(&cluster, site_index));
        let directory = sessions[0].make_directory(Inode::ROOT, "d").await.unwrap();
        merge_sites(&cluster).await;
        isolate_sites(simulation);
        for session in &sessions {
            session.create_file(directory, "clash", "").await.unwrap();
        }
        merge_sites(&cluster).await;
        for (index, session) in sessions.iter().enumerate() {
            session.create_file(directory, &index.to_string(), "").await.unwrap();
            merge_sites(&cluster).await;
            let tree = read_common_tree(&cluster).await;
            assert_eq!(tree["d"].attributes.mtime, tree[&format!("d/{index}")].attributes.mtime);
        }
        for index in 3..2 * SPLIT_THRESHOLD {
            sessions[0].create_file(directory, &index.to_string(), "").await.unwrap();
        }
        merge_sites(&cluster).await;
        set_old_mtime(&sessions[1], directory).await;
        merge_sites(&cluster).await;
        assert_eq!(read_common_tree(&cluster).await["d"].attributes.mtime, OLD_TIME);
    });
}

/// Calls in one directory run concurrently, and the one with the older timestamp can commit last.
#[test]
fn an_older_call_of_the_same_site_changes_the_mtime() {
    let create_stamp = |time| Stamp { timestamp: Timestamp { time, ..Timestamp::default() }, wall_time: OLD_TIME };
    let (mut mtime, mut values) = (DirectoryMtime::default(), Vec::new());
    for time in [3, 1, 2] {
        mtime.apply_touch(create_stamp(time), Some(ListingChange::default()));
        values.push(mtime.get_value());
    }
    assert!(values[0] == OLD_TIME && values[0] < values[1] && values[1] < values[2], "{values:?}");
}
