//! Concurrent changes of owner, group and mode.

use std::collections::BTreeMap;

use pandofs_crdt::*;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime_sim::select_seeds;
use pandofs_types::SiteId;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::scenarios::{get_inode, resolve_path, run_script};
use crate::site::{OWNERSHIP, Site, Transaction, create_sites, deliver_batch, synchronize_sites};

fn get_register(site: &Site, inode: Inode) -> &AccessRegister {
    match site.files.get(&inode) {
        Some(record) => &record.attributes.ownership,
        None => &site.directory_attributes[&inode].common.ownership,
    }
}

fn assign_ownership(site: &mut Site, inode: Inode, ownership: Ownership) {
    let update = AttributeUpdate { ownership: Some(ownership), ..AttributeUpdate::default() };
    let call = match site.topology.get_record(inode) {
        Some(_) => Call::SetDirectoryAttributes { inode, update: update.observe_ownership(get_register(site, inode)) },
        None => Call::SetFileAttributes { inode, update },
    };
    site.run_call(&call);
}

fn get_assigned_ownership(transaction: &Transaction) -> Option<Ownership> {
    transaction.operations.iter().find_map(|operation| match &operation.change {
        Change::File(FileChange::Create { ownership, .. }) => Some(*ownership),
        Change::File(FileChange::SetAttributes { update, .. }) | Change::DirectoryAttributes(update) => {
            update.ownership
        }
        _ => None,
    })
}

/// The ownership at `site` and whether it is a conflict, from the version vectors of the transactions and the ownership
/// that each has `replaced` at its site.
fn resolve_ownership(sites: &[Site], site: &Site, replaced: &BTreeMap<(u64, usize), Ownership>) -> (Ownership, bool) {
    let merged = sites.iter().flat_map(|origin| &origin.log).filter(|each| each.time <= site.merged[each.origin]);
    let merged = Vec::from_iter(merged);
    let is_current = |each: &&&Transaction| merged.iter().all(|other| other.dependencies[each.origin] < each.time);
    let mut current = Vec::from_iter(merged.iter().filter(is_current));
    current.sort_by_key(|each| (each.time, each.origin));
    let values = Vec::from_iter(current.iter().map(|each| get_assigned_ownership(each).unwrap()));
    let permissions = values.iter().fold(0o6777, |bits, each| bits & each.mode);
    let sticky_bit = values.iter().fold(0, |bit, each| bit | each.mode & 0o1000);
    let find_id = |get_id: fn(Ownership) -> u32| {
        let get_assigned = |each: &Transaction| get_id(get_assigned_ownership(each).unwrap());
        let is_change = |each: &&&Transaction| {
            replaced.get(&(each.time, each.origin)).is_none_or(|&old| get_id(old) != get_assigned(each))
        };
        get_assigned(merged.iter().filter(is_change).max_by_key(|each| (each.time, each.origin)).unwrap())
    };
    let expected =
        Ownership { uid: find_id(|each| each.uid), gid: find_id(|each| each.gid), mode: permissions | sticky_bit };
    (expected, values.iter().any(|each| *each != values[0]))
}

#[test]
fn ownership_is_the_strictest_combination_of_the_concurrent_assignments() {
    let mut race_count = 0;
    for seed in select_seeds(0..200) {
        let (mut rng, mut sites) = (Pcg64::seed_from_u64(seed), create_sites(2 + seed as usize / 2 % 4));
        let location = Location::new(Inode::ROOT, "x");
        let call = if seed % 2 == 0 { sites[0].build_mkdir(location) } else { sites[0].build_create(location, "") };
        sites[0].run_call(&call);
        synchronize_sites(&mut sites);
        let inode = get_inode(&sites[0], "x");
        let mut replaced = BTreeMap::new();
        for _ in 0..40 {
            let [index, origin] = [(); 2].map(|()| rng.random_range(0..sites.len()));
            if rng.random_bool(0.6) {
                deliver_batch(&mut sites, index, &[origin], rng.random_range(1..4));
            } else {
                let (uid, gid) = (rng.random_range(0..2), rng.random_range(0..2));
                let mode = [0o600, 0o644, 0o6755, 0o4775, 0o1777][rng.random_range(0..5)];
                let previous = get_register(&sites[index], inode).get_value();
                assign_ownership(&mut sites[index], inode, Ownership { uid, gid, mode });
                let transaction = sites[index].log.last().unwrap();
                replaced.insert((transaction.time, transaction.origin), previous);
            }
            let register = get_register(&sites[index], inode);
            let actual = (register.get_value(), register.find_overridden_assignment().is_some());
            assert_eq!(actual, resolve_ownership(&sites, &sites[index], &replaced), "seed {seed}");
            race_count += usize::from(actual.1);
        }
        synchronize_sites(&mut sites);
        assert!(sites.iter().all(|site| get_register(site, inode) == get_register(&sites[0], inode)), "seed {seed}");
    }
    assert!(race_count > 0);
}

#[test]
fn concurrent_pins_of_a_conflict_copy_keep_the_restriction_that_one_observed() {
    let mut sites = run_script(&["p: create f zero", "merge", "p: write f one", "q: write f two"]);
    let (file, copy) = (get_inode(&sites[0], "f"), get_inode(&sites[0], "f.conflict-p"));
    assign_ownership(&mut sites[0], file, Ownership { mode: 0o600, ..OWNERSHIP });
    assign_ownership(&mut sites[1], file, Ownership { gid: 7, ..OWNERSHIP });
    for site in &mut sites[..2] {
        site.run_call(&Call::RemoveEntry { location: resolve_path(site, "f") });
    }
    synchronize_sites(&mut sites);
    assert!(sites.iter().all(|site| get_register(site, copy).get_value() == Ownership { uid: 1, gid: 7, mode: 0o600 }));
}

#[test]
fn call_on_a_conflict_copy_races_a_change_of_its_file_that_it_has_not_observed() {
    for is_observed in [false, true] {
        let mut sites = run_script(&["p: create f zero", "merge", "p: write f one", "q: write f two"]);
        let (file, copy) = (get_inode(&sites[0], "f"), get_inode(&sites[0], "f.conflict-p"));
        let (private, public) = (Ownership { uid: 7, gid: 1, mode: 0o600 }, Ownership { mode: 0o664, ..OWNERSHIP });
        assign_ownership(&mut sites[0], file, private);
        deliver_batch(&mut sites, 1, &[0], usize::from(is_observed));
        assign_ownership(&mut sites[1], copy, public);
        synchronize_sites(&mut sites);
        let expected = if is_observed { public } else { private };
        assert!(sites.iter().all(|site| get_register(site, copy).get_value() == expected), "{is_observed}");
    }
}

/// Member `index` is created by user `index + 1`.
fn create_members(mode: u32) -> [DirectoryAttributes; 2] {
    [1, 2].map(|uid| {
        let (mut member, ownership) = (DirectoryAttributes::default(), Some(Ownership { uid, gid: 5, mode }));
        member.apply_update(create_stamp(uid.into(), 0), &AttributeUpdate { ownership, ..Default::default() });
        member
    })
}

/// `changes` are the index of a member and its new ownership, oldest first.
fn combine_members(changes: &[(usize, Ownership)]) -> Ownership {
    let mut members = create_members(0o775);
    for (&(index, ownership), time) in changes.iter().zip(101..) {
        let update = AttributeUpdate { ownership: Some(ownership), ..AttributeUpdate::default() };
        let register = &members[index].common.ownership;
        let update = update.observe_member(register, register.get_value());
        members[index].apply_update(create_stamp(time, 0), &update);
    }
    DirectoryAttributes::combine_members(members.iter()).common.ownership.get_value()
}

#[test]
fn union_keeps_the_access_that_all_members_allow() {
    let create = |uid, gid, mode| Ownership { uid, gid, mode };
    assert_eq!(combine_members(&[]), create(1, 5, 0o775));
    assert_eq!(combine_members(&[(1, create(2, 5, 0o700))]), create(2, 5, 0o700));
    assert_eq!(combine_members(&[(1, create(2, 5, 0o000))]), create(2, 5, 0o000));
    assert_eq!(combine_members(&[(0, create(1, 5, 0o1777))]), create(1, 5, 0o1775));
    assert_eq!(combine_members(&[(0, create(1, 5, 0o700)), (1, create(2, 5, 0o2775))]), create(1, 5, 0o2700));
    assert_eq!(combine_members(&[(0, create(9, 5, 0o775))]), create(2, 5, 0o775));
    assert_eq!(combine_members(&[(0, create(9, 6, 0o750)), (1, create(9, 6, 0o750))]), create(9, 6, 0o750));
    assert_eq!(combine_members(&[(0, create(2, 6, 0o2775))]), create(2, 6, 0o2755));
    assert_eq!(combine_members(&[(0, create(1, 6, 0o2775)), (1, create(2, 6, 0o775))]), create(2, 6, 0o2775));
    assert_eq!(combine_members(&[(1, create(2, 6, 0o775)), (0, create(1, 7, 0o770))]), create(0, 7, 0o750));
}

/// An owner can run `chmod`, and so has all permissions.
fn get_permissions(Ownership { uid, gid, mode }: Ownership, user: u32, groups: &[u32]) -> u32 {
    match () {
        _ if user == uid => 0o7,
        _ if groups.contains(&gid) => mode >> 3 & 0o7,
        _ => mode & 0o7,
    }
}

/// A creator is in the group of its directory.
#[test]
fn union_gives_no_access_that_one_member_denies() {
    let modes = [0o700, 0o750, 0o705, 0o755, 0o770, 0o775, 0o777, 0o070];
    let values = [1, 2, 9].into_iter().flat_map(|uid| [5, 6].map(|gid| modes.map(|mode| Ownership { uid, gid, mode })));
    let values = Vec::from_iter(values.flatten());
    for parts in values.iter().flat_map(|&older| values.iter().map(move |&newer| [older, newer])) {
        let combined = combine_members(&[(0, parts[0]), (1, parts[1])]);
        for (user, groups) in
            [1, 2, 9].into_iter().flat_map(|user| [&[][..], &[5], &[6], &[5, 6]].map(|each| (user, each)))
        {
            let is_creator = |(part, uid): (&Ownership, u32)| part.uid == uid && user == uid;
            if parts.iter().zip(1..).any(|each| is_creator(each) && !groups.contains(&each.0.gid)) {
                continue;
            }
            let allowed = parts.iter().fold(0o7, |bits, &part| bits & get_permissions(part, user, groups));
            assert_eq!(
                get_permissions(combined, user, groups) & !allowed,
                0,
                "{parts:?} give {combined:?} to {user} {groups:?}"
            );
        }
    }
}

#[test]
fn owners_may_differ_only_if_the_group_has_their_permissions() {
    let is_equal = |mode, uid, gid| {
        AccessClass::from(Ownership { uid: 1, gid: 1, mode }) == AccessClass::from(Ownership { uid, gid, mode })
    };
    assert!(is_equal(0o755, 1, 1) && is_equal(0o2770, 2, 1));
    assert!(!is_equal(0o755, 2, 1) && !is_equal(0o775, 1, 2));
}

fn create_stamp(time: u64, origin: u16) -> Stamp {
    Stamp { timestamp: Timestamp { time, origin: SiteId(origin), sequence: 0 }, ..Stamp::default() }
}

/// Version 1 encodes an update as its ownership (tag, uid, gid, mode), atime, mtime and extended attributes.
#[test]
fn updates_of_version_1_stay_last_writer_wins_in_any_order() {
    let [older, newer] = [0o4, 0o6].map(|mode| decode::<AttributeUpdate>(&[1, 1, 1, mode, 0, 0, 0]).unwrap());
    let mut upgraded = DirectoryAttributes::default();
    upgraded.apply_update(create_stamp(2, 0), &newer);
    assert_eq!(encode(&upgraded.common.ownership)[..], [2, 2, 0, 0, 1, 1, 0o6]);

    let update = AttributeUpdate { ownership: Some(Ownership { mode: 0o7, ..OWNERSHIP }), ..Default::default() };
    let update = update.observe_ownership(&upgraded.common.ownership);
    assert_eq!(encode(&update)[..], [2, 1, 1, 0o7, 1, 2, 2, 0, 0, 0, 0, 0, 0]);
    upgraded.apply_update(create_stamp(3, 0), &update);
    upgraded.apply_update(create_stamp(1, 1), &older);
    let expected = [3, 2, 2, 2, 0, 0, 0, 0, 2, 3, 0, 0, 1, 1, 1, 1, 0o7];
    assert_eq!(encode(&upgraded.common.ownership)[..], expected);

    let mut other = DirectoryAttributes::default();
    for (stamp, update) in [(create_stamp(1, 1), older), (create_stamp(2, 0), newer), (create_stamp(3, 0), update)] {
        other.apply_update(stamp, &update);
    }
    assert_eq!(other.common.ownership, decode(&expected).unwrap());
}

#[test]
fn kind_of_an_owner_keeps_its_encoding() {
    let [mut member, _] = create_members(0o7);
    for kind in [2, 3] {
        // The ownership 9:5 with mode 7, the observed assignment, and the kind.
        let observed = if kind == 2 { [1, 0, 0, 0] } else { [52, 0, 0, 2] };
        let encoded = [&[3, 9, 5, 0o7, 1, 2][..], &observed, &[kind, 0, 0, 0]].concat();
        let update: AttributeUpdate = decode(&encoded).unwrap();
        assert_eq!(encode(&update), encoded);
        member.apply_update(create_stamp(50 + u64::from(kind), 0), &update);
        let (_, _, actual_kind, _) = member.common.ownership.list_current_assignments().next().unwrap();
        assert_eq!(actual_kind, if kind == 2 { AssignmentKind::ChosenOwner } else { AssignmentKind::UnionOwner });
    }
    assert_eq!(encode(&member.common.ownership)[..], [3, 2, 2, 1, 0, 0, 0, 0, 2, 53, 0, 0, 3, 1, 9, 5, 0o7]);
}

#[test]
fn kind_of_an_assignment_tells_where_its_owner_comes_from() {
    for (shown_uid, expected_kind) in [(1, AssignmentKind::ChosenOwner), (9, AssignmentKind::UnionOwner)] {
        let ([mut member, _], ownership) = (create_members(0o7), Ownership { uid: 9, gid: 5, mode: 0o7 });
        let update = AttributeUpdate { ownership: Some(ownership), ..Default::default() };
        let update = update.observe_member(&member.common.ownership, Ownership { uid: shown_uid, ..ownership });
        member.apply_update(create_stamp(50, 0), &update);
        let kinds = member.common.ownership.list_current_assignments().map(|(_, _, kind, _)| kind);
        assert_eq!(Vec::from_iter(kinds), [expected_kind]);
    }
}
