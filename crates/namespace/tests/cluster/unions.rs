//! What the scenarios cannot state about unions: handles, attributes, conflicts and cost.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use pandofs_crdt::testing::mask_suffix_ids;
use pandofs_fsck::{check_cluster, check_site};
use pandofs_namespace::rows::RowKey;
use pandofs_protocol::{AttributeChanges, Call, ConflictKind, Error, FileTime, Inode, Reply, TimeUpdate, XattrMode};
use pandofs_runtime::probe::set_observer;
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::SimulatedCluster;
use pandofs_store::AppliedCommit;
use pandofs_transport::{Service, SiteId};

use crate::collection::assert_collected;
use crate::session::{Session, to_bytes, to_text};
use crate::tree::{read_common_tree, read_tree};
use crate::{isolate_sites, merge_sites, start_cluster};

const ROOT: Inode = Inode::ROOT;
const P: SiteId = SiteId(0);
const Q: SiteId = SiteId(1);
const R: SiteId = SiteId(2);

/// Runs `test` on three partitioned sites, and then `fsck`.
pub fn run_test(seed: u64, split_threshold: u64, test: impl AsyncFnOnce(&SimulatedCluster, [Session; 3])) {
    Simulation::run(seed, async |simulation| {
        let cluster = start_cluster(simulation, 3, split_threshold).await;
        // A site sends nothing until it has heard from all others once.
        simulation.sleep(Duration::from_secs(1)).await;
        isolate_sites(simulation);
        test(&cluster, [0, 1, 2].map(|site_index| Session::open(&cluster, site_index))).await;
        merge_sites(&cluster).await;
        read_common_tree(&cluster).await;
        assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
    });
}

pub async fn list_names(session: &Session, directory: Inode) -> Vec<String> {
    let entries = session.list_directory(directory).await.unwrap();
    let mut names = Vec::from_iter(entries.iter().map(|entry| mask_suffix_ids(&to_text(&entry.name))));
    names.sort();
    names
}

async fn list_conflicts(session: &Session) -> Vec<(ConflictKind, String)> {
    session.list_conflicts().await.iter().map(|each| (each.kind, mask_suffix_ids(&to_text(&each.path)))).collect()
}

#[test]
fn path_keeps_its_inode_and_every_member_is_a_handle() {
    run_test(1, 4000, async |cluster, [p, q, _]| {
        let (older, newer) = (p.make_directory(ROOT, "d").await.unwrap(), q.make_directory(ROOT, "d").await.unwrap());
        let nested = p.make_directory(older, "nested").await.unwrap();
        merge_sites(cluster).await;
        assert_eq!((p.look_up(ROOT, "d").await, q.look_up(ROOT, "d").await), (Ok(older), Ok(newer)));
        q.rename((ROOT, "d"), (ROOT, "e")).await.unwrap();
        for (member, name) in [(older, "f"), (newer, "g")] {
            q.create_file(member, name, "").await.unwrap();
            let attributes = q.get_attributes(member).await.unwrap();
            assert_eq!((attributes.inode, attributes.get_inode_number(), attributes.link_count), (member, older.0, 3));
            assert_eq!(q.call(Call::GetParent { directory: member }).await, Ok(Reply::Parent(ROOT)));
        }
        for member in [older, newer] {
            assert_eq!(list_names(&q, member).await, ["f", "g", "nested"]);
            assert_eq!(q.create_file(member, "nested", "").await, Err(Error::AlreadyExists));
            assert_eq!(q.rename((ROOT, "e"), (member, "inside")).await, Err(Error::MoveIntoDescendant));
        }
        let Ok(Reply::Path(path)) = q.call(Call::GetPath { directory: nested }).await else {
            panic!("expected a path")
        };
        let path = Vec::from_iter(path.iter().map(|component| (component.inode, to_text(&component.name))));
        assert_eq!(path, [(newer, "e".into()), (nested, "nested".into())]);

        q.remove(older, "f", false).await.unwrap();
        q.remove(older, "g", false).await.unwrap();
        assert_eq!(q.remove(ROOT, "e", true).await, Err(Error::NotEmpty));
        q.remove(newer, "nested", true).await.unwrap();
        let remove =
            |expected| q.call(Call::RemoveDirectory { parent: ROOT, name: to_bytes("e"), expected: Some(expected) });
        assert_eq!(remove(nested).await, Err(Error::StaleInode));
        remove(newer).await.unwrap();
        merge_sites(cluster).await;
        assert_collected(cluster).await;
    });
}

fn open_as_group_member(cluster: &SimulatedCluster, (site_index, uid): (u16, u32)) -> Session {
    let mut session = Session::open_as(cluster, site_index, uid, true);
    session.credentials.gid = 50;
    session
}

#[test]
fn directories_that_their_users_make_private_stay_apart() {
    run_test(9, 4000, async |cluster, [p, ..]| {
        let sessions = [(0, 1001), (1, 1002), (2, 1003)].map(|user| open_as_group_member(cluster, user));
        let mut directories = Vec::new();
        let modes: [&[u16]; 3] = [&[0o700], &[0o2775, 0o700], &[]];
        for (session, modes) in sessions.iter().zip(modes) {
            let directory = session.make_directory_with_mode(ROOT, "d", 0o775).await.unwrap();
            for &mode in modes {
                session.set_mode(directory, mode).await.unwrap();
            }
            session.create_file(directory, "f", "secret").await.unwrap();
            directories.push(directory);
        }
        merge_sites(cluster).await;
        assert_eq!(list_names(&p, ROOT).await, ["d", "d.conflict-q", "d.conflict-r"]);
        for (session, directory) in sessions.iter().zip(&directories) {
            assert_eq!(list_names(session, *directory).await, ["f"]);
        }
        assert_eq!(sessions[1].list_directory(directories[0]).await, Err(Error::AccessDenied));
        assert_eq!(sessions[0].list_directory(directories[1]).await, Err(Error::AccessDenied));
    });
}

#[test]
fn private_member_stays_private_and_is_listed_until_the_next_chmod() {
    run_test(2, 2, async |cluster, [p, _, r]| {
        let [owner, remote_owner, other] =
            [(1, 1001), (0, 1001), (0, 1002)].map(|user| open_as_group_member(cluster, user));
        let public = remote_owner.make_directory(ROOT, "d").await.unwrap();
        let private = owner.make_directory(ROOT, "d").await.unwrap();
        owner.set_mode(private, 0o700).await.unwrap();
        let names = ["a", "b", "c", "d", "e", "f"];
        for name in names {
            owner.create_file(private, name, "secret").await.unwrap();
        }
        remote_owner.set_mode(public, 0o775).await.unwrap();
        merge_sites(cluster).await;
        let attributes = p.get_attributes(public).await.unwrap();
        assert_eq!((attributes.uid, attributes.mode, attributes.is_split), (1001, 0o700, true));
        assert_eq!(other.list_directory(public).await, Err(Error::AccessDenied));
        for name in names {
            assert_eq!(other.look_up(public, name).await, Err(Error::AccessDenied));
            assert_eq!(other.remove(public, name, false).await, Err(Error::AccessDenied));
        }
        assert_eq!(other.set_mode(public, 0o777).await, Err(Error::NotPermitted));
        assert_eq!(list_conflicts(&r).await, [(ConflictKind::AccessRace, "d".into())]);

        owner.set_mode(private, 0o770).await.unwrap();
        merge_sites(cluster).await;
        assert_eq!(list_names(&other, public).await, names);
        assert_eq!(list_conflicts(&r).await, []);
    });
}

/// Three users of one group create `d`. The first two give theirs to another group, before or after sharing it.
#[test]
fn chgrp_of_some_members_locks_out_nobody() {
    run_test(12, 4000, async |cluster, [p, ..]| {
        let mut sessions = [(0, 1001), (1, 1002), (2, 1003)].map(|user| open_as_group_member(cluster, user));
        let share = AttributeChanges { mode: Some(0o2770), ..Default::default() };
        let chgrp = AttributeChanges { gid: Some(60), ..Default::default() };
        let changes: [&[_]; 3] = [&[share, chgrp], &[chgrp, share], &[]];
        let mut directories = Vec::new();
        for (index, (session, changes)) in sessions.iter_mut().zip(changes).enumerate() {
            session.credentials.groups = changes.first().map(|_| 60).into_iter().collect();
            let directory = session.make_directory_with_mode(ROOT, "d", 0o770).await.unwrap();
            for &change in changes {
                session.set_attributes(directory, change).await.unwrap();
            }
            session.create_file(directory, &index.to_string(), "").await.unwrap();
            directories.push(directory);
        }
        merge_sites(cluster).await;
        assert_eq!(list_names(&p, ROOT).await, ["d", "d.conflict-r"]);
        let expected: [&[_]; 3] = [&["0", "1"], &["0", "1"], &["2"]];
        for ((session, &directory), names) in sessions.iter().zip(&directories).zip(expected) {
            assert_eq!(list_names(session, directory).await, names);
        }
        assert_eq!(sessions[2].list_directory(directories[0]).await, Err(Error::AccessDenied));
        assert_eq!(check_site(&cluster.administrator, R).await.violation_count, 0);
    });
}

/// Root creates `n` at two sites, and gives one of them to user 1003 or group 50.
#[test]
fn change_of_owner_or_group_opens_no_other_member() {
    run_test(11, 2, async |cluster, [p, q, r]| {
        let user = open_as_group_member(cluster, (2, 1003));
        let cases = [("a", 0o700, Some(1003), None), ("b", 0o770, Some(1003), None), ("c", 0o750, None, Some(50))];
        let mut members = Vec::new();
        for (name, mode, uid, gid) in cases {
            let secret = p.make_directory_with_mode(ROOT, name, mode).await.unwrap();
            p.create_file(secret, "secret", "").await.unwrap();
            let given = q.make_directory_with_mode(ROOT, name, mode).await.unwrap();
            let changes = AttributeChanges { uid, gid, ..Default::default() };
            q.set_attributes(given, changes).await.unwrap();
            members.push((secret, given, changes));
        }
        cluster.pull_operations(R, &[P, Q]).await;
        let expected = [
            (ConflictKind::NameClash, "a.conflict-q"),
            (ConflictKind::NameClash, "b.conflict-q"),
            (ConflictKind::AccessRace, "c"),
        ];
        assert_eq!(list_conflicts(&r).await, expected.map(|(kind, path)| (kind, path.into())));
        let separate = [members[0].1, members[1].1];
        for given in separate {
            assert_eq!(user.list_directory(given).await, Ok(Vec::new()));
        }
        for &(secret, given, _) in &members {
            for member in [secret, given].into_iter().filter(|member| !separate.contains(member)) {
                assert_eq!(user.list_directory(member).await, Err(Error::AccessDenied));
                assert_eq!(user.look_up(member, "secret").await, Err(Error::AccessDenied));
                assert_eq!(user.set_mode(member, 0o777).await, Err(Error::NotPermitted));
            }
        }
        assert_eq!(check_site(&cluster.administrator, R).await.violation_count, 0);

        // `cp -a` and `tar` make the same change at each site, one after the other.
        for (secret, _, changes) in &members {
            p.set_attributes(*secret, *changes).await.unwrap();
        }
        merge_sites(cluster).await;
        for (_, given, _) in members {
            assert_eq!(list_names(&user, given).await, ["secret"]);
        }
        assert_eq!(list_conflicts(&r).await, []);
    });
}

/// Site p shows the union and site q only its own member. Each user also writes into the subdirectory of that member.
#[test]
fn users_who_race_to_make_a_union_private_read_nothing_of_each_other() {
    for order in [[0, 1], [1, 0]] {
        run_test(12, 4000, async |cluster, [root, ..]| {
            let users = [(0, 1001), (1, 1002)].map(|user| open_as_group_member(cluster, user));
            let mut members = Vec::new();
            for user in &users {
                members.push(user.make_directory_with_mode(ROOT, "d", 0o775).await.unwrap());
            }
            let nested = users[1].make_directory_with_mode(members[1], "nested", 0o775).await.unwrap();
            cluster.pull_operations(P, &[Q]).await;
            for index in order {
                users[index].set_mode(members[index], 0o700).await.unwrap();
                users[index].set_mode(members[index], 0o711).await.unwrap();
                users[index].set_mode(members[index], 0o700).await.unwrap();
                for parent in [members[index], nested] {
                    users[index].create_file(parent, &format!("of-{index}"), "").await.unwrap();
                }
            }
            merge_sites(cluster).await;
            for (user, other_name) in users.iter().zip(["of-1", "of-0"]) {
                assert_eq!(user.look_up(members[1], "nested").await, Err(Error::AccessDenied));
                for &member in &members {
                    assert!(user.look_up(member, other_name).await.is_err());
                }
            }
            assert!(list_conflicts(&root).await.iter().any(|(kind, _)| *kind == ConflictKind::AccessRace));
        });
    }
}

/// `git --shared` runs `mkdir` and then `chmod`. Sites q and r have one user, whose directories always unite.
#[test]
fn directories_of_several_users_unite_once_each_is_shared() {
    run_test(8, 2, async |cluster, [p, ..]| {
        let sessions = [(0, 1001), (1, 1002), (2, 1002)].map(|user| open_as_group_member(cluster, user));
        for (site_index, session) in sessions.iter().enumerate() {
            for (name, sharing_sites) in [("all", 0..3), ("first", 0..1), ("two", 0..2)] {
                let directory = session.make_directory(ROOT, name).await.unwrap();
                if sharing_sites.contains(&site_index) {
                    session.set_mode(directory, 0o2775).await.unwrap();
                }
                session.create_file(directory, &site_index.to_string(), "").await.unwrap();
            }
        }
        merge_sites(cluster).await;
        assert_eq!(list_names(&p, ROOT).await, ["all", "first", "first.conflict-q", "two", "two.conflict-q"]);
        let directory = p.look_up(ROOT, "all").await.unwrap();
        assert_eq!(list_names(&p, directory).await, ["0", "1", "2"]);
        for (session, name) in sessions.iter().zip(["a", "b", "c"]) {
            session.create_file(directory, name, "").await.unwrap();
        }
    });
}

#[test]
fn members_keep_the_attributes_of_their_union_when_they_separate() {
    run_test(3, 4000, async |cluster, [p, q, r]| {
        let (older, _) = (p.make_directory(ROOT, "d").await.unwrap(), q.make_directory(ROOT, "d").await.unwrap());
        cluster.pull_operations(R, &[P, Q]).await;
        let mtime = FileTime { seconds: 1000, nanoseconds: 0 };
        let changes = AttributeChanges { mode: Some(0o750), mtime: Some(TimeUpdate::At(mtime)), ..Default::default() };
        assert_eq!(r.set_attributes(older, changes).await.unwrap().mtime, mtime);
        let (name, value) = (to_bytes("user.owner"), to_bytes("layout"));
        r.call(Call::SetXattr { inode: older, name: name.clone(), value: value.clone(), mode: XattrMode::Create })
            .await
            .unwrap();
        q.rename((ROOT, "d"), (ROOT, "e")).await.unwrap();
        merge_sites(cluster).await;
        for path in ["d", "e"] {
            let inode = p.look_up(ROOT, path).await.unwrap();
            let attributes = p.get_attributes(inode).await.unwrap();
            assert_eq!((attributes.mode, attributes.mtime, attributes.representative), (0o750, mtime, None));
            assert_eq!(p.call(Call::GetXattr { inode, name: name.clone() }).await, Ok(Reply::Xattr(value.clone())));
        }
    });
}

#[test]
fn rename_of_a_union_that_loses_to_one_of_its_representative_is_listed() {
    run_test(4, 4000, async |cluster, [p, q, _]| {
        p.make_directory(ROOT, "d").await.unwrap();
        q.make_directory(ROOT, "d").await.unwrap();
        cluster.pull_operations(Q, &[P]).await;
        q.rename((ROOT, "d"), (ROOT, "lost")).await.unwrap();
        p.rename((ROOT, "d"), (ROOT, "won")).await.unwrap();
        merge_sites(cluster).await;
        for session in [p, q] {
            let call = Call::ListConflicts { directory: ROOT, cursor: Default::default() };
            let Ok(Reply::Conflicts(page)) = session.call(call).await else { panic!("expected conflicts") };
            let conflicts =
                Vec::from_iter(page.conflicts.into_iter().map(|each| (each.kind, each.path, each.intended_path)));
            assert_eq!(conflicts, [(ConflictKind::RenameLost, to_bytes("won"), Some(to_bytes("lost")))]);
        }
    });
}

/// `d/x` of site p returns from an undone move into a directory that is then deleted, and clashes with `d/x` of site q.
#[test]
fn collection_of_an_undone_move_changes_nothing_in_a_union() {
    for is_suffixed in [false, true] {
        run_test(10, 4000, async |cluster, [p, q, r]| {
            let parents = [p.make_directory(ROOT, "d").await.unwrap(), q.make_directory(ROOT, "d").await.unwrap()];
            let create_rival = async || q.make_directory_with_mode(parents[1], "x", 0o700).await.unwrap();
            if is_suffixed {
                create_rival().await;
            }
            let moved = p.make_directory(parents[0], "x").await.unwrap();
            let destination = p.make_directory(ROOT, "y").await.unwrap();
            if !is_suffixed {
                create_rival().await;
            }
            cluster.pull_operations(R, &[P]).await;
            r.rename((ROOT, "y"), (moved, "y")).await.unwrap();
            r.remove(moved, "y", true).await.unwrap();
            p.rename((parents[0], "x"), (destination, "x")).await.unwrap();
            merge_sites(cluster).await;
            let suffixed_name = if is_suffixed { "x.conflict-p" } else { "x.conflict-q" };
            assert_eq!(list_names(&p, parents[0]).await, ["x", suffixed_name]);
            assert_eq!(p.get_statistics().await.tombstone_count, 1);

            let read_state = async || {
                let digest = check_cluster(&cluster.administrator).await.sites.remove(0).tree_digest;
                (read_common_tree(cluster).await, digest.unwrap())
            };
            let converged = read_state().await;
            cluster.simulation.sleep(Duration::from_secs(30)).await;
            assert_eq!(p.get_statistics().await.tombstone_count, 0);
            assert_eq!(read_state().await, converged);
        });
    }
}

/// Counts the `Entry` writes that replicas apply at `site` from now on.
fn count_entry_writes(site: SiteId) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let observed_count = count.clone();
    set_observer(Some(Box::new(move |_, value| {
        let commit = value.downcast_ref::<AppliedCommit>().filter(|commit| commit.site == site);
        let keys = commit.into_iter().flat_map(|commit| &commit.writes).map(|write| RowKey::decode(write.get_key()));
        observed_count.set(observed_count.get() + keys.filter(|key| matches!(key, Some(RowKey::Entry(_)))).count());
    })));
    count
}

#[test]
fn large_union_separates_without_moving_an_entry() {
    const FILE_COUNT: usize = 700;
    for split_threshold in [100, 4000] {
        run_test(5, split_threshold, async |cluster, [p, q, r]| {
            for session in [&p, &q] {
                let directory = session.make_directory(ROOT, "new").await.unwrap();
                for index in 0..FILE_COUNT {
                    session.create_file(directory, &index.to_string(), "").await.unwrap();
                }
            }
            cluster.pull_operations(R, &[P, Q]).await;
            assert_eq!(read_tree(&r).await.len(), 2 + 2 * FILE_COUNT);
            assert_eq!(r.list_conflicts().await.len(), FILE_COUNT);

            q.rename((ROOT, "new"), (ROOT, "renamed")).await.unwrap();
            let write_count = count_entry_writes(R);
            cluster.pull_operations(R, &[Q]).await;
            // The second follower applies the merge with its next batch.
            cluster.simulation.sleep(Duration::from_secs(1)).await;
            set_observer(None);
            // Two entries of the root, on three replicas.
            assert_eq!(write_count.get(), 6);
            let tree = read_tree(&r).await;
            assert!(
                (0..FILE_COUNT)
                    .all(|index| ["new", "renamed"].iter().all(|path| tree.contains_key(&format!("{path}/{index}"))))
            );
            assert_eq!(r.list_conflicts().await, []);
        });
    }
}

#[test]
fn lookups_and_creates_in_a_union_take_as_many_messages_as_in_another_directory() {
    const FILE_COUNT: usize = 200;
    for split_threshold in [100, 4000] {
        run_test(14, split_threshold, async |cluster, sessions| {
            let ordinary = sessions[0].make_directory(ROOT, "ordinary").await.unwrap();
            for site in [Q, R] {
                cluster.pull_operations(site, &[P]).await;
            }
            for (site_index, session) in sessions.iter().enumerate() {
                for directory in [ordinary, session.make_directory(ROOT, "united").await.unwrap()] {
                    for index in 0..FILE_COUNT {
                        session.create_file(directory, &format!("{site_index}-{index}"), "").await.unwrap();
                    }
                }
            }
            merge_sites(cluster).await;
            isolate_sites(&cluster.simulation);
            let (session, mut counts) = (&sessions[1], Vec::new());
            for directory in [ordinary, session.look_up(ROOT, "united").await.unwrap()] {
                for is_lookup in [true, false] {
                    // The messages of the previous calls must have ended.
                    cluster.simulation.sleep(Duration::from_secs(30)).await;
                    cluster.simulation.take_message_counts();
                    for index in 0..FILE_COUNT {
                        match is_lookup {
                            true => session.look_up(directory, &format!("{}-{index}", index % 3)).await.unwrap(),
                            false => session.create_file(directory, &format!("new-{index}"), "").await.unwrap(),
                        };
                    }
                    counts.push(cluster.simulation.take_message_counts());
                }
            }
            let services = [Service::Namespace, Service::Transaction];
            let totals = counts.iter().map(|each| services.iter().filter_map(|service| each.get(service)).sum::<u64>());
            let totals = Vec::from_iter(totals);
            let (ordinary, united) = totals.split_at(2);
            assert!(united.iter().zip(ordinary).all(|(united, ordinary)| united * 10 <= ordinary * 12), "{counts:?}");
        });
    }
}

#[test]
fn local_mkdir_that_overlaps_the_merge_of_another_unites_with_it() {
    for seed in select_seeds(0..4) {
        run_test(seed, 4000, async |cluster, [p, q, _]| {
            let parents = [p.make_directory(ROOT, "d").await.unwrap(), q.make_directory(ROOT, "d").await.unwrap()];
            merge_sites(cluster).await;
            // The second site is slower, so that it meets the merge of each name at another moment.
            let create_all = async |session: &Session, parent, pause| {
                for index in 0..300 {
                    let result = session.make_directory(parent, &index.to_string()).await;
                    assert!(matches!(result, Ok(_) | Err(Error::AlreadyExists)), "{result:?}");
                    cluster.simulation.sleep(pause).await;
                }
            };
            join(create_all(&p, parents[0], Duration::ZERO), create_all(&q, parents[1], Duration::from_micros(700)))
                .await;
            merge_sites(cluster).await;
            assert_eq!(list_names(&p, parents[0]).await.len(), 300);
        });
    }
}

#[test]
fn member_that_is_revived_elsewhere_loses_its_successor() {
    run_test(13, 4000, async |cluster, [p, q, r]| {
        let (successor, member) =
            (p.make_directory(ROOT, "d").await.unwrap(), q.make_directory(ROOT, "d").await.unwrap());
        cluster.pull_operations(P, &[Q]).await;
        cluster.pull_operations(R, &[Q]).await;
        q.remove(ROOT, "d", true).await.unwrap();
        r.rename((ROOT, "d"), (ROOT, "e")).await.unwrap();
        cluster.pull_operations(P, &[Q]).await;
        assert_eq!(p.look_up(member, "f").await, Err(Error::MemberRemoved { member, successor }));
        merge_sites(cluster).await;
        assert_eq!(p.look_up(member, "f").await, Err(Error::NotFound));
        p.remove(ROOT, "e", true).await.unwrap();
        assert_eq!(p.look_up(member, "f").await, Err(Error::NotFound));
    });
}

/// One site keeps using a revived member, in which another site never sees a file.
#[test]
fn member_in_use_at_one_site_is_not_purged_at_another() {
    run_test(6, 4000, async |cluster, [p, q, r]| {
        p.make_directory(ROOT, "d").await.unwrap();
        let member = q.make_directory(ROOT, "d").await.unwrap();
        cluster.pull_operations(R, &[Q]).await;
        r.create_file(member, "0", "").await.unwrap();
        q.remove(ROOT, "d", true).await.unwrap();
        cluster.pull_operations(Q, &[P, R]).await;
        for index in 0..20 {
            cluster.pull_operations(R, &[P, Q]).await;
            r.remove(r.look_up(ROOT, "d").await.unwrap(), &index.to_string(), false).await.unwrap();
            cluster.pull_operations(P, &[Q, R]).await;
            q.create_file(q.look_up(ROOT, "d").await.unwrap(), &(index + 1).to_string(), "").await.unwrap();
            cluster.pull_operations(Q, &[P, R]).await;
        }
        merge_sites(cluster).await;
        assert_eq!(Vec::from_iter(read_tree(&p).await.keys()), ["", "d", "d/20"]);
    });
}

#[test]
fn directories_of_root_unite_only_if_both_are_given_to_the_user() {
    run_test(1, 4000, async |cluster, [p, q, _]| {
        for (session, name, is_given) in [(&p, "both", true), (&q, "both", true), (&p, "one", true), (&q, "one", false)]
        {
            let inode = session.make_directory_with_mode(ROOT, name, 0o700).await.unwrap();
            if is_given {
                session.set_attributes(inode, AttributeChanges { uid: Some(7), ..Default::default() }).await.unwrap();
            }
        }
        merge_sites(cluster).await;
        assert_eq!(list_names(&p, ROOT).await, ["both", "one", "one.conflict-q"]);
        assert_eq!(Vec::from_iter(read_tree(&p).await.values().skip(1).map(|node| node.attributes.uid)), [7, 7, 0]);
    });
}
